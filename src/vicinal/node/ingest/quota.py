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
        self._by_window: dict[int, dict[str, int]] = {}
        self._by_gateway = Counter[str]()
        self._rechecks: deque[tuple[float, int]] = deque()

    def check(self, gateway: str, window: int, live: bool) -> None:
        """Raises `Unavailable` if the report must wait at its gateway. A backlog holds up no live report."""
        if self._by_window.get(window, {}).get(gateway, 0) >= WINDOW_BYTES_MAX or (
            not live and self._by_gateway[gateway] >= BACKLOG_BYTES_MAX
        ):
            raise Unavailable("too many of this gateway's reports wait to be published; send the rest later")

    def charge(self, gateway: str, window: int, size: int) -> None:
        if (sizes := self._by_window.get(window)) is None:
            sizes = self._by_window[window] = {}
            self._rechecks.append((monotonic_s() + RECHECK_S, window))
        sizes[gateway] = sizes.get(gateway, 0) + size
        self._by_gateway[gateway] += size

    def release_published(self) -> None:
        now_s = monotonic_s()
        while self._rechecks and self._rechecks[0][0] <= now_s:
            _, window = self._rechecks.popleft()
            if self._is_waiting(window):
                self._rechecks.append((now_s + RECHECK_S, window))
            else:
                self._by_gateway.subtract(self._by_window.pop(window))
