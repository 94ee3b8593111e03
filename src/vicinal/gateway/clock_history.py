"""The clocks that a gateway has had: the times that each showed, and what is known of its error."""

import math
import sys
import time
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from vicinal.core.timing import Timing
from vicinal.gateway.clock import CRYSTAL, EARLY_S, JUMP_S, SLEW_S, TOLERANCE_S, Clock, Proof, TimeBase, Watch
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool

CLOCKS_MAX = 64
UNPROVED_SAVE_S, PROVED_SAVE_S = 5.0, 600.0
SYNCED_S = 20.0
"""After a power cut, the file knows to within this what time an unproved clock last showed."""
OUT_OF_TOUCH_S = 60.0
SLEW_MAX = 0.1
"""No time service corrects a clock faster than this share without a jump."""


class _Saved(NamedTuple):
    basis: TimeBase
    until_s: float | None
    """None for the clock that was in use."""
    seen_s: float = 0.0
    proved: bool = False
    """Up to release 0.3.3, for the clock in use, this said only that nothing spoke against it."""
    unused: bool = False
    error_s: float = 0.0
    watch: Watch | None = None
    agreed_s: float | None = None
    proof: Proof | None = None


@dataclass(slots=True, eq=False)
class Ended:
    basis: TimeBase
    until_s: float
    """The latest time that it can have shown."""
    error_s: float = 0.0
    """How far ahead it was last measured to be. Zero if it was not."""
    agreed_s: float | None = None
    """For a proved clock, until a node agrees with a later one: when one last agreed with it."""
    proof: Proof | None = None
    """That agreement. It holds for a later clock too, if that shows the same time."""
    caught_up: set[str] = field(default_factory=set)
    """The sensors that had no reading on its way when it, or a later clock, ended."""
    name: int = field(init=False)

    def __post_init__(self) -> None:
        self.name = self.basis.name

    def showed(self, first_s: float, last_s: float) -> bool:
        return self.basis.since_s - EARLY_S <= last_s and first_s <= self.until_s + EARLY_S

    def ran_into(self, later: TimeBase) -> bool:
        """Whether its own readings may have the stamps that a clock which it cannot be measured by makes."""
        overlaps = abs(self.error_s) > TOLERANCE_S or self.until_s - SYNCED_S > later.since_s + TOLERANCE_S
        return overlaps and self.basis.ahead_of(later) is None


class ClockHistory:
    """The gateway's clocks, kept in `DATA/clocks`. The spool records which of them are proved."""

    def __init__(self, spool: Spool, notices: Notices, timing: Timing, now_s: float) -> None:
        self._spool, self._timing, self._window_s = spool, timing, timing.window_s
        self._memo: Memo[list[_Saved]] = Memo(spool.data_dir / "clocks", list[_Saved], notices)
        self.ended: list[Ended] = []
        """Oldest first."""
        self._saved_s = -math.inf
        saved, fresh = self._memo.read() or [], Clock()
        if self._memo.lost:
            self.ended.append(Ended(TimeBase("lost", 0.0, 0.0, epoch=1), now_s))
            epoch = CLOCKS_MAX + time.monotonic_ns()  # No earlier clock can be measured against it.
            fresh = Clock(fresh.basis._replace(epoch=epoch, line=epoch))
        self._adopt_stamper(notices)
        for each in saved:
            if each.proved and (each.until_s or each.watch):
                spool.trust(each.basis.name)
            if each.until_s:
                self.ended.append(Ended(each.basis, each.until_s, each.error_s, each.agreed_s, each.proof))
        last = saved[-1] if saved else None
        if last and last.basis.boot == fresh.basis.boot:
            self._resume(last, now_s)
            return
        if last:
            slack_s = PROVED_SAVE_S if spool.trusts(last.basis.name) else SYNCED_S
            self.ended.append(Ended(last.basis, last.seen_s + slack_s, last.error_s))
        self._begin(fresh.basis, now_s - time.monotonic(), now_s)

    def _adopt_stamper(self, notices: Notices) -> None:
        """Releases up to 0.3.3 kept their last proved clock in a file of its own."""
        folder = self._spool.data_dir
        basis = Memo[TimeBase | None](folder / "stamper", TimeBase | None, notices).read()
        if basis and (waiting := self._spool.waiting_windows(basis.name)):
            since_s, until_s = (self._window_s * window for window in (waiting[0], waiting[-1] + 1))
            self.ended.append(Ended(basis, until_s, agreed_s=since_s))
        with suppress(OSError):
            for path in (*folder.glob("stamper*"), *folder.glob("uptimes*")):
                path.unlink()

    def _resume(self, last: _Saved, now_s: float) -> None:
        """Takes up the clock of the last process, which may have ended at any time since it was saved."""
        self.present = clock = Clock(last.basis, last.watch)
        clock.began_s, proved = now_s, self._spool.trusts(clock.origin)
        if clock.look() or (proved and not clock.proof):
            clock.error_s, clock.lapsed = last.error_s, proved and (clock.lapsed or not clock.proof)
            self.follow_change(now_s, now_s - clock.jump_s - last.seen_s, set())
        else:
            self._note_overtaken()
            self.save(now_s)

    def follow_change(self, now_s: float, unseen_s: float, caught_up: set[str]) -> None:
        """Ends the present clock, which `look` has found set, slewed or lapsed in the last `unseen_s`."""
        before, fresh = self.present, Clock().basis
        self._end(now_s - before.jump_s)
        for each in self.ended:
            each.caught_up = each.caught_up | caught_up if each.caught_up else caught_up
        basis = self._successor(fresh.origin_s)
        if fresh.boot != basis.boot:  # The machine was suspended.
            basis = fresh
        elif abs(before.jump_s) <= JUMP_S or self._spool.trusts(basis.name) or not basis.epoch:
            basis = basis._replace(epoch=self._new_epoch())
        proofs = (each.proof for each in self.ended if each.proof and each.basis.boot == basis.boot)
        if proof := next((each for each in proofs if each.holds_now()), None):
            basis = basis._replace(epoch=self._new_epoch())
            self._spool.trust(basis.name)
        self._begin(basis, now_s - unseen_s, now_s, proof)

    def follow_slip(self, now_s: float, by_s: float | None) -> None:
        """Ends the present clock on the nodes' word. Its error has changed by so much, if that is known."""
        before = self.present
        if self._end(now_s).agreed_s is not None:
            for each in list(self.ended):
                if each.agreed_s is not None and each.basis.boot == before.basis.boot:
                    self._doubt(each, each.agreed_s).error_s = before.error_s
        basis, epoch = self._successor(Clock().basis.origin_s), self._new_epoch()
        if by_s is None:
            basis = basis._replace(line=epoch, drift_s=0.0, left_s=None)
        self._begin(basis._replace(epoch=epoch, drift_s=basis.drift_s + (by_s or 0.0)), now_s, now_s)
        self.present.follow(before)

    def follow_agreement(self, now_s: float, first: bool) -> None:
        """A node has agreed with the present clock, which thereby measures the earlier ones of its boot."""
        if not (first or any(each.agreed_s is not None for each in self.ended)):
            return
        for each in list(self.ended):
            ahead_s = each.basis.ahead_of(self.present.basis)
            if ahead_s is not None and not self._spool.trusts(each.name):
                each.error_s = ahead_s
            elif ahead_s is not None and (span_s := self._wrong_span_s(each, ahead_s, now_s)):
                each.until_s = span_s[1]
                self._doubt(each, span_s[0]).error_s = ahead_s
            each.agreed_s = each.proof = None
        self.save(now_s)

    def _wrong_span_s(self, ended: Ended, ahead_s: float, now_s: float) -> tuple[float, float] | None:
        """The times of those undelivered reports of a proved clock that the present one puts in doubt.

        One that was behind may have been paused since a node last agreed with it. Without a `Proof`, as from
        an earlier release, it may have been slewed. Else it was the nodes' time that changed, which is the
        operator's to mend, but for reports of windows that are still to come.
        """
        if ended.agreed_s is None or abs(ahead_s) <= TOLERANCE_S + CRYSTAL * abs(
            now_s + ahead_s - ended.until_s
        ):
            return None
        if not (waiting := self._spool.waiting_windows(ended.name)):
            return None
        since_s = max(ended.agreed_s, self._timing.start_s(waiting[0]))
        until_s = min(ended.until_s, self._timing.close_s(waiting[-1]))
        possible = ahead_s < 0 if ended.proof else abs(ahead_s) <= SLEW_MAX * (until_s - since_s)
        if possible and until_s - since_s > self._window_s + OUT_OF_TOUCH_S:
            return since_s, until_s
        return (now_s, until_s) if until_s > now_s + TOLERANCE_S else None

    def _doubt(self, ended: Ended, since_s: float) -> Ended:
        """Makes the rest of a proved clock an unproved one, whose error no later clock can measure."""
        since_s, epoch, timing = max(since_s, ended.basis.since_s), self._new_epoch(), self._timing
        basis = ended.basis._replace(since_s=since_s, epoch=epoch, line=epoch, drift_s=0.0, left_s=None)
        rest = Ended(basis, ended.until_s, caught_up=ended.caught_up)
        ended.until_s, ended.agreed_s, ended.proof = since_s, None, None
        self.ended.insert(self.ended.index(ended) + 1, rest)
        self._spool.withhold(
            ended.name, range(timing.window_at(since_s), sys.maxsize), basis, timing.readings
        )
        return rest

    def unchanged(self) -> list[Ended]:
        """The latest clocks that differ from the present one only in name, newest first."""
        found, later = [], self.present.basis
        for each in reversed(self.ended):
            moved_s = abs(each.basis.origin_s - later.origin_s), each.basis.ahead_of(later) or 0.0
            if each.basis.boot != later.boot or moved_s[0] > JUMP_S or abs(moved_s[1]) > SLEW_S:
                break
            found.append(each)
            later = each.basis
        return found

    def named(self, origin: int) -> Ended | None:
        return next((each for each in reversed(self.ended) if abs(each.name - origin) <= 1), None)

    def _end(self, until_s: float) -> Ended:
        clock = self.present
        agreed_s = None
        if self._spool.trusts(clock.origin):
            waiting = [] if clock.proof else self._spool.waiting_windows(clock.origin)
            agreed_s = clock.proof.wall_s if clock.proof else self._window_s * waiting[0] if waiting else None
        self.ended.append(Ended(clock.basis, until_s, clock.error_s, agreed_s, clock.proof))
        return self.ended[-1]

    def _successor(self, origin_s: float) -> TimeBase:
        before = self.present
        left_s = before.basis.offset_s if self._spool.trusts(before.origin) else before.basis.left_s
        drift_s = before.basis.drift_s + before.slew_s
        return before.basis._replace(origin_s=origin_s, drift_s=drift_s, left_s=left_s)

    def _new_epoch(self) -> int:
        return max(self.present.basis.epoch, *(each.basis.epoch for each in self.ended)) + 1

    def _begin(self, basis: TimeBase, since_s: float, now_s: float, proof: Proof | None = None) -> None:
        """An unproved clock that comes back is the same one, and keeps its first start."""
        same = [each for each in self.ended if abs(each.name - basis.name) <= 1]
        since_s = min((each.basis.since_s for each in same), default=since_s)
        self.present = Clock(basis._replace(since_s=since_s))
        self.present.began_s, self.present.proof = now_s, proof
        self.ended = [each for each in self.ended if each not in same]
        while len(self.ended) > CLOCKS_MAX:
            self._shorten()
        self._note_overtaken()
        self.save(now_s)

    def _shorten(self) -> None:
        """Forgets an old proved clock, or else joins the two unproved ones whose times lie closest."""
        older, trusts = self.ended[: CLOCKS_MAX // 2], self._spool.trusts
        if proved := next((each for each in older if trusts(each.name) and each.agreed_s is None), None):
            self.ended.remove(proved)
            return
        by_time = sorted((each for each in older if not trusts(each.name)), key=lambda e: e.basis.since_s)
        one, other = min(pairwise(by_time), key=lambda pair: pair[1].basis.since_s - pair[0].until_s)
        basis = TimeBase(f"joined {one.name}", 0.0, one.basis.since_s, epoch=1)
        joined = Ended(basis, max(one.until_s, other.until_s), one.error_s or other.error_s)
        self.ended = [joined, *(each for each in self.ended if each is not one and each is not other)]

    def _note_overtaken(self) -> None:
        self.present.overtaken = [
            each.basis
            for each in self.ended
            if self._spool.trusts(each.name)
            and (each.basis.ahead_of(self.present.basis) or 0) > 2 * TOLERANCE_S
        ]

    def keep_saved(self, now_s: float) -> None:
        settled = self._spool.trusts(self.present.origin) and not self._memo.is_behind
        gap_s = PROVED_SAVE_S if settled else UNPROVED_SAVE_S
        if time.monotonic() - self._saved_s >= gap_s:
            self.save(now_s)

    def save(self, now_s: float) -> None:
        trusts, clock = self._spool.trusts, self.present
        saved = [
            _Saved(e.basis, e.until_s, 0, trusts(e.name), False, e.error_s, None, e.agreed_s, e.proof)
            for e in self.ended
        ]
        saved.append(
            _Saved(clock.basis, None, now_s, trusts(clock.origin), False, clock.error_s, clock.watch)
        )
        self._saved_s = time.monotonic()
        self._memo.write(saved)

    def sync(self) -> None:
        """Blocks on the disk, so it runs in a thread."""
        self._memo.sync()
