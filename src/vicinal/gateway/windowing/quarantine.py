"""Withholds the readings that an earlier, unproved clock may have stamped, and those that have no time."""

import math
import time
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools
from vicinal.gateway import clock_sets
from vicinal.gateway.clock import DELAY_S, EARLY_S, PROMPT_S, TOLERANCE_S, Clock, TimeBase, is_prompt
from vicinal.gateway.clock_history import ClockHistory, Ended
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.open_windows import OpenWindows

CONTESTED, UNDATED = -(10**12), -2 * 10**12
"""Origins from each of these down are of no clock, so only the operator can release them."""
LONG_AGO_S = 3600.0
"""A stamp that is hardly late is not of a clock that ended this long ago, though that one ran ahead to it."""
STALL_S = 10.0
"""A gateway that does not read its clock for this long has stalled. It has as long to empty its queues."""


def _is_unset(one: TimeBase, other: TimeBase) -> bool:
    """Whether the clock was not set between them, so that no two of them showed one time."""
    return one.boot == other.boot and abs(one.origin_s - other.origin_s) < 1


def _only(piece: Datagram, chosen: Bools) -> Datagram:
    return replace(piece, values=np.where(chosen, piece.values, np.float32("nan")))


class Quarantine:
    """A sensor that shared an unproved clock can hand over its readings at any later time.

    They are filed under it still, so they are sent only if `recovery` can place them, or on an order.
    """

    def __init__(
        self, spool: Spool, history: ClockHistory, lists_under: Callable[[Clock], list[OpenWindows]]
    ) -> None:
        self._spool, self._history, self._lists_under = spool, history, lists_under
        self._open: dict[TimeBase, list[OpenWindows]] = {}
        self._stall_s = -math.inf, -math.inf
        """The last stall, by the monotonic clock. The wall clock may have been set and set back in it."""
        self._sets, self._was_set = clock_sets.count(), False
        """`clock_sets.count` at the last look, and whether the kernel says that this did happen."""
        self._set_s = -math.inf, -math.inf
        """The last two looks, with no stall between, that found the clock where it was after it was set."""
        self.filings = 0

    def watch(self, clock: Clock) -> None:
        """Call it before each `look` at the clock."""
        before, self._sets = self._sets, clock_sets.count()
        was_set = self._sets > before and _is_unset(clock.basis, Clock().basis)
        if (unseen_s := clock.unseen_s()) > STALL_S:
            self._stall_s, self._was_set = (time.monotonic() - unseen_s, time.monotonic()), was_set
        elif was_set:
            self._set_s = time.monotonic() - unseen_s, time.monotonic()

    def screen(self, piece: Datagram, now_s: float, among: tuple[int, ...] | None = None) -> list[Datagram]:
        """Takes the readings that an ended clock may have stamped, and returns the rest.

        For a message from the log, `among` are the unproved clocks that had ended when it came.
        """
        trusts, present = self._spool.trusts, self._history.present
        if piece.stamper in (Stamper.GATEWAY, Stamper.EITHER) and (
            self._is_of_unseen_clock(piece, now_s) or self._is_of_brief_clock(piece, now_s)
        ):
            self.file_under(self._no_clock(CONTESTED), piece, now_s)
            return []
        if piece.stamper is Stamper.SENSOR or not self._history.ended:
            return [piece]
        if piece.stamper is Stamper.ARRIVAL and present.basis.since_s <= now_s <= time.time() + EARLY_S:
            return [piece]
        first_s, last_s, believed = piece.time_s, piece.last_s, trusts(present.origin)
        if not (earlier := [each for each in self._history.ended if each.showed(first_s, last_s)]):
            return [piece]
        doubted = [
            each for each in earlier if not trusts(each.name) and (among is None or each.name in among)
        ]
        takers = [each for each in doubted if self._may_be_late(each, piece, now_s)]
        shown = present.basis.since_s - EARLY_S <= last_s and first_s <= now_s + EARLY_S
        rivals = [each.basis for each in takers] + ([present.basis] if shown and not believed else [])
        contested = not all(_is_unset(rivals[0], each) for each in rivals) or (
            shown
            and any(
                abs(each.ahead_of(present.basis) or 0) > TOLERANCE_S
                for each in rivals
                if not _is_unset(each, present.basis)
            )
        )
        contested |= shown and any(
            each.ran_into(present.basis) and not _is_unset(each.basis, present.basis) for each in takers
        )
        parts = self._told_apart(piece, [each for each in earlier if trusts(each.name)], now_s)
        for ended in takers:
            stamps_s = (first_s + piece.step_s * np.arange(piece.values.shape[1])).tolist()
            taken = np.array([ended.showed(s, s) for s in stamps_s])
            if is_prompt(now_s - first_s):
                taken = taken & np.array([[sensor not in ended.caught_up] for sensor in piece.sensors])
            basis = self._no_clock(CONTESTED) if contested else ended.basis
            then_s = now_s if contested else self._time_by(basis, now_s)
            for part in parts:
                ours = _only(part, taken)
                if shown and not _is_unset(ended.basis, present.basis):
                    ours.stamper = Stamper.EITHER  # The present clock may have made it, and that is right.
                self.file_under(basis, ours, then_s)
            parts = [_only(part, ~taken) for part in parts]
        return [part for part in parts if not np.isnan(part.values).all()]

    def _is_of_unseen_clock(self, piece: Datagram, now_s: float) -> bool:
        """Whether it waited during a stall, in which the clock was set, or no known one showed its stamp."""
        (from_s, until_s), present = self._stall_s, self._history.present.basis
        if not -EARLY_S <= (came_s := now_s - present.origin_s) - until_s <= STALL_S:
            return False
        if self._was_set or piece.stamper is not Stamper.GATEWAY:
            return self._was_set and not until_s <= piece.time_s - present.origin_s <= came_s + EARLY_S
        ended = (each for each in self._history.ended if each.basis.boot == present.boot)
        seen = [present, *(each.basis for each in ended if each.until_s - each.basis.origin_s >= from_s)]
        stamp_s = piece.span_s[1] if piece.span_s else piece.last_s
        return not any(from_s - TOLERANCE_S <= stamp_s - each.origin_s <= came_s + EARLY_S for each in seen)

    def _is_of_brief_clock(self, piece: Datagram, now_s: float) -> bool:
        """Whether the clock has just been set, perhaps away and back, and was not seen to show its stamp."""
        (from_s, until_s), origin_s = self._set_s, self._history.present.basis.origin_s
        if not -EARLY_S <= now_s - origin_s - until_s <= STALL_S:
            return False
        stamp_s = piece.span_s[1] if piece.span_s else piece.last_s
        return not from_s + origin_s - TOLERANCE_S - piece.delay_s <= stamp_s <= now_s + EARLY_S

    def _told_apart(self, piece: Datagram, proved: list[Ended], now_s: float) -> list[Datagram]:
        """A stamp that a proved clock may have made can be right as it stands, just as a sensor's own is.

        It cannot have if it is on time, from a sensor that had nothing on its way when that clock ended.
        """
        if not proved or piece.stamper & Stamper.SENSOR:
            return [piece]
        boot, prompt = self._history.present.basis.boot, is_prompt(now_s - piece.time_s)
        of_this_boot = [each.caught_up for each in proved if each.basis.boot == boot]
        sure = np.array([[prompt and all(name in each for each in of_this_boot)] for name in piece.sensors])
        either = replace(piece, stamper=Stamper.EITHER)
        if sure.all() or not sure.any():
            return [piece if sure.all() else either]
        return [_only(piece, sure), _only(either, ~sure)]

    def _may_be_late(self, ended: Ended, piece: Datagram, now_s: float) -> bool:
        """Whether it may be that clock's, though it is only now handed over."""
        basis, present = ended.basis, self._history.present
        lag_s, same_boot = now_s - piece.time_s, basis.boot == present.basis.boot
        ago_s = self._time_by(basis, now_s) - ended.until_s if same_boot else time.monotonic()
        if ago_s > LONG_AGO_S and PROMPT_S[0] <= lag_s <= DELAY_S:
            return False
        if not same_boot:  # Every boot may show the same saved time.
            return not is_prompt(lag_s) or ago_s < DELAY_S
        if _is_unset(basis, present.basis):
            return piece.time_s < present.basis.since_s
        return not (is_prompt(lag_s) and ago_s > DELAY_S and self._spool.trusts(present.origin))

    def file_undated(self, piece: Datagram, now_s: float) -> None:
        self.file_under(self._no_clock(UNDATED), piece, now_s)

    def file_under(self, basis: TimeBase, piece: Datagram, then_s: float) -> None:
        """Takes a piece that came at `then_s` by an earlier clock.

        A wrong stamp may fall in a window whose list lacks the sensor. Then another list takes it.
        """
        lists, name = [each.buffer for each in self._lists(basis)], piece.sensors[0]
        window = lists[0].window_of(piece)
        buffer = next((each for each in lists if window in each.windows), lists[0])
        if name not in buffer.rows and len(piece.sensors) == 1:
            buffer = next((each for each in reversed(lists) if name in each.rows), buffer)
        buffer.hear(piece, then_s, range(max(window, 0), window + 1))
        self.filings += 1

    def flush(self, now_s: float) -> None:
        while self._open:
            basis, lists = self._open.popitem()
            for each in lists:
                each.flush(self._time_by(basis, now_s) if basis.boot else now_s)

    def lists_under(self, basis: TimeBase, origin: int) -> list[OpenWindows]:
        """Windows that file withheld reports."""
        clock = Clock(basis)
        clock.origin, clock.error_s = origin, math.inf  # so that it takes up nothing that a right clock filed
        return self._lists_under(clock)

    def _lists(self, basis: TimeBase) -> list[OpenWindows]:
        if basis not in self._open:
            self._open[basis] = self.lists_under(basis, basis.name)
        return self._open[basis]

    def _no_clock(self, origin: int) -> TimeBase:
        """A basis that is not trusted, even after the operator has released the last of its kind."""
        while self._spool.trusts(origin):
            origin -= 1
        return TimeBase("", origin)

    def _time_by(self, basis: TimeBase, now_s: float) -> float:
        """What that clock would show now. One of another boot showed no later time than its last."""
        present = self._history.present.basis
        if basis.boot == present.boot:
            return now_s + basis.origin_s - present.origin_s
        ended = self._history.named(basis.name)
        return max(now_s, ended.until_s + EARLY_S) if ended else now_s
