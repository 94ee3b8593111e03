"""A purely Gaussian city, whose mean and covariance are known, so that an oracle can be built.

Each term is white noise on a lattice, blurred by a Gaussian kernel. That gives the covariance
`variance · exp(-d²/2ℓ²) · exp(-Δt²/2τ²)`, to within 0.1% of the variance. A length ℓ of 0 is a sensor's
own fluctuation, a time τ of 0 is white in time, and an infinite τ never changes.
"""

import math
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import Kind
from vicinal.synth.noise import key_of, mix, normal
from vicinal.synth.world import Spots, World

_TAPS = 8
_BLUR = 0.95  # the kernel's deviation, in lattice steps


class Term(NamedTuple):
    deviation: float
    length_m: float
    time_s: float


MEAN = (20.0, 60.0, 60.0)
SCALE = (1.0, 6.0, 4.0)  # multiplies every deviation, by kind
TERMS = (
    Term(0.5, 4000, 2400),
    Term(0.35, 1300, 700),
    Term(0.25, 450, 200),
    Term(0.15, 150, 60),
    Term(0.4, 0, math.inf),
    Term(0.05, 0, 300),
    Term(0.05, 0, 12),
    Term(0.1, 0, 0),
)


class GaussianWorld(World):
    """A world in which each kind is an independent Gaussian field."""

    def mean(self, kind: int) -> float:
        return MEAN[kind]

    def covariance(self, kind: int, distance_m: Floats, lag_s: Floats, seconds: int = 1) -> Floats:
        """Between two averages of `seconds` readings, whose starts are `lag_s` apart.

        The arguments broadcast. Take distances from `xy_m`; a distance of exactly 0 means the same sensor.
        """
        offset_s = np.arange(1 - seconds, seconds)
        pairs = (seconds - np.abs(offset_s)) / seconds**2
        lags_s = np.asarray(lag_s)[..., None] + offset_s
        total = sum(
            deviation**2 * _correlation(distance_m, length_m) * (_correlation(lags_s, time_s) @ pairs)
            for deviation, length_m, time_s in TERMS
        )
        return np.asarray(SCALE[kind] ** 2 * total)

    def sense(self, kind: Kind, spots: Spots, time_s: Floats) -> Floats:
        total = sum(term.deviation * self._term(kind, term, spots, time_s) for term in TERMS)
        return np.asarray(np.round(MEAN[kind] + SCALE[kind] * total, 4))

    def _term(self, kind: Kind, term: Term, spots: Spots, time_s: Floats) -> Floats:
        """(sensors, times), with variance 1."""
        key = key_of(self.air.key, kind.label, *term)
        if not term.time_s:
            return normal(mix(mix(spots.keys, key)[:, None], time_s.astype(np.int64))).astype(np.float64)
        moment, time_weight = _taps(time_s, term.time_s)
        knots = np.arange(moment.min(), moment.max() + 1)
        series: Floats
        if term.length_m:
            (east, east_weight), (north, north_weight) = (
                _taps(axis[:, 0], term.length_m) for axis in (spots.where.real, spots.where.imag)
            )
            nodes = mix(mix(key, east)[:, :, None], north[:, None, :]).reshape(len(east), -1)
            weight = (east_weight[:, :, None] * north_weight[:, None, :]).reshape(len(east), 1, -1)
            series = (weight @ normal(mix(nodes[:, :, None], knots)))[:, 0]
        else:
            series = normal(mix(mix(spots.keys, key)[:, None], knots))
        blend = np.zeros((len(knots), len(time_s)))
        blend[moment - knots[0], np.arange(len(time_s))[:, None]] = time_weight
        return np.asarray(series @ blend)


def _correlation(gap: Floats, scale: float) -> Floats:
    gap = np.asarray(gap, np.float64)
    return np.asarray(np.exp(-0.5 * (gap / scale) ** 2) if scale else gap == 0, np.float64)


def _taps(position: Floats, scale: float) -> tuple[Ints, Floats]:
    """(positions, taps): the lattice points near each position, and weights whose squares sum to 1."""
    place = position * (math.sqrt(2) * _BLUR / scale)
    index = np.floor(place).astype(np.int64)[:, None] + np.arange(1 - _TAPS // 2, 1 + _TAPS // 2)
    weight = np.exp(-0.5 * ((index - place[:, None]) / _BLUR) ** 2)
    return index, weight / np.linalg.norm(weight, axis=1, keepdims=True)
