"""Hazards and faults at the few quick sensors of a town whose others send every several minutes."""

import numpy as np
import pytest

from tests.alerts.fleet import Fleet, verdicts
from vicinal.core.rules import DEFAULT_RULES

SMOKE = DEFAULT_RULES[2]


@pytest.mark.xfail(strict=True, reason="suspects count among the sensors that have moved")
def test_four_quick_sensors_that_break_in_turn_open_nothing():
    fleet = Fleet(SMOKE, gateways=12, each=4)
    quick = [0, 12, 24, 44]
    beat = {"every_s": np.where(np.isin(fleet.sensor, quick), 10, 300), "phase_s": 10 * fleet.window}
    fleet.run(65, 12, **beat)
    for broken in range(1, 5):
        fleet.run(30, np.where(np.isin(fleet.sensor, quick[:broken]), 3000, 12), **beat)
    assert fleet.summary.suspects.row.tolist() == quick
    assert not fleet.story() + fleet.story("d1")


@pytest.mark.xfail(strict=True, reason="most of the cell's fresh readings have not moved")
def test_old_readings_do_not_outvote_smoke_over_half_the_town():
    fleet = Fleet(SMOKE, gateways=8, each=4)
    beat = {"every_s": np.where(fleet.sensor % 4, 1800, 10), "phase_s": 10 * fleet.window}
    fleet.run(190, 12, **beat)
    states = fleet.run(160, np.where(fleet.district == 0, 160, 12), **beat)
    assert "under" not in verdicts(states[15:]) and "opened" not in fleet.story("d1")
