"""Files readings by window, sensor and period, so that each counts once. No I/O and no clock of its own."""

import math
import sys
from collections.abc import Callable

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.notices import Tally
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.aggregate import Tallied
from vicinal.gateway.windowing.arrivals import Arrivals
from vicinal.gateway.windowing.cadence import JITTER_SHARE, Around, Cadences, is_next_tick
from vicinal.gateway.windowing.means import MeanSensors
from vicinal.gateway.windowing.sheet import COPY_MS, Mean, Sheet

READINGS_PER_S_MAX = 100
OPEN_WINDOWS_MAX = 400
OPEN_BYTES_MAX = 8 << 20
EXTRA_BYTES = 100


class ReadingBuffer:
    """The windows that are in memory.

    `recall` gives what was already reported of one that is not: a blank sheet if nothing was.
    `elsewhere` gives a window of another roster, in this one's rows, to look for copies in.
    `withhold` is given the name, time and value of a reading that may be right, and cannot be counted.
    All three may raise `OSError`. The reading that needed them must then be filed again.
    """

    def __init__(
        self,
        roster: Roster,
        timing: Timing,
        kind_table: Kinds,
        recall: Callable[[int], Sheet],
        elsewhere: Callable[[int], Sheet],
        tally: Tally,
        withhold: Callable[[str, float, float], object],
    ) -> None:
        self.windows = range(sys.maxsize)
        """Those that this roster applies to."""
        self.sheets: dict[int, Sheet] = {}
        self.changed: dict[int, float] = {}
        """Windows with readings that no report holds yet, and when the first of those came."""
        self.names = roster.names(kind_table)
        self._numbers = np.arange(len(self.names))
        self.arrivals = Arrivals(len(self.names), timing, roster.traits)
        self.means = MeanSensors(roster, timing)
        self.cadences = Cadences(len(self.names), timing, roster.traits)
        pairs = zip(roster.sensors, roster.kinds, strict=True)
        self.full_names = [f"{sensor}/{kind_table[code].name}" for sensor, code in pairs]
        self.full_rows = {name: row for row, name in enumerate(self.full_names)}
        self.rows = self.full_rows | {name: row for row, name in enumerate(self.names)}
        self._low, self._high = limits_of(kind_table)[list(roster.kinds)].T.copy()
        self._timing, self._recall, self._tally, self._withhold = timing, recall, tally, withhold
        self._elsewhere = elsewhere
        self._period_ms, self._window_ms = 1000 * timing.period_s, 1000 * timing.window_s
        self._jitter_ms = round(JITTER_SHARE * self._period_ms)
        self._early_ms = min(self._jitter_ms, 3 * self._window_ms // 100)
        """How much too early the first reading of a window may be stamped."""
        self._first_tick_ms = self._period_ms - self._jitter_ms
        """A reading that is stamped before this cannot be its window's second tick, come early."""
        self._windows_max = min(
            max(OPEN_BYTES_MAX // (8 * len(self.names) * timing.readings), 6), OPEN_WINDOWS_MAX
        )
        self.filings = 0
        """How many readings have been taken one by one, which is most of the work."""
        self.stamper: int = Stamper.EITHER
        """Of the readings that are being filed."""
        self._is_repeat = False
        """Their `Job.is_repeat`."""
        self._extras = 0

    def crowded(self) -> bool:
        """Whether old windows should be reported and forgotten before more are opened."""
        return len(self.sheets) >= self._windows_max or self._extras * EXTRA_BYTES > OPEN_BYTES_MAX

    def window_of(self, piece: Datagram) -> int:
        return round(1000 * piece.time_s) // self._window_ms

    def hear(self, piece: Datagram, now_s: float, allowed: range, is_repeat: bool = False) -> None:
        """Files the readings that belong to `allowed` windows. A run of them must be a period apart."""
        self._is_repeat = is_repeat
        try:
            self._hear(piece, now_s, allowed)
        finally:
            self._is_repeat = False

    def _hear(self, piece: Datagram, now_s: float, allowed: range) -> None:
        window, stamp = divmod(round(1000 * piece.time_s), self._window_ms)
        rows = self.full_rows if piece.qualified else self.rows
        self.stamper = piece.stamper if piece.stamper is Stamper.ARRIVAL else piece.stamper & Stamper.EITHER
        # A stamp of the gateway's own clock is late only by its journey.
        self.arrivals.delay_s = piece.delay_s if piece.stamper & Stamper.SENSOR else math.inf
        if window not in allowed:
            cause = "too_old" if window < allowed.start else "too_early"
            self._tally.add(cause, piece.sensors[0], piece.values.size)
        elif piece.values.size == 1 and (row := rows.get(piece.sensors[0])) is not None:
            if not math.isnan(value := piece.values.item()):
                if not self._has(row, window, stamp):
                    self.arrivals.note(row, *(piece.span_s or (piece.time_s, piece.time_s)), now_s)
                value = self.in_range(row, value)
                if piece.distinct:
                    self.sheets[window] = sheet = self.sheet(window)
                    sheet.bursting.add(row)
                self.file_one(row, window, stamp, value, now_s, piece.simulated, self._mean_of(piece, now_s))
        else:
            self._hear_many(piece, window, stamp, now_s)

    def _has(self, row: int, window: int, stamp: int) -> bool:
        """Whether the period's first reading has this stamp."""
        sheet, column = self.sheet(window), stamp // self._period_ms
        return sheet.stamps.item(row, column) == stamp and math.isfinite(sheet.values.item(row, column))

    def held_at(self, name: str, time_s: float) -> float | None:
        """The value of this `ID/KIND` that is filed under just this time."""
        window, stamp = divmod(round(1000 * time_s), self._window_ms)
        row = self.full_rows.get(name)
        return None if row is None else self._value_at(row, window, stamp)

    def _value_at(self, row: int, window: int, stamp: int) -> float | None:
        return dict(self.sheet(window).near(row, stamp, 0, self._period_ms)).get(0)

    def in_range(self, row: int, value: float) -> float:
        """An impossible value is named, and becomes infinite."""
        if self._low.item(row) <= value <= self._high.item(row):
            return value
        self._tally.add("impossible", self.names[row])
        return math.inf

    def _mean_of(self, piece: Datagram, came_s: float) -> Mean | None:
        if not piece.mean:
            return None
        (stamp_s, period_s), end_s = piece.mean, piece.time_s + self._timing.period_s
        return Mean(round(1000 * (stamp_s - piece.time_s)), period_s, round(1000 * (came_s - end_s)))

    def file_one(
        self,
        row: int,
        window: int,
        stamp: int,
        value: float,
        now_s: float,
        simulated: bool,
        mean: Mean | None,
    ) -> None:
        """As `file`, for a reading that may be a mean.

        A mean that came before its period's end may have been running, and gives way to one that came after.
        """
        if not mean:
            self.file(row, window, stamp, value, now_s, simulated)
            return
        held, known = self._value_at(row, window, stamp), (sheet := self.sheet(window)).mean_at(row, stamp)
        if held is None or value in (held, math.inf) or not (known and known.is_across_end_from(mean)):
            self.file(row, window, stamp, value, now_s, simulated)
            if (held is None or not known) and self._value_at(row, window, stamp) is not None:
                self.sheets[window].note_mean(row, stamp, mean)
        elif mean.came_early:
            self._tally.add("repeats")
        else:
            stamp_s = self._timing.start_s(window) + (stamp + known.later_ms) / 1000
            self._withhold(self.full_names[row], stamp_s, held)
            sheet.revise(row, stamp, value, self._period_ms)
            sheet.note_mean(row, stamp, mean)
            self._note(window, sheet, row, (stamp, stamp), 0, now_s, simulated)

    def forget(self, before: int, now_s: float) -> None:
        """Drops the sheets of older windows that have been reported as they stand, and are no longer fed."""
        idle_s = math.inf if self.crowded() else now_s - 2 * self._timing.window_s
        for window, sheet in list(self.sheets.items()):
            if not before <= window <= before + 3 and window not in self.changed and sheet.touched_s < idle_s:
                del self.sheets[window]
        self._extras = sum(len(row) for sheet in self.sheets.values() for row in sheet.extra.values())

    def awaited(self, window: int) -> bool:
        """Whether a reading is missing from a sensor that was heard in this window or the one before."""
        sheet, before = self.sheets.get(window), self.sheets.get(window - 1)
        if sheet is None:
            return before is not None
        if self.cadences.awaits(sheet):
            return True
        missing = np.isnan(sheet.by_period(self._timing))
        if not missing.any():
            return False
        alive = ~missing.all(axis=1)
        if before is not None:
            alive |= ~np.isnan(before.values).all(axis=1)
        return bool(missing[alive].any())

    def lacking(self, around: Around, covered: Bools, recent: bool) -> dict[int, int]:
        """How many readings these rows lack, though they have one in each period.

        If the window is `recent`, the next one's readings may be still to come.
        """
        return {row: 1 for row in around.sheet.doubtful if covered[row]} | self.cadences.lacking(
            around, covered, recent
        )

    def tallied(self, window: int, complete: Bools, lacking: dict[int, int]) -> dict[int, Tallied]:
        """Those of the `complete` rows that one value for each period does not sum up."""
        sheet = self.sheets[window]
        return {
            row: Tallied([value for _, value in sheet.readings(row)], lacking.get(row, 0))
            for row in sheet.extra.keys() | lacking.keys()
            if complete[row]
        }

    def around(self, window: int) -> Around:
        get = self.sheets.get
        return Around(
            window, get(window - 2), get(window - 1), self.sheets[window], get(window + 1), self._recall
        )

    def _hear_many(self, piece: Datagram, window: int, stamp: int, now_s: float) -> None:
        rows, values, given, distinct = self._screened(piece)
        count, heard = int(np.count_nonzero(given)), rows
        if count < given.size:
            heard = self._numbers[rows][given.any(axis=1)]
        if not count:
            return
        self.arrivals.note(heard, *(piece.span_s or (piece.time_s, piece.time_s)), now_s)
        sheet, first, instants = self.sheet(window), stamp // self._period_ms, values.shape[1]
        last = stamp + self._period_ms * (instants - 1)
        where = rows, slice(first, first + instants)
        stamps = stamp if instants == 1 else stamp + self._period_ms * np.arange(instants)
        plain = distinct and not (np.count_nonzero(sheet.gone) or sheet.extra)
        plain = plain and not self._may_straddle(sheet, rows, window, stamp)
        if plain and last >= self._window_ms - self._early_ms:
            plain = not (
                np.isfinite(sheet.values[rows, 0]) & (sheet.stamps[rows, 0] <= self._jitter_ms)
            ).any()
        if plain and np.count_nonzero(np.isnan(sheet.values[where])) == given.size:
            sheet.values[where] = values
            sheet.stamps[where] = stamps
            accepted = count if values is piece.values else int(np.count_nonzero(np.isfinite(values)))
            self._note(window, sheet, heard, (stamp, last), accepted, now_s, piece.simulated)
            return
        repeated = (sheet.values[where] == values) & (sheet.stamps[where] == stamps) & (values < math.inf)
        if count := int(np.count_nonzero(repeated)):
            self._tally.add("repeats", count=count)
        numbers = self._numbers[rows].tolist()
        for i, k in np.argwhere(given & ~repeated).tolist():
            self.file(
                numbers[i], window, stamp + self._period_ms * k, values.item(i, k), now_s, piece.simulated
            )

    def _screened(self, piece: Datagram) -> tuple[Ints | slice, Floats, Bools, bool]:
        """The known sensors' rows, their values, which of those are given, and whether no row repeats.

        An impossible value becomes infinite.
        """
        rows: Ints | slice = slice(None)
        values, distinct = piece.values, True
        if piece.sensors != self.names:
            places = [self.rows.get(sensor, -1) for sensor in piece.sensors]
            rows = np.array(places)
            if -1 in places:
                self._tally.add("unknown_sensor", piece.sensors[places.index(-1)], places.count(-1))
                rows, values = rows[rows >= 0], values[rows >= 0]
            distinct = len(set(places) - {-1}) == len(rows)
        wrong = (values < self._low[rows, None]) | (values > self._high[rows, None])
        if count := int(np.count_nonzero(wrong)):
            self._tally.add("impossible", self.names[self._numbers[rows][wrong.any(axis=1).argmax()]], count)
            values = np.where(wrong, np.float32("inf"), values)
        return rows, values, values == values, distinct

    def file(self, row: int, window: int, stamp: int, value: float, now_s: float, simulated: bool) -> None:
        """Files one reading, unless it is a copy. An infinite value only marks its period as rejected."""
        self.filings += 1
        sheet, column = self.sheet(window), max(stamp, 0) // self._period_ms
        if sheet.gone[row]:
            self._refuse(sheet, row, window, stamp, value)
            return
        held = sheet.values.item(row, column)
        taken, early = math.isfinite(held), []
        if value == math.inf:
            if held == held:
                return
        elif (
            taken
            or row in sheet.extra
            or self._may_straddle(sheet, row, window, stamp)
            or self._may_be_early(window, stamp)
        ):
            if self._is_copy(sheet, row, window, stamp, value, now_s):
                self._count_copies(sheet, row, window, now_s)  # The disk may have cut that short.
                return
            if emptied := self._emptied_neighbour(sheet, row, window, stamp):
                self._refuse(emptied, row, window, stamp, value)
                return
            if self._is_early_tick(sheet, row, window, stamp, now_s):
                self.file(row, window + 1, stamp - self._window_ms, value, now_s, simulated)
                return
            if not self._has_room(sheet, row, window, now_s):
                return
            if 0 <= stamp < self._first_tick_ms and self._may_hand_back(sheet, row, window):
                self.sheets[window - 1] = self.sheet(window - 1)  # So no failing read can drop them.
                early = sheet.hand_back(row)  # They were no early ticks, as the period has its own.
                taken = math.isfinite(sheet.values.item(row, column))
        if taken:
            sheet.extra.setdefault(row, {})[stamp] = value
            self._extras += 1
        else:
            sheet.values[row, column], sheet.stamps[row, column] = value, stamp
        self._note(window, sheet, row, (stamp, stamp), value < math.inf, now_s, simulated)
        for early_stamp, early_value in early:
            self._tally.counts["readings"] -= 1
            self.file(row, window - 1, early_stamp + self._window_ms, early_value, now_s, sheet.simulated)
        self._count_copies(sheet, row, window, now_s)

    def _count_copies(self, sheet: Sheet, row: int, window: int, now_s: float) -> None:
        """Files what was taken for copies, once the sensor has proved to be fast."""
        if row in sheet.copies and (self._is_fast(sheet, row) or sheet.has_burst(row, self._period_ms)):
            sheet.bursting.add(row)
            copies = sheet.copies.pop(row)
            try:
                for stamp, value in copies.items():
                    self.file(row, window, stamp, value, now_s, sheet.simulated)
                    self._tally.counts["repeats"] -= 1
            except OSError:
                sheet.copies[row] = copies
                raise

    def _refuse(self, emptied: Sheet, row: int, window: int, stamp: int, value: float) -> None:
        """The readings that it may repeat have left the disk.

        Around an upgrade the log, brokers and senders all repeat such readings, so those are no sign of loss.
        """
        if self._is_repeat:
            self._tally.add("repeats")
        elif value < math.inf:
            self._tally.add("gone", self.names[row], lost=not emptied.inherited)
            self._withhold(self.full_names[row], self._timing.start_s(window) + stamp / 1000, value)

    def _emptied_neighbour(self, sheet: Sheet, row: int, window: int, stamp: int) -> Sheet | None:
        """The window next to this one, if it may have counted this reading and can no longer say."""
        if stamp < COPY_MS:
            return before if row in (before := self._neighbour(window - 1)).endings else None
        if stamp >= self._window_ms - COPY_MS or (
            window + 1 in self.windows and self._may_have_moved(sheet, row, stamp)
        ):
            return after if (after := self._neighbour(window + 1)).gone[row] else None
        return None

    def _may_have_moved(self, sheet: Sheet, row: int, stamp: int) -> bool:
        """Whether an earlier copy of this reading could have been taken for the next window's first tick."""
        if stamp < self._window_ms - self._jitter_ms:
            return False
        stamps = [each for each, _ in sheet.readings(row)]
        on_beat = row in sheet.handed_back or min(stamps, default=math.inf) <= self._jitter_ms
        return on_beat or len(stamps) >= self._timing.readings

    def _may_hand_back(self, sheet: Sheet, row: int, window: int) -> bool:
        first = min(sheet.stamps.item(row, 0), min(sheet.extra.get(row, ()), default=0))
        return first < 0 and window - 1 in self.windows and not self.sheet(window - 1).gone[row]

    def _may_straddle(self, sheet: Sheet, rows: Ints | slice | int, window: int, stamp: int) -> bool:
        """Whether a copy of a reading with this stamp could be in the period before or after."""
        column, phase = divmod(stamp, self._period_ms)
        if phase >= COPY_MS:
            return phase >= self._period_ms - COPY_MS
        if not column:
            sheet, stamp = self._neighbour(window - 1), stamp + self._window_ms
            if sheet.extra or sheet.endings:
                return True
        return bool(np.count_nonzero(sheet.stamps[rows, column - 1] >= stamp - COPY_MS))

    def _may_be_early(self, window: int, stamp: int) -> bool:
        return stamp >= self._window_ms - self._early_ms and window + 1 in self.windows

    def _is_fast(self, sheet: Sheet | None, row: int) -> bool:
        return sheet is not None and (
            len(sheet.extra.get(row, ())) > self._timing.readings or row in sheet.bursting
        )

    def _is_copy(self, sheet: Sheet, row: int, window: int, stamp: int, value: float, now_s: float) -> bool:
        """Two values under one stamp cannot both be right, so then the sensor's window is not exact."""
        fast = self._is_fast(sheet, row) or self._is_fast(self.sheets.get(window - 1), row)
        within_ms = 0 if fast else COPY_MS
        sheets = {window: sheet}
        if stamp >= self._window_ms - self._jitter_ms:
            sheets[window + 1] = self._neighbour(window + 1)  # It may have been taken for an early tick.
        elif stamp < COPY_MS:
            sheets[window - 1] = self._neighbour(window - 1)
        near = [
            (at, *found)
            for at, each in sheets.items()
            for found in each.near(row, stamp + (window - at) * self._window_ms, within_ms, self._period_ms)
        ]
        if any(held == value for _, _, held in near):
            self._tally.add("repeats")
            if all(distance for _, distance, _ in near):
                sheet.copies.setdefault(row, {})[stamp] = value
                self.sheets[window], sheet.touched_s = sheet, now_s
            return True
        for at, distance, _ in near:
            if distance == 0:
                self._tally.add("conflicts", self.names[row])
                if sheet.lags_s is not None:  # An unproved clock may have shown this time twice.
                    self._withhold(self.full_names[row], self._timing.start_s(window) + stamp / 1000, value)
                self._doubt(sheets[at], row, at, now_s)
                return True
        return False

    def _is_early_tick(self, sheet: Sheet, row: int, window: int, stamp: int, now_s: float) -> bool:
        """Whether the sensor ticks on the boundary, and this is the next window's first reading."""
        if not (
            self._may_be_early(window, stamp) or self._follows_complete(sheet, row, window, stamp, now_s)
        ):
            return False
        size, period_ms, before = self._timing.readings, self._period_ms, self.sheets.get(window - 1)
        if row in self.cadences.fast or (before is not None and before.count(row) > size):
            return False
        stamps = [each for each, _ in sheet.readings(row)]
        shifted = (each + self._jitter_ms for each in stamps)
        ticks = {each // period_ms for each in shifted if each % period_ms <= 2 * self._jitter_ms}
        on_beat = 0 in ticks and size not in ticks and len(ticks) in (len(stamps), size)
        if not (len(stamps) == size or on_beat):
            return False
        earlier, last = (
            [each for each, _ in past.readings(row)] if past else []
            for past in (self.sheets.get(window - 2), before)
        )
        if last and last[-1] >= self._window_ms - self._jitter_ms:
            return False  # This window's first tick stayed in the one before, so it has a reading too many.
        if not is_next_tick([*earlier, *last, *stamps], stamp, period_ms):
            return False
        return not self.sheet(window + 1).begins(row, self._first_tick_ms)

    def _follows_complete(self, sheet: Sheet, row: int, window: int, stamp: int, now_s: float) -> bool:
        """Whether it is stamped near the end of a window that has ended with a reading in every period."""
        return (
            stamp >= self._window_ms - self._jitter_ms
            and window + 1 in self.windows
            and now_s >= self._timing.close_s(window)
            and not sheet.may_end(row, self._period_ms)
            and bool(np.isfinite(sheet.by_period(self._timing)[row]).all())
        )

    def _has_room(self, sheet: Sheet, row: int, window: int, now_s: float) -> bool:
        if len(sheet.extra.get(row, ())) >= READINGS_PER_S_MAX * self._timing.window_s:
            self._tally.add("flood", self.names[row])
            self._doubt(sheet, row, window, now_s)
            return False
        return True

    def _doubt(self, sheet: Sheet, row: int, window: int, now_s: float) -> None:
        """The row is not exact from now on, even if it has been."""
        if row not in sheet.doubtful:
            sheet.doubtful.add(row)
            self.sheets[window], sheet.touched_s = sheet, now_s
            self.changed.setdefault(window, now_s)

    def sheet(self, window: int) -> Sheet:
        return self.sheets.get(window) or self._recall(window)

    def _neighbour(self, window: int) -> Sheet:
        return self.sheet(window) if window in self.windows else self._elsewhere(window)

    def _note(
        self,
        window: int,
        sheet: Sheet,
        rows: Ints | slice | int,
        stamps: tuple[int, int],
        count: int,
        now_s: float,
        simulated: bool,
    ) -> None:
        self.sheets[window], sheet.touched_s = sheet, now_s
        sheet.simulated |= simulated
        sheet.stampers[rows] |= self.stamper
        if sheet.lags_s is not None:
            most_s, least_s = (now_s - self._timing.start_s(window) - stamp / 1000 for stamp in stamps)
            sheet.lags_s[rows, 0] = np.fmin(sheet.lags_s[rows, 0], least_s)
            sheet.lags_s[rows, 1] = np.fmax(sheet.lags_s[rows, 1], most_s)
        self.changed.setdefault(window, now_s)
        self._tally.counts["readings"] += count
