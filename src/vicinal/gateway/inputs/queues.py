"""Names what a broker may have lost of a session's messages. No broker says whose it has dropped."""

import time

import msgspec

from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs import marks
from vicinal.gateway.memo import Memo

NAME = "queues"
USUAL_LIMIT = 1000
"""Of a queue's length, in Mosquitto, EMQX, HiveMQ and VerneMQ."""
LEAST_LIMIT = 100
"""Mosquitto 1 had this one."""
SHORTEST = 10
"""No shorter queue is taken for full."""
NEARLY = 3
AHEAD_MAX = 16
_RAISE = "raise its limit (max_queued_messages in Mosquitto), or give each gateway its own topic"
OVERFLOWED = f"times an MQTT broker's queue was full, so readings may be lost; {_RAISE}"
UNCHECKED = (
    "times an MQTT broker's queue reached the usual limit, so readings may be lost; "
    f"raise max_queued_messages, and let the gateway check by writing and reading {marks.FILTER}"
)
FORGOTTEN = (
    "times an MQTT broker had lost this gateway's session, and any readings that it kept; "
    "turn on its persistence, and let sessions outlast an outage"
)


class _Known(msgspec.Struct, frozen=True):
    is_used: bool = False
    """Whether it has brought a QoS 1 message. No others are promised to wait."""
    has_marks: bool = False
    """Whether it has subscribed to its marks."""
    ahead: tuple[bytes, ...] = ()
    """The scouts' marks that have yet to come back. A connection can end before it finds one missing."""
    wills: tuple[bytes, ...] = ()
    """Those of its connections, until they come back."""


class Queues:
    """What a gateway remembers of its sessions at brokers, by their addresses and names."""

    def __init__(self, core: GatewayCore) -> None:
        self.losses = core.tally.losses
        self.memo: Memo[dict[str, _Known]] = Memo(core.spool.data_dir / NAME, dict[str, _Known], core.notices)
        self.known = self.memo.read() or {}

    def note(self, key: str, known: _Known) -> None:
        if known != self.known.get(key, _Known()):
            self.known = {
                name: each for name, each in (self.known | {key: known}).items() if each != _Known()
            }
            self.memo.write(self.known)


class Queue:
    """One session's. `address` is its broker's."""

    def __init__(self, queues: Queues, address: str, client_id: str, topic: str) -> None:
        self._queues, self._key, self._name = queues, f"{address} {client_id}", f"{address} {topic[:40]!r}"
        self._own_wills = set[bytes]()

    @property
    def known(self) -> _Known:
        return self._queues.known.get(self._key, _Known())

    def note(self, **facts: object) -> None:
        self._queues.note(self._key, msgspec.structs.replace(self.known, **facts))

    def forget(self) -> None:
        self._queues.note(self._key, _Known())

    def opened(self, resumed: bool) -> None:
        if not resumed:
            if self.known.is_used:
                self._tell(FORGOTTEN)
            self.forget()

    def sent_ahead(self, mark: bytes) -> tuple[bytes, ...]:
        """Returns all that the queue should have, in order."""
        self.note(ahead=(*self.known.ahead[: AHEAD_MAX - 1], mark))
        return self.known.ahead

    def passed(self, mark: bytes) -> None:
        ahead, wills = (
            tuple(each for each in own if each != mark) for own in (self.known.ahead, self.known.wills)
        )
        self.note(ahead=ahead, wills=wills)

    def expect_will(self, will: bytes) -> None:
        self._own_wills = self._own_wills.intersection(self.known.wills) | {will}
        self.note(wills=(*self.known.wills[: AHEAD_MAX - 1], will))

    def check_wills(self, length: int, but: bytes | None) -> None:
        """Call it once a queue of this length is read. `but` is the will of the connection that read it.

        A broker that crashes sends no will, and may have ended a connection that this process outlived.
        """
        missing = set(self.known.wills) - {but}
        least = LEAST_LIMIT if missing <= self._own_wills else SHORTEST
        if missing and length >= least and self.known.is_used:
            self._tell(OVERFLOWED)
        self.note(wills=tuple(each for each in self.known.wills if each == but))

    def overflowed(self) -> None:
        if self.known.is_used:
            self._tell(OVERFLOWED)

    def ended_at(self, length: int) -> bool:
        """The scout's mark had this place. Returns whether the queue seems to have dropped its oldest.

        That needs no will, which comes only once the broker has given up the connection.
        """
        if seems_full := USUAL_LIMIT - NEARLY < length <= USUAL_LIMIT:
            self._tell(OVERFLOWED)
        return seems_full

    def seemed_to_hold(self, length: int) -> None:
        """For a queue that no mark could check. The count includes what was published while it was read."""
        if USUAL_LIMIT <= length < 2 * USUAL_LIMIT:
            self._tell(UNCHECKED)

    def _tell(self, cause: str) -> None:
        self._queues.losses.add(cause, f"{self._name}, before {time.strftime('%H:%M:%S UTC', time.gmtime())}")
