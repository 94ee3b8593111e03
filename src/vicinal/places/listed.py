"""What a block holds of a cell's listed places."""

from functools import cached_property
from typing import NamedTuple

from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.layout import Layout
from vicinal.places.hot_spots import is_few
from vicinal.places.interpolator import Interpolator, Purpose, Spots
from vicinal.results.block import SensorRows, Suspects


class PlaceRows(NamedTuple):
    """For each `Purpose`. The last two are None where the published ones serve."""

    published: SensorRows
    for_verdicts: SensorRows | None = None
    for_endings: SensorRows | None = None


class ListedPlaces:
    """A cell's interpolator, with the weights of its list of places. It costs nothing until it is used."""

    def __init__(self, layout: Layout) -> None:
        self._layout, self._places, self._spots = layout, NO_PLACES, Spots()

    @cached_property
    def _interpolator(self) -> Interpolator:
        return Interpolator(self._layout)

    def rows(self, places: Places, screened: SensorRows, suspects: Suspects, watched: bool) -> PlaceRows:
        """Unless any place is `watched`, only the published ones are made."""
        if places is not self._places and places != self._places:
            self._spots = self._interpolator.spots(places.xyz_m)
        self._places = places
        fields = self._interpolator.fields(screened, suspects)
        if watched and any(each.surface and is_few(each.surface.hidden) for each in fields):
            return PlaceRows(*(self._interpolator.rows(fields, self._spots, each) for each in Purpose))
        return PlaceRows(self._interpolator.rows(fields, self._spots))
