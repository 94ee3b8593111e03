"""Alerts among devices on hubs that differ by maker: frozen, broken, slow or late."""

import numpy as np
import pytest

from benchmarks.accuracy.fleet import Fleet, open_alerts, verdicts
from vicinal.core.settings.rules import DARK, Rule
from vicinal.core.timing import Timing
from vicinal.results.block import Cause


def smoke(window_s=10, **settings):
    times = {"average_s": 3 * window_s, "duration_s": window_s, "clear_s": 3 * window_s}
    return [Rule("smoke", "pm25", 55.5, **times | settings)]


def smoke_alerts(block):
    return {district for rule, district in open_alerts(block) if rule == "smoke"}


def frozen_in_smoke(share, digits):
    fleet = Fleet(160, 2000, rules=smoke())
    stalled, last = fleet.share(share), None
    for window in range(48):
        air = fleet.air(np.interp(window, (34, 40), (10, 90))).round(digits)
        last = np.where(stalled, last, air) if window > 26 else air
        block = fleet.publish(last)
    return stalled, block


@pytest.mark.parametrize("digits", [1, 2])
def test_frozen_devices_do_not_outvote_those_that_see_the_smoke(digits):
    stalled, block = frozen_in_smoke(0.6, digits)
    assert np.array_equal(block.summary.suspects.row, np.flatnonzero(stalled))
    assert set(block.summary.suspects.cause) == {Cause.STUCK}
    assert len(smoke_alerts(block)) == 4


@pytest.mark.parametrize("share", [0.6, 0.8])
def test_frozen_devices_that_often_repeated_before_still_give_no_all_clear(share):
    assert "under" not in verdicts(frozen_in_smoke(share, 0)[1])


def test_a_few_blocked_devices_hold_back_no_alert():
    fleet = Fleet(200, 2000, rules=smoke())
    blocked = fleet.share(0.2)
    for window in range(22):
        block = fleet.publish(np.where(blocked, fleet.air(4), fleet.air(10 if window < 8 else 100)))
    assert len(smoke_alerts(block)) == 4


def test_devices_that_have_never_moved_hold_back_no_alert():
    fleet = Fleet(120, 2000, rules=smoke())
    dead = fleet.share(0.5)
    for window in range(20):
        block = fleet.publish(np.where(dead, 0, fleet.air(10 if window < 10 else 150)))
    assert len(smoke_alerts(block)) == 4


def test_calibrated_devices_at_the_top_of_their_range_open_an_alert():
    fleet = Fleet(80, 2000, rules=smoke(duration_s=100))
    tops = 500 * fleet.random.lognormal(0, 0.08, 80)
    for window in range(26):
        block = fleet.publish(np.minimum(fleet.air(10 if window < 12 else 2000), tops))
    assert len(smoke_alerts(block)) == len(open_alerts(block)) == 4


@pytest.mark.xfail(strict=True, reason="the devices that see the smoke look like one maker's broken ones")
def test_many_devices_that_miss_the_smoke_and_still_move_hold_back_no_alert():
    fleet = Fleet(120, 2000, rules=smoke())
    sheltered = fleet.share(0.5)
    for window in range(20):
        block = fleet.publish(fleet.air(np.where(sheltered | (window < 8), 10, 150)))
    assert len(smoke_alerts(block)) == 4


def test_a_town_whose_devices_have_all_frozen_is_dark():
    assert {rule for rule, _ in open_alerts(frozen_in_smoke(1, 2)[1])} == {DARK}


def test_devices_that_come_to_repeat_in_calm_air_have_not_stalled():
    fleet = Fleet(160, 2000, kind="temperature")
    for _ in range(30):
        air = fleet.air(20).round(1)
        fleet.publish(air)
    for _ in range(14):
        air = (air + 0.1 * fleet.share(0.12)).round(1)
        assert not len(fleet.publish(air).summary.suspects.row)


@pytest.mark.parametrize(("share", "factor"), [(0.3, None), (0.3, 10), (0.45, 30), (0.6, 30)])
def test_one_makers_broken_devices_open_no_alert(share, factor):
    fleet = Fleet(200, 2000, rules=smoke())
    broken = fleet.share(share)
    for window in range(20):
        air = fleet.air(25)
        block = fleet.publish(np.where(broken & (window >= 8), air * factor if factor else 999.9, air))
        assert not smoke_alerts(block)


def test_one_makers_devices_that_fall_clear_no_alert():
    fleet = Fleet(200, 2000, rules=smoke())
    broken = fleet.share(0.48)
    for window in range(30):
        block = fleet.publish(fleet.air(75) * np.where(broken & (window >= 12), 0.1, 1))
        assert window < 10 or len(smoke_alerts(block)) == 4


def test_smoke_with_a_sharp_edge_is_not_two_makers():
    fleet = Fleet(200, 2000, rules=smoke())
    for window in range(16):
        block = fleet.publish(fleet.air(np.where((fleet.xy_m[:, 0] < 1000) & (window >= 8), 70, 8)))
    assert block.standing.doubt is None and smoke_alerts(block) == {"d00", "d01"}


def test_one_broken_device_opens_no_alert_while_its_districts_others_are_silent():
    middle = np.argsort(Fleet(80, 40_000).away_m((20_000, 20_000)))[:4]
    districts = np.where(np.isin(np.arange(80), middle), "valley", "hills").tolist()
    fleet = Fleet(80, 40_000, rules=smoke(), districts=districts)
    for window in range(22):
        air = fleet.air(15)
        air[middle[0]] *= 65 if window >= 14 else 1
        air[middle[1:]] *= np.nan if window >= 10 else 1
        assert not smoke_alerts(fleet.publish(air))


@pytest.mark.parametrize(("level", "verdict"), [(70, "over"), (30, "under")])
@pytest.mark.parametrize("timing", [Timing(10, 2), Timing(60, 10)])
def test_devices_that_are_slower_than_the_period_decide_a_rule(timing, level, verdict):
    fleet = Fleet(120, 2000, timing=timing, rules=smoke(timing.window_s))
    sends = fleet.share(0.1)[:, None] | (np.arange(120)[:, None] % 5 == np.arange(timing.readings))
    for _ in range(8):
        air = level * fleet.random.lognormal(0, 0.05, sends.shape)
        block = fleet.publish(np.where(sends, air, np.nan))
    assert set(verdicts(block)) == {verdict}


@pytest.mark.parametrize("window_s", [60, 300])
@pytest.mark.parametrize("every", [1, 3])
def test_readings_that_come_just_after_a_long_window_open_and_clear_its_alerts(window_s, every):
    fleet = Fleet(60, 1500, timing=Timing(window_s, window_s), rules=smoke(window_s))
    opened = set()
    for window in range(24):
        air, is_late = fleet.air(100 if 8 <= window < 14 else 10), window % every == 0 and window > 2
        block = fleet.publish(air * np.nan if is_late else air)
        opened |= open_alerts(block)
        if is_late:
            fleet.revise(block, air)
    assert {rule for rule, _ in opened} == {"smoke"} and len(opened) == 4
    assert not open_alerts(block)


def test_a_district_on_long_windows_is_dark_once_its_devices_are_overdue():
    fleet = Fleet(60, 1500, timing=Timing(60, 60), rules=smoke(60))
    for _ in range(6):
        fleet.publish(fleet.air(10))
    assert [len(open_alerts(fleet.publish(np.full(60, np.nan)))) for _ in range(2)] == [0, 4]


@pytest.mark.parametrize("level", [150, 250])
@pytest.mark.parametrize(("sensors", "alerts"), [(1, 0), (3, 3)])
def test_districts_of_one_sensor_open_alerts_if_their_neighbours_agree(sensors, alerts, level):
    fleet = Fleet(20, 8000, rules=smoke(), districts=[f"d{at}" for at in range(20)])
    smoky, opened = np.argsort(fleet.away_m((4000, 4000)))[:sensors], set()
    for window in range(22):
        air = fleet.air(np.where(np.isin(np.arange(20), smoky) & (window >= 12), level, 15))
        opened |= smoke_alerts(fleet.publish(air))
    assert len(opened) == alerts


@pytest.mark.xfail(strict=True, reason="two devices that break alike look like smoke on both")
def test_two_broken_devices_in_districts_of_one_sensor_open_no_alert():
    fleet = Fleet(20, 8000, rules=smoke(), districts=[f"d{at}" for at in range(20)])
    broken = np.isin(np.arange(20), np.argsort(fleet.away_m((4000, 4000)))[[0, 5]])
    for window in range(26):
        assert not smoke_alerts(fleet.publish(fleet.air(np.where(broken & (window >= 12), 900, 15))))
