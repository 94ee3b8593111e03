"""The stated source at its fastest and sharpest: whole at once, or with a flat top that ends in a step."""

import numpy as np
import pytest
from scipy.spatial.distance import cdist

from benchmarks.accuracy.stories import judge as stories
from benchmarks.accuracy.stories.plots import QUICK
from benchmarks.accuracy.stories.town import Town
from tests.estimator.towns import dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.bounds.events import strength
from vicinal.core.bounds.spread import offsets_at
from vicinal.core.quantities.kinds import Kind
from vicinal.estimator.plume.pools import SEEN_M

DARK_FROM = 40
KINDS = Kind.PM25, Kind.TEMPERATURE, Kind.NOISE


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("shape", ["bell", "flat"])
@pytest.mark.parametrize("window", [DARK_FROM, DARK_FROM + 1, DARK_FROM + 20])
def test_a_district_holds_a_sudden_source_at_one_dead_gateway(kind, shape, window):
    layout = town(6, 12, kind=kind)
    dark, xy_m, spec = hole(layout, 1, (150, 150)), layout.city.xy_m, layout.kinds[kind]
    away_m = np.hypot(*(xy_m - xy_m[dark].mean(axis=0)).T)
    shares = np.exp(-0.5 * (away_m / 40) ** 2) if shape == "bell" else dark & (away_m < spec.source_width_m)
    values = weather(layout, window + 1)
    values[DARK_FROM:] += strength(spec) * shares
    estimator = taught(layout, values[:window], dark_from(values, dark, DARK_FROM), learn_every=20)
    estimates = estimator.estimate(window, seen(values[window], dark))
    assert judge(layout, estimates, values[window]).district_held[0]


@pytest.mark.parametrize("kind", ["pm25", "temperature", "noise"])
def test_a_short_outage_holds_though_the_source_is_whole_in_the_second_that_the_gateways_die(kind):
    story = Town(np.random.default_rng(0), kind, 6, 12, QUICK, 46)
    bell = np.exp(-0.5 * (np.hypot(*(story.xy_m - 200).T) / 110) ** 2)
    story.truth += strength(story.spec) * np.outer(bell, story.time_s >= 400)
    story.silence(np.isin(story.gateway, (0, 1, 6, 7)), 400)
    assert stories.judge(story).holds


@pytest.mark.parametrize("kind", KINDS[:2])
@pytest.mark.parametrize(("gateways", "each"), [(1, 30), (4, 8), (16, 2)])
def test_no_pool_in_a_small_outage_exceeds_a_district_or_too_many_sensors(kind, gateways, each):
    """The slow twin of `plume.pools`."""
    layout, random = town(8, each, kind=kind), np.random.default_rng(0)
    values, xy_m, spec = weather(layout, 42), layout.city.xy_m, layout.kinds[kind]
    dark = hole(layout, gateways, (300, 300))
    estimator = taught(layout, values[:41], dark_from(values, dark, DARK_FROM), learn_every=20)
    found = estimator.estimate(41, seen(values[41], dark))
    away_m = cdist(random.choice(xy_m[dark], 8000) + random.normal(0, 100, (8000, 2)), xy_m[dark])
    apart = cdist(xy_m[dark], xy_m[~dark]).min(axis=1) >= SEEN_M
    added = strength(spec) * ((away_m < spec.source_width_m) & apart)
    members = layout.row_total[found.rows, None] == [each.total for each in found.holes]
    for confidence in np.arange(0.5, 0.991, 0.005):
        upper = offsets_at(found.curves, confidence)[:, 1]
        assert (added > found.sd * upper[found.shape]).mean(axis=1).max() <= 1 - confidence + 0.02
        rooms = [np.sqrt(each.covariance.sum()) * upper[each.shape] for each in found.holes]
        assert ((added @ members).max(axis=0) <= rooms).all()


@pytest.mark.parametrize(("each", "stretch"), [(8, 1), (2, 1), (2, 2)])
@pytest.mark.parametrize("width_m", [10, 160])
def test_a_run_holds_with_a_source_on_a_place_among_silent_sensors(each, stretch, width_m):
    """The sensors stand 110 to 430 m apart. The place is the nearest one to a silent sensor."""
    story = Town(np.random.default_rng(each), "pm25", 6, each, QUICK, 50)
    story.xy_m, dark = stretch * story.xy_m, np.isin(story.gateway, (14, 15))
    away_m = cdist(story.xy_m[dark], story.xy_m[dark]) + 1e6 * np.eye(dark.sum())
    place = np.flatnonzero(dark)[away_m.min(axis=1).argmin()]
    story.has_sensor[place], story.judged_from_s = False, 400
    bell = np.exp(-0.5 * (np.hypot(*(story.xy_m - story.xy_m[place]).T) / width_m) ** 2)
    story.truth += 300 * np.outer(bell, story.time_s >= 400)
    story.silence(dark, 400)
    assert stories.judge(story).holds
