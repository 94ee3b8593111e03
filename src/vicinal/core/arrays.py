"""Short names for array types, and a mean by group."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating[Any]]
Ints = NDArray[np.integer[Any]]
Bools = NDArray[np.bool_]


def group_means(rows: Floats, group: Ints) -> Floats:
    """(groups, columns): the mean of the rows in each group."""
    sums = np.column_stack([np.bincount(group, column) for column in rows.T])
    return np.asarray(sums / np.bincount(group)[:, None])
