"""The open windows of one list of sensors, and their way into the spool."""

import numpy as np

from vicinal.core.report import decode_report
from vicinal.core.roster import Roster
from vicinal.gateway.clock import Clock
from vicinal.gateway.notices import Tally
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.gateway.windowing.buffer import ReadingBuffer
from vicinal.gateway.windowing.sheet import UNDATED, Sheet, complete_rows
from vicinal.site.gateway_file import GatewayFile

LATE_GATHER_S = 1.0
"""Late readings of one window are gathered for this long, to make one report and not many."""
DELAYED_GATHER_S = 10.0
"""For this long instead if sensors are steadily late, since the rest of the window is then on its way."""
LATE_AT_ONCE_MAX = 16
OLD_S = 86_400


class OpenWindows:
    """Everything in it is filed under one clock. It leaves the reports that it spools in `made`."""

    def __init__(
        self, roster: Roster, file: GatewayFile, spool: Spool, clock: Clock, tally: Tally, made: list[Entry]
    ) -> None:
        self.roster, self.kind_table, self.digest = roster, file.kind_table, roster.digest()
        self.buffer = ReadingBuffer(roster, file.timing, self.kind_table, self._recall, tally)
        self.shape = len(roster.sensors), file.timing.readings
        self._aggregator = Aggregator(roster, file.timing, self.kind_table, file.site)
        self._timing, self._spool, self._clock, self._tally, self._made = (
            file.timing,
            spool,
            clock,
            tally,
            made,
        )
        self._simulated = False

    def close(self, window: int, now_s: float) -> None:
        sheet, arrivals = self.buffer.sheets.get(window), self.buffer.arrivals
        arrivals.close(window, sheet.values if sheet else None, now_s)
        if window in self.buffer.changed:
            self.report(window, now_s)
        elif early := self._spool.unsent(window):
            self._made.append(early)  # It was spooled before it ended, as at a restart.
        elif arrivals.any_in_touch(window) and not self._spool.newest(window, self._clock.origin):
            # It spares the centre its wait, and shows that the sensors are only slow or late.
            self._file(window, self._aggregator.silence(window, self._simulated), b"")

    def report_late(self, current: int, now_s: float) -> list[float]:
        """Reports the other windows that have changed and are due. Returns when each of the rest is."""
        buffer = self.buffer
        late = {w: since_s for w, since_s in buffer.changed.items() if not current <= w <= current + 1}
        delayed = bool(late) and buffer.arrivals.offset(now_s).any()
        gather_s = 0.0 if buffer.crowded() else DELAYED_GATHER_S if delayed else LATE_GATHER_S
        newest = sorted(late)[-2:] if delayed else [current - 1]
        ripe = [w for w in late if late[w] + gather_s <= now_s or (w in newest and not buffer.awaited(w))]
        for window in sorted(ripe)[:LATE_AT_ONCE_MAX]:
            self.report(window, now_s)
            del late[window]
        buffer.forget(current - 2, now_s)
        return [since_s + gather_s for since_s in late.values()]

    def report(self, window: int, now_s: float) -> None:
        sheet = self.buffer.sheets[window]
        del self.buffer.changed[window]
        values, self._simulated = sheet.by_period(self._timing), sheet.simulated
        if not (report := self._aggregator.close(window, values, sheet.simulated)):
            return
        complete = complete_rows(values)
        crowded = {row: [value for _, value in sheet.readings(row)] for row in sheet.extra if complete[row]}
        if crowded or not self.buffer.arrivals.all_prompt:
            report = self._aggregator.amended(report, crowded, self.buffer.arrivals.misdated(now_s))
        for row in crowded:
            if len(crowded[row]) > self._timing.readings + 1:
                self._tally.add("fast", self.buffer.names[row])
        if now_s - self._timing.close_s(window) > OLD_S and not self._clock.error_s:
            self._tally.add("old", self.buffer.names[(values == values).any(axis=1).argmax()])
        ended = now_s >= self._timing.close_s(window)
        sheet.final = complete if ended else None
        done = ended and complete.all() and sheet.lags_s is None
        self._file(window, report, b"" if done else sheet.to_bytes())

    def flush(self, now_s: float) -> None:
        for window in sorted(self.buffer.changed):
            self.report(window, now_s)

    def refile(self, window: int, sheet: Sheet, shifts_s: dict[int, float], now_s: float) -> set[int]:
        """Files these rows of a stored sheet again, each moved in time. Returns their windows."""
        window_ms, windows = 1000 * self._timing.window_s, set()
        for row, shift_s in shifts_s.items():
            for stamp, value in sheet.readings(row):
                onward, moved = divmod(stamp + round(1000 * shift_s), window_ms) if shift_s else (0, stamp)
                if stamp != UNDATED:
                    self.buffer.file(row, window + onward, moved, value, now_s, sheet.simulated)
                    windows.add(window + onward)
        return windows

    def _file(self, window: int, report: bytes, sheet: bytes) -> None:
        self._made.append(self._spool.add(window, self._clock.origin, report, sheet, self._clock.basis))
        self._tally.counts["reports"] += 1

    def _recall(self, window: int) -> Sheet | None:
        """Reopens a window from its spooled readings.

        Without a record, the report will hold only the new readings, and the centre keeps the fuller one.
        """
        origin, verified = self._clock.origin, self._spool.trusts(self._clock.origin)
        record = self._spool.newest(window, origin, own_only=bool(self._clock.error_s))
        report = record and decode_report(record.report)
        if not (record and report and report.roster == self.digest and (record.sheet or any(report.counts))):
            sheet = Sheet.blank(self.shape)
            sheet.lags_s = None if verified else np.full((self.shape[0], 2), np.nan)
            return sheet
        if not record.sheet:
            return None
        sheet = Sheet.from_bytes(record.sheet, self.shape)
        if verified or record.origin != origin:
            sheet.lags_s = None
        return sheet
