"""Estimates the window means of one kind's part-filled sensors, and learns how far to trust itself."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.gateway.imputation.bursts import Bursts
from vicinal.gateway.imputation.calibration import Calibration
from vicinal.gateway.imputation.conditioning import Conditioner
from vicinal.gateway.imputation.energy import NEPERS_PER_DB, fill_energies
from vicinal.gateway.imputation.fallback import fill_by_averaging
from vicinal.gateway.imputation.model import LIVELY_SCALES, Model, learn
from vicinal.gateway.imputation.outliers import least_leap

CONTEXT = 3
"""How many readings of the window before are used."""
SPAN_CONDITIONED_MAX = 40
MISSING_CONDITIONED_MAX = 400
PRIOR_PER_LEAP = 0.04
"""A generous change in one second, for a gateway that has seen almost nothing, over the least leap."""
PRIOR_LEQ_DB = 4.0
SCALE_MIN_PER_PRIOR = 0.005
LONG_WINDOW_LEQ_SLACK = 1.25
"""A long window's gaps can hide whole loud events, too rare for hold-outs to find in time."""
REJECTED_STEPS = 1.5
"""The deviation of a rejected reading's bias, in usual changes from one reading to the next."""
FLAT_PER_MOVING = 3
"""In a hold-out. Sensors at a floor are imputed without error, and would hide the others' errors."""
ENERGY_SDS_MAX = 1.5
"""How far a gap's energy may lie from that of its expected level, in deviations of that level."""
SHARED = 0.7
"""The share of a gateway's sensors that must lack a reading for the gap to be a shared one."""
SHARED_SCORED = 3
"""So many sensors' errors count from a gap that all share, since they are much the same."""
SCORED_MAX = 60
"""So many errors count from one hold-out, so that no one window sets a calibration."""
TREND = 2.0
"""A window has a trend if that moves its readings by this many times their noise, in standard deviations."""
TREND_ERRORS_MIN = 30
LEAP_SCALES = 3.0
"""A sensor whose range in a window is over this many times what its scale allows has left its usual state."""


@dataclass(frozen=True, slots=True)
class Imputed:
    """Estimates for the part-filled sensors `rows`.

    `leqs` and `leq_sds` are empty unless the kind has an Leq.
    """

    rows: Ints
    means: Floats
    covariance: Floats
    leqs: Floats
    leq_sds: Floats
    least_leq_sds: Floats | float = 0.0
    """What no calibration may take them below."""


def prior_step(kind: KindSpec) -> float:
    """A generous change in one second."""
    return PRIOR_LEQ_DB if kind.has_leq else PRIOR_PER_LEAP * least_leap(kind)


def shared_gaps(series: Floats) -> Bools:
    """The instants that most of the sensors lack, and at least two. Silent sensors do not count."""
    missing = np.isnan(series)
    missing = missing[~missing[:, CONTEXT:].all(axis=1)]
    return np.asarray(missing.sum(axis=0) >= max(SHARED * len(missing), 2))


def has_trend(series: Floats) -> bool:
    """Whether the sensors rise or fall together through the window, as when smoke arrives."""
    steps = np.diff(series)
    steps = steps[steps == steps]
    return bool((steps.sum() * series.shape[1]) ** 2 / 12 > TREND**2 * len(steps) * (steps @ steps) / 2)


class Imputer:
    """Fills in the missing readings of one kind. `learn` must come first.

    A `series` is (sensors, CONTEXT + readings), with NaN where a reading is missing.
    """

    def __init__(self, kind: KindSpec, distance_m: Floats, readings: int, period_s: int) -> None:
        self._kind, self._distance_m, self._readings = kind, distance_m, readings
        prior = prior_step(kind)
        self._prior, self._scale_min = prior * period_s**0.3, prior * SCALE_MIN_PER_PRIOR
        self.calibration, self.leq_calibration = Calibration(), Calibration()
        self.shared_calibrations = Calibration(), Calibration()
        """The same two for gaps that most siblings share, and so cannot fill."""
        self._trend_calibrations = Calibration(), Calibration()
        """The same two for windows with a trend. The model claims too much error in those, and that must not
        narrow the bounds of calm ones."""
        self._model: Model
        self._bursts = Bursts()
        self._conditioner: Conditioner | None = None

    def learn(self, history: Floats) -> None:
        span = CONTEXT + self._readings
        self._model = learn(history, self._distance_m, span, self._prior, self._scale_min)
        self._conditioner = Conditioner(self._model) if span <= SPAN_CONDITIONED_MAX else None
        self._bursts = Bursts.among(history) if self._kind.has_leq else Bursts()

    def impute(self, series: Floats, suspect: Bools, rejected: Ints | None = None) -> Imputed:
        """`rejected` counts each sensor's readings that are missing because they were out of range."""
        wanted = np.isnan(series)
        wanted[:, :CONTEXT] = False
        wanted[wanted[:, CONTEXT:].all(axis=1)] = False
        raw = self._estimate(series, wanted, suspect)
        floor = leq_floor = self._model.least_factor[raw.rows]
        if (shared := (wanted[raw.rows] & shared_gaps(series)).any(axis=1)).any():
            floor, leq_floor = (np.maximum(floor, shared * each.factor) for each in self.shared_calibrations)
        plain, leq = self.calibration, self.leq_calibration
        if len(self._trend_calibrations[0].errors) >= TREND_ERRORS_MIN and has_trend(series):
            plain, leq = self._trend_calibrations
        factors = np.maximum(plain.factor, floor)
        covariance = raw.covariance * factors * factors[:, None]
        missed, leq_sds = wanted[raw.rows].sum(axis=1), raw.leq_sds
        least = self._model.unexplained[raw.rows] * missed / (self._readings * (self._readings - missed))
        np.fill_diagonal(covariance, np.maximum(covariance.diagonal(), least))
        if self._kind.has_leq:
            factor = leq.factor * (1 if self._conditioner else LONG_WINDOW_LEQ_SLACK)
            leq_sds = leq_sds * np.maximum(factor, leq_floor)
            leq_sds = np.maximum(leq_sds, np.maximum(np.sqrt(least), raw.least_leq_sds))
        if self._bursts.share:
            of_averages, of_leqs = self._bursts.sds(series[raw.rows], missed, self._readings)
            covariance, leq_sds = covariance + np.diag(of_averages**2), np.hypot(leq_sds, of_leqs)
        if rejected is not None and rejected[raw.rows].any():
            # Those that got through are a biased sample, and all such sensors are biased the same way.
            count = rejected[raw.rows]
            step = REJECTED_STEPS * self._model.scale[raw.rows] * count / self._readings
            bias = np.sqrt(step**2 + covariance.diagonal() * count / missed)
            covariance = covariance + bias * bias[:, None]
            leq_sds = np.hypot(leq_sds, 2 * bias) if self._kind.has_leq else leq_sds
        return Imputed(raw.rows, raw.means, covariance, raw.leqs, leq_sds)

    def cross_validate(self, series: Floats, gaps: Bools, suspect: Bools) -> None:
        """Hides received readings where `gaps`, and scores the estimates.

        `gaps` has the shape of `series`, or is one row that all the sensors share.
        """
        hidden = np.where(gaps, np.nan, series)
        wanted = gaps & (series == series)
        wanted[:, :CONTEXT] = False
        wanted[np.isnan(hidden[:, CONTEXT:]).all(axis=1) | suspect] = False
        tried, flat = wanted.any(axis=1), np.fmax.reduce(series, axis=1) == np.fmin.reduce(series, axis=1)
        wanted[np.flatnonzero(tried & flat)[FLAT_PER_MOVING * np.count_nonzero(tried & ~flat) :]] = False
        if not wanted.any():
            return
        raw = self._estimate(hidden, wanted, suspect)
        truth = series[raw.rows, CONTEXT:]
        heard = truth == truth
        counts = heard.sum(axis=1)
        means = np.where(heard, truth, 0).sum(axis=1) / counts
        (plain, leq), most = (self.calibration, self.leq_calibration), SCORED_MAX
        if gaps.ndim == 1:
            (plain, leq), most = self.shared_calibrations, SHARED_SCORED
        elif has_trend(series):
            plain, leq = self._trend_calibrations
        scored = slice(0, None, -(-len(means) // most))
        plain.add(((means - raw.means) / np.sqrt(raw.covariance.diagonal()))[scored])
        if self._kind.has_leq:
            leqs = np.log(np.where(heard, np.exp(truth * NEPERS_PER_DB), 0).sum(axis=1) / counts)
            leq.add(((leqs / NEPERS_PER_DB - raw.leqs) / raw.leq_sds)[scored])

    def _scales_now(self, series: Floats, rows: Ints) -> Floats:
        """The model's scales, raised toward the largest of `rows` for far quieter sensors that leap.

        A sensor at its floor has next to no scale, so its leap would count as hundreds of a sibling's.
        """
        scale = self._model.scale
        swing = np.fmax.reduce(series, axis=1) - np.fmin.reduce(series, axis=1)
        shown = swing / (LEAP_SCALES * np.sqrt(2 * self._model.variogram[-1]))
        largest = scale[rows].max()
        return np.where(LIVELY_SCALES * scale < largest, np.fmax(scale, np.minimum(shown, largest)), scale)

    def _estimate(self, series: Floats, wanted: Bools, suspect: Bools) -> Imputed:
        """Averages over the readings that are received or `wanted`, before any calibration."""
        model, rows = self._model, np.flatnonzero(wanted.any(axis=1))
        missing = np.isnan(series)
        counted = (wanted | ~missing)[rows, CONTEXT:]
        silent = missing[:, CONTEXT:].all(axis=1)
        scales = self._scales_now(series, rows)
        scaled = series / scales[:, None]
        scaled[missing] = 0
        if silent.any():
            scaled[silent], missing[silent] = 0, False
        if self._conditioner and np.count_nonzero(missing) <= MISSING_CONDITIONED_MAX:
            filled = self._conditioner.fill(scaled, missing, wanted, rows, silent | suspect)
        else:
            filled = fill_by_averaging(model, scaled, missing, wanted, rows)
        scale, counts = scales[rows], counted.sum(axis=1)
        values, share = filled.series[rows] * scale[:, None], scale / counts
        means = (values[:, CONTEXT:] * counted).sum(axis=1) / counts
        covariance = filled.covariance * share * share[:, None]
        if not self._kind.has_leq:
            return Imputed(rows, means, covariance, means[:0], means[:0])
        gaps = wanted[rows]
        gap_sd = np.minimum(np.sqrt(covariance.diagonal()) * counts / gaps.sum(axis=1) * NEPERS_PER_DB, 10)
        energies = fill_energies(series, gaps, rows, ~(silent | suspect), CONTEXT)
        # Where the level is known well, as on a smooth swell, the energies around must not overrule it.
        of_levels = (np.exp(np.minimum(values * NEPERS_PER_DB, 200)) * gaps).sum(axis=1)
        room = np.exp(ENERGY_SDS_MAX * np.minimum(gap_sd * np.sqrt(gaps.sum(axis=1)), 10))
        guessed = np.clip(energies.guessed, of_levels / room, of_levels * room)
        total = energies.heard + guessed
        rise = np.log1p(guessed / total * np.expm1(gap_sd))
        leqs = np.maximum(np.log(total / counts) / NEPERS_PER_DB, means)
        least_sds = np.log1p(energies.sd / total) / NEPERS_PER_DB
        return Imputed(rows, means, covariance, leqs, rise / NEPERS_PER_DB + 1e-3, least_sds)
