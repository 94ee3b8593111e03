"""Many gateways in one process, which cost almost nothing at a window's close.

Each is the real gateway, with its own spool, uplink and TLS connections. It hears a window's readings and
makes its report ahead of time, on a virtual clock, and sends it when a gateway in the field would.
"""

import asyncio
import gc
import logging
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from vicinal.core.arrays import Floats
from vicinal.core.logs import start_logging
from vicinal.core.timing import Timing
from vicinal.gateway import control, datagram
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.service import Gateway
from vicinal.gateway.spool.spool import Entry
from vicinal.live.feeder import SPREAD_S, Fed
from vicinal.live.scenario import Scene, Story
from vicinal.live.sensor_feed import TALLY, city_of
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.settings import read_settings

GATEWAYS_MIN, GATEWAYS_MAX = 100, 2000
"""For one process. Each holds up to seven files open."""
GROUP = 50
"""This many gateways make their reports in one turn, so that a storm of retries cannot starve the rest."""
QUIET_SHARE = 0.2
"""Of a window. Reports are made only after it, when those of the window before have been acknowledged."""


def processes_for(gateways: int, cores: int) -> int:
    return max(1, -(-gateways // GATEWAYS_MAX), min(cores, gateways // GATEWAYS_MIN))


class LightGateway(Gateway):
    """Closes a window when it is told to, and never syncs its spool."""

    async def _close_windows(self, core: GatewayCore) -> None:
        await asyncio.Event().wait()

    def make_reports(self, window: int, readings: Floats) -> tuple[float, list[Entry]]:
        """Spools the window's report. Returns it, with the time at which the gateway would have made it."""
        assert self._core
        core, timing = self._core, self._core.timing
        due_s: float = timing.close_s(window)
        data = datagram.encode(
            self._file.roster.sensors, timing.start_s(window), readings, timing.period_s, simulated=True
        )
        core.hear(data, due_s - timing.period_s + SPREAD_S)
        while True:
            entries, again_s = core.step(due_s)
            if entries or again_s >= timing.close_s(window + 1):
                return due_s, entries
            due_s = again_s

    def send(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._uplink.send(entry)


class _Fleet:
    def __init__(self, site: Path, story: Story, folders: dict[str, Path], tasks: asyncio.TaskGroup) -> None:
        settings = read_settings(site)
        self.fed = Fed()
        self._story, self._folders, self._tasks = story, folders, tasks
        self._files = {name: GatewayFile.load(site, name, settings) for name in folders}
        self._running: dict[str, tuple[LightGateway, asyncio.Task[None]]] = {}
        rosters = [file.roster for file in self._files.values()]
        self._scenes = [
            Scene(story, city_of(rosters[at : at + GROUP]), story.live_s, story.end_s)
            for at in range(0, len(rosters), GROUP)
        ]

    async def start(self, names: Sequence[str]) -> None:
        for name in names:
            gateway = LightGateway(self._files[name], self._folders[name], listen=False)
            self._running[name] = gateway, self._tasks.create_task(gateway.run())
            await gateway.ready.wait()

    async def play(self, number: int) -> None:
        """Does all that the story has for this window, which is counted from its start."""
        story = self._story
        await _sleep_until(story.at_s(number) + QUIET_SHARE * story.timing.window_s)
        await self._follow_outages(number)
        window = story.measured.start + number
        sends: dict[float, list[tuple[LightGateway, list[Entry]]]] = defaultdict(list)
        for scene in self._scenes:
            frame = scene.frame(window)
            heard = np.where(frame.dropped, np.float32(np.nan), frame.truth)
            for name, members in zip(scene.city.gateway_ids, scene.city.members, strict=True):
                if name in self._running:
                    gateway = self._running[name][0]
                    due_s, entries = gateway.make_reports(window, heard[members])
                    sends[due_s].append((gateway, entries))
            await asyncio.sleep(0)
        gc.collect()
        self._tally(story.timing, window, sum(map(len, sends.values())), measured=number >= 0)
        for due_s in sorted(sends):
            await _sleep_until(due_s)
            for gateway, entries in sends[due_s]:
                gateway.send(entries)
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

    def _tally(self, timing: Timing, window: int, gateways: int, measured: bool) -> None:
        self.fed.datagrams += gateways
        self.fed.overdue += gateways * (measured and time.time() > timing.close_s(window))


async def _sleep_until(time_s: float) -> None:
    while (left_s := time_s - time.time()) > 0:
        await asyncio.sleep(max(left_s, 0.001))


def run(site: str, story: Story, folder: str, data: dict[str, str], name: str) -> None:
    """Plays the story for the gateways in `data`, which has each one's folder. It runs until it is killed."""
    start_logging(name, logging.WARNING)

    async def play() -> None:
        async with asyncio.TaskGroup() as tasks:
            fleet = _Fleet(Path(site), story, {name: Path(path) for name, path in data.items()}, tasks)
            await fleet.start(list(data))
            gc.freeze()
            for number in range(-story.lead_in, story.windows + 1):
                await fleet.play(number)
                if number == story.windows - 1:
                    (Path(folder) / f"{name}.{TALLY}").write_bytes(msgspec.json.encode(fleet.fed))

    gc.disable()  # it collects once a window, clear of the close
    uvloop.run(play())
