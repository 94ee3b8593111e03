"""Checks what `vicinal status` said during grey failures, and what readers got on narrow links."""

from collections.abc import Sequence

from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Fault
from vicinal.testing.readers.log import Ask, Read

NAME_S, NAMED_SHARE = 30.0, 0.95
NEWEST_READS_PER_S_MIN = 1.0
"""With fewer on narrow links, a run shows nothing."""


def causes_are_named(faults: Sequence[Fault], findings: Findings) -> None:
    if not (grey := [fault for fault in faults if fault.cause]):
        return
    missed = [fault for fault in grey if fault.named_after_s is None or fault.named_after_s > NAME_S]
    findings.evidence["grey failures"] = len(grey)
    findings.evidence["causes named in time"] = len(grey) - len(missed)
    findings.evidence["with another cause beside"] = sum(bool(fault.misnamed) for fault in grey)
    for fault in missed if len(grey) - len(missed) < NAMED_SHARE * len(grey) else ():
        findings.broke(Promise.NAMED, f"{fault.cause} in {fault}")
    for fault in grey:
        if fault.called_down:
            findings.broke(Promise.NOT_DOWN, f"{' and '.join(fault.called_down)} in {fault}")


def narrow_links_serve(faults: Sequence[Fault], reads: Sequence[Read], findings: Findings) -> None:
    for fault in (each for each in faults if each.serves_all):
        during = [read for read in reads if fault.start_s <= read.done_s and read.asked_s <= fault.end_s]
        findings.evidence["reads on narrow links"] += len(during)
        for read in during:
            if read.status not in (200, 404):
                findings.broke(Promise.NARROW, f"{read} answered {read.status} during {fault}")
        newest = sum(read.ask is Ask.NEWEST for read in during)
        if newest < NEWEST_READS_PER_S_MIN * (fault.end_s - fault.start_s):
            findings.doubts.append(f"only {newest} reads of the newest results were made during {fault}")
