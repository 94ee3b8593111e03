"""Knows a retained message when it comes again. Decisions only: times are arguments.

Each time that a bridge connects, it publishes the other broker's retained messages anew, and subscribers get
them without the retain flag. So the gateway asks its broker for the retained message of each topic that falls
silent, and does not take the same bytes for a new reading. This needs no word from the bridge.
"""

import math
from dataclasses import dataclass

TOPICS_MAX = 20_000
OVERDUE_GAPS = 1.5
JITTER = 0.25
"""The share by which a device's gaps may differ from its usual one."""
QUICK_S = 1.5
"""A bridge takes longer to connect again, so such a gap is usual for a device on any site."""
REPEATS_MIN = 2
"""After so many usual gaps in a row, the same bytes are those of a device that is back."""


@dataclass(slots=True)
class _Topic:
    last: int
    """A hash of the last message that was taken for new."""
    new_s: float
    gaps_s: tuple[float, float] = (0.0, 0.0)
    """The last between new messages. The shorter is the usual one, as the other may be an outage."""
    copy: int | None = None
    """A hash of the broker's retained message, if that has come since."""
    asked: bool = False
    copied_s: float = -math.inf
    repeats: int = 0
    stated_s: float = 0.0


class RetainedCopies:
    """Recognises copies of retained messages, on the topics whose readings come with no time."""

    def __init__(self, period_s: float) -> None:
        self._period_s = period_s
        self._topics: dict[str, _Topic] = {}

    def note(self, name: str, payload: bytes, retained: bool, now_s: float, stated_s: float = 0.0) -> None:
        """Call it for each such message but answers and copies. `stated_s` is its device's period."""
        topic, digest = self._topics.get(name), hash(payload)
        if retained and topic:
            topic.copy = digest
        elif topic:
            self._topics[name] = _Topic(digest, now_s, (topic.gaps_s[1], now_s - topic.new_s))
        elif len(self._topics) < TOPICS_MAX:
            old = _Topic(digest, -math.inf, copy=digest, asked=True)
            self._topics[name] = old if retained else _Topic(digest, now_s)
        if name in self._topics:
            self._topics[name].stated_s = stated_s

    def to_ask(self, now_s: float) -> list[str]:
        """The topics that have fallen silent, each once. Subscribing to one brings its retained message."""
        names = [name for name, each in self._topics.items() if not each.asked and self._is_late(each, now_s)]
        for name in names:
            self._topics[name].asked = True
        return names

    def take_answer(self, name: str, payload: bytes) -> bool:
        """For a message with the retain flag. Returns whether the gateway has had it before."""
        topic = self._topics.get(name)
        if topic is None or hash(payload) not in (topic.last, topic.copy):
            return False
        topic.copy = hash(payload)
        return True

    def is_copy(self, name: str, payload: bytes, now_s: float) -> bool:
        """Call it for each message without the retain flag."""
        topic = self._topics.get(name)
        if topic is None or topic.copy != hash(payload) or not self._is_late(topic, now_s):
            return False
        gap_s = now_s - topic.copied_s
        usual = gap_s <= QUICK_S or abs(gap_s / self._gap_s(topic) - 1) <= JITTER
        topic.copied_s, topic.repeats = now_s, topic.repeats + 1 if usual else 0
        return topic.repeats < REPEATS_MIN

    def _gap_s(self, topic: _Topic) -> float:
        return max(self._period_s, topic.stated_s, min(topic.gaps_s))

    def _is_late(self, topic: _Topic, now_s: float) -> bool:
        return now_s - topic.new_s > OVERDUE_GAPS * self._gap_s(topic)
