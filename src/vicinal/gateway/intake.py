"""Takes messages in, and keeps each in the log until the spool has its readings.

A message may be confirmed to its sender once `confirm` has returned. Datagrams and the like, which nobody
confirms, are logged by `tidy`, and only if no report will hold them soon. After a crash the log is filed
again, with each message's own time and clock. Filing a reading twice changes nothing.
"""

import asyncio
import contextlib
import errno
import time
from collections.abc import Awaitable, Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, NamedTuple

import msgspec

from vicinal.core.errors import VicinalError
from vicinal.gateway import datagram, draft
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.datagram_names import DatagramNames
from vicinal.gateway.inputs.frames import Frames
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.settings import UdpSettings
from vicinal.gateway.inputs.strangers import Held, Strangers
from vicinal.gateway.inputs.unsettled import Record, Unsettled
from vicinal.gateway.spool.disk import sync
from vicinal.gateway.spool.forgotten import PREFIXES_MAX
from vicinal.gateway.spool.message_log import (
    LogFile,
    Logged,
    MessageLog,
    Place,
    Prefix,
    RawDatagram,
    Readings,
)
from vicinal.gateway.stamper import BY_SETTING, Stamper
from vicinal.gateway.windowing.fair_queue import BYTES_MAX, MESSAGE_BYTES, TURN_GAP_S, Job
from vicinal.site.gateway_file import GatewayFile

TIDY_S = 10.0
"""A crash loses no more than this of what was not confirmed."""
RETRY_S = 2.0
"""How often what a failing disk holds up is tried again."""
OPEN_BYTES_MAX = 8 << 20
"""When the log has this much of open windows, they are spooled as they stand, to keep a replay short."""


class Taken(NamedTuple):
    job: Job
    message: Logged
    basis: TimeBase
    """Of the clock that timed it."""
    losses: int
    """The spool's count of losses, before any report held it."""


@dataclass
class _Progress:
    """How far the messages of one file of the log have come."""

    jobs: list[tuple[Job, Prefix]] = field(default_factory=list)
    """Each with a part of the file that lies before its message."""
    unproved: set[TimeBase] = field(default_factory=set)
    """The clocks that the file does not yet know to be right."""
    unreported: set[Hashable] | None = None
    """Once all are filed: the changes to windows that were then in no report, and still are not."""


class Intake:
    """`nudge` is called when the core has something to do sooner than it last said."""

    def __init__(self, core: GatewayCore, nudge: Callable[[], None], udp: UdpSettings | None = None) -> None:
        self.core, self._nudge = core, nudge
        self._udp = (BY_SETTING[udp.stamped_by], udp.delay_s) if udp else (Stamper.EITHER, 0.0)
        self.frames = Frames(core.spool.data_dir)
        self._strangers: Strangers[GatewayFile] = Strangers(core, "udp")
        self._names = DatagramNames(core)
        self._refused: Strangers[GatewayFile] = Strangers(core, "refused", lead_windows=0)
        """Readings that the terms have refused, which an edit that is still to be heard of may let in."""
        core.filing.on_refusal, self._kept = self._hold_refused, list[Taken]()
        self.held: list[Strangers[Any]] = [self._strangers, self._refused]
        """Those that `save` saves."""
        self.unsettled = Unsettled(core, self._file_settled)
        self.save_terms: Callable[[], Awaitable[None]] = partial(asyncio.sleep, 0)
        """Comes before each confirmation, or a restart would file the log by older terms."""
        self._log = MessageLog(core.spool.data_dir, core.site, core.notices)
        self._unread = list(self._log.found)
        self._files: dict[LogFile, _Progress] = {}
        self._proved: set[TimeBase] = set()
        self._parked: list[tuple[Job, TimeBase]] = []
        """Messages of an earlier, proved clock, which wait until the present one is proved too."""
        self._unlogged: list[Taken] = []
        self._unlogged_bytes = 0
        self._losses, self._spares_wanted = core.spool.losses, False
        self._retried_s = time.monotonic()
        self._cramped = False
        """Whether the disk has refused the log since it last made room."""
        self._syncing = asyncio.Lock()
        self._written = self._synced = self._failed = 0
        """Writes are numbered. These are the last, the last that a sync covered, and the last in doubt."""
        self._unanswered: set[Place] = set()
        """The records of posts with no time that wait for their sync. No replay may file them yet."""
        self._unerased: set[Place] = set()
        """Those whose senders were told to send them again, until a sync has covered their erasure."""

    def hear(self, data: bytes, now_s: float) -> None:
        if readings := self.core.decode(data):
            if respelled := self._names.check(readings):
                readings, data = datagram.decode(respelled), respelled
            readings.stamper, readings.delay_s = self._udp
            self._take(
                self.core.filing.job_of(readings, len(data), now_s),
                RawDatagram(now_s, data, *self._udp),
                now_s,
            )
            if unlisted := self.core.filing.unlisted(readings):
                self._strangers.hold(Message(unlisted, now_s), self.core.file)

    def _hold_refused(self, readings: Readings, basis: TimeBase) -> None:
        self._refused.hold(Message(msgspec.msgpack.encode(readings), readings.came_s), self.core.file, basis)

    def take_held(self, now_s: float) -> bool:
        """Files what new terms let in of a held datagram, and of refused readings. False if none waits."""
        core = self.core
        stranger, refused = self._strangers.take(core.file), self._refused.take(core.file)
        if stranger and (data := datagram.decode(stranger.message.payload).part(core.filing.knows)):
            self.take_late(RawDatagram(stranger.message.received_s, data, *self._udp), stranger, now_s)
            core.tally.retract("unknown_sensor", core.notices)
        if refused:
            message = msgspec.msgpack.decode(refused.message.payload, type=Readings)
            if wanted := message.only(partial(self._is_let_in, message.came_s)):
                self.take_late(wanted, refused, now_s)
        return bool(stranger or refused)

    def _is_let_in(self, came_s: float, sensor: str, kind: str, time_s: float, value: float) -> bool:
        return not self.core.filing.objection(sensor, kind, time_s, value, came_s)

    def take_late(self, message: Logged, held: Held[Any], now_s: float) -> None:
        """Files what has been made of a held message, under the clock that timed it."""
        self._log_later(self._take_timed(message, held, now_s))

    def _take_timed(self, message: Logged, held: Held[Any] | Record, now_s: float) -> Taken:
        if held.proved:
            self._proved.add(held.basis)
        return self.take_again(Taken(self._job(message, kept=True), message, held.basis, 0), now_s)

    async def _file_settled(self, messages: list[tuple[Readings, Record]]) -> None:
        """Returns once the log has them, or raises `OSError`."""
        self._check_room()
        taken = []
        for message, record in messages:
            while not self.core.filing.has_room(message.sender()):
                await asyncio.sleep(TURN_GAP_S)
            taken.append(self._take_timed(message, record, time.time()))
            await asyncio.sleep(0)
        await self.confirm(taken)

    def keep_now(self, messages: list[Readings]) -> None:
        """Logs them before it returns, as far as the disk allows. They wait for `file_kept`."""
        basis, losses = self.core.clock.basis, self.core.spool.losses
        taken = [Taken(self._job(each, kept=True), each, basis, losses) for each in messages]
        self._kept += taken
        with contextlib.suppress(OSError):  # The spool reports it.
            if taken:
                self._write(taken)
                sync(self._log.take_unsynced())

    def file_kept(self, now_s: float) -> None:
        self._parked += [(each.job, each.basis) for each in self._kept]
        self._kept = []
        self._resume_parked(now_s)

    def take(self, message: Readings, now_s: float, kept: bool) -> Taken:
        """Begins to file it. One that is `kept` must then be given to `confirm`."""
        return self._take(self._job(message, kept), message, now_s)

    async def keep(self, message: Readings, file_first: bool) -> Taken:
        """Takes and confirms it. If that raises `OSError`, nothing more of it is filed.

        With `file_first` its live readings count even then, so its repeats must be known as such.
        """
        self._check_room()
        if not file_first:
            await self._erase_refused()
        job = self._job(message, kept=True)
        taken = (
            self._take(job, message, time.time())
            if file_first
            else Taken(job, message, self.core.clock.basis, self.core.spool.losses)
        )
        try:
            await self.confirm([taken], counts_again=not file_first)
        except BaseException:
            job.abandon()
            job.done |= not file_first
            raise
        if not (file_first or self._resume(job, taken.basis, time.time())):
            self._parked.append((job, taken.basis))
        return taken

    async def _erase_refused(self) -> None:
        """A repeat is confirmed only once no crash could bring back its original. Raises `OSError`."""
        if places := set(self._unerased):
            for place in places:
                self._log.erase(place)
            self._written += 1
            await self._sync()
            self._unerased -= places

    def _check_room(self) -> None:
        if self.core.spool.is_full:
            raise OSError(errno.ENOSPC, "its spool is full of undelivered reports")

    def take_again(self, taken: Taken, now_s: float | None = None) -> Taken:
        """Begins anew to file a message that is still to be confirmed."""
        job = self._job(taken.message, kept=True)
        if not self._resume(job, taken.basis, now_s or time.time()):
            self._parked.append((job, taken.basis))
        return taken._replace(job=job, losses=self.core.spool.losses)

    def _job(self, message: Logged, kept: bool, ended: tuple[int, ...] | None = None) -> Job:
        pieces = message.pieces(self.core.timing)
        return Job(message.sender(), pieces, message.size(), message.came_s, kept, ended=ended)

    def _take(self, job: Job, message: Logged, now_s: float) -> Taken:
        if self.core.spool.is_full and not job.kept:
            job.done = job.shed = True
            self.core.tally.add("full", job.sender)
        elif self.core.take(job, now_s):
            self._nudge()
        taken = Taken(job, message, self.core.clock.basis, self.core.spool.losses)
        if not job.kept:
            self._log_later(taken)
        return taken

    def _log_later(self, taken: Taken) -> None:
        reported_soon = taken.job.done and self.core.timing.window_s <= TIDY_S
        if not (taken.job.shed or reported_soon) and self._unlogged_bytes < BYTES_MAX:
            self._unlogged.append(taken)
            self._unlogged_bytes += taken.job.size + MESSAGE_BYTES

    async def confirm(self, messages: Sequence[Taken], counts_again: bool = False) -> None:
        """Returns once they are on disk, or raises `OSError`. Callers that wait together share a sync.

        If one message `counts_again` when it is sent again, a failure also takes it out of the log.
        """
        if messages:
            self._check_room()
        try:
            self._write(messages)
            with self._erased_on_failure(self._log.last if counts_again else None):
                await self._sync()
                await self.save_terms()
        except OSError as error:
            text = "HTTP gets 503, and MQTT is acknowledged only once the nodes have its readings"
            self.core.notices.tell("log", f"cannot log messages ({error.strerror}): {text}")
            raise
        if messages:
            self.core.notices.withdraw("log")

    @contextlib.contextmanager
    def _erased_on_failure(self, place: Place | None) -> Iterator[None]:
        places = {place} if place else set()
        self._unanswered |= places
        try:
            yield
        except BaseException:
            self._unerased |= places
            with contextlib.suppress(OSError):  # `_erase_refused` tries again.
                for each in places:
                    self._log.erase(each)
            raise
        finally:
            self._unanswered -= places

    def keep_spares(self) -> None:
        """From now on some of the disk is set aside for the log, for a sender that cannot wait long."""
        self._spares_wanted = True
        with contextlib.suppress(OSError):  # It is tried again with each `tidy`.
            self.core.spool.forgotten.reserve()
            self._log.keep_spares()

    def _write(self, messages: Sequence[Taken]) -> None:
        for basis in dict.fromkeys(each.basis for each in messages):
            self._append(basis, [each for each in messages if each.basis == basis])
        self.save_frames()
        self._written += 1

    def save_frames(self) -> None:
        """Call it before their readings are filed. A report must not outlast the memory of its frames."""
        if self.frames.unsaved:
            with contextlib.suppress(OSError):  # They are saved later, and the readings matter more.
                self.core.spool.sync_too(self.core.spool.making_room(self.frames.save))

    def _append(self, basis: TimeBase, messages: list[Taken]) -> None:
        spool, logged = self.core.spool, [each.message for each in messages]
        proved, ended = self._is_proved(basis), self.core.clock_check.ended_clocks()
        try:
            file = spool.making_room(lambda: self._log.append(basis, proved, ended, logged))
        except OSError as error:
            self._cramped = True
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self._log.open_spare():
                raise
            file = self._log.append(basis, proved, ended, logged)
        progress, spool.forgotten.is_wanted = self._files.setdefault(file, _Progress()), True
        progress.jobs += [(each.job, file.before_last) for each in messages if not each.job.done]
        if not proved:
            progress.unproved.add(basis)

    async def _sync(self) -> None:
        number = self._written
        async with self._syncing:
            if number > self._synced:
                covered, paths = self._written, self._log.take_unsynced() | self.frames.take_unsynced()
                try:
                    if paths:
                        await asyncio.to_thread(sync, paths)
                except BaseException:
                    self._failed = self._written
                    self._log.abandon()
                    raise
                self._synced = covered
            if number <= self._failed:
                raise OSError(0, "a sync failed")

    def adopt_draft(self) -> None:
        """Moves what the last release saved of its open windows into the log. Call it before `replay`."""
        core, path = self.core, self.core.spool.data_dir / draft.NAME
        try:
            origin, messages = draft.read_draft(path, core.file)
            basis = core.clock.basis if abs(origin - core.clock.basis.origin_s) <= 1 else TimeBase("", origin)
            self._unread.append(self._log.append(basis, self._is_proved(basis), None, messages))
            self._log.seal()
            sync(self._log.take_unsynced())
            path.unlink()
        except FileNotFoundError:
            return
        except (VicinalError, OSError) as error:
            core.notices.tell("draft", f"cannot take up the readings from before the upgrade: {error}")

    def replay(self, now_s: float) -> None:
        """Files again what the log holds and memory does not."""
        for file in list(self._unread):
            if any(each.file is file for each in self._unanswered):
                continue
            try:
                for place in self._unerased:  # A failed sync may have dropped the zeros from the cache.
                    self._log.erase(place)
                messages, proved = self._log.read(file, self.core.spool.forgotten.reported)
            except FileNotFoundError:
                messages, proved = [], set()
            except OSError as error:
                self.core.notices.tell("unreadable", f"cannot read {file.path}: {error.strerror}")
                continue
            self._unread.remove(file)
            self._proved |= proved
            jobs = [
                (replace(self._job(message, True, heading.ended), is_repeat=is_repeat), heading.basis)
                for heading, message, is_repeat in messages
            ]
            waiting = [(job, Prefix(0, 0)) for job, _ in jobs]
            self._files[file] = _Progress(waiting, {basis for _, basis in jobs} - proved)
            self._parked += jobs
        self._resume_parked(now_s)

    def follow_proof(self, now_s: float) -> None:
        """Once the clock is proved, the log must say so, and what was waiting for that can be filed.

        So can what was waiting for the disk, if that has recovered.
        """
        if time.monotonic() - self._retried_s >= RETRY_S:
            self._retried_s, basis = time.monotonic(), self.core.clock.basis
            self._parked += [(job, job.timed_by or basis) for job in self.core.filing.retry(now_s)]
            self._resume_parked(now_s)
        if not self.core.clock_check.verified:
            return
        self._resume_parked(now_s)
        for file, progress in self._files.items():
            for basis in list(filter(self._is_proved, progress.unproved)):
                with contextlib.suppress(OSError):  # Meanwhile a crash would leave its messages withheld.
                    self._log.note_proof(file, basis)
                    self._written += 1
                    progress.unproved.remove(basis)

    def _is_proved(self, basis: TimeBase) -> bool:
        return basis in self._proved or self.core.spool.trusts(basis.name)

    def _resume_parked(self, now_s: float) -> None:
        self._parked = [(job, basis) for job, basis in self._parked if not self._resume(job, basis, now_s)]

    def _resume(self, job: Job, basis: TimeBase, now_s: float) -> bool:
        """Two proved clocks share their windows. An unproved one has its own, whose reports are withheld."""
        if self.core.clock_check.watch(now_s):  # Or the clock that timed it could end as it is taken.
            self._nudge()
        core, present = self.core, self.core.clock.basis
        if basis.boot != present.boot or abs(basis.name - present.name) > 1:
            proved = self._is_proved(basis)
            if proved and not core.clock_check.verified:
                return False
            if not proved or job.came_s > now_s + core.timing.window_s:
                job.basis = basis.aside if proved else basis
        core.take(job, now_s)
        self._nudge()
        return True

    async def tidy(self, sync_spool: Callable[[], Awaitable[bool]]) -> None:
        """Logs what is at risk, and deletes the files that the spool has made needless."""
        await self.save()
        core, still_open = self.core, self._log.roll()
        if core.spool.losses != self._losses:  # Their reports may be among the lost.
            self._log.seal()
            self._losses, self._unread, self._files = core.spool.losses, [*self._unread, *self._files], {}
        if self._cramped:
            self._may_let_go()  # MQTT's messages may have been acknowledged with no copy.
        if core.spool.unsaved_bytes():
            return
        if self._spares_wanted:
            self.keep_spares()
        self.replay(time.time())
        for progress in self._files.values():
            progress.jobs = [each for each in progress.jobs if not each[0].done]
        filed = {
            file: progress
            for file, progress in self._files.items()
            if not progress.jobs and file is not still_open
        }
        if not filed:
            return
        if sum(file.size for file in filed) > OPEN_BYTES_MAX:
            core.spool_open_windows(time.time())
            self._nudge()
        unreported = core.filing.unreported(time.time())
        for progress in filed.values():
            progress.unreported = (
                unreported if progress.unreported is None else progress.unreported & unreported
            )
        needless = [file for file, progress in filed.items() if not progress.unreported]
        if (
            needless
            and await self._refused.save()
            and self._may_let_go()
            and await sync_spool()
            and core.spool.losses == self._losses
        ):
            self._delete(needless)

    def _delete(self, files: list[LogFile]) -> None:
        self._cramped = False
        for file in files:
            try:
                self._log.delete(file)
            except OSError as error:
                self.core.notices.tell("log", f"cannot delete {file.path}: {error.strerror}")
            else:
                del self._files[file]

    def _may_let_go(self) -> bool:
        """Whether the spool, once synced, would show a restarted gateway all that has been reported.

        While the disk takes no reports, the log stays, unless its room is needed.
        """
        spool = self.core.spool
        if spool.is_saved:
            return True
        if (
            self._cramped
            or any(f.spare for f in self._files)
            or sum(f.size for f in self._files) > OPEN_BYTES_MAX
        ):
            with contextlib.suppress(OSError):
                spool.unsaved.note(self._reported())
                return not spool.unsaved_bytes()
        return False

    def _reported(self) -> list[Prefix]:
        """How far each file of the log adds nothing to a window that a restart would find forgotten."""
        spool = self.core.spool
        changed = (window for each in self.core.filing.lists for window in each.buffer.changed)
        in_doubt = spool.losses != self._losses or spool.awaits_sync or not self.core.clock_check.verified
        if in_doubt or spool.unsaved.may_forget_part(changed):
            return []
        return [
            next((before for job, before in progress.jobs if not job.done), file.whole)
            for file, progress in list(self._files.items())[-PREFIXES_MAX // 2 :]
        ]

    async def save(self, stopping: bool = False) -> None:
        """Logs the unconfirmed messages that only memory holds, as far as the disk allows."""
        long_windows = self.core.timing.window_s > TIDY_S
        unlogged, self._unlogged, self._unlogged_bytes = self._unlogged, [], 0
        unlogged = [each for each in unlogged if not each.job.shed and (long_windows or not each.job.done)]
        if unlogged or self.frames.unsaved or self._written > self._synced:
            with contextlib.suppress(OSError):
                await self.confirm(unlogged)
        for strangers in self.held:
            await strangers.save(stopping)
        await self.unsettled.save()
