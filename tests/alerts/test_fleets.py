"""Verdicts on sensors that are slow, late, missing or broken."""

import numpy as np
import pytest
from msgspec.structs import replace as edit

from tests.alerts.fleet import HAZE, Fleet, lacking, verdicts
from tests.alerts.town import Cell
from vicinal.core.settings.rules import DEFAULT_RULES, Rule
from vicinal.results.block import NO_STANDING

SMOKE = DEFAULT_RULES[2]


def test_each_sensor_counts_once_however_often_it_sends():
    fleet = Fleet()
    often = fleet.sensor % 8 == 0
    level = np.where(fleet.district == 0, np.where(often, 72, 45), np.where(often, 35, 64))
    states = fleet.run(40, level, np.where(often, 10, 120), fleet.sensor % 16 * 120 // 16)
    assert states[-1].judged["mean"] == pytest.approx([48.4, 60.4], abs=1)
    assert "over" not in verdicts(states, 0) and "under" not in verdicts(states, 1)
    assert set(verdicts(states[-15:], 1)) == {"over"} and fleet.story("d1") == ["warned", "opened"]


def test_two_sensors_of_sixteen_give_no_all_clear():
    fleet = Fleet()
    sheltered = fleet.sensor % 8 == 0
    fleet.run(15, np.where(sheltered, 42, 72), 10, fleet.sensor)
    assert "under" not in verdicts(fleet.run(40, np.where(sheltered, 42, np.nan), 10, fleet.sensor))
    assert fleet.story()[:2] == ["warned", "opened"] and "cleared" not in fleet.story()


@pytest.mark.parametrize("seed", range(16))
def test_a_sure_verdict_is_true_whatever_the_cadences_delays_and_deaths(seed):
    fleet = Fleet(seed=seed)
    rng, size = fleet.rng, len(fleet.sensor)
    quick = rng.random(size) < rng.choice([0.1, 0.3])
    every_s = np.where(quick, rng.choice([1, 10]), rng.choice([40, 60, 120, 200]))
    phase_s, late = rng.integers(600, size=size) * (seed % 4 > 0), rng.choice([0, 0, 2])
    # The quick sensors of each district lie on the other side of the threshold from its average.
    level = np.where((fleet.district == 0) == quick, 75.0, 40.0)
    truth = np.bincount(fleet.district, level) / 16
    states = fleet.run(45, level, every_s, phase_s, late=late)
    dead = ~quick & (rng.random(size) < rng.choice([0.5, 1]))
    states += fleet.run(25, np.where(dead, np.nan, level), every_s, phase_s, late=late)
    for district, mean in enumerate(truth):
        assert ("under" if mean > 55.5 else "over") not in verdicts(states, district)


@pytest.mark.parametrize("every_s", [1, 10])
def test_the_windows_that_lack_a_kind_are_missing_though_its_gateways_report(every_s):
    fleet = Fleet()
    assert verdicts(fleet.run(15, 10, every_s))[-1] == "under"
    states = fleet.run(17, np.nan) + fleet.run(12, 10, every_s)
    assert "under" not in verdicts(states[6:24]) and verdicts(states)[-1] == "under"


@pytest.mark.parametrize("late", [1, 2, 3])
def test_a_fleet_that_is_up_to_30_s_late_lacks_no_data_and_clears(late):
    fleet = Fleet(edit(HAZE, average_s=30))
    states = fleet.run(12, 100, late=late) + fleet.run(20, 10, late=late)
    assert fleet.story() == ["warned", "opened", "cleared"] and not any(lacking(states[6:]))
    assert not fleet.story(rule="dark")
    assert lacking(fleet.run(late + 4, np.nan, late=late))[-1]


@pytest.mark.parametrize(("every_s", "rounds"), [(300, 3), (420, 3), (480, 2), (900, 2)])
def test_a_fleet_that_sends_all_at_once_lacks_no_data_and_clears_by_its_third_clean_round(every_s, rounds):
    """Its results lag behind the first clean round, and they must be under too."""
    fleet = Fleet(SMOKE)
    beat = {"every_s": every_s, "phase_s": 10 * fleet.window}
    fleet.run(every_s // 10, 100, **beat)
    fleet.run((rounds - 1) * every_s // 10 + 1, 10, **beat)
    assert fleet.story() == ["warned", "opened", "cleared"] and not fleet.story(rule="dark")
    assert "under" not in verdicts(fleet.run(130, np.nan)[-10:])
    assert fleet.story(rule="dark") == ["opened"]


@pytest.mark.parametrize("together", [True, False])
def test_sensors_that_send_every_five_minutes_are_not_dark_and_smoke_is_told(together):
    fleet = Fleet(SMOKE)
    fleet.publisher.screen.judge = lambda *_: NO_STANDING
    beat = {"every_s": 300, "phase_s": 10 * fleet.window + (0 if together else fleet.sensor % 16 * 300 // 16)}
    assert not any(state.tracks for state in fleet.run(120, 12, **beat))
    fleet.run(8, 200, **beat)
    assert fleet.story()[0] == "warned"
    fleet.run(17, 200, **beat)
    assert fleet.story() == ["warned", "opened"]
    fleet.run(90, 12, **beat)
    assert fleet.story() == ["warned", "opened", "cleared"] and not fleet.story(rule="dark")


def thermometers(every_s, together=False, rule=DEFAULT_RULES[0]):
    """Four in each district, once each has sent twice, and their beat."""
    fleet = Fleet(rule, gateways=2, each=4)
    turn = 0 if together else (2 * fleet.sensor % 8 + fleet.district) * every_s // 8
    beat = {"every_s": every_s, "phase_s": 10 * fleet.window + turn}
    fleet.run(2 * every_s // 10, 32, **beat)
    return fleet, beat


@pytest.mark.parametrize("together", [True, False])
def test_a_few_sensors_that_send_every_half_hour_open_and_clear_an_alert(together):
    fleet, beat = thermometers(1800, together)
    states = fleet.run(250, 38, **beat)
    assert "under" not in verdicts(states[90:]) and fleet.story() == ["warned", "opened"]
    assert not fleet.publisher.warnings()
    states += fleet.run(400, 31, **beat)
    assert fleet.story() == ["warned", "opened", "cleared"] and not any(lacking(states))
    assert "under" not in verdicts(fleet.run(230, np.nan)[-10:])
    assert fleet.story(rule="dark")[-1] == "opened"


@pytest.mark.parametrize(("rule", "calm", "hazard"), [(DEFAULT_RULES[0], 31, 38), (SMOKE, 25, 150)])
@pytest.mark.parametrize("sensors", [1, 6])
def test_one_sensor_that_sends_every_five_minutes_opens_and_clears_its_district(rule, calm, hazard, sensors):
    fleet = Fleet(rule, sensors, 1, district=np.arange(sensors).clip(0, 1))
    for windows, level in ((62, calm), (95, hazard), (95, calm)):
        fleet.run(windows, level, 300, 47 * fleet.sensor)
    assert fleet.story() == ["warned", "opened", "cleared"]


def test_the_first_slow_reading_that_is_over_gives_a_warning_though_the_older_ones_are_under():
    fleet, beat = thermometers(1800)
    states = fleet.run(100, 36, **beat)
    undecided = [state for state, each in zip(states, verdicts(states), strict=True) if each == "undecided"]
    assert undecided[0].judged["mean"][0] < 35 and "opened" not in fleet.story()
    assert all(
        any(track.alert for track in each.tracks if track.district == "d0") for each in undecided[3:20]
    )


def test_a_rule_that_hourly_sensors_cannot_decide_is_never_under_in_heat_and_the_operator_is_told():
    fleet, beat = thermometers(3600)
    [warning] = fleet.publisher.warnings()
    assert "the rule heat" in warning and "d0, d1" in warning and "average_s to 3600" in warning
    assert "under" not in verdicts(fleet.run(200, 38, **beat)) and fleet.story()[0] == "warned"
    assert not any(track.alert for track in fleet.states[719].tracks)


def test_with_the_average_that_the_operator_is_told_hourly_sensors_open_and_clear_an_alert():
    fleet, beat = thermometers(3600, rule=edit(DEFAULT_RULES[0], average_s=3600))
    fleet.run(430, 41, **beat)
    assert "opened" in fleet.story() and not fleet.publisher.warnings()
    fleet.run(520, 29, **beat)
    assert fleet.story()[-1] == "cleared"


def test_a_slow_sensors_made_up_reading_stays_made_up_for_as_long_as_it_stands_in():
    fleet = Fleet(gateways=2, each=4)
    fleet.run(180 + 120, 200, every_s=1800, phase_s=10 * fleet.window, made_up=True)
    assert verdicts(fleet.states)[-1] == "over" and all(alert.simulated for alert in fleet.alerts())


def test_slow_sensors_that_met_the_smoke_first_are_suspect_only_until_their_next_reading():
    fleet = Fleet(SMOKE)
    beat = {"every_s": 300, "phase_s": fleet.rng.permutation(32) * 300 // 32}
    fleet.run(90, 12, **beat)
    fleet.run(30, 200, **beat)
    assert len(fleet.summary.suspects.row) and fleet.story() == ["warned", "opened"]
    fleet.run(30, 200, **beat)
    assert not len(fleet.summary.suspects.row)


def test_a_bound_stays_within_the_kinds_range():
    cell = Cell([HAZE])
    judged = cell.judged(cell.run(12, mean=300, sd=8000, observed=0), "haze")
    assert (judged["lo"], judged["hi"]) == (-20, 10_000)


@pytest.mark.parametrize(
    ("rule", "every_s"),
    [(SMOKE, 1), (edit(SMOKE, average_s=120), 1), (edit(HAZE, average_s=10), 1), (SMOKE, 60)],
)
def test_one_broken_sensor_opens_nothing_before_or_after_it_is_found_out(rule, every_s):
    fleet = Fleet(rule, gateways=2, each=4)
    fleet.run(40, 50, every_s, 15 * fleet.sensor)
    fleet.run(60, np.where(fleet.sensor == 0, 190, 50), every_s, 15 * fleet.sensor)
    assert fleet.summary.suspects.row.tolist() == [0] and "opened" not in fleet.story()


@pytest.mark.parametrize(("raised", "suspects"), [(1, [0]), (2, [])])
def test_a_sensor_amid_silent_ones_is_judged_by_the_nearest_that_are_live(raised, suspects):
    fleet = Fleet(gateways=48, each=1)
    fleet.run(15, 12)
    level = np.where(fleet.sensor < raised, 3000, np.where(fleet.sensor < 14, np.nan, 12))
    fleet.run(20, level)
    assert fleet.summary.suspects.row.tolist() == suspects and ("opened" in fleet.story()) == (raised > 1)


def amid_silence(fleet, others, *first):
    """The levels of a town whose first sensors read these, and whose next are silent."""
    level = np.where(fleet.sensor < 14, np.nan, others)
    level[: len(first)] = first
    return level


def test_the_first_sensor_of_a_fire_amid_silent_ones_is_freed_when_a_live_one_rises_to_meet_it():
    fleet = Fleet(gateways=48, each=1)
    fleet.run(15, 12)
    fleet.run(9, amid_silence(fleet, 12, 1000, 12))
    assert fleet.summary.suspects.row.tolist() == [0]
    fleet.run(1, amid_silence(fleet, 12, 1000, 1000))
    assert not len(fleet.summary.suspects.row)


@pytest.mark.parametrize("broken", [[3000, 3000], [50]])
def test_suspects_stay_so_when_their_neighbours_fall_silent(broken):
    fleet = Fleet(gateways=48, each=1)
    others = np.where(fleet.sensor == 16, 20, 12)
    fleet.run(15, others)
    fleet.run(9, np.nan_to_num(amid_silence(fleet, others, *broken), nan=12))
    fleet.run(9, amid_silence(fleet, others, *broken))
    assert fleet.summary.suspects.row.tolist() == list(range(len(broken)))


def test_a_microphone_that_is_30_db_high_amid_silent_ones_is_suspect_and_opens_nothing():
    fleet = Fleet(Rule("loud", "noise", 65, duration_s=120), gateways=48, each=1)
    town = 55 + 3 * (fleet.sensor % 3 - 1)
    fleet.run(15, town)
    fleet.run(40, amid_silence(fleet, town, 85))
    assert 0 in fleet.summary.suspects.row and "opened" not in fleet.story()


def lone_thermometer(level):
    fleet = Fleet(DEFAULT_RULES[0], gateways=48, each=4)
    fleet.run(15, 32)
    fleet.run(15, np.where(fleet.sensor == 0, level, np.where(fleet.sensor < 16, np.nan, 32)))
    return fleet


def test_a_lone_thermometer_that_is_6_degrees_high_is_believed_since_heat_can_fill_an_outage():
    assert [lone_thermometer(level).summary.suspects.row.tolist() for level in (38, 40)] == [[], [0]]


@pytest.mark.parametrize("order", [(0, 24), (24, 0)])
def test_a_sensor_that_its_own_neighbours_refute_vouches_for_none_amid_silent_ones(order):
    fleet = Fleet(gateways=48, each=1)
    fleet.run(15, 12)
    level = amid_silence(fleet, 12, 12)
    for sensor in order:
        level[sensor] = 950
        fleet.run(12, level)
    assert fleet.summary.suspects.row.tolist() == [0, 24] and "opened" not in fleet.story()


@pytest.mark.parametrize("gateways", [8, 2])
def test_old_readings_do_not_outvote_the_sensors_that_are_heard(gateways):
    """Smoke comes just after a round of the slow sensors. Two gateways are too few to be believed at once."""
    fleet = Fleet(SMOKE, gateways, each=4)
    beat = {"every_s": np.where(fleet.sensor % 4, 1800, 10), "phase_s": 10 * fleet.window}
    fleet.run(190, 12, **beat)
    states = fleet.run(160, 400, **beat)
    assert "under" not in verdicts(states[3:])
    assert all(any(each.alert for each in state.tracks if each.district == "d0") for state in states[6:])
    if gateways == 8:
        assert fleet.story() == ["warned"]
        fleet.run(25, 400, **beat)
        assert fleet.story() == ["warned", "opened"]


def test_a_few_broken_slow_sensors_that_send_in_one_window_are_still_outvoted():
    fleet = Fleet(SMOKE, gateways=8, each=4)
    beat = {"every_s": 80, "phase_s": 10 * (fleet.sensor % 4 + 4 * (fleet.gateway % 2))}
    fleet.run(20, 12, **beat)
    fleet.run(20, np.where(np.isin(fleet.sensor, [0, 16, 24]), 3000, 12), **beat)
    assert fleet.summary.suspects.row.tolist() == [0, 16, 24]


def test_one_crackling_microphone_is_suspect_and_opens_nothing():
    fleet = Fleet(Rule("loud", "noise", 65, average_s=60), each=25)
    fleet.run(8, 55)
    fleet.run(20, np.where((fleet.sensor[:, None] == 0) & (np.arange(10) % 5 == 0), 98, 55))
    assert fleet.summary.suspects.row.tolist() == [0, 100] and not fleet.story()


def test_a_loud_sound_at_one_microphone_gives_a_warning_and_then_a_notice():
    fleet = Fleet(Rule("loud", "noise", 58), each=8)
    fleet.run(35, 55)
    states = fleet.run(35, np.where(fleet.sensor == 0, 80, 55))
    assert set(verdicts(states[4:])) == {"undecided"} and fleet.story() == ["warned"]
    assert set(verdicts(fleet.run(10, np.where(fleet.sensor == 0, 80, 55)))) == {"undecided"}
    assert fleet.story() == ["warned", "warning_ended"]
    assert fleet.story(rule="suspect:noise") == ["notice"]


def test_a_microphone_that_breaks_opens_nothing_in_the_minute_before_it_is_found_out():
    fleet = Fleet(Rule("loud", "noise", 58, average_s=10, duration_s=20), each=8)
    fleet.run(10, 55)
    fleet.run(10, np.where(fleet.sensor == 0, 80, 55))
    assert "opened" not in fleet.story()


def test_a_broken_microphone_opens_nothing_through_the_estimates_of_silent_ones():
    fleet = Fleet(Rule("loud", "noise", 60, average_s=120, duration_s=0), gateways=24, each=1, seed=50)
    beat = np.where(np.isin(fleet.sensor, [0, 2, 5, 9, 10, 14, 19, 20, 21]), 10, 60), 0
    fleet.run(28, 58.2, *beat)
    fleet.run(
        12, np.select([fleet.sensor == 0, np.isin(fleet.sensor, [2, 5, 10])], [98.2, np.nan], 58.2), *beat
    )
    assert fleet.story() == ["warned"] and "opened" not in fleet.story("d1")


def test_a_loud_sound_that_two_microphones_hear_opens_an_alert():
    fleet = Fleet(Rule("loud", "noise", 58, average_s=10, duration_s=20), each=8)
    fleet.run(10, 55)
    fleet.run(3, np.where(fleet.sensor < 2, 80, 55))
    assert fleet.story() == ["warned", "opened"]


def test_a_second_microphone_that_is_heard_late_bears_out_the_first():
    fleet = Fleet(Rule("loud", "noise", 60, average_s=20, duration_s=0), gateways=8)
    fleet.run(10, 55)
    level = np.where(np.isin(fleet.sensor, [0, 8]), 80.0, 55)
    fleet.run(1, np.where(fleet.sensor == 8, np.nan, level))
    assert fleet.story() == ["warned"]
    fleet.revise(fleet.window - 1, fleet.built, level)
    assert verdicts(fleet.run(1, 55)) == ["over"] and fleet.story() == ["warned", "opened"]


def test_four_gateways_that_fail_alike_at_once_are_taken_for_the_air():
    """A limit: sensors that a fire saturates send the same readings."""
    fleet, fire = Fleet(gateways=24), Fleet(gateways=24)
    for each, level in (fleet, 999.9), (fire, np.minimum(np.linspace(1200, 3000, len(fire.gateway)), 999.9)):
        each.run(15, 10)
        each.run(15, np.where(each.gateway < 4, level, 10))
    assert fleet.sent == fire.sent and fire.story() == ["warned", "opened"]
    assert fleet.story() == ["warned", "opened"] and not len(fleet.summary.suspects.row)


def test_a_fault_under_a_third_of_the_kinds_margin_is_taken_for_the_air():
    """A limit: sound sensors differ by as much."""
    fleet = Fleet(edit(DEFAULT_RULES[0], average_s=10, duration_s=20))
    fleet.run(5, 34.9)
    fleet.run(10, np.where(fleet.sensor == 0, 37.4, 34.9))
    assert "opened" in fleet.story() and not len(fleet.summary.suspects.row)


@pytest.mark.parametrize(("live", "story"), [(1, ["warned"]), (2, ["warned", "opened"])])
def test_a_thermometer_that_reads_6_degrees_high_amid_silent_ones_opens_nothing_alone(live, story):
    """It is its district's only one."""
    fleet = Fleet(
        edit(DEFAULT_RULES[0], average_s=30, duration_s=30), 48, 1, district=np.arange(48).clip(0, 1)
    )
    fleet.run(15, 32)
    states = fleet.run(20, np.where(fleet.sensor < live, 38, np.where(fleet.sensor < 17, np.nan, 32)))
    assert not len(fleet.summary.suspects.row) and "under" not in verdicts(states[3:])
    assert fleet.story() == story


@pytest.mark.parametrize("rule", [HAZE, edit(HAZE, average_s=3600)])
def test_a_source_that_only_one_sensor_smells_is_not_under_if_it_lifts_its_district_over(rule):
    fleet = Fleet(rule)
    fleet.run(15, 10)
    states = fleet.run(20, np.where(fleet.sensor == 0, 2000, 10))
    assert set(verdicts(states[-10:])) == {"undecided"} and not fleet.story()
    assert fleet.story(rule="suspect:pm25") == ["notice"] and not fleet.story("d1", "suspect:pm25")


def test_a_broken_sensor_that_cannot_lift_its_district_over_leaves_it_under_and_raises_nothing():
    fleet = Fleet()
    fleet.run(15, 10)
    states = fleet.run(20, np.where(fleet.sensor == 0, 500, 10))
    assert set(verdicts(states)) == {"under"} and not any(state.tracks for state in states)


def test_sensors_that_read_nothing_do_not_cancel_a_source_that_one_sensor_smells():
    fleet = Fleet(gateways=8)
    fleet.run(15, 50)
    states = fleet.run(
        20, np.select([fleet.sensor == 0, np.isin(fleet.sensor, [9, 14, 19, 25, 30])], [400, 0.4], 50)
    )
    assert verdicts(states)[-1] == "undecided" and fleet.story(rule="suspect:pm25") == ["notice"]


def test_heat_that_leaps_as_a_change_to_fahrenheit_does_is_not_under_and_opens_nothing():
    fleet = Fleet(edit(DEFAULT_RULES[0], average_s=30, duration_s=30), gateways=24, each=4)
    fleet.run(5, 20)
    states = fleet.run(12, np.where(fleet.gateway < 8, 60, 20))
    assert set(verdicts(states[2:])) == {"undecided"} and "opened" not in fleet.story()
    assert fleet.story(rule="suspect:temperature") == ["notice"]


def test_a_fire_that_only_silent_sensors_would_see_gets_the_verdicts_of_an_outage_with_no_fire():
    """A limit: the nodes get the same reports. The fire is told of once those sensors are heard."""
    burning, calm = fleets = Fleet(gateways=8), Fleet(gateways=8)
    air, silent = np.where(calm.gateway == 0, 400, 10), calm.gateway == 0
    for fleet, level in zip(fleets, (air, 10), strict=True):
        fleet.run(30, 10)
        fleet.run(20, np.where(silent, np.nan, level))
    assert air[calm.district == 0].mean() > HAZE.threshold and burning.states == calm.states
    assert not burning.story()
    assert verdicts(burning.run(12, air))[-1] != "under"
    assert burning.story() + burning.story(rule="suspect:pm25")


def test_a_suspect_that_dies_still_holds_its_alert_open():
    fleet = Fleet(edit(HAZE, average_s=10), gateways=6)
    fleet.run(12, 80)
    for hot in (600, np.nan):
        fleet.run(15, np.where(fleet.sensor < 2, hot, 20))
    assert fleet.story() == ["warned", "opened"] and fleet.story("d1")[-1] == "cleared"
    fleet.run(12, 20)
    assert fleet.story()[-1] == "cleared"
