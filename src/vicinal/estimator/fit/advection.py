"""Fits the clusters' covariance, with whatever travels in it, by Newton steps on the likelihood of tiles.

The energies give the powers a prior, and optical flow one to each velocity. A fit goes on from the last
one with a single step, or two in a small network. With none to go on from, it takes four.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import MOVING, RESOLUTION, Drift, Flow
from vicinal.estimator.fit import tiles
from vicinal.estimator.fit.likelihood import FORM, Likelihood
from vicinal.estimator.fit.optical_flow import OpticalFlow
from vicinal.estimator.history import Past
from vicinal.estimator.stepwise import Stepwise


@dataclass(frozen=True)
class Family:
    """A kind of drift, as the prior has it."""

    lengths: tuple[int, ...]
    """The runs of windows in which the optical flow looks for it."""
    ranges: tuple[float, ...]
    """Along its way, in cluster spacings."""
    stretch: float
    """How many times as long it is across its way."""
    share: float
    """Of the power at those ranges."""


EDDIES = Family((8, 16, 32), (0.6, 1.2, 2.4, 4.8, 9.6), 1, 0.3)
FRONTS = Family((2, 4, 8), (1, 2, 4), 6, 0.1)
KEPT, CLEAR = 15, 50
"""The evidence for a drift to be kept whatever the optical flow says, and to count as the wind."""
SETTLED = 48
"""Windows. A shorter history gives less evidence by chance, so it needs less."""
ASTRAY = 0.8
"""An unclear drift starts again if the complex logarithm of its velocity is this far from its guess."""
RANGE_MIN = 0.3
"""In cluster spacings. Anything finer is a cluster's own noise."""
STEPS_AFRESH, FEW_TILES = 4, 4
SPREAD, FORM_SPREAD = 3.5, 1.0
"""The prior's deviations: of a power's logarithm, and of a drift's form."""
FLOOR = 0.005
"""The least power in the prior, as a share of its range's mean."""
LEAST = 1e-6
"""A power goes on from at least this share of its prior."""
DAMPING, FORM_DAMPING = 0.15, 4.0
STEP_MAX, FORM_STEP_MAX = 4.0, 0.3
FORM_PACE = 0.6
"""Full steps in a velocity overshoot, and swing to and fro."""
FITTED_MAX = 0.2
"""The most parameters that are counted for each value in the tiles."""
COMMON = 100
"""What all clusters share is left out of the fit, by giving it this many times the largest square."""


class FlowFitter:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry, self._optical_flow = geometry, OpticalFlow(geometry)
        finest = min(RANGE_MIN * geometry.cluster_spacing, geometry.ranges[-1])
        self._terms = np.r_[0, 1 + np.flatnonzero(geometry.ranges >= finest)]
        self._heights = geometry.cluster_heights.mean(axis=1)

    def fit(self, clusters: Past, matched: Floats, window: int, before: Flow | None) -> Stepwise[Flow]:
        """`matched` are the powers that match the energies, (spatial terms, TIME_TERMS)."""
        terms, (edges, values) = self._terms, tiles.intervals(clusters)
        sample = tiles.sample(self._geometry, values, terms, np.random.default_rng(window % (1 << 32)))
        if not sample:
            return Flow(matched)
        expected = self._expected(matched)
        guessed, drifts = self._drifts(clusters, expected, before.drifts if before else ())
        still = np.maximum(before.still[terms], LEAST * expected) if before else expected
        prior, now = _packed(expected, guessed), _packed(still, drifts)
        forms = _ends(still, drifts)[1:, None] - np.arange(FORM, 0, -1)
        prior[forms[:, -1]] += 2 * np.pi * np.round((now - prior)[forms[:, -1]] / (2 * np.pi))
        of_form = np.isin(np.arange(len(now)), forms)
        stiffness = np.where(of_form, FORM_SPREAD, SPREAD) ** -2
        restraint = stiffness + np.where(of_form, FORM_DAMPING, DAMPING)
        common = COMMON * float(np.nanmax(values**2))
        for left in reversed(range(1 + (len(sample) <= FEW_TILES) if before else STEPS_AFRESH)):
            slope, curvature, evidence = yield from Likelihood(edges, still, drifts, common).of(
                sample, not left
            )
            factor = cho_factor(curvature + np.diag(restraint), check_finite=False)
            step = cho_solve(factor, slope - stiffness * (now - prior), check_finite=False)
            now = now + _tamed(step, of_form)
            still, drifts = _unpacked(now, still, drifts)
        if not np.isfinite(now).all():
            raise np.linalg.LinAlgError("the fit is not finite")
        clear = CLEAR * min(int(edges[-1]) / SETTLED, 1) ** 0.5
        drifts = [
            replace(drift, evidence=each, clarity=each / clear)
            for drift, each in zip(drifts, evidence.tolist(), strict=True)
        ]
        powers = np.zeros_like(matched)
        powers[terms], powers[-1] = still, matched[-1]
        powers[0, 0] = max(powers[0, 0], RESOLUTION**2)
        fitted = len(now) - cho_solve(factor, np.diag(restraint), check_finite=False).trace()
        share = min(fitted / sum(np.count_nonzero(~np.isnan(tile.values)) for tile in sample), FITTED_MAX)
        return Flow(powers, tuple(drifts), float((1 + share) / (1 - share)))

    def _expected(self, matched: Floats) -> Floats:
        expected, fine = matched[self._terms], slice(1, self._terms[1])
        expected[0] += self._heights[fine] @ matched[fine] / self._heights[0]
        expected[:, :-1] += FLOOR * expected[:, :-1].mean(axis=1, keepdims=True)
        return np.asarray(expected)

    def _drifts(
        self, clusters: Past, expected: Floats, before: tuple[Drift, ...]
    ) -> tuple[list[Drift], list[Drift]]:
        """The drifts' priors, and their starting values."""
        guessed, starts = [], []
        for family in EDDIES, FRONTS:
            guess = self._guess(family, expected, self._optical_flow.guess(clusters, family.lengths))
            last = next((drift for drift in before if drift.front == guess.front), None)
            if not guess.velocity:
                if last is None or last.evidence < KEPT:
                    continue
                guess = replace(guess, velocity=last.velocity)
            if last and last.evidence < CLEAR and abs(np.log(last.velocity / guess.velocity)) > ASTRAY:
                last = None
            guessed.append(guess)
            starts.append(last or guess)
        return guessed, starts

    def _guess(self, family: Family, expected: Floats, velocity: complex) -> Drift:
        geometry, terms = self._geometry, self._terms[1:]
        ranges = geometry.cluster_spacing * np.array(family.ranges)
        along, across = (2 * geometry.blur + (ranges * factor) ** 2 for factor in (1, family.stretch))
        changing = np.log(expected[1:, 2:-1].sum(axis=1) * self._heights[terms])
        power = family.share * np.exp(np.interp(np.log(ranges), np.log(geometry.ranges[terms - 1]), changing))
        power = np.outer(power, np.ones(len(MOVING)) / len(MOVING))
        return Drift(velocity, along, across, power, family is FRONTS)


def _ends(still: Floats, drifts: list[Drift]) -> Ints:
    """Where the parameters of `still`, and then of each drift, end."""
    return np.cumsum([still.size] + [drift.power.size + FORM for drift in drifts])


def _packed(still: Floats, drifts: list[Drift]) -> Floats:
    parts = [
        np.r_[np.log([*d.power.flat, d.across[0], abs(d.velocity)]), np.angle(d.velocity)] for d in drifts
    ]
    return np.concatenate([np.log(still).ravel(), *parts])


def _unpacked(packed: Floats, still: Floats, drifts: list[Drift]) -> tuple[Floats, list[Drift]]:
    """Turns a vector of parameters back into the shapes of `still` and `drifts`."""
    first, *parts = np.split(packed, _ends(still, drifts)[:-1])
    return np.exp(first).reshape(still.shape), [
        replace(
            drift,
            velocity=complex(np.exp(complex(*part[-2:]))),
            across=drift.across * np.exp(part[-FORM]) / drift.across[0],
            power=np.exp(part[:-FORM]).reshape(drift.power.shape),
        )
        for drift, part in zip(drifts, parts, strict=True)
    ]


def _tamed(step: Floats, of_form: Bools) -> Floats:
    """Limits a step. The covariance is linear in a power, so a step up multiplies that by 1 + step."""
    of_power = np.where(step > 0, np.log1p(np.abs(step)), step).clip(-STEP_MAX, STEP_MAX)
    return np.where(of_form, (FORM_PACE * step).clip(-FORM_STEP_MAX, FORM_STEP_MAX), of_power)
