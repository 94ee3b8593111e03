"""How one kind's readings at a gateway vary from one to the next, and together.

Only changes are modelled, so a sensor's level and bias never matter. Divided by its `scale`, each sensor
has the same variogram: half the mean squared change over a lag. Slow and quick changes each have their
own correlation between sensors.
"""

from dataclasses import dataclass
from statistics import median
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints

PRIOR_CHANGES = 24
"""The wide prior scale fades out over this many of the gateway's own changes."""
FEW_CHANGES = 6
"""A variance from this many of a sensor's own changes is doubled, to allow for chance."""
PRIOR_FADE = 0.25
"""What is left of the prior's variance, for one sensor, after each of its changes."""
LIVELY_SCALES, LIVELY_CAUTION = 4.0, 1.25
"""A sensor with this many times the usual scale is of another sort, or its siblings sit at their floor.

It borrows nothing from them, and their hold-outs do not vouch for it.
"""
SLOW_LAG = 4
RANGES_M = np.array([20.0, 50.0, 120.0, 300.0, 1000.0, 10_000.0])
CORRELATION_MAX = 0.95
CLIP = 6.0
"""Changes are cut to this many deviations, so that one event does not rewrite the model."""


@dataclass(frozen=True)
class Model:
    scale: Floats
    """(sensors,): the root mean square change between successive readings."""
    variogram: Floats
    """(span,): at lags 0, 1, 2 and so on."""
    correlation: Floats
    """(2, sensors, sensors): of slow changes, then of quick ones."""
    unexplained: Floats
    """(sensors,): the variance that a sensor shows across its gaps, beyond that of the usual sensor."""
    least_factor: Floats
    """(sensors,): for a lively one, the least that its deviations are multiplied by. Else zero."""


def learn(series: Floats, distance_m: Floats, span: int, scale_prior: float, scale_min: float) -> Model:
    """`series` is (sensors, times), NaN where missing."""
    steps = _Steps.of(series)
    scale, usual = _scales(steps, scale_prior, scale_min)
    series = series / scale[:, None]
    slow = series[:, SLOW_LAG:] - series[:, :-SLOW_LAG]
    quick = series[:, 2:] - 2 * series[:, 1:-1] + series[:, :-2]
    correlation = np.stack([_correlation(changes, distance_m) for changes in (slow, quick)])
    variogram = _variogram(series, span)
    lively = scale > LIVELY_SCALES * median(scale.tolist())  # NumPy's own takes 2 MB to load.
    correlation *= lively == lively[:, None]
    caution = np.where(lively, LIVELY_CAUTION * _slow_excess(series, variogram), 0.0)
    return Model(scale, variogram, correlation, _unexplained(steps, usual * variogram, scale_prior), caution)


class _Steps(NamedTuple):
    """The changes from each reading to the same sensor's next."""

    sensors: int
    row: Ints
    lag: Ints
    square: Floats

    @classmethod
    def of(cls, series: Floats) -> "_Steps":
        rows, columns = np.nonzero(series == series)
        same = rows[1:] == rows[:-1]
        return cls(
            len(series), rows[1:][same], np.diff(columns)[same], np.diff(series[rows, columns])[same] ** 2
        )

    def sums(self, values: Floats | Bools | None = None) -> Floats:
        return np.asarray(np.bincount(self.row, values, self.sensors), np.float64)


def _unexplained(steps: _Steps, usual_variogram: Floats, prior: float) -> Floats:
    """A sensor that seldom gives two readings in a row may be as noisy as its changes over gaps allow.

    The shape of its variogram and the calibration both come from its siblings, which may be far steadier.
    """
    across = (steps.lag > 1) & (steps.lag <= 2 * len(usual_variogram))
    own = steps.sums(across * steps.square / 2)
    usual = steps.sums(across * usual_variogram[np.minimum(steps.lag, len(usual_variogram) - 1)])
    counts = steps.sums(across | (steps.lag == 1))
    seen = np.clip(2 * (own - usual), 0, own) / np.maximum(counts, 1)
    return np.asarray(
        seen * (1 + FEW_CHANGES / np.maximum(counts, 1)) + prior**2 * PRIOR_FADE ** (counts + 1)
    )


def _slow_excess(series: Floats, variogram: Floats) -> Floats:
    """How many times more each sensor changes over a few readings than the variogram says, or else one."""
    lag = min(SLOW_LAG, len(variogram) - 1)
    changes, known = _known(series[:, lag:] - series[:, :-lag])
    seen = (changes**2).sum(axis=1) / (2 * np.maximum(known.sum(axis=1), 1))
    return np.asarray(np.sqrt(np.maximum(seen / variogram[lag], 1)))


def _known(changes: Floats) -> tuple[Floats, Bools]:
    known = changes == changes
    return np.where(known, changes, 0.0), known


def _scales(steps: _Steps, prior: float, least: float) -> tuple[Floats, float]:
    """How much each sensor changes between readings, and the square of its kind's figure."""
    # A change across a gap is counted too, since a sensor may never give two readings in a row.
    counts, sums = steps.sums(), steps.sums(steps.square / np.sqrt(steps.lag))
    pairs = int(counts.sum())
    own = sorted((sums[counts > 0] / counts[counts > 0]).tolist()) or [prior**2]
    common = own[len(own) // 2]
    trust = min(pairs / PRIOR_CHANGES, 1.0)
    common = max(common, least**2) ** trust * max(prior**2, common) ** (1 - trust)
    return np.sqrt((sums + 10 * common) / (counts + 10) + least**2), common


def _variogram(series: Floats, span: int) -> Floats:
    """A sum of valid shapes with weights that are not negative, so it is valid too."""
    lags = np.array(sorted({round((span - 1) ** (step / 6)) for step in range(7)}))
    seen, weights = np.empty(len(lags)), np.empty(len(lags))
    for i, lag in enumerate(lags.tolist()):
        changes, known = _known(series[:, lag:] - series[:, :-lag])
        count = np.count_nonzero(known) / lag
        # With few changes at this lag it stays near a random walk's, which is the wide guess.
        seen[i] = (np.minimum(changes**2, CLIP**2 * lag).sum() / lag + 2 * lag) / (count + 2) / 2
        weights[i] = np.sqrt(count + 2) ** 0.5
    every = np.arange(span)[:, None]
    times = 1.5 * max(span / 3, 2) ** np.array([0, 0.5, 1])
    smooth = 1 - (1 + every / times) * np.exp(-every / times)
    shapes = np.column_stack([every > 0, smooth, every / span, (every / span) ** 1.8])
    seen = np.maximum(seen, 0.1)
    amounts = _nonnegative_fit(shapes[lags] * (weights / seen)[:, None], weights)
    return np.asarray(shapes @ amounts + 0.02 * shapes[:, 0])


def _nonnegative_fit(design: Floats, target: Floats) -> Floats:
    """Least squares, dropping the most negative term until none is left."""
    gram, moment = design.T @ design, design.T @ target
    gram[np.diag_indices_from(gram)] *= 1.001
    kept = list(range(len(moment)))
    while (solution := np.linalg.solve(gram[kept][:, kept], moment[kept])).min() < 0:
        del kept[int(solution.argmin())]
    amounts = np.zeros(len(moment))
    amounts[kept] = solution
    return amounts


def _correlation(changes: Floats, distance_m: Floats) -> Floats:
    """The sample correlation, drawn toward the best `a * exp(-distance / range)` while samples are few."""
    identity = np.eye(len(changes))
    changes, known = _known(changes)
    if len(changes) == 1 or not known.any():
        return identity
    counts = known.sum(axis=1, keepdims=True)
    limit = CLIP * np.sqrt((changes**2).sum(axis=1, keepdims=True) / (counts + 1e-9))
    changes = np.clip(changes, -limit, limit)
    changes /= np.sqrt((changes**2).sum(axis=1, keepdims=True)) + 1e-12
    sample = changes @ changes.T * (1 - identity)
    kernels = np.exp(-distance_m / RANGES_M[:, None, None]) * (1 - identity)
    overlap, norm = (kernels * sample).sum(axis=(1, 2)), (kernels**2).sum(axis=(1, 2)) + 1e-9
    height = np.clip(overlap / norm, 0, 1)
    best = int(np.argmax(height * (2 * overlap - height * norm)))
    samples = float(counts.mean())
    trust = samples / (samples + 15 * len(changes))
    shared = trust * sample + (1 - trust) * height[best] * kernels[best]
    return np.asarray(identity + shared * CORRELATION_MAX * samples / (samples + 3))
