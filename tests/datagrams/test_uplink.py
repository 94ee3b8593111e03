"""A whole gateway, with windows of one second, and a stand-in for the nodes that also takes datagrams."""

import contextlib
import random

import pytest
import uvloop

from tests.datagrams.ends import Ports
from tests.gateway.centre import Centre, until
from tests.gateway.serving import gateway_of
from vicinal.core.timing import Timing
from vicinal.gateway import control, service
from vicinal.gateway.uplink import datagrams, secrets, sender, transport_choice, udp_exchange
from vicinal.gateway.uplink.replica_selection import Router
from vicinal.gateway.uplink.send_budget import Need, SendBudget
from vicinal.gateway.uplink.sender import Uplink
from vicinal.gateway.uplink.transport_choice import STANDBY_PATIENCES, TransportChoice, Via
from vicinal.site.auth import credentials
from vicinal.site.auth.tokens import Role
from vicinal.site.provisioning import create

pytestmark = pytest.mark.live


@pytest.fixture
def play(tmp_path, monkeypatch):
    def play(story, large=False, dials=False):
        """A `large` site is as of 30,000 gateways, and opens spare connections only if `dials`."""

        async def main():
            with contextlib.ExitStack() as stack:
                async with Centre(tmp_path, Timing(1, 1)).running() as centre:
                    for replica in centre.replicas:
                        replica.patience_s = centre.file.patience_s
                    await story(centre, Ports(centre, stack))

        if large:
            monkeypatch.setattr(create, "PATIENCE_S_A_GATEWAY", 3.0)
            monkeypatch.setattr(Router, "datagram_hedge_s", lambda _: 3.0)  # A busy machine gets time.
        if large and not dials:
            monkeypatch.setattr(TransportChoice, "_may_call", lambda *_: False)
        uvloop.run(main())

    monkeypatch.setattr(service, "CHORES_S", 0.2)
    monkeypatch.setattr(udp_exchange, "EXCHANGE_S_MAX", 4.0)
    monkeypatch.setattr(datagrams, "PROBE_S_MAX", 2.0)
    return play


def test_it_falls_back_while_udp_is_blocked_says_so_and_returns(play):
    async def story(centre, ports):
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)
            ports.drops = bool
            await ports.next_report(by_datagram=False, fell_back=True)
            ports.drops = lambda data: False
            await ports.next_report(by_datagram=True)
        assert centre.windows() == set(range(min(centre.windows()), max(centre.windows()) + 1))

    play(story)


def test_a_lost_datagram_is_sent_again_before_the_hedge(play):
    async def story(centre, ports):
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)
            await ports.next_report(by_datagram=True)
            seen, began = set(), len(ports.batches())
            ports.drops = lambda data: data not in seen and not seen.add(data)
            for _ in range(3):
                await ports.next_report(by_datagram=True)
            assert all(batch.echo_held_s for _, batch in ports.batches()[began:] if batch.reports)

    play(story, large=True)


def test_a_large_site_needs_no_handshake_to_start_or_for_a_long_receipt(play):
    async def story(centre, ports):
        for replica in centre.replicas:
            replica.detail = random.Random(0).randbytes(2000).hex()
        async with gateway_of(centre):
            for _ in range(3):
                await ports.next_report(by_datagram=True)
        assert ports.connections() == [0, 0, 0]

    play(story, large=True)


def test_in_a_large_site_a_block_finds_a_connection_open_even_if_a_probe_meets_it_first(play, monkeypatch):
    async def story(centre, ports):
        async with gateway_of(centre):
            await until(lambda: ports.connections()[1])
            await ports.next_report(by_datagram=True)
            monkeypatch.setattr(TransportChoice, "_may_call", lambda *_: False)  # Now only reports dial.
            ports.drops, opened = bool, ports.connections()
            await uplinks[0]._probe(0, Via.DATAGRAM)
            await ports.next_report(by_datagram=False)
            assert ports.connections() == opened == [0, 1, 0]

    uplinks, warm = [], Uplink.warm
    monkeypatch.setattr(Uplink, "warm", lambda uplink: uplinks.append(uplink) or warm(uplink))
    monkeypatch.setattr(TransportChoice, "_may_call", lambda _, mean: mean == STANDBY_PATIENCES)
    play(story, large=True, dials=True)


def test_a_gateway_that_has_found_udp_blocked_starts_on_https_and_later_returns(play, monkeypatch):
    async def story(centre, ports):
        ports.drops = bool
        async with gateway_of(centre):
            await until(lambda: (kept := secrets.read_secrets(centre.data)) and kept.blocked, 60)
        monkeypatch.setattr(TransportChoice, "last_resort", lambda *_: None)
        async with gateway_of(centre):
            await ports.next_report(by_datagram=False, fell_back=True)
            ports.drops = lambda data: False
            await until(lambda: not secrets.read_secrets(centre.data).blocked, 60)

    monkeypatch.setattr(transport_choice, "FIRST_RESORT_S", 9.0)
    monkeypatch.setattr(
        TransportChoice, "_may_call", lambda _, mean: mean == transport_choice.RETURN_PATIENCES
    )
    play(story, large=True, dials=True)


def test_in_a_large_site_silence_brings_few_copies_and_then_none(play, monkeypatch):
    async def story(centre, ports):
        async with gateway_of(centre):
            for _ in range(8):
                await ports.next_report(by_datagram=True)
            sent = []
            ports.drops = lambda data: sent.append(data) or True
            await until(lambda: len(set(sent)) >= 6, 60)
        assert len(set(sent)) < len(sent) <= len(set(sent)) + 3 and ports.connections() == [0, 0, 0]

    monkeypatch.setattr(transport_choice, "FIRST_RESORT_S", 0.0)
    play(story, large=True)


def test_in_a_large_site_a_new_report_tries_two_replicas_however_long_the_silence(play, monkeypatch):
    async def story(centre, ports):
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)
            monkeypatch.setattr(SendBudget, "wait_s", lambda _, need: 60.0 * (need is not Need.NEW_REPORT))
            monkeypatch.setattr(Router, "failed", lambda *_: None)
            monkeypatch.setattr(Router, "datagram_hedge_s", lambda _: 0.3)
            ports.servers[0].close()
            for _ in range(3):
                await ports.next_report(by_datagram=True)

    monkeypatch.setattr(transport_choice, "FIRST_RESORT_S", 0.0)
    play(story, large=True)


def test_in_a_large_site_a_short_backlog_needs_no_handshake(play, monkeypatch):
    async def story(centre, ports):
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)
            first = max(centre.windows())
            control.hold(centre.data)
            await until(lambda: max(centre.fed) > first + 14)
            control.resume(centre.data)
            await until(lambda: centre.windows() >= set(range(first, first + 14)), 60)
        assert ports.connections() == [0, 0, 0]

    monkeypatch.setattr(transport_choice, "FIRST_RESORT_S", 0.0)
    monkeypatch.setattr(sender, "LIVE_S", 2.0)
    play(story, large=True)


def test_after_a_rotation_the_new_secret_is_fetched_before_the_old_one_ends(play):
    async def story(centre, ports):
        node = centre.file.links[0].name
        async with gateway_of(centre):
            await ports.next_report(by_datagram=True)
            old = secrets.read_secrets(centre.data).by_node[node].value
            credentials.rotate(centre.site, Role.NODE, node, 3600)
            await until(lambda: secrets.read_secrets(centre.data).by_node[node].value != old)
            await ports.next_report(by_datagram=True)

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
