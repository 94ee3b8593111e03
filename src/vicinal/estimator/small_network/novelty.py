"""Doubts learned pairs in conditions that they have not met."""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.estimator.intervals.abstain import FRESH
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.small_network.kalman import KalmanFilter
from vicinal.estimator.variance.shifts import DOUBTED

FAMILIAR_SPREAD, FAMILIAR_ANOMALY = 2.5, (1.0, 2.0)
"""A ratio of variances, and the deviations between which an anomaly comes to be taken for a new level."""
SETTLING_WINDOWS, WEATHER_S = 6, 43_200


def doubt(tracker: KalmanFilter, values: Floats, field: PosteriorField) -> Floats:
    """A deviation for each target, for two things.

    Pairs know nothing of position, so they do not carry a new pattern, such as a front's, into a hole. And
    they revert to a sensor's long-run level, although one that had left it may have been swapped.
    """
    heard, targets = tracker.dynamics.heard, field.targets
    live = np.flatnonzero(~np.isnan(values) & (heard >= heard.max() / 2))
    if not len(live):
        return np.zeros(len(targets))
    mean, covariance = tracker.dynamics.long_run()
    apart, shared = values[live] - mean[live], covariance[np.ix_(live, live)].mean()
    usual = covariance.diagonal() - 2 * covariance[:, live].mean(axis=1) + shared
    pattern = max(apart.var() - FAMILIAR_SPREAD * usual[live].mean(), 0) * -np.expm1(
        -field.age / SETTLING_WINDOWS
    )
    anomaly = tracker.anomalies[targets]
    fallen = np.sign(anomaly) * (mean[targets] + np.median(apart) + anomaly - field.mean)
    new = np.interp(np.abs(anomaly) / np.sqrt(usual[targets].clip(1e-300)), FAMILIAR_ANOMALY, (0, 1))
    return np.asarray(np.sqrt(pattern + (DOUBTED * new * fallen.clip(0, np.abs(anomaly))) ** 2))


def forecast_doubt(tracker: KalmanFilter, field: PosteriorField) -> Floats:
    """A deviation for each target of a network that is wholly silent.

    The filter's variance goes by the latest weather, which may change unseen. In time a sensor may read
    anything that it has ever read.
    """
    unseen_s = (field.age - FRESH).clip(0) * tracker.window_s
    spread = np.sqrt(tracker.dynamics.long_run()[1].diagonal().clip(0))
    return np.asarray(spread[field.targets] * -np.expm1(-unseen_s / WEATHER_S))
