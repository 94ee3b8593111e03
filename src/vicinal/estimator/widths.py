"""From a result's modelled error to the bounds that are published.

Quantiles that hold on average would fail in many single outages, since one outage holds few independent
errors. So each side of a bound, at each confidence, is

    offset = max(sd · exp(base + weights · signs), the shadows' quantile)

and the upper side also gets, in quadrature, the room that `unseen` asks for. Its alarms and its other terms
each have a factor exp(gates · signs). The signs are in `doubts`.
The numbers are in `widths.json`, which `benchmarks.estimator.tuning` writes: they give the lowest interval
score at which nearly every simulated run holds.
"""

from dataclasses import dataclass
from functools import cache
from importlib.resources import files

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.doubts import Doubt
from vicinal.estimator.unseen import IS_ALARM

SHAPE_STEPS = np.array([0.12, 0.25, 0.25])
"""Rows share a curve if their lean, and their upper side's far and near ends, agree to these logarithms."""
WIDE, USUAL, NARROW = 4, 3, 1
"""Knots."""


@dataclass(frozen=True)
class Rule:
    """For one channel and scope."""

    base: Floats
    """(2, KNOTS)"""
    weights: Floats
    """(SIGNS, 2)"""
    room: Floats
    """(TERMS, KNOTS)"""
    gates: Floats
    """(SIGNS, 2)"""

    def usual(self, doubt: Doubt) -> Floats:
        """(n, 2, KNOTS), before the shadows' floor and the room."""
        return np.asarray(
            doubt.sd[:, None, None] * np.exp(self.base + (doubt.signs @ self.weights)[:, :, None])
        )

    def gated(self, doubt: Doubt) -> Floats:
        """(n, TERMS)"""
        return np.asarray(doubt.room * np.exp(doubt.signs @ self.gates)[:, IS_ALARM])

    def offsets(self, doubt: Doubt) -> Floats:
        offsets = np.maximum(self.usual(doubt), doubt.quantiles)
        offsets[:, 1] = np.hypot(offsets[:, 1], self.gated(doubt) @ self.room)
        return np.maximum.accumulate(offsets, axis=2)


@cache
def rule(channel: int, scope: int) -> Rule:
    rules = msgspec.json.decode(files(__package__).joinpath("widths.json").read_bytes())
    return Rule(**{name: np.array(numbers) for name, numbers in rules[f"{channel}/{scope}"].items()})


def tabled(curves: Floats) -> tuple[Floats, Ints, Floats]:
    """A few curves, each row's place among them, and the factor that gives it its own width."""
    lower, upper = np.log(curves).transpose(1, 2, 0)
    form = np.column_stack([upper[USUAL] - each for each in (lower[USUAL], upper[WIDE], upper[NARROW])])
    _, shape = np.unique(np.rint(form / SHAPE_STEPS) @ (1 << 20, 1 << 10, 1), return_inverse=True)
    width, rows = np.exp((lower[USUAL] + upper[USUAL]) / 2), np.bincount(shape)
    factor = width / (np.bincount(shape, width) / rows)[shape]
    table = np.zeros((len(rows), *curves.shape[1:]))
    np.add.at(table, shape, curves / factor[:, None, None])
    return table / rows[:, None, None], shape, factor
