"""Whether a request goes as a datagram or over HTTPS, and which paths are kept ready.

A report whose datagram gets no answer goes to the second replica over HTTPS, which serves both when the first
is down and when UDP is blocked. That standby connection must be open beforehand, as a large site's nodes
cannot shake hands with all their gateways within one window. No report waits for it, though. So there, it and
every other call that can wait is left to chance, and none feeds an overload.
"""

import math
import time
from collections.abc import Callable
from enum import Enum, auto
from itertools import accumulate

from vicinal.core.reports.hedging import HEDGE_S_MIN
from vicinal.gateway.uplink.http import Link
from vicinal.gateway.uplink.replica_selection import STANDBY_S, Router
from vicinal.gateway.uplink.send_budget import Need, SendBudget

RETURN_PATIENCES, CONTEXT_PATIENCES, SECRET_PATIENCES, STANDBY_PATIENCES = 3, 6, 24, 180
"""Mean waits, in multiples of `Receipt.patience_s`. Three nodes get 3,300, 1,700, 400 or 55 a second."""
ASKED_EVERY_S = 5.0
FIRST_RESORT_S, RESORT_SILENCES = 0.1, 6
"""The first, divided by `Receipt.patience_s`, is the chance of dialling after a silent race. Each so many
silent races add as much again."""
SILENCES_A_REPLICA = 3
REPORTS_BYTES_MAX, BACKLOG_BY_DATAGRAM = 760, 100
"""What fits in a datagram beside a batch's other fields, and how many late reports are worth no handshake."""
LONG_MEMORY_S = 900.0


class Via(Enum):
    BEST = auto()
    """A datagram where those get through and the batch fits, and otherwise HTTPS."""
    HTTPS = auto()
    DATAGRAM = auto()
    """To find out whether those get through."""


class TransportChoice:
    def __init__(self, link: Link, router: Router, chance: Callable[[], float]) -> None:
        self._link, self._datagrams, self._router, self._chance = link, link.datagrams, router, chance
        self.too_long_s = -math.inf
        """When a live batch or its receipt was last too long for datagrams."""
        self.silences = 0
        """The races in a row in which no datagram had an answer."""
        self.budget = SendBudget(lambda: router.patience_s)

    def is_cheap(self, replica: int) -> bool:
        """Whether HTTPS needs no handshake, or the nodes have so few gateways that all may make one."""
        return self.is_small() or self._link.is_open(replica)

    def takes_datagram(self, replica: int) -> bool:
        """A path that is only in doubt is better than a costly handshake."""
        datagrams = self._datagrams
        return datagrams.is_open(replica) or (datagrams.may_work(replica) and not self.is_cheap(replica))

    def order(self) -> list[int]:
        """A replica that needs a costly handshake goes after one that takes datagrams."""
        router, order = self._router, self._router.order()
        if router.is_down(order[0]) and not self.is_cheap(order[0]):  # The budget may allow only one try.
            turn = self.silences // SILENCES_A_REPLICA % len(order)
            order = order[turn:] + order[:turn]
        if self.takes_datagram(order[0]) or self.is_cheap(order[0]):
            return order
        return sorted(order, key=lambda each: router.is_down(each) or not self.takes_datagram(each))

    def prefers_another(self, replica: int) -> bool:
        """Whether this replica would need a costly handshake, which the first one would not."""
        first = self.order()[0]
        return first != replica and not self.is_cheap(replica) and self.takes_datagram(first)

    def for_hedge(self, replica: int, unanswered: list[int], by_https: list[int]) -> list[tuple[int, Via]]:
        """If this replica has no connection, one that is open to another is tried beside its datagram."""
        silent = any(map(self._datagrams.is_waiting, unanswered))
        if self.is_cheap(replica):
            return [(replica, Via.HTTPS if silent or not self._datagrams.is_open(replica) else Via.BEST)]
        connected = list(filter(self._link.is_open, self.order())) if silent and not by_https else []
        return [(replica, Via.BEST), *((each, Via.HTTPS) for each in connected[:1])]

    def last_resort(self, order: list[int], by_https: list[int], began_s: float) -> int | None:
        """The replica to try over HTTPS at the end of a race, unless the first one's datagram got through.

        All gateways meet silence at once if the nodes have stalled, so only a few dial.
        """
        datagrams = self._datagrams
        if datagrams.answered_s(order[0]) > began_s and not datagrams.is_waiting(order[0]):
            return None
        replica = max([each for each in order if each not in by_https] or order, key=self._link.is_open)
        if self.is_cheap(replica):
            return replica
        self.silences, allowed_s = self.silences + 1, FIRST_RESORT_S * (1 + self.silences / RESORT_SILENCES)
        return replica if self._chance() * self._router.patience_s < allowed_s else None

    def backlog_count(self, replica: int, sizes: list[int], backlog: int) -> int:
        """How many of these late reports to send together. All gateways have some after an overload."""
        if self.is_cheap(replica) or not self.takes_datagram(replica):
            return len(sizes)
        if backlog > BACKLOG_BY_DATAGRAM and not self._link.sparing and self._may_call(STANDBY_PATIENCES):
            return len(sizes)
        return max(sum(size <= REPORTS_BYTES_MAX for size in accumulate(sizes)), 1)

    def to_probe(self) -> list[tuple[int, Via]]:
        """Crowded nodes are called only by gateways that would leave them for a better replica."""
        link, datagrams = self._link, self._datagrams
        due = self._router.to_probe(time.monotonic())
        by_datagram = filter(
            self._may_probe, sorted({*filter(datagrams.is_open, due), *datagrams.to_probe()})
        )
        if link.sparing:
            return [(each, Via.DATAGRAM) for each in by_datagram if each < self._router.order()[0]]
        if any(map(self.takes_datagram, range(link.replicas))):
            due = self._beside_datagrams(due)
        by_https = (each for each in dict.fromkeys(due) if link.may_probe(each, self._router.patience_s))
        return [(each, Via.HTTPS) for each in by_https] + [(each, Via.DATAGRAM) for each in by_datagram]

    def _may_probe(self, replica: int) -> bool:
        """A heartbeat is not left to chance, and a better replica is tried sooner than a standby."""
        first = self._router.order()[0]
        heartbeat = replica == first and self._datagrams.is_open(replica)
        if self.budget.wait_s(Need.RETRY if replica == first or self._link.is_open(first) else Need.PROBE):
            return False
        is_new = self._datagrams.answered_s(replica) == -math.inf  # A failover to it would need a challenge.
        standby = CONTEXT_PATIENCES if is_new else SECRET_PATIENCES
        return heartbeat or self._may_call(RETURN_PATIENCES if replica <= first else standby)

    def _beside_datagrams(self, due: list[int]) -> list[int]:
        """The replicas to probe over HTTPS: for a secret, as datagrams do not reach them, or as a standby."""
        link, router, datagrams, now_s = self._link, self._router, self._datagrams, time.monotonic()
        up = [each for each in router.order() if not router.is_down(each)]
        both = self.is_small() or now_s - self.too_long_s < LONG_MEMORY_S
        unkeyed = list(filter(datagrams.wants_secret, up))[:1]
        spare = [each for each in due if not datagrams.is_open(each)] + [
            each
            for each in (up[:2] if both else up[1:2] or up[: link.replicas == 1])
            if not link.is_open(each) or now_s - datagrams.https_s(each) >= STANDBY_S
        ]
        # Nodes that are silent or slow have no time for a spare connection.
        spare = list(filter(link.is_open, spare)) if self.budget.wait_s(Need.PROBE) else spare
        # With no second path, a failover would need a handshake.
        urgent = sum(map(datagrams.may_work, range(link.replicas))) < 2
        return [
            *(unkeyed if urgent or self._may_call(SECRET_PATIENCES) else filter(link.is_open, unkeyed)),
            *(spare if self._may_call(STANDBY_PATIENCES) else filter(link.is_open, spare)),
        ]

    def _may_call(self, patiences: int) -> bool:
        return self.is_small() or self._chance() * patiences * self._router.patience_s < ASKED_EVERY_S

    def is_small(self) -> bool:
        return self._router.patience_s <= HEDGE_S_MIN
