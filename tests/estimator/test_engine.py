"""The estimator's interface: what it returns for any input, and what it keeps."""

import json

import numpy as np
import pytest

from tests.estimator.towns import dark_from, hole, judge, layout_at, seen, taught, town, weather
from vicinal.core.bounds.estimates import Reason
from vicinal.core.errors import Damaged
from vicinal.core.quantities.kinds import LEQ, Kind
from vicinal.core.settings.layout import Layout
from vicinal.estimator import methods
from vicinal.estimator.engine import Estimator
from vicinal.estimator.kriging import posterior


def check_form(layout, estimates, silent):
    assert estimates.rows.tolist() == np.flatnonzero(silent[layout.row_sensor]).tolist()
    assert [part.total for part in estimates.holes] == np.unique(layout.row_total[estimates.rows]).tolist()
    assert Reason.FAILED not in estimates.reason
    known = estimates.reason == Reason.KNOWN
    assert np.isfinite(estimates.mean[known]).all()
    assert (estimates.sd[known] > 0).all()
    assert np.isfinite(estimates.sd).all()
    assert len(estimates.curves) <= 240
    assert (estimates.curves > 0).all()
    assert (np.diff(estimates.curves) >= 0).all()
    for part in estimates.holes:
        if part.reason == Reason.KNOWN:
            assert np.isfinite(estimates.mean[layout.row_total[estimates.rows] == part.total]).all()
            assert 0 < part.covariance.sum() < np.inf
            assert np.isfinite(part.leq) == (layout.total_channel[part.total] == LEQ)


@pytest.mark.parametrize("seed", range(36))
def test_any_network_and_any_pattern_of_loss_gives_well_formed_estimates(seed):
    random = np.random.default_rng(seed)
    count = [1, 2, 9, 60, 200, 450][seed % 6]
    xy_m = random.random((count, 2)) * random.choice([40, 100_000]) * (1, random.choice([0, 1, 1]))
    xy_m = xy_m[random.integers(random.choice([1, 3, count, count]), size=count) % count]
    gateway = [np.arange(count), np.argsort(np.argsort(xy_m[:, 0])) // 9, np.zeros(count, int)][
        random.integers(3)
    ]
    kind = random.integers(3, size=count) if random.random() < 0.4 else random.integers(3)
    whole = layout_at(xy_m, gateway, random.integers(3, size=count), kind, int(random.choice([10, 3600])))
    layout = Layout(whole.city, int(random.choice([count, (count + 1) // 2])), whole.timing)
    values = (weather(layout, 14, seed) - 20) * random.choice([0, 1e-4, 1, 10]) + random.choice([0, 20])
    estimator, window = Estimator(layout), 170_000_000
    for row in values:
        window += int(random.choice([1, 1, 1, 1, 1, 0, -3, 7, 500]))
        silent = random.random(count)[gateway] < random.choice([0, 0.1, 0.5, 1])
        silent |= random.random(count) < random.choice([0, 0.2])
        check_form(layout, estimator.estimate(window, seen(row, silent)), silent)
        estimator.observe(window, seen(row, silent))
        estimator.learn()
    json.dumps(estimator.health(), allow_nan=False)
    Estimator(layout).restore(estimator.snapshot())


@pytest.fixture(scope="module")
def outage():
    layout = town(kind=Kind.NOISE)
    values, dark = weather(layout, 41), hole(layout, 6)
    return layout, values, dark, taught(layout, values[:40], dark_from(values, dark, 30))


def test_with_no_history_and_for_a_window_before_it_the_answer_is_unknown(outage):
    layout, values, dark, estimator = outage
    assert set(estimator.estimate(-5, seen(values[0], dark)).reason) == {Reason.NOT_LIVE}
    few = layout_at(layout.city.xy_m[:9], np.arange(9), np.zeros(9, int))
    assert set(Estimator(few).estimate(0, seen(values[0, :9], np.arange(9) < 2)).reason) == {Reason.LEARNING}


def test_a_wholly_dark_city_is_known_only_for_its_first_windows(outage):
    layout, values, _, _ = outage
    estimator = taught(layout, values[:40])
    assert not estimator.estimate(40, seen(values[40], True)).reason.any()
    assert set(estimator.estimate(5000, seen(values[40], True)).reason) == {Reason.NO_NEIGHBOURS}


def test_the_very_first_window_gives_sensors_from_space_alone_but_no_district(outage):
    layout, values, _, _ = outage
    dark = layout.city.gateway % 11 == 3
    estimates = Estimator(layout).estimate(0, seen(values[0], dark))
    assert not estimates.reason.any()
    assert judge(layout, estimates, values[0]).held.mean() >= 0.93
    assert {part.reason for part in estimates.holes} == {Reason.UNVOUCHED}


def test_estimating_twice_gives_the_same_and_names_only_live_neighbours(outage):
    layout, values, dark, estimator = outage
    first, second = (estimator.estimate(40, seen(values[40], dark)) for _ in range(2))
    np.testing.assert_array_equal(first.mean, second.mean)
    (evidence,) = first.evidence
    assert evidence.targets.tolist() == np.flatnonzero(dark).tolist()
    assert len(evidence.sensors) > 10
    assert not dark[evidence.sensors].any()
    assert len(evidence.gateways) > 10
    assert not set(evidence.gateways) & set(layout.city.gateway[dark])


def test_leq_is_lifted_as_the_sensors_own_past_was(outage):
    _, values, dark, estimator = outage
    plain, leq = estimator.estimate(40, seen(values[40], dark)).mean.reshape(2, -1)
    np.testing.assert_allclose(leq - plain, 0.5, atol=0.01)


def test_a_failed_solve_gives_unknown(outage, monkeypatch):
    layout, values, dark, _ = outage

    def fail(*_):
        raise np.linalg.LinAlgError

    monkeypatch.setattr(posterior, "downscale", fail)
    estimator = taught(layout, values[:12])
    estimates = estimator.estimate(12, seen(values[12], dark))
    assert set(estimates.reason) | {part.reason for part in estimates.holes} == {Reason.FAILED}
    assert estimator.health()["failed_solves"] == 1


def test_health_counts_holdouts_and_counts_late_data_once(outage):
    layout, values, dark, _ = outage
    estimator = taught(layout, values[:40])
    held = judge(layout, estimator.estimate(40, seen(values[40], dark)), values[40]).held[: dark.sum()]
    for silent in dark, False, False:
        estimator.observe(40, seen(values[40], silent))
    found = {(x["source"], x["scope"]): x for x in estimator.health()["coverage"] if x["kind"] == "noise"}
    assert (found["late", "sensor"]["samples"], found["late", "sensor"]["coverage"]) == (
        dark.sum(),
        held.mean(),
    )
    assert found["late", "district"]["samples"] == 4
    assert found["shadow", "sensor"]["coverage"] > 0.9


def test_a_snapshot_loads_into_a_reordered_and_smaller_layout(outage):
    layout, values, dark, estimator = outage
    kept = np.arange(len(dark))[:15:-1]
    changed = Estimator(Layout(layout.city.take(kept), len(kept), layout.timing))
    changed.restore(estimator.snapshot())
    before = estimator.estimate(40, seen(values[40], dark))
    after = changed.estimate(40, seen(values[40, kept], dark[kept]))
    plain = slice(dark.sum())
    assert (np.abs(after.mean[plain][::-1] - before.mean[plain]) < 0.5 * before.sd[plain]).all()
    np.testing.assert_allclose(after.sd[plain][::-1], before.sd[plain], rtol=0.35)


def test_learned_pairs_survive_a_snapshot():
    layout = layout_at(town(3, 1).city.xy_m, np.arange(9), np.zeros(9, int), window_s=3600)
    values, dark = weather(layout, 201), np.arange(9) < 2
    estimator, restored = taught(layout, values[:200], learn_every=20), Estimator(layout)
    restored.restore(estimator.snapshot())
    before, after = (each.estimate(200, seen(values[200], dark)) for each in (estimator, restored))
    np.testing.assert_allclose(np.r_[after.mean, after.sd], np.r_[before.mean, before.sd])


def test_a_damaged_snapshot_is_refused_and_changes_nothing(outage):
    _, values, dark, estimator = outage
    before = estimator.estimate(40, seen(values[40], dark))
    for state in b"", b"\x01", estimator.snapshot()[:-100]:
        with pytest.raises(Damaged):
            estimator.restore(state)
    np.testing.assert_array_equal(estimator.estimate(40, seen(values[40], dark)).mean, before.mean)


def test_a_gap_filled_after_live_data_has_resumed_is_unknown_without_solving(monkeypatch):
    layout, solved = town(), []
    values = weather(layout, 110)
    estimator, nothing = taught(layout, values[:100], learn_every=0), seen(values[0], True)
    solve = methods.solve
    monkeypatch.setattr(methods, "solve", lambda *given: solved.append(given[3]) or solve(*given))
    for window in range(100, 460):
        if window % 10 == 0:
            estimator.observe(450 + window // 10, seen(values[100 + window // 10 % 10]))
        estimates = estimator.estimate(window, nothing)
        assert (estimates.reason == (Reason.KNOWN if window < 102 else Reason.NO_NEIGHBOURS)).all()
        estimator.observe(window, nothing)
    assert solved == [100, 101]
