"""Two faults whose sensors vouch for each other, and which only their pattern gives away."""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints

SUNLIT_SHARE, SUNLIT_MIN = 0.08, 8
"""So many must stand a margin above their witnesses."""
CLOSEST, LOPSIDED = 3, 4
"""Under half of their closest witnesses may be as warm, and they outnumber the cold ones so many times."""
FACTORS = 10, 100, 1000
LEAP_OFF, LEVEL_OFF = 1.15, 1.6
"""The factors by which a slipped reading may miss that multiple of its own past, and of the network."""
GATEWAYS_MAX = 7
SCATTER_KEPT = 0.25


def is_sunlit(own: Floats, around: Floats, middle: Floats, usual: float, margin: float) -> bool:
    """Whether warm thermometers are strewn among the others, as in sun and shade. Warm air is in patches.

    The arguments are of a sample: its readings, its witnesses' from the nearest on, and their median.
    """
    warm, cold = own > np.maximum(middle, usual) + margin, own < np.minimum(middle, usual) - margin
    if warm.sum() < max(SUNLIT_SHARE * len(own), SUNLIT_MIN, LOPSIDED * cold.sum()):
        return False
    closest = around[warm, :CLOSEST]
    return bool(2 * np.count_nonzero(closest > middle[warm, None] + margin / 2) < np.isfinite(closest).sum())


def slipped(values: Floats, past: Floats, suspect: Bools, gateway: Ints, network: Floats) -> Bools:
    """Which of these concentrations have had their decimal point moved, as by a bad update of their gateways.

    Each leapt by just that factor from one of its `past` readings, or is still `suspect`. And what sets them
    apart from each other has grown by it too, which smoke that is added to the air does not do.
    """
    found, usual = np.zeros(len(values), bool), float(np.median(network))
    if usual <= 0:
        return found
    for factor in FACTORS:
        leapt = _near(values, factor * past, LEAP_OFF).any(axis=0)
        alike = (leapt | suspect) & _near(values, factor * usual, LEVEL_OFF)
        if 0 < len(np.unique(gateway[alike])) <= GATEWAYS_MAX:
            found |= alike & (_scatter(values[alike]) > SCATTER_KEPT * factor * _scatter(network) > 0)
    return found


def _near(values: Floats, others: Floats | float, factor: float) -> Bools:
    return np.asarray((values < factor * others) & (others < factor * values))


def _scatter(values: Floats) -> float:
    return float(np.median(np.abs(values - np.median(values))))
