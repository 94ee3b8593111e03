"""A district is dark when most of its sensors are overdue, each by its own pace."""

import numpy as np
import pytest

from tests.alerts.fleet import Fleet, lacking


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
