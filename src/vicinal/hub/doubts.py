"""Waits for twins over the parts of a stream that this hub could not date, or did not get. Decisions only.

A twin's span of ticks says only when to stop waiting. Whether it has a held reading, `withholding` then finds
out from the log.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

from vicinal.core.timing import time_text
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.filing import Now
from vicinal.hub.holding import Holding
from vicinal.hub.ticks import MARGIN_TICKS, NO_SESSION, TICK_MS
from vicinal.hub.twins import Twin
from vicinal.hub.withholding import Whereabouts

TWIN_WAIT_S = 120.0
"""A twin that is out of touch has this long to show that it has what this hub could not date."""
PASSED_S = 3.0
"""A twin that has read so far past a tick will date nothing more before that."""
GAPS = "times a broker may have dropped messages that no hub heard"


@dataclass
class Doubt:
    source: str
    start: int
    end: int
    made_s: float
    """By `Now.awake_s`."""
    loss: str = ""
    """Why the broker may have left messages out."""
    held: dict[int, Whereabouts] = field(default_factory=dict)
    """The readings that it could not date, by their ids."""


class Doubts:
    def __init__(self, holding: Holding, tally: Tally, notices: Notices) -> None:
        self._holding, self._tally, self._notices = holding, tally, notices
        self.open: list[Doubt] = []
        self.whereabouts: dict[int, Whereabouts] = {}
        """Those of the readings in `Holding.to_withhold` that a twin may have counted."""

    def review(self, source: str, topic: str, skew: int, twins: Sequence[Twin], now: Now) -> None:
        """`skew` is how many ticks apart hubs may have one message."""
        self.open = [
            each
            for each in self.open
            if each.source != source or not self._settle(each, topic, skew, twins, now)
        ]

    def _settle(self, doubt: Doubt, topic: str, skew: int, twins: Sequence[Twin], now: Now) -> bool:
        """Returns False if it must wait on."""
        margin = skew + MARGIN_TICKS if doubt.loss else skew
        is_heard = any(
            twin.covers(doubt.source, doubt.start - margin, doubt.end + margin)
            for twin in twins
            if doubt.loss == NO_SESSION
            or twin.has_topic(doubt.source, topic)  # A new topic has a new session.
        )
        end_s = (doubt.end + skew) * TICK_MS / 1000
        has_passed = all(twin.has_passed(end_s + PASSED_S, now.awake_s) for twin in twins)
        # What it cannot date may be among the older readings that this disk has yet to copy.
        copying = [twin for twin in twins if doubt.held and twin.frame and not twin.frame.is_complete]
        if any(twin.current(now.awake_s) for twin in copying):
            return False
        if (copying or not (is_heard or has_passed)) and now.awake_s <= doubt.made_s + TWIN_WAIT_S:
            return False
        for number, place in doubt.held.items():
            self.whereabouts[number] = place._replace(start=place.start - skew, end=place.end + skew)
            self._holding.to_withhold.append(number)
        if doubt.loss:
            self._tally.counts["broker_gaps"] += 1
            text = f"{doubt.source}, before {time_text(doubt.end * TICK_MS // 1000 + 1)}: {doubt.loss}"
            if is_heard:
                self._notices.tell("gap", f"a twin heard what the broker left out for this hub. {text}")
            else:
                self._tally.losses.add(GAPS, text)
        return True
