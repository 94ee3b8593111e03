"""A cell that has ended, or has yet to begin, neither fails reads of the present one nor loses a result."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.admin.editing import decide
from tests.api.degrading import at, ends
from tests.api.rig import DARK, PERIOD, Rig, Stream, W, small_city, until
from tests.api.samples import WITHOUT_S9
from vicinal.api.feed import sse
from vicinal.api.query import coordinator
from vicinal.api.rollups import periods
from vicinal.site.site import Site

RECUT, FRESH = W + 10, W + 20


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    monkeypatch.setattr(coordinator, "FLOOR_S", 0.0)
    monkeypatch.setattr(sse, "ASIDE_S", 0.1)


@pytest.fixture
def sites(monkeypatch):
    """Every site that is opened from now on, as a read service's is."""
    opened, plain = [], Site.open
    monkeypatch.setattr(Site, "open", lambda *given: opened.append(plain(*given)) or opened[-1])
    return opened


def change(rig, sites, *given, **options):
    decide(rig.site, *given, **options)
    for site in sites:
        rig.loop.call_soon_threadsafe(site.extend, rig.site.configurations)


def test_a_plan_that_is_only_scheduled_needs_no_majority(tmp_path):
    rig = Rig(tmp_path / "site", nodes=4)
    old = rig.site.cell(rig.cell).replicas
    decide(rig.site, int(time.time()) // 10 + 360, retire_nodes=old[:1], recut=True)
    with rig:
        rig.publish(W)
        rig.cut.update({old[1], *set(rig.names).difference(old)})
        paths = "districts", "sensors/s9", "windows/latest", "history", "history?step=hour"
        assert all(rig.get(f"/v1/{path}", old[0])["results"] for path in paths)
        assert rig.get("/v1/latest", old[0])["plan"] == 1
        with Stream(rig, "form=notice", old[0]) as stream:
            assert stream.results()["window_start"] == at(W)


@pytest.mark.parametrize("resumed", [False, True])
@pytest.mark.parametrize("fault", ["restart", "no majority"])
def test_the_feed_goes_on_without_an_ended_cell_and_owes_its_revisions(tmp_path, fault, resumed):
    rig = Rig(tmp_path / "site", nodes=4)
    old = rig.site.cell(rig.cell).replicas
    decide(rig.site, RECUT, retire_nodes=old[:1], recut=True)
    with rig:
        rig.publish([W, W + 1], silent=[DARK])
        rig.publish(RECUT)
        with Stream(rig, "form=notice", old[2]) as stream:
            until(lambda: stream.results()["window_start"] == at(RECUT))
            cursor = stream.cursor if resumed else None
        rig.cut.add(old[1])
        if fault == "restart":
            rig.trusted[old[2]] = FRESH
        else:
            rig.cut.add(old[0])
        rig.publish(FRESH)
        with Stream(rig, "form=notice", old[2], cursor) as stream:
            assert stream.results()["window_start"] == at(FRESH)
            rig.publish(W)
            rig.cut.clear()
            rig.trusted[old[2]] = 0
            cursor = ends(stream)
        with Stream(rig, "form=notice", old[2], cursor) as stream:
            until(lambda: stream.results() == {"cell": rig.cell, "window_start": at(W), "serial": 2})


def test_the_history_of_a_sensor_that_a_recut_dropped_is_refused_after_a_restart_and_not_empty(tmp_path):
    rig = Rig(tmp_path / "site")
    decide(rig.site, RECUT, WITHOUT_S9, recut=True)
    with rig:
        rig.publish([W, W + 1])
        rig.cut.add("n3")
        rig.trusted["n2"] = FRESH
        rig.publish(FRESH)
        rig.get("/v1/sensors/s9/history?stat=avg", expect=503)
        rig.cut.clear()
        assert len(rig.get("/v1/sensors/s9/history?stat=avg")["results"]) == 2


def test_a_degraded_cell_that_has_ended_refuses_only_the_ranges_that_reach_into_it(tmp_path):
    rig = Rig(tmp_path / "site", nodes=4)
    old = rig.site.cell(rig.cell).replicas
    decide(rig.site, RECUT, retire_nodes=old[:1], recut=True)
    with rig:
        rig.publish([W, W + 1])
        rig.publish([RECUT, RECUT + 1])
        rig.cut.add(old[0])
        rig.trusted[old[1]] = FRESH
        path = "/v1/sensors/s9/history?stat=avg&from="
        assert rig.get(path + at(W), old[2], expect=503)["readable_from"] == at(RECUT)
        assert len(rig.get(path + at(RECUT), old[2])["results"]) == 2


@pytest.mark.parametrize("others", ["", "&id=s20"])
def test_a_subscriber_gets_a_sensor_that_returns_after_a_recut(tmp_path, sites, others):
    rig = Rig(tmp_path / "site")
    decide(rig.site, RECUT, WITHOUT_S9, recut=True)
    with rig:
        rig.publish(W)
        rig.publish(RECUT)
        query, seen = f"scope=sensor&stat=avg&id=s9{others}", set()
        with Stream(rig, query) as stream:
            change(rig, sites, FRESH, small_city())
            rig.publish(FRESH)
            while (event := stream.event())[0] != "unavailable" and ("s9", at(FRESH)) not in seen:
                seen |= {(row["id"], row["window_start"]) for row in event[1].get("results", ())}
                if others and any(start == at(FRESH) for _, start in seen):
                    assert ("s9", at(FRESH)) in seen
        with Stream(rig, query, cursor=stream.cursor) as stream:
            while ("s9", at(FRESH)) not in seen:
                seen |= {(row["id"], row["window_start"]) for row in stream.results()["results"]}


def test_a_reader_that_waits_gets_the_window_of_a_plan_that_comes_meanwhile(tmp_path, sites, monkeypatch):
    with Rig(tmp_path / "site") as rig, ThreadPoolExecutor(1) as pool:
        rig.publish(W)
        waits, plain = [], coordinator.Coordinator.changed
        monkeypatch.setattr(
            coordinator.Coordinator, "changed", lambda *given: waits.append(1) or plain(*given)
        )
        waiting = pool.submit(rig.get, f"/v1/windows/{at(RECUT)}?wait=30&scope=district")
        until(lambda: waits)
        decide(rig.site, RECUT, WITHOUT_S9, recut=True)
        rig.open_stores()
        for site in sites:
            rig.loop.call_soon_threadsafe(site.extend, rig.site.configurations)
        rig.publish(RECUT)
        assert {row["window_start"] for row in waiting.result()["results"]} == {at(RECUT)}


def test_a_retired_sensor_keeps_its_last_result_when_its_return_is_called_off(tmp_path):
    rig = Rig(tmp_path / "site")
    for window, city in ((W + 2, WITHOUT_S9), (W + 400, small_city()), (W + 400, WITHOUT_S9)):
        decide(rig.site, window, city)
    with rig:
        rig.publish([W, W + 1, W + 2, W + 400])
        assert {row["window_start"] for row in rig.get("/v1/sensors/s9")["results"]} == {at(W + 1)}


def test_a_stale_time_does_not_hide_a_plan_that_has_published(tmp_path):
    """By the nodes' time the plan begins in an hour."""
    rig, first = Rig(tmp_path / "site", nodes=4), int(time.time()) // 10 + 360
    decide(rig.site, first, retire_nodes=rig.site.cell(rig.cell).replicas[:1], recut=True)
    with rig:
        rig.publish(first - 1)
        rig.publish(first)
        assert rig.get("/v1/sensors/s9")["results"][0]["window_start"] == at(first)


def test_the_rolling_hour_of_a_sensor_that_a_recut_dropped_can_end_after_that(tmp_path):
    rig = Rig(tmp_path / "site")
    decide(rig.site, RECUT, WITHOUT_S9, recut=True)
    with rig:
        rig.publish([W, RECUT - 1])
        rig.publish([RECUT, FRESH])
        path = "/v1/sensors/s9/rolling?stat=avg"
        assert [row["window_end"] for row in rig.get(path)["results"]] == [at(RECUT)]
        (row,) = rig.get(f"{path}&at={at(FRESH + 1)}")["results"]
        assert (row["window_end"], row["version"]) == (at(FRESH + 1), PERIOD + 2)
        assert rig.get(f"{path}&at={at(FRESH + 2)}", expect=404)["error"] == "not_published"


@pytest.mark.parametrize("busy", [W, RECUT])
def test_a_day_with_a_recut_is_served_while_one_of_its_cells_is_revised(tmp_path, monkeypatch, busy):
    rig, plain = Rig(tmp_path / "site"), periods._ask
    decide(rig.site, RECUT, recut=True)

    async def ask_and_revise(*given):
        answer = await plain(*given)
        await asyncio.to_thread(rig.publish, busy)
        return answer

    with rig:
        rig.publish(W)
        rig.publish(RECUT)
        monkeypatch.setattr(periods, "_ask", ask_and_revise)
        (row,) = rig.get("/v1/sensors/s9/history?step=day&stat=avg")["results"]
        assert row["version"] > PERIOD + 2


def test_a_day_with_a_recut_is_not_made_of_states_that_never_held_together(tmp_path, monkeypatch):
    rig, plain = Rig(tmp_path / "site"), periods._ask
    decide(rig.site, RECUT, recut=True)

    async def ask_and_revise(*given):
        answer = await plain(*given)
        for window in W, RECUT:
            await asyncio.to_thread(rig.publish, window)
        return answer

    with rig:
        rig.publish(W)
        rig.publish(RECUT)
        monkeypatch.setattr(periods, "_ask", ask_and_revise)
        assert "is being revised" in rig.get("/v1/sensors/s9/history?step=day", expect=503)["detail"]
