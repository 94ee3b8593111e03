"""The stretches of time that a site has run through, and the windows that the operator has taken back.

A site cannot run through time that has not passed. So retention counts only time that was run through, and
nodes do not start in it. A gap between two stretches is a shutdown, an error of the clocks, or both.
"""

from collections.abc import Collection
from itertools import groupby, pairwise
from operator import attrgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from vicinal.core.settings.configuration import TimeEntry

STEP_S = 60
"""Nodes may take up a time this far before the site's newest, and wait that out."""
JOIN_S = 2
"""Stretches this close are one."""
STRETCHES_MAX = 16
TOLD_MAX = 8


class Stretch(NamedTuple):
    """In Unix seconds."""

    start_s: int
    end_s: int
    idle_s: int = 0
    """At least as much as the gaps that were joined into it."""

    @property
    def run_s(self) -> int:
        return max(self.end_s - self.start_s - self.idle_s, 0)

    def joined(self, later: "Stretch") -> "Stretch":
        together = later.start_s == self.start_s
        if together or later.end_s <= self.end_s:
            idle_s = max(self.idle_s, later.idle_s)
        else:
            idle_s = self.idle_s + later.idle_s + max(later.start_s - self.end_s, 0)
        return Stretch(self.start_s, max(self.end_s, later.end_s), idle_s)


class Retraction(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Windows in [first, end) were published by a wrong time. Their serials up to `void` are void.

    They are published again with serials and versions above it, so none goes back. Up to release 0.3 the
    nodes made retractions by themselves. The fields from `step_s` to `lift` are only in those.
    """

    first: int
    end: int
    serial: int
    """It names the retraction, and is higher in a later one."""
    at_s: int = 0
    """When it was made."""
    step_s: int = 0
    seen: bool = False
    restores: int = 0
    spared: tuple[str, ...] = ()
    """Cells that it does not concern."""
    lift: int = 0
    entry: int = 0
    """The number of the configuration that has it."""

    @property
    def void(self) -> int:
        return max(self.serial, self.lift)

    def covers(self, window: int) -> bool:
        return self.first <= window < self.end

    def voids(self, window: int, serial: int) -> bool:
        return self.covers(window) and serial <= self.void


class Timeline(msgspec.Struct, array_like=True, frozen=True):
    """Every node keeps one on disk, and takes in its peers' stretches."""

    stretches: tuple[Stretch, ...] = ()
    """Oldest first."""
    retractions: tuple[Retraction, ...] = ()
    """Sorted."""
    entry: int = 0
    """The number of the last configuration with a `TimeEntry` that it has taken up."""

    @property
    def start_s(self) -> int | None:
        return self.stretches[0].start_s if self.stretches else None

    @property
    def end_s(self) -> int | None:
        return self.stretches[-1].end_s if self.stretches else None

    @property
    def latest(self) -> Retraction | None:
        return max(self.retractions, key=attrgetter("serial"), default=None)

    def for_gateways(self) -> tuple[tuple[int, int, int], ...]:
        """`Receipt.retractions`"""
        made = sorted((each.entry, each.first, each.end) for each in self.retractions if each.entry)
        return tuple(made[-TOLD_MAX:])

    def extended(self, *stretches: Stretch) -> "Timeline":
        """With too many, the shortest gaps go. The newest stays, as a correction may yet have to name it."""
        joined: list[Stretch] = []
        for each in sorted([*self.stretches, *stretches], key=lambda one: (one.start_s, -one.end_s)):
            if joined and each.start_s <= joined[-1].end_s + JOIN_S:
                joined[-1] = joined[-1].joined(each)
            else:
                joined.append(each)
        while len(joined) > STRETCHES_MAX:
            gaps = enumerate(pairwise(joined[:-1]))
            _, at = min((later.start_s - one.end_s, at) for at, (one, later) in gaps)
            joined[at : at + 2] = [joined[at].joined(joined[at + 1])]
        return replace(self, stretches=tuple(joined))

    def merged(self, other: "Timeline") -> "Timeline":
        """The stretches of a side that has missed a correction may lie in the future, and are left out.

        Only retractions from before release 0.4 pass from node to node, since the chain does not have them.
        """
        earlier = (each for each in other.retractions if not each.entry)
        empty = Timeline((), tuple(sorted({*self.retractions, *earlier})), self.entry)
        informed = [each for each in (self, other) if replace(each, stretches=()) == empty] or [self]
        return empty.extended(*(one for each in informed for one in each.stretches))

    def may_work_with(self, other: "Timeline") -> bool:
        """Whether the other has the same entries, and has applied every retraction that this one has."""
        return self.entry == other.entry and not set(other.retractions) < set(self.retractions)

    def accepting(self, number: int, entry: TimeEntry) -> "Timeline":
        """With the entry's retraction, and as having run until its time and no further."""
        at_s, retractions = int(entry.at_s), set(self.retractions)
        if entry.retracted:
            retractions.add(Retraction(*entry.retracted, entry.void, at_s, entry=number))
        kept = (each._replace(end_s=min(each.end_s, at_s)) for each in self.stretches if each.start_s <= at_s)
        return Timeline((), tuple(sorted(retractions)), number).extended(*kept, Stretch(at_s, at_s))

    def due(self, applied: Collection[Retraction]) -> list[list[Retraction]]:
        """The others, by serial and in its order."""
        others = sorted((each for each in self.retractions if each not in applied), key=attrgetter("serial"))
        return [list(group) for _, group in groupby(others, attrgetter("serial"))]

    def void_serials(self, window: int, cell: str = "") -> int:
        """The window's highest void serial, or zero unless it was retracted."""
        voiding = (each for each in self.retractions if each.covers(window) and cell not in each.spared)
        return max((each.void for each in voiding), default=0)

    def edges(self, cell: str, newest_window: int) -> list[int]:
        """The first window of each retraction, and its last once that is past, unless a later one has it."""
        return [
            window
            for each in self.retractions
            for window in (each.first, each.end - 1)[: 1 + (each.end <= newest_window)]
            if self.void_serials(window, cell) == each.void
        ]

    def suspect_from_s(self, step_s: float, to_s: float) -> int | None:
        """Where misdated windows begin, if this step corrects an error that came with the last start.

        Running nodes follow no jump, so an error ahead must fit into a gap. If none is long enough, it is
        more likely the step that is wrong. Gateways may have started sooner in the gap than the nodes did,
        and whatever lies after `to_s` is misdated in any case.
        """
        if step_s > 0:
            before, last = [Stretch(0, 0), Stretch(0, 0), *self.stretches][-2:]
            return max(before.end_s, last.start_s - STEP_S) or None
        for later, one in pairwise(reversed(self.stretches)):
            if later.start_s - one.end_s >= -step_s - JOIN_S:
                return int(min(one.end_s - step_s, later.start_s, to_s))
        return None

    def run_back_s(self, now_s: float, duration_s: float) -> float | None:
        """A time since which the site has run for this long, or None if it has not yet."""
        for each in reversed(self.stretches):
            run_s = min(each.end_s, now_s) - each.start_s - each.idle_s
            if run_s >= duration_s:
                return each.start_s + run_s - duration_s
            duration_s -= max(run_s, 0)
        return None

    def surely_ago_s(self, now_s: float, duration_s: float) -> float:
        """As `run_back_s`, but the time before the site first ran counts too, so that loaded history ages."""
        if (since_s := self.run_back_s(now_s, duration_s)) is not None:
            return since_s
        run_s = sum(max(min(each.end_s, now_s) - each.start_s - each.idle_s, 0) for each in self.stretches)
        return max(min(self.start_s or 0, now_s) - (duration_s - run_s), 0)
