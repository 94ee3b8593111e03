"""Leaps of the clocks can raise a window's version past 2^30, and so an hour's or a day's far past 2^32."""

import csv
import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.api.rig import PERIOD, START_S, Rig, W
from tests.site.cities import vicinal

VERSION, WINDOWS = 2**32 - 1, 361
"""The highest that a window can have. They fill an hour, and begin the next."""
VERSIONS = {
    "window": {VERSION},
    "hour": {PERIOD + 360 * VERSION, PERIOD + VERSION},
    "day": {PERIOD + WINDOWS * VERSION},
}


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("site") / "site") as started:
        started.serials.update({(started.cell, W + at): VERSION - 1 for at in range(WINDOWS)})
        started.publish(range(W, W + WINDOWS))
        yield started


def in_csv(data):
    return {int(row["version"]) for row in csv.DictReader(io.StringIO(data.decode("utf-8-sig")))}


@pytest.mark.parametrize("step", VERSIONS)
def test_they_survive_every_export(rig, tmp_path, step):
    for name in "x.parquet", "x.csv":
        vicinal("export", rig.site.path, "--out", tmp_path / name, "--step", step)
    assert set(pq.read_table(tmp_path / "x.parquet")["version"].to_pylist()) == VERSIONS[step]
    assert in_csv((tmp_path / "x.csv").read_bytes()) == VERSIONS[step]


@pytest.mark.parametrize("step", VERSIONS)
@pytest.mark.parametrize(("scope", "name"), [("sensor", "s9"), ("district", "d/1")])
def test_they_survive_every_form_of_history(rig, scope, name, step):
    query = f"id={name}&from={START_S}&to={START_S + 10 * WINDOWS}&step={step}"
    for_map, path = rig.get(f"/map/{scope}s/history?{query}"), f"/v1/history?scope={scope}&{query}"
    assert {row["version"] for row in for_map["results"]} == VERSIONS[step]
    assert in_csv(rig.raw(f"{path}&format=csv")[1]) == VERSIONS[step]
    arrow = pa.ipc.open_stream(rig.raw(f"{path}&format=arrow")[1]).read_all()
    for table in arrow, rig.client().history(scope, [name], START_S, step=step):
        assert set(table["version"].to_pylist()) == VERSIONS[step]


def test_they_survive_the_newest_results_and_the_feed(rig):
    client = rig.client()
    change = next(client.changes(scope="district", start=START_S))
    assert change.serial == VERSION
    for table in client.latest("sensor"), client.districts(), change.results:
        assert set(table["version"].to_pylist()) == {VERSION}
    assert set(client.rolling("district", "d/1", "hour")["version"].to_pylist()) == {PERIOD + 360 * VERSION}
