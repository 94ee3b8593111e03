"""Finds the QoS 1 messages that a broker has left out, by gaps in their packet ids. Decisions only.

Mosquitto numbers a session's messages in order, and leaves one out for either of two reasons:

- Its queue for the session was full. That message is lost.
- It had too many packets that the socket had not taken. That message still counts as in flight, and comes
  again only on a new connection.

So a client takes nothing after a gap, acknowledges what came before, and connects again. A gap that is still
there then is a loss. Gateways and hubs both go by this.
"""

from enum import Enum, auto

ANSWER_S = 10.0
"""A broker may drop any packet, even an answer. A request that has none in this time is overdue."""
ACKNOWLEDGING_S = 0.05
"""After a gap, the broker has this long to read the last acknowledgements. It sends the others again."""
IDS = 65_535
GAP_MAX = 61_000
"""A longer step from one id to the next may be a step back. No client here has so many in flight."""
LOW_ID = 64
"""A broker that takes the lowest free id goes back to one of these whenever all are acknowledged."""
UNSENT_MIN = 100
"""A broker drops a packet only behind at least so many that it does send. Mosquitto's limit is 1,000."""
RUN_MIN, LONG_RUN = 2, 1000
"""So many ids in a row suggest that the broker numbers in order, and so many that a long step is a gap."""


class Verdict(Enum):
    NEXT = auto()
    AFTER_LOSS = auto()
    """Take it, and name the loss of those just before it."""
    REPEAT = auto()
    """It has been taken, and needs only its acknowledgement."""
    AFTER_GAP = auto()
    """Neither take nor acknowledge it. The next connection brings it again, after those that are missing."""


class PacketIds:
    """Follows one connection, and those that `resume` it after a gap."""

    def __init__(self) -> None:
        self.has_gap = False
        self._last = self._in_a_row = self._messages = 0
        self._is_ordered = True
        """False for a broker that has used an id again, or gone back to an earlier one."""
        self.has_new = False
        """Whether a first delivery has come. All that follows it is then new to this client too."""
        self._is_resuming = False
        self._hashes: dict[int, int] = {}
        """By id, that of the payload that was last taken."""

    def resume(self) -> None:
        """Call it for the connection that follows a gap."""
        self.has_gap, self._messages, self._is_resuming = False, 0, True

    def take(self, packet_id: int | None, is_redelivered: bool, payload: bytes) -> Verdict:
        """Call it for each message, in order. One at QoS 0 has no id, and is always `NEXT`."""
        self._messages += 1
        if not packet_id:
            return Verdict.NEXT
        if self.has_gap:
            return Verdict.AFTER_GAP
        verdict, step = Verdict.NEXT, (packet_id - self._last) % IDS
        if step == 1:
            self._in_a_row += 1
        elif self._is_resuming and is_redelivered and self._hashes.get(packet_id) == hash(payload):
            return Verdict.REPEAT
        elif self._last:
            is_long = step > GAP_MAX and self._in_a_row < LONG_RUN
            self._is_ordered &= not (is_long or step == 0 or packet_id < min(self._last, LOW_ID))
            if self._is_ordered and self._messages > UNSENT_MIN:
                self.has_gap = True
                return Verdict.AFTER_GAP
            if self._is_ordered and self.has_new and self._in_a_row >= RUN_MIN:
                verdict = Verdict.AFTER_LOSS
        self._last, self._is_resuming, self._hashes[packet_id] = packet_id, False, hash(payload)
        self.has_new |= not is_redelivered
        return verdict
