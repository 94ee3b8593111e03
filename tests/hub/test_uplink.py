"""What a hub's uplink sends, to stand-ins for the nodes, on a virtual clock."""

import asyncio
from types import SimpleNamespace

from verification.simulation.loop import VirtualLoop
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import LIVE_FIRST, Batch, Outcome, Receipt
from vicinal.core.sensors.hub_list import Watermark
from vicinal.core.timing import FOREVER
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.agenda import Agenda
from vicinal.hub.filing import Now
from vicinal.hub.uplink import HALO_S, Uplink
from vicinal.replication.scheduling.hub_watermarks import HubWatermarks


class Nodes:
    names, lists = ("n1", "n2", "n3"), SimpleNamespace(number=1)

    def __init__(self):
        self.watermarks, self.told, self.tries, self.dead = {}, {}, 0, set()
        self.refusal, self.refuses_until_s = "", 0.0

    def is_behind(self, _):
        return False

    async def post(self, node, batch):
        if node in self.dead:
            await asyncio.sleep(20)
            raise Unavailable("no answer in time")
        self.told[node], self.tries = self.watermarks.get(node), self.tries + len(batch.reports)
        await asyncio.sleep(0.01)
        if monotonic_s() < self.refuses_until_s:
            return Receipt(1.0, [Outcome.RETRY] * len(batch.reports), self.refusal, 2.0, plan=1)
        return Receipt(1.0, [Outcome.STORED] * len(batch.reports), plan=1)


def job_of(window, nodes=("n1",)):
    """It has one report for each of these nodes' cells."""
    index = SimpleNamespace(groups=[SimpleNamespace(replicas=(each,)) for each in nodes])
    reports = dict.fromkeys(range(len(nodes)), b"report")
    return SimpleNamespace(window=window, index=index, reports=reports, lists_number=1, unlisted=())


def play(story):
    async def main():
        clock = SimpleNamespace(now=lambda: Now(1.0, True, 0.0), basis=None, hear_node=lambda *_: None)
        clock.proved_s = lambda: 1.0
        await story(
            nodes := Nodes(), Uplink(nodes, clock, Tally(), Notices("h1"), lambda: Batch("", 0.0, []))
        )

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(main())


def test_every_node_is_told_at_once_of_a_live_window_whose_reports_are_all_stored():
    async def story(nodes, uplink):
        await uplink.deliver(job_of(6), is_live=False)
        await uplink.deliver(job_of(7), is_live=True)
        nodes.refuses_until_s = monotonic_s() + 60
        await asyncio.sleep(0.1)
        assert [nodes.told[each].finished for each in nodes.names] == [(7,)] * 3
        assert (await uplink.deliver(job_of(8), is_live=True)).failed
        uplink.pass_window(8)
        await asyncio.sleep(0.1)
        assert nodes.told["n1"] == Watermark(8, (7,))

    play(story)


def test_a_window_is_no_longer_finished_once_the_time_is_set_back_before_it():
    async def story(nodes, uplink):
        heard = HubWatermarks()
        await uplink.deliver(job_of(7), is_live=True)
        for passed, is_finished in (7, True), (FOREVER, True), (3, False):
            uplink.pass_window(passed)
            await asyncio.sleep(0.1)
            heard.hear("h1", nodes.told["n1"])
            assert heard.is_finished(7) == is_finished != heard.is_pending(7)

    play(story)


def test_a_dead_cell_delays_neither_the_watermark_nor_the_late_reports_of_another():
    async def story(nodes, uplink):
        nodes.dead, beats = {"n1"}, asyncio.create_task(uplink.run())
        live = asyncio.create_task(uplink.deliver(job_of(7, ["n1", "n2"]), is_live=True))
        await asyncio.sleep(HALO_S + 0.1)
        assert nodes.told["n2"].finished == (7,) and "n1" not in nodes.watermarks
        assert (await live).failed_routes == {("n1",)}
        async with asyncio.timeout(0.1):
            assert (await uplink.deliver(job_of(6, ["n1", "n2"]), is_live=False)).failed == {0}
        nodes.dead = set()
        await asyncio.sleep(25)
        assert not (await uplink.deliver(job_of(6, ["n1", "n2"]), is_live=False)).failed
        beats.cancel()

    play(story)


def test_a_hub_passes_a_window_only_once_it_will_not_report_it_live():
    agenda = Agenda([])
    assert agenda.passed() == FOREVER
    agenda.close(6)
    assert agenda.passed() == 6
    agenda.close(7)
    assert agenda.passed() == 6
    agenda.done(agenda.next_task(0.0), False, True, 0.0, 0.0)
    task = agenda.next_task(0.0)
    assert agenda.passed() == 6
    agenda.done(task, True, False, 0.0, 0.0)
    assert agenda.passed() == 7


def test_late_reports_that_are_put_off_keep_their_turn_and_others_that_fail_do_not():
    async def story(nodes, uplink):
        nodes.refusal, nodes.refuses_until_s = LIVE_FIRST, monotonic_s() + 9
        assert not (await uplink.deliver(job_of(6), is_live=False)).failed and nodes.tries == 6
        nodes.refusal, nodes.refuses_until_s = "no majority", monotonic_s() + 9
        assert (await uplink.deliver(job_of(5), is_live=False)).failed and nodes.tries == 7

    play(story)
