"""The collected errors of one channel and scope, and how a rule does on them."""

from collections import Counter
from dataclasses import dataclass, fields
from pathlib import Path

import numpy as np

from benchmarks.estimator.tuning.plan import FIRE, VARIED
from vicinal.core.spread import CONFIDENCES
from vicinal.estimator.doubts import Doubt
from vicinal.replay.verdict import COVERAGE_SLACK

LEVELS = np.array(CONFIDENCES)
VARIED_SHARE = 0.4
BURNING_SHARE = 0.1


def weights(names: list[str]) -> np.ndarray:
    """(runs, 2): of each run's score, and of its miss. A generator's scenarios count alike.

    A run with an added fire counts only if it misses. All fires inside a hole have one share between them.
    """
    scenarios = np.array([name.split(":")[0] for name in names])
    runs, added = Counter(scenarios), np.char.startswith(scenarios, FIRE)
    score, varied = ~added / np.array([runs[name] for name in scenarios]), np.isin(scenarios, VARIED)
    for which, share in (varied, VARIED_SHARE), (~varied, 1 - VARIED_SHARE):
        score[which] *= share / score[which].sum()
    burning = added | np.char.endswith(scenarios, "inside")
    if not added.any():
        return np.column_stack([score, score])
    calm = score * (1 - BURNING_SHARE) / score[~burning].sum()
    return np.column_stack([score, np.where(burning, BURNING_SHARE / burning.sum(), calm)])


@dataclass(frozen=True)
class Sample:
    names: list[str]
    doubt: Doubt
    """Run after run, with as many rows for each."""
    error: np.ndarray
    """(runs, rows)"""

    @classmethod
    def load(cls, paths: list[Path], key: str) -> "Sample":
        names, columns = [], {name: [] for name in [*(each.name for each in fields(Doubt)), "error"]}
        for path in paths:
            with np.load(path) as stored:
                if f"{key}/error" in stored:
                    names.append(path.stem)
                    for name, parts in columns.items():
                        parts.append(stored[f"{key}/{name}"])
        error = np.stack(columns.pop("error"))
        return cls(names, Doubt(**{name: np.concatenate(x) for name, x in columns.items()}), error)

    def take(self, first: int, runs: int) -> "Sample":
        rows = slice(first * self.error.shape[1], (first + runs) * self.error.shape[1])
        doubt = Doubt(**{name: column[rows] for name, column in vars(self.doubt).items()})
        return Sample(self.names[first : first + runs], doubt, self.error[first : first + runs])

    def by_run(self, offsets: np.ndarray) -> np.ndarray:
        return offsets.reshape(*self.error.shape, *offsets.shape[1:])

    def strain(self, offsets: np.ndarray) -> np.ndarray:
        """(runs, rows, KNOTS): the log of each error over its bound, so that over 0 is a failure."""
        error, offsets = self.error[..., None], self.by_run(offsets)
        return np.log(np.maximum(error / np.where(error > 0, offsets[:, :, 1], -offsets[:, :, 0]), 1e-3))

    def need(self, strain: np.ndarray) -> np.ndarray:
        """(runs, KNOTS): the log of the factor at which each run would only just hold."""
        rank = np.ceil((LEVELS - COVERAGE_SLACK) * strain.shape[1] - 1e-9).astype(int) - 1
        return np.column_stack([np.partition(strain[..., k], at)[:, at] for k, at in enumerate(rank)])

    def scores(self, offsets: np.ndarray) -> np.ndarray:
        """(runs, KNOTS): the mean interval score."""
        return (self.by_run(offsets).sum(axis=2) + self.beyond(offsets).sum(axis=2) * 2 / (1 - LEVELS)).mean(
            1
        )

    def beyond(self, offsets: np.ndarray) -> np.ndarray:
        """(runs, rows, 2, KNOTS)"""
        return (self.error[..., None, None] * np.float32([[-1], [1]]) - self.by_run(offsets)).clip(0)
