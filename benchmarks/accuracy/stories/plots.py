"""The stories. Each draws its kind, sizes, strength and times."""

import numpy as np
from numpy.random import Generator

from benchmarks.accuracy.stories.town import CALM, Town
from vicinal.core.bounds.events import strength
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import DAY_S, HOUR_S, Timing

QUICK = Timing(10, 10)


def station(rng: Generator) -> Town:
    """Members that send only means read unlike the sensors around, by a changing amount."""
    window_s = _one_of(rng, 10, 60)
    town = _town(rng, (3, 4, 5), (4, 8, 12), Timing(window_s, window_s), 180)
    stations, period_s = town.scattered(rng.integers(1, 4)), window_s * _one_of(rng, 2, 5, 10)
    town.traits[stations] = Traits(period_s, ReadingType.MEAN_END).packed()
    offset = max(rng.uniform(-0.3, 1) * town.spec.margin, -town.truth.mean() / 2)
    town.truth[stations] += offset * np.exp(0.15 * town.waves(100, 5 * period_s)[stations])
    town.truth = town.truth.clip(town.spec.low, town.spec.high)
    town.silence(town.patch(_one_of(rng, 0, 0, 2)) & ~stations, town.length_s / 2)
    town.judged_from_s = period_s if abs(offset) > town.spec.margin / 3 else 0
    return town


def village(rng: Generator) -> Town:
    """A far gateway is down for up to a quarter of an hour, with a source among its sensors."""
    town = _town(rng, (3, 4), (2, 4, 12), Timing(60, 60), 120)
    far, from_s, length_s = town.gateway == 0, HOUR_S + 60 * rng.integers(40), 60 * rng.integers(7, 15)
    town.xy_m[far] = town.xy_m[far] / 3 - rng.uniform(3000, 9000)
    burning = (np.minimum(town.time_s - from_s, from_s + length_s - town.time_s) / 120).clip(0, 1)
    town.truth[far] += rng.uniform(0.3, 1) * strength(town.spec) * burning
    town.silence(far, from_s, from_s + length_s)
    town.by_the_hour = True
    return town


def habit(rng: Generator) -> Town:
    """Some sensors part from the town for hours on most days. On the last, they are silent for that time."""
    window_s, days = _one_of(rng, 900, 1800, 3600), _one_of(rng, 3, 4, 6, 10)
    window_s = max(window_s, 1800 * (days > 4))
    town = _town(rng, (3, 4, 5), (3, 6, 12), Timing(window_s, window_s), days * DAY_S // window_s)
    own = town.patch(_one_of(rng, 1, 1, 2, 4)) if rng.random() < 0.8 else town.scattered(rng.integers(1, 4))
    width_s, peaks_s = rng.uniform(1, 4) * HOUR_S, (np.arange(days - 1) + rng.uniform(0.5, 1.5)) * DAY_S
    sizes = rng.uniform(0.8, 1, days - 1) * np.r_[1, rng.random(days - 3) < 0.7, 1]
    most = max(_one_of(rng, -1, 1) * rng.uniform(0.1, 0.5) * town.spec.margin, -town.truth.mean() / 2)
    town.truth[own] += most * sizes @ np.exp(-0.5 * ((town.time_s - peaks_s[:, None]) / width_s) ** 2)
    from_s = peaks_s[-1] - rng.uniform(0, 2.5) * width_s
    town.silence(own, from_s, from_s + rng.uniform(2, 4) * width_s)
    return town


def interference(rng: Generator) -> Town:
    """A gateway's sensors move together, and most or all of them lose the same readings."""
    timing = Timing(*[(10, 1), (60, 10), (300, 10), (600, 60), (60, 1)][rng.integers(5)])
    town = _town(rng, (3, 4), (3, 6, 12, 24), timing, 100)
    town.truth += (
        rng.uniform(1, 12) * CALM[town.spec.name][2] * town.waves(800, rng.uniform(5, 30) * timing.period_s)
    )
    town.truth = (town.truth - min(town.truth.min(), 0)).clip(town.spec.low, town.spec.high)
    shared = (rng.random(town.truth.shape) < rng.uniform(0.01, 0.15))[town.gateway]
    town.dropped = shared & (rng.random(shared.shape) < _one_of(rng, 1, 1, 0.9))
    town.dropped |= rng.random(shared.shape) < _one_of(rng, 0, 0, 0.02)
    return town


def hotspots(rng: Generator) -> Town:
    """Some spots read far more than their street. Half of all spots are places."""
    town = _town(rng, (3, 4, 6), (12, 30), QUICK, 60)
    hot = rng.random(len(town.gateway)) < rng.uniform(0.03, 0.2)
    town.truth[hot] += rng.uniform(0.15, 0.6) * town.spec.margin * rng.lognormal(0, 0.3, (hot.sum(), 1))
    town.truth, town.has_sensor = town.truth.clip(town.spec.low, town.spec.high), rng.random(len(hot)) < 0.5
    return town


def stranger(rng: Generator) -> Town:
    """A few sensors, or a gateway, are never heard. They read unlike the rest, as far as sound ones may."""
    town = _town(rng, (3, 4, 5), (4, 8, 12), QUICK, 50)
    unheard = town.scattered(rng.integers(1, 6)) if rng.random() < 0.7 else town.patch(1)
    town.truth[unheard] += max(rng.uniform(-1, 1) * town.spec.margin / 3, -town.truth.mean() / 2)
    town.silence(unheard, 0)
    return town


def narrow(rng: Generator) -> Town:
    """A source that is narrower than the stated one, and no stronger, in a small outage."""
    town = _town(rng, (4, 5, 6), (4, 8, 16, 30), QUICK, 90)
    dark = (
        town.patch(_one_of(rng, 1, 1, 2, 3, 6)) if rng.random() < 0.8 else town.scattered(rng.integers(1, 4))
    )
    width_m, from_s = rng.uniform(10, town.spec.source_width_m), rng.uniform(300, 450)
    at_m = rng.choice(town.xy_m[dark]) + rng.normal(0, width_m / 3, 2)
    grown = ((town.time_s - from_s - rng.uniform(10, 100)) / rng.uniform(120, 300)).clip(0, 1)
    shape = np.exp(-0.5 * ((town.xy_m - at_m) ** 2).sum(axis=1) / width_m**2)
    town.truth += min(rng.uniform(0.3, 1.3), 1) * strength(town.spec) * np.outer(shape, grown)
    town.silence(dark, from_s)
    return town


def blaze(rng: Generator) -> Town:
    """A plume of 2 to 8 times the stated strength starts in a hole, and is judged once the rim shows that."""
    town = _town(rng, (7, 9, 12), (8, 14), QUICK, 90, kinds=("pm25", "pm25", "pm10", "no2", "temperature"))
    dark, stated = town.patch(int(rng.uniform(0.1, 0.4) * town.gateway[-1])), strength(town.spec)
    town.silence(dark, 300)
    while True:
        way = (town.xy_m - rng.choice(town.xy_m[dark])) @ (1, 1j) * np.exp(2j * np.pi * rng.random())
        along_m, first_m = way.real.clip(0), rng.uniform(0.5, 1) * town.spec.source_width_m
        width_m = first_m + rng.uniform(0.1, 0.4) * along_m
        shape = np.exp(-0.5 * np.abs(way - along_m) ** 2 / width_m**2) * first_m / width_m
        grown = ((town.time_s - 350 - along_m[:, None] / rng.uniform(1.5, 5)) / 120).clip(0, 1)
        smoke = min(rng.uniform(2, 8) * stated, (town.spec.high - town.truth.max())) * shape[:, None] * grown
        if (shown := smoke[~dark].max(axis=0) > stated)[-18]:
            town.truth, town.judged_from_s = town.truth + smoke, town.time_s[shown.argmax()]
            return town


def stay(rng: Generator, small: bool = False) -> Town:
    """The town steps up or down within two minutes, and the sensors of an outage do not."""
    town = _town(rng, (4, 5, 7), (2, 6, 12), QUICK, _one_of(rng, 80, 120, 180))
    dark, from_s = town.patch(_one_of(rng, 1, 2, 4, 6)), rng.uniform(300, 450)
    sizes = (
        CALM[town.spec.name][2] * np.array([0.7, 4]) if small else strength(town.spec) * np.array([0.05, 1])
    )
    step = max(_one_of(rng, -1, 1) * rng.uniform(*sizes), -town.truth.mean() / 2)
    made = ((town.time_s - from_s - rng.uniform(10, 100)) / rng.uniform(1, 120)).clip(0, 1)
    town.truth[~dark] += step * made
    town.silence(dark, from_s)
    return town


def nudge(rng: Generator) -> Town:
    """The same, with a step of about the size of the weather, which can hide it."""
    return stay(rng, small=True)


def _one_of(rng: Generator, *choices):
    return choices[rng.integers(len(choices))]


def _town(rng: Generator, sides: tuple, each: tuple, timing: Timing, windows: int, kinds=tuple(CALM)) -> Town:
    return Town(rng, *(_one_of(rng, *choices) for choices in (kinds, sides, each)), timing, windows)


STORIES = {
    each.__name__: each
    for each in (station, village, habit, interference, hotspots, stranger, narrow, blaze, stay, nudge)
}
