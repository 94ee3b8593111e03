"""A failure in the arithmetic of one district, or one kind, stays its own."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.countries import country
from tests.estimator.towns import dark_from, hole, seen, taught, town, weather
from vicinal.core.bounds.estimates import Reason
from vicinal.core.quantities.kinds import Kind
from vicinal.estimator import model
from vicinal.estimator.kriging import neighbourhoods, posterior, solver


@pytest.fixture
def corners(monkeypatch):
    """Holes in two districts at opposite corners of a town. Returns a way to estimate them, and one hole."""
    monkeypatch.setattr(neighbourhoods, "CLUSTERS_MAX", 14)
    layout = town()
    values, near, far = weather(layout, 21), *(hole(layout, 3, (at, at)) for at in (-1200, 1200))
    estimator = taught(layout, values[:20], dark_from(values, near | far, 16), learn_every=0)
    return lambda: estimator.estimate(20, seen(values[20], near | far)), near


def assert_only_failed(sensors, estimates):
    assert (estimates.reason == np.where(sensors[estimates.rows], Reason.FAILED, Reason.KNOWN)).all()
    assert [each.reason for each in estimates.holes] == [Reason.FAILED, Reason.KNOWN]
    assert np.isfinite(estimates.curves).all() and 0 < estimates.holes[1].covariance.sum() < np.inf


def test_a_patch_that_cannot_be_solved_fails_no_other(corners, monkeypatch):
    estimate, near = corners
    build = solver.Solver.__init__

    def fail_in_the_west(self, geometry, spans, patch, known):
        if geometry.clusters.xy[patch.dark[0], 0] < 0:
            raise np.linalg.LinAlgError
        build(self, geometry, spans, patch, known)

    monkeypatch.setattr(solver.Solver, "__init__", fail_in_the_west)
    assert_only_failed(near, estimate())


@pytest.mark.parametrize("part", ["change", "own"])
def test_an_estimate_that_is_not_a_number_fails_no_other(corners, monkeypatch, part):
    estimate, near = corners
    downscale = posterior.downscale

    def spoiled(geometry, targets, *rest):
        found = downscale(geometry, targets, *rest)
        return replace(found, **{part: np.where(near[targets], np.nan, getattr(found, part))})

    monkeypatch.setattr(posterior, "downscale", spoiled)
    assert_only_failed(near, estimate())


def test_errors_that_seem_to_cancel_leave_their_district_a_variance(monkeypatch):
    layout = town()
    values, pair, downscale = weather(layout, 21), np.arange(len(layout.city)) < 3, posterior.downscale

    def opposed(*given):
        found = downscale(*given)
        return replace(found, mutual=-10 * np.abs(found.mutual).clip(found.own.max()))

    estimator = taught(layout, values[:20])
    monkeypatch.setattr(posterior, "downscale", opposed)
    estimates = estimator.estimate(20, seen(values[20], pair))
    assert estimates.holes[0].covariance.sum() > 0.025 * (estimates.sd**2).sum()


def failing_for_temperature(method):
    def call(self, *given):
        if self.members.channel == Kind.TEMPERATURE:
            raise ZeroDivisionError("a bug")
        return method(self, *given)

    return call


def test_a_bug_in_one_kind_fails_no_other_and_is_logged(monkeypatch, caplog):
    layout, values, silent, _ = country(200, 8)
    estimator = taught(layout, values[:-1], silent)
    monkeypatch.setattr(model.KindModel, "_sight", failing_for_temperature(model.KindModel._sight))
    estimates = estimator.estimate(7, seen(values[-1], silent[-1]))
    warm = layout.row_channel[estimates.rows] == Kind.TEMPERATURE
    assert ((estimates.reason == Reason.FAILED) == warm).all() and not warm.all()
    assert estimator.health()["failed_solves"] == 1 and "a bug" in caplog.text


def test_a_kind_that_cannot_take_a_window_keeps_it_from_no_other(monkeypatch):
    layout, values, silent, _ = country(200, 8)
    estimator = taught(layout, values[:-1], silent)
    monkeypatch.setattr(model.KindModel, "observe", failing_for_temperature(model.KindModel.observe))
    with pytest.raises(ZeroDivisionError):
        estimator.observe(7, seen(values[-1]))
    assert (np.isfinite(estimator.remembered(7)[1]) >= (layout.city.kind == Kind.PM25)).all()
