"""Which replica to ask, and when. Decisions only: every time is an argument."""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from vicinal.core.reports.hedging import HEDGE_S_MAX, HEDGE_S_MIN, SLACK, TOLD_S_MAX, datagram_hedge_s
from vicinal.core.timing import Timing

HEDGE_S_QUICK_LINK_MAX = 0.4
RESEND_S_MIN, ACK_TIMEOUT_S, ACK_RANDOM_FACTOR = 0.1, 2.0, 1.5
"""The last two are RFC 7252's, for a path of which nothing is known."""
WAITS = 12
RETRY_S_MIN, RETRY_S_MAX = 0.1, 3.0
CROWDED_S_MAX = 7.0
HEARTBEAT_S = 25.0
STANDBY_S = 240.0
QUIET_BEFORE_S, QUIET_AFTER_S, QUIET_AFTER_S_MAX = 1.0, 1.5, 3.0
BUILDING_S = 1.0


@dataclass
class _Replica:
    down: bool = False
    """It failed, or was overtaken, and has not answered since. It is asked last."""
    hung: bool = False
    """A request ran out of time, and it has not answered since."""
    strikes: int = 0
    """Failures since it last stored a report. Each doubles the time until it is probed."""
    contact_s: float = -math.inf
    probes: int = 0
    """How many it has answered. The first may meet a crowd starting up, so two measure the link."""


@dataclass
class _Delay:
    """A smoothed round trip and its deviation, as in TCP (RFC 6298)."""

    mean_s: float = 0.0
    deviation_s: float = 0.0

    def add(self, sample_s: float) -> None:
        if not self.mean_s:
            self.mean_s, self.deviation_s = sample_s, sample_s / 4
        self.deviation_s += (abs(sample_s - self.mean_s) - self.deviation_s) / 4
        self.mean_s += (sample_s - self.mean_s) / 8

    @property
    def high_s(self) -> float:
        return self.mean_s + 4 * self.deviation_s


class Router:
    """Replicas are numbered in order of preference. Times are monotonic."""

    def __init__(self, replicas: int, patience_s: float = 0.0) -> None:
        self._replicas = [_Replica() for _ in range(replicas)]
        self._stored = _Delay()
        self._lately_s: deque[float] = deque(maxlen=3)
        """The last acknowledgements' round trips. The smoothed one outlasts a bad spell by a minute."""
        self._waits_s: deque[float] = deque(maxlen=WAITS)
        self._link_s = math.inf
        self._probed: set[int] = set()
        """The replicas that have been due a probe since any last came back."""
        self.patience_s = patience_s
        """From the last receipt. Its own past cannot tell a gateway where it will stand in the next queue."""
        self.told_hedge_s = 0.0
        """`Receipt.hedge_s`"""

    def order(self) -> list[int]:
        return sorted(range(len(self._replicas)), key=lambda i: self._replicas[i].down)

    def is_down(self, replica: int) -> bool:
        return self._replicas[replica].down

    def order_for_backlog(self) -> list[int]:
        """A backlog is not hedged, so it keeps clear of the replicas that would hold it up."""
        order = self.order()
        return [number for number in order if not self._replicas[number].hung] or order

    def ended(self, replica: int, took_s: float, answered: bool) -> None:
        """A quick failure shows no sign of life: the request may have joined a handshake near its end."""
        state = self._replicas[replica]
        state.hung = not answered and (state.hung or took_s >= RETRY_S_MAX)

    def hedge_s(self, crowded: bool = False) -> float:
        """How long to wait for one replica before also asking the next.

        Slow acknowledgements raise it, so that a busy centre is not sent everything twice. Only a slow
        link, or a centre that is slow every time, raises it far, so that a paused node stays cheap.
        Nodes that say that they are `crowded` get longer still.
        """
        link_s = self._link_s if self._link_s < math.inf else 0.0
        usual_s = min(self._stored.mean_s, min(self._lately_s, default=0.0))
        ceiling_s = min(max(HEDGE_S_QUICK_LINK_MAX, 5 * link_s, 3 * usual_s), HEDGE_S_MAX)
        own_s = min(max(HEDGE_S_MIN, self._stored.high_s, 1.5 * link_s), ceiling_s)
        return max(
            own_s,
            min(self.patience_s, HEDGE_S_MAX),
            min(2 * self.patience_s, CROWDED_S_MAX) if crowded else 0.0,
        )

    def datagram_hedge_s(self) -> float:
        """Nodes wait for what they have told. Only a path that they know to be slow gets longer."""
        lately_s = min(self._lately_s) if len(self._lately_s) == self._lately_s.maxlen else 0.0
        own_s = datagram_hedge_s(
            self.patience_s, max(lately_s, self._link_s if self._link_s < math.inf else 0.0)
        )
        return min(max(self.hedge_s(), min(self.patience_s, TOLD_S_MAX)), max(own_s, self.told_hedge_s))

    def busy_s(self) -> float:
        """For how long after a close a large site's node should be left to its live reports, or else zero."""
        return min(self.told_hedge_s, TOLD_S_MAX) if self.patience_s > HEDGE_S_MIN else 0.0

    def resend_gaps_s(self, chance: float, known: bool = True) -> Iterator[float]:
        """The pauses between a datagram's sendings. `chance` is uniform in [0, 1).

        On a `known` path, the first copy leaves when the node's queue should just have emptied. So few copies
        are needless, and a lost report is hardly later than the last of the others.
        """
        first_s = gap_s = ACK_TIMEOUT_S * (1 + (ACK_RANDOM_FACTOR - 1) * chance)
        if known and self._link_s < math.inf:
            link_s = min(RESEND_S_MIN + 1.5 * self._link_s, first_s)
            emptied_s = max(2 * self._usual_s(self.patience_s / 4), self.busy_s() / SLACK)
            first_s = max(link_s, self.patience_s / 10, emptied_s) * (1 + chance / 8)
            gap_s = max(first_s / 2, link_s) / 2
        yield first_s
        while True:
            yield (gap_s := 2 * gap_s)

    def _usual_s(self, guess_s: float) -> float:
        """The mean wait for a receipt. A gateway's first few say little, so it begins with a guess."""
        waits_s = [guess_s, *self._waits_s][-WAITS:]
        return sum(waits_s) / len(waits_s)

    def answered(self, replica: int, now_s: float, round_trip_s: float, stored: bool) -> None:
        state = self._replicas[replica]
        state.contact_s = now_s
        state.probes += not stored
        # Only a probe, which waits for no disk, can show that the link has become slower.
        self._link_s = min(round_trip_s, self._link_s * (1 if stored else 4))
        if stored:
            self._stored.add(min(round_trip_s, RETRY_S_MAX))
            self._lately_s.append(round_trip_s)
            self._waits_s.append(min(round_trip_s, RETRY_S_MAX))
        if round_trip_s < RETRY_S_MAX:
            if state.down:
                self._probed.clear()
            state.down = False
            state.strikes = 0 if stored else state.strikes

    def failed(self, replica: int, now_s: float) -> None:
        state = self._replicas[replica]
        state.strikes += not state.down
        state.down, state.contact_s = True, now_s

    def to_probe(self, now_s: float) -> list[int]:
        """The connections to warm: the one in use, its standby, and better ones that failed."""
        first, *others = self.order()
        standby = others[0] if others else first
        due, needs_another = [], self._replicas[standby].down and standby in self._probed
        for number, state in enumerate(self._replicas):
            if state.down:
                wanted, gap_s = number <= standby or needs_another, 2.0 ** min(state.strikes, 7)
            elif number == first:
                wanted, gap_s = True, HEARTBEAT_S if state.probes >= 2 else 0
            else:
                wanted, gap_s = number == standby, STANDBY_S
            if wanted and now_s - state.contact_s >= gap_s:
                due.append(number)
        self._probed.update(due)
        return due


def retry_s(failures: int, chance: float) -> float:
    """The pause after this many failures in a row. `chance` is uniform in [0, 1)."""
    return float(min(RETRY_S_MIN * 2 ** min(failures, 10), RETRY_S_MAX) * (0.5 + chance / 2))


def until_quiet_s(
    now_s: float, timing: Timing, chance: float, patience_s: float = 0.0, told_s: float = 0.0
) -> float:
    """How long background traffic must wait to stay clear of a window's close.

    Nodes that ask for more `patience_s` need longer to publish. So do those whose `Router.busy_s` is long.
    """
    scale = min(1.0, timing.window_s / 10)
    phase_s = (now_s + QUIET_BEFORE_S * scale) % timing.window_s
    after_s = max(min(max(QUIET_AFTER_S, patience_s), QUIET_AFTER_S_MAX), told_s + BUILDING_S)
    busy_s = (QUIET_BEFORE_S + after_s) * scale
    return busy_s - phase_s + chance * scale if phase_s < busy_s else 0.0
