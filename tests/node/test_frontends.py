"""Real front-end processes, before a backend that echoes."""

import asyncio
import time
from contextlib import asynccontextmanager
from functools import partial

import psutil
import pytest

from tests.gateway.centre import until
from tests.node.tier import Tier
from vicinal.aio import Background
from vicinal.node.ingest import frontend
from vicinal.node.ingest.frontends import Frontends
from vicinal.node.ingest.http import Inlet
from vicinal.node.ingest.server import GatewayServer, listen
from vicinal.site.auth import credentials, tls
from vicinal.site.auth.tokens import Access, Role
from vicinal.site.gateway_file import GatewayFile


class Port:
    def __init__(self, site, background):
        self.site, self.access, self.taken, self.writers = site, Access(site.path), [], []
        self.gateway = site.newest.cells[0].gateways[0]
        self.token = GatewayFile.read(site.path, self.gateway).token
        self.frontends = Frontends(
            [str(site.path), "n1"], self.access, self, background, connections_a_core=1
        )
        listening, context = listen("127.0.0.1", 0), tls.gateway_server_context(site, "n1")
        self.address = listening[0].getsockname()
        self.server = GatewayServer(listening, context, partial(Inlet, self), None, self.frontends.pass_on)

    def identify(self, proof, new_connection):
        return (gateway, 0) if (gateway := self.access.gateway_with(proof)) else None

    def take(self, gateway, body, reply, waited_s=0.0):
        self.taken.append((body, waited_s))
        reply(200, body + b"!")

    def flush_if_full(self):
        pass

    async def connect(self):
        context = tls.client_context(self.site.path)
        reader, writer = await asyncio.open_connection(*self.address, ssl=context, server_hostname="n1")
        self.writers.append(writer)
        return reader, writer

    def send(self, client, body, token=None, length=None):
        head = f"POST /v1/reports HTTP/1.1\r\nAuthorization: Bearer {token or self.token}\r\n"
        client[1].write(f"{head}Content-Length: {length or len(body)}\r\n\r\n".encode() + body)

    async def relayed(self):
        """A connection that a front end holds. Only those requests have waited."""
        while True:
            try:
                self.send(client := await self.connect(), b"hello")
                await client[0].readuntil(b"hello!")
            except (OSError, asyncio.IncompleteReadError):
                continue
            if self.taken[-1][1]:
                return client
            await asyncio.sleep(0.1)


@pytest.fixture
def port(tmp_path):
    site = Tier(tmp_path / "site", gateways=4).site

    @asynccontextmanager
    async def opened():
        async with asyncio.timeout(60), Background() as background:
            port = Port(site, background)
            try:
                yield port
            finally:
                port.server.close()
                for writer in port.writers:
                    writer.transport.abort()

    return opened


def test_each_request_gets_its_own_answer_and_a_drain_waits_for_them_all(port):
    async def run():
        async with port() as link:
            clients = [await link.relayed() for _ in range(10)]
            link.frontends._paused_until_s = time.monotonic() + 1
            for number, client in enumerate(clients):
                link.send(client, b"report %d" % number)
            await link.frontends.drained()
            assert sum(body.startswith(b"report") for body, _ in link.taken) == len(clients)
            for number, (reader, _) in enumerate(clients):
                assert (await reader.readuntil(b"!")).endswith(b"report %d!" % number)

    asyncio.run(run())


def test_a_stranger_is_refused_before_its_body_and_a_revoked_token_on_an_open_connection(port):
    async def run():
        async with port() as link:
            stranger, revoked = await link.relayed(), await link.relayed()
            link.send(stranger, b"", token="guessed", length=1000)
            assert (await stranger[0].read()).startswith(b"HTTP/1.1 401")
            credentials.revoke(link.site, Role.GATEWAY, link.gateway)
            link.access.reload()
            link.send(revoked, b"report")
            assert (await revoked[0].read()).startswith(b"HTTP/1.1 401")
            assert {body for body, _ in link.taken} == {b"hello"}

    asyncio.run(run())


def test_front_ends_that_are_killed_are_replaced(port):
    async def run():
        async with port() as link:
            reader, _ = await link.relayed()
            for process in psutil.Process().children():
                if str(link.site.path) in process.as_dict(["cmdline"], ad_value=[])["cmdline"]:
                    process.kill()
            assert not await reader.read()
            await link.frontends.drained()
            await link.relayed()
            await until(lambda: not any(each.connection.closed.is_set() for each in link.frontends._running))

    asyncio.run(run())


def test_a_long_queue_holds_handshakes_back_and_its_stale_requests_are_refused(monkeypatch):
    relay, answers, passed = frontend.Relay(), [], []

    class Parent:
        async def ask_now(self, requests):
            passed.extend(body for *_, body in requests.each)

    async def run():
        for now_s, body in (0.0, b"old"), (frontend.STALE_S + 1, b"new"):
            monkeypatch.setattr(frontend, "monotonic", lambda now_s=now_s: now_s)
            relay.take("proof", body, lambda status, _: answers.append(status))
        with pytest.raises(BlockingIOError):
            relay.hold_back()
        async with Background() as background:
            background.spawn(relay.run(Parent()))
            await relay.drained()
        assert not relay.hold_back()

    asyncio.run(run())
    assert (answers, passed) == ([503], [b"new"])
