"""Runs each cell's `Archiver`. One child does all their work on the stores, at the lowest priority."""

import asyncio
import logging
import shutil
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

from vicinal.aio import monotonic_s, together, until_tick_s
from vicinal.archive.archiver import Archiver, Horizons
from vicinal.archive.take_up import TakeUp
from vicinal.core import levels
from vicinal.core.archive_settings import ArchiveSettings
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.rules import SPAN_S_MAX
from vicinal.core.timing import DAY_S, SPAN
from vicinal.node.cluster.context import NodeContext
from vicinal.node.messages.worker import WARM_WINDOWS
from vicinal.node.retention import Retention
from vicinal.replication.replica import Replica
from vicinal.replication.store import Claim, Value
from vicinal.rpc.jobs import JobProcess
from vicinal.site import paths
from vicinal.storage import space
from vicinal.storage.store import SqliteStore

log = logging.getLogger(__name__)
LEVEL = 2
NICENESS = 19
IDLE_S = 30.0
"""After this long without a job, the child ends and gives its memory back."""
LOOK_S = 3.0
_THRIFTY = {
    "ARROW_DEFAULT_MEMORY_POOL": "system",
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": "2097152",
}
"""So that the large arrays of one step go back to the system before the next."""

Call = Callable[..., Coroutine[Any, Any, Any]]


def archiver_process(site_path: Path, node: str, data_dir: Path) -> JobProcess:
    return JobProcess(
        "vicinal.node.archiving.main", [str(site_path), node, str(data_dir)], NICENESS, _THRIFTY
    )


class Archiving:
    def __init__(self, node: NodeContext, retention: Retention) -> None:
        self._node, self._site, self._retention = node, node.site, retention
        self._child = archiver_process(node.site.path, node.name, node.data_dir)
        self._turn = asyncio.Lock()
        self._used_s = 0.0
        self._stores: dict[str, SqliteStore] = {}
        self._archivers: dict[str, Archiver] = {}
        self._take_ups: dict[str, TakeUp] = {}

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(IDLE_S)
                async with self._turn:
                    if monotonic_s() - self._used_s > IDLE_S:
                        await self._child.stop()
        finally:
            await self._child.stop()

    async def tend(
        self, store: SqliteStore, replica: Replica, confirm: Callable[[list[Claim]], Awaitable[list[bool]]]
    ) -> None:
        """Runs for as long as one boot of a replica."""
        cell, site = replica.config.cell, self._site
        jobs = _RemoteJobs(partial(self._call, cell), self._node.data_dir)

        async def until_changed(settings: ArchiveSettings | None, level: int) -> None:
            while (site.archive, site.level) == (settings, level):
                await asyncio.sleep(until_tick_s(LOOK_S))

        self._stores[cell] = store
        self._take_ups[cell] = take_up = TakeUp(
            replica,
            lambda: self._node.clock.now_s(monotonic_s()),
            lambda: site.archive.quiet_s if site.archive else None,
        )
        try:
            self._note_expired(store)
            while True:
                loops = [until_changed(settings := site.archive, site.level)]
                if settings and site.level >= LEVEL:
                    horizons = partial(self._horizons, settings, store, replica)
                    self._archivers[cell] = archiver = Archiver(
                        replica, confirm, jobs, horizons, settings.quiet_s, take_up
                    )
                    store.bring_back = archiver.want
                    loops.append(archiver.run())
                await together(*loops)
                self._archivers.pop(cell, None)
        finally:
            del self._stores[cell], self._take_ups[cell]
            self._archivers.pop(cell, None)

    def suspect(self, cell: str, window: int) -> None:
        if archiver := self._archivers.get(cell):
            archiver.suspect(window // SPAN)

    def complete_before(self) -> dict[str, int]:
        """By cell, the first window that the archive still waits for."""
        reached = ((cell, each.progress) for cell, each in self._archivers.items())
        return {cell: progress.waiting[0][0] for cell, progress in reached if progress and progress.waiting}

    def problems(self) -> list[str]:
        found = [f"cell {cell}: {each.damage()}" for cell, each in self._archivers.items() if each.damaged]
        found += [f"cell {cell}: {each.problem()}" for cell, each in self._take_ups.items() if each.forks]
        for failure in {each.failure for each in self._archivers.values()} - {""}:
            free_gib = shutil.disk_usage(self._node.data_dir).free / 2**30
            found.append(
                f"nothing is archived or evicted, and the disk has {free_gib:,.0f} GiB free: {failure}"
            )
        if not self._site.archive and any(store.pointers for store in self._stores.values()):
            found.append(f"history has been evicted, and {paths.SETTINGS} has no [archive] to read it from")
        return found

    def warnings(self) -> list[str]:
        try:
            if self._site.archive:
                levels.require(self._site.level, LEVEL, "the archive")
        except InputError as refusal:
            return [str(refusal)]
        unsafe = (
            "hot_days is set, but nothing is evicted: that needs mirror_url, or durable = true, and a folder "
            "on a node's own disk does not count"
        )
        return [unsafe] * any(each.unsafe for each in self._archivers.values())

    async def _call(self, *job: object) -> Any:
        async with self._turn:
            try:
                return await self._child.call(*job)
            except RuntimeError as bug:  # It must not stop the publishing.
                log.error("the archiver failed: %s", bug)
                raise Unavailable("the archiver failed; see the node's log") from bug
            finally:
                self._used_s = monotonic_s()

    def _note_expired(self, store: SqliteStore) -> None:
        newest = max((span for span, pointer in store.pointers.items() if pointer.expired), default=-1)
        self._retention.expired_before = max(self._retention.expired_before, (newest + 1) * SPAN)

    def _horizons(self, settings: ArchiveSettings, store: SqliteStore, replica: Replica) -> Horizons | None:
        """Eviction goes by the site's time. Deletion counts only time that has surely passed."""
        clock, window_at = self._node.clock, self._site.settings.timing.window_at
        self._note_expired(store)
        if (now_s := clock.witnessed_s(monotonic_s())) is None:
            return None
        lateness_days, blocks, windows = self._site.lateness_days(now_s), 0, 0
        if settings.hot_days is not None:  # A starting worker reads the newest windows.
            blocks = min(
                window_at(now_s - settings.hot_days * DAY_S), replica.state.newest_window - WARM_WINDOWS
            )
        if settings.window_days is not None:
            windows = window_at(
                clock.timeline.surely_ago_s(now_s, max(settings.window_days, lateness_days) * DAY_S)
            )
        summaries = window_at(clock.timeline.surely_ago_s(now_s, lateness_days * DAY_S + SPAN_S_MAX))
        return Horizons(blocks, summaries, windows, self._retention.deleted_before)


class _RemoteJobs:
    """`archiver.Jobs`, each done by the method of that name of the child's `CellJobs`."""

    def __init__(self, call: Call, data_dir: Path) -> None:
        self._call, self._data_dir = call, data_dir

    def __getattr__(self, job: str) -> Call:
        return partial(self._call, job)

    async def values(self, first: int, end: int) -> list[Value]:
        """A long backlog must not fill the disk, so it waits until revised spans have been evicted again."""
        return [] if space.warning(self._data_dir) else list(await self._call("values", first, end))
