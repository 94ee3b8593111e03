"""How much each sensor's readings differ within a window, for one that lacks some but has no empty period."""

from collections.abc import Iterable

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.gateway.imputation.imputer import SCALE_MIN_PER_PRIOR, prior_step
from vicinal.gateway.imputation.model import FEW_CHANGES, PRIOR_FADE

MEMORY = 0.95
"""What is kept of the earlier windows' weight at each new one."""


class Spreads:
    def __init__(self, kinds: list[KindSpec], window_s: int) -> None:
        self._priors = priors_of(kinds, window_s)
        self._squares, self._freedom = np.zeros((2, len(kinds)))

    def note(self, row: int, values: Floats) -> None:
        if len(values) > 1:
            self._squares[row] = MEMORY * self._squares[row] + len(values) * values.var()
            self._freedom[row] = MEMORY * self._freedom[row] + len(values) - 1

    def error_sd(self, row: int, values: Floats, lacking: int) -> float:
        learned = self._priors[row], self._squares[row], self._freedom[row]
        return float(error_sds(*learned, *map(np.asarray, (values.var(), len(values), lacking))))


def priors_of(kinds: Iterable[KindSpec], window_s: int) -> Floats:
    """A generous spread of each kind's readings within a window."""
    return np.asarray(np.array([prior_step(kind) for kind in kinds]) * window_s**0.3)


def error_sds(
    prior: Floats, squares: Floats, freedom: Floats, variance: Floats, count: Ints, lacking: Ints
) -> Floats:
    """The error of taking the mean of `count` readings for that of all. The `lacking` ones err together.

    `variance` is that of those readings. `squares` and `freedom` may take in earlier windows' too.
    """
    usual = squares / np.maximum(freedom, 1) * (1 + FEW_CHANGES / np.maximum(freedom, 1))
    variance = np.maximum(usual, variance) + prior**2 * (PRIOR_FADE**freedom + SCALE_MIN_PER_PRIOR**2)
    return np.asarray(np.sqrt(variance * (1 + 1 / count)) * lacking / (count + lacking))
