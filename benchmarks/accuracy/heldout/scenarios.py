"""The second city's instruments and outages, as a `Source`."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from scipy.ndimage import gaussian_filter

from benchmarks.accuracy.heldout.air import STEP_S, Air, Fire, Squall
from benchmarks.accuracy.heldout.town import Town, make_town
from benchmarks.accuracy.heldout.traffic import Traffic
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.source import Frame, window_range

SCENARIOS = ("substation", "front", "plume", "scattered", "blackout")
START_S = 1_760_000_400
SPIN_UP_S = 1200


@dataclass(frozen=True, eq=False)
class Simulation:
    town: Town
    seed: int
    start_s: int
    end_s: int
    outages: list[Outage]
    phases: list[Phase]
    squall: Squall | None
    fire: Fire | None

    @property
    def city(self) -> City:
        return self.town.city

    def windows(self, timing: Timing) -> Iterator[Frame]:
        seconds = self._seconds()
        for window in window_range(self, timing):
            truth = np.column_stack(list(itertools.islice(seconds, timing.window_s))[:: timing.period_s])
            yield Frame(window, truth.astype(np.float32), np.zeros(truth.shape, bool))

    def _seconds(self) -> Iterator[np.ndarray]:
        """Every sensor's reading, from `start_s` on. Thermometers lag, and dust counters count particles."""
        rng, lanes, poles = np.random.default_rng([self.seed, 1]), self.town.lanes, len(self.city)
        air, traffic = Air(self.town.xy_m, rng), Traffic(poles, rng)
        bias, gain, lag_s = rng.standard_t(5, poles), rng.lognormal(0, 0.2, poles), rng.uniform(8, 45, poles)
        housing, fumes, gust, sound = (
            air.at_poles(air.heat),
            np.zeros(poles),
            np.zeros(poles),
            np.zeros(poles),
        )
        for second in itertools.count(-SPIN_UP_S):
            if second % STEP_S == 0:
                air.step(second, fumes, self.squall, self.fire)
                heat, smoke, rain, demand = map(air.at_poles, (air.heat, air.smoke, air.rain, air.demand))
                busy = lanes * np.exp(0.35 * demand)
                hum = air.at_poles(gaussian_filter(air.deposit(sound), 4))
            passing, exhaust = traffic.step(second)
            sound = passing * busy * (1 + 1.5 * rain)
            fumes += (exhaust * busy - fumes) / 12
            gust += -gust / 20 + rng.normal(0, 0.32, poles)
            housing += (heat + 0.12 * gust - housing) / lag_s
            if second >= 0:
                dust = rng.poisson(8 * gain * np.maximum(smoke + 1.5 * fumes, 0)) / 8
                level_db = (
                    66 + 10 * np.log10(sound + 0.08 * hum + 0.003 + 0.02 * rain) + rng.normal(0, 0.4, poles)
                )
                readings = (
                    np.round(16 * (housing + 0.3 * bias)) / 16,
                    np.round(dust),
                    np.round(level_db + bias, 1),
                )
                yield np.choose(self.city.kind, readings)


def build(name: str, gateways: int, minutes: int, seed: int) -> Simulation:
    """The dark area is an ellipse. Squalls and fires are timed in seconds from the start."""
    rng, length_s = np.random.default_rng([seed, 0]), 60 * minutes
    town = make_town(gateways, rng)
    city = town.city
    masts = np.array([complex(*town.xy_m[members].mean(axis=0)) for members in city.members])
    offset = (masts - rng.choice(masts)) * np.exp(2j * np.pi * rng.random())
    dark = np.argsort(np.hypot(offset.real, 1.6 * offset.imag))[: round(0.075 * len(masts))]
    shares, squall, fire = (0.5, 0.9), None, None
    centre, heading = masts[dark].mean(), np.exp(2j * np.pi * rng.random())
    if name == "scattered":
        dark = rng.choice(len(masts), len(masts) // 20, replace=False)
    elif name == "blackout":
        dark, shares = np.argsort(offset.real)[: len(masts) // 2], (0.35, 0.95)
    elif name == "front":
        squall = Squall(
            centre, rng.uniform(0.6, 0.75) * length_s, rng.uniform(6, 12) * heading, rng.uniform(3, 8)
        )
    elif name == "plume":
        place = centre + heading * rng.uniform(0, 1.2) * np.abs(masts[dark] - centre).max()
        fire = Fire(place, rng.uniform(0.52, 0.65) * length_s, rng.uniform(2, 8), rng.uniform(0.02, 0.08))
    down_s, up_s = (START_S + 10 * round(share * length_s / 10) for share in shares)
    outages = [Outage("gateway", city.gateway_ids[each], down_s, up_s, rng.random() < 0.25) for each in dark]
    phases = [Phase("outage", down_s, up_s)]
    return Simulation(town, seed, START_S, START_S + length_s, outages, phases, squall, fire)
