"""Brings back the readings of withheld reports, once their right time is known or the operator gives it.

A sensor's own stamp stands. The gateway's is moved by the error of the clock that made it. Where the input
does not say which it is, a stamp is placed only if one of the two is impossible, or if both come to the same.
"""

import math
import time
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from vicinal.core.reports.report import SKEW_S_MAX, decode_report
from vicinal.core.timing import DAY_S
from vicinal.gateway.clock import CRYSTAL, DOUBT_S, EARLY_S, TOLERANCE_S, TimeBase
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.spool.records import ReportRecord
from vicinal.gateway.spool.segment import is_misdated
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.sheet import Sheet

OWN_EARLY_S = TOLERANCE_S + EARLY_S
"""For a sensor's own, right clock, which is known only as well as the verified one is."""


def place_withheld(core: GatewayCore) -> Iterator[list[Entry]]:
    """Files withheld readings again under the verified clock.

    It takes one window at each step, and yields the reports whose readings are now all in others.
    If the disk cuts it short, it raises `OSError`, and the operator's orders stand.
    """
    clock, orders, unplaced = core.clock, core.clock_check.orders(), set[int]()
    for entries, record in core.spool.withheld():
        if core.clock is not clock:
            return
        origin = entries[-1].origin
        discarded = origin in orders and orders[origin] is None
        needless = entries if discarded or _place(core, origin, record, orders.get(origin), unplaced) else []
        core.spool.drop_refiled([each for each in needless if each.offset < 0])
        yield [each for each in needless if each.offset >= 0]
    yield []  # Those of the last step are dropped before their clock is trusted.
    if core.clock is clock:
        core.clock_check.finish(orders, unplaced)


def _place(
    core: GatewayCore, origin: int, record: ReportRecord, ordered_s: float | None, unplaced: set[int]
) -> bool:
    """Returns whether the record has become needless. Its origin is `unplaced` if a shift does not fit."""
    report, now_s = decode_report(record.report), time.time()
    windows = next((each for each in core.filing.lists if each.digest == report.roster), None)
    if not (windows and record.sheet):
        return not any(report.counts)
    sheet = Sheet.from_bytes(record.sheet, windows.shape)
    heard = np.flatnonzero(np.isfinite(sheet.values).any(axis=1)).tolist()
    if not sheet.can_be_moved(report.counts) or (is_misdated(origin) and ordered_s is None):
        return False
    error = _error_of(core, record.basis, record.window, now_s)
    shifts_s = {}
    for row in heard:
        known_s = _shift_s(core, record, sheet, row, error)
        if (shift_s := ordered_s if known_s is None else known_s) is None:
            continue
        # A stamp that is known to stand is refused as a live one is. Any other may yet be moved.
        name, stamps = windows.buffer.full_names[row], (stamp for stamp, _ in sheet.readings(row))
        if (shift_s := windows.buffer.means.possible_shift_s(row, shift_s)) is not None and (
            known_s == 0 or core.filing.has_place_for(name, record.window, stamps, shift_s, now_s)
        ):
            shifts_s[row] = shift_s
        else:
            unplaced.add(origin)
    for window in sorted(core.filing.refile(windows, record.window, sheet, shifts_s, now_s)):
        if window in (each := core.filing.windows_at(window)).buffer.changed:
            each.report(window, now_s)
    if shifts_s and len(shifts_s) < len(heard):
        sheet.forget(list(shifts_s))  # Or a release would count them again.
        core.filing.withhold_again(record, origin, windows.digest, sheet)
    return bool(shifts_s) or not heard


class _Error(NamedTuple):
    ahead_s: float
    doubt_s: float
    """How far the crystal may have drifted between the stamp and the measurement."""


def _error_of(core: GatewayCore, basis: TimeBase | None, window: int, now_s: float) -> _Error | None:
    """The error of an earlier clock when it showed this window. A crystal is taken to keep its rate."""
    present = core.clock.basis
    if not (basis and basis.boot) or (ahead_s := basis.ahead_of(present)) is None:
        return None
    if basis.epoch < 0 and abs(ahead_s) > DOUBT_S and not core.clock_check.knows_clock(basis.name):
        return None  # They were set aside with no retraction, so the nodes may publish them as they are.
    shown_s = max(core.timing.start_s(window), basis.since_s) - ahead_s
    doubt_s = CRYSTAL * max(now_s - shown_s, 0.0)
    if basis.left_s is not None:
        doubt_s = min(doubt_s, abs(basis.left_s - present.offset_s))
    return _Error(ahead_s, doubt_s)


def _shift_s(
    core: GatewayCore, record: ReportRecord, sheet: Sheet, row: int, error: _Error | None
) -> float | None:
    """By how much to move one sensor's readings, if that is known."""
    stamper, basis = sheet.stampers.item(row), record.basis
    if stamper == Stamper.SENSOR:
        return 0.0
    if not (basis and basis.boot):
        return None
    readings, start_s = sheet.readings(row), core.timing.start_s(record.window)
    first_s, last_s = (start_s + readings[end][0] / 1000 for end in (0, -1))
    least_s, most_s = (-math.inf, math.inf) if sheet.lags_s is None else sheet.lags_s[row].tolist()
    too_soon = math.isfinite(least_s) and least_s < -EARLY_S
    shown = first_s >= basis.since_s - EARLY_S and not too_soon
    never_shown = most_s < -EARLY_S or last_s < basis.since_s - EARLY_S
    if stamper == Stamper.ARRIVAL:  # A time that counts from the arrival need never have been shown.
        stamper, shown, never_shown = Stamper.GATEWAY, True, False
    if error is None:
        return 0.0 if never_shown else None
    if never_shown and least_s - error.ahead_s >= -OWN_EARLY_S - error.doubt_s:
        return 0.0
    if error.doubt_s <= TOLERANCE_S and shown and abs(error.ahead_s) > DOUBT_S:
        oldest_s = DAY_S * core.file.terms[-1].lateness_days
        # A sensor's clock may be a little fast too, so it must lie nearer the wrong time than the right.
        not_own = error.ahead_s - most_s > max(OWN_EARLY_S, least_s) or least_s - error.ahead_s > oldest_s
        if stamper == Stamper.GATEWAY or not_own:
            return -error.ahead_s
    proof = core.clock.proof
    present_s = min(max(-proof.least_s, proof.most_s), SKEW_S_MAX) if proof else SKEW_S_MAX
    return 0.0 if abs(error.ahead_s) + error.doubt_s + present_s <= TOLERANCE_S else None
