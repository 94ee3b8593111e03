"""How one kind's readings at a gateway vary from one to the next, and together.

Only changes are modelled, so a sensor's level and bias never matter. Divided by its `scale`, each sensor
has the same variogram: half the mean squared change over a lag. Slow and quick changes each have their
own correlation between sensors.
"""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats

PRIOR_CHANGES = 24
"""The wide prior scale fades out over this many of the gateway's own changes."""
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


def learn(series: Floats, distance_m: Floats, span: int, scale_prior: float, scale_min: float) -> Model:
    """`series` is (sensors, times), NaN where missing."""
    scale = _scales(series, scale_prior, scale_min)
    series = series / scale[:, None]
    slow = series[:, SLOW_LAG:] - series[:, :-SLOW_LAG]
    quick = series[:, 2:] - 2 * series[:, 1:-1] + series[:, :-2]
    correlation = np.stack([_correlation(changes, distance_m) for changes in (slow, quick)])
    return Model(scale, _variogram(series, span), correlation)


def _known(changes: Floats) -> tuple[Floats, Bools]:
    known = changes == changes
    return np.where(known, changes, 0.0), known


def _scales(series: Floats, prior: float, least: float) -> Floats:
    """How much each sensor changes between readings, shrunk toward the figure for its kind."""
    rows, columns = np.nonzero(series == series)
    same = rows[1:] == rows[:-1]
    # A change across a gap is counted too, since a sensor may never give two readings in a row.
    squares = (np.diff(series[rows, columns]) ** 2 / np.sqrt(np.abs(np.diff(columns)) + ~same))[same]
    counts = np.bincount(rows[1:][same], minlength=len(series))
    sums = np.bincount(rows[1:][same], squares, minlength=len(series))
    pairs = int(counts.sum())
    own = sorted((sums[counts > 0] / counts[counts > 0]).tolist()) or [prior**2]
    common = own[len(own) // 2]
    trust = min(pairs / PRIOR_CHANGES, 1.0)
    common = max(common, least**2) ** trust * max(prior**2, common) ** (1 - trust)
    return np.asarray(np.sqrt((sums + 10 * common) / (counts + 10) + least**2))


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
