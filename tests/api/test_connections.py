"""How the read port treats connections, and that the fast path answers just as aiohttp does."""

import asyncio
import contextlib
import gzip
import io
import random
import socket
import ssl
import threading
import time
from types import SimpleNamespace
from urllib.parse import quote

import pytest
from aiohttp import http_parser

from tests.api.connecting import answer, connect, request, through_aiohttp
from tests.api.rig import ODD_IDS, START_S, Rig, W, small_city, until
from vicinal.api.http import admission
from vicinal.api.http import connection as connections
from vicinal.api.http.lane import Lane
from vicinal.client import Client, Unauthorized, Unavailable
from vicinal.rpc import acceptor
from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import reader_token

TARGETS = [
    *(f"/v1/sensors/{quote(name, safe='')}" for name in [*ODD_IDS, "s9", "nowhere"]),
    *(f"/v1/sensors/{name}" for name in ("%FF", "%", "s%39", "%252F", "a%2fb", "s9/", "s9/history")),
    *(
        f"/v1/districts/d%2F0?{query}"
        for query in ("stat=avg,leq&confidence=0.8", "kind=x", "kind", "a=1", "&", "")
    ),
    "/v1/districts/d%2F0?kind=pm25&kind=noise",
    *(
        f"/v1/point?lat={query}"
        for query in (
            "50.01&lon=5",
            "-0&lon=005.50&stat=leq",
            "91&lon=5",
            "50&lon=5&kind=x",
            "50&lon=5&lat=4",
        )
    ),
    "/v1/districts",
    "/healthz",
]


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("plain") / "site") as rig:
        rig.publish(W)
        yield rig


@pytest.fixture
def taken(monkeypatch):
    """The ids and spots that the fast path has admitted reads of."""
    names, by_cell = [], Lane._by_cell

    def noting(lane, scope, batch):
        names.extend(asked.read.subject for asked in batch)
        return by_cell(lane, scope, batch)

    monkeypatch.setattr(Lane, "_by_cell", noting)
    return names


def test_both_give_the_same_answers_on_one_connection(plain, taken):
    expected = [through_aiohttp(plain, target) for target in TARGETS]
    assert taken == []
    with connect(plain) as connection, connection.makefile("rb") as file:
        for target, wanted in zip(TARGETS * 2, expected * 2, strict=True):
            connection.sendall(request(target))
            assert answer(file) == wanted, target
    assert all(taken.count(name) >= 2 for name in ODD_IDS)
    assert taken.count((50.01, 5)) == 2


@pytest.mark.parametrize("origin", ["http://localhost:3000", "https://example.org"])
@pytest.mark.parametrize("target", ["/v1/sensors/s9", "/v1/sensors/nowhere"])
def test_both_let_the_same_pages_read(plain, taken, origin, target):
    with connect(plain) as connection, connection.makefile("rb") as file:
        connection.sendall(request(target, f"Origin: {origin}\r\n"))
        connection.sendall(request(target, f"Origin: {origin}\r\nContent-Length: 0\r\n"))
        assert (ours := answer(file)) == answer(file) and len(taken) == 1
    assert ("Access-Control-Allow-Origin" in ours[1]) == ("localhost" in origin)


def test_answers_keep_their_order_however_requests_are_cut_or_pipelined(plain):
    chance, expected = random.Random(0), {target: through_aiohttp(plain, target) for target in TARGETS}
    inside = request("/v1/sensors/s10")
    for _ in range(25):
        targets, pieces = chance.choices(TARGETS, k=6), []
        for target in targets:
            whole, cut = request(target), chance.randrange(1, 20)
            with_body = [request(target, f"Content-Length: {len(inside)}\r\n"), inside]
            pieces += chance.choice([[whole]] * 6 + [[whole[:cut], whole[cut:]], with_body])
        with connect(plain) as connection, connection.makefile("rb") as file:
            for piece in pieces:
                connection.sendall(piece)
                time.sleep(chance.choice([0, 0.001, 0.004]))
            assert [answer(file) for _ in targets] == [expected[target] for target in targets]


def test_a_busy_connection_stays_open_and_an_idle_one_is_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "IDLE_S_MAX", 1.5)
    with Rig(tmp_path / "site") as rig, connect(rig) as connection, connection.makefile("rb") as file:
        rig.publish(W)
        until_s = time.monotonic() + 2
        while time.monotonic() < until_s:
            connection.sendall(request("/v1/sensors/s9"))
            assert b"200" in answer(file)[0]
        assert file.read() == b""


def test_the_fast_path_checks_tokens_and_majorities(tmp_path, taken):
    with Rig(tmp_path / "site", secure=True) as rig:
        rig.publish(W)
        client = rig.client("n1", timeout_s=0)
        assert client.sensor("s9").num_rows == 2
        with (
            Client(rig.url("n1"), "wrong", rig.site.path / "ca.pem") as stranger,
            pytest.raises(Unauthorized),
        ):
            stranger.sensor("s10")
        rig.cut |= set(rig.names)
        with pytest.raises(Unavailable, match="no majority"):
            client.sensor("s11")
    assert taken == ["s9", "s11"]


def test_past_the_cap_the_longest_idle_connection_makes_room(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "CONNECTIONS_MAX", 2)

    def read(connection):
        connection.sendall(request("/v1/sensors/s9"))
        return answer(connection.makefile("rb"))[0]

    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        with connect(rig) as old, connect(rig) as idle:
            assert b"200" in read(idle) and b"200" in read(old)
            with connect(rig) as new:
                assert b"200" in read(new) and b"200" in read(old)
                with contextlib.suppress(ConnectionError):
                    assert idle.recv(1) == b""


@pytest.fixture
def port_of(monkeypatch):
    """Finds the connections of a rig's first node."""
    ports, add = [], connections.Connections.add
    monkeypatch.setattr(
        connections.Connections, "add", lambda port, new: ports.append(port) or add(port, new)
    )
    return lambda rig: rig.raw("/healthz") and ports[-1]


def test_readers_that_hang_up_give_their_places_back(plain, port_of):
    for _ in range(50):
        with connect(plain) as connection:
            connection.sendall(request("/v1/sensors/s9"))
    assert plain.raw("/v1/sensors/s9")[0] == 200
    port = port_of(plain)
    until(lambda: (port.node.limits.requests.inside, len(port.open), port.buffered) == (0, 0, 0))


@pytest.mark.parametrize("targets", [["/v1/sensors/s9"], ["/v1/sensors/s9/history"], TARGETS])
def test_a_reader_that_half_closes_gets_every_answer(plain, targets):
    with connect(plain) as connection, connection.makefile("rb") as file:
        connection.sendall(b"".join(map(request, targets)))
        connection.shutdown(socket.SHUT_WR)
        assert [answer(file) for _ in targets] == [through_aiohttp(plain, target) for target in targets]
        assert file.read() == b""


@pytest.mark.parametrize("target", ["/v1/sensors/s9", "/v1/sensors/s9/history", "/v1/windows/latest"])
@pytest.mark.parametrize(("in_tls", "in_tcp"), [(True, False), (False, True), (True, True)])
@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_tls_reader_that_half_closes_gets_every_answer(town, target, in_tls, in_tcp, version):
    context, incoming, outgoing = client_context(town.site.path), ssl.MemoryBIO(), ssl.MemoryBIO()
    context.minimum_version = context.maximum_version = version
    tls, answers = context.wrap_bio(incoming, outgoing, server_hostname="n1"), b""
    with connect(town) as connection:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                tls.do_handshake()
                break
            connection.sendall(outgoing.read())
            incoming.write(connection.recv(1 << 16))
        tls.write(request(target, f"Authorization: Bearer {reader_token(town.site.path)}\r\n") * 2)
        if in_tls:
            with contextlib.suppress(ssl.SSLWantReadError):
                tls.unwrap()
        connection.sendall(outgoing.read())
        if in_tcp:
            connection.shutdown(socket.SHUT_WR)
        while data := connection.recv(1 << 16):
            incoming.write(data)
    with contextlib.suppress(ssl.SSLZeroReturnError):
        while data := tls.read():
            answers += data
    file = io.BytesIO(answers)
    assert [answer(file)[2] for _ in range(2)] == [town.raw(target)[1]] * 2


def test_a_large_answer_comes_whole_over_tls(town, monkeypatch):
    whole = town.raw("/v1/windows/latest")
    monkeypatch.setattr("vicinal.rpc.tls.SEAL_BYTES", 1000)
    monkeypatch.setattr("vicinal.api.http.streaming.PIECE_BYTES", 4096)
    assert town.raw("/v1/windows/latest") == whole and len(whole[1]) > 20_000


@pytest.mark.parametrize("start", [b"", b"\x16\x03\x01\x02", request("/healthz")])
def test_a_handshake_that_fails_or_never_ends_is_dropped(town, monkeypatch, start):
    monkeypatch.setattr(acceptor, "HANDSHAKE_S", 0.1)
    with connect(town) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(start)
        while data := connection.recv(1 << 16):
            assert b"HTTP" not in data


def test_a_connection_is_read_again_after_a_long_pipeline(plain):
    with connect(plain) as connection, connection.makefile("rb") as file:
        for count in (200, 1):
            connection.sendall(request("/v1/sensors/s9") * count)
            assert all(b"200" in answer(file)[0] for _ in range(count))


def test_work_is_dropped_when_its_reader_gives_up(plain, port_of, monkeypatch):
    monkeypatch.setattr(connections, "HALF_CLOSE_S", 0.0)
    limits = port_of(plain).node.limits
    with connect(plain) as connection:
        connection.sendall(request(f"/v1/windows/{START_S + 100}?wait=30"))
        until(lambda: limits.waiters.inside)
    until(lambda: not limits.requests.inside, 10)


@pytest.mark.parametrize("target", ["/v1/sensors/s9", "/v1/windows/latest"])
def test_a_reader_that_pipelines_and_takes_nothing_holds_little_and_is_dropped(
    tmp_path, port_of, monkeypatch, target
):
    monkeypatch.setattr(admission, "STALL_S_MAX", 1.0)
    with Rig(tmp_path / "site") as rig, connect(rig) as connection:
        rig.publish(W)
        port, held = port_of(rig), []
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        with pytest.raises(ConnectionError):
            while True:
                connection.sendall(request(target) * 1000)
                held.append(port.buffered)
        assert max(held) < 1 << 20
        until(lambda: not port.open)


def test_a_slow_reader_is_stalled_only_once_it_takes_nothing(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(connections, "time", clock)
    port = SimpleNamespace(add=lambda _: None, stalled={}, open={}, buffered=0)

    async def run(accepted, reader):
        loop = asyncio.get_running_loop()
        transport, served = await loop.connect_accepted_socket(lambda: connections.Connection(port), accepted)
        served.busy = True
        transport.write(bytes(32 << 20))
        for _ in range(10):
            unsent, taken = transport.get_write_buffer_size(), 0
            while transport.get_write_buffer_size() == unsent:
                taken += len(await loop.sock_recv(reader, 4096))
                await asyncio.sleep(0.001)
            assert taken < 512 << 10
            clock.now_s += admission.STALL_S_MAX - 1
            served.note_progress()
            assert not served.overdue(clock.now_s)
        clock.now_s += admission.STALL_S_MAX + 1
        served.note_progress()
        assert served.overdue(clock.now_s)
        served.hang_up()
        await asyncio.sleep(0)

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        reader.connect(listener.getsockname())
        reader.setblocking(False)
        asyncio.run(run(listener.accept()[0], reader))


@pytest.mark.parametrize("start", [b"GET /v1/dis", request("/v1/districts", "Content-Length: 9\r\n")])
def test_a_request_that_never_ends_is_dropped(plain, monkeypatch, start):
    monkeypatch.setattr(admission, "STALL_S_MAX", 0.1)
    with connect(plain) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(start)
        while connection.recv(1 << 16):
            pass


def test_a_body_in_chunks_is_taken_and_ends_the_connection(plain):
    with connect(plain) as connection, connection.makefile("rb") as file:
        connection.sendall(request("/healthz", "Transfer-Encoding: chunked\r\n") + b"1\r\nx\r\n0\r\n\r\n")
        assert b"200" in answer(file)[0]
        assert file.read() == b""


def test_the_longest_subscription_is_taken_and_a_longer_request_is_refused_as_json(tmp_path):
    city = small_city(20, 10)
    city.sensor_ids[:] = [f"{number:04d}" + "é" * 98 for number in range(200)]
    with Rig(tmp_path / "site", city=city) as rig:
        rig.publish(W)
        change = next(rig.client().changes(scope="sensor", ids=city.sensor_ids, stat="avg"))
        assert change.results["id"].to_pylist() == city.sensor_ids
        with connect(rig) as connection, connection.makefile("rb") as file:
            connection.sendall(
                request("/v1/changes?id=" + "x" * admission.HEAD_BYTES_MAX)[: admission.HEAD_BYTES_MAX]
            )
            status, _, body = answer(file)
        assert b"400" in status and b'"error":"bad_request"' in body


def test_a_tls_session_can_be_resumed(town):
    client = town.client("n1")
    client.get("/healthz")
    client.close()
    with client.transport.open(town.url("n1"), "/healthz", 5) as response:
        assert response.fp.raw._sock.session_reused


def test_readers_who_left_during_a_pause_cost_no_handshake(tmp_path, port_of, monkeypatch):
    monkeypatch.setattr(acceptor, "WAIT_S", 3600)
    with Rig(tmp_path / "site", secure=True) as rig:
        limits, stalled, resume = port_of(rig).node.limits, threading.Event(), threading.Event()
        rig.loop.call_soon_threadsafe(lambda: (stalled.set(), resume.wait(30)))
        assert stalled.wait(30)
        for _ in range(300):
            connect(rig).close()
        resume.set()
        assert rig.raw("/healthz")[0] == 200
        until(lambda: limits.shed == 300)


def test_a_compressed_body_is_never_inflated(plain, monkeypatch):
    inflated, feed = [], http_parser.DeflateBuffer.feed_data
    monkeypatch.setattr(
        http_parser.DeflateBuffer, "feed_data", lambda *given: inflated.append(1) or feed(*given)
    )
    body = gzip.compress(bytes(1 << 22))
    head = b"POST /v1/reports HTTP/1.1\r\nHost: n1\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n"
    with connect(plain) as connection, connection.makefile("rb") as file:
        connection.sendall(head % len(body) + body + request("/healthz"))
        assert [answer(file)[0].split()[1] for _ in range(2)] == [b"401", b"200"]
    assert not inflated
