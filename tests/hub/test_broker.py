"""A hub blames its broker only for what shows."""

from types import SimpleNamespace

import pytest

from tests.hub.world import MQTT, World, lists_of, roster
from vicinal.core.timing import Timing
from vicinal.hub.broker import InFlight, Session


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
    world = World(lists_of(Timing(2, 2), (0, [roster("a", ["d0"])])), hubs=1)
    world.run(2)
    hub, world.at_once, world.passes_ticks = world.hubs["h1"], 20, cause == "a long queue"
    for _ in range(4000 if world.passes_ticks else 10):
        world.publish("d0", pm25=5, time=world.now_s)
    world.run(7)
    session = Session(hub.core, MQTT, world.inputs.mqtt, lambda: hub.now, lambda: None)
    session._tell_troubles(SimpleNamespace(has_backlog=cause == "a backlog in the hub"), hub.now, 0)
    notice = hub.notices.current()[f"{MQTT} ticks"]
    assert ("passes on no ticks" in notice) == (cause == "no ticks") and "vicinal/marks/#" in notice
