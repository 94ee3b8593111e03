"""What the hours and days of sensors that give means should be, from what their partner posted."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vicinal.core.quantities.kinds import HUMIDITY
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.live import fleet
from vicinal.testing.chaos.checkers.observations import Rows
from vicinal.testing.chaos.checkers.truth import Expected
from vicinal.testing.chaos.partners import Post
from vicinal.testing.readers.log import Read


class _Given(NamedTuple):
    value: float = math.nan
    posted_s: float = math.inf
    confirmed: bool = False


def expect_means(
    rows: Rows, reads: Sequence[Read], posts: Sequence[Post], city: City, timing: Timing
) -> Expected:
    """For each row. A mean counts as acknowledged once its gateway has confirmed it, and as sent once posted.

    One that lacks its humidity is not exact, and so counts one reading less.
    """
    given = defaultdict[tuple[int, int], _Given](_Given)
    for post in posts:
        for mean in post.means:
            before = given[key := (mean.sensor, mean.start_s)]
            given[key] = _Given(
                mean.value, min(before.posted_s, post.posted_s), before.confirmed or post.confirmed
            )
    expected, periods_s = np.zeros((len(rows), len(Expected._fields))), city.period_s.tolist()
    for sums, (sensor, start_s, end_s, read) in zip(
        expected, rows[["thing", "start_s", "end_s", "read"]].tolist(), strict=True
    ):
        period_s, done_s = periods_s[sensor], reads[read].done_s
        wet, readings = (
            city.key_index.get((city.sensor_ids[sensor], HUMIDITY), sensor),
            period_s // timing.period_s,
        )
        for at_s in range(start_s, end_s, period_s):
            own, humidity = given[sensor, at_s], given[wet, at_s]
            corrected = fleet.GAIN * own.value + fleet.OFFSET + fleet.HUMIDITY_GAIN * humidity.value
            value = own.value if wet == sensor else corrected
            sent = readings - (humidity.posted_s >= done_s) if own.posted_s < done_s else 0
            acknowledged = readings - (not humidity.confirmed) if own.confirmed else 0
            sums[:] += readings, readings * value, readings * 10 ** (value / 10), sent, acknowledged
    return Expected(*expected.T)
