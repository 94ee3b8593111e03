"""A hub and a gateway get the same messages, with losses, delays, repeats and conflicts."""

import random
from collections import defaultdict
from typing import NamedTuple

import msgspec
import pytest

from tests.gateway.street import make_file
from tests.hub.world import START_S, Nodes, World, lists_of, roster
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing
from vicinal.gateway import datagram
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool

WINDOWS, DEVICES = 8, 24
SAMPLE, MEAN_START, MEAN_END = ReadingType


class Sent(NamedTuple):
    came_s: float
    device: str
    stamp_s: float
    value: int


def story_of(timing, chance):
    """Devices' traits, what arrives, each window's true readings, and the devices with any fault."""
    window_s, period_s = timing.window_s, timing.period_s
    choices = [Traits(0), Traits(period_s), *(Traits(each) for each in (1, 2, 4) if each < period_s)]
    choices += [
        Traits(each, way) for each in (period_s, window_s, 2 * window_s) for way in (MEAN_START, MEAN_END)
    ]
    traits, sent, truth, flawed = {}, [], defaultdict(list), set()
    for device in (f"d{n:02}" for n in range(DEVICES)):
        traits[device] = own = choices[len(traits) % len(choices)]
        gap_s, faults = own.period_s or period_s, chance.choice([0, 0.03, 0.15])
        phase_s = gap_s if own.reading_type else gap_s * chance.choice([0.35, 0.4, 0.6, 0.65])
        for turn in range(WINDOWS * window_s // gap_s):
            made_s, value = START_S + turn * gap_s + phase_s, chance.randrange(1, 400)
            stamp_s = made_s - gap_s if own.reading_type is MEAN_START else made_s
            values = [] if chance.random() < faults else [value] * chance.choice([1, 1, 2])
            is_disputed = bool(values) and chance.random() < faults / 2
            for each in [*values, value + 50] if is_disputed else values:
                delay_s = chance.uniform(0, 2 * window_s) if chance.random() < faults else 0
                sent.append(Sent(made_s + 0.1 + delay_s, device, stamp_s, each))
            if is_disputed or not values:
                flawed.add(device)
            filed_s = made_s - period_s if own.reading_type else made_s
            truth[timing.window_at(filed_s), device, "pm25"].append(None if is_disputed else value)
    return traits, sorted(sent), truth, flawed


def by_hubs(own, timing, sent, end_s):
    world = World(lists_of(timing, (0, [own])), hubs=1)
    for each in sent:
        world.run(each.came_s + 0.05 - world.now_s)
        world.publish(each.device, time=each.stamp_s, pm25=each.value)
    world.run(end_s - world.now_s)
    return world.nodes.results


def by_a_gateway(own, timing, sent, end_s, folder):
    nodes, spool, now_s = Nodes(timing), Spool(folder, notices := Notices("g")), START_S
    core = GatewayCore(make_file(own, timing), spool, notices, now_s)
    spool.trust(core.clock.origin)
    for came_s, device, stamp_s, value in [*sent, Sent(end_s, "", 0, 0)]:
        while now_s <= came_s:
            entries, again_s = core.step(now_s)
            for entry in entries:
                nodes.take(entry.report, own, end_s)
            now_s = max(again_s, now_s + 1e-3)
        if device:
            core.hear(datagram.encode([device], stamp_s, [value]), now_s := came_s)
    return nodes.results


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("timing", [Timing(10, 10), Timing(6, 3), Timing(4, 1)], ids=str)
def test_what_either_calls_exact_is_the_truth_and_both_call_a_whole_window_exact(tmp_path, timing, seed):
    traits, sent, truth, flawed = story_of(timing, random.Random(seed))
    own = roster("g", traits, ["pm25"])
    own = msgspec.structs.replace(own, traits=tuple(traits[each].packed() for each in own.sensors))
    end_s = START_S + (WINDOWS + 5) * timing.window_s
    both = {
        "hub": by_hubs(own, timing, sent, end_s),
        "gateway": by_a_gateway(own, timing, sent, end_s, tmp_path),
    }
    wrong, missed = [], []
    for name, results in both.items():
        exact = {key: each[2] for key, each in results.items() if each[3]}
        for key, mean in exact.items():
            values = truth[key]
            if None in values or mean != pytest.approx(sum(values) / len(values), rel=1e-5):
                wrong.append((name, traits[key[1]], key[0] - timing.window_at(START_S), mean, values))
        missed += [(name, traits[key[1]], key) for key in truth.keys() - exact if key[1] not in flawed]
    assert not wrong
    assert len(flawed) < DEVICES and not missed
