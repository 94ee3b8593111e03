"""What was measured of an hour, as sums that add over its parts, whatever their sensor lists and cells."""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.channels import is_leq
from vicinal.core.sensors.traits import mean_periods_s, periods_s
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import HOUR_S
from vicinal.results.block import Parts, Summary
from vicinal.results.exact import decibels, energy
from vicinal.results.rollup import GAP_SHARE_MAX

CAPTURE_MIN = 1 - GAP_SHARE_MAX
"""An hour counts as measured with this share of its readings, and a longer mean with that of its hours."""
ROUNDING = 1e-9
HEARD, DUE, TERMS = slice(0, 2), slice(2, 4), 4
"""The sums. `heard` gives the first two. The others are the sensors of all windows, and the windows."""


def shares(layout: Layout, rows: Ints, observed: Floats) -> Floats:
    """The share of each sensor's readings that came, from the share of the site's periods that have one.

    A mean counts in all the periods that it covers. A sample counts in one, however rare its stated period.
    """
    traits = layout.city.traits[layout.row_sensor[rows]]
    between_s = periods_s(traits) - mean_periods_s(traits)
    return np.asarray(observed * np.maximum(between_s / layout.timing.period_s, 1))


def hour_share_max(period_s: Ints) -> Floats:
    """The most that sensors with these stated periods rightly send in one hour, as shares of an hour's."""
    period_s = np.maximum(period_s, 1)
    return np.asarray(np.ceil(HOUR_S / period_s) * period_s / HOUR_S)


def readings_alone(layout: Layout, parts: Parts) -> tuple[Ints, Floats]:
    """The rising rows of a block's part-filled sensors, and their means without what a gateway filled in."""
    owned = parts.sensor < layout.owned
    sensors, which = np.unique(parts.sensor[owned], return_inverse=True)
    count = parts.count[owned].astype(np.float64)
    mean, loudness = (
        np.bincount(which, count * each[owned]) / np.bincount(which, count)
        for each in (parts.mean, energy(parts.leq))
    )
    again = np.flatnonzero(np.isin(microphones := layout.row_sensor[layout.owned :], sensors))
    leq = decibels(loudness[sensors.searchsorted(microphones[again])])
    return np.append(sensors, layout.owned + again).astype(np.int32), np.append(mean, leq).astype(np.float32)


def heard(mean: Floats, share: Floats, leq: bool) -> Floats:
    mean = np.nan_to_num(mean)
    return np.array([share, share * (energy(mean) if leq else mean)])


def measured(sums: Floats, leq: bool) -> Floats:
    """The mean of the readings that came, or NaN if too few did."""
    share, total, sensors, windows = sums
    enough = (share > 0) & (share * windows >= (CAPTURE_MIN - ROUNDING) * sensors)
    mean = total / np.where(enough, share, np.nan)
    return decibels(mean) if leq else np.asarray(mean)


def due_shares(layout: Layout, summary: Summary) -> dict[tuple[str, str], float]:
    """By district and kind, where sensors are slower than the site's period: the share that is on time."""
    if summary.heard is None:
        return {}
    city, totals = layout.city, len(layout.total_size)
    missing = np.zeros((totals, 3), int) if summary.heard.missing is None else summary.heard.missing
    is_slow = (city.period_s > layout.timing.period_s)[layout.row_sensor]
    suspect = np.isin(np.arange(len(layout.row_sensor)), summary.suspects.row)
    late = missing[:, 0] + missing[:, 1] - layout.total_sums(suspect)
    on_time = (1 - late / layout.total_size).clip(0, 1)
    return {
        (city.district_ids[layout.total_district[at]], layout.kinds[channel].name): on_time.item(at)
        for at in np.flatnonzero((layout.total_sums(is_slow) > 0) | (missing[:, 2] > 0)).tolist()
        if not is_leq(channel := layout.total_channel.item(at))
    }
