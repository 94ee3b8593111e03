"""Checks that planned restarts went unnoticed by readers who try a second node, and by the webhook."""

from collections.abc import Sequence

import msgspec

from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import RESUME_S, Fault, Received
from vicinal.testing.readers.log import Read

RETRY_S = 0.1
"""A client goes to its second node within this."""


class _Message(msgspec.Struct):
    key: str


def restarts_go_unnoticed(
    reads: Sequence[Read], received: Sequence[Received], faults: Sequence[Fault], findings: Findings
) -> None:
    def only_planned(at_s: float) -> bool:
        near = [f for f in faults if (f.began_s or f.start_s) < at_s < (f.recovered_s or f.end_s) + RESUME_S]
        return bool(near) and all(fault.planned for fault in near)

    if not any(fault.planned for fault in faults):
        return
    during = sorted((read for read in reads if only_planned(read.done_s)), key=lambda read: read.asked_s)
    findings.evidence["reads during planned restarts"] += len(during)
    refused: dict[str, Read] = {}
    for read in (read for read in during if read.status not in (200, 404)):
        for other in refused.values():
            if other.node != read.node and read.asked_s < other.done_s + RETRY_S:
                findings.broke(Promise.SECOND_NODE, f"{other} gave {other.status}, and {read} {read.status}")
        refused[read.node] = read
    told = set[str]()
    for each in (each for each in received if not each.alertmanager):
        key = msgspec.json.decode(each.body, type=_Message).key
        if only_planned(each.time_s):
            findings.evidence["messages during planned restarts"] += 1
            if key in told:
                findings.broke(Promise.TOLD_ONCE, f"{key} came again at {each.time_s:.3f}")
        told.add(key)
