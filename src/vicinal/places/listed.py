"""What a block holds of a cell's listed places."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from vicinal.core.layout import Layout
from vicinal.core.places import NO_PLACES, Places
from vicinal.core.rules import Rule
from vicinal.places.interpolator import Interpolator, Spots
from vicinal.results.block import SensorRows, Watched


class ListedPlaces:
    """A cell's interpolator, with the weights of its list of places. It costs nothing until it is used."""

    def __init__(self, layout: Layout) -> None:
        self._layout, self._places, self._spots = layout, NO_PLACES, Spots()

    @cached_property
    def _interpolator(self) -> Interpolator:
        return Interpolator(self._layout)

    def rows(self, places: Places, screened: SensorRows) -> SensorRows:
        if places is not self._places and places != self._places:
            self._spots = self._interpolator.spots(places.xyz_m)
        self._places = places
        return self._interpolator.rows(self._interpolator.fields(screened), self._spots)


def watched(places: Places, rows: SensorRows, rules: Iterable[Rule]) -> Watched | None:
    """The results of the places that the rules name, for the summary, since alerts read nothing else."""
    if not (ids := sorted({name for rule in rules for name in rule.places if name in places.index})):
        return None
    chosen = np.arange(len(rows.mean)).reshape(-1, len(places))[:, [places.index[name] for name in ids]]
    own = rows.take(chosen.ravel())
    return Watched(ids, own.mean, own.sd[:, None, None] * own.curves[own.shape])
