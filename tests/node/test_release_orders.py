import asyncio

from verification.simulation.loop import VirtualLoop
from vicinal.core.reports.report import FORMAT, Batch, Withheld
from vicinal.node.ingest.orders import GatewayOrders
from vicinal.node.messages.cluster import Release, Released


def test_a_second_release_is_carried_out_and_does_not_report_the_first():
    """For a gateway that lists no periods."""

    async def main():
        orders = GatewayOrders()
        for order, withheld in (Release("g", "first"), 7), (Release("g", "second"), 6):
            assert orders.order_release(order) == Released()
            assert orders.releases(Batch("g", 0.0, [], format=FORMAT, withheld=withheld))
            assert not orders.releases(Batch("g", 0.0, [], format=FORMAT))
            assert orders.order_release(order) == Released(FORMAT, withheld, done=True)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(main())


def test_a_second_order_for_a_period_of_the_same_name_is_carried_out_too():
    async def main():
        orders, periods = GatewayOrders(), [Withheld("a", 0, 10, 1, "", 5.0, True)]
        for order in Release("g", "first", {"a": 0.0}), Release("g", "second", {"a": 0.0}):
            assert orders.order_release(order) == Released()
            for listed in None, periods:
                batch = Batch("g", 0.0, [], format=FORMAT, withheld=1, steady=True, periods=listed)
                assert orders.shifts_s(batch) == {"a": 0.0} and not orders.order_release(order).done
            assert orders.shifts_s(Batch("g", 0.0, [], format=FORMAT, steady=True, periods=[])) is None
            assert orders.order_release(order).done

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(main())
