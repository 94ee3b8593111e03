"""Decides when a window has all the reports that are worth waiting for."""

from collections import defaultdict, deque
from statistics import median_low

from vicinal.aio import Signal
from vicinal.core.timing import Timing

GRACE_S_MIN = 0.45
GRACE_S_FIRST = 2.0
"""Until a window has shown how long the links take."""
GRACE_S_MAX = 5.0
FAILOVER_S = 0.35
"""Added while a peer is quiet, for its gateways to try another replica."""
LULL_S = 0.1
"""Past the grace, keep waiting while expected reports are still coming in this quickly."""
MEMORY_WINDOWS = 30
MISSED_SHARE = 0.0004
"""The share of reports on their way that the grace may give up on."""
HABIT_WINDOWS = 5
PATIENCE = 6.0
"""Times a link's usual delay: enough for a lost packet to be sent again, twice."""


class Arrivals:
    """A gateway is expected if it reported the window before. Nobody waits for one that was silent.

    The wait for the rest has two limits: how slow a window's slowest report has been lately, and a multiple
    of the missing gateways' usual delay. A run of bad windows raises only the first.
    """

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._heard: dict[int, set[str]] = {}
        self._last_delay_s: dict[int, float] = {}
        self._slowest_s: deque[float] = deque(maxlen=MEMORY_WINDOWS)
        self._delays_s: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=HABIT_WINDOWS))
        self._usual_s: dict[str, float] = {}
        self._typical_s = 0.0
        self._limit_s = min(GRACE_S_MAX, timing.window_s * 0.8)
        self._window = -1
        self._missing: set[str] | None = None
        self.grace_s = min(GRACE_S_FIRST, self._limit_s)
        self.complete = Signal()

    def note(self, window: int, gateway: str, now_s: float) -> None:
        delay_s = now_s - self._timing.close_s(window)
        if delay_s > self._timing.window_s:
            return
        heard = self._heard.setdefault(window, set())
        if gateway in heard:
            return
        heard.add(gateway)
        if delay_s < self._limit_s and gateway in self._heard.get(window - 1, ()):
            self._last_delay_s[window] = delay_s
            self._delays_s[gateway].append(delay_s)
        if window == self._window and self._missing:
            self._missing.discard(gateway)
            if not self._missing:
                self.complete.fire()

    def begin(self, window: int) -> None:
        """Called at each window's close."""
        expected = self._heard.get(window - 1)
        self._window = window
        self._missing = expected - self._heard.get(window, set()) if expected else None
        if expected and window - 1 in self._last_delay_s:
            self._learn(self._last_delay_s[window - 1], len(expected))
        self._usual_s = {gateway: median_low(delays_s) for gateway, delays_s in self._delays_s.items()}
        self._typical_s = median_low(self._usual_s.values() or [0.0])
        self._heard = {kept: heard for kept, heard in self._heard.items() if kept >= window - 1}
        self._last_delay_s = {kept: s for kept, s in self._last_delay_s.items() if kept >= window}

    def wait_s(self, window: int, now_s: float, peer_quiet: bool) -> float:
        """How much longer the window should wait. Zero or less means that it is due."""
        if window != self._window or self._missing == set():
            return 0.0
        usual_s = max(self._usual_s.get(one, 0.0) for one in self._missing) if self._missing else 0.0
        usual_s = max(usual_s, self._typical_s) if self._usual_s else GRACE_S_MAX
        patience_s = max(PATIENCE * usual_s, GRACE_S_MIN)
        grace_s = min(self.grace_s, patience_s) + (FAILOVER_S if peer_quiet else 0.0)
        due_s = min(max(grace_s, self._last_delay_s.get(window, 0.0) + LULL_S), self._limit_s)
        return self._timing.close_s(window) + due_s - now_s

    def _learn(self, slowest_s: float, gateways: int) -> None:
        """A quantile of each window's slowest report, so that one bad window does not slow the rest."""
        self._slowest_s.append(slowest_s)
        seen = len(self._slowest_s)
        usual_s = sorted(self._slowest_s)[-1 - int(seen * min(0.25, MISSED_SHARE * gateways))]
        self.grace_s = min(max(usual_s * (1.2 + 1 / seen) + 0.05, GRACE_S_MIN), self._limit_s)
