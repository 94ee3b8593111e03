"""A client that reads every window of every district and sensor, and times how long each took to come."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from vicinal.aio import Background, first_good
from vicinal.live.scenario import Story
from vicinal.site.plan import Cell
from vicinal.site.site import Site
from vicinal.testing.readers.http import FAILURES, node_urls, open_session
from vicinal.testing.readers.log import Ask, Read, ReadLog

WAITS = "waits.json"
PATIENCE_S = 60.0
"""How long after its close a window is given up."""
STALL_S = 0.5
"""Another replica is asked when no byte has come for this long."""
RETRY_S = 0.05
RETRY_SHARE = 0.05
"""Of the time that a read has been failing, so that a long outage is not met with a storm of retries."""
SETTLE_S = 15.0
"""How long late data has to be published, at least, before every window is read again."""
STATS = {"district": "avg,sum", "sensor": "avg"}


class Wait(msgspec.Struct, frozen=True):
    """The time from a window's close until the whole answer was in. None if it never came."""

    cell: str
    window: int
    district_s: float | None
    sensor_s: float | None


@dataclass
class _Progress:
    heard_s: float
    """When a node last sent a part of an answer. A failure moves it back, to hasten the next."""


class _Observer:
    """Times the windows of one cell."""

    def __init__(
        self, site: Site, story: Story, cell: Cell, session: aiohttp.ClientSession, log: ReadLog
    ) -> None:
        self._story, self._cell, self._session, self._log = story, cell, session, log
        self._urls = node_urls(site)
        self._writer = ThreadPoolExecutor(1)
        self._background = Background()

    async def run(self) -> list[Wait]:
        story = self._story
        waits = await asyncio.gather(*map(self._follow, story.measured))
        settled_s = story.drained_s + story.timing.window_s * 0.6
        settled_s = max(settled_s, story.at_s(story.late_span[1]) + SETTLE_S)
        await asyncio.sleep(settled_s - time.time())
        await self._read_again(
            [wait.window for wait in sorted(waits, key=lambda wait: wait.sensor_s is None)]
        )
        await self._background.stop()
        self._writer.shutdown()
        return waits

    async def _follow(self, window: int) -> Wait:
        """Every replica is asked for the districts. The first to answer is then asked for the sensors."""
        cell, close_s = self._cell, self._story.timing.close_s(window)
        await asyncio.sleep(close_s - 0.2 - time.time())
        district_s = sensor_s = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(close_s + PATIENCE_S - time.time()):
                first = await self._read(window, "district", STATS["district"], cell.replicas, 0.0)
                district_s = time.time() - close_s
                nodes = sorted(cell.replicas, key=lambda node: node != first)
                await self._read(window, "sensor", STATS["sensor"], nodes, STALL_S)
                sensor_s = time.time() - close_s
        return Wait(cell.id, window, district_s, sensor_s)

    async def _read_again(self, windows: Sequence[int]) -> None:
        """The replicas take turns. It stops at a window that none has, so give it the doubtful ones last."""
        cell = self._cell
        for window in windows:
            turn = window % len(cell.replicas)
            nodes = cell.replicas[turn:] + cell.replicas[:turn]
            try:
                async with asyncio.timeout(PATIENCE_S):
                    for scope in STATS:
                        await self._read(window, scope, "avg,sum", nodes, 4 * STALL_S)
            except TimeoutError:
                return
            await asyncio.wrap_future(self._writer.submit(lambda: None))

    async def _read(self, window: int, scope: str, stats: str, nodes: Sequence[str], stall_s: float) -> str:
        """The node that answered first. The others' answers are kept too, if they come within a second."""
        path = f"/v1/windows/{self._story.timing.start_s(window)}?cell={self._cell.id}&scope={scope}"
        path += f"&stat={stats}&format=arrow&wait=15"
        reads = [
            Read(Ask.WINDOW, node, path, 0, 0, 200, (window, window + 1), scope == "sensor") for node in nodes
        ]
        progress, attempts = _Progress(time.monotonic()), Background()
        fetches = [partial(self._fetch, read, progress, place * stall_s) for place, read in enumerate(reads)]
        try:
            return await first_good(attempts, fetches)
        finally:
            progress.heard_s = math.inf
            self._background.attempt(self._stop_soon(attempts))

    async def _stop_soon(self, attempts: Background) -> None:
        async with attempts:
            await asyncio.sleep(1.0)

    async def _fetch(self, read: Read, progress: _Progress, quiet_s: float) -> str:
        """Once no node has sent a byte for `quiet_s`, asks this one until it answers."""
        while quiet_s and time.monotonic() - progress.heard_s < quiet_s:
            await asyncio.sleep(RETRY_S)
        began_s = time.time()
        while True:
            asked_s, chunks = time.time(), []
            with contextlib.suppress(*FAILURES):
                async with self._session.get(self._urls[read.node] + read.path) as response:
                    async for chunk in response.content.iter_any():
                        chunks.append(chunk)
                        if response.ok:
                            progress.heard_s = max(progress.heard_s, time.monotonic())
                if response.ok:
                    done = msgspec.structs.replace(read, asked_s=asked_s, done_s=time.time())
                    self._writer.submit(self._keep, done, chunks)
                    return read.node
                if response.status in (400, 401):
                    raise RuntimeError(f"{read.node} refused {response.url}: {b''.join(chunks).decode()}")
            progress.heard_s -= STALL_S
            await asyncio.sleep(max(RETRY_S, RETRY_SHARE * (asked_s - began_s)))

    def _keep(self, read: Read, chunks: list[bytes]) -> None:
        self._log.add(read, b"".join(chunks))


def observe(site_path: str, story: Story, folder: str, cell_ids: list[str]) -> None:
    """Writes each cell's answers and waits in the folder."""
    site = Site.open(site_path)

    async def watch(cell_id: str) -> None:
        with contextlib.closing(ReadLog(Path(folder) / cell_id)) as log:
            async with open_session(site, 0) as session:
                waits = await _Observer(site, story, site.cell(cell_id), session, log).run()
        (Path(folder) / f"{cell_id}.{WAITS}").write_bytes(msgspec.json.encode(waits))

    async def run() -> None:
        await asyncio.gather(*map(watch, cell_ids))

    uvloop.run(run())
