"""Whole replays of small towns of one kind keep their coverage, as `vicinal score` counts it."""

import pickle

import numpy as np
import pytest

from benchmarks.accuracy import averages, unseen
from benchmarks.accuracy.cases import BUILDERS
from benchmarks.accuracy.streets import Thinned
from tests.estimator.towns import layout_at, weather
from tests.replay.recordings import START_S, Memory
from vicinal.core.quantities.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage
from vicinal.replay.trial import score_replay

CONFIDENCES = (0.5, 0.7, 0.8, 0.9, 0.95, 0.99)


def assert_holds(source, timing=None, each_scope=False, unknown=0.1):
    report = score_replay(source, timing or Timing(), CONFIDENCES)
    assert len(report.pooled) == len(CONFIDENCES)
    assert all(each.coverage >= each.confidence - 0.02 for each in report.pooled), report.pooled
    assert all(score.unknown <= unknown * score.estimates for score in report.scores if score.subset == "all")
    assert not (each_scope and report.broken), report.broken


def noise_of(source, each):
    city = source.city
    kept = [own[city.kind[own] == Kind.NOISE][:each] for own in city.members]
    return Thinned(source, np.sort(np.concatenate(kept)))


def test_a_fire_of_the_stated_strength_keeps_the_promise_also_in_a_short_run():
    """The outage lasts five minutes. Districts alone may fall short."""
    assert_holds(unseen.town(unseen.Shape(6, 4, each=(12,), minutes=15), "fire", 9, 1, seed=1))


def test_districts_hold_while_smoke_that_the_rim_hardly_shows_drifts_over_them():
    """It adds more to one than the stated bell could."""
    assert_holds(BUILDERS["synth"]("upwind", 100, 30, 43005103), each_scope=True)


def test_a_front_into_a_hole_of_60_gateways_keeps_the_promise():
    assert_holds(unseen.town(unseen.Shape(16, 12, each=(4,), minutes=17), "front", 60, 1, seed=1))


@pytest.mark.parametrize("each", [1, 3])
def test_the_noise_of_streets_with_few_sensors_to_a_gateway_holds(each):
    assert_holds(noise_of(BUILDERS["varied"]("streets-hole", 16, 15, 1), each), each_scope=True)


def test_noise_holds_in_windows_of_a_minute_that_lose_readings_in_bursts():
    source = averages.Lossy(noise_of(BUILDERS["synth"]("calm", 8, 60, 1), 8), seed=1, share=0.3)
    assert_holds(source, Timing(60, 1), each_scope=True)


def test_an_hours_leq_holds_through_an_outage(tmp_path, monkeypatch):
    source = noise_of(averages.source_of("varied", "streets-hole", 16, 1, 1), 8)
    monkeypatch.setattr(averages, "source_of", lambda *_: source)
    averages.record(tmp_path / "run", "varied", "streets-hole", 16, 1, 1)
    run = averages.Run(*pickle.loads((tmp_path / "run").read_bytes()))
    for span in "5 min", "hour":
        found = averages.counts(run, averages.spans(run, averages.SPANS[span], gaps=False))
        leq = found[:, averages.CHANNELS.index("leq")]
        assert leq[:, 0].all() and averages.holds(leq).all()


def clumps(kind, each, apart_m, silent, seed):
    """16 gateways with their sensors scattered around them. The stated source stands on a silent one."""
    rng, gateway = np.random.default_rng(seed), np.arange(16).repeat(each)
    xy_m = np.c_[np.divmod(gateway, 4)] * apart_m + rng.normal(0, min(apart_m / 4, 120), (len(gateway), 2))
    layout, away_m = layout_at(xy_m, gateway, gateway // 8, kind), np.hypot(*(xy_m - xy_m[5 * each]).T)
    peak, width_m = {Kind.TEMPERATURE: (7, 250), Kind.PM25: (300, 160), Kind.NOISE: (20, 150)}[kind]
    added = peak * np.exp(-0.5 * (away_m / width_m) ** 2) * ((np.arange(54)[:, None] - 26) / 12).clip(0, 1)
    truth = (20 + 0.3 * weather(layout, 54, seed) + added).T.repeat(10, axis=1).astype(np.float32)
    truth += rng.normal(0, 0.1, truth.shape)
    outages = [
        Outage("sensor", layout.city.sensor_ids[sensor], START_S + 240, START_S + 540, False)
        for sensor in away_m.argsort()[:silent]
    ]
    return Memory(layout.city, truth, outages)


@pytest.mark.parametrize(
    ("kind", "each", "apart_m", "silent", "seed"),
    [
        pytest.param(Kind.PM25, 4, 2000, 3, 2, id="too few live sensors around to show it"),
        pytest.param(Kind.PM25, 3, 600, 2, 2, id="a neighbour turns suspect"),
        pytest.param(Kind.PM25, 4, 2000, 3, 3, id="the silent ones turn unknown"),
        pytest.param(Kind.NOISE, 3, 2000, 1, 3, id="a districts leq"),
    ],
)
def test_bounds_hold_through_a_source_on_a_few_sensors_of_a_clump(kind, each, apart_m, silent, seed):
    assert_holds(clumps(kind, each, apart_m, silent, seed), each_scope=True, unknown=1)
