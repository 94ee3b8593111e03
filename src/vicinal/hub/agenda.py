"""Says which window to report next. Decisions only, and times are by `Now.awake_s`."""

import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

GATHER_S = 1.0
"""A closed window's late readings are gathered for this long, or for longer if its reports take long."""
GATHER_PER_WORK = 3
RETRY_S = 1.0
LATE_AT_ONCE = 3
LOOSE_MAX = 128
"""An open window's blocks are merged once it has so many loose ones."""


class Task(NamedTuple):
    window: int
    is_live: bool = False
    """Whether it has just closed, so that every group in touch is to report."""
    is_retry: bool = False


class Agenda:
    def __init__(self, owed: Iterable[int]) -> None:
        self.closed: int | None = None
        self._live: list[int] = []
        self._due_s = dict.fromkeys(owed, 0.0)
        """The windows that have owed blocks which no task has tried."""
        self._failed: dict[int, None] = {}
        """Those that have other owed blocks, in the order in which to try again."""
        self._busy: dict[int, Task] = {}
        self._loose: Counter[int] = Counter()
        self._retry_s, self._rested_s = 0.0, dict[int, float]()

    def add(self, windows: Iterable[int], now_s: float) -> None:
        """Each has a new block."""
        for window in windows:
            self._loose[window] += 1
            if window >= 0 and window not in self._due_s:
                self._due_s[window] = now_s + GATHER_S

    def close(self, window: int) -> None:
        """A clock that was wrong may close an earlier one than before."""
        if self.closed is not None and window > self.closed:
            self._live = [*self._live[-1:], window]
        self.closed = window

    def backlog(self) -> int:
        """How many closed windows the nodes have yet to store all of, though they were tried."""
        return len(self._failed)

    def is_settled(self, window: int) -> bool:
        return not (window in self._due_s or window in self._failed or window in self._busy)

    def forget(self, window: int) -> None:
        self._due_s.pop(window, None)
        self._loose.pop(window, None)

    def next_task(self, now_s: float) -> Task | None:
        """Live windows go first, then the newest with news, then one at a time of those that failed."""
        if task := self._live_task() or self._late_task(now_s):
            self._busy[task.window] = task
            self._failed.pop(task.window, None)
            self.forget(task.window)
        return task

    def _live_task(self) -> Task | None:
        for window in self._live:
            if window not in self._busy:
                self._live.remove(window)
                return Task(window, is_live=True)
        return None

    def _late_task(self, now_s: float) -> Task | None:
        others = [each for each in self._busy.values() if not each.is_live]
        if self.closed is None or len(others) >= LATE_AT_ONCE:
            return None
        self._rested_s = {window: at_s for window, at_s in self._rested_s.items() if at_s > now_s}
        closed, barred = self.closed, self._busy.keys() | self._rested_s.keys()
        # Until a window is settled, nothing says whether it counted a copy of a reading of the one before.
        barred |= {window - 1 for window in self._busy}
        ripe = (w for w, due_s in self._due_s.items() if due_s <= now_s and w <= closed and w not in barred)
        if (newest := max(ripe, default=None)) is not None:
            return Task(newest)
        if now_s < self._retry_s or any(each.is_retry for each in others):
            return None
        return next((Task(w, is_retry=True) for w in self._failed if w <= closed and w not in barred), None)

    def next_merge(self) -> int | None:
        """A window that stays busy until `merged`. The claims count as one."""
        closed = -math.inf if self.closed is None else self.closed
        for window, loose in self._loose.items():
            if loose >= LOOSE_MAX and window not in self._busy and not 0 <= window <= closed:
                self._busy[window] = Task(window)
                del self._loose[window]
                return window
        return None

    def merged(self, window: int) -> None:
        del self._busy[window]

    def done(self, task: Task, is_owed: bool, is_outdated: bool, work_s: float, now_s: float) -> None:
        """If it `is_outdated`, its lists have just been replaced."""
        del self._busy[task.window]
        if is_outdated and task.is_live:
            self._live.append(task.window)
        elif is_outdated:
            self._due_s[task.window] = now_s
        else:
            self._rested_s[task.window] = now_s + GATHER_PER_WORK * work_s
            if is_owed:
                self._failed[task.window], self._retry_s = None, now_s + RETRY_S
