"""Makes MQTT messages as safe as they can be before they are acknowledged.

A broker sends only so many without an acknowledgement, and drops what then overflows its queue, often within
a minute. So where waiting for the disk would be sure to lose more than a crash could, this does not wait.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Sequence

from vicinal.aio import Background, monotonic_s
from vicinal.gateway.intake import Intake, Taken

SLOW_SYNC_S = 0.02
CROWD = 16
"""With so many messages to one slow sync, the usual window of 20 is all but full."""
BEHIND_S = 3.0
"""If that lasts this long, the disk is too slow."""
HURRY_S = 60.0


class Saver:
    """`waiting` tells how many more messages have come meanwhile."""

    def __init__(self, intake: Intake, tasks: Background, waiting: Callable[[], int]) -> None:
        self._intake, self._tasks, self._waiting = intake, tasks, waiting
        self._unsynced = 0
        self._syncing: asyncio.Task[None] | None = None
        self._crowded_since_s, self._hurry_until_s = math.inf, -math.inf

    async def save(self, messages: Sequence[Taken]) -> None:
        while messages:
            try:
                self._intake.write(messages)
                self._unsynced += len(messages)
                if monotonic_s() >= self._hurry_until_s:
                    await self._sync()
                elif self._syncing is None or self._syncing.done():
                    self._syncing = self._tasks.spawn(self._sync_behind())
                return
            except OSError:
                if self._intake.hold_in_memory(messages):
                    return
                await asyncio.sleep(1.0)

    async def _sync_behind(self) -> None:
        while self._unsynced:
            with contextlib.suppress(OSError):  # The intake reports it.
                await self._sync()

    async def _sync(self) -> None:
        began_s, count, self._unsynced = monotonic_s(), self._unsynced, 0
        await self._intake.sync()
        now_s = monotonic_s()
        if now_s - began_s < SLOW_SYNC_S or count + self._unsynced + self._waiting() < CROWD:
            self._crowded_since_s = math.inf
            return
        self._crowded_since_s = min(self._crowded_since_s, began_s)
        if now_s - self._crowded_since_s >= BEHIND_S or now_s < self._hurry_until_s:
            self._hurry_until_s = now_s + HURRY_S
            text = "the disk is too slow for the broker's max_inflight_messages"
            self._intake.core.notices.tell(
                "slow_disk", f"{text}: a power cut would lose the last sync's messages"
            )
