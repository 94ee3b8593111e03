"""A report's figures, from hours that are given."""

import json
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pytest

from tests.report import vectors
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.report.calendar import Calendar, DayParts
from vicinal.report.figures import Figures
from vicinal.report.limits import default_limits
from vicinal.report.tables import exceedances_table, figures_table
from vicinal.results import hour_table

KNOWN = json.loads(vectors.FILE.read_text())
LIMITS = default_limits(DEFAULT_KINDS)
USUAL_PARTS = DayParts()


def calendar_of(hours, first=0, parts=USUAL_PARTS, zone=vectors.ZONE):
    return Calendar(vectors.START_S + first * 3600, vectors.START_S + hours * 3600, ZoneInfo(zone), parts)


def table_of(kind, measured, mean=None, reach=0.0, ids=None, first=0):
    """Of (hours, sensors), as it comes from a node."""
    mean, ids = measured if mean is None else mean, ids or [f"s{at:03}" for at in range(measured.shape[1])]
    starts_s = [vectors.START_S + 3600 * (first + at) for at in range(len(mean))]
    reach = np.broadcast_to(reach, mean.shape)
    table = hour_table.HourTable(
        "sensor", kind, msgspec.msgpack.encode(ids), starts_s, measured, mean, reach, reach, mean < -100
    )
    return hour_table.decode(hour_table.encode([table]))[0]


def report_of(calendar, *tables, lead=None):
    """Each sensor's row, and for each limit each sensor's exceedances."""
    figures = Figures(DEFAULT_KINDS.named(tables[0].kind), calendar, LIMITS, 0.95)
    if lead:
        figures.take_lead(lead)
    for day in calendar.days:
        for table in tables:
            if calendar.place(table.starts_s[0]) in day.hours:
                figures.take(table)
        figures.add(day)
    over = exceedances_table([figures]).to_pylist()
    by_limit = {limit.name: [row for row in over if row["name"] == limit.name] for limit in figures.limits}
    return figures_table([figures], "sensor").to_pylist(), by_limit


@pytest.mark.parametrize(
    ("kind", "pollutant", "limit", "count"),
    [
        ("pm10", "pm10", "EU 2026 daily", "days"),
        ("no2", "no2", "EU 2026 hourly", "hours"),
        ("ozone", "o3", "EU 2030 target", "roll.8.O3.gt.120"),
    ],
)
def test_measured_figures_are_those_of_openair(kind, pollutant, limit, count):
    calendar = calendar_of(vectors.HOURS, zone=vectors.STANDARD_TIME)
    [row], over = report_of(calendar, table_of(kind, vectors.series()[kind][:, None]))
    [theirs] = (each for each in KNOWN["openair"] if each["pollutant"] == pollutant)
    names = {"mean": "mean", "lowest_hour": "min", "highest_hour": "max"}
    names |= {"highest_day": "max_daily", "highest_8h": "roll_8_max"}
    assert {name: row[f"{ours}_measured"] for ours, name in names.items()} == pytest.approx(
        {name: theirs[name] for name in names.values()}
    )
    assert row["capture_percent"] == pytest.approx(theirs["dat.cap"])
    assert over[limit][0]["measured"] == theirs[count] > 0


def test_days_follow_the_clocks():
    calendar = calendar_of(vectors.HOURS)
    on_sundays = np.array([[51.0 * (calendar.local(at_s).weekday() == 6)] for at_s in calendar.starts_s])
    [row], over = report_of(calendar, table_of("pm10", on_sundays))
    assert (row["days_measured"], over["EU 2026 daily"][0]["measured"]) == (365, 53)


def test_noise_levels_are_those_of_noisemonitor():
    [row], _ = report_of(calendar_of(vectors.HOURS), table_of("noise", vectors.series()["noise"][:, None]))
    for name in ("Lden", "Lday", "Levening", "Lnight"):
        assert round(row[f"{name.lower()}_measured"], 2) == KNOWN["noisemonitor"][name]


def test_lden_weighs_the_parts_of_the_day_that_the_city_has_chosen():
    levels = np.repeat([50.0, 60.0, 55.0, 50.0], [6, 14, 2, 2])[:, None]
    [row], _ = report_of(calendar_of(24, parts=DayParts(6, 20, 22)), table_of("noise", levels))
    assert (row["lden_measured"], row["levening_measured"]) == pytest.approx((60, 55), abs=1e-4)


@pytest.mark.parametrize("kind", ["pm10", "no2", "ozone", "noise"])
def test_every_range_holds_the_truth_if_each_hours_bound_does(kind):
    random, calendar = np.random.default_rng(3), calendar_of(40 * 24)
    level = np.nanmean(vectors.series()[kind])
    truth = level * (1 + 0.3 * np.sin(np.arange(960) / 30))[:, None] * random.uniform(0.8, 1.3, (960, 60))
    masked = random.random(truth.shape) < np.linspace(0, 1, 60)
    mean = truth + masked * random.uniform(-5, 5, truth.shape)
    mean[masked & (random.random(truth.shape) < 0.1) & (np.arange(60) % 2 == 1)] = np.nan
    lead = table_of(kind, truth[:7], first=-7)
    rows, over = report_of(
        calendar, table_of(kind, np.where(masked, np.nan, truth), mean, 5.0 * masked), lead=lead
    )
    true_rows, true_over = report_of(calendar, table_of(kind, truth), lead=lead)
    for row, true in zip(rows, true_rows, strict=True):
        for name in (key.removesuffix("_at_most") for key in row if key.endswith("_at_most")):
            assert row[f"{name}_at_least"] <= true[f"{name}_measured"] <= (row[f"{name}_at_most"] or np.inf)
            assert (row[f"{name}_at_most"] is None) == (
                name.startswith("highest") and row["hours_unknown"] > 0
            )
    for name, own in over.items():
        assert all(
            r["at_least"] <= t["measured"] <= r["at_most"] for r, t in zip(own, true_over[name], strict=True)
        )
    assert rows[0] == true_rows[0] and rows[0]["mean_at_least"] == rows[0]["mean_at_most"]
    assert (rows[-1]["capture_percent"], rows[-1]["mean_measured"]) == (0, None), (
        "an estimate is never measured"
    )


def test_a_sensor_that_joins_midway_is_as_if_it_had_been_unknown():
    values, calendar = np.full((96, 2), 60.0), calendar_of(96)
    values[:30, 1] = np.nan
    pieces = (
        table_of("pm10", values[:30, :1]),
        table_of("pm10", values[30:, ::-1], ids=["s001", "s000"], first=30),
    )
    rows, over = report_of(calendar, *pieces)
    assert (rows, over) == report_of(calendar, table_of("pm10", values))
    assert [over["EU 2026 daily"][1][name] for name in ("measured", "at_least", "at_most")] == [3, 2, 4]


def test_a_day_counts_only_if_the_period_has_three_quarters_of_it():
    [row], over = report_of(calendar_of(66, first=7), table_of("pm10", np.full((72, 1), 60.0)))
    assert (row["hours_measured"], row["capture_percent"], row["days_measured"]) == (59, 100, 2)
    assert (over["EU 2026 daily"][0]["at_most"], over["EU 2026 yearly"][0]["verdict"]) == (3, "over")


def test_a_few_hours_give_no_verdict_on_days():
    _, over = report_of(calendar_of(10), table_of("pm10", np.full((10, 1), 60.0)))
    assert [over["EU 2026 daily"][0][name] for name in ("measured", "at_most", "verdict")] == [
        None,
        None,
        "undecided",
    ]


def test_the_hours_that_a_period_cuts_off_a_day_may_have_had_any_value():
    [row], over = report_of(calendar_of(20), table_of("pm10", np.full((20, 1), 54.0)))
    least = (20 * 54 + 4 * DEFAULT_KINDS.named("pm10").low) / 24
    assert (row["highest_day_at_least"], row["highest_day_at_most"]) == (pytest.approx(least), None)
    assert [over["EU 2026 daily"][0][name] for name in ("measured", "at_least", "at_most")] == [1, 0, 1]


@pytest.mark.parametrize("kind", ["pm10", "ozone"])
@pytest.mark.parametrize(("hours", "at_least"), [(1, 0), (14, 1), (19, 1)])
def test_a_day_is_never_under_a_limit_for_being_cut_short(kind, hours, at_least):
    levels = np.repeat([8.0, 300.0], [24, hours])[:, None]
    [row], over = report_of(calendar_of(24 + hours), table_of(kind, levels))
    daily = [rows[0] for rows in over.values() if rows[0]["statistic"] in ("day", "8h")]
    assert daily and all(each["at_least"] == at_least and each["at_most"] >= 1 for each in daily)
    assert row["highest_day_at_most"] is None


def test_running_means_that_reach_back_to_unknown_hours_are_not_sure():
    levels = np.repeat([130.0, 40.0], [6, 18])[:, None]
    [row], _ = report_of(calendar_of(24), table_of("ozone", levels))
    assert row["highest_8h_at_least"] == pytest.approx(107.5) and row["highest_8h_at_most"] is None
