"""Which connection carries a live block and its commit, and when."""

import asyncio
from types import SimpleNamespace

from tests.site.cities import grid_city
from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background, monotonic_s
from vicinal.node.rpc import peers
from vicinal.replication.messages import Accept, Commit, Hello
from vicinal.replication.store import Value
from vicinal.site.provisioning.create import create_site

BALLOT = (1, "n1")


class Connection:
    """A block takes `block_s` on it, after those before."""

    def __init__(self, name, sent):
        self.name, self.sent, self.block_s, self._blocks = name, sent, 0.01, asyncio.Lock()
        self.pacer, self.closed, self.overflows = name == "bulk", asyncio.Event(), False
        self.narrow_s = self.wide_s = float("-inf")

    def pace(self):
        pass

    def has_overflowed(self):
        return self.overflows

    def judge(self, is_narrow):
        self.narrow_s = monotonic_s()

    def probe(self):
        self.sent.append((monotonic_s(), "probe", None))

    async def call(self, message, timeout_s, cancellable, urgent):
        self.sent.append((round(monotonic_s(), 2), self.name + " urgent" * urgent, type(message.request)))
        if type(message.request) is Accept:
            async with self._blocks:
                await asyncio.sleep(self.block_s)


def play(tmp_path, story):
    site, sent = create_site(tmp_path, grid_city(4)), []

    async def run():
        mesh = peers.Mesh(site, "n1", SimpleNamespace(peer=lambda _: "n2"), Background())
        lanes = SimpleNamespace(quick=Connection("quick", sent), bulk=Connection("bulk", sent))
        for lane, connection in (peers._Lane("n2"), lanes.quick), (peers._Lane("n2", True), lanes.bulk):
            mesh._connections[lane], mesh._certificates[lane] = connection, {}
        await story(lambda request: mesh.call("n2", "p1-c1", request, 5), lanes)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(run())
    return sent


def accept(window, serial=1):
    return Accept(BALLOT, Value(window, serial, b"", b"", b""))


def test_a_commit_follows_its_own_block_but_not_those_behind_it(tmp_path):
    async def story(call, lanes):
        lanes.bulk.block_s = 1.0
        await asyncio.gather(call(accept(7, 2)), call(accept(8, 2)), call(Commit(7, 2, BALLOT)))

    assert play(tmp_path, story)[2:] == [(1.0, "quick", Commit)]


def test_a_slow_block_has_the_link_tested_and_later_ones_are_paced_only_if_that_is_narrow(tmp_path):
    async def story(call, lanes):
        await call(accept(1))
        lanes.quick.block_s = 2 * peers.SLOW_BLOCK_S
        for window in range(2, 6):
            await call(accept(window))
        lanes.bulk.narrow_s = monotonic_s()
        await call(accept(6))

    lanes = [lane for _, lane, _ in play(tmp_path, story)]
    assert lanes == ["quick", "quick", "probe", "quick", "quick", "quick", "bulk urgent"]


def test_a_block_that_overflows_the_links_queue_needs_no_probe_and_that_finding_lasts_a_while(tmp_path):
    async def story(call, lanes):
        lanes.quick.block_s, lanes.quick.overflows = 2 * peers.SLOW_BLOCK_S, True
        await call(accept(1))
        lanes.bulk.wide_s, lanes.quick.block_s = monotonic_s(), 0.01
        await call(accept(2))
        await asyncio.sleep(peers.NARROW_S)
        await call(accept(3))

    assert [lane for _, lane, _ in play(tmp_path, story)] == ["quick", "bulk urgent", "quick"]


def test_a_narrow_link_that_carries_no_blocks_is_tested_again_now_and_then(tmp_path):
    async def story(call, lanes):
        lanes.bulk.narrow_s = monotonic_s()
        for _ in range(5):
            await asyncio.sleep(0.45 * peers.PROBE_AGAIN_S)
            await call(Hello("n1", ""))

    assert [lane for _, lane, _ in play(tmp_path, story)] == ["quick"] * 3 + ["probe"] + ["quick"] * 2
