"""How a worker's cells are loaded and saved, with the process and the peers played by the test."""

import asyncio
import math
from collections import Counter, deque
from contextlib import asynccontextmanager, nullcontext
from types import SimpleNamespace

import pytest

from tests.node.virtual import run_virtual
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.node.messages import worker as jobs
from vicinal.node.rpc.peers import Model
from vicinal.node.workers.pool import Worker
from vicinal.node.workers.supervisor import WorkerBuilder
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.messages import Done
from vicinal.replication.store import Value

STORED = dict.fromkeys(range(960, 1000), 1) | {970: 2}
OVERLOADED = 2000
IN_MODEL = dict.fromkeys(range(900, 997), 1)


class Process:
    """A worker process that notes its jobs. Its node hears `n2`, and calls to `n3` are lost."""

    def __init__(self):
        self.done, self.closed, self.fetching, self.most_fetched = [], asyncio.Event(), 0, 0

    async def call(self, routed, timeout_s):
        self.done.append(routed)
        answers = {
            jobs.Open: jobs.Opened(360),
            jobs.Restore: jobs.Restored(IN_MODEL),
            jobs.Absorb: jobs.Health({}, [], unestimated=getattr(routed.job, "window", 0) == OVERLOADED),
            jobs.Estimate: jobs.Built(b"with", b"estimates"),
            jobs.Build: jobs.Built(b"", b""),
            jobs.Learn: jobs.Learned(False),
        }
        return answers.get(type(routed.job), Done())

    def tell(self, routed):
        pass

    async def ask_peer(self, peer, cell, request, timeout_s):
        self.fetching += 1
        self.most_fetched = max(self.most_fetched, self.fetching)
        await asyncio.sleep(0.1 if peer == "n2" else 3600)
        self.fetching -= 1
        return Model(b"model")

    def jobs_of(self, kind):
        return [each for each in self.done if isinstance(each.job, kind)]


@asynccontextmanager
async def loading(cells, leads=True):
    process, worker = Process(), Worker([], lambda: 9.0)
    worker._connection = process
    pool, mesh = SimpleNamespace(place=lambda _: nullcontext(worker)), SimpleNamespace(call=process.ask_peer)

    async def read(found):
        return found

    builders = [WorkerBuilder(pool, mesh, lambda _: None) for _ in range(cells)]
    async with Background() as background:
        for number, builder in enumerate(builders):
            replica = SimpleNamespace(
                config=ReplicaConfig(f"p1-c{number}", "n1", ("n1", "n3", "n2"), Timing(), 100),
                state=SimpleNamespace(
                    newest_window=999,
                    read=read,
                    store=SimpleNamespace(serials=lambda *_: STORED, pointers={}),
                ),
                peers=SimpleNamespace(
                    heard=lambda: {"n2": SimpleNamespace(able=True)}, ahead=lambda _: not leads
                ),
                scheduler=SimpleNamespace(begun=lambda: True, calm_s=lambda: 9.0),
                pace=SimpleNamespace(builds_s=deque()),
                able=lambda: True,
            )
            background.spawn(builder.run(replica, asyncio.Event().wait))
        await asyncio.sleep(0.01)
        yield process, builders


async def until_ready(builders):
    while not all(builder.ready for builder in builders):
        await asyncio.sleep(0.01)


def test_only_the_blocks_that_the_model_lacks_are_absorbed():
    async def story():
        async with loading(1, leads=False) as (process, [builder]):
            builder.committed(Value(990, 1, b"", b"", b""))
            await until_ready([builder])
            for window, serial in (991, 1), (992, 2):
                builder.committed(Value(window, serial, b"", b"", b""))
            await asyncio.sleep(5)
            return [each.job.window for each in process.jobs_of(jobs.Absorb)]

    assert run_virtual(story()) == [970, 997, 998, 999, 992]


def test_models_are_fetched_one_at_a_time_and_never_from_a_silent_peer():
    async def story():
        began_s = monotonic_s()
        async with loading(9, leads=False) as (process, builders):
            await builders[-1].adopt(jobs.Fit(b"early"))
            await until_ready(builders)
            assert monotonic_s() - began_s < 1
            assert [each.job.snapshot for each in process.jobs_of(jobs.Restore)] == [b"model"] * 9
            assert (process.most_fetched, process.jobs_of(jobs.Fit)) == (1, [])

    run_virtual(story())


@pytest.mark.parametrize(("leads", "saves"), [(True, 8), (False, 2)])
def test_cells_take_turns_to_write_checkpoints_and_standbys_write_few(leads, saves, monkeypatch):
    monkeypatch.setattr(WorkerBuilder, "_ship", lambda *_: asyncio.sleep(0))

    async def story():
        async with loading(9, leads) as (process, builders):
            await until_ready(builders)
            for window in range(1000, 1241):
                before = len(process.jobs_of(jobs.Save))
                for builder in builders:
                    builder.committed(Value(window, 1, b"", b"", b""))
                await asyncio.sleep(10)
                assert len(process.jobs_of(jobs.Save)) - before <= 3
                process.done[:] = process.jobs_of(jobs.Save)
            return Counter(each.cell for each in process.done)

    assert list(run_virtual(story()).values()) == [saves] * 9


@pytest.mark.parametrize("refused", [False, True])
def test_a_window_that_is_late_because_its_votes_were_refused_is_not_blamed_on_the_cores(refused):
    async def unpublished(_):
        return 0

    async def story():
        async with loading(1, leads=False) as (process, [builder]):
            await until_ready([builder])
            replica = builder._replica
            replica.scheduler.live, replica.state.serial = {1000: not refused}, unpublished
            replica.gatherer = SimpleNamespace(
                age_s=lambda _: 12.0, taking_s=lambda: 3600.0, estimates_by_s=lambda _: 9.0
            )
            await builder.build(1000, None, [])
            assert [each.job.overloaded for each in process.jobs_of(jobs.Build)] == [True]
            return builder.is_overloaded()

    assert run_virtual(story()) != refused


@pytest.mark.parametrize("gave_up", [False, True])
def test_a_build_that_gave_up_its_estimates_is_blamed_on_the_cores(gave_up):
    async def story():
        async with loading(1, leads=False) as (process, [builder]):
            await until_ready([builder])
            replica = builder._replica
            replica.scheduler.live, replica.state.serial = {1000: True}, lambda _: asyncio.sleep(0, 0)
            replica.gatherer = SimpleNamespace(
                age_s=lambda _: 1.0, taking_s=lambda: 99, estimates_by_s=lambda _: 9, lacks=lambda *_: False
            )
            process.call = lambda *_: asyncio.sleep(0, jobs.Built(b"", b"", gave_up))
            await builder.build(1000, None, [])
            return builder.is_overloaded()

    assert run_virtual(story()) == gave_up


@pytest.mark.parametrize(("age_s", "review_s"), [(0.5, 6.5), (12, 1)])
def test_a_build_has_the_less_time_for_corrections_the_later_it_is(age_s, review_s):
    async def story():
        async with loading(1, leads=False) as (process, [builder]):
            await until_ready([builder])
            replica = builder._replica
            replica.scheduler.live, replica.state.serial = {1000: False}, lambda _: asyncio.sleep(0, 0)
            replica.gatherer = SimpleNamespace(age_s=lambda _: age_s, estimates_by_s=lambda _: 0.0)
            await builder.build(1000, None, [])
            return [each.job.review_s for each in process.jobs_of(jobs.Build)]

    assert run_virtual(story()) == [review_s]


@pytest.mark.parametrize(("calm_s", "review_s"), [(0, 1), (2, 2), (8, 3)])
def test_the_build_of_a_missed_window_may_look_for_hazards_until_the_next_close(calm_s, review_s):
    async def story():
        async with loading(1, leads=False) as (process, [builder]):
            await until_ready([builder])
            replica = builder._replica
            replica.scheduler.live, replica.scheduler.calm_s = {}, lambda: calm_s
            replica.state.serial = lambda _: asyncio.sleep(0, 0)
            replica.gatherer = SimpleNamespace(age_s=lambda _: 40.0, lacks=lambda *_: False)
            await builder.build(1000, None, [])
            return [each.job.review_s for each in process.jobs_of(jobs.Build)]

    assert run_virtual(story()) == [review_s]


@pytest.mark.parametrize(("live", "by_s", "limit_s"), [(True, 9, 9), (True, 12, 10), (False, 9, math.inf)])
def test_only_a_live_build_has_a_time_limit_for_its_estimates(live, by_s, limit_s):
    async def story():
        async with loading(1, leads=False) as (process, [builder]):
            await until_ready([builder])
            replica = builder._replica
            replica.scheduler.live = {1000: False} if live else {}
            replica.state.serial = lambda _: asyncio.sleep(0, 0)
            replica.gatherer = SimpleNamespace(
                age_s=lambda _: 2.0, estimates_by_s=lambda _: by_s, lacks=lambda *_: False
            )
            await builder.build(1000, None, [])
            return [(each.job.overloaded, each.job.estimate_s) for each in process.jobs_of(jobs.Build)]

    assert run_virtual(story()) == [(False, limit_s)]


@pytest.mark.parametrize(
    ("leads", "pressed_until", "tried"), [(True, 0, [7, 14]), (True, 9, [9, 16]), (False, 0, [])]
)
def test_the_leader_estimates_an_overloaded_window_once_it_has_time(leads, pressed_until, tried, monkeypatch):
    monkeypatch.setattr(WorkerBuilder, "_ship", lambda *_: asyncio.sleep(0))

    async def story():
        async def amend(window, change):
            assert (window, await change(Value(window, 1, b"", b"", b""))) == (
                OVERLOADED,
                (b"with", b"estimates"),
            )
            tries.append(step)
            if len(tries) == 1:
                raise Unavailable("no majority")

        async with loading(1, leads) as (_, [builder]):
            await until_ready([builder])
            tries, builder._replica.proposer = [], SimpleNamespace(amend=amend)
            builder._replica.gatherer = SimpleNamespace(pressed=lambda: step < pressed_until)
            for step in range(30):
                builder.committed(Value(OVERLOADED + step, 1, b"", b"", b""))
                await asyncio.sleep(9.9)
            return tries

    assert run_virtual(story()) == tried
