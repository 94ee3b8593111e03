"""Holds messages that name unknown sensors, since the nodes may be about to tell the gateway of those."""

import math
from collections import deque

from vicinal.gateway.inputs.readings import Message, Sensors

BYTES_MAX = 8 << 20
MESSAGE_BYTES = 300
SETTLED_S = 30.0
"""This long after a node has stored a report, the gateway has taken up any change that the node knew of."""


class Strangers:
    """Each message is kept with the sensors that were known when it came. The oldest give way."""

    def __init__(self) -> None:
        self._held: deque[tuple[Message, Sensors]] = deque()
        self._bytes = self._stored = 0
        self._answered_s = math.inf

    def hold(self, message: Message, known: Sensors) -> None:
        self._held.append((message, known))
        self._bytes += len(message.payload) + MESSAGE_BYTES
        while self._bytes > BYTES_MAX:
            self._pop()

    def take(self, known: Sensors) -> tuple[Message, Sensors] | None:
        """The oldest that came under other sensors than these."""
        return self._pop() if self._held and self._held[0][1] is not known else None

    def expire(self, stored: int, now_s: float) -> None:
        """`stored` counts the gateway's acknowledged reports."""
        if now_s >= self._answered_s + SETTLED_S:
            while self._held and self._held[0][0].received_s < self._answered_s:
                self._pop()
            self._answered_s = math.inf
        if stored > self._stored:
            self._stored, self._answered_s = stored, min(self._answered_s, now_s)

    def clear(self) -> None:
        self._held.clear()
        self._bytes, self._answered_s = 0, math.inf

    def _pop(self) -> tuple[Message, Sensors]:
        message, known = self._held.popleft()
        self._bytes -= len(message.payload) + MESSAGE_BYTES
        return message, known
