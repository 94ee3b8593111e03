"""The readings of one window, kept so that each counts once and late ones can be added."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.roster import Roster
from vicinal.core.timing import Timing

UNDATED = -(2**31)
"""The stamp of a reading from a spool of format 1, which kept none. It stands for its whole period."""


class _Stored(msgspec.Struct, array_like=True):
    values: bytes
    stamps: bytes
    extra: dict[int, dict[int, float]]
    doubtful: set[int]
    simulated: bool
    lags: bytes
    final: bytes
    spent: bytes = b""


@dataclass(slots=True)
class Sheet:
    """A row for each sensor and a column for each period. Stamps are milliseconds from the window's start."""

    values: Floats
    """The first reading of each period. NaN if there is none, and infinite if it was out of range."""
    stamps: Ints
    spent: Bools
    """Rows whose readings were let go once they were reported as complete."""
    extra: dict[int, dict[int, float]] = field(default_factory=dict)
    """By row and stamp: readings that found their period taken, through jitter or a faster rate."""
    doubtful: set[int] = field(default_factory=set)
    """Rows that had a reading which could not be kept. They are never called complete."""
    simulated: bool = False
    lags_s: Floats | None = None
    """Only under an unverified clock: the least and the most lag of each sensor's readings."""
    final: Bools | None = None
    """Rows that have been reported as complete. The centre takes no more of those."""
    touched_s: float = 0.0

    @classmethod
    def blank(cls, shape: tuple[int, int]) -> "Sheet":
        return cls(np.full(shape, np.nan, "<f4"), np.zeros(shape, "<i4"), np.zeros(shape[0], bool))

    @classmethod
    def all_spent(cls, shape: tuple[int, int]) -> "Sheet":
        sheet = cls.blank(shape)
        sheet.spent[:] = True
        return sheet

    @classmethod
    def from_bytes(cls, data: bytes, shape: tuple[int, int]) -> "Sheet":
        cells = shape[0] * shape[1]
        if len(data) == 5 * cells:  # format 1: the values, and a byte for each
            values = np.frombuffer(data, "<f4", cells).reshape(shape).copy()
            stamps, spent = np.full(shape, UNDATED, "<i4"), np.zeros(shape[0], bool)
            return cls(values, stamps, spent, final=complete_rows(values))
        stored = msgspec.msgpack.decode(data, type=_Stored)
        return cls(
            np.frombuffer(stored.values, "<f4").reshape(shape).copy(),
            np.frombuffer(stored.stamps, "<i4").reshape(shape).copy(),
            np.frombuffer(stored.spent or bytes(shape[0]), bool),
            stored.extra,
            stored.doubtful,
            stored.simulated,
            np.frombuffer(stored.lags, "<f8").reshape(-1, 2).copy() if stored.lags else None,
            np.frombuffer(stored.final, bool) if stored.final else None,
        )

    def to_bytes(self) -> bytes:
        optional = (b"" if each is None else each.tobytes() for each in (self.lags_s, self.final, self.spent))
        arrays = self.values.tobytes(), self.stamps.tobytes()
        return msgspec.msgpack.encode(_Stored(*arrays, self.extra, self.doubtful, self.simulated, *optional))

    def moved(self, made_for: Roster, roster: Roster) -> "Sheet":
        """A copy in the rows of another roster. A sensor that only `made_for` has is left out."""
        rows = {key: row for row, key in enumerate(zip(roster.sensors, roster.kinds, strict=True))}
        keys = enumerate(zip(made_for.sensors, made_for.kinds, strict=True))
        places = {row: rows[key] for row, key in keys if key in rows}
        old, new, sheet = list(places), list(places.values()), Sheet.blank((len(rows), self.values.shape[1]))
        sheet.values[new], sheet.stamps[new] = self.values[old], self.stamps[old]
        sheet.spent[new], sheet.simulated = self.spent[old], self.simulated
        sheet.extra = {places[row]: extra for row, extra in self.extra.items() if row in places}
        sheet.doubtful = {places[row] for row in self.doubtful if row in places}
        if self.lags_s is not None:
            sheet.lags_s = np.full((len(rows), 2), np.nan)
            sheet.lags_s[new] = self.lags_s[old]
        if self.final is not None:
            sheet.final = np.zeros(len(rows), bool)
            sheet.final[new] = self.final[old]
        return sheet

    def count(self, row: int) -> int:
        return int(np.count_nonzero(np.isfinite(self.values[row]))) + len(self.extra.get(row, ()))

    def readings(self, row: int) -> list[tuple[int, float]]:
        """The stamp and value of each, in order of time."""
        pairs = zip(self.stamps[row].tolist(), self.values[row].tolist(), strict=True)
        return sorted([*(pair for pair in pairs if math.isfinite(pair[1])), *self.extra.get(row, {}).items()])

    def near(self, row: int, stamp: int, within_ms: int, period_ms: int) -> Iterator[tuple[int, float]]:
        """The readings that are stamped this close to `stamp`, each as its distance and its value."""
        last = self.values.shape[1] - 1
        for column in {min(max((stamp + step) // period_ms, 0), last) for step in (-within_ms, within_ms)}:
            held, value = self.stamps.item(row, column), self.values.item(row, column)
            distance = 0 if held == UNDATED and stamp // period_ms == column else abs(held - stamp)
            if distance <= within_ms and math.isfinite(value):
                yield distance, value
        extra = self.extra.get(row, {})
        for held in extra if within_ms else extra.keys() & (stamp,):
            if abs(held - stamp) <= within_ms:
                yield abs(held - stamp), extra[held]

    def by_period(self, timing: Timing) -> Floats:
        """(sensors, periods): one value for each period that the readings cover. Not to be written to."""
        if not (self.extra or self.doubtful):
            return self.values
        values = self.values.copy()
        for row in self.extra:
            spread = _spread(self.readings(row), timing)
            values[row] = np.where(np.isnan(spread) & np.isinf(values[row]), np.inf, spread)
        for row in self.doubtful:
            if np.isfinite(values[row]).all():
                values[row, -1] = np.nan
        return values


def complete_rows(values: Floats) -> Bools:
    return np.asarray(np.isfinite(values).all(axis=1))


def _spread(readings: list[tuple[int, float]], timing: Timing) -> Floats:
    """Gives jittered readings a period each, and averages those of a faster sensor."""
    size, stamps = timing.readings, np.array([stamp for stamp, _ in readings])
    columns = np.clip(stamps // (1000 * timing.period_s), 0, size - 1)
    order = np.arange(len(stamps))
    # The nearest columns that rise strictly within the window. With one too many, the first two share.
    apart = np.maximum(np.minimum(np.maximum.accumulate(columns - order), size - len(order)) + order, 0)
    jittered = len(order) <= size + 1 and np.abs(apart - columns).max() <= 1
    columns = apart if jittered else columns
    counts = np.bincount(columns, minlength=size)
    sums = np.bincount(columns, [value for _, value in readings], size)
    means = np.where(counts > 0, sums / np.maximum(counts, 1), np.nan)
    if not jittered and size > 1 and stamps[-1] + 1.2 * np.diff(stamps).max() < 1000 * timing.window_s:
        means[-1] = np.nan  # Another reading is to be expected in the last period.
    return means
