"""The lowest and highest hour, and the local months and years that it may be taken over."""

import itertools
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from vicinal.core.bounds.spread import NORMAL_CURVE
from vicinal.results.extremes import extreme_hour
from vicinal.results.periods import months_from
from vicinal.results.rollup import VERSION_BASE, Rolled


def extreme(mean, sd, highest):
    """Of (hours, rows) of temperatures, each at version 2."""
    rows, mean, sd = mean.shape[1], mean.ravel(), np.broadcast_to(sd, mean.shape).ravel()
    exact, ones = (sd == 0) & np.isfinite(mean), np.ones(len(mean))
    versions = np.full(len(mean), VERSION_BASE + 2)
    hours = Rolled(mean, sd[:, None, None] * NORMAL_CURVE, exact, ones, exact * ones, ones < 0, versions)
    return extreme_hour(hours, np.zeros(rows, int), highest)


def test_it_is_exact_with_every_hour_and_unknown_without_three_quarters():
    mean = np.tile(np.arange(24.0)[:, None], 3)
    mean[18:, 1], mean[17:, 2] = np.nan, np.nan
    high, low = extreme(mean, 0.0, True), extreme(mean, 0.0, False)
    assert high.status == low.status == ["exact", "partial", "unknown"]
    assert (high.mean[:2].tolist(), low.mean[:2].tolist()) == ([23, 17], [0, 0])
    lo, hi = high.bound(0.95)
    assert (lo[0], hi[0], lo[1]) == (23, 23, 17) and hi[1] > 23
    assert high.version.tolist() == [VERSION_BASE + 48] * 3


@pytest.mark.parametrize("highest", [False, True])
@pytest.mark.parametrize("confidence", [0.5, 0.8, 0.95])
def test_the_bound_holds_when_many_estimated_hours_are_nearly_level(highest, confidence):
    random = np.random.default_rng(1)
    mean = random.normal(20, 0.1, (24, 4000))
    truth = (np.max if highest else np.min)(random.normal(mean, 1.0), 0)
    lo, hi = extreme(mean, 1.0, highest).bound(confidence)
    assert np.mean((lo <= truth) & (truth <= hi)) >= confidence


def test_an_estimate_far_below_the_highest_hour_does_not_widen_it():
    lo, hi = extreme(np.array([[10.0], [30.0]]), np.array([[1.0], [0.0]]), True).bound(0.999)
    assert lo == hi == 30


@pytest.mark.parametrize(("length", "starts"), [(1, ["2026-12", "2027-01"]), (12, ["2026-01", "2027-01"])])
def test_months_and_years_begin_at_local_midnight(length, starts):
    zone = ZoneInfo("Australia/Adelaide")
    periods = itertools.islice(months_from(datetime(2026, 12, 1, tzinfo=zone).timestamp(), zone, length), 2)
    found = [datetime.fromtimestamp(start_s, zone).isoformat() for start_s, _ in periods]
    assert found == [f"{month}-01T00:00:00+10:30" for month in starts]
