"""Operations down the columns of short, wide arrays, several times as fast as NumPy's own."""

from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Floats, Ints


def accumulate(rows: NDArray[Any]) -> NDArray[Any]:
    """`cumsum(axis=0)`, in place."""
    for row, after in pairwise(rows):
        after += row
    return rows


def zeroed(values: Floats) -> Floats:
    """With zero for NaN."""
    return np.asarray(np.fmax(values, 0) + np.fmin(values, 0))


def nanmean(values: Floats) -> Floats:
    """Of under 256 rows. Zero where all are NaN."""
    heard = (~np.isnan(values)).view(np.uint8).sum(axis=0, dtype=np.uint8)
    return np.asarray(zeroed(values).sum(axis=0) / np.maximum(heard, 1))


def sums_over(values: Floats, columns: Ints) -> tuple[Floats, Floats]:
    """(rows, sets): the sum of each set of `columns`, which is (sets, n), and how many were not NaN."""
    terms = np.concatenate([zeroed(values), ~np.isnan(values)]).T.copy()
    total, heard = np.split(terms.take(columns.T, axis=0).sum(axis=0).T.copy(), 2)
    return total, heard


def median(values: Floats) -> Floats:
    ranked = np.sort(values, axis=0)
    return np.asarray((ranked[(len(ranked) - 1) // 2] + ranked[len(ranked) // 2]) / 2)
