"""`vicinal devices`: drift in a seeded town, and silence on read services."""

import csv
from dataclasses import replace
from datetime import datetime

import numpy as np
import pytest

from tests.admin.editing import decide
from tests.api.rig import DARK, START_S, Rig
from tests.api.samples import WITHOUT_S9
from tests.archive.past import vicinal
from tests.quality.dead import dead
from tests.quality.town import CHEAP, HYGROMETERS, SENSORS, Town
from vicinal.client.client import Client
from vicinal.core.timing import Timing
from vicinal.quality.devices import Devices, summary
from vicinal.quality.source import Recorded, opened
from vicinal.recording import conflicts
from vicinal.results import hour_table

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def judged(town):
    return Devices(town.network, town.days()).table()


def flagged(town):
    table = judged(town).to_pylist()
    return {(row["sensor_id"], row["kind"]): row["drift_reason"] for row in table if row["drifting"]}


@pytest.mark.parametrize("seed", range(3))
def test_only_the_sensors_that_left_their_neighbours_are_flagged(seed):
    town, since = Town.make(seed), slice(50 * 24, None)
    town.readings[since, CHEAP] *= 0.6
    assert not flagged(town)
    town.readings[since, [5, 6]] *= 1.3, 0.7
    town.readings[:, 7] *= 2.2
    town.readings[since, SENSORS + 8] += 10
    moved = dict.fromkeys([("s5", "pm25"), ("s6", "pm25"), ("s8", "humidity")], "moved")
    assert flagged(town) == moved | {("s7", "pm25"): "far"}
    assert judged(town)["ratio_change"][6].as_py() == pytest.approx(0.7, abs=0.05)


def test_it_says_when_it_cannot_tell():
    def reasons(town):
        table = judged(town)[CHEAP]
        assert table["drifting"].null_count == SENSORS
        return set(table["drift_reason"].to_pylist())

    assert reasons(Town.make(0, days=14)) == {"learning"}
    assert reasons(Town.make(0, size_degrees=30)) == {"sparse"}
    town = Town.make(0)
    town.readings[-6 * 24 :] = np.nan
    assert reasons(town) == {"too_few_hours"}


def test_a_sensor_whose_days_vary_widely_is_not_called_steady():
    town = Town.make(1)
    town.readings[:, 5] *= np.exp(np.tile([-0.4, -0.2, 0, 0.2, 0.4], 15)).repeat(24)
    assert judged(town)["drift_reason"][5].as_py() == "unlike_neighbours"


def listed(folder, out):
    done = vicinal("devices", folder, "--out", out)
    assert done.returncode == 0 and not done.stderr, done.stderr
    rows = csv.DictReader(out.read_text(encoding="utf-8-sig").splitlines(keepends=True))
    return {(row["sensor_id"], row["kind"]): row for row in rows}


def heard(row):
    last = row["last_heard"] and datetime.fromisoformat(row["last_heard"]).timestamp() - START_S
    return last, float(row["capture"])


def test_a_recording_gives_each_sensors_last_hour_and_capture(tmp_path):
    town = Town.make(2, days=9)
    town.readings[-42:, 4], town.readings[:, HYGROMETERS.start + 4] = np.nan, np.nan
    rows = listed(town.record(tmp_path / "town"), tmp_path / "devices.csv")
    found = [heard(rows[key]) for key in (("s3", "pm25"), ("s4", "pm25"), ("s4", "humidity"))]
    assert found == [(215 * 3600, 1), (173 * 3600, 0.75), ("", 0)]
    assert {(row["gateway_id"], row["gateway_last_heard"]) for row in rows.values()} == {("", "")}


@pytest.mark.parametrize(("dark_from", "end", "last_minute"), [(4, 10, 3), (95, 130, 94), (95, 250, 60)])
def test_a_site_gives_the_last_window_heard_across_an_edit_and_a_recut(tmp_path, dark_from, end, last_minute):
    rig, first = Rig(tmp_path / "site", timing=Timing(60, 6)), START_S // 60
    if end > 80:
        decide(rig.site, first + 50, WITHOUT_S9)
        decide(rig.site, first + 80, recut=True)
    with rig:
        for minutes, silent in (range(80), []), (range(80, dark_from), []), (range(dark_from, end), [DARK]):
            if windows := [first + each for each in minutes if silent or each < dark_from]:
                rig.publish(windows, silent=silent)
        rows = listed(rig.site.path, tmp_path / "devices.csv")
    assert heard(rows["s10", "pm25"]) == (60 * last_minute, pytest.approx(dark_from / end, abs=0.002))
    assert heard(rows["'=1+1", "noise"]) == (60 * (end - 1), 1)
    assert len(rows) == (35 if end > 80 else 36)


def test_a_silent_gateway_is_told_from_a_dead_device(tmp_path):
    with Rig(tmp_path / "site", timing=Timing(60, 6)) as rig:
        rig.publish(range(first := START_S // 60, first + 4))
        with dead(rig, "s13"):
            rig.publish(range(first + 4, first + 10), silent=[DARK])
        rows = listed(rig.site.path, tmp_path / "devices.csv")
    cut_off, alone, alive = (rows[name, "pm25"] for name in ("s10", "s13", "s16"))
    assert cut_off["last_heard"] == alone["last_heard"] != alive["last_heard"]
    assert (cut_off["gateway_id"], cut_off["gateway_last_heard"]) == ("g1", cut_off["last_heard"])
    assert (alone["gateway_id"], alone["gateway_last_heard"]) == ("g2", alive["last_heard"])


def test_hours_from_a_node_that_sends_no_share_heard_leave_the_capture_unknown(tmp_path, monkeypatch):
    """So nodes of 0.4.0.dev2 answer, and so do the days that they have compacted."""
    decode = hour_table.decode
    monkeypatch.setattr(hour_table, "decode", lambda data: [replace(t, heard=None) for t in decode(data)])
    with Rig(tmp_path / "site", timing=Timing(600, 60)) as rig:
        rig.publish(range(first := START_S // 600, first + 6))
        rig.publish(range(first + 6, first + 30), silent=[DARK])
        with opened(rig.site.path, 60) as source:
            table = source.devices().table()
    assert table["capture"].null_count == len(table)
    assert {each.timestamp() - START_S for each in table["last_heard"].to_pylist()} == {0, 29 * 600}
    assert "Of 36 the capture is not known" in " ".join(summary(table))


def test_a_sensor_that_was_heard_lately_is_found_without_reading_its_whole_hour(tmp_path, monkeypatch):
    rig, first, periods_s = Rig(tmp_path / "site", timing=Timing(60, 6)), START_S // 60, []
    pages = Client.history_pages

    def noted(client, scope, ids, **query):
        periods_s.append(query["to"] - query["from"])
        return pages(client, scope, ids, **query)

    monkeypatch.setattr(Client, "history_pages", noted)
    with rig:
        rig.publish(range(first, first + 47))
        rig.publish(range(first + 47, first + 50), silent=[DARK])
        with opened(rig.site.path, 60) as source:
            heard_s = source.devices().last_heard_s - START_S
    assert set(heard_s) == {60 * 46, 60 * 49} and 0 < sum(periods_s) < 600


def test_a_sensor_is_judged_by_its_suspect_hours_too():
    town = Town.make(0)
    town.readings[:, 7] *= 8
    is_suspect = np.arange(len(town.network)) == 7
    days = (
        day._replace(
            mean=np.where(is_suspect, np.nan, day.mean), suspect=np.where(is_suspect, day.mean, np.nan)
        )
        for day in town.days()
    )
    table = Devices(town.network, days).table().to_pylist()
    assert [(row["sensor_id"], row["drift_reason"]) for row in table if row["drifting"]] == [("s7", "far")]


def test_sensors_on_one_rack_are_compared_with_those_beyond_it():
    town = Town.make(1)
    town.network.lat[:26], town.network.lon[:26] = town.network.lat[0], town.network.lon[0]
    town.readings[:, 7] *= 2.2
    assert flagged(town) == {("s7", "pm25"): "far"}


def recorded(folder, periods_s, readings):
    folder.mkdir()
    listed = (
        f"{name},town,pm25,51,4.{at},{period_s}\n" for at, (name, period_s) in enumerate(periods_s.items())
    )
    (folder / "sensors.csv").write_text(
        "sensor_id,district_id,kind,lat,lon,reading_period_s\n" + "".join(listed)
    )
    rows = (f"{at_s},{name},{value}\n" for at_s, name, value in readings)
    (folder / "readings.csv").write_text("time,sensor_id,value\n" + "".join(rows))
    return Recorded(folder)


def test_slow_devices_have_the_capture_of_what_came(tmp_path):
    periods_s = {"a": 2400, "b": 7200, "c": 21_600, "half": 7200, "eager": 600}
    sent = {name: range(0, 2 * 86_400, period_s) for name, period_s in periods_s.items()}
    sent |= {"half": sent["half"][::2], "eager": range(0, 86_400, 60)}
    readings = [(START_S + at_s, name, 10) for name, times in sent.items() for at_s in times]
    table = recorded(tmp_path / "slow", periods_s, readings).devices().table()
    assert table["capture"].to_pylist() == pytest.approx([1, 1, 1, 0.5, 0.5], abs=0.02)


@pytest.mark.parametrize("held_rows", [10, 10**6])
def test_a_repeated_row_counts_once_and_a_conflicting_one_not_at_all(tmp_path, monkeypatch, held_rows):
    monkeypatch.setattr(conflicts, "HELD_ROWS_MAX", held_rows, raising=False)
    once = [(START_S + at_s, name, at_s % 7) for at_s in range(0, 86_400, 300) for name in "ab"]
    again = [*once[:300], *once, *once[1:2] * 40, (START_S + 1, "a", 90), (START_S + 1, "a", 95)]
    [expected], [found] = (
        recorded(tmp_path / name, {"a": "", "b": ""}, rows).days(None)
        for name, rows in (("once", once), ("again", again))
    )
    np.testing.assert_array_equal(*([day.mean, day.heard, day.due] for day in (found, expected)))
