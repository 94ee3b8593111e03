"""The stretches of time that a site has run through, and those that it published too early.

A clock can leap, but a site cannot run through time that has not passed. So retention counts only time
that was run through, and a step back into such time is taken for a clock's mistake. A step back into time
that was leapt over, or by as much as the last leap, is a correction: what was published after it is
*retracted*.
"""

from itertools import pairwise

import msgspec

STEP_S = 60
"""Stretches this close are joined, and a step back this short is waited out."""
STRETCHES_MAX = 16
SERIALS_PER_RETRACTION = 1000

Stretch = tuple[int, int]


class Retraction(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Windows in [first, end) were published before their time. Their serials up to `serial` are void.

    When their time comes, they are published with serials and versions above it, so none goes back.
    """

    first: int
    end: int
    serial: int

    def voids(self, window: int, serial: int) -> bool:
        return self.first <= window < self.end and serial <= self.serial


class Timeline(msgspec.Struct, array_like=True, frozen=True):
    """Every node keeps one on disk, and takes in its peers'."""

    stretches: tuple[Stretch, ...] = ()
    """In Unix seconds, oldest first."""
    retractions: tuple[Retraction, ...] = ()
    """Sorted. None is ever dropped."""

    @property
    def start_s(self) -> int | None:
        return self.stretches[0][0] if self.stretches else None

    @property
    def end_s(self) -> int | None:
        return self.stretches[-1][1] if self.stretches else None

    def extended(self, *stretches: Stretch) -> "Timeline":
        joined: list[Stretch] = []
        for start, end in sorted([*self.stretches, *stretches]):
            if joined and start <= joined[-1][1] + STEP_S:
                joined[-1] = (joined[-1][0], max(end, joined[-1][1]))
            else:
                joined.append((start, end))
        while len(joined) > STRETCHES_MAX:
            _, at = min((later[0] - one[1], at) for at, (one, later) in enumerate(pairwise(joined)))
            joined[at : at + 2] = [(joined[at][0], joined[at + 1][1])]
        return Timeline(tuple(joined), self.retractions)

    def merged(self, other: "Timeline") -> "Timeline":
        """The stretches of a side that has missed a retraction may lie in the future, and are left out."""
        retractions = tuple(sorted({*self.retractions, *other.retractions}))
        informed = [each for each in (self, other) if each.retractions == retractions] or [self]
        return Timeline((), retractions).extended(*(one for each in informed for one in each.stretches))

    def retracting(self, now_s: float, first: int, end: int, serial: int) -> "Timeline":
        """`serial` is the highest among those windows."""
        above = (serial // SERIALS_PER_RETRACTION + 1) * SERIALS_PER_RETRACTION
        kept = tuple((start, min(stop, int(now_s))) for start, stop in self.stretches if start <= now_s)
        return Timeline(kept, tuple(sorted({*self.retractions, Retraction(first, end, above)})))

    def void_serials(self, window: int) -> int:
        """The window's highest void serial, or zero unless it was retracted."""
        return max((each.serial for each in self.retractions if each.first <= window < each.end), default=0)

    def was_leapt_over(self, time_s: float) -> bool:
        """Whether the site passed this time by a leap that was longer than all that it has run since."""
        later = [(start, end) for start, end in self.stretches if end > time_s + STEP_S]
        return not later or sum(end - start for start, end in later) < later[0][0] - time_s

    def undoes_a_leap(self, time_s: float, made_s: float) -> bool:
        """Whether a step back to this time is as long as the newest gap, however long ago that was.

        The gap may be a little longer, since it also holds the time that a restart took.
        """
        if not self.stretches:
            return False
        (_, before), (start, end) = [(0, made_s), *self.stretches][-2:]
        step_s = end - time_s
        return start - before > STEP_S and -STEP_S / 2 <= start - before - step_s <= STEP_S + step_s / 10

    def run_back_s(self, now_s: float, duration_s: float) -> float | None:
        """The time since which the site has run for this long, or None if it has not yet."""
        for start, stop in reversed(self.stretches):
            end = min(stop, now_s)
            if end - start >= duration_s:
                return end - duration_s
            duration_s -= max(end - start, 0)
        return None
