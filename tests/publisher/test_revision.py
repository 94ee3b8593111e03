"""Revision against a slow, obvious twin, for reports that come in any order and any grouping."""

import math
from itertools import permutations

import numpy as np
import pytest

from tests.publisher.samples import random_reports
from tests.publisher.town import (
    LEVELS,
    WINDOW,
    just_above,
    make_layout,
    make_publisher,
    make_readings,
    report,
    reports,
    seen_by_reader,
)
from vicinal.core.bounds.spread import normal_half_width
from vicinal.core.quantities.kinds import LEQ
from vicinal.gateway.windowing.aggregate import Aggregator, Tallied
from vicinal.results import codec

Z = normal_half_width(0.95)


def twin(layout, readings, counts):
    """The share observed of every result, and the value of each exact one."""
    city, groups = layout.city, {}
    for sensor in range(layout.owned):
        kind = ("temperature", "pm25", "noise")[city.kind[sensor]]
        groups.setdefault(("sensor", city.sensor_ids[sensor], kind), []).append(sensor)
        groups.setdefault(("district", city.district_ids[city.district[sensor]], kind), []).append(sensor)
    expected = {}
    for key, sensors in groups.items():
        values = [float(value) for sensor in sensors for value in readings[sensor]]
        observed = sum(counts.get(sensor, 0) for sensor in sensors) / len(values)
        expected[*key, "avg"] = observed, sum(values) / len(values)
        expected[*key, "sum"] = observed, sum(values)
        if key[2] == "noise":
            expected[*key, "leq"] = (
                observed,
                10 * math.log10(sum(10 ** (v / 10) for v in values) / len(values)),
            )
    return expected


@pytest.mark.parametrize("seed", range(40))
def test_any_history_of_reports_matches_the_twin(seed):
    rng = np.random.default_rng(seed)
    layout = make_layout(seed=seed, halo=int(rng.choice([0, 4])))
    readings = make_readings(layout, seed)
    publisher = make_publisher(layout, unknown_gateways=rng.choice(6, rng.integers(3)))
    made = random_reports(layout, readings, rng)
    made += [made[i] for i in rng.integers(len(made), size=3)]
    order = rng.permutation(len(made))
    block, before, counts = None, None, {}
    for batch in np.split(order, np.sort(rng.integers(len(made), size=4))):
        bodies = [made[i][0] for i in batch]
        built = publisher.build(WINDOW, block, bodies, [])
        assert built == publisher.build(WINDOW, block, bodies[::-1] * 2, [])
        assert built == publisher.build(WINDOW, built, bodies, [])
        for i in batch:
            counts |= {sensor: max(count, counts.get(sensor, 0)) for sensor, count in made[i][1].items()}

        now, expected = (
            [seen_by_reader(layout, built, c) for c in (0.95, 0.5, 0.999)],
            twin(layout, readings, counts),
        )
        assert now[0].keys() == expected.keys()
        for key, (observed, value) in expected.items():
            row = now[0][key]
            assert row["observed"] == pytest.approx(observed)
            assert (row["status"] == "exact") == (observed == 1)
            if observed == 1:
                assert row["lo"] == row["mean"] == row["hi"] == pytest.approx(value, rel=1e-6)
            if before is None:
                assert row["version"] == 1
            elif row["observed"] > before[0][key]["observed"]:
                assert row["version"] == before[0][key]["version"] + 1
            else:
                assert [each[key] for each in now] == [each[key] for each in before]
        assert_districts_add_up(layout, now[0])
        block, before = built, now
    assert publisher.errors.total() == 0


def assert_districts_add_up(layout, seen):
    city = layout.city
    for (scope, name, kind, stat), row in seen.items():
        if (scope, stat) == ("district", "sum") and row["status"] != "unknown":
            members = [
                city.sensor_ids[s] for s in range(layout.owned) if city.district_ids[city.district[s]] == name
            ]
            parts = [
                seen[key]["mean"] for member in members if (key := ("sensor", member, kind, "sum")) in seen
            ]
            known = [part for part in parts if part is not None]
            assert len(known) >= 0.9 * len(parts)
            if len(known) == len(parts):
                assert row["mean"] == pytest.approx(sum(parts))
            assert row["lo"] <= row["mean"] <= row["hi"]


def hole_widths(layout, block, correlation):
    """For each plain district row with silent sensors: its published half-width, and the true one."""
    silent = np.bincount(layout.row_total, block.sensors.count == 0)
    rows = (layout.total_channel != LEQ) & (silent > 0)
    true = Z * np.sqrt(correlation * silent**2 + (1 - correlation) * silent) / layout.total_size
    return block.summary.districts.offsets[rows, 1, 3], true[rows]


@pytest.mark.parametrize("correlation", [-0.03, 0, 0.5, 1])
def test_a_district_has_the_true_bound_as_whole_gateways_arrive(correlation):
    layout = make_layout(gateways=8, districts=2)
    readings, publisher = make_readings(layout), make_publisher(layout, correlation=correlation)
    block = publisher.first(WINDOW, [], [])
    for gateway in np.random.default_rng(1).permutation(8)[:-1]:
        block = publisher.revise(block, [report(layout, gateway, readings)])
        published, true = hole_widths(layout, block, correlation)
        assert just_above(published, true)


@pytest.mark.parametrize("correlation", [0, 0.1, 0.5, 1])
@pytest.mark.parametrize("seed", range(10))
def test_a_district_stays_honest_as_single_sensors_arrive(correlation, seed):
    rng = np.random.default_rng(seed)
    layout = make_layout(gateways=4, each=30, districts=2, seed=seed)
    readings, publisher = make_readings(layout), make_publisher(layout, correlation=correlation)
    block, turn = publisher.first(WINDOW, [], []), rng.random(len(readings))
    for share in (0.05, 0.3, 0.6, 0.9):
        block = publisher.revise(block, reports(layout, np.where(turn[:, None] < share, readings, np.nan)))
        published, true = hole_widths(layout, block, correlation)
        assert (published >= true * (1 - 1e-5)).all()
        assert (published <= hole_widths(layout, block, 1)[1] * 1.008).all()


def test_an_unknown_district_becomes_partial_and_then_exact():
    layout = make_layout(gateways=4, each=12, districts=1)
    readings, publisher = make_readings(layout), make_publisher(layout, unknown_gateways=[0])
    block, seen = publisher.build(WINDOW, None, reports(layout, readings, without=(0, 1, 2, 3)), []), []
    for gateway in (3, 0, 1, 2):
        block = publisher.build(WINDOW, block, [report(layout, gateway, readings)], [])
        row = seen_by_reader(layout, block)["district", "d00", "noise", "leq"]
        seen.append((row["status"], row["reason"], row["version"]))
        if gateway == 0:
            published, cautious = hole_widths(layout, codec.decode(*block), 1)
            whole_source = np.array([7, 300, 20]) / layout.total_size[:3]
            assert just_above(published, cautious + whole_source)
    assert seen == [
        ("unknown", "no_neighbours", 2),
        ("partial", None, 3),
        ("partial", None, 4),
        ("exact", None, 5),
    ]


def test_a_districts_leq_adds_energy_and_its_bound_is_lopsided():
    layout = make_layout(gateways=4, each=12, districts=1)
    readings, publisher = make_readings(layout), make_publisher(layout, correlation=1)
    readings[layout.city.kind == 2] += 4
    block = publisher.first(WINDOW, reports(layout, readings, without=(0, 1)), [])
    for silent_gateways in ((0, 1), (0,)):
        block = publisher.revise(block, reports(layout, readings, without=silent_gateways))
        row = seen_by_reader(layout, block)["district", "d00", "noise", "leq"]
        silent = np.isin(layout.city.gateway, silent_gateways)[:, None]
        for name, error_db in (("lo", -Z), ("mean", 0), ("hi", Z)):
            levels = np.where(silent, LEVELS[2] + error_db, readings)[layout.city.kind == 2]
            expected = 10 * np.log10(np.mean(10 ** (levels / 10)))
            assert row[name] == pytest.approx(expected, abs=1e-4 + 0.004 * abs(error_db))
        assert row["hi"] - row["mean"] > row["mean"] - row["lo"]


def with_more(layout, body, place, values, lacking=0):
    """Gateway 0's report, once that sensor has given these readings. One that it lacks is a conflict."""
    size, closer = len(layout.city.members[0]), Aggregator(layout.city.roster(0), layout.timing, layout.kinds)
    received = np.where(np.arange(size) == place, len(values) + lacking, layout.timing.readings)
    return closer.amended(body, {place: Tallied(values, lacking)}, np.zeros(size, bool), received)


@pytest.mark.parametrize("order", list(permutations(range(4))))
def test_the_report_that_has_heard_most_stands_even_against_an_exact_one(order):
    layout = make_layout()
    readings, publisher, sensor = make_readings(layout), make_publisher(layout), layout.city.members[0][2]
    whole, own = reports(layout, readings), readings[sensor].tolist()
    stages = [(own, 0), ([*own, own[0] + 2], 0), ([*own, own[0] + 2], 1), ([*own, own[0] + 2, own[0] + 3], 1)]
    kind = layout.kinds[layout.city.kind[sensor]].name
    key = "sensor", layout.city.sensor_ids[sensor], kind, "avg"
    district = "district", layout.city.district_ids[layout.city.district[sensor]], kind, "avg"
    block, latest, version = None, -1, 0
    for stage in order:
        block = publisher.build(
            WINDOW, block, [with_more(layout, whole[0], 2, *stages[stage]), *whole[1:]], []
        )
        latest, version = max(latest, stage), version + (stage > latest)
        seen, (values, lacking) = seen_by_reader(layout, block), stages[latest]
        others = layout.row_total[: layout.owned] == layout.row_total[sensor]
        means = np.where(np.arange(len(readings)) == sensor, np.mean(values), readings.mean(axis=1))
        for row, mean in ((seen[key], np.mean(values)), (seen[district], means[others].mean())):
            assert (row["status"], row["version"]) == ("partial" if lacking else "exact", version)
            assert row["mean"] == pytest.approx(mean) and (row["lo"] < row["hi"]) == bool(lacking)
        assert {each[1] for each, row in seen.items() if row["version"] > 1} <= {key[1], district[1]}
    assert publisher.errors.total() == 0
