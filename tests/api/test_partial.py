"""Two cells on six nodes. The first loses its majority, and `partial=true` still reads the second."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.admin.editing import decide
from tests.api.degrading import at
from tests.api.rig import DARK, Rig, Stream, W, small_city, until
from vicinal.api.feed import sse
from vicinal.api.query import coordinator
from vicinal.api.routes import windows
from vicinal.client import Unavailable, unavailable

LOST, KEPT = ["d/0", "d/1"], {"d/2", "d/3"}
ROWS = ["districts?", "windows/latest?scope=district&", f"windows/{at(W)}?scope=district&", "history?"]
ROWS += ["history?step=hour&", "history?step=day&from=0&to=4000000000&"]


@pytest.fixture
def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(coordinator, "FLOOR_S", 0.0)
    monkeypatch.setattr(sse, "RETURN_S", 0.1)
    with Rig(tmp_path / "site", nodes=6, city=small_city(8), sensors_max=24) as started:
        started.publish([W, W + 1])
        yield started


def lose(rig):
    rig.cut.update({"n1", "n2"})


def ids(rows):
    return {row["id"] for row in rows}


def test_each_route_leaves_out_a_lost_cell_only_when_asked_and_names_its_districts(rig):
    paths = [f"/v1/{path}" for path in (*ROWS, "latest?", "suspects?")]
    for path in paths:
        assert rig.get(f"{path}partial=true", "n4") == rig.get(path, "n4") | {"unavailable": []}
        assert "unavailable" not in rig.get(path, "n4")
    lose(rig)
    for path in paths:
        rig.get(path, "n4", expect=503)
        rig.get(
            f"{path}partial=true", "n1", expect=503
        )  # It confirms no cell, so another node must be asked.
        for node in ("n3", "n4"):
            answer = rig.get(f"{path}partial=true", node)
            assert answer["unavailable"] == LOST
            assert "results" not in answer or ids(answer["results"]) == KEPT
    assert [each["cell"] for each in rig.get("/v1/latest?partial=true", "n4")["cells"]] == ["p1-c2"]
    assert rig.get("/v1/windows/latest?partial=true&format=geojson", "n4")["unavailable"] == LOST
    assert "CSV cannot say" in rig.get("/v1/districts?partial=true&format=csv", "n4", expect=400)["detail"]

    only = "/v1/windows/latest?partial=true&cell="
    assert rig.get(f"{only}p1-c1", "n4") == {"results": [], "unavailable": LOST}
    assert rig.get(f"{only}p1-c2", "n4")["unavailable"] == []
    for step in ("window", "hour"):
        answer = rig.get(f"/v1/history?partial=true&scope=sensor&id=s9&id=s40&step={step}", "n4")
        assert (ids(answer["results"]), answer["unavailable"]) == ({"s40"}, ["d/0"])
    assert rig.get("/v1/history?partial=true&id=d/1", "n4") == {
        "results": [],
        "next": None,
        "unavailable": ["d/1"],
    }


def test_the_client_marks_its_tables_and_serves_no_old_block_for_a_lost_cell(rig):
    client, hasty = rig.client("n1", "n4", timeout_s=60), rig.client("n4", timeout_s=0.2)
    assert unavailable(client.latest()) == []
    lose(rig)
    for read in (client.districts, client.latest, client.window, client.history):
        rows = read(partial=True)
        assert unavailable(rows) == LOST
        assert ids(row for row in rows.to_pylist() if row["scope"] == "district") == KEPT
        with pytest.raises(Unavailable):
            getattr(hasty, read.__name__)()
    assert next(client.changes(partial=True)).unavailable == tuple(LOST)
    rig.cut.clear()
    assert ids(client.latest().to_pylist()) == {*LOST, *KEPT}


def test_no_older_cell_stands_in_for_a_lost_one_and_no_hour_is_served_in_part(tmp_path):
    rig = Rig(tmp_path / "site", nodes=6, city=small_city(8))
    decide(rig.site, W + 10, sensors_max=24)
    with rig:
        rig.publish(range(W, W + 10))
        rig.publish(W + 10)
        rig.cut.update({"n4", "n5"})
        for path in ("districts?", "history?step=hour&", f"history?step=hour&to={at(W + 5)}&"):
            answer = rig.get(f"/v1/{path}partial=true")
            assert (ids(answer["results"]), answer["unavailable"]) == (set(LOST), sorted(KEPT))
        before = rig.get(f"/v1/history?to={at(W + 10)}&partial=true")
        assert (ids(before["results"]), before["unavailable"]) == ({*LOST, *KEPT}, [])


def follow(stream, seen, is_done):
    """Reads events until one is as wanted, and keeps the serial of each block."""
    deadline_s = time.monotonic() + 60
    while True:
        kind, data = stream.event()
        assert kind != "unavailable" and time.monotonic() < deadline_s, data
        if kind == "results":
            seen[data["cell"], data["window_start"]] = data["serial"]
        if is_done(data):
            return


@pytest.mark.parametrize("subscribed", ["before", "during", "resumed"])
def test_a_stream_goes_on_without_a_cell_and_then_sends_all_that_it_missed(rig, subscribed):
    seen, query = {}, "form=notice&partial=true"
    if subscribed == "during":
        lose(rig)
    stream = Stream(rig, query, "n4")
    lose(rig)
    follow(stream, seen, lambda event: event["unavailable"] == LOST)
    rig.publish([W + 2, W + 3])
    rig.publish(W, silent=[DARK])
    follow(stream, seen, lambda _: ("p1-c2", at(W + 3)) in seen)
    assert ("p1-c1", at(W + 2)) not in seen
    if subscribed == "resumed":
        stream.response.close()
        stream = Stream(rig, query, "n5", stream.cursor)
    with stream:
        rig.cut.clear()
        owed = {("p1-c1", at(window)): serial for window, serial in ((W, 2), (W + 2, 1), (W + 3, 1))}
        follow(stream, seen, lambda event: owed.items() <= seen.items() and event["unavailable"] == [])
        rig.cut.add("n4" if subscribed != "resumed" else "n5")
        until(lambda: stream.event()[0] == "unavailable")


@pytest.mark.parametrize("missed", [1, 4])
def test_the_latest_window_does_not_go_back_when_a_cell_returns(rig, monkeypatch, missed):
    def latest(node):
        answer = rig.get("/v1/windows/latest?scope=district&partial=true", node)
        return {row["window_start"] for row in answer["results"]}, answer["unavailable"]

    monkeypatch.setattr(windows, "STRAGGLER_S", 0.1)
    lose(rig)
    rig.publish(range(W + 2, top := W + 2 + missed), cell="p1-c2")
    assert latest("n4") == ({at(top - 1)}, LOST)
    rig.cut.clear()
    assert latest("n5") == ({at(top - 1)}, LOST)
    rig.publish(top - 1, cell="p1-c1")
    assert latest("n5") == ({at(top - 1)}, [])


def test_a_partial_read_waits_for_a_cell_that_is_a_moment_behind(rig, monkeypatch):
    monkeypatch.setattr(windows, "STRAGGLER_S", 60)
    rig.publish(W + 2, cell="p1-c2")
    with ThreadPoolExecutor() as pool:
        read = pool.submit(rig.get, "/v1/windows/latest?scope=district&partial=true", "n4")
        until(lambda: rig.protocols["n4"].handler.args[0].limits.waiters.inside)
        rig.publish(W + 2, cell="p1-c1")
        assert (ids(read.result()["results"]), read.result()["unavailable"]) == ({*LOST, *KEPT}, [])


def test_no_partial_read_goes_back_to_the_plan_before(tmp_path, monkeypatch):
    monkeypatch.setattr(windows, "STRAGGLER_S", 0.1)
    rig = Rig(tmp_path / "site", nodes=6, city=small_city(8))
    decide(rig.site, W + 1, sensors_max=24)
    with rig:
        rig.publish(W)
        rig.publish(W + 1, cell="p2-c2")
        pointer = rig.get("/v1/latest?partial=true")
        assert (pointer["plan"], pointer["unavailable"]) == (2, LOST)
        rig.cut.update({"n4", "n5"})
        status, body = rig.raw("/v1/windows/latest?partial=true")
        assert status == 503, body
