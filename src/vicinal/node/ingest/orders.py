"""What a node tells gateways to do, in its receipts: send withheld reports, or acknowledged ones again."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from vicinal.aio import monotonic_s
from vicinal.core.report import Batch
from vicinal.node.ingest.resends import Period, Resends
from vicinal.node.messages.cluster import Released

ORDER_S = 60.0
"""An order lapses, so that it cannot release what a later wrong clock files."""


@dataclass
class _Order:
    name: str
    until_s: float
    answer: Released


class GatewayOrders:
    def __init__(self, data_dir: Path, outages: Callable[[], Iterable[Period | None]]) -> None:
        self.resends = Resends(data_dir, outages)
        self._orders: dict[str, _Order] = {}

    def order_release(self, gateway: str, name: str) -> Released:
        """Orders a gateway to send what it withholds. Repeating the order tells how that is going."""
        now_s = monotonic_s()
        order = self._orders.get(gateway)
        if order is None or order.name != name or order.until_s <= now_s:
            order = self._orders[gateway] = _Order(name, now_s + ORDER_S, Released())
        return order.answer

    def releases(self, batch: Batch) -> bool:
        """Whether the receipt for this batch carries the order."""
        order = self._orders.get(batch.gateway)
        if order is None or order.answer.done or order.until_s < monotonic_s():
            return False
        done = batch.format > 1 and not batch.withheld
        order.answer = Released(batch.format, max(order.answer.reports, batch.withheld), done)
        return not done
