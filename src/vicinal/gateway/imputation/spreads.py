"""How much each sensor's readings differ within a window, for one that lacks some but has no empty period."""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.kinds import KindSpec
from vicinal.gateway.imputation.imputer import SCALE_MIN_PER_PRIOR, prior_step
from vicinal.gateway.imputation.model import FEW_CHANGES, PRIOR_FADE

MEMORY = 0.95
"""What is kept of the earlier windows' weight at each new one."""


class Spreads:
    def __init__(self, kinds: list[KindSpec], window_s: int) -> None:
        self._priors = np.array([prior_step(kind) for kind in kinds]) * window_s**0.3
        self._squares, self._freedom = np.zeros((2, len(kinds)))

    def note(self, row: int, values: Floats) -> None:
        if len(values) > 1:
            self._squares[row] = MEMORY * self._squares[row] + len(values) * values.var()
            self._freedom[row] = MEMORY * self._freedom[row] + len(values) - 1

    def error_sd(self, row: int, values: Floats, lacking: int) -> float:
        """The error of taking the mean of `values` for that of all. The missing readings err together."""
        freedom, prior = self._freedom[row], self._priors[row]
        usual = self._squares[row] / max(freedom, 1) * (1 + FEW_CHANGES / max(freedom, 1))
        variance = max(usual, values.var()) + prior**2 * (PRIOR_FADE**freedom + SCALE_MIN_PER_PRIOR**2)
        return float(np.sqrt(variance * (1 + 1 / len(values))) * lacking / (len(values) + lacking))
