"""With one node down and another restarted, only new windows can be confirmed."""

import asyncio
from itertools import product
from urllib.parse import quote

import pyarrow as pa
import pytest

from tests.api.degrading import FRESH, at, degrade, ends
from tests.api.rig import DARK, ODD_IDS, START_S, Protocol, Rig, Stream, W
from vicinal.api.query import coordinator, remote
from vicinal.api.query.requests import Serials
from vicinal.api.routes import history
from vicinal.client import Unavailable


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


def recover(rig):
    rig.run(rig.commit(rig.cell, [rig.value(rig.cell, W + 361, 1)], ["n2"]))
    rig.cut.clear()
    rig.trusted["n2"] = 0


def seen(answer):
    return [(row["window_start"], row["status"]) for row in answer["results"]]


@pytest.mark.parametrize("restarted", [["n2"], ["n1", "n2"]])
@pytest.mark.parametrize("node", ["n1", "n2"])
def test_history_is_whole_or_refused_with_the_time_from_which_it_can_be(rig, node, restarted):
    degrade(rig)
    rig.trusted |= dict.fromkeys(restarted, FRESH)
    path = "/v1/sensors/s9/history?stat=avg"
    for more in (
        "",
        "&format=csv",
        "&format=arrow",
        "&view=screened",
        f"&from={at(FRESH - 1)}",
        f"&to={at(W + 9)}",
    ):
        assert rig.get(path + more, node, expect=503)["readable_from"] == at(FRESH)
    assert rig.get(f"{path}&step=hour", node, expect=503)["readable_from"] == at(W + 720)
    assert seen(rig.get(f"{path}&from={at(FRESH)}", node)) == [
        (at(FRESH), "partial"),
        (at(FRESH + 1), "partial"),
    ]
    with pytest.raises(Unavailable, match=at(FRESH)):
        rig.client(node, timeout_s=0).sensor_history("s9", 0)


def test_no_old_window_is_served_since_the_node_that_is_down_may_hold_a_later_version(rig):
    degrade(rig)
    for node, window in product(("n1", "n2"), range(W + 359, W + 364)):
        rig.get(f"/v1/sensors/s20?at={at(window)}", node, expect=503)
        rig.get(f"/v1/windows/{at(window)}", node, expect=503)
    recover(rig)
    assert seen(rig.get(f"/v1/sensors/s9?stat=avg&at={at(W + 360)}")) == [(at(W + 360), "partial")]


def test_a_read_of_old_windows_fails_no_read_of_new_ones_that_shares_its_confirm(rig):
    degrade(rig)

    async def both():
        asks = (remote.ask(rig.protocols["n2"], "n1", rig.cell, Serials(w, w + 1)) for w in (W, FRESH))
        return await asyncio.gather(*asks, return_exceptions=True)

    for _ in range(20):
        old, new = rig.run(both())
        assert (type(old), new) == (Unavailable, {FRESH: 1})


def test_a_node_that_has_restarted_beside_two_others_is_not_degraded(rig):
    rig.trusted["n2"] = FRESH
    answer = rig.get(f"/v1/sensors/s9/history?stat=avg&from={at(W + 360)}", "n2")
    assert len(answer["results"]) == 3
    assert rig.get("/v1/status", "n2")["problems"] == []


def test_the_status_says_what_is_degraded(rig):
    degrade(rig)
    (problem,) = rig.get("/v1/status")["problems"]
    assert "degraded" in problem and at(FRESH) in problem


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


@pytest.mark.parametrize("window", [W + 360, W + 362], ids=["estimated", "exact"])
def test_an_old_result_is_refused_after_a_restart_with_one_node_down(rig, window):
    """The node that is down may hold a later version, which the restarted one has lost with its disk."""
    degrade(rig)
    rig.get(f"/v1/sensors/s9?at={at(window)}", expect=503)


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
    queries = [
        query.replace("to=20", "kind=noise") + f"&from={at(FRESH)}" if degraded else query
        for query in queries
    ]

    def answers(least_ids):
        monkeypatch.setattr(history, "ARROW_IDS", least_ids)
        streams = [rig.raw(f"/v1/history?format=arrow&{query}")[1] for query in queries]
        rows = [pa.ipc.open_stream(stream).read_all().to_pylist() for stream in streams]
        return rows, [rig.raw(f"/v1/history?format=csv&{query}") for query in queries]

    rows, sheets = answers(1)
    assert (rows, sheets) == answers(1000)
    assert rows[0] and rows[1] and {status for status, _ in sheets} == {200}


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
    assert rig.get("/v1/sensors/s9/history", expect=503)["readable_from"] == at(FRESH)


def test_an_hour_is_claimed_as_a_sum_so_that_replicas_can_withhold_it_after_a_retraction(rig, monkeypatch):
    holds = Protocol.holds

    async def withholding(upstream, claim):
        return not claim.summed and await holds(upstream, claim)

    monkeypatch.setattr(Protocol, "holds", withholding)
    path = f"/v1/sensors/s9/history?stat=avg&from={START_S}&to={START_S + 3600}"
    assert len(rig.get(path)["results"]) == 360
    rig.get(f"{path}&step=hour", expect=503)


def test_whole_spans_from_before_a_clean_stop_are_counted_without_the_gap(rig, monkeypatch):
    holds = Protocol.holds

    async def until_the_stop(upstream, claim):
        if claim.end > W + 361:
            raise Unavailable("n2 is still catching up")
        return await holds(upstream, claim)

    monkeypatch.setattr(Protocol, "holds", until_the_stop)
    counts = rig.get(f"/v1/cells/{rig.cell}/spans?from=0&to={START_S + 3610}")
    assert sum(counts.values()) == 361
