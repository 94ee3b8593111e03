"""A gateway's link to a real node."""

import asyncio
import contextlib
import socket
import time

import pytest

from tests.node.test_upkeep import Lone
from vicinal.core.errors import Unavailable
from vicinal.core.report import Batch, Outcome
from vicinal.gateway.uplink import datagrams
from vicinal.gateway.uplink.datagrams import Challenged, UseHttps
from vicinal.gateway.uplink.http import Link
from vicinal.gateway.uplink.oscore_client import OscoreClient
from vicinal.node import node
from vicinal.site.gateway_file import GatewayFile

pytestmark = pytest.mark.live


@pytest.fixture
def lone(tmp_path, monkeypatch):
    return Lone(tmp_path / "site", monkeypatch)


def play(lone, story):
    """The story begins once the link has had one receipt over HTTPS."""

    async def run():
        async with lone.running():
            await lone.publishes()
            with contextlib.closing(Link(file)) as link:
                await link.connect(0)
                await link.post(0, batch())
                await story(link, batch)

    def batch(*reports):
        return Batch(file.roster.gateway, time.time(), list(reports))

    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    asyncio.run(asyncio.wait_for(run(), 120))


def test_a_datagram_that_was_lost_is_sent_again_and_is_then_no_evidence_of_the_time(lone, monkeypatch):
    async def story(link, batch):
        def losing_one(client, body):
            lone.node._datagrams._oscore.hear = lambda *_: (
                vars(lone.node._datagrams._oscore).pop("hear") and None
            )
            return request(client, body)

        heard, request = [], OscoreClient.request
        monkeypatch.setattr(lone.node._clock, "hear_gateway", lambda *what: heard.append(what))
        with pytest.raises(Challenged):
            await link.datagrams.post(0, batch())
        while not heard:  # A busy machine may hold one up too.
            await link.datagrams.post(0, batch())
        monkeypatch.setattr(OscoreClient, "request", losing_one)
        began_s = time.monotonic()
        assert (await link.datagrams.post(0, batch(b"no report"))).outcomes == [Outcome.REFUSED]
        assert time.monotonic() - began_s >= datagrams.ACK_TIMEOUT_S - 0.01 and len(heard) == 1
        with pytest.raises(UseHttps):
            await link.datagrams.post(0, batch(bytes(1024)))

    play(lone, story)


def test_a_node_that_is_revoked_in_a_receipt_loses_its_secret(lone):
    async def story(link, batch):
        with pytest.raises(Challenged):
            await link.datagrams.post(0, batch())
        link._trust.revoked |= {link._idle[0][0].serial}
        with pytest.raises(Unavailable, match="revoked"):
            await link.datagrams.post(0, batch())
        assert not link.datagrams.has_secret(0)

    play(lone, story)


def test_a_site_below_the_level_gives_no_secret(lone, monkeypatch):
    async def story(link, _):
        assert not link.datagrams.has_secret(0) and not link.datagrams.wants_secret(0)

    monkeypatch.setattr(node, "DATAGRAMS_LEVEL", lone.site.level + 1)
    play(lone, story)


def test_a_node_that_cannot_bind_udp_serves_https_and_says_so(lone):
    async def story(link, _):
        assert not link.datagrams.has_secret(0)
        assert any("cannot listen on UDP" in text for text in lone.node._status().warnings)

    with socket.socket(type=socket.SOCK_DGRAM) as squatter:
        squatter.bind(("127.0.0.1", lone.site.settings.nodes[0].link_port))
        play(lone, story)
