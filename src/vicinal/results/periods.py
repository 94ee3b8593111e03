"""Hours, days, months and years: which windows they hold, and their results as readers see them."""

import itertools
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta, tzinfo
from functools import partial

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.timing import DAY_S, HOUR_S, Timing
from vicinal.results.rollup import Rolled
from vicinal.results.table import REASONS, ResultStatus, Values

QUARTER_S = 900
"""Every time zone's offset is a multiple of this."""
STEP_S = {"hour": HOUR_S, "day": DAY_S, "month": 31 * DAY_S, "year": 366 * DAY_S}
"""The longest period of each kind, unless the clocks go back in it."""
PERIOD_REASONS = (*REASONS, "gaps")
GAPS = PERIOD_REASONS.index("gaps")
"""Why an hour or a day is unknown: too many of its windows are unknown or missing."""

Period = tuple[int, int]
"""[start, end) in Unix seconds. It holds the windows that start in it, and its rows give their extent."""


def hours_from(start_s: float, zone: tzinfo = UTC) -> Iterator[Period]:
    """The hours of the local clock, from the one that holds `start_s` on. Its offset may be half an hour."""
    quarters = itertools.count(int(start_s // HOUR_S - 2) * HOUR_S, QUARTER_S)
    full = (at_s for at_s in quarters if datetime.fromtimestamp(at_s, zone).minute < 15)
    return itertools.dropwhile(lambda hour: hour[1] <= start_s, itertools.pairwise(full))


def days_from(start_s: float, zone: tzinfo) -> Iterator[Period]:
    """Local days, from the one that holds `start_s`. If midnight is skipped, a day starts at the jump."""
    first = datetime.fromtimestamp(start_s, zone).date()
    midnights = (
        datetime.combine(first + timedelta(days), datetime.min.time(), zone) for days in itertools.count()
    )
    return (day for day in itertools.pairwise(int(each.timestamp()) for each in midnights) if day[0] < day[1])


def months_from(start_s: float, zone: tzinfo, length: int = 1) -> Iterator[Period]:
    """Local months, from the one that holds `start_s`. With a `length` of 12 they are years."""
    date = datetime.fromtimestamp(start_s, zone)
    months = itertools.count((date.year * 12 + date.month - 1) // length * length, length)
    firsts = (datetime(month // 12, month % 12 + 1, 1, tzinfo=zone) for month in months)
    return itertools.pairwise(int(first.timestamp()) for first in firsts)


def starting_before(end_s: float, periods: Iterator[Period]) -> list[Period]:
    return list(itertools.takewhile(lambda period: period[0] < end_s, periods))


def windows_of(timing: Timing, period: Period) -> tuple[int, int]:
    return -(-period[0] // timing.window_s), -(-period[1] // timing.window_s)


def period_values(scope: str, confidence: float, owner: Ints, channel: Ints, rolled: Rolled) -> Values:
    low, high = rolled.bound(confidence)
    inexact = np.where(np.isnan(rolled.mean), ResultStatus.UNKNOWN, ResultStatus.PARTIAL)
    return Values(
        scope=scope,
        confidence=confidence,
        owner=owner,
        channel=channel,
        readings=np.rint(rolled.readings).astype(np.int64),
        status=np.where(rolled.exact, ResultStatus.EXACT, inexact).astype(np.int8),
        mean=rolled.mean,
        lo=low,
        hi=high,
        observed=rolled.observed,
        version=rolled.version,
        suspect=rolled.suspect,
        reason=np.full_like(owner, GAPS),
    )


PERIODS: dict[str, Callable[[float, tzinfo], Iterator[Period]]] = {
    "hour": hours_from,
    "day": days_from,
    "month": months_from,
    "year": partial(months_from, length=12),
}
"""For each step, its periods from the one that holds a time."""
