"""Says which window to report next. Decisions only, and times are by `Now.awake_s`.

Live windows go first. All else that is owed goes newest first, since alerts and readers wait for the newest.
Failures are kept by the cell that they concern, so that one which is down holds up no other's readings.
"""

import math
from bisect import bisect_left, bisect_right, insort
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from vicinal.core.timing import FOREVER

GATHER_S = 1.0
"""A closed window's late readings are gathered for this long, or for longer if its reports take long."""
GATHER_PER_WORK = 3
RETRY_S, RETRY_S_MAX = 1.0, 4.0
"""After a failed retry, that cell gets no other for the first. A window backs off up to the second."""
STUCK_FAILURES = 10
"""So many failures of one window in a row take over half a minute."""
OVERDUE_S = 5.0
"""A window that has waited so long for its turn counts as backlog."""
LATE_AT_ONCE = 3
LOOSE_MAX = 128
"""An open window's blocks are merged once it has so many loose ones."""

Route = tuple[str, ...]
"""A cell's replicas. With none, it stands for the causes that lie with no cell."""


class Task(NamedTuple):
    window: int
    is_live: bool = False
    """Whether it has just closed, so that every group in touch is to report."""
    retries: Route | None = None
    """The route for which it is tried again, if it is."""
    is_copy: bool = False
    """Whether the nodes have acknowledged all its blocks to a twin, so that it seldom has a report."""


class _Queue:
    """Windows, each with the time from which it may be taken. No step of a long queue scans all of it."""

    def __init__(self, windows: Iterable[int] = ()) -> None:
        self.ripe_s = dict.fromkeys(windows, 0.0)
        """In the order of joining."""
        self._ordered = sorted(self.ripe_s)

    def add(self, window: int, ripe_s: float) -> None:
        """One that is there already keeps its place and time."""
        if window not in self.ripe_s:
            self.ripe_s[window] = ripe_s
            insort(self._ordered, window)

    def discard(self, window: int) -> None:
        if self.ripe_s.pop(window, None) is not None:
            del self._ordered[bisect_left(self._ordered, window)]

    def newest(self, last: int, barred: Collection[int], now_s: float) -> int | None:
        """Of the ripe ones up to window `last`."""
        places = range(bisect_right(self._ordered, last) - 1, -1, -1)
        return self._first(map(self._ordered.__getitem__, places), barred, now_s)

    def longest_waiting(self, last: int, barred: Collection[int], now_s: float) -> int | None:
        return self._first((each for each in self.ripe_s if each <= last), barred, now_s)

    def _first(self, windows: Iterable[int], barred: Collection[int], now_s: float) -> int | None:
        return next((each for each in windows if self.ripe_s[each] <= now_s and each not in barred), None)


class _Retries(_Queue):
    """The windows that are still owed to one route after a try."""

    failures = 0
    """How many retries in a row have failed."""
    paused_until_s = 0.0

    def next(self, last: int, barred: Collection[int], now_s: float) -> int | None:
        """While retries fail, every other one is the longest waiting, so that a few hold up no others."""
        if now_s < self.paused_until_s:
            return None
        return (self.longest_waiting if self.failures % 2 else self.newest)(last, barred, now_s)


class Agenda:
    def __init__(self, owed: Iterable[int]) -> None:
        self.closed: int | None = None
        self._live: list[int] = []
        self._due = _Queue(owed)
        """The windows that have owed blocks which no task has tried."""
        self._failed = defaultdict[Route, _Retries](_Retries)
        self._copied = _Queue()
        """Those whose new blocks the nodes have acknowledged to a twin. They go last, one at a time."""
        self._failures: Counter[int] = Counter()
        """By window: how many tries in a row have left it owed."""
        self.stuck: set[int] = set()
        """The windows that have had `STUCK_FAILURES`."""
        self._asked_s = 0.0
        """When it was last asked for a task."""
        self._busy: dict[int, Task] = {}
        self._loose: Counter[int] = Counter()
        """How many blocks each open window has gained since its last merge."""
        self._rested_s: dict[int, float] = {}

    def add(self, windows: Iterable[int], now_s: float, are_stored: bool = False) -> None:
        """Each has a new block. `are_stored` says that the nodes have acknowledged those blocks already."""
        queue = self._copied if are_stored else self._due
        for window in windows:
            if window < 0 or self.closed is None or window > self.closed:
                self._loose[window] += 1
            if window >= 0:
                queue.add(window, now_s + GATHER_S)

    def close(self, window: int) -> None:
        """A clock that was wrong may close an earlier one than before."""
        if self.closed is not None and window > self.closed:
            self._live = [*self._live[-1:], window]
        self.closed = window

    def passed(self) -> int:
        """See `Watermark.passed`. Only a window that closes after the first `close` is reported live."""
        if self.closed is None:
            return FOREVER
        live = [*self._live, *(each.window for each in self._busy.values() if each.is_live)]
        return min([self.closed + 1, *live]) - 1

    def backlog(self) -> int:
        """How many closed windows have readings that the nodes should have stored by now, and have not."""
        last, since_s = -1 if self.closed is None else self.closed, self._asked_s - OVERDUE_S
        overdue = {each for each, ripe_s in self._due.ripe_s.items() if ripe_s < since_s and each < last}
        return len(overdue | self._failures.keys())

    def is_settled(self, window: int) -> bool:
        queues = self._due, self._copied, *self._failed.values()
        return window not in self._busy and all(window not in each.ripe_s for each in queues)

    def forget(self, window: int) -> None:
        """The log has no untried block of it any more."""
        self._due.discard(window)
        self._copied.discard(window)
        self._loose.pop(window, None)

    def next_task(self, now_s: float) -> Task | None:
        self._asked_s = now_s
        if task := self._live_task() or self._late_task(now_s):
            self._busy[task.window] = task
            for each in self._failed.values():
                each.discard(task.window)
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
        # Until a window is settled, nothing says whether it counted a copy of a reading of the one before.
        barred = self._busy.keys() | self._rested_s.keys() | {window - 1 for window in self._busy}
        tasks = [] if (due := self._due.newest(self.closed, barred, now_s)) is None else [Task(due)]
        for route, queue in self._failed.items():
            is_probed = queue.failures and any(each.retries == route for each in others)
            if not is_probed and (window := queue.next(self.closed, barred, now_s)) is not None:
                tasks.append(Task(window, retries=route))
        if tasks:
            return max(tasks, key=lambda each: each.window)
        if any(each.is_copy for each in others):
            return None
        copied = self._copied.newest(self.closed, barred, now_s)
        return None if copied is None else Task(copied, is_copy=True)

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

    def done(
        self,
        task: Task,
        is_owed: bool,
        is_outdated: bool,
        work_s: float,
        now_s: float,
        failed: Collection[Route] = (),
    ) -> None:
        """If it `is_outdated`, its lists have just been replaced. `failed` did not store their reports."""
        window = task.window
        del self._busy[window]
        if is_outdated and task.is_live:
            self._live.append(window)
            return
        if is_outdated:
            self._due.add(window, now_s)
            return
        self._rested_s[window] = now_s + GATHER_PER_WORK * work_s
        owed_to = (failed or [()]) if is_owed else []
        if task.retries is not None:
            queue = self._failed[task.retries]
            queue.failures = queue.failures + 1 if task.retries in owed_to else 0
            if queue.failures:
                queue.paused_until_s = now_s + max(RETRY_S, GATHER_PER_WORK * work_s)
        if not is_owed:
            self._failures.pop(window, None)
            self.stuck.discard(window)
            return
        self._failures[window] += 1
        if self._failures[window] >= STUCK_FAILURES:
            self.stuck.add(window)
        for route in sorted(owed_to):
            self._failed[route].add(window, now_s + min(RETRY_S * self._failures[window], RETRY_S_MAX))
