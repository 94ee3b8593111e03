"""Says which blocks a retraction takes back. Decisions only.

As on a gateway, what the present clock filed in the retracted windows is reported again, and the rest is
withheld. The log hides those blocks at once, and they then go to uncounted.csv.
"""

from typing import NamedTuple

from vicinal.core.reports.report import TOLERANCE_S
from vicinal.core.timing import FOREVER, Timing
from vicinal.hub.filing import Now
from vicinal.hub.log import HIDDEN, Entry, Hidden, Log
from vicinal.hub.readings import Block
from vicinal.hub.twins import Frame

OBEYED_KEPT = 64
_CLOCK, _OBEYED = "clock", "retractions"
Retraction = tuple[int, int, int]
"""As in `Receipt.retractions`."""


class _Clock(NamedTuple):
    boot: str = ""
    origin_s: float = 0.0
    since: int = 0
    """All that the log has after this serial was filed by clocks with this one's time."""
    proved_s: float = 0.0
    """The time of the last commit under a proved clock, which may be an earlier one."""


class Retractions:
    def __init__(self, log: Log, timing: Timing, now: Now) -> None:
        self._timing, self._clock = timing, log.note(_CLOCK, _Clock, _Clock(since=log.head.serial))
        self.obeyed = log.note(_OBEYED, list[Retraction], [])
        self.hidden = log.note(HIDDEN, list[Hidden], [])
        self._is_mixed = False
        """Whether the next entry has blocks that a twin filed by another clock."""
        self._follow(log.head.serial, now)

    @property
    def clock_since(self) -> int:
        return self._clock.since

    @property
    def newest(self) -> int:
        """The number of the newest that it has obeyed."""
        return max((each[0] for each in self.obeyed), default=0)

    def _follow(self, serial: int, now: Now) -> None:
        (boot, origin_s), known = now.clock, self._clock
        if self._is_mixed or boot != known.boot or abs(origin_s - known.origin_s) > TOLERANCE_S:
            self._clock, self._is_mixed = _Clock(boot, origin_s, serial, known.proved_s), False

    def seal(self, entry: Entry, serial: int, now: Now) -> None:
        """Takes the log's serial before the entry.

        If the site's time has gone back, windows are open again, so it does not wait for their retraction.
        """
        self._follow(serial + bool(entry.own or entry.copied), now)
        if now.is_proved and now.wall_s < self._clock.proved_s - TOLERANCE_S:
            self._hide(Hidden(self._timing.window_at(now.wall_s), FOREVER, self._clock.since), entry)
        if entry:
            self._clock = self._clock._replace(proved_s=now.wall_s) if now.is_proved else self._clock
            entry.notes[_CLOCK] = self._clock

    def obey(self, retraction: Retraction, entry: Entry) -> None:
        self.obeyed = entry.notes[_OBEYED] = [*self.obeyed[-OBEYED_KEPT:], retraction]
        self._hide(Hidden(*retraction[1:], self._clock.since), entry)

    def _hide(self, hidden: Hidden, entry: Entry) -> None:
        self.hidden = entry.notes[HIDDEN] = [*self.hidden, hidden]

    def note_gone(self, hidden: Hidden, entry: Entry) -> None:
        """Its blocks have left the log."""
        self.hidden = entry.notes[HIDDEN] = [each for each in self.hidden if each != hidden]

    def admitted(self, frame: Frame, now: Now) -> list[Block]:
        """A twin's blocks, but for those that it has yet to withhold."""
        state = frame.state
        is_older = not frame.is_complete and frame.earlier < state.clock_since
        is_apart = state.proved_s > 0 and abs(state.proved_s - now.wall_s) > 2 * TOLERANCE_S
        if not (frame.blocks and (is_older or is_apart)) or state.retracted > self.newest:
            return frame.blocks
        self._is_mixed = True
        unheard = [range(first, end) for number, first, end in self.obeyed if number > state.retracted]
        return [each for each in frame.blocks if not any(each.window in windows for windows in unheard)]
