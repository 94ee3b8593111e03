"""How much of a result has been received, which says whether it is exact."""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints


def fullness(count: Ints, error: Floats | Bools, readings: Ints | int) -> Floats:
    """The periods with a reading. If all have one and there is an error still, the last counts as a half.

    That is how a sensor is heard and yet not complete where the window is one period.
    """
    short = (count == readings) & (error > 0)
    return np.asarray(
        count - 0.5 * short if short.any() else np.broadcast_to(count, short.shape).astype(float)
    )
