"""`vicinal publish`, beside edits, a recut, late data, a retraction, a restore and retention."""

import json
import shutil
import subprocess

import duckdb
import frictionless
import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.api.rig import START_S, Rig
from tests.archive.past import vicinal
from tests.opendata import sites
from tests.opendata.sites import (
    DAY,
    END,
    FILES,
    FIRST,
    HOUR,
    SILENT,
    check_against_api,
    contents,
    keep_from,
    publish,
    run,
    take_back,
)
from tests.quality.town import REFERENCES, Town
from vicinal.api.routes import hours as hour_routes
from vicinal.core.errors import VicinalError
from vicinal.core.sensors.labels import Labels
from vicinal.core.timing import DAY_S, HOUR_S, Timing
from vicinal.opendata import settings, shelf
from vicinal.recording.folder import Recording
from vicinal.site.plan import Contents
from vicinal.site.site import Site
from vicinal.testing.minio import Minio

END_S = START_S + 2 * DAY_S + 3 * HOUR_S


@pytest.fixture
def rig(tmp_path):
    with sites.changing(tmp_path / "site") as started:
        yield started


@pytest.fixture
def out(tmp_path):
    return tmp_path / "open"


def configure(rig, text):
    (rig.site.path / "publish.toml").write_text(text, encoding="utf-8")


def test_other_programs_read_what_the_api_gives_after_late_data(rig, out):
    assert "Written now: 3" in run(rig.site.path, out)
    rows = check_against_api(rig, out, END_S)
    assert {row["status"] for row in rows.values()} == {"exact", "partial", "unknown"}
    assert [rows[START_S + at * HOUR_S, "sensor", "s8", "noise"]["lat"] for at in (5, 6)] == [50.008, 50.0085]
    changed_ns = {path: path.stat().st_mtime_ns for path in out.rglob("*.*")}
    assert publish(rig, out).written == 0
    assert changed_ns == {path: path.stat().st_mtime_ns for path in out.rglob("*.*")}

    rig.publish(SILENT, seed=3)
    rig.publish([END - 2], seed=4)
    assert publish(rig, out).written == 2
    rows = check_against_api(rig, out, END_S)
    assert [key[2] for key, row in rows.items() if row["status"] != "exact"] == ["s9"]
    report = frictionless.validate(out / "datapackage.json")
    assert report.valid, report.flatten(["type", "note"])[:5]
    assert sum(task.stats.get("rows") or 0 for task in report.tasks) == len(rows) + 35 + 3
    total = len(rows), pytest.approx(sum(row["mean"] or 0 for row in rows.values()), rel=1e-5)
    for suffix in "csv", "parquet":
        assert duckdb.sql(f"select count(*), sum(mean) from '{out}/days/*.{suffix}'").fetchall() == [total]
    features = json.loads((out / "latest.geojson").read_bytes())["features"]
    assert len(features) == 35
    for each in (feature["properties"] for feature in features):
        assert each["mean"] == pytest.approx(rows[END_S - HOUR_S, "sensor", each["id"], each["kind"]]["mean"])
    assert b'"\'=1+1"' in (out / "days" / FILES[0]).read_bytes()


@pytest.mark.skipif(not shutil.which("ogrinfo"), reason="needs GDAL")
def test_gdal_reads_the_last_hour(rig, out):
    publish(rig, out)
    done = subprocess.run(
        ["ogrinfo", "-al", out / "latest.geojson"], capture_output=True, text=True, check=True
    )
    assert not done.stderr
    for text in (
        "Feature Count: 35",
        "mean: Real",
        "(DateTime) = 2023/11/17 02:00:00+00",
        "POINT (5.0 50.0085)",
    ):
        assert text in done.stdout


def test_the_files_follow_a_retraction_a_restore_and_retention(rig, out, monkeypatch):
    publish(rig, out)
    take_back(rig, FIRST + 2 * DAY - 2 * HOUR, END + DAY)
    assert publish(rig, out) == (2, 1, 1, START_S + 2 * DAY_S - 3 * HOUR_S)
    check_against_api(rig, out, START_S + 2 * DAY_S - 2 * HOUR_S)
    assert not any("11-17" in name for name in (*contents(out), str(sites.resources(out))))

    # Restored nodes may have other results under the same serials. Only their floor tells.
    monkeypatch.setattr(Site, "serial_floor", lambda site, cell, window: 1000 * (window < FIRST + 9))
    assert publish(rig, out).written == 1

    keep_from(monkeypatch, START_S + DAY_S + 2 * HOUR_S - 5)
    assert publish(rig, out)[:3] == (1, 1, 1)
    assert min(sites.rows_in(out))[0] == START_S + DAY_S + 2 * HOUR_S


def test_a_file_that_was_lost_or_cut_short_is_written_again(rig, out):
    publish(rig, out)
    whole = contents(out)
    (out / "days" / FILES[0]).write_bytes(whole[f"days/{FILES[0]}"][:-9])
    for name in f"days/{FILES[3]}", "index.html", "page/leaflet.js":
        (out / name).unlink()
    (out / "days" / f".{FILES[2]}.0123abcd.draft").touch()
    assert publish(rig, out).written == 2 and contents(out) == whole


def test_a_node_of_the_last_release_is_named_as_the_cause_and_nothing_is_written(tmp_path, out, monkeypatch):
    earlier = [each for each in hour_routes.ROUTES if not each.path.endswith("/days")]
    monkeypatch.setattr(hour_routes, "ROUTES", earlier)
    with sites.changing(tmp_path / "site") as rig:
        assert "vicinal upgrade" in run(rig.site.path, out, code=2)
    assert not out.exists() or not contents(out)


def test_only_listed_labels_are_public(rig, out):
    configure(rig, 'labels = ["Street"]\nlicence = "CC0-1.0"\npublisher = "Harbour <Agency>"')
    publish(rig, out)
    files = contents(out)
    assert b"Street 7" in files["sensors.csv"] and not any(b"Owner " in each for each in files.values())
    assert b"CC0-1.0" in files["LICENCE.txt"] and b"Harbour &lt;Agency&gt;" in files["index.html"]
    configure(rig, "")
    publish(rig, out)
    assert not any(b"Street " in each for each in contents(out).values())


def test_mistakes_change_nothing(rig, out, tmp_path):
    def refused(told, site=rig, where=out):
        with pytest.raises(VicinalError, match=told):
            publish(site, where)

    publish(rig, out)
    before, folder = contents(out), rig.site.path
    assert "holds other files, such as" in run(folder, folder, 2) and not (folder / "published.json").exists()
    refused("s3://BUCKET/PREFIX", where="https://example.org/open")
    with shelf.opened(str(out), folder, settings.PublishSettings()):
        refused("still at work")
    with Rig(tmp_path / "other") as other:
        other.publish(START_S // 10)
        refused("another site's", other)
        assert publish(other, tmp_path / "young") == (0, 0, 0, None)
        assert frictionless.validate(tmp_path / "young" / "datapackage.json").valid
    for text, told in {
        'labels = ["phone"]': "no label 'phone'",
        'licence = "mine"': "licence_url must",
        'index = "Mars"': "there are US, European",
    }.items():
        configure(rig, text)
        refused(told)
    assert contents(out) == before


@pytest.mark.live
@pytest.mark.skipif(not shutil.which("minio"), reason="needs MinIO")
def test_a_bucket_gets_the_same_files_and_serves_them_as_what_they_are(rig, out, tmp_path, monkeypatch):
    with Minio(tmp_path / "minio") as server:
        server.write_keys(rig.site.path)
        configure(rig, f'endpoint = "{server.endpoint}"')
        assert "Written now: 3" in run(rig.site.path, server.url)
        rig.publish([END - 2], seed=4)
        keep_from(monkeypatch, START_S + DAY_S)
        assert publish(rig, server.url)[:3] == (2, 1, 1)
        publish(rig, out)
        bucket = server.bucket()
        assert {name: bucket.get(name) for name in contents(out)} == contents(out)
        assert sorted(bucket.list("days")) == FILES[2:]
        with bucket._files.open_input_stream("history/vicinal/index.html") as page:
            assert page.metadata()["Content-Type"].startswith(b"text/html")


def test_the_corrected_air_is_that_of_vicinal_air_and_follows_a_stations_late_data(tmp_path, out):
    town = Town.make(0, days=33)
    recording = Recording.open(town.record(tmp_path / "town"))
    city, stations = recording.city, tmp_path / "town" / "stations.csv"
    models = Labels.of(city, ["device_model"], [[f"m{int(name[1:]) >= 20}"] for name in city.sensor_ids])
    listed = Contents(city, labels=models)

    def corrected(folder):
        options = "--references", stations, "--model", "Device model", "--out", tmp_path / "air.parquet"
        assert not (done := vicinal("air", folder, *options)).returncode, done.stderr
        rows = pq.read_table(tmp_path / "air.parquet").to_pylist()
        return {(row["time"].timestamp(), "sensor", row["sensor_id"], row["kind"]): row for row in rows}

    def agree(ours, theirs):
        assert all(ours[key]["air_reason"] == row["air_reason"] for key, row in theirs.items())
        for name in "air_mean", "air_lo", "air_hi":
            pair = np.array([(ours[key][name], row[name]) for key, row in theirs.items()], float)
            np.testing.assert_allclose(*pair.T, rtol=1e-4, atol=1e-4)

    with Rig(
        tmp_path / "site", city=listed, timing=Timing(3600, 3600), hubs=["127.0.0.1:1", "127.0.0.1:3"]
    ) as rig:
        sites.replay_into(rig, recording)
        configure(rig, f'references = "{stations}"\nmodel = "device_model"')
        assert publish(rig, out).written == 33
        agree(rows := sites.rows_in(out), served := corrected(rig.site.path))
        agree(served, corrected(recording.path))
        last_s = max(rows)[0]
        members = [row["air_mean"] for key, row in served.items() if key[0] == last_s]
        assert rows[last_s, "district", "town", "pm25"]["air_mean"] == pytest.approx(sum(members) / 30)

        town.readings[30 * 24 : 31 * 24, REFERENCES] *= 1.2
        town.readings[: 30 * 24] = town.readings[31 * 24 :] = np.nan
        sites.replay_into(rig, Recording.open(town.record(tmp_path / "later")), serial=2)
        assert publish(rig, out).written == 3
        assert sites.rows_in(out)[max(served)]["air_hi"] != rows[max(served)]["air_hi"]
