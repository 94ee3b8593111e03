"""Widens or narrows 95% bounds about their means, by one factor or by one for each side."""

from typing import NamedTuple

import numpy as np

from benchmarks.accuracy.tape import KEPT_CONFIDENCE
from vicinal.replay.scoreboard import interval_score


class Bounds(NamedTuple):
    truth: np.ndarray
    mean: np.ndarray
    lo: np.ndarray
    hi: np.ndarray

    def take(self, chosen: np.ndarray) -> "Bounds":
        return Bounds(*(each[chosen] for each in self))

    def needed(self) -> np.ndarray:
        """For each result, the least factor at which it holds the truth."""
        reach = np.where(self.truth > self.mean, self.hi - self.mean, self.mean - self.lo)
        return np.abs(self.truth - self.mean) / np.maximum(reach, 1e-9)

    def factor_for(self, coverage: float) -> float:
        return float(np.quantile(self.needed(), coverage, method="inverted_cdf"))

    def best_factor(self) -> float:
        """The factor with the lowest interval score, whatever its coverage."""
        factors = np.quantile(self.needed(), np.linspace(0.5, 0.995, 100))
        return float(min(factors, key=lambda factor: self.scores(factor).mean()))

    def upper_factor_for(self, coverage: float, lower: float) -> float:
        """Infinite if too many truths lie below the lower side at its factor."""
        needed = self.needed()
        needed = np.where(self.truth > self.mean, needed, np.where(needed > lower, np.inf, 0))
        return float(np.quantile(needed, coverage, method="inverted_cdf"))

    def scores(self, factor: float | tuple[float, float] = 1.0) -> np.ndarray:
        ends = zip(np.broadcast_to(factor, 2), (self.lo, self.hi), strict=True)
        lo, hi = (self.mean + each * (end - self.mean) for each, end in ends)
        return interval_score(lo, hi, self.truth, KEPT_CONFIDENCE)
