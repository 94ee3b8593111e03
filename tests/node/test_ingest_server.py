"""The link port's connections: who is served first, and who is closed."""

import asyncio
import socket
from contextlib import asynccontextmanager, suppress

import pytest

from tests.node.tier import Tier
from vicinal.node.ingest import server
from vicinal.node.ingest.server import GatewayServer, listen
from vicinal.site.auth import tls


class Echo:
    """A client proves itself by sending its rank as a digit."""

    def __init__(self, heard, stream):
        self._heard, self._stream = heard, stream

    def data_received(self, data):
        if data[:1].isdigit():
            self._stream.prove(int(data[:1]))
        self._heard.append(data)
        self._stream.write(data * 500_000 if data == b"1" else data)


class Port:
    def __init__(self, site):
        self.site, self.heard, self.peers, self.writers = site, [], [], []
        self.address = "127.0.0.1", site.node("n1").link_port
        context = tls.gateway_server_context(site, "n1")
        self.server = GatewayServer(
            listen(*self.address), context, lambda one: Echo(self.heard, one), self.peers.append
        )

    async def connect(self, greeting=b""):
        reader, writer = await asyncio.open_connection(
            *self.address, ssl=tls.client_context(self.site.path), server_hostname="n1"
        )
        self.writers.append(writer)
        writer.write(greeting)
        await reader.readexactly(len(greeting))
        return reader, writer


@pytest.fixture
def port(tmp_path):
    site = Tier(tmp_path / "site", gateways=4).site

    @asynccontextmanager
    async def opened():
        port = Port(site)
        try:
            async with asyncio.timeout(60):
                yield port
        finally:
            port.server.close()
            for each in port.peers + port.writers:
                each.close()

    return opened


async def hangs_up(reader):
    with suppress(ConnectionError):
        return await reader.read() == b""
    return True


def test_drained_means_that_all_that_was_sent_has_been_read_lowest_rank_first(port):
    async def story():
        async with port() as opened:
            ranks = [b"7", b"2", b"5", b"3"]
            writers = [(await opened.connect(rank))[1] for rank in ranks]
            opened.heard.clear()
            for writer, rank in zip(writers, ranks, strict=True):
                writer.write(rank)
            await opened.server.drained()
            assert opened.heard == sorted(ranks)

    asyncio.run(story())


def test_a_pause_holds_back_gateways_that_are_queueing_and_loses_nothing(port):
    async def story():
        async with port() as opened:
            writer, loop = (await opened.connect(b"2"))[1], asyncio.get_running_loop()
            await opened.server.drained()
            opened.server.pause(3600)  # Nobody is queueing, so it does nothing.
            writer.write(b"3")
            draining = asyncio.create_task(opened.server.drained())
            await asyncio.sleep(0)
            paused_s = loop.time()
            opened.server.pause(0.3)
            await draining
            assert opened.heard == [b"2", b"3"] and loop.time() - paused_s >= 0.29

    asyncio.run(story())


def test_an_answer_larger_than_the_sockets_buffers_arrives_whole(port):
    async def story():
        async with port() as opened:
            reader, _ = await opened.connect(b"1")
            assert await reader.readexactly(499_999) == b"1" * 499_999

    asyncio.run(story())


def test_a_connection_with_no_token_is_closed_and_one_with_a_token_is_kept(port, monkeypatch):
    monkeypatch.setattr(server, "UNPROVEN_S", 1.0)
    monkeypatch.setattr(server, "SWEEP_S", 0.2)

    async def story():
        async with port() as opened:
            kept, writer = await opened.connect(b"2")
            mute, plain = await asyncio.open_connection(*opened.address)
            opened.writers.append(plain)
            assert await hangs_up((await opened.connect(b"no token"))[0])
            assert await hangs_up(mute)
            writer.write(b"3")
            assert await kept.read(1) == b"3"

    asyncio.run(story())


def test_at_the_limit_on_files_the_least_used_connection_makes_room_and_status_says_so(port, monkeypatch):
    monkeypatch.setattr(server.resource, "getrlimit", lambda _: (6, 6))

    async def story():
        async with port() as opened:
            (first, writer), (second, _), _ = [await opened.connect(b"2") for _ in range(3)]
            writer.write(b"3")
            assert (await first.read(1), opened.server.problems()) == (b"3", [])
            await opened.connect(b"4")
            assert await hangs_up(second)
            assert "ulimit" in opened.server.problems()[0]

    asyncio.run(story())


def test_a_peer_is_met_before_a_crowd_of_gateways_that_came_after_it(port):
    async def story():
        async with port() as opened:
            contexts = [tls.peer_context(opened.site, "n2"), *[tls.client_context(opened.site.path)] * 300]
            for context in contexts:
                client = context.wrap_socket(
                    socket.create_connection(opened.address),
                    server_hostname="n1",
                    do_handshake_on_connect=False,
                )
                opened.writers.append(client)
                client.setblocking(False)
                with suppress(OSError):
                    client.do_handshake()
            while not opened.peers:
                await asyncio.sleep(0)
            answered = [one for one in opened.writers if has_data(one)]
            assert len(answered) < 150

    def has_data(client):
        with suppress(BlockingIOError):
            return socket.socket.recv(client, 1, socket.MSG_PEEK)

    asyncio.run(story())


def test_handshakes_that_only_wait_push_out_no_connection_at_the_limit_on_files(port):
    def hold_back(*_):
        raise BlockingIOError

    async def story():
        async with port() as opened:
            reader, writer = await opened.connect(b"2")
            opened.server._streams_max, opened.server._pass_on = 2 * server.HANDSHAKES_A_JOB, hold_back
            for _ in range(3 * server.HANDSHAKES_A_JOB):
                opened.peers.append(caller := socket.create_connection(opened.address))
                caller.sendall(b"hello")
            while opened.server._accepting and not opened.server.counters["link_evictions"]:
                await asyncio.sleep(0.01)
            assert not opened.server.counters["link_evictions"]
            writer.write(b"3")
            assert await reader.readexactly(1) == b"3"

    asyncio.run(story())
