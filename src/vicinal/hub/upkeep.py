"""What a hub does beside its rounds: it reports windows, obeys the nodes' orders, and keeps its log tidy."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import takewhile
from pathlib import Path

import numpy as np

from vicinal.aio import Background, Signal, monotonic_s
from vicinal.core.errors import Damaged
from vicinal.core.timing import FOREVER, HOUR_S, Timing
from vicinal.hub import claims, retention
from vicinal.hub.agenda import Task
from vicinal.hub.agreement import RECORDS_KEPT_S
from vicinal.hub.core import HubCore
from vicinal.hub.exports import UNREAD, Exports
from vicinal.hub.filing import Now
from vicinal.hub.held import Unread, decoded
from vicinal.hub.holding import Fate
from vicinal.hub.lists import KIND_MASK
from vicinal.hub.log import CLAIMS, DATES, NEEDS, POSTS, Log
from vicinal.hub.parsing import READING_S_MAX
from vicinal.hub.readings import Heard, Readings
from vicinal.hub.reporting import NO_GROUP, Job, Reporter
from vicinal.hub.uplink import Uplink
from vicinal.hub.withholding import never_counted

CHORES_S = 1.0
SPARE_BYTES = 2 << 30
"""The log drops its oldest windows to leave this much of its disk free, or a quarter of its own size."""
KEPT_S_MIN = HOUR_S
NOTED_S, REREADING_S = 60.0, 3.0
ORDERS_KEPT = 64
WITHHELD = "readings are only in uncounted.csv, as no hub could date them"
UNLISTED = "readings are only in uncounted.csv, as the list of their window lacks their sensors"
EXPIRED = "readings are only in uncounted.csv, as the nodes did not get them within lateness_days"
EXPORTED = f"messages are only in {UNREAD}"
BROKEN = "times a hub's work failed, and its log has the cause"
RETRACTED = "readings are only in uncounted.csv, as a wrong clock had filed them"
NO_SPACE = "the disk is nearly full, so the oldest windows have left the log, and can take no late readings"

log = logging.getLogger("vicinal.hub")


class Upkeep:
    def __init__(
        self, core: HubCore, log: Log, uplink: Uplink, data_dir: Path, now: Callable[[], Now], rounds: Signal
    ) -> None:
        """`rounds` fires after each commit."""
        self._core, self._log, self._uplink, self._now, self._rounds = core, log, uplink, now, rounds
        self._reporter = Reporter(log, core.own.site, core.timing, bool(core.twins))
        self._exports, self._exporting = Exports(data_dir), asyncio.Lock()
        self.trouble = ""
        """Why it cannot export what does not count. That then stays in the log."""
        self._noted_s = log.note(retention.NOTE, float, 0.0)
        self._sure = retention.SureTime(self._noted_s, now().awake_s)
        self._given_up = range(*log.note("given up", tuple[int, int], (0, 0)))
        """The windows whose readings were not sent, as they seemed too old. The clock may have been wrong."""
        self.former_ids: dict[int, str] = {}
        """By `device_key`, the devices that only earlier lists had."""
        self._obeyed = log.note("orders", list[tuple[float, ...]], [])
        self._tasks, self._broken = Background(), set[str]()
        self._in_hand: set[int] = set()
        """The windows that are being reported."""
        self.delay_s = math.nan
        """From the last live window's close until its reports were stored."""

    async def run(self) -> None:
        async with self._tasks:
            while True:
                await asyncio.sleep(CHORES_S)
                await self.do_chores()

    async def do_chores(self) -> None:
        for chore in self._obey, self._empty_future, self._withhold, self._reread, self._export, self._trim:
            with self._guarding(chore.__name__):
                await chore()
        with self._guarding("checking the log"):
            await self._export_hidden()
            await asyncio.to_thread(self._log.check_next)

    @contextmanager
    def _guarding(self, work: str) -> Iterator[None]:
        """Twins have the same data, so a bug that stopped one hub would stop both, at every start."""
        try:
            yield
        except (OSError, Damaged):
            raise
        except Exception:
            if work not in self._broken:
                log.exception("%s failed", work)
            self._broken.add(work)
            self._core.tally.losses.add(BROKEN, work)

    def start_tasks(self, now: Now) -> None:
        agenda = self._core.agenda
        while now.is_proved and self._core.is_ready(now) and (task := agenda.next_task(now.awake_s)):
            self._tasks.spawn(self._report(task))
        while (window := agenda.next_merge()) is not None:
            self._tasks.spawn(self._merge(window))

    async def _merge(self, window: int) -> None:
        with self._guarding("merging"):
            await asyncio.to_thread(self._merge_claims if window == CLAIMS else self._reporter.merge, window)
        self._core.agenda.merged(window)

    def _merge_claims(self, window: int) -> None:
        if loose := self._log.owed(window, only_loose=True):
            self._log.replace(loose, [claims.merged(list(loose.values()))], [])

    async def _report(self, task: Task) -> None:
        """A window on which this raises stays owed, and the others go on."""
        with self._guarding("reporting"), ExitStack() as stack:
            self._in_hand.add(task.window)
            stack.callback(self._in_hand.discard, task.window)
            await self._retract()
            await self._deliver(task)
            return
        self._core.agenda.done(task, True, False, CHORES_S, self._now().awake_s)

    async def _deliver(self, task: Task) -> None:
        core, began_s = self._core, monotonic_s()
        lists, self._reporter.has_twins = core.filing.lists, bool(core.twins)
        job = await asyncio.to_thread(
            self._reporter.job, lists, task.window, task.is_live, self._now().awake_s
        )
        work_s = monotonic_s() - began_s
        result = await self._uplink.deliver(job, task.is_live)
        failed, is_outdated = result.failed.copy(), result.is_outdated
        if task.is_live and not failed:
            self.delay_s = time.time() - core.timing.close_s(task.window)
        if is_outdated or not result.stored_s or not await self._export_unlisted(job):
            failed.add(NO_GROUP)
        if failed and await self._give_up(job, failed):
            failed.clear()
            result.stored_s = (
                result.stored_s or self._now().wall_s
            )  # Only blocks with a time can be owed again.
        if len(job.misplaced.key):
            core.holding.file(job.misplaced, self._now())
            await self._after_commit()
        if job.conflicts:
            core.filing.count("conflicts", np.array(job.conflicts))
        core.streams.entry.own += job.verdicts(result.failed, result.stored_s or self._now().wall_s)
        is_owed = await asyncio.to_thread(self._reporter.settle, job, failed, result.stored_s)
        is_outdated &= is_owed or bool(failed - {NO_GROUP})
        if is_outdated:
            is_outdated = await self._are_lists_replaced(job)
        core.agenda.done(task, is_owed, is_outdated, work_s, self._now().awake_s, result.failed_routes)

    async def _export_unlisted(self, job: Job) -> bool:
        if not len(job.unlisted):
            return True
        return await self._export_readings(_readings_of(job, [NO_GROUP], self._core.timing), UNLISTED)

    def _oldest(self) -> int:
        """The first window that the nodes take, as far as a proved clock shows."""
        return self._core.filing.oldest(now) if (now := self._now()).is_proved else 0

    async def _give_up(self, job: Job, failed: Collection[int]) -> bool:
        """Exports the readings that were not stored, if the nodes no longer take their window."""
        if job.window >= self._oldest() - 1:
            return False
        if not await self._export_readings(_readings_of(job, failed, self._core.timing), EXPIRED):
            return False
        self._note_given_up(range(job.window, job.window + 1))
        await self._after_commit()
        return True

    def _note_given_up(self, windows: range) -> None:
        if windows:
            before = self._given_up or windows
            self._set_given_up(range(min(before.start, windows.start), max(before.stop, windows.stop)))

    def _set_given_up(self, windows: range) -> None:
        self._given_up, self._core.holding.entry.notes["given up"] = windows, (windows.start, windows.stop)

    async def _take_up_again(self, oldest: int) -> None:
        """Windows that were given up are owed again, once a clock that was ahead has been set."""
        if windows := range(max(self._given_up.start, oldest), self._given_up.stop):
            await asyncio.to_thread(self._log.owe_again, 0.0, windows)
            self._core.agenda.add(await asyncio.to_thread(self._log.owed_windows), self._now().awake_s)
            self._set_given_up(range(self._given_up.start, windows.start))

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
        await self._retract()
        for order in [each for each in orders if each not in self._obeyed]:
            since_s, windows = orders[order]
            first = max(windows.start, self._oldest())
            self._note_given_up(range(windows.start, min(first, windows.stop)))
            await asyncio.to_thread(self._log.owe_again, since_s, range(first, windows.stop))
            core.agenda.add(await asyncio.to_thread(self._log.owed_windows), self._now().awake_s)
            self._obeyed = [*self._obeyed[-ORDERS_KEPT - len(orders) :], order]
            core.streams.entry.notes["orders"] = self._obeyed

    async def _retract(self) -> None:
        """Returns once the log hides what the nodes' retractions take back, so that no report has it."""
        retractions, entry = self._core.retractions, self._core.holding.entry
        for each in sorted(set(self._uplink.retractions).difference(retractions.obeyed, self._obeyed)):
            retractions.obey(each, entry)
        if retractions.hidden != self._log.hidden:
            await self._after_commit()

    async def _export_hidden(self) -> None:
        core, until_s = self._core, time.monotonic() + CHORES_S
        for hidden in self._log.hidden:
            for window in await asyncio.to_thread(self._log.windows_in, range(hidden.first, hidden.end)):
                while blocks := await asyncio.to_thread(self._log.hidden_in, window):
                    if window in self._in_hand:  # Its job may have read them, and would put them back.
                        return
                    readings = Readings.joined([each.readings() for each in blocks.values()]).distinct()[0]
                    heard = readings.heard(1000 * core.timing.start_s(window))
                    if not await self._export_readings(heard, RETRACTED):
                        return
                    await asyncio.to_thread(self._log.replace, blocks, [], [])
                    if time.monotonic() > until_s:
                        return
            core.retractions.note_gone(hidden, core.holding.entry)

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
            if not await self._export_readings(readings.heard(1000 * core.timing.start_s(window)), ""):
                return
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
        core, numbers = self._core, self._core.holding.to_withhold
        if not (left := len(numbers)):
            return
        await self._after_commit()
        while left:
            some = {
                number: core.streams.doubts.whereabouts.get(number) for number in numbers[: min(left, 256)]
            }
            heard = await asyncio.to_thread(never_counted, self._log, self._reporter, core.filing, some)
            if not await self._export_readings(heard, WITHHELD):
                return
            core.tally.counts["withheld"] += len(heard.key)
            for number in some:
                core.holding.release(number, Fate.EXPORTED)
            del numbers[: min(left, 256)]
            left = max(left - 256, 0)

    async def _export_readings(self, heard: Heard, cause: str) -> bool:
        """Returns whether they are in uncounted.csv. If so, and given a `cause`, `status` names them."""
        if not len(heard.key):
            return True
        is_written = await self._write(partial(self._exports.add_readings, heard, self._name_of))
        if is_written and cause:
            self._core.tally.losses.add(cause, self._name_of(heard.key.item(0)), len(heard.key))
        return is_written

    def _name_of(self, key: int) -> str:
        name = self._core.filing.lists.name_of(key)
        device = self.former_ids.get(key & ~KIND_MASK)
        return f"{device}/{name.rpartition('/')[2]}" if device else name

    async def _write(self, write: Callable[[], None]) -> bool:
        try:
            async with self._exporting:
                await asyncio.to_thread(write)
        except OSError as error:
            self.trouble = f"what does not count waits in its log, as it cannot write a file ({error})"
            return False
        self.trouble = ""
        return True

    async def _export(self) -> None:
        holding = self._core.holding
        if causes := dict(holding.to_export):
            await self._after_commit()
        until_s = time.monotonic() + CHORES_S
        for number, cause in causes.items():
            if number not in holding.to_export:
                continue
            if not isinstance(item := decoded(await asyncio.to_thread(self._log.one_held, number)), Unread):
                holding.release(number, Fate.DAMAGED)
                continue
            if not await self._write(partial(self._exports.add_messages, item, cause)):
                return
            self._core.tally.losses.add(EXPORTED, f"{item.source}: {cause}", len(item.topics))
            holding.release(number, Fate.EXPORTED)
            if time.monotonic() > until_s:
                return

    async def _reread(self) -> None:
        core, holding, until_s = self._core, self._core.holding, time.monotonic() + REREADING_S
        while time.monotonic() < until_s and (numbers := holding.to_reread()):
            await self._after_commit()
            for number in takewhile(lambda _: time.monotonic() < until_s, numbers):
                data = await asyncio.to_thread(self._log.one_held, number)
                core.deadline.set(READING_S_MAX)
                holding.reread(number, decoded(data), self._now())
        number, confirmed_s = self._uplink.confirmed
        read_s = confirmed_s - CHORES_S if number == core.filing.lists.given.number else -math.inf
        holding.forget_unread(read_s)
        await asyncio.to_thread(self._log.forget_older, POSTS, holding.read_until_s(read_s))
        await asyncio.to_thread(self._log.forget_older, NEEDS, holding.unread.oldest_s(lambda e: e.is_needy))

    async def _trim(self) -> None:
        core, now = self._core, self._now()
        if not now.is_proved:
            return
        await asyncio.to_thread(self._log.forget_older, CLAIMS, now.wall_s - claims.KEPT_S)
        await asyncio.to_thread(self._log.forget_older, DATES, now.wall_s - RECORDS_KEPT_S)
        sure = self._sure.at(now)
        if self._sure.latest_s > self._noted_s + NOTED_S:
            self._noted_s = core.holding.entry.notes[retention.NOTE] = self._sure.latest_s
        core.holding.expire(core.timing.start_s(core.filing.oldest(sure)))
        await self._take_up_again(core.filing.oldest(now))
        until_s = time.monotonic() + CHORES_S
        while time.monotonic() < until_s and (oldest := await asyncio.to_thread(self._log.oldest_settled)):
            if oldest >= core.filing.oldest(sure):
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


def _readings_of(job: Job, groups: Collection[int], timing: Timing) -> Heard:
    return job.fresh.at(np.isin(job.owners, list(groups))).heard(1000 * timing.start_s(job.window))
