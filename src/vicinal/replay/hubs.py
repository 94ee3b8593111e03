"""A group's report in a replay, made as a hub makes it. A hub imputes nothing, so its errors are wider."""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.hub_list import Group, HubLists, HubTerm
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.hub.lists import Lists
from vicinal.hub.parts import with_parts
from vicinal.hub.readings import Readings
from vicinal.hub.summary import reports_of

_ONLY_GROUP = np.array([0])


class HubSummary:
    def __init__(self, roster: Roster, timing: Timing, kinds: Kinds) -> None:
        given = HubLists(1, (HubTerm(0, kinds, 1, (Group(roster, ()),)),), ())
        self._index, self._timing = Lists(given, timing).index_at(0), timing

    def report(self, window: int, values: Floats) -> bytes:
        """`values` is (sensors, periods), and NaN where missing."""
        rows, periods = np.nonzero(~np.isnan(values))
        stamps = (2 * 1000 * self._timing.period_s * periods).astype("<u4")
        readings = Readings(self._index.keys[rows], stamps, values[rows, periods].astype("<f4")).distinct()[0]
        bare = reports_of(self._index, _ONLY_GROUP, window, readings, Readings.joined([]), self._timing, "")
        return with_parts(bare, self._index, _ONLY_GROUP, readings, self._timing)[0]
