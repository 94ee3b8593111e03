"""The promises by name, and what a run showed of them."""

from collections import Counter
from enum import StrEnum

import msgspec

EXAMPLES = 3
STALL_S = 2.0


class Promise(StrEnum):
    KEPT = "an acknowledged report is never lost"
    DELIVERED = "late reports are taken in"
    VERSION = "a version never goes back"
    ONE_VALUE = "one version has one value"
    REVISED_FOR_CAUSE = "a higher version has more readings, a first estimate or only another suspect flag"
    TRUE = "an exact result equals the truth"
    WELL_FORMED = "an answer is well formed"
    NEWEST = "the newest window never goes back, and none vanishes"
    ONCE = "nothing counts twice"
    COUNTS_ONCE = "every confirmed reading of a device counts once, in a window that fits its time"
    TAKEN = "a listed device's message is confirmed"
    DEADLINE = "every window is readable within 15 s"
    REFUSES = "a node without a majority refuses"
    SERVES = "live nodes refuse reads for at most 5 s when a zone or a node is lost"
    FILLED = "missed windows are filled in"
    RESUMES = "publishing resumes within 30 s"
    RECOVERS = "a node recovers by itself"
    FEED = "the change feed delivers every version's window, in order"
    ALERTS = "an alert keeps its identity and never goes back"
    PROVISIONAL = "one version of an alert has one value, and its versions never fall"
    TOLD = "every due alert and warning reaches the receiver within 15 s"
    TOLD_AFTER = "an alert for a missed window is told within 30 s of the nodes' return"
    TOLD_TRULY = "no message contradicts the results, and no all-clear is out of date"
    CORRECTED = "alerts and their corrections agree with the final results"
    SCREENED = "broken sensors raise a notice, and no warning or alert"
    HEAT_PLAN = "rules with hours or days open and end on time, keep their hours, and carry their advice"
    BOUNDS = "bounds hold the truth at their confidence, minus 2 points"
    HEARD = "at most 0.1% of sensors that reported on time are estimated"
    FIRST = "the first version of a revised result is kept"
    EVICTED = "evicted history reads as it did, or is refused"
    CLOSED = "no window is published before it closes"
    SECOND_NODE = "a planned restart fails no read for a client that tries a second node"
    TOLD_ONCE = "a planned restart repeats no message to a webhook"
    NARROW = "on the least bandwidth, no read fails"
    NAMED = "status names the cause of at least 95% of grey failures within 30 s"
    NOT_DOWN = "status never calls a sound node down"


class Findings:
    def __init__(self) -> None:
        self.counts: Counter[Promise] = Counter()
        self.examples: dict[Promise, list[str]] = {}
        self.evidence: Counter[str] = Counter()
        """How often each check had something to bite on."""
        self.doubts: list[str] = []
        self.alert_delays_s: list[float] = []

    def broke(self, promise: Promise, example: str, times: int = 1) -> None:
        self.counts[promise] += times
        examples = self.examples.setdefault(promise, [])
        if len(examples) < EXAMPLES:
            examples.append(example)


class Broken(msgspec.Struct, frozen=True):
    promise: str
    times: int
    examples: list[str]


class KindResult(msgspec.Struct):
    faults: int = 0
    wait_max_s: float | None = None
    """From a window's close until some node had served it. None where no majority existed."""
    resume_max_s: float | None = None
    """From a majority's return until a newly closed window was read."""
    recovery_max_s: float | None = None
    unheard_share_max: float = 0.0
    """In any window: of the sensors that reported on time, those first published without their readings."""


class Verdict(msgspec.Struct, frozen=True):
    verdict: str
    """`pass`, `fail`, or `inconclusive` if nothing was broken but the record does not show enough."""
    faults: int
    violations: int
    wait_max_s: float | None
    """Over the windows that had a majority."""
    gateways: int
    windows: int
    window_s: int
    seed: int
    stall_s_max: float
    """The longest that the recorder waited for a core. Waits are this much in doubt."""
    broken: list[Broken]
    doubts: list[str]
    kinds: dict[str, KindResult]
    evidence: dict[str, int]
    sync_s_max: float = 0.0
    """The longest that the recorder waited for its disk, which on one machine the nodes share."""
    alert_delay_max_s: float | None = None
    """From a window's close until the receiver had its alert or warning."""
    coverage: float | None = None
    """The share of the 95% bounds that held the truth."""

    @property
    def exit_code(self) -> int:
        return {"pass": 0, "fail": 1, "inconclusive": 3}[self.verdict]

    def describe(self) -> str:
        lines = [
            f"{'Fault':24}{'Times':>6}{'Worst wait':>12}{'Resumed in':>12}{'Recovered in':>14}{'Unheard':>9}"
        ]
        for kind, each in sorted(self.kinds.items()):
            wait, resume, recovery = map(_seconds, (each.wait_max_s, each.resume_max_s, each.recovery_max_s))
            lines.append(
                f"{kind:24}{each.faults:>6}{wait:>12}{resume:>12}{recovery:>14}{each.unheard_share_max:>9.1%}"
            )
        lines += ["", "Checked: " + ", ".join(f"{n:,} {name}" for name, n in self.evidence.items()) + ".", ""]
        for broken in self.broken:
            lines.append(f"BROKEN {broken.times:,} times: {broken.promise}")
            lines += (f"    {example}" for example in broken.examples)
        if max(self.stall_s_max, self.sync_s_max) > STALL_S:
            lines.append(
                f"This machine itself stalled: {self.stall_s_max:.1f} s for a core, and "
                f"{self.sync_s_max:.1f} s for its disk. That struck every node at once."
            )
        lines += (f"In doubt: {doubt}." for doubt in self.doubts)
        lines.append(
            f"{self.verdict.upper()}: {self.faults} faults, {self.violations:,} violations, "
            f"worst wait {_seconds(self.wait_max_s)}, slowest alert {_seconds(self.alert_delay_max_s)}."
        )
        return "\n".join(lines)


def _seconds(time_s: float | None) -> str:
    return "-" if time_s is None else f"{time_s:.1f} s"
