"""A stored block, decoded as far as readers need it."""

import hashlib
from functools import cached_property

from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Stored
from vicinal.core.arrays import Ints
from vicinal.replication.store import FOREVER, Claim, digest_of
from vicinal.results.block import Block, SensorRows, Summary, View
from vicinal.results.codec import decode, decode_sensors, decode_summary
from vicinal.results.index import Index
from vicinal.results.selection import Selection
from vicinal.results.table import Values, district_values, place_values, sensor_values
from vicinal.results.versions import above


class Entry:
    """One cell's window at one serial. Sensors' rows are there only if the detail was asked for."""

    def __init__(self, catalog: Catalog, cell: str, stored: Stored, floor: int | None = None) -> None:
        """`floor` is the window's when it was confirmed, by default now. See `vicinal.results.versions`."""
        self.cell = cell
        self.window = stored.window
        self.serial = stored.serial
        self.stored = stored
        self.floor = catalog.site.serial_floor(cell, stored.window) if floor is None else floor
        self.shown_serial = max(stored.serial, self.floor)
        """What readers are told, which a rebuild does not lower."""
        self.key = (cell, stored.window, stored.serial, self.floor)
        self._catalog = catalog
        self._sensors: dict[View, SensorRows] = {}

    def has_its_floor(self) -> bool:
        """False once the cell has been rebuilt."""
        return self.floor == self._catalog.site.serial_floor(self.cell, self.window)

    @cached_property
    def summary(self) -> Summary:
        return decode_summary(self.stored.summary)

    @cached_property
    def block(self) -> Block:
        return decode(self.stored.summary, self.stored.detail)

    @cached_property
    def places(self) -> SensorRows:
        return decode_sensors(self.stored.detail, None, scope="place")

    @cached_property
    def index(self) -> Index:
        return self._catalog.index(self.cell, self.summary.configuration)

    @cached_property
    def is_newest(self) -> Claim:
        return Claim(self.cell, self.window, FOREVER, digest_of([(self.window, self.serial)]))

    @cached_property
    def content_name(self) -> str:
        """The same on every node. No other block has it, even after the site is restored from a backup."""
        digest = hashlib.blake2b(self._catalog.site.id.encode() + self.stored.summary, digest_size=8)
        return f"{self.window}-{self.shown_serial}-{digest.hexdigest()}"

    def values(self, scope: str, selection: Selection, rows: Ints | None = None) -> Values:
        """The values of these rows, by default all."""
        values = self._stored_values(scope, selection, rows)
        return above(values, self.floor) if self.floor else values

    def _stored_values(self, scope: str, selection: Selection, rows: Ints | None) -> Values:
        layout, view, likely = self.index.layout, selection.view, selection.likely
        if scope == "district":
            return district_values(layout, self.summary.view(view), selection.confidence, rows, likely=likely)
        if scope == "place":
            return place_values(layout, self.places, selection.confidence, rows, likely=likely)
        return sensor_values(layout, self.sensors(view), selection.confidence, rows, likely=likely)

    def sensors(self, view: View) -> SensorRows:
        if view not in self._sensors:
            self._sensors[view] = decode_sensors(self.stored.detail, None, view)
        return self._sensors[view]
