"""Open-loop read load: each request leaves at its appointed time, however slow the answers are."""

import asyncio
import contextlib
import gc
import math
import random
import time
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

import msgspec
import numpy as np
import uvloop

from vicinal.core.arrays import Floats
from vicinal.core.sensors.city import City
from vicinal.live.scenario import Story
from vicinal.live.schedule import wait_until
from vicinal.recording.tables.times import parse_time_s
from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import reader_token
from vicinal.site.settings import Node, authority
from vicinal.site.site import Site
from vicinal.testing.readers.log import Ask, Read, ReadLog
from vicinal.testing.readers.raw_http import Wire

TALLY = "reads.msgpack"
MIX = {"district": 0.85, "sensor": 0.12, "map": 0.0248, "history": 0.005, "bulk": 0.0002}
NEWEST = ("district", "sensor")
"""The classes that ask for one newest value."""
RATE_PER_PROCESS = 2000
"""A busier process adds its own queue to the tail: at 5,000, p99 was half as long again."""
SENSORS_WATCHED = 2000
VIEWS = 20
"""One map read in this many is of the sensors in a square kilometre. The rest are of all districts."""
CONNECTIONS_PER_READ = 0.1
"""For each read a second, so that none waits for a connection while answers take under 100 ms."""
CONNECT_AHEAD_S = 3.0
PATIENCE_S = 10.0
TRIES_MAX = 3
ATTEMPT_S = {"district": 2.0, "sensor": 2.0, "map": 5.0, "history": 5.0, "bulk": 10.0}
SHUN_S = 1.0
STALE_S = 15.0
LATEST = "/v1/windows/latest?format=arrow&stat=avg"


class Tally(msgspec.Struct):
    latencies_s: dict[str, list[float]]
    """By class, for the answered reads: from the appointed time until the whole answer was in."""
    refused: dict[str, int]
    """The node said that it was too busy."""
    failed: dict[str, int]
    """No node answered."""
    wrong: dict[str, int]
    """By what was wrong. The values themselves are left to the scorer."""
    lag_s_max: float = 0.0
    """How late this process was in sending a request."""
    dues_s: dict[str, list[float]] = {}
    """The appointed time of each of `latencies_s`."""


class _Row(msgspec.Struct):
    window_end: str
    id: str
    version: int


class _Results(msgspec.Struct):
    results: list[_Row]


def reading_span(story: Story) -> tuple[float, float]:
    """When the crowd reads: once the newest window is a measured one, so that all can be scored."""
    return story.at_s(1) + story.timing.window_s / 2, story.end_s + story.timing.window_s / 2


def is_stale(story: Story, newest_end_s: float, asked_s: float) -> bool:
    """Whether a measured window after the one that ends at `newest_end_s` had to be published by then."""
    stall = story.stall_span_s
    if stall and stall[0] <= asked_s < stall[1] + STALE_S:
        asked_s = stall[0]
    return max(newest_end_s, story.start_s) + story.timing.window_s + STALE_S < asked_s


def skewed(count: int) -> Floats:
    """Zipf's law: of 40 districts, the busiest three get half the reads."""
    weights = np.arange(1.0, count + 1) ** -1.2
    return np.asarray(weights / weights.sum())


async def arrivals(
    rate: float, first_s: float, end_s: float, shares: Floats, rng: np.random.Generator
) -> AsyncIterator[tuple[float, int]]:
    """A Poisson stream. Yields each read's appointed time when that comes, and its pick among `shares`."""
    for second in np.arange(first_s, end_s).tolist():
        due = np.sort(rng.uniform(second, second + 1, rng.poisson(rate)))
        for due_s, pick in zip(
            due.tolist(), rng.choice(len(shares), len(due), p=shares).tolist(), strict=True
        ):
            await wait_until(due_s)
            yield due_s, pick


def menu(site: Site, story: Story, cell_ids: Sequence[str]) -> tuple[list[tuple[str, str, str]], Floats]:
    """Every request about these cells as (class, path, the id that it is about), and the share of each."""
    city: City = site.plans[0].city
    own = [city.district_index[name] for cell in cell_ids for name in site.cell(cell).districts]
    if len(own) < len(city.district_ids):
        city = city.take(np.flatnonzero(np.isin(city.district, own)))
    rng = np.random.default_rng(story.seed)
    districts = [city.district_ids[i] for i in rng.permutation(len(city.district_ids)).tolist()]
    chosen = rng.permutation(len(city))[:SENSORS_WATCHED].tolist()
    sensors = [city.sensor_ids[i] for i in chosen]
    views = [
        f"{LATEST}&scope=sensor&bbox={x - 0.007},{y - 0.005},{x + 0.007},{y + 0.005}"
        for x, y in zip(city.lon[chosen[:50]].tolist(), city.lat[chosen[:50]].tolist(), strict=True)
    ]
    history = f"history?from={story.start_s}&to={story.end_s}"
    bulk = [f"{LATEST}&cell={cell}" for cell in cell_ids]
    groups = [
        ("district", 1.0, [(f"/v1/districts/{quote(name, safe='')}", name) for name in districts]),
        ("sensor", 1.0, [(f"/v1/sensors/{quote(name, safe='')}", name) for name in sensors]),
        ("map", 1 - 1 / VIEWS, [("/v1/districts?stat=avg", "")]),
        ("map", 1 / VIEWS, [(path, "") for path in views]),
        ("history", 0.9, [(f"/v1/districts/{quote(name, safe='')}/{history}", name) for name in districts]),
        ("history", 0.1, [(f"/v1/sensors/{quote(name, safe='')}/{history}", name) for name in sensors]),
        ("bulk", 1.0, [(path, "") for path in bulk]),
    ]
    requests = [(kind, path, name) for kind, _, paths in groups for path, name in paths]
    return requests, np.concatenate([MIX[kind] * share * skewed(len(paths)) for kind, share, paths in groups])


class _Read(NamedTuple):
    due_s: float
    pick: int
    tries: int = 0


class _Crowd:
    """Reads wait in one queue for the next free connection, to whichever node. That wait counts."""

    def __init__(self, site: Site, story: Story, cell_ids: Sequence[str], log: ReadLog) -> None:
        self.tally = Tally({kind: [] for kind in MIX}, Counter(), Counter(), Counter())
        self._site, self._story, self._log = site, story, log
        self._requests, self._shares = menu(site, story, cell_ids)
        self._tls = client_context(site.path) if site.settings.reader_tls else None
        self._queue = asyncio.Queue[_Read]()
        self._open = 0
        """Reads that are queued or under way."""
        self._stamps: dict[tuple[int, int], tuple[float, int]] = {}
        """For each distinct answer to a request: its window's end, and the sum of its versions."""
        self._floors: dict[int, tuple[float, int]] = {}

    async def run(self, rate: float, rng: np.random.Generator) -> None:
        first_s, end_s = reading_span(self._story)
        nodes = self._site.settings.nodes
        await asyncio.sleep(first_s - CONNECT_AHEAD_S - time.time())
        async with asyncio.TaskGroup() as group:
            count = max(4 * len(nodes), math.ceil(CONNECTIONS_PER_READ * rate))
            workers = [group.create_task(self._serve(nodes[i % len(nodes)])) for i in range(count)]
            async for due_s, pick in arrivals(rate, first_s, end_s, self._shares, rng):
                self.tally.lag_s_max = max(self.tally.lag_s_max, time.time() - due_s)
                self._open += 1
                self._queue.put_nowait(_Read(due_s, pick))
            while self._open > self._queue.qsize() or (self._open and time.time() < end_s + PATIENCE_S):
                await asyncio.sleep(0.05)
            for worker in workers:
                worker.cancel()
        while not self._queue.empty():
            self.tally.failed[self._requests[self._queue.get_nowait().pick][0]] += 1

    async def _serve(self, node: Node) -> None:
        """Keeps one connection. While its node is down it takes no reads, so the other nodes get them."""
        head = (
            f" HTTP/1.1\r\nHost: {authority(node.host, node.port)}\r\n"
            f"Authorization: Bearer {reader_token(self._site.path)}\r\n\r\n"
        )
        while True:
            await asyncio.sleep(SHUN_S * (0.5 + random.random()))
            with contextlib.suppress(OSError):
                async with asyncio.timeout(PATIENCE_S):
                    wire = await Wire.open(node.host, node.port, self._tls)
                with contextlib.closing(wire):
                    while True:
                        if not await self._ask(wire, head, await self._queue.get()):
                            if wire.closed:
                                break
                            await asyncio.sleep(SHUN_S)

    async def _ask(self, wire: Wire, head: str, read: _Read) -> bool:
        """Whether the node could answer. If not, the read goes back in the queue."""
        if wire.closed:
            self._queue.put_nowait(read)
            return False
        kind, path, _ = self._requests[read.pick]
        floor, status, body = self._floors.get(read.pick), 0, b""
        given_up = read.tries == TRIES_MAX or time.time() > read.due_s + PATIENCE_S
        if not given_up:
            with contextlib.suppress(ConnectionError):
                status, body = await wire.exchange(f"GET {path}{head}".encode(), ATTEMPT_S[kind])
        if given_up:
            self.tally.failed[kind] += 1
        elif status == 200:
            self.tally.latencies_s[kind].append(time.time() - read.due_s)
            self.tally.dues_s.setdefault(kind, []).append(read.due_s)
            self._check(read.due_s, read.pick, body, floor)
        elif status == 429 or b"overloaded" in body:
            self.tally.refused[kind] += 1
        elif status in (0, 503):
            self._queue.put_nowait(read._replace(tries=read.tries + 1))
            return False
        else:
            self.tally.wrong[f"status {status} for a {kind} read"] += 1
        self._open -= 1
        return True

    def _check(self, due_s: float, pick: int, body: bytes, floor: tuple[float, int] | None) -> None:
        """`floor` is the newest answer to this request that had come in before it was sent."""
        kind, path, name = self._requests[pick]
        key = (pick, hash(body))
        if key not in self._stamps:
            if "format=arrow" in path:
                self._stamps[key] = (0.0, 0)
                self._keep(path, due_s, body)
                return
            rows = msgspec.json.decode(body, type=_Results).results
            if not rows and kind == "history" and not is_stale(self._story, self._story.start_s, due_s):
                return
            if not rows or (name and any(row.id != name for row in rows)):
                self.tally.wrong[f"a {kind} read with no rows, or another id's"] += 1
                return
            self._stamps[key] = parse_time_s(rows[0].window_end), sum(row.version for row in rows)
            self._keep(path, due_s, body)
        if kind in NEWEST:
            stamp = self._stamps[key]
            if floor and stamp < floor:
                self.tally.wrong["an older window or version than an earlier answer"] += 1
            if is_stale(self._story, stamp[0], due_s):
                self.tally.wrong[f"a newest value more than {STALE_S:.0f} s overdue"] += 1
            self._floors[pick] = max(stamp, self._floors.get(pick, stamp))

    def _keep(self, path: str, due_s: float, body: bytes) -> None:
        self._log.add(Read(Ask.NEWEST, "", path, due_s, time.time(), 200), body)


def read(site_path: str, story: Story, folder: str, rate: float, number: int, cell_ids: list[str]) -> None:
    """Logs each distinct answer in the folder's crowd`number`, and writes its tally beside that."""
    site, name = Site.open(site_path), f"crowd{number}"

    async def run() -> Tally:
        with contextlib.closing(ReadLog(Path(folder) / name)) as log:
            crowd = _Crowd(site, story, cell_ids, log)
            gc.freeze()
            await crowd.run(rate, np.random.default_rng([story.seed, number]))
        return crowd.tally

    (Path(folder) / f"{name}.{TALLY}").write_bytes(msgspec.msgpack.encode(uvloop.run(run())))
