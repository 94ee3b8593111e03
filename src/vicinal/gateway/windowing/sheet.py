"""The readings of one window, kept so that each counts once and late ones can be added."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.stamper import Stamper

UNDATED = -(2**31)
"""The stamp of a reading from a spool of format 1, which kept none. It stands for its whole period."""
COPY_MS = 100
"""A reading with the value of another that is stamped this close is a restamped copy of it."""


class _Stored(msgspec.Struct, array_like=True):
    values: bytes
    stamps: bytes
    extra: dict[int, dict[int, float]]
    doubtful: set[int]
    simulated: bool
    lags: bytes
    final: bytes
    spent: bytes = b""
    spent_endings: bytes = b""
    beyond: dict[int, tuple[int | None, int | None]] = {}
    stampers: bytes = b""


@dataclass(slots=True)
class Sheet:
    """A row for each sensor and a column for each period. Stamps are milliseconds from the window's start."""

    values: Floats
    """The first reading of each period. NaN if there is none, and infinite if it was out of range."""
    stamps: Ints
    spent: Bools
    """Rows whose readings were let go once they were reported as complete."""
    spent_endings: Bools
    """What `endings` said of those rows."""
    stampers: Ints
    """For each row, the bits of every `Stamper` of its readings."""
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
    beyond: dict[int, tuple[int | None, int | None]] = field(default_factory=dict)
    """For a fast sensor, the stamps of its last reading before the window and its first after, if known."""
    short: set[int] = field(default_factory=set)
    """Rows that were last reported with a reading in every period, and yet not as complete."""
    early_report: bytes = b""
    """A report of it that was spooled before the window had ended."""

    @classmethod
    def blank(cls, shape: tuple[int, int]) -> "Sheet":
        spent, spent_endings = np.zeros((2, shape[0]), bool)
        stampers = np.zeros(shape[0], np.uint8)
        return cls(np.full(shape, np.nan, "<f4"), np.zeros(shape, "<i4"), spent, spent_endings, stampers)

    @classmethod
    def from_bytes(cls, data: bytes, shape: tuple[int, int]) -> "Sheet":
        """Spools of formats 1 and 2 kept nothing of a complete window."""
        sheet, cells = cls.blank(shape), shape[0] * shape[1]
        if not data:
            sheet.spent[:] = sheet.spent_endings[:] = True
            return sheet
        if len(data) == 5 * cells and not _is_stored(data):  # format 1: the values, and a byte for each
            sheet.values[:], sheet.stamps[:] = np.frombuffer(data, "<f4", cells).reshape(shape), UNDATED
            sheet.final = complete_rows(sheet.values)
            return sheet
        stored = msgspec.msgpack.decode(data, type=_Stored)
        if stored.values:
            sheet.values[:] = np.frombuffer(stored.values, "<f4").reshape(shape)
            sheet.stamps[:] = np.frombuffer(stored.stamps, "<i4").reshape(shape)
        sheet.extra, sheet.doubtful, sheet.simulated = stored.extra, stored.doubtful, stored.simulated
        sheet.beyond = stored.beyond
        sheet.stampers[:] = np.frombuffer(stored.stampers, np.uint8) if stored.stampers else Stamper.EITHER
        sheet.lags_s = np.frombuffer(stored.lags, "<f8").reshape(-1, 2).copy() if stored.lags else None
        sheet.final = np.frombuffer(stored.final, bool) if stored.final else None
        for flags, bits in ((sheet.spent, stored.spent), (sheet.spent_endings, stored.spent_endings)):
            flags[:] = np.unpackbits(np.frombuffer(bits or b"\0", np.uint8), count=shape[0])
        return sheet

    def to_bytes(self) -> bytes:
        lags, final = (b"" if each is None else each.tobytes() for each in (self.lags_s, self.final))
        arrays = self.values.tobytes(), self.stamps.tobytes()
        spent = _bits(self.spent), _bits(self.spent_endings)
        stored = _Stored(*arrays, self.extra, self.doubtful, self.simulated, lags, final, *spent, self.beyond)
        stored.stampers = self.stampers.tobytes()
        return msgspec.msgpack.encode(stored)

    def to_spent_bytes(self, period_ms: int) -> bytes:
        """The little that is worth keeping once every row is complete."""
        spent = _bits(np.ones_like(self.spent)), _bits(self.endings(period_ms))
        return msgspec.msgpack.encode(_Stored(b"", b"", {}, set(), self.simulated, b"", b"", *spent))

    def begins(self, row: int, period_ms: int) -> bool:
        """Whether the row has a reading of its own in the first half of its first period."""
        return math.isfinite(self.values.item(row, 0)) and 0 <= 2 * self.stamps.item(row, 0) < period_ms

    def endings(self, period_ms: int) -> Bools:
        """The rows with a reading about as near to the next window's start as to their last period's."""
        since, stamps = self.values.shape[1] * period_ms - period_ms // 2 - COPY_MS, self.stamps[:, -1]
        endings: Bools = np.isfinite(self.values[:, -1]) & ((stamps >= since) | (stamps == UNDATED))
        endings[[row for row, extra in self.extra.items() if max(extra) >= since]] = True
        return endings | self.spent_endings

    def moved(self, made_for: Roster, roster: Roster) -> "Sheet":
        """A copy in the rows of another roster. A sensor that only `made_for` has is left out."""
        rows = {key: row for row, key in enumerate(zip(roster.sensors, roster.kinds, strict=True))}
        keys = enumerate(zip(made_for.sensors, made_for.kinds, strict=True))
        places = {row: rows[key] for row, key in keys if key in rows}
        old, new, sheet = list(places), list(places.values()), Sheet.blank((len(rows), self.values.shape[1]))
        sheet.values[new], sheet.stamps[new] = self.values[old], self.stamps[old]
        sheet.spent[new], sheet.spent_endings[new] = self.spent[old], self.spent_endings[old]
        sheet.simulated, sheet.stampers[new] = self.simulated, self.stampers[old]
        sheet.early_report = self.early_report if len(places) == len(self.spent) else b""
        sheet.extra = {places[row]: extra for row, extra in self.extra.items() if row in places}
        sheet.beyond = {places[row]: stamps for row, stamps in self.beyond.items() if row in places}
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
        if not self.extra:
            return self.values
        values = self.values.copy()
        for row in self.extra:
            spread = _spread(self.readings(row), timing)
            values[row] = np.where(np.isnan(spread) & np.isinf(values[row]), np.inf, spread)
        return values


def _bits(flags: Bools) -> bytes:
    return np.packbits(flags).tobytes()


def _is_stored(data: bytes) -> bool:
    try:
        msgspec.msgpack.decode(data, type=_Stored)
    except msgspec.DecodeError:
        return False
    return True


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
    return np.where(counts > 0, sums / np.maximum(counts, 1), np.nan)
