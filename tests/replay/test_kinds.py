"""Devices with several kinds, shipped and defined by the recording, from files to a score."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from tests.replay.running import vicinal

START_S, SECONDS = 1_750_068_000, 900
LEVELS = {"humidity": 60, "no2": 30, "noise": 55, "vibration": 80}
KINDS = '[kinds.vibration]\nunit = "dB"\nrange = [0, 200]\naveraging = "energy"\n'


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """36 gateways of 4 devices. One gateway dies for good, and one device is late."""
    folder, random = tmp_path_factory.mktemp("kinds"), np.random.default_rng(3)
    gateway = np.arange(144) // 4
    x, y = (np.array([gateway % 6, gateway // 6]) + random.uniform(-0.5, 0.5, (2, 144))) * 250
    sensors, tables, time_s = ["sensor_id,gateway_id,district_id,kind,lat,lon"], [], np.arange(SECONDS)
    for kind, level in LEVELS.items():
        sensors += [
            f"s{i},g{gateway[i]},d{gateway[i] // 18},{kind},{50 + y[i] / 111e3},{8 + x[i] / 71e3}"
            for i in range(144)
        ]
        waves = random.normal(size=(3, 20, 1, 1)) / np.array([700, 700, 200])[:, None, None, None]
        phase = (
            waves[0] * x[:, None]
            + waves[1] * y[:, None]
            + waves[2] * time_s
            + random.uniform(0, 7, (20, 1, 1))
        )
        value = level + np.cos(phase).sum(axis=0) / 2 + random.normal(size=(144, SECONDS)) / 2
        ids = np.repeat([f"s{i}" for i in range(144)], SECONDS)
        columns = {"time": np.tile(START_S + time_s, 144), "sensor_id": ids, "value": value.ravel()}
        tables.append(pa.table(columns | {"kind": [kind] * len(ids)}))
    (folder / "sensors.csv").write_text("\n".join(sensors))
    (folder / "kinds.toml").write_text(KINDS)
    (folder / "drops.csv").write_text(f"time,sensor_id\n{START_S + 5},s1\n")
    (folder / "outages.csv").write_text(
        f"target,id,start,end,late\ngateway,g14,{START_S + 600},{START_S + 999},false\n"
        f"sensor,s0,{START_S + 700},{START_S + 750},true\n"
    )
    pq.write_table(pa.concat_tables(tables), folder / "readings.parquet")
    done = vicinal("replay", folder, "--out", folder / "out.parquet")
    assert done.returncode == 0, done.stderr
    return folder


def test_every_kind_is_published_and_keeps_the_promises(folder):
    report = json.loads(vicinal("score", folder, folder / "out.parquet", "--json").stdout)
    assert report["broken"] == []
    estimated = {
        score["kind"] for score in report["scores"] if score["subset"] == "silent" and score["estimates"]
    }
    assert estimated == set(LEVELS)
    assert report["pooled"][0]["coverage"] >= 0.93


def test_a_drop_with_no_kind_hides_all_of_the_devices_readings(folder):
    rows = pq.read_table(folder / "out.parquet").filter((pc.field("id") == "s1") & (pc.field("observed") < 1))
    assert set(rows["kind"].to_pylist()) == set(LEVELS)


def test_a_score_of_no_estimates_or_no_first_versions_says_so(folder, tmp_path):
    rows = pq.read_table(folder / "out.parquet")
    pq.write_table(rows.filter(pc.field("status") == "exact"), tmp_path / "exact.parquet")
    said = vicinal("score", folder, tmp_path / "exact.parquet", "--partial").stdout
    assert "No estimate was scored" in said
    assert "only as revisions" in said
    assert "No promise is broken" not in said
    assert "first-published" not in said
