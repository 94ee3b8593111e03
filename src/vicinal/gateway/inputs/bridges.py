"""Follows the bridges of a Mosquitto broker. Decisions only: times are arguments.

A bridge that connects passes on its queue, and the other broker's retained messages, in just the packets that
live messages come in. The only sign is the state that it publishes first.
"""

import math

STATES = "$SYS/broker/connection/+/state"
QUIET_S = 2.0
"""Such a gap between two messages shows that the bridge has nothing more in store."""
REPLAY_S_MAX = 30.0
"""Steady traffic leaves no gap, so the doubt ends after this long."""


class Bridges:
    def __init__(self) -> None:
        self._connected_s = self._heard_s = -math.inf

    def take_state(self, topic: str, payload: bytes, retained: bool, now_s: float) -> bool:
        """Returns whether the message is a bridge's state."""
        is_state = topic.startswith("$SYS/broker/connection/")
        if is_state and payload != b"0" and not retained:
            self._connected_s = self._heard_s = now_s
        return is_state

    def is_in_doubt(self, now_s: float) -> bool:
        return now_s - self._heard_s < QUIET_S and now_s - self._connected_s < REPLAY_S_MAX

    def may_replay(self, now_s: float) -> bool:
        """Call it for every other message."""
        if replays := self.is_in_doubt(now_s):
            self._heard_s = now_s
        return replays
