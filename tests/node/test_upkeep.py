"""One node in this process, so that its limits can be shortened and its children reached."""

import asyncio
import signal
import time

import pytest

from tests.node.lone import Lone
from vicinal.core.errors import Unavailable
from vicinal.node import cell, reads, upkeep
from vicinal.node.rpc.peers import AskInheritance
from vicinal.node.workers import pool
from vicinal.replication.store import SPAN, Value
from vicinal.storage.files import CellFiles
from vicinal.storage.store import SqliteStore

pytestmark = pytest.mark.live
DAY_S = 86_400


@pytest.fixture
def lone(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "SCRUB_PAUSE_S", 3600)
    return Lone(tmp_path / "site", monkeypatch)


def test_a_worker_that_hangs_in_a_build_is_replaced(lone, monkeypatch):
    async def run():
        async with lone.running():
            await lone.publishes()
            await asyncio.sleep(1.8 - time.time() % 1)
            monkeypatch.setattr(pool, "JOB_S", 3.0)
            lone.children["worker"][0].send_signal(signal.SIGSTOP)
            await lone.publishes()

    asyncio.run(run())


def test_a_read_process_that_hangs_is_replaced(lone, monkeypatch):
    monkeypatch.setattr(reads, "HINT_S", 0.5)

    async def run():
        async with lone.running():
            await lone.publishes()
            monkeypatch.setattr(reads, "SILENCE_S", 2.0)
            lone.children["reader"][0].send_signal(signal.SIGSTOP)
            await lone.until(lambda: len(lone.children["reader"]) > 1)

    asyncio.run(run())


def test_a_node_outlives_a_failure_to_start_its_read_process(lone):
    lone.forks_to_fail = 1

    async def run():
        async with lone.running():
            await lone.until(lambda: lone.children["reader"])

    asyncio.run(run())


def test_damage_that_the_worker_meets_is_repaired_without_waiting_for_the_scrub(lone):
    """A new worker reads only the windows that its checkpoint lacks."""
    checkpoint = CellFiles(lone.data, lone.cell).checkpoint

    async def run():
        async with lone.running():
            await lone.publishes()
            await lone.until(checkpoint.exists)
            lone.damage("details", lone.extent()[0])
            lone.children["worker"][0].kill()
            lone.children["worker"][0].wait()
            checkpoint.unlink()
            await lone.until(lone.repaired)
            await lone.publishes()

    asyncio.run(run())


def test_damage_that_a_later_cell_meets_is_not_taken_for_its_own(lone):
    async def run():
        async with lone.running():
            await lone.publishes()
            first = lone.extent()[0]
            lone.damage("summaries", first)
            with pytest.raises(Unavailable):
                await lone.node._ask("n1", lone.cell, AskInheritance(first, first + 1, False), 3)
            assert lone.repaired()

    asyncio.run(run())


def test_retention_deletes_nothing_that_is_recent_by_the_gateways_clocks(lone, monkeypatch):
    wall_s = time.time
    expired, kept, newest = (int(wall_s()) - 60 - days * DAY_S for days in (3, 1, 0))
    monkeypatch.setattr(upkeep, "SCRUB_PAUSE_S", 0.2)
    monkeypatch.setattr(time, "time", lambda: wall_s() + 365 * DAY_S)
    scrubbed = CellFiles(lone.data, lone.cell).scrubbed

    async def run():
        store = await SqliteStore.open(lone.data, lone.cell)
        await store.commit([Value(window, 1, b"", b"", b"") for window in (expired, kept, newest)])
        await store.close()
        async with lone.running():
            lone.node._clock.hear_gateway("g", wall_s(), asyncio.get_running_loop().time())
            await lone.until(lambda: scrubbed.exists() and scrubbed.read_text() == str(expired // SPAN))
            assert lone.extent() == (expired, newest)
            monkeypatch.setattr(time, "time", wall_s)
            await lone.until(lambda: lone.extent()[0] != expired)
            assert lone.extent()[0] == kept

    asyncio.run(run())


def test_a_mistake_in_the_alert_rules_does_not_reach_a_node_that_is_running(lone):
    async def run():
        async with lone.running():
            await lone.publishes()
            (lone.site.path / "alerts.toml").write_text("[[rules]\n")
            lone.children["worker"][0].kill()
            await lone.publishes()

    asyncio.run(run())


@pytest.mark.parametrize("pause_s", [0.05, 6.0], ids=["before the worker starts", "after it"])
def test_the_scrub_reaches_old_damage_though_the_node_restarts_after_every_span(lone, monkeypatch, pause_s):
    windows = [int(time.time()) - 60 - spans * SPAN for spans in (3, 2, 1)]
    scrubbed = []

    class OnceABoot:
        """Only the upkeep's view of the store: the worker scrubs too, as it cannot read these blocks."""

        def __init__(self, store):
            self._store = store

        def __getattr__(self, name):
            return getattr(self._store, name)

        async def spans(self):
            return {span: each for span, each in (await self._store.spans()).items() if span <= newest}

        async def scrub(self, first, end):
            scrubbed.append(first // SPAN)
            await self._store.scrub(first, end)
            await asyncio.Event().wait()

    newest = windows[-1] // SPAN
    monkeypatch.setattr(upkeep, "SCRUB_PAUSE_S", pause_s)
    monkeypatch.setattr(
        cell, "keep_history", lambda store, *rest: upkeep.keep_history(OnceABoot(store), *rest)
    )

    async def run():
        store = await SqliteStore.open(lone.data, lone.cell)
        await store.commit([Value(window, 1, b"", b"", b"") for window in windows])
        await store.close()
        for boots in (1, 2, 3):
            async with lone.running():
                await lone.until(lambda boots=boots: len(scrubbed) == boots)

    asyncio.run(run())
    assert scrubbed == [window // SPAN for window in reversed(windows)]


def test_a_node_stops_when_the_loop_that_restarts_its_worker_fails(tmp_path, monkeypatch):
    async def fail(_):
        raise Unavailable("no more workers")

    async def story():
        async with lone.running():
            await asyncio.wait_for(lone._task, 30)

    lone = Lone(tmp_path / "site", monkeypatch)
    monkeypatch.setattr(pool.Worker, "run", fail)
    with pytest.raises(Unavailable, match="no more workers"):
        asyncio.run(story())
