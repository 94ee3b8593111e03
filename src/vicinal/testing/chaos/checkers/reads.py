"""Checks on whole answers: which windows they held, and whether they should have been given at all."""

import math
from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate

from vicinal.core.reports.report import Outcome
from vicinal.core.timing import Timing
from vicinal.testing.chaos.checkers.parts import Held, first_seen_s, wholly_seen_s
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Fault, Sent
from vicinal.testing.readers.log import Ask, Read

MARGIN_S = 0.25
"""For the time that a fault takes to bite."""
REFUSAL_S = 5.0
"""A node that has been alone for this long must have said so."""
NOTICE_S = 5.0
"""For so long after others are lost, a node may refuse reads."""
_ALLOWED = (0, 200, 404, 429, 503)


class _Seen:
    def __init__(self, seen_s: Mapping[int, float]) -> None:
        """`seen_s` is when each window was first read."""
        self._seen_s = seen_s
        in_turn = sorted(seen_s, key=seen_s.__getitem__)
        self._times_s = [seen_s[window] for window in in_turn]
        self._newest = [-1, *accumulate(in_turn, max)]

    def check(self, read: Read, windows: set[int], findings: Findings) -> None:
        seen_s, known = self._seen_s, self._newest[bisect_left(self._times_s, read.asked_s)]
        is_of_newest = read.ask is Ask.NEWEST or (read.ask is Ask.POINT and not any(read.windows))
        if is_of_newest and max(windows, default=-1) < known:
            findings.broke(Promise.NEWEST, f"{read} gave {windows}; {known} was read at {seen_s[known]:.3f}")
        for window in range(*read.windows):
            if window not in windows and seen_s.get(window, math.inf) < read.asked_s:
                findings.broke(Promise.NEWEST, f"{read} lacks {window}, read at {seen_s[window]:.3f}")


def newest_never_goes_back(
    reads: Sequence[Read], held: Held, parts: Mapping[str, int], findings: Findings
) -> None:
    """One window of the whole city is due only once every part of it has been read."""
    seen_s = first_seen_s(reads, held, len(set(parts.values())))
    by_part, wholly = [_Seen(each) for each in seen_s], _Seen(wholly_seen_s(seen_s))
    for place, read in enumerate(reads):
        if read.status not in (200, 404):
            continue
        findings.evidence["reads of the newest"] += read.ask is Ask.NEWEST
        windows = [held.get(place, {}).get(part, set()) for part in range(len(by_part))]
        if read.path.startswith("/v1/windows/"):
            wholly.check(read, set.intersection(*windows), findings)
            continue
        for part in [parts[read.district]] if read.district else range(len(by_part)):
            by_part[part].check(read, windows[part], findings)


def statuses_are_documented(reads: Iterable[Read], findings: Findings) -> None:
    for read in reads:
        if read.status not in _ALLOWED:
            findings.broke(Promise.WELL_FORMED, f"{read} answered {read.status}")


def lone_nodes_refuse(reads: Sequence[Read], faults: Iterable[Fault], findings: Findings) -> None:
    for fault in faults:
        for node in fault.alone:
            asked = [
                r for r in reads if r.node == node and fault.start_s + MARGIN_S < r.asked_s < fault.end_s
            ]
            answered = [read for read in asked if read.done_s < fault.end_s]
            for read in answered:
                if read.status in (200, 404):
                    findings.broke(Promise.REFUSES, f"{read} answered {read.status} during {fault}")
            refusals = sum(read.status == 503 for read in answered)
            findings.evidence["refusals by lone nodes"] += refusals
            if not refusals and any(read.asked_s < fault.end_s - REFUSAL_S for read in asked):
                findings.broke(Promise.REFUSES, f"{node} never answered 503 during {fault}")


def live_nodes_serve(reads: Sequence[Read], faults: Iterable[Fault], findings: Findings) -> None:
    for fault in (each for each in faults if each.others_serve):
        for read in reads:
            if read.node not in fault.nodes and fault.start_s + NOTICE_S < read.done_s < fault.end_s:
                findings.evidence["reads beside lost nodes"] += 1
                if read.status not in (200, 404):
                    findings.broke(Promise.SERVES, f"{read} answered {read.status} during {fault}")


def acknowledgements_need_a_majority(
    sent: Sequence[Sent], faults: Iterable[Fault], timing: Timing, findings: Findings
) -> None:
    for fault in faults:
        if fault.majority or fault.may_acknowledge:
            continue
        for each in sent:
            made = fault.start_s + MARGIN_S < timing.close_s(each.window) < fault.end_s
            findings.evidence["reports made without a majority"] += made
            if made and each.outcome is Outcome.STORED and each.settled_s < fault.end_s - MARGIN_S:
                what = f"{each.gateway}'s window {each.window} was acknowledged at {each.settled_s:.3f}"
                findings.broke(Promise.REFUSES, f"{what}, during {fault}")
