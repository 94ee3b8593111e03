"""The US EPA's NowCast and Air Quality Index for PM2.5, with the breakpoints of May 2024."""

import math
from collections.abc import Sequence

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.results.rollup import SIDES, VERSION_BASE, Rolled, gap_offsets, with_base

PM25 = DEFAULT_KINDS.named("pm25")
NOWCAST_HOURS = 12
STORAGE_ERROR = 2.0**-22
"""Readings and results are float32, so 33.6 comes as 33.599998. That must not be truncated to 33.5."""
BANDS = (
    # Concentration in tenths of a µg/m³, then the index, at each end of the band.
    (0, 90, 0, 50, "Good"),
    (91, 354, 51, 100, "Moderate"),
    (355, 554, 101, 150, "Unhealthy for Sensitive Groups"),
    (555, 1254, 151, 200, "Unhealthy"),
    (1255, 2254, 201, 300, "Very Unhealthy"),
    (2255, 3254, 301, 500, "Hazardous"),
)


def aqi(concentration: float) -> tuple[int, str]:
    """The index and category of a 24-hour mean or a NowCast. The last band's slope goes on past 500."""
    tenths = max(0, math.floor(concentration * 10 * (1 + STORAGE_ERROR) + 1e-5))
    low, high, index_low, index_high, name = next((band for band in BANDS if tenths <= band[1]), BANDS[-1])
    return math.floor(index_low + (index_high - index_low) * (tenths - low) / (high - low) + 0.5), name


def nowcast(hours: Sequence[Rolled]) -> Rolled:
    """The NowCast of up to 12 hourly results of the same PM2.5 rows, newest first. `aqi` truncates it.

    The mean is the EPA's: known hours weighted by max(min / max, 0.5) ** hours_ago, given two of the latest
    three. The bound allows for each hour's error, for the weight that those errors could give, and for the
    hours that are unknown.
    """
    hours = hours[:NOWCAST_HOURS]
    mean = np.full((NOWCAST_HOURS, len(hours[0].mean)), np.nan)
    mean[: len(hours)] = [hour.mean for hour in hours]
    known = np.isfinite(mean)
    valid = known[:3].sum(0) >= 2
    mean[:, ~valid] = 0.0
    value = _weighted(mean, _weight(np.nanmin(mean, 0), np.nanmax(mean, 0)))

    extremes = np.nanmax(mean[..., None] * SIDES, 0)
    room = np.max([np.broadcast_to(hour.room, extremes.shape) for hour in hours], 0)
    offsets = np.stack([gap_offsets(value, extremes, np.full(len(value), PM25.code), room)] * NOWCAST_HOURS)
    offsets[known] = np.array([hour.offsets for hour in hours])[known[: len(hours)]]
    ends = np.where(known, mean, value)[..., None, None] + SIDES[:, None] * offsets
    low, high = ends[:, :, 0], ends[:, :, 1]
    least, most = _weight(low.min(0), high.max(0)), _weight(high.min(0), low.max(0))
    weights = [least + share * (most - least) for share in (0.0, 0.25, 0.5, 0.75, 1.0)]
    down = value[:, None] - np.min([_weighted(low, weight) for weight in weights], 0)
    up = np.max([_weighted(high, weight) for weight in weights], 0) - value[:, None]

    exact = np.all([hour.exact for hour in hours], 0) & (len(hours) == NOWCAST_HOURS)
    reach = np.maximum(np.stack([down, up], 1), 0.0) * ~exact[:, None, None]
    limits = [hour.limits * SIDES for hour in hours if hour.limits is not None]
    return Rolled(
        mean=np.where(valid, value, np.nan),
        offsets=np.where(valid[:, None, None], reach, np.nan),
        exact=exact,
        readings=hours[0].readings * NOWCAST_HOURS,
        observed=np.cumsum([hour.observed for hour in hours], 0)[-1] / NOWCAST_HOURS,
        suspect=np.any([hour.suspect for hour in hours], 0),
        version=with_base(np.sum([np.maximum(hour.version - VERSION_BASE, 0) for hour in hours], 0)),
        limits=np.max(limits, 0) * SIDES if limits else None,
    )


def _weight(least: Floats, most: Floats) -> Floats:
    return np.asarray(np.clip(least / np.maximum(most, 1e-9), 0.5, 1.0))


def _weighted(hourly: Floats, weight: Floats) -> Floats:
    """Horner's rule, which gives the same bits on any processor. NaN hours are skipped."""
    total, weights = np.zeros(weight.shape), np.zeros(weight.shape)
    for hour in hourly[::-1]:
        total = total * weight + np.nan_to_num(hour)
        weights = weights * weight + np.isfinite(hour)
    return total / weights
