import json
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from tests.publisher.town import (
    WINDOW,
    just_above,
    make_layout,
    make_publisher,
    make_readings,
    report,
    reports,
    seen_by_reader,
)
from vicinal.core.bounds.estimates import Reason
from vicinal.core.quantities.kinds import LEQ
from vicinal.core.reports.report import Report
from vicinal.results import codec
from vicinal.results.block import View
from vicinal.results.rollup import Tally

LAYOUT = make_layout()
READINGS = make_readings(LAYOUT)


def altered(body, **changes):
    return msgspec.msgpack.encode(
        msgspec.structs.replace(msgspec.msgpack.decode(body, type=Report), **changes)
    )


def with_covariance(layout, gateway, readings, covariance):
    """A report in which every sensor misses a reading. `covariance` is over the layout's sensors."""
    members = layout.city.members[gateway]
    kinds = [members[layout.city.kind[members] == kind] for kind in range(3)]
    triangles = np.concatenate([covariance[np.ix_(each, each)][np.tril_indices(len(each))] for each in kinds])
    body = report(layout, gateway, np.where(np.arange(10) == 0, np.nan, readings))
    return altered(body, covariance=triangles.astype("<f4").tobytes())


def fail(*_):
    raise RuntimeError("a bug")


def test_a_resent_window_counts_once():
    publisher, bodies = make_publisher(LAYOUT), reports(LAYOUT, READINGS)
    once = publisher.build(WINDOW, None, bodies, [])
    assert publisher.build(WINDOW, None, bodies * 2, []) == once
    assert publisher.build(WINDOW, once, bodies, []) == once


def test_an_exact_row_is_frozen_and_rivals_in_one_batch_resolve_the_same_way():
    publisher, one, other = make_publisher(LAYOUT), reports(LAYOUT, READINGS), reports(LAYOUT, READINGS + 1)
    first = publisher.build(WINDOW, None, one, [])
    assert publisher.build(WINDOW, first, other, []) == first
    assert publisher.build(WINDOW, None, one + other, []) == publisher.build(WINDOW, None, other + one, [])


def test_one_sensor_of_nan_leaves_the_rest_exact_and_the_results_strict_json():
    readings = READINGS.copy()
    readings[7] = np.nan
    seen = seen_by_reader(LAYOUT, make_publisher(LAYOUT).build(WINDOW, None, reports(LAYOUT, readings), []))
    inexact = {key[1] for key, row in seen.items() if key[0] == "sensor" and row["status"] != "exact"}
    assert inexact == {LAYOUT.city.sensor_ids[7]}
    json.dumps(list(seen.values()), allow_nan=False, default=str)


def test_data_that_is_hours_late_revises_a_block_on_a_publisher_that_never_saw_it():
    first = make_publisher(LAYOUT).build(WINDOW, None, reports(LAYOUT, READINGS, without=[2]), [])
    later = make_publisher(LAYOUT)
    later.estimator.estimate = fail
    later.absorb(WINDOW + 5000, *make_publisher(LAYOUT).build(WINDOW + 5000, None, [], []), [])
    before, after = (
        seen_by_reader(LAYOUT, b) for b in (first, later.build(WINDOW, first, reports(LAYOUT, READINGS), []))
    )
    assert {row["status"] for row in after.values()} == {"exact"}
    assert all(after[key]["version"] == 1 + (row["status"] != "exact") for key, row in before.items())
    assert later.errors.total() == 0


@pytest.mark.parametrize(
    "change", [{"gateway": "stranger"}, {"roster": 1}, {"window": WINDOW + 1}, {"format": 99}, None]
)
def test_a_report_that_is_not_for_this_layout_is_skipped(change):
    publisher, body = make_publisher(LAYOUT), report(LAYOUT, 0, READINGS)
    wrong = altered(body, **change) if change else body[:-3]
    block = publisher.first(WINDOW, [wrong, *reports(LAYOUT, READINGS, without=[0])], [])
    assert block.summary.silent_gateways.tolist() == [0]
    assert (block.sensors.count == 0).tolist() == (LAYOUT.city.gateway[LAYOUT.row_sensor] == 0).tolist()
    assert publisher.skipped_reports == 1


def test_late_data_raises_the_version_of_a_result_over_several_windows():
    publisher = make_publisher(LAYOUT)
    whole = publisher.first(WINDOW + 1, reports(LAYOUT, READINGS, window=WINDOW + 1), [])
    holed = publisher.first(WINDOW, reports(LAYOUT, READINGS, without=[2]), [])
    before, after = (
        Tally.of_districts(LAYOUT, [block.summary.districts, whole.summary.districts]).roll(
            2, LAYOUT.total_channel, 10
        )
        for block in (holed, publisher.revise(holed, reports(LAYOUT, READINGS)))
    )
    assert (before.observed < 1).any() and (after.observed == 1).all()
    assert ((after.version > before.version) == (before.observed < 1)).all()


def test_a_failing_estimator_and_failing_alerts_do_not_hold_back_real_readings(caplog):
    publisher = make_publisher(LAYOUT)
    publisher.estimator.estimate = publisher.estimator.observe = publisher.estimator.learn = fail
    publisher.alerts.decide = publisher.alerts.revised = publisher.alerts.note = fail
    block = publisher.build(WINDOW, None, reports(LAYOUT, READINGS, without=[0]), [])
    outcomes = {(row["status"], row["reason"]) for row in seen_by_reader(LAYOUT, block).values()}
    assert outcomes == {("exact", None), ("unknown", "failed")}
    publisher.absorb(WINDOW, *block, [])
    publisher.learn()
    block = publisher.build(WINDOW, block, reports(LAYOUT, READINGS), [])
    assert {row["status"] for row in seen_by_reader(LAYOUT, block).values()} == {"exact"}
    assert publisher.errors == {"estimator": 3, "screen": 0, "alerts": 3, "outages": 0}
    assert "a bug" in caplog.text


@pytest.mark.parametrize("field", ["mean", "sd", "curves"])
def test_estimates_that_are_not_numbers_are_published_as_unknown(field):
    publisher = make_publisher(LAYOUT)
    estimate = publisher.estimator.estimate

    def spoiled(window, seen):
        sound = estimate(window, seen)
        holes = [replace(hole, covariance=hole.covariance * np.nan) for hole in sound.holes]
        return replace(sound, holes=holes, **{field: getattr(sound, field) * np.nan})

    publisher.estimator.estimate = spoiled
    seen = seen_by_reader(LAYOUT, publisher.first(WINDOW, reports(LAYOUT, READINGS, without=[0]), []))
    assert {row["status"] for row in seen.values()} == {"exact", "unknown"}


@pytest.mark.parametrize("table", ["curves", "likely_curves"])
def test_a_district_whose_curve_is_not_finite_fails_nothing_else(table):
    publisher = make_publisher(LAYOUT)
    estimate, heard = publisher.estimator.estimate, reports(LAYOUT, READINGS, without=[0])

    def spoiled(window, seen):
        sound = estimate(window, seen)
        holes = [replace(sound.holes[0], shape=len(sound.curves)), *sound.holes[1:]]
        curves = np.concatenate([sound.curves, sound.curves[:1]])
        tables = {"curves": curves, "likely_curves": curves} | {table: curves.copy()}
        tables[table][-1] = np.inf
        return replace(sound, holes=holes, **tables)

    publisher.estimator.estimate = spoiled
    block = publisher.first(WINDOW, heard, [])
    assert not block.sensors.reason.any() and not block.summary.districts.reason.any()
    assert [hole.reason == Reason.FAILED for hole in block.holes] == [True] + [False] * (len(block.holes) - 1)
    assert block.summary.districts.offsets[block.holes[0].total].all(), "its sensors' own bounds add up"


def test_an_unreadable_snapshot_starts_from_nothing():
    publisher = make_publisher(LAYOUT)
    publisher.restore(b"not a snapshot")
    assert publisher.health()["estimator_errors"] == 1
    assert (publisher.first(WINDOW, [], []).sensors.reason != Reason.KNOWN).all()


def test_a_suspect_counts_in_the_mean_but_is_estimated_in_the_screened_mean():
    layout = make_layout(districts=1)
    readings = make_readings(layout)
    members = layout.city.members[0]
    place = int(np.flatnonzero(layout.city.kind[members] == 1)[0])
    readings[members[place]] = 999.9
    flagged = altered(report(layout, 0, readings), suspects=np.array([place], "<u2").tobytes())
    block = make_publisher(layout).first(WINDOW, [flagged, *reports(layout, readings, without=[0])], [])
    districts, pm25 = block.summary.districts, layout.city.kind == 1
    assert districts.suspect.tolist() == [False, True, False, False]
    assert districts.mean[1] == pytest.approx(readings[pm25].mean())
    screened = block.summary.view(View.SCREENED)
    assert screened.mean[1] == pytest.approx(np.where(readings < 900, readings, 12)[pm25].mean())
    assert (districts.offsets[1] == 0).all()
    assert (screened.offsets[1] > 0).all()
    assert np.flatnonzero(block.sensors.suspect).tolist() == [members[place]]


@pytest.mark.parametrize("seed", range(5))
def test_a_gateways_covariance_is_split_between_the_districts_that_it_serves(seed):
    layout = make_layout(gateways=1, each=40, districts=3, seed=seed)
    root = np.random.default_rng(seed).normal(size=(40, 40))
    covariance = root @ root.T / 40
    body = with_covariance(layout, 0, make_readings(layout), covariance)
    block = make_publisher(layout).first(WINDOW, [body], [])
    assert just_above(block.sensors.sd[:40], np.sqrt(covariance.diagonal()))
    for total in np.flatnonzero(layout.total_channel != LEQ):
        inside = layout.row_total[:40] == total
        expected = np.sqrt(covariance[np.ix_(inside, inside)].sum()) / inside.sum()
        assert just_above(block.summary.districts.fleeting_sd[total], expected)


@pytest.mark.parametrize("correlation", [0, 0.9])
def test_errors_that_a_gateways_sensors_share_are_taken_to_be_shared_between_gateways(correlation):
    layout = make_layout(gateways=10, each=60, districts=1)
    readings, covariance = make_readings(layout), correlation + (1 - correlation) * np.eye(600)
    bodies = [with_covariance(layout, gateway, readings, covariance) for gateway in range(10)]
    districts = make_publisher(layout).first(WINDOW, bodies, []).summary.districts
    true_sd = np.sqrt(correlation + (1 - correlation) / layout.total_size[:3])
    assert districts.fleeting_sd[:3] == pytest.approx(true_sd, rel=0.04)


def test_the_estimator_learns_from_the_halo_and_from_sensors_that_other_cells_own():
    layout = make_layout(halo=13)
    readings, publisher = make_readings(layout), make_publisher(layout)
    own, halo = reports(layout, readings, without=[5]), [report(layout, 5, readings)]
    block = publisher.build(WINDOW, None, own, halo)
    assert publisher.estimator.observed == []
    publisher.absorb(WINDOW, *block, halo)
    assert publisher.estimator.observed[0].mean == pytest.approx(readings.mean(axis=1), rel=1e-6)


def test_a_halo_report_never_speaks_for_an_owned_sensor():
    layout = make_layout(halo=4)
    block = make_publisher(layout).first(WINDOW, [], reports(layout, make_readings(layout)))
    assert not block.sensors.count.any()
    assert len(codec.decode_summary(codec.encode(block)[0]).silent_gateways) == 6
