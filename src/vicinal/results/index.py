"""Finds the rows of a cell's blocks, by id, kind and place."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np
import pyarrow as pa

from vicinal.core import levels
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.events import whole_rooms
from vicinal.core.quantities.kinds import CHANNELS
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.layout import Layout
from vicinal.results.rollup import NO_ROOM
from vicinal.results.selection import Box, Selection
from vicinal.results.table import ResultTable


class Index:
    """Finds a layout's rows by id. An *owner* is a sensor, a district or a place, by its number in `ids`."""

    def __init__(self, layout: Layout, places: Places = NO_PLACES, level: int = levels.NEWEST) -> None:
        self.level = level
        """That of its blocks."""
        self.layout, self.places, city = layout, places, layout.city
        channel, owner = np.meshgrid(layout.place_channels, np.arange(len(places)), indexing="ij")
        self.ids = {"sensor": city.sensor_ids, "district": city.district_ids, "place": list(places.ids)}
        self.owner = {
            "sensor": layout.row_sensor,
            "district": layout.published.district,
            "place": owner.ravel(),
        }
        self.channel = {
            "sensor": layout.row_channel,
            "district": layout.published.channel,
            "place": channel.ravel(),
        }
        self._by_hash: dict[str, tuple[Ints, Ints]] = {}

    @cached_property
    def table(self) -> ResultTable:
        return ResultTable(self.layout, self.places)

    @cached_property
    def positions(self) -> dict[str, Floats]:
        """(owners, 2): longitude and latitude. A district lies at the mean of its sensors."""
        city, owned = self.layout.city, self.layout.owned
        district, size = city.district[:owned], len(city.district_ids)
        sensors = np.maximum(np.bincount(district, minlength=size), 1)
        turn = np.radians(city.lon[:owned])
        east, north, lat = (
            np.bincount(district, part, size) for part in (np.cos(turn), np.sin(turn), city.lat[:owned])
        )
        middles = np.column_stack([np.degrees(np.arctan2(north, east)), lat / sensors]).round(6)
        places = np.column_stack([self.places.lon, self.places.lat])
        return {"sensor": np.column_stack([city.lon, city.lat]), "district": middles, "place": places}

    @cached_property
    def id_arrays(self) -> dict[str, pa.Array]:
        return {scope: pa.array(ids, pa.string()) for scope, ids in self.ids.items()}

    @cached_property
    def _districts(self) -> set[str]:
        return {self.ids["district"][owner] for owner in self.owner["district"].tolist()}

    @cached_property
    def _latitudes(self) -> tuple[float, float]:
        lat = self.layout.city.lat[: self.layout.owned]
        return lat.min(initial=90.0), lat.max(initial=-90.0)

    def gap_room(self, scope: str, rows: Ints) -> Floats:
        """(rows, 2): for an unseen event in the gaps of a period with such blocks, from level 3 on."""
        room = whole_rooms(self.layout.kinds)[self.channel[scope][rows]]
        return np.where(self.level >= 3, room, NO_ROOM)

    def has(self, scope: str, name: str) -> bool:
        return name in self._districts if scope == "district" else bool(self.rows_of(scope, name))

    def rows_of(self, scope: str, name: str, selection: Selection | None = None) -> list[int]:
        """The rows of an id, if the layout owns it. Sorted hashes take a tenth of a dictionary's memory."""
        ids, owner, channel = self.ids[scope], self.owner[scope], self.channel[scope]
        if scope not in self._by_hash:
            of_row = np.fromiter(map(hash, ids), np.int64, len(ids))[owner]
            self._by_hash[scope] = np.sort(of_row), np.argsort(of_row, kind="stable").astype(np.int32)
        (hashes, order), wanted = self._by_hash[scope], hash(name)
        alike = order[hashes.searchsorted(wanted) : hashes.searchsorted(wanted, "right")].tolist()
        rows = [row for row in alike if ids[owner.item(row)] == name]
        if selection is None:
            return rows
        channels = selection.channels(self.layout.kinds)
        return [row for row in rows if channel.item(row) in channels]

    def rows_named(self, scope: str, names: Iterable[str], selection: Selection) -> Ints:
        return np.array([row for name in names for row in self.rows_of(scope, name, selection)], np.intp)

    def rows_in(self, scope: str, selection: Selection, box: Box | None = None) -> Ints:
        chosen = np.zeros(CHANNELS, bool)
        chosen[selection.channels(self.layout.kinds)] = True
        wanted = chosen.take(self.channel[scope])
        if box is not None and scope == "place":
            wanted &= _inside(box, *self.positions[scope].T)[self.owner[scope]]
        elif box is not None:
            sensors = self.sensors_in(box)
            owners = sensors if scope == "sensor" else self.layout.city.district[sensors]
            wanted &= np.isin(self.owner[scope], owners, kind="table")
        return np.flatnonzero(wanted)

    def sensors_in(self, box: Box) -> Ints:
        _, south, _, north = box
        lon, lat = self.layout.city.lon[: self.layout.owned], self.layout.city.lat[: self.layout.owned]
        if not (south <= self._latitudes[1] and self._latitudes[0] <= north):
            return np.zeros(0, np.intp)
        return np.flatnonzero(_inside(box, lon, lat))


def _inside(box: Box, lon: Floats, lat: Floats) -> Bools:
    west, south, east, north = box
    across = (west <= lon) & (lon <= east) if west <= east else (west <= lon) | (lon <= east)
    return across & (south <= lat) & (lat <= north)
