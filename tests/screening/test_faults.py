"""Which readings are suspect."""

import numpy as np
import pytest

from tests.screening.town import KINDS, Town, causes
from vicinal.core.timing import Timing
from vicinal.results.block import Cause, View


def screened(block):
    return block.summary.view(View.SCREENED).mean


@pytest.mark.parametrize("timing", [Timing(), Timing(300, 60)])
@pytest.mark.parametrize(
    ("kind", "level", "wrong"),
    [("temperature", 20, 60), ("pm25", 12, 900), ("noise", 55, 130), ("humidity", 70, 0), ("co2", 420, 5000)],
)
def test_a_gross_fault_is_suspect_from_its_first_reading(kind, level, wrong, timing):
    town = Town(kind, timing=timing, kinds=KINDS)
    values = town.air(level)
    values[100] = wrong
    block = town.publish(values)
    assert np.flatnonzero(block.sensors.suspect[: len(values)]).tolist() == [100]
    assert block.sensors.mean[100] == wrong
    assert block.summary.districts.mean[0] == pytest.approx(values[town.district == 0].mean())
    assert screened(block) == pytest.approx(level, abs=0.3)


def test_a_mild_fault_takes_a_minute_is_never_forgiven_and_ends_a_minute_after_it_is_mended():
    town = Town("temperature")
    offset = 5 * (np.arange(len(town.x)) == 7)
    flags = [bool(causes(town.publish(town.air(20, 0.2) + offset * (w < 150)))) for w in range(160)]
    assert flags == [False] * 5 + [True] * 150 + [False] * 5


@pytest.mark.parametrize("scatter", [1, 0.5, 0.1, 0])
def test_a_gateways_sensors_do_not_vouch_for_each_other(scatter):
    town = Town(scatter=scatter)
    block = town.publish(np.where(town.gateway == 14, 999.9, town.air()))
    assert causes(block) == dict.fromkeys(np.flatnonzero(town.gateway == 14).tolist(), Cause.GATEWAY)
    assert screened(block) == pytest.approx(12, abs=0.3)


def test_a_third_of_the_town_is_suspect_if_it_sends_one_code_but_believed_if_it_measures():
    town = Town()
    west = town.gateway < 12
    assert (Town().publish(np.where(west, 6553.5, town.air())).sensors.suspect == west).all()
    assert not causes(town.run(8, lambda: np.where(west, town.air(200, 5), town.air())))


@pytest.mark.parametrize(("side", "each"), [(8, 12), (4, 10), (3, 6), (2, 4), (2, 2)])
@pytest.mark.parametrize(
    ("kind", "level", "hazard"), [("pm25", 12, 200), ("pm25", 12, 999.9), ("temperature", 22, 41)]
)
@pytest.mark.parametrize("nearly_all", [False, True])
def test_a_flat_hazard_is_believed_on_both_sides_of_its_edge(side, each, kind, level, hazard, nearly_all):
    town = Town(kind, side, each)
    inside = (town.gateway < side) != nearly_all
    assert not causes(town.run(15, lambda: np.where(inside, hazard, town.air(level, 0.2))))


@pytest.mark.parametrize("nearly_all", [False, True])
def test_gateways_whose_sensors_huddle_vouch_for_each_other(nearly_all):
    town = Town(each=16, scatter=0.1)
    assert not causes(town.run(8, lambda: town.air() + 200 * ((town.gateway < 6) != nearly_all)))


@pytest.mark.parametrize("each", [1, 2, 3])
@pytest.mark.parametrize("gateways", [(27, 28, 35, 36), (26, 27, 28, 34, 35, 36)])
def test_a_hazard_across_four_gateways_is_believed_however_small_they_are(each, gateways):
    town = Town(side=8, each=each, scatter=0.6)
    inside = np.isin(town.gateway, gateways)
    assert not causes(town.run(10, lambda: np.where(inside, 200, town.air())))


@pytest.mark.parametrize("first_share", [0.1, 0.5, 1])
def test_a_wide_patch_that_leaps_to_fahrenheit_is_not_believed(first_share):
    town = Town("temperature")
    inside = town.gateway < 8
    town.run(3, lambda: town.air(20, 0.2))
    town.publish(town.air(20, 0.2) + 48 * first_share * inside)
    block = town.run(20, lambda: town.air(20, 0.2) + 48 * inside)
    assert set(causes(block)) == set(np.flatnonzero(inside))


def test_a_few_thermometers_of_whole_degrees_are_stuck_only_once_their_neighbours_have_left_them():
    town = Town("temperature")
    coarse = np.arange(len(town.x)) % 40 == 0
    assert not causes(town.run(60, lambda: np.where(coarse, 18, town.air(18.2, 0.1))))
    block = town.run(12, lambda: np.where(coarse, 18, town.air(19.2, 0.1) + 0.5 - 3 * (town.gateway == 35)))
    assert all(causes(block).get(sensor) == Cause.STUCK for sensor in np.flatnonzero(coarse)[:8])


def test_a_third_of_the_town_that_has_frozen_does_not_hide_smoke():
    town = Town()
    west, last = town.gateway < 12, town.run(30, town.air).sensors.mean
    town.run(8, lambda: np.where(west, last, town.air()))
    assert (town.run(8, lambda: np.where(west, last, town.air(90, 2))).sensors.suspect == west).all()


def test_a_wide_patch_that_reads_nothing_is_not_believed():
    for kind, level, dead in (("pm25", 61, 0.6), ("temperature", 36, 0), ("temperature", 36, -40)):
        town = Town(kind)
        west = town.gateway < 12
        assert (town.run(7, lambda: np.where(west, dead, town.air(level))).sensors.suspect == west).all()  # noqa: B023


def test_sensors_that_all_leapt_to_zero_are_believed_once_they_show_life_there():
    town = Town(side=2, each=3)
    town.run(8, lambda: town.air(200))
    assert len(causes(town.publish(np.zeros(12)))) == 12
    assert not causes(town.run(30, lambda: 1.0 * (town.rng.random(12) < 0.15)))


@pytest.mark.parametrize(
    ("kind", "around", "levels"),
    [("pm25", 5, (3, 200, 3)), ("noise", 39, (35, 75, 35)), ("noise", 39, (75, 35))],
)
def test_sensors_that_return_to_their_floor_have_not_dropped_out(kind, around, levels):
    town, floor = Town(kind), levels[-1]
    for level in levels:
        for _ in range(5):
            park = np.maximum(town.air(level - 3), floor)
            block = town.publish(np.where(town.gateway < 6, park, town.air(around)))
    assert not causes(block)


def test_a_ceiling_amid_raised_neighbours_is_believed_even_with_a_cliff():
    town = Town(side=9)
    from_fire = town.from_point()
    fire = np.select([from_fire < 230, from_fire < 520], [999.9, town.air(160, 3)], town.air())
    assert not causes(town.run(8, lambda: fire))


@pytest.mark.parametrize("each", [1, 12])
def test_a_sentinel_needs_no_witness(each):
    town = Town(side=1, each=each)
    assert causes(town.publish(np.full(each, 6553.5))) == dict.fromkeys(range(each), Cause.SENTINEL)


def test_blocked_inlets_do_not_hide_smoke():
    town = Town()
    blocked = np.arange(len(town.x)) % 8 == 0
    block = town.run(7, lambda: np.where(blocked, town.rng.uniform(0.4, 0.9, len(blocked)), town.air(61, 2)))
    assert (block.sensors.suspect == blocked).all()
    assert screened(block) == pytest.approx(61, abs=0.5)


@pytest.mark.parametrize("seed", range(5))
def test_a_fire_that_pins_sensors_at_their_ceiling_is_believed(seed):
    town = Town(seed=seed)
    town.run(40, town.air)
    fire = 1 + 250 * np.exp(-((town.from_point() / 220) ** 3))
    block = town.run(40, lambda: np.minimum(town.air() * fire, 999.9))
    pinned = block.sensors.mean == np.float32(999.9)
    assert pinned.sum() >= 10
    assert not block.sensors.suspect[pinned].any()
    assert screened(block)[0] > 0.97 * block.summary.districts.mean[0]


def test_a_sensor_that_freezes_at_a_likely_value_is_stuck():
    town = Town("noise")
    last = town.run(60, lambda: town.air(55, 2)).sensors.mean[9]
    block = town.run(12, lambda: np.where(np.arange(len(town.x)) == 9, last, town.air(55, 2)))
    assert causes(block) == {9: Cause.STUCK, len(town.x) + 9: Cause.STUCK}


@pytest.mark.parametrize("coarse", [lambda air: air.round(), lambda air: np.maximum(air, 19.6)])
def test_sensors_that_repeat_by_rounding_or_at_their_floor_are_not_stuck(coarse):
    town = Town("temperature")
    assert not any(causes(town.publish(coarse(town.air(20, 0.3)))) for _ in range(80))


def test_three_bad_sensors_of_sixteen_do_not_make_smoke():
    for seed in range(20):
        town = Town(side=4, each=1, seed=seed)
        bad = np.isin(np.arange(16), town.rng.choice(16, 3, replace=False))
        block = town.publish(np.where(bad, 900 + town.air(), town.air()))
        assert (block.sensors.suspect == bad).all(), seed


@pytest.mark.parametrize("sensors", [3, 4])
def test_the_smallest_networks_get_a_verdict(sensors):
    town = Town(side=1, each=sensors)
    block = town.run(6, lambda: town.air() + 900 * (np.arange(sensors) == 0))
    assert causes(block) == {0: Cause.APART}


def test_sensors_that_take_turns_to_report_witness_for_each_other():
    town = Town()
    turn = np.arange(len(town.x)) % 10
    for window in range(31):
        block = town.publish(np.where(turn == window % 10, town.air() + 900 * (town.x == town.x[50]), np.nan))
    assert causes(block) == {50: Cause.APART}


@pytest.mark.parametrize("seed", range(3))
def test_faults_that_are_scattered_thickly_do_not_vouch_for_each_other(seed):
    town = Town(seed=seed)
    bad = town.rng.random(len(town.x)) < 0.1
    block = town.publish(np.where(bad, town.rng.uniform(400, 1000, len(bad)), town.air()))
    assert block.sensors.suspect[bad].mean() > 0.9
    assert not block.sensors.suspect[~bad].any()


def test_a_gateway_whose_sensors_go_wild_unevenly_is_suspect_at_once():
    town = Town()
    bad = town.gateway == 14
    assert (
        town.publish(town.air() + bad * town.rng.uniform(500, 3000, len(bad))).sensors.suspect == bad
    ).all()


@pytest.mark.parametrize("width_m", [130, 200])
def test_a_small_network_keeps_a_fire_that_pins_its_core(width_m):
    for seed in range(30):
        town = Town(side=3, each=6, seed=seed)
        fire = 2500 * np.exp(-((town.from_point(*town.rng.uniform(150, 700, 2)) / width_m) ** 2))
        block = town.run(7, lambda: np.minimum(town.air() + fire, 999.9))  # noqa: B023
        assert screened(block).max() > 0.95 * block.summary.districts.mean.max(), seed


def test_microphones_that_freeze_far_below_the_town_have_dropped_out():
    town = Town("noise")
    for window in range(10):
        block = town.publish(np.where(town.gateway < 6, town.air(85) if window < 5 else 30, town.air(58)))
    assert causes(block)
