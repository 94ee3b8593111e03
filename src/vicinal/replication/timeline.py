"""The stretches of time that a site has run through, and those that it published too early.

A clock can leap, but a site cannot run through time that has not passed. So retention counts only time
that was run through, and a step back into such time is taken for a clock's mistake. A step back over a gap
may be a correction, and what was published after it is then *retracted*. Only a gap that a running node saw
its time leap over is sure to be a leap: any other may be a shutdown.
"""

from collections.abc import Collection
from itertools import groupby, pairwise
from operator import attrgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

STEP_S = 60
"""Stretches this close are joined, and a step back this short is waited out."""
MATCH_S = STEP_S / 2
"""Two steps that differ by no more than this have the same length."""
STRETCHES_MAX = 16
SERIALS_PER_RETRACTION = 1000
LEAP_RUN_S_MAX = 6 * 3600
"""Gateways can date a leap's readings anew for this long. A time that has stood longer is left its past."""


class Stretch(NamedTuple):
    """In Unix seconds."""

    start_s: int
    end_s: int
    idle_s: int = 0
    """At least as much as the gaps that were joined into it."""
    leapt: bool = False
    """Whether it began with a jump, which a running node saw against its monotonic clock."""
    stood_s: int = 0
    """For how long that node had then kept its time."""
    led_s: int = 0
    """How long before it the first gateway had made the same jump."""

    @property
    def run_s(self) -> int:
        return max(self.end_s - self.start_s - self.idle_s, 0)

    def joined(self, later: "Stretch") -> "Stretch":
        together = later.start_s == self.start_s
        if together or later.end_s <= self.end_s:
            idle_s = max(self.idle_s, later.idle_s)
        else:
            idle_s = self.idle_s + later.idle_s + max(later.start_s - self.end_s, 0)
        alike = (self, later) if later.start_s - self.start_s <= MATCH_S else (self,)
        leapt, stood_s = any(each.leapt for each in alike), max(each.stood_s for each in alike)
        led_s = max(each.led_s for each in alike)
        return Stretch(self.start_s, max(self.end_s, later.end_s), idle_s, leapt, stood_s, led_s)


class Retraction(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Windows in [first, end) were published by a wrong time. Their serials up to `void` are void.

    They are published again with serials and versions above it, so none goes back. Retractions that nodes
    make at the same moment have the same `serial`, which names them, but each node weighs its own cells.
    """

    first: int
    end: int
    serial: int
    at_s: int = 0
    """When it was made."""
    step_s: int = 0
    """How far the time had been set back, if that is known."""
    seen: bool = False
    """Whether running nodes saw the leap that this step undid."""
    restores: int = 0
    """If not zero, it takes back the retractions of this serial: what they set aside is published again."""
    spared: tuple[str, ...] = ()
    """Cells that no heartbeat would have carried it to. A recut may, after they have gone on without it."""
    lift: int = 0
    """A serial that outweighs all that it takes back, in the version of an hour or a day."""

    @property
    def void(self) -> int:
        return max(self.serial, self.lift)

    def covers(self, window: int) -> bool:
        return self.first <= window < self.end

    def voids(self, window: int, serial: int) -> bool:
        return self.covers(window) and serial <= self.void

    def is_undone_by(self, jump_s: float) -> bool:
        """Whether a jump ahead is as long as its step, which a restart may have made seem shorter."""
        return _undoes(self.step_s, jump_s, restarted=True)


class Timeline(msgspec.Struct, array_like=True, frozen=True):
    """Every node keeps one on disk, and takes in its peers'."""

    stretches: tuple[Stretch, ...] = ()
    """Oldest first."""
    retractions: tuple[Retraction, ...] = ()
    """Sorted."""
    term: int = 0
    """Rises whenever a node starts and joins a majority.

    A retraction that a later term lacks is dropped, since the site has gone on without it, unless `settled`.
    """
    settled: int = 0
    """The retractions up to this serial have reached a majority."""

    @property
    def start_s(self) -> int | None:
        return self.stretches[0].start_s if self.stretches else None

    @property
    def end_s(self) -> int | None:
        return self.stretches[-1].end_s if self.stretches else None

    @property
    def latest(self) -> list[Retraction]:
        """The last retractions. There are several if nodes made them at the same moment."""
        serial = max((each.serial for each in self.retractions), default=0)
        return [each for each in self.retractions if each.serial == serial]

    def latest_windows(self, restored: bool) -> tuple[int, int] | None:
        """Those that the last retractions took back, or else those that they restored."""
        chosen = [each for each in self.latest if bool(each.restores) == restored]
        return (min(each.first for each in chosen), max(each.end for each in chosen)) if chosen else None

    def extended(self, *stretches: Stretch) -> "Timeline":
        joined: list[Stretch] = []
        for each in sorted([*self.stretches, *stretches], key=lambda one: (one.start_s, -one.end_s)):
            if joined and each.start_s <= joined[-1].end_s + STEP_S:
                joined[-1] = joined[-1].joined(each)
            else:
                joined.append(each)
        while len(joined) > STRETCHES_MAX:
            _, at = min((later.start_s - one.end_s, at) for at, (one, later) in enumerate(pairwise(joined)))
            joined[at : at + 2] = [joined[at].joined(joined[at + 1])]
        return replace(self, stretches=tuple(joined))

    def retractions_with(self, other: "Timeline") -> tuple[Retraction, ...]:
        """Those that stand once both sides have heard each other."""
        term = max(self.term, other.term)
        standing = {
            each
            for side in (self, other)
            for each in side.retractions
            if side.term == term or each.serial <= side.settled
        }
        return tuple(sorted(standing))

    def in_next_term(self) -> "Timeline":
        """For a node that has applied its retractions, and has heard a peer with the same."""
        return replace(
            self, term=self.term + 1, settled=max((each.serial for each in self.latest), default=0)
        )

    def merged(self, other: "Timeline") -> "Timeline":
        """The stretches of a side that has missed a retraction may lie in the future, and are left out."""
        retractions = self.retractions_with(other)
        informed = [each for each in (self, other) if each.retractions == retractions] or [self]
        empty = Timeline((), retractions, max(self.term, other.term), max(self.settled, other.settled))
        return empty.extended(*(one for each in informed for one in each.stretches))

    def next_serial(self) -> int:
        """For a new retraction."""
        return _next_after([each.serial for each in self.retractions])

    def next_lift(self, held: int) -> int:
        """For the same. It is above `held`, and above all that earlier ones have made void."""
        return _next_after([held, *(each.void for each in self.retractions)])

    def retracting(self, now_s: float, *retractions: Retraction) -> "Timeline":
        """With these too, and with nothing run after `now_s`. A jump that was a return is no leap."""
        kept = [each for each in self.stretches if each.start_s <= now_s]
        if kept and (kept[-1].end_s > now_s + MATCH_S or all(each.restores for each in retractions)):
            kept[-1] = kept[-1]._replace(end_s=min(kept[-1].end_s, int(now_s)), leapt=False)
        return replace(
            self, stretches=tuple(kept), retractions=tuple(sorted({*self.retractions, *retractions}))
        )

    def due(self, applied: Collection[Retraction]) -> list[list[Retraction]]:
        """The others, by serial and in its order, since a later one may restore what an earlier set aside."""
        others = sorted((each for each in self.retractions if each not in applied), key=attrgetter("serial"))
        return [list(group) for _, group in groupby(others, attrgetter("serial"))]

    def void_serials(self, window: int, cell: str = "") -> int:
        """The window's highest void serial, or zero unless it was retracted."""
        voiding = (each for each in self.retractions if each.covers(window) and cell not in each.spared)
        return max((each.void for each in voiding), default=0)

    def rise(self, restoration: Retraction, window: int, serial: int, cell: str) -> int:
        """By how much it raises a value that was set aside, or zero if that is not to come back.

        One that was published between two retractions of the same moment is as wrong as they were.
        """
        covering = [each for each in self.retractions if each.covers(window) and cell not in each.spared]
        base = max((each.void for each in covering if each.serial < restoration.restores), default=0)
        top = min((each.void for each in covering if each.serial == restoration.restores), default=0)
        outdone = any(each.serial == restoration.serial and each.void > restoration.void for each in covering)
        return (
            restoration.void - base
            if restoration.covers(window) and base < serial <= top and not outdone
            else 0
        )

    def edges(self, cell: str, newest_window: int) -> list[int]:
        """The first window of each retraction, and its last once that is past, unless a later one has it."""
        return [
            window
            for each in self.retractions
            for window in (each.first, each.end - 1)[: 1 + (each.end <= newest_window)]
            if self.void_serials(window, cell) == each.void
        ]

    def undoes_leaps(self, step_s: float, restarted: bool) -> bool:
        """Whether a step back is as long as the last few leaps that were seen, however long ago they were.

        After a restart it seems shorter, by the time that the restart took. The leap may then have been the
        correction of a clock that is slow at every boot, unless the time before it had stood for longer.
        """
        leaps_s = since_s = 0
        for later, one in pairwise(reversed(self.stretches)):
            since_s += later.run_s
            if later.leapt:
                leaps_s += later.start_s - one.end_s
                if _undoes(step_s, leaps_s, restarted):
                    return not restarted or since_s < max(later.stood_s, STEP_S)
        return False

    def leap_start_s(self, step_s: float, seen: bool) -> int | None:
        """The first time that was shown by the leaps which this step back undoes, unless that is long ago."""
        start_s, since_s = self.leap(step_s, seen) or (None, 0)
        return start_s if since_s <= LEAP_RUN_S_MAX else None

    def leap(self, step_s: float, seen: bool) -> tuple[int, int] | None:
        """That time however long ago it is, and for how long the site has run since.

        It is earlier by as much as gateways leapt first, but never lies in time that was run through.
        """
        leaps_s = since_s = 0
        for later, one in pairwise(reversed(self.stretches)):
            since_s += later.run_s
            leaps_s += (later.start_s - one.end_s) * (later.leapt or not seen)
            if _undoes(step_s, leaps_s, restarted=True):
                return min(later.start_s, max(later.start_s - later.led_s, one.end_s + int(MATCH_S))), since_s
            if not seen:
                break
        return None

    def in_doubt(self) -> Retraction | None:
        """The last retraction, if the leap that it supposes was not seen, and may have been a shutdown."""
        return next((each for each in self.latest if each.step_s and not each.seen), None)

    def may_have_returned(self) -> bool:
        """Whether a gap since then is long enough to hide a jump that took back that retraction's step."""
        last = self.in_doubt()
        return last is not None and any(
            later.start_s > last.at_s
            and not later.leapt
            and later.start_s - max(one.end_s, last.at_s) >= last.step_s - MATCH_S
            for one, later in pairwise(self.stretches)
        )

    def may_undo_a_gap(self, time_s: float, made_s: float) -> bool:
        """Whether a step back to this time is a correction, if the gaps were leaps and not shutdowns.

        It is, if it is as long as the newest gap, or ends in one that is longer than all that was run since.
        """
        later = [each for each in self.stretches if each.end_s > time_s + STEP_S]
        if not later or time_s < made_s - STEP_S:
            return False
        before, last = [Stretch(0, int(made_s)), *self.stretches][-2:]
        gap_s = last.start_s - before.end_s
        undone = gap_s > STEP_S and _undoes(last.end_s - time_s, gap_s, restarted=True)
        return undone or sum(each.run_s for each in later) < later[0].start_s - time_s

    def run_back_s(self, now_s: float, duration_s: float) -> float | None:
        """A time since which the site has run for this long, or None if it has not yet."""
        for each in reversed(self.stretches):
            run_s = min(each.end_s, now_s) - each.start_s - each.idle_s
            if run_s >= duration_s:
                return each.start_s + run_s - duration_s
            duration_s -= max(run_s, 0)
        return None


def _next_after(serials: list[int]) -> int:
    return (max(serials, default=0) // SERIALS_PER_RETRACTION + 1) * SERIALS_PER_RETRACTION


def _undoes(step_s: float, gap_s: float, restarted: bool) -> bool:
    return step_s > MATCH_S and -MATCH_S <= gap_s - step_s <= (STEP_S + step_s / 10 if restarted else MATCH_S)
