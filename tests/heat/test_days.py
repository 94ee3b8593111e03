"""Rules with local hours, and rules on days in a row."""

import random
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from msgspec.structs import replace

from tests.alerts.town import UNKNOWN, broken, open_alerts
from tests.heat.muggy import VECTORS
from tests.heat.summer import NIGHTS, UNSURE, ZONE, Summer
from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.judging import ledger
from vicinal.alerts.state import Alert, Mark, Verdict
from vicinal.alerts.views import Verdicts, Views
from vicinal.core.timing import HOUR_S
from vicinal.results.block import Cause

HOT_DAYS = replace(NIGHTS, threshold=35.0, hours="", daily="highest", days=2)


def is_clear(state):
    return Verdicts(state, state.index, None).is_clear(0, trial=False)


@pytest.mark.parametrize("case", VECTORS["nights"], ids=["spring", "autumn"])
@pytest.mark.parametrize(("days", "answer"), [(1, "tropical"), (3, "three_in_a_row")])
def test_warm_nights_equal_xclims_across_a_change_of_the_clocks(case, days, answer):
    start = datetime.fromtimestamp(case["start_s"], ZoneInfo(case["zone"]))
    cell, found = Summer(replace(NIGHTS, hours="", days=days), f"{start:%F}", HOUR_S), []
    for mean in case["hours"]:
        verdict = cell.judged(cell.run(1, mean=mean))["verdict"]
        if datetime.fromtimestamp(cell.timing.start_s(cell.window), cell.zone).hour == 0:
            found.append(verdict == Verdict.OVER)
    assert found == case[answer]


@pytest.mark.parametrize("zone", [ZONE, "Asia/Kathmandu"])
def test_warm_nights_open_as_the_third_ends_and_clear_as_a_cool_one_does(zone):
    cell = Summer(replace(NIGHTS, time_zone=zone), window_s=900)
    cell.until("01T22", 15)
    cell.until("02T06", 23)
    cell.until("02T22", 15)
    state = cell.until("04T06", 21)
    assert cell.judged(state)[["mean", "lo", "hi"]].item() == (21, 21, 21)
    cell.until("05T03", 24)
    cell.until("05T04", 19.9)
    assert cell.story(state := cell.until("05T12", 24)) == ["04T06:00 opened", "05T06:00 cleared"]
    assert Views(cell.timing, "").record(cell.records()[0]).summary == (
        "Air temperature in district north is back under 20 °C "
        "(lowest hour from 22:00 to 06:00, on the mildest of 3 days in a row)."
    )


@pytest.mark.parametrize(
    ("rule", "sign"), [(HOT_DAYS, 1), (replace(HOT_DAYS, threshold=-35.0, below=True, daily="lowest"), -1)]
)
def test_one_hour_that_makes_the_last_day_over_opens_at_once_and_only_a_whole_day_clears(rule, sign):
    cell = Summer(rule, "2026-07-01T00:00")
    for until, mean in [("01T15", 25), ("01T16", 36), ("02T13", 25), ("02T14", 35), ("04T12", 25)]:
        state = cell.until(until, sign * mean)
    assert cell.story(state) == ["02T14:00 opened", "04T00:00 cleared"]


def test_one_hot_hour_opens_on_a_sites_first_day_and_is_told_with_no_upper_bound():
    cell = Summer(replace(HOT_DAYS, days=1))
    [alert] = open_alerts(cell.until("01T13", 36)).values()
    assert "36.0 °C (95% sure to be at least 36.0)" in Views(cell.timing, "").alert(alert).detail


def test_a_days_mean_needs_three_quarters_of_its_hours_and_is_of_energy_for_noise():
    cell = Summer(replace(HOT_DAYS, kind="noise", threshold=55.0, daily="mean", days=1), kinds=(2,))
    assert np.isnan(cell.judged(cell.until("02T00", 70))["mean"])
    cell.until("02T12", 40)
    assert cell.judged(cell.until("03T00", 60))[["lo", "hi"]].item() == pytest.approx(
        (57.033, 57.033), abs=1e-3
    )


@pytest.mark.parametrize("unseen", [2, 12])
def test_hours_that_nobody_saw_give_no_all_clear(unseen):
    cell = Summer(replace(HOT_DAYS, days=1), "2026-07-01T00:00")
    cell.until("02T00", 36)
    cell.until("02T10", 31)
    cell.until(f"02T{10 + unseen}", **UNKNOWN)
    assert open_alerts(cell.until("03T23", 31))
    assert not open_alerts(cell.until("04T01", 31))


def test_suspects_that_would_make_a_day_over_give_no_all_clear():
    cell = Summer(replace(HOT_DAYS, days=1), "2026-07-01T00:00")
    cell.until("02T00", 36)
    cell.until("02T02", 33, suspects=[broken(50, cell.window)])
    assert open_alerts(cell.until("03T12", 20))


@pytest.mark.parametrize("has_disk", [True, False])
@pytest.mark.parametrize(("truth", "outcome"), [(22, "opened"), (18, "warning_ended")])
def test_late_data_for_the_first_night_decides_what_estimates_left_open(has_disk, truth, outcome):
    cell = Summer(NIGHTS)
    if not has_disk:
        cell.evaluator = Evaluator(cell.layout, cell.rules)
    cell.until("02T06", 21, **UNSURE)
    cell.until("04T12", 23)
    for window in range(cell.at("2026-07-01T12:00"), cell.at("2026-07-02T06:00")):
        cell.revise(window, mean=truth)
    warned, decided = cell.story(cell.until("04T13", 23))
    assert (warned, decided.split()[1]) == ("04T06:00 warned", outcome)
    assert all(isinstance(link.record, Alert) for link in cell.records())


def test_a_new_rule_counts_the_days_before_it_and_a_stricter_one_keeps_its_alert_with_no_disk_to_read(
    monkeypatch,
):
    cell = Summer(replace(NIGHTS, name="other", kind="pm25"), window_s=600, kinds=(0, 1))
    cell.until("04T07", 23)
    monkeypatch.setattr(ledger, "STEP_WINDOWS", 50)
    cell.evaluator = cell.replica([NIGHTS])
    [alert] = open_alerts(cell.run(5, mean=23)).values()
    cell.evaluator = cell.replica([replace(NIGHTS, threshold=19.0)], hidden=range(cell.window - 20))
    assert cell.judged(state := cell.run(1, mean=23))["verdict"] == Verdict.OVER
    assert list(open_alerts(state).values()) == [alert]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("rule", [NIGHTS, HOT_DAYS], ids=["nights", "days"])
def test_restarts_other_builders_and_recuts_with_only_the_last_blocks_change_no_step(rule, seed):
    """An heir on other nodes is handed the last few blocks, and none of the days that they speak of."""
    draw, steady, shaken, forebears = random.Random(seed), Summer(rule), Summer(rule), []
    replicas = [shaken.evaluator, shaken.replica()]
    # The first and last days are beyond any doubt, so that every seed has an opening and an all-clear.
    for day in [15, 15, 15, *draw.choices([-3, 3], [1, 3], k=2), -15, -15]:
        for _ in range(24):
            values = {"mean": rule.threshold + day + draw.gauss(0, 1)} | (
                UNSURE if draw.random() < 0.03 else {}
            )
            if (fault := draw.random()) < 0.04:
                forebears.append(shaken)
                districts = draw.choice([("north",), ("east", "north", "south")])
                shaken = Summer(rule, districts=districts)
                shaken.window = forebears[-1].window
            if fault < 0.12:
                first = forebears[-1].window if forebears else 0
                since = dict.fromkeys(shaken.layout.city.district_ids, first) | {"north": 0}
                disk = {"predecessors": forebears, "first_window": first, "since": since}
                replicas = [shaken.replica(hidden=range(shaken.window - 33), **disk) for _ in range(2)]
            shaken.evaluator = draw.choice(replicas)
            wanted, found = (cell.run(3, **values) for cell in (steady, shaken))
            assert shaken.judged(found).tobytes() == steady.judged(wanted).tobytes()
    for each in forebears:
        shaken.summaries |= each.summaries
    assert shaken.story(found) == steady.story(wanted)
    assert {"opened", "cleared"} <= {step.split()[1] for step in steady.story(wanted)}


def test_a_rule_with_hours_opens_only_within_them_and_ends_with_them_without_an_all_clear():
    cell = Summer(replace(NIGHTS, hours="22:30-06:00", daily="", days=1, duration_s=600), window_s=300)
    assert cell.until("01T22", 30).label(0) == "off"
    state = cell.until("02T23", 30)
    assert cell.story(state) == [
        *("01T22:35 warned", "01T22:40 opened", "02T06:05 withdrawn"),
        *("02T22:35 warned", "02T22:40 opened"),
    ]
    assert (
        Views(cell.timing, "")
        .record(cell.records()[0])
        .summary.endswith(
            "has ended, as the rule applies only from 22:30 to 06:00. This is not an all-clear."
        )
    )


def test_outside_its_hours_a_rule_is_clear_only_if_the_air_is():
    cell = Summer(replace(NIGHTS, daily="", days=1), window_s=300)
    assert not is_clear(cell.until("01T13", 30)) and is_clear(state := cell.until("01T14", 15))
    assert not is_clear(cell.until("01T15", **UNKNOWN))
    assert not is_clear(replace(state, marks=bytes([Mark.OFF | Mark.CLEAR])))  # As 0.4.0.dev1 stored it.


@pytest.mark.parametrize(
    ("evening", "night", "opens"), [(30, 15, None), (30, 21, "22:05"), (10, 22, "22:50")]
)
def test_a_rule_with_hours_opens_neither_on_what_came_before_them_nor_on_part_of_an_average(
    evening, night, opens
):
    cell = Summer(replace(NIGHTS, daily="", days=1, average_s=3600, warn=False), window_s=300)
    cell.until("01T22", evening)
    assert cell.story(cell.until("02T01", night)) == [f"01T{opens} opened"] * bool(opens)


@pytest.mark.parametrize("kind", ["temperature", "noise"])
def test_suspects_that_decide_a_day_are_told_of_and_only_their_own_mute_releases_it(kind):
    cell = Summer(replace(HOT_DAYS, days=1, kind=kind), "2026-07-01T00:00", kinds=(0, 2))
    cell.until("02T00", 36)
    sound, liar = broken(20, cell.window), broken(140, cell.window)
    state = cell.until("03T01", 20, suspects=[sound, liar])
    assert open_alerts(state) and "03T00:00 notice" in cell.story(state)
    # A new builder, which has only the hours that the last blocks carry.
    cell.until("03T12", 20)
    cell.evaluator = cell.replica(hidden=range(cell.window - 20))
    muted = broken(140, cell.window, Cause.MUTED)
    assert open_alerts(cell.until("03T13", 20, suspects=[muted]))
    assert not open_alerts(cell.run(1, suspects=[muted, muted]))


def test_late_data_corrects_a_rule_with_hours_only_within_them():
    cell = Summer(replace(NIGHTS, daily="", days=1), "2026-07-01T20:00", window_s=300)
    cell.until("01T23", 15)
    for window in range(cell.at("2026-07-01T21:00"), cell.at("2026-07-01T22:30")):
        cell.revise(window, mean=30)
    cell.until("02T00", 15)
    [correction] = [link.record for link in cell.records()]
    assert (correction.first, correction.last + 1) == (
        cell.at("2026-07-01T22:00"),
        cell.at("2026-07-01T22:30"),
    )
