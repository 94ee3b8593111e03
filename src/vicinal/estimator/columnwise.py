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
    """A copy with zero for NaN."""
    bits = values.view(f"i{values.itemsize}")
    return np.asarray((bits * (values == values)).view(values.dtype))


def nanmean(values: Floats) -> Floats:
    """The mean of each column, of under 256 rows. Zero where all are NaN."""
    heard = (~np.isnan(values)).view(np.uint8).sum(axis=0, dtype=np.uint8)
    return np.asarray(zeroed(values).sum(axis=0) / np.maximum(heard, 1))


def sums_over(values: Floats, columns: Ints) -> tuple[Floats, Floats]:
    """(rows, sets): the sum of each set of `columns`, which is (sets, n), and how many were not NaN."""
    terms = values.T.take(columns.T, axis=0)
    heard = (terms == terms).view(np.uint8).sum(axis=0, dtype=np.uint8)
    return zeroed(terms).sum(axis=0).T.copy(), heard.T.astype(values.dtype, order="C")


def heard_by_row(values: Floats) -> Ints:
    """How many are not NaN."""
    return np.asarray(np.bitwise_count(np.packbits(values == values, axis=1)).sum(axis=1, dtype=np.int64))


def median(values: Floats) -> Floats:
    ranked = np.sort(values, axis=0)
    return np.asarray((ranked[(len(ranked) - 1) // 2] + ranked[len(ranked) // 2]) / 2)


def nanmedian(values: Floats) -> Floats:
    """Along the last axis, of those that are not NaN."""
    ranked = np.sort(values).reshape(-1, values.shape[-1])
    found, gappy = ranked[:, values.shape[-1] // 2].copy(), np.flatnonzero(np.isnan(ranked[:, -1]))
    if len(gappy):
        found[gappy] = ranked[gappy, heard_by_row(ranked[gappy]) // 2]
    return found.reshape(values.shape[:-1])
