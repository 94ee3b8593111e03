"""What a node tells gateways to do, in its receipts: send withheld reports, or acknowledged ones again."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from vicinal.aio import monotonic_s
from vicinal.core.report import Batch
from vicinal.node.messages.cluster import Released
from vicinal.storage.maintenance.restoration import read_restoration

ORDER_S = 60.0
"""An order lapses, so that it cannot release what a later wrong clock files."""
FRESH_S = 0.01
"""A batch of receipts shares one look at the cells."""

Period = tuple[float, float]


@dataclass
class _Order:
    until_s: float
    answer: Released


class GatewayOrders:
    def __init__(self, data_dir: Path, outages: Callable[[], Iterable[Period | None]]) -> None:
        self._resend = read_restoration(data_dir)
        self._outages = outages
        self._fresh_until_s = float("-inf")
        self._orders: dict[str, _Order] = {}

    def resend(self) -> Period | None:
        """Covers the restore, and each cell's outage: all its replicas may have come back on old disks."""
        if (now_s := monotonic_s()) < self._fresh_until_s:
            return self._resend
        self._fresh_until_s = now_s + FRESH_S
        if periods := [each for each in (self._resend, *self._outages()) if each]:
            self._resend = min(start for start, _ in periods), max(end for _, end in periods)
        return self._resend

    def order_release(self, gateway: str) -> Released:
        """Orders a gateway to send what it withholds. Repeating the order tells how that is going."""
        now_s = monotonic_s()
        self._orders = {name: order for name, order in self._orders.items() if order.until_s > now_s}
        return self._orders.setdefault(gateway, _Order(now_s + ORDER_S, Released())).answer

    def releases(self, batch: Batch) -> bool:
        """Whether the receipt for this batch carries the order."""
        order = self._orders.get(batch.gateway)
        if order is None or order.answer.done or order.until_s < monotonic_s():
            return False
        done = batch.format > 1 and not batch.withheld
        order.answer = Released(batch.format, max(order.answer.reports, batch.withheld), done)
        return not done
