"""Lets an export with no start go around the periods that cannot be confirmed."""

import math
from contextlib import suppress
from datetime import tzinfo

import msgspec

from vicinal.client.client import Client, Step
from vicinal.client.export import PERIOD_S_MAX
from vicinal.results.periods import PERIODS
from vicinal.schema.errors import NotFound
from vicinal.schema.gaps import Gaps

Range = tuple[float | None, float | None]


def ranges_between_gaps(client: Client, end_s: float | None, step: Step, zone: tzinfo) -> list[Range]:
    """No period of this step that starts in one of them reaches into a gap. The last may be empty."""
    ranges, start_s, gaps = list[Range](), None, Gaps([])
    with suppress(NotFound):  # Release 0.3 has no such route.
        gaps = msgspec.json.decode(client.transport.get("/v1/gaps").body, type=Gaps)
    for gap in (each for each in gaps.gaps if not each.missed):  # An export counts missed windows itself.
        if (before_s := gap.start.timestamp() - PERIOD_S_MAX[step]) >= (end_s or math.inf):
            break
        if start_s is None or start_s < before_s:
            ranges.append((start_s, before_s))
        after_s = gap.end.timestamp()
        if step != "window":
            after_s = next(PERIODS[step](after_s - 1, zone))[1]
        start_s = min(after_s, end_s or math.inf)
    return [*ranges, (start_s, end_s)]
