"""Datagrams to a real node, from a client that is driven by hand."""

import asyncio
import socket
import time

import msgspec
import pytest

from tests.datagrams.ends import post
from tests.node.lone import Lone
from vicinal.core.reports import coap
from vicinal.core.reports.report import Batch, Outcome, Receipt
from vicinal.gateway.uplink.oscore_client import OscoreClient
from vicinal.node import node
from vicinal.node.ingest.submission import DELAY_S_MAX
from vicinal.site.auth.bearer import sender_id, token_proof
from vicinal.site.gateway_file import GatewayFile

pytestmark = pytest.mark.live


@pytest.fixture
def lone(tmp_path, monkeypatch):
    return Lone(tmp_path / "site", monkeypatch)


def play(lone, story):
    """The story begins with the receipt for a batch that has asked for a secret."""

    async def run():
        async with lone.running():
            await lone.publishes()
            _, answer = await lone.node._ingest.submit(f"Bearer {file.token}", batch(token=file.token))
            await story(file, batch, msgspec.msgpack.decode(answer, type=Receipt))

    def batch(*reports, **fields):
        return msgspec.msgpack.encode(Batch(file.roster.gateway, time.time(), list(reports), **fields))

    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    asyncio.run(asyncio.wait_for(run(), 120))


def test_a_datagram_that_was_held_up_is_answered_but_is_no_evidence_of_the_time(lone, monkeypatch):
    async def story(file, batch, receipt):
        client, heard = OscoreClient(receipt.secret, sender_id(token_proof(file.token))), []
        monkeypatch.setattr(lone.node._clock, "hear_gateway", lambda *what: heard.append(what))
        with socket.socket(type=socket.SOCK_DGRAM) as caller:
            caller.connect((file.links[0].host, file.links[0].port))
            assert (await post(client, caller, batch())).code == coap.UNAUTHORIZED
            while not heard:  # A busy machine may hold one up too.
                await post(client, caller, batch())
            held_up = batch(b"no report" * 15)
            await asyncio.sleep(DELAY_S_MAX)
            answer = await post(client, caller, held_up)
        assert msgspec.msgpack.decode(answer.body, type=Receipt).outcomes == [Outcome.REFUSED]
        assert len(heard) == 1

    play(lone, story)


def test_a_site_below_the_level_gives_no_secret(lone, monkeypatch):
    async def story(file, batch, receipt):
        assert not receipt.secret

    monkeypatch.setattr(node, "DATAGRAMS_LEVEL", lone.site.level + 1)
    play(lone, story)


def test_a_node_that_cannot_bind_udp_serves_https_and_says_so(lone):
    async def story(file, batch, receipt):
        assert not receipt.secret
        assert any("cannot listen on UDP" in text for text in lone.node._status().warnings)

    with socket.socket(type=socket.SOCK_DGRAM) as squatter:
        squatter.bind(("127.0.0.1", lone.site.settings.nodes[0].link_port))
        play(lone, story)
