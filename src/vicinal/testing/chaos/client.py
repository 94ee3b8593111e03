"""Readers that hop between nodes and write down every answer. They know nothing of the faults.

They reach every node directly, so in a partition they are on both sides at once. All share one clock, which
lets the judge tell whether one read ended before another began.
"""

import asyncio
import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from vicinal.aio import Background
from vicinal.live.scenario import Story
from vicinal.site.files import write_atomic
from vicinal.site.site import Site
from vicinal.testing.chaos import health
from vicinal.testing.chaos.checkers.deliveries import corrections_take_s
from vicinal.testing.chaos.checkers.pages import Page
from vicinal.testing.chaos.history import WATCH, Watch, load_joined
from vicinal.testing.chaos.receiver import receiving
from vicinal.testing.chaos.workload import Question, Questions
from vicinal.testing.readers.http import FAILURES, node_urls, open_session
from vicinal.testing.readers.log import Ask, Read, ReadLog

ANSWER_S = 8.0
HOP_S = 0.3
"""A reader moves on after this long, though it still records a later answer."""
POINT_SHARE = 0.05
"""So many reads of points come on top of the others."""
WATCH_S = 45.0
SETTLE_S = 120.0
CALM_S = 8.0
"""The last reads wait until the nodes have had nothing left to do for this long."""
FINAL_S = 30.0
FINAL_BEATS = 6
"""The change feed is followed for this many more heartbeats."""
LONG_RUN_S = 120
"""After a run this long, the receivers stay open for its last corrections."""


class _Event(msgspec.Struct):
    window_start: str
    serial: int


class _Recorder:
    def __init__(
        self, site: Site, story: Story, session: aiohttp.ClientSession, folder: Path, log: ReadLog
    ) -> None:
        self._site, self._story, self._session, self._folder, self._log = site, story, session, folder, log
        self._urls = node_urls(site)
        self._random = random.Random(story.seed)
        self._questions = Questions(site.plans[0].city, story, self._random)
        self._writer = ThreadPoolExecutor(1)
        self._background = Background()
        self._start = self._background.spawn
        self._cursor = ""
        self._beats = 0
        self.stall_s_max = 0.0

    async def run(self, reads_per_s: float) -> None:
        with self._writer:
            async with self._background:
                await self._follow_story(reads_per_s)
            # An alert that has ended since the last listing may be past the first page, which is all that the
            # other reads see. The judge would take it for open.
            await asyncio.gather(*(self._list_alerts(node, again=True) for node in self._urls))

    async def _follow_story(self, reads_per_s: float) -> None:
        story = self._story
        await asyncio.sleep(story.start_s - time.time())
        for work in (
            self._feel_stalls(),
            self._follow_feed(),
            self._hop(reads_per_s),
            self._ask_points(reads_per_s),
        ):
            self._start(work)
        for window in story.measured:
            await asyncio.sleep(story.timing.close_s(window) - 0.2 - time.time())
            self._meet_new_nodes()
            first = asyncio.Event()
            for node in self._urls:
                self._start(self._watch(window, node, first))
        await self._settle()
        corrected_s = time.time() + corrections_take_s(story.timing)
        await asyncio.gather(*map(self._read_finally, self._urls))
        beats, until_s = self._beats, time.time() + FINAL_S
        while self._beats < beats + FINAL_BEATS and time.time() < until_s:
            await asyncio.sleep(0.1)
        if story.end_s - story.start_s >= LONG_RUN_S:
            await asyncio.sleep(corrected_s - time.time())

    def _meet_new_nodes(self) -> None:
        if new := load_joined(self._folder).keys() - self._urls.keys():
            urls = node_urls(Site.open(self._site.path))
            self._urls = self._urls | {node: urls[node] for node in sorted(new)}

    async def _ask(self, question: Question, node: str, timeout_s: float = ANSWER_S) -> int:
        return (await self._get(question, node, timeout_s))[0]

    async def _get(self, question: Question, node: str, timeout_s: float) -> tuple[int, bytes]:
        asked_s, status, body = time.time(), 0, b""
        ask, path, windows, whole, district = question
        with contextlib.suppress(*FAILURES):
            async with (
                asyncio.timeout(timeout_s),
                self._session.get(self._urls[node] + question.path) as reply,
            ):
                body, status = await reply.read(), reply.status
        degraded = status == 503 and b'"readable_from"' in body
        read = Read(ask, node, path, asked_s, time.time(), status, windows, whole, (0, 0), district, degraded)
        self._writer.submit(self._log.add, read, body)
        return status, body

    async def _tour(self, question: Question, but: str = "", chance: random.Random | None = None) -> None:
        """The same question to one node after another, which is when a stale answer shows."""
        nodes = [node for node in self._urls if node != but]
        for node in (chance or self._random).sample(nodes, len(nodes)):
            await asyncio.wait([self._start(self._ask(question, node))], timeout=HOP_S)

    async def _hop(self, reads_per_s: float) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(reads_per_s / len(self._urls)))
            self._start(self._tour(self._questions.draw(time.time())))

    async def _ask_points(self, reads_per_s: float) -> None:
        chance = random.Random(f"points {self._story.seed}")
        while True:
            await asyncio.sleep(chance.expovariate(POINT_SHARE * reads_per_s / len(self._urls)))
            self._start(self._tour(self._questions.point(time.time(), chance), chance=chance))

    async def _watch(self, window: int, node: str, first: asyncio.Event) -> None:
        close_s = self._story.timing.close_s(window)
        while await self._ask(self._questions.watch(window), node) != 200:
            if (waited_s := time.time() - close_s) > max(WATCH_S, 4 * self._story.timing.window_s):
                return
            await asyncio.sleep(0.05 if waited_s < 5 else 0.25)
        if not first.is_set():
            first.set()
            self._start(self._tour(self._questions.newest(), but=node))
            await self._ask(self._questions.whole(Ask.WINDOW, window), node)

    async def _follow_feed(self) -> None:
        while True:
            node = self._random.choice(list(self._urls))
            with contextlib.suppress(*FAILURES):
                async with asyncio.timeout(self._random.uniform(1, 6)):
                    await self._listen(node)
            await asyncio.sleep(0.05)

    async def _listen(self, node: str) -> None:
        path, asked_s = f"/v1/changes?stat=avg&from={self._story.start_s}", time.time()
        url = self._urls[node] + ("/v1/changes?stat=avg" if self._cursor else path)
        async with self._session.get(
            url, headers={"Last-Event-ID": self._cursor} if self._cursor else {}
        ) as reply:
            if not reply.ok:
                read = Read(Ask.FEED, node, "/v1/changes", asked_s, time.time(), reply.status)
                self._writer.submit(self._log.add, read, await reply.read())
                return
            rest = b""
            async for chunk in reply.content.iter_any():
                *events, rest = (rest + chunk).split(b"\n\n")
                for event in events:
                    self._take_event(
                        dict(line.partition(b": ")[::2] for line in event.splitlines()), node, asked_s
                    )

    def _take_event(self, fields: dict[bytes, bytes], node: str, asked_s: float) -> None:
        self._cursor = fields.get(b"id", b"").decode() or self._cursor
        self._beats += fields.get(b"event") == b"heartbeat"
        if fields.get(b"event") == b"results":
            read = Read(Ask.FEED, node, "/v1/changes", asked_s, time.time(), 200)
            self._writer.submit(self._log.add, read, fields[b"data"])
            event = msgspec.json.decode(fields[b"data"], type=_Event)
            if event.serial > 1:
                self._start(self._tour(self._questions.revised(event.window_start), but=node))

    async def _settle(self) -> None:
        until_s, busy_s = time.time() + SETTLE_S, time.time()
        while time.time() < min(until_s, busy_s + CALM_S):
            await asyncio.sleep(0.5)
            self._meet_new_nodes()
            idle = health.idle_nodes(Site.open(self._site.path))
            if await health.unhealthy(self._session, self._urls, backlog=True, idle=idle):
                busy_s = time.time()

    async def _read_finally(self, node: str) -> None:
        """A node that refuses for long is given up, and the judge finds its answers missing."""
        for question in self._questions.final():
            until_s = time.time() + FINAL_S
            while await self._ask(question, node, FINAL_S) not in (200, 404):
                if time.time() > until_s:
                    return
                await asyncio.sleep(0.2)
            await asyncio.wrap_future(self._writer.submit(lambda: None))
        await self._list_alerts(node)

    async def _list_alerts(self, node: str, again: bool = False) -> None:
        """Page by page, back to the first that ended."""
        to, until_s = None, time.time() + FINAL_S
        while time.time() < until_s:
            status, body = await self._get(self._questions.final_alerts(to, again), node, FINAL_S)
            with contextlib.suppress(msgspec.DecodeError):
                page = msgspec.json.decode(body, type=Page)
                if status == 200 and not (page.unavailable or page.incomplete):
                    if not (to := page.next):
                        return
                    continue
            await asyncio.sleep(0.2)

    async def _feel_stalls(self) -> None:
        while (before_s := time.time()) < self._story.end_s:
            await asyncio.sleep(0.05)
            self.stall_s_max = max(self.stall_s_max, time.time() - before_s - 0.05)


async def _feel_disk(path: Path, until_s: float) -> float:
    """The longest of one small synced write a second."""
    longest_s = 0.0
    while (before_s := time.time()) < until_s:
        await asyncio.to_thread(write_atomic, path, b".")
        longest_s = max(longest_s, time.time() - before_s)
        await asyncio.sleep(1.0)
    return longest_s


def record(site_path: str, story: Story, folder: str, reads_per_s: float) -> None:
    """Returns once the story is over, the nodes have settled, and each has been asked for every window."""
    site = Site.open(site_path)

    async def run() -> Watch:
        with contextlib.closing(ReadLog(Path(folder))) as log:
            async with open_session(site, 0) as session, receiving(site.path, Path(folder)):
                recorder = _Recorder(site, story, session, Path(folder), log)
                probe = Path(folder) / "probe"
                syncing = asyncio.create_task(_feel_disk(probe, story.end_s))
                await recorder.run(reads_per_s)
        return Watch(recorder.stall_s_max, await syncing, time.time())

    (Path(folder) / WATCH).write_bytes(msgspec.json.encode(uvloop.run(run())))
