"""What a block holds of a cell's listed places."""

from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.layout import Layout
from vicinal.places.hot_spots import is_few
from vicinal.places.interpolator import Interpolator, Purpose, Spots
from vicinal.results.block import SensorRows, Suspects

EVERYDAY_PER_LIKELY = 2.0
"""A bound without its room is at most so many times as wide as its likely range."""


class PlaceRows(NamedTuple):
    """Those of all places, and then of the watched ones for each `Purpose`, unless the first serve.

    The latter have no room for a source between a slow sensor's readings.
    """

    published: SensorRows
    for_results: SensorRows | None = None
    for_verdicts: SensorRows | None = None
    for_endings: SensorRows | None = None


class ListedPlaces:
    """A cell's interpolator, with the weights of its list of places. It costs nothing until it is used."""

    def __init__(self, layout: Layout) -> None:
        self._layout, self._places, self._spots = layout, NO_PLACES, Spots()
        self._watched, self._watched_spots = list[int](), Spots()

    @cached_property
    def _interpolator(self) -> Interpolator:
        return Interpolator(self._layout)

    def rows(
        self, places: Places, screened: SensorRows, suspects: Suspects, watched: list[int], waiting: Bools
    ) -> PlaceRows:
        """Rules name the `watched` places. `waiting` marks slow sensors' rows between two readings."""
        interpolator = self._interpolator
        if (places is not self._places and places != self._places) or watched != self._watched:
            self._spots = interpolator.spots(places.xyz_m)
            self._watched_spots = interpolator.spots(places.xyz_m[watched]) if watched else Spots()
        self._places, self._watched = places, watched
        fields = interpolator.fields(screened, suspects)
        published = interpolator.rows(fields, self._spots)
        is_lenient = waiting.any() or any(each.surface and is_few(each.surface.hidden) for each in fields)
        if not (watched and is_lenient):
            return PlaceRows(published)
        if waiting.any():
            fields = interpolator.with_sensors(fields, _without_room(screened, waiting))
        return PlaceRows(
            published, *(interpolator.rows(fields, self._watched_spots, each) for each in Purpose)
        )


def _without_room(sensors: SensorRows, waiting: Bools) -> SensorRows:
    """A source between a sensor's readings shows in its next, and room for it would let no alert end."""
    if sensors.likely_curves is None:
        return sensors
    everyday = np.minimum(sensors.curves, EVERYDAY_PER_LIKELY * sensors.likely_curves)
    return replace(
        sensors,
        shape=np.where(waiting, sensors.shape.astype(np.int32) + len(everyday), sensors.shape),
        curves=np.concatenate([sensors.curves, everyday]),
        likely_curves=np.concatenate([sensors.likely_curves] * 2),
    )
