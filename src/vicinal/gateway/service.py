"""The running gateway: its inputs, its timers and its disk."""

import asyncio
import contextlib
import random
import signal
import socket
import time
from collections.abc import Callable
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from vicinal.aio import Background, together
from vicinal.core.errors import Damaged, InputError, VicinalError
from vicinal.core.process import raise_file_limit
from vicinal.gateway import control, datagram, recovery
from vicinal.gateway.config import FORMAT, Kept, current_file, read_kept
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.folder import locked
from vicinal.gateway.inputs.settings import Inputs, MqttSettings, PostSettings, read_inputs, read_secret
from vicinal.gateway.inputs.strangers import PREFIX
from vicinal.gateway.intake import TIDY_S, Intake
from vicinal.gateway.notices import Notices
from vicinal.gateway.patience import KeptPatience
from vicinal.gateway.rework import changed_since, rework
from vicinal.gateway.salvage import keep_disowned, salvage
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.spool.trial import set_trial_aside
from vicinal.gateway.uplink.http import Link, tls_context
from vicinal.gateway.uplink.sender import Uplink
from vicinal.gateway.windowing.fair_queue import TURN_GAP_S
from vicinal.site import paths
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.input_secrets import make_secrets

SYNC_WAIT_S = 0.1
"""A slow card delays a report by no more than this. The sync goes on while the report travels."""
CHORES_S = 5.0
STATUS_S = 30.0
DRAIN_S = 45.0
"""How long a stopping gateway goes on filing a backlog. The next start takes the rest from the log."""
PLACED_AT_ONCE = 4
PLACING_PAUSES = 10
"""After a look at many withheld reports, the next waits this many times as long."""
HELD_AT_ONCE = 20
RECEIVE_BUFFER_BYTES = 4 << 20
_LINKED_BY = attrgetter("links", "token", "ca_pem", "revoked")


class Gateway(asyncio.DatagramProtocol):
    """One gateway. A process may run many; cancelling `run` stops one at once, as a crash would.

    `reload` is asked now and then for the gateway's file, so that a change to it needs no restart.
    """

    def __init__(
        self,
        file: GatewayFile,
        data_dir: Path,
        on_stored: Callable[[Entry], None] | None = None,
        listen: bool = True,
        reload: Callable[[], GatewayFile] | None = None,
        inputs: Inputs | None = None,
    ) -> None:
        self._given, self._data_dir, self._notices = file, data_dir, Notices(file.roster.gateway)
        self._kept = Kept(FORMAT, file.site)
        try:
            self._kept = read_kept(data_dir) or self._kept
        except Damaged as error:
            self._notices.tell("plan", f"{error}; the centre will send the plan again")
        self._saved = self._kept
        self._kept = self._kept.remembering(file)
        self._file = self._kept.over(file)
        self._on_stored, self._listen, self._reload = on_stored, listen, reload
        self._inputs, self._udp_key = (inputs or Inputs()).of(file.roster.gateway), ""
        self._core: GatewayCore | None = None
        self._syncing: asyncio.Task[bool] | None = None
        self._nudge = asyncio.Event()
        self._placeable = asyncio.Event()
        self._tidied_s, self._linked = -STATUS_S, _LINKED_BY(self._file)
        self._unmended_for: int | None = None
        """The number of an earlier schedule, by which reports in the spool may still be made."""
        self._withdrawn: list[Entry] = []
        self._salvaged: object = None
        """What had been refused, and which terms were displaced, when it last looked at both."""
        self._saving_terms = asyncio.Lock()
        self._stopping = self._was_held = False
        self.ready = asyncio.Event()
        """Set once it hears datagrams."""

    def hear(self, data: bytes) -> None:
        if self._core:
            self._intake.hear(data, time.time())

    def datagram_received(self, data: bytes, addr: tuple[str | Any, int]) -> None:
        if not self._udp_key:
            self.hear(data)
        elif (unsigned := datagram.verified(data, self._udp_key)) is not None:
            self.hear(unsigned)
        elif self._core:
            self._core.tally.add("unauthorized", addr[0])

    def stop(self) -> None:
        """Makes `run` spool the open windows and return."""
        self._stopping = True
        self._nudge.set()

    async def run(self) -> None:
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(locked(self._data_dir))
            self._was_held = control.is_held(self._data_dir)
            set_trial_aside(self._data_dir, self._file, self._notices)
            spool = Spool(self._data_dir, self._notices, site=self._file.site)
            core = GatewayCore(self._file, spool, self._notices, time.time())
            if self._kept.is_for(self._file):
                core.outbox.newest, core.outbox.newest_made_s = self._kept.newest, self._kept.newest_made_s
                core.outbox.proof = self._kept.proof
            await self._follow_level(core)
            await asyncio.to_thread(core.clock_check.sync_clocks)
            self._intake = intake = Intake(core, self._nudge.set, self._inputs.udp)
            intake.save_terms = partial(self._save_terms, core)
            intake.adopt_draft()
            intake.replay(time.time())
            stack.callback(lambda: self._uplink.link.close())
            self._tasks = tasks = Background()
            stack.push_async_callback(tasks.stop)
            self._uplink = Uplink(
                core,
                Link(self._file, self._data_dir),
                tasks,
                self._held,
                self._on_stored,
                partial(self._follow_receipt, core),
            )
            self._patience = KeptPatience(self._data_dir, self._file.patience_s, self._notices)
            self._uplink.router.patience_s = self._patience.seconds
            stack.callback(setattr, self, "_core", None)
            self._core = core
            async with contextlib.AsyncExitStack() as inputs:
                if self._listen:
                    await self._open_inputs(intake, inputs)
                self.ready.set()
                loops = self._close_windows(core), self._uplink.run(), self._do_chores(core)
                chores = self._tidy_log(intake), self._take_held(intake), self._keep_placing(core)
                await together(*loops, *chores, tasks.crash())
            await self._save_all(core, intake)

    async def _save_all(self, core: GatewayCore, intake: Intake) -> None:
        """What takes least time comes first, in case the process is killed meanwhile."""
        intake.follow_proof(time.time())
        await intake.save(stopping=True)
        core.spool_open_windows(time.time())
        core.filing.flush(time.time(), DRAIN_S)
        try:
            core.spool.recover()
        except OSError as error:
            count = core.spool.unsaved_bytes()
            core.notices.tell("stop", f"stopping with {count:,} bytes of reports unsaved: {error.strerror}")
        await intake.tidy(partial(self._start_sync, core))
        await self._start_sync(core)
        await self._save_terms(core)
        core.keep_losses()
        self._write_status(core)

    async def _open_inputs(self, intake: Intake, stack: contextlib.AsyncExitStack) -> None:
        """Opens the inputs that are set. The libraries for MQTT and HTTP load only then, to save memory."""
        inputs, loop = self._inputs, asyncio.get_running_loop()
        if inputs.udp.enabled:
            self._udp_key = read_secret(inputs.udp.key_file) if inputs.udp.key_file else ""
            udp = stack.enter_context(
                _bound(inputs.udp.listen_host(self._file.udp_host), self._file.udp_port)
            )
            transport, _ = await loop.create_datagram_endpoint(lambda: self, sock=udp)
            stack.callback(transport.close)
        if sources := inputs.all_of(MqttSettings):
            from vicinal.gateway.inputs.mqtt import subscribed

            await stack.enter_async_context(subscribed(intake, sources, self._tasks))
        if inputs.http:
            from vicinal.gateway.inputs.http import serving

            await stack.enter_async_context(serving(inputs.http, inputs.all_of(PostSettings), intake))
        if left := set(self._data_dir.glob(f"{PREFIX}*")) - {each.path for each in intake.held}:
            from vicinal.gateway.inputs.receiver import departed_receivers

            for receiver in departed_receivers(intake, (path.name.removeprefix(PREFIX) for path in left)):
                self._tasks.spawn(receiver.keep_taking_held())

    def _held(self) -> bool:
        with contextlib.suppress(OSError):  # A failing disk changes no order.
            self._was_held = control.is_held(self._data_dir)
        return self._was_held

    async def _close_windows(self, core: GatewayCore) -> None:
        loop, changes = asyncio.get_running_loop(), core.clock_check.changes
        while not self._stopping:
            self._nudge.clear()
            self._intake.follow_proof(time.time())
            entries, again_s = core.step(time.time())
            if entries:
                await asyncio.wait([self._start_sync(core)], timeout=SYNC_WAIT_S)
            for entry in entries:
                self._uplink.send(entry)
            if core.clock_check.changes != changes:
                changes = core.clock_check.changes
                self._placeable.set()
                self._uplink.wake()
                self._tasks.spawn(asyncio.to_thread(core.clock_check.sync_clocks))
            # Timers count whole milliseconds, and the wall clock may be set meanwhile.
            timer = loop.call_later(min(again_s - time.time() + 0.001, CHORES_S), self._nudge.set)
            try:
                await self._nudge.wait()
            finally:
                timer.cancel()

    def _start_sync(self, core: GatewayCore) -> asyncio.Task[bool]:
        """The task ends when all that has been written is synced, and says whether that worked."""
        if self._syncing is None or self._syncing.done():
            self._syncing = self._tasks.spawn(core.spool.sync())
        return self._syncing

    async def _tidy_log(self, intake: Intake) -> None:
        while True:
            await asyncio.sleep(TIDY_S)
            await intake.tidy(lambda: asyncio.shield(self._start_sync(intake.core)))

    async def _take_held(self, intake: Intake) -> None:
        while True:
            waiting = all(intake.take_held(time.time()) for _ in range(HELD_AT_ONCE))
            await asyncio.sleep(TURN_GAP_S if waiting else CHORES_S)

    async def _keep_placing(self, core: GatewayCore) -> None:
        """Looks at the withheld reports whenever there is news of the clocks, or more have been withheld."""
        seen = None
        while True:
            self._placeable.clear()
            if core.clock_check.verified and seen != (
                news := (core.clock_check.changes, core.filing.quarantine.filings)
            ):
                began_s = time.monotonic()
                seen = None
                with contextlib.suppress(OSError):  # The spool reports it.
                    seen = news if await self._place_withheld(core) else None
                self._uplink.wake()
                pause_s = PLACING_PAUSES * (time.monotonic() - began_s)
            else:
                pause_s = 0.0
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(max(pause_s, CHORES_S)):
                    await self._placeable.wait()

    async def _place_withheld(self, core: GatewayCore) -> bool:
        """Returns False if the disk cut it short."""
        placed: list[Entry] = []
        for number, entries in enumerate(recovery.place_withheld(core), 1):
            placed += entries
            if placed and (not entries or number % PLACED_AT_ONCE == 0):
                self._nudge.set()
                if not await asyncio.shield(self._start_sync(core)) or core.spool.unsaved_bytes():
                    return False
                core.spool.drop_refiled(placed)
                placed = []
            if number % PLACED_AT_ONCE == 0:
                await asyncio.sleep(0.01)
        return True

    async def _do_chores(self, core: GatewayCore) -> None:
        chance = random.SystemRandom().random
        await asyncio.sleep(1 + 2 * chance())
        while True:
            await asyncio.sleep(self._uplink.until_quiet_s())
            await self._follow_changes(core)
            self._uplink.warm()
            await self._keep_house(core)
            await asyncio.to_thread(core.clock_check.sync_clocks)
            await asyncio.sleep(CHORES_S * (0.5 + chance()))

    async def _keep_house(self, core: GatewayCore) -> None:
        core.tell_troubles(time.time())
        core.keep_losses()
        self._patience.keep(self._uplink.router.patience_s)
        try:
            if core.spool.unreadable():
                self._uplink.wake()
            core.spool.recover()
        except OSError as error:
            core.notices.tell("disk", f"cannot write the spool: {error.strerror}")
        try:
            if core.clock_check.can_release and control.take_trust_clock(self._data_dir):
                core.clock_check.release()
                self._nudge.set()
            if time.monotonic() - self._tidied_s >= STATUS_S:
                self._tidied_s = time.monotonic()
                self._write_status(core)
                core.spool.tidy()
        except OSError as error:
            core.notices.tell("disk", f"cannot write the spool: {error.strerror}")

    async def _follow_changes(self, core: GatewayCore) -> None:
        self._take_assignment(core)
        self._follow_file(core)
        self._follow_receipt(core)
        await self._save_terms(core)
        await self._follow_level(core)
        with contextlib.suppress(OSError):  # The spool reports it.
            await self._keep_disowned(core)
        may_be_stranded = self._file.former or self._kept.overruled
        if may_be_stranded and self._salvaged != (news := (core.counters["refused"], self._file.former)):
            with contextlib.suppress(OSError):  # The spool reports it.
                self._salvaged = news if await self._salvage(core) else None
            self._uplink.wake()

    async def _follow_level(self, core: GatewayCore) -> None:
        if core.folder.is_below(site_level := max(self._file.level, core.outbox.site_level)):
            with contextlib.suppress(OSError):  # It is tried again with the next chores.
                await asyncio.to_thread(core.folder.rise, site_level)

    async def _keep_disowned(self, core: GatewayCore) -> None:
        """It waits for the site's own terms."""
        if not ((disowned := self._kept.disowned) and core.outbox.schedule_number):
            return
        for kept in keep_disowned(core.filing, disowned):
            if not kept:
                return
            await asyncio.sleep(0)
        if await asyncio.shield(self._start_sync(core)) and self._kept.disowned is disowned:
            self._kept = msgspec.structs.replace(self._kept, disowned=())

    async def _salvage(self, core: GatewayCore) -> bool:
        """Returns False if the disk or the clock cut it short."""
        added_window = self._file.added_window if self._kept.overruled else 0
        for entries in salvage(core.filing, time.time, added_window) if core.clock_check.verified else ():
            if not await asyncio.shield(self._start_sync(core)) or core.spool.unsaved_bytes():
                return False
            core.spool.drop_refiled(entries)
            if not core.spool.refused():
                core.notices.withdraw("refused")
            if not core.clock_check.verified:
                break
        return core.clock_check.verified

    def _follow_receipt(self, core: GatewayCore) -> None:
        """Nodes take reports of changed windows once it names the schedule, so it mends them first."""
        if core.outbox.schedule or core.outbox.assignment or core.outbox.forked:
            self._take_assignment(core)
            self._take_terms(core)
        if self._unmended_for is not None and core.clock_check.verified:
            try:
                self._withdrawn += (withdrawn := rework(core.filing, self._intake.keep_now, time.time()))
            except OSError as error:
                core.notices.tell("disk", f"cannot read the spool: {error.strerror}")
                core.outbox.hold_back_schedule(self._unmended_for)
            else:
                core.outbox.withdrawn.update(entry.key for entry in withdrawn)
                if withdrawn:
                    core.outbox.hold_back_schedule(self._unmended_for)
                self._unmended_for = None
                self._intake.file_kept(time.time())
            self._nudge.set()

    async def _save_terms(self, core: GatewayCore) -> None:
        """They are saved only once no report of the old ones is left, so that a restart would mend again."""
        async with self._saving_terms:
            await self._drop_withdrawn(core)
            if self._withdrawn or self._unmended_for is not None:
                return
            own = self._kept if self._kept.is_for(self._file) else Kept(FORMAT, self._file.site)
            newest, made_s = core.outbox.newest, core.outbox.newest_made_s
            is_news = (newest, made_s) > (own.newest, own.newest_made_s) or core.outbox.proof != own.proof
            if is_news and own.format > 1:
                self._kept = msgspec.structs.replace(
                    own, format=FORMAT, newest=newest, newest_made_s=made_s, proof=core.outbox.proof
                )
            if (kept := self._kept) != self._saved:
                with contextlib.suppress(OSError):  # It is tried again with the next chores.
                    await asyncio.to_thread(kept.save, self._data_dir)
                    self._saved = kept
            if self._kept == self._saved:
                core.outbox.hold_back_schedule(None)

    async def _drop_withdrawn(self, core: GatewayCore) -> None:
        if (count := len(self._withdrawn)) and await asyncio.shield(self._start_sync(core)):
            if core.spool.unsaved_bytes():
                return
            core.spool.drop_refiled(self._withdrawn[:count])
            if await asyncio.shield(self._start_sync(core)):
                del self._withdrawn[:count]

    def _take_assignment(self, core: GatewayCore) -> None:
        kept, file = self._kept, self._file
        # Format 1 has no checksum, and may be the cause. The centre sends the plan again.
        if not kept.is_for(file) or (kept.format == 1 and core.counters["refused"]):
            kept = Kept(FORMAT, file.site)
        if core.outbox.forked:
            text = "it went by a change that the site has lost, and now goes by the site's"
            core.notices.tell("forked", text)
            core.outbox.forked, kept = False, kept.disowning(self._given)
            file = kept.over(self._given)
        given, schedule, core.outbox.assignment, core.outbox.schedule = (
            core.outbox.assignment,
            core.outbox.schedule,
            None,
            None,
        )
        if given and given.plan > file.plan:
            kept = kept.assigned(given, file)
        self._kept = kept.scheduled(schedule, file) if schedule else kept

    def _follow_file(self, core: GatewayCore) -> None:
        try:
            file = self._reload() if self._reload else self._given
            tls_context(file.ca_pem)
            self._given = file
            core.notices.withdraw("file")
        except (VicinalError, OSError) as error:
            core.notices.tell("file", f"carrying on with the old settings: {error}")
        self._take_terms(core)
        if (linked := _LINKED_BY(self._file)) != self._linked:
            self._linked = linked
            self._uplink.relink(Link(self._file, self._data_dir))

    def _take_terms(self, core: GatewayCore) -> None:
        self._kept = self._kept.remembering(self._given)
        file = self._kept.over(self._given)
        old, self._file = self._file, file
        if file != old:
            core.filing.follow(file, time.time())
            self._nudge.set()
        if file.schedule != old.schedule and self._unmended_for is None and changed_since(core.filing):
            self._unmended_for = old.schedule.number if old.schedule else 0

    def _write_status(self, core: GatewayCore) -> None:
        status = control.GatewayState(
            gateway=core.gateway,
            time_s=time.time(),
            held=self._held(),
            clock_vouched=core.clock_check.verified,
            backlog=core.spool.backlog(),
            withheld=core.withheld(),
            refused=core.spool.refused(),
            spool_bytes=core.spool.size(),
            counters=dict(core.counters),
            notices=list(core.notices.current().values()),
            last_error=core.outbox.last_error,
        )
        with contextlib.suppress(OSError):  # a full disk is reported by the spool
            control.write_status(self._data_dir, status)


def _bound(host: str, port: int) -> socket.socket:
    udp = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)
    try:
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        udp.bind((host, port))
    except OSError as error:
        udp.close()
        raise InputError(f"cannot listen for readings on {host}:{port}: {error}") from None
    return udp


def run(
    site_path: Path, gateway_id: str, data_dir: Path | None = None, mqtt: str = "", listen: str = ""
) -> None:
    """Runs one gateway until SIGTERM or SIGINT. The last two are the options of `vicinal gateway`."""
    reload = partial(current_file, Path(site_path), gateway_id)
    file, inputs = reload(), read_inputs(Path(site_path), mqtt, listen)
    make_secrets(Path(site_path), gateway_id)
    raise_file_limit()

    async def main() -> None:
        folder = data_dir or paths.gateway_data(site_path, gateway_id)
        gateway = Gateway(file, Path(folder), reload=reload, inputs=inputs)
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, gateway.stop)
        await gateway.run()

    uvloop.run(main())
