"""Fits the clusters' covariance, with whatever travels in it, by Newton steps on the likelihood of tiles.

The energies give the powers a prior, and the vane gives one to each velocity. A fit goes on from the last
one with a single step, or two in a small network. With none to go on from, it takes several.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator import tiles
from vicinal.estimator.geometry import Geometry
from vicinal.estimator.history import Past
from vicinal.estimator.kernel import MOVING, RESOLUTION, Drift, Flow
from vicinal.estimator.likelihood import Likelihood
from vicinal.estimator.wind import Vane


@dataclass(frozen=True)
class Family:
    """A kind of drift."""

    lengths: tuple[int, ...]
    """The runs of windows in which the vane looks for it."""
    ranges: tuple[float, ...]
    """Along its way, in cluster spacings."""
    stretch: float
    share: float
    """Of the power at those ranges, in the prior."""


EDDIES = Family((8, 16, 32), (0.6, 1.2, 2.4, 4.8, 9.6), 1, 0.3)
FRONTS = Family((2, 4, 8), (1, 2, 4), 6, 0.1)
KEPT, CLEAR = 10, 60
"""The certainty for a drift to be kept whatever the vane says, and to be given out as the wind."""
RANGE_MIN = 0.3
"""In cluster spacings. Anything finer is a cluster's own noise."""
STEPS_AFRESH = 4
FEW_TILES = 4
SPREAD, FLOOR = 3.5, 0.05
"""The prior: the deviation of a power's logarithm, and the least power, as a share of its range's mean."""
DAMPING, VELOCITY_DAMPING = 0.15, 4.0
STEP_MAX, TURN_MAX = 4.0, 0.5
ASTRAY = 0.8
"""A velocity whose complex logarithm is this far from the vane's starts again from the vane's."""
LEAST = 1e-6
"""A power goes on from at least this share of its prior."""
COMMON = 100
"""What all clusters share is left out of the fit, by giving it this many times the largest square."""


class FlowFitter:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry, self._vane = geometry, Vane(geometry)
        finest = min(RANGE_MIN * geometry.cluster_spacing, geometry.ranges[-1])
        self._terms = np.r_[0, 1 + np.flatnonzero(geometry.ranges >= finest)]
        self._heights = geometry.self_correlation(geometry.clusters).mean(axis=1)

    def fit(self, clusters: Past, energies: Floats, window: int, before: Flow | None) -> Flow:
        """`energies` are the powers that match them, (spatial terms, TIME_TERMS)."""
        terms, (edges, values) = self._terms, tiles.intervals(clusters)
        sample = tiles.sample(self._geometry, values, terms, np.random.default_rng(window % (1 << 32)))
        if not sample:
            return Flow(energies)
        expected = self._expected(energies)
        guessed, drifts = self._drifts(clusters, expected, before)
        still = np.maximum(before.still[terms], LEAST * expected) if before else expected
        prior, now = _packed(expected, guessed), _packed(still, drifts)
        bearings = expected.size - 1 + np.cumsum([drift.power.size + 2 for drift in drifts], dtype=int)
        moves = np.isin(np.arange(len(now)), [bearings - 1, bearings])
        stiffness, damping = np.where(moves, 1, SPREAD**-2), np.where(moves, VELOCITY_DAMPING, DAMPING)
        common = COMMON * float(np.nanmax(values**2, initial=0))
        for _ in range(1 + (len(sample) <= FEW_TILES) if before else STEPS_AFRESH):
            slope, curvature = Likelihood(edges, still, drifts, common).of(sample)
            factor = cho_factor(curvature + np.diag(stiffness + damping), check_finite=False)
            step = cho_solve(factor, slope - stiffness * _apart(now, prior, bearings), check_finite=False)
            now = now + _tamed(step, moves)
            still, drifts = _unpacked(now, still, drifts)
        doubt = cho_solve(factor, np.eye(len(now))[:, moves], check_finite=False)[moves].diagonal()
        certainties = (1 / doubt - (stiffness + damping)[moves]).reshape(-1, 2).min(axis=1).tolist()
        drifts = [
            replace(drift, certainty=certainty) for drift, certainty in zip(drifts, certainties, strict=True)
        ]
        powers = np.zeros_like(energies)
        powers[terms], powers[-1] = still, energies[-1]
        powers[0, 0] = max(powers[0, 0], RESOLUTION**2)
        wind = next((drift.velocity for drift in drifts if drift.certainty > CLEAR), 0j)
        return Flow(powers, tuple(drifts), wind)

    def _expected(self, energies: Floats) -> Floats:
        expected, fine = energies[self._terms], slice(1, self._terms[1])
        expected[0] += self._heights[fine] @ energies[fine] / self._heights[0]
        expected[:, :-1] += FLOOR * expected[:, :-1].mean(axis=1, keepdims=True)
        return np.asarray(expected)

    def _drifts(
        self, clusters: Past, expected: Floats, before: Flow | None
    ) -> tuple[list[Drift], list[Drift]]:
        """Their priors, and where each starts."""
        geometry, terms, guessed, starts = self._geometry, self._terms[1:], [], []
        lively = np.log(expected[1:, 2:-1].sum(axis=1) * self._heights[terms])
        for family in EDDIES, FRONTS:
            ranges = geometry.cluster_spacing * np.array(family.ranges)
            along, across = (2 * geometry.blur + (ranges * factor) ** 2 for factor in (1, family.stretch))
            power = family.share * np.exp(
                np.interp(np.log(ranges), np.log(geometry.ranges[terms - 1]), lively)
            )
            last = next(
                (d for d in (before.drifts if before else ()) if np.array_equal(d.across, across)), None
            )
            velocity = self._vane.guess(clusters, family.lengths)
            if not velocity:
                if last is None or last.certainty < KEPT:
                    continue
                velocity = last.velocity
            guess = Drift(velocity, along, across, np.outer(power, np.ones(len(MOVING)) / len(MOVING)))
            if last and abs(np.log(last.velocity / velocity)) > ASTRAY and last.certainty < CLEAR:
                last = None
            guessed.append(guess)
            starts.append(last or guess)
        return guessed, starts


def _packed(still: Floats, drifts: list[Drift]) -> Floats:
    parts = [np.r_[np.log(d.power).ravel(), np.log(abs(d.velocity)), np.angle(d.velocity)] for d in drifts]
    return np.concatenate([np.log(still).ravel(), *parts])


def _unpacked(packed: Floats, still: Floats, drifts: list[Drift]) -> tuple[Floats, list[Drift]]:
    """In the shapes of `still` and `drifts`."""
    first, *parts = np.split(packed, np.cumsum([still.size] + [d.power.size + 2 for d in drifts])[:-1])
    return np.exp(first).reshape(still.shape), [
        replace(
            d, velocity=complex(np.exp(complex(*part[-2:]))), power=np.exp(part[:-2]).reshape(d.power.shape)
        )
        for d, part in zip(drifts, parts, strict=True)
    ]


def _apart(now: Floats, prior: Floats, bearings: Ints) -> Floats:
    apart = now - prior
    apart[bearings] = np.angle(np.exp(1j * apart[bearings]))
    return apart


def _tamed(step: Floats, moves: Bools) -> Floats:
    """The covariance is linear in a power, so a step up multiplies it by 1 + step, not by exp(step)."""
    of_power = np.where(step > 0, np.log1p(np.abs(step)), step).clip(-STEP_MAX, STEP_MAX)
    return np.where(moves, step.clip(-TURN_MAX, TURN_MAX), of_power)
