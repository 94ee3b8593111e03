"""With one node down and another restarted, only new windows can be confirmed."""

import asyncio
from urllib.parse import quote

import pyarrow as pa
import pytest

from tests.api.rig import DARK, ODD_IDS, START_S, Protocol, Rig, Stream, W, until
from vicinal.api.query import coordinator, remote
from vicinal.api.query.requests import Serials
from vicinal.api.routes import history
from vicinal.client import IncompleteHistory, Unavailable
from vicinal.core.timing import time_text
from vicinal.schema.limits import FINAL_BEFORE

FRESH = W + 400
"""The first window that the restarted node is trusted with."""


@pytest.fixture
def rig(tmp_path, monkeypatch):
    """An exact hour, an estimated window, an exact one that only n1 has, and an exact one."""
    monkeypatch.setattr(coordinator, "FLOOR_S", 0.0)
    with Rig(tmp_path / "site") as started:
        started.publish(range(W, W + 360))
        started.publish(W + 360, silent=[DARK])
        started.publish(W + 361, on=["n1", "n3"])
        started.publish(W + 362)
        yield started


def degrade(rig):
    rig.cut.add("n3")
    rig.trusted["n2"] = FRESH
    rig.publish([FRESH, FRESH + 1], silent=[DARK])


def recover(rig):
    rig.run(rig.commit(rig.cell, [rig.value(rig.cell, W + 361, 1)], ["n2"]))
    rig.cut.clear()
    rig.trusted["n2"] = 0


def seen(answer):
    return [(row["window_start"], row["status"]) for row in answer["results"]]


def at(window):
    return time_text(window * 10)


@pytest.mark.parametrize("node", ["n1", "n2"])
def test_history_has_the_new_windows_and_the_old_rows_that_are_final(rig, node):
    degrade(rig)
    answer = rig.get(f"/v1/sensors/s9/history?stat=avg&from={START_S + 3590}", node)
    assert seen(answer) == [
        (at(W + 359), "exact"),
        (at(W + 362), "exact"),
        (at(FRESH), "partial"),
        (at(FRESH + 1), "partial"),
    ]
    assert answer["final_before"] == at(FRESH)
    assert seen(rig.get("/v1/sensors/s9/history?stat=avg&step=hour", node)) == [(at(W), "exact")]
    with rig.open(f"/v1/sensors/s9/history?from={FRESH * 10}", node) as response:
        assert (response.status, response.getheader(FINAL_BEFORE)) == (200, None)
    with pytest.warns(IncompleteHistory):
        assert rig.client(node).sensor_history("s9", 0, stat="avg").num_rows == 363
    for more in ("format=csv", "view=screened"):
        rig.get(f"/v1/sensors/s9/history?{more}", node, expect=503)


def test_a_named_window_is_served_only_if_it_is_final(rig):
    degrade(rig)
    for node in ("n1", "n2"):
        assert seen(rig.get(f"/v1/sensors/s20?stat=avg&at={at(W + 360)}", node)) == [(at(W + 360), "exact")]
        assert rig.get(f"/v1/windows/{at(W + 362)}", node)["results"]
        for refused in (W + 360, W + 361, W + 363):
            rig.get(f"/v1/sensors/s9?at={at(refused)}", node, expect=503)
            rig.get(f"/v1/windows/{at(refused)}", node, expect=503)


def test_a_read_of_old_windows_fails_no_read_of_new_ones_that_shares_its_confirm(rig):
    degrade(rig)

    async def both():
        asks = (remote.ask(rig.protocols["n2"], "n1", rig.cell, Serials(w, w + 1)) for w in (W, FRESH))
        return await asyncio.gather(*asks, return_exceptions=True)

    for _ in range(20):
        old, new = rig.run(both())
        assert (type(old), new) == (Unavailable, {FRESH: 1})


def test_nothing_old_is_served_unless_a_replica_has_caught_up(rig):
    degrade(rig)
    rig.trusted["n1"] = FRESH
    assert seen(rig.get("/v1/sensors/s9/history?stat=avg")) == [
        (at(FRESH), "partial"),
        (at(FRESH + 1), "partial"),
    ]
    rig.get(f"/v1/windows/{at(W)}", expect=503)


def test_a_node_that_has_restarted_beside_two_others_is_not_degraded(rig):
    rig.trusted["n2"] = FRESH
    answer = rig.get(f"/v1/sensors/s9/history?stat=avg&from={at(W + 360)}", "n2")
    assert (len(answer["results"]), "final_before" in answer) == (3, False)
    assert rig.get("/v1/status", "n2")["problems"] == []


def test_the_status_says_what_is_degraded(rig):
    degrade(rig)
    (problem,) = rig.get("/v1/status")["problems"]
    assert "degraded" in problem and at(FRESH) in problem


def ends(stream):
    until(lambda: stream.event()[0] == "unavailable")
    return stream.cursor


def test_a_fresh_feed_streams_new_windows_and_goes_on_after_the_recovery(rig):
    degrade(rig)
    with Stream(rig, "form=notice", "n2") as stream:
        assert stream.results()["window_start"] == at(FRESH + 1)
        rig.publish([FRESH + 2])
        assert stream.results()["window_start"] == at(FRESH + 2)
        rig.publish(FRESH)
        assert stream.results()["window_start"] == at(FRESH)
        recover(rig)
        cursor = ends(stream)
    rig.publish(FRESH + 3)
    with Stream(rig, "form=notice", "n3", cursor) as stream:
        assert stream.results()["window_start"] == at(FRESH + 3)
        rig.publish(W + 360)
        if (start := stream.results()["window_start"]) == at(FRESH):  # Its revision may be owed again.
            start = stream.results()["window_start"]
        assert start == at(W + 360)


@pytest.mark.parametrize("caught_up", [True, False])
def test_a_fresh_feed_is_owed_what_is_revised_before_it_resumes(rig, caught_up):
    degrade(rig)
    rig.trusted["n1"] = 0 if caught_up else FRESH
    with Stream(rig, "form=notice", "n2") as stream:
        assert stream.results()["window_start"] == at(FRESH + 1)
        rig.trusted["n1"] = 0
        recover(rig)
        cursor = ends(stream)
    for windows in (W + 5, W + 360, W + 363):
        rig.publish(windows)
    owed = {at(W + 5), at(W + 360), at(W + 363)}
    with Stream(rig, "form=notice", "n3", cursor) as stream:
        while owed:
            owed.discard(stream.results()["window_start"])


@pytest.mark.xfail(strict=True, reason="the node that is down may hold a later version")
def test_an_old_estimate_is_served_after_a_restart_with_one_node_down(rig):
    degrade(rig)
    rig.get(f"/v1/sensors/s9?at={at(W + 360)}")


def test_a_resumed_feed_streams_new_windows_and_is_owed_the_rest(rig):
    with Stream(rig, "form=notice") as stream:
        assert stream.results()["window_start"] == at(W + 362)
        cursor = stream.cursor
    rig.publish([W + 360, W + 363])
    degrade(rig)
    with Stream(rig, "form=notice", "n1", cursor) as stream:
        assert [stream.results()["window_start"] for _ in range(2)] == [at(FRESH), at(FRESH + 1)]
        recover(rig)
        cursor = ends(stream)
    owed = {at(W + 360), at(W + 363)}
    with Stream(rig, "form=notice", "n2", cursor) as stream:
        while owed:
            owed.discard(stream.results()["window_start"])


@pytest.mark.parametrize("degraded", [False, True])
def test_history_that_is_made_as_arrow_equals_what_is_made_as_json(rig, monkeypatch, degraded):
    degrade(rig)
    if not degraded:
        recover(rig)
    ids = "&".join(f"id={quote(name, safe='')}" for name in [*ODD_IDS, "s9", "s14", "s20"])
    queries = [f"scope=sensor&{ids}", "stat=avg,sum,leq", "kind=pm25&stat=leq", "to=20", "view=first"]

    def answers(least_ids):
        monkeypatch.setattr(history, "ARROW_IDS", least_ids)
        streams = [rig.raw(f"/v1/history?format=arrow&{query}")[1] for query in queries]
        rows = [pa.ipc.open_stream(stream).read_all().to_pylist() for stream in streams]
        return rows, [rig.raw(f"/v1/history?format=csv&{query}") for query in queries]

    rows, sheets = answers(1)
    assert (rows, sheets) == answers(1000)
    assert rows[0] and rows[1] and (degraded or {status for status, _ in sheets} == {200})


def test_a_resting_cell_is_woken_to_find_its_floor(rig, monkeypatch):
    awake, confirm, trusted_from = set(), Protocol.confirm, Protocol.trusted_from

    async def waking(upstream, claims):
        awake.add(upstream.node)
        return await confirm(upstream, claims)

    async def resting(upstream):
        found = await trusted_from(upstream)
        return found if upstream.node in awake else {cell: each[:1] for cell, each in found.items()}

    degrade(rig)
    monkeypatch.setattr(Protocol, "confirm", waking)
    monkeypatch.setattr(Protocol, "trusted_from", resting)
    assert seen(rig.get(f"/v1/sensors/s9?stat=avg&at={START_S}")) == [(at(W), "exact")]


def test_an_hour_is_claimed_as_a_sum_so_that_replicas_can_withhold_it_after_a_retraction(rig, monkeypatch):
    holds = Protocol.holds

    async def withholding(upstream, claim):
        return not claim.summed and await holds(upstream, claim)

    monkeypatch.setattr(Protocol, "holds", withholding)
    path = f"/v1/sensors/s9/history?stat=avg&from={START_S}&to={START_S + 3600}"
    assert len(rig.get(path)["results"]) == 360
    rig.get(f"{path}&step=hour", expect=503)
