"""Finds the rules that a district's sensors are too slow to decide."""

from collections.abc import Iterator, Sequence

import numpy as np

from vicinal.alerts.judging.samples import HEARD_SHARE_MIN
from vicinal.core.arrays import Ints
from vicinal.core.sensors.traits import mean_periods_s
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule
from vicinal.publisher.heard import STANDS_S_MAX
from vicinal.screening.memory import NEVER, Memory

NAMED_MAX = 5


def undecidable(layout: Layout, rules: Sequence[Rule], memory: Memory) -> Iterator[str]:
    """A sentence for each such rule.

    Too many of the readings are then older than its average and too old to stand in, and too few sensors keep
    up with the windows for the others to be estimated.
    """
    city, pace = layout.city, memory.pace[: layout.owned]
    yield from _of_means(layout, rules)
    pace_s, known = pace * layout.timing.window_s, (pace > 0) & (pace < -NEVER)
    if not (stale := known & (pace > 1) & (pace_s + pace_s // 4 > STANDS_S_MAX)).any():
        return
    for rule, spec in ((each, spec) for each in rules for spec in layout.kinds.measuring(each.kind)):
        ours = ((city.kind == spec.code) & ~city.is_evidence)[: layout.owned]
        slow = ours & stale & (pace_s > rule.span_s)
        size, too_slow, quick = (
            np.bincount(city.district[: layout.owned], each) for each in (ours, slow, ours & (pace == 1))
        )
        few = (1 - HEARD_SHARE_MIN) * size
        if named := _watched(rule, layout, np.flatnonzero((too_slow > few) & (quick < few))):
            every_s = int(np.median(pace_s[slow]))
            longer = f"Set its average_s to {every_s} or more and run `vicinal apply`, or have"
            remedy = "Have" if rule.daily else longer
            yield (
                f"the rule {rule.name} can warn, but may never open or clear an alert, in district "
                f"{named}: the {spec.name} sensors there are too slow, at a reading every {every_s} s. "
                f"{remedy} the sensors send at least every half hour"
            )


def _of_means(layout: Layout, rules: Sequence[Rule]) -> Iterator[str]:
    """Rules go by windows, so they never see a mean over a longer period."""
    longer = mean_periods_s(layout.city.traits)[layout.row_sensor] > layout.timing.window_s
    unseen = np.flatnonzero(layout.total_sums(longer) > HEARD_SHARE_MIN * layout.total_size)
    for rule in rules if len(unseen) else ():
        codes = [spec.code for spec in layout.kinds.measuring(rule.kind)]
        ours = np.unique(layout.total_district[unseen[np.isin(layout.total_channel[unseen], codes)]])
        if named := _watched(rule, layout, ours):
            yield (
                f"the rule {rule.name} has only estimates in district {named}: the {rule.kind} sensors there "
                "give means over more than a window. Add quicker sensors, or use a site with longer windows"
            )


def _watched(rule: Rule, layout: Layout, districts: Ints) -> str:
    """Names those that the rule applies to."""
    ids = layout.city.district_ids
    names = [name for each in districts.tolist() if (name := ids[each]) in (rule.districts or [name])]
    more = len(names) - NAMED_MAX
    return ", ".join(names[:NAMED_MAX]) + (f" and {more} more" if more > 0 else "")
