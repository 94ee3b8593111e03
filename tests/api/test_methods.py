import socket

from tests.api.rig import START_S, W
from vicinal.api.http import streaming
from vicinal.api.http.server import routes


def test_head_gives_the_headers_of_get_and_no_body(town, monkeypatch):
    monkeypatch.setattr(streaming, "PIECE_BYTES", 4096)
    for path in ("/v1/districts", "/v1/sensors/s9", "/v1/sensors/none", "/v1/windows/latest", "/v1/changes"):
        with town.open(path) as got, town.open(path, method="HEAD") as head:
            assert head.status == got.status
            for name in ("Content-Type", "Content-Length"):
                assert head.getheader(name) == got.getheader(name), path


def test_nothing_follows_the_headers_of_head(rig, monkeypatch):
    monkeypatch.setattr(streaming, "PIECE_BYTES", 4096)
    rig.publish(W)
    for path in (b"/v1/districts", b"/v1/windows/latest", b"/v1/changes"):
        with socket.create_connection(("127.0.0.1", rig.site.node("n1").port), 30) as line:
            line.sendall(b"HEAD %b HTTP/1.1\r\nHost: n1\r\nConnection: close\r\n\r\n" % path)
            head, _, rest = b"".join(iter(lambda line=line: line.recv(65536), b"")).partition(b"\r\n\r\n")
        assert (head.split()[1], rest) == (b"200", b""), path


def test_a_wrong_method_is_told_the_right_ones(town):
    assert len({route.path for route in routes()}) == len(routes())
    for method, path, allowed in (
        ("GET", "/v1/reports", "POST"),
        ("PUT", "/v1/districts", "GET, HEAD, OPTIONS"),
    ):
        with town.open(path, method=method) as response:
            assert (response.status, response.getheader("Allow")) == (405, allowed)
    assert town.raw("/v1/nothing", method="PUT")[0] == 404


def test_history_reads_a_date_in_its_time_zone(rig):
    rig.publish([W - 1, W])
    path = "/v1/sensors/s9/history?"
    by_date = rig.get(f"{path}from=2023-11-15&to=2023-11-16")
    assert by_date["results"] and by_date == rig.get(f"{path}from={START_S}&to={START_S + 86_400}")
    path += "tz=Europe/Berlin&"
    assert rig.get(f"{path}from=2023-11-15") == rig.get(f"{path}from={START_S - 3600}")
