"""Finds the rules that a district's sensors are too slow to decide."""

from collections.abc import Iterator, Sequence

import numpy as np

from vicinal.alerts.judging.samples import HEARD_SHARE_MIN
from vicinal.core.layout import Layout
from vicinal.core.rules import Rule
from vicinal.publisher.heard import STANDS_S_MAX
from vicinal.screening.memory import NEVER, Memory

NAMED_MAX = 5


def undecidable(layout: Layout, rules: Sequence[Rule], memory: Memory) -> Iterator[str]:
    """A sentence for each such rule.

    Too many of the readings are then older than its average and too old to stand in, and too few sensors keep
    up with the windows for the others to be estimated.
    """
    city, pace = layout.city, memory.pace[: layout.owned]
    pace_s, known = pace * layout.timing.window_s, (pace > 0) & (pace < -NEVER)
    if not (stale := known & (pace > 1) & (pace_s + pace_s // 4 > STANDS_S_MAX)).any():
        return
    for rule, spec in ((each, spec) for each in rules for spec in layout.kinds.measuring(each.kind)):
        ours = ((city.kind == spec.code) & ~city.is_evidence)[: layout.owned]
        slow = ours & stale & (pace_s > rule.average_s)
        size, too_slow, quick = (
            np.bincount(city.district[: layout.owned], each) for each in (ours, slow, ours & (pace == 1))
        )
        few = (1 - HEARD_SHARE_MIN) * size
        found = np.flatnonzero((too_slow > few) & (quick < few)).tolist()
        names = [name for each in found if (name := city.district_ids[each]) in (rule.districts or [name])]
        if names:
            every_s, more = int(np.median(pace_s[slow])), len(names) - NAMED_MAX
            named = ", ".join(names[:NAMED_MAX]) + f" and {more} more" * (more > 0)
            yield (
                f"the rule {rule.name} can warn, but may never open or clear an alert, in district "
                f"{named}: the {spec.name} sensors there are too slow, at a reading every {every_s} s. "
                f"Set its average_s to {every_s} or more and run `vicinal apply`, "
                "or have the sensors send at least every half hour"
            )
