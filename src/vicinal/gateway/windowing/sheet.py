"""The readings of one window, kept so that each counts once and late ones can be added."""

import math
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.stamper import Stamper

UNDATED = -(2**31)
"""The stamp of a reading from a spool of format 1, which kept none. It stands for its whole period."""
COPY_MS = 100
"""A reading with the value of another that is stamped this close is a restamped copy of it."""
_PACKED = b"\xc1\xff\xff\xff"
"""Begins a sheet of format 4, which is deflated, and has its arrays in planes of bytes."""
_WITH_WAITS = b"\xc1\xff\xff\xfe"
"""Begins one of format 5, which adds `waits_ms`."""
WAITS_LEVEL = 4
Means = dict[int, dict[int, tuple[int, int]]]


class Mean(NamedTuple):
    """What `Sheet.means` and `Sheet.waits_ms` say of a reading."""

    later_ms: int
    period_s: int
    wait_ms: int | None

    @property
    def came_early(self) -> bool:
        return self.wait_ms is not None and self.wait_ms < 0

    def is_across_end_from(self, other: "Mean") -> bool:
        """Whether one is known to have come before its period's end, and the other after."""
        return None not in (self.wait_ms, other.wait_ms) and self.came_early != other.came_early


class _Stored(msgspec.Struct, array_like=True):
    values: bytes
    stamps: bytes
    extra: dict[int, dict[int, float]]
    doubtful: set[int]
    simulated: bool
    lags: bytes
    closed: bytes
    """Anything, if it is."""
    gone: bytes = b""
    endings: bytes = b""
    beyond: dict[int, tuple[int | None, int | None]] = {}
    stampers: bytes = b""
    handed_back: dict[int, int] = {}
    short: set[int] = set()
    means: Means | None = None
    waits_ms: dict[int, dict[int, int]] = {}


@dataclass(slots=True)
class Sheet:
    """A row for each sensor and a column for each period. Stamps are milliseconds from the window's start."""

    values: Floats
    """The first reading of each period. NaN if there is none, and infinite if it was out of range."""
    stamps: Ints
    gone: Bools
    """Rows whose reported readings have left the disk, so that no more can be added to them."""
    stampers: Ints
    """For each row, the bits of every `Stamper` of its readings."""
    extra: dict[int, dict[int, float]] = field(default_factory=dict)
    """By row and stamp: readings that found their period taken, through jitter or a faster rate."""
    endings: set[int] = field(default_factory=set)
    """Those of the `gone` rows that may have had a reading within `COPY_MS` of the window's end."""
    doubtful: set[int] = field(default_factory=set)
    """Rows that had a reading which could not be kept. They are never called complete."""
    handed_back: dict[int, int] = field(default_factory=dict)
    """By row: how much it once counted that it holds no more, such as what turned out to be no early tick."""
    simulated: bool = False
    lags_s: Floats | None = None
    """Only under an unverified clock: the least and the most lag of each sensor's readings."""
    closed: bool = False
    """Whether it has been reported since the window ended."""
    touched_s: float = 0.0
    beyond: dict[int, tuple[int | None, int | None]] = field(default_factory=dict)
    """For a fast sensor, the stamps of its last reading before the window and its first after, if known."""
    short: set[int] = field(default_factory=set)
    """Rows that were last reported with a reading in every period, and yet not as complete."""
    means: Means | None = field(default_factory=dict)
    """By row and stamp: how much later each mean was stamped, and its period. Earlier releases kept none."""
    waits_ms: dict[int, dict[int, int]] = field(default_factory=dict)
    """By row and stamp, if known: how long after its period's end each mean came. Negative if before."""
    copies: dict[int, dict[int, float]] = field(default_factory=dict)
    """By row and stamp: what was taken for restamped copies. They count if the sensor proves to be fast."""
    bursting: set[int] = field(default_factory=set)
    """The rows that have proved so."""
    early_report: bytes = b""
    """A report of it that was spooled before the window had ended."""
    inherited: bool = False
    """Whether a release up to 0.3.3 wrote it. Those let a window's readings go once it was complete."""

    @classmethod
    def blank(cls, shape: tuple[int, int]) -> "Sheet":
        gone, stampers = np.zeros(shape[0], bool), np.zeros(shape[0], np.uint8)
        return cls(np.full(shape, np.nan, "<f4"), np.zeros(shape, "<i4"), gone, stampers)

    @classmethod
    def from_bytes(cls, data: bytes, shape: tuple[int, int]) -> "Sheet":
        """No bytes stand for a complete window whose readings are all gone."""
        sheet, cells = cls.blank(shape), shape[0] * shape[1]
        if not data:
            sheet.gone[:] = sheet.closed = True
            return sheet
        if packed := data.startswith((_PACKED, _WITH_WAITS)):
            data = zlib.decompress(data[len(_PACKED) :])
        elif len(data) == 5 * cells and not _is_stored(data):  # format 1: the values, and a byte for each
            sheet.values[:], sheet.stamps[:] = np.frombuffer(data, "<f4", cells).reshape(shape), UNDATED
            sheet.closed = True
            return sheet
        stored = msgspec.msgpack.decode(data, type=_Stored)
        if packed:
            sheet.values[:] = _from_planes(stored.values, "<f4").reshape(shape)
            steps = _from_planes(stored.stamps, "<i4").reshape(shape)
            sheet.stamps[:] = steps.cumsum(axis=1, dtype="<i4")
        elif stored.values:
            sheet.values[:] = np.frombuffer(stored.values, "<f4").reshape(shape)
            sheet.stamps[:] = np.frombuffer(stored.stamps, "<i4").reshape(shape)
        sheet.extra, sheet.doubtful, sheet.simulated = stored.extra, stored.doubtful, stored.simulated
        sheet.beyond, sheet.handed_back, sheet.short = stored.beyond, stored.handed_back, stored.short
        sheet.means, sheet.waits_ms = stored.means, stored.waits_ms
        sheet.stampers[:] = np.frombuffer(stored.stampers, np.uint8) if stored.stampers else Stamper.EITHER
        sheet.lags_s = np.frombuffer(stored.lags, "<f8").reshape(-1, 2).copy() if stored.lags else None
        sheet.gone[:] = np.unpackbits(np.frombuffer(stored.gone or b"\0", np.uint8), count=shape[0])
        sheet.endings = set(np.flatnonzero(np.unpackbits(np.frombuffer(stored.endings, np.uint8))).tolist())
        sheet.closed, sheet.inherited = bool(stored.closed) or not stored.values, not packed
        return sheet

    def to_bytes(self, level: int) -> bytes:
        steps = self.stamps.copy()
        steps[:, 1:] -= self.stamps[:, :-1]
        stored = _Stored(
            _planes(self.values),
            _planes(steps),
            self.extra,
            self.doubtful,
            self.simulated,
            b"" if self.lags_s is None else self.lags_s.tobytes(),
            bytes(self.closed),
            np.packbits(self.gone).tobytes(),
            np.packbits([row in self.endings for row in range(len(self.gone))]).tobytes()
            if self.endings
            else b"",
            beyond=self.beyond,
            stampers=self.stampers.tobytes(),
            handed_back=self.handed_back,
            short=self.short,
            means=self.means,
            waits_ms=self.waits_ms,
        )
        if self.waits_ms and level >= WAITS_LEVEL:
            return _WITH_WAITS + zlib.compress(msgspec.msgpack.encode(stored), 1)
        return _PACKED + zlib.compress(msgspec.msgpack.encode(msgspec.structs.astuple(stored)[:-1]), 1)

    def begins(self, row: int, within_ms: int) -> bool:
        """Whether the row has a reading of its own so soon after the window's start."""
        return any(0 <= stamp < within_ms for stamp, _ in self.readings(row))

    def has_burst(self, row: int, period_ms: int) -> bool:
        """Whether the row has more readings within one period than a sensor that sends twice in it can."""
        stamps = [stamp for stamp, _ in self.readings(row) if stamp != UNDATED] if row in self.extra else []
        return any(last - first < period_ms for first, last in zip(stamps, stamps[3:], strict=False))

    def may_end(self, row: int, period_ms: int) -> bool:
        """Whether the row may have a reading in about the last half of its last period."""
        since = self.values.shape[1] * period_ms - period_ms // 2 - COPY_MS
        return bool(self.gone[row]) or any(at >= since or at == UNDATED for at, _ in self.readings(row))

    def rows_that_end(self, window_ms: int) -> tuple[int, ...]:
        """The rows whose last reading may have a restamped copy in the next window."""
        since = window_ms - COPY_MS
        last = np.isfinite(self.values[:, -1]) & (self.stamps[:, -1] >= since)
        extra = {row for row, stamps in self.extra.items() if max(stamps, default=0) >= since}
        return tuple(sorted({*np.flatnonzero(last).tolist(), *extra, *self.endings}))

    def hand_back(self, row: int) -> list[tuple[int, float]]:
        """Removes the row's readings that are stamped before the window, and returns them."""
        early = [(stamp, value) for stamp, value in self.readings(row) if UNDATED < stamp < 0]
        for stamp, _ in early:
            if self.extra.get(row, {}).pop(stamp, None) is None:
                self.values[row, 0], self.stamps[row, 0] = np.nan, 0
            self.handed_back[row] = self.handed_back.get(row, 0) + 1
        if self.extra.get(row) == {}:
            del self.extra[row]
        return early

    def moved(self, made_for: Roster, roster: Roster) -> "Sheet":
        """A copy in the rows of another roster. A sensor that only `made_for` has is left out."""
        rows = {key: row for row, key in enumerate(zip(roster.sensors, roster.kinds, strict=True))}
        keys = enumerate(zip(made_for.sensors, made_for.kinds, strict=True))
        places = {row: rows[key] for row, key in keys if key in rows}
        old, new, sheet = list(places), list(places.values()), Sheet.blank((len(rows), self.values.shape[1]))
        sheet.values[new], sheet.stamps[new] = self.values[old], self.stamps[old]
        sheet.gone[new], sheet.simulated, sheet.closed = self.gone[old], self.simulated, self.closed
        sheet.stampers[new], sheet.inherited = self.stampers[old], self.inherited
        sheet.early_report = self.early_report if len(places) == len(self.gone) else b""
        sheet.extra = {places[row]: extra for row, extra in self.extra.items() if row in places}
        sheet.means = self.means and {places[row]: each for row, each in self.means.items() if row in places}
        sheet.waits_ms = {places[row]: each for row, each in self.waits_ms.items() if row in places}
        sheet.beyond = {places[row]: stamps for row, stamps in self.beyond.items() if row in places}
        sheet.handed_back = {places[row]: count for row, count in self.handed_back.items() if row in places}
        sheet.endings = {places[row] for row in self.endings if row in places}
        sheet.short = {places[row] for row in self.short if row in places}
        sheet.doubtful = {places[row] for row in self.doubtful if row in places}
        if self.lags_s is not None:
            sheet.lags_s = np.full((len(rows), 2), np.nan)
            sheet.lags_s[new] = self.lags_s[old]
        return sheet

    def can_be_moved(self, counts: bytes) -> bool:
        """Whether it has every reading of a report with these counts, each with its stamp."""
        return not (np.frombuffer(counts, "<u2")[self.gone].any() or (self.stamps == UNDATED).any())

    def forget(self, rows: list[int]) -> None:
        self.values[rows], self.stampers[rows] = np.nan, 0
        self.doubtful.difference_update(rows)
        self.waits_ms = {row: each for row, each in self.waits_ms.items() if row not in rows}
        self.copies = {row: copies for row, copies in self.copies.items() if row not in rows}
        self.extra = {row: extra for row, extra in self.extra.items() if row not in rows}

    def remove(self, row: int, stamp: int, period_ms: int) -> None:
        """Takes out one reading. Another of its period then takes its place."""
        extra, column = self.extra.pop(row, {}), max(stamp, 0) // period_ms
        if extra.pop(stamp, None) is None:
            heir = min((each for each in extra if max(each, 0) // period_ms == column), default=None)
            self.values[row, column], self.stamps[row, column] = (
                (np.nan, 0) if heir is None else (extra.pop(heir), heir)
            )
        self.extra |= {row: extra} if extra else {}
        (self.means or {}).get(row, {}).pop(stamp, None)
        self.waits_ms.get(row, {}).pop(stamp, None)
        self.copies.pop(row, None)
        if not self.count(row):
            self.forget([row])

    def revise(self, row: int, stamp: int, value: float, period_ms: int) -> None:
        """Gives a reading another value, which ends any doubt that can only have been about that reading."""
        if stamp in self.extra.get(row, ()):
            self.extra[row][stamp] = value
        else:
            self.values[row, max(stamp, 0) // period_ms] = value
        self.handed_back[row] = self.handed_back.get(row, 0) + 1
        if row in self.doubtful and self.count(row) == 1:
            self.doubtful.remove(row)
            self.handed_back[row] += 1

    def mean_at(self, row: int, stamp: int) -> Mean | None:
        found = (self.means or {}).get(row, {}).get(stamp)
        return found and Mean(*found, self.waits_ms.get(row, {}).get(stamp))

    def note_mean(self, row: int, stamp: int, mean: Mean) -> None:
        if self.means is not None:
            self.means.setdefault(row, {})[stamp] = mean[:2]
            if mean.wait_ms is not None:
                self.waits_ms.setdefault(row, {})[stamp] = mean.wait_ms

    def count(self, row: int) -> int:
        return int(np.count_nonzero(np.isfinite(self.values[row]))) + len(self.extra.get(row, ()))

    def received(self) -> Ints:
        """For each row, a number that rises whenever its result changes, and never falls."""
        received: Ints = np.isfinite(self.values).sum(axis=1)
        received[list(self.doubtful)] += 1
        for row in self.extra.keys() | self.handed_back.keys():
            received[row] += len(self.extra.get(row, ())) + self.handed_back.get(row, 0)
        return received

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


def _planes(array: Floats | Ints) -> bytes:
    """Every entry's first byte, then the second, and so on, as high bytes compress well."""
    return array.view(np.uint8).reshape(-1, 4).T.tobytes()


def _from_planes(data: bytes, dtype: str) -> Floats:
    return np.frombuffer(data, np.uint8).reshape(4, -1).T.copy().view(dtype)


def _is_stored(data: bytes) -> bool:
    try:
        msgspec.msgpack.decode(data, type=_Stored)
    except msgspec.DecodeError:
        return False
    return True


def complete_rows(values: Floats) -> Bools:
    return np.asarray(np.isfinite(values).all(axis=1))


def periods_of(stamps: Ints, counts: Ints, timing: Timing) -> Ints:
    """The period that each reading stands for. They are in order, and `counts` has each sensor's number."""
    size, starts = timing.readings, counts.cumsum() - counts
    columns = np.clip(stamps.astype(np.int64) // (1000 * timing.period_s), 0, size - 1)
    order = np.arange(len(stamps)) - starts.repeat(counts)
    lift = (np.arange(len(counts)) << 32).repeat(counts)  # So that no sensor's maximum passes to the next.
    # The nearest columns that rise strictly within the window. With one too many, the first two share.
    ahead = np.maximum.accumulate(columns - order + lift) - lift
    apart = np.maximum(np.minimum(ahead, size - counts.repeat(counts)) + order, 0)
    jittered = (counts <= size + 1) & (np.maximum.reduceat(np.abs(apart - columns), starts) <= 1)
    return np.where(jittered.repeat(counts), apart, columns)


def _spread(readings: list[tuple[int, float]], timing: Timing) -> Floats:
    """Gives jittered readings a period each, and averages those of a faster sensor."""
    size, stamps = timing.readings, np.array([stamp for stamp, _ in readings])
    columns = periods_of(stamps, np.array([len(stamps)]), timing)
    counts = np.bincount(columns, minlength=size)
    sums = np.bincount(columns, [value for _, value in readings], size)
    return np.where(counts > 0, sums / np.maximum(counts, 1), np.nan)
