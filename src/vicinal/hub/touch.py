"""Tells groups whose devices are only slow from those whose devices have all fallen silent.

The first send empty reports, which spare the nodes their wait. The others send none, and so make an outage.
"""

import threading
from collections.abc import Iterable

from vicinal.core.timing import Timing
from vicinal.gateway.windowing.arrivals import FIRST_GAP_S, OVERDUE_GAPS
from vicinal.hub.lists import Index

FADE = 0.9
"""What is kept of a group's longest gap each time that it is heard, so that an outage is forgotten."""
_NEVER = -1.0
"""The gap of a group that has not been heard since the start. That of one heard once is zero."""


class Touch:
    def __init__(self, timing: Timing) -> None:
        self._window_s, self._lock = timing.window_s, threading.Lock()
        self._heard: dict[str, tuple[int, float]] = {}
        """By group: the newest window that had closed when it was last heard, and its longest recent gap."""
        self._closed: int | None = None

    def note(self, index: Index, groups: Iterable[int], window: int, is_live: bool) -> None:
        """These groups have new readings. A late one says that its device is in touch now."""
        with self._lock:
            if (closed := window if is_live else self._closed) is None:
                return
            self._closed = closed
            for name in (index.groups[each].roster.gateway for each in groups):
                last, gap = self._heard.get(name, (closed, _NEVER))
                if gap == _NEVER:
                    self._heard[name] = closed, 0.0
                elif closed > last:
                    own = min(closed - last, OVERDUE_GAPS * gap + 1) if gap else closed - last
                    self._heard[name] = closed, max(own, FADE * gap)

    def expected(self, index: Index, window: int) -> list[bool]:
        """For each group, whether any of its devices is not yet overdue."""
        found, first_gap = [], max(FIRST_GAP_S / self._window_s, OVERDUE_GAPS)
        with self._lock:
            for group, period_s in zip(index.groups, index.longest_periods_s, strict=True):
                last, gap = self._heard.setdefault(group.roster.gateway, (window, _NEVER))
                allowed = (1 if gap <= 1 else OVERDUE_GAPS * gap) if gap > 0 else first_gap
                stated = OVERDUE_GAPS * period_s / self._window_s if period_s > self._window_s else 0
                found.append(window - last <= max(allowed, stated))
        return found
