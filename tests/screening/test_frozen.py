"""Sensors that stand still at a possible level in a hazard, and those that only rest there after it."""

import numpy as np
import pytest

from tests.screening.town import KINDS, Town, causes
from vicinal.alerts.state import Level, decode
from vicinal.core.settings.rules import Rule
from vicinal.node.workers.publishers import Publishers
from vicinal.publisher.publisher import Publisher
from vicinal.results.block import Cause


def in_hazard(kind, calm, peak, floor=None, skirt=0.0):
    """A town, its westmost row of gateways, and its air once those have risen to the `peak`."""
    town = Town(kind, each=6, kinds=KINDS)
    park = town.gateway < 6
    if floor is not None:
        town.run(4, lambda: np.where(park, floor, town.air(floor + 2)))
        for level in np.linspace(floor + 2, calm, 6):
            town.publish(town.air(level))
    rise = (peak - calm) * np.select([park, town.gateway < 12], [1, skirt])
    for share in [0] * 6 + [0.25, 0.5, 0.75] + [1] * 8:
        town.publish(town.air(calm) + share * rise)
    return town, park, lambda: town.air(calm) + rise


@pytest.mark.parametrize(
    ("kind", "calm", "peak", "frozen"),
    [
        *(("noise", 58, 85, level) for level in (30, 40, 50, 58, 65)),
        ("noise", 58, 74, 66),
        ("temperature", 32, 36.5, 34),
        ("pm25", 10, 70, 45),
        *(("co2", 450, 2000, level) for level in (100, 450, 800)),
    ],
)
def test_sensors_that_fall_and_stand_still_are_suspect_from_their_first_repeat(kind, calm, peak, frozen):
    town, park, air = in_hazard(kind, calm, peak)
    blocks = [town.publish(np.where(park, frozen, air())) for _ in range(12)]
    assert all((block.sensors.suspect[: len(park)] == park).all() for block in blocks[1:])


@pytest.mark.parametrize(
    ("kind", "calm", "peak", "floor", "skirt"),
    [
        ("noise", 58, 85, 30, 0),
        ("noise", 39, 85, 35, 0.8),
        ("pm25", 5, 200, 3, 0.5),
        ("ozone", 60, 260, 5, 0),
        ("co2", 420, 2500, 400, 0.5),
    ],
)
def test_a_floor_is_no_excuse_far_below_the_town_or_beside_the_hazard(kind, calm, peak, floor, skirt):
    town, park, air = in_hazard(kind, calm, peak, floor, skirt)
    assert set(np.flatnonzero(park)) <= set(causes(town.run(12, lambda: np.where(park, floor, air()))))


def test_an_own_kind_that_freezes_at_a_new_floor_beside_the_hazard_is_suspect():
    town, park, air = in_hazard("co2", 450, 2500, skirt=1)
    assert set(np.flatnonzero(park)) <= set(causes(town.run(12, lambda: np.where(park, 400, air()))))


HIGH, LOW, LOWER = (
    Rule("high", "co2", 1500),
    Rule("low", "co2", 400, below=True),
    Rule("lower", "co2", 300, below=True),
)


def take_up(town, rules):
    """As a node does after an edit of the rules alone."""
    Publishers._carry(town.publisher, successor := Publisher(town.layout, rules))
    town.publisher = successor


@pytest.mark.parametrize("earlier", [[], [HIGH], [LOW]], ids=["none", "high", "low"])
@pytest.mark.parametrize("rest", [2500, 1000])
@pytest.mark.parametrize(
    ("rules", "believed"), [([HIGH], False), ([LOW], True), ([HIGH, LOW], True), ([HIGH, LOWER], False)]
)
def test_an_own_kind_may_leap_far_below_the_town_if_a_rule_in_force_is_about_that(
    rules, believed, rest, earlier
):
    town = Town("co2", each=6, kinds=KINDS)
    town.publisher = Publisher(town.layout, earlier)
    town.run(8, lambda: town.air(2500, 10))
    take_up(town, rules)
    block = town.run(12, lambda: np.where(town.gateway < 6, 400, town.air(rest, 10)))
    assert len(causes(block)) == (0 if believed else 36)


def test_a_quiet_night_frees_no_frozen_microphone_but_a_sign_of_life_does():
    town, park, _ = in_hazard("noise", 58, 85)
    for level in [*range(58, 36, -2), *[36] * 12]:
        block = town.publish(np.where(park, 30, town.air(level)))
    assert (block.sensors.suspect[: len(park)] == park).all()
    assert not causes(town.run(8, lambda: town.air(36)))


@pytest.mark.parametrize("floor", [None, 35], ids=["never seen", "known"])
@pytest.mark.parametrize("stages", [1, 2, 6])
def test_a_concert_that_ends_stage_by_stage_beside_a_road_leaves_no_suspect(floor, stages):
    town, park, air = in_hazard("noise", 42, 85, floor, skirt=0.4)
    for ended in np.linspace(0, 6, stages + 1)[1:].repeat(4).tolist() + [6] * 20 * (stages > 1):
        block = town.publish(np.where(town.gateway < ended, 35, air()))
    assert not block.sensors.suspect[: len(park)][park].any()


@pytest.mark.parametrize("stages", [1, 6])
@pytest.mark.parametrize(
    ("kind", "calm", "peak", "floor", "end"),
    [
        ("pm25", 5, 200, 3, 3),
        ("co2", 420, 2000, 400, 400),
        ("co2", 20, 2000, None, 0),
        ("co2", 420, 2500, None, 400),
        ("co2", 450, 2500, None, 400),
    ],
)
def test_other_kinds_that_rest_after_a_hazard_leave_no_suspect(kind, calm, peak, floor, end, stages):
    town, _, air = in_hazard(kind, calm, peak, floor)
    for ended in np.linspace(0, 6, stages + 1)[1:].repeat(4).tolist() + [6] * 8 * (stages > 1):
        block = town.publish(np.where(town.gateway < ended, end, air()))
    assert not causes(block)


def at_a_floor(kind, calm, peak, floor, frozen):
    """The hazard's sensors freeze at their floor. Or else it ends, and their air falls below that.

    Returns the town, those sensors, and the reports of the next 12 windows.
    """
    (town, park, air), sent = in_hazard(kind, calm, peak), []
    for _ in range(12):
        true = np.where(park & (not frozen), floor - 5, air())
        read = np.where(park & frozen, floor, np.maximum(true, floor))
        sent += town.reports(read, town.window + 1)
        assert not causes(town.publish(read))
    return town, park, sent


AT_A_FLOOR = pytest.mark.parametrize("levels", [("noise", 42, 85, 35), ("co2", 420, 2500, 400)], ids=str)


@AT_A_FLOOR
def test_sensors_that_freeze_at_their_floor_send_the_same_reports_as_the_end_of_their_hazard(levels):
    assert at_a_floor(*levels, frozen=True)[2] == at_a_floor(*levels, frozen=False)[2]


@AT_A_FLOOR
def test_sensors_that_freeze_at_a_likely_floor_are_suspect_if_a_live_neighbour_is_still_in_the_hazard(levels):
    kind, calm, peak, floor = levels
    town, park, air = in_hazard(kind, calm, peak, skirt=1)
    found = causes(town.run(12, lambda: np.where(park, floor, air())))
    assert {found.get(at) for at in np.flatnonzero(park).tolist()} == {Cause.SENTINEL}


FOG, FOG_FLOOR = Rule("fog", "co2", 600, below=True, average_s=30, duration_s=30, clear_s=20), 50


def after_a_fog(rules=(FOG,)):
    """A town whose two westmost rows of gateways have shown their floor, and those gateways' sensors."""
    town = Town("co2", each=6, kinds=KINDS)
    town.publisher, west = Publisher(town.layout, rules), town.gateway < 12
    town.run(8, lambda: town.air(900, 10))
    town.run(6, lambda: np.where(west, FOG_FLOOR, town.air(900, 10)))
    assert not has_alert(town.run(14, lambda: town.air(900, 10)))
    return town, west


def has_alert(block):
    return any(
        each.rule == FOG.name and each.level == Level.ALERT for each in decode(block.summary.alerts).tracks
    )


def sunk_to_the_floor(frozen):
    """The west's sensors freeze at their floor. Or else fog falls there, too thick for them to measure."""
    (town, west), sent = after_a_fog(), []
    for _ in range(8):
        true = np.where(west & (not frozen), town.air(20, 2), town.air(900, 10))
        read = np.where(west & frozen, FOG_FLOOR, np.maximum(true, FOG_FLOOR))
        sent += town.reports(read, town.window + 1)
        block = town.publish(read)
    return town, block, sent


def test_sensors_that_freeze_at_their_floor_send_the_same_reports_as_fog_that_must_open_an_alert():
    (_, fog, sent), (*_, of_frozen_ones) = sunk_to_the_floor(frozen=False), sunk_to_the_floor(frozen=True)
    assert sent == of_frozen_ones and has_alert(fog)


def test_the_alert_of_sensors_that_froze_at_their_floor_clears_once_they_read_again():
    town, block, _ = sunk_to_the_floor(frozen=True)
    assert has_alert(block) and not has_alert(town.run(8, lambda: town.air(900, 10)))


def steady_above_the_floor(rules, frozen):
    """The west's sensors, which read in tens, freeze at 300. Or else a calm, thinner fog falls there."""
    (town, west), sent = after_a_fog(rules), []
    for _ in range(8):
        true = np.where(west & (not frozen), town.air(300, 0.5), town.air(900, 10))
        read = np.where(west, 300 if frozen else true.round(-1), true)
        sent += town.reports(read, town.window + 1)
        block = town.publish(read)
    return town, block, sent


@pytest.mark.parametrize("rules", [[FOG], [FOG, HIGH]], ids=["alone", "beside a rule about the high side"])
def test_sensors_that_freeze_above_their_floor_send_the_same_reports_as_calm_fog_that_must_open_an_alert(
    rules,
):
    (_, fog, sent), (town, _, of_frozen_ones) = (
        steady_above_the_floor(rules, each) for each in (False, True)
    )
    assert sent == of_frozen_ones and has_alert(fog)
    assert not has_alert(town.run(12, lambda: town.air(900, 10)))


def test_fog_that_stands_still_on_its_way_to_the_floor_opens_an_alert():
    town, west = after_a_fog()
    for level in 300, FOG_FLOOR:
        assert has_alert(town.run(8, lambda level=level: np.where(west, level, town.air(900, 10))))


@pytest.mark.parametrize("fall", [1, 2])
def test_a_few_thermometers_of_whole_degrees_may_step_down_with_the_town(fall):
    town = Town("temperature", each=6)
    for level in [20] * 20 + [20 - fall] * 8:
        air = town.air(level, 0.1)
        assert not causes(town.publish(np.where(town.gateway < 3, air.round(), air)))


@pytest.mark.parametrize("clearer", [0, 600])
def test_a_sites_own_kind_may_leap_to_a_floor_far_below_the_town_as_visibility_does_in_fog(clearer):
    town = Town("co2", each=6, kinds=KINDS)
    for _ in range(2):
        town.run(8, lambda: town.air(900, 10) + clearer * (town.gateway < 18))
        assert not causes(town.run(5, lambda: np.where(town.gateway < 18, 50, town.air(900, 10))))
