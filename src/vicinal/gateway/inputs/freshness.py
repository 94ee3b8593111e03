"""Bounds the age of an MQTT message, which has no time of its own. Decisions only: times are arguments.

A message can wait on the wire, in the socket of a paused gateway, or in the broker's queue. The gateway keeps
sending *probes*, which the broker answers in order with what it has sent. What follows an answer was not yet
on the wire when the probe left. But a queue can run apart from its connection, as RabbitMQ's does, so an
answer alone says nothing of the queue. That counts as read up to a probe only on one of two proofs:

- A *mark*, which the gateway published to its own session with the probe, has come back through the queue.
- The broker had room to send through a quiet time before the probe, in which nothing was acknowledged. It had
  room if nothing was in flight, or if it sends another message unprompted.

Mosquitto 2.0.11 loses a place in its window for each QoS 0 message that it has queued. Its queue then stands
still with nothing in flight, and new messages may pass it, so nothing on that connection shows it empty.

A broker that has stalled may answer the probes before it reads what was published meanwhile. So for a moment
after a slow answer, every probe is taken to have been as slow.
"""

import math
from itertools import takewhile
from typing import NamedTuple

from vicinal.core.timing import Timing

PROBES_OPEN_MAX = 16
CATCH_UP_S = 0.5
STALL_S = 2.0
"""A round trip that grows by this is a stall, which may have begun just after the probe before."""
QUIETS_S = 0.35, 2.0
"""The least and the most. Within those, a quiet time is `QUIET_SHARE` of the time that it vouches for."""
QUIET_SHARE = 0.1
RUSH, RUSH_S_MAX = 100, 30.0
"""Queued QoS 0 messages need no room, so this many end a quiet time. Steady traffic does too, but only for so
long after the connection opens."""


def is_datable(age_s: float, came_s: float, allowed_s: float, timing: Timing) -> bool:
    """Whether a message of at most this age may be dated by its arrival.

    All its possible times must lie in one window, or within `allowed_s` of one period.
    """
    return age_s <= max(came_s % timing.window_s, came_s % timing.period_s + allowed_s)


class _Probe(NamedTuple):
    sent_s: float
    acknowledged: int
    mark: bytes | None


class _Quiet(NamedTuple):
    """The broker has had no further acknowledgement since then. The counts are of that moment."""

    since_s: float
    acknowledged: int
    unconfirmed: int


class Freshness:
    """For one connection. Calls are in the order of the packets on it."""

    def __init__(self, opened_s: float, resumed: bool) -> None:
        self.published_after_s = -math.inf if resumed else opened_s
        """Every message that is still to come was published after this."""
        self.marked_after_s = -math.inf
        """The same, as far as marks prove it."""
        self.received = 0
        """QoS 1 messages, with marks."""
        self.backlog = None if resumed else 0
        """How many had come when the broker first seemed to have no more. That is no proof."""
        self._acknowledged = self._unconfirmed = self._maybe_queued = self._in_flight_max = 0
        self._jammed, self._opened_s = False, opened_s
        self._quiet = None if resumed else _Quiet(opened_s, 0, 0)
        self._if_room: tuple[float, int] | None = None
        """The bound that a further message proves, while so many are acknowledged."""
        self._probes: dict[int, _Probe] = {}
        self._marks: dict[bytes, float] = {}
        """Those that are on their way, in order, each with the bound that it proves."""
        self._longest_s, self._caught_up_s = 0.0, -math.inf
        """The longest recent round trip, and from when a probe is no longer charged with it."""
        self._awake_s = opened_s
        """When the last answered probe left."""

    def receive(self) -> None:
        """Takes a QoS 1 message or a mark. Call it before judging that."""
        self.received += 1
        if self._if_room and self._if_room[1] == self._acknowledged:
            self._prove(self._if_room[0])

    def receive_unconfirmed(self, places: float) -> bool:
        """Takes a QoS 0 message. Returns whether so many may have been queued that no bound is to be had."""
        self._unconfirmed += 1
        self._maybe_queued += self.backlog is None
        self._jammed |= self._maybe_queued >= places
        return self._jammed

    def acknowledged(self) -> None:
        self._acknowledged += 1

    def may_probe(self) -> bool:
        return len(self._probes) < PROBES_OPEN_MAX

    @property
    def oldest_probe(self) -> int | None:
        """Of those that await their answers."""
        return next(iter(self._probes), None)

    def probed(self, probe: int, now_s: float, mark: bytes | None = None) -> None:
        """Any `mark` is published just after the probe."""
        self._probes[probe] = _Probe(now_s, self._acknowledged, mark)
        if mark:
            self.expect(mark)

    def answered(self, probe: int, now_s: float) -> None:
        if probe not in self._probes:
            return
        for dropped in list(takewhile(lambda each: each != probe, self._probes)):  # Answers come in order.
            del self._probes[dropped]
        sent_s, acknowledged, mark = self._probes.pop(probe)
        after_s, in_flight = self._bound_s(sent_s, now_s), self.received - acknowledged
        if mark in self._marks:
            self._marks[mark] = after_s
        self._in_flight_max = max(self._in_flight_max, in_flight)
        if self.backlog is None and 3 * in_flight <= self._in_flight_max:
            self.backlog = self.received
        if not self._quiet or self._quiet.acknowledged != acknowledged or self._is_rush(self._quiet, now_s):
            self._quiet = _Quiet(now_s, acknowledged, self._unconfirmed)
        self._if_room = None
        if sent_s - self._quiet.since_s >= self.quiet_needed_s(sent_s) and not self._marks:
            self._if_room = after_s, acknowledged
            if not in_flight:
                self._prove(after_s)

    def quiet_needed_s(self, now_s: float) -> float:
        return min(max(QUIET_SHARE * (now_s - self.published_after_s), QUIETS_S[0]), QUIETS_S[1])

    def expect(self, mark: bytes) -> None:
        """For one that the broker has taken, or will before any later one."""
        self._marks[mark] = -math.inf

    @property
    def marks_awaited(self) -> int:
        return len(self._marks)

    @property
    def marks_queued(self) -> int:
        """Those that have not come back, though their probes have."""
        return sum(map(math.isfinite, self._marks.values()))

    def forget_marks(self) -> None:
        """For a broker that no longer passes them on."""
        self._marks.clear()

    def came_back(self, mark: bytes) -> bool:
        """Returns whether an earlier mark has not, which shows that the queue has dropped messages."""
        if mark not in self._marks or self._jammed:
            return False
        earlier = list(self._marks)[: list(self._marks).index(mark)]
        for each in earlier:
            del self._marks[each]
        self.marked_after_s = max(self.marked_after_s, self._marks.pop(mark))
        self._prove(self.marked_after_s)
        if self.backlog is None:
            self.backlog = self.received
        return bool(earlier)

    def _bound_s(self, sent_s: float, now_s: float) -> float:
        """When a probe is taken to have left."""
        if sent_s >= self._caught_up_s or now_s - sent_s > self._longest_s:
            began_s = self._awake_s if now_s - sent_s > self._longest_s + STALL_S else sent_s
            self._longest_s, self._caught_up_s = now_s - began_s, now_s + CATCH_UP_S
        self._awake_s = sent_s
        return now_s - self._longest_s

    def _is_rush(self, quiet: _Quiet, now_s: float) -> bool:
        may_be_queued = self.published_after_s == -math.inf and now_s < self._opened_s + RUSH_S_MAX
        return may_be_queued and self._unconfirmed - quiet.unconfirmed >= RUSH

    def _prove(self, after_s: float) -> None:
        if not self._jammed:
            self.published_after_s = max(self.published_after_s, after_s)
