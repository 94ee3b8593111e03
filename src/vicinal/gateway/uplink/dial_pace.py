"""When a gateway may open a connection. Decisions only: every time is an argument.

A call that a crowded node cannot take costs it packets all the same, so callers who come straight back keep
it crowded. Every pause is a multiple of `Receipt.patience_s`, and so is next to nothing on a small site.
"""

import math
from collections import Counter
from collections.abc import Callable

SHED_S = 2.0
"""A dial that fails after so long met a node that is crowded or cut off, and not one that is down."""
PATIENCES_MAX = 8
_ANY = -1


class DialPace:
    """Replicas are numbered. Times are monotonic, and `chance` is uniform in [0, 1)."""

    def __init__(self, chance: Callable[[], float]) -> None:
        self._chance = chance
        self._shed = Counter[int]()
        """Dials in a row, for each replica and for `_ANY`."""
        self._not_before_s: dict[int, float] = {}
        self._standby_s: float | None = None

    def allows(self, replica: int, now_s: float) -> bool:
        return all(now_s >= self._not_before_s.get(each, -math.inf) for each in (replica, _ANY))

    def allows_standby(self, now_s: float, patience_s: float) -> bool:
        """For a connection that no report waits for. All gateways want one at once, so each draws a time."""
        if self._standby_s is None:
            self._standby_s = now_s + PATIENCES_MAX * patience_s * self._chance()
        return now_s + SHED_S >= self._standby_s

    def draw_again(self) -> None:
        self._standby_s = None

    def connected(self, replica: int) -> None:
        self.draw_again()
        for each in replica, _ANY:
            self._shed[each] = 0
            self._not_before_s.pop(each, None)

    def failed(self, replica: int, now_s: float, took_s: float, patience_s: float, cut_off: bool) -> None:
        """A gateway that is `cut_off` from all replicas tries a second at once, and then pauses for all."""
        paused = [replica, _ANY] if cut_off else [replica]
        for each in paused if took_s >= SHED_S else ():
            self._shed[each] = count = min(self._shed[each] + 1, PATIENCES_MAX)
            patiences = min(2**count // 4 if each == _ANY else 2**count, PATIENCES_MAX)
            pause_s = patiences * patience_s * (0.5 + self._chance())
            self._not_before_s[each] = now_s + pause_s * (pause_s > SHED_S / 2)
