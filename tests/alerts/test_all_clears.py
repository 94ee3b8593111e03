"""Nothing says clear in a hazard, whatever its sensors do, and no excusable fault opens an alert."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

from tests.alerts.borough import Borough
from vicinal.alerts.state import Mark
from vicinal.core.settings.rules import Rule

SEEDS = range(int(os.environ.get("VICINAL_ALERT_SEEDS", 18)))
"""Each 18 cross every kind and timing of a rule with a district and a place."""
LEVELS = {"pm25": (10, 55.5, 300), "temperature": (24, 35, 46), "heat_index": (24, 38, 46)}
"""Calm air, the threshold and a hazard. For the heat index, the first and last are temperatures."""
FAULTS = "silent", "stuck", "zeroed", "muted"
SMOKE = Rule("smoke", "pm25", 55.5, average_s=60, duration_s=30, clear_s=30, districts=("mill",))
AT_SCHOOL = replace(SMOKE, districts=(), places=("school",))


def dealt(seed, **terms):
    """A rule on a district or a place, which is rolling, has hours or is daily; and a phase's windows."""
    rng = np.random.default_rng([seed, 1])
    kind, timing = list(LEVELS)[seed % 3], ("rolling", "hours", "daily")[seed // 6 % 3]
    rule = replace(AT_SCHOOL if seed % 2 else SMOKE, kind=kind, threshold=LEVELS[kind][1])
    if timing == "hours":  # They end in the third phase.
        rule = replace(rule, hours="00:00-00:15", time_zone="UTC")
    elif timing == "daily":
        rule = replace(rule, average_s=300, duration_s=60, daily="mean", time_zone="UTC")
    rule = replace(rule, **terms)
    window_s, phase = (3600, 24) if timing == "daily" else (30, 12)
    return Borough(rule, seed, window_s, int(rng.choice([0, 0, 160])), bool(rng.integers(2))), phase


def failing(town, sensors, faults, last):
    """Deals each of the `sensors` one of the faults, and returns what those do to readings."""
    fault = np.where(sensors, town.rng.choice(faults, len(sensors)), "")
    town.mute(fault == "muted")
    return lambda values: np.select([fault == each for each in FAULTS[:3]], [np.nan, last, 0.0], values)


def rise(town, phase, calm, level):
    for share in np.linspace(0, 1, 7)[1:-1]:
        town.run(1, calm + share * (level - calm))
    town.run(phase - 5, level)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_mix_of_faults_clears_a_hazard_and_clean_air_then_does(seed):
    town, phase = dealt(seed)
    calm, _, peak = LEVELS[town.rule.kind]
    hazard = calm + (peak - calm) * np.exp(-0.5 * (town.from_school_m / 330) ** 2)
    assert town.run(phase, calm)[-1]
    rise(town, phase, calm, hazard)
    assert "opened" in town.story()
    faults = town.rng.choice(FAULTS, town.rng.integers(1, 4), replace=False)
    assert not any(town.run(phase, hazard, failing(town, town.mill, faults, town.air(hazard))))
    assert "cleared" not in town.story()
    town.mute([])
    assert town.run(2 * phase, calm)[-1]
    assert town.story()[-1] == ("withdrawn" if town.rule.hours else "cleared")


@pytest.mark.parametrize("seed", SEEDS)
def test_nothing_says_clear_while_the_sensors_there_read_over(seed):
    town, phase = dealt(seed)
    calm, _, peak = LEVELS[town.rule.kind]
    there = town.yard if town.rule.places else town.mill
    town.run(phase, calm)
    rise(town, phase, calm, peak)
    others = ~there & (town.rng.random(len(there)) < 0.1)
    spoil = failing(town, others, FAULTS, town.air(calm))
    assert not any(town.run(phase, np.where(there, peak, calm), spoil))
    assert "opened" in town.story() and "cleared" not in town.story()


@pytest.mark.parametrize("seed", SEEDS)
def test_no_alert_opens_by_a_partner_one_gateway_or_three_broken_sensors(seed):
    town, phase = dealt(seed)
    calm, threshold, peak = LEVELS[town.rule.kind]
    three = np.isin(town.ids, town.rng.choice(town.ids[town.mill], 3))
    broken = town.partner if town.partner.any() else three if seed // 3 % 2 else town.gateway == "g05"
    town.run(phase * int(town.rng.integers(2)) or 1, calm)
    spoil = failing(town, ~broken & (town.rng.random(len(broken)) < 0.2), FAULTS, town.air(calm))
    town.run(2 * phase, np.where(broken, town.rng.uniform(1.2 * threshold, peak + 1), calm), spoil)
    assert "opened" not in town.story()


@pytest.mark.parametrize("seed", [seed for seed in SEEDS if seed % 3])
def test_no_mix_of_faults_opens_an_alert_of_cold(seed):
    town, phase = dealt(seed, threshold=15, below=True)
    town.run(phase, calm := LEVELS[town.rule.kind][0])
    faults = ["zeroed", *town.rng.choice(FAULTS, town.rng.integers(4), replace=False)]
    town.run(2 * phase, calm, failing(town, town.mill, faults, town.air(calm)))
    assert "opened" not in town.story()


def test_a_place_in_a_district_without_the_rules_kind_gets_its_alert_and_its_all_clear():
    town = Borough(AT_SCHOOL, park=True)
    assert town.key == ("smoke@school", "park") and town.run(8, 10)[-1]
    rise(town, 12, 10, 300)
    assert town.run(12, 10)[-1] and town.story()[-2:] == ["opened", "cleared"]


def test_suspects_in_the_yard_hold_the_schools_alert_and_are_named_until_they_are_muted():
    town = Borough(AT_SCHOOL, park=True)
    town.run(8, 400)
    assert not any(town.run(12, np.where(town.yard, 400, 10)))
    [notice] = (each for each in town.alerts() if each.is_notice)
    assert set(notice.steps[0].known.suspects) == set(town.ids[town.yard])
    town.mute(town.yard)
    assert all(town.run(2, np.where(town.yard, 400, 10))) and town.story()[-1] == "cleared"


def test_below_level_3_a_block_has_nothing_that_the_release_before_cannot_read():
    town = Borough(AT_SCHOOL, park=True, level=2)
    town.run(3, np.where(town.yard, 400, 10))
    assert town.built[0][0] == 5 and town.summary.alerts[0] == 4
    assert not town.states[-1].verdicts


@pytest.mark.parametrize("fault", ["stuck", "muted"])
@pytest.mark.parametrize("kind", ["pm25", "heat_index"])
def test_a_district_with_no_sound_sensor_of_a_kind_is_dark_until_they_recover(fault, kind):
    town = Borough(replace(SMOKE, kind=kind, threshold=LEVELS[kind][1]))
    town.run(5, calm := LEVELS[kind][0])
    spoil = failing(town, town.mill & (town.kind == town.kind[0]), [fault], town.air(calm))
    assert not town.run(70, calm, spoil)[-1] and town.has(Mark.LACKING)
    assert town.story(("dark", "mill")) == ["opened"]
    town.mute([])
    assert town.run(8, calm)[-1] and town.story(("dark", "mill")) == ["opened", "cleared"]


@pytest.mark.parametrize("calm", [2, 4, 10])
@pytest.mark.parametrize("within_m", [150, 1000])
def test_sensors_that_fail_to_zero_in_a_small_fire_hold_its_alert(calm, within_m):
    town = Borough(SMOKE, seed=1)
    fire = calm + 290 * np.exp(-0.5 * (town.from_school_m / 130) ** 2)
    failed = town.mill & (town.from_school_m < within_m)
    town.run(8, calm)
    rise(town, 12, calm, fire)
    town.run(1, np.where(failed, fire / 10, fire))  # They fail just after a window's start.
    assert not any(town.run(30, fire, lambda values: values * ~failed))
    assert "opened" in town.story() and "cleared" not in town.story()


@pytest.mark.parametrize("windows", [1, 12, 40])
def test_sensors_whose_clean_air_is_zero_let_an_alert_clear(windows):
    town = Borough(SMOKE)
    usual = np.random.default_rng(0).choice([0, 3, 3, 4, 5], len(town.mill))
    town.run(8, 3)
    rise(town, 12, 3, 300)
    for reached_m in np.linspace(0, town.from_school_m.max(), windows)[1:]:
        clean = town.from_school_m <= reached_m
        town.run(1, np.where(clean, 3, 300), lambda values, clean=clean: np.where(clean, usual, values))
    assert town.run(30, 3, lambda values: usual + 0 * values)[-1]
    assert town.story()[-1] == "cleared"
    assert not town.suspect.any()


def whole(values):
    return values.round().clip(0)


def burning(calm, width_m=130, read=lambda values: values, rule=SMOKE):
    """A town with an open alert, and its air. Sensors differ by about 1 in the `calm`."""
    town = Borough(rule, seed=1)
    calm = calm + np.random.default_rng(2).normal(size=len(town.mill))
    fire = calm + 600 * np.exp(-0.5 * (town.from_school_m / width_m) ** 2)
    for share in [0] * 12 + [0.05, 0.1, 0.2, 0.4, 0.7] + [1] * 6:
        town.run(1, calm + share * (fire - calm), read)
    assert town.story()[-1] == "opened"
    return town, calm, fire


@pytest.mark.parametrize("calm", [1.3, 0.3, -5], ids=["a fifth", "half", "all"])
@pytest.mark.parametrize("within_m", [200, 1000])
def test_sensors_that_fail_to_zero_hold_an_alert_however_many_others_read_zero(calm, within_m):
    town, calm, fire = burning(calm, read=whole)
    failed = town.mill & (town.from_school_m < within_m)
    assert not any(town.run(30, fire, lambda values: whole(values) * ~failed))
    assert "cleared" not in town.story()
    assert town.run(8, calm, whole)[-1] and town.story()[-1] == "cleared" and not town.suspect.any()


def test_zeros_hold_an_alert_where_they_are_common_though_no_live_sensor_smells_the_fire():
    town, calm, fire = burning(1.3, read=whole)
    assert not any(town.run(30, fire, lambda values: whole(values) * (fire < calm + 0.5)))


@pytest.mark.parametrize("calm", [1.3, 3])
def test_one_stray_reading_frees_no_other_dead_sensor(calm):
    town, calm, fire = burning(calm, read=whole)
    dead = fire >= calm + 0.5
    for windows, stray in ((3, 0), (1, 4), (12, 0), (1, 4), (12, 0)):
        wrong = stray * (town.ids == "s096")
        assert not any(
            town.run(windows, fire, lambda values, wrong=wrong: np.where(dead, wrong, whole(values)))
        )
    assert town.suspect[town.mill & (town.ids != "s096")].all()


def test_a_gust_that_cleans_the_air_at_one_witness_frees_no_dead_sensor():
    town, _, fire = burning(1.3, 200, whole)
    gust = np.where(fire == fire[~town.mill].max(), 2, fire)
    for air in (fire, gust, fire):
        assert not any(town.run(6, air, lambda values: whole(values) * ~town.mill))
        assert town.suspect[town.mill].all()


@pytest.mark.parametrize("stuck_at", [3, 10, "its own"])
@pytest.mark.parametrize("first_share", [0, 0.02, 0.5])
def test_sensors_that_leap_to_the_towns_level_and_stand_still_hold_an_alert(stuck_at, first_share):
    """That shows only with the first repeat, so the average must be longer than the leap."""
    town, calm, fire = burning(10, rule=replace(SMOKE, average_s=90))
    stuck_at = calm if stuck_at == "its own" else stuck_at
    for share in [first_share] + [0] * 30:
        wrong = stuck_at + share * (fire - stuck_at)
        assert town.run(1, fire, lambda values, wrong=wrong: np.where(town.mill, wrong, values)) == [False]
    assert town.run(8, calm)[-1] and town.story()[-1] == "cleared" and not town.suspect.any()


@pytest.mark.parametrize("calm", [10, 3, 1.3, 0.3, -5])
@pytest.mark.parametrize("read", [whole, lambda values: values.clip(0)], ids=["whole", "fine"])
def test_a_fire_that_ends_at_once_clears_at_once(calm, read):
    """So would sensors that all failed to just what they read in clean air, with its noise."""
    town, calm, _ = burning(calm, read=read)
    assert all(town.run(6, calm, read)[2:]) and town.story()[-1] == "cleared" and not town.suspect.any()


@pytest.mark.parametrize("windows", [1, 12])
def test_a_town_that_read_only_zero_before_the_smoke_may_do_so_after_it(windows):
    town = Borough(SMOKE)
    town.run(8, -5, whole)
    rise(town, 12, 0, 300)
    for reached_m in np.linspace(0, town.from_school_m.max(), windows + 1)[1:]:
        town.run(1, np.where(town.from_school_m <= reached_m, -5, 300), whole)
    assert town.run(8, -5, whole)[-1] and town.story()[-1] == "cleared" and not town.suspect.any()


def test_thermometers_that_cool_to_zero_with_the_town_are_believed():
    town = Borough(replace(SMOKE, kind="temperature", threshold=35))
    for level in (6, 4, 2, 0, 0, 0):
        town.run(1, level + 2 * ~town.mill, lambda values, level=level: level + 2 * ~town.mill + 0 * values)
    assert not town.suspect.any()


def test_dead_sensors_do_not_outvote_the_sound_ones_of_their_district():
    town = Borough(SMOKE)
    dead = town.mill & (town.mill.cumsum() % 5 < 3)
    town.run(8, 30)
    for level in [30] * 4 + [*np.linspace(30, 1.5 * SMOKE.threshold, 8)] + [1.5 * SMOKE.threshold] * 20:
        town.run(1, level, lambda values: values * ~dead)
    assert town.suspect[dead].all() and town.story()[-1] == "opened"


def test_air_that_cleans_to_zero_everywhere_is_believed():
    town = Borough(SMOKE)
    for level in (200, 200, 200, 100, 40, 15, 6, 2, 1):
        town.run(1, level)
    assert all(town.run(10, 0, lambda values: values.round().clip(0))) and not town.suspect.any()


@pytest.mark.parametrize("rule", [SMOKE, AT_SCHOOL], ids=["district", "place"])
def test_a_partners_warm_thermometers_outvote_nobody(rule):
    town = Borough(replace(rule, kind="temperature", threshold=35), partners=160)
    town.run(20, np.where(town.partner, 36.4, 32))
    assert "opened" not in town.story() and not town.suspect[~town.partner].any()


def test_a_partners_clean_sensors_hide_no_smoke():
    town = Borough(SMOKE, partners=400)
    town.run(8, 10)
    rise(town, 20, 10, np.where(town.partner, 10, 150))
    assert town.story()[-1] == "opened" and not town.suspect[~town.partner].any()


def test_one_gateway_with_most_of_the_members_is_no_majority():
    town = Borough(replace(SMOKE, kind="temperature", threshold=35), partners=160, role=0)
    town.run(20, np.where(town.partner, 36.4, 32))
    assert "opened" not in town.story() and town.suspect[town.partner].mean() > 0.9
