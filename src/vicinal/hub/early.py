"""Holds dated MQTT readings that may have been sent too early, until ticks show when. Decisions only.

A mean whose period is still running is refused, and so is a stamp in the future. A hub that reads them late,
from its queue, must refuse them as its twin did. So it goes by when the broker had them.
"""

from dataclasses import dataclass, field

from vicinal.hub.filing import Filing, Now
from vicinal.hub.held import Undated, decoded
from vicinal.hub.holding import Fate, Holding
from vicinal.hub.log import Log
from vicinal.hub.readings import Heard
from vicinal.hub.ticks import TICK_MS, Tick

WAIT_S = 2.0
"""If no ticks follow them for so long, no hub was there to refuse them, and the present decides."""
SOURCE = "early"
"""That of their `Undated` items in the log."""


@dataclass
class _Waiting:
    source: str
    number: int
    heard: Heard
    since_s: float
    followers: dict[str, int] = field(default_factory=dict)
    """By publisher, the serial of its first tick after them."""


class EarlyReadings:
    def __init__(self, holding: Holding, filing: Filing) -> None:
        self._holding, self._filing = holding, filing
        self._waiting: list[_Waiting] = []

    def resume(self, undated: list[tuple[int, str]], log: Log, now: Now) -> list[tuple[int, str]]:
        """Takes its own from what `Holding.resume` has found, and returns the rest. It blocks."""
        for number, source in undated:
            if source == SOURCE and isinstance(item := decoded(log.one_held(number)), Undated):
                self._waiting.append(_Waiting("", number, item.heard(), now.awake_s))
        return [each for each in undated if each[1] != SOURCE]

    def sift(self, source: str, heard: Heard, tick: int, is_ticking: bool, now: Now) -> Heard:
        """Holds those that were too early at the last `tick` before them, and returns the others."""
        then = Now(tick * TICK_MS / 1000, True, now.awake_s)
        is_early = self._filing.are_unfinished(heard, then.wall_s)
        # An old tick would hold a whole queue, and an unproved clock may just have been set.
        if is_ticking and now.is_proved:
            is_early |= heard.ms >= 1000 * self._filing.lists.timing.start_s(self._filing.allowed(then).stop)
        if not (is_early := is_early & heard.dated).any():
            return heard
        number = self._holding.hold(Undated.of(SOURCE, early := heard.at(is_early)))
        self._waiting.append(_Waiting(source, number, early, now.awake_s))
        return heard.at(~is_early)

    def hear(self, source: str, tick: Tick, now: Now) -> None:
        """A publisher's first tick after them may have waited in its link, and may be sent again.

        Its next one was made after the broker had the first, and so shows when they had come by.
        """
        waiting, self._waiting = self._waiting, []
        for each in waiting:
            if each.source == source and tick.serial > each.followers.setdefault(tick.publisher, tick.serial):
                self._file(each, Now((tick.number + 1) * TICK_MS / 1000, True, now.awake_s))
            else:
                self._waiting.append(each)

    def review(self, now: Now) -> None:
        while self._waiting and now.awake_s > self._waiting[0].since_s + WAIT_S:
            each = self._waiting.pop(0)
            self._file(each, now._replace(wall_s=now.wall_s - (now.awake_s - each.since_s)))

    def _file(self, waiting: _Waiting, came: Now) -> None:
        self._holding.file(waiting.heard, came)
        self._holding.release(waiting.number, Fate.FILED)
