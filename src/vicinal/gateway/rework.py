"""Mends the undelivered reports that were made before the gateway heard of an edit.

Nodes take no report that an unheard edit may bear on, so nothing that is mended has been published.
A sheet says how each reading was stamped and what it was taken for. So mending one twice changes nothing.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

from vicinal.core.reports.report import decode_report
from vicinal.core.timing import HOUR_S
from vicinal.gateway.filing import Filing
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.open_windows import OpenWindows
from vicinal.gateway.windowing.sheet import UNDATED, Sheet

UNMENDED = "reports were made before the gateway heard of an edit, and their readings have left its disk"
READINGS_A_MESSAGE = 4096


class _Stray(NamedTuple):
    """A reading that the present terms would not have filed as it is."""

    row: int
    stamp: int
    given: tuple[str, str, float, float]
    came_s: float | None
    """When it came, if that is known and can tell two meanings apart."""


def changed_since(filing: Filing) -> dict[str, int]:
    """By `ID/KIND`: the first window in which what an earlier term has filed may be wrong."""
    timing, since = filing.timing, dict[str, int]()
    for old, new in pairwise(filing.lists):
        ranges = {kind.name: (kind.low, kind.high) for kind in old.term.kinds}
        for name, code in zip(new.buffer.full_names, new.roster.kinds, strict=True):
            kind = new.term.kinds[code]
            low, high = ranges.get(kind.name, (math.inf, -math.inf))
            if low < kind.low or kind.high < high:
                since.setdefault(name, new.term.first_window)
    for name, changed_s in filing.dating.changed_s.items():
        # A stamp that starts a mean at or across the change may have been taken for an earlier one's end.
        since[name] = min(since.get(name, window := timing.window_at(changed_s - HOUR_S) - 1), window)
    return since


def rework(filing: Filing, keep: Callable[[list[Readings]], None], now_s: float) -> list[Entry]:
    """Reports such windows again, without their strays. Returns the reports that must not be sent.

    `keep` is first given the strays, to save them and to file them later.
    """
    if not (since := changed_since(filing)):
        return []
    filing.flush(now_s)
    found = []
    for window, entries in filing.spool.undelivered(min(since.values())):
        digests = [decode_report(each.report).roster for each in entries]
        lists = {each.digest: each for each in [*filing.lists, filing.windows_at(window)]}
        if (windows := lists.get(digests[-1])) and (sheet := windows.sheet_of(entries[-1])):
            own = set(windows.buffer.full_names)
            held = [d in lists and own.issuperset(lists[d].buffer.full_names) for d in digests]
            replaced = [each for each, is_held in zip(entries, held, strict=True) if is_held]
            found.append((windows, window, replaced, _strays(filing, windows, window, sheet, since)))
    keep(list(_messages([stray for *_, strays in found for stray in strays], now_s)))
    withdrawn = []
    for windows, window, replaced, strays in found:
        if strays:
            windows.report_without(window, [stray[:2] for stray in strays], now_s)
        withdrawn += replaced if strays else replaced[:-1]
    return withdrawn


def _messages(strays: list[_Stray], now_s: float) -> Iterator[Readings]:
    by_arrival = defaultdict(list)
    for stray in strays:
        by_arrival[stray.came_s or now_s].append(stray.given)
    for came_s, given in by_arrival.items():
        for at in range(0, len(given), READINGS_A_MESSAGE):
            part = given[at : at + READINGS_A_MESSAGE]
            yield Readings.of(came_s, part, stampers=[Stamper.SENSOR] * len(part))


def _strays(
    filing: Filing, windows: OpenWindows, window: int, sheet: Sheet, since: dict[str, int]
) -> list[_Stray]:
    kinds, strays = filing.file.term_at(window).kinds, []
    for name, first in since.items():
        if window < first or (row := windows.buffer.full_rows.get(name)) is None:
            continue
        if sheet.gone[row]:
            filing.tally.losses.add(UNMENDED, name)
        sensor, kind = windows.roster.sensors[row], kinds[windows.roster.kinds[row]]
        for stamp, value in sheet.readings(row):
            spot = window, stamp, sheet.mean_at(row, stamp)
            stamp_s = filing.own_stamp_s(*spot)
            whole, cut, _ = filing.dating.meanings(name, stamp_s)
            # The value that put it in doubt may be another period's. Both are filed again.
            is_contested = row in sheet.doubtful and len(whole + cut) > 1
            fits = filing.is_placed(name, *spot) and kind.low <= value <= kind.high and not is_contested
            if sheet.means is not None and stamp != UNDATED and not fits:
                came_s = filing.came_s(*spot) if len(whole + cut) > 1 else None
                strays.append(_Stray(row, stamp, (sensor, kind.name, stamp_s, value), came_s))
    return strays
