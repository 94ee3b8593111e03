"""Files readings by window, sensor and period, so that each counts once. No I/O and no clock of its own."""

import math
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.channels import limits_of
from vicinal.core.errors import InputError
from vicinal.core.kinds import Kinds
from vicinal.core.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.datagram import Datagram

EDGE_S = 0.05
"""Stamps this near either side of a period's boundary are taken for the same instant."""
MIDDLE, OPENING, ENDING = 0, 1, 2
"""Where in its period a reading was stamped."""
OPEN_WINDOWS_MAX = 400
OPEN_BYTES_MAX = 8 << 20


@dataclass(slots=True)
class Sheet:
    """One window. Both arrays are (sensors, readings); a value is NaN until it is heard."""

    values: Floats
    edges: Ints

    @classmethod
    def blank(cls, shape: tuple[int, int]) -> "Sheet":
        return cls(np.full(shape, np.nan, "<f4"), np.zeros(shape, np.uint8))

    @classmethod
    def from_bytes(cls, data: bytes, shape: tuple[int, int]) -> "Sheet":
        cells = shape[0] * shape[1]
        values, edges = np.frombuffer(data, "<f4", cells), np.frombuffer(data, np.uint8, cells, 4 * cells)
        return cls(values.reshape(shape).copy(), edges.reshape(shape).copy())

    def to_bytes(self) -> bytes:
        return self.values.tobytes() + self.edges.tobytes()


class Intake:
    """`recall` gives what was already reported of a window that is
    no longer in memory: a blank sheet if nothing was, and None if it was complete.
    """

    def __init__(
        self,
        roster: Roster,
        timing: Timing,
        kind_table: Kinds,
        recall: Callable[[int], Sheet | None],
        counters: Counter[str],
    ) -> None:
        self.windows = range(sys.maxsize)
        """Those that this roster applies to."""
        self.sheets: dict[int, Sheet] = {}
        self.changed: dict[int, float] = {}
        """Windows with readings that no report holds yet, and when the first of those came."""
        sheet_bytes = 5 * len(roster.sensors) * timing.readings
        self.windows_max = min(max(OPEN_BYTES_MAX // sheet_bytes, 6), OPEN_WINDOWS_MAX)
        """How many sheets should be in memory at once."""
        self._sensors = roster.names(kind_table)
        pairs = enumerate(zip(roster.sensors, roster.kinds, strict=True))
        self._row = {f"{sensor}/{kind_table[code].name}": row for row, (sensor, code) in pairs}
        self._row |= {name: row for row, name in enumerate(self._sensors)}
        self._low, self._high = limits_of(kind_table)[list(roster.kinds)].T.copy()
        self._timing = timing
        self._recall = recall
        self._counters = counters
        self._endings_seen = False

    def hear(self, datagram: Datagram, now_s: float, allowed: range) -> None:
        """Files the readings that belong to `allowed` windows, and counts the others."""
        instants, timing = datagram.values.shape[1], self._timing
        span_s = (instants - 1) * datagram.step_s
        if span_s > self.windows_max * timing.window_s:
            raise InputError(f"a datagram may span at most {self.windows_max} windows")
        if (
            not timing.start_s(self.windows.start) - span_s
            <= datagram.time_s
            < timing.start_s(self.windows.stop)
        ):
            return
        if datagram.values.size == 1 and (row := self._row.get(datagram.sensors[0])) is not None:
            value, (slot, edge) = datagram.values.item(), self._place(datagram.time_s)
            if self._low.item(row) <= value <= self._high.item(row) and slot // timing.readings in allowed:
                self._file_one(row, slot, value, edge, now_s)
                return
        rows, values = self._possible(datagram)
        if instants == 1 or datagram.step_s == timing.period_s:
            self._file_run(rows, values, datagram.time_s, now_s, allowed)
            return
        for k in range(instants):
            self._file_run(rows, values[:, k : k + 1], datagram.time_s + k * datagram.step_s, now_s, allowed)

    def forget(self, before: int) -> None:
        """Drops the sheets of older windows, if they have been reported as they stand."""
        for window in [w for w in self.sheets if w < before and w not in self.changed]:
            del self.sheets[window]

    def awaited(self, window: int) -> bool:
        """Whether a reading is missing from a sensor that was heard in this window or the one before."""
        sheet, before = self.sheets.get(window), self.sheets.get(window - 1)
        if sheet is None:
            return before is not None
        missing = np.isnan(sheet.values)
        if not missing.any():
            return False
        alive = ~missing.all(axis=1)
        if before is not None:
            alive |= ~np.isnan(before.values).all(axis=1)
        return bool(missing[alive].any())

    def _possible(self, datagram: Datagram) -> tuple[Ints | slice, Floats]:
        """The rows of the known sensors, and their values with NaN for the impossible ones."""
        rows: Ints | slice = slice(None)
        values = datagram.values
        if datagram.sensors != self._sensors:
            places = [self._row.get(sensor, -1) for sensor in datagram.sensors]
            rows = np.array(places)
            if -1 in places:
                self._counters["unknown_sensor"] += places.count(-1)
                rows, values = rows[rows >= 0], values[rows >= 0]
        possible = (values >= self._low[rows, None]) & (values <= self._high[rows, None])
        if np.count_nonzero(possible) < possible.size:
            self._counters["impossible"] += int(np.count_nonzero(~possible & ~np.isnan(values)))
            values = np.where(possible, values, np.float32("nan"))
        return rows, values

    def _file_run(
        self, rows: Ints | slice, values: Floats, time_s: float, now_s: float, allowed: range
    ) -> None:
        """`values` holds one column for each period from `time_s` on."""
        (slot, edge), size = self._place(time_s), self._timing.readings
        while values.size:
            window, column = divmod(slot, size)
            piece, values = values[:, : size - column], values[:, size - column :]
            if window not in allowed:
                self._counters["too_old" if window < allowed.start else "too_early"] += piece.size
            elif edge != MIDDLE and self._endings_seen:
                numbers = np.arange(len(self._sensors))[rows]
                for i, k in np.argwhere(~np.isnan(piece)).tolist():
                    self._file_one(int(numbers[i]), slot + k, piece[i, k], edge, now_s)
            else:
                self._file(window, (rows, slice(column, column + piece.shape[1])), piece, edge, now_s)
            slot += size - column

    def _file(
        self, window: int, where: tuple[Ints | slice, slice], values: Floats, edge: int, now_s: float
    ) -> None:
        """The first reading of a period stands."""
        sheet = self._sheet(window)
        if sheet is None:
            return
        held = sheet.values[where]
        fresh = np.isnan(held) & (values == values)
        if count := int(np.count_nonzero(fresh)):
            if count == fresh.size:
                sheet.values[where], sheet.edges[where] = values, edge
            else:
                sheet.values[where] = np.where(fresh, values, held)
                sheet.edges[where] = np.where(fresh, edge, sheet.edges[where])
            self._note(window, sheet, count, now_s)

    def _file_one(self, row: int, slot: int, value: float, edge: int, now_s: float) -> None:
        """As `_file`, without the cost of arrays. It also knows a copy stamped just across a boundary."""
        if edge == ENDING and self._edge_at(row, slot) == OPENING:
            # The sensor ticks on the boundary, and this is its next reading, a little early.
            slot, edge = slot + 1, OPENING
        across, twin = (slot + 1, OPENING) if edge == ENDING else (slot - 1, ENDING)
        if edge != MIDDLE and self._edge_at(row, across) == twin:
            return
        window, column = divmod(slot, self._timing.readings)
        sheet = self._sheet(window)
        if sheet and math.isnan(sheet.values.item(row, column)):
            sheet.values[row, column], sheet.edges[row, column] = value, edge
            self._note(window, sheet, 1, now_s)

    def _sheet(self, window: int) -> Sheet | None:
        return (self.sheets.get(window) or self._recall(window)) if window in self.windows else None

    def _note(self, window: int, sheet: Sheet, count: int, now_s: float) -> None:
        self.sheets[window] = sheet
        self.changed.setdefault(window, now_s)
        self._counters["readings"] += count

    def _place(self, time_s: float) -> tuple[int, int]:
        """The number of the period since the epoch, and where in it the stamp lies."""
        slot, phase_s = divmod(time_s, self._timing.period_s)
        edge = OPENING if phase_s < EDGE_S else ENDING if phase_s > self._timing.period_s - EDGE_S else MIDDLE
        self._endings_seen |= edge == ENDING
        return int(slot), edge

    def _edge_at(self, row: int, slot: int) -> int:
        window, column = divmod(slot, self._timing.readings)
        sheet = self.sheets.get(window)
        return MIDDLE if sheet is None else int(sheet.edges[row, column])
