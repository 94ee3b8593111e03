"""Bounds on missed readings hold for unlike siblings, shared gaps, loud events and sensors at a floor."""

import numpy as np
import pytest
from scipy.signal import lfilter

from vicinal.core.quantities.kinds import LEQ, Kind
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.publisher.publisher import Publisher
from vicinal.results.table import ResultStatus, district_values, sensor_values


def wandering(rng, shape, memory):
    """Series of unit variance that remember `memory` readings."""
    keep = np.exp(-1 / memory)
    return lfilter([np.sqrt(1 - keep**2)], [1, -keep], rng.normal(size=shape))


def publish(kind, values, lost, each, districts=1, timing=Timing(), channel=None):  # noqa: B008
    """For sensors and for districts: the partial results' `lo`, `mean`, `hi` and truth, at 95%."""
    rng, places, size = np.random.default_rng(0), np.arange(len(values)), timing.readings
    gateways = [f"g{place // each:03}" for place in places]
    lat, lon = 50 + (places // each + rng.random(len(places))) * 2e-3, 5 + rng.random(len(places)) * 2e-3
    names, owners = [f"s{place:04}" for place in places], [f"d{p // each % districts}" for p in places]
    city = City.from_columns(names, gateways, owners, np.full(len(places), kind), lat, lon)
    layout, order = Layout(city, len(city), timing), [int(name[1:]) for name in city.sensor_ids]
    closers = [Aggregator(city.roster(at), timing, layout.kinds) for at in range(len(city.members))]
    publisher, found, channel = Publisher(layout, []), ([], []), channel or kind
    values, heard = values[order], np.where(lost, np.nan, values)[order].astype(np.float32)
    for window in range(values.shape[1] // size):
        span = slice(window * size, (window + 1) * size)
        reports = [c.close(window, heard[rows, span]) for c, rows in zip(closers, city.members, strict=True)]
        block = publisher.first(window, list(filter(None, reports)), [], overloaded=True)
        own = values[layout.row_sensor, span]
        linear = (10 ** (own / 10) if channel == LEQ else own).mean(axis=1)
        scopes = (
            (sensor_values(layout, block.sensors, 0.95), layout.row_channel, linear),
            (
                district_values(layout, block.summary.districts, 0.95),
                layout.total_channel,
                np.bincount(layout.row_total, linear) / layout.total_size,
            ),
        )
        for rows, (results, channels, truth) in zip(found, scopes, strict=True):
            truth = 10 * np.log10(truth) if channel == LEQ else truth
            wanted = (results.status == ResultStatus.PARTIAL) & (channels == channel)
            rows.append(np.array([results.lo, results.mean, results.hi, truth])[:, wanted])
    return [np.hstack(rows) for rows in found]


def coverage(rows):
    lo, _, hi, truth = rows
    return np.mean((lo <= truth + 1e-5) & (truth - 1e-5 <= hi))


@pytest.mark.parametrize("steady_sd", [0.03, 0.3])
def test_a_noisy_sensor_that_is_seldom_heard_is_not_bounded_like_its_steady_siblings(steady_sd):
    rng, shape = np.random.default_rng(1), (40, 600)
    noisy = np.arange(40)[:, None] % 5 < 2
    values = 20 + wandering(rng, (1, 600), 200) + np.where(noisy, 3, steady_sd) * rng.normal(size=shape)
    lost = noisy & ((np.arange(600) + rng.integers(10, size=(40, 1))) % 10 > 0)
    sensors, districts = publish(Kind.PM25, values, lost, each=10, districts=4)
    assert coverage(sensors) >= 0.93 and coverage(districts) >= 0.93


def test_gateways_of_one_sensor_that_miss_the_same_minutes_err_together():
    rng, shape = np.random.default_rng(2), (40, 2400)
    values = 10 * np.exp(0.4 * wandering(rng, (1, 2400), 60) + 0.02 * rng.normal(size=shape))
    lost = np.broadcast_to(wandering(rng, (1, 2400), 10) > 1, shape)
    _, districts = publish(Kind.PM25, values, lost, each=1, timing=Timing(3600, 150))
    assert districts.shape[1] > 40 and coverage(districts) >= 0.93


@pytest.mark.parametrize("vehicles", [False, True])
def test_lost_readings_do_not_bias_a_districts_leq(vehicles):
    rng, shape = np.random.default_rng(3), (1200, 300)
    passes = (rng.random(shape) < 0.03) * rng.exponential(8, shape).clip(0, 25)
    values = 55 + 3 * rng.normal(size=(1200, 1))
    values = values + (1.5 * wandering(rng, shape, 8) + passes if vehicles else 3 * rng.normal(size=shape))
    lost = rng.random(shape) < 0.2
    _, districts = publish(Kind.NOISE, values, lost, each=50, districts=4, channel=LEQ)
    assert abs(np.mean(districts[1] - districts[3])) < 0.1 and coverage(districts) >= 0.93


@pytest.mark.parametrize("shape", ["swell", "step"])
def test_a_sound_that_all_sensors_share_does_not_bias_their_districts_leq(shape):
    rng, seconds = np.random.default_rng(5), np.arange(300)
    shared = 15 * np.sin(seconds / 4) if shape == "swell" else 25.0 * (seconds % 37 < 9)
    values = 60 + shared + 0.5 * rng.normal(size=(160, 300))
    _, districts = publish(
        Kind.NOISE, values, rng.random(values.shape) < 0.2, each=40, districts=4, channel=LEQ
    )
    assert abs(districts[1] - districts[3]).max() < 0.2 and coverage(districts) >= 0.93


@pytest.mark.parametrize("leaps", [False, True])
def test_siblings_at_their_floor_neither_inflate_a_guess_nor_narrow_its_bound(leaps):
    rng, place, second = np.random.default_rng(4), np.arange(96)[:, None] % 12, np.arange(600)
    street = wandering(rng, (8, 600), 5).repeat(12, axis=0)
    values = np.where(place == 1, 50 + 3 * street, np.maximum(35, 33 + street))
    values = np.where(leaps & (place == 0) & (second > 250) & ((second - 5) % 50 < 4), 62, values).round(1)
    lost = (place == 1) & (second % 10 >= 4) & (second % 10 < 9) & (second > 200)
    sensors, _ = publish(Kind.NOISE, values, lost, each=12)
    assert abs(sensors[1] - sensors[3]).max() < 5 and coverage(sensors) >= 0.93
