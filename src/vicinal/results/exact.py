"""Arithmetic that gives the same bits in any order and on any processor.

A sum is kept in *limbs*, each on a grid of its own, so that adding is exact. NumPy's powers and logarithms
differ between processors in their last bits, so those here are series, of operations that IEEE 754 fixes.
"""

import math
from collections.abc import Sequence

import numpy as np

from vicinal.core.arrays import Bools, Floats

GRIDS = 2.0 ** np.array([10, -26, -58, -90, -122, -154])
USUAL_LIMBS = 2
LN_2, NEPERS_PER_DB = 0.6931471805599453, 0.23025850929940458
_EXP = [1 / math.factorial(power) for power in range(13, -1, -1)]
_ATANH = [2 / power for power in range(21, 0, -2)]


def limbs_of(terms: Floats, small: Bools) -> Floats:
    """(limbs, ...): the usual two, and as many more as the terms that are `small` need."""
    limbs: list[Floats] = []
    for grid in GRIDS:
        limbs.append(np.rint(terms / grid) * grid)
        terms = terms - limbs[-1]
        if len(limbs) >= USUAL_LIMBS and not (terms := terms * small).any():
            break
    return np.stack(limbs)


def alike(parts: Sequence[Floats]) -> list[Floats]:
    """The parts, with limbs of zeros added so that all have as many."""
    most = max(map(len, parts))
    return [
        part if len(part) == most else np.concatenate([part, np.zeros((most - len(part), *part.shape[1:]))])
        for part in parts
    ]


def trimmed(limbs: Floats) -> Floats:
    """Without the last limbs that are all zero, so that equal sums are equal arrays."""
    while len(limbs) > USUAL_LIMBS and not limbs[-1].any():
        limbs = limbs[:-1]
    return limbs


def energy(level_db: Floats) -> Floats:
    nepers = np.clip(level_db, -3000, 300, dtype=np.float64) * NEPERS_PER_DB
    twos = np.rint(np.nan_to_num(nepers) / LN_2)
    return np.asarray(np.ldexp(np.polyval(_EXP, nepers - twos * LN_2), twos.astype(np.int32)))


def decibels(energy: Floats) -> Floats:
    return log(np.maximum(energy, 1e-30)) / NEPERS_PER_DB


def log(values: Floats) -> Floats:
    twos = np.frexp(values * math.sqrt(0.5))[1]
    near_one = np.ldexp(values, -twos)
    ratio = (near_one - 1) / (near_one + 1)
    return np.asarray(twos * LN_2 + ratio * np.polyval(_ATANH, ratio * ratio))
