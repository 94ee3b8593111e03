"""Which gateways a live window is still waiting for, and for how long that is worth it."""

from collections import deque
from collections.abc import Iterable, Set
from statistics import median_low

from vicinal.aio import Signal
from vicinal.core.timing import Timing

LIVE_S = 15.0
"""From a window's close to its deadline."""
GRACE_S_MIN = 0.45
GRACE_S_FIRST = 2.0
"""Until a window has shown how long the links take."""
GRACE_S_MAX = 5.0
FAILOVER_S = 0.35
"""The least that is added while a peer is quiet, for its gateways to try another replica."""
LULL_S = 0.1
"""Past the grace, keep waiting while expected reports are still coming in this quickly."""
MEMORY_WINDOWS = 30
MISSED_SHARE = 0.0004
"""The share of reports on their way that the grace may give up on."""
HABIT_WINDOWS = 5
PATIENCE = 6.0
"""Times a link's usual delay: enough for a lost packet to be sent again, twice."""


class Arrivals:
    """Every gateway is expected until a window has been `concluded` without it, and again once it is heard.

    So a replica that was paused, cut off or behind does not come to think that the gateways are silent.
    The grace has two limits: how slow a window's slowest report has been lately, and a multiple of the
    missing gateways' usual delay. A run of bad windows raises only the first.
    """

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._delays_s: dict[int, dict[str, float]] = {}
        """By window and gateway, in the order of arrival."""
        self._missing: dict[int, set[str]] = {}
        self._last_delay_s: dict[int, float] = {}
        self._habits_s: deque[dict[str, float]] = deque(maxlen=HABIT_WINDOWS)
        self._typical_s: deque[float] = deque(maxlen=HABIT_WINDOWS)
        self._slowest_s: deque[float] = deque(maxlen=MEMORY_WINDOWS)
        self._limit_s = min(GRACE_S_MAX, timing.window_s * 0.8)
        self.expected: Set[str] = frozenset()
        self.stirring: set[str] = set()
        """Silent gateways that have connected or sent a backlog here since the last close."""
        self._stirring_elsewhere: set[str] = set()
        self._roster: Set[str] = frozenset()
        self._closed = -1
        self.concluded: set[int] = set()
        """Recent windows whose missing gateways were found to be silent."""
        self.grace_s = min(GRACE_S_FIRST, self._limit_s)
        self.complete = Signal()

    def note(self, window: int, gateways: Iterable[str], now_s: float, fetched: bool = False) -> None:
        """Reports that had to be `fetched` from a peer say nothing of how long the links take."""
        delay_s = now_s - self._timing.close_s(window)
        if delay_s > LIVE_S:
            return
        delays_s = self._delays_s.setdefault(window, {})
        new = {gateway: LIVE_S if fetched else delay_s for gateway in gateways if gateway not in delays_s}
        delays_s |= new
        if self.stirring and window >= self._closed:
            self.stirring.difference_update(new)
        if not self.expected.isdisjoint(new):
            self._last_delay_s[window] = delay_s
        if missing := self._missing.get(window):
            missing.difference_update(new)
            if not missing:
                self.complete.fire()

    def stir(self, gateways: Iterable[str], elsewhere: bool = False) -> None:
        """These gateways show signs of life, so the next window waits for them."""
        heard = self._delays_s.get(self._closed, {})
        back = (gateway for gateway in gateways if gateway not in heard and gateway in self._roster)
        (self._stirring_elsewhere if elsewhere else self.stirring).update(back)

    def begin(self, window: int, roster: Set[str]) -> None:
        """Called at each window's close. `roster` has all the gateways that could report."""
        before = self._delays_s.get(window - 1, {})
        if window - 1 in self.concluded:
            self._learn(before)
            self.expected = frozenset(before) or roster
        else:
            self.expected = (self.expected or roster) | before.keys()
        if back := self.stirring | self._stirring_elsewhere:
            self.expected = self.expected | back
        self._roster, self.stirring, self._stirring_elsewhere = roster, set(), set()
        self._closed = window
        self._missing[window] = set(self.expected).difference(self._delays_s.get(window, ()))
        kept = range(window - int(LIVE_S / self._timing.window_s) - 1, window + 4)
        self.concluded.intersection_update(kept)
        for by_window in (self._delays_s, self._missing, self._last_delay_s):
            for old in [each for each in by_window if each not in kept]:
                del by_window[old]

    def missing(self, window: int) -> Set[str]:
        return self._missing.get(window, frozenset())

    def lull_s(self, window: int) -> float:
        """When, after the close, the window's reports are usually all in, and have stopped coming."""
        usual_s = median_low(self._slowest_s or [self.grace_s])
        return min(max(usual_s, self._last_delay_s.get(window, 0.0)) + LULL_S / 2, self._limit_s)

    def due_s(self, window: int, peer_quiet: bool) -> float:
        """When, after the close, to stop waiting for the missing gateways."""
        grace_s = self.grace_s
        if self._typical_s and grace_s > GRACE_S_MIN:
            usual_s = max([median_low(self._typical_s), *map(self._usual_s, self.missing(window))])
            grace_s = min(grace_s, max(PATIENCE * usual_s, GRACE_S_MIN))
        if peer_quiet:
            grace_s += max(FAILOVER_S, grace_s - GRACE_S_MIN)
        return min(max(grace_s, self._last_delay_s.get(window, 0.0) + LULL_S), self._limit_s)

    def _usual_s(self, gateway: str) -> float:
        return median_low([habit[gateway] for habit in self._habits_s if gateway in habit] or [0.0])

    def _learn(self, delays_s: dict[str, float]) -> None:
        """A quantile of each window's slowest report, so that one bad window does not slow the rest."""
        expected, limit_s = self.expected or delays_s.keys(), self._limit_s
        habit = {gateway: s for gateway, s in delays_s.items() if s < limit_s and gateway in expected}
        if not habit:
            return
        rising_s = list(habit.values())
        self._habits_s.append(habit)
        self._typical_s.append(rising_s[len(rising_s) // 2])
        self._slowest_s.append(rising_s[-1])
        seen = len(self._slowest_s)
        usual_s = sorted(self._slowest_s)[-1 - int(seen * min(0.25, MISSED_SHARE * len(habit)))]
        self.grace_s = min(max(usual_s * (1.2 + 1 / seen) + 0.05, GRACE_S_MIN), limit_s)


class Regulars:
    """The gateways that brought the last window's reports to this replica, and not to a peer."""

    def __init__(self) -> None:
        self._window = -1
        self._seen: set[str] = set()
        self._awaited: set[str] = set()

    def is_last(self, window: int, gateway: str) -> bool:
        """Notes a report. Returns whether, with it, all of them have brought the newest window's."""
        if window > self._window:
            self._window, self._awaited, self._seen = window, self._seen, set()
        if window < self._window:
            return False
        self._seen.add(gateway)
        if gateway not in self._awaited:
            return False
        self._awaited.remove(gateway)
        return not self._awaited
