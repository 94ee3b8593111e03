"""The operator's orders to gateways to list or send the reports that they withhold. Receipts carry them."""

from collections.abc import Set
from dataclasses import dataclass

from vicinal.aio import monotonic_s
from vicinal.core.reports.report import Batch
from vicinal.node.messages.cluster import Release, Released

ORDER_S = 60.0
"""An order lapses, so that it cannot release what a later wrong clock files."""


@dataclass
class _Order:
    request: Release
    until_s: float
    answer: Released


class GatewayOrders:
    def __init__(self) -> None:
        self._orders: dict[str, _Order] = {}

    def order_release(self, request: Release) -> Released:
        """Orders a gateway to list or send what it withholds. Repeating the order tells how that is going."""
        now_s = monotonic_s()
        order = self._orders.get(request.gateway)
        if order is None or order.request != request or order.until_s <= now_s:
            order = self._orders[request.gateway] = _Order(request, now_s + ORDER_S, Released())
        return order.answer

    def gateways(self) -> Set[str]:
        """The gateways that may have an order."""
        return self._orders.keys()

    def releases(self, batch: Batch) -> bool:
        """Whether the receipt for this batch orders a gateway that lists no periods to send all."""
        if (order := self._open(batch)) is None or order.request.shifts_s is not None:
            return False
        done = batch.format > 1 and not batch.withheld
        order.answer = Released(batch.format, max(order.answer.reports, batch.withheld), done)
        return not done

    def shifts_s(self, batch: Batch) -> dict[str, float | None] | None:
        """`Receipt.shifts_s` for this batch."""
        if (order := self._open(batch)) is None or (shifts_s := order.request.shifts_s) is None:
            return None
        listed, too_old = batch.periods is not None, batch.steady is None and batch.format > 1
        done = too_old or (listed and not any(each.name in shifts_s for each in batch.periods or ()))
        order.answer = Released(batch.format, batch.withheld, done, batch.periods)
        return None if done else shifts_s

    def _open(self, batch: Batch) -> _Order | None:
        order = self._orders.get(batch.gateway)
        return None if order is None or order.answer.done or order.until_s < monotonic_s() else order
