"""A cell that does not answer holds up neither its own readers for long, nor the other cells' at all."""

import asyncio
from types import SimpleNamespace

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.aio import monotonic_s
from vicinal.api.http.admission import Limits
from vicinal.api.query import breaker, coordinator, remote
from vicinal.api.query.requests import Blocks
from vicinal.core.errors import AskerBehind, Unavailable


class Node:
    """Reads other nodes' cells on a virtual clock. Those that are `lost` answer nothing."""

    def __init__(self, *lost):
        self.lost, self.limits, self.calls, self.narrow = set(lost), Limits(), 0, ()
        plan, cell = SimpleNamespace(cells=[]), SimpleNamespace(replicas=["n1", "n2", "n3"])
        site = SimpleNamespace(span=lambda _: (0, 1 << 48), cell=lambda _: cell, newest=plan, plans=[plan])
        catalog = SimpleNamespace(site=site, cells_over=None)
        self.reads = coordinator.Coordinator("n4", catalog, None, self, self.limits)

    async def ask(self, peer, cell, request):
        self.calls += 1
        await asyncio.sleep(0.005)
        while cell in self.lost:
            await asyncio.sleep(0.01)
        return request.before_any()

    async def read(self, cell, after_s=0.0):
        """Whether it was answered, and how long it took."""
        await asyncio.sleep(after_s)
        began_s = monotonic_s()
        try:
            with self.limits.requests:
                await self.reads.newest(cell)
        except Unavailable:
            return False, monotonic_s() - began_s
        return True, monotonic_s() - began_s


@pytest.fixture
def run(monkeypatch):
    async def together(reads):
        return await asyncio.gather(*reads)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        monkeypatch.setattr(coordinator, "time", SimpleNamespace(monotonic=runner.get_loop().time))
        monkeypatch.setattr(remote, "ask", Node.ask)
        yield lambda *reads: runner.run(together(reads))


@pytest.mark.parametrize("lost", ["a", "abc"])
def test_a_crowd_on_lost_cells_leaves_room_for_the_readers_of_another(run, lost):
    node = Node(*lost)
    crowd = [node.read(lost[at % len(lost)], at / 4000) for at in range(8000)]
    sound = [node.read("sound", at / 10) for at in range(40)]
    assert all(answered for answered, _ in run(*sound, *crowd)[:40])


@pytest.mark.parametrize(("behind_s", "answered"), [(0.3, True), (60, False)])
def test_a_read_waits_a_moment_for_this_node_to_learn_of_a_move(run, monkeypatch, behind_s, answered):
    async def ask(*_):
        if monotonic_s() < first_s.setdefault("ask", monotonic_s()) + behind_s:
            raise Unavailable(f"no majority: n1 {AskerBehind.TEXT} 2")

    first_s = {}
    monkeypatch.setattr(remote, "ask", ask)
    assert run(Node().read("a"))[0][0] == answered


@pytest.mark.parametrize(("paused", "took_s"), [(True, 2.5), (False, 8)])
def test_a_heavy_read_leaves_a_replica_that_is_paused_but_not_one_that_is_slow(
    run, monkeypatch, paused, took_s
):
    async def ask(_, peer, cell, request):
        if isinstance(request, Blocks):
            asked.append(peer)
        if peer in asked[:1] and (paused or isinstance(request, Blocks)):
            await asyncio.sleep(8)
        return 0

    async def read():
        began_s = monotonic_s()
        await Node().reads.ask("a", Blocks(0, 1))
        return monotonic_s() - began_s

    asked = []
    monkeypatch.setattr(remote, "ask", ask)
    assert run(read()) == [pytest.approx(took_s)]


def test_once_a_read_has_timed_out_the_next_are_refused_quickly_until_the_cell_is_back(run):
    node = Node("a")
    assert run(node.read("a")) == [(False, pytest.approx(3, abs=0.1))]
    later = run(*(node.read("a", at / 10) for at in range(100)))
    assert max(took_s for _, took_s in later) < breaker.PROBE_WAIT_S + 0.05
    assert node.calls <= 15
    node.lost.clear()
    assert run(node.read("a"))[0][0]
