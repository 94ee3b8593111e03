"""Everything that a route's handler can use."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import zstandard
from cachetools import LRUCache

from vicinal.aio import Background
from vicinal.api.feed.watcher import Watchers
from vicinal.api.history.missed import MissedWindows
from vicinal.api.http.admission import Limits
from vicinal.api.http.certificate import CityCertificate
from vicinal.api.http.request_metrics import Traffic
from vicinal.api.query import remote
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import Coordinator
from vicinal.api.query.local_replica import LocalReplica, floor_of, series_cache
from vicinal.api.query.requests import NewestPoints, Point, Readable
from vicinal.api.workers import Workers
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.timing import time_text
from vicinal.replication.store import FOREVER
from vicinal.results.table import Values
from vicinal.schema.errors import NotFound
from vicinal.schema.upstream import NodeStatus, Upstream
from vicinal.site import map_file
from vicinal.site.auth.tokens import Access
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

if TYPE_CHECKING:
    from vicinal.api.points import Points

RENDERED_BYTES_MAX = 64 << 20
VALUE_ROWS_MAX = 300_000
COUNT_ROWS = 100
"""What a count of asks weighs in the cache of values, in rows."""
KEY_BYTES = 500
PLAN_PATIENCE_S = 2.0
"""Nodes take up a new plan moments apart, so a peer's request may come just ahead of its cell."""


class ReadNode:
    def __init__(
        self,
        site: Site,
        name: str,
        data_dir: Path,
        upstream: Upstream,
        access: Access | None = None,
        workers: Workers | None = None,
    ) -> None:
        self.name = name
        self.data_dir = data_dir
        self.upstream = upstream
        self.catalog = Catalog(site, data_dir)
        self.access = access or Access(site.path, data_dir)
        self.certificate = CityCertificate(site, name)
        self.limits = Limits()
        self.traffic = Traffic()
        self.workers = workers or Workers(site.path, data_dir)
        self.reads = Coordinator(name, self.catalog, self.replica, upstream, self.limits)
        self.watchers = Watchers(self.reads, self.catalog)
        self.missed = MissedWindows(site, self.reads)
        self.background = Background()
        self.rendered: LRUCache[Hashable, bytes] = LRUCache(RENDERED_BYTES_MAX, _size_of_fragment)
        """Fragments of answers. A key names a serial, so what it holds is never out of date."""
        self.owner_rows: dict[Hashable, bytes] = {}
        """The same for single sensors and districts. It is emptied when full, as an LRU costs each read."""
        self.values: LRUCache[Hashable, Values | int] = LRUCache(VALUE_ROWS_MAX, _rows_of)
        """Every row of a busy block at one confidence, or until then how often it has been asked."""
        self._rendering: dict[Hashable, asyncio.Future[bytes]] = {}
        self._replicas: dict[str, LocalReplica] = {}
        self._repair: asyncio.Task[None] | None = None
        self._series = series_cache()
        self._disk = ThreadPoolExecutor(1, "archive")

    @property
    def site(self) -> Site:
        return self.catalog.site

    @cached_property
    def points(self) -> "Points":
        # A node that is never asked for a point need not load SciPy.
        from vicinal.api.points import Points

        return Points(self.catalog, self.limits.renders)

    async def point(self, cell: str, asked: Point | NewestPoints) -> bytes | None:
        """Works the answer out on this node, from a confirmed block."""
        if not (entry := await self.reads.block(cell, asked.window if isinstance(asked, Point) else None)):
            return None
        if isinstance(asked, Point):
            return await self.points.answer(entry, asked.spot, asked.selection)
        bodies = await self.points.answers(entry, asked.spots, asked.selection)
        return zstandard.compress(b"\n".join(bodies), 1)

    def note_failure(self, error: Exception) -> None:
        """Tells the node if a read has met damage outside any replica, as in a sensor list."""
        if isinstance(error, Damaged) and (self._repair is None or self._repair.done()):
            self._repair = self.background.attempt(self.upstream.damaged("", 0))

    def due(self) -> Configuration:
        """The configuration that is due now. A label or a name applies from then, whatever is published."""
        return self.site.due(self.site.settings.timing.window_at(self.access.now_s()))

    def replica(self, cell: str) -> LocalReplica:
        if not self.catalog.knows(cell):
            raise NotFound(f"node {self.name} does not replicate a cell {cell!r}")
        if self.name not in self.site.cell(cell).replicas:
            raise Unavailable(f"node {self.name} is not a replica of cell {cell}")
        if cell not in self._replicas:
            self._replicas[cell] = LocalReplica(
                cell, self.catalog, self.upstream, self._disk, self.workers, self._series, self.point
            )
        return self._replicas[cell]

    async def answer_peer(self, cell: str, request: bytes) -> bytes:
        """Answers a peer from this node's replica alone, so that a request cannot go round in circles."""
        until_s = time.monotonic() + PLAN_PATIENCE_S
        while not self.catalog.knows(cell) and time.monotonic() < until_s:
            await asyncio.sleep(0.02)
        return remote.encode(await self.replica(cell).answer(remote.decode_request(request)))

    def replica_status(self) -> Awaitable[NodeStatus]:
        return self.reads.replica_status()

    async def status(self) -> NodeStatus:
        """The replica's, with what this process knows added."""
        own, trusted_from = await self.reads.replica_status(whole=True), await self.upstream.trusted_from()
        degraded = defaultdict(list)
        for cell in self.current_cells(own):
            if floor := floor_of(self.catalog, cell, trusted_from.get(cell, [])):
                degraded[await self._unreadable(cell, floor)].append(cell)
        problems = [
            f"reads are degraded in cell {', '.join(cells)}: nothing {period} can be read, "
            "and late data waits. Bring the third replica back, so that the second can catch up, "
            "or if its disk is gone for good, see `vicinal apply --lost`"
            for period, cells in degraded.items()
        ]
        return msgspec.structs.replace(
            own,
            endings=self.access.endings(),
            problems=[*own.problems, *problems, *self.access.problems(), *self.certificate.problems()],
            warnings=[
                *own.warnings,
                *self.access.warnings(),
                *self.certificate.warnings(),
                *map_file.load_leniently(self.site.path)[1],
            ],
        )

    async def _unreadable(self, cell: str, floor: int) -> str:
        start_s, reach = self.site.settings.timing.start_s, 0
        with suppress(Unavailable):
            reach = (await self.replica(cell).answer(Readable())).reach(0)
        end = time_text(start_s(floor))
        return f"from {time_text(start_s(reach))} to {end}" if 0 < reach < floor else f"before {end}"

    def current_cells(self, status: NodeStatus | None) -> list[str]:
        """The cells that this node replicates now. Its own clock may be wrong, so it is never asked.

        With no agreed time they are all that may yet publish, and with no status the newest plan's.
        """
        if status is None:
            return [cell.id for cell in self.site.plans[-1].cells if self.name in cell.replicas]
        if status.clock_agreed:
            first = self.site.settings.timing.window_at(status.now_s)
            end = first + 1
        else:
            first, end = max((cell.newest_window or 0 for cell in status.cells), default=0) + 1, FOREVER
        cells = [cell for cell, _, _ in self.catalog.cells_over(first, end)]
        return [cell for cell in cells if self.name in self.site.cell(cell).replicas]

    def planned_cells(self, status: NodeStatus) -> dict[str, int]:
        """The first window of every cell of the plan in force, whichever nodes hold it."""
        plan = self.site.plan_at(self.site.settings.timing.window_at(status.now_s))
        return {cell.id: plan.first_window for cell in plan.cells}

    def admits(self, authorization: str | None) -> bool:
        return self.access.reader(authorization) or self.access.node(authorization)

    def require_credentials(self, authorization: str | None = None) -> None:
        """Raises `Unavailable` if the token may have ended unknown to it. Its own bundle needs no peer."""
        access = self.access
        if (access.confirmed and access.clock_agreed) or self.site.settings.public_reads:
            return
        if not (access.confirmed or access.node(authorization, self.name)):
            raise Unavailable(f"no peer has confirmed the credentials of {self.name} since it started")
        if not access.clock_agreed and access.is_rotated(authorization):
            raise Unavailable(f"{self.name} has no agreed time, and this token was rotated; use the new one")

    def remember(self, key: Hashable, fragment: bytes) -> bytes:
        self.rendered[key] = fragment
        return fragment

    async def render(self, key: Hashable, make: Callable[[], Awaitable[bytes]]) -> bytes:
        """Shares a large answer. It is refused while too many others are in the making."""

        async def make_within_limit() -> bytes:
            with self.limits.renders:
                return await make()

        return await self.share(key, make_within_limit)

    async def share(self, key: Hashable, make: Callable[[], Awaitable[bytes]]) -> bytes:
        """Calls `make` once, however many readers want the same fragment."""
        if (fragment := self.rendered.get(key)) is not None:
            return fragment

        def done(future: "asyncio.Future[bytes]") -> None:
            del self._rendering[key]
            if not future.cancelled() and future.exception() is None:
                self.remember(key, future.result())

        if key not in self._rendering:
            self._rendering[key] = asyncio.ensure_future(make())
            self._rendering[key].add_done_callback(done)
        return await asyncio.shield(self._rendering[key])

    async def close(self) -> None:
        await self.background.stop()
        self.watchers.close()
        self.reads.close()
        for replica in self._replicas.values():
            replica.close()
        if "points" in vars(self):
            self.points.close()
        await self.workers.close()
        self._disk.shutdown(wait=False, cancel_futures=True)


def _size_of_fragment(fragment: bytes) -> int:
    return min(len(fragment) + KEY_BYTES, RENDERED_BYTES_MAX)


def _rows_of(values: Values | int) -> int:
    return COUNT_ROWS if isinstance(values, int) else min(len(values.owner) + COUNT_ROWS, VALUE_ROWS_MAX)
