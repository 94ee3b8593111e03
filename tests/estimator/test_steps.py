"""What the room for a town's step does to the verdict on a district that is partly dark."""

import numpy as np
import pytest

from benchmarks.accuracy.stories.judge import judge
from benchmarks.accuracy.stories.plots import QUICK
from benchmarks.accuracy.stories.town import Town
from vicinal.core.quantities.channels import is_leq
from vicinal.replay.run import Replay
from vicinal.results.table import district_values, place_values


def stepping(kind, gateways, steps, stays=False):
    """Each step is a time and a size. The gateways are of district 0, and fall silent before the first."""
    town = Town(np.random.default_rng(0), kind, 4, 6, QUICK, 80)
    dark = np.isin(town.gateway, gateways)
    town.truth[~(dark & stays)] += sum(size * ((town.time_s - at_s) / 30).clip(0, 1) for at_s, size in steps)
    town.silence(dark, 300)
    return town


def last_block(town):
    replay = Replay(town, town.timing, rules=(), places=town.places)
    *_, last = (each.block for each in replay if each.frame)
    return replay.layouts[0], last


def last_bound(town):
    """The widest district's, less its truth."""
    layout, block = last_block(town)
    found, truth = district_values(layout, block.summary.districts, 0.95), town.truth[town.district == 0, -1]
    row = np.argmax((found.hi - found.lo) * (is_leq(layout.total_channel) == town.spec.has_leq))
    return found.lo[row] - truth.mean(), found.hi[row] - truth.mean()


def test_a_step_that_the_town_has_taken_back_leaves_no_room():
    calm, returned = (last_bound(stepping("noise", [5], steps)) for steps in ([], [(330, 25), (480, -25)]))
    assert returned[1] < calm[1] + 3


@pytest.mark.parametrize("sizes", [(6, -6), (6, -3), (-6, 6, -6), (6, -6, 6)])
def test_bounds_hold_where_silent_sensors_stay_through_several_steps(sizes):
    assert judge(stepping("temperature", [4, 5], list(zip((330, 480, 630), sizes, strict=False)), True)).holds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the silent sensors may have stayed cool")
def test_a_half_dark_district_is_surely_over_after_the_town_steps_two_degrees_past_a_threshold():
    assert last_bound(stepping("temperature", [4, 5], [(330, 6)]))[0] > -2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a place may be as hot a spot as that sensor")
def test_one_sensor_that_drifts_high_leaves_far_places_clear():
    town = Town(np.random.default_rng(0), "pm25", 4, 10, QUICK, 30)
    town.truth[0] += 70
    town.has_sensor[-1] = False
    layout, block = last_block(town)
    assert place_values(layout, block.places, 0.99).hi.max() < 35.5
