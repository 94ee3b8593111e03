"""Fills gaps in decibels for an energy average (Leq).

The energy of an expected level is below the expected energy, and a district adds that bias up. So a gap gets
an average of the energies around it, once the course that the sensors share has been taken out.
"""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.gateway.imputation.fallback import shares_of

NEPERS_PER_DB = np.log(10) / 10
WITNESSES_MIN = 3
MEDIAN_VARIANCE = 3.5
"""Of the median of n normal values: this times their squared median deviation, over n."""


class Energies(NamedTuple):
    """For each row. Sums are over the window, from `first` on."""

    heard: Floats
    guessed: Floats
    sd: Floats
    """Of `guessed`, if the gaps' energy is as rough as that which was heard.

    One loud reading is then both a doubt about its own gaps, and a district's evidence of others unheard.
    """


def fill_energies(series: Floats, gaps: Bools, rows: Ints, lends: Bools, first: int) -> Energies:
    """`series` is (sensors, times), NaN where missing. `gaps` has only `rows`."""
    course = np.exp(_shared_course(series[lends]) * NEPERS_PER_DB)
    heard = series[rows] == series[rows]
    own = np.where(heard, np.exp(np.minimum(series[rows] * NEPERS_PER_DB, 200)), 0) / course
    weights = gaps * course
    shares = shares_of(heard, weights)
    latest = np.maximum.accumulate(heard * np.arange(heard.shape[1]), axis=1)
    paired = heard[:, 1:] & np.take_along_axis(heard, latest, 1)[:, :-1]
    paired[:, : first - 1] = False
    steps = np.diff(np.take_along_axis(own, latest, 1))
    roughness = (steps**2 * paired).sum(axis=1) / (2 * np.maximum(paired.sum(axis=1), 1))
    sd = np.sqrt(roughness * (weights**2 + shares**2).sum(axis=1))
    return Energies(own[:, first:] @ course[first:], (own * shares).sum(axis=1), sd)


def _shared_course(series: Floats) -> Floats:
    """The level that the sensors have in common at each time, by Tukey's median polish, less its noise."""
    heard, course = series == series, np.zeros(series.shape[1])
    counts = heard.sum(axis=0)
    known = np.flatnonzero(counts >= WITNESSES_MIN)
    if len(known) < 2:
        return course
    for _ in range(2):
        levels = np.where(heard, series - course, 0).sum(axis=1) / np.maximum(heard.sum(axis=1), 1)
        rest = (series - levels[:, None])[:, known]
        middles = _medians(rest, counts[known])
        course = np.interp(np.arange(len(course)), known, middles)
    noise = MEDIAN_VARIANCE * np.mean(_medians((rest - middles) ** 2, counts[known]) / counts[known])
    return course * max(1 - noise / (middles.var() + 1e-9), 0)


def _medians(values: Floats, counts: Ints) -> Floats:
    """The median of each column's `counts` numbers. Sorting puts NaN last."""
    ordered, columns = np.sort(values, axis=0), np.arange(values.shape[1])
    return np.asarray((ordered[(counts - 1) // 2, columns] + ordered[counts // 2, columns]) / 2)
