"""Withholds the readings that an earlier, unverified clock may have stamped."""

import contextlib
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from vicinal.gateway.clock import DELAY_S, EARLY_S, Basis, Clock, is_prompt
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.windowing.open_windows import OpenWindows

CLOCKS = "clocks.json"
CLOCKS_MAX = 64
NO_ORIGIN = -(10**12)
"""Origins from here down are of no clock, so only the operator can release them."""


@dataclass(slots=True)
class _Ended:
    clock: Clock
    until_s: float
    """The latest time that it can have shown."""
    caught_up: set[str] = field(default_factory=set)
    """The sensors that had no reading on its way when it was set."""

    def showed(self, first_s: float, last_s: float) -> bool:
        return self.clock.basis.since_s - EARLY_S <= last_s and first_s <= self.until_s + EARLY_S


class Quarantine:
    """Remembers the times that this boot's unverified clocks showed.

    A sensor that shared such a clock can hand over its readings at any later time. They are filed under
    it still, so they are sent only if `recovery` can place them or the operator releases them.
    """

    def __init__(self, spool: Spool, lists_under: Callable[[Clock], list[OpenWindows]], now_s: float) -> None:
        self._spool, self._lists_under, self._path = spool, lists_under, spool.data_dir / CLOCKS
        self._open: dict[Basis, list[OpenWindows]] = {}
        self._ended: list[_Ended] = []
        present = Clock()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            for basis, until_s in msgspec.json.decode(
                self._path.read_bytes(), type=list[tuple[Basis, float | None]]
            ):
                if basis.boot == present.basis.boot:
                    self._end(Clock(basis), until_s or now_s + basis.origin_s - present.basis.origin_s)
        self.present = self._begin(present, now_s - time.monotonic())

    def follow_jump(self, lists: list[OpenWindows], now_s: float, jump_s: float) -> Clock:
        """Ends the present clock, whose windows are `lists`, and returns the next."""
        until_s, unseen_s = now_s - jump_s, self.present.unseen_s()
        self._end(self.present, until_s).caught_up.update(
            each.buffer.names[row]
            for each in lists
            for row in each.buffer.arrivals.caught_up(until_s).nonzero()[0]
        )
        self.present = self._begin(Clock(), now_s - unseen_s)
        return self.present

    def _end(self, clock: Clock, until_s: float) -> _Ended:
        self._ended = [*self._ended[1 - CLOCKS_MAX :], _Ended(clock, until_s)]
        return self._ended[-1]

    def _begin(self, clock: Clock, since_s: float) -> Clock:
        """A clock that has been in use before keeps its first start. The file outlives only the process."""
        same = [each for each in self._ended if abs(each.clock.origin - clock.origin) <= 1]
        clock.basis = clock.basis._replace(
            since_s=min((e.clock.basis.since_s for e in same), default=since_s)
        )
        self._ended = [e for e in self._ended if e not in same and not self._spool.trusts(e.clock.origin)]
        spans = [*((each.clock.basis, each.until_s) for each in self._ended), (clock.basis, None)]
        with contextlib.suppress(OSError):  # a full disk is reported by the spool
            self._path.write_bytes(msgspec.json.encode(spans))
        return clock

    def screen(self, piece: Datagram, now_s: float) -> Datagram:
        """Takes the readings that an ended clock may have stamped, and returns the rest."""
        trusts, present = self._spool.trusts, self.present
        takers = [
            e for e in self._ended if e.showed(piece.time_s, piece.last_s) and not trusts(e.clock.origin)
        ]
        if not takers:
            return piece
        by_present = present.basis.since_s - EARLY_S <= piece.last_s and piece.time_s <= now_s + EARLY_S
        contested = len(takers) > 1 or (by_present and not trusts(present.origin))
        stamps_s = (piece.time_s + piece.step_s * np.arange(piece.values.shape[1])).tolist()
        for ended in takers:
            taken, then_s = (
                np.array([ended.showed(s, s) for s in stamps_s]),
                self._time_by(ended.clock.basis, now_s),
            )
            if is_prompt(now_s - piece.time_s) and trusts(present.origin):
                if then_s > ended.until_s + DELAY_S:
                    continue
                taken = taken & np.array([[sensor not in ended.caught_up] for sensor in piece.sensors])
            ours = replace(piece, values=np.where(taken, piece.values, np.float32("nan")))
            piece = replace(piece, values=np.where(taken, np.float32("nan"), piece.values))
            self.file_under(
                self._no_clock() if contested else ended.clock.basis, ours, now_s if contested else then_s
            )
        return piece

    def file_under(self, basis: Basis, piece: Datagram, then_s: float) -> None:
        """Takes a piece that came at `then_s` by an earlier clock."""
        for each in self._lists(basis):
            each.buffer.hear(piece, then_s, each.buffer.windows)

    def flush(self, now_s: float) -> None:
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
