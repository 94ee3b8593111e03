"""A gateway's uplink, before nodes whose queues are long."""

import asyncio
import socket
import time
from contextlib import closing
from unittest.mock import Mock

import pytest
import uvloop

from tests.gateway.centre import Centre, until
from tests.gateway.serving import gateway_of
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Batch
from vicinal.core.timing import Timing
from vicinal.gateway.clock import Clock
from vicinal.gateway.notices import Notices
from vicinal.gateway.patience import KeptPatience
from vicinal.gateway.service import Gateway
from vicinal.gateway.uplink.http import Link, _Connection
from vicinal.gateway.uplink.sender import Uplink
from vicinal.node.ingest.server import GatewayServer, listen
from vicinal.site.auth.tls import CURVES, gateway_server_context


@pytest.fixture
def centre(tmp_path):
    return Centre(tmp_path, Timing(1, 1))


def run_until(centre, condition):
    async def story():
        async with centre.running(), gateway_of(centre):
            await until(condition, timeout_s=90)

    uvloop.run(story())


def test_a_small_request_that_is_given_up_is_reset_so_that_the_kernel_cannot_send_it_later():
    async def give_up(address):
        _, connection = await asyncio.get_running_loop().create_connection(_Connection, *address)
        with pytest.raises(TimeoutError):
            await connection.exchange(b"small", 0.01)
        connection.abort()
        await asyncio.sleep(0)

    with socket.create_server(("127.0.0.1", 0)) as server:
        uvloop.run(give_up(server.getsockname()))
        with server.accept()[0] as accepted, pytest.raises(ConnectionResetError):
            while accepted.recv(100):
                pass


@pytest.mark.parametrize("held_s, left_out_s", [(0.5, 0.5), (0.0, 0.0), (-1.0, 0.0), (1e6, 0.0)])
def test_the_clock_check_leaves_out_a_possible_time_in_the_queue(centre, monkeypatch, held_s, left_out_s):
    judged, judge = [], Clock.judge

    def noting(clock, sent_s, *rest):
        judged.append(sent_s)
        return judge(clock, sent_s, *rest)

    monkeypatch.setattr(Clock, "judge", noting)
    for replica in centre.replicas:
        replica.delay, replica.held_s = lambda: 0.6, held_s
    run_until(centre, lambda: judged)
    assert judged[0] in [batch.sent_s + left_out_s for each in centre.replicas for _, batch in each.batches]


@pytest.mark.parametrize("refusals, curve", list(enumerate(CURVES)))
def test_it_offers_the_cheap_curve_first_and_the_other_to_a_node_that_lacks_it(centre, refusals, curve):
    node, link = centre.file.links[0], Link(centre.file)
    context = gateway_server_context(centre.site, node.name)
    context.set_ecdh_curve(curve)

    async def story():
        with (
            closing(GatewayServer(listen(node.host, node.port), context, lambda _: Mock(), None)),
            closing(link),
        ):
            for _ in range(refusals):
                with pytest.raises(Unavailable):
                    await link.connect(0)
            await link.connect(0)

    uvloop.run(story())


@pytest.mark.parametrize("patience_s, connections", [(0.0, 2), (60.0, 1)])
def test_a_request_waits_for_a_connection_that_is_in_a_healthy_nodes_queue(centre, patience_s, connections):
    first = centre.replicas[0]

    async def post(link):
        await link.connect(0, patience_s)
        await link.post(0, Batch("g", 0.0, []))

    async def story():
        async with centre.running(), asyncio.TaskGroup() as posts:
            first.awake.clear()
            posts.create_task(post(link := Link(centre.file)))
            await until(lambda: first.batches)
            posts.create_task(post(link))
            await asyncio.sleep(0.5)
            await until(lambda: len(first.connections) >= connections)
            first.awake.set()
        link.close()

    uvloop.run(story())
    assert (len(first.batches), len(first.connections)) == (2, connections)


def test_a_hedge_that_connects_after_the_receipt_does_not_send_the_report_again(centre, monkeypatch):
    first, second, _ = centre.replicas
    connect, post, stored, late, repeated = Link.connect, Link.post, [], [], []

    async def connect_late(link, replica, *rest):
        await connect(link, replica, *rest)
        if replica and (before := len(stored)):
            await until(lambda: len(stored) > before, timeout_s=90)
            late.append(replica)
            await connect(link, replica, *rest)

    async def noting(link, replica, batch):
        repeated.extend(set(batch.reports).intersection(stored))
        receipt = await post(link, replica, batch)
        stored.extend(batch.reports)
        return receipt

    monkeypatch.setattr(Link, "connect", connect_late)
    monkeypatch.setattr(Link, "post", noting)
    monkeypatch.setattr("vicinal.gateway.uplink.replica_selection.Router.hedge_s", lambda *_, **__: 0.2)
    first.delay = second.delay = lambda: 0.5
    run_until(centre, lambda: len(late) >= 6)
    assert not repeated


@pytest.mark.parametrize("patience_s", [0.0, 60.0])
def test_no_other_node_is_dialled_while_a_handshake_is_in_a_healthy_nodes_queue(centre, patience_s):
    async def story():
        link, node, accepted = Link(centre.file), centre.file.links[0], []
        async with centre.running(), Background() as background:
            await centre.replicas[0].stop()
            async with await asyncio.start_server(lambda _, end: accepted.append(end), node.host, node.port):
                background.attempt(link.connect(0, patience_s))
                await until(lambda: accepted and link._shaking)
                hedge = background.attempt(link.connect(1, patience_s))
                await asyncio.wait([hedge], timeout=0.5 if patience_s else None)
                assert hedge.done() == (not patience_s)
                accepted[0].transport.abort()
                await hedge
        link.close()

    uvloop.run(story())


def test_a_gateway_whose_file_has_no_patience_paces_its_first_dial_after_a_restart(centre, monkeypatch):
    for replica in centre.replicas:
        replica.patience_s = 4.8
    run_until(centre, (centre.data / "patience").exists)
    paces_s, connect = [], Link.connect

    def noting(link, replica, patience_s=0.0):
        paces_s.append(patience_s)
        return connect(link, replica, patience_s)

    monkeypatch.setattr(Link, "connect", noting)
    run_until(centre, lambda: paces_s)
    assert (centre.file.patience_s, paces_s[0]) == (0, 5)


def test_a_gateway_that_restarts_with_a_verified_clock_calls_at_once(centre, monkeypatch):
    """Its first chores may come only after the next close, which would then not wait for it."""

    async def never(*_):
        await asyncio.Event().wait()

    async def story():
        first = centre.replicas[0]
        async with centre.running():
            async with gateway_of(centre):
                await until(centre.windows)
            for owner, name in (Gateway, "_do_chores"), (Gateway, "_close_windows"), (Uplink, "_drain"):
                monkeypatch.setattr(owner, name, never)
            restarted_s = time.time()
            async with gateway_of(centre):
                await until(lambda: any(batch.sent_s > restarted_s for _, batch in first.batches))
        assert first.batches[-1][1].steady and not first.batches[-1][1].reports

    uvloop.run(story())


@pytest.mark.parametrize("default_s, told_s", [(0, 0.08), (5, 0.08), (0, -1.0), (0, float("nan"))])
def test_patience_is_written_only_where_it_differs_from_the_files(tmp_path, default_s, told_s):
    KeptPatience(tmp_path, default_s, Notices("g")).keep(told_s)
    assert KeptPatience(tmp_path, default_s, Notices("g")).seconds == 0
    assert any(tmp_path.iterdir()) == bool(default_s)
