"""Bounds the age of an MQTT message, which has no time of its own. Decisions only: times are arguments.

A message can wait on the wire, in the socket of a paused gateway, or in the broker's queue. The gateway keeps
sending probes, which the broker answers in order with its messages. What follows an answer was not yet on the
wire when the probe left. And a broker queues only while its window of unacknowledged messages is full, so if
the window had room then, what follows was not yet published either. It had room if nothing was in flight,
or less than at the probe before. Under steady traffic, a probe on each side of an acknowledgement shows that.
With a wide window, so does a message that follows an answer while nothing has been acknowledged since the
probe left. An acknowledgement spoils that, as Mosquitto may send several queued messages for one.

Mosquitto 2.0.11 loses a place in its window for each QoS 0 message that it has queued. Its queue then stands
still with nothing in flight, and new messages may pass it, so nothing on that connection shows it empty.

A broker that has stalled may answer the probes before it reads what was published meanwhile. So for a moment
after a slow answer, every probe is taken to have been as slow.
"""

import math

from vicinal.core.timing import Timing

PROBES_OPEN_MAX = 16
CATCH_UP_S = 0.5
STALL_S = 2.0
"""A round trip that grows by this is a stall, which may have begun just after the probe before."""


def is_datable(age_s: float, came_s: float, allowed_s: float, timing: Timing) -> bool:
    """Whether a message of at most this age may be dated by its arrival.

    All its possible times must lie in one window, or within `allowed_s` of one period.
    """
    return age_s <= max(came_s % timing.window_s, came_s % timing.period_s + allowed_s)


class Freshness:
    """For one connection. Calls are in the order of the packets on it."""

    def __init__(self, opened_s: float, resumed: bool, wide: bool = False) -> None:
        self.published_after_s = -math.inf if resumed else opened_s
        """Every message that is still to come was published after this."""
        self._received = self._acknowledged = self._maybe_queued = 0
        self._jammed = False
        self._in_flight = 0
        """At the last probe. The broker's window is at least as large."""
        self._wide, self._last = wide, (self.published_after_s, 0)
        """When that one left, and how many had then been acknowledged."""
        self._probes: dict[int, tuple[float, int]] = {}
        self._longest_s, self._caught_up_s = 0.0, -math.inf
        """The longest recent round trip, and from when a probe is no longer charged with it."""
        self._awake_s = opened_s
        """When the last answered probe left."""

    def received(self) -> None:
        """Takes a QoS 1 message. Call it before judging that."""
        self._received += 1
        if self._wide and not self._jammed and self._acknowledged == self._last[1]:
            self.published_after_s = self._last[0]

    def received_unconfirmed(self, places: float) -> bool:
        """Takes a QoS 0 message. Returns whether so many may have been queued that no bound is to be had."""
        self._maybe_queued += self.published_after_s == -math.inf
        self._jammed |= self._maybe_queued >= places
        return self._jammed

    def acknowledged(self) -> None:
        self._acknowledged += 1

    def may_probe(self) -> bool:
        return len(self._probes) < PROBES_OPEN_MAX

    def probed(self, probe: int, now_s: float) -> None:
        self._probes[probe] = now_s, self._acknowledged

    def answered(self, probe: int, now_s: float) -> bool:
        """Returns whether the broker's queue is known to have been empty."""
        if probe not in self._probes or self._jammed:
            return False
        sent_s, acknowledged = self._probes.pop(probe)
        if sent_s >= self._caught_up_s or now_s - sent_s > self._longest_s:
            began_s = self._awake_s if now_s - sent_s > self._longest_s + STALL_S else sent_s
            self._longest_s, self._caught_up_s = now_s - began_s, now_s + CATCH_UP_S
        self._awake_s = sent_s
        after_s = max(now_s - self._longest_s, self.published_after_s)
        window, self._in_flight = max(self._in_flight, 1), self._received - acknowledged
        self._last = after_s, acknowledged
        if self._in_flight < window:
            self.published_after_s = after_s
        return self._in_flight < window and after_s > sent_s - CATCH_UP_S
