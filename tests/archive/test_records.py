"""Past alerts and outages outlive their windows."""

from dataclasses import replace
from unittest.mock import patch

import pytest
from msgspec import structs

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig, W
from tests.archive.past import Past, configure, jobs_of, value_at
from tests.node.changing import city_of, rows_of
from tests.node.tier import until
from tests.outages import grid
from tests.report.running import report
from tests.web.town import Clock
from vicinal.admin import changes
from vicinal.alerts import state
from vicinal.archive.tables import records
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import SPAN
from vicinal.outages import tracker
from vicinal.replication.store import Claim
from vicinal.results.codec import decode_summary, encode_summary


def test_they_are_listed_and_reported_as_before(tmp_path, monkeypatch):
    monkeypatch.setattr(grid, "RULES", (Rule("smoke", "pm25", 50, average_s=10, clear_s=10),))
    monkeypatch.setattr(tracker, "PAGE_ENTRIES", 1)
    clock, rig = Clock(monkeypatch), Rig(tmp_path / "site", city=(city := grid.grid_city(3)))
    rig.site = configure(rig.site, url=str(tmp_path / "store"), hot_days=0)

    def past():
        outages = rig.get(f"/v1/outages?from={START_S}")
        files = report(rig, tmp_path / "out", 1)
        return (
            rig.get(f"/v1/alerts?to={START_S + 3000}")["past"],
            [(each["id"], each["end"], outages["unavailable"]) for each in outages["past"]],
            files["alerts"],
            [(row["gateway_ids"], row["start"], row["end"]) for row in files["outages"]],
        )

    with rig:
        town = grid.Town(rig, clock)
        for silent in (["g00"], [], ["g22"], []):
            town.publish(10, silent)
        town.publish(6, faulty=city.sensor_ids[1::3])
        town.publish(SPAN - 40)
        before = past()
        assert all(before) and [row[0] for row in before[3]] == ["g00", "g22"]

        jobs, span = jobs_of(rig.site, rig.cell), W // SPAN
        pointer = jobs.upload(Claim(rig.cell, W, W + SPAN, rig.stores["n1", rig.cell].digest(W, W + SPAN)))
        stub = jobs.stub(span, pointer, summaries=False, expired=True)
        rig.stop(*rig.names)
        for name in rig.names:
            rig.run(rig.stores[name, rig.cell].evict(stub))
        jobs.delete_superseded(span, stub.pointer, [])
        rig.start(*rig.names)
        assert rig.raw(f"/v1/windows/{START_S}")[0] == 404
        assert past() == before

        next(tmp_path.rglob("*.records")).unlink()
        rig.stop(*rig.names)
        rig.start(*rig.names)
        assert (
            rig.get("/v1/alerts")["unavailable"] == rig.get("/v1/outages")["unavailable"] == ["east", "west"]
        )


@pytest.mark.parametrize("archived_by", ["this release", "an earlier one"])
def test_so_are_those_of_a_district_that_has_left_with_its_cell(tmp_path, monkeypatch, archived_by):
    monkeypatch.setattr(grid, "RULES", (Rule("smoke", "pm25", 50, average_s=10, clear_s=10),))
    clock, rig = Clock(monkeypatch), Rig(tmp_path / "site", city=(city := grid.grid_city(3)))
    rig.site, end = configure(rig.site, url=str(tmp_path / "store"), hot_days=0), W + 200
    renamed = {name: (row[0], f"new-{row[1]}", *row[2:]) for name, row in rows_of(city).items()}
    with patch.object(changes, "_may_be_corrected", return_value=False):  # So no new cell keeps them.
        decide(rig.site, end, city_of(renamed), recut=True)
    with rig:
        town = grid.Town(rig, clock)
        for windows in 40, 148:
            town.publish(windows)
            town.publish(6, faulty=city.sensor_ids[1::3])
        town.publish(80)
        before = rig.get("/v1/alerts?state=past")["past"]
        assert {"cleared", "withdrawn"} <= {each["state"] for each in before}

        def without_last_state(summaries, write=records.write):
            last = replace(decode_summary(summaries[-1]), alerts=b"")
            assert last.outages
            return write([*summaries[:-1], encode_summary(last)])

        jobs = jobs_of(rig.site, rig.cell)
        assert jobs.is_concluded()
        with patch.object(
            records, "write", records.write if archived_by == "this release" else without_last_state
        ):
            pointer = jobs.upload(Claim(rig.cell, W, W + SPAN, rig.stores["n1", rig.cell].digest(W, end)))
        stub = jobs.stub(W // SPAN, pointer, summaries=False, expired=True)
        rig.stop(*rig.names)
        for name in rig.names:
            rig.run(rig.stores[name, rig.cell].evict(stub))
        jobs.delete_superseded(W // SPAN, stub.pointer, [])
        rig.start(*rig.names)
        assert rig.raw(f"/v1/windows/{START_S}")[0] == 404 and not list(tmp_path.rglob("*.sensors.parquet"))
        until(lambda: rig.raw("/v1/alerts?state=past")[0] == 200)  # Its reader of the archive must start.
        assert rig.get("/v1/alerts?state=past")["past"] == before

        next(tmp_path.rglob("*.records")).unlink()
        rig.stop(*rig.names)
        rig.start(*rig.names)
        assert rig.raw("/v1/alerts?state=past")[0] == 503


def test_the_time_before_a_site_began_is_no_gap_that_keeps_a_cells_last_span(tmp_path):
    with Past(tmp_path, 1) as past:
        last = past.windows.stop
        jobs = replace(past.jobs(), cells={past.cell: (0, last + 1)})
        for serial, (gap, concluded) in enumerate([((0, last - 9), True), ((last - 9, last - 5), False)], 1):
            value, alerts = value_at(last), state.encode(state.State(last, True, (), b"", gaps=(gap,)), 3)
            summary = encode_summary(replace(decode_summary(value.summary), alerts=alerts))
            past.run(past.commit(past.cell, [structs.replace(value, serial=serial, summary=summary)], ["n1"]))
            assert jobs.is_concluded() == concluded
