"""The change feed delivers every new or revised window at least once, on whichever node a reader resumes."""

import itertools
import random
import socket

import numpy as np
import pytest
from msgspec.structs import replace

from tests.admin.editing import decide
from tests.api.rig import DARK, REMOTE, START_S, Rig, Stream, W, small_city, until
from tests.api.samples import mark
from vicinal.api.feed import cursor, sse
from vicinal.api.feed.subscription import Subscription
from vicinal.api.http import admission
from vicinal.replication.store import SPAN
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, read_configurations, write_configuration
from vicinal.site.settings import write_settings


@pytest.fixture(autouse=True)
def quick_heartbeats(monkeypatch):
    monkeypatch.setattr(sse, "HEARTBEAT_S", 0.05)


def marks_until_quiet(rig, stream):
    """Reads until the stream's cursor is the one that any reader has who lacks nothing."""
    with Stream(rig, "form=notice") as fresh:
        fresh.results()
    events = []
    until(lambda: stream.cursor == fresh.cursor or events.append(stream.event()))
    assert stream.event()[0] == "heartbeat"
    return [mark(data) for kind, data in events if kind == "results"]


def test_it_starts_at_the_newest_window_and_pushes_new_and_revised_ones(rig):
    rig.publish([W, W + 1])
    with Stream(rig) as stream:
        assert stream.results()["results"] == rig.get("/v1/districts")["results"]
        rig.publish(W + 2)
        assert mark(stream.results()) == (W + 2, 1)
        rig.publish(W)
        assert mark(stream.results()) == (W, 2)
        assert marks_until_quiet(rig, stream) == []


def test_a_reader_that_subscribes_before_anything_is_published_misses_nothing(rig):
    with Stream(rig) as stream:
        away = stream.cursor
        rig.publish(W)
        assert mark(stream.results()) == (W, 1)
    with Stream(rig, node="n2", cursor=away) as stream:
        assert marks_until_quiet(rig, stream) == [(W, 1)]


def test_a_cursor_covers_what_happened_while_the_reader_was_away(rig):
    old = W - 30 * 8640
    rig.publish([old, old + 1, W - 400, *range(W, W + 50)])
    with Stream(rig, "form=notice") as stream:
        assert marks_until_quiet(rig, stream) == [(W + 49, 1)]
    with Stream(rig, "form=notice", "n2", stream.cursor) as stream:
        assert marks_until_quiet(rig, stream) == []
    rig.publish([old, W - 399, W + 20, W + 50, W + 51])
    with Stream(rig, "form=notice", "n3", stream.cursor) as stream:
        marks = marks_until_quiet(rig, stream)
    assert marks == [(W + 50, 1), (W + 51, 1), (old, 2), (W - 400, 1), (W - 399, 1), (W + 20, 2)]


@pytest.mark.parametrize("seed", range(3))
def test_a_reader_that_leaves_at_any_event_ends_with_every_serial(rig, seed):
    chance, held, place, newest = random.Random(seed), {}, None, W
    rig.publish(W)

    def publish():
        nonlocal newest
        newest += chance.choice([0, 1, 1, 100])
        rig.publish({newest, *(chance.randint(W, newest) for _ in range(chance.randrange(3)))})

    def take(marks):
        for window, serial in marks:
            assert serial >= held.get(window, 0)
            held[window] = serial

    for node in chance.choices(rig.names, k=20):
        with Stream(rig, f"form=notice&from={START_S}", node, place) as stream:
            publish()
            take([mark(stream.results())])
            take(
                mark(data)
                for kind, data in (stream.event() for _ in range(chance.randrange(6)))
                if kind == "results"
            )
            place = stream.cursor
        publish()
    with Stream(rig, "form=notice", cursor=place) as stream:
        take(marks_until_quiet(rig, stream))
    assert held == {window: serial for (_, window), serial in rig.serials.items()}


def test_a_cursor_that_is_too_old_is_refused_and_not_cut_short(rig):
    rig.publish(W - 80 * 8640)
    with Stream(rig) as stream:
        stream.results()
    rig.publish(W)
    for query in (f"cursor={stream.cursor}", "from=0"):
        assert "export" in rig.get(f"/v1/changes?{query}", "n2", expect=400)["detail"]


@pytest.mark.parametrize("reach", [1, 2, 25, 841, 1024])
def test_a_cursors_ranges_tile_the_past(reach):
    for edge in range(W - 40, W + 400, 3):
        ranges = cursor.ranges(edge, reach)
        assert ranges[0][1] == edge
        assert all(newer[0] == older[1] for newer, older in itertools.pairwise(ranges))
        assert ranges[-1][0] == ((edge - 1) // SPAN - reach) * SPAN
        assert len(ranges) < 16


def test_filters_and_the_compact_form(town):
    with Stream(town, "scope=sensor,district&id=a%2Fb&id=d%2F1&kind=temperature&stat=avg") as stream:
        assert [row["id"] for row in stream.results()["results"]] == ["a/b", "d/1"]
    with Stream(town, "scope=sensor,district") as stream:
        assert stream.results()["results"] == town.get("/v1/windows/latest")["results"]
    client = town.client()
    change = next(client.changes(form="compact", confidence=0.8))
    rows = client.window(scope="sensor", stat="avg", confidence=0.8)
    assert client.cell_sensors(change.cell)["id"].to_pylist() == rows["id"].to_pylist()
    for name in ("mean", "lo", "hi"):
        np.testing.assert_allclose(change.sensors[name], rows[name].to_numpy(), rtol=1e-6)
    assert set(change.sensors["status"].to_pylist()) == {0, 1, 2}
    assert change.silent_gateways == [f"g{DARK}", f"g{REMOTE}"]
    assert change.results.num_rows == 18


def test_a_node_that_loses_its_majority_ends_the_stream(rig):
    with Stream(rig) as stream:
        rig.cut |= {"n2", "n3"}
        kind, data = until(lambda: (event := stream.event())[0] != "heartbeat" and event)
        assert (kind, data["error"]) == ("unavailable", "unavailable")
        assert stream.response.read() == b""


def test_a_node_follows_cells_that_it_does_not_hold(tmp_path):
    with Rig(tmp_path / "site", nodes=5, city=small_city(10), sensors_max=12) as rig, Stream(rig) as stream:
        cells = sorted(cell.id for cell in rig.site.plans[0].cells)
        for serial in (1, 2):
            rig.publish(W)
            events = [stream.results() for _ in cells]
            assert sorted((event["cell"], event["serial"]) for event in events) == [
                (cell, serial) for cell in cells
            ]


def test_subscribers_are_bounded_and_one_that_does_not_read_is_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "SUBSCRIBERS_MAX", 2)
    monkeypatch.setattr(admission, "STALL_S_MAX", 1.0)
    with Rig(tmp_path / "site", city=small_city(20, 20)) as rig, socket.socket() as stalled:
        stalled.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        stalled.connect(("127.0.0.1", rig.site.node("n1").port))
        stalled.sendall(b"GET /v1/changes?scope=sensor HTTP/1.1\r\nHost: n1\r\n\r\n")
        stalled.recv(1)
        with Stream(rig, "form=notice") as lively:
            assert rig.get("/v1/changes", expect=503)["error"] == "overloaded"
            rig.publish(range(W, W + 100))
            assert [mark(lively.results()) for _ in range(100)] == [(W + at, 1) for at in range(100)]
            until(lambda: rig.get("/v1/status")["subscribers"] == 1)
        until(lambda: rig.get("/v1/status")["subscribers"] == 0)


def test_a_plan_that_comes_while_a_reader_subscribes_ends_its_stream(rig, monkeypatch):
    rig.publish(W)
    site, city, begin = rig.site, small_city(8), Subscription.begin
    write_configuration(
        site.path, Header(site.id, site.settings.timing, 2, W + 9, cut_cells(city, rig.names, 2)), city
    )

    async def begin_as_the_plan_comes(self, *arguments):
        await begin(self, *arguments)
        self._reads._catalog.site.extend(read_configurations(site.path))

    monkeypatch.setattr(Subscription, "begin", begin_as_the_plan_comes)
    with Stream(rig) as stream:
        assert "unavailable" in (stream.event()[0] for _ in range(10))


def test_a_stream_ends_when_late_data_may_reach_further_back_than_it_watches(rig, monkeypatch):
    rig.publish(W)
    monkeypatch.setattr(sse, "HEARTBEAT_S", 0.05)
    begin = Subscription.begin

    async def begin_as_the_edit_comes(self, *arguments):
        await begin(self, *arguments)
        write_settings(rig.site.path, replace(rig.site.settings, lateness_days=70))
        decide(self._reads._catalog.site, W + 9)

    monkeypatch.setattr(Subscription, "begin", begin_as_the_edit_comes)
    with Stream(rig) as stream:
        assert "unavailable" in (stream.event()[0] for _ in range(10))
