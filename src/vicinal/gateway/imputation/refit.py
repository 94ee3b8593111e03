"""Decides when an imputer refits and cross-validates. A gateway that loses nothing does neither."""

import random

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.gateway.imputation.history import History
from vicinal.gateway.imputation.imputer import CONTEXT, Imputer, shared_gaps

REFIT_READINGS = 400
STALE_READINGS = 1200
HOLD_OUT_READINGS = 80
"""These three count one sensor's readings. The last counts only windows that needed imputing."""
ERRORS_WANTED = 60
HOLD_OUTS_AT_ONCE_MAX = 6
GAPS_KEPT = 32


class Trainer:
    """Refits an imputer, and calibrates it on hold-outs whose gaps are like the real ones lately seen."""

    def __init__(self, imputer: Imputer, history: History, rows: Ints, seed: int) -> None:
        self.imputer = imputer
        self._history, self._rows = history, rows
        self._random = random.Random(seed)
        self._fitted_at = self._uses = 0
        self._gaps: list[Bools] = []
        self._shared_at = self._shared_uses = 0

    def prepare(self, series: Floats, suspect: Bools) -> None:
        """Refits and cross-validates the model if that is due. Call it before imputing `series`."""
        self._prepare_for_own_gaps(series, suspect)
        if (shared := shared_gaps(series))[CONTEXT:].any():
            self._prepare_for_shared_gaps(shared)

    def _prepare_for_shared_gaps(self, gaps: Bools) -> None:
        """Hides the same readings in earlier windows: in several at first, and then now and again in one."""
        span, size = len(gaps), len(gaps) - CONTEXT
        self._shared_uses += 1
        young = len(self.imputer.shared_calibrations[0].errors) < ERRORS_WANTED
        if not young and self._shared_uses * size < HOLD_OUT_READINGS // 2:
            return
        recent, fresh = self._history.recent(self._rows), self._history.added - self._shared_at
        self._shared_uses, self._shared_at = 0, self._history.added
        starts = range(recent.shape[1] - span - size, -1, -size)
        for start in starts[: min(fresh, HOLD_OUTS_AT_ONCE_MAX if young else 1)]:
            self.imputer.cross_validate(recent[:, start : start + span], gaps, np.zeros(len(recent), bool))

    def _prepare_for_own_gaps(self, series: Floats, suspect: Bools) -> None:
        size = series.shape[1] - CONTEXT
        self._uses += 1
        age = self._history.added - self._fitted_at
        stale = age * size >= STALE_READINGS
        young = self._fitted_at * size < REFIT_READINGS // 2 and age >= 2 * self._fitted_at
        validate = self._uses * size >= HOLD_OUT_READINGS
        refit = young or stale or (validate and age * size >= REFIT_READINGS)
        if not (refit or validate):
            return
        self._uses, missing = 0, np.isnan(series)
        counts = missing[:, CONTEXT:].sum(axis=1)
        self._gaps = [*self._gaps, *missing[(counts > 0) & (counts < size)]][-GAPS_KEPT:]
        if refit:
            self._fitted_at = self._history.added
            recent = self._history.recent(self._rows)
            self.imputer.learn(recent)
            self._cross_validate_past(recent, series.shape[1], stale)
        self.imputer.cross_validate(series, self._draw_gaps(series.shape), suspect)

    def _cross_validate_past(self, recent: Floats, span: int, stale: bool) -> None:
        starts = range(recent.shape[1] - 2 * span + CONTEXT, -1, CONTEXT - span)
        for start in starts[:HOLD_OUTS_AT_ONCE_MAX]:
            if len(self.imputer.calibration.errors) >= ERRORS_WANTED and not stale:
                break
            series = recent[:, start : start + span]
            self.imputer.cross_validate(series, self._draw_gaps(series.shape), np.zeros(len(series), bool))

    def _draw_gaps(self, shape: tuple[int, ...]) -> Bools:
        """Hides readings of about two sensors in three, since some neighbours are usually whole."""
        gaps = np.array(self._random.choices(self._gaps, k=shape[0]))
        if shape[0] > 2:
            gaps[self._random.randrange(3) :: 3] = False
        return gaps
