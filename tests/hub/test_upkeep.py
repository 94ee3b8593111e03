"""A hub's chores, on the simulation's cores and logs."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.hub.world import START_S, World, lists_of, message, roster
from vicinal.core.timing import DAY_S, Timing
from vicinal.hub import upkeep
from vicinal.hub.log import POSTS
from vicinal.hub.upkeep import Upkeep

TIMING = Timing(2, 2)
FIRST = TIMING.window_at(START_S)


@pytest.fixture
def world():
    world = World(lists_of(TIMING, (0, [roster("a", ["d0", "d1"])])), hubs=1)
    world.hubs["h1"].does_chores = False
    for _ in range(4):
        world.run(2)
        world.publish("d0", pm25=5, time=world.now_s - 1)
    world.run(3)
    return world


def do_chores(world, folder, **orders):
    hub = world.hubs["h1"]
    uplink = SimpleNamespace(**{"resends": (), "retractions": (), "confirmed": (0, 0.0)} | orders)

    async def one_round(_):
        world.run(0.05)

    own = Upkeep(hub.core, hub.disk, uplink, folder, lambda: hub.now, SimpleNamespace(wait=one_round))
    asyncio.run(own.do_chores())
    world.run(2)


def test_what_nodes_may_have_lost_or_have_retracted_is_sent_again_once(world, tmp_path):
    before, orders = world.nodes.results, {"resends": [(START_S + 5.0, START_S + 11.0)]}
    for due, more in ([2, 3], {}), ([], {}), ([0], {"retractions": [(3, FIRST - 9, FIRST + 1)]}):
        world.nodes.results = {}
        do_chores(world, tmp_path, **orders, **more)
        assert world.nodes.results == {key: each for key, each in before.items() if key[0] - FIRST in due}


def test_what_was_filed_far_ahead_under_an_unproved_clock_is_taken_out_once_that_is_proved(world, tmp_path):
    hub = world.hubs["h1"]
    hub.is_proved = False
    world.publish("d1", pm25=7, time=START_S + 100)
    world.run(1)
    hub.is_proved = True
    do_chores(world, tmp_path)
    world.run(100)
    assert ("d1", 50) not in world.means() and "stamped in the future: d1/pm25" in world.losses()[0]
    assert f"{START_S + 100}.000,d1,pm25,7" in (tmp_path / "uncounted.csv").read_text()


def test_a_full_disk_drops_the_oldest_windows_which_then_take_no_readings(world, tmp_path, monkeypatch):
    hub, answers = world.hubs["h1"], []
    monkeypatch.setattr(upkeep, "KEPT_S_MIN", 6)
    monkeypatch.setattr(upkeep, "CHORES_S", 600)  # On busy cores, one turn of chores would stop halfway.
    do_chores(world, tmp_path)
    assert hub.disk.oldest_settled() == FIRST
    monkeypatch.setattr(hub.disk, "space", lambda: (1000, 10))
    do_chores(world, tmp_path)
    hub.kill()
    hub.start()
    for window in 2, 3:
        hub.post(message("d0", pm25=9, time=START_S + 2 * window), answers)
    world.run(3)
    assert [each[0] for each in answers] == [422, 202] and "too long ago" in answers[0][2][0]
    assert (world.means()["d0", 2], world.means()["d0", 3]) == (5, 7)


def test_windows_leave_the_log_once_the_nodes_no_longer_take_them(world, tmp_path):
    world.steps += round(35 * DAY_S / 0.05) - 140
    do_chores(world, tmp_path)
    assert world.hubs["h1"].disk.oldest_settled() == FIRST + 2


def test_a_post_with_a_surplus_leaves_the_log_once_a_node_confirms_the_list_after_it(world, tmp_path):
    hub, came_s = world.hubs["h1"], world.now_s
    hub.post(message("d0", pm25=5, battery=3), [])
    world.run(3)
    for confirmed, is_kept in ((1, came_s), True), ((2, came_s + 3), True), ((1, came_s + 3), False):
        do_chores(world, tmp_path, confirmed=confirmed)
        assert bool(hub.disk.held(0)) == bool(hub.disk.owed(POSTS)) == is_kept
