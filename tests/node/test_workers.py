"""Which job a worker does next, and how many workers there are."""

import asyncio
import time
from collections import Counter
from types import SimpleNamespace

import psutil
import pytest

from tests.node.tier import TIMING, Tier
from tests.node.virtual import run_virtual
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.node.cell import replica_config
from vicinal.node.messages import worker as jobs
from vicinal.node.node import Node
from vicinal.node.rpc.peers import Inheritance
from vicinal.node.workers import inheritance, pool
from vicinal.node.workers.pool import JobQueue, Urgency
from vicinal.node.workers.supervisor import WorkerBuilder
from vicinal.replication.messages import Heartbeat
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, write_configuration
from vicinal.site.site import Site


def recut(path, first_window, gateways=8):
    """A site of one node, whose second plan has a cell for each district."""
    first = Tier(path, nodes=1, gateways=gateways).site.plans[0]
    write_configuration(
        path, Header(first.site, TIMING, 2, first_window, cut_cells(first.city, ["n1"], 2, 1)), first.city
    )
    return Site.open(path)


async def take_turns(queue, *asked):
    """The order in which (name, urgency, later_s) get their turns, if all ask during another's."""
    order = []

    async def ask(name, urgency, later_s=0.0):
        async with queue.turn(urgency, str, later_s):
            order.append(name)

    async with queue.turn(Urgency.LIVE, int):
        tasks = [asyncio.create_task(ask(*each)) for each in asked]
        await asyncio.sleep(0.001)
    await asyncio.gather(*tasks)
    return order


def test_live_windows_go_first_and_the_rest_by_deadline():
    asked = [(urgency.name, urgency) for urgency in reversed(Urgency)]
    asked += [("overdue", Urgency.LEARNING, -60.0), ("standby", Urgency.MISSED, 60.0)]
    order = run_virtual(take_turns(JobQueue(lambda: 9.0), *asked))
    assert order == ["LIVE", "overdue", "MISSED", "UPKEEP", "BACKLOG", "LEARNING", "standby"]


def test_a_job_that_would_run_into_a_close_waits_for_it_but_only_until_its_deadline():
    async def story():
        calm_s = 9.0
        queue = JobQueue(lambda: calm_s)

        async def waited_s(urgency):
            asked_s = monotonic_s()
            async with queue.turn(urgency, str):
                await asyncio.sleep(0.5)
            return round(monotonic_s() - asked_s - 0.5)

        assert await waited_s(Urgency.LEARNING) == 0
        calm_s = 0.4
        assert [await waited_s(each) for each in (Urgency.MISSED, Urgency.LEARNING)] == [0, 10]

    run_virtual(story())


def test_no_urgency_starves_on_a_worker_that_is_always_busy():
    async def story():
        queue, done = JobQueue(lambda: 9.0), Counter()

        async def keep_asking(urgency):
            while True:
                async with queue.turn(urgency, str):
                    await asyncio.sleep(0.05)
                done[urgency] += 1

        async with Background() as background:
            for urgency in [Urgency.MISSED] * 9 + [Urgency.BACKLOG, Urgency.LEARNING]:
                background.spawn(keep_asking(urgency))
            await asyncio.sleep(100)
        assert done[Urgency.MISSED] > 1500 > done[Urgency.BACKLOG] > done[Urgency.LEARNING] >= 9

    run_virtual(story())


def test_a_caller_that_gives_up_never_holds_up_the_queue():
    async def story():
        queue = JobQueue(lambda: 9.0)
        async with queue.turn(Urgency.LIVE, int):
            impatient = asyncio.create_task(take_turns(queue))
            await asyncio.sleep(0.001)
        impatient.cancel()
        assert await take_turns(queue, ("next", Urgency.LEARNING)) == ["next"]

    run_virtual(story())


@pytest.mark.live
def test_a_recut_into_many_cells_starts_no_more_workers_than_cores(tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "core_count", lambda: 2)
    first = int(time.time()) + 5
    site = recut(tmp_path / "site", first, gateways=16)
    cells = len(site.plans[1].cells)
    assert cells > 2

    async def story():
        node, earlier = Node(site, "n1", site.data_dir("n1")), set(psutil.Process().children())
        async with Background() as background, asyncio.timeout(90):
            background.spawn(node.run())
            await asyncio.sleep(0)
            while sum((cell.newest_window or 0) >= first for cell in node._status().cells) < cells:
                await asyncio.sleep(0.1)
            children = set(psutil.Process().children()) - earlier
            return [each for each in children if pool.WORKER in each.cmdline()]

    assert len(asyncio.run(story())) == 2


@pytest.mark.parametrize("promised", [-1, 1000], ids=["untouched", "a peer has promised"])
def test_a_first_window_takes_the_model_but_does_not_wait_for_a_late_older_cell(
    tmp_path, monkeypatch, promised
):
    monkeypatch.setattr(inheritance, "PATIENCE_S", 600)
    site, done = recut(tmp_path / "site", 1000), []

    class Worker:
        running, history_windows = True, 360

        async def do(self, job, *_):
            done.append(job)

        async def build(self, *_):
            return list(done)

    async def ask(node, cell, request, timeout_s):
        return Inheritance([], b"model" if request.model else None, 997, True)

    async def story():
        heir, background = inheritance.InheritingBuilder(Worker(), site, ask, bool), Background()
        heard = {"n2": Heartbeat(0.0, promised, 0, able=False, busy=False, attending={})}
        state, peers = SimpleNamespace(newest_window=-1), SimpleNamespace(heard=lambda: heard)
        background.spawn(
            heir._begin(SimpleNamespace(config=replica_config(site, "p2-c1", "n1"), state=state, peers=peers))
        )
        async with asyncio.timeout(30):
            assert await heir.build(1000, None, []) == [jobs.Inherit("p1-c1", [], b"model")]
        await background.stop()

    asyncio.run(story())


@pytest.mark.parametrize(("cpu_s", "timeouts"), [([0.3, 0.6, 0.9, 0.9], 4), ([0.0], 1), ([30.0, 90.0], 2)])
def test_a_worker_that_is_starting_is_ended_only_once_it_stands_still_or_spins(monkeypatch, cpu_s, timeouts):
    async def never(*_):
        raise Unavailable("no answer")

    used, closed = iter(cpu_s), []
    monkeypatch.setattr(psutil, "Process", lambda _: SimpleNamespace(cpu_times=lambda: (next(used), 0.0)))
    connection = SimpleNamespace(call=never, heard_s=-1.0, close=lambda: closed.append(True))

    async def story():
        worker = pool.Worker([], float)
        for count in range(1, 9):
            with pytest.raises(Unavailable):
                await worker.call(connection, "cell", jobs.Open())
            if closed:
                return count
        return None

    assert run_virtual(story()) == timeouts


def test_a_cell_that_has_no_worker_yet_is_not_busy():
    assert not WorkerBuilder(None, None, None).busy
