"""Fills gaps with the mean of the readings around them, where conditioning would cost too much.

The filling is not optimal, but its covariance is the one that the model gives for it: for errors that
are weighted sums w·x with Σw = 0, cov(i, j) = -correlation(i, j) · Σ_s Σ_t w_i(s) w_j(t) variogram(s - t).
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.gateway.imputation.conditioning import KIND_PRIOR, SENSOR_PRIOR, Filled
from vicinal.gateway.imputation.model import Model

STRETCHES = 24
SLOPE_DOUBT = 0.3
"""This share of the correction for a slope is counted as an error that all the sensors make together."""


def fill_by_averaging(model: Model, series: Floats, missing: Bools, wanted: Bools, rows: Ints) -> Filled:
    """Takes the same arguments as `Conditioner.fill`. Only `rows` are filled."""
    span, heard = series.shape[1], ~missing[rows]
    stretch, member, source = _sources(heard)
    times = np.arange(span) - (heard @ np.arange(span) / heard.sum(axis=1))[:, None]
    slope = _shared_slope(series[rows], times * heard)
    level = (series[rows] - slope * times) * heard
    guesses = (source @ (level @ member)[:, :, None])[:, stretch, 0] + slope * times
    series[rows] = np.where(heard, series[rows], guesses)
    weights = wanted[rows] - shares_of(heard, wanted[rows])
    kernel = np.fft.rfft(np.concatenate([model.variogram, [0.0], model.variogram[:0:-1]]))
    spread = np.fft.irfft(np.fft.rfft(weights, 2 * span) * kernel)[:, :span]
    covariance = -(weights @ spread.T) * model.correlation[0][np.ix_(rows, rows)]
    rough = _roughness(series[rows], heard)
    doubt = SLOPE_DOUBT * slope * (weights * times).sum(axis=1)
    return Filled(series, covariance * rough * rough[:, None] + doubt * doubt[:, None])


def shares_of(heard: Bools, wanted: Bools | Floats) -> Floats:
    """(rows, times): how much each reading counts in the sum of the averages that fill the wanted gaps."""
    stretch, member, source = _sources(heard)
    return np.asarray(heard * ((wanted @ member)[:, None, :] @ source)[:, 0, stretch])


def _sources(heard: Bools) -> tuple[Ints, Floats, Floats]:
    """Each time's stretch, the same as a matrix, and `source`.

    source[i, a, b] is the share that each reading of stretch b has in filling a gap of row i in stretch a.
    """
    span = heard.shape[1]
    count = min(STRETCHES, span)
    stretch = np.arange(span) * count // span
    member = (stretch[:, None] == np.arange(count)).astype(np.float64)
    sizes = heard @ member
    distance = np.abs(np.subtract.outer(np.arange(count), np.arange(count)))
    source = (sizes > 0)[:, None, :] / (0.5 + distance) ** 3
    return stretch, member, source / (source @ sizes[:, :, None])


def _shared_slope(series: Floats, times: Floats) -> float:
    """The least-squares trend of all rows, shrunk when they are few. `times` sum to zero in each row."""
    siblings = len(series) - 1
    return float((series * times).sum() / ((times**2).sum() + 1) * siblings / (siblings + 1))


def _roughness(series: Floats, heard: Bools) -> Floats:
    """How much larger each sensor's steps are in this window than the model expects."""
    paired = heard[:, 1:] & heard[:, :-1]
    squares, counts = (np.diff(series) ** 2 * paired).sum(axis=1), paired.sum(axis=1)
    usual = (squares.sum() + KIND_PRIOR) / (counts.sum() + KIND_PRIOR)
    return np.asarray(np.sqrt((squares + SENSOR_PRIOR * usual) / (counts + SENSOR_PRIOR)))
