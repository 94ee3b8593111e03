"""The gateways' clocks as one node hears them, each as an offset from this machine's monotonic clock."""

import math
from bisect import bisect_left, bisect_right

from vicinal.replication.timeline import STEP_S

AGREEMENT_S = 2.0
"""Two clocks this close agree."""
GATEWAY_MEMORY_S = 30.0
GATEWAY_SHARE_MIN = 0.3
"""Of the gateways with a possible time, this share must agree with a time to witness it."""
POLL_S_MAX = 2048.0
"""NTP's clients all take a step of their source within two of their longest intervals."""
EARLIEST_S = 1_577_836_800
"""2020. A clock that says less has not been set."""


class Offsets(list[float]):
    """Sorted."""

    @property
    def median_s(self) -> float | None:
        return self[(len(self) - 1) // 2] if self else None

    def agreeing(self, offset_s: float) -> int:
        return bisect_right(self, offset_s + AGREEMENT_S) - bisect_left(self, offset_s - AGREEMENT_S)

    def bear_out(self, offset_s: float) -> bool:
        return self.agreeing(offset_s) >= max(GATEWAY_SHARE_MIN * len(self), 1)

    def at_least(self, offset_s: float) -> "Offsets":
        return Offsets(self[bisect_left(self, offset_s) :])

    def have_a_time(self) -> bool:
        """Whether most of them agree on one, and so are not each wrong in its own way."""
        return self.median_s is not None and 2 * self.agreeing(self.median_s) > len(self)


class GatewayClocks:
    def __init__(self) -> None:
        self._heard: dict[str, tuple[float, float, int]] = {}
        self._jumps: dict[str, tuple[float, float]] = {}
        """When each was last heard to have jumped ahead, and to what offset."""
        self._recent = -math.inf, Offsets()

    def hear(self, gateway: str, sent_s: float, monotonic_s: float, gained_s: int = 0) -> None:
        if sent_s >= EARLIEST_S:
            if gateway in self._heard and sent_s - monotonic_s > self._heard[gateway][1] + STEP_S:
                self._jumps[gateway] = monotonic_s, sent_s - monotonic_s
            self._heard[gateway] = (monotonic_s, sent_s - monotonic_s, gained_s)

    def since(self, monotonic_s: float) -> Offsets:
        return Offsets(sorted(offset_s for at_s, offset_s, _ in self._heard.values() if at_s > monotonic_s))

    def gained_s(self, offset_s: float) -> float:
        """The median `Batch.gained_s` of those that have this time."""
        heard = self._heard.values()
        return (
            Offsets(sorted(by_s for _, at_s, by_s in heard if abs(at_s - offset_s) <= AGREEMENT_S)).median_s
            or 0
        )

    def jumped_s(self, offset_s: float, monotonic_s: float) -> float:
        """How long ago the first of them jumped to this time, or zero if none has lately."""
        ages_s = (
            monotonic_s - at_s for at_s, to_s in self._jumps.values() if abs(to_s - offset_s) <= AGREEMENT_S
        )
        return max((age_s for age_s in ages_s if age_s < POLL_S_MAX), default=0.0)

    def recent(self, monotonic_s: float) -> Offsets:
        """Worked out at most once a second, unless there are few."""
        worked_out_s, offsets = self._recent
        if len(self._heard) < 32 or not offsets or monotonic_s - worked_out_s > 1.0:
            self._recent = monotonic_s, self.since(monotonic_s - GATEWAY_MEMORY_S)
        return self._recent[1]
