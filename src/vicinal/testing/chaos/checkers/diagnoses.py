"""Checks what `vicinal status` said during grey failures, and what readers got on narrow links."""

from collections.abc import Sequence

from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Fault
from vicinal.testing.readers.log import Ask, Read

NAME_S, NAMED_SHARE = 30.0, 0.95
FAILED_SHARE = 0.01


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


def newest_is_served(faults: Sequence[Fault], reads: Sequence[Read], findings: Findings) -> None:
    for fault in (each for each in faults if each.serves_newest):
        asked = [
            read for read in reads if read.ask is Ask.NEWEST and fault.start_s <= read.asked_s <= fault.end_s
        ]
        failed = [read for read in asked if read.status != 200]
        findings.evidence["reads on narrow links"] += len(asked)
        if failed and len(failed) >= FAILED_SHARE * len(asked):
            findings.broke(Promise.NARROW, f"{len(failed)} of {len(asked)} in {fault}, such as {failed[0]}")
