"""Which readings are flagged, and as important, which are not."""

import numpy as np
import pytest

from tests.gateway.closing import close_all
from tests.gateway.street import make_readings, make_roster

HEAT, SMOKE, NOISE = 0, 1, 2


@pytest.fixture
def readings():
    return make_readings(make_roster(), 60)


def flagged(readings):
    return [np.frombuffer(report.suspects, "<u2").tolist() for report, _, _ in close_all(readings)]


@pytest.mark.parametrize("since", [20, 24, 29])
def test_a_blocked_sensor_is_flagged_while_it_lasts_and_published_as_read(readings, since):
    readings[SMOKE, since:50] = 999.9
    assert flagged(readings) == [[], [], [SMOKE], [SMOKE], [SMOKE], []]
    assert close_all(readings)[3][2][SMOKE] == np.float32(999.9)


def test_two_blocked_sensors_do_not_vouch_for_each_other(readings):
    readings[[1, 4]] = 999.9
    assert flagged(readings) == [[1, 4]] * 6


@pytest.mark.parametrize(("sensor", "leap"), [(HEAT, 25), (HEAT, -30), (SMOKE, 800), (NOISE, 80)])
@pytest.mark.parametrize("second", [20, 25, 29])
def test_a_lone_spike_taints_only_its_window(readings, sensor, leap, second):
    readings[sensor, second] += leap
    assert flagged(readings) == [[], [], [sensor], [], [], []]


def test_a_suspect_is_kept_out_of_its_siblings_estimates():
    readings = make_readings(make_roster(), 400, shared=0.9)
    readings[4, -5:] = np.nan
    clean = close_all(readings)[-1][2][4]
    readings[SMOKE, -3] = 5000
    assert close_all(readings)[-1][2][4] == pytest.approx(clean, abs=0.1)


def test_a_plume_that_several_sensors_see_is_not_flagged_even_if_it_saturates_them(readings):
    readings[[1, 4, 7], 25:] = 999.9
    readings[10, 25:] += 400
    assert not any(flagged(readings))


def test_a_gradual_rise_at_one_sensor_is_left_to_the_centre(readings):
    readings[SMOKE] += np.arange(60) * 15
    assert not any(flagged(readings))


def test_a_loud_event_and_a_steady_thermometer_are_ordinary(readings):
    readings[NOISE, 23:26] += 38
    readings[HEAT] = 20.5
    assert not any(flagged(readings))


def test_one_sentinel_in_a_window_is_flagged_though_every_sibling_sends_it(readings):
    dust = list(range(SMOKE, len(readings), 3))
    readings[dust, 25] = 6553.5
    assert flagged(readings) == [[], [], dust, [], [], []]
