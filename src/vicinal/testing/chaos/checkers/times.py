"""Checks on how long windows took to become readable, given the faults that were in force."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from vicinal.core.reports.report import Outcome
from vicinal.live.scenario import Story
from vicinal.recording.periods import Outage
from vicinal.testing.chaos.checkers.parts import Held, first_seen_s, wholly_seen_s
from vicinal.testing.chaos.checkers.verdict import Findings, KindResult, Promise
from vicinal.testing.chaos.history import RESUME_S, Fault, Sent
from vicinal.testing.readers.log import Read

DEADLINE_S = 15.0
DELIVERY_S = 60.0
"""For a report to be acknowledged, counting only the time for which its gateway can reach a majority."""
RESTART_S = 5.0
"""With a replica down, a restarted one takes part only in windows that close over this long afterwards."""
NO_FAULT = "no fault"


class Times:
    def __init__(
        self,
        story: Story,
        nodes: Mapping[str, float],
        reads: Sequence[Read],
        held: Held,
        parts: int,
        faults: Sequence[Fault],
    ) -> None:
        """`nodes` gives the time from which each was read. It has served a window once it has every part."""
        self._story, self._nodes, self._faults = story, nodes, faults
        self._served_s: dict[int, dict[str, float]] = defaultdict(lambda: dict.fromkeys(nodes, math.inf))
        for node in nodes:
            for window, time_s in wholly_seen_s(first_seen_s(reads, held, parts, node)).items():
                self._served_s[window][node] = time_s
        self._missed: dict[int, list[Fault]] = {}
        self.kinds: dict[str, KindResult] = defaultdict(KindResult)
        self.measured, self.timing, self.close_s = story.measured, story.timing, story.timing.close_s

    @property
    def restores_s(self) -> list[float]:
        """When all nodes were restored, which loses their record of what webhooks have accepted."""
        return [fault.end_s for fault in self._faults if fault.kind == "restore-all"]

    def alert_due_s(self, window: int) -> float:
        """When its alerts must have been received: 15 s after its close, or 30 s after a majority returns.

        A window that was missed must first be published. Nodes that have restarted can do that only once the
        last of them is back.
        """
        close_s = self.close_s(window)
        due_s = close_s + DEADLINE_S
        for fault in self._missed_in(window):
            served_s = min(self._served_s[window].values())
            due_s = max(due_s, min(served_s + DEADLINE_S, (fault.undone_s or fault.end_s) + RESUME_S))
        for fault in self._faults:
            if not fault.majority and _began_s(fault) < due_s and close_s < fault.end_s + RESUME_S:
                due_s = max(due_s, fault.end_s + RESUME_S)
        return due_s

    def was_live(self, window: int) -> bool:
        """Whether it is of the run, and was not missed for want of a majority."""
        return window in self.measured and not self._missed_in(window)

    def _missed_in(self, window: int) -> list[Fault]:
        if window not in self._missed:
            lost = (f for f in self._faults if not f.majority and _began_s(f) < self._first_served_s(window))
            self._missed[window] = [
                f
                for f in lost
                if self.close_s(window) < self._resumed_s(f) and window < self._first_new(f)[1]
            ]
        return self._missed[window]

    def could_hear_all(self, window: int) -> bool:
        """Whether every gateway could reach a majority while the window was being published."""
        return not any(fault.strands or not fault.majority for fault in self._during(window))

    def kinds_in_force(self, window: int) -> list[str]:
        return [fault.kind for fault in self._during(window)] or [NO_FAULT]

    def _first_served_s(self, window: int) -> float:
        """Or its deadline, if that came first."""
        return min(*self._served_s[window].values(), self.close_s(window) + DEADLINE_S)

    def _during(self, window: int) -> list[Fault]:
        return [f for f in self._faults if _in_force(f, self.close_s(window), self._first_served_s(window))]

    def _had_majority(self, window: int) -> bool:
        close_s, first_s = self.close_s(window), self._first_served_s(window)
        return not any(
            not f.majority and _began_s(f) < first_s and close_s < self._resumed_s(f) for f in self._faults
        )

    def check(self, findings: Findings) -> None:
        for window in self._story.measured:
            self._check_window(window, findings)
        for fault in self._faults:
            kind = self.kinds[fault.kind]
            kind.faults += 1
            if fault.recovered_s is not None:
                kind.recovery_max_s = _worse(kind.recovery_max_s, fault.recovered_s - fault.end_s)
            if fault.misread:
                findings.broke(Promise.EVICTED, str(fault))
            if fault.stuck:
                findings.broke(Promise.RECOVERS, str(fault))
            if not fault.majority:
                self._check_resumption(fault, findings)

    def check_deliveries(self, sent: Sequence[Sent], outages: Sequence[Outage], findings: Findings) -> None:
        """A gateway that is needlessly silent breaks no deadline, since its sensors are estimated.

        A window's first report waits from the close, and any other from when it was first posted.
        """
        story, reported = self._story, set[tuple[str, int]]()
        stored = (each for each in sent if each.outcome is Outcome.STORED and each.window in story.measured)
        for each in sorted(stored, key=lambda each: each.settled_s):
            close_s, key = self.close_s(each.window), (each.gateway, each.window)
            from_s = (each.posted_s or each.settled_s) if key in reported else close_s
            reported.add(key)
            if each.settled_s - from_s <= DELIVERY_S or each.gateway in story.dark:
                continue
            held = [f.held_s or (_began_s(f), f.end_s) for f in self._faults if f.delays(each.gateway)]
            held += ((o.start_s, o.end_s) for o in outages if (o.target, o.id) == ("gateway", each.gateway))
            held += (
                (close_s, f.undone_s or f.end_s)
                for f in self._faults
                if f.unvouched_s and f.unvouched_s[0] < close_s < f.unvouched_s[1]
            )
            if (waited_s := _time_outside_s(from_s, each.settled_s, held)) > DELIVERY_S:
                what = f"{each.gateway}'s report due at {close_s} took {each.settled_s - close_s:.0f} s"
                findings.broke(Promise.DELIVERED, f"{what}, {waited_s:.0f} of them with a majority in reach")

    def check_degraded(self, reads: Sequence[Read], findings: Findings) -> None:
        """Older history may be refused only until the nodes have recovered from a fault."""
        for read in (read for read in reads if read.degraded):
            findings.evidence["degraded reads"] += 1
            if not any(_in_force(fault, read.asked_s, read.done_s) for fault in self._faults):
                findings.broke(Promise.NEWEST, f"{read} refused older history, with no fault in force")

    def _check_window(self, window: int, findings: Findings) -> None:
        close_s, served_s = self._story.timing.close_s(window), self._served_s[window]
        wait_s = min(served_s.values()) - close_s
        if not self._had_majority(window):
            findings.evidence["windows without a majority"] += 1
            return
        if any(f.divides and _began_s(f) < close_s + DEADLINE_S and close_s < f.end_s for f in self._faults):
            findings.evidence["windows timed only by their alerts"] += 1
            return
        findings.evidence["deadlines"] += 1
        for kind in self.kinds_in_force(window):
            self.kinds[kind].wait_max_s = _worse(self.kinds[kind].wait_max_s, wait_s)
        if wait_s > DEADLINE_S:
            findings.broke(
                Promise.DEADLINE,
                f"the window that closed at {close_s} took {wait_s:.1f} s: {self._during(window)}",
            )
            return
        nearby = [fault for fault in self._faults if _in_force(fault, close_s, close_s + DEADLINE_S)]
        excused = {node for fault in nearby for node in (fault.nodes if fault.majority else self._nodes)}
        for node, time_s in served_s.items():
            if node not in excused and self._nodes[node] < close_s - 1 and time_s > close_s + DEADLINE_S:
                what = f"{node} took {time_s - close_s:.1f} s for the window that closed at {close_s}"
                findings.broke(Promise.DEADLINE, f"{what}: {nearby}")

    def _first_owed(self, fault: Fault) -> int:
        """The first window to close after the fault, but for those that rightly waited for its last node."""
        window = self.timing.window_at(fault.end_s)
        while self.close_s(window) <= fault.end_s + RESTART_S and fault.undone_s:
            if min(self._served_s[window].values()) < fault.undone_s:
                break
            window += 1
        return window

    def _first_new(self, fault: Fault) -> tuple[float, int]:
        """Of the windows that closed after the fault ended: when one was first read, and which."""
        later = range(self._first_owed(fault), self.timing.window_at(fault.end_s + 10 * RESUME_S))
        return min((min(self._served_s[window].values()), window) for window in later)

    def _resumed_s(self, fault: Fault) -> float:
        """Windows that close from then on have their deadline again."""
        return min(self._first_new(fault)[0], fault.end_s + fault.resume_s)

    def _check_resumption(self, fault: Fault, findings: Findings) -> None:
        """If the majority is lost again while it still has time, the time counts from its next return."""
        took_s = self._first_new(fault)[0] - fault.end_s
        next_close_s = self.close_s(self._first_owed(fault))  # It matters for long windows.
        allowed_s = max(RESUME_S, next_close_s + DEADLINE_S - fault.end_s)
        early = [f for f in self._faults if 0 < _began_s(f) - fault.end_s < min(took_s, allowed_s)]
        findings.evidence["faults before publishing resumed"] += len(early)
        kept_s = min((_began_s(f) - fault.end_s for f in early if not f.majority), default=math.inf)
        if math.isinf(kept_s):
            self.kinds[fault.kind].resume_max_s = _worse(self.kinds[fault.kind].resume_max_s, took_s)
        if min(took_s, kept_s) > allowed_s:
            findings.broke(Promise.RESUMES, f"it took {took_s:.1f} s after {fault}")
        elif took_s > RESUME_S and kept_s >= RESUME_S:
            self._check_last_missed(fault, findings)

    def _check_last_missed(self, fault: Fault, findings: Findings) -> None:
        """No long window need close in time, so the last that was missed stands in, once all are back."""
        window, back_s = self._first_owed(fault) - 1, fault.undone_s or fault.end_s
        took_s = min(self._served_s[window].values()) - back_s
        struck = any(0 < _began_s(each) - back_s < RESUME_S for each in self._faults)
        if window in self.measured and took_s > RESUME_S and not struck:
            findings.broke(Promise.RESUMES, f"the last missed window took {took_s:.1f} s after {fault}")


def _began_s(fault: Fault) -> float:
    return fault.start_s if fault.began_s is None else fault.began_s


def _recovered_s(fault: Fault) -> float:
    """A node whose recovery was not watched is given as long as publishing is."""
    return fault.end_s + RESUME_S if fault.recovered_s is None else fault.recovered_s


def _in_force(fault: Fault, from_s: float, to_s: float) -> bool:
    return _began_s(fault) < to_s and from_s < _recovered_s(fault)


def _time_outside_s(from_s: float, to_s: float, spans: Iterable[tuple[float, float]]) -> float:
    outside_s = 0.0
    for start_s, end_s in sorted(spans):
        outside_s += max(0.0, min(start_s, to_s) - from_s)
        from_s = max(from_s, end_s)
    return outside_s + max(0.0, to_s - from_s)


def _worse(worst_s: float | None, time_s: float) -> float | None:
    """What never happened is a violation, and has no figure."""
    return round(max(worst_s or 0.0, time_s), 3) if math.isfinite(time_s) else worst_s
