import numpy as np
import pytest

from tests.estimator.towns import town
from tests.native import needs_extension
from vicinal import native
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import BLOCKS, SPAN_MAX, History


def fresh(side=2, each=3):
    city = town(side, each).city
    return History(Geometry(city.xy_m, city.gateway)), len(city)


@pytest.mark.parametrize("seed", range(8))
def test_every_block_holds_the_mean_of_its_windows_in_any_order(seed):
    random, (history, sensors) = np.random.default_rng(seed), fresh()
    values = random.normal(size=(400, sensors))
    order = np.argsort(np.arange(400) + random.exponential(10 * seed + 0.1, 400))
    skipped = random.random(400) < 0.1
    for window in order[~skipped[order]]:
        history.add(int(window), values[window])
    values[skipped] = np.nan
    past = history.before(400, np.arange(sensors))
    assert len(past.total) <= BLOCKS
    assert past.count.sum() == np.isfinite(values).sum()
    for block, (newest, end) in enumerate(zip(past.edges, past.edges[1:], strict=False)):
        expected = np.nansum(values[401 - end : 401 - newest], axis=0)
        np.testing.assert_allclose(past.total[block], expected, atol=1e-4)


def test_a_trend_does_not_bias_a_sensor_that_missed_some_of_a_block():
    history, sensors = fresh()
    for window in range(1000):
        history.add(window, np.r_[[np.nan if window % 7 < 3 else window], np.full(sensors - 1, window)])
    past = history.before(1000, np.arange(2))
    means = past.total[past.count.all(axis=1)] / past.count[past.count.all(axis=1)]
    np.testing.assert_allclose(means[:, 0], means[:, 1], atol=0.01)


def test_a_window_given_again_replaces_itself():
    history, sensors = fresh()
    history.add(7, np.r_[np.nan, np.ones(sensors - 1)])
    history.add(7, np.full(sensors, 2.0))
    past = history.before(8, np.arange(sensors))
    assert (past.total == 2).all()
    assert (past.count == 1).all()


def test_a_revision_without_the_halo_leaves_the_halos_readings():
    history, sensors = fresh()
    halo = np.arange(sensors) >= sensors // 2
    history.add(7, np.ones(sensors), halo)
    history.add(7, np.where(halo | (np.arange(sensors) == 0), np.nan, 2.0), halo)
    (values,) = history.before(8, np.arange(sensors)).values()
    np.testing.assert_array_equal(values, np.r_[np.nan, np.where(halo, 1.0, 2.0)[1:]])


def test_what_is_too_old_is_forgotten():
    history, sensors = fresh()
    for window in 0, 1, 3 * SPAN_MAX, 2:
        history.add(window, np.ones(sensors))
    assert history.before(3 * SPAN_MAX + 1, np.arange(sensors)).count.sum() == sensors


def test_the_moment_that_an_outage_began_stays_an_edge():
    history, sensors = fresh()
    for window in range(1500):
        history.add(window, np.r_[[np.nan if window >= 333 else 1.0], np.ones(sensors - 1)])
    assert 333 in history.edges


def test_a_clusters_mean_does_not_jump_when_a_biased_member_leaves():
    history, sensors = fresh(5, 8)
    values = np.random.default_rng(0).normal(0, 5, sensors)
    history.add(0, values)
    without = np.where(np.arange(sensors) % 8 == 0, np.nan, values)
    np.testing.assert_allclose(
        history.columns(without)[sensors:], history.columns(values)[sensors:], atol=1e-5
    )


@needs_extension
def test_the_compiled_past_is_that_of_numpy(monkeypatch):
    random, (history, sensors) = np.random.default_rng(0), fresh()
    for window in range(100):
        history.add(window, np.where(random.random(sensors) < 0.3, np.nan, random.normal(size=sensors)))
    with pytest.raises(ValueError, match="no such row or column"):
        history.before(100, np.array([history.total.shape[1]]))
    asked = [(window, random.integers(sensors + 2, size=size)) for window in (0, 70, 100) for size in (0, 30)]
    compiled = [vars(history.before(*each)) for each in asked]
    monkeypatch.setattr(native, "compiled", None)
    np.testing.assert_equal(compiled, [vars(history.before(*each)) for each in asked])
