"""A town of one kind, whose calm readings a story then changes and hides."""

from collections.abc import Iterator
from dataclasses import replace
from functools import cached_property

import numpy as np
from scipy.signal import lfilter

from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City
from vicinal.core.sensors.places import Places
from vicinal.core.sensors.traits import mean_periods_s
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage
from vicinal.recording.source import Frame, window_range

MIDNIGHT_S, BLOCK_M, METRES_PER_DEGREE = 1_780_272_000, 290, 111_195
CALM = {
    # The level, the daily swing, and the deviations of the weather, a sensor's bias and its noise.
    "temperature": (20, 5, 0.25, 0.3, 0.05),
    "humidity": (55, -10, 1.2, 1.5, 0.3),
    "pm25": (16, 3, 1.0, 1.0, 0.3),
    "pm10": (30, 5, 2.0, 2.0, 0.8),
    "no2": (30, 6, 2.0, 3.0, 1.0),
    "ozone": (65, 15, 2.5, 3.0, 1.0),
    "noise": (55, 4, 1.0, 2.0, 1.0),
}


class Town:
    """A source. Gateways stand in a square, and four of them make a district."""

    start_s, phases = MIDNIGHT_S, ()

    def __init__(
        self, rng: np.random.Generator, kind: str, side: int, each: int, timing: Timing, windows: int
    ) -> None:
        self.rng, self.spec, self.timing = rng, DEFAULT_KINDS.named(kind), timing
        self.gateway = np.arange(side**2).repeat(each)
        blocks = np.column_stack(np.divmod(self.gateway, side))
        self.xy_m, self.district = (blocks + rng.random(blocks.shape)) * BLOCK_M, blocks // 2 @ (side, 1)
        self.time_s = np.arange(windows * timing.readings) * timing.period_s
        self.length_s = windows * timing.window_s
        self.end_s = self.start_s + self.length_s
        level, swing, weather, bias, noise = CALM[kind]
        self.truth = level - swing * np.cos(2 * np.pi * (self.time_s / 86_400 - 1 / 8))
        """(spots, readings)"""
        self.truth = self.truth + weather * self.waves(rng.uniform(500, 2000), max(600, 6 * timing.window_s))
        self.truth += rng.normal(0, bias, (len(blocks), 1)) + rng.normal(0, noise, self.truth.shape)
        self.dropped, self.outages = np.zeros(self.truth.shape, bool), []
        self.traits, self.has_sensor = np.zeros(len(blocks), np.uint32), np.ones(len(blocks), bool)
        self.judged_from_s, self.by_the_hour = 0, False

    def waves(self, length_m: float, memory_s: float) -> np.ndarray:
        """(spots, readings), of unit variance."""
        phase, kept = (
            self.xy_m @ self.rng.normal(size=(2, 40)) / length_m,
            np.exp(-self.timing.period_s / memory_s),
        )
        shocks = self.rng.normal(size=(80, len(self.time_s)))
        shocks[:, 1:] *= np.sqrt(1 - kept**2)
        return np.c_[np.cos(phase), np.sin(phase)] @ lfilter([1], [1, -kept], shocks) / np.sqrt(40)

    def patch(self, gateways: int) -> np.ndarray:
        """Marks the sensors of so many adjacent gateways, anywhere."""
        masts = self.xy_m.reshape(self.gateway[-1] + 1, -1, 2).mean(axis=1)
        return np.isin(self.gateway, np.hypot(*(masts - self.rng.choice(self.xy_m)).T).argsort()[:gateways])

    def scattered(self, sensors: int) -> np.ndarray:
        return self.rng.permutation(len(self.gateway)) < sensors

    def silence(self, sensors: np.ndarray, from_s: float, until_s: float = np.inf) -> None:
        """A gateway is down if all its sensors are among them."""
        self.dropped |= sensors[:, None] & (from_s <= self.time_s) & (self.time_s < until_s)
        span_s = self.start_s + int(from_s), self.start_s + int(min(until_s, self.length_s))
        down = np.setdiff1d(self.gateway, self.gateway[~sensors])
        self.outages += [Outage("gateway", f"g{each:03}", *span_s, False) for each in down]

    @cached_property
    def city(self) -> City:
        names = [f"s{each:04}" for each in range(len(self.gateway))], [f"g{each:03}" for each in self.gateway]
        kind, positions = np.full(len(self.gateway), self.spec.code), self.xy_m.T / METRES_PER_DEGREE
        city = City.from_columns(*names, [f"d{each}" for each in self.district], kind, *positions[::-1])
        return replace(city, traits=self.traits).take(np.flatnonzero(self.has_sensor))

    @cached_property
    def places(self) -> Places:
        spots = np.flatnonzero(~self.has_sensor)
        lon, lat = (self.xy_m[spots].T / METRES_PER_DEGREE).tolist()
        columns = (
            [f"p{each}" for each in spots],
            lat,
            lon,
            [0] * len(spots),
            [f"d{d}" for d in self.district[spots]],
        )
        return Places(*map(tuple, columns))

    def windows(self, timing: Timing) -> Iterator[Frame]:
        sent, lengths = self.truth.astype(np.float32), mean_periods_s(self.traits) // timing.period_s
        for sensor in np.flatnonzero(lengths):
            periods = sent[sensor].reshape(-1, lengths[sensor])
            periods[:, -1], periods[:, :-1] = periods.mean(axis=1), np.nan
        windows = window_range(self, timing)
        parts = (np.split(each[self.has_sensor], len(windows), axis=1) for each in (sent, self.dropped))
        for window, truth, dropped in zip(windows, *parts, strict=True):
            yield Frame(window, truth.copy(), dropped.copy())
