"""Small made-up towns whose field is cheap to draw, and ways to run the estimator on them."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.bounds.estimates import Estimates, Observations
from vicinal.core.bounds.spread import offsets_at
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.engine import Estimator
from vicinal.estimator.fit.whittle import Fitter
from vicinal.estimator.history import History
from vicinal.estimator.stepwise import finished

METRES_PER_DEGREE = 111_195.0


def layout_at(xy_m, gateway, district, kind=Kind.TEMPERATURE, window_s=10) -> Layout:
    city = City.from_columns(
        [f"s{i}" for i in range(len(xy_m))],
        [f"g{i:04}" for i in gateway],
        [f"d{i}" for i in district],
        np.broadcast_to(kind, len(xy_m)),
        xy_m[:, 1] / METRES_PER_DEGREE,
        xy_m[:, 0] / METRES_PER_DEGREE,
    )
    return Layout(city, len(city), Timing(window_s, window_s // 10))


def town(side=10, each=8, seed=0, kind=Kind.TEMPERATURE, block_m=300.0) -> Layout:
    """A square of side × side gateways, in four districts."""
    block = np.repeat(np.stack(np.divmod(np.arange(side**2), side), axis=1), each, axis=0)
    xy_m = (block + np.random.default_rng(seed).random(block.shape)) * block_m
    return layout_at(xy_m, block @ (side, 1), (block >= side // 2) @ (2, 1), kind)


def weather(layout: Layout, windows: int, seed=0, wind_m=0j, range_m=500.0) -> np.ndarray:
    """(windows, sensors): waves that fade and ride the wind, with each sensor's bias and noise."""
    random, xy_m = np.random.default_rng(seed), layout.city.xy_m
    waves = random.normal(size=(200, 2)) / range_m * random.choice([0.3, 1], (200, 1))
    shapes, turn = np.exp(1j * xy_m @ waves.T), np.exp(-1j * waves @ (wind_m.real, wind_m.imag))
    shocks = random.normal(size=(windows + 1, len(waves), 2)) @ (1, 1j) / np.sqrt(len(waves))
    state, fields = shocks[-1], []
    for shock in shocks[:-1]:
        state = 0.99 * turn * state + np.sqrt(1 - 0.99**2) * shock
        fields.append((shapes @ state).real)
    return (
        20
        + np.array(fields)
        + random.normal(0, 0.5, len(xy_m))
        + random.normal(0, 0.05, (windows, len(xy_m)))
    )


def hole(layout: Layout, gateways: int, centre_m=(0.0, 0.0)) -> np.ndarray:
    """Marks the sensors of the gateways nearest to a point."""
    city = layout.city
    distance = [np.linalg.norm(city.xy_m[members].mean(axis=0) - centre_m) for members in city.members]
    return np.isin(city.gateway, np.argsort(distance)[:gateways])


def seen(values, silent=False) -> Observations:
    mean = np.where(silent, np.nan, values)
    return Observations(
        10 * ~np.isnan(mean), mean, np.zeros(len(mean)), mean + 0.5, np.zeros(len(mean), bool)
    )


def taught(layout: Layout, values, silent=None, learn_every=4) -> Estimator:
    """An estimator that has observed these windows, numbered from 0."""
    estimator = Estimator(layout)
    for window, row in enumerate(values):
        estimator.observe(window, seen(row, False if silent is None else silent[window]))
        if learn_every and window % learn_every == learn_every - 1:
            estimator.learn()
    return estimator


def dark_from(values, sensors, first: int) -> np.ndarray:
    return (np.arange(len(values)) >= first)[:, None] & sensors


@dataclass
class Verdict:
    """For each silent sensor, then for each district's hole."""

    error: np.ndarray
    width: np.ndarray
    held: np.ndarray
    district_held: np.ndarray


def judge(layout: Layout, estimates: Estimates, truth, confidence=0.95) -> Verdict:
    error = truth[layout.row_sensor[estimates.rows]] - estimates.mean
    sides = offsets_at(estimates.curves, confidence)
    down, up = (estimates.sd[:, None] * sides[estimates.shape]).T
    district_held = []
    for part in estimates.holes:
        below, above = np.sqrt(part.covariance.sum()) * sides[part.shape]
        district_held.append(-below <= error[layout.row_total[estimates.rows] == part.total].sum() <= above)
    return Verdict(error, down + up, (-down <= error) & (error <= up), np.array(district_held))


def assert_run_holds(
    layout: Layout, values, dark, first: int, confidences=(0.8, 0.95, 0.99)
) -> list[Verdict]:
    """Publishes each window from `first` on, and returns the verdicts at 95%."""
    estimator, verdicts = taught(layout, values[:first]), {confidence: [] for confidence in confidences}
    for window in range(first, len(values)):
        estimates = estimator.estimate(window, seen(values[window], dark))
        estimator.observe(window, seen(values[window], dark))
        estimator.learn()
        assert not estimates.reason.any()
        for confidence, found in verdicts.items():
            found.append(judge(layout, estimates, values[window], confidence))
    for confidence, found in verdicts.items():
        assert np.mean([verdict.held for verdict in found]) >= confidence - 0.02
        assert np.mean([verdict.district_held for verdict in found]) >= confidence - 0.02
    return verdicts.get(0.95, [])


def rms(values) -> float:
    return float(np.sqrt(np.mean(np.square(values))))


GRID_M = 1500.0 * np.stack(np.divmod(np.arange(20), 5), axis=1)


def monitors(xy_m=GRID_M, window_s=3600):
    return layout_at(xy_m, np.arange(len(xy_m)), np.arange(len(xy_m)) % 2, window_s=window_s)


def last_of(layout, values, dark, first):
    estimator = taught(layout, values[:-1], dark_from(values, dark, first))
    return estimator.estimate(len(values) - 1, seen(values[-1], dark))


def outage(layout, values, dark, heard: int, by_street=False):
    """The arguments of `solve` for the last window, if the `dark` sensors gave only the first `heard`."""
    geometry, last = Geometry(layout.city.xy_m, layout.city.gateway, by_street), len(values) - 1
    history, seen = History(geometry), values.copy()
    seen[heard:, dark] = np.nan
    for window in range(last):
        history.add(window, seen[window])
    kernel = finished(Fitter(geometry).fit(history, last, history.columns(seen[last])))
    return geometry, history, kernel, last, seen[last], np.flatnonzero(dark)


def scattered(layout, seed: int) -> np.ndarray:
    return np.isin(layout.city.gateway, np.random.default_rng(seed).choice(100, 12, replace=False))
