"""Room for a fire that the live sensors cannot see."""

import numpy as np
import pytest

from tests.estimator.towns import assert_run_holds, dark_from, hole, layout_at, seen, taught, town, weather
from vicinal.core.kinds import Kind
from vicinal.core.spread import offsets_at
from vicinal.estimator.lanes import Catchment, Lanes
from vicinal.estimator.rises import Rises
from vicinal.estimator.unseen import FIRES, PLUMES, room_for

SMOKE = FIRES[Kind.PM25]


def plume(xy_m, origin: complex, wind_m_s: complex, age_s: float, width_m: float) -> np.ndarray:
    """1 along the way that the smoke has come, and Gaussian around it."""
    place = (xy_m @ (1, 1j) - origin) * np.exp(-1j * np.angle(wind_m_s))
    off = place - place.real.clip(0, abs(wind_m_s) * age_s)
    return np.exp(-0.5 * np.abs(off / width_m) ** 2)


def room_in(layout, dark, wind_m_s, dark_s=600.0):
    targets = np.flatnonzero(dark)
    lanes = Lanes(layout.city.xy_m, targets, ~dark, wind_m_s)
    everyone = [np.arange(len(targets))]
    return room_for(SMOKE, lanes, Rises.none(lanes), np.full(len(targets), dark_s), everyone)


def upper_offsets(estimates) -> np.ndarray:
    return estimates.sd * offsets_at(estimates.curves, 0.95)[estimates.shape, 1]


@pytest.mark.parametrize(
    ("seed", "kind", "peak", "width_m", "wind_m_s"),
    [
        (0, Kind.PM25, 120, 180, 2 + 1j),
        (1, Kind.PM25, 100, 200, 0j),
        (2, Kind.TEMPERATURE, 3, 250, -1.5j),
        (3, Kind.TEMPERATURE, 3, 200, 0j),
    ],
)
def test_a_run_holds_through_a_fire_in_the_middle_of_the_hole(seed, kind, peak, width_m, wind_m_s):
    layout = town(14, seed=seed, kind=kind)
    values, dark = 20 + 0.3 * (weather(layout, 112, seed, 10 * wind_m_s) - 20), hole(layout, 32)
    for window in range(55, 112):
        age_s = 10 * (window - 55)
        values[window] += peak * min(age_s / 90, 1) * plume(layout.city.xy_m, 0j, wind_m_s, age_s, width_m)
    verdicts = assert_run_holds(layout, values, dark, 40)
    assert np.max([verdict.error for verdict in verdicts]) > 0.7 * peak


@pytest.mark.parametrize("seed", range(8))
def test_a_catchment_agrees_with_adding_up_a_plume_sensor_by_sensor(seed):
    random = np.random.default_rng(seed)
    xy_m, wind_m_s = random.uniform(-1500, 1500, (3000, 2)), 2 * np.exp(2j * np.pi * random.random())
    targets = np.flatnonzero(np.linalg.norm(xy_m, axis=1) < 1200)
    lanes, source, age_s = (
        Lanes(xy_m, targets, np.zeros(3000, bool), wind_m_s),
        random.choice(targets),
        50 * seed,
    )
    catchment, strength = Catchment(lanes, targets, 200), np.zeros(lanes.shape)
    strength[tuple(lanes.cells[source])] = 1
    found = catchment.most(strength[catchment.box], np.full(lanes.shape, 2.0 * age_s)[catchment.box])
    origin = (
        xy_m[source] @ (1, 1j) + (lanes.cells[source] + 0.5 - lanes.places[source]) @ (50, 50j) * wind_m_s
    )
    assert found == pytest.approx(plume(xy_m[targets], origin, wind_m_s, age_s, 200).sum(), rel=0.1)


def test_room_grows_with_a_holes_size_and_age_and_a_single_gateway_gets_next_to_none():
    layout = town(14, 20)
    single, small, large = (room_in(layout, hole(layout, size), 2 + 0j) for size in (1, 12, 40))
    young = room_in(layout, hole(layout, 40), 2 + 0j, dark_s=90)
    assert not single.sensors[:, :PLUMES].any()
    assert not single.districts[:, :PLUMES].any()
    assert single.sensors.max() < 0.03 * SMOKE.peak
    assert 0 < small.districts.sum() < large.districts.sum() / 2
    assert 0 < young.districts.sum() < large.districts.sum() / 2


def test_a_hole_gets_more_room_when_its_smoke_would_blow_out_of_town():
    layout = town(14, 20)
    dark = hole(layout, 6, (2000.0, 0.0))
    outward, inward = (room_in(layout, dark, wind_m_s) for wind_m_s in (3 + 0j, -3 + 0j))
    assert outward.sensors.sum() > 2 * inward.sensors.sum()


def test_a_strong_wind_clears_the_plumes_but_leaves_room_for_a_pool_that_stays():
    layout = town(14, 20)
    calm, windy = (room_in(layout, hole(layout, 20), wind_m_s).districts[0] for wind_m_s in (0j, 100 + 0j))
    assert calm[:PLUMES].all()
    assert not windy[:PLUMES].any()
    assert windy[PLUMES] == pytest.approx(calm[PLUMES])
    assert windy[PLUMES] > 0


def test_a_faint_rise_at_the_rim_opens_the_room_in_that_very_window():
    layout = town(14, kind=Kind.PM25)
    values, dark = 20 + 0.1 * (weather(layout, 50) - 20), hole(layout, 6)
    estimator = taught(layout, values[:49], dark_from(values, dark, 40))
    fire = 100 * plume(layout.city.xy_m, 0j, 0j, 0, 130)
    calm, smoky = (estimator.estimate(49, seen(now, dark)) for now in (values[49], values[49] + fire))
    assert fire[~dark].max() < 10
    assert upper_offsets(smoky).max() > 2.5 * upper_offsets(calm).max()


@pytest.mark.parametrize(("kind", "stretch"), [(Kind.NOISE, 1), (Kind.PM25, 100), (Kind.PM25, 0.01)])
def test_noise_and_very_sparse_or_small_networks_get_no_room(kind, stretch):
    close = town(14, kind=Kind.PM25)
    layout = layout_at(close.city.xy_m * stretch, close.city.gateway, close.city.district, kind)
    values, dark = weather(close, 70), hole(close, 32)
    with_room, without = (
        upper_offsets(
            taught(each, values[:69], dark_from(values, dark, 30)).estimate(69, seen(values[69], dark))
        )
        for each in (close, layout)
    )
    assert without.max() < with_room.max() / 5
