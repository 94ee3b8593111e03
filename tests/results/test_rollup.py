from dataclasses import replace

import numpy as np
import pytest

from tests.alerts.town import town
from tests.results.rows import LAYOUT, NOISE, PM25, TEMPERATURE, rows
from vicinal.core.bounds.spread import CONFIDENCES, NORMAL_CURVE
from vicinal.core.errors import Damaged
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.kinds import LEQ
from vicinal.results import exact
from vicinal.results.block import SensorRows
from vicinal.results.rollup import VERSION_BASE, Samples, Tally
from vicinal.results.rollup_aqi import aqi, nowcast


def rolled(windows, span=None):
    return Tally.of_districts(LAYOUT, windows).roll(span or len(windows), LAYOUT.total_channel, 10)


def half_width(result, row=TEMPERATURE, confidence=0.95):
    lo, hi = result.bound(confidence)
    return (hi[row] - lo[row]) / 2


def estimates(mean, offsets, version):
    """Samples of which no reading was received."""
    zeros = np.zeros(mean.shape)
    offsets = offsets.reshape(-1, 2, 6)
    return Samples(mean, zeros, zeros, version, zeros == 0, offsets, zeros.ravel(), offsets)


def test_exact_windows_make_an_exact_hour_whose_version_is_their_sum():
    hour = rolled([rows(LAYOUT, 20 + i / 10, version=1 + (i == 7)) for i in range(360)])
    assert hour.status == ["exact"] * 4
    assert hour.mean[TEMPERATURE] == pytest.approx(37.95, abs=1e-7)
    assert all(np.array_equal(end, hour.mean) for end in hour.bound(0.999))
    assert (hour.version[0], hour.observed[0], hour.readings[0]) == (VERSION_BASE + 361, 1, 360 * 4 * 10)


def test_noise_is_averaged_as_energy_only_for_leq():
    result = rolled([rows(LAYOUT, 50.0)] * 9 + [rows(LAYOUT, 80.0)])
    assert result.mean[NOISE] == pytest.approx(53)
    assert result.mean[LEQ] == pytest.approx(70.04, abs=0.01)


def test_a_bound_on_leq_is_lopsided():
    lo, hi = rolled([rows(LAYOUT, 50.0), rows(LAYOUT, 50.0, sd=3, observed=0)]).bound(0.95)
    assert (lo[LEQ], hi[LEQ]) == pytest.approx(
        10 * np.log10((1e5 + 10 ** np.array([4.412, 5.588])) / 2), abs=0.01
    )


def test_an_hours_leq_leaves_room_for_bursts_that_each_windows_bound_leaves_out():
    rng, shape = np.random.default_rng(0), (360, 2000)
    levels = 50 + rng.normal(size=shape) + (rng.random(shape) < 0.004) * rng.uniform(10, 30, shape)
    zeros, channel = np.zeros(shape), np.full(2000, LEQ)
    samples = estimates(zeros + 50, np.broadcast_to(NORMAL_CURVE, (*shape, 2, 6)), zeros)
    result = Tally.of(samples, channel, np.ones(2000, int), 10).roll(360, channel, 10)
    truth = 10 * np.log10(np.mean(10 ** (levels / 10), axis=0))
    for confidence in CONFIDENCES:
        assert np.mean(truth <= result.bound(confidence)[1]) >= confidence


def test_an_outages_error_persists_but_an_imputed_readings_does_not():
    outage = rolled([rows(LAYOUT, sd=1, observed=0.5)] * 360)
    drops = rolled([rows(LAYOUT, sd=1, fleeting=1, observed=0.9)] * 360)
    assert half_width(outage) == pytest.approx(1.96, abs=0.001)
    assert 1.96 / 360**0.5 < half_width(drops) < 0.35


@pytest.mark.parametrize("persistence", [0.0, 0.9, 0.999])
def test_bounds_hold_however_long_errors_persist(persistence):
    rng, shape = np.random.default_rng(1), (60, 4000)
    errors = rng.normal(size=shape)
    for window in range(1, 60):
        errors[window] = persistence * errors[window - 1] + np.sqrt(1 - persistence**2) * errors[window]
    sd = np.linspace(0.1, 2, 60)[:, None] * np.ones(shape)
    zeros, channel = np.zeros(shape), np.zeros(4000, int)
    samples = estimates(sd * errors, sd[..., None, None] * NORMAL_CURVE, zeros + 1)
    result = Tally.of(samples, channel, channel + 1, 10).roll(60, channel, 10)
    for confidence in CONFIDENCES:
        lo, hi = result.bound(confidence)
        assert np.mean((lo <= 0) & (hi >= 0)) >= confidence - 0.02


@pytest.mark.parametrize("gap", ["unknown", "missing"])
def test_a_few_gaps_widen_a_span_and_many_make_it_unknown(gap):
    def with_gaps(gaps):
        seen = [rows(LAYOUT, 20 + i / 100) for i in range(360 - gaps)]
        return rolled(seen + [rows(LAYOUT, np.nan, observed=0)] * gaps * (gap == "unknown"), 360)

    assert with_gaps(1).status == with_gaps(90).status == ["partial"] * 4
    assert half_width(with_gaps(1)) == pytest.approx(1.96 * (1.79 + 2) / 360, rel=0.001)
    assert half_width(with_gaps(90)) == pytest.approx(1.96 * (1.345 + 2) / 4, rel=0.001)
    lo, hi = with_gaps(90).bound(0.8)
    assert lo[TEMPERATURE] < 20 + 3.59 / 2 < hi[TEMPERATURE]
    assert with_gaps(90).observed[0] == 0.75
    assert with_gaps(91).status == ["unknown"] * 4
    assert np.isnan(with_gaps(91).bound(0.95)).all()


def grown(unknown):
    """An hour of 12 windows, whose districts grew tenfold after those that are unknown."""

    def tally(windows, mean, sensors):
        samples = Samples.stack([Samples.of_districts(rows(LAYOUT, mean), slice(None))] * windows)
        return Tally.of(samples, LAYOUT.total_channel, LAYOUT.total_size * sensors, 10)

    hour = Tally.merge([tally(unknown, np.nan, 1), tally(12 - unknown, 20.0, 10)])
    return hour.roll(12, LAYOUT.total_channel, 10)


def test_three_quarters_of_the_windows_must_be_known_also_if_the_district_grew():
    for unknown, status in (3, "partial"), (4, "unknown"):
        assert grown(unknown).status == [status] * 4


@pytest.mark.parametrize("unit", [1e-4, 1e-7, 1e-12, 1e-25])
def test_an_hour_of_small_numbers_keeps_its_digits_in_any_grouping(unit):
    means = np.random.default_rng(0).uniform(1, 2, 60) * unit
    windows = [
        rows(LAYOUT, mean, sd=unit / 10 * (at == 7), observed=1 - (at == 7)) for at, mean in enumerate(means)
    ]
    hour = rolled(windows)
    assert hour.mean[TEMPERATURE] == pytest.approx(means.mean(), rel=1e-9, abs=0)
    assert half_width(hour) == pytest.approx(1.96 * unit / 600, rel=1e-3, abs=0)
    parts = [Tally.from_bytes(Tally.of_districts(LAYOUT, windows[at::7]).to_bytes()) for at in range(7)]
    assert Tally.merge([Tally.empty(4), *parts]).to_bytes() == Tally.of_districts(LAYOUT, windows).to_bytes()


@pytest.mark.parametrize("level", [-40, -85, -170])
def test_an_hour_of_low_levels_is_their_energy_average(level):
    hour = rolled([rows(LAYOUT, float(level))] * 9 + [rows(LAYOUT, level + 5.0)])
    assert hour.mean[LEQ] == pytest.approx(level + 10 * np.log10(0.9 + 0.1 * 10**0.5), abs=1e-7)


@pytest.mark.parametrize(("value", "kept"), [(1.5761e-7, False), (0.0021234567, False), (0.21234567, True)])
def test_an_exact_hour_is_rounded_unless_that_would_spoil_it(value, kept):
    hour = rolled([rows(LAYOUT, value)] * 6)
    expected = round(value * 2**24) / 2**24 if kept else pytest.approx(value, rel=1e-12, abs=0)
    assert (hour.mean[0], hour.version[0]) == (expected, VERSION_BASE + 6)


def test_an_estimated_hour_of_small_numbers_keeps_its_old_bits_or_else_has_a_higher_version():
    hour = rolled([rows(LAYOUT, 1.5761e-7, sd=1e-8, observed=0.5)] * 6)
    assert hour.version[0] > 6 or hour.mean[0] == round(1.5761e-7 * 2**24) / 2**24


def test_an_hour_that_a_grown_district_once_made_known_stays_so_or_else_has_a_higher_version():
    hour = grown(unknown=4)
    assert hour.version[0] > 12 or hour.status[0] == "partial"


def test_an_hour_has_the_same_bits_whatever_the_processor_makes_of_logarithms(monkeypatch):
    windows = [rows(LAYOUT, 50 + at / 7, sd=1, observed=0.5) for at in range(50)]
    expected = rolled(windows, 60)
    for name in "log", "log10", "exp", "power":
        true = getattr(np, name)
        monkeypatch.setattr(np, name, lambda *given, true=true: true(*given) * (1 + 1e-7))
    assert np.array_equal(rolled(windows, 60).bound(0.95), expected.bound(0.95))


def test_the_series_agree_with_numpy():
    levels = np.random.default_rng(0).uniform(-290, 290, 10_000)
    np.testing.assert_allclose(exact.energy(levels), 10 ** (levels / 10), rtol=3e-14)
    np.testing.assert_allclose(exact.decibels(10 ** (levels / 10)), levels, atol=2e-13, rtol=0)


def test_a_span_with_no_windows_is_unknown_at_version_zero():
    result = rolled([], 360)
    assert (result.status[0], result.version[0], result.observed[0]) == ("unknown", 0, 0)


@pytest.mark.parametrize("seed", range(5))
def test_any_grouping_and_a_round_trip_give_the_same_bits(seed):
    rng = np.random.default_rng(seed)
    windows = [
        rows(
            LAYOUT,
            rng.choice([rng.uniform(0, 130), np.nan], p=[0.9, 0.1]),
            1 + rng.random(),
            0.5,
            fleeting=0.7,
        )
        for _ in range(200)
    ]
    groups = np.split(rng.permutation(200), np.sort(rng.integers(200, size=6)))
    parts = [Tally.from_bytes(Tally.of_districts(LAYOUT, [windows[i] for i in g]).to_bytes()) for g in groups]
    merged, whole = Tally.merge(parts), rolled(windows)
    for row in range(4):
        alone = merged.take(np.array([row])).roll(200, LAYOUT.total_channel[[row]], 10)
        assert alone.mean.tobytes() == whole.mean[[row]].tobytes()
        assert alone.offsets.tobytes() == whole.offsets[[row]].tobytes()


def test_other_bytes_are_not_taken_for_a_tally():
    for data in (b"", Tally.empty(2).to_bytes()[:-1], b"x" + Tally.empty(2).to_bytes()[1:]):
        with pytest.raises(Damaged):
            Tally.from_bytes(data)


def test_a_district_that_grew_is_averaged_over_its_readings():
    larger = town(("north",), each=12)
    both = [
        Tally.of_districts(LAYOUT, [rows(LAYOUT, 10.0)]),
        Tally.of_districts(larger, [rows(larger, 30.0)]),
    ]
    result = Tally.merge(both).roll(2, LAYOUT.total_channel, 10)
    assert (result.mean[0], result.readings[0], result.status[0]) == (25, 160, "exact")


def test_a_sensors_error_persists_only_while_it_is_silent():
    ones = np.ones(len(LAYOUT.row_sensor), int)
    exact = SensorRows(
        ones * 20.0, ones * 10, ones * 0, ones < 0, ones, ones * 0.0, ones * 0, NORMAL_CURVE[None]
    )
    count, sd = np.where(np.arange(len(ones)) == 0, 0, 10), np.zeros(len(ones))
    count[1], sd[:2] = 9, 1
    windows = [exact] * 50 + [replace(exact, count=count, sd=sd)] * 50
    result = Tally.of_sensors(LAYOUT, windows, np.arange(3)).roll(100, LAYOUT.row_channel[:3], 10)
    assert result.status == ["partial", "partial", "exact"]
    assert half_width(result, 0) == pytest.approx(0.98, abs=0.001)
    assert half_width(result, 1) < 0.25


@pytest.mark.parametrize(
    ("concentration", "index", "category"),
    [
        (-3, 0, "Good"),
        (9.09, 50, "Good"),
        (9.1, 51, "Moderate"),
        (35.49, 100, "Moderate"),
        (35.5, 101, "Unhealthy for Sensitive Groups"),
        (55.5, 151, "Unhealthy"),
        (225.4, 300, "Very Unhealthy"),
        (325.4, 500, "Hazardous"),
        (425.3, 699, "Hazardous"),
    ],
)
def test_aqi(concentration, index, category):
    assert aqi(concentration) == (index, category)


def hours(*means, sd=0.0):
    pm25 = np.array([PM25])
    windows = (rows(LAYOUT, mean, sd, observed=1 - bool(sd)) for mean in means)
    return [Tally.of_districts(LAYOUT, [window], pm25).roll(1, pm25, 10) for window in windows]


def test_nowcast_of_two_hours():
    result = nowcast(hours(40.0, 20.0))
    assert result.mean[0] == pytest.approx(33.333, abs=0.001)
    assert (aqi(result.mean[0])[0], result.status, result.version[0]) == (96, ["partial"], VERSION_BASE + 2)


def test_nowcast_needs_two_of_the_latest_three_hours():
    assert nowcast(hours(np.nan, 10.0, 10.0)).mean[0] == 10
    assert nowcast(hours(np.nan, 10.0, np.nan, *[10.0] * 9)).status == ["unknown"]


def test_nowcast_of_exact_hours_is_exact():
    means = np.linspace(30, 24, 12)
    result = nowcast(hours(*means))
    assert result.mean[0] == pytest.approx(np.average(means, weights=0.8 ** np.arange(12)))
    assert result.status == ["exact"]
    assert half_width(result, 0) == 0


def test_nowcasts_bound_holds_the_nowcast_of_any_hours_inside_theirs():
    rng = np.random.default_rng(0)
    for _ in range(40):
        means = 40 + np.cumsum(rng.normal(0, 3, 12))
        lo, hi = nowcast(hours(*means, sd=2.0)).bound(0.95)
        assert lo[0] <= nowcast(hours(*means + rng.choice([-3.9, 3.9], 12))).mean[0] <= hi[0]


def test_a_gap_after_a_burst_may_have_been_as_quiet_as_the_rest():
    heard = [rows(LAYOUT, 50.0)] * 23 + [rows(LAYOUT, 90.0)]
    truth = rolled(heard + [rows(LAYOUT, 50.0)] * 6).mean[LEQ]
    lo, hi = rolled(heard, 30).bound(0.999)
    assert lo[LEQ] <= truth <= hi[LEQ]


def test_a_rolled_bound_stays_within_the_possible_readings_of_its_blocks():
    channel, every = LAYOUT.total_channel, np.arange(len(LAYOUT.total_channel))
    samples = Samples.stack([Samples.of_districts(rows(LAYOUT, 1.0, sd=50, observed=0.5), every)])
    old, new = (
        Tally.of(samples, channel, LAYOUT.total_size, 10, each) for each in (None, limits_of(LAYOUT.kinds))
    )
    assert new.roll(1, channel, 10).bound(0.95)[0].tolist() == [-60, -20, 0, 0]
    assert (Tally.merge([old, new]).roll(2, channel, 10).bound(0.95)[0][:3] < -90).all()


@pytest.mark.parametrize("offset", [-15.0, 0.0, 20.0])
def test_a_sums_bound_holds_that_of_its_own_windows_and_that_of_the_filled_in_hour(offset):
    windows = [rows(LAYOUT, offset + at / 100, sd=3 * (at % 2), observed=1 - at % 2) for at in range(280)]
    tally, channel = Tally.of_districts(LAYOUT, windows), LAYOUT.total_channel
    own, filled = tally.roll(280, channel, 10), tally.roll(360, channel, 10)
    mean, lo, hi = (each[TEMPERATURE] for each in tally.sums(filled, channel, 10, 0.95))
    assert mean == pytest.approx((own.mean * own.readings)[TEMPERATURE])
    ends = [(end * each.readings)[TEMPERATURE] for each in (own, filled) for end in each.bound(0.95)]
    assert (lo, hi) == pytest.approx((min(ends), max(ends)))


def test_the_index_of_a_stored_tenth_is_that_of_the_tenth():
    for tenths in range(10_000):
        assert aqi(float(np.float32(tenths / 10))) == aqi(tenths / 10 + 0.05)
