"""Withholds the readings that an earlier, wrong or unverified clock may have stamped."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from vicinal.gateway.clock import DELAY_S, EARLY_S, PROMPT_S, RETRACTED_S_MIN, Basis, Clock, is_prompt
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.windowing.open_windows import OpenWindows

CLOCKS_MAX = 64
NO_ORIGIN = -(10**12)
"""Origins from here down are of no clock, so only the operator can release them."""
LONG_AGO_S = 3600.0
"""A stamp that is hardly late is not of a clock that ended this long ago, though that one ran ahead to it."""
SAVE_S = 20.0
"""While a clock is known to be wrong, the file knows to within this what time it last showed."""


class _Span(NamedTuple):
    basis: Basis
    until_s: float | None
    """None for the clock that was in use."""
    seen_s: float = 0.0
    believed: bool = False
    """Whether it was proved, or else was in use and nothing spoke against it. A later boot forgets it."""
    rebooted: bool = False


@dataclass(slots=True)
class _Ended:
    clock: Clock
    until_s: float
    """The latest time that it can have shown."""
    caught_up: set[str] = field(default_factory=set)
    """The sensors that had no reading on its way when it was set."""

    def showed(self, first_s: float, last_s: float) -> bool:
        return self.clock.basis.since_s - EARLY_S <= last_s and first_s <= self.until_s + EARLY_S


def _lead_s(ended: _Ended, later: Basis) -> float:
    """How far it was ahead, or zero. Nodes that end a leap first look like a drift of unknown size."""
    basis = ended.clock.basis
    if basis.boot == later.boot and basis.on_trial(ended.until_s) and later.is_back_at(basis.left_s):
        return basis.origin_s - later.origin_s
    return basis.ahead_of(later) or 0.0


class Quarantine:
    """Remembers the times that unverified clocks, and leaps, showed.

    A sensor that shared such a clock can hand over its readings at any later time. They are filed under
    it still, so they are sent only if `recovery` can place them or the operator releases them.
    """

    def __init__(
        self, spool: Spool, notices: Notices, lists_under: Callable[[Clock], list[OpenWindows]], now_s: float
    ) -> None:
        self._spool, self._lists_under = spool, lists_under
        self._memo: Memo[list[_Span]] = Memo(spool.data_dir / "clocks", list[_Span], notices)
        self._open: dict[Basis, list[OpenWindows]] = {}
        self._ended: list[_Ended] = []
        self._saved_s = -math.inf
        basis, same_boot, spans = Clock().basis, False, self._memo.read() or []
        self._rebooted = any(span.rebooted or span.basis.boot != basis.boot for span in spans)
        for span in spans:
            same_boot = span.basis.boot == basis.boot
            stopped_s = now_s + span.basis.origin_s - basis.origin_s if same_boot else span.seen_s + SAVE_S
            if span.believed and span.until_s and not spool.trusts(span.basis.name):
                continue  # Its reports have left the spool, and its proof with them.
            if same_boot or not span.believed or self._is_lone_leap(span, spans, now_s):
                self._end(Clock(span.basis), span.until_s or stopped_s)
        if same_boot:
            basis = self._after(self._ended[-1], basis.origin_s)
        self.present = self._begin(basis, now_s - time.monotonic(), now_s)

    def _is_lone_leap(self, span: _Span, spans: list[_Span], now_s: float) -> bool:
        """Whether it is on trial, and the only proved clock of its boot that is.

        A jump soon after a boot is more likely the setting of a clock that is wrong at every boot.
        """
        basis, trusts = span.basis, self._spool.trusts
        proved = [each for each in spans if each.basis.boot == basis.boot and each.believed]
        proved = [each for each in proved if each.basis.on_trial(each.basis.since_s)]
        settled = basis.since_s - basis.origin_s >= LONG_AGO_S
        return proved == [span] and settled and basis.on_trial(now_s) and trusts(basis.name)

    def follow_jump(self, lists: list[OpenWindows], now_s: float, jump_s: float) -> Clock:
        """Ends the present clock, whose windows are `lists`, and returns the next."""
        until_s, unseen_s = now_s - jump_s, self.present.unseen_s()
        ended = self._end(self.present, until_s)
        ended.caught_up.update(
            names[row]
            for each in lists
            for names in (each.buffer.names, each.buffer.full_names)
            for row in each.buffer.arrivals.caught_up(until_s).nonzero()[0]
        )
        basis = self._after(ended, Clock().basis.origin_s)
        self.present = self._begin(basis, now_s - unseen_s, now_s)
        return self.present

    def follow_drift(self, now_s: float, by_s: float | None) -> Clock:
        """Ends the present clock, whose error has changed by so much if that is known."""
        ended, epoch = self._end(self.present, now_s), self._new_epoch()
        basis = self._after(ended, self.present.basis.origin_s)._replace(epoch=epoch)
        if by_s is None:
            basis = basis._replace(line=epoch, drift_s=0.0)
        self.present = self._begin(basis._replace(drift_s=basis.drift_s + (by_s or 0.0)), now_s, now_s)
        return self.present

    def leaps(self) -> list[Basis]:
        """The proved clocks that were on trial, and from which the clock has come back."""
        return [each.clock.basis for each in self._ended if self._was_a_leap(each)]

    def lone_leaps(self) -> list[Basis]:
        """The clocks on trial under which earlier boots ended."""
        others = [
            each.clock.basis for each in self._ended if each.clock.basis.boot != self.present.basis.boot
        ]
        return [basis for basis in others if basis.left_s is not None and self._spool.trusts(basis.name)]

    def drifted(self) -> set[int]:
        """The origins of the clocks that only a drift parts from the present one, since the last proof."""
        origins, later = set(), self.present.basis
        for each in reversed(self._ended):
            basis = each.clock.basis
            if (basis.boot, basis.epoch + 1) != (later.boot, later.epoch) or abs(
                basis.origin_s - later.origin_s
            ) >= 1:
                break
            origins.add(each.clock.origin)
            later = basis
        return origins

    def _was_a_leap(self, ended: _Ended) -> bool:
        basis = ended.clock.basis
        present = self.present.basis
        back = (
            basis.boot == present.boot and basis.on_trial(ended.until_s) and present.is_back_at(basis.left_s)
        )
        return back and self._spool.trusts(ended.clock.origin)

    def _after(self, ended: _Ended, origin_s: float) -> Basis:
        """A proof lasts across a passing error, but not across another clock that was proved."""
        before, trusts = ended.clock.basis, self._spool.trusts
        basis, proved = before._replace(origin_s=origin_s), trusts(ended.clock.origin)
        if proved and not before.on_trial(ended.until_s):
            basis = basis._replace(left_s=before.origin_s)
        elif proved and abs(basis.name - before.name) > 1 and basis.is_back_at(before.left_s):
            return basis._replace(epoch=self._new_epoch())
        is_other = abs(basis.name - before.name) > 1
        if is_other and (not before.epoch or (proved and trusts(basis.name))):
            basis = basis._replace(epoch=self._new_epoch())
        return basis

    def _new_epoch(self) -> int:
        return max(each.clock.basis.epoch for each in self._ended) + 1

    def _end(self, clock: Clock, until_s: float) -> _Ended:
        self._ended = [*self._ended[1 - CLOCKS_MAX :], _Ended(clock, until_s)]
        return self._ended[-1]

    def _begin(self, basis: Basis, since_s: float, now_s: float) -> Clock:
        """A clock that has been in use before keeps its first start."""
        same = [each for each in self._ended if abs(each.clock.origin - basis.name) <= 1]
        since_s = min((each.clock.basis.since_s for each in same), default=since_s)
        clock = Clock(basis._replace(since_s=since_s))
        clock.began_s, clock.rebooted = now_s, self._rebooted
        trusts, earlier = self._spool.trusts, [each for each in self._ended if each not in same]
        clock.overtaken = [
            each.clock.basis
            for each in earlier
            if trusts(each.clock.origin) and _lead_s(each, basis) >= RETRACTED_S_MIN
        ]
        self._ended = [
            each
            for each in earlier
            if not trusts(each.clock.origin)
            or each.clock.basis.on_trial(each.until_s)
            or each.clock.basis in clock.overtaken
        ]
        self.save(clock, now_s)
        return clock

    def save(self, present: Clock, now_s: float) -> None:
        """The spool remembers a proof only for as long as it has reports of that clock."""
        trusts = self._spool.trusts
        spans = [_Span(each.clock.basis, each.until_s, 0, trusts(each.clock.origin)) for each in self._ended]
        spans.append(_Span(present.basis, None, now_s, not present.error_s, self._rebooted))
        self._saved_s = time.monotonic() if present.error_s else -math.inf
        self._memo.write(spans)

    def sync(self) -> None:
        self._memo.sync()

    def _may_have_stamped(self, ended: _Ended, piece: Datagram, now_s: float) -> bool:
        basis, present, trusts = ended.clock.basis, self.present.basis, self._spool.trusts
        if not ended.showed(piece.time_s, piece.last_s):
            return False
        prompt = is_prompt(now_s - piece.time_s)
        if trusts(ended.clock.origin):
            return self._was_a_leap(ended) and not prompt
        ago_s = (
            self._time_by(basis, now_s) - ended.until_s if basis.boot == present.boot else time.monotonic()
        )
        if ago_s > LONG_AGO_S and PROMPT_S[0] <= now_s - piece.time_s <= DELAY_S:
            return False
        if basis.boot != present.boot:  # Every boot may show the same saved time.
            return not prompt or time.monotonic() < DELAY_S
        return not (prompt and abs(basis.origin_s - present.origin_s) < 1)  # It only drifted.

    def _shows(self, piece: Datagram, now_s: float) -> bool:
        return self.present.basis.since_s - EARLY_S <= piece.last_s and piece.time_s <= now_s + EARLY_S

    def ended(self) -> tuple[int, ...]:
        """The origins of the clocks that it watches for."""
        return tuple(each.clock.origin for each in self._ended)

    def screen(self, piece: Datagram, now_s: float, among: tuple[int, ...] | None = None) -> Datagram:
        """Takes the readings that an ended clock may have stamped, and returns the rest.

        For a message from the log, `among` are the clocks that had ended when it came.
        """
        trusts, present = self._spool.trusts, self.present
        earlier = (
            self._ended if among is None else [each for each in self._ended if each.clock.origin in among]
        )
        if not (takers := [each for each in earlier if self._may_have_stamped(each, piece, now_s)]):
            return piece
        believed = trusts(present.origin) or any(map(self._was_a_leap, takers))
        contested = len(takers) > 1 or (self._shows(piece, now_s) and not believed)
        stamps_s = (piece.time_s + piece.step_s * np.arange(piece.values.shape[1])).tolist()
        for ended in takers:
            taken, then_s = (
                np.array([ended.showed(s, s) for s in stamps_s]),
                self._time_by(ended.clock.basis, now_s),
            )
            if is_prompt(now_s - piece.time_s) and believed:
                if then_s > ended.until_s + DELAY_S:
                    continue
                taken = taken & np.array([[sensor not in ended.caught_up] for sensor in piece.sensors])
            ours = replace(piece, values=np.where(taken, piece.values, np.float32("nan")))
            piece = replace(piece, values=np.where(taken, np.float32("nan"), piece.values))
            basis = ended.clock.basis.aside if trusts(ended.clock.origin) else ended.clock.basis
            self.file_under(self._no_clock() if contested else basis, ours, now_s if contested else then_s)
        return piece

    def file_under(self, basis: Basis, piece: Datagram, then_s: float) -> None:
        """Takes a piece that came at `then_s` by an earlier clock.

        A wrong stamp may fall in a window whose list lacks the sensor. Then another list takes it.
        """
        lists, name = [each.buffer for each in self._lists(basis)], piece.sensors[0]
        window = lists[0].window_of(piece)
        buffer = next((each for each in lists if window in each.windows), lists[0])
        if name not in buffer.rows and len(piece.sensors) == 1:
            buffer = next((each for each in reversed(lists) if name in each.rows), buffer)
        buffer.hear(piece, then_s, range(max(window, 0), window + 1))

    def flush(self, now_s: float) -> None:
        if self.present.error_s and time.monotonic() - self._saved_s >= SAVE_S / 2:
            self.save(self.present, now_s)
        while self._open:
            basis, lists = self._open.popitem()
            for each in lists:
                each.flush(self._time_by(basis, now_s) if basis.boot else now_s)

    def _lists(self, basis: Basis) -> list[OpenWindows]:
        if basis not in self._open:
            clock = Clock(basis)
            clock.error_s = math.inf  # so that it takes up nothing that a right clock filed
            self._open[basis] = self._lists_under(clock)
        return self._open[basis]

    def _no_clock(self) -> Basis:
        """A basis that is never trusted, for stamps that either of two unverified clocks may have made."""
        origin = NO_ORIGIN
        while self._spool.trusts(origin):
            origin -= 1
        return Basis("", origin)

    def _time_by(self, basis: Basis, now_s: float) -> float:
        return now_s + basis.origin_s - self.present.basis.origin_s
