"""Any float32 as `float32(q / scale) + rest`, bit for bit.

Averages of decimal readings lie on a grid, to within their last bit. So `q` changes by small steps and `rest`
takes few values, and the two need less room than the float. `journal/archive.md` has the measurements.
"""

import numpy as np

from vicinal.core.arrays import Floats, Ints

GRIDS = (1, 10, 100, 1000, 10_000)
ON_GRID_SHARE_MIN = 0.3
SAMPLE = 997


def scale_of(values: Floats) -> float:
    """The decimal grid that the values lie on, or else the spacing of floats of their size."""
    sample = values[:: len(values) // SAMPLE + 1]
    sample = sample[np.isfinite(sample) & (sample != 0)].astype(np.float64)
    if not len(sample):
        return 1.0
    for scale in GRIDS:
        on_grid = np.abs(np.rint(sample * scale) / scale / sample - 1) < np.finfo(np.float32).eps
        if on_grid.mean() > ON_GRID_SHARE_MIN:
            return float(scale)
    return float(2.0 ** (np.finfo(np.float32).nmant - np.floor(np.log2(np.median(np.abs(sample))))))


def split(values: Floats, scale: float) -> tuple[Ints, Floats]:
    """Where the grid cannot serve, `q` is zero and `rest` is the value."""
    with np.errstate(all="ignore"):
        steps = np.rint(values.astype(np.float64) * scale)
        q = np.where(np.abs(steps) < 2**31, steps, 0).astype(np.int32)
        rest = values - (q / scale).astype(np.float32)
    q[join(q, scale, rest).view(np.uint32) != values.view(np.uint32)] = 0
    return q, np.where(q == 0, values, rest)


def join(q: Ints, scale: Floats | float, rest: Floats) -> Floats:
    with np.errstate(all="ignore"):
        return np.where(q == 0, rest, (q / scale).astype(np.float32) + rest)
