"""Slow answers must not make more work, and a stuck replica must still be passed over at once."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import pytest

from tests.api.rig import Rig, W, small_city, until
from verification.simulation.loop import VirtualLoop
from vicinal.api.http import server
from vicinal.api.http.admission import Gate
from vicinal.api.http.fastpath import Lane
from vicinal.api.query import coordinator, hedge, lines, remote
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.local_replica import LocalReplica
from vicinal.api.query.requests import Blocks, Fetch, Pulse, Serials
from vicinal.api.routes.alerts import RECEIVERS_PATH
from vicinal.core.errors import Unavailable

NEVER_S = 3600.0
NEWEST = Fetch(None, False)
STRANGER = "n4"


class Cell:
    """Three replicas that take as long as they are told to, on a virtual clock, and a fourth node's reads."""

    def __init__(self, loop):
        self.loop, self.asked = loop, []
        self.takes_s = dict.fromkeys(["n1", "n2", "n3"], 0.005)
        site = SimpleNamespace(cell=lambda _: SimpleNamespace(replicas=list(self.takes_s)))
        catalog = SimpleNamespace(site=site, cells_over=None)
        self.reads = coordinator.Coordinator(STRANGER, catalog, None, self, Gate("loads", 1))

    async def ask(self, peer, cell, question):
        self.asked.append(peer)
        await asyncio.sleep(question.hold_s + self.takes_s[peer])
        return peer

    def read(self, question=NEWEST, count=1):
        """Who answered the first of `count` questions, how long they took, and how many calls they made."""

        async def read():
            return await asyncio.gather(*(self.reads.ask("c", question) for _ in range(count)))

        self.asked, began_s = [], self.loop.time()
        answers = self.loop.run_until_complete(read())
        return answers[0], pytest.approx(self.loop.time() - began_s), len(self.asked)

    def slow_down(self, takes_s):
        self.takes_s = dict.fromkeys(self.takes_s, takes_s)
        return self.read(count=hedge.ANSWERS_KEPT)


@pytest.fixture
def cell(monkeypatch):
    loop = VirtualLoop()
    monkeypatch.setattr(coordinator, "time", SimpleNamespace(monotonic=loop.time))
    yield Cell(loop)
    loop.close()


@pytest.mark.parametrize("question", [NEWEST, Serials(0, 1), Pulse((0, 0))])
def test_when_all_replicas_are_slow_only_one_is_asked(cell, question):
    assert cell.slow_down(0.6)[2] == 3 * hedge.ANSWERS_KEPT
    assert cell.read(question, 100)[1:] == (question.hold_s + 0.6, 100)


def test_passing_over_a_stuck_replica_never_gets_slower(cell):
    for _ in range(5):
        stuck = cell.read()[0]
        cell.takes_s[stuck] = NEVER_S
        assert cell.read(count=100)[1:] == (0.155, 200)
        cell.takes_s[stuck] = 0.005


@pytest.mark.parametrize(("quick_reads", "idle_s"), [(hedge.ANSWERS_KEPT, 0), (0, hedge.MEMORY_S)])
def test_patience_ends_with_the_overload(cell, quick_reads, idle_s):
    stuck = cell.slow_down(0.6)[0]
    cell.takes_s = dict.fromkeys(cell.takes_s, 0.005)
    cell.loop.run_until_complete(asyncio.sleep(idle_s))
    for _ in range(quick_reads):
        cell.read()
    cell.takes_s[stuck] = NEVER_S
    assert cell.read()[1:] == (0.155, 2)


def test_a_stuck_replica_is_passed_over_under_overload_too(cell):
    stuck = cell.slow_down(1.8)[0]
    cell.takes_s[stuck] = NEVER_S
    assert cell.read()[1:] == (1 + 1.8, 3)


def test_a_line_that_never_answers_is_given_up():
    async def scene():
        line = lines.Lines("n2", 1)
        with pytest.raises(Unavailable, match="n2 did not answer"):
            await line.call(lambda: asyncio.sleep(NEVER_S))
        return await line.call(lambda: asyncio.sleep(1, "answer"))

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(scene()) == "answer"


def test_abandoned_questions_cost_a_slow_peer_no_connections_and_little_work(rig, monkeypatch):
    monkeypatch.setattr(lines, "HOLD_S", NEVER_S)
    rig.publish(W)
    rig.stop("n1", "n3")
    connections, heard, wake = [], [], asyncio.Event()
    connection_made, answer = Lane.connection_made, LocalReplica.answer

    def connected(lane, transport):
        connections.append(lane)
        connection_made(lane, transport)

    async def answer_late(replica, question):
        if isinstance(question, Serials):
            heard.append(question)
            await wake.wait()
        return await answer(replica, question)

    monkeypatch.setattr(Lane, "connection_made", connected)
    monkeypatch.setattr(LocalReplica, "answer", answer_late)

    async def scene():
        caller = remote.Peers(Catalog(rig.site, rig.site.data_dir("n1")), "n1")
        for wave in range(1, 4):
            wake.clear()
            asks = [asyncio.create_task(caller.ask("n2", rig.cell, Serials(W, W + 1))) for _ in range(100)]
            while len(heard) < wave * remote.QUICK_LINES:
                await asyncio.sleep(0.001)
            for ask in asks:
                ask.cancel()
            await asyncio.wait(asks)
            wake.set()
            newest = await asyncio.gather(*(caller.ask("n2", rig.cell, NEWEST) for _ in range(100)))
            assert {(each.window, each.serial) for each in newest} == {(W, 1)}
        await caller.close()

    rig.run(scene())
    assert (len(connections), len(heard)) == (remote.QUICK_LINES, 3 * remote.QUICK_LINES)


def test_a_line_gives_an_abandoned_answer_to_nobody_and_leaves_no_task():
    async def scene():
        line = lines.Lines("n2", 1)
        sent, unsent, kept = (
            asyncio.create_task(line.call(partial(asyncio.sleep, 1, number))) for number in range(3)
        )
        await asyncio.sleep(0.5)
        sent.cancel()
        unsent.cancel()
        return await kept, asyncio.get_running_loop().time() - began_s, len(asyncio.all_tasks())

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        began_s = runner.get_loop().time()
        assert runner.run(scene()) == (2, pytest.approx(2), 1)


@pytest.fixture
def spread(tmp_path, monkeypatch):
    """Five cells on five nodes. No line is given up, so one that is stuck stays so."""
    monkeypatch.setattr(lines, "HOLD_S", NEVER_S)
    with Rig(tmp_path / "site", nodes=5, city=small_city(10), sensors_max=12) as rig:
        rig.publish(W)
        yield rig


def test_a_paused_peer_with_every_line_taken_holds_up_no_read(spread):
    cell = next(cell for cell in spread.site.plans[0].cells if "n1" not in cell.replicas)
    for paused in cell.replicas:
        spread.paused = {paused}
        with ThreadPoolExecutor(3 * remote.QUICK_LINES) as pool:
            answers = pool.map(spread.get, [f"/v1/cells/{cell.id}/spans"] * 100)
            assert [sum(spans.values()) for spans in answers] == [1] * 100


@pytest.mark.parametrize(
    ("question", "sent"), [(NEWEST, remote.QUICK_LINES), (Blocks(W, W + 1), remote.CONNECTIONS_MAX)]
)
def test_a_cell_that_is_stuck_takes_no_line_from_another(spread, monkeypatch, question, sent):
    stuck, well = (cell.id for cell in spread.site.cells_of("n2")[:2])
    heard, answer = [], LocalReplica.answer

    async def answer_unless_stuck(replica, question):
        if replica.cell == stuck:
            heard.append(question)
            await asyncio.sleep(NEVER_S)
        return await answer(replica, question)

    monkeypatch.setattr(LocalReplica, "answer", answer_unless_stuck)

    async def scene():
        caller = remote.Peers(Catalog(spread.site, spread.site.data_dir("n1")), "n1")
        asks = [asyncio.create_task(caller.ask("n2", stuck, question)) for _ in range(100)]
        try:
            async with asyncio.timeout(10):
                while len(heard) < sent:
                    await asyncio.sleep(0.001)
                return await caller.ask("n2", well, NEWEST), await caller.get("n2", RECEIVERS_PATH)
        finally:
            for ask in asks:
                ask.cancel()
            await caller.close()

    newest, receivers = spread.run(scene())
    assert (newest.window, receivers, len(heard)) == (W, b"[]", sent)


def test_a_service_that_stops_waits_for_no_reader(rig, monkeypatch):
    """aiohttp logs a traceback for each read that ends just as that wait does."""
    monkeypatch.setattr(server, "STOP_S", NEVER_S)
    rig.stop("n1")
    rig.start("n1")
    begun = []

    async def status():
        begun.append(True)
        await asyncio.sleep(NEVER_S)

    rig.protocols["n1"].status = status
    with ThreadPoolExecutor() as pool:
        read = pool.submit(rig.raw, "/v1/status")
        until(lambda: begun)
        rig.stop("n1")
        assert isinstance(read.exception(), ConnectionResetError)
