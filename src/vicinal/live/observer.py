"""A client that reads every window of every district and sensor, and times how long each took to come."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from vicinal.live.answers import ANSWERS, Answer, AnswerLog
from vicinal.live.http import FAILURES, node_urls, open_session
from vicinal.live.scenario import Story
from vicinal.site.plan import Cell
from vicinal.site.site import Site

WAITS = "waits.json"
PATIENCE_S = 60.0
"""How long after its close a window is given up."""
STALL_S = 0.5
"""Another replica is asked when no byte has come for this long."""
RETRY_S = 0.05
SETTLE_S = 15.0
"""How long late data has to be published, at least, before every window is read again."""
STATS = {"district": "avg,sum", "sensor": "avg"}


class Wait(msgspec.Struct, frozen=True):
    """From a window's close until the whole answer was in. None if it never came."""

    cell: str
    window: int
    district_s: float | None
    sensor_s: float | None


class _Observer:
    """Of one cell."""

    def __init__(
        self, site: Site, story: Story, cell: Cell, session: aiohttp.ClientSession, log: AnswerLog
    ) -> None:
        self._story, self._cell, self._session, self._log = story, cell, session, log
        self._urls = node_urls(site)
        self._writer = ThreadPoolExecutor(1)
        self._stragglers: set[asyncio.Task[str]] = set()

    async def run(self) -> list[Wait]:
        story = self._story
        waits = await asyncio.gather(*map(self._follow, story.measured))
        settled_s = max(story.end_s + story.timing.window_s * 0.6, story.at_s(story.late_span[1]) + SETTLE_S)
        await asyncio.sleep(settled_s - time.time())
        await self._read_again()
        for task in self._stragglers:
            task.cancel()
        await asyncio.gather(*self._stragglers, return_exceptions=True)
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

    async def _read_again(self) -> None:
        """The replicas take turns. A window that none of them has is left for the scorer to miss."""
        cell = self._cell
        for window in self._story.measured:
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
        cell, path = self._cell, f"/v1/windows/{self._story.timing.start_s(window)}"
        query = {"cell": cell.id, "scope": scope, "stat": stats, "format": "arrow", "wait": "15"}
        progress = [time.monotonic()]
        waiting, tasks = list(nodes), list[asyncio.Task[str]]()
        try:
            while True:
                if waiting and (not tasks or time.monotonic() - progress[0] >= stall_s):
                    fetch = self._fetch(waiting.pop(0), path, query, f"{cell.id} {window} {scope}", progress)
                    tasks.append(asyncio.create_task(fetch))
                    progress[0] = time.monotonic()
                    continue
                timeout_s = RETRY_S if waiting else None
                done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if done:
                    return done.pop().result()
        finally:
            for task in tasks:
                self._stragglers.add(task)
                task.add_done_callback(self._stragglers.discard)
                asyncio.get_running_loop().call_later(1.0, task.cancel)

    async def _fetch(
        self, node: str, path: str, query: dict[str, str], key: str, progress: list[float]
    ) -> str:
        """Asks one node until it answers."""
        while True:
            asked_s, chunks = time.time(), []
            with contextlib.suppress(*FAILURES):
                async with self._session.get(self._urls[node] + path, params=query) as response:
                    async for chunk in response.content.iter_any():
                        chunks.append(chunk)
                        if response.ok:
                            progress[0] = time.monotonic()
                if response.ok:
                    self._writer.submit(self._keep, chunks, key, asked_s, time.time())
                    return node
                if response.status in (400, 401):
                    raise RuntimeError(f"{node} refused {response.url}: {b''.join(chunks).decode()}")
            progress[0] = 0.0
            await asyncio.sleep(RETRY_S)

    def _keep(self, chunks: list[bytes], key: str, asked_s: float, read_s: float) -> None:
        self._log.add(Answer(b"".join(chunks), False, key, asked_s, read_s))


def observe(site_path: str, story: Story, folder: str, cell_ids: list[str]) -> None:
    """Writes each cell's answers and waits in the folder."""
    site = Site.open(site_path)

    async def watch(cell_id: str) -> None:
        with contextlib.closing(AnswerLog(Path(folder) / f"{cell_id}.{ANSWERS}")) as log:
            async with open_session(site, 0) as session:
                waits = await _Observer(site, story, site.cell(cell_id), session, log).run()
        (Path(folder) / f"{cell_id}.{WAITS}").write_bytes(msgspec.json.encode(waits))

    async def run() -> None:
        await asyncio.gather(*map(watch, cell_ids))

    uvloop.run(run())
