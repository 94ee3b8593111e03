"""Makes each period's tally of those of its parts. History, SQL and reports all go by this.

A period with a block of level 3 has that level's formula. Any other keeps the value that its version had.
"""

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.timing import Timing
from vicinal.results import rollup
from vicinal.results.means import by_means, has_means, has_samples, long_windows, without_uncut
from vicinal.results.rollup import Tally

_WEIGHTED = np.r_[
    rollup.SENSORS, rollup.KNOWN, rollup.COUNT, rollup.TOTAL, rollup.FLEETING, rollup.LASTING, rollup.ROOM
]


def of_periods(parts: Tally, key: Ints, extents: Ints, derived: Bools, timing: Timing) -> tuple[Ints, Tally]:
    """The distinct keys, rising, and a row for each.

    Each row of `parts` has a key, the first window and the end of its period, and whether its kind is
    derived. Rows of several sensor lists may have been merged only by `merged_alike`.
    """
    level_3 = np.isin(key, key[(parts.extremes[:, rollup.GAP_ROOM] > rollup.NO_ROOM).any(1)])
    keys, places = np.unique(key, return_index=True)
    newer = key[level_3]
    parts = without_uncut(parts, np.where(level_3, np.gcd(*extents.T), 1))
    if len(unweighted := key[derived & level_3]):
        key, parts = merged_alike(parts, key)
        parts = _at_one_size(parts, key, np.isin(key, unweighted))
    # A sensor may change between samples and means, so each sort's part is worked out alone.
    mixed = np.isin(key, key[has_means(parts)]) & np.isin(key, newer)
    halves, tally = parts.merged_by(2 * key + (mixed & has_samples(parts)))
    first, end = extents[places[keys.searchsorted(halves // 2)]].T
    tally = by_means(tally, first, end, timing)
    return tally.merged_by(halves // 2) if len(halves) > len(keys) else (keys, tally)


def merged_alike(parts: Tally, key: Ints) -> tuple[Ints, Tally]:
    """As `Tally.merged_by`, but rows stay apart if their sizes, or their sorts of reading, differ."""
    sorts = np.column_stack([key, _sizes(parts), long_windows(parts), has_samples(parts)])
    distinct, number = np.unique(sorts, axis=0, return_inverse=True)
    return distinct[:, 0], parts.merged_by(number.ravel())[1]


def _sizes(parts: Tally) -> Ints:
    sensors, windows = parts.limbs[0][:, [rollup.SENSORS, rollup.WINDOWS]].astype(np.int64).T
    return np.asarray(np.maximum(sensors // windows.clip(1), 1))


def _at_one_size(parts: Tally, key: Ints, chosen: Bools) -> Tally:
    """Gives the chosen rows' windows equal weights. It rounds, so rows that are alike must be one already."""
    size = _sizes(parts)
    largest = size[key.searchsorted(key, "right") - 1]
    rows, limbs = np.flatnonzero(chosen & (size < largest))[:, None], parts.limbs.copy()
    limbs[:, rows, _WEIGHTED] = limbs[:, rows, _WEIGHTED] * largest[rows] / size[rows]
    limbs[:, rows, rollup.FLEETING_SQUARED] *= (largest[rows] / size[rows]) ** 2
    return Tally(limbs, parts.extremes)
