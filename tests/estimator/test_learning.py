"""Learning comes in small steps, can be shared, and can be starved without making bounds wrong."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.errors import Damaged
from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.layout import Layout
from vicinal.estimator import engine
from vicinal.estimator.engine import Estimator
from vicinal.estimator.fit.whittle import Fitter
from vicinal.estimator.kriging.solver import Solver


@pytest.fixture
def fits(monkeypatch):
    """The window of each fit."""
    windows, fit = [], Fitter.fit
    monkeypatch.setattr(Fitter, "fit", lambda *given: windows.append(given[2]) or fit(*given))
    return windows


def widths(layout, estimator, window, values, dark):
    return judge(layout, estimator.estimate(window, seen(values[window], dark)), values[window]).width


@pytest.mark.parametrize("step_s", [engine.STEP_S, np.inf])
def test_a_step_fits_at_most_one_kind_and_the_steps_end(fits, monkeypatch, step_s):
    """Unless time cuts them short, each kind takes two."""
    monkeypatch.setattr(engine, "STEP_S", step_s)
    layout = town(kind=np.arange(800) % 3)
    estimator, steps, more = taught(layout, weather(layout, 20), learn_every=0), 0, True
    while more:
        before, more, steps = len(fits), estimator.learn_step(), steps + 1
        assert len(fits) - before <= 1
    assert steps == 6 if step_s == np.inf else steps >= 6
    assert len(fits) == 3
    assert not estimator.learn_step()
    assert len(fits) == 3


def test_learning_gives_the_same_however_often_it_is_put_down(monkeypatch):
    layout = town()
    values, learned = weather(layout, 21, wind_m=40 + 0j), []
    for step_s in 0, np.inf:
        monkeypatch.setattr(engine, "STEP_S", step_s)
        estimator, steps = taught(layout, values[:20], learn_every=0), 1
        while estimator.learn_step():
            steps += 1
        learned.append((steps, estimator.parameters()))
    assert learned[0][0] > 10 * learned[1][0]
    assert learned[0][1] == learned[1][1]


def test_a_lasting_outage_is_factored_between_windows_and_never_while_estimating(monkeypatch):
    layout = town()
    values, dark = weather(layout, 60, wind_m=40 + 0j), hole(layout, 12)
    estimator, built, build = taught(layout, values[:30]), [], Solver.__init__
    monkeypatch.setattr(Solver, "__init__", lambda *given: built.append(1) or build(*given))
    for window in range(30, 60):
        built.clear()
        estimator.estimate(window, seen(values[window], dark))
        assert len(built) == (window == 30)
        estimator.observe(window, seen(values[window], dark))
        estimator.learn()


def test_a_settled_model_refits_at_its_pace_and_never_while_it_estimates(fits):
    layout = town(6, 5)
    values, dark = weather(layout, 96), hole(layout, 4)
    estimator = taught(layout, values[:60], dark_from(values, dark, 50), learn_every=1)
    fits.clear()
    for window in range(60, 96):
        estimator.estimate(window, seen(values[window], dark))
        assert window not in fits
        estimator.observe(window, seen(values[window], dark))
        estimator.learn()
    assert set(np.diff(fits)) == {2}


def test_a_standby_with_the_learners_parameters_gives_the_same_bounds_without_fitting(fits):
    layout = town(kind=Kind.NOISE)
    values, dark = weather(layout, 61, wind_m=40 + 0j), hole(layout, 9)
    silent = dark_from(values, dark, 45)
    learner, standby = (taught(layout, values[:60], silent, learn_every=every) for every in (1, 0))
    old = taught(layout, values[:20]).parameters()
    fits.clear()
    for parameters in learner.parameters(), old:
        standby.adopt(parameters)
    expected = widths(layout, learner, 60, values, dark)
    np.testing.assert_allclose(widths(layout, standby, 60, values, dark), expected, rtol=1e-3)
    assert standby.health() == learner.health()
    assert not fits
    with pytest.raises(Damaged):
        standby.adopt(old[:-50])


def test_parameters_of_another_city_are_not_taken_for_a_kernel(fits):
    layout, sparse = town(), town(block_m=900)
    values = weather(layout, 21)
    estimator = taught(layout, values[:20], learn_every=0)
    estimator.adopt(taught(sparse, values[:20]).parameters())
    fits.clear()
    estimator.estimate(20, seen(values[20], hole(layout, 4)))
    assert fits == [20]


@pytest.mark.usefixtures("_no_room")
def test_a_starved_model_widens_and_in_the_end_fits_again(fits):
    layout = town(kind=Kind.NOISE)
    values, dark = weather(layout, 150), hole(layout, 9)
    fed, starved = (taught(layout, values[:80], learn_every=2) for _ in range(2))
    for window in range(80, 132):
        for each in fed, starved:
            each.observe(window, seen(values[window], dark & (window >= 122)))
        fed.learn()
    fits.clear()
    wider = widths(layout, starved, 132, values, dark) / widths(layout, fed, 132, values, dark)
    assert np.median(wider) > 1.15
    assert not fits
    starved.estimate(149, seen(values[149], dark))
    assert fits == [149]


def moved(layout: Layout, sensor: int, metres: float) -> Layout:
    lat = layout.city.lat + (np.arange(len(layout.city)) == sensor) * metres / 111_195
    return replace(layout, city=replace(layout.city, lat=lat))


@pytest.mark.parametrize(("metres", "remembered"), [(2, True), (200, False)])
def test_a_sensor_that_has_moved_leaves_its_offset_behind(metres, remembered):
    layout = town()
    values, silent = weather(layout, 31), np.arange(800) == 300
    estimator = Estimator(moved(layout, 300, metres))
    estimator.restore(taught(layout, values[:30] + 6 * silent).snapshot())
    estimates = estimator.estimate(30, seen(values[30], silent))
    assert judge(layout, estimates, values[30] + 6 * remembered).held.all()
    likely = replace(estimates, curves=estimates.likely_curves)
    assert judge(layout, likely, values[30] + 6 * remembered).held.all()
    assert not judge(layout, likely, values[30] + 6 * (not remembered), 0.999).held.any()


def test_a_forgotten_drift_is_not_carried_into_the_estimate():
    layout = town()
    values, silent = weather(layout, 41), np.arange(800) == 300
    drift = 0.3 * (np.arange(40)[:, None] - 33).clip(0) * silent
    estimator = taught(layout, values[:40] + drift)
    assert not judge(layout, estimator.estimate(40, seen(values[40], silent)), values[40]).held.any()
    estimator.forget(np.flatnonzero(silent), 8)
    assert judge(layout, estimator.estimate(40, seen(values[40], silent)), values[40]).held.all()


@pytest.mark.parametrize("flapping", [False, True])
def test_solvers_are_built_ahead_only_for_a_silence_that_lasts(flapping):
    layout = town(6, 8)
    values = weather(layout, 26)
    estimator = taught(layout, values[:20])
    for window in range(20, 26):
        heard = seen(values[window], layout.city.gateway == (window if flapping else 20))
        estimator.estimate(window, heard)
        estimator.observe(window, heard)
    [model], prepared = estimator._models, []
    model.by_kernel.prepare = lambda window, _: iter([prepared.append(window)]) if not prepared else iter(())
    for _ in range(10):
        estimator.learn_step()
    assert prepared == ([] if flapping else [26])
