"""Slow answers must not make more work, and a stuck replica must still be passed over at once."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import pytest

from tests.api.rig import Rig, W, small_city, until
from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background
from vicinal.api.http import server
from vicinal.api.http.admission import Limits
from vicinal.api.query import coordinator, pace, remote
from vicinal.api.query.local_replica import LocalReplica
from vicinal.api.query.requests import Blocks, Fetch, Floor, Heavy, Pulse, Serials, Tallies
from vicinal.core.errors import Unavailable
from vicinal.results.selection import Selection

NEVER_S = 3600.0
NEWEST = Fetch(None, False)
STRANGER = "n4"


class Cell:
    """Three replicas that take as long as they are told to, on a virtual clock, and a fourth node's reads."""

    def __init__(self, loop):
        self.loop, self.asked, self.narrow = loop, [], ()
        self.takes_s = dict.fromkeys(["n1", "n2", "n3"], 0.005)
        site = SimpleNamespace(
            span=lambda _: (0, 1 << 48), cell=lambda _: SimpleNamespace(replicas=list(self.takes_s))
        )
        site.newest = SimpleNamespace(cells=[])
        site.plans = [site.newest]
        catalog = SimpleNamespace(site=site, cells_over=None)
        self.reads = coordinator.Coordinator(STRANGER, catalog, None, self, Limits())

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
        return self.read(count=pace.ANSWERS_KEPT)


@pytest.fixture
def cell(monkeypatch):
    loop = VirtualLoop()
    monkeypatch.setattr(coordinator, "time", SimpleNamespace(monotonic=loop.time))
    monkeypatch.setattr(remote, "ask", Cell.ask)
    yield Cell(loop)
    loop.close()


@pytest.mark.parametrize("question", [NEWEST, Serials(0, 1), Pulse((0, 0))])
def test_when_all_replicas_are_slow_only_one_is_asked(cell, question):
    assert cell.slow_down(0.6)[2] == 3 * pace.ANSWERS_KEPT
    assert cell.read(question, 100)[1:] == (question.hold_s + 0.6, 100)


def test_passing_over_a_stuck_replica_never_gets_slower(cell):
    for _ in range(5):
        stuck = cell.read()[0]
        cell.takes_s[stuck] = NEVER_S
        assert cell.read(count=100)[1:] == (0.155, 200)
        cell.takes_s[stuck] = 0.005


def test_beside_a_narrow_link_a_second_replica_is_asked_later_and_has_longer(cell):
    cell.narrow, cell.takes_s = ["n1"], dict.fromkeys(cell.takes_s, 1.5)
    assert cell.read()[1:] == (1.5, 1)
    cell.takes_s = dict.fromkeys(cell.takes_s, 5.0)
    assert cell.read()[1:] == (5.0, 3)
    cell.narrow = ["a node of other cells"]
    cell.takes_s = dict.fromkeys(cell.takes_s, 0.005)
    cell.takes_s[cell.read()[0]] = NEVER_S
    assert cell.read()[1:] == (0.155, 2)


@pytest.mark.parametrize(("quick_reads", "idle_s"), [(pace.ANSWERS_KEPT, 0), (0, pace.MEMORY_S)])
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


@pytest.fixture
def spread(tmp_path):
    """Five cells on five nodes."""
    with Rig(tmp_path / "site", nodes=5, city=small_city(10), sensors_max=12) as rig:
        rig.publish(W)
        yield rig


def test_a_paused_peer_holds_up_no_read(spread):
    cell = next(cell for cell in spread.site.plans[0].cells if "n1" not in cell.replicas)
    for paused in cell.replicas:
        spread.paused = {paused}
        with ThreadPoolExecutor(24) as pool:
            answers = pool.map(spread.get, [f"/v1/cells/{cell.id}/spans"] * 100)
            assert [sum(spans.values()) for spans in answers] == [1] * 100


@pytest.mark.parametrize("request_", [NEWEST, Blocks(W, W + 1)])
def test_a_cell_that_is_stuck_holds_up_no_other(spread, monkeypatch, request_):
    stuck, well = (cell.id for cell in spread.site.cells_of("n2")[:2])
    heard, answer = [], LocalReplica.answer

    async def answer_unless_stuck(replica, request):
        if replica.cell == stuck:
            heard.append(request)
            await asyncio.sleep(NEVER_S)
        return await answer(replica, request)

    monkeypatch.setattr(LocalReplica, "answer", answer_unless_stuck)

    async def scene():
        ask = partial(remote.ask, spread.protocols["n1"], "n2")
        async with Background() as background, asyncio.timeout(10):
            for _ in range(100):
                background.spawn(ask(stuck, request_))
            while len(heard) < 100:
                await asyncio.sleep(0.001)
            return await ask(well, NEWEST)

    assert spread.run(scene()).window == W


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


def test_a_replica_that_has_handed_over_is_no_longer_the_first_choice(cell):
    cell.takes_s[cell.read()[0]] = NEVER_S
    retired = cell.read()[0]
    cell.takes_s = {name: 0.005 for name in ("n1", "n2", "n3", "n5") if name != retired}
    assert cell.read()[0] in cell.takes_s


def test_a_paused_replica_is_not_waited_for_just_because_it_might_have_the_hours_cached(cell, monkeypatch):
    paused = cell.reads._sources("c")[-1]

    async def ask(_, peer, __, question):
        await asyncio.sleep(NEVER_S if peer == paused else 0.005)
        if isinstance(question, Tallies):
            raise Unavailable("this node has yet to build its hourly sums")
        return 0

    monkeypatch.setattr(remote, "ask", ask)
    began_s = cell.loop.time()
    with pytest.raises(Unavailable, match="yet to build"):
        cell.read(Tallies([], "sensor", {}, Selection(), cached=True))
    assert cell.loop.time() - began_s < 3 and not cell.reads._breaker("c").is_open


def test_a_replica_whose_worker_has_yet_to_start_is_passed_over(spread, monkeypatch):
    monkeypatch.setattr(Heavy, "patience_s", NEVER_S)
    cell = next(cell for cell in spread.site.plans[0].cells if "n1" not in cell.replicas)
    reads = spread.protocols["n1"].handler.args[0].reads
    monkeypatch.setattr(reads, "_sources", lambda *_: list(cell.replicas))
    spread.stop(slow := cell.replicas[0])
    spread.start(slow)
    for worker in spread.protocols[slow].handler.args[0].workers._all:
        worker.call = lambda *_: asyncio.sleep(NEVER_S)
    assert spread.get(f"/v1/history?id={cell.districts[0]}")["results"]


def test_a_replica_that_was_passed_over_still_answers_if_no_other_can(cell, monkeypatch):
    starting = cell.reads._sources("c")[0]

    async def ask(_, peer, __, question):
        if isinstance(question, Floor):
            return 0
        if peer != starting:
            raise Unavailable("this replica is still catching up")
        return await asyncio.sleep(5, ["rows"])

    monkeypatch.setattr(remote, "ask", ask)
    assert cell.read(Tallies([], "sensor", {}, Selection()))[0] == ["rows"]


@pytest.mark.parametrize("heir", ["n3", "n5"])
def test_a_read_that_fails_across_a_move_is_put_to_the_new_replicas(cell, monkeypatch, heir):
    async def ask(upstream, peer, *question):
        asked_s = cell.loop.time()
        await Cell.ask(upstream, peer, *question)
        if asked_s < moved_s:
            raise Unavailable("cannot reach n3: timed out")
        return peer

    monkeypatch.setattr(remote, "ask", ask)
    moved_s, cell.takes_s = cell.loop.time() + 1, dict.fromkeys(cell.takes_s, 1.5)
    cell.loop.call_at(moved_s, setattr, cell, "takes_s", dict.fromkeys(["n1", "n2", heir], 0.005))
    if heir == "n3":
        with pytest.raises(Unavailable, match="cannot reach n3"):
            cell.read()
    else:
        assert cell.read()[2] == 4
