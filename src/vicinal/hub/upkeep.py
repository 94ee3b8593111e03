"""What a hub does beside its rounds: it reports windows, obeys the nodes' orders, and keeps its log tidy."""

import asyncio
import math
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from vicinal.aio import Background, Signal
from vicinal.core.reports.post_keys import MEMORY_S
from vicinal.core.timing import FOREVER, HOUR_S
from vicinal.gateway.spool.uncounted import Uncounted
from vicinal.hub import claims
from vicinal.hub.agenda import Task
from vicinal.hub.agreement import RECORDS_KEPT_S
from vicinal.hub.core import HubCore
from vicinal.hub.filing import Now
from vicinal.hub.held import decoded
from vicinal.hub.holding import Fate
from vicinal.hub.log import CLAIMS, DATES, POSTS, Cursor, Log
from vicinal.hub.parsing import READING_S_MAX
from vicinal.hub.readings import Heard
from vicinal.hub.reporting import NO_GROUP, Job, Reporter
from vicinal.hub.uplink import Uplink
from vicinal.hub.withholding import never_counted
from vicinal.site.files import sync

CHORES_S = 1.0
SPARE_BYTES = 2 << 30
"""The log drops its oldest windows to leave this much of its disk free, or a quarter of its own size."""
KEPT_S_MIN = HOUR_S
ORDERS_KEPT = 64
WITHHELD = "readings are only in uncounted.csv, as no hub could date them"
UNLISTED = "readings were dropped because the list of their window lacks their sensors"
DAMAGED = "blocks of the log were damaged, and are being copied again from any twin"
NO_SPACE = "the disk is nearly full, so the oldest windows have left the log, and can take no late readings"


class Upkeep:
    def __init__(
        self, core: HubCore, log: Log, uplink: Uplink, data_dir: Path, now: Callable[[], Now], rounds: Signal
    ) -> None:
        """`rounds` fires after each commit."""
        self._core, self._log, self._uplink, self._now, self._rounds = core, log, uplink, now, rounds
        self._reporter, self._unsynced = (
            Reporter(log, core.own.site, core.timing, bool(core.twins)),
            set[Path](),
        )
        self._uncounted = Uncounted(data_dir, self._unsynced.update)
        self._obeyed = log.note("orders", list[tuple[float, ...]], [])
        self._tasks = Background()
        self.on_damage: Callable[[], None] = lambda: None
        self.delay_s = math.nan
        """From the last live window's close until its reports were stored."""

    async def run(self) -> None:
        async with self._tasks:
            while True:
                await asyncio.sleep(CHORES_S)
                await self.do_chores()

    async def do_chores(self) -> None:
        await self._obey()
        await self._empty_future()
        await self._withhold()
        await self._reread()
        await self._trim()

    def start_tasks(self, now: Now) -> None:
        agenda = self._core.agenda
        while now.is_proved and self._core.is_ready(now) and (task := agenda.next_task(now.awake_s)):
            self._tasks.spawn(self._report(task))
        while (window := agenda.next_merge()) is not None:
            self._tasks.spawn(self._merge(window))

    async def _merge(self, window: int) -> None:
        await asyncio.to_thread(self._merge_claims if window == CLAIMS else self._reporter.merge, window)
        self._core.agenda.merged(window)

    def _merge_claims(self, window: int) -> None:
        if loose := self._log.owed(window, only_loose=True):
            self._log.replace(loose, [claims.merged(list(loose.values()))], [])

    async def _report(self, task: Task) -> None:
        core, began_s = self._core, time.monotonic()
        lists = core.filing.lists
        job = await asyncio.to_thread(
            self._reporter.job, lists, task.window, task.is_live, self._now().awake_s
        )
        work_s = time.monotonic() - began_s
        result = await self._uplink.deliver(job, task.is_live)
        failed, is_outdated = result.failed.copy(), result.is_outdated
        if task.is_live and not failed:
            self.delay_s = time.time() - core.timing.close_s(task.window)
        if is_outdated or not result.stored_s:
            failed.add(NO_GROUP)
        elif len(job.unlisted):
            core.tally.losses.add(UNLISTED, lists.name_of(job.unlisted.item(0)), len(job.unlisted))
        if failed and self._is_past_lateness(job):
            failed.clear()
        if job.conflicts:
            core.filing.count("conflicts", np.array(job.conflicts))
        core.streams.entry.own += job.verdicts(result.failed, result.stored_s or self._now().wall_s)
        is_owed = await asyncio.to_thread(self._reporter.settle, job, failed, result.stored_s)
        is_outdated &= is_owed or bool(failed - {NO_GROUP})
        if is_outdated:
            is_outdated = await self._are_lists_replaced(job)
        core.agenda.done(task, is_owed, is_outdated, work_s, self._now().awake_s)

    def _is_past_lateness(self, job: Job) -> bool:
        """The nodes will never take such a window."""
        filing, now = self._core.filing, self._now()
        if now.is_proved and job.window < filing.oldest(now) - 1 and len(job.fresh.key):
            filing.count("too_old", job.fresh.key)
            return True
        return False

    async def _are_lists_replaced(self, job: Job) -> bool:
        for _ in range(100):
            if self._core.filing.lists.given.number != job.lists_number:
                return True
            await asyncio.sleep(0.05)
        return False

    async def _obey(self) -> None:
        """Nodes that have lost their disks ask for reports again, as does a retraction."""
        core, window_at = self._core, self._core.timing.window_at
        orders: dict[tuple[float, ...], tuple[float, range]] = {
            each: (each[0], range(window_at(each[1]) + 1)) for each in self._uplink.resends
        }
        orders |= {each: (0.0, range(*each[1:])) for each in self._uplink.retractions}
        for order in [each for each in orders if each not in self._obeyed]:
            await asyncio.to_thread(self._log.owe_again, *orders[order])
            core.agenda.add(await asyncio.to_thread(self._log.owed_windows), self._now().awake_s)
            self._obeyed = [*self._obeyed[-ORDERS_KEPT - len(orders) :], order]
            core.streams.entry.notes["orders"] = self._obeyed
        if damaged := self._reporter.damaged:
            self._reporter.damaged = 0
            core.tally.losses.add(DAMAGED, "check the disk", damaged)
            for twin in core.twins.values():
                twin.cursor = Cursor()
            self.on_damage()

    async def _empty_future(self) -> None:
        """What was filed far ahead of a proved clock came from a wrong one, and must not count later."""
        core, now = self._core, self._now()
        if not now.is_proved:
            return
        present = core.timing.window_at(now.wall_s + 60)
        if core.filing.floor > present:
            core.filing.floor = core.streams.entry.notes["floor"] = core.timing.window_at(now.wall_s)
        for window in await asyncio.to_thread(self._log.windows_in, range(present + 3, FOREVER)):
            ids, readings = await asyncio.to_thread(self._reporter.everything_in, window)
            await asyncio.to_thread(self._keep_uncounted, readings.heard(1000 * core.timing.start_s(window)))
            await asyncio.to_thread(self._log.replace, ids, [], [])
            core.agenda.forget(window)
            if len(readings.key):
                core.filing.count("too_early", readings.key)

    async def _after_commit(self) -> None:
        """Returns once all that is in the next entry can be read from the log."""
        entry = self._core.streams.entry
        while self._core.streams.entry is entry or self._core.unsynced is entry:
            await self._rounds.wait(CHORES_S)

    async def _withhold(self) -> None:
        core = self._core
        numbers, core.holding.to_withhold = core.holding.to_withhold, []
        if not numbers:
            return
        await self._after_commit()
        for first in range(0, len(numbers), 256):
            some = {number: core.streams.shifts_ms.get(number, 0) for number in numbers[first : first + 256]}
            heard = await asyncio.to_thread(never_counted, self._log, self._reporter, some)
            await asyncio.to_thread(self._keep_uncounted, heard)
            if len(heard.key):
                core.tally.counts["withheld"] += len(heard.key)
                core.tally.losses.add(WITHHELD, core.filing.lists.name_of(heard.key.item(0)), len(heard.key))
            for number in some:
                core.holding.release(number, Fate.EXPORTED)

    def _keep_uncounted(self, heard: Heard) -> None:
        name_of = self._core.filing.lists.name_of
        for key, ms, value in zip(heard.key.tolist(), heard.ms.tolist(), heard.value.tolist(), strict=True):
            if not self._uncounted.keep(name_of(key), ms / 1000, value):
                break
        while self._unsynced:
            sync(self._unsynced.pop())

    async def _reread(self) -> None:
        holding = self._core.holding
        if numbers := holding.to_reread():
            await self._after_commit()
        for number in numbers:
            data = await asyncio.to_thread(self._log.one_held, number)
            self._core.deadline.set(READING_S_MAX)
            holding.reread(number, decoded(data), self._now())
        number, confirmed_s = self._uplink.confirmed
        is_current = number == self._core.filing.lists.given.number
        until_s = confirmed_s - CHORES_S if is_current else -math.inf
        holding.forget_unread(until_s, self._now())
        await asyncio.to_thread(self._log.forget_older, POSTS, holding.read_until_s(until_s))

    async def _trim(self) -> None:
        core, now = self._core, self._now()
        if not now.is_proved:
            return
        await asyncio.to_thread(self._log.forget_older, CLAIMS, now.wall_s - MEMORY_S)
        await asyncio.to_thread(self._log.forget_older, DATES, now.wall_s - RECORDS_KEPT_S)
        until_s = time.monotonic() + CHORES_S
        while time.monotonic() < until_s and (oldest := await asyncio.to_thread(self._log.oldest_settled)):
            if oldest >= core.filing.oldest(now):
                used, spare = await asyncio.to_thread(self._log.space)
                if (
                    spare >= min(SPARE_BYTES, used / 4)
                    or core.timing.close_s(oldest) > now.wall_s - KEPT_S_MIN
                ):
                    return
                core.notices.tell("space", NO_SPACE)
            core.filing.floor = max(core.filing.floor, oldest + 1)
            await self._after_commit()
            if not core.agenda.is_settled(oldest):
                return
            await asyncio.to_thread(self._log.forget, oldest)
