"""The time that the nodes agree on, so that one wrong clock changes nothing.

Every clock is kept as an offset from this machine's monotonic clock. Monotonic time is always passed in.
"""

from collections.abc import Callable
from statistics import median_low

AGREEMENT_S = 2.0
"""Two clocks this close vouch for each other."""
OWN_CLOCK_S = 0.05
"""Within this of the median, our own clock is used: it has no network jitter."""
PEER_MEMORY_S = 3.0
GATEWAY_MEMORY_S = 30.0


class AgreedClock:
    """The median of the nodes' clocks, with the gateways' median to break a tie between two.

    It runs on from the last agreement while no two voices agree, and when the nodes leap together but the
    gateways do not. Nodes tend to share a source of time, and a window of the future cannot be unpublished.
    """

    def __init__(self, wall_s: Callable[[], float], alone: Callable[[], bool] = lambda: False) -> None:
        """While the node is `alone`, its own clock is the time."""
        self.wall_s = wall_s
        self._alone = alone
        self._offset_s: float | None = None
        self._kept_offset_s: float | None = None
        self._peers: dict[str, tuple[float, float]] = {}
        self._gateways: dict[str, tuple[float, float]] = {}
        self._gateway_median: tuple[float, float | None] = (float("-inf"), None)

    def now_s(self, monotonic_s: float) -> float | None:
        """None until this machine has heard a clock that can vouch for the time."""
        if self._alone():
            return self.wall_s()
        return None if self._offset_s is None else monotonic_s + self._offset_s

    def kept_s(self, monotonic_s: float) -> float | None:
        """The latest time that two nodes' own clocks have agreed on, run on. No clock can set it back."""
        return None if self._kept_offset_s is None else monotonic_s + self._kept_offset_s

    def hear_peer(self, peer: str, wall_s: float, asked_s: float, monotonic_s: float) -> None:
        if monotonic_s - asked_s > AGREEMENT_S:
            return
        self._peers[peer] = (monotonic_s, wall_s - (asked_s + monotonic_s) / 2)
        own = self.wall_s() - monotonic_s
        voices = [own, *(at for heard, at in self._peers.values() if monotonic_s - heard < PEER_MEMORY_S)]
        tied = len(voices) == 2 and abs(voices[0] - voices[1]) > AGREEMENT_S
        if tied:
            umpire = self.gateways_offset_s(monotonic_s) if self._offset_s is None else self._offset_s
            if umpire is None:
                return
            nearest = min(voices, key=lambda voice: abs(voice - umpire))
            voices = [nearest] * 2 if abs(nearest - umpire) <= AGREEMENT_S else []
        middle = median_low(voices) if voices else 0.0
        agreed = 2 * sum(abs(voice - middle) <= AGREEMENT_S for voice in voices) > len(voices)
        if agreed and not self._gateways_deny(middle, monotonic_s):
            self._offset_s = own if abs(own - middle) <= OWN_CLOCK_S else middle
            if not tied and (self._kept_offset_s is None or middle > self._kept_offset_s):
                self._kept_offset_s = middle

    def _gateways_deny(self, offset_s: float, monotonic_s: float) -> bool:
        if self._offset_s is None or abs(offset_s - self._offset_s) <= AGREEMENT_S:
            return False
        theirs = self.gateways_offset_s(monotonic_s)
        return theirs is not None and abs(theirs - self._offset_s) <= AGREEMENT_S < abs(theirs - offset_s)

    def hear_gateway(self, gateway: str, sent_s: float, monotonic_s: float) -> None:
        self._gateways[gateway] = (monotonic_s, sent_s - monotonic_s)

    def gateways_offset_s(self, monotonic_s: float) -> float | None:
        """The median over the gateways heard lately. Worked out at most once a second."""
        worked_out_s, offset_s = self._gateway_median
        if offset_s is None or monotonic_s - worked_out_s > 1.0:
            recent = [at for heard, at in self._gateways.values() if monotonic_s - heard < GATEWAY_MEMORY_S]
            offset_s = median_low(recent) if recent else None
            self._gateway_median = (monotonic_s, offset_s)
        return offset_s
