"""The running gateway: its socket, its timers and its disk."""

import asyncio
import contextlib
import fcntl
import random
import signal
import socket
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import uvloop

from vicinal.core.errors import InputError, VicinalError
from vicinal.gateway import control
from vicinal.gateway.assignment import Kept, read_kept
from vicinal.gateway.core import Desk
from vicinal.gateway.filewatch import current_file
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Entry, Spool, sync
from vicinal.gateway.tasks import Tasks
from vicinal.gateway.uplink.http import Link, tls_context
from vicinal.gateway.uplink.replica_selection import until_quiet_s
from vicinal.gateway.uplink.sender import Uplink
from vicinal.site import paths
from vicinal.site.gateway_file import GatewayFile

SYNC_WAIT_S = 0.1
"""A slow card delays a report by no more than this. The sync goes on while the report travels."""
CHORES_S = 5.0
STATUS_S = 30.0
RECEIVE_BUFFER_BYTES = 1 << 20

_DROPPED = {
    "unknown_sensor": "readings came from sensors that are not on this gateway's list",
    "too_early": "readings were dropped because they are stamped in the future: check the clocks",
    "too_old": "readings were dropped because they are stamped too long ago: check the clocks",
}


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
    ) -> None:
        self._given, self._kept, self._data_dir = file, read_kept(data_dir), data_dir
        self._file = self._kept.over(file) if self._kept else file
        self._on_stored, self._listen, self._reload = on_stored, listen, reload
        self._desk: Desk | None = None
        self._syncing: asyncio.Task[None] | None = None
        self._nudge = asyncio.Event()
        self._told: dict[str, int] = {}
        self._stopping = False
        self.ready = asyncio.Event()
        """Set once it hears datagrams."""

    def hear(self, data: bytes) -> None:
        if self._desk and self._desk.hear(data, time.time()):
            self._nudge.set()

    def datagram_received(self, data: bytes, addr: object) -> None:
        self.hear(data)

    def stop(self) -> None:
        """Makes `run` spool the open windows and return."""
        self._stopping = True
        self._nudge.set()

    async def run(self) -> None:
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(_locked(self._data_dir))
            notices = Notices(self._file.roster.gateway)
            desk = Desk(self._file, Spool(self._data_dir, notices), notices, time.time())
            self._tasks = tasks = Tasks()
            self._uplink = Uplink(desk, Link(self._file), tasks, self._held, self._on_stored)
            stack.callback(lambda: self._uplink.link.close())
            stack.push_async_callback(tasks.close)
            stack.callback(setattr, self, "_desk", None)
            self._desk = desk
            if self._listen:
                loop = asyncio.get_running_loop()
                udp = stack.enter_context(_bound(self._file))
                transport, _ = await loop.create_datagram_endpoint(lambda: self, sock=udp)
                stack.callback(transport.close)
            self.ready.set()
            tasks.start(self._uplink.run())
            tasks.start(self._do_chores(desk))
            await tasks.watch(tasks.start(self._close_windows(desk)))
            desk.flush()
            await self._sync(desk)
            self._write_status(desk)

    def _held(self) -> bool:
        return control.is_held(self._data_dir)

    async def _close_windows(self, desk: Desk) -> None:
        loop, origin = asyncio.get_running_loop(), desk.clock.origin
        while not self._stopping:
            self._nudge.clear()
            entries, again_s = desk.step(time.time())
            if entries:
                if self._syncing is None or self._syncing.done():
                    self._syncing = self._tasks.start(self._sync(desk))
                await asyncio.wait([self._syncing], timeout=SYNC_WAIT_S)
            for entry in entries:
                self._uplink.send(entry)
            if desk.clock.origin != origin:
                origin = desk.clock.origin
                self._uplink.wake()
            # Timers count whole milliseconds, and the wall clock may be set meanwhile.
            timer = loop.call_later(min(again_s - time.time() + 0.001, CHORES_S), self._nudge.set)
            try:
                await self._nudge.wait()
            finally:
                timer.cancel()

    async def _sync(self, desk: Desk) -> None:
        while files := desk.spool.take_unsynced():
            try:
                await asyncio.to_thread(sync, files)
            except OSError as error:
                desk.notices.tell("disk", f"cannot sync the spool: {error.strerror}")

    async def _do_chores(self, desk: Desk) -> None:
        chance, tidied_s = random.SystemRandom().random, -STATUS_S
        await asyncio.sleep(1 + 2 * chance())
        while True:
            await asyncio.sleep(until_quiet_s(time.time(), desk.timing, chance()))
            await self._take_assignment(desk)
            self._follow_file(desk)
            self._tell_drops(desk)
            self._uplink.warm()
            try:
                if control.take_trust_clock(self._data_dir):
                    for origin in desk.spool.waiting().keys() - {desk.clock.origin}:
                        desk.spool.vouch(origin)
                    self._uplink.wake()
                if time.monotonic() - tidied_s >= STATUS_S:
                    tidied_s = time.monotonic()
                    self._write_status(desk)
                    desk.spool.tidy(desk.clock.origin)
                    desk.spool.save_unsaved()
            except OSError as error:
                desk.notices.tell("disk", f"cannot write the spool: {error.strerror}")
            await asyncio.sleep(CHORES_S * (0.5 + chance()))

    async def _take_assignment(self, desk: Desk) -> None:
        given, desk.assignment = desk.assignment, None
        if given and given.plan > self._file.plan:
            self._kept = Kept.of(given, self._file, desk.timing.window_at(time.time()))
            self._follow_file(desk)
            with contextlib.suppress(OSError):  # after a restart the centre sends it again
                await asyncio.to_thread(self._kept.save, self._data_dir)

    def _follow_file(self, desk: Desk) -> None:
        try:
            file = self._reload() if self._reload else self._given
            tls_context(file.ca_pem)
            self._given = file
            desk.notices.withdraw("file")
        except (VicinalError, OSError) as error:
            desk.notices.tell("file", f"carrying on with the old settings: {error}")
        file = self._kept.over(self._given) if self._kept else self._given
        old, self._file = self._file, file
        if file != old:
            desk.follow(file)
            self._nudge.set()
        if (file.links, file.token, file.ca_pem) != (old.links, old.token, old.ca_pem):
            self._uplink.relink(Link(file))

    def _tell_drops(self, desk: Desk) -> None:
        for name, text in _DROPPED.items():
            if desk.counters[name] > self._told.get(name, 0):
                self._told[name] = desk.counters[name]
                desk.notices.tell(name, f"{desk.counters[name]:,} {text}")
        if desk.vouched and (count := desk.withheld()):
            desk.notices.tell("withheld", f"{count:,} reports are withheld: their clock was never confirmed")
        else:
            desk.notices.withdraw("withheld")

    def _write_status(self, desk: Desk) -> None:
        status = control.Status(
            gateway=desk.gateway,
            time_s=time.time(),
            held=self._held(),
            clock_vouched=desk.vouched,
            backlog=desk.spool.backlog(),
            withheld=desk.withheld(),
            refused=desk.spool.refused(),
            spool_bytes=desk.spool.size(),
            counters=dict(desk.counters),
            notices=list(desk.notices.current().values()),
            last_error=desk.last_error,
        )
        with contextlib.suppress(OSError):  # a full disk is reported by the spool
            control.write_status(self._data_dir, status)


@contextlib.contextmanager
def _locked(data_dir: Path) -> Iterator[None]:
    data_dir.mkdir(parents=True, exist_ok=True)
    with (data_dir / "lock").open("ab", buffering=0) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"another gateway is already running on {data_dir}") from None
        yield


def _bound(file: GatewayFile) -> socket.socket:
    udp = socket.socket(socket.AF_INET6 if ":" in file.udp_host else socket.AF_INET, socket.SOCK_DGRAM)
    try:
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        udp.bind((file.udp_host, file.udp_port))
    except OSError as error:
        udp.close()
        raise InputError(f"cannot listen for readings on {file.udp_host}:{file.udp_port}: {error}") from None
    return udp


def run(site_path: Path, gateway_id: str, data_dir: Path | None = None) -> None:
    """Runs one gateway until SIGTERM or SIGINT."""
    reload = partial(current_file, Path(site_path), gateway_id)
    file = reload()

    async def main() -> None:
        folder = data_dir or paths.gateway_data(site_path, gateway_id)
        gateway = Gateway(file, Path(folder), reload=reload)
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, gateway.stop)
        await gateway.run()

    uvloop.run(main())
