"""Faults whose sensors vouch for each other, beside real air that is as far off."""

import numpy as np
import pytest

from tests.screening.town import Town, causes

FOUR = 14, 15, 20, 21


def test_thermometers_in_the_sun_are_suspect_though_they_are_a_third_of_the_town():
    town = Town("temperature")
    heated = town.rng.uniform(4, 10, len(town.x)) * (town.rng.random(len(town.x)) < 1 / 3)
    suspects = list(causes(town.run(8, lambda: town.air(33, 0.3) + heated)))
    assert heated[suspects].all() and len(suspects) > 0.75 * np.count_nonzero(heated)


def test_a_third_of_the_town_that_is_as_warm_in_one_piece_is_believed():
    town = Town("temperature")
    heated = town.rng.uniform(6, 8, len(town.x)) * (town.x < 580)
    assert not causes(town.run(8, lambda: town.air(33, 0.3) + heated))


def test_thermometers_that_differ_as_widely_both_ways_are_not_taken_to_be_in_the_sun():
    town = Town("temperature")
    assert len(causes(town.run(8, lambda: town.air(25, 2.5)))) < 0.02 * len(town.x)


@pytest.mark.parametrize("factor", [10, 100])
@pytest.mark.parametrize("first_share", [1, 0.5])
def test_four_gateways_that_move_their_decimal_point_are_suspect_until_they_are_mended(factor, first_share):
    town = Town()
    slipped = np.isin(town.gateway, FOUR)
    town.run(3, town.air)
    town.publish(town.air() * np.where(slipped, factor * first_share, 1))
    for windows in 1, 20:
        block = town.run(windows, lambda: town.air() * np.where(slipped, factor, 1))
        assert sorted(causes(block)) == np.flatnonzero(slipped).tolist()
    assert not causes(town.run(8, town.air))


@pytest.mark.parametrize(
    ("gateways", "factor", "added"), [(FOUR, 1, 108), (FOUR, 7, 0), (range(12), 10, 0)], ids=str
)
def test_smoke_that_is_added_or_of_another_factor_or_wider_is_believed(gateways, factor, added):
    town = Town()
    town.run(3, town.air)
    smoky = np.isin(town.gateway, gateways)
    assert not causes(town.run(8, lambda: np.where(smoky, factor * town.air() + added, town.air())))
