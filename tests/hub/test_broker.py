"""A hub's session outlasts whatever its broker drops or delays, and blames the broker only for what shows."""

import math
from functools import partial

import mqtt5
import pytest

from tests.hub.world import MQTT, START_S, STEP_S, SimulatedHub, World, lists_of, message, roster, world_of
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.settings import Inputs, MqttSettings
from vicinal.hub.broker import InFlight


@pytest.mark.parametrize(
    ("owed", "limit"),
    [
        pytest.param([0, 3, *[10, 7, 10] * 3], 10, id="held at a low limit"),
        pytest.param([4] * 30 + [51, 2, 4], 0, id="a burst after a stall"),
        pytest.param([10] * 9 + [1] * 60, 0, id="held long ago"),
        pytest.param([2000] * 9, 0, id="a high limit"),
        pytest.param([0] * 9, 0, id="no messages"),
    ],
)
def test_a_limit_on_messages_in_flight_is_one_that_is_reached_again_and_again(owed, limit):
    in_flight = InFlight()
    for each in owed:
        in_flight.note(each)
    assert in_flight.low_limit() == limit


@pytest.mark.parametrize("cause", ["a long queue", "a backlog in the hub", "no ticks"])
def test_a_flooded_hub_does_not_say_that_its_broker_passes_on_no_ticks(cause):
    world = world_of(hubs=1)
    hub, world.passes_ticks = world.hubs["h1"], cause == "a long queue"
    if cause == "a backlog in the hub":
        hub.mqtt.pump = partial(hub.mqtt.pump, most=1)
        hub.core.deadline.until_s = -math.inf
    else:
        world.at_once = 20
    for _ in range(10 if cause == "no ticks" else 4000):
        world.publish("d0", pm25=5, time=world.now_s)
    world.run(7)
    notice = hub.notices.current()[f"{MQTT} ticks"]
    assert ("passes on no ticks" in notice) == (cause == "no ticks") and "vicinal/marks/#" in notice


def send_for(world, seconds):
    """One undated message in the middle of each window, whose value is the number of that window."""
    sent = {}
    for _ in range(round(seconds / STEP_S)):
        world.run(STEP_S)
        if world.steps % 40 == 22:
            sent["d0", world.steps // 40] = world.steps // 40
            world.publish("d0", pm25=world.steps // 40)
    return sent


def counts_all(world, sent):
    world.run(6)
    return sent and sent.items() <= world.means().items()


def is_cover(hub):
    return not any(each.core.lacks_cover(each.now) for each in hub.world.hubs.values() if each is not hub)


@pytest.mark.parametrize(
    "sort", [mqtt5.PubAckPacket, mqtt5.SubAckPacket, mqtt5.PingRespPacket, mqtt5.ConnAckPacket]
)
def test_a_hub_gets_over_any_answer_that_its_broker_drops(sort):
    world = world_of()
    first, second = world.hubs.values()
    world.broker.drops = lambda link, packet: link.hub is first and isinstance(packet, sort)
    first.break_link()
    world.run(4)
    world.broker.drops = lambda link, packet: False
    world.run(22)
    assert is_cover(first) and not first.mqtt.trouble
    second.kill()
    assert counts_all(world, send_for(world, 6)) and not world.losses()


def test_a_hub_keeps_the_qos_0_messages_that_are_held_up_with_an_answer():
    world = world_of(hubs=1)
    hub = world.hubs["h1"]
    hub.packets_per_step = 1
    hub.break_link()
    for _ in range(300):
        world.publish("d1", noise=40, time=START_S)
    world.run(2)
    hub.session.link.send(mqtt5.PublishPacket("air/d0", message("d0", pm25=5, time=world.now_s)))
    world.run(25)
    assert list(world.means().values()) == [5]


def test_a_hub_is_no_cover_while_its_own_ticks_do_not_come_back():
    world = world_of()
    first = world.hubs["h1"]
    world.broker.hangs_up = lambda link, packet: link.hub is first and isinstance(packet, mqtt5.PublishPacket)
    world.run(3)
    assert "its own ticks do not come back" in world.hubs["h2"].core.lacks_cover(world.hubs["h2"].now)


@pytest.mark.parametrize("request_topic", ["air/#", "vicinal/marks/", "$SYS/"])
def test_a_link_that_flaps_at_a_request_is_not_taken_for_a_broker_that_forbids_it(request_topic):
    world, breaks = world_of(hubs=1), [0, 1, 2]
    hub = world.hubs["h1"]

    def hangs_up(_, packet):
        topic = packet.topic_filters[0].pattern if isinstance(packet, mqtt5.SubscribePacket) else ""
        return topic.startswith(request_topic) and breaks and breaks.pop() >= 0

    world.broker.hangs_up = hangs_up
    world.broker.forget(hub.session)
    hub.break_link()
    world.run(12)
    assert not breaks and len(hub.session.filters) == 3 and counts_all(world, send_for(world, 6))


def test_a_broker_that_hangs_up_over_ticks_and_bridges_still_passes_on_what_has_a_time():
    world = World(lists_of(Timing(2, 2), (0, [roster("a", ["d0"])])), hubs=0)
    world.broker.hangs_up = lambda _, packet: (
        isinstance(packet, mqtt5.PublishPacket)
        or (isinstance(packet, mqtt5.SubscribePacket) and packet.topic_filters[0].pattern != "air/#")
    )
    world.names = ["h1"]
    hub = world.hubs["h1"] = SimulatedHub(world, "h1")
    world.run(40)
    for turn in range(10):
        world.publish("d0", pm25=turn, time=world.now_s)
        world.run(2)
    world.run(4)
    assert sorted(world.means().values()) == [*range(10)] and not hub.mqtt.trouble


def test_a_hub_ticks_on_its_sessions_connection_if_the_broker_names_clients_by_their_user():
    world = world_of()
    world.broker.names_by_user, world.broker.sessions = True, {}
    for hub in world.hubs.values():
        hub.kill(wipe=True)
        hub.start()
    world.run(4)
    links = world.broker.links.copy()
    assert counts_all(world, send_for(world, 8)) and world.broker.links == links and len(links) == 2


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("hubs", [1, 2])
def test_what_the_broker_drops_of_a_burst_comes_on_the_next_connection_and_counts_once(hubs, is_dated):
    world = world_of(hubs=hubs)
    world.broker.unsent_max = 200
    for hub in world.hubs.values():
        hub.packets_per_step = 10
    for turn in range(1500):
        world.publish(
            "d1", pm25=turn % 500, noise=turn / 20, **({"time": START_S + turn / 1000} if is_dated else {})
        )
    sent = send_for(world, 16)
    assert counts_all(world, sent) and not world.losses()
    assert sum(each[0] for key, each in world.nodes.results.items() if key[1:] == ("d1", "noise")) == 1500
    assert all(hub.tally.counts["messages"] == 1500 + len(sent) for hub in world.hubs.values())


def test_a_queue_that_overflows_between_two_ticks_is_named():
    world = world_of(queue_max=300)
    for turn in range(400):
        world.publish("d1", pm25=turn, time=START_S + turn / 1000)
    world.run(8)
    assert len(world.losses()) == 2 and all("its queue overflowed" in each for each in world.losses())


def test_a_long_queue_that_had_room_is_not_named():
    world = world_of()
    for hub in world.hubs.values():
        hub.kill()
    for turn in range(1500):
        world.publish("d1", pm25=turn % 500, time=START_S + turn / 1000)
    world.run(10)
    for hub in world.hubs.values():
        hub.start()
    world.run(10)
    assert not world.losses() and not any("gap" in hub.notices.current() for hub in world.hubs.values())


@pytest.mark.parametrize("hubs", [1, 2])
@pytest.mark.parametrize("stall_s", [2, 3, 4.5, 8, 14])
def test_a_stalled_link_dates_no_message_in_an_earlier_window(hubs, stall_s):
    world = world_of(hubs=hubs)
    sent = send_for(world, 3.8)
    for is_stalled, seconds in (True, stall_s), (False, 8):
        for hub in world.hubs.values():
            hub.is_stalled = is_stalled
        sent |= send_for(world, seconds)
    world.run(10)
    named = {each for hub in world.hubs.values() for each in hub.uncounted}
    assert world.means().items() <= sent.items() and named == set(sent.values()) - set(world.means().values())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it cannot be told from a hub that is briefly busy"
)
def test_a_stall_that_ends_within_a_second_of_a_close_dates_no_message_in_the_earlier_window():
    world = world_of(hubs=1)
    world.run(1.9)
    world.hubs["h1"].is_stalled = True
    world.run(0.6)
    world.publish("d0", pm25=5)
    world.run(0.1)
    world.hubs["h1"].is_stalled = False
    world.run(6)
    assert ("d0", 1) not in world.means()


def test_a_hub_takes_up_a_renewed_password(tmp_path):
    (path := tmp_path / "password").write_text("old")
    mqtt = MqttSettings(url="mqtt://hubs@127.0.0.1/air/#", format="json", password_file=str(path))
    world = world_of(inputs=Inputs(mqtt=mqtt), hubs=1)
    hub, world.broker.password = world.hubs["h1"], "new"
    hub.break_link()
    world.run(3)
    assert "not authorized" in hub.mqtt.trouble
    path.write_text("new")
    world.run(3)
    assert not hub.mqtt.trouble


def test_hubs_do_not_share_a_subscription():
    world = world_of(inputs=Inputs(mqtt=MqttSettings(url="mqtt://broker/$share/all/air/#", format="json")))
    assert all("air/#" in hub.session.filters for hub in world.hubs.values())
