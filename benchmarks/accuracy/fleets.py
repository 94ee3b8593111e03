"""Coverage and width in fleets whose silent devices are unlike the live ones.

python -m benchmarks.accuracy.fleets [STORY ...] [--seeds 3] [--seed 0]

Each story yields its fleet, a block, and the devices' true averages.
"""

import argparse
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

from benchmarks.accuracy.fleet import Fleet
from vicinal.core.arrays import Floats
from vicinal.core.timing import Timing
from vicinal.results.block import Block
from vicinal.results.table import district_values, sensor_values

Story = Iterator[tuple[Fleet, Block, Floats]]
BEFORE, WINDOWS = 24, 40
"""The outage begins after the first, and the run ends after the second."""
CONFIDENCES = 0.5, 0.8, 0.95, 0.99


def carrier_fails(
    seed: int,
    gain: float = 1.0,
    noise: float = 0.03,
    levels: tuple[float, float] = (30, 30),
    kind: str = "pm25",
    every: int = 1,
    count: int = 300,
    side_m: float = 3000,
) -> Story:
    """A scattered third, of a maker with its own gain and noise, falls silent. Then the level moves."""
    fleet = Fleet(count, side_m, kind=kind, seed=seed)
    theirs, turn = fleet.share(1 / 3), np.arange(count) % every
    for window in range(-BEFORE * (every - 1), WINDOWS):
        level = np.interp(window, (BEFORE + 2, BEFORE + 8), levels) * np.where(theirs, gain, 1)
        air = fleet.air(level, np.where(theirs, noise, noise / 5 if gain == 1 else 0.03))
        silent = theirs & (window >= BEFORE) | (window % every != turn)
        block = fleet.publish(np.where(silent, np.nan, air))
        if window >= BEFORE:
            yield fleet, block, air


def messages_lost(seed: int, level: float, timing: Timing = Timing(10, 5), lost: float = 0.1) -> Story:  # noqa: B008
    """Readings differ by 15%, and a share of the messages is lost at random."""
    fleet = Fleet(timing=timing, seed=seed)
    for _ in range(12):
        air = np.column_stack([fleet.air(level, 0.15) for _ in range(timing.readings)])
        sent = np.where(fleet.random.random(air.shape) < lost, np.nan, air)
        yield fleet, fleet.publish(sent), air.mean(axis=1)


def source(away_m: Floats, width_m: float = 160) -> Floats:
    """One of the stated strength."""
    return 300 * np.exp(-0.5 * (away_m / width_m) ** 2)


def late_around_a_fire(seed: int) -> Story:
    """A district falls silent, and then sends what it has stored, but for the devices in its fire."""
    fleet = Fleet(600, 2400, seed=seed)
    away_m, ours = fleet.away_m((600, 600)), (fleet.xy_m < 1200).all(axis=1)
    for window in range(20):
        air = fleet.air(10) + source(away_m) * (window > 12)
        block = fleet.publish(np.where(ours & (window >= 12), np.nan, air))
        if window > 12:
            yield fleet, fleet.revise(block, np.where(away_m < 300, np.nan, air)), air


def blocked_survivor(seed: int) -> Story:
    """The one live device in the middle of an outage has a blocked inlet, and a fire starts there."""
    fleet = Fleet(600, 2400, seed=seed)
    away_m = fleet.away_m(fleet.xy_m[fleet.away_m((600, 600)).argmin()])
    for window in range(22):
        air = np.where(away_m > 0, fleet.air(10) + source(away_m) * (window > 14), fleet.air(4))
        block = fleet.publish(np.where((away_m > 0) & (away_m < 550) & (window >= 14), np.nan, air))
        if window > 14:
            yield fleet, block, air


STORIES: dict[str, Callable[[int], Story]] = {
    "alike": partial(carrier_fails, gain=1.001, levels=(8, 100)),
    "low-gain": partial(carrier_fails, gain=0.7, levels=(8, 100)),
    "high-gain": partial(carrier_fails, gain=1.7, levels=(8, 100)),
    "falling-smoke": partial(carrier_fails, gain=0.7, levels=(100, 8)),
    "sparse-gain": partial(carrier_fails, gain=0.7, levels=(8, 100), count=60, side_m=1200),
    "noisy": partial(carrier_fails, noise=0.15),
    "noisy-in-smoke": partial(carrier_fails, noise=0.15, levels=(8, 100)),
    "noisy-slow": partial(carrier_fails, noise=0.15, every=3),
    "noisy-thermometers": partial(carrier_fails, noise=0.025, levels=(20, 20), kind="temperature"),
    "noisy-microphones": partial(carrier_fails, noise=0.05, levels=(55, 55), kind="noise"),
    "lost-in-clean-air": partial(messages_lost, level=25),
    "lost-in-smoke": partial(messages_lost, level=250),
    "most-lost": partial(messages_lost, level=250, timing=Timing(60, 10), lost=0.6),
    "late-around-a-fire": late_around_a_fire,
    "blocked-survivor": blocked_survivor,
}


def scores(story: Story) -> tuple[Floats, Floats]:
    """The coverage of sensors and of districts at each of `CONFIDENCES`, and their mean widths at 0.95."""
    held, widths = [], []
    for fleet, block, truth in story:
        held.append([fleet.held(block, truth, each) for each in CONFIDENCES])
        both = (
            sensor_values(fleet.layout, block.sensors, 0.95),
            district_values(fleet.layout, block.summary.districts, 0.95),
        )
        widths.append([(each.hi - each.lo)[each.hi > each.lo] for each in both])
    coverage = [
        [np.concatenate([each[at][scope] for each in held]).mean() for at in range(len(CONFIDENCES))]
        for scope in range(2)
    ]
    return np.array(coverage), np.array([np.concatenate(each).mean() for each in zip(*widths, strict=True)])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("stories", nargs="*", default=list(STORIES))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    given = parser.parse_args()
    print(f"The worst run's coverage at {CONFIDENCES}, and the mean width: sensors | districts")
    for name in given.stories:
        runs = [scores(STORIES[name](seed)) for seed in range(given.seed, given.seed + given.seeds)]
        worst, width = np.min([each[0] for each in runs], axis=0), np.mean([each[1] for each in runs], axis=0)
        cells = (" ".join(f"{share:4.0%}" for share in worst[at]) + f" {width[at]:7.2f}" for at in range(2))
        print(f"{name:20}", " | ".join(cells), flush=True)
