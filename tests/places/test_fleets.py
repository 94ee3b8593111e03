"""Watched places among devices on hubs."""

import numpy as np
import pytest

from benchmarks.accuracy.fleet import Fleet, open_alerts, position, verdicts
from benchmarks.accuracy.fleets import source
from vicinal import native
from vicinal.core.sensors.places import Places, geocentric_m
from vicinal.core.settings.rules import Rule
from vicinal.places.surface import Network
from vicinal.results.table import place_values, sensor_values

EVERY = 4


def watching(spots_m, count, side_m, **settings):
    ids = tuple(f"p{number}" for number in range(len(spots_m)))
    lat, lon = (tuple(each.tolist()) for each in position(np.array(spots_m, float)))
    places = Places(ids, lat, lon, (0,) * len(ids), ("town",) * len(ids))
    rule = Rule("school", "pm25", 55.5, average_s=40, duration_s=10, clear_s=40, places=ids)
    return Fleet(count, side_m, rules=[rule], places=places, districts=["town"] * count, **settings)


def in_turn(fleet, air):
    return np.where((fleet.window - np.arange(len(air))) % EVERY == 0, air, np.nan)


def test_a_small_outage_among_slow_devices_has_room_for_a_fire():
    fleet = watching([(2000, 2000)], 600, 4000)
    away_m = fleet.away_m((2000, 2000))
    dead = np.argsort(away_m)[:12]
    for window in range(24):
        sent = in_turn(fleet, air := fleet.air(10) + source(away_m, 80) * (window > 16))
        sent[dead] *= np.nan if window >= 12 else 1
        block = fleet.publish(sent)
    high = sensor_values(fleet.layout, block.sensors, 0.95).hi
    assert verdicts(block) == ["undecided"] and (high[dead] > 310).all()
    assert np.median(np.delete(high, dead)) < 30 and (high[dead] > air[dead]).all()


def test_a_place_in_a_small_hole_is_undecided_beside_a_large_outage():
    fleet = watching([(3000, 3000), (3000, 500)], 900, 4000)
    silent = fleet.xy_m[:, 0] < 1400
    silent[np.argsort(fleet.away_m((3000, 3000)))[:6]] = True
    for window in range(16):
        block = fleet.publish(np.where(silent & (window >= 10), np.nan, fleet.air(10)))
    assert verdicts(block) == ["undecided", "under"]


@pytest.mark.parametrize("count", [40, 300])
def test_a_places_alert_ends_among_slow_devices(count):
    side_m = 170 * count**0.5
    fleet = watching(side_m * np.array([(0.3, 0.3), (0.5, 0.7), (0.7, 0.4)]), count, side_m)
    opened = set()
    for window in range(50):
        block = fleet.publish(
            in_turn(fleet, fleet.air(np.interp(window, (10, 14, 26, 30), (10, 150, 150, 10))))
        )
        opened |= open_alerts(block)
    assert len(opened) == 3 and not open_alerts(block)


@pytest.mark.parametrize("count", [25, 45, 100])
def test_no_place_is_under_against_its_own_bound(count):
    fleet = watching([(300, 300), (500, 700)], count, 1000)
    for _ in range(8):
        block = fleet.publish(fleet.air(10))
    is_under = place_values(fleet.layout, block.places, 0.95).hi < 55.5
    assert [each == "under" for each in verdicts(block)] == is_under.tolist()


def test_devices_on_one_pole_have_one_order_with_and_without_the_extension(monkeypatch):
    random = np.random.default_rng(0)
    poles, spots = (geocentric_m(*position(6000 * random.random((count, 2)))) for count in (150, 200))
    found = Network(poles.repeat(2, axis=0)).around(spots).near
    monkeypatch.setattr(native, "compiled", None)
    assert np.array_equal(Network(poles.repeat(2, axis=0)).around(spots).near, found)
