import asyncio

from verification.simulation.loop import VirtualLoop
from vicinal.core.report import FORMAT, Batch
from vicinal.node.ingest.orders import GatewayOrders
from vicinal.node.messages.cluster import Released


def test_a_second_release_is_carried_out_and_does_not_report_the_first(tmp_path):
    async def main():
        orders = GatewayOrders(tmp_path, list)
        for name, withheld in ("first", 7), ("second", 6):
            assert orders.order_release("g", name) == Released()
            assert orders.releases(Batch("g", 0.0, [], format=FORMAT, withheld=withheld))
            assert not orders.releases(Batch("g", 0.0, [], format=FORMAT))
            assert orders.order_release("g", name) == Released(FORMAT, withheld, done=True)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(main())
