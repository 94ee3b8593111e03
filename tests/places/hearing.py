"""What an interpolator hears."""

from vicinal.core.bounds.estimates import Reason
from vicinal.results.block import SensorRows


def heard(values):
    rows = SensorRows.unknown(len(values), Reason.KNOWN)
    rows.mean[:], rows.count[:] = values, 10
    return rows
