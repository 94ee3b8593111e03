"""Brings back the readings of withheld reports, once the right time of each is known."""

import math
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np

from vicinal.core.report import decode_report
from vicinal.core.timing import DAY_S
from vicinal.gateway.clock import DELAY_S, DOUBT_S, EARLY_S, PROMPT_S, RETRACTED_S_MIN, TOLERANCE_S, is_prompt
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.leaps import published_rows
from vicinal.gateway.spool.segment import is_misdated
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.windowing.open_windows import OpenWindows
from vicinal.gateway.windowing.sheet import Sheet

OWN_EARLY_S = TOLERANCE_S + EARLY_S
"""For a sensor's own, right clock, which is known only as well as the verified one is."""
STEADY_S = 30.0
"""No passing delay stays equal to a clock's error for this long."""
BACKLOG_S = 12 * 3600
"""A stamp from longer before a wrong clock began may be that of a still earlier one."""

Stamper = Literal["own", "shared"]
"""A sensor has a right clock of its own, or shares the gateway's."""


def place_withheld(core: GatewayCore) -> Iterator[Entry | None]:
    """Files again, under the verified clock, what a wrong one filed with a known error.

    It takes one report at each step, and yields it if new reports hold all its readings.
    """
    sensors: defaultdict[tuple[int, int, int], _Evidence] = defaultdict(_Evidence)
    for entry, found in _withheld(core):
        if found:
            for row, run in found.runs.items():
                sensors[entry.origin, found.windows.digest, row].add(entry.window, run)
        yield None
    for entry, found in _withheld(core):
        if found is None:
            yield None if any(decode_report(entry.report).counts) else entry
            continue
        if _is_ruled_out(core, found):
            yield entry
            continue
        windows, now_s = found.windows, time.time()
        shifts_s = _shifts_s(core, entry, found, sensors)
        for window in sorted(core.refile(windows, entry.window, found.sheet, shifts_s, now_s, found.ahead_s)):
            if window in (each := core.windows_at(window)).buffer.changed:
                each.report(window, now_s)
        # Until the nodes retract a leap, its own reports may be in the way of these readings.
        too_soon = is_misdated(entry.origin) and found.ahead_s >= RETRACTED_S_MIN
        too_soon &= entry.window not in core.retracted
        yield entry if len(shifts_s) == len(found.runs) and not (found.joined or too_soon) else None


def _shifts_s(
    core: GatewayCore, entry: Entry, found: "_Found", sensors: dict[tuple[int, int, int], "_Evidence"]
) -> dict[int, float]:
    """By how much to move each row whose right time is known, unless it would then count twice."""
    windows, timing, shifts_s = found.windows, core.timing, {}
    present = core.windows_at(timing.window_at(time.time())).buffer
    past = any(entry.window < timing.window_at(run.since_s - run.ahead_s) for run in found.runs.values())
    retracted = found.ahead_s > 0 and entry.window in core.retracted
    published = published_rows(core.spool, entry, past and not retracted)
    for row in found.runs.keys() - found.sheet.doubtful:
        run, evidence = found.runs[row], sensors[entry.origin, windows.digest, row]
        place = present.full_rows.get(windows.buffer.full_names[row])
        prompt_now = place is not None and is_prompt(present.arrivals.latest_lag_s[place])
        stamper = run.proven() or (prompt_now and evidence.steady(entry.window, run))
        was_right = entry.origin in core.rightly_dated or (abs(run.ahead_s) <= DOUBT_S and run.prompt_by())
        if was_right or stamper == "own":
            shifts_s[row] = 0.0
        elif stamper and row not in published:
            shifts_s[row] = -run.ahead_s
    return shifts_s


def _is_ruled_out(core: GatewayCore, found: "_Found") -> bool:
    """Whether a right clock set these readings aside before its proof, and would now drop them."""
    runs, timing = found.runs.values(), core.timing
    days = core.file.term_at(timing.window_at(time.time())).lateness_days
    early = all(run.most_s < -timing.window_s for run in runs)
    if found.joined or not (found.aside and all(abs(run.ahead_s) <= TOLERANCE_S for run in runs)):
        return False
    if not (early or all(run.least_s > days * DAY_S for run in runs)):
        return False
    cause = "too_early" if early else "too_old"
    for row in found.runs:
        core.tally.add(cause, found.windows.buffer.names[row], found.sheet.count(row))
    return True


class _Run(NamedTuple):
    """One sensor's readings in one window of a clock that was `ahead_s` wrong."""

    first_s: float
    last_s: float
    least_s: float
    most_s: float
    """The lags, by that clock."""
    ahead_s: float
    since_s: float
    leapt: bool
    """Whether the nodes shared that error. Then stamps of their time may be older than the clock."""

    def delays_s(self, stamper: Stamper) -> tuple[float, float]:
        """The least and the most time in transit, if that clock made the stamps."""
        error_s = self.ahead_s if stamper == "own" else 0.0
        return self.least_s - error_s, self.most_s - error_s

    def proven(self) -> Stamper | None:
        """The one clock that can have stamped them, as the other had not shown those times."""
        own_s, shared_s = self.delays_s("own"), self.delays_s("shared")
        if shared_s[1] < -EARLY_S:
            return "own" if own_s[0] >= -EARLY_S else None
        if self.leapt and shared_s[0] >= -EARLY_S and own_s[1] < -OWN_EARLY_S:
            return "shared"
        if self.last_s < self.since_s - EARLY_S:
            return "own" if own_s[0] >= -EARLY_S and own_s[1] <= BACKLOG_S else None
        shown = shared_s[0] >= -EARLY_S and self.first_s >= self.since_s - EARLY_S
        return "shared" if shown and own_s[1] < -OWN_EARLY_S else None

    def prompt_by(self) -> Stamper | None:
        stampers: tuple[Stamper, ...] = "shared", "own"
        return next((each for each in stampers if all(map(is_prompt, self.delays_s(each)))), None)


class _Evidence:
    """Works out which of two clocks stamped a sensor's readings.

    Of one sensor under one wrong clock, for the readings that either clock can have stamped.

    A right stamp looks like a slow clock's if its delay equals the error, and a fast clock's stamp then looks
    right. A backlog or a stall passes through such a delay, but does not stay at it.
    """

    def __init__(self) -> None:
        self._by_window: dict[int, Stamper | None] = {}
        self._extents_s: dict[Stamper | None, tuple[float, float]] = {}
        self._refuted: set[Stamper] = set()

    def add(self, window: int, run: _Run) -> None:
        stamper = run.prompt_by()
        self._by_window[window] = stamper if self._by_window.get(window, stamper) == stamper else None
        first_s, last_s = self._extents_s.get(stamper, (math.inf, -math.inf))
        self._extents_s[stamper] = min(first_s, run.first_s), max(last_s, run.last_s)
        stampers: tuple[Stamper, ...] = "shared", "own"
        self._refuted.update(each for each in stampers if run.delays_s(each)[0] < -EARLY_S)

    def steady(self, window: int, run: _Run) -> Stamper | None:
        """The clock by which it was prompt for long, and throughout this window and those beside it."""
        stamper = run.prompt_by()
        first_s, last_s = self._extents_s.get(stamper, (0.0, 0.0))
        needed_s = STEADY_S if abs(run.ahead_s) <= DELAY_S else PROMPT_S[1] - PROMPT_S[0]
        agreed = all(self._by_window.get(window + step, stamper) == stamper for step in (-1, 0, 1))
        return stamper if agreed and stamper not in self._refuted and last_s - first_s > needed_s else None


class _Found(NamedTuple):
    windows: OpenWindows
    sheet: Sheet
    runs: dict[int, _Run]
    """For each sensor that was heard."""
    ahead_s: float
    aside: bool
    joined: bool
    """Whether it also has sensors that another clock heard. They have no runs."""


def _withheld(core: GatewayCore) -> Iterator[tuple[Entry, _Found | None]]:
    """Each withheld report, with its readings if its clock's error is known."""
    clock = core.clock
    for entry, record in core.spool.withheld():
        if core.clock is not clock:
            return
        digest, found, basis = decode_report(record.report).roster, None, record.basis
        windows = next((each for each in core.lists if each.digest == digest), None)
        ahead_s = basis and core.ahead_s(entry.origin, basis)
        if windows and record.sheet and basis and ahead_s is not None:
            sheet, start_s = Sheet.from_bytes(record.sheet, windows.shape), core.timing.start_s(entry.window)
            if (lags_s := sheet.lags_s) is not None:
                joined = np.isinf(lags_s).any(axis=1)
                found = _Found(windows, sheet, {}, ahead_s, basis.epoch < 0, bool(joined.any()))
                for row in np.flatnonzero(np.isfinite(sheet.values).any(axis=1) & ~joined).tolist():
                    readings, (least_s, most_s) = sheet.readings(row), lags_s[row].tolist()
                    first_s, last_s = (start_s + readings[end][0] / 1000 for end in (0, -1))
                    found.runs[row] = _Run(
                        first_s, last_s, least_s, most_s, ahead_s, basis.since_s, is_misdated(entry.origin)
                    )
        yield entry, found
