"""Two replicas revise a window and are lost. Every reader must then see higher versions than they gave."""

import shutil

import msgspec
import pyarrow.parquet as pq
import pytest

from tests.api.rig import DARK, PERIOD, START_S, Stream, W
from tests.archive.past import Past
from tests.site.cities import vicinal
from vicinal.admin.dating import empty_edit
from vicinal.core.timing import SPAN
from vicinal.site import paths
from vicinal.site.plan import Contents, read_configurations, write_configuration
from vicinal.site.pool import Pool, Rebuild

FLOOR, SENSOR = 1_000_000, "s9"
LOST = "n1", "n2"
RANGE = f"from={START_S}&to={START_S + 86_400}"
WINDOW_READS = [
    f"/v1/sensors/{SENSOR}",
    "/v1/districts",
    f"/v1/windows/{START_S}?scope=sensor",
    f"/v1/windows/{START_S + 20}?scope=district",
    f"/v1/sensors/{SENSOR}/history?{RANGE}",
    f"/v1/districts/d%2F0/history?{RANGE}",
]
PERIOD_READS = [
    f"/v1/{owner}/history?{RANGE}&step={step}"
    for owner in (f"sensors/{SENSOR}", "districts/d%2F0")
    for step in ("hour", "day")
]


@pytest.fixture
def diverged(rig):
    rig.publish(range(W, W + 3), silent=[DARK])
    rig.publish([W, W + 2], on=LOST)
    return rig


def announce(rig, survivor, until_s, floor):
    pool = Pool(rebuilds=(*rig.site.newest.pool.rebuilds, Rebuild((rig.cell,), until_s, floor)))
    header = msgspec.structs.replace(empty_edit(rig.site, START_S + 30), pool=pool)
    for folder in rig.site.path, rig.site.data_dir(survivor) / paths.LEARNED:
        write_configuration(folder, header, Contents())
    for site in rig.site, rig.protocols[survivor].handler.args[0].site:
        site.extend(read_configurations(rig.site.path))


def rebuild(rig, floor=FLOOR):
    """The survivor's read service runs on with all that it has cached. Heirs take the others' names."""
    rig.stop(*LOST)
    kept = [rig.run(rig.stores["n3", rig.cell].value(window)) for window in range(W, W + 3)]
    for name in LOST:
        rig.run(rig.stores.pop((name, rig.cell)).close())
        shutil.rmtree(rig.site.data_dir(name))
    announce(rig, "n3", START_S + 35, floor)
    rig.start(*LOST)
    rig.run(rig.commit(rig.cell, kept, LOST))


def versions(rig, path, node="n3"):
    return [row["version"] for row in rig.get(path, node)["results"]]


def test_each_rebuild_raises_the_version_of_every_window_hour_and_day(diverged):
    rig, paths = diverged, WINDOW_READS + PERIOD_READS
    for floor in FLOOR, 3 * FLOOR:
        before = {path: versions(rig, path) for path in paths}
        (pointer,) = rig.get("/v1/latest", "n3")["cells"]
        rebuild(rig, floor)
        for path in paths:
            after = versions(rig, path)
            assert after == versions(rig, path, "n1")
            assert after and all(old < new for old, new in zip(before[path], after, strict=True)), path
            assert set(after) == {floor + 1 if path in WINDOW_READS else PERIOD + 3 * (floor + 1)}
        (later,) = rig.get("/v1/latest", "n3")["cells"]
        assert later["serial"] > pointer["serial"] and later["url"] != pointer["url"]
        assert set(versions(rig, later["url"])) == {floor + 1}


def test_a_block_that_is_stored_raised_is_not_raised_again_and_later_windows_not_at_all(diverged):
    rebuild(rig := diverged)
    rig.serials[rig.cell, W] = FLOOR + 1
    rig.publish([W, W + 3])
    history = versions(rig, f"/v1/sensors/{SENSOR}/history?{RANGE}&stat=avg")
    assert history == [FLOOR + 2, FLOOR + 1, FLOOR + 1, 1]
    assert set(versions(rig, PERIOD_READS[0])) == {PERIOD + sum(history)}


def test_the_feed_and_exports_show_the_raised_versions(diverged, tmp_path):
    rebuild(rig := diverged)
    with Stream(rig, f"from={START_S}", "n3") as stream:
        event = stream.results()
    assert event["serial"] == FLOOR and {row["version"] for row in event["results"]} == {FLOOR + 1}
    out = tmp_path / "all.parquet"
    vicinal("export", rig.site.path, "--out", out, "--from", START_S, "--to", START_S + 30)
    exported = pq.read_table(out)
    assert set(exported["scope"].to_pylist()) == {"sensor", "district"}
    assert set(exported["version"].to_pylist()) == {FLOOR + 1}


def test_a_subscriber_is_sent_a_window_whose_revision_was_lost(diverged):
    with Stream(rig := diverged, "form=notice") as stream:
        assert stream.results()["serial"] == 2
    rebuild(rig)
    with Stream(rig, "form=notice", "n3", stream.cursor) as stream:
        assert [stream.results()["serial"] for _ in range(3)] == [FLOOR] * 3


def test_an_evicted_hours_version_is_still_the_sum_of_its_windows(tmp_path):
    with Past(tmp_path, SPAN + 5) as past:
        past.evict()
        announce(past, "n1", START_S + 1000, FLOOR)
        district = past.site.newest.cells[0].districts[0]
        path = f"/v1/districts/{district}/history?kind=pm25&stat=avg&from={START_S}&to={START_S + 3600}"
        windows = versions(past, path, "n1")
        assert sum(version > FLOOR for version in windows) == 100
        assert versions(past, f"{path}&step=hour", "n1") == [PERIOD + sum(windows)]
