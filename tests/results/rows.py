"""Sample rows of results."""

import numpy as np

from tests.alerts.town import town
from vicinal.core.bounds.spread import NORMAL_CURVE
from vicinal.results.block import DistrictRows

LAYOUT = town(("north",))
TEMPERATURE, PM25, NOISE = range(3)


def rows(layout, mean=20.0, sd=0.0, observed=1.0, version=1, fleeting=0.0):
    """Every district row of a window, alike."""
    each = np.ones(len(layout.total_size), int)
    return DistrictRows(
        mean=each * mean,
        count=(observed * layout.total_size * layout.timing.readings).astype(int),
        reason=2 * each * np.isnan(mean),
        suspect=each == 0,
        version=each * version,
        offsets=each[:, None, None] * sd * NORMAL_CURVE,
        fleeting_sd=each * float(fleeting),
    )
