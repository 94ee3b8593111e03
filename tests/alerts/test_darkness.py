"""A district is dark when most of its sensors are overdue, each by its own pace."""

import numpy as np
import pytest

from tests.alerts.borough import Borough
from tests.alerts.fleet import HAZE, Fleet, lacking


class Ward(Fleet):
    """In d0, twelve gateways have quick sensors, and one has three that send every five minutes."""

    def __init__(self):
        super().__init__(gateways=26, each=3)
        self.quick, self.cut = (self.district == 0) & (self.gateway < 12), False
        self.beat = np.where(self.gateway == 12, 300, 10), 10 * self.window + 100 * (self.sensor % 3)
        self.run(55, 12, *self.beat)

    def _reports(self, window, readings, made_up):
        return super()._reports(window, readings, made_up)[12 * self.cut :]


@pytest.mark.parametrize("cut", [True, False], ids=["gateways", "sensors"])
def test_a_few_slow_sensors_neither_delay_nor_end_darkness(cut):
    ward = Ward()
    ward.cut, level = cut, np.where(ward.quick, np.nan, 12)
    ward.run(5, level, *ward.beat)
    assert not ward.story(rule="dark")
    ward.run(1, level, *ward.beat)
    assert ward.story(rule="dark") == ["opened"]
    assert all(lacking(ward.run(110, level, *ward.beat))) and ward.story(rule="dark") == ["opened"]
    ward.cut = False
    ward.run(9, 12, *ward.beat)
    assert ward.story(rule="dark") == ["opened", "cleared"] and not ward.story("d1", "dark")


def test_a_quarter_of_its_sensors_keep_a_district_in_sight():
    fleet = Fleet(gateways=8, each=4)
    fleet.run(30, 12)
    fleet.run(10, np.where((fleet.district == 0) & (fleet.sensor % 4 > 0), np.nan, 12))
    assert not fleet.story(rule="dark")


def test_sensors_that_send_in_bursts_are_not_overdue_between_them():
    fleet = Fleet(gateways=8, each=4)
    for window in range(120):
        fleet.run(1, np.where((window + fleet.sensor) % 16 < 3, 12, np.nan))
    assert not any(track.alert for state in fleet.states[40:] for track in state.tracks)


@pytest.mark.parametrize("back", [1, 5, 6])
def test_darkness_ends_after_a_minute_of_readings_and_never_in_silence(back):
    fleet = Fleet()
    silent = np.where(fleet.district == 0, np.nan, 12)
    for windows, level in ((12, 12), (20, silent), (back, 12)):
        fleet.run(windows, level)
    assert (story := fleet.story(rule="dark")) == ["opened", *["cleared"] * (back == 6)]
    fleet.run(10, silent)
    assert "cleared" not in fleet.story(rule="dark")[len(story) :]


def test_hourly_sensors_are_not_dark_on_a_new_site_and_stay_dark_once_they_have_died():
    town = Borough(HAZE, window_s=300, readings=1)
    turn = town.rng.integers(12, size=len(town.ids))
    for window in range(70):
        heard = (window % 12 == turn) & ~(town.mill & (window >= 30))
        town.run(1, np.where(heard, 10, np.nan))
        assert window >= 30 or not town.alerts()
    assert town.story(("dark", "mill")) == ["opened"]
