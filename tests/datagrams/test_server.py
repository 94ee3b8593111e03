"""A node's UDP port, on real sockets."""

import asyncio
import contextlib
import socket
import sys
from unittest.mock import Mock

import pytest
import uvloop

from tests.datagrams.ends import KID, SECRET, OneToken, post
from tests.native import needs_extension
from tests.ports import free_ports
from vicinal.core.reports import coap
from vicinal.gateway.uplink.oscore_client import Answer, OscoreClient
from vicinal.node.ingest import datagrams, udp
from vicinal.node.ingest.datagrams import DatagramServer
from vicinal.node.ingest.hedges import Hedges
from vicinal.site.gateway_file import Secret

linux = pytest.mark.skipif(sys.platform != "linux", reason="needs Linux's loopback and SO_REUSEPORT")


@pytest.fixture
def port():
    return free_ports(1)[0]


@contextlib.contextmanager
def serving(port, taken, host="127.0.0.1"):
    def take_round(arrivals):
        taken.extend(each.body for each in arrivals)
        for each in arrivals:
            each.reply(200, b"stored " + each.body)

    with contextlib.closing(DatagramServer(OneToken(), take_round)) as server:
        server.listen(host, port)
        yield server


def test_aiocoap_is_served_through_restarts_of_both_ends(port):
    aiocoap = pytest.importorskip("aiocoap")
    from tests.datagrams.outside import Renewing

    async def story():
        for _ in range(2):
            client = await aiocoap.Context.create_client_context(transports=["oscore", "simple6"])
            client.client_credentials["coap://127.0.0.1:*"] = Renewing(SECRET, KID)
            for count in 270, 5:  # Past 255, the Partial IV has two bytes.
                with serving(port, taken):
                    for _ in range(count):
                        body = b"%480d" % len(taken)
                        asked = aiocoap.Message(
                            code=aiocoap.POST, uri=f"coap://127.0.0.1:{port}", payload=body
                        )
                        answer = await asyncio.wait_for(client.request(asked).response, 20)
                        assert (answer.code, answer.payload) == (aiocoap.CHANGED, b"stored " + body)
            await client.shutdown()

    taken = []
    asyncio.run(story())
    assert len(taken) == 550


@pytest.fixture(params=[pytest.param(True, marks=needs_extension), False], ids=["batched", "singly"])
def either_way(request, monkeypatch):
    monkeypatch.setattr(udp.UdpPort, "batches", request.param)


@linux
@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize("host", ["127.0.0.1", "0.0.0.0"])
def test_each_of_many_callers_gets_its_own_answer_whatever_its_length(port, host):
    async def story(stack):
        server, read = stack.enter_context(contextlib.closing(udp.UdpPort(host, port))), []
        callers = {
            bytes([at]) * 9 * at: stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            for at in range(200)
        }
        for data, caller in callers.items():
            caller.settimeout(10)
            caller.connect(("127.0.0.1", port))  # So it hears no answer to its port's former owner.
            caller.send(data)
            read += server.read() if len(data) % 70 == 0 else []
        read += server.read()
        server.send(bytes(70_000), read[0][1])  # It is too long, and must not hold up the rest.
        for data, source in read:
            server.send(b"to " + data, source)
        await asyncio.sleep(0)
        assert all(each.recv(9000) == b"to " + data[: coap.BYTES_MAX + 1] for data, each in callers.items())

    with contextlib.ExitStack() as stack:
        uvloop.run(story(stack))


def test_a_long_queue_is_read_by_rank_and_each_rank_is_passed_on(monkeypatch):
    class Port:
        def read(self):
            return [(waiting.pop(), None) for _ in range(len(waiting))]

        def send(self, data, _):
            answers.append(data)

        def send_some(self):
            pass

    def take_round(arrivals):
        for each in arrivals:
            taken.append(each.gateway)
            each.reply(200, b"stored")

    async def story():
        keyring = Mock(serials=lambda: ["1"], revision=int, holder=lambda proof: (proof, True))
        keyring.secrets = lambda kid: (str(kid[-1] % 3), [Secret(kid, "1")])
        ranking = datagrams.Ranking(lambda gateway: int(gateway or 0), lambda: taken.append("passed on"))
        server = DatagramServer(keyring, take_round, 10, ranking)
        server._port, clients = Port(), [OscoreClient(kid := at.to_bytes(7), kid) for at in range(240)]
        for _ in range(3):
            waiting.extend(client.request(b"report") for client in clients)
            del taken[:], answers[:]
            await server.drained()
            for client in clients:
                any(map(client.hear, answers))

    waiting, answers, taken = [], [], []
    monkeypatch.setattr(datagrams, "PASS_ON_S", -1)
    asyncio.run(story())
    assert taken == [*"0" * 80, "passed on", *"1" * 80, "passed on", *"2" * 80]


def test_the_hedge_follows_the_last_receipts_and_a_node_waits_for_what_it_has_told():
    hedges, seen_s = Hedges(10), []
    assert hedges.longest_s(5.0, 0.0) == 0
    for window, last_s in enumerate((1.99, 0.3, 0.3, 0.3, 0.3)):
        for wait_s in *(last_s * at / 999 for at in range(1000)), 9.0:
            hedges.note_receipt(wait_s, 10.0 * window)
        seen_s.append((hedges.longest_s(5.0, 10.0 * window), hedges.tell_s(5.0, 10.0 * window)))
    assert seen_s == [(3.5, 3.5), (3.5, 3.5), (3.5, 1.0), (1.0, 1.0), (1.0, 1.0)]
    assert hedges.longest_s(5.0, 500.0) == 0


@linux
@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize(("host", "called"), [("0.0.0.0", "127.0.0.5"), ("::", "::1")])
def test_a_node_with_several_addresses_answers_from_the_one_that_was_called(port, host, called):
    async def story():
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        with serving(port, [], host), socket.socket(family, socket.SOCK_DGRAM) as caller:
            try:
                caller.connect((called, port))  # It now hears no other address.
            except OSError:
                pytest.skip(f"this machine lacks {called}")
            client = OscoreClient(SECRET, KID)
            return [await post(client, caller, b"it") for _ in range(2)]

    assert uvloop.run(story())[1] == Answer(coap.CHANGED, b"stored it")


@linux
@pytest.mark.usefixtures("either_way")
def test_a_burst_outlasts_small_buffers_and_is_all_handed_on_when_drained(port, monkeypatch):
    def capped(*arguments, **options):
        (bound := bind(*arguments, **options)).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 106_496)
        return bound

    async def story():
        with serving(port, taken) as server, socket.socket(type=socket.SOCK_DGRAM) as caller:
            caller.connect(("127.0.0.1", port))
            await post(client := OscoreClient(SECRET, KID), caller, b"")
            for _ in range(1500):
                with socket.socket(type=socket.SOCK_DGRAM) as other:
                    other.sendto(OscoreClient(SECRET, KID).request(bytes(600)), ("127.0.0.1", port))
            caller.send(client.request(b"last"))
            await server.drained()
            assert (server.counters["link_datagrams"], taken, server.busy()) == (1502, [b"last"], False)

    bind, taken = udp._bound, []
    monkeypatch.setattr(udp, "_bound", capped)
    uvloop.run(story())


def test_a_port_that_is_taken_gives_a_warning_even_if_another_node_has_it(port):
    async def story():
        with serving(port, []) as first, serving(port, []) as second:
            await second.drained()
            assert (first.listening, first.warnings, second.listening) == (True, [], False)
            assert f"cannot listen on UDP port {port}" in second.warnings[0]

    uvloop.run(story())
