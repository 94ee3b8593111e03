"""A whole gateway, with windows of one second, and a stand-in for the nodes that also takes datagrams."""

import asyncio
import contextlib
from functools import partial

import msgspec
import pytest
import uvloop

from tests.gateway.centre import Centre, until
from tests.gateway.test_service import gateway_of
from vicinal.core.report import Batch
from vicinal.core.timing import Timing
from vicinal.gateway import service
from vicinal.gateway.uplink import datagrams, standby
from vicinal.node.ingest.datagrams import DatagramServer
from vicinal.node.ingest.keyring import NodeKeyring
from vicinal.site import paths
from vicinal.site.auth.tokens import Access

pytestmark = pytest.mark.live


class Ports:
    """The replicas' UDP ports."""

    def __init__(self, centre, stack):
        self.centre, self.blocked, self._tasks = centre, False, set()
        for replica, link in zip(centre.replicas, centre.file.links, strict=True):
            keyring = NodeKeyring(paths.node_key(centre.site.path, link.name), Access(centre.site.path))
            replica.secret_for = keyring.secret_for
            server = stack.enter_context(
                contextlib.closing(DatagramServer(keyring, partial(self._take, replica)))
            )
            server.listen(link.host, link.port)
            server._oscore.hear = partial(self._unless_blocked, server._oscore.hear)

    def _unless_blocked(self, hear, *datagram):
        return None if self.blocked else hear(*datagram)

    def _take(self, replica, arrivals):
        async def answer(arrival):
            arrival.reply(200, await replica.answer(msgspec.msgpack.decode(arrival.body, type=Batch)))

        self._tasks.update(asyncio.create_task(answer(each)) for each in arrivals)

    def batches(self):
        return sorted(
            (each for replica in self.centre.replicas for each in replica.batches), key=lambda b: b[0]
        )

    async def next_report(self, by_datagram, fell_back=False):
        def has_come():
            live = (batch for _, batch in self.batches()[before:] if len(batch.reports) == 1)
            return any((bool(each.echo_held_s), each.fell_back) == (by_datagram, fell_back) for each in live)

        before = len(self.batches())
        await until(has_come, 60)

    def connections(self):
        return [len(replica.connections) for replica in self.centre.replicas]


@pytest.fixture
def play(tmp_path, monkeypatch):
    async def main(story):
        with contextlib.ExitStack() as stack:
            async with Centre(tmp_path, Timing(1, 1)).running() as centre:
                await story(centre, Ports(centre, stack))

    monkeypatch.setattr(service, "CHORES_S", 0.2)
    monkeypatch.setattr(datagrams, "EXCHANGE_S_MAX", 1.5)
    monkeypatch.setattr(datagrams, "PROBE_S_MAX", 2.0)
    return lambda story: uvloop.run(main(story))


def test_it_falls_back_while_udp_is_blocked_says_so_and_returns(play):
    async def story(centre, ports):
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)
            ports.blocked = True
            await ports.next_report(by_datagram=False, fell_back=True)
            ports.blocked = False
            await ports.next_report(by_datagram=True)
        assert centre.windows() == set(range(min(centre.windows()), max(centre.windows()) + 1))

    play(story)


def test_in_a_large_site_a_restart_needs_no_handshake_and_a_block_finds_a_connection_open(play, monkeypatch):
    async def story(centre, ports):
        for replica in centre.replicas:
            replica.patience_s = 1.0
        async with gateway_of(centre):
            await until(lambda: all(any(b.echo_held_s for _, b in r.batches) for r in centre.replicas), 60)
            await until(lambda: (centre.data / "patience").exists())
        _, second, third = ports.connections()
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)
            assert not any(batch.token for _, batch in ports.batches()[-3:])
            may_dial.append(True)
            await until(lambda: ports.connections()[1] > second)
            await ports.next_report(by_datagram=True)
            ports.blocked, opened = True, set(centre.replicas[1].connections)
            blocked_at = len(centre.replicas[1].batches)
            await until(lambda: any(b.reports for _, b in centre.replicas[1].batches[blocked_at:]))
            assert (centre.replicas[1].connections, ports.connections()[2]) == (opened, third)

    may_dial = []
    monkeypatch.setattr(standby.Standby, "may_dial", lambda *_: bool(may_dial))
    play(story)


def test_a_stale_secret_is_replaced(play):
    async def story(centre, ports):
        keyrings = [replica.secret_for for replica in centre.replicas]
        for replica in centre.replicas:
            replica.secret_for = lambda *_: b"from an old disk"
        async with gateway_of(centre):
            await ports.next_report(by_datagram=False, fell_back=True)
        for replica, secret_for in zip(centre.replicas, keyrings, strict=True):
            replica.secret_for = secret_for
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)

    play(story)


def test_a_large_site_spreads_its_standbys_handshakes_over_minutes():
    pace = standby.Standby(lambda: 0.5)
    assert [pace.may_dial(at_s, 5.0) for at_s in (0, 119, 120, 121)] == [False, False, True, False]
    assert (pace.wanted([0, 1, 2], 0.0, 5.0), pace.wanted([0], 0.0, 5.0)) == ([1], [0])
    pace.large_s = 0.0
    assert pace.wanted([0, 1, 2], 60.0, 5.0) == [0, 1]
    assert standby.Standby(lambda: 0.99).may_dial(0.0, 0.08)
