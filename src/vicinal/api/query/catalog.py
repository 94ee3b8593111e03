"""What a process needs at hand to turn stored blocks into answers: the site, its archives and its rows."""

from functools import cached_property
from pathlib import Path

import numpy as np

from vicinal.api.http.params import Box, Selection
from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import Damaged
from vicinal.core.layout import Layout
from vicinal.replication.store import Value
from vicinal.results.table import ResultTable
from vicinal.schema.errors import DamagedWindow, NotFound
from vicinal.site.site import Site
from vicinal.storage.archive import Archive


class Index:
    """Finds a cell's rows. An *owner* is a sensor or a district, by its place in the layout's ids."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        city = layout.city
        self.ids = {"sensor": city.sensor_ids, "district": city.district_ids}
        self.owner = {"sensor": layout.row_sensor, "district": layout.total_district}
        self.channel = {"sensor": layout.row_channel, "district": layout.total_channel}
        self._places = {"sensor": city.sensor_index, "district": city.district_index}
        self._leq_row = np.full(layout.owned, -1, np.int32)
        self._leq_row[layout.row_sensor[layout.owned :]] = np.arange(layout.owned, len(layout.row_sensor))

    @cached_property
    def table(self) -> ResultTable:
        return ResultTable(self.layout)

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
        return {"sensor": np.column_stack([city.lon, city.lat]), "district": middles}

    def rows_of(self, scope: str, name: str, selection: Selection) -> list[int]:
        """Empty if the cell does not own it."""
        place = self._places[scope].get(name, -1)
        if scope == "district":
            rows = np.flatnonzero(self.owner[scope] == place).tolist()
        elif 0 <= place < self.layout.owned:
            rows = [row for row in (place, self._leq_row.item(place)) if row >= 0]
        else:
            rows = []
        channels = selection.channels()
        return [row for row in rows if self.channel[scope].item(row) in channels]

    def rows_in(self, scope: str, selection: Selection, box: Box | None = None) -> Ints:
        wanted = np.isin(self.channel[scope], selection.channels())
        if box is not None:
            sensors = self.sensors_in(box)
            owners = sensors if scope == "sensor" else self.layout.city.district[sensors]
            wanted &= np.isin(self.owner[scope], owners, kind="table")
        return np.flatnonzero(wanted)

    def sensors_in(self, box: Box) -> Ints:
        west, south, east, north = box
        lon, lat = self.layout.city.lon[: self.layout.owned], self.layout.city.lat[: self.layout.owned]
        across = (west <= lon) & (lon <= east) if west <= east else (west <= lon) | (lon <= east)
        return np.flatnonzero(across & (south <= lat) & (lat <= north))


class LocatingArchive(Archive):
    """Says which window is damaged, so that the replica can repair it."""

    def value(self, window: int) -> Value | None:
        try:
            return super().value(window)
        except Damaged as damage:
            raise DamagedWindow(str(damage), window) from damage

    def summaries(self, first: int, end: int) -> list[tuple[int, int, bytes]]:
        try:
            return super().summaries(first, end)
        except Damaged as damage:
            for window in self.serials(first, end):
                self.value(window)
            raise DamagedWindow(str(damage), first) from damage


class Catalog:
    def __init__(self, site: Site, data_dir: Path) -> None:
        self.site = site
        self.data_dir = data_dir
        self._archives: dict[str, Archive] = {}
        self._indexes: dict[str, Index] = {}
        self._district_cells: dict[int, dict[str, str]] = {}

    @classmethod
    def open(cls, site_path: Path, data_dir: Path) -> "Catalog":
        return cls(Site.open(site_path, data_dir), data_dir)

    def archive(self, cell: str) -> Archive:
        """For one thread."""
        if cell not in self._archives:
            self._archives[cell] = LocatingArchive(self.data_dir, cell)
        return self._archives[cell]

    def index(self, cell: str) -> Index:
        if cell not in self._indexes:
            if not self.knows(cell):
                self.site = Site.open(self.site.path, self.data_dir)
            index = Index(self.site.layout(cell))
            kept = {name: each for name, each in list(self._indexes.items()) if self.site.has_loaded(name)}
            self._indexes = kept | {cell: index}
            return index
        return self._indexes[cell]

    def knows(self, cell: str) -> bool:
        return any(known.id == cell for plan in self.site.plans for known in plan.cells)

    def cells_over(self, first: int, end: int) -> list[tuple[str, int, int]]:
        """Each cell that has a part in the windows [first, end), with that part. Oldest first."""
        spans = ((cell.id, *self.site.span(cell.id)) for plan in self.site.plans for cell in plan.cells)
        parts = ((cell, max(first, start), min(end, stop)) for cell, start, stop in spans)
        return [(cell, start, stop) for cell, start, stop in parts if start < stop]

    def homes(self, scope: str, name: str) -> list[str]:
        if not (cells := self.find(scope, name)):
            raise NotFound(f"there is no {scope} {name!r}")
        return cells

    def find(self, scope: str, name: str) -> list[str]:
        """The cell of a sensor or district in each plan that has it. Newest first."""
        homes = []
        for plan in reversed(self.site.plans):
            if plan.number not in self._district_cells:
                self._district_cells[plan.number] = {
                    d: cell.id for cell in plan.cells for d in cell.districts
                }
            district = plan.district_of(name) if scope == "sensor" else name
            if district is not None and (cell := self._district_cells[plan.number].get(district)):
                homes.append(cell)
        return homes
