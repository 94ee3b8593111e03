"""A live window comes before a worker's start, its learning, and an older cell that is late."""

import asyncio
import os
import signal
import subprocess
import time
from types import SimpleNamespace

import psutil
import pytest

from tests.node.tier import TIMING, Tier
from vicinal.aio import Background
from vicinal.node.cell import seat_of
from vicinal.node.messages import worker as jobs
from vicinal.node.node import Node
from vicinal.node.rpc.peers import Legacy
from vicinal.node.workers import handover, supervisor
from vicinal.node.workers.priority import Crew
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, write_plan
from vicinal.site.site import Site


def recut(path, first_window, gateways=8):
    """A site of one node, whose second plan has a cell for each district."""
    first = Tier(path, nodes=1, gateways=gateways).site.plans[0]
    write_plan(
        path, Header(first.site, TIMING, 2, first_window, cut_cells(first.city, ["n1"], 2, 1)), first.city
    )
    return Site.open(path)


def test_waiting_work_goes_one_at_a_time_by_rank_and_never_waits_for_ever():
    async def story():
        crew, order = Crew(), []

        async def start(name, limit_s, rank, *can_wait):
            await crew.give_way(limit_s, rank, *can_wait)
            with crew.busy(rank):
                order.append(name)
                await asyncio.sleep(0.1)
                order.append(name)

        with crew.busy():
            patient = asyncio.gather(*(start(rank, 600, rank) for rank in (2, 0, 1, 0)))
            await start("needed", 600, 2, lambda: False)
            await start("overdue", 0.1, 2)
        await patient
        with crew.busy(1):
            await asyncio.wait_for(start("past a standby", 600, 0), 30)
        names = ("needed", "overdue", 0, 0, 1, 2, "past a standby")
        assert order == [name for name in names for _ in range(2)]

    asyncio.run(story())


@pytest.mark.live
def test_the_workers_of_a_coming_plan_start_in_turn_and_end_at_the_usual_priority(tmp_path, monkeypatch):
    site = recut(tmp_path / "site", int(time.time()) + 3600, gateways=16)
    starting, crowds, nicenesses = set(), [], set()
    child, warm = supervisor.child, supervisor.WorkerBuilder._warm
    assert len(site.plans[1].cells) > 2

    def spawned(module, arguments, *others):
        starting.add(arguments[-2])
        crowds.append(len(starting - {"p1-c1"}))
        return child(module, arguments, *others)

    async def warmed(self, channel, replica):
        await warm(self, channel, replica)
        starting.remove(replica.seat.cell)
        nicenesses.update(
            each.nice() for each in psutil.Process().children() if replica.seat.cell in each.cmdline()
        )

    monkeypatch.setattr(supervisor, "child", spawned)
    monkeypatch.setattr(supervisor.WorkerBuilder, "_warm", warmed)

    async def story():
        background = Background()
        background.spawn(Node(site, "n1", site.data_dir("n1")).run())
        async with asyncio.timeout(120):
            while starting or len(crowds) < len(site.cells_of("n1")):
                await asyncio.sleep(0.1)
        await background.stop()

    asyncio.run(story())
    assert max(crowds) == 1
    assert nicenesses == {min(os.nice(0) + supervisor.NICENESS, 19)}


@pytest.mark.live
def test_a_worker_that_is_starved_as_it_loads_starts_again_once_it_is_needed(tmp_path, monkeypatch):
    first = int(time.time()) + 15
    site, popen, starved = recut(tmp_path / "site", first), subprocess.Popen, []

    def start(command, **given):
        process = popen(command, **given)
        if "vicinal.rpc.child" in command:
            process.send_signal(signal.SIGSTOP)
            starved.append(process)
        return process

    monkeypatch.setattr(subprocess, "Popen", start)

    async def story():
        background, node = Background(), Node(site, "n1", site.data_dir("n1"))
        background.spawn(node.run())
        async with asyncio.timeout(90):
            while sum((cell.newest_window or 0) >= first for cell in node._status().cells) < len(
                site.plans[1].cells
            ):
                await asyncio.sleep(0.1)
        await background.stop()

    asyncio.run(story())
    assert starved


def test_learning_that_would_run_into_a_close_is_left_out_but_not_for_long():
    async def story():
        worker, learned = supervisor.WorkerBuilder([], None, Crew(), lambda _: None), []
        turns = SimpleNamespace()
        peers = SimpleNamespace(ahead=lambda _: {})
        replica = SimpleNamespace(seat=SimpleNamespace(timing=TIMING), peers=peers, turns=turns, able=bool)

        async def do(job):
            if isinstance(job, jobs.Learn):
                learned.append(window)
                await asyncio.sleep(0.02)
            return jobs.Health({})

        worker.do = do
        for window in range(100, 112):
            turns.calm_s = lambda short=(101 < window < 110): 0.01 if short else 600
            worker.committed(SimpleNamespace(window=window))
            await worker._learn(replica)
        assert learned == [100, 101, 107, 110, 111]

    asyncio.run(story())


def test_a_first_window_takes_the_model_but_does_not_wait_for_a_late_older_cell(tmp_path, monkeypatch):
    monkeypatch.setattr(handover, "PATIENCE_S", 600)
    site, done = recut(tmp_path / "site", 1000), []

    class Worker:
        running, history_windows = True, 360

        async def do(self, job):
            done.append(job)

        async def build(self, *_):
            return list(done)

    async def ask(node, cell, request, timeout_s):
        return Legacy([], b"model" if request.model else None, 997, True)

    async def story():
        heir, background = handover.LifelongBuilder(Worker(), site, ask, bool), Background()
        ledger, peers = SimpleNamespace(newest_window=-1), SimpleNamespace(heard=dict)
        background.spawn(
            heir._begin(SimpleNamespace(seat=seat_of(site, "p2-c1", "n1"), ledger=ledger, peers=peers))
        )
        async with asyncio.timeout(30):
            assert await heir.build(1000, None, []) == [jobs.Inherit("p1-c1", [], b"model")]
        await background.stop()

    asyncio.run(story())
