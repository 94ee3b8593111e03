"""`likely=true`, on every kind of read."""

import csv
import io

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.api.rig import DARK, REMOTE, START_S, Rig, W
from tests.site.cities import vicinal
from vicinal.results.table import LIKELY

DISTRICT = "/v1/districts/d%2F0"


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """Three hours, of which the first is half exact."""
    with Rig(tmp_path_factory.mktemp("likely") / "site") as rig:
        rig.publish(range(W, W + 180))
        rig.publish(range(W + 180, W + 1080), silent=[DARK, REMOTE])
        yield rig


def assert_within_bounds(rows):
    for row in rows:
        ends = [row[name] for name in ("lo", "likely_lo", "mean", "likely_hi", "hi")]
        assert ends == ([None] * 5 if row["status"] == "unknown" else sorted(ends))
    assert any(row["likely_hi"] < row["hi"] for row in rows if row["status"] == "partial")


@pytest.mark.parametrize(
    "path",
    [
        "/v1/districts?",
        f"{DISTRICT}?",
        "/v1/sensors/s8?",
        "/v1/windows/latest?",
        f"/v1/sensors/s8/history?from={START_S}&",
        f"{DISTRICT}/history?from={START_S}&",
        "/v1/sensors/s8/history?raw=true&",
        "/v1/sensors/s8/history?step=hour&",
        "/v1/history?step=hour&",
        f"{DISTRICT}/rolling?",
    ],
)
def test_a_read_gains_the_likely_range_and_is_otherwise_the_same(rig, path):
    path += "stat=avg,sum,leq&confidence=0.87"
    plain, rows = rig.get(path)["results"], rig.get(f"{path}&likely=true")["results"]
    assert_within_bounds(rows)
    assert [{name: row[name] for name in row if name not in LIKELY} for row in rows] == plain
    text = rig.raw(f"{path}&likely=true&format=csv")[1].decode("utf-8-sig")
    written = {float(row["likely_hi"]) for row in csv.DictReader(io.StringIO(text)) if row["likely_hi"]}
    assert written >= {row["likely_hi"] for row in rows} - {None}


@pytest.mark.parametrize("step", ["window", "hour"])
def test_a_silent_sensor_has_the_range_that_the_estimator_gave(rig, step):
    row = rig.client().sensor_history("s9", step=step, stat="avg", likely=True).to_pylist()[-1]
    assert row["likely_hi"] - row["likely_lo"] == pytest.approx((row["hi"] - row["lo"]) / 2, rel=0.01)


def test_the_client_gives_it_in_each_form(rig):
    client, many = rig.client(), [f"s{number}" for number in range(8, 30)]
    change = next(client.changes(form="compact", start=START_S + 10_790, likely=True))
    for table in (
        client.districts(likely=True),
        client.latest("sensor", likely=True),
        client.window(likely=True),
        client.history("sensor", many, START_S + 10_700, likely=True),
        change.results,
    ):
        assert_within_bounds(table.to_pylist())
    assert (np.asarray(change.sensors["likely_hi"]) < np.asarray(change.sensors["hi"])).any()
    assert_within_bounds([client.nowcast("d/0", likely=True)])
    features = rig.get("/v1/districts?format=geojson&likely=true")["features"]
    assert_within_bounds([each["properties"] for each in features])


@pytest.mark.parametrize("step", ["window", "hour"])
def test_an_export_has_it(rig, tmp_path, step):
    out = tmp_path / "out.parquet"
    vicinal("export", rig.site.path, "--out", out, "--likely", "--step", step, "--to", START_S + 2000)
    assert_within_bounds(pq.read_table(out).to_pylist())


def test_anything_but_true_or_false_is_refused(rig):
    assert "likely must be one of" in rig.get("/v1/sensors/s8?likely=yes", expect=400)["detail"]
