"""Turns a run's history into what a spatial method needs: anomalies at live sensors, and places to fill."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from benchmarks.accuracy.cases import TIMING
from vicinal.core.sensors.city import City
from vicinal.recording.delivery import Delivery
from vicinal.recording.source import Source

NEAR_SENSORS, OTHER_SENSORS = 1000, 300
OUTLIER_DEVIATIONS = 10
LOG_SHIFT = 5.0


class Setup(NamedTuple):
    """A sensor's level is its mean over `span + span_per_age * age` windows before it went silent."""

    span: int
    span_per_age: float
    log: bool = False

    def forward(self, values: np.ndarray) -> np.ndarray:
        return np.log(np.maximum(values, 1 - LOG_SHIFT) + LOG_SHIFT) if self.log else values

    def back(self, values: np.ndarray) -> np.ndarray:
        return np.exp(values) - LOG_SHIFT if self.log else values


@dataclass(frozen=True)
class Task:
    """Silent sensors of one kind and of about one age, and the live ones to learn from."""

    city: City
    targets: np.ndarray
    level: np.ndarray
    live: np.ndarray
    anomaly: np.ndarray


def mean_heard(values: np.ndarray, axis: int) -> np.ndarray:
    """NaN where there is nothing to average."""
    count = np.isfinite(values).sum(axis=axis)
    return np.nansum(values, axis=axis) / np.where(count, count, np.nan)


def heard_means(source: Source) -> np.ndarray:
    """(windows, sensors): the mean of what each gateway delivered on time; NaN for a silent sensor."""
    delivery, means = Delivery(source.city, source.outages, TIMING), []
    for frame in source.windows(TIMING):
        close_s = TIMING.close_s(frame.window)
        late = np.array(
            [delivery.arrival_s(each, close_s) > close_s for each in range(len(source.city.gateway_ids))]
        )
        means.append(np.where(late[source.city.gateway], np.nan, mean_heard(delivery.heard(frame), 1)))
    return np.array(means, np.float64)


def tasks(city: City, history: np.ndarray, kind: int, setup: Setup, everyone: bool = False) -> Iterator[Task]:
    """For the last window of `history`. Sensors that were never heard get plain values, not anomalies."""
    sensors = np.flatnonzero(city.kind == kind)
    values = setup.forward(history[:, sensors])
    heard = np.isfinite(values)
    age = heard[::-1].argmax(axis=0)
    group = np.where(heard.any(axis=0), np.frexp(age)[1], -1)
    for number in np.unique(group[~heard[-1]]):
        targets, level = np.flatnonzero(group == number), np.zeros(len(sensors))
        if number >= 0:
            oldest, newest = age[targets].max(), age[targets].min()
            first = len(values) - oldest - round(setup.span + setup.span_per_age * oldest)
            level = mean_heard(values[max(first, 0) : len(values) - newest], 0)
        anomaly = values[-1] - level
        live = np.flatnonzero(np.isfinite(anomaly))
        live = live[_plausible(city.xy_m[sensors[live]], anomaly[live])]
        if not everyone:
            live = live[_nearest(city.xy_m[sensors[live]], city.xy_m[sensors[targets]])]
        yield Task(city, sensors[targets], level[targets], sensors[live], anomaly[live])


def _plausible(xy_m: np.ndarray, anomaly: np.ndarray) -> np.ndarray:
    """Screens out stuck and spiking sensors, which disagree wildly with those around them."""
    around = anomaly[KDTree(xy_m).query(xy_m, 9)[1][:, 1:]]
    middle = np.median(around, axis=1)
    local = np.median(np.abs(around - middle[:, None]), axis=1)
    usual = np.quantile(np.abs(anomaly - middle), 0.68)
    return np.abs(anomaly - middle) <= OUTLIER_DEVIATIONS * np.maximum(1.48 * local, usual)


def _nearest(live_m: np.ndarray, targets_m: np.ndarray) -> np.ndarray:
    """The live sensors nearest to the silent ones, and a sample of the rest: a local fit."""
    order = np.argsort(KDTree(targets_m).query(live_m)[0])
    rest = np.random.default_rng(0).permutation(order[NEAR_SENSORS:])[:OTHER_SENSORS]
    return np.concatenate([order[:NEAR_SENSORS], rest])
