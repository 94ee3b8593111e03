"""Reports made from readings: exact where they can be, honest where they cannot."""

import msgspec
import numpy as np
import pytest

from tests.gateway.closing import ROSTER, close_all
from tests.gateway.street import TIMING, make_readings, make_roster, unpack
from vicinal.core.bounds.spread import offsets_at
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.reports.report import REPORT_BYTES_MAX, check_gateway_size, lower_triangle
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.results.imputed_tails import DISTRICT_CURVES, SENSOR_CURVES

KINDS = np.array(ROSTER.kinds)


def covariances(report, counts, size=10):
    """For each kind, its part-filled sensors and their covariance."""
    packed = np.frombuffer(report.covariance, "<f4")
    for kind in Kind:
        rows = np.flatnonzero((kind == KINDS) & (counts > 0) & (counts < size))
        matrix, entries = np.zeros((len(rows), len(rows))), len(rows) * (len(rows) + 1) // 2
        matrix[lower_triangle(len(rows))], packed = packed[:entries], packed[entries:]
        yield kind, rows, matrix + np.tril(matrix, -1).T


def test_a_healthy_report_is_exact_and_small():
    readings = make_readings(ROSTER, 10)
    readings[2] = [50] * 9 + [80]
    closer = Aggregator(ROSTER, TIMING, Kinds())
    careful, quick = closer.close(7, readings), closer.close(7, readings)
    report, counts, means = unpack(quick, ROSTER)
    assert careful == quick and len(quick) < 500
    assert (counts == 10).all() and not (report.covariance or report.suspects)
    assert (means == readings.astype(float).mean(axis=1).astype(np.float32)).all()
    assert np.frombuffer(report.leqs, "<f4")[0] == pytest.approx(70.04, abs=0.01)


def test_silence_is_no_report_or_an_empty_one():
    closer = Aggregator(ROSTER, TIMING, Kinds())
    assert closer.close(7, np.full((50, 10), np.nan, np.float32)) is None
    assert not unpack(closer.silence(7), ROSTER)[1].any()


@pytest.mark.parametrize("bad", [-999, np.inf, 1e30])
def test_an_impossible_value_is_as_if_missing_and_a_slightly_negative_one_is_kept(bad):
    readings = make_readings(ROSTER, 100)
    readings[4] = -0.25
    spoilt, gapped = readings.copy(), readings.copy()
    spoilt[1, 3::7], gapped[1, 3::7] = bad, np.nan
    assert [(r.counts, r.means) for r, _, _ in close_all(spoilt)] == [
        (r.counts, r.means) for r, _, _ in close_all(gapped)
    ]
    report, counts, means = close_all(spoilt)[-1]
    assert np.frombuffer(report.rejected, "<u2").tolist() == [0, 1] + [0] * 48
    assert (counts[1], counts[4], means[4]) == (9, 10, -0.25)


def test_one_sensor_of_fifty_giving_nan_leaves_the_others_exact():
    readings = make_readings(ROSTER, 10)
    readings[8] = np.nan
    [(report, counts, means)] = close_all(readings)
    assert counts.tolist() == [10] * 8 + [0] + [10] * 41 and not report.covariance
    np.testing.assert_allclose(means, readings.mean(axis=1), rtol=1e-6)


@pytest.mark.parametrize("size", [10, 60])
@pytest.mark.parametrize("together", [False, True])
def test_bounds_hold_under_bursty_loss_where_independent_seconds_fail(size, together):
    truth = make_readings(ROSTER, 120 * size, seed=size + together)
    fading = make_readings(ROSTER, 120 * size, seed=99, memory=0.8, shared=0.9 * together)
    lost = fading - fading.mean(axis=1, keepdims=True) > 0.7
    sensors, sums, naive = [], [], []
    for report, counts, means in close_all(np.where(lost, np.nan, truth), timing=Timing(size)):
        span = slice((report.window - 1000) * size, (report.window - 999) * size)
        errors = truth[:, span].mean(axis=1) - means
        for kind, rows, matrix in covariances(report, counts, size):
            if kind is Kind.TEMPERATURE and len(rows):
                sensors += list(errors[rows] / np.sqrt(matrix.diagonal()))
                sums.append(errors[rows].sum() / np.sqrt(matrix.sum()))
                for row in rows[counts[rows] > 2]:
                    heard = truth[row, span][~lost[row, span]]
                    sd = heard.std(ddof=1) * np.sqrt(1 / len(heard) - 1 / size)
                    naive.append(abs(truth[row, span].mean() - heard.mean()) < 1.96 * sd)
    for confidence in (0.8, 0.9, 0.95, 0.99):
        for errors, curves in ((sensors, SENSOR_CURVES), (sums, DISTRICT_CURVES)):
            assert np.mean(np.abs(errors) < offsets_at(curves, confidence)[0, 0]) >= confidence - 0.02
    assert np.std(sensors) > 0.7, "the bounds are needlessly wide"
    assert np.mean(naive) < 0.88


def test_siblings_sharpen_the_estimate_when_they_move_together():
    def error(shared):
        truth = make_readings(ROSTER, 600, shared=shared)
        given = truth.copy()
        given[0].reshape(-1, 10)[:, 4:] = np.nan
        means = np.array([means[0] for _, _, means in close_all(given)])
        return (means - truth[0].reshape(-1, 10).mean(axis=1))[20:].std()

    assert error(shared=0.95) < 0.5 * error(shared=0)


def test_a_first_lone_reading_gets_a_wide_bound():
    readings = np.full((50, 10), np.nan, np.float32)
    readings[2, 0] = 55
    [(report, _, means)] = close_all(readings)
    assert means[2] == pytest.approx(55) and np.frombuffer(report.covariance, "<f4")[0] > 4**2


@pytest.mark.parametrize("seed", range(40))
def test_any_readings_give_a_report_that_the_centre_accepts(seed):
    rng = np.random.default_rng(seed)
    size = [1, 2, 3, 10, 10, 10, 37, 38, 300, 3600][seed % 10]
    roster, timing = (
        make_roster(int(rng.choice([1, 2, 7, 50] if size > 10 else [1, 7, 50, 500]))),
        Timing(size),
    )
    closer, shape = Aggregator(roster, timing, Kinds()), (len(roster.sensors), size)
    for step in range(8):
        wild = rng.choice([-60, -20, 0, 70, 150, 10_000, np.inf], shape)
        styles = [
            make_readings(roster, size, seed),
            np.full(shape, 30),
            wild,
            np.tile(wild[0], (shape[0], 1)),
        ]
        readings = styles[rng.integers(4)].astype(np.float32)
        readings[
            rng.random(shape if step % 2 else size) < rng.choice([0, 0.05, 0.5, 0.95]) + np.zeros(shape)
        ] = np.nan
        with np.errstate(all="raise", under="ignore"):
            body = closer.close(int(rng.choice([step, step, 500 + step, 0])), readings)
        low, high = np.array([Kinds().of(kind) for kind in roster.kinds]).T[:, :, None]
        expected = ((readings >= low) & (readings <= high)).sum(axis=1)
        assert (expected == (unpack(body, roster, timing)[1] if body else 0)).all()


def test_bounds_hold_when_readings_are_rejected_for_their_value():
    """A third of the thermometers turn each value below their usual one into nonsense."""
    truth = make_readings(ROSTER, 1200, memory=0.2)
    given = np.where(
        (truth < truth.mean(axis=1, keepdims=True)) & (np.arange(50) < 16)[:, None], -3276, truth
    )
    sensors, sums = [], []
    for report, counts, means in close_all(given):
        errors = truth[:, (report.window - 1000) * 10 :][:, :10].mean(axis=1) - means
        _, rows, matrix = next(covariances(report, counts))
        sensors += list(errors[rows] / np.sqrt(matrix.diagonal()))
        sums.append(errors[rows].sum() / np.sqrt(matrix.sum()))
    for errors, curves in ((sensors, SENSOR_CURVES), (sums, DISTRICT_CURVES)):
        assert np.mean(np.abs(errors) < offsets_at(curves, 0.8)[0, 0]) >= 0.8


@pytest.mark.parametrize(("kinds", "most"), [((2,), 713), ((1, 2), 1004), ((0, 1, 2), 1227)])
def test_the_largest_report_of_the_largest_gateway_fits_a_batch(kinds, most):
    check_gateway_size("g", kinds * (most // len(kinds)))
    with pytest.raises(InputError, match="too many"):
        check_gateway_size("g", kinds * (most // len(kinds) + 1))
    roster = msgspec.structs.replace(make_roster(most), kinds=kinds * (most // len(kinds)))
    readings = make_readings(roster, 10)
    readings[:, 4] = np.inf
    body = Aggregator(roster, TIMING, Kinds(), "0123456789abcdef").close(7, readings)
    assert unpack(body, roster) and 0.98 * REPORT_BYTES_MAX < len(body) <= REPORT_BYTES_MAX


def test_sensors_that_sit_at_a_floor_do_not_narrow_the_bounds_of_one_that_leaves_it():
    roster = msgspec.structs.replace(make_roster(40), kinds=(1,) * 40)
    truth = np.zeros((40, 1500), np.float32)
    wave = make_readings(roster, 1500, memory=0.5)[0]
    truth[0] = (wave - wave.mean()).clip(0)
    given = np.where(np.random.default_rng(0).random(truth.shape) < 0.2, np.nan, truth)
    errors = [
        abs(truth[0, (report.window - 1000) * 10 :][:10].mean() - means[0])
        / np.frombuffer(report.covariance, "<f4")[0] ** 0.5
        for report, counts, means in close_all(given, roster)
        if 0 < counts[0] < 10
    ]
    assert np.mean(np.array(errors) < offsets_at(SENSOR_CURVES, 0.95)[1, 0]) >= 0.93
