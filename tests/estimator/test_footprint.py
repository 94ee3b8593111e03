"""The room that a source's footprint asks for, and runs in which bounds once broke the promise."""

import numpy as np
import pytest
from scipy.spatial.distance import cdist

from benchmarks.accuracy import unseen
from tests.estimator.towns import dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.estimator.plume import footprint, room
from vicinal.replay.trial import score_replay


@pytest.mark.parametrize("seed", range(3))
def test_no_source_that_can_hide_exceeds_the_room_of_more_sensors_than_may_miss(seed):
    xy = np.random.default_rng(seed).uniform(0, (8, 5), (150, 2))
    depth, spared = np.minimum(xy, (8, 5) - xy).min(axis=1), np.array([30, 7, 0])
    shares = footprint.shares(xy, depth, np.array(2.0), spared)
    added = np.exp(-0.5 * (cdist(xy, xy, "sqeuclidean") + (4 - depth**2).clip(0)[:, None]))
    misses = (added > 1.0001 * shares[:, None]).sum(axis=2).max(axis=1)
    assert (misses <= spared).all()
    assert (np.diff(shares.mean(axis=1)) > 0).all()


@pytest.mark.usefixtures("_stated_width_only")
def test_in_a_calm_hole_it_narrows_the_sensors_bounds_and_leaves_the_districts(monkeypatch):
    layout = town(8, 12, kind=Kind.PM25)
    values, dark = weather(layout, 61), hole(layout, 20)
    estimator = taught(layout, values[:60], dark_from(values, dark, 40))
    traced = estimator.estimate(60, seen(values[60], dark))
    monkeypatch.setattr(room, "TRACED_MAX", 0)
    plain = estimator.estimate(60, seen(values[60], dark))
    assert (
        judge(layout, traced, values[60]).width.mean() < 0.95 * judge(layout, plain, values[60]).width.mean()
    )
    for ours, theirs in zip(traced.holes, plain.holes, strict=True):
        assert traced.curves[ours.shape] == pytest.approx(plain.curves[theirs.shape])


@pytest.mark.parametrize(
    ("name", "event", "gateways", "seed"),
    [
        ("large", "heat", 60, 2210028),
        ("small", "front", 6, 2410031),
        ("sparse", "front", 1, 2410035),
        ("usual", "front", 2, 2410064),
    ],
)
def test_the_promise_holds_with_heat_at_the_rim_and_with_a_front_into_a_small_hole(
    name, event, gateways, seed
):
    source = unseen.town(unseen.TOWNS[name], event, gateways, 1.0, seed)
    report = score_replay(source, Timing(), (0.8, 0.95, 0.99))
    assert report.score("sensor", "temperature", confidence=0.95).unknown_share < 0.05
    assert all(each.coverage >= each.confidence - 0.02 for each in report.pooled)
