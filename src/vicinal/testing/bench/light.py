"""Many gateways in one process, which cost little at a window's close.

Each is the real gateway, with its own spool, uplink and sockets. It takes its reports from the tape,
and sends each when a gateway in the field would.
"""

import asyncio
import gc
import logging
import os
import random
import socket
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from importlib import import_module
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from vicinal.core.process import start_logging
from vicinal.core.reports.report import decode_report
from vicinal.gateway import control
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.intake import Intake
from vicinal.gateway.service import CHORES_S, Gateway
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.uplink.datagrams import Datagrams
from vicinal.gateway.uplink.udp_exchange import Exchanger
from vicinal.live.field.feeder import Fed
from vicinal.live.field.sensor_feed import TALLY
from vicinal.live.scenario import Story
from vicinal.live.schedule import wait_until
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.port_allocation import LOOPBACK
from vicinal.site.settings import read_settings
from vicinal.testing.bench import tape

ACKS = "acks.msgpack"
GATEWAYS_MIN, GATEWAYS_MAX = 100, 2500
"""For one process. Each holds up to ten files open."""
GATEWAYS_PER_CORE = 400
"""Past this, the reports must be recorded before the run."""
QUIET_SHARE = 0.5
"""Of a window. Reports are spooled only after it, when those of the window before have been published."""
_IP_BIND_ADDRESS_NO_PORT = 24
"""Linux's option that leaves the choice of a port to `connect`. `bind` slows badly among very many."""

Acks = dict[int, list[float]]
"""By window: how long after its close each report was acknowledged, but for those sent late."""


def processes_for(gateways: int, cores: int) -> int:
    return max(1, -(-gateways // GATEWAYS_MAX), min(cores, gateways // GATEWAYS_MIN))


def _own_address() -> str:
    """This process's loopback address, since one has ports for only 28,000 sockets. Only Linux has many."""
    return str(IPv4Address(LOOPBACK) + os.getpid()) if sys.platform == "linux" else ""


class _OwnAddressLoop(uvloop.Loop):
    async def create_connection(self, protocol_factory: Any, *address: Any, **options: Any) -> Any:
        if not _own_address() or LOOPBACK not in address:
            return await super().create_connection(protocol_factory, *address, **options)
        with socket.socket() as caller:
            caller.setblocking(False)
            caller.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
            caller.bind((_own_address(), 0))
            await self.sock_connect(caller, address)
            return await super().create_connection(
                protocol_factory, sock=socket.socket(fileno=caller.detach()), **options
            )


class LightGateway(Gateway):
    """Closes no window itself, never syncs its spool, and does only those chores that a node can notice."""

    _may_be_held = True
    """Once the uplink is found free, the hold's file is not looked for again until the next report."""

    async def _close_windows(self, core: GatewayCore) -> None:
        await asyncio.Event().wait()

    async def _do_chores(self, core: GatewayCore) -> None:
        await asyncio.sleep(1 + 2 * random.random())
        while True:
            await asyncio.sleep(self._uplink.until_quiet_s())
            await self._follow_changes(core)
            self._uplink.warm()
            await asyncio.sleep(CHORES_S * (0.5 + random.random()))

    async def _tidy_log(self, intake: Intake) -> None:
        await asyncio.Event().wait()

    async def _take_held(self, intake: Intake) -> None:
        await asyncio.Event().wait()

    async def _save_kept(self) -> None:
        pass

    def _held(self) -> bool:
        self._may_be_held = self._may_be_held and super()._held()
        return self._may_be_held

    def spool(self, window: int, recorded: bytes) -> Entry:
        assert self._core
        core, self._may_be_held = self._core, super()._held()
        report = msgspec.structs.replace(decode_report(recorded), window=window, site=core.site)
        return core.spool.add(
            window, core.clock.origin, msgspec.msgpack.encode(report), b"", core.clock.basis
        )

    def send(self, entry: Entry) -> None:
        self._uplink.send(entry)

    def hang_up(self) -> None:
        self._uplink.link.hang_up()


class _Fleet:
    def __init__(self, site: Path, story: Story, folders: dict[str, Path], tasks: asyncio.TaskGroup) -> None:
        settings = read_settings(site)
        self.fed = Fed()
        self.acks: Acks = defaultdict(list)
        self._story, self._folders, self._tasks = story, folders, tasks
        self._files = {name: GatewayFile.load(site, name, settings) for name in folders}
        self._running: dict[str, tuple[LightGateway, asyncio.Task[None]]] = {}
        self._flapping = {number: set(names) for number, names in story.flapping(list(folders)).items()}
        self._put_off: list[tape.Made] = []
        """The reports of the gateways that flapped in the window before."""
        self._reels = [
            tape.play(site, story, [self._files[name] for name in reel]) for reel in tape.reels(list(folders))
        ]

    async def start(self, names: Sequence[str]) -> None:
        for name in names:
            on_stored = None if name in self._story.late else partial(self._note_stored, name)
            gateway = LightGateway(self._files[name], self._folders[name], on_stored, listen=False)
            self._running[name] = gateway, self._tasks.create_task(gateway.run())
        for name in names:
            await self._running[name][0].ready.wait()

    def _note_stored(self, name: str, entry: Entry) -> None:
        if name not in self._flapping.get(entry.window - self._story.measured.start, ()):
            self.acks[entry.window].append(time.time() - self._story.timing.close_s(entry.window))

    async def play(self, number: int) -> None:
        """Does all that the story has for this window, which is counted from its start."""
        story = self._story
        await self._follow_outages(number)
        window, close_s = story.measured.start + number, story.at_s(number + 1)
        flapping, put_off, self._put_off = self._flapping.get(number, ()), self._put_off, []

        def spooled(made: tape.Made, of_window: int) -> tuple[float, LightGateway, Entry]:
            gateway = self._running[made.gateway][0]
            return close_s + made.delay_s, gateway, gateway.spool(of_window, made.report)

        sends = [spooled(made, window - 1) for made in put_off]
        for reel in self._reels:
            reports = next(reel)
            self._put_off += [made for made in reports if made.gateway in flapping]
            sends += [spooled(made, window) for made in reports if made.gateway not in flapping]
            await asyncio.sleep(0)
        random.shuffle(sends)  # Neighbours that reported in turn would complete their cell early.
        sends.sort(key=lambda send: send[0])
        gc.collect()
        gc.freeze()
        self.fed.datagrams += len(sends)
        if number >= 0 and time.time() > close_s:
            self.fed.overdue += len(sends)
        if story.reconnect_s and story.timing.window_at(story.reconnect_s) == window:
            await wait_until(story.reconnect_s)
            for gateway, _ in self._running.values():
                gateway.hang_up()
        for place, (due_s, gateway, entry) in enumerate(sends, 1):
            await wait_until(due_s)
            gateway.send(entry)
            if (
                place.bit_count() == 1
            ):  # The first reports leave at once, and receipts cannot starve the last.
                await asyncio.sleep(0)
            if number >= 0:
                self.fed.lag_s_max = max(self.fed.lag_s_max, time.time() - due_s)

    async def _follow_outages(self, number: int) -> None:
        story = self._story
        dark, late = ([name for name in names if name in self._files] for names in (story.dark, story.late))
        if number == story.dark_span[0]:
            for name in dark:
                self._running.pop(name)[1].cancel()
        if number == story.dark_span[1]:
            await self.start(dark)
        if number in story.late_span:
            for name in late:
                (control.hold if number == story.late_span[0] else control.resume)(self._folders[name])


def run(site: str, story: Story, folder: str, data: dict[str, str], name: str) -> None:
    """Plays the story for the gateways in `data`, which has each one's folder. It runs until it is killed."""
    start_logging(name, logging.WARNING)
    Datagrams.enabled, Exchanger.loopback_source = not story.https, _own_address()
    import_module("cryptography")  # Without the C extension, its cipher is the quicker. See `site.auth.ccm`.

    async def play() -> None:
        async with asyncio.TaskGroup() as tasks:
            fleet = _Fleet(Path(site), story, {name: Path(path) for name, path in data.items()}, tasks)
            await fleet.start(list(data))
            for number in story.played:
                await wait_until(story.at_s(number) + QUIET_SHARE * story.timing.window_s)
                if number == story.windows:
                    (Path(folder) / f"{name}.{TALLY}").write_bytes(msgspec.json.encode(fleet.fed))
                    (Path(folder) / f"{name}.{ACKS}").write_bytes(msgspec.msgpack.encode(fleet.acks))
                await fleet.play(number)

    gc.disable()  # it collects once a window, clear of the close
    with asyncio.Runner(loop_factory=_OwnAddressLoop) as runner:
        runner.run(play())
