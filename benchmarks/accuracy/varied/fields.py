"""Gaussian space-time fields, as sums of waves whose amplitudes wander."""

from dataclasses import dataclass

import numpy as np
from numpy.random import Generator

from benchmarks.accuracy.varied.draws import complex_normal, log_uniform

WAVES = 400
"""For each term. Distant places keep a chance correlation of about 1 / sqrt(2 * WAVES)."""


@dataclass(frozen=True)
class Wind:
    velocity: complex = 0
    veer_per_s: float = 0

    def at(self, time_s: float | np.ndarray) -> np.ndarray:
        return self.velocity * np.exp(1j * self.veer_per_s * time_s)


@dataclass(frozen=True)
class Term:
    """Matérn of this `shape` in space. Finer waves change sooner by the power `turbulence`."""

    sd: float
    range_m: float
    time_s: float
    shape: float = 1.5
    smooth_in_time: bool = False
    turbulence: float = 0
    stretch: complex = 1
    """Patterns are longer by its size, along its direction."""


def draw_wind(rng: Generator, bearing: complex, calm_chance: float = 1 / 3, least: float = 0.5) -> Wind:
    speed = 0 if rng.random() < calm_chance else log_uniform(rng, least, 8)
    return Wind(complex(speed * bearing), rng.choice([0, 1]) * rng.normal(0, np.radians(2) / 60))


def draw_terms(rng: Generator, sd: float, longest_m: float) -> tuple[Term, ...]:
    """One to three terms, of `sd` together. Wider ones tend to be stronger and slower."""
    count = rng.choice([1, 2, 3], p=[0.2, 0.4, 0.4])
    range_m = 150 * (longest_m / 150) ** ((np.arange(count) + rng.random(count)) / count)
    time_s = log_uniform(rng, 100, 2500) * (range_m / 1000) ** 0.6 * rng.lognormal(0, 0.5, count)
    weight = range_m**0.3 * rng.lognormal(0, 0.4, count)
    manner = (
        float(rng.choice([0.5, 1.5, 2.5, 20], p=[0.3, 0.35, 0.15, 0.2])),
        bool(rng.random() < 0.4),
        float(rng.choice([0, 0, 2 / 3, 1])),
        complex(rng.choice([1, 1, 1.5, 2.5]) * np.exp(1j * rng.uniform(0, np.pi))),
    )
    sizes = np.c_[sd * weight / np.linalg.norm(weight), range_m, np.clip(time_s, 30, 4 * 3600)]
    return tuple(Term(*size, *manner) for size in sizes.tolist())


class Field:
    """The sum of `terms` at `places`, carried by `wind`. Each call of `advance` goes on from the last."""

    def __init__(self, terms: tuple[Term, ...], wind: Wind, places: np.ndarray, rng: Generator) -> None:
        self._wind, self._rng, self._time_s, self._drift = wind, rng, 0, 0j
        waves, rates = zip(*(_waves(term, rng) for term in terms), strict=True)
        self._waves, self._keep = np.concatenate(waves), np.exp(-np.concatenate(rates))
        self._kick = np.sqrt(1 - self._keep**2)
        self._size = np.repeat([term.sd for term in terms], WAVES) / np.sqrt(WAVES)
        self._smooth = np.repeat([term.smooth_in_time for term in terms], WAVES)
        self._rough = complex_normal(rng, len(self._waves))
        self._eased = (self._rough + complex_normal(rng, len(self._waves))) / 2
        phase = np.float32(np.c_[self._waves.real, self._waves.imag]) @ np.float32([places.real, places.imag])
        self._basis = np.vstack([np.cos(phase), np.sin(phase)])

    def advance(self, seconds: int) -> np.ndarray:
        """(seconds, places)"""
        amplitudes = np.empty((seconds, len(self._waves)), np.complex64)
        for row in amplitudes:
            self._time_s += 1
            self._drift += self._wind.at(self._time_s)
            self._rough = self._keep * self._rough + self._kick * complex_normal(self._rng, len(row))
            self._eased += (1 - self._keep) * (self._rough - self._eased)
            shift = np.exp(1j * (self._waves.conj() * self._drift).real)
            row[:] = np.where(self._smooth, np.sqrt(2) * self._eased, self._rough) * self._size * shift
        return np.hstack([amplitudes.real, amplitudes.imag]) @ self._basis


def _waves(term: Term, rng: Generator) -> tuple[np.ndarray, np.ndarray]:
    """Wave vectors from the Matérn spectrum, which is Student's t, and the rate at which each forgets."""
    unit = complex_normal(rng, WAVES) / np.sqrt(rng.gamma(term.shape, 1 / term.shape, WAVES))
    rate = (0.5 + np.abs(unit) ** 2 / 4) ** (term.turbulence / 2) * (1 + term.smooth_in_time) / term.time_s
    length = abs(term.stretch)
    waves = (unit.real / np.sqrt(length) + 1j * unit.imag * np.sqrt(length)) * term.stretch / length
    return waves / term.range_m, np.minimum(rate, 0.5)
