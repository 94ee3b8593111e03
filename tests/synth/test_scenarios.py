import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from vicinal.cli import main
from vicinal.cli.commands.synth import SCENARIO_HELP
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.recording.delivery import deliveries
from vicinal.recording.folder import Recording
from vicinal.synth import World
from vicinal.synth.city import REMOTE_DISTRICT
from vicinal.synth.scenarios import SCENARIOS, build


def synth(*arguments):
    arguments = ["synth", *map(str, arguments)]
    assert CliRunner().invoke(main.build(["synth"]), arguments, catch_exceptions=False).exit_code == 0


def dark_sensors(scenario):
    city = scenario.city
    return np.isin(city.gateway, [city.gateway_index[outage.id] for outage in scenario.outages])


def excess(scenario, sensors, time_s, seed):
    """What the scenario adds to the ordinary weather."""
    asked = np.flatnonzero(sensors), int(time_s), 10
    return (scenario.world.readings(*asked) - World(scenario.city, seed).readings(*asked)).mean(axis=1)


@pytest.mark.parametrize("name", SCENARIOS)
def test_the_written_recording_is_the_scenario(tmp_path, name):
    synth(name, tmp_path, "--gateways", 4, "--minutes", 2.1, "--seed", 3)
    scenario, recording = build(name, 4, 2.1, 3), Recording.open(tmp_path)
    for field in "outages", "phases", "start_s", "end_s":
        assert getattr(recording, field) == getattr(scenario, field)
    np.testing.assert_array_equal(recording.city.xy_m, scenario.city.xy_m)
    for read, made in zip(recording.windows(Timing()), scenario.windows(Timing()), strict=True):
        assert read.window == made.window
        np.testing.assert_array_equal(read.truth, made.truth)
        np.testing.assert_array_equal(read.dropped, made.dropped)
    assert pq.read_schema(tmp_path / "readings.parquet").field("sensor_id").type == pa.string()
    assert name in SCENARIO_HELP


def test_a_longer_period_keeps_the_same_readings_as_a_recording(tmp_path):
    synth("calm", tmp_path, "--gateways", 4, "--minutes", 2)
    timing = Timing(70, 7)
    frames = zip(Recording.open(tmp_path).windows(timing), build("calm", 4, 2).windows(timing), strict=True)
    for read, made in frames:
        np.testing.assert_array_equal(read.truth, made.truth)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["calm", "--gateways", 4, "--minutes", 1], "already holds something"),
        (["storm"], "choose from calm"),
        (["calm", "--minutes", 0], "half a minute"),
        (["calm", "--minutes", 500_000], "GB is free"),
    ],
)
def test_synth_refuses_and_touches_nothing(tmp_path, monkeypatch, arguments, message):
    monkeypatch.setattr("shutil.disk_usage", lambda _: type("Usage", (), {"free": 10**9}))
    (tmp_path / "sensors.csv").write_text("mine")
    with pytest.raises(InputError, match=message):
        synth(arguments[0], tmp_path, *arguments[1:])
    assert [path.read_text() for path in tmp_path.iterdir()] == ["mine"]


@pytest.mark.parametrize("name", sorted(set(SCENARIOS) - {"calm"}))
def test_every_outage_scenario_has_a_warm_up_and_late_data(name):
    scenario = build(name, 80, seed=1)
    assert {outage.late for outage in scenario.outages} == {True, False}
    assert scenario.phases[0].name == "warmup"
    assert min(o.start_s for o in scenario.outages if o.late) >= scenario.phases[0].end_s > scenario.start_s


@pytest.mark.parametrize("seed", range(3))
def test_the_front_crosses_the_hole_while_it_is_dark(seed):
    scenario = build("front", 200, seed=seed)
    dark, outage = dark_sensors(scenario) & (scenario.city.kind == Kind.TEMPERATURE), scenario.outages[0]
    assert np.median(np.abs(excess(scenario, dark, outage.start_s, seed))) == 0
    assert np.median(np.abs(excess(scenario, dark, outage.end_s, seed))) > 1


@pytest.mark.parametrize(("name", "seen_first"), [("upwind", True), ("inside", False)])
def test_where_a_fire_starts(name, seen_first):
    scenario = build(name, 800, seed=1)
    dark, pm25 = dark_sensors(scenario), scenario.city.kind == Kind.PM25
    early_s = scenario.world.sources[0].start_s + 60
    inside, outside = (excess(scenario, side & pm25, early_s, 1).max() for side in (dark, ~dark))
    assert (outside > inside) == seen_first
    assert excess(scenario, dark & pm25, scenario.outages[0].end_s - 60, 1).max() > 20


@pytest.mark.parametrize(("name", "kind", "threshold"), [("heat", 0, 35), ("smoke", 1, 35.5)])
def test_spells_cross_alert_levels_in_the_dark(name, kind, threshold):
    scenario = build(name, 80, seed=2)
    dark = np.flatnonzero(dark_sensors(scenario) & (scenario.city.kind == kind))
    outage = scenario.outages[0]
    levels = [scenario.world.readings(dark, s, 1).mean() for s in range(outage.start_s, outage.end_s, 600)]
    assert levels[0] < threshold < max(levels)


def test_a_blackout_takes_half_the_city_and_the_remote_district():
    scenario = build("blackout", 100, seed=4)
    assert len(scenario.outages) == 50
    assert dark_sensors(scenario)[
        scenario.city.district == scenario.city.district_index[REMOTE_DISTRICT]
    ].all()


def test_radio_loss_comes_in_bursts():
    scenario = build("radio", 20, seed=1)
    dropped = scenario.dropped(np.arange(1000), scenario.end_s - 300, 300)
    assert 0.05 < dropped.mean() < 0.25
    assert dropped[:, 1:][dropped[:, :-1]].mean() > 0.6
    assert not scenario.dropped(np.arange(1000), scenario.start_s, 300).any()


def test_faulty_sensors_are_live_and_stick_or_spike():
    scenario = build("faulty", 40, seed=1)
    for fault in scenario.world.faults:
        [values] = scenario.world.readings(np.array([fault.sensor]), scenario.end_s - 400, 400)
        assert not dark_sensors(scenario)[fault.sensor]
        assert np.ptp(values) > 0.25 * fault.spike if fault.stuck_at is None else np.ptp(values) == 0


def test_unseen_sensors_never_report():
    scenario = build("unseen", 8, 2, seed=1)
    heard = np.zeros(len(scenario.city), bool)
    for _, shipments in deliveries(scenario, Timing()):
        for shipment in shipments:
            heard[scenario.city.members[shipment.gateway]] |= np.isfinite(shipment.readings).any(axis=1)
    assert not heard[
        [scenario.city.sensor_index[o.id] for o in scenario.outages if o.target == "sensor"]
    ].any()
    assert sum(not heard[members].any() for members in scenario.city.members) == 1
