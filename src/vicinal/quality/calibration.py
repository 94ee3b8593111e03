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
from numpy.lib.stride_tricks import sliding_window_view
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.quality.days import HOURS
from vicinal.quality.neighbours import ALL, SAME_SPOT_M, columns, mean, median, nearest
from vicinal.quality.screens import Screen, Trailing, carried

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
LEARNING_DAYS, BOUND_DAYS, STALE_DAYS = 30, 60, 14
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
ABSURD = math.log(10)
STUCK_HOURS = 3
"""A station that gives the very same value for so many hours is taken to repeat an old one."""
DRY, DAMP = 25.0, 98.0
"""The relative humidities that a bound allows for where no hygrometer can be believed."""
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
    stations: Floats
    """The median of those that are near."""


class Calibration:
    """Of one kind, and one model of device."""

    def __init__(self, kind: KindSpec, sensors_m: Floats, stations_m: Floats) -> None:
        paired = _pairs(sensors_m, stations_m)
        self._teachers = np.union1d(paired[paired >= 0], [0])
        """The sensors that stations teach through. The first of all is there so that there is one."""
        self._paired = np.where(paired >= 0, self._teachers.searchsorted(paired), -1)
        self._screen, self._teachers_screen = (Screen(kind, sensors_m, of) for of in (ALL, self._teachers))
        self._near = nearest(stations_m, sensors_m, STATIONS)
        self._near_others = nearest(stations_m, stations_m, STATIONS, SAME_SPOT_M)
        self._others = (cdist(stations_m, stations_m) > SAME_SPOT_M).astype(float)
        self._sums: Floats = np.zeros((len(stations_m), len(RIDGE) + 1, len(RIDGE) + 1))
        """Each station's weighted sums of squares, of the terms and its own values."""
        self._stations_off = Trailing()
        self._stations_before = np.full((STUCK_HOURS - 1, len(stations_m)), np.nan)
        self._errors = deque[Floats](maxlen=BOUND_DAYS)
        self._taught_hours = deque([np.zeros(len(stations_m), int)], maxlen=BOUND_DAYS)
        self._highest = deque([0.0], maxlen=BOUND_DAYS)
        self._days = 0
        """Since the first that taught anything."""

    def take_over(self, earlier: "Calibration", sensors: Ints, stations: Ints) -> None:
        """Keeps what it has learned. Each sensor and station has its earlier place, or -1 if it is new."""
        self._screen.take_over(earlier._screen, sensors)
        self._teachers_screen.take_over(earlier._teachers_screen, sensors)
        self._sums = carried(earlier._sums.T, stations, 0).T
        self._stations_off = earlier._stations_off.reordered(stations)
        self._stations_before = carried(earlier._stations_before, stations)
        self._taught_hours = deque((carried(each, stations, 0) for each in earlier._taught_hours), BOUND_DAYS)
        self._errors, self._highest, self._days = earlier._errors, earlier._highest, earlier._days

    def has_taught(self) -> Bools:
        """Which stations have, in the days that the bounds rest on."""
        return np.asarray(np.sum(self._taught_hours, axis=0) > 0)

    def day(self, readings: Floats, humidity: Floats, stations: Floats) -> Air:
        """Answers for the next day, and then learns from it."""
        sound, failing, level, believed = self._screen.day(readings, humidity)
        paired, stations = self._lesson(readings, humidity, stations)
        gains = _solve(self._sums.sum(axis=0))
        errors = _ratio(stations, (mean(paired, 2) @ gains).clip(0))
        fitted = (_terms(sound, believed) @ gains).clip(0)
        guess = _guess(fitted, columns(errors, self._near), columns(stations, self._near))
        value, low, high = _for_any_humidity(self._bounded(guess, level), sound, believed, gains)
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
        self._learn(paired, stations)
        value, low, high = np.where(reason == 0, [value, low, high], np.nan)
        return Air(value, low, high, reason)

    def skim(self, readings: Floats, humidity: Floats, stations: Floats) -> None:
        """Only learns from the next day. After `LEVEL_DAYS` more, answers are as if it had been answered."""
        self._learn(*self._lesson(readings, humidity, stations))

    def _lesson(self, readings: Floats, humidity: Floats, stations: Floats) -> tuple[Floats, Floats]:
        """The terms of each station's sensors, and the stations' hours that can be trusted."""
        sound, _, level, believed = self._teachers_screen.day(readings, humidity)
        beside = mean(columns(sound * np.exp(-level), self._paired), 2)
        paired = columns(_terms(sound, believed), self._paired)
        return paired, self._trusted(self._unstuck(stations).clip(0), beside)

    def _unstuck(self, stations: Floats) -> Floats:
        both = np.concatenate([self._stations_before, stations])
        self._stations_before = both[1 - STUCK_HOURS :]
        is_stuck = np.ptp(sliding_window_view(both, STUCK_HOURS, axis=0), axis=-1) == 0
        return np.where(is_stuck, np.nan, stations)

    def _count_near(self, stations: Bools) -> Ints:
        return np.asarray(np.append(stations, False)[self._near].sum(axis=1))

    def _trusted(self, stations: Floats, beside: Floats) -> Floats:
        """Leaves out the hours in which a station has left the others, and those `beside` it have not."""
        jury = np.column_stack([np.arange(len(self._near_others)), self._near_others])
        off, seen = (_ratio(each, median(columns(each, jury), 2, JURY_MIN)) for each in (stations, beside))
        alone, unexplained = self._stations_off.of(np.abs(np.stack([off, off - seen], axis=1))).swapaxes(0, 1)
        return np.where(np.fmin(alone, unexplained) > STATION_OFF, np.nan, stations)

    def _bounded(self, guess: _Guess, level: Floats) -> Floats:
        """The value and the ends of its bound. With no fresh station near, those of the fit alone.

        Stations can fail together, as through one feed, and cheap sensors can miss a kind of dust together.
        So where the stations are absurd beside the fit, the value is the fit's and the bound holds both.
        """
        fitted_reach, corrected_reach = self._reaches()
        teachers = self._count_near(np.sum(self._taught_hours, axis=0) >= TEACHING_HOURS_MIN)

        def ends(value: Floats, reach: Floats) -> Floats:
            down, up = np.hypot(reach, SITE_ROOM / np.sqrt(teachers.clip(1)))
            return np.array([_scaled(value, -down), _scaled(value, up)])

        alone = ends(guess.fitted, fitted_reach[:, None, None])
        corrected = ends(guess.corrected, corrected_reach[:, None, None] * guess.doubt)
        both = np.array([np.minimum(alone[0], corrected[0]), np.maximum(alone[1], corrected[1])])
        is_stale = np.isnan(corrected[0])
        is_absurd = _is_absurd(guess.corrected, guess.fitted) | _is_absurd(guess.stations, guess.fitted)
        low, high = np.where(is_stale, alone, np.where(is_absurd, both, corrected))
        value = np.where(is_stale | is_absurd, guess.fitted, guess.corrected)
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

    def _learn(self, paired: Floats, stations: Floats) -> None:
        """`paired` is (hours, stations, their sensors, terms). A station's absurd hours teach nothing."""
        at_stations = mean(paired, 2)
        fitted = (at_stations @ _solve(self._sums.sum(axis=0))).clip(0)
        stations = np.where(_is_absurd(stations, fitted), np.nan, stations)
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


def _is_absurd(stations: Floats, fitted: Floats) -> Bools:
    """Whether they read zero in air that has dust, or are further from the fit than fog can put them."""
    return np.asarray((np.abs(_ratio(stations, fitted)) > ABSURD) | ((stations <= 0) & (fitted > FLOOR / 2)))


def _for_any_humidity(bounded: Floats, sound: Floats, humidity: Floats, gains: Floats) -> Floats:
    """Widens the bounds that have no humidity by all that the fit says it could change."""
    value, low, high = bounded
    assumed, dry, damp = (
        (_terms(sound, np.where(np.isnan(humidity), each, humidity)) @ gains).clip(0)
        for each in (np.nan, DRY, DAMP)
    )
    least, most = np.sort([_ratio(dry, assumed), _ratio(damp, assumed)], axis=0)
    return np.array([value, _scaled(low, least), _scaled(high, most)])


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
    doubt = np.minimum(np.hypot(DOUBT_MIN, disagreement), DOUBT_MAX)
    return _Guess(fitted, corrected, doubt, median(stations, -1))


def _ratio(one: Floats, other: Floats) -> Floats:
    return np.asarray(np.log((one + FLOOR) / (other + FLOOR)))


def _scaled(value: Floats, log_ratio: Floats) -> Floats:
    return np.asarray(((value + FLOOR) * np.exp(log_ratio) - FLOOR).clip(0))
