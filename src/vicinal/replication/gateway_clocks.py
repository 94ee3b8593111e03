"""The gateways' clocks as one node hears them, each as an offset from this machine's monotonic clock."""

import math
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Mapping

import numpy as np

from vicinal.core.arrays import Bools

AGREEMENT_S = 2.0
"""Two clocks this close agree."""
GATEWAY_MEMORY_S = 30.0
GATEWAY_SHARE_MIN = 0.3
"""Of the gateways with a possible time, this share must agree with a time to witness it."""
GAINED_S_MIN = 15.0
"""Gateways of release 0.3 tell of no shorter jump."""
EARLIEST_S = 1_577_836_800
"""2020. A clock that says less has not been set."""


class Offsets(list[float]):
    """Sorted."""

    @property
    def median_s(self) -> float | None:
        return self[(len(self) - 1) // 2] if self else None

    def agreeing(self, offset_s: float) -> int:
        return bisect_right(self, offset_s + AGREEMENT_S) - bisect_left(self, offset_s - AGREEMENT_S)

    def bear_out(self, offset_s: float, out_of: int = 0) -> bool:
        return self.agreeing(offset_s) >= max(GATEWAY_SHARE_MIN * max(len(self), out_of), 1)

    def at_least(self, offset_s: float) -> "Offsets":
        return Offsets(self[bisect_left(self, offset_s) :])

    def have_a_time(self) -> bool:
        """Whether most of them agree on one, and so are not each wrong in its own way."""
        return self.median_s is not None and 2 * self.agreeing(self.median_s) > len(self)


class GatewayClocks:
    def __init__(self) -> None:
        self._places: dict[str, int] = {}
        """Each gateway's place in the columns, which are sorted every second, and so are arrays."""
        self._heard_s, self._offsets_s, self._steady = array("d"), array("d"), array("b")
        """The last is `Batch.steady`."""
        self._leaps_s: dict[int, float] = {}
        """By place: how far a gateway has seen its proved clock be set forward."""
        self._recent = dict.fromkeys((False, True), (-math.inf, Offsets()))

    def hear(
        self, gateway: str, offset_s: float, monotonic_s: float, steady: bool, jumped_s: float = 0.0
    ) -> None:
        if monotonic_s + offset_s >= EARLIEST_S:
            if (at := self._places.setdefault(gateway, len(self._places))) == len(self._heard_s):
                for column in self._heard_s, self._offsets_s, self._steady:
                    column.append(0)
            self._heard_s[at], self._offsets_s[at], self._steady[at] = monotonic_s, offset_s, steady
            if jumped_s > 0:
                self._leaps_s[at] = jumped_s
            elif self._leaps_s:
                self._leaps_s.pop(at, None)

    def hear_steady(self, sent_s: Mapping[str, float], monotonic_s: float) -> None:
        """As `hear`, for many clocks that are steady and have not jumped."""
        places = list(map(self._places.get, sent_s))
        if self._leaps_s or None in places or min(sent_s.values(), default=0.0) < EARLIEST_S:
            for gateway, at_s in sent_s.items():
                self.hear(gateway, at_s - monotonic_s, monotonic_s, True)
            return
        at = np.array(places)
        np.frombuffer(self._heard_s)[at], np.frombuffer(self._steady, np.int8)[at] = monotonic_s, True
        np.frombuffer(self._offsets_s)[at] = np.fromiter(sent_s.values(), float, len(at)) - monotonic_s

    def before_leaps(self, monotonic_s: float) -> Offsets:
        """As `recent`, with each clock that has leapt ahead put back."""
        if not self._leaps_s:
            return self.recent(monotonic_s)
        offsets_s = np.array(self._offsets_s)
        offsets_s[list(self._leaps_s)] -= list(self._leaps_s.values())
        return Offsets(np.sort(offsets_s[self._heard_lately(monotonic_s)]).tolist())

    def _heard_lately(self, monotonic_s: float) -> Bools:
        return np.array(self._heard_s) > monotonic_s - GATEWAY_MEMORY_S

    def stayed_steady(self, gateway: str, offset_s: float, monotonic_s: float, gained_s: int) -> bool:
        """For a gateway too old to say: whether it has not jumped since its last batch, and was steady then.

        If it seems to have, but has not gained on the nodes' last receipt, this machine was paused.
        """
        at = self._places.get(gateway)
        if at is None or not self._steady[at]:
            return False
        moved_s, lately = offset_s - self._offsets_s[at], monotonic_s - self._heard_s[at] < GATEWAY_MEMORY_S
        return abs(moved_s) <= AGREEMENT_S or (
            lately and not gained_s and moved_s > GAINED_S_MIN + AGREEMENT_S
        )

    def recent(self, monotonic_s: float, only_steady: bool = False) -> Offsets:
        """Worked out at most once a second, unless there are few."""
        worked_out_s, offsets = self._recent[only_steady]
        if len(self._places) < 32 or not (offsets or only_steady) or monotonic_s - worked_out_s > 1.0:
            chosen = self._heard_lately(monotonic_s)
            if only_steady:
                chosen &= np.array(self._steady, bool)
            offsets = Offsets(np.sort(np.array(self._offsets_s)[chosen]).tolist())
            self._recent[only_steady] = monotonic_s, offsets
        return offsets
