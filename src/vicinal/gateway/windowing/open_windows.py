"""The open windows of one list of sensors, and their way into the spool."""

from collections.abc import Callable
from contextlib import suppress
from functools import cached_property

import numpy as np

from vicinal.core.arrays import Bools
from vicinal.core.reports.report import decode_report
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Term
from vicinal.gateway.clock import TOLERANCE_S, Clock
from vicinal.gateway.folder import Folder
from vicinal.gateway.notices import Tally
from vicinal.gateway.spool.records import ReportRecord
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.gateway.windowing.buffer import ReadingBuffer
from vicinal.gateway.windowing.sheet import Sheet, complete_rows
from vicinal.site.gateway_file import GatewayFile

LATE_GATHER_S = 1.0
"""Late readings of one window are gathered for this long, to make one report and not many."""
DELAYED_GATHER_S = 10.0
"""For this long instead if sensors are steadily late, since the rest of the window is then on its way."""
LATE_AT_ONCE_MAX = 16
OLD_S = 86_400


def filed_by(term: Term) -> tuple[object, ...]:
    """All of a term that filing and reporting depend on."""
    return term.roster, [term.kinds[code] for code in sorted(set(term.roster.kinds))]


class OpenWindows:
    """Everything in it is filed under one clock. It leaves the reports that it spools in `made`.

    `list_at` finds the list that a window falls under.
    """

    def __init__(
        self,
        term: Term,
        file: GatewayFile,
        spool: Spool,
        clock: Clock,
        tally: Tally,
        made: list[Entry],
        list_at: Callable[[int], "OpenWindows"],
        folder: Folder,
    ) -> None:
        self.term, self.roster, self.digest, self._gateway_file = (
            term,
            term.roster,
            term.roster.digest(),
            file,
        )
        self.buffer = ReadingBuffer(
            term.roster, file.timing, term.kinds, self._recall, self._elsewhere, tally, spool.keep_uncounted
        )
        self.shape = len(term.roster.sensors), file.timing.readings
        self._timing, self._spool, self._clock, self._tally, self._made = (
            file.timing,
            spool,
            clock,
            tally,
            made,
        )
        self._simulated, self._list_at, self._folder = False, list_at, folder
        self._unconsidered: set[int] = set()
        """The windows that `_reconsider` could not read."""

    @cached_property
    def _aggregator(self) -> Aggregator:
        return Aggregator(self.roster, self._timing, self.term.kinds, self._gateway_file.site)

    def suits(self, term: Term, first: int, end: int) -> bool:
        """Whether it can carry on as the windows from `first` to `end`, of this term."""
        windows = self.buffer.windows
        return first < windows.stop and windows.start < end and filed_by(term) == filed_by(self.term)

    def confine(self, windows: range, file: GatewayFile, now_s: float) -> None:
        """Gives it these windows of the file's. It reports and forgets any others."""
        self.buffer.windows, self._gateway_file = windows, file
        for window in sorted(window for window in self.buffer.sheets if window not in windows):
            if window in self.buffer.changed:
                self.report(window, now_s)
            del self.buffer.sheets[window]

    def close(self, window: int, now_s: float) -> None:
        sheet, arrivals = self.buffer.sheets.get(window), self.buffer.arrivals
        arrivals.close(window, sheet.values if sheet else None, now_s)
        if window in self.buffer.changed:
            self.report(window, now_s)
        else:
            with suppress(OSError):  # It may have a report, which is sent once the disk can be read.
                self._close_unchanged(window)

    def _close_unchanged(self, window: int) -> None:
        if self._record(window) and (early := self._spool.unsent(window)):
            self._made.append(early)  # It was spooled before it ended, as at a restart.
        elif (
            window >= self._gateway_file.added_window
            and self.buffer.arrivals.any_in_touch(window)
            and not self._record(window)
        ):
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
        buffer.forget(current - 2, now_s)
        return [since_s + gather_s for window, since_s in late.items() if window in buffer.changed]

    def report(self, window: int, now_s: float) -> None:
        sheet, arrivals = self.buffer.sheets[window], self.buffer.arrivals
        if sheet.handed_back and window - 1 in self.buffer.changed:
            self.report(window - 1, now_s)  # Or a crash could leave a reading in neither window.
        del self.buffer.changed[window]
        filed, self._simulated = sheet.by_period(self._timing), sheet.simulated
        values, periods_s = self.buffer.means.spread(window, filed)
        if not (report := self._aggregator.close(window, values, sheet.simulated, periods_s)):
            return
        complete = complete_rows(values)
        lacking = self._lacking(window, complete, now_s)
        tallied = self.buffer.tallied(window, complete, lacking)
        if lacking or sheet.extra or sheet.doubtful or sheet.handed_back or not arrivals.all_prompt:
            received = sheet.received() + np.isfinite(values).sum(axis=1) - np.isfinite(filed).sum(axis=1)
            report = self._aggregator.amended(report, tallied, arrivals.misdated(now_s), received)
        if lacking or not complete.all():
            report = self._aggregator.with_parts(report, sheet)
        for row in tallied:
            if len(tallied[row].values) > self._timing.readings + 1:
                self._tally.add("fast", self.buffer.names[row])
        if now_s - self._timing.close_s(window) > OLD_S and not self._clock.error_s:
            self._tally.add("old", self.buffer.names[(values == values).any(axis=1).argmax()])
        complete[list(lacking)], ended = False, now_s >= self._timing.close_s(window)
        sheet.closed, sheet.short = ended, set(lacking)
        kept = self.packed(sheet)
        # Means stay with their report, since an edit that is still to be heard of may move them.
        if ended and (complete | sheet.gone).all() and sheet.lags_s is None and not sheet.means:
            with suppress(OSError):  # They then go with the report, which waits in memory if it must.
                self._spool.recent.add(window, self.shape[1], report, kept)
                kept = b""
        self._file(window, report, kept)
        if sheet.early_report:
            self._spool.supersede(sheet.early_report, self._made[-1])
        sheet.early_report = b"" if ended else report
        self._reconsider(window - 1, now_s)
        self._reconsider(window + 1, now_s)

    def packed(self, sheet: Sheet) -> bytes:
        return sheet.to_bytes(self._folder.level)

    def sheet_of(self, entry: Entry) -> Sheet | None:
        """The readings of its window, if further ones would join this report's. Raises `OSError`."""
        record = self._record(entry.window)
        return self.buffer.sheet(entry.window) if record and record.report == entry.report else None

    def report_without(self, window: int, readings: list[tuple[int, int]], now_s: float) -> None:
        """Reports a window again, without the readings of these rows and stamps."""
        buffer, made, was_open = self.buffer, len(self._made), window in self.buffer.sheets
        buffer.sheets[window] = sheet = buffer.sheet(window)
        for row, stamp in readings:
            sheet.remove(row, stamp, 1000 * self._timing.period_s)
        buffer.changed.setdefault(window, now_s)
        self.report(window, now_s)
        if len(self._made) == made:
            self._file(window, self._aggregator.silence(window, sheet.simulated), self.packed(sheet))
        if not was_open:
            del buffer.sheets[window]

    def _lacking(self, window: int, covered: Bools, now_s: float) -> dict[int, int]:
        """How many readings these rows lack, though they have one in each period."""

        def recall(neighbour: int) -> Sheet:
            try:
                return self._recall(neighbour)
            except OSError:
                self._unconsidered.add(window)
                return Sheet.blank(self.shape)

        around = self.buffer.around(window)._replace(recall=recall)
        return self.buffer.lacking(around, covered, now_s < self._timing.close_s(window + 2))

    def _reconsider(self, window: int, now_s: float) -> None:
        """The readings of a neighbour can show that a window lacks none after all."""
        sheets = self.buffer.sheets
        past = window in self.buffer.windows and now_s >= self._timing.close_s(window)
        try:
            record = past and window not in sheets and self._record(window)
            if record and record.sheet and (recalled := self._recall(window)).short:
                sheets[window] = recalled
        except OSError:
            self._unconsidered.add(window)
        if (sheet := sheets.get(window)) and sheet.short and sheet.closed:
            covered = np.isin(np.arange(self.shape[0]), list(sheet.short))
            if len(self._lacking(window, covered, now_s)) < len(sheet.short):
                self.buffer.changed.setdefault(window, now_s)

    def reconsider_unread(self, now_s: float) -> None:
        windows, self._unconsidered = self._unconsidered, set()
        for window in sorted(windows):
            self._reconsider(window, now_s)

    def flush(self, now_s: float) -> None:
        while self.buffer.changed:
            self.report(min(self.buffer.changed), now_s)

    def _file(self, window: int, report: bytes, sheet: bytes) -> None:
        clock = self._clock
        basis = None if self._spool.trusts(clock.origin) else clock.basis
        held = self.buffer.sheets.get(window)
        endings = held.rows_that_end(1000 * self._timing.window_s) if held else ()
        self._made.append(self._spool.add(window, clock.origin, report, sheet, basis, endings))
        self._tally.counts["reports"] += 1

    def rejoin(self, window: int) -> Sheet | None:
        """Reopens a window from another trusted clock's record. Returns this clock's own readings."""
        if not self._record(window, own=False):
            return None
        ours = self.buffer.sheets.get(window) or self._recall(window)
        self.buffer.sheets[window] = self._recall(window, own=False)
        return ours

    def _record(self, window: int, own: bool = True) -> ReportRecord | None:
        """Only a verified clock takes up another's record, and not if that one must have been ahead of it."""
        clock, timing = self._clock, self._timing
        began_s = clock.began_s + 2 * TOLERANCE_S
        others = self._spool.trusts(clock.origin) and not clock.error_s and timing.start_s(window) < began_s
        barred = [each.name for each in clock.overtaken if each.since_s < timing.close_s(window)]
        record = self._spool.newest(window, clock.origin, own, others, barred, self._is_fresh(window))
        if record and abs(record.origin - clock.origin) > 1:
            report = decode_report(record.report)
            sheet = Sheet.from_bytes(record.sheet, (len(report.counts) // 2, self.shape[1]))
            if timing.close_s(window) > began_s and sheet.closed:
                return self._spool.newest(window, clock.origin, own, others=False)
        return record

    def _is_fresh(self, window: int) -> bool:
        """Whether it lies past all that an earlier process can have filed."""
        return self._timing.start_s(window - 1) > self._clock.began_s

    def _recall(self, window: int, own: bool = True) -> Sheet:
        """Reopens a window from its spooled readings. Raises `OSError` if it may have unreadable ones."""
        sheet = self._spooled(window, own)
        if not (self._clock.error_s or self._is_fresh(window)) and self._spool.has_lost(window):
            sheet.gone[:] = True
        if not self._clock.error_s and (run := self._spool.forgotten.find(window, self._is_fresh(window))):
            sheet.gone |= self._rows_in(run.heard)
            sheet.endings |= set(np.flatnonzero(self._rows_in(run.ending)).tolist())
        return sheet

    def _spooled(self, window: int, own: bool) -> Sheet:
        origin, record = self._clock.origin, self._record(window, own)
        verified = self._spool.trusts(origin)
        report = record and decode_report(record.report)
        roster = report and self._roster_of(report.roster)
        if not (record and report and roster and (record.sheet or any(report.counts))):
            sheet = Sheet.blank(self.shape)
            sheet.lags_s = None if verified else np.full((self.shape[0], 2), np.nan)
            if not self._clock.error_s:  # A wrong clock's readings belong to other windows.
                sheet.gone |= self._rows_in(self._spool.heard_in_deleted(window, self._is_fresh(window)))
                sheet.endings = set(np.flatnonzero(sheet.gone).tolist())
            return sheet
        shape = len(roster.sensors), self.shape[1]
        kept = record.sheet or self._spool.recent.find(window, shape[1], record.report)
        sheet = Sheet.from_bytes(kept, shape)
        if not kept:
            sheet.endings = set(record.endings)
        sheet.simulated |= report.simulated
        if not sheet.closed:
            sheet.early_report = record.report
        if verified:
            sheet.lags_s = None
        if not self._clock.basis.keeps_time_with(record.origin):  # No one shift suits the stamps of both.
            sheet.stampers[sheet.stampers & Stamper.EITHER == Stamper.GATEWAY] = Stamper.EITHER
        return sheet if report.roster == self.digest else sheet.moved(roster, self.roster)

    def _elsewhere(self, window: int) -> Sheet:
        other = self._list_at(window)
        if window not in other.buffer.windows:
            return Sheet.blank(self.shape)
        return other.buffer.sheet(window).moved(other.roster, self.roster)

    def _roster_of(self, digest: int) -> Roster | None:
        rosters = (term.roster for term in (self.term, *self._gateway_file.terms, *self._gateway_file.former))
        return next((each for each in rosters if each.digest() == digest), None)

    def _rows_in(self, bits_by_roster: dict[int, bytes] | None) -> Bools:
        """None stands for all rows."""
        rows = np.full(self.shape[0], bits_by_roster is None)
        for digest, bits in (bits_by_roster or {}).items():
            if roster := self._roster_of(digest):
                sheet = Sheet.blank((len(roster.sensors), 1))
                sheet.gone[:] = np.unpackbits(np.frombuffer(bits, np.uint8), count=len(roster.sensors))
                rows |= sheet.moved(roster, self.roster).gone
        return rows
