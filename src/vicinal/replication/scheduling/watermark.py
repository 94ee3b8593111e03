"""Which gateways a live window is still waiting for, and for how long that is worth it."""

import math
from collections import deque
from collections.abc import Collection, Iterable, Mapping, Set
from functools import reduce
from operator import or_
from statistics import median_low

import numpy as np

from vicinal.aio import Signal
from vicinal.core.arrays import Floats
from vicinal.core.sensors.groups import is_group
from vicinal.core.timing import DEADLINE_S, Timing
from vicinal.replication.scheduling.gateway_sets import GatewaySet, Numbering

LIVE_S = DEADLINE_S
"""From a window's close to its deadline."""
GRACE_S_MIN = 0.45
GRACE_S_FIRST = 2.0
"""Until a window has shown how long the links take."""
GRACE_S_MAX = 5.0
FAILOVER_S = 0.35
"""Added for a gateway whose replica has gone quiet, so that it can try another."""
TWIN_S = 1.0
"""Added for a group that one hub has finished without, while another hub is still reporting."""
FEW_SHARE, FEW_MIN = 0.03, 2
RETURNING_SHARE = 0.02
"""After a silence of all, all are expected for as long as each window brings back more than this share."""
LULL_S = 0.1
"""Past the grace, keep waiting while expected reports are still coming in this quickly."""
LULL_WINDOWS = 2
"""After so many quick windows in a row, a draft no longer goes by the slow ones of a start or a fault."""
MEMORY_WINDOWS = 30
STRAGGLER_SHARE = 0.0015
"""The grace allows for all but about this share of recent reports, and then adds a margin."""
MARGIN_S_MAX = 0.45
"""A long delay is mostly time in the nodes' own sockets, which are drained before a gateway is given up."""
LAST_FEW_SHARE = 0.1
HABIT_WINDOWS = 5
PATIENCE = 6.0
"""Times a link's usual delay: enough for a lost packet to be sent again, twice."""
EXCESS, Z, SUSPECT_EXCESS, SUSPECT_Z = 0.2, 3.0, 0.02, 2.0

Delays = list[tuple[GatewaySet, float]]
"""A window's gateways in the order of arrival, with the delay of those that came together."""


class Arrivals:
    """Every gateway is expected until a window has been `concluded` without it, and again once it is heard.

    So a replica that was paused, cut off or behind does not come to think that the gateways are silent.
    The grace has two limits: how slow the slowest reports have been lately, and a multiple of the
    missing gateways' usual delay. A run of bad windows raises only the first.
    """

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self.numbering = Numbering()
        self._nobody = nobody = self.numbering.nobody
        self._delays_s: dict[int, Delays] = {}
        self._heard: dict[int, GatewaySet] = {}
        self._missing: dict[int, GatewaySet] = {}
        self._last_delay_s: dict[int, float] = {}
        self._habits_s: deque[Delays] = deque(maxlen=HABIT_WINDOWS)
        self._typical_s: deque[float] = deque(maxlen=HABIT_WINDOWS)
        self._slow_links: Floats | None = None
        self._slowest_s: deque[list[float]] = deque(maxlen=MEMORY_WINDOWS)
        """Each window's few longest delays, the longest first."""
        self._limit_s = min(GRACE_S_MAX, timing.window_s * 0.8)
        self.expected = nobody
        self.returning: set[str] = set()
        """Silent gateways that have connected or sent a backlog here since the last close."""
        self.returns = 0
        """How many have ever been added to `returning`."""
        self._returned: list[str] = []
        """The same since the last close, in order."""
        self.returns_known: dict[str, tuple[str, int]] = {}
        """By peer: its boot, and how many of its `returns` it has told of. Each close begins a new one."""
        self._returning_elsewhere: set[str] = set()
        self._roster: Set[str] = frozenset()
        self.groups = nobody
        """Those of the roster that hubs report for."""
        self._recovering = False
        self._closed = -1
        self.concluded: set[int] = set()
        """Recent windows whose missing gateways were found to be silent."""
        self.grace_s = min(GRACE_S_FIRST, self._limit_s)
        self.changed = Signal()
        """Fires when a window's last expected report comes, or a part of a search for it ends."""

    @property
    def informed(self) -> bool:
        """Whether a window has shown it which gateways report, and how long they take."""
        return bool(self._habits_s)

    def note(self, window: int, gateways: Iterable[str], now_s: float, fetched: bool = False) -> None:
        """Reports that had to be `fetched` from a peer say nothing of how long the links take."""
        delay_s = now_s - self._timing.close_s(window)
        if delay_s > LIVE_S:
            return
        heard = self._heard.get(window, self._nobody)
        if not (new := self.numbering.set_of(gateways) - heard):
            return
        self._heard[window] = heard | new
        self._delays_s.setdefault(window, []).append((new, LIVE_S if fetched else delay_s))
        if self.returning and window >= self._closed:
            self.returning.difference_update(new)
        if not self.expected.isdisjoint(new):
            self._last_delay_s[window] = delay_s
        if missing := self._missing.get(window):
            self._missing[window] = missing - new
            if not self._missing[window]:
                self.changed.fire()

    def note_return(self, gateways: Iterable[str], elsewhere: bool = False) -> None:
        """Notes that these gateways show signs of life, so that the next window waits for them."""
        heard = self._heard.get(self._closed, self._nobody)
        back = [gateway for gateway in gateways if gateway in self._roster and gateway not in heard]
        if elsewhere:
            self._returning_elsewhere.update(back)
            return
        for gateway in back:
            if gateway not in self.returning:
                self.returning.add(gateway)
                self._returned.append(gateway)
                self.returns += 1

    def returning_since(self, known: int) -> list[str]:
        """Those of `returning` that a peer lacks, if it knows so many `returns`."""
        first = max(len(self._returned) - (self.returns - known), 0)
        return list(filter(self.returning.__contains__, self._returned[first:]))

    def begin(self, window: int, roster: Set[str], returns_slowly: bool = False) -> None:
        """Called at each window's close. `roster` has all the gateways that could report.

        A large site `returns_slowly` from a silence of all, since its gateways then try only at closes.
        """
        before, everyone = self._heard.get(window - 1, self._nobody), self.numbering.set_of(roster)
        earlier = self._heard.get(window - 2, self._nobody)
        is_growing = len(before - earlier) > RETURNING_SHARE * len(everyone)
        self._recovering = returns_slowly and (not earlier or (self._recovering and is_growing))
        if window - 1 in self.concluded:
            self.learn(window - 1)
            self.expected = everyone if self._recovering else before or everyone
        else:
            self.expected = (self.expected or everyone) | before
        if back := self.returning | self._returning_elsewhere:
            self.expected = self.expected | back
        if roster is not self._roster:
            self.groups = self.numbering.set_of(filter(is_group, roster))
        self._roster, self.returning, self._returning_elsewhere = roster, set(), set()
        self._closed, self._returned, self.returns_known = window, [], {}
        self._missing[window] = self.expected - self._heard.get(window, self._nobody)
        kept = range(window - int(LIVE_S / self._timing.window_s) - 1, window + 4)
        self.concluded.intersection_update(kept)
        for by_window in (self._delays_s, self._heard, self._missing, self._last_delay_s):
            for old in [each for each in by_window if each not in kept]:
                del by_window[old]

    def missing(self, window: int) -> GatewaySet:
        return self._missing.get(window, self._nobody)

    def lacks_groups(self, window: int) -> bool:
        """Whether any group has not been heard, even one that is not expected."""
        return not self.groups <= self._heard.get(window, self._nobody)

    def overtaken(self, window: int) -> GatewaySet:
        """The missing gateways that have reported a later window."""
        later = (heard for each, heard in self._heard.items() if each > window)
        return reduce(or_, later, self._nobody) & self.missing(window)

    def lacks_few(self, window: int) -> bool:
        """Whether fewer are missing than in an outage, so that their own links may be to blame."""
        return len(self.missing(window)) <= max(FEW_SHARE * len(self.expected), FEW_MIN)

    def alive(self) -> GatewaySet:
        """The expected gateways, but for those that were last found to be silent."""
        return self.expected - self.missing(max(self.concluded, default=-1))

    def lull_s(self, window: int) -> float:
        """When, after the close, the window's reports have lately all been in, and have stopped coming."""
        slowest_s = [each[-1] for each in self._slowest_s] or [self.grace_s]
        usual_s = min(median_low(slowest_s), max(slowest_s[-LULL_WINDOWS:]))
        return min(max(usual_s, self._last_delay_s.get(window, 0.0)) + LULL_S / 2, self._limit_s)

    def all_back_s(self, window: int, resumed_s: float) -> float:
        """When, after the close, the last few seem not to be coming, if a break ended at `resumed_s`."""
        if len(self.missing(window)) > LAST_FEW_SHARE * len(self.expected):
            return math.inf
        last_s = max(self._last_delay_s.get(window, 0.0), resumed_s)
        return last_s + max(GRACE_S_MIN, (last_s - resumed_s) / 2)

    def due_s(self, window: int, failing_over: bool, awaits_twin: bool = False) -> float:
        """When, after the close, to stop waiting for the missing gateways."""
        grace_s, missing = self.grace_s, self.missing(window)
        if self._typical_s:
            links_s = self._slowest_links()
            slow_s = float(links_s[missing.mask()[: len(links_s)]].max(initial=0.0))
            usual_s = max(median_low(self._typical_s), slow_s)
            grace_s = max(min(grace_s, PATIENCE * usual_s), self._with_margin(usual_s))
        grace_s += (FAILOVER_S if failing_over else 0.0) + (TWIN_S if awaits_twin else 0.0)
        return min(max(grace_s, self._last_delay_s.get(window, 0.0) + LULL_S), self._limit_s)

    def _slowest_links(self) -> Floats:
        """By number: the usual delay of each gateway that is much slower than the typical one, or else zero.

        Only a replica that publishes asks, so it is worked out then.
        """
        if self._slow_links is None:
            slow_s = max(2 * self._typical_s[-1], GRACE_S_MIN / 2)
            self._slow_links = np.zeros(len(self.numbering))
            if slow := reduce(or_, (some for some, s in self._habits_s[-1] if s > slow_s), self._nobody):
                delays_s = np.full((len(self._habits_s), len(self.numbering)), np.inf)
                for row_s, habit in zip(delays_s, self._habits_s, strict=True):
                    for some, delay_s in habit:
                        if not slow.isdisjoint(some):
                            row_s[some.mask()] = delay_s
                rising_s = np.sort(delays_s[:, slow.mask()], axis=0)
                middle = (np.isfinite(rising_s).sum(axis=0) - 1) // 2
                self._slow_links[slow.mask()] = rising_s[middle, np.arange(len(middle))]
        return self._slow_links

    def _with_margin(self, delay_s: float) -> float:
        margin_s = min(delay_s * (0.2 + 1 / len(self._slowest_s)) + 0.05, MARGIN_S_MAX)
        return min(max(delay_s + margin_s, GRACE_S_MIN), self._limit_s)

    def learn(self, window: int) -> None:
        """Learns the grace from a window's delays.

        Each window gives only twice its share of stragglers, so bad windows count once half are bad.
        """
        expected = self.expected or self._heard.get(window, self._nobody)
        timely = ((some & expected, s) for some, s in self._delays_s.get(window, ()) if s < self._limit_s)
        if not (habit := [(some, delay_s) for some, delay_s in timely if some]):
            return
        rising_s = np.repeat([delay_s for _, delay_s in habit], [len(some) for some, _ in habit])
        stragglers = STRAGGLER_SHARE * len(rising_s)
        self._habits_s.append(habit)
        self._typical_s.append(rising_s.item(len(rising_s) // 2))
        self._slowest_s.append(slowest_s := rising_s[::-1][: math.ceil(2 * stragglers)].tolist())
        pooled_s = sorted((s for each in self._slowest_s for s in each), reverse=True)
        share = 0.5 if len(slowest_s) > 1 else stragglers
        self.grace_s = self._with_margin(pooled_s[int(share * len(pooled_s))])
        self._slow_links = None


def stands_out(missing: Set[str], paths: Mapping[str, Set[str]], suspects: Set[str]) -> bool:
    """Whether more of some replica's gateways are missing than the others' losses explain.

    It is a two-proportion z-test, with a lower bar for the replicas that are `suspects` already. Without
    Yates's correction, one or two gateways that had just fallen silent would often pass that.
    """
    lost = {replica: len(gateways & missing) for replica, gateways in paths.items()}
    all_lost, total = sum(lost.values()), sum(map(len, paths.values()))
    for replica, gateways in paths.items():
        own, others, pooled = len(gateways), max(total - len(gateways), 1), all_lost / total
        excess = lost[replica] / own - (all_lost - lost[replica]) / others
        error = math.sqrt(pooled * (1 - pooled) * (1 / own + 1 / others))
        yates = (1 / own + 1 / others) / 2
        if replica in suspects and excess > min(max(SUSPECT_EXCESS, SUSPECT_Z * error + yates), 0.5):
            return True
        if own < total and excess > max(EXCESS, Z * error):
            return True
    return False


class DirectSenders:
    """The gateways that brought the last window's reports to this replica, and not to a peer."""

    def __init__(self) -> None:
        self._window = -1
        self._seen: set[str] = set()
        self._awaited: set[str] = set()

    def are_last(self, window: int, gateways: Collection[str]) -> bool:
        """Notes reports. Returns whether, with these, all of them have brought the newest window's."""
        if window > self._window:
            self._window, self._awaited, self._seen = window, self._seen, set()
        if window < self._window:
            return False
        awaited = bool(self._awaited)
        self._seen.update(gateways)
        self._awaited.difference_update(gateways)
        return awaited and not self._awaited
