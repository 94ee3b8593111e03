"""A list of places: spots that have results, but no sensor."""

from collections.abc import Collection
from functools import cached_property
from itertools import compress

import msgspec
import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.sensors.city import EARTH_RADIUS_M

PLACES_MAX, CELL_PLACES_MAX = 250_000, 25_000


class Places(msgspec.Struct, frozen=True, dict=True):
    """Each column has an entry for each place."""

    ids: tuple[str, ...] = ()
    lat: tuple[float, ...] = ()
    lon: tuple[float, ...] = ()
    population: tuple[int, ...] = ()
    districts: tuple[str, ...] = ()
    """The district of each place's nearest sensor. It decides its cell, and where its people are counted."""

    def __len__(self) -> int:
        return len(self.ids)

    def within(self, districts: Collection[str]) -> "Places":
        chosen = list(map(frozenset(districts).__contains__, self.districts))
        columns = msgspec.structs.astuple(self)
        return self if all(chosen) else Places(*(tuple(compress(each, chosen)) for each in columns))

    @cached_property
    def index(self) -> dict[str, int]:
        return {name: at for at, name in enumerate(self.ids)}

    @cached_property
    def xyz_m(self) -> Floats:
        return geocentric_m(np.array(self.lat), np.array(self.lon))


NO_PLACES = Places()


def geocentric_m(lat: Floats, lon: Floats) -> Floats:
    """Positions in three dimensions, so that neither a pole nor the 180th meridian is special."""
    north, east = np.radians(lat), np.radians(lon)
    axes = np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)
    return np.asarray(EARTH_RADIUS_M * np.column_stack(axes))
