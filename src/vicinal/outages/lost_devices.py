"""Finds the devices that are in an outage though some others of their group are still heard.

Devices also die one by one, so these must have fallen silent together: enough of one group, or any that
went with a neighbouring group which is in an outage. A few that stay dead then keep no outage open.
"""

from collections.abc import Callable
from functools import cache

import numpy as np

from vicinal.core.arrays import Bools, Ints, group_means
from vicinal.core.sensors.groups import is_group
from vicinal.core.settings.layout import Layout
from vicinal.outages.incidents import together_windows
from vicinal.outages.record import hold_windows
from vicinal.screening.memory import NEVER, Memory

DEVICES_MIN, SHARE_MIN = 5, 0.25
"""A group's devices make an outage by themselves if they are so many, and this share of it."""
OVERDUE_PAUSES = 2.5
"""A device is overdue after this many of its usual pauses, so that one lost message is no outage."""
PAUSE_PACES_MAX = 3
"""A longer pause of a device was an outage, and earns it no patience."""
REACH_RADII = 1.5
"""Adjacent groups are near each other if circles of this many of their radii meet."""


class LostDevices:
    def __init__(self, layout: Layout, neighbours: Callable[[int], Ints]) -> None:
        city, self._neighbours, self._near = layout.city, neighbours, cache(self._near_to)
        self._hold, self._together = hold_windows(layout.timing), together_windows(layout.timing)
        is_grouped = np.array(list(map(is_group, city.gateway_ids)), bool)
        self._sensors = np.flatnonzero(is_grouped[city.gateway[: layout.owned]])
        numbers: dict[tuple[int, str], int] = {}
        pairs = zip(city.gateway[self._sensors].tolist(), city.names(self._sensors), strict=True)
        self._device = np.array([numbers.setdefault(each, len(numbers)) for each in pairs], np.intp)
        self._group = np.array([group for group, _ in numbers], np.intp)
        self._sizes = np.bincount(self._group, minlength=len(is_grouped))
        self._centres_m, self._radii_m = group_means(city.xy_m, city.gateway), np.zeros(len(is_grouped))
        np.maximum.at(self._radii_m, city.gateway, np.hypot(*(city.xy_m - self._centres_m[city.gateway]).T))

    def _near_to(self, group: int) -> list[int]:
        others = self._neighbours(group)
        apart_m = np.hypot(*(self._centres_m[others] - self._centres_m[group]).T)
        return list(others[apart_m <= REACH_RADII * (self._radii_m[others] + self._radii_m[group])].tolist())

    def by_group(
        self, window: int, memory: Memory, read: Bools, unseen: range, dark: Ints, out: list[int]
    ) -> dict[int, int]:
        """How many each group has, apart from the `dark` ones, which sent no report.

        `read` has the sensors of this window, and `memory` those before. Nodes published none in `unseen`.
        A group that is already `out` stays so until it has a device in touch, since a hub that has just
        started reports every group.
        """
        if not len(self._sensors):
            return {}
        last, overdue = self._last_heard(window, memory, read, unseen)
        in_touch = np.bincount(self._group[~overdue & (last > NEVER)], minlength=len(self._sizes))
        still_out = {each: self._sizes.item(each) for each in out if not in_touch[each] and each not in dark}
        return self._lost_together(last, overdue & ~np.isin(self._group, dark), dark) | still_out

    def _lost_together(self, last: Ints, overdue: Bools, dark: Ints) -> dict[int, int]:
        order = np.flatnonzero(overdue)[np.lexsort((last[overdue], self._group[overdue]))]
        groups, starts = np.unique(self._group[order], return_index=True)
        lasts = dict(zip(groups.tolist(), np.split(last[order], starts)[1:], strict=True))
        np.maximum.at(newest := np.full(len(self._sizes), NEVER), self._group, last)
        onsets = {group: newest.item(group) for group in dark[newest[dark] > NEVER].tolist()}
        lost = {}
        for group, own in lasts.items():
            if len(own) < (least := max(DEVICES_MIN, SHARE_MIN * self._sizes[group])):
                continue
            with_each = own.searchsorted(own + self._together, "right") - np.arange(len(own))
            for first in np.flatnonzero(with_each >= least)[:1].tolist():
                onsets[group], lost[group] = own.item(first), len(own) - first
        for group in lasts.keys() - lost.keys() if onsets else ():
            beside = np.array([onsets[each] for each in self._near(group) if each in onsets])
            if count := len(beside) and int(
                (np.abs(lasts[group][:, None] - beside) <= self._together).any(axis=1).sum()
            ):
                lost[group] = count
        return lost

    def _last_heard(self, window: int, memory: Memory, read: Bools, unseen: range) -> tuple[Ints, Bools]:
        """For each device, and whether it is overdue. One that has yet to show its pace is not."""
        at = self._sensors
        heard = np.where(read[at], window, memory.last_touch(at))
        pace, waits = memory.pace[at], np.rint(memory.usual_wait()[at]).astype(np.int64)
        np.maximum.at(last := np.full(len(self._group), NEVER), self._device, heard)
        known = (pace > 0) & (pace < -NEVER)
        pauses = np.maximum(np.where(known, memory.longest[at].clip(pace, PAUSE_PACES_MAX * pace), 1), waits)
        known |= memory.arrivals[at] > 1
        np.minimum.at(pause := np.full(len(last), -NEVER), self._device[known], pauses[known])
        patience = np.maximum(OVERDUE_PAUSES * pause, self._hold)
        may_have_come = (last < unseen.stop) & (last + patience >= unseen.start)
        return last, (pause < -NEVER) & (window - np.where(may_have_come, unseen.stop - 1, last) >= patience)
