"""The corrected air, against a town's true air at the sensors that stand at no station."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.api.rig import START_S, Rig
from tests.archive.past import vicinal
from tests.quality.town import CHEAP, HYGROMETERS, REFERENCES, SENSORS, STATIONS, Town
from vicinal.core.timing import HOUR_S, Timing
from vicinal.quality.air import AirTable
from vicinal.quality.correction import Correction, Stations
from vicinal.quality.screens import LEVEL_DAYS

LEARNED = slice(31 * 24, None)
AWAY = slice(STATIONS, None)
pytestmark = pytest.mark.filterwarnings("error")


def corrected(town, stations=STATIONS, models=None):
    """The mean, the ends of the bound and the reason, each as (hours, sensors)."""
    named = np.isin(town.network.ids.to_pylist(), [f"R{at}" for at in range(stations)])
    table = pa.concat_tables(
        map(AirTable(Stations.of(town.network, named), models or {}, ()).day, town.days())
    )
    rows = {name: table[name].to_numpy() for name in table.column_names}
    cheap = np.array([name[0] == "s" for name in rows["sensor_id"]])
    order = np.lexsort([[int(name[1:]) for name in rows["sensor_id"][cheap]], rows["time"][cheap]])
    names = "air_mean", "air_lo", "air_hi", "air_reason"
    return [rows[name][cheap][order].reshape(-1, SENSORS) for name in names]


def held(town, low, high, where=(LEARNED, AWAY)):
    return np.mean(((low <= town.air) & (town.air <= high))[where])


def error(town, values, where=(LEARNED, AWAY)):
    return np.sqrt(np.nanmean((values - town.air)[where] ** 2))


@pytest.mark.parametrize("seed", range(3))
def test_it_removes_most_of_the_error_and_its_bounds_hold(seed):
    town = Town.make(seed)
    mean, low, high, reason = corrected(town)
    assert error(town, mean) < error(town, town.readings[:, CHEAP]) / 4
    assert held(town, low, high) > 0.95 and np.nanmedian((high - low) / town.air) < 1
    assert set(reason[: 30 * 24].ravel()) == {"learning"}
    assert (np.isnan(mean) == (reason != None)).all()  # noqa: E711


def test_one_station_is_enough_for_bounds_that_hold():
    _, low, high, _ = corrected(town := Town.make(3), stations=1)
    assert held(town, low, high) > 0.95


def test_no_hour_depends_on_a_later_one():
    town, cut = Town.make(4), 50 * 24 + 13
    before = corrected(town)
    town.readings[cut:] *= np.random.default_rng(0).uniform(0.1, 9, town.readings[cut:].shape)
    for one, other in zip(before, corrected(town), strict=True):
        np.testing.assert_array_equal(one[:cut], other[:cut])


def test_a_new_source_and_a_fading_sensor_are_both_covered():
    town, since = Town.make(5), slice(35 * 24, None)
    town.air[since, 10] *= 1.8
    town.readings[since, 10] *= 1.8
    town.readings[since, 11] /= 1.8
    mean, low, high, _ = corrected(town)
    settled = slice(50 * 24, None)
    assert np.nanmedian(mean[settled, 10] / town.air[settled, 10]) == pytest.approx(1, abs=0.2)
    assert held(town, low, high, (settled, 10)) > 0.93 and held(town, low, high, (settled, 11)) > 0.93


def test_a_faulty_station_teaches_nothing():
    town = Town.make(6)
    sound = corrected(town)
    town.readings[35 * 24 :, -1] *= 3
    mean, low, high, _ = corrected(town)
    assert error(town, mean) < 1.2 * error(town, sound[0])
    assert np.nanmean(high - low) < 1.3 * np.nanmean(sound[2] - sound[1])


def test_without_stations_it_widens_and_after_two_weeks_refuses():
    town = Town.make(7)
    town.readings[50 * 24 :, REFERENCES] = np.nan
    _, low, high, reason = corrected(town)
    assert held(town, low, high, (slice(50 * 24, 64 * 24), AWAY)) > 0.93
    assert set(reason[64 * 24 :].ravel()) == {"no_reference"}


def test_each_refusal_has_its_reason():
    town = Town.make(8)
    town.network.lat[12] += 1
    town.readings[1000, 13], town.readings[1001, 14], town.readings[1002, CHEAP] = np.nan, 3300, 2000
    reason = corrected(town)[3]
    assert set(reason[:, 12]) == {"no_reference"} and set(reason[1002, 13:]) == {"beyond_range"}
    assert (reason[1000, 13], reason[1001, 14], reason[1001, 13]) == ("no_reading", "failing", None)


def test_each_model_of_device_is_fitted_apart():
    town = Town.make(9)
    town.readings[:, 15:SENSORS] *= 0.5
    town.network.lat[15:18], town.network.lon[15:18] = town.network.lat[:3], town.network.lon[:3]
    apart = corrected(town, models={f"s{at}": "low" for at in range(15, SENSORS)})[0]
    assert error(town, apart) < error(town, corrected(town)[0]) / 2


@pytest.fixture(scope="module")
def recording(tmp_path_factory):
    town = Town.make(10, days=40)
    town.readings[:, CHEAP] *= 2
    town.readings[:, REFERENCES] *= 2
    return town, town.record(tmp_path_factory.mktemp("air") / "town")


def test_the_command_writes_every_hour_and_counts_those_over_a_rule(recording, tmp_path):
    town, folder = recording
    done = vicinal("air", folder, "--references", folder / "stations.csv", "--out", tmp_path / "air.parquet")
    table = pq.read_table(tmp_path / "air.parquet")
    mean = table["air_mean"].to_numpy().reshape(-1, SENSORS)
    np.testing.assert_allclose(mean, corrected(town)[0], rtol=1e-3)
    answered = ~np.isnan(mean).all(axis=1)
    read, true = (np.sum(town.readings[answered, each].mean(axis=1) >= 55.5) for each in (CHEAP, REFERENCES))
    assert read > true and f"over 55.5 in {read}," in done.stdout and f"stations' in {true}." in done.stdout
    options = "--references", folder / "stations.csv", "--model", "Device model"
    assert vicinal("air", folder, *options, "--out", tmp_path / "apart.parquet").returncode == 0
    assert not pq.read_table(tmp_path / "apart.parquet").equals(table)


@pytest.mark.parametrize(("minutes", "hours"), [(50, 0), (70, 1), (110, 1), (120, 2)])
def test_a_sites_unfinished_hour_has_no_rows_and_is_not_counted(tmp_path, minutes, hours):
    (stations := tmp_path / "stations.csv").write_text("sensor_id\ns10\n")
    with Rig(tmp_path / "site", timing=Timing(600, 60)) as rig:
        rig.publish(range(START_S // 600, START_S // 600 + minutes // 10))
        done = vicinal("air", rig.site.path, "--references", stations, "--out", tmp_path / "air.parquet")
    starts = pq.read_table(tmp_path / "air.parquet")["time"].unique().to_pylist()
    assert [each.timestamp() for each in starts] == [START_S + HOUR_S * at for at in range(hours)]
    assert f"0 of {11 * hours} sensors' hours" in done.stdout and "no_reading" not in done.stdout


@pytest.mark.parametrize(
    ("stations", "out", "message"),
    [
        ("sensor_id\nR0\nR9\n", "air.parquet", "'R9'"),
        ("sensor_id\n", "air.parquet", "no reference station"),
        ("name\nR0\n", "air.parquet", "sensor_id"),
        ("sensor_id\nR0\n", "air.csv", "must end in .parquet"),
        ("sensor_id\nR0\n", "readings.parquet", "own tables"),
    ],
)
def test_a_mistake_is_named_and_writes_nothing(recording, tmp_path, stations, out, message):
    _, folder = recording
    (tmp_path / "stations.csv").write_text(stations)
    before = {path: path.read_bytes() for path in folder.iterdir()}
    done = vicinal("air", folder, "--references", tmp_path / "stations.csv", "--out", folder / out)
    assert done.returncode == 2 and message in done.stderr
    assert {path: path.read_bytes() for path in folder.iterdir()} == before


def test_skimming_the_earlier_days_changes_no_answer():
    town = Town.make(4, days=50)
    town.readings[20 * 24 :, [1, 7]] *= 1.6, 4
    (*days, last), is_station = town.days(), town.network.is_evidence
    whole, skimming = (Correction(Stations.of(town.network, is_station), {}) for _ in range(2))
    for number, day in enumerate(days):
        whole.day(day)
        (skimming.skim if number < len(days) - LEVEL_DAYS else skimming.day)(day)
    expected, found = whole.day(last), skimming.day(last)
    assert np.isfinite(expected.values).any()
    np.testing.assert_array_equal(found.values, expected.values)
    np.testing.assert_array_equal(found.reason, expected.reason)


@pytest.mark.parametrize("stuck_at", [99.9, 1.0, np.nan])
@pytest.mark.parametrize(
    "failed", [slice(3, None, 4), slice(3, None), slice(None)], ids=["few", "most", "all"]
)
def test_bounds_hold_when_hygrometers_stick_or_die(failed, stuck_at):
    town, since = Town.make(11, damp_gain=1.2), slice(45 * 24, None)
    town.readings[since, HYGROMETERS][:, failed] = stuck_at
    _, low, high, _ = corrected(town)
    assert held(town, low, high, (since, failed)) > 0.93


@pytest.mark.parametrize("stations", [1, 3])
@pytest.mark.parametrize("fault", ["zero", "another unit", "stuck"])
def test_stations_that_fail_together_leave_the_bounds_true_and_teach_nothing(stations, fault):
    town, failed, after = Town.make(12), slice(50 * 24, 54 * 24), slice(54 * 24, None)
    sound = corrected(town, stations)
    read = town.readings[failed, REFERENCES]
    read[:] = {"zero": 0, "another unit": 1000 * read, "stuck": read[0]}[fault]
    mean, low, high, _ = corrected(town, stations)
    assert held(town, low, high, (failed, AWAY)) > 0.93
    assert error(town, mean, (failed, AWAY)) < error(town, town.readings[:, CHEAP], (failed, AWAY)) / 2
    assert error(town, mean, (after, AWAY)) < 1.2 * error(town, sound[0], (after, AWAY))


def test_an_hour_has_one_value_whatever_period_is_asked_for(recording, tmp_path):
    _, folder = recording
    for name, days in ("all", ()), ("last", ("--days", 3)):
        vicinal(
            "air",
            folder,
            "--references",
            folder / "stations.csv",
            "--out",
            tmp_path / f"{name}.parquet",
            *days,
        )
    whole, last = (pq.read_table(tmp_path / f"{name}.parquet") for name in ("all", "last"))
    assert len(last) == 3 * 24 * SENSORS and last["air_mean"].null_count < len(last) / 10
    assert last.equals(whole[-len(last) :])
