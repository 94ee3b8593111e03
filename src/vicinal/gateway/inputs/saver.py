"""Makes MQTT messages safe before they are acknowledged: on the disk or, while that fails, at the nodes."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Hashable, Sequence

from vicinal.aio import monotonic_s
from vicinal.gateway.intake import Intake, Taken

SLOW_SYNC_S = 0.01
CROWD = 16
"""With so many messages waiting for a slow sync, the usual limit of 20 in flight is all but reached."""
BEHIND_S = 1.0
"""If that lasts this long, the disk is too slow."""
RETRY_S = 0.7
RATE_S = 10.0
"""The rate of messages is averaged over about this long."""


class Saver:
    """`waiting` counts the unacknowledged messages, and `save_strangers` saves those of unknown sensors.

    A broker sends only so many without an acknowledgement, and drops what then overflows its queue, often
    within a minute. `fall_behind` is called while the disk threatens that.
    """

    def __init__(
        self,
        intake: Intake,
        save_strangers: Callable[[], Awaitable[bool]],
        waiting: Callable[[], int],
        fall_behind: Callable[[], None],
    ) -> None:
        self._intake, self._save_strangers = intake, save_strangers
        self._waiting, self._fall_behind = waiting, fall_behind
        self._crowded_since_s, self._ended_s = math.inf, -math.inf
        self._rate = 0.0
        self._waited: deque[int] = deque(maxlen=100)
        """After each of the last syncs. If the most of these keeps coming, it is the broker's limit."""

    async def save(self, messages: Sequence[Taken]) -> None:
        """Returns once no crash or power cut can lose them."""
        began_s, count = monotonic_s(), self._waiting()
        stall = asyncio.create_task(self._watch_stall())
        try:
            await self._save_own(messages)
            while not await self._save_strangers():
                self._fall_behind()
                await asyncio.sleep(RETRY_S)
        finally:
            stall.cancel()
        self._judge(began_s, monotonic_s(), count)

    def _judge(self, began_s: float, now_s: float, count: int) -> None:
        took_s, idle_s, waiting = now_s - began_s, began_s - self._ended_s, self._waiting()
        self._rate = self._rate * math.exp(-(idle_s + took_s) / RATE_S) + count / RATE_S
        self._ended_s = now_s
        self._waited.append(waiting)
        at_a_limit = waiting == max(self._waited) and idle_s < took_s
        if took_s >= SLOW_SYNC_S and (waiting >= CROWD or at_a_limit):
            self._crowded_since_s = min(self._crowded_since_s, began_s if waiting >= CROWD else now_s)
        else:
            self._crowded_since_s = math.inf
        if now_s - self._crowded_since_s >= BEHIND_S:
            self._fall_behind()

    async def _watch_stall(self) -> None:
        """Past a low limit nothing more comes, so the crowd is also reckoned from the usual rate."""
        began_s = monotonic_s()
        await asyncio.sleep(BEHIND_S)
        while max(self._waiting(), self._rate * (monotonic_s() - began_s)) < CROWD:
            await asyncio.sleep(BEHIND_S / 10)
        self._fall_behind()

    async def _save_own(self, messages: Sequence[Taken]) -> None:
        core, unreported = self._intake.core, None
        while messages:
            if self._any_lost(messages) and not core.spool.unsaved_bytes():
                messages, unreported = [self._intake.take_again(each) for each in messages], None
            if not self._any_lost(messages):
                if await self._log(messages):
                    return
                if all(each.job.done for each in messages):
                    unreported = self._still_unreported(unreported)
                    if not unreported and await self._is_kept() and not self._any_lost(messages):
                        return
            await asyncio.sleep(RETRY_S)

    async def _is_kept(self) -> bool:
        """Whether all that has been reported is at the nodes, or else synced."""
        core = self._intake.core
        return core.outbox.is_delivered() and (not core.spool.awaits_sync or await core.spool.sync())

    def _any_lost(self, messages: Sequence[Taken]) -> bool:
        """Whether a report of theirs may have been dropped from memory."""
        return any(each.losses != self._intake.core.spool.losses for each in messages)

    def _still_unreported(self, before: set[Hashable] | None) -> set[Hashable]:
        unreported = self._intake.core.filing.unreported(time.time())
        return unreported if before is None else before & unreported

    async def _log(self, messages: Sequence[Taken]) -> bool:
        try:
            await self._intake.confirm(messages)
        except OSError:  # The intake reports it.
            self._fall_behind()
            return False
        return True
