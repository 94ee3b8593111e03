"""A reader cannot tell whether the lane or aiohttp answered."""

import contextlib
import random
import socket
import time
from http.client import parse_headers
from urllib.parse import quote

import pytest

from tests.api.rig import ODD_IDS, Rig, W, until
from vicinal.api.http import fastpath
from vicinal.client import Client, Unauthorized, Unavailable

TARGETS = [
    *(f"/v1/sensors/{quote(name, safe='')}" for name in [*ODD_IDS, "s9", "nowhere"]),
    *(f"/v1/sensors/{name}" for name in ("%FF", "%", "s%39", "%252F", "a%2fb", "s9/", "s9/history")),
    *(
        f"/v1/districts/d%2F0?{query}"
        for query in ("stat=avg,leq&confidence=0.8", "kind=x", "kind", "a=1", "&", "")
    ),
    "/v1/districts/d%2F0?kind=pm25&kind=noise",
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
    """The ids that the lane has answered for."""
    names, body = [], fastpath.newest_body
    monkeypatch.setattr(fastpath, "newest_body", lambda *args: names.append(args[2]) or body(*args))
    return names


def connect(rig):
    connection = socket.create_connection(("127.0.0.1", rig.site.node("n1").port), 30)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def request(target, more=""):
    return f"GET {target} HTTP/1.1\r\nHost: n1\r\n{more}\r\n".encode()


def answer(file):
    status, headers = file.readline(), dict(parse_headers(file))
    assert headers.pop("Date")
    headers.pop("Server", None)
    return status, headers, file.read(int(headers["Content-Length"]))


def through_aiohttp(rig, target):
    with connect(rig) as connection, connection.makefile("rb") as file:
        connection.sendall(request(target, "Content-Length: 0\r\n"))
        return answer(file)


def test_both_give_the_same_answers_on_one_connection(plain, taken):
    expected = [through_aiohttp(plain, target) for target in TARGETS]
    assert taken == []
    with connect(plain) as connection, connection.makefile("rb") as file:
        for target, wanted in zip(TARGETS * 2, expected * 2, strict=True):
            connection.sendall(request(target))
            assert answer(file) == wanted, target
    assert all(taken.count(name) >= 2 for name in ODD_IDS)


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
    monkeypatch.setattr(fastpath, "IDLE_S", 1.5)
    monkeypatch.setattr("vicinal.api.http.server.IDLE_S", 1.5)
    with Rig(tmp_path / "site") as rig, connect(rig) as connection, connection.makefile("rb") as file:
        rig.publish(W)
        until_s = time.monotonic() + 2
        while time.monotonic() < until_s:
            connection.sendall(request("/v1/sensors/s9"))
            assert b"200" in answer(file)[0]
        assert file.read() == b""


def test_the_lane_checks_tokens_and_majorities(tmp_path, taken):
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
    monkeypatch.setattr(fastpath.admission, "CONNECTIONS_MAX", 2)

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


def test_readers_that_hang_up_give_their_places_back(plain):
    with connect(plain) as held:
        held.sendall(request("/v1/sensors/s9"))
        assert held.recv(12).endswith(b"200")
        nodes = [each._node for each in list(fastpath._lanes.values())]
    node = next(each for each in nodes if each.site.path == plain.site.path)
    for _ in range(50):
        with connect(plain) as connection:
            connection.sendall(request("/v1/sensors/s9"))
    assert plain.raw("/v1/sensors/s9")[0] == 200
    until(lambda: node.limits.requests.inside == 0)
