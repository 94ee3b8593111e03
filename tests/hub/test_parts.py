"""The nodes add a hub's late readings to those of the same window that its log lacks."""

import numpy as np
import pytest

from tests.hub.world import START_S, World, lists_of, message, roster
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.publisher.publisher import Publisher
from vicinal.replay.hubs import HubSummary
from vicinal.results import codec

TIMING = Timing(10, 1)
WINDOW = TIMING.window_at(START_S)
ROSTER = roster("g", ["d0", "d1", "d2"], ["pm25", "noise"])
VALUES = np.random.default_rng(0).integers(40, 70, (6, 10)).astype(float)


def post(world, seconds):
    for at, (device, code) in enumerate(zip(ROSTER.sensors, ROSTER.kinds, strict=True)):
        for second in seconds:
            fields = {DEFAULT_KINDS[code].name: VALUES[at, second], "time": START_S + second + 0.2}
            world.hubs["h1"].post(message(device, **fields), [])


def check_exact(bodies):
    columns = np.array(ROSTER.kinds), np.array(ROSTER.lat), np.array(ROSTER.lon)
    city = City.from_columns(ROSTER.sensors, ["g"] * 6, ["d"] * 6, *columns)
    publisher, encoded = Publisher(Layout(city, 6), []), None
    for body in bodies:
        encoded = publisher.build(WINDOW, encoded, [body], [])
    sensors = codec.decode(*encoded).sensors
    in_db = np.array(ROSTER.kinds) == DEFAULT_KINDS.named("noise").code
    leqs = 10 * np.log10((10 ** (VALUES[in_db] / 10)).mean(axis=1))
    assert sensors.mean == pytest.approx([*VALUES.mean(axis=1), *leqs], rel=1e-5)
    assert (sensors.count == 10).all() and not sensors.sd.any()


def test_late_readings_complete_a_window_that_was_loaded_from_a_recording():
    loaded = HubSummary(ROSTER, TIMING, DEFAULT_KINDS).report(
        WINDOW, np.where(np.arange(10) < 6, VALUES, np.nan)
    )
    world = World(lists_of(TIMING, (0, [ROSTER])))
    world.run(15)
    world.nodes.bodies.clear()
    for seconds in (6, 9), (7, 8):
        post(world, seconds)
        world.run(3)
    check_exact([loaded, *world.nodes.bodies])


TWINS = pytest.param(2, marks=pytest.mark.xfail(strict=True, reason="twins' live reports have no parts"))


@pytest.mark.parametrize("hubs", [1, TWINS])
def test_late_readings_complete_a_window_that_was_reported_before_all_hubs_lost_their_disks(hubs):
    world = World(lists_of(TIMING, (0, [ROSTER])), hubs=hubs)
    world.run(8)
    post(world, range(7))
    world.run(5)
    for hub in world.hubs.values():
        hub.kill(wipe=True)
    for hub in world.hubs.values():
        hub.start()
    post(world, range(7, 10))
    world.run(5)
    check_exact(world.nodes.bodies)
