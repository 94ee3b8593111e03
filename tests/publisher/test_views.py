"""The screened view, first versions, limits, and districts with a few unknown sensors."""

import base64
import json
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import pytest

from tests.publisher.samples import random_reports
from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, reports
from vicinal.archive.tables.tallies import summed
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.events import strength
from vicinal.core.reports.report import decode_report
from vicinal.core.settings.configuration import CellConfiguration, Mute, SensorCalibration, SharedSettings
from vicinal.results import codec
from vicinal.results.block import Cause, View
from vicinal.results.index import Index
from vicinal.results.table import ResultStatus, district_values, sensor_values


def seen(layout, encoded, view):
    """(rows, 5): the version, share observed, mean and bound of every sensor and district."""
    block = codec.decode(*encoded)
    both = (
        sensor_values(layout, block.view(view), 0.9),
        district_values(layout, block.summary.view(view), 0.9),
    )
    return np.hstack([[each.version, each.observed, each.mean, each.lo, each.hi] for each in both]).T


@pytest.mark.parametrize("seed", range(30))
def test_in_every_view_a_version_has_one_value_and_the_first_is_kept(seed):
    rng, layout = np.random.default_rng(seed), make_layout(each=24, seed=seed)
    readings, publisher = make_readings(layout, seed), make_publisher(layout, unknown_gateways=[seed % 9])
    liars = rng.choice(len(readings), 4, replace=False)
    readings[liars] += np.array([40, 900, 70], np.float32)[layout.city.kind[liars], None]
    made, history = [body for body, _ in random_reports(layout, readings, rng)], [None]
    for batch in np.array_split(rng.permutation(len(made)), 4):
        history.append(publisher.build(WINDOW, history[-1], [made[i] for i in batch], []))
    history.append(publisher.build(WINDOW, history[-1], reports(layout, readings), []))
    assert not any(publisher.errors.values())
    for before, after in pairwise(history[1:]):
        np.testing.assert_array_equal(seen(layout, after, View.FIRST), seen(layout, history[1], View.READ))
        old, new = (seen(layout, each, View.SCREENED) for each in (before, after))
        assert (new[:, 0] == seen(layout, after, View.READ)[:, 0]).all()
        np.testing.assert_array_equal(old[old[:, 0] == new[:, 0]], new[old[:, 0] == new[:, 0]])
    block, rows = codec.decode(*history[-1]), rng.integers(len(layout.row_sensor), size=99)
    assert block.sensors.suspect[liars].any()
    for view in View:
        alone = codec.decode_sensors(history[-1][1], rows, view)
        np.testing.assert_array_equal(alone.mean, block.view(view).mean[rows])


@pytest.mark.parametrize("restarted", [False, True])
def test_a_suspect_that_has_been_silent_for_days_is_unknown_and_its_district_has_room_for_it(restarted):
    layout = make_layout(each=24, districts=1)
    readings, publisher, liar = make_readings(layout), make_publisher(layout), np.argmin(layout.city.kind)
    readings[liar] += 40
    publisher.absorb_block(publisher.first(WINDOW, reports(layout, readings), []), [])
    truth, readings[liar] = readings[layout.city.kind == 0].mean(), np.nan
    for window in WINDOW + 1, WINDOW + 30_000:
        block = publisher.first(window, reports(layout, readings, window=window), [])
        assert block.sensors.reason[liar] == Reason.UNVOUCHED
        assert district_values(layout, block.summary.districts, 0.95).hi[0] > truth
        publisher = make_publisher(layout) if restarted else publisher
        publisher.absorb_block(block, [])


def test_a_mute_that_ends_in_silence_leaves_room_in_the_district_until_the_sensor_is_heard():
    layout = make_layout(each=24, districts=1)
    readings, publisher, muted = make_readings(layout), make_publisher(layout), np.argmin(layout.city.kind)
    readings[muted] += 40
    mute = Mute("sensor", layout.city.sensor_ids[muted], "", 0, layout.timing.start_s(WINDOW + 2))
    publisher.configuration = CellConfiguration(layout, SharedSettings(mutes=(mute,)))
    for window in range(WINDOW, WINDOW + 5):
        heard = np.where((np.arange(len(readings)) == muted)[:, None] & (window > WINDOW), np.nan, readings)
        publisher.absorb_block(
            block := publisher.first(window, reports(layout, heard, window=window), []), []
        )
        high = district_values(layout, block.summary.districts, 0.95).hi[0]
        assert high > readings[layout.city.kind == 0].mean() - 1e-3
        assert district_values(layout, block.summary.view(View.SCREENED), 0.95).hi[0] < 21
        assert block.summary.suspects.cause.tolist() == [Cause.MUTED]
    late = publisher.revise(block, reports(layout, make_readings(layout), window=window))
    assert not late.sensors.suspect.any()
    block = publisher.first(WINDOW + 5, reports(layout, make_readings(layout), window=WINDOW + 5), [])
    assert not block.sensors.suspect.any()


@pytest.mark.parametrize(("silent", "most"), [(1, 70), (0, 90)])
def test_a_calibration_moves_the_limits_only_while_its_sensor_has_a_bound(silent, most):
    layout = make_layout(each=24)
    publisher, city = make_publisher(layout), layout.city
    sensor = city.sensor_ids[np.flatnonzero((city.gateway == 0) & (city.kind == 0))[0]]
    publisher.configuration = CellConfiguration(
        layout, calibrations=(SensorCalibration(sensor, 0, 0, 1, 20),)
    )
    readings = make_readings(layout)
    readings[city.places(sensor)] -= 20
    block = codec.decode(*publisher.build(WINDOW, None, reports(layout, readings, without=[silent * 5]), []))
    assert block.sensors.limits[0].tolist() == [-60, most]
    assert (block.summary.districts.limits[0, 1] > 70) == (most > 70) and block.summary.districts.limits[
        0, 1
    ] < 73


def vague_block(publisher):
    """All sensors are silent, and their bounds would pass any range."""
    estimate = publisher.estimator.estimate

    def vague(window, observed):
        estimates = estimate(window, observed)
        return replace(estimates, curves=estimates.curves * 1000)

    publisher.estimator.estimate = vague
    return codec.decode(*publisher.build(WINDOW, None, [], []))


@pytest.mark.parametrize("level", [2, 3])
def test_a_calibrated_sensors_bound_does_not_let_the_others_pass_the_range(level):
    layout = make_layout()
    publisher, thermometers = make_publisher(layout), np.flatnonzero(layout.city.kind == 0)
    calibrated = thermometers[[0, 2, 3]]
    calibrations = tuple(SensorCalibration(layout.city.sensor_ids[each], 0, 0, 1, 20) for each in calibrated)
    publisher.configuration = CellConfiguration(layout, calibrations=calibrations, level=level)
    block, rows = vague_block(publisher), thermometers[::-1]
    most = np.where(np.isin(rows, calibrated) | (level < 3), 90, 70).tolist()
    assert sensor_values(layout, block.sensors, 0.95, rows).hi.tolist() == most
    assert sensor_values(layout, block.sensors, 0.95).hi[rows].tolist() == most
    tally = summed(Index(layout), "sensor", block.sensors, rows, rows, 1)
    assert tally.roll(1, layout.row_channel[rows], layout.timing.readings).bound(0.95)[1].tolist() == most
    totals = np.flatnonzero(layout.total_channel == 0)
    passing = district_values(layout, block.summary.districts, 0.95, totals).hi > 70
    assert passing.tolist() == (np.isin(totals, layout.row_total[calibrated]) | (level < 3)).tolist()
    assert all((part[0] == codec.LEVEL_3_FORMAT) == (level == 3) for part in codec.encode(block))


def test_bounds_stay_within_what_a_sensor_can_read():
    layout = make_layout()
    block = vague_block(make_publisher(layout))
    for values in (
        sensor_values(layout, block.sensors, 0.95),
        district_values(layout, block.summary.districts, 0.95),
    ):
        assert set(values.lo[values.channel == 1]) == {-20}
        assert set(values.hi[values.channel == 0]) == {70}


def test_one_dead_sensor_leaves_its_district_partial_with_a_bound_that_holds():
    layout, held = make_layout(gateways=8, each=48, districts=1), []
    publisher = make_publisher(layout, unknown_gateways=range(8))
    unknown = publisher.first(WINDOW, [], [])
    for seed in range(60):
        truth = make_readings(layout, seed) + np.random.default_rng(seed).exponential(2, (384, 1)).astype(
            "f4"
        )
        heard = np.where(np.arange(384)[:, None] == seed, np.nan, truth)
        block = publisher.revise(unknown, reports(layout, heard))
        values, kind = district_values(layout, block.summary.districts, 0.9), layout.city.kind[seed]
        assert values.status[kind] == ResultStatus.PARTIAL
        likely, spec = district_values(layout, block.summary.districts.likely(), 0.9), layout.kinds[kind]
        assert likely.hi[kind] - likely.lo[kind] < 0.1
        room = (strength(spec) + spec.margin / 3) / layout.total_size[kind]
        assert values.hi[kind] - values.lo[kind] < 0.1 + room
        held.append(likely.lo[kind] <= truth[layout.city.kind == kind].mean() <= likely.hi[kind])
    assert np.mean(held) >= 0.88


def test_an_overloaded_build_publishes_what_was_read_and_asks_no_estimator():
    layout = make_layout()
    publisher = make_publisher(layout)
    publisher.estimator = None
    bodies = reports(layout, make_readings(layout), without=[2])
    block = codec.decode(*publisher.build(WINDOW, None, [b"junk", *bodies], [], overloaded=True))
    assert (block.sensors.reason == Reason.OVERLOADED * (layout.city.gateway[layout.row_sensor] == 2)).all()
    assert (publisher.skipped_reports, publisher.errors["estimator"]) == (1, 0)


def test_a_block_of_format_1_has_a_screened_view_and_no_limits():
    stored = json.loads((Path(__file__).parent.parent / "results/block-format-1-suspect.json").read_text())
    layout, parts = make_layout(districts=1), tuple(map(base64.b64decode, stored["parts"]))
    assert codec.decode_summary(parts[0]).view(View.SCREENED).mean.tolist() == stored["clean_mean"]
    revised = make_publisher(layout).build(WINDOW, parts, reports(layout, make_readings(layout)), [])
    block = codec.decode(*revised)
    assert block.summary.districts.mean[1] > 50
    assert block.summary.view(View.SCREENED).mean[1] == pytest.approx(12, abs=0.3)
    assert block.summary.suspects.cause.tolist() == [Cause.UNRECORDED]
    assert block.sensors.limits is block.summary.districts.limits is None
    np.testing.assert_array_equal(seen(layout, revised, View.FIRST), seen(layout, parts, View.READ))


def flags_and_versions(layout, block, sensor):
    """Of a sensor and its district, which must be the same in the screened view unless they are suspect."""
    total, summary = layout.row_total[sensor], block.summary
    for read, screened, row in (
        (block.sensors, block.view(View.SCREENED), sensor),
        (summary.districts, summary.view(View.SCREENED), total),
    ):
        assert (screened.count[row] == read.count[row]) != read.suspect[row]
        assert screened.version[row] == read.version[row]
        yield bool(read.suspect[row]), int(read.version[row])
    assert (sensor in summary.suspects.row) == block.sensors.suspect[sensor]


def test_a_flag_that_late_witnesses_overturn_is_cleared_under_a_new_version():
    layout = make_layout(each=24, districts=1)
    readings, publisher, city = make_readings(layout), make_publisher(layout), layout.city
    smoky = (city.kind == 1) & (city.gateway < 2)
    first = np.flatnonzero(smoky & (city.gateway == 1))[0]
    readings[smoky] += 900
    early = np.where((smoky & (np.arange(len(smoky)) != first))[:, None], np.nan, readings)
    block = publisher.build(WINDOW, None, reports(layout, early), [])
    assert list(flags_and_versions(layout, codec.decode(*block), first)) == [(True, 1)] * 2
    block = publisher.build(WINDOW, block, reports(layout, readings), [])
    assert list(flags_and_versions(layout, codec.decode(*block), first)) == [(False, 2)] * 2
    assert codec.decode(*block).view(View.FIRST).suspect[first]
    assert publisher.build(WINDOW, block, reports(layout, readings), []) == block


def test_a_liar_that_only_late_witnesses_show_is_flagged_under_a_new_version():
    layout = make_layout(each=24, districts=1)
    readings, publisher, city = make_readings(layout), make_publisher(layout), layout.city
    liar = np.flatnonzero(city.kind == 1)[0]
    readings[liar] += 900
    early = np.where(((city.kind == 1) & (np.arange(len(readings)) != liar))[:, None], np.nan, readings)
    block = publisher.first(WINDOW, reports(layout, early), [])
    assert list(flags_and_versions(layout, block, liar)) == [(False, 1)] * 2
    for without, version in (((4, 5), 2), ((), 3)):
        block = publisher.revise(block, reports(layout, readings, without))
        assert list(flags_and_versions(layout, block, liar)) == [(True, 2), (True, version)]
    assert block.summary.view(View.SCREENED).mean[layout.row_total[liar]] < 13


def test_a_gateways_flag_goes_with_the_report_that_a_fuller_one_replaces():
    layout = make_layout(each=24, districts=1)
    readings, publisher, sensor = make_readings(layout), make_publisher(layout), layout.city.members[0][0]
    part = readings.copy()
    part[sensor, 3:] = np.nan
    flagged, *rest = reports(layout, part)
    flagged = msgspec.msgpack.encode(msgspec.structs.replace(decode_report(flagged), suspects=b"\0\0"))
    block = publisher.first(WINDOW, [flagged, *rest], [])
    assert list(flags_and_versions(layout, block, sensor)) == [(True, 1)] * 2
    block = publisher.revise(block, reports(layout, readings))
    assert list(flags_and_versions(layout, block, sensor)) == [(False, 2)] * 2
