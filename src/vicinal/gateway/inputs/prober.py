"""Sends one connection's probes and marks, as often as `Freshness` needs them."""

import asyncio
import math
from collections.abc import Callable

from paho.mqtt.client import Client

from vicinal.gateway.inputs.freshness import Freshness
from vicinal.gateway.inputs.marks import new_mark
from vicinal.gateway.inputs.receiver import elapsed_s

UNUSED_TOPIC = "vicinal/no-such-topic"
"""To unsubscribe from it changes nothing, and gets an answer."""
STEP_S = 0.2
STALL_S = 1.0
OVERDUE_S = 0.5
"""A bound that is this much older than the gap between probes needs more than a quiet topic gives."""
LOOK_S = 0.05
ROOM_S = 2.0
"""How long after a quiet time a message may take to show that the broker has room."""
QUEUED_MAX = 100
"""Acknowledgements are held no longer than the broker may take to queue this many."""
REST_S = 10.0
MARK_GAP_S_MAX = 16.0
NARROWEST = 10
"""The fewest messages that a broker usually has in flight."""


class Prober:
    """A topic that is often quiet needs only probes. Any other needs marks, or else `hold`."""

    def __init__(self, client: Client, freshness: Freshness, marks_topic: str, gap_s: float) -> None:
        self._client, self._freshness, self._topic, self._gap_s = client, freshness, marks_topic, gap_s
        self.may_mark = False
        self._probed_s = self._marked_s = -math.inf
        self._stepped_s = elapsed_s()
        self._rested_s = self._stepped_s + STALL_S
        self._rate, self._counted = 0.0, (self._stepped_s, 0)
        """Messages a second, and when it had how many."""
        self._has_failed = False

    def is_overdue(self, by_s: float = OVERDUE_S) -> bool:
        return elapsed_s() - self._freshness.published_after_s > self._gap_s + by_s

    def step(self, eager: bool) -> None:
        """Call it every `STEP_S`, and before acknowledging. If `eager`, it misses no quiet moment."""
        now_s = elapsed_s()
        has_stalled, self._stepped_s = now_s - self._stepped_s > STALL_S, now_s
        self._count(now_s)
        # Marks take places in the broker's window, so few follow one that is still in the queue.
        mark_gap_s = min(self._gap_s * 4 ** min(self._freshness.marks_queued, 2), MARK_GAP_S_MAX)
        is_mark_due = has_stalled or (self.is_overdue() and now_s - self._marked_s >= mark_gap_s)
        hurries = not self.may_mark and (self._freshness.backlog is None or (eager and self.is_overdue(0)))
        # A mark's acknowledgement ends a quiet time. Unless the next is seen early, each mark needs another.
        gap_s = self._gap_s / 2 if now_s - self._marked_s < self._gap_s + OVERDUE_S else self._gap_s
        if self.may_mark and is_mark_due:
            self._probe(new_mark())
        elif now_s - self._probed_s >= (STEP_S / 2 if hurries else gap_s):
            self._probe()

    def hurry(self) -> None:
        """Seeks a proof for the present moment."""
        self._probe(new_mark() if self.may_mark and not self._freshness.marks_awaited else None)

    def should_hold(self) -> bool:
        return not self.may_mark and self.is_overdue() and elapsed_s() >= self._rested_s

    def may_fill_window(self) -> bool:
        """Whether so many messages may come during a `hold` that it proves nothing."""
        self._count(elapsed_s())
        return self._rate * self._freshness.quiet_needed_s(elapsed_s()) > NARROWEST

    async def hold(self, is_wanted: Callable[[], bool]) -> bool:
        """Makes a quiet time, if nothing is acknowledged meanwhile. Returns False if that gave no proof."""
        self._count(began_s := elapsed_s())
        freshness, rate = self._freshness, self._rate
        until_s, heard_s, count = began_s + freshness.quiet_needed_s(began_s) + ROOM_S, began_s, 0
        while freshness.published_after_s < began_s and is_wanted():
            if count != freshness.received:
                heard_s, count = elapsed_s(), freshness.received
            if (is_over := elapsed_s() > until_s) or rate * (elapsed_s() - heard_s) > QUEUED_MAX:
                # The first rate may be that of a queue, and not of the topic.
                self._rested_s = elapsed_s() + (REST_S if is_over or self._has_failed else 2 * STALL_S)
                self._has_failed = True
                return False
            self._probe()
            await asyncio.sleep(LOOK_S)
        return True

    def _count(self, now_s: float) -> None:
        if (span_s := now_s - self._counted[0]) >= STALL_S:
            received = self._freshness.received
            self._rate, self._counted = (received - self._counted[1]) / span_s, (now_s, received)

    def _probe(self, mark: bytes | None = None) -> None:
        if self._freshness.may_probe():
            self._probed_s = elapsed_s()
            _, packet = self._client.unsubscribe(UNUSED_TOPIC)
            self._freshness.probed(packet or 0, self._probed_s, mark)
            if mark:
                self._marked_s = self._probed_s
                self._client.publish(self._topic, mark, qos=1)
