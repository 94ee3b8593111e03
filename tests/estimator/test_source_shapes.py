"""The stated source at one dead gateway, at its fastest. `test_limits` has a faster and a sharper one."""

import numpy as np
import pytest

from benchmarks.accuracy.stories import judge as stories
from benchmarks.accuracy.stories.plots import QUICK
from benchmarks.accuracy.stories.town import Town
from tests.estimator.towns import dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.bounds.events import strength
from vicinal.core.quantities.kinds import Kind

DARK_FROM = 40


@pytest.mark.parametrize(("kind", "rise_windows"), [(Kind.PM25, 12), (Kind.TEMPERATURE, 12), (Kind.NOISE, 1)])
@pytest.mark.parametrize("window", [DARK_FROM, DARK_FROM + 5, DARK_FROM + 20])
def test_a_district_holds_the_stated_source_at_one_dead_gateway(kind, rise_windows, window):
    layout = town(6, 12, kind=kind)
    dark, xy_m = hole(layout, 1, (150, 150)), layout.city.xy_m
    bell = np.exp(-0.5 * (np.hypot(*(xy_m - xy_m[dark].mean(axis=0)).T) / 40) ** 2)
    grown = ((np.arange(window + 1) - DARK_FROM + 1) / rise_windows).clip(0, 1)
    values = weather(layout, window + 1) + strength(layout.kinds[kind]) * np.outer(grown, bell)
    estimator = taught(layout, values[:window], dark_from(values, dark, DARK_FROM), learn_every=20)
    estimates = estimator.estimate(window, seen(values[window], dark))
    assert judge(layout, estimates, values[window]).district_held[0]


@pytest.mark.parametrize(("kind", "rise_s"), [("pm25", 120), ("temperature", 120), ("noise", 1)])
def test_a_short_outage_holds_though_the_source_starts_in_the_second_that_the_gateways_die(kind, rise_s):
    story = Town(np.random.default_rng(0), kind, 6, 12, QUICK, 46)
    dark = np.isin(story.gateway, (0, 1, 6, 7))
    bell = np.exp(-0.5 * (np.hypot(*(story.xy_m - 200).T) / 110) ** 2)
    story.truth += strength(story.spec) * np.outer(bell, ((story.time_s - 390) / rise_s).clip(0, 1))
    story.silence(dark, 400)
    assert stories.judge(story).holds
