"""Limits the bytes of one gateway's reports that wait for a block, so that it cannot stop its cell."""

from collections import Counter, deque
from collections.abc import Callable

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable

WINDOW_BYTES_MAX = 4 << 20
"""Of one gateway's reports of one window, all of which a block is built from at once."""
BACKLOG_BYTES_MAX = 64 << 20
RECHECK_S = 30.0


class Quota:
    """A report counts until no cell on this node has its window waiting, which is looked at now and then."""

    def __init__(self, is_waiting: Callable[[int], bool]) -> None:
        self._is_waiting = is_waiting
        self._by_window: dict[int, tuple[dict[str, int], Counter[str]]] = {}
        """Each gateway's bytes, and those of them that came as a backlog."""
        self._backlogs = Counter[str]()
        self._rechecks: deque[tuple[float, int]] = deque()
        self.near_limit: set[str] = set()
        """The gateways that have ever reached a limit. Only these need a `check`."""

    def check(self, gateway: str, window: int, live: bool) -> None:
        """Raises `Unavailable` if the report must wait at its gateway. A backlog holds up no live report."""
        size = self._by_window[window][0].get(gateway, 0) if window in self._by_window else 0
        if size >= WINDOW_BYTES_MAX or (not live and self._backlogs[gateway] >= BACKLOG_BYTES_MAX):
            raise Unavailable("too many of this gateway's reports wait to be published; send the rest later")

    def charge(self, gateway: str, window: int, size: int, live: bool) -> None:
        if window not in self._by_window:
            self._by_window[window] = {}, Counter()
            self._rechecks.append((monotonic_s() + RECHECK_S, window))
        sizes, backlogs = self._by_window[window]
        sizes[gateway] = total = sizes.get(gateway, 0) + size
        if not live:
            backlogs[gateway] += size
            self._backlogs[gateway] += size
        if total >= WINDOW_BYTES_MAX or (not live and self._backlogs[gateway] >= BACKLOG_BYTES_MAX):
            self.near_limit.add(gateway)

    def charge_live(self, gateways: list[str], window: int, sizes: list[int]) -> None:
        """As `charge`, for many reports. Nearly always each is small, and its gateway's first."""
        new, known = dict(zip(gateways, sizes, strict=True)), self._by_window.get(window)
        if (
            known
            and len(new) == len(sizes)
            and max(sizes) < WINDOW_BYTES_MAX
            and known[0].keys().isdisjoint(new)
        ):
            known[0].update(new)
            return
        for gateway, size in zip(gateways, sizes, strict=True):
            self.charge(gateway, window, size, live=True)

    def release_published(self) -> None:
        now_s = monotonic_s()
        while self._rechecks and self._rechecks[0][0] <= now_s:
            _, window = self._rechecks.popleft()
            if self._is_waiting(window):
                self._rechecks.append((now_s + RECHECK_S, window))
            else:
                self._backlogs.subtract(self._by_window.pop(window)[1])
