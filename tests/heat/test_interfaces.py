"""Derived kinds through the settings, the commands and HTTP."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.admin.editing import proposed
from tests.api.rig import START_S, Rig, W
from tests.archive.past import configure, jobs_of, sql
from tests.heat.muggy import Town, apply, muggy_city
from tests.outages.grid import grid_city
from tests.replay.running import vicinal
from tests.web.town import Clock
from vicinal.archive.progress import Progress
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, DERIVED, KindSettings
from vicinal.core.timing import FOREVER, SPAN
from vicinal.recording.sensors import parse_kind
from vicinal.replication.store import Claim
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

RULE = '[[rules]]\nname = "muggy"\nkind = "heat_index"\nthreshold = 39.4\naverage_s = 10\nduration_s = 20\n'
AT_33_7_AND_67 = {"heat_index": 44.35645, "humidex": 48.01912}
"""By MetPy and thermofeel."""


def name_in_settings(path, table="[kinds.humidex]"):
    (path / "site.toml").write_text(f"{(path / 'site.toml').read_text()}\n{table}\n")


def test_every_read_has_them_from_the_edit_that_names_them_on_two_cells_with_a_node_down(
    tmp_path, monkeypatch
):
    clock, rig = Clock(monkeypatch), Rig(tmp_path / "site", city=muggy_city(6), sensors_max=120)
    assert not rig.site.shared.kinds.derived
    name_in_settings(rig.site.path)
    assert "Kinds added: 2" in "".join(apply(rig.site, W + 1, RULE).lines)
    with rig:
        rig.stop("n1")
        rig.cut.add("n1")
        (town := Town(rig, clock)).publish(33.7, 67, 3)
        town.publish(33.7, 67, silent=["g00"])
        client = rig.client()
        rows = client.districts(kind=",".join(DERIVED)).to_pylist()
        assert [(row["id"], row["stat"], row["status"]) for row in rows if row["kind"] == "humidex"] == [
            ("west", "avg", "partial"),
            ("east", "avg", "exact"),
        ]
        assert {row["kind"]: row["mean"] for row in rows} == pytest.approx(AT_33_7_AND_67)
        assert len(rig.get("/v1/districts/west?kind=heat_index", "n2")["results"]) == 1
        assert len(client.district_history("west", START_S, START_S + 40, kind="heat_index")) == 3
        assert len(client.district_history("west", START_S, START_S + 40, step="hour", kind="humidex")) == 1
        [spot] = client.point(50.004, 5.012, kind="heat_index").to_pylist()
        assert spot["lo"] < AT_33_7_AND_67["heat_index"] < spot["hi"]
        assert client.alerts()["open"][0]["summary"].startswith("Heat index in district east is over 39.4 °C")
        assert b"<category>Met</category><event>High heat index" in rig.raw("/v1/alerts/cap", "n2")[1]
        done = vicinal("export", rig.site.path, "--out", tmp_path / "all.parquet")
    assert pq.read_table(tmp_path / "all.parquet")["kind"].to_pylist().count("humidex") == 6, done.stderr


def test_the_archive_keeps_them_and_its_sql_has_no_sum_of_them(tmp_path, monkeypatch):
    clock, rig = Clock(monkeypatch), Rig(tmp_path / "site", city=muggy_city())
    configure(rig.site, url=str(tmp_path / "store"))
    name_in_settings(rig.site.path)
    rig.site = Site.open(rig.site.path)
    with rig:
        Town(rig, clock).publish(33.7, 67, 3, silent=["g00"])
        jobs, span = jobs_of(rig.site, rig.cell), W // SPAN
        ends = span * SPAN, (span + 1) * SPAN
        jobs.upload(Claim(rig.cell, *ends, rig.stores["n1", rig.cell].digest(*ends)))
        jobs.publish(Progress([(span, span + 1)], [(ends[1], FOREVER)]))
    rows = sql(
        rig.site,
        "SELECT stat, count(*) AS n, avg(mean) AS mean FROM windows WHERE kind = 'humidex' GROUP BY 1",
    )
    assert [(row["stat"], row["n"]) for row in rows] == [("avg", "6")]
    assert float(rows[0]["mean"]) == pytest.approx(AT_33_7_AND_67["humidex"])
    assert sql(rig.site, "SELECT stat FROM hours WHERE kind = 'humidex'") == [{"stat": "avg"}] * 2


def test_a_replay_derives_what_its_rules_name_and_score_checks_it(tmp_path):
    (city := tmp_path / "city").mkdir()
    ids = [f"s{number}" for number in range(24)]
    rows = (
        f"{name},g{at // 4},d,{('temperature', 'humidity')[at % 2]},50.0{at:02},5"
        for at, name in enumerate(ids)
    )
    (city / "sensors.csv").write_text("\n".join(["sensor_id,gateway_id,district_id,kind,lat,lon", *rows]))
    times = pa.array(np.arange(START_S, START_S + 40).repeat(24), pa.timestamp("s", "UTC"))
    pq.write_table(
        pa.table({"time": times, "sensor_id": ids * 40, "value": [33.7, 67] * 480}), city / "readings.parquet"
    )
    (city / "alerts.toml").write_text(RULE)
    (city / "kinds.toml").write_text("[kinds.humidex]")
    out, alerts = tmp_path / "out.parquet", tmp_path / "alerts.parquet"
    assert not vicinal("replay", city, "--out", out, "--alerts", alerts).stderr
    results = pq.read_table(out)
    derived = [row for row in results.to_pylist() if row["kind"] in DERIVED]
    assert len(derived) == 8
    assert {row["kind"]: row["mean"] for row in derived} == pytest.approx(AT_33_7_AND_67)
    levels = [row["level"] for row in pq.read_table(alerts).to_pylist() if row["rule"] == "muggy"]
    assert levels == ["warning", "alert", "alert", "alert"]
    assert json.loads(vicinal("score", city, out, "--json").stdout)["broken"] == []
    wrong = [
        row | dict.fromkeys(("mean", "lo", "hi"), 44.0) if row in derived else row
        for row in results.to_pylist()
    ]
    pq.write_table(pa.Table.from_pylist(wrong, results.schema), out)
    [broken] = json.loads(vicinal("score", city, out, "--json").stdout)["broken"]
    assert (broken["promise"], broken["count"]) == ("exact_is_true", 8)


@pytest.mark.parametrize(
    ("options", "rule", "table", "message"),
    [
        ({"level": 1}, RULE, "", "heat_index needs level 2.*vicinal upgrade --finish"),
        ({"city": grid_city()}, RULE, "", "both temperature and humidity, which no district has"),
        ({"city": grid_city()}, RULE + 'districts = ["east"]', "", "which district 'east' lacks"),
        ({}, RULE.replace("39.4", "103"), "", "no reading can cross 103 °C"),
        ({}, RULE.replace("heat_index", "heatindex"), "", "not one of .*heat_index, humidex"),
        ({}, RULE, '[kinds.temperature]\nunit = "°F"', "needs temperature in °C"),
    ],
)
def test_what_cannot_be_derived_is_refused_at_the_start_and_by_apply(tmp_path, options, rule, table, message):
    site = create_site(tmp_path / "site", options.pop("city", None) or muggy_city(), **options)
    before = site.shared
    (site.path / "alerts.toml").write_text(rule)
    name_in_settings(site.path, table)
    for attempt in (lambda: proposed(site), lambda: Site.open(site.path).shared):
        with pytest.raises(InputError, match=message):
            attempt()
    assert site.shared == before


def test_sensors_cannot_have_a_derived_kind_but_a_sites_own_kind_of_that_name_stays_measured():
    with pytest.raises(InputError, match="derived from temperature and humidity"):
        parse_kind("humidex", DEFAULT_KINDS.deriving(DERIVED))
    own = DEFAULT_KINDS.changed({"humidex": KindSettings("°C", (-40, 70))})
    assert not parse_kind("humidex", own.deriving(DERIVED)).derived
