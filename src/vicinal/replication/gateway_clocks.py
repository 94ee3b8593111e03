"""The gateways' clocks as one node hears them, each as an offset from this machine's monotonic clock."""

import math
from bisect import bisect_left, bisect_right
from typing import NamedTuple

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


class _Heard(NamedTuple):
    at_s: float
    offset_s: float
    steady: bool
    """`Batch.steady`"""


class GatewayClocks:
    def __init__(self) -> None:
        self._heard: dict[str, _Heard] = {}
        self._recent = dict.fromkeys((False, True), (-math.inf, Offsets()))

    def hear(self, gateway: str, offset_s: float, monotonic_s: float, steady: bool) -> None:
        if monotonic_s + offset_s >= EARLIEST_S:
            self._heard[gateway] = _Heard(monotonic_s, offset_s, steady)

    def stayed_steady(self, gateway: str, offset_s: float, monotonic_s: float, gained_s: int) -> bool:
        """For a gateway too old to say: whether it has not jumped since its last batch, and was steady then.

        If it seems to have, but has not gained on the nodes' last receipt, this machine was paused.
        """
        last = self._heard.get(gateway)
        if last is None or not last.steady:
            return False
        moved_s, lately = offset_s - last.offset_s, monotonic_s - last.at_s < GATEWAY_MEMORY_S
        return abs(moved_s) <= AGREEMENT_S or (
            lately and not gained_s and moved_s > GAINED_S_MIN + AGREEMENT_S
        )

    def recent(self, monotonic_s: float, only_steady: bool = False) -> Offsets:
        """Worked out at most once a second, unless there are few."""
        worked_out_s, offsets = self._recent[only_steady]
        if len(self._heard) < 32 or not (offsets or only_steady) or monotonic_s - worked_out_s > 1.0:
            since_s = monotonic_s - GATEWAY_MEMORY_S
            heard = (each for each in self._heard.values() if each.steady or not only_steady)
            offsets = Offsets(sorted(each.offset_s for each in heard if each.at_s > since_s))
            self._recent[only_steady] = monotonic_s, offsets
        return offsets
