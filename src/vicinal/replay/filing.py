"""Files a recording's readings with a gateway's own code, so that loaded history is what live would be."""

import math
from collections.abc import Iterable, Iterator
from itertools import starmap
from typing import TypeVar

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.notices import Tally
from vicinal.gateway.windowing.buffer import ReadingBuffer
from vicinal.gateway.windowing.cadence import JITTER_SHARE
from vicinal.gateway.windowing.sheet import COPY_MS, Sheet, complete_rows
from vicinal.recording.rows import Readings
from vicinal.recording.source import Frame

T = TypeVar("T")


class RecordedFiling:
    """One buffer serves the whole city, since no sensor's filing depends on another's."""

    def __init__(self, city: City, timing: Timing, kinds: Kinds, windows: range) -> None:
        self._timing, self._limits = timing, limits_of(kinds)[city.kind].T
        codes, traits = (tuple(each.tolist()) for each in (city.kind, city.traits))
        roster = Roster("", tuple(city.sensor_ids), codes, (), (), traits)
        self._shape, self._blank = (len(city), timing.readings), dict[int, Sheet]()
        self._buffer = ReadingBuffer(
            roster, timing, kinds, self._sheet, self._sheet, Tally(), lambda *_: None
        )
        self._buffer.windows = windows

    def _sheet(self, window: int) -> Sheet:
        if window not in self._blank:
            self._blank[window] = Sheet.blank(self._shape)
        return self._blank[window]

    def frames(self, windows: Iterable[tuple[int, Readings]]) -> Iterator[Frame]:
        """As on a gateway, a window that lacks readings is judged again once the next has closed."""
        for frame in _one_behind(map(self._closed, _one_behind(starmap(self._file, windows)))):
            yield self._reconsidered(frame)

    def _file(self, window: int, rows: Readings) -> int:
        timing, buffer, period_ms = self._timing, self._buffer, 1000 * self._timing.period_s
        stamp = (rows.time_us - 1_000_000 * timing.start_s(window)) // 1000
        stamp -= stamp % period_ms * (buffer.means.period_s[rows.sensor] > 0)
        order = np.lexsort((stamp, rows.sensor))
        sensor, stamp, value = rows.sensor[order], stamp[order], rows.value[order]
        value[(value < self._limits[0, sensor]) | (value > self._limits[1, sensor])] = math.inf
        buffer.sheets[window] = sheet = buffer.sheet(window)
        plain = self._stand_alone(window, sensor, stamp)
        where = sensor[plain], stamp[plain] // period_ms
        sheet.values[where], sheet.stamps[where] = value[plain], stamp[plain]
        for row, at, each in zip(
            *(column[~plain].tolist() for column in (sensor, stamp, value)), strict=True
        ):
            buffer.file(row, window, at, each, timing.start_s(window) + at / 1000, simulated=False)
        return window

    def _stand_alone(self, window: int, sensor: Ints, stamp: Ints) -> Bools:
        """The readings that can only fill their own period, and so need not be filed one by one."""
        period_ms, window_ms = 1000 * self._timing.period_s, 1000 * self._timing.window_s
        before, sheet = self._buffer.sheet(window - 1), self._buffer.sheet(window)
        crowded = ~np.isnan(sheet.values[:, 0])
        crowded[list(before.extra)] = True
        crowded[sensor[stamp + window_ms - before.stamps[sensor, -1] <= COPY_MS]] = True
        close = (np.diff(stamp) <= COPY_MS) | (np.diff(stamp // period_ms) == 0)
        crowded[sensor[1:][close & (np.diff(sensor) == 0)]] = True
        return np.asarray(~crowded[sensor] & (stamp < window_ms - JITTER_SHARE * period_ms))

    def _closed(self, window: int) -> Frame:
        buffer = self._buffer
        sent = buffer.sheets[window].by_period(self._timing)
        complete = complete_rows(buffer.means.spread(window, sent)[0])
        tallied = buffer.tallied(
            window, complete, buffer.lacking(buffer.around(window), complete, recent=False)
        )
        buffer.changed.pop(window, None)
        for sheets in (buffer.sheets, self._blank):
            sheets.pop(window - 4, None)
        truth = np.where(np.isinf(sent), np.float32(np.nan), sent)
        return Frame(window, truth, np.zeros(self._shape, bool), sent, tallied)

    def _reconsidered(self, frame: Frame) -> Frame:
        tallied, short = dict(frame.tallied or {}), np.zeros(self._shape[0], bool)
        short[[row for row, (_, lacking) in tallied.items() if lacking]] = True
        still = (
            self._buffer.lacking(self._buffer.around(frame.window), short, recent=False)
            if short.any()
            else {}
        )
        tallied |= {row: (tallied[row][0], still.get(row, 0)) for row in np.flatnonzero(short).tolist()}
        return frame._replace(tallied=tallied)


def _one_behind(items: Iterable[T]) -> Iterator[T]:
    """Yields each only once the next has been made."""
    waiting: list[T] = []
    for item in items:
        yield from waiting
        waiting = [item]
    yield from waiting
