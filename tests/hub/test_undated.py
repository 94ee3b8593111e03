"""Every undated message counts once, in its own window, or is named, whatever differs between the twins."""

import random
from collections import Counter
from itertools import product

import mqtt5
import pytest

from tests.hub.world import DEVICES, START_S, STEP_S, fail, lists_of, message, roster, world_of
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.settings import Field, Inputs, MqttSettings, MqttSource
from vicinal.hub.ticks import Tick


def inputs(topic="air/#", **settings):
    return Inputs(mqtt=MqttSettings(url=f"mqtt://broker/{topic}", format="json", **settings))


def named_in(world):
    return sorted({each for hub in world.hubs.values() for each in hub.uncounted})


def await_cover(hub, run):
    for _ in range(600):
        if not hub.core.lacks_cover(hub.now):
            return
        run(0.1)
    raise AssertionError(hub.core.lacks_cover(hub.now))


def restart(hub, run, settings, away_s=1.0):
    await_cover(hub, run)
    hub.kill()
    run(away_s)
    hub.inputs = settings
    hub.start()


class Fleet:
    """Each device sends once in every other window, at a phase of its own, and each value is sent once."""

    def __init__(self, world, topic_of=lambda device: f"air/{device}"):
        self.world, self.topic_of, self.sent, self.is_sending = world, topic_of, {}, True

    def run(self, seconds):
        world = self.world
        for _ in range(round(seconds / STEP_S)):
            world.run(STEP_S)
            at, rest = divmod(world.steps % 80 - 42, 3)
            if self.is_sending and not rest and 0 <= at < len(DEVICES):
                self.sent[DEVICES[at], world.steps // 40] = value = 100 + len(self.sent)
                payload = message(DEVICES[at], pm25=value, at=round(world.now_s - 2, 3))
                world.broadcast(self.topic_of(DEVICES[at]), payload)

    def finish(self):
        self.is_sending = False
        self.run(12)


@pytest.mark.parametrize("hub", ["h1", "h2"])
@pytest.mark.parametrize("is_adrift", [False, True])
def test_a_message_that_only_one_hub_heard_counts_or_is_named(hub, is_adrift):
    world = world_of()
    world.run(1)
    if is_adrift:
        world.hubs[hub].break_link()
    world.hubs[hub].session.add("air/d0", message("d0", pm25=5))
    world.publish("d1", pm25=6)
    world.run(8)
    assert named_in(world) == [5] * is_adrift and sorted(world.means().values()) == [5, 6][is_adrift:]


def test_a_twins_one_reading_stands_for_only_one_of_a_steady_sensors_messages():
    world = world_of()
    second = world.hubs["h2"]
    second.break_link()
    world.publish("d0", pm25=5)
    for _ in range(2):
        second.session.add("air/d0", message("d0", pm25=5))
    world.run(8)
    assert second.uncounted == [5, 5] and list(world.means().values()) == [5]


@pytest.mark.parametrize("is_shared", [False, True])
def test_an_unlisted_devices_message_that_one_hub_could_not_date_counts_or_is_named_once_listed(is_shared):
    world = world_of()
    world.hubs["h2"].break_link()
    for name in world.names[not is_shared :]:
        world.hubs[name].session.add("air/new", message("new", pm25=5))
    world.run(3)
    listed = (0, [roster("a", [*DEVICES[:5], "new"]), roster("b", DEVICES[5:])])
    for name in "h2", "h1":
        world.hubs[name].core.follow(lists_of(Timing(2, 2), listed, (10**10, listed[1])))
        world.run(2)
    world.run(12)
    assert (list(world.means().values()), named_in(world)) == (([5], []) if is_shared else ([], [5]))


@pytest.mark.parametrize("first", ["h1", "h2"])
def test_while_a_wider_topic_is_rolled_out_its_messages_count_and_their_hub_is_not_safe_to_stop(first):
    world = world_of(inputs=inputs("air/old/#", ignore=("at",)))
    fleet = Fleet(world, lambda device: f"air/{'old' if device < 'd5' else 'new'}/{device}")
    (later,), wide = {*world.names} - {first}, inputs(ignore=("at",))
    restart(hub := world.hubs[first], world.run, wide)
    world.run(6)
    fleet.run(8)
    assert "lacks topics" in hub.core.lacks_cover(hub.now) and hub.core.differing_inputs(hub.now) == [later]
    restart(world.hubs[later], fleet.run, wide)
    await_cover(hub, fleet.run)
    fleet.finish()
    assert world.means() == fleet.sent and not world.losses()


CHANGES = {
    "time": {"time": "at"},
    "scale": {"ignore": ("at",), "fields": {"pm25": Field("pm25", scale=0.5)}},
}


@pytest.mark.parametrize("away_s", [0.2, 1, 9])
@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize(
    "order", [("h1", "h2"), ("h2", "h1"), ("h1", "wiped h1", "h2"), ("h1", "old h2", "h2")]
)
def test_each_message_counts_once_while_hubs_are_restarted_with_new_settings(change, order, away_s):
    world = world_of(inputs=inputs(ignore=("at",)))
    fleet = Fleet(world)
    for step in order:
        fleet.run(5)
        hub = world.hubs[step[-2:]]
        if "wiped" in step:
            fail(world, fleet, hub, "wipe", away_s)
        else:
            restart(hub, fleet.run, None if "old" in step else inputs(**CHANGES[change]), away_s)
    fleet.run(10)
    fleet.finish()
    means, is_new = world.means(), []
    for (device, window), value in fleet.sent.items():
        found = means.get((device, window - 1)), means.get((device, window))
        assert found in [(None, value), (value, None) if change == "time" else (None, value / 2)]
        is_new.append(found != (None, value))
    assert {each[0] for each in world.nodes.results.values()} == {1} and not world.losses()
    assert is_new[-12:] == [True] * 12


@pytest.mark.parametrize("order", [("h1", "h2"), ("h2", "h1")])
def test_each_message_counts_once_while_its_input_is_renamed_and_given_a_new_scale(order):
    world = world_of(inputs=inputs(ignore=("at",)))
    fleet, source = Fleet(world), MqttSource(url="mqtt://broker/air/#", format="json", **CHANGES["scale"])
    for name in order:
        fleet.run(9)
        restart(world.hubs[name], fleet.run, Inputs(sources={"air": source}))
    fleet.run(9)
    fleet.finish()
    assert all(world.means()[key] in (value, value / 2) for key, value in fleet.sent.items())
    assert {each[0] for each in world.nodes.results.values()} == {1} and not world.losses()


def test_hubs_at_different_brokers_say_so():
    world = world_of()
    world.run(12)
    assert not any(hub.core.differing_inputs(hub.now) for hub in world.hubs.values())
    for hub in world.hubs.values():
        add, other = hub.session.add, b"h2/" if hub.name == "h1" else b"h1/"
        hub.session.add = lambda topic, payload, add=add, other=other: other in payload or add(topic, payload)
    world.run(12)
    assert [hub.core.differing_inputs(hub.now) for hub in world.hubs.values()] == [["h2"], ["h1"]]


def test_a_field_that_only_the_new_settings_read_counts_before_the_twin_has_them():
    world = world_of(inputs=inputs(fields={"pm25": "pm25"}))
    restart(world.hubs["h1"], world.run, inputs(fields={"pm25": "pm25", "db": "noise"}))
    world.run(4)
    world.publish("d0", pm25=5, db=50)
    world.run(4)
    assert [*world.means().values(), *world.means("noise").values()] == [5, 50]


@pytest.mark.parametrize("fault", ["", "kill", "tell", "wipe", "reconnect"])
@pytest.mark.parametrize("steps", [2, 4])
def test_a_fast_devices_equal_readings_each_count(steps, fault):
    world, sent = world_of(Timing(5, 1)), Counter()
    world.run(3)

    class Device:
        def run(self, seconds):
            for _ in range(round(seconds / STEP_S)):
                if world.steps % steps == 0:
                    sent[value := 60 if world.steps % 20 == 8 else 10] += 1
                    world.publish("d0", pm25=value)
                world.run(STEP_S)

    Device().run(7)
    if fault:
        fail(world, Device(), world.hubs["h2"], fault, 1)
    Device().run(20 - (world.now_s - START_S))
    world.run(8)
    results = [each for key, each in world.nodes.results.items() if key[2] == "pm25"]
    assert sum(each[0] for each in results) == sent.total() and not world.losses()
    assert [each[2:] for each in results] == [(pytest.approx(10 + 50 * steps / 20), True)] * 3


@pytest.mark.parametrize(("values", "is_exact"), [((40, 10, 10), False), ((10, 10), True)])
def test_a_mean_is_not_exact_if_it_depends_on_whether_a_ticks_equal_readings_are_copies(values, is_exact):
    world = world_of()
    world.run(0.5)
    for value in values:
        world.publish("d0", pm25=value)
        world.run(0.6 * (value == 40))
    world.run(4)
    assert [each[3] for each in world.nodes.results.values()] == [is_exact]


def test_a_tick_with_no_checksums_has_the_form_that_level_4_reads():
    released, tick = (
        b"h1/0123456789ab 7 7200000000 5649a1bcb7ca493b18b4b70b",
        Tick("h1/0123456789ab", 7, 7_200_000_000),
    )
    assert tick.signed(b"secret") == released and Tick.verified(released, b"secret") == tick
    assert tick.is_of_level_4
    with_sums = Tick.before_first("h1")._replace(sums=(3, 2**64 - 1))
    assert Tick.verified(with_sums.signed(b"secret"), b"secret") == with_sums and not with_sums.is_of_level_4


def test_beside_a_twin_of_level_4_a_hub_sends_no_checksums_and_awaits_none():
    world, sums = world_of(), []
    first, second = world.hubs.values()
    first.mqtt._ticker.last = Tick("h1/0123456789ab", -1, 0)
    first.stream.agreement.may_decide = lambda *_: False
    world.is_cut = True
    world.broker.hangs_up = lambda link, packet: (
        isinstance(packet, mqtt5.PublishPacket)
        and sums.extend(Tick.verified(packet.payload, second.stream.secret).sums)
    )
    world.run(3)
    world.publish("d0", pm25=5)
    world.run(3)
    assert list(world.means().values()) == [5] and not sums


FAULTS = "kill", "commit", "tell", "wipe", "all", "pause", "cut", "reconnect", "stall", "burst", "deaf"


def run_faults(seed, at_once):
    """Returns the world and what was sent. With `at_once`, a stall or a broken link befalls all hubs."""
    chance = random.Random(seed)
    world = world_of(inputs=inputs(ignore=("at",)))
    fleet, world.broker.unsent_max = Fleet(world), 150
    for _ in range(5):
        fleet.run(chance.uniform(0.1, 3))
        fault, hub, seconds = (
            chance.choice(FAULTS),
            chance.choice(list(world.hubs.values())),
            chance.choice([0.1, 0.7, 3, 9, 13]),
        )
        hubs = list(world.hubs.values()) if at_once else [hub]
        if fault == "burst":
            for each in world.hubs.values():
                each.packets_per_step = chance.choice([5, 40])
            for turn in range(400):
                world.publish("d1", noise=40, time=world.now_s - 100 - turn)
            fleet.run(5)
        elif fault == "stall":
            for is_stalled in True, False:
                for each in hubs:
                    each.is_stalled = is_stalled
                fleet.run(seconds if is_stalled else 0)
        elif fault == "deaf":
            world.broker.drops = lambda link, packet, hubs=hubs: (
                link.hub in hubs and not isinstance(packet, mqtt5.PublishPacket)
            )
            hub.break_link()
            fleet.run(seconds)
            world.broker.drops = lambda link, packet: False
        else:
            if at_once and fault == "reconnect":
                for each in hubs:
                    each.break_link()
            fail(world, fleet, hub, fault, seconds)
        fleet.run(0.5)
        for each in world.hubs.values():
            await_cover(each, fleet.run)
    fleet.finish()
    return world, fleet.sent


@pytest.mark.parametrize("seed", [*range(6), 227])
def test_all_count_in_their_windows_while_one_hub_at_a_time_fails_or_its_broker_stalls_or_drops_packets(seed):
    world, sent = run_faults(seed, at_once=False)
    assert world.means() == sent and not world.losses()
    assert {each[0] for key, each in world.nodes.results.items() if key[2] == "pm25"} == {1}


@pytest.mark.parametrize("seed", range(6))
def test_each_counts_once_or_is_named_while_the_links_of_all_hubs_fail_at_once(seed):
    world, sent = run_faults(seed, at_once=True)
    counted = [(key, each) for key, each in world.nodes.results.items() if key[2] == "pm25"]
    assert {each[0] for _, each in counted} == {1}
    for (device, window), value in world.means().items():
        is_near_the_close = DEVICES.index(device) < 6  # It is sent within a second of one.
        assert value in (sent.get((device, window)), is_near_the_close and sent.get((device, window + 1)))
    assert sorted([*world.means().values(), *named_in(world)]) == sorted(sent.values())


@pytest.mark.parametrize("fault", ["kill", "commit", "tell", "all", "pause", "cut", "reconnect", "stall"])
def test_one_fault_at_any_step_around_a_close_leaves_each_message_in_its_window(fault):
    """Each device sends one message, a step after the one before, and the close lies among them."""
    for name, step, seconds in product(["h1", "h2"], range(0, 12, 2), [0.3, 2.5]):
        world = world_of()
        hub, run = world.hubs[name], world.run

        def run_and_send(seconds, world=world, run=run):
            for _ in range(round(seconds / STEP_S)):
                run(STEP_S)
                if 0 <= (at := world.steps - 74) < len(DEVICES):
                    world.publish(DEVICES[at], pm25=at + 1)

        world.run = run_and_send
        world.run(1.7 + step * STEP_S)
        if fault == "stall":
            hub.is_stalled = True
            world.run(seconds)
            hub.is_stalled = False
        else:
            fail(world, world, hub, fault, seconds)
        world.run(6 - seconds)
        assert world.means() == {(each, 1 + (at >= 6)): at + 1 for at, each in enumerate(DEVICES)}
        assert {each[0] for each in world.nodes.results.values()} == {1} and not world.losses()
