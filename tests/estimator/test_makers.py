"""Bounds for silent devices that are unlike the live ones. `benchmarks.accuracy.fleets` has the stories."""

import numpy as np
import pytest

from benchmarks.accuracy.fleets import CONFIDENCES, STORIES, scores
from vicinal.publisher.publisher import Publisher


def holds(coverage):
    return (coverage >= np.array(CONFIDENCES) - 0.02).all()


@pytest.mark.parametrize("name", ["low-gain", "high-gain", "noisy", "noisy-thermometers", "blocked-survivor"])
def test_bounds_hold_for_silent_devices_that_go_on_as_they_did(name):
    assert holds(scores(STORIES[name](0))[0])


@pytest.mark.parametrize("name", ["lost-in-clean-air", "lost-in-smoke", "most-lost"])
def test_bounds_hold_for_devices_on_hubs_that_lose_messages(name):
    assert holds(scores(STORIES[name](0))[0])


def test_a_revised_district_keeps_room_for_a_fire_on_its_last_silent_devices():
    assert (scores(STORIES["late-around-a-fire"](0))[0][1] == 1).all()


@pytest.mark.xfail(strict=True, reason="late data revises no bound of a sensor that is still silent")
def test_the_sensors_that_late_data_leaves_in_a_fire_keep_the_promise_by_themselves():
    assert holds(scores(STORIES["late-around-a-fire"](0))[0][0])


def test_a_restarted_node_still_knows_which_silent_devices_are_noisy():
    def restarting(story):
        for number, (fleet, block, truth) in enumerate(story):
            if number == 0:
                snapshot, fleet.publisher = fleet.publisher.snapshot(), Publisher(fleet.layout, [])
                fleet.publisher.restore(snapshot)
            yield fleet, block, truth

    assert holds(scores(restarting(STORIES["noisy-thermometers"](0)))[0])
