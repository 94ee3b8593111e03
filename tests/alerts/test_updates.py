"""Whole gateways that go wrong one after another, as a bad update makes them, and air that is unlike them."""

import numpy as np
import pytest
from msgspec.structs import replace as edit
from scipy.spatial import KDTree

from tests.alerts.fleet import HAZE, Fleet, verdicts
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.settings.configuration import CellConfiguration, Mute
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.results.block import Doubt
from vicinal.screening.buddy import BuddyCheck
from vicinal.screening.doubts import Doubts

HEAT, SMOKE = edit(DEFAULT_RULES[0], average_s=30, duration_s=30, clear_s=20), edit(HAZE, average_s=30)


def roll_out(fleet, batches, air, wrong, windows=3, second=0):
    """Each batch of gateways starts to read `wrong` at that second of a window. Returns the last levels."""
    level = np.full((len(fleet.sensor), 10), float(air))
    for batch in batches:
        updated = np.isin(fleet.gateway, batch)
        level[updated, second:] = wrong
        fleet.run(1, level)
        level[updated] = wrong
        fleet.run(windows - 1, level)
    return level


@pytest.mark.parametrize(("rule", "air", "wrong"), [(SMOKE, 12, 400), (HEAT, 25, 45), (HEAT, 32, 39)])
@pytest.mark.parametrize(
    ("batches", "windows", "second"),
    [
        (range(8), 3, 0),
        (range(16), 1, 4),
        ([(0, 1), (2, 3), (4, 5), (6, 7)], 2, 7),
        ([5, 12, 0, 3, 9, 6, 1, 15, 2, 7, 4], 2, 0),
    ],
    ids=["a district", "the town", "in pairs", "in no order"],
)
def test_gateways_that_leap_in_turn_open_nothing_and_are_not_under(
    rule, air, wrong, batches, windows, second
):
    fleet = Fleet(rule, gateways=16, each=6)
    fleet.run(5, air)
    states = fleet.run(12, roll_out(fleet, batches, air, wrong, windows, second))
    assert set(verdicts(states)) == {"undecided"} and fleet.states[-1].tracks
    assert "opened" not in fleet.story() + fleet.story("d1")
    assert verdicts(fleet.run(12, air))[-1] == "under" and fleet.publisher.screen.memory.doubt.sum() == 0


def test_an_update_that_goes_on_to_a_gateway_with_no_others_near_takes_it_in():
    fleet, level = village()
    for gateway in (0, 1, 2, 3, 4, 23):
        level[fleet.gateway == gateway] = 400
        fleet.run(2, level)
    assert set(verdicts(fleet.run(8, level), 1)) == {"undecided"} and "opened" not in fleet.story("d1")


def village(rule=SMOKE):
    """Gateway 23 is d1, and no sensor near it is heard."""
    fleet = Fleet(rule, gateways=24, each=6, district=np.arange(144) // 138)
    level = np.where((fleet.gateway < 12) | (fleet.gateway == 23), 12.0, np.nan)
    fleet.run(5, 12)
    fleet.run(2, level)
    return fleet, level


@pytest.mark.parametrize("order", [(23, 0, 1, 2, 3, 4), (0, 23, 1, 2, 3, 4)])
def test_an_update_that_begins_at_a_gateway_with_no_others_near_opens_nothing_there(order):
    """The next gateway follows within the hold, but only after the village's average is over."""
    fleet, level = village(edit(HAZE, duration_s=50))
    for gateway in order:
        level[fleet.gateway == gateway] = 999
        fleet.run(3, level)
    assert set(verdicts(fleet.run(12, level), 1)) == {"undecided"} and fleet.story("d1") == ["warned"]
    assert verdicts(fleet.run(18, 12), 1)[-1] == "under" and not fleet.publisher.screen.memory.doubt.any()


@pytest.mark.parametrize(
    ("before", "after"), [(12, 12), (400, 400), (12, 0.5)], ids=["sound", "broken before", "falling"]
)
def test_sudden_smoke_at_a_gateway_with_no_others_near_opens_an_alert_at_once(before, after):
    """Whatever else gateway 0 reads, unless it leaps the same way just afterwards."""
    fleet, level = village()
    for gateway, value in ((0, before), (23, 400), (0, after)):
        level[fleet.gateway == gateway] = value
        fleet.run(1, level)
    assert "opened" in fleet.story("d1")


@pytest.mark.parametrize("elsewhere", [False, True], ids=["alone", "beside a gateway in doubt"])
def test_smoke_that_has_passed_a_remote_gateway_stays_over_although_a_sensor_there_is_odd(elsewhere):
    fleet, level = village(edit(HAZE, duration_s=60))
    inside = fleet.gateway == 23
    if elsewhere:
        level[fleet.gateway == 0] = 400
        fleet.run(8, level)
        assert Doubt.REWIRED in fleet.publisher.screen.memory.doubt
    fleet.run(4, np.where(inside, 400, level))
    assert Doubt.REMOTE in fleet.publisher.screen.memory.doubt
    level[np.flatnonzero(inside)[0]] = 50
    assert verdicts(fleet.run(4, level), 1) == ["over"] * 4 and fleet.story("d1") == ["warned", "opened"]


def test_no_doubt_begins_on_the_word_of_a_few_neighbours_while_the_rest_are_late():
    """The late ones smell the same source."""
    fleet = Fleet(SMOKE, gateways=16, each=6)
    fleet.run(5, 12)
    fleet.run(
        1, np.select([fleet.gateway == 6, np.isin(fleet.gateway, [2, 3, 4, 5, 8, 9])], [400, np.nan], 12)
    )
    assert Doubt.REWIRED not in fleet.publisher.screen.memory.doubt


def test_the_doubt_outlasts_a_silence_and_a_change_of_publisher():
    fleet = Fleet(SMOKE, gateways=16, each=6)
    fleet.run(5, 12)
    level = roll_out(fleet, range(8), 12, 400)
    fleet.run(2, np.nan)
    fleet.publisher = Fleet(SMOKE, gateways=16, each=6).publisher
    fleet.publisher.absorb(fleet.window - 1, *fleet.built, [])
    assert "over" not in verdicts(fleet.run(10, level))


def test_smoke_that_goes_on_to_cover_the_sound_gateways_opens_an_alert():
    fleet = Fleet(SMOKE, gateways=16, each=6)
    fleet.run(5, 12)
    roll_out(fleet, range(8), 12, 400)
    fleet.run(6, 400)
    assert "opened" in fleet.story() and "opened" in fleet.story("d1")


def test_a_town_whose_every_gateway_has_gained_an_offset_still_gets_its_alert():
    fleet = Fleet(HEAT, gateways=8, each=6)
    fleet.run(5, 20)
    roll_out(fleet, range(8), 20, 30)
    for level in np.arange(30, 50, 0.25):
        fleet.run(1, level)
    fleet.run(6, 50)
    assert fleet.story() == ["warned", "opened"]


@pytest.mark.parametrize("rows_a_window", [0.2, 0.5, 0.8, 1.3, 2])
@pytest.mark.parametrize("each", [3, 8])
def test_a_sharp_front_that_crosses_the_gateways_in_turn_opens_an_alert(rows_a_window, each):
    """At exactly one row a window, it would follow the wiring as an update does."""
    fleet = Fleet(SMOKE, gateways=16, each=each)
    north = (fleet.layout.city.lat - 47) / 0.0026 + 0.5
    fleet.run(5, 12)
    for window in range(int(5 / rows_a_window) + 5):
        front = np.minimum((window + np.arange(10) / 10) * rows_a_window, 4)
        fleet.run(1, np.where(north[:, None] < front, 400, 12))
    assert "opened" in fleet.story()


def test_heat_that_reaches_one_of_two_gateways_a_second_early_opens_an_alert():
    fleet = Fleet(HEAT)
    fleet.run(5, 5)
    roll_out(fleet, [0], 5, 45, windows=1, second=9)
    fleet.run(8, np.where(fleet.gateway < 2, 45, 5))
    assert fleet.story() == ["warned", "opened"]


@pytest.mark.parametrize("gateways", [3, 4, 5])
def test_smoke_that_reaches_one_gateway_of_a_small_town_a_window_early_opens_an_alert(gateways):
    fleet = Fleet(SMOKE, gateways, district=(np.arange(8 * gateways) // 8).clip(0, 1))
    fleet.run(5, 12)
    fleet.run(1, np.where(fleet.gateway == 0, 400, 12))
    fleet.run(8, 400)
    assert "opened" in fleet.story() and "opened" in fleet.story("d1")


def polled(fleet, rounds, level):
    """Each gateway sends in every fourth window."""
    return fleet.run(4 * rounds, level, 40, fleet.gateway % 4 * 10)


@pytest.mark.parametrize("batches", [range(6), [(0,), (1, 2), (3, 4), (5, 6)]], ids=["singly", "in pairs"])
@pytest.mark.parametrize(("rule", "air", "wrong"), [(SMOKE, 12, 90), (HEAT, 31, 38)])
def test_an_update_of_gateways_that_send_in_turn_opens_nothing_and_hides_no_hazard(rule, air, wrong, batches):
    fleet = Fleet(edit(rule, average_s=80, duration_s=50), gateways=12)
    polled(fleet, 3, level := np.full(96, air))
    for batch in batches:
        level[np.isin(fleet.gateway, batch)] = wrong
        polled(fleet, 1, level)
    assert "under" not in verdicts(polled(fleet, 4, level)) and "opened" not in fleet.story()
    polled(fleet, 5, wrong)
    assert "opened" in fleet.story("d1")


@pytest.mark.parametrize("reached", [6, 12])
def test_smoke_that_gateways_report_in_turn_opens_an_alert_and_stays_over(reached):
    fleet = Fleet(edit(SMOKE, average_s=80, duration_s=50), gateways=12)
    polled(fleet, 3, 12)
    assert verdicts(polled(fleet, 5, np.where(fleet.gateway < reached, 400, 12)))[-1] == "over"
    assert "opened" in fleet.story() and not fleet.publisher.screen.memory.doubt.any()


def test_most_of_the_few_gateways_that_send_in_one_window_are_not_most_of_the_town():
    gateway, rng = np.arange(96) // 8, np.random.default_rng(0)
    xy_m, nobody = 500 * rng.random((96, 2)), gateway < 0
    doubts = Doubts(xy_m, gateway, BuddyCheck(xy_m, gateway, DEFAULT_KINDS.named("temperature")))
    values = np.select([np.isin(gateway, (1, 5)), gateway == 9], [38.0, 31], np.nan)
    last, before = np.full(96, 31.0), np.where(np.isin(gateway, (0, 2)), 31, np.nan)
    instead, _ = doubts.rewired(values, last, nobody, before, nobody)
    assert set(gateway[np.isfinite(instead)]) == {0, 1, 2, 5}


def grid_place(fleet):
    """Each sensor's row and column on the grid of gateways, as fractions."""
    return (fleet.layout.city.lat - 47) / 0.0026, (fleet.layout.city.lon - 15) / 0.0038


def few_leap(remote, real):
    """Smoke covers a village, or a small town's north. Or else the gateways there break."""
    fleet, level = village() if remote else (Fleet(SMOKE, gateways=6), 12)
    north, east = grid_place(fleet)
    smoke = np.hypot(north - 11, east - 1) < 2 if remote else north > 1.5
    broken = np.isin(fleet.gateway, [23] if remote else [4, 5])
    fleet.run(3, level)
    fleet.run(6, level := level + 388 * (smoke if real else broken))
    return fleet, level


FEW = pytest.mark.parametrize("remote", [True, False], ids=["one remote gateway", "two of six"])


@FEW
def test_a_few_gateways_that_break_alike_send_the_same_reports_as_smoke_that_must_open_an_alert(remote):
    (smoke, _), (fault, _) = few_leap(remote, real=True), few_leap(remote, real=False)
    assert smoke.sent == fault.sent and smoke.story("d1") == ["warned", "opened"]


@FEW
def test_a_few_broken_gateways_are_no_longer_over_once_muted_and_their_alert_clears_once_mended(remote):
    fleet, level = few_leap(remote, real=False)
    mutes = [Mute("gateway", f"g{each:02}", "", 0, np.inf) for each in set(fleet.gateway[level > 100])]
    settings = fleet.publisher.configuration.settings
    fleet.publisher.configuration = CellConfiguration(fleet.layout, edit(settings, mutes=tuple(mutes)))
    assert "over" not in verdicts(fleet.run(12, level), 1)[3:]
    fleet.publisher.configuration = CellConfiguration(fleet.layout, settings)
    fleet.run(16, np.minimum(level, 12))
    assert fleet.story("d1")[-1] == "cleared"


def test_a_remote_gateways_leap_is_no_longer_over_once_its_fault_reaches_another_gateway():
    fleet, level = few_leap(remote=True, real=False)
    assert verdicts(fleet.run(2, np.where(fleet.gateway == 0, 400, level)), 1) == ["undecided"] * 2


def leap_in_turn(real):
    """Smoke fills a corner, and moves north a row a window. Or else an update takes that course."""
    fleet = Fleet(SMOKE, gateways=16, each=6)
    north, east = grid_place(fleet)
    front = [(north < 0.5) & (east < 0.5), *(north < row + 0.5 for row in range(4))]
    updated = [fleet.gateway < count for count in (1, 2, 4, 6, 8)]
    fleet.run(5, 12)
    for reached, windows in zip(front if real else updated, [1, 1, 1, 1, 9], strict=True):
        fleet.run(windows, 12 + 388 * reached)
    return fleet


def test_a_front_that_follows_the_wiring_sends_the_same_reports_as_an_update_that_must_open_nothing():
    update = leap_in_turn(real=False)
    assert update.sent == leap_in_turn(real=True).sent and "opened" not in update.story()


def test_a_front_that_follows_the_wiring_warns_is_never_under_and_opens_once_it_leaves_the_wiring():
    fleet = leap_in_turn(real=True)
    assert fleet.story() == ["warned"] and "under" not in verdicts(fleet.states[6:])
    fleet.run(6, 400)
    assert fleet.story() == ["warned", "opened"]


def test_a_broken_gateway_holds_back_no_alert_for_smoke_over_several_at_once():
    fleet = Fleet(SMOKE, gateways=24, each=6)
    fleet.run(5, 12)
    level = roll_out(fleet, [23], 12, 3000)
    fleet.run(6, np.where(fleet.gateway[:, None] < 8, 400, level))
    assert fleet.story() == ["warned", "opened"]


@pytest.mark.parametrize(("reached", "doubted"), [(4, False), (3, False), (2, False), (1, True), (0, True)])
@pytest.mark.parametrize("skirt", [200, 400])
def test_a_source_as_small_as_one_gateway_is_vouched_for_by_the_few_other_sensors_it_reaches(
    reached, doubted, skirt
):
    """They are under a tenth of those within reach. If it does not fade at them, they may be broken too."""
    fleet = Fleet(SMOKE, gateways=16, each=16, district=(np.arange(256) // 16 != 6).astype(int))
    fleet.run(5, 12)
    own, xy_m = fleet.gateway == 6, fleet.layout.city.xy_m
    distance_m = KDTree(xy_m[own]).query(xy_m)[0]
    level = np.select([own, distance_m < np.sort(distance_m[~own])[reached]], [400, skirt], 12)
    fleet.run(1, level)
    assert (Doubt.REWIRED in fleet.publisher.screen.memory.doubt) == doubted
    assert "under" not in verdicts(fleet.run(3, level))
    assert ("opened" in fleet.story()) == (skirt == 200 and not doubted)


def test_no_doubt_begins_while_the_one_gateway_that_a_small_source_may_reach_is_late():
    """It has few of the sensors within reach, but many of the nearest."""
    fleet = Fleet(SMOKE, gateways=16, each=16)
    fleet.run(5, 12)
    own, xy_m = fleet.gateway == 6, fleet.layout.city.xy_m
    nearest = fleet.gateway[~own][np.argsort(KDTree(xy_m[own]).query(xy_m[~own])[0], kind="stable")[:12]]
    fleet.run(1, np.select([own, fleet.gateway == np.bincount(nearest).argmax()], [400, np.nan], 12))
    assert Doubt.REWIRED not in fleet.publisher.screen.memory.doubt


@pytest.mark.parametrize(("around", "doubted"), [(400, False), (12, True), (150, True)])
def test_a_gateway_that_returns_to_what_its_neighbours_now_read_is_not_in_doubt(around, doubted):
    """Smoke built up while it was away, so they do not move with its leap. Or else it was updated."""
    fleet = Fleet(SMOKE, gateways=16, each=6)
    fleet.run(5, 12)
    near = np.isin(fleet.gateway, [1, 2, 3, 4, 5, 7, 8, 9, 10, 11])
    for level in np.geomspace(12, around, 8):
        fleet.run(1, np.select([fleet.gateway == 6, near], [np.nan, level], 12))
    assert not fleet.publisher.screen.memory.doubt.any()
    fleet.run(1, np.select([fleet.gateway == 6, near], [400 if around != 150 else 9000, around], 12))
    assert (Doubt.REWIRED in fleet.publisher.screen.memory.doubt) == doubted


def test_one_that_returns_far_above_them_is_in_doubt_however_far_they_rose():
    fleet = Fleet(SMOKE, gateways=16, each=6)
    fleet.run(5, 12)
    for level in np.geomspace(12, 1000, 24):
        fleet.run(1, np.where(fleet.gateway == 6, np.nan, level))
    fleet.run(1, np.where(fleet.gateway == 6, 2600, 1000))
    assert Doubt.REWIRED in fleet.publisher.screen.memory.doubt


def test_gateways_that_each_fall_silent_for_their_update_open_nothing():
    fleet, level = Fleet(SMOKE, gateways=16, each=6), np.full(96, 12.0)
    fleet.run(5, 12)
    for gateway in range(8):
        for value in np.nan, 400:
            level[fleet.gateway == gateway] = value
            fleet.run(3, level)
    fleet.run(12, level)
    assert "opened" not in fleet.story() + fleet.story("d1")
