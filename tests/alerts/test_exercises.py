"""Made-up readings never open, clear or downgrade a real alert."""

import numpy as np
import pytest
from msgspec.structs import replace as edit

from tests.alerts.fleet import HAZE, Fleet, verdicts
from vicinal.core.settings.rules import DEFAULT_RULES

QUICK = edit(HAZE, average_s=10)


@pytest.mark.parametrize("pause", [0, 1, 5])
@pytest.mark.parametrize("every_s", [1, 60])
def test_an_exercise_that_ends_raises_nothing_real(pause, every_s):
    fleet = Fleet(DEFAULT_RULES[2])
    beat = {"every_s": every_s, "phase_s": 7 * fleet.sensor}
    fleet.run(40, 200, made_up=True, **beat)
    fleet.run(pause, np.nan)
    assert verdicts(fleet.run(45, 10, **beat))[-1] == "under"
    assert [event for event in fleet.story() if "data" not in event] == ["warned*", "opened*", "withdrawn*"]


def test_a_real_hazard_after_an_exercise_has_a_hold_of_its_own():
    fleet = Fleet(edit(QUICK, duration_s=40))
    fleet.run(10, 200, made_up=True)
    fleet.run(3, 200)
    assert fleet.story() == ["warned*", "opened*", "withdrawn*", "warned"]
    fleet.run(1, 200)
    assert fleet.story()[-1] == "opened"


def test_made_up_readings_clear_no_real_alert_and_end_no_real_darkness():
    fleet = Fleet(QUICK)
    fleet.run(10, 200)
    fleet.run(12, np.nan)
    fleet.run(20, 10, made_up=True)
    assert (fleet.story(), fleet.story(rule="dark")) == (["warned", "opened", "data_lost"], ["opened"])
    fleet.run(1, 10)
    assert fleet.story()[-1] == "data_lost"
    fleet.run(12, 10)
    assert fleet.story()[-1] == fleet.story(rule="dark")[-1] == "cleared"


def test_made_up_readings_make_no_alert_of_a_real_warning():
    fleet = Fleet(edit(QUICK, duration_s=60))
    fleet.run(2, 200)
    fleet.run(20, 200, made_up=True)
    assert fleet.story() == ["warned", "data_lost"]


@pytest.mark.parametrize(
    ("real", "fed", "story"),
    [(300, np.nan, ["warned", "opened"]), (70, 5, ["warned", "opened"]), (45, 120, [])],
)
def test_a_district_with_real_readings_goes_by_those_alone(real, fed, story):
    fleet = Fleet(QUICK, gateways=16, each=4)
    made_up = fleet.gateway == 0
    fleet.run(15, np.where(made_up, fed, real), made_up=made_up)
    assert fleet.story() == story
    assert fleet.states[-1].judged["mean"][0] == pytest.approx(real, rel=0.02)


def test_an_exercise_next_door_raises_nothing_real_in_a_silent_district():
    fleet = Fleet(QUICK)
    fleet.run(40, 10)
    for level in (30, 60, 120, *[250] * 8):
        fleet.run(1, np.where(fleet.district == 1, level, np.nan), made_up=fleet.district == 1)
    assert (fleet.story("d0"), fleet.story("d1")) == ([], ["warned*", "opened*"])


def test_the_alerts_of_a_simulated_site_are_stored_as_exercises_and_end_with_the_trial():
    fleet = Fleet()
    fleet.set_simulated(True)
    fleet.run(15, 200)
    fleet.set_simulated(False)
    fleet.run(15, 10)
    assert fleet.story() == ["warned*", "opened*", "withdrawn*"]


@pytest.mark.parametrize("silent", [16, 4])
def test_late_data_for_another_district_does_not_make_real_what_was_estimated_from_an_exercise(silent):
    fleet = Fleet()
    fleet.run(30, 200, made_up=True)
    level = np.where((fleet.sensor < silent) | (fleet.district == 1), np.nan, 10)
    fleet.run(1, level)
    built, before = fleet.built, fleet.summary
    fleet.run(2, 10)
    after = fleet.revise(before.window, built, np.where(fleet.district == 1, 10, np.nan)).heard
    assert before.heard.simulated[0] or before.heard.tainted[0]
    assert not after.simulated[1] and (after.simulated[0] or after.tainted[0])
