"""`vicinal export` and `vicinal status`."""

import csv
import json
import time
from collections import Counter
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.api.rig import DARK, ODD_IDS, REMOTE, START_S, Rig, W, small_city
from tests.site.cities import vicinal
from vicinal.api.routes import status
from vicinal.client.export import Choice, Export
from vicinal.core.errors import Unavailable
from vicinal.results.parquet import write_results
from vicinal.results.selection import Selection
from vicinal.results.table import SCOPES


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """Several cells, and a window that is missing."""
    with Rig(
        tmp_path_factory.mktemp("site") / "site", nodes=4, city=small_city(8), sensors_max=12
    ) as started:
        started.publish([W - 1, W])
        started.publish(W + 2, silent=[DARK, REMOTE])
        yield started


def in_order(table):
    return sorted(
        table.to_pylist(), key=lambda row: [row[name] for name in ("window_start", "id", "kind", "stat")]
    )


def test_an_export_holds_what_the_api_serves(rig, tmp_path):
    said = vicinal(
        "export",
        rig.site.path,
        "--out",
        tmp_path / "all.parquet",
        "--stat",
        "avg,sum,leq",
        "--confidence",
        0.9,
    )
    served = [rig.client().window(START_S + at, stat="avg,sum,leq", confidence=0.9) for at in (-10, 0, 20)]
    assert in_order(pq.read_table(tmp_path / "all.parquet")) == in_order(pa.concat_tables(served))
    assert "from 2023-11-14T23:59:50Z to 2023-11-15T00:00:30Z" in said
    assert "not published" in said


@pytest.mark.parametrize("step", ["window", "hour", "day"])
@pytest.mark.parametrize("ids", [["a/b", "s9", "s40", "d/1"], []])
def test_an_export_by_any_step_holds_the_history_and_its_coordinates(rig, tmp_path, step, ids):
    named = [part for name in ids for part in ("--id", name)]
    vicinal("export", rig.site.path, "--out", tmp_path / "x.parquet", "--step", step, "--coordinates", *named)
    table, city, client = pq.read_table(tmp_path / "x.parquet"), small_city(8), rig.client()
    served = [
        client.history("sensor", ids[:3] or city.sensor_ids, 0, step=step),
        client.history("district", ids[3:], 0, step=step),
    ]
    assert in_order(table.drop_columns(["lat", "lon"])) == in_order(pa.concat_tables(served))
    places = {(row["id"], row["lat"], row["lon"]) for row in table.to_pylist()}
    assert {("s9", city.lat[9], city.lon[9]), ("d/1", 50.0175, 5.00025)} <= places
    assert len(places) == len(ids or [*city.sensor_ids, *city.district_ids])


def test_csv_keeps_ids_as_text_and_unknowns_empty(rig, tmp_path):
    vicinal(
        "export",
        rig.site.path,
        "--out",
        tmp_path / "x.csv",
        "--from",
        START_S + 20,
        "--scope",
        "sensor",
        "--stat",
        "avg",
    )
    with (tmp_path / "x.csv").open(encoding="utf-8-sig", newline="") as file:
        rows = {row["id"]: row for row in csv.DictReader(file)}
    assert len(rows) == 48
    assert set(ODD_IDS) - rows.keys() == {"=1+1"}
    assert (rows["'=1+1"]["window_start"], rows["'=1+1"]["unit"]) == ("2023-11-15T00:00:20Z", "dB")
    assert {row["mean"] for row in rows.values() if row["status"] == "unknown"} == {""}


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--from", "2023-11-15", "--to", "2023-11-15"], "next day"),
        (["--from", "2024-01-01"], "nothing was written"),
        (["--from", "yesterday"], "--from"),
        (["--id", "s999"], "s999"),
        (["--kind", "smoke"], "pm25"),
        (["--step", "week"], "hour"),
    ],
)
def test_a_failed_export_names_the_cause_and_keeps_the_old_file(rig, tmp_path, options, cause):
    (tmp_path / "x.csv").write_text("old")
    assert cause in vicinal("export", rig.site.path, "--out", tmp_path / "x.csv", *options, code=2)
    assert [file.read_text() for file in tmp_path.iterdir()] == ["old"]


def test_an_export_that_loses_its_majority_leaves_no_file(rig, tmp_path):
    export = Export(rig.client(timeout_s=0.1), None, None, Choice(SCOPES, Selection()))
    try:
        with pytest.raises(Unavailable):
            write_results(
                export.tables(lambda: rig.cut.update(rig.names)), export.timing, tmp_path / "x.parquet"
            )
    finally:
        rig.cut.clear()
    assert list(tmp_path.iterdir()) == []


def test_a_local_day_of_25_hours_exports_9000_windows_a_sensor(tmp_path):
    with Rig(tmp_path / "site", city=small_city(2, 4)) as rig:
        first = int(datetime(2023, 10, 28, 23, tzinfo=UTC).timestamp()) // 10
        rig.publish(range(first - 2, first + 9002), on=["n1", "n2"])
        day = ["--from", "2023-10-29", "--to", "2023-10-30", "--tz", "Europe/Dublin"]
        vicinal(
            "export",
            rig.site.path,
            "--out",
            tmp_path / "day.parquet",
            *day,
            "--scope",
            "sensor",
            "--stat",
            "avg",
        )
    rows = pq.read_table(tmp_path / "day.parquet")
    assert set(Counter(rows["id"].to_pylist()).values()) == {9000}
    assert len(rows["window_start"].unique()) == 9000


def test_status_shows_nodes_silent_gateways_backlog_and_coverage(tmp_path):
    with Rig(tmp_path / "site", secure=True) as rig:
        ahead = int(time.time()) // 10 + 60
        rig.publish(ahead, silent=[DARK])
        rig.await_worker("n1")
        rig.stop("n3")
        said = vicinal("status", rig.site.path, code=1)
        for words in (
            "down:",
            "3 of 4 windows",
            "Silent gateways: 1",
            ": g1",
            "12 reports",
            "[bold]its clock",
            "97.0% of 40",
        ):
            assert words in said
        found = json.loads(vicinal("status", rig.site.path, "--json", code=1))
        assert (found["healthy"], found["backlog"], found["cells"][0]["delay_s"]) == (False, 12, 0.25)
        rig.cut |= {"n1", "n2"}
        assert "no majority" in vicinal("status", rig.site.path, code=1)
    assert vicinal("status", rig.site.path, code=1).count("down:") == 3


def test_status_does_not_count_zero_silent_gateways_where_no_node_could_look(tmp_path, monkeypatch):
    monkeypatch.setattr(status, "SILENCE_WAIT_S", 0)
    monkeypatch.setattr(status, "CROWDED_WAIT_S", 0)
    with Rig(tmp_path / "site") as rig:
        rig.publish(W, silent=[DARK])
        assert f"Silent gateways: not known for {rig.cell}" in vicinal("status", rig.site.path, code=1)


def test_an_export_of_a_few_sensors_fetches_no_list_of_all(tmp_path):
    with Rig(tmp_path / "site", city=small_city(10), sensors_max=12) as rig:
        rig.publish(W)
        client, bodies = rig.client(), []
        get = client.transport.get
        client.transport.get = lambda path, *check: bodies.append(get(path, *check)) or bodies[-1]
        export = Export(client, None, None, Choice(SCOPES, Selection(), ["a/b", "s40"], coordinates=True))
        rows = [row for table in export.tables() for row in table.to_pylist()]
        assert {(row["id"], row["lat"]) for row in rows} == {("a/b", 50.0), ("s40", 50.04)}
        assert not any(b"s41" in answer.body for answer in bodies)
