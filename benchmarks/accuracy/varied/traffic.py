"""What happens along a street and not across the block: vehicles, spells of works, sun and shade."""

from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from scipy.signal import fftconvolve, lfilter

from benchmarks.accuracy.varied.draws import log_uniform
from benchmarks.accuracy.varied.layout import Town
from vicinal.core.quantities.kinds import Kind

PASS_S = 40
"""How long before and after it passes a vehicle is heard."""


@dataclass(frozen=True)
class Traffic:
    """For one kind in a whole city. Each street draws its own habits from these."""

    vehicles_per_s: tuple[float, float]
    """On the quietest and the busiest street."""
    vehicle_db: float
    """A usual vehicle as it passes, over the city's level."""
    vehicle_sd_db: float
    surge_sd: float
    """Of the logarithm of a street's flow."""
    surge_s: float
    spell_share: float
    """Of the time, on the usual stretch."""
    spell_s: float
    spell_reach_m: float
    strength: float
    """Noise: a spell in dB. PM2.5: a spell or a busy street, as a share of the air's. Temperature: in °C."""


def draw_traffic(kind: Kind, rng: Generator) -> Traffic:
    strengths = {Kind.NOISE: (4, 18), Kind.PM25: (0.05, 0.8), Kind.TEMPERATURE: (0.05, 0.8)}
    return Traffic(
        vehicles_per_s=(log_uniform(rng, 1 / 400, 1 / 30), log_uniform(rng, 0.1, 1)),
        vehicle_db=rng.uniform(5, 22),
        vehicle_sd_db=rng.uniform(2, 6),
        surge_sd=rng.uniform(0.1, 0.9),
        surge_s=log_uniform(rng, 30, 600),
        spell_share=log_uniform(rng, 0.01, 0.25),
        spell_s=log_uniform(rng, 30, 400),
        spell_reach_m=log_uniform(rng, 40, 600),
        strength=log_uniform(rng, *strengths[kind]),
    )


class Streets:
    """The traffic past some `sensors` of a town, for its first `seconds`."""

    def __init__(self, traffic: Traffic, town: Town, sensors: np.ndarray, seconds: int, rng: Generator):
        self._traffic, self._gateway = traffic, town.city.gateway[sensors]
        self._street, count = town.street[self._gateway], town.street.max() + 1
        along_m = town.along_m[sensors]
        delay_s = np.rint(along_m / rng.uniform(6, 16, count)[self._street]).astype(int)
        self._delays_s = delay_s, delay_s.max() - delay_s
        self._tapes = [_passing(traffic, each, rng) for each in _flows(traffic, count, seconds, delay_s, rng)]
        self._exposure = rng.lognormal(0, rng.uniform(0.1, 0.7), len(sensors))

        stretches = len(town.masts)
        share = (traffic.spell_share * rng.lognormal(-0.5, 1, stretches)).clip(max=0.6)
        self._spells = np.array([_spells(each, traffic.spell_s, seconds, rng) for each in share], np.float32)
        source = town.places[[rng.choice(members) for members in town.city.members]][self._gateway]
        self._nearness = 1 / (1 + np.abs((town.places[sensors] - source) / traffic.spell_reach_m) ** 2)

    def over(self, kind: Kind, air: np.ndarray, level: float, time_s: np.ndarray) -> np.ndarray:
        """(times, sensors): the `air` of a city at `level`, with what its streets add."""
        traffic, spells = self._traffic, self._spells[self._gateway, time_s[:, None]]
        vehicles = self._exposure * sum(
            tape[self._street, time_s[:, None] + delay_s]
            for tape, delay_s in zip(self._tapes, self._delays_s, strict=True)
        )
        if kind == Kind.NOISE:
            works = (10 ** (traffic.strength * spells / 10) - 1) * self._nearness
            added = vehicles * 10 ** (traffic.vehicle_db / 10) + works
            return 10 * np.log10(10 ** (air / 10) + 10 ** (level / 10) * added)
        if kind == Kind.PM25:
            return air + level * traffic.strength * (np.sqrt(vehicles) / 2 + spells * self._nearness)
        return air + traffic.strength * spells * self._exposure


def _flows(traffic: Traffic, streets: int, seconds: int, delay_s: np.ndarray, rng: Generator) -> np.ndarray:
    """(2, streets, times): vehicles a second each way. They surge, and on some streets lights bunch them."""
    (low, high), time_s = traffic.vehicles_per_s, np.arange(seconds + delay_s.max())
    usual = low * (high / low) ** (rng.random((streets, 1)) ** rng.uniform(0.7, 2))
    keep = np.exp(-1 / traffic.surge_s)
    kicks = rng.standard_normal((streets, len(time_s)))
    kicks[:, 1:] *= np.sqrt(1 - keep**2)
    surge = np.exp(traffic.surge_sd * lfilter([1], [1, -keep], kicks) - traffic.surge_sd**2 / 2)
    phase = 2 * np.pi * (time_s / rng.uniform(40, 120, (streets, 1)) + rng.random((2, streets, 1)))
    lights = rng.random((streets, 1)) < rng.uniform(0, 0.6)
    return usual / 2 * surge * (1 + 0.9 * lights * np.sign(np.sin(phase)))


def _passing(traffic: Traffic, flow: np.ndarray, rng: Generator) -> np.ndarray:
    """(streets, times): the energy at a street's start, in units of a usual vehicle's peak."""
    energy = rng.poisson(flow) * 10 ** (rng.normal(0, traffic.vehicle_sd_db, flow.shape) / 10)
    outline = 1 / (1 + (np.arange(-PASS_S, PASS_S + 1) / rng.uniform(0.6, 3, (len(flow), 1))) ** 2)
    return np.float32(fftconvolve(energy, outline, "same", axes=1).clip(0))


def _spells(share: float, spell_s: float, seconds: int, rng: Generator) -> np.ndarray:
    """Zero between spells, and about 1 in each, with edges of a few seconds."""
    turns = int(4 * seconds * share / spell_s) + 8
    ends_s = rng.exponential(np.tile([spell_s * (1 - share) / share, spell_s], turns)).cumsum()
    sizes = np.append(np.c_[np.zeros(turns), rng.uniform(0.5, 1.5, turns)], 0)
    return lfilter([0.2], [1, -0.8], sizes[np.searchsorted(ends_s, np.arange(seconds) + 2 * spell_s)])
