"""Learns from reference stations what the air was at cheap sensors, with a bound, a day at a time.

One regression on reading and humidity is refitted daily, from the sensors that stand at stations. The error
that it makes at the stations in an hour is taken to be shared by the sensors near them. Bounds come from
the errors made at each station while it was left out. No hour's answer depends on a later one.
Arrays are (hours, sensors) or (hours, stations).
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.quality.days import HOURS
from vicinal.quality.neighbours import (
    ALL,
    DAY_HOURS_MIN,
    SAME_SPOT_M,
    Neighbours,
    columns,
    mean,
    median,
    nearest,
)

UNIT = "µg/m³"
FLOOR = 5.0
"""Added to concentrations before their ratio is taken."""
KNEE = 25.0
"""As read. Above it, the gain may differ."""
RIDGE = np.diag([1e-6, 1e-6, 5.0, 0.05, 200.0])
"""For the offset, the gain, the gain by humidity, humidity, and the gain above the knee."""
WEIGHT_MIN = 5.0
"""Of a fit's hours. That is about three days of one station."""
HALF_LIFE_DAYS = 14
LEARNING_DAYS, LEVEL_DAYS, BOUND_DAYS, STALE_DAYS = 30, 14, 60, 14
ERRORS_MIN, TEACHING_HOURS_MIN = 300, 7 * HOURS
PAIRED_M = 5_000
"""A station with no sensor on its spot teaches through the nearest, within this."""
STATIONS = 8
"""The nearest that a sensor goes by."""
TAIL = 0.02
"""On each side of a 95% bound. The rest allows for having seen few sites."""
DOUBT_MIN, DOUBT_MAX = 0.2, 0.4
"""A log ratio that scales a bound. It grows with the disagreement between a sensor and the stations."""
SITE_ROOM = 0.4
"""A log ratio: room for a site unlike the stations', to be divided by the root of their number."""
LEVEL_SHARE = 0.7
"""Of a sensor's log ratio to its neighbours, since the fit's offset does not scale with it."""
FAILING = math.log(3)
RANGE = 1.5
"""Times the highest reading that the fit has seen. Beyond it, bounds do not hold."""
STATION_OFF, JURY_MIN = 0.25, 3
"""The log ratio from the other stations at which one is doubted, and how many that takes."""
REASONS = None, "no_reading", "no_reference", "failing", "learning", "beyond_range"


class Air(NamedTuple):
    mean: Floats
    lo: Floats
    hi: Floats
    reason: Ints
    """Why there is no value, as a place in `REASONS`."""


class _Guess(NamedTuple):
    fitted: Floats
    """By the regression alone."""
    corrected: Floats
    """Also by the stations' errors in that hour. NaN if none that is near has one."""
    doubt: Floats


class _Trailing:
    """Means over the 24 hours up to each hour."""

    def __init__(self) -> None:
        self._before: Floats | None = None

    def of(self, today: Floats) -> Floats:
        both = np.concatenate([np.full_like(today, np.nan) if self._before is None else self._before, today])
        self._before = today
        total, count = (
            np.cumsum(each, axis=0, dtype=float) for each in (np.nan_to_num(both), ~np.isnan(both))
        )
        total, count = (each[HOURS:] - each[:HOURS] for each in (total, count))
        return np.asarray(total / np.where(count >= DAY_HOURS_MIN, count, np.nan))


class _Screened(NamedTuple):
    sound: Floats
    """The readings, without the hours that are `failing`."""
    failing: Bools
    level: Floats
    """Each sensor's usual log ratio to its neighbours, on the days before."""


class _Screen:
    """Finds the hours in which each sensor `of` is too far from its neighbours, or from its own level."""

    def __init__(self, kind: KindSpec, sensors_m: Floats, of: Ints | slice) -> None:
        self._margin, self._of, self._neighbours = (
            kind.margin or math.inf,
            of,
            Neighbours(kind, sensors_m, of),
        )
        self._levels = deque([np.full(len(sensors_m[of]), np.nan)], maxlen=LEVEL_DAYS)
        self._lately = _Trailing()

    def day(self, readings: Floats) -> _Screened:
        level, readings = np.nan_to_num(median(np.array(self._levels), 0, 2)), readings.clip(0)
        around, readings = self._neighbours.around(readings), readings[:, self._of]
        odd = np.abs(readings - around) > self._margin
        apart = self._neighbours.apart(np.where(odd, np.nan, readings), around)
        self._levels.append(median(apart, 0, DAY_HOURS_MIN))
        failing = odd | (np.abs(level) > FAILING) | (np.abs(self._lately.of(apart) - level) > FAILING)
        return _Screened(np.where(failing, np.nan, readings), failing, level)


class Calibration:
    """Of one kind, and one model of device."""

    def __init__(self, kind: KindSpec, sensors_m: Floats, stations_m: Floats) -> None:
        paired = _pairs(sensors_m, stations_m)
        self._teachers = np.union1d(paired[paired >= 0], [0])
        """The sensors that stations teach through. The first of all is there so that there is one."""
        self._paired = np.where(paired >= 0, self._teachers.searchsorted(paired), -1)
        self._screen, self._teachers_screen = (_Screen(kind, sensors_m, of) for of in (ALL, self._teachers))
        self._near = nearest(stations_m, sensors_m, STATIONS)
        self._near_others = nearest(stations_m, stations_m, STATIONS, SAME_SPOT_M)
        self._others = (cdist(stations_m, stations_m) > SAME_SPOT_M).astype(float)
        self._sums = np.zeros((len(stations_m), len(RIDGE) + 1, len(RIDGE) + 1))
        """Each station's weighted sums of squares, of the terms and its own values."""
        self._stations_off = _Trailing()
        self._errors = deque[Floats](maxlen=BOUND_DAYS)
        self._taught_hours = deque([np.zeros(len(stations_m), int)], maxlen=BOUND_DAYS)
        self._highest = deque([0.0], maxlen=BOUND_DAYS)
        self._days = 0
        """Since the first that taught anything."""

    def day(self, readings: Floats, humidity: Floats, stations: Floats) -> Air:
        """Answers for the next day, and then learns from it."""
        sound, failing, level = self._screen.day(readings)
        terms, (paired, stations) = _terms(sound, humidity), self._lesson(readings, humidity, stations)
        at_stations, gains = mean(paired, 2), _solve(self._sums.sum(axis=0))
        errors = _ratio(stations, (at_stations @ gains).clip(0))
        guess = _guess((terms @ gains).clip(0), columns(errors, self._near), columns(stations, self._near))
        value, low, high = self._bounded(guess, level)
        taught_lately = np.array(self._taught_hours)[-STALE_DAYS:].sum(axis=0)
        teaching = (taught_lately > 0) | (self._days == 0)
        cases = {
            "no_reading": np.isnan(readings),
            "no_reference": np.broadcast_to(self._count_near(teaching) == 0, sound.shape),
            "failing": failing,
            "learning": np.isnan(low),
            "beyond_range": sound > RANGE * max(self._highest),
        }
        reason = np.select(list(cases.values()), list(map(REASONS.index, cases)), 0)
        self._learn(paired, at_stations, stations)
        value, low, high = np.where(reason == 0, [value, low, high], np.nan)
        return Air(value, low, high, reason)

    def skim(self, readings: Floats, humidity: Floats, stations: Floats) -> None:
        """Only learns from the next day. After `LEVEL_DAYS` more, answers are as if it had been answered."""
        paired, stations = self._lesson(readings, humidity, stations)
        self._learn(paired, mean(paired, 2), stations)

    def _lesson(self, readings: Floats, humidity: Floats, stations: Floats) -> tuple[Floats, Floats]:
        """The terms of each station's sensors, and the stations' hours that can be trusted."""
        sound, _, level = self._teachers_screen.day(readings)
        beside = mean(columns(sound * np.exp(-level), self._paired), 2)
        paired = columns(_terms(sound, humidity[:, self._teachers]), self._paired)
        return paired, self._trusted(stations.clip(0), beside)

    def _count_near(self, stations: Bools) -> Ints:
        return np.asarray(np.append(stations, False)[self._near].sum(axis=1))

    def _trusted(self, stations: Floats, beside: Floats) -> Floats:
        """Leaves out the hours in which a station has left the others, and those `beside` it have not."""
        jury = np.column_stack([np.arange(len(self._near_others)), self._near_others])
        off, seen = (_ratio(each, median(columns(each, jury), 2, JURY_MIN)) for each in (stations, beside))
        alone, unexplained = self._stations_off.of(np.abs(np.stack([off, off - seen], axis=1))).swapaxes(0, 1)
        return np.where(np.fmin(alone, unexplained) > STATION_OFF, np.nan, stations)

    def _bounded(self, guess: _Guess, level: Floats) -> Floats:
        """The value and the ends of its bound. With no fresh station near, those of the fit alone."""
        fitted_reach, corrected_reach = self._reaches()
        fresh = ~np.isnan(guess.corrected + corrected_reach[0])
        value = np.where(fresh, guess.corrected, guess.fitted)
        reach = np.where(fresh, corrected_reach[:, None, None] * guess.doubt, fitted_reach[:, None, None])
        teachers = self._count_near(np.sum(self._taught_hours, axis=0) >= TEACHING_HOURS_MIN)
        down, up = np.hypot(reach, SITE_ROOM / np.sqrt(teachers.clip(1)))
        low, high = _scaled(value, -down), _scaled(value, up)
        # A sensor's lasting difference from its neighbours may be the air's or its own. Both are covered.
        levelled = np.exp(-LEVEL_SHARE * level)
        return np.array([value, low * np.minimum(levelled, 1), high * np.maximum(levelled, 1)])

    def _reaches(self) -> Floats:
        """(2, 2): the low and high quantile of the fitted values' errors, and of the corrected ones'."""
        reaches = np.full((2, 2), np.nan)
        if self._days >= LEARNING_DAYS:
            for reach, errors in zip(reaches, np.hstack(list(self._errors)), strict=True):
                if len(errors := np.sort(errors[~np.isnan(errors)])) >= ERRORS_MIN:
                    rank = max(int(TAIL * (len(errors) + 1)) - 1, 0)
                    reach[:] = errors[rank], errors[-1 - rank]
        return reaches

    def _learn(self, paired: Floats, at_stations: Floats, stations: Floats) -> None:
        """`paired` is (hours, stations, their sensors, terms), and `at_stations` its mean by station."""
        self._errors.append(self._errors_left_out(paired, at_stations, stations))
        truth = np.broadcast_to(stations[:, :, None, None], (*paired.shape[:3], 1))
        rows = np.concatenate([paired, truth], axis=-1)
        whole = ~np.isnan(rows).any(axis=-1)
        rows = np.where(whole[..., None], rows, 0)
        weight = 1 / whole.sum(axis=2, keepdims=True).clip(1) / (rows[..., 1] + FLOOR)
        self._sums = self._sums * 0.5 ** (1 / HALF_LIFE_DAYS) + np.einsum(
            "hsp,hspi,hspj->sij", weight, rows, rows
        )
        self._taught_hours.append(whole.any(axis=2).sum(axis=0))
        self._highest.append(float(rows[..., 1].max()))
        if self._days or whole.any():
            self._days += 1

    def _errors_left_out(self, paired: Floats, at_stations: Floats, stations: Floats) -> Floats:
        """(2, any): the log ratios of each station to the fitted and the corrected values of its sensors.

        A lone station cannot be left out. Its own errors then stand in, beside the whole of `SITE_ROOM`.
        """
        gains = _solve(np.tensordot(self._others, self._sums, 1))
        gains = np.where(np.isnan(gains), _solve(self._sums), gains)
        others = columns(stations, self._near_others)
        fitted_there = np.einsum("hsnt,st->hsn", columns(at_stations, self._near_others), gains).clip(0)
        fitted = np.einsum("hspt,st->hsp", paired, gains).clip(0)
        guess = _guess(fitted, _ratio(others, fitted_there)[:, :, None], others[:, :, None])
        truth = stations[:, :, None]
        errors = np.array([_ratio(truth, guess.fitted), _ratio(truth, guess.corrected) / guess.doubt])
        return np.asarray(errors[:, ~np.isnan(errors[0])])


def _terms(sound: Floats, humidity: Floats) -> Floats:
    """(hours, sensors, terms), in the order of `RIDGE`."""
    damp = np.nan_to_num(humidity / 50 - 1)
    return np.stack([1 + 0 * sound, sound, sound * damp, damp, (sound - KNEE).clip(0)], axis=-1)


def _pairs(sensors_m: Floats, stations_m: Floats) -> Ints:
    """(stations, any): the sensors that each station teaches through, and then -1."""
    distance_m, found = KDTree(sensors_m).query(stations_m, range(1, STATIONS + 1))
    fit = distance_m <= SAME_SPOT_M
    fit[:, 0] = distance_m[:, 0] <= PAIRED_M
    return np.where(fit, found, -1)[:, : max(fit.sum(axis=1).max(), 1)]


def _solve(sums: Floats) -> Floats:
    """The regression's coefficients for each of these sums of squares. NaN if they rest on too few hours."""
    gains = np.linalg.solve(sums[..., :-1, :-1] + RIDGE, sums[..., :-1, -1:])[..., 0]
    return np.where(sums[..., 0, :1] < WEIGHT_MIN, np.nan, gains)


def _guess(fitted: Floats, errors: Floats, stations: Floats) -> _Guess:
    """The last axis of `errors` and `stations` has the stations near each sensor."""
    corrected = _scaled(fitted, median(errors, -1))
    disagreement = np.nan_to_num(_ratio(corrected, mean(stations, -1)))
    return _Guess(fitted, corrected, np.minimum(np.hypot(DOUBT_MIN, disagreement), DOUBT_MAX))


def _ratio(one: Floats, other: Floats) -> Floats:
    return np.asarray(np.log((one + FLOOR) / (other + FLOOR)))


def _scaled(value: Floats, log_ratio: Floats) -> Floats:
    return np.asarray(((value + FLOOR) * np.exp(log_ratio) - FLOOR).clip(0))
