"""Randomness that is a pure function of a key and a place, so that any part can be drawn on its own.

Single precision is used only for sums, products and roots, which every processor rounds alike.
"""

import hashlib
from functools import cache
from itertools import product
from statistics import NormalDist
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Floats, Ints

Hashes = NDArray[np.uint32]

_QUANTILE_BITS = 15


def key_of(*parts: object) -> int:
    """A 32-bit key for a named stream, such as (seed, "bias")."""
    return int.from_bytes(hashlib.blake2b("/".join(map(str, parts)).encode(), digest_size=4).digest())


def mix(hashes: Hashes | int, numbers: Ints | int) -> Hashes:
    """Hashes that also depend on `numbers`. The two broadcast, and one must be an array."""
    mixed = (np.asarray(numbers).astype(np.uint32) ^ hashes) * np.uint32(0x9E3779B1)
    mixed ^= mixed >> 15
    mixed *= np.uint32(0x85EBCA77)
    mixed ^= mixed >> 13
    mixed *= np.uint32(0xC2B2AE3D)
    return np.asarray(mixed)


def uniform(hashes: Hashes) -> Floats:
    """Strictly between 0 and 1."""
    return np.asarray((hashes + 0.5) / 2.0**32)


def normal(hashes: Hashes) -> Floats:
    return np.asarray(_quantiles().take(hashes >> (32 - _QUANTILE_BITS)))


def smooth_step(x: Floats) -> Floats:
    """Rises smoothly from 0 at x = 0 to 1 at x = 1."""
    x = np.clip(x, 0, 1)
    return np.asarray(x * x * (3 - 2 * x))


def lattice(key: Hashes | int, *coordinates: Floats) -> Floats:
    """Smooth noise of variance 1 that decorrelates over about one unit of each coordinate.

    Independent normals sit on the whole numbers, and are blended with weights whose squares sum to 1.
    """
    corners: list[tuple[Any, Any]] = [(key, np.float32(1))]
    for coordinate in coordinates:
        whole = np.floor(coordinate)
        upper = smooth_step((coordinate - whole).astype(np.float32))
        norm = np.sqrt(upper * upper + (1 - upper) * (1 - upper))
        index = whole.astype(np.int64).astype(np.uint32)
        sides = (index, (1 - upper) / norm), (index + np.uint32(1), upper / norm)
        corners = [(mix(h, side), w * share) for (h, w), (side, share) in product(corners, sides)]
    return np.asarray(sum(normal(hashes) * weight for hashes, weight in corners))


def wander(keys: Hashes, time_s: Floats, scale_s: float) -> Floats:
    """(keys, times): for each key its own series of variance 1, which forgets over `scale_s`.

    Each series starts its lattice at its own moment, so that no second is special across the city.
    """
    first = np.floor(time_s[0] / scale_s)
    place = (time_s / scale_s - first) + uniform(mix(keys, -1))[:, None]
    whole = place.astype(np.intp)
    knots = normal(mix(keys[:, None], int(first) + np.arange(whole.max() + 2)))
    upper = (place - whole).astype(np.float64)
    whole += np.arange(len(keys))[:, None] * knots.shape[1]
    blend = knots.take(whole) * (1 - upper) + knots.take(whole + 1) * upper
    return np.asarray(blend / np.sqrt(1 - 2 * upper * (1 - upper)))


@cache
def _quantiles() -> Floats:
    count, inverse = 1 << _QUANTILE_BITS, NormalDist().inv_cdf
    return np.array([inverse((i + 0.5) / count) for i in range(count)], np.float32)
