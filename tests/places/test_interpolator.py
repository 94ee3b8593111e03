"""Estimates for spots, judged by sensors that are taken off the list."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial import KDTree

from tests.estimator.towns import METRES_PER_DEGREE, hole, town, weather
from tests.places.hearing import heard
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import NORMAL_CURVE
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.places import geocentric_m
from vicinal.core.settings.layout import Layout
from vicinal.places.interpolator import Interpolator, Purpose
from vicinal.results.block import APART, NO_SUSPECTS, Suspects
from vicinal.results.table import ResultStatus, place_values

TOWN = town(kind=Kind.PM25)
VALUES = weather(TOWN, 1)[0]


def at(layout, rows, xy_m, confidence=0.95, interpolator=None, suspects=NO_SUSPECTS, purpose=Purpose.RESULT):
    interpolator = interpolator or Interpolator(layout)
    spots = interpolator.spots(geocentric_m(*np.array(xy_m).T[::-1] / METRES_PER_DEGREE))
    found = interpolator.rows(interpolator.fields(rows, suspects), spots, purpose)
    return place_values(layout, found, confidence, likely=True)


@pytest.mark.parametrize("kind", [Kind.TEMPERATURE, Kind.PM25])
@pytest.mark.parametrize("confidence", [0.5, 0.8, 0.95, 0.99])
def test_bounds_hold_what_hidden_sensors_read_and_are_not_much_wider(kind, confidence):
    whole = town(16, 8, kind=kind)
    values, city, hidden = weather(whole, 1)[0], whole.city, np.arange(whole.owned) % 3 == 0
    layout = Layout(city.take(np.flatnonzero(~hidden)), np.count_nonzero(~hidden))
    spots_m = np.column_stack([city.lon, city.lat])[hidden] * METRES_PER_DEGREE
    found, truth = at(layout, heard(values[~hidden]), spots_m, confidence), values[hidden]
    assert np.mean((found.lo <= truth) & (truth <= found.hi)) >= confidence - 0.02
    assert np.nanmean(found.hi - found.lo) < 1.5 * 2 * np.nanquantile(np.abs(found.mean - truth), confidence)
    assert np.nanstd(found.mean - truth) < 0.8 * truth.std()


def test_twins_on_one_pole_do_not_vouch_for_each_other():
    layout = Layout(TOWN.city.take(np.arange(TOWN.owned).repeat(2)), 2 * TOWN.owned)
    single, twinned = (
        at(TOWN, heard(VALUES), [(1500, 1500)]),
        at(layout, heard(VALUES.repeat(2)), [(1500, 1500)]),
    )
    assert twinned.hi - twinned.lo == pytest.approx(single.hi - single.lo, rel=0.3)


def test_a_spot_is_unknown_far_away_among_unknown_sensors_and_in_a_tiny_network():
    rows, dark = heard(VALUES), hole(TOWN, 30, (-1500, -1500))
    rows.count[dark], rows.reason[dark] = 0, Reason.LEARNING
    found = at(TOWN, rows, [(2500, 2500), (4500, 1500), (100, 100)])
    assert found.reason.tolist() == [Reason.KNOWN, Reason.NO_NEIGHBOURS, Reason.LEARNING]
    assert found.status.tolist() == [ResultStatus.PARTIAL, ResultStatus.UNKNOWN, ResultStatus.UNKNOWN]
    tiny = at(Layout(TOWN.city.take(np.arange(3)), 3), heard(VALUES[:3]), [(100, 100)])
    assert tiny.reason == Reason.UNVOUCHED


def test_in_a_hole_a_spot_has_its_neighbours_room_but_its_likely_range_does_not():
    rows, dark = heard(VALUES), hole(TOWN, 30, (-1500, -1500))
    rows.count[dark], rows.sd[dark] = 0, 1
    rows = replace(rows, curves=NORMAL_CURVE[None] * [[1], [50]], likely_curves=NORMAL_CURVE[None])
    found = at(TOWN, rows, [(400, 400), (2500, 2500)])
    assert (found.hi - found.mean > 98).tolist() == [True, False]
    assert 2 < found.likely_hi[0] - found.mean[0] < 4
    assert found.likely_hi[1] == found.hi[1]


@pytest.mark.parametrize(("away_m", "has_room"), [(30, True), (450, True), (550, False)])
def test_a_spot_has_the_whole_room_of_its_nearest_sensor_within_three_widths_of_a_source(away_m, has_room):
    layout = town(6, 1, kind=Kind.PM25, block_m=1500)
    sensors_m = np.column_stack([layout.city.lon, layout.city.lat]) * METRES_PER_DEGREE
    rows, alone = heard(weather(layout, 1)[0]), KDTree(sensors_m).query(sensors_m, [2])[0].argmax()
    rows.count[alone], rows.sd[alone] = 0, 1
    rows = replace(rows, curves=NORMAL_CURVE[None] + [[0], [300]], likely_curves=NORMAL_CURVE[None])
    found = at(layout, rows, [sensors_m[alone] + (away_m, 0)])
    assert (found.hi - found.mean > 300) == has_room


def test_a_spot_has_the_same_result_whatever_else_was_asked_for():
    spots_m, interpolator = np.random.default_rng(0).uniform(0, 3000, (40, 2)), Interpolator(TOWN)
    at(TOWN, heard(VALUES + 1), spots_m, interpolator=interpolator)
    rows, dark = heard(VALUES), hole(TOWN, 30, (-1500, -1500))
    rows.count[dark], rows.sd[dark], rows.reason[::17], rows.count[::17] = 0, 1, Reason.NEVER_SEEN, 0
    together, fresh = at(TOWN, rows, spots_m, interpolator=interpolator), Interpolator(TOWN)
    alone = [at(TOWN, rows, [spot], interpolator=fresh) for spot in spots_m]
    for name in ("mean", "lo", "hi", "likely_hi"):
        np.testing.assert_array_equal(getattr(together, name), [getattr(each, name)[0] for each in alone])


def test_sensors_that_all_read_the_same_give_that_value():
    found = at(TOWN, heard(np.full(TOWN.owned, 7.0)), [(1500, 1500)])
    assert found.lo <= 7 <= found.hi
    assert found.hi - found.lo < 0.01


def few_thermometers():
    whole = town(kind=Kind.TEMPERATURE)
    return Layout(whole.city.take(np.arange(40) * whole.owned // 40), 40)


def test_a_few_sensors_that_happen_to_agree_do_not_vouch_for_every_spot_but_many_do():
    few, many = few_thermometers(), town(kind=Kind.TEMPERATURE)
    values = 20 + np.random.default_rng(0).normal(0, 0.1, many.owned)
    among_few = at(few, heard(values[:40]), [(1500, 1500)], purpose=Purpose.VERDICT)
    among_many = at(many, heard(values), [(1500, 1500)])
    assert 18 < among_few.lo < 19 and 21 < among_few.hi < 22
    assert among_many.hi - among_many.lo < 0.6


def test_among_few_sensors_a_bound_reaches_past_a_sunlit_neighbour_on_that_side_alone():
    layout, values = few_thermometers(), np.full(40, 20.0)
    sensors_m = np.column_stack([layout.city.lon, layout.city.lat]) * METRES_PER_DEGREE
    values[np.hypot(*(sensors_m - 1500).T).argsort()[4]] = 26
    found = at(layout, heard(values), [(1500, 1500)])
    assert found.hi > 28
    assert found.lo > 15


def beside_suspects(*read, purpose=Purpose.VERDICT):
    layout, count = few_thermometers(), len(read)
    rows = heard(20 + np.random.default_rng(0).normal(0, 0.1, 40))
    rows.count[:count], rows.sd[:count] = 0, 0.1
    suspects = Suspects(
        np.arange(count), np.full(count, APART[0]), np.zeros(count, int), np.array(read), rows.mean[:count]
    )
    return at(layout, rows, [(2000, 1500)], suspects=suspects, purpose=purpose)


def test_among_few_sensors_every_spot_may_be_like_one_that_is_suspect_for_its_warmth():
    found = beside_suspects(26.0, purpose=Purpose.RESULT)
    assert found.lo > 18 and 26 < found.likely_hi < 30 and found.hi >= found.likely_hi


def test_a_verdict_passes_over_one_warm_sensor_of_forty_but_not_over_two():
    assert beside_suspects(26.0).hi < 22
    assert beside_suspects(26.0, 27.0).hi > 26


@pytest.mark.parametrize("sensors", [12, 20, 40, 100])
def test_a_spot_is_hotter_than_its_verdict_allows_no_more_often_than_the_confidence_says(sensors):
    """Hot spots are more common than the misses that it allows. The other spots agree closely."""
    whole, random = town(kind=Kind.PM25), np.random.default_rng(sensors)
    layout = Layout(whole.city.take(np.arange(sensors) * whole.owned // sensors), sensors)
    interpolator, spots_m = Interpolator(layout), random.uniform(500, 2500, (50, 2))
    for share in 0.06, 0.09, 0.15:
        over = []
        for _ in range(40):
            air = random.normal(15, 0.5, sensors + 50) + 50 * (random.random(sensors + 50) < share)
            found = at(layout, heard(air[50:]), spots_m, 0.95, interpolator, purpose=Purpose.VERDICT)
            over.append((air[:50] > 55.5) & (found.hi < 55.5))
        assert np.mean(over) < 0.05


@pytest.mark.parametrize("read", [(60.0,), (60.0, 50.0), (14.0,), (14.0, -40.0), (14.0, -40.0, 60.0)])
def test_a_few_sensors_that_read_too_little_or_far_too_much_widen_no_spot(read):
    found = beside_suspects(*read)
    assert found.lo > 18 and found.hi < 22
    published = beside_suspects(*read, purpose=Purpose.RESULT)
    assert published.lo > 18 and published.hi < 28


@pytest.mark.parametrize(("read", "least", "most"), [(20.0, 26, 28), (24.0, 28, 30)])
def test_among_few_sensors_a_spot_may_be_hotter_than_any_of_theirs(read, least, most):
    found, plain = (beside_suspects(read, purpose=each) for each in (Purpose.RESULT, Purpose.VERDICT))
    assert plain.hi < least < found.hi < most
    assert found.lo == pytest.approx(plain.lo, abs=0.6) and found.likely_hi < max(read + 1.5, 22)


def test_a_plume_gives_no_room_to_spots_far_from_it():
    smoke = 300 * np.exp(-0.5 * ((TOWN.city.xy_m + 700) ** 2).sum(axis=1) / 160**2)
    found = at(TOWN, heard(VALUES + smoke), [(2600, 2600)], 0.99)
    assert found.hi - found.mean < 15
