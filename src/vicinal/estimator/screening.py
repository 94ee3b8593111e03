"""Finds sensors that are stuck, or that leap where none of their neighbours does."""

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.core.kinds import KindSpec
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.transforms import scale_of

USUAL = 10.0
ODD = 7.0
"""A lone leap is cut to this many usual leaps before others' estimates see it."""
WITNESSES = 8
ECHO = 0.15
LIVE_MIN = 5
FOLLOW = 0.3
QUARANTINE = 20
"""Windows after it was suspect before a sensor is evidence again."""
REPEATS_MIN = 6
CHANCE_MAX = 1e-9


class Screen:
    def __init__(self, geometry: Geometry, spec: KindSpec, window_s: int) -> None:
        self._geometry = geometry
        leapt = USUAL + (spec.margin or (spec.high - spec.low) / 5) * max(
            window_s / 10, 1
        ) ** 0.25 * np.arange(2)
        self._wild = float(np.diff(scale_of(spec).forward(leapt))[0])
        self._usual = np.full(geometry.sensors, np.nan)
        """What each sensor has read lately."""
        self._last = np.full(geometry.sensors, np.nan)
        self._quarantine = np.zeros(geometry.sensors, np.int64)
        self._repeats = np.zeros(geometry.sensors)
        self._repeat_rate = np.full(geometry.sensors, 0.5)
        """How often each has given the same mean twice running, before its present run."""

    def check(self, values: Floats) -> tuple[Floats, Bools]:
        """The values as evidence, which is NaN for a sensor that is or lately was wild; and the suspects."""
        calmed, wild = self._calm(values)
        suspect = wild | self._stuck(values)
        return np.where(suspect | (self._quarantine > 0), np.nan, calmed), suspect

    def advance(self, values: Floats, flagged: Bools) -> Floats:
        """Remembers the next window, and returns it as evidence. `flagged` are suspects found elsewhere."""
        calmed, wild = self._calm(values)
        suspect = wild | flagged | self._stuck(values)
        screened = np.where(suspect | (self._quarantine > 0), np.nan, calmed)
        self._quarantine = np.where(suspect, QUARANTINE, self._quarantine - 1)
        self._usual = np.where(np.isnan(self._usual), calmed, self._usual + FOLLOW * (calmed - self._usual))
        same, silent = values == self._last, np.isnan(values)
        ended = np.flatnonzero(~same & ~silent & ~np.isnan(self._last))
        run = np.minimum(self._repeats[ended], REPEATS_MIN)
        self._repeat_rate[ended] += 0.03 * (run - (run + 1) * self._repeat_rate[ended])
        self._repeats = (self._repeats + same) * (same | silent)
        self._last = np.where(silent, self._last, values)
        return screened

    def _calm(self, values: Floats) -> tuple[Floats, Bools]:
        """With lone leaps cut short; and which of those were wild."""
        leap = values - self._usual
        known = np.flatnonzero(~np.isnan(leap))
        if len(known) < LIVE_MIN:
            return values, np.zeros(len(values), bool)
        sample = leap[known[:: len(known) // 500 + 1]]
        leap -= (middle := np.median(sample))
        limit = ODD * 1.48 * np.median(np.abs(sample - middle))
        if not self._geometry.clustered or limit == 0:
            limit = max(limit, self._wild)
        odd = np.flatnonzero(np.abs(leap) > limit)
        geometry, calmed, wild = self._geometry, values.copy(), np.zeros(len(values), bool)
        if len(odd):
            witnesses = geometry.tree.query(geometry.sites.xy[odd], min(WITNESSES + 1, geometry.sensors))[1]
            echoes = leap[witnesses] / leap[odd, None]
            lone = odd[((echoes > ECHO).sum(axis=1) <= 1) & ((~np.isnan(echoes)).sum(axis=1) > 2)]
            calmed[lone] -= leap[lone] - limit * np.sign(leap[lone])
            wild[lone] = np.abs(leap[lone]) > self._wild
        return calmed, wild

    def _stuck(self, values: Floats) -> Bools:
        """A run of one value is suspect if neither the sensor's own habit nor its peers' would give it."""
        same = values == self._last
        stuck = same & (self._repeats + 1 >= REPEATS_MIN)
        if stuck.any():
            peers = same.sum() / np.count_nonzero(~np.isnan(values))
            rate = np.maximum(self._repeat_rate[stuck], min(5 * peers, 1))
            stuck[stuck] = rate ** (self._repeats[stuck] + 1) < CHANCE_MAX
        return np.asarray(stuck)
