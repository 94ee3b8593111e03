"""Keeps back the reports of a clock that was proved, but had leapt together with the nodes'.

A report that the nodes still publish under the leap's date is left alone, or its readings would count twice.
"""

import sys
import time
from collections.abc import Callable

import numpy as np

from vicinal.core.report import Outcome, Receipt, decode_report
from vicinal.core.timing import Timing
from vicinal.gateway.clock import TOLERANCE_S, Basis, Clock
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.segment import MISDATED, is_misdated
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.uptimes import Uptimes


class Leaps:
    """Its methods take the present clock once it is verified, and say if any report may now be placed."""

    def __init__(self, spool: Spool, notices: Notices, timing: Timing) -> None:
        self._spool, self._notices, self._timing = spool, notices, timing
        self._swept_under: Clock | None = None
        self._told: object = None
        self.retracted = range(0)
        """The windows that the nodes last took back."""
        self._uptimes = Uptimes(spool.data_dir, notices)
        self._measured_s: dict[int, float] = {}

    def measured_s(self, basis: Basis) -> float | None:
        """The size of the leap that an earlier clock was in, if the nodes' uptimes have shown it."""
        name = basis.name
        return next((by_s for origin, by_s in self._measured_s.items() if abs(origin - name) <= 1), None)

    def follow_return(self, clock: Clock, leaps: list[Basis]) -> bool:
        """Marks what those clocks have not delivered, and what they filed for windows that were past.

        A report that was sent and never answered counts as delivered.
        """
        if self._swept_under is clock:
            return False
        self._swept_under, marked = clock, False
        for leap in leaps:
            self._spool.presume_stored(leap.name)
            marked |= self._mark(range(self._first_window(leap)), _named(leap))
            marked |= self._mark(range(sys.maxsize), _named(leap), delivered=False)
        return marked

    def follow_receipt(self, clock: Clock, leaps: list[Basis], receipt: Receipt) -> bool:
        """What any other clock filed for retracted windows that are still to come is of the leap too."""
        self._uptimes.hear(clock.basis, receipt, time.time())
        self._measured_s = self._uptimes.leaps_s(clock.basis) if receipt.retracted else {}
        if self._told == (told := (clock, receipt.retracted, receipt.restored, self._measured_s)):
            return False
        retracted = range(*receipt.retracted or (0, 0))
        self._told, self.retracted, marked = told, retracted, retracted != self.retracted
        if receipt.restored:
            self._spool.mark_rightly_dated(range(*receipt.restored))
        if receipt.retracted:
            first, end = receipt.retracted
            for leap in leaps:
                marked |= first >= self._first_window(leap) and self._mark(range(first, end), _named(leap))
            for ahead in clock.overtaken if end > self._timing.window_at(clock.began_s) else ():
                marked |= self._mark(range(first, end), _named(ahead))
            for origin in self._measured_s:
                marked |= self._mark(range(first, end), _of(origin))
            # The nodes took back whatever these windows held, and not every gateway leapt when they did.
            marked |= self._spool.resend_windows(range(first, end), clock.basis.keeps_time_with)
            first = max(first, self._timing.window_at(clock.began_s + 2 * TOLERANCE_S) + 1)
            marked |= self._mark(range(first, end), lambda origin: abs(origin - clock.origin) > 1)
        return marked

    def _first_window(self, leap: Basis) -> int:
        """That in which it really began."""
        return self._timing.window_at(leap.since_s - leap.origin_s + (leap.left_s or 0.0))

    def _mark(self, windows: range, of_clock: Callable[[int], bool], delivered: bool = True) -> bool:
        if count := self._spool.mark_misdated(windows, of_clock, delivered):
            text = "they are kept, and their readings are sent under the right time where that is known"
            self._notices.tell("misdated", f"reports were dated by clocks that had leapt: {text}")
        return bool(count)


def published_rows(spool: Spool, entry: Entry, past: bool) -> set[int]:
    """The rows of a withheld report that the nodes publish all the same, under a leap's date.

    An earlier report of its window may have got through. If the window was `past` when the leap began, the
    nodes retracted nothing, and took those rows that were fuller than what they had.
    """
    if not is_misdated(entry.origin):
        return set()
    report, rows = decode_report(entry.report), set[int]()
    had = np.zeros(len(report.counts) // 2, "<u2")
    for each in spool.reports_of(entry.window):
        if (other := decode_report(each.report)).roster != report.roster:
            continue
        counts = np.frombuffer(other.counts, "<u2")
        taken_back = past and abs(each.origin - entry.origin) <= 1 and each.settled_s > 0
        if taken_back or (abs(each.origin + MISDATED - entry.origin) <= 1 and each.outcome is Outcome.STORED):
            rows.update(np.flatnonzero(counts > had).tolist())
        elif spool.trusts(each.origin):
            had = np.maximum(had, counts)
    return rows


def _named(basis: Basis) -> Callable[[int], bool]:
    return _of(basis.name)


def _of(name: int) -> Callable[[int], bool]:
    return lambda origin: abs(origin - name) <= 1
