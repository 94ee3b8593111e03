"""Follows the bridges of a Mosquitto broker. Decisions only: times are arguments.

A bridge that connects passes on its queue, and the other broker's retained messages, in just the packets that
live messages come in. The only sign is the state that it publishes first.
"""

import math
from collections import deque

STATES = "$SYS/broker/connection/+/state"
QUIET_S = 2.0
"""Such a gap between two messages shows that the bridge has nothing more in store."""
REPLAY_S_MAX = 30.0
"""Steady traffic leaves no gap, so the doubt ends after this long, unless messages still come in a rush."""
SPAN_S, SPANS = 10.0, 30
RUSH = 1.1
"""Times the most that came in any of the last spans before the bridge was lost."""
MARGIN = 2.0
"""A rush that has brought this many times an outage's usual messages is no replay, but more devices."""


class Bridges:
    def __init__(self) -> None:
        self._connected_s = self._heard_s = -math.inf
        self._counts, self._span = deque([0], maxlen=SPANS), 0
        """Messages in each of the last spans, and the number of the last."""
        self._lost: dict[str, tuple[float, int]] = {}
        """By bridge: when it was lost, and the usual count until then."""
        self._usual, self._rush_until_s = 0, -math.inf
        self._owed = 0.0
        """The most that outages have queued, less all messages since the last connection."""

    def take_state(self, topic: str, payload: bytes, retained: bool, now_s: float) -> bool:
        """Returns whether the message is a bridge's state."""
        is_state = topic.startswith("$SYS/broker/connection/")
        if is_state and not retained and payload == b"0":
            usual = self._usual if self._may_have_queue(now_s) else max(self._counts)
            self._lost.setdefault(topic, (now_s, usual))
        elif is_state and not retained:
            self._owed = self._queued(now_s) if self._may_have_queue(now_s) else 0
            self._connected_s = self._heard_s = now_s
            lost_s, usual = self._lost.pop(topic, (now_s, 0))
            if usual:  # A rush clears the queue of an outage within this time.
                self._usual = usual
                self._rush_until_s = max(self._rush_until_s, now_s) + (now_s - lost_s) / (RUSH - 1)
                self._owed += MARGIN * usual * (now_s - lost_s) / SPAN_S
        return is_state

    def _queued(self, now_s: float) -> float:
        """The most that the bridges can still have in store, if `_rush_until_s` has not passed."""
        return self._owed + self._usual * (now_s - self._connected_s) / SPAN_S

    def _may_have_queue(self, now_s: float) -> bool:
        return now_s < self._rush_until_s and self._queued(now_s) > 0

    def is_in_doubt(self, now_s: float) -> bool:
        is_rush = self._may_have_queue(now_s) and max(list(self._counts)[-2:]) > RUSH * self._usual
        return now_s - self._heard_s < QUIET_S and (is_rush or now_s - self._connected_s < REPLAY_S_MAX)

    def may_replay(self, now_s: float, messages: int = 1) -> bool:
        """Call it for all other messages."""
        if (span := int(now_s // SPAN_S)) > self._span:
            self._counts.extend([0] * min(span - self._span, SPANS))
            self._span = span
        self._counts[-1] += messages
        if replays := self.is_in_doubt(now_s):
            self._heard_s = now_s
        self._owed -= messages
        return replays
