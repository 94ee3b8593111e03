"""Hours and days: which windows they hold, and their results as readers see them."""

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.timing import Timing
from vicinal.results.rollup import Rolled
from vicinal.results.table import REASONS, Status, Values

QUARTER_S = 900
"""Every time zone's offset is a multiple of this."""
PERIOD_REASONS = (*REASONS, "gaps")
GAPS = PERIOD_REASONS.index("gaps")
"""Why an hour or a day is unknown: too many of its windows are unknown or missing."""

Period = tuple[int, int]
"""[start, end) in Unix seconds. It holds the windows that start in it, and its rows give their extent."""


def windows_of(timing: Timing, period: Period) -> tuple[int, int]:
    return -(-period[0] // timing.window_s), -(-period[1] // timing.window_s)


def period_values(scope: str, confidence: float, owner: Ints, channel: Ints, rolled: Rolled) -> Values:
    low, high = rolled.bound(confidence)
    inexact = np.where(np.isnan(rolled.mean), Status.UNKNOWN, Status.PARTIAL)
    return Values(
        scope=scope,
        confidence=confidence,
        owner=owner,
        channel=channel,
        readings=np.rint(rolled.readings).astype(np.int64),
        status=np.where(rolled.exact, Status.EXACT, inexact).astype(np.int8),
        mean=rolled.mean,
        lo=low,
        hi=high,
        observed=rolled.observed,
        version=rolled.version,
        suspect=rolled.suspect,
        reason=np.full_like(owner, GAPS),
    )
