"""Evidence and stated periods, in whole replays."""

from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.replay.recordings import START_S, TIMING, Memory
from tests.screening.town import Town
from tests.site.cities import vicinal
from vicinal.alerts.state import decode
from vicinal.core.sensors.traits import SensorRole, Traits
from vicinal.recording.tables.times import format_time
from vicinal.replay.run import Replay

EVIDENCE = Traits(role=SensorRole.EVIDENCE).packed()


def blocks_of(city, readings):
    replay = Replay(Memory(city, readings.astype(np.float32), []), TIMING)
    blocks = [each.block for each in replay]
    assert not replay.publishers[0].errors.total()
    return blocks


def open_alerts(block):
    return sorted(track.key for track in decode(block.summary.alerts).tracks if track.alert)


def test_evidence_moves_estimates_but_not_a_districts_mean_nor_its_dark():
    town = Town(side=4, each=8)
    city, seconds = town.layout.city, np.arange(500)
    evidence = np.arange(len(city)) % 2 == 0
    lost = ~evidence & (city.district == 0)
    readings = town.air()[:, None] + town.rng.normal(size=(len(city), 500)) + 2 * evidence[:, None]
    readings += 8 * np.outer(city.district == 0, ((seconds - 300) / 100).clip(0, 1))
    readings[np.outer(lost, seconds >= 300) | np.outer(np.arange(len(city)) % 8 == 0, seconds % 60 > 0)] = (
        np.nan
    )

    alone = blocks_of(city.take(np.flatnonzero(~evidence)), readings[~evidence])
    together = blocks_of(replace(city, traits=(EVIDENCE * evidence).astype(np.uint32)), readings)
    for ours, theirs in zip(alone[:30], together[:30], strict=True):
        assert np.array_equal(ours.summary.districts.mean, theirs.summary.districts.mean)
        assert not theirs.summary.districts.offsets.any(), "it is exact, though some evidence is silent"
    assert list(map(open_alerts, alone)) == list(map(open_alerts, together))
    assert open_alerts(together[-1]) == [("dark", "d0")]
    risen = [
        each[-1].summary.districts.mean[0] - each[29].summary.districts.mean[0] for each in (alone, together)
    ]
    assert not risen[0] > 2 and risen[1] == pytest.approx(8, abs=1.5)


def test_a_stated_period_shows_at_once_that_sensors_are_overdue():
    """Each sends once. Unless the list says how often they should, they are given a quarter of an hour."""
    town = Town(side=4, each=4)
    city, readings = town.layout.city, np.where(np.arange(300) == 5, town.air()[:, None], np.nan)
    stated = replace(city, traits=np.full(len(city), Traits(60).packed(), np.uint32))
    assert open_alerts(blocks_of(city, readings)[-1]) == []
    levels = list(map(open_alerts, blocks_of(stated, readings)))
    assert not any(levels[:9]) and levels[-1] == [("dark", "d0"), ("dark", "d1")]


def test_a_recording_with_means_and_evidence_replays_and_scores(tmp_path):
    start_s, rows = START_S // 3600 * 3600, ["time,sensor_id,value"]
    (tmp_path / "sensors.csv").write_text(
        "sensor_id,gateway_id,district_id,kind,lat,lon,role,reading_period_s,reading_type\n"
        "ours,g,d,pm25,50,4,,,\nhalf,g,d,pm25,50.001,4,,30,mean_end\n"
        "guest,g,d,pm25,50.002,4,evidence,,\nref,h,d,pm25,50.003,4,evidence,600,mean_start\n"
    )
    for name, value, first_s, step_s in (
        ("ours", 10, 0, 10),
        ("guest", 15, 0, 20),
        ("half", 12, 30, 30),
        ("ref", 9, 0, 600),
    ):
        rows += (f"{format_time(start_s + first_s + at_s)},{name},{value}" for at_s in range(0, 1200, step_s))
    (tmp_path / "readings.csv").write_text("\n".join(rows))
    timing, out = ("--window", 60, "--period", 10), tmp_path / "out.parquet"
    assert "over 20 windows" in vicinal("replay", tmp_path, "--out", out, *timing)
    vicinal("score", tmp_path, out, *timing)
    results = [each for each in pq.read_table(out).to_pylist() if each["stat"] == "avg"]
    assert {(each["status"], each["mean"]) for each in results if each["id"] == "d"} == {("exact", 11)}
    assert {each["observed"] for each in results if each["id"] == "ref"} == {0}

    (tmp_path / "readings.csv").write_text("\n".join([*rows, f"{format_time(start_s + 200)},ref,9"]))
    assert "at a whole reading_period_s" in vicinal("replay", tmp_path, "--out", out, *timing, code=2)
