"""An undated message counts once, or is named, in whatever orders a cluster of brokers gives it to hubs."""

import random
from collections import Counter

import pytest

from tests.hub.world import DEVICES, STEP_S, fail, lists_of, message, roster, world_of
from vicinal.core.timing import Timing


class Cluster:
    """Each device sends once a window, and each hub gets the message after its own delay."""

    def __init__(self, world, chance, delays_s, is_steady=False):
        self.world, self.chance, self.delays_s, self.is_steady = world, chance, delays_s, is_steady
        self.steps = round(world.timing.window_s / STEP_S)
        self.phases = {device: chance.randrange(self.steps) for device in DEVICES}
        self.sent, self.on_the_way = [], []

    def run(self, seconds):
        world = self.world
        for _ in range(round(seconds / STEP_S)):
            world.run(STEP_S)
            for device in (each for each, phase in self.phases.items() if world.steps % self.steps == phase):
                self.sent.append((device, value := 5 if self.is_steady else len(self.sent) + 1))
                for hub in world.hubs.values():
                    due_s = world.now_s + self.chance.choice(self.delays_s)
                    self.on_the_way.append((due_s, hub, message(device, pm25=value)))
            for each in [each for each in self.on_the_way if each[0] <= world.now_s]:
                self.on_the_way.remove(each)
                each[1].session.add("air/x", each[2])

    def finish(self):
        self.phases = {}
        self.run(15)


def filed_in(world):
    """The value of each distinct reading on any hub's disk."""
    found = set()
    for hub in world.hubs.values():
        for window in hub.disk.windows_in(range(world.window + 2)):
            columns = (each.tolist() for each in hub.reporter.everything_in(window)[1])
            found |= {(window, *each) for each in zip(*columns, strict=True)}
    return [each[-1] for each in found]


@pytest.mark.parametrize("seed", range(12))
def test_reordered_messages_get_one_date_or_are_named_while_hubs_fail_in_turn(seed):
    chance, world = random.Random(seed), world_of(hubs=2 + (seed % 4 == 3))
    cluster = Cluster(world, chance, chance.choice([[0, 0.1, 0.3], [0, 0, 0.6, 1.6], [0] * 9 + [3]]))
    cluster.run(8)
    for _ in range(6):
        fault = chance.choice(["kill", "commit", "tell", "wipe", "all", "pause", "cut", "reconnect"])
        fail(world, cluster, chance.choice(list(world.hubs.values())), fault, chance.choice([0.1, 0.7, 3, 9]))
        cluster.run(0.5)
        while any(hub.core.lacks_cover(hub.now) for hub in world.hubs.values()):
            cluster.run(0.1)
            assert world.steps < 10_000
        cluster.run(chance.uniform(0.1, 2))
    cluster.finish()
    filed, named = Counter(filed_in(world)), {each for hub in world.hubs.values() for each in hub.uncounted}
    assert max(filed.values()) == 1 and len(filed) > 0.98 * len(cluster.sent)
    assert filed.keys() | named == {value for _, value in cluster.sent}
    assert sum(each[0] for each in world.nodes.results.values()) == len(filed)


@pytest.mark.parametrize("delays_s", [[0], [0, 0.3, 0.6]])
@pytest.mark.parametrize("seed", range(3))
def test_a_steady_sensors_equal_messages_each_count_though_a_hub_is_then_lost(seed, delays_s):
    chance, world = random.Random(seed), world_of()
    cluster = Cluster(world, chance, delays_s, is_steady=True)
    for name in world.names:
        cluster.run(8)
        fail(world, cluster, world.hubs[name], "all", 5)
    cluster.run(6)
    world.hubs[chance.choice(world.names)].kill(wipe=True)
    cluster.run(6)
    cluster.finish()
    assert sum(each[0] for each in world.nodes.results.values()) == len(cluster.sent)


@pytest.mark.parametrize("first", ["h1", "h2"])
def test_the_first_reordered_message_counts_once_though_the_twins_are_cut_apart(first):
    world = world_of()
    world.is_cut = True
    world.run(3.5)
    for name in first, *{*world.names} - {first}:
        world.hubs[name].session.add("air/x", message("d0", pm25=5))
        world.run(1)
    world.run(6)
    assert len(world.means()) == 1
    world.is_cut = False
    world.run(6)
    assert len(world.means()) == 1 and not any(hub.uncounted for hub in world.hubs.values())


def test_a_hub_names_what_a_senior_that_was_cut_off_and_is_lost_may_have_dated():
    world = world_of()
    first, second = world.hubs.values()
    world.is_cut = True
    world.run(1.5)
    for hub in first, second:
        hub.session.add("air/x", message("d0", pm25=5))
        world.run(3)
    first.kill(wipe=True)
    world.run(190)
    assert world.means() == {("d0", 1): 5} and second.uncounted == [5]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted hub cannot match them")
def test_no_hub_names_a_reordered_message_that_has_counted():
    chance, world = random.Random(0), world_of()
    cluster = Cluster(world, chance, [0, 0, 0.6, 1.6])
    for hub in world.hubs.values():
        cluster.run(8)
        fail(world, cluster, hub, "wipe", 3)
    cluster.run(8)
    cluster.finish()
    assert not {each for hub in world.hubs.values() for each in hub.uncounted}.intersection(filed_in(world))


def test_a_reordered_message_of_a_device_that_is_listed_afterwards_counts_once():
    world = world_of()
    world.run(1.5)
    for hub in world.hubs.values():
        hub.session.add("air/x", message("new", pm25=5))
        world.run(1)
    listed = (0, [roster("a", [*DEVICES[:5], "new"]), roster("b", DEVICES[5:])])
    for hub in world.hubs.values():
        hub.core.follow(lists_of(Timing(2, 2), listed, (10**10, listed[1])))
    world.run(6)
    assert world.means() == {("new", 1): 5}


def world_with_a_message_that_h2_has_missed():
    world = world_of()
    second = world.hubs["h2"]
    second.kill()
    world.run(1)
    world.publish("d0", pm25=5)
    world.run(1)
    second.session.queue.clear()
    second.start()
    world.run(4)
    return world


@pytest.mark.parametrize("is_new", [False, True])
def test_a_twin_tells_a_steady_sensors_next_message_from_one_that_a_cluster_held_over_a_restart(is_new):
    world = world_with_a_message_that_h2_has_missed()
    for name in world.names if is_new else ["h2"]:
        world.hubs[name].session.add("air/d0", message("d0", pm25=5))
    world.run(6)
    assert len(world.means()) == 1 + is_new


def test_with_no_twin_to_ask_an_equal_message_after_a_gap_is_a_steady_sensors_next():
    """A limit: the hub has the same inputs if a cluster held the first message for it until now."""
    world = world_with_a_message_that_h2_has_missed()
    world.hubs["h1"].kill(wipe=True)
    world.publish("d0", pm25=5)
    world.run(6)
    assert len(world.means()) == 2 and not world.hubs["h2"].uncounted


def test_an_equal_message_after_a_minute_is_a_steady_sensors_next():
    """A limit: the hub has the same inputs if the broker dropped the first for it, as it may at QoS 0."""
    world = world_of()
    first, second = world.hubs.values()
    first.session.add("air/d0", message("d0", pm25=5))
    world.run(61)
    first.kill(wipe=True)
    world.publish("d0", pm25=5)
    world.run(6)
    assert len(world.means()) == 2 and not second.uncounted


@pytest.mark.parametrize("fault", ["kill", "reconnect"])
def test_a_message_that_comes_later_than_any_before_counts_once_after_a_short_gap(fault):
    world = world_of()
    first, second = world.hubs.values()
    world.run(1.5)
    for hub, value, then_s in (first, 5, 0.6), (second, 5, 3.4), (first, 6, 0.3):
        hub.session.add("air/x", message("d0", pm25=value))
        world.run(then_s)
    if fault == "kill":
        second.kill()
        second.start()
    else:
        second.break_link()
    world.run(1.3)
    second.session.add("air/x", message("d0", pm25=6))
    world.run(9)
    assert sorted(world.means().values()) == [5, 6]


def test_a_steady_sensors_message_counts_once_though_a_hub_gets_it_after_the_next_and_a_restart():
    world = world_of()
    (first, second), steady = world.hubs.values(), message("d0", pm25=5)
    world.run(1.5)
    second.session.add("air/x", steady)
    world.run(2)
    world.broadcast("air/x", steady)
    world.run(0.1)
    first.kill()
    world.run(0.1)
    first.start()
    world.run(0.8)
    first.session.add("air/x", steady)
    world.run(9)
    assert sum(each[0] for each in world.nodes.results.values()) == 2


def test_a_steady_sensors_reordered_messages_count_once_each_though_the_twins_are_cut_apart():
    world, steady = world_of(), message("d0", pm25=5)
    first, second = world.hubs.values()
    world.run(2.1)
    second.session.add("air/x", steady)
    world.run(0.4)
    world.is_cut = True
    for hubs in [first, second], [first]:
        world.run(1)
        for hub in hubs:
            hub.session.add("air/x", steady)
    world.run(1)
    world.is_cut = False
    world.broadcast("air/x", steady)
    world.run(9)
    assert sum(each[0] for each in world.nodes.results.values()) == 3


def test_a_steady_sensors_late_message_counts_once_though_the_hub_has_withheld_the_one_before():
    world, steady = world_of(), message("d0", pm25=5)
    first, second = world.hubs.values()
    world.run(1.5)
    first.session.add("air/x", steady)
    world.run(1.6)
    second.kill()
    second.start()
    for hub, after_s in (second, 1.4), (first, 1.6), (second, 2.4):
        world.run(after_s)
        hub.session.add("air/x", steady)
    world.run(9)
    assert sum(each[0] for each in world.nodes.results.values()) == 2


def test_the_first_late_message_counts_once_though_both_hubs_await_each_other_after_their_restarts():
    world = world_of()
    first, second = world.hubs.values()
    first.session.add("air/x", message("d0", pm25=5))
    world.run(0.5)
    for hub in second, first:
        hub.kill()
        hub.start()
        world.run(1.5)
    first.session.add("air/x", message("d1", pm25=6))
    second.session.add("air/x", message("d0", pm25=5))
    world.run(9)
    assert sorted(world.means().values()) == [5, 6]


def test_a_message_that_a_hub_has_missed_makes_it_withhold_only_one_equal_message():
    world = world_with_a_message_that_h2_has_missed()
    for _ in range(3):
        for name in "h2", "h1":
            world.hubs[name].session.add("air/d0", message("d0", pm25=5))
            world.run(2)
    world.run(6)
    assert len(world.means()) == 4 and world.hubs["h2"].uncounted == [5]


@pytest.mark.parametrize("seed", range(60))
def test_a_few_equal_messages_never_count_twice_whatever_their_order_and_one_fault(seed):
    chance, world = random.Random(seed), world_of(hubs=2 + (seed % 4 == 3))
    sent, gap_s, hubs = chance.choice([2, 3, 4]), chance.choice([2, 2, 4]), list(world.hubs.values())
    due = [
        (turn * gap_s + chance.choice([0, 0, 0, 0.6, 1.6, 3]), hub) for turn in range(sent) for hub in hubs
    ]
    cluster, fault = Cluster(world, chance, []), chance.choice(["kill", "reconnect", "wipe", "pause", "cut"])
    cluster.phases = {}
    cluster.on_the_way = [(world.now_s + 1.5 + due_s, hub, message("d0", pm25=5)) for due_s, hub in due]
    cluster.run(1.5 + chance.uniform(0, sent * gap_s))
    fail(world, cluster, chance.choice(hubs), fault, chance.choice([0.1, 0.7, 3]))
    cluster.run(max(each[0] for each in [(world.now_s,), *cluster.on_the_way]) - world.now_s + 8)
    counted = sum(each[0] for each in world.nodes.results.values())
    assert counted <= sent <= counted + sum(len(hub.uncounted) for hub in hubs)
