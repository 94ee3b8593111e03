"""A gateway's bounds for part-filled sensors hold through plumes, and for slow microphones."""

import numpy as np
import pytest

from vicinal.core.bounds.spread import CONFIDENCES
from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.reports.report import decode_report
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.results.imputed_tails import SENSOR_CURVES

HALF_WIDTH = SENSOR_CURVES[:, :, list(CONFIDENCES).index(0.95)].max()


def held(kind, truth, heard, window_s):
    """The share of part-filled sensors' averages, and of their Leqs, that lie within their 95% bounds."""
    at = np.arange(count := len(truth))
    places = 47.2 + at // 25 * 4e-4, 15.6 + at % 25 * 6e-4
    city = City.from_columns([f"s{n:04}" for n in at], ["g"] * count, ["d"] * count, at * 0 + kind, *places)
    closer, averages, leqs = Aggregator(city.roster(0), Timing(window_s, 1), Kinds()), [], []
    for window, start in enumerate(range(0, truth.shape[1], window_s), 1000):
        true, came = truth[:, start : start + window_s], heard[:, start : start + window_s]
        report = decode_report(closer.close(window, np.where(came, true, np.nan).astype(np.float32)))
        part = came.any(axis=1) & ~came.all(axis=1)
        sds = np.sqrt(np.frombuffer(report.covariance, "<f4")[np.cumsum(np.arange(part.sum()) + 1) - 1])
        averages += list(
            abs(np.frombuffer(report.means, "<f4") - true.mean(axis=1))[part] <= HALF_WIDTH * sds
        )
        if report.leqs:
            off = abs(np.frombuffer(report.leqs, "<f4") - 10 * np.log10((10 ** (true / 10)).mean(axis=1)))
            leqs += list(off[part] <= HALF_WIDTH * np.frombuffer(report.leq_sds, "<f4"))
    return [np.mean(each) for each in (averages, leqs) if each]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("sensors", "window_s", "loss", "noise", "smoke"),
    [
        (600, 10, 0.1, 0.6, {70: 0, 90: 200, 150: 200, 170: 0}),
        (17, 60, 0.3, 0.2, {0: 0, 600: 300}),
    ],
)
def test_a_ramp_does_not_narrow_the_bounds_of_the_calm_after_it(seed, sensors, window_s, loss, noise, smoke):
    rng, seconds = np.random.default_rng(seed), np.arange(24 * window_s) + 0.5
    level = 16 + np.interp(seconds, list(smoke), list(smoke.values()))
    truth = level + rng.normal(0, noise, (sensors, len(seconds)))
    assert min(held(Kind.PM25, truth, rng.random(truth.shape) > loss, window_s)) > 0.93


@pytest.mark.parametrize("share", [0.01, 0.04, 0.1])
@pytest.mark.parametrize("pace", ["every fifth second", "a third at random"])
def test_microphones_that_lack_most_readings_leave_room_for_the_streets_bursts(pace, share):
    rng, shape = np.random.default_rng(3), (50, 300)
    truth = rng.normal(55, 1, shape) + np.where(rng.random(shape) < share, 20, 0)
    if pace == "every fifth second":
        heard = (np.arange(shape[1]) + rng.integers(5, size=(shape[0], 1))) % 5 == 0
    else:
        heard = rng.random(shape) < 1 / 3
    assert min(held(Kind.NOISE, truth, heard, 10)) > 0.93
