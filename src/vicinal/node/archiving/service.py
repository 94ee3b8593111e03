"""Runs each cell's `Archiver`. Two children do all their work on the stores.

One has the lowest priority, and on busy cores its queue can be minutes long. So the few jobs that late data
waits for go to the other, which runs only while there are any.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import Any

from vicinal.aio import Signal, monotonic_s, together, until_tick_s
from vicinal.alerts.tenure import tenures_by_cell
from vicinal.archive.archive import retractions_of
from vicinal.archive.archiver import LAST_STATE_LEVEL, Archiver, Horizons
from vicinal.archive.take_up import TakeUp
from vicinal.core import levels
from vicinal.core.errors import InputError, Unavailable, VicinalError
from vicinal.core.settings.archive_settings import Address
from vicinal.core.settings.rules import SPAN_S_MAX
from vicinal.core.timing import DAY_S, SPAN
from vicinal.node.archiving.lane import Lane
from vicinal.node.archiving.stores import LEVEL, Stores, StoreWatch
from vicinal.node.cluster.context import NodeContext
from vicinal.node.messages.worker import WARM_WINDOWS
from vicinal.node.retention import Retention
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.replica import Replica
from vicinal.replication.store import Claim, Value
from vicinal.rpc.jobs import JobProcess
from vicinal.site import paths
from vicinal.storage import space
from vicinal.storage.store import SqliteStore

NICENESS, PROMPT_NICENESS = 19, 10
PROMPT = ("spans_ahead", "values")
"""The jobs that late data waits for: a boot's look at the archive, and the fetching of evicted blocks."""
NOTICE_S, LOOK_S = 2.0, 15.0
"""The stores are looked at this soon after a change or a failure, and otherwise this often."""
NEW_S = 7 * DAY_S
MARKING = ("publish", "mark_retracted")
"""The jobs that tell a store which of its generations are retracted."""
_THRIFTY = {
    "ARROW_DEFAULT_MEMORY_POOL": "system",
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": "2097152",
}
"""So that the large arrays of one step go back to the system before the next."""

Call = Callable[..., Coroutine[Any, Any, Any]]


def archiver_process(site_path: Path, node: str, data_dir: Path, niceness: int = NICENESS) -> JobProcess:
    return JobProcess(
        "vicinal.node.archiving.main", [str(site_path), node, str(data_dir)], niceness, _THRIFTY
    )


class Archiving:
    def __init__(self, node: NodeContext, retention: Retention) -> None:
        self._node, self._site, self._retention = node, node.site, retention
        self._slow, self._prompt = (
            Lane(archiver_process(node.site.path, node.name, node.data_dir, niceness))
            for niceness in (NICENESS, PROMPT_NICENESS)
        )
        self._watch = StoreWatch(node.site, retention, self._probe)
        self._replicas: dict[str, Replica] = {}
        self._archivers: dict[str, Archiver] = {}
        self._take_ups: dict[str, TakeUp] = {}
        self._concluded: dict[str, bool] = {}
        """`CellJobs.is_concluded` of the ended cells that have been looked at."""
        self._looked = Signal()
        self._tenures = lru_cache(1)(lambda _: tenures_by_cell(node.site))
        self._made_s = lru_cache(1)(lambda _: [each.made_s for each in node.site.configurations])
        self._marked: dict[tuple[str, Address], int] = {}
        """By cell and store: how many retractions it has been told of since the node's start."""

    async def run(self) -> None:
        lanes = (lane.run(lambda: bool(self._watch.stores)) for lane in (self._slow, self._prompt))
        await together(self._keep_watch(), *lanes)

    async def tend(
        self, store: SqliteStore, replica: Replica, confirm: Callable[[list[Claim]], Awaitable[list[bool]]]
    ) -> None:
        """Runs for as long as one boot of a replica."""
        cell, site, watch = replica.config.cell, self._site, self._watch

        async def call(job: str, *arguments: object) -> Any:
            return await self._do(stores, cell, archiver, job, *arguments)

        def horizons() -> Horizons | None:
            """None too from when another table is in force until its stores have been looked at."""
            is_current = stores and stores.table == site.keeping(self._node.now_s()).archive
            return self._horizons(replica) if is_current else None

        async def until_changed() -> None:
            while watch.stores == stores:
                if take_up.is_due:
                    archiver.wake()
                await self._looked.wait(LOOK_S)

        async def look_at_end() -> None:
            """Only once the last window is due to expire, so that it can no longer be filled in."""
            while True:
                await self._looked.wait(LOOK_S)
                end, kept = replica.config.end_window, self._horizons(replica)
                is_due = kept and end <= kept.windows and site.level >= LAST_STATE_LEVEL
                if is_due and cell not in self._concluded and not self._is_over(replica.config, end):
                    with suppress(VicinalError):
                        if replica.state.newest_window == end - 1:
                            self._concluded[cell] = await call("is_concluded")

        self._replicas[cell] = replica
        self._take_ups[cell] = take_up = TakeUp(
            replica,
            lambda: self._node.clock.now_s(monotonic_s()),
            lambda: table.quiet_s if (table := site.keeping(self._node.now_s()).archive) else None,
            lambda: self._made_s(len(site.configurations)),
        )
        jobs = _RemoteJobs(call, self._node.data_dir)
        archiver = Archiver(replica, confirm, jobs, horizons, 0.0, take_up)
        store.bring_back = archiver.want
        try:
            self._note_expired()
            while True:
                loops = [until_changed()]
                if stores := watch.stores:
                    self._archivers[cell] = archiver
                    archiver.start_over(stores.table.quiet_s, stores.failing)
                    loops += archiver.run(), look_at_end()
                await together(*loops)
                self._archivers.pop(cell, None)
        finally:
            del self._replicas[cell], self._take_ups[cell]
            self._archivers.pop(cell, None)

    def suspect(self, cell: str, window: int) -> None:
        if archiver := self._archivers.get(cell):
            archiver.suspect(window // SPAN)

    def expires(self, replica: Replica, span: int) -> bool:
        """Whether the span's windows are due for deletion. Raises `Unavailable` while that must wait."""
        if not self._site.keeping(self._node.now_s()).archive:
            return False
        horizons, archiver = self._horizons(replica), self._archivers.get(replica.config.cell)
        if not (horizons and horizons.sure and archiver) or any(self._watch.failures) or archiver.failure:
            raise Unavailable("the archive has only the hours of that time, and cannot add to them just now")
        return (span + 1) * SPAN <= horizons.windows and not archiver.unsafe

    def complete_before(self) -> dict[str, int]:
        """By cell, the first window that the archive still waits for."""
        reached = ((cell, each.progress) for cell, each in self._archivers.items())
        return {cell: progress.waiting[0][0] for cell, progress in reached if progress and progress.waiting}

    def awaits_change(self) -> bool | None:
        found = {each.awaits_change() for each in self._take_ups.values()}
        return True in found or (None if None in found else False)

    def awaits_store(self) -> bool:
        return any(each.awaits_store() for each in self._take_ups.values())

    def problems(self) -> list[str]:
        found = [f"cell {cell}: {each.damage()}" for cell, each in self._archivers.items() if each.damaged]
        found += [f"cell {cell}: {text}" for cell, each in self._take_ups.items() for text in each.problems()]
        if lacking := sum(len(each.lacking) for each in self._archivers.values()):
            found.append(f"{lacking:,} evicted periods are not yet in every store of the archive")
        elif self._is_moving():
            found.append("the archive's new store is still being checked; keep any former one until then")
        first, *mirror = self._watch.failures or [""]
        found += (f"nothing is evicted, since the mirror fails: {each}" for each in mirror if each)
        for failure in {first} if first else {each.failure for each in self._archivers.values()} - {""}:
            free_gib = space.free_bytes(self._node.data_dir) / 2**30
            found.append(
                f"nothing is archived or evicted, and the disk has {free_gib:,.0f} GiB free: {failure}"
            )
        if not self._site.archive and self._has_evicted():
            found.append(f"history has been evicted, and {paths.SETTINGS} has no [archive] to read it from")
        return found

    def warnings(self) -> list[str]:
        try:
            if self._site.archive:
                levels.require(self._site.level, LEVEL, "the archive")
        except InputError as refusal:
            return [str(refusal)]
        found = self._retention.warnings(self._node.now_s())
        if any(each.unsafe for each in self._archivers.values()):
            found.append(
                "hot_days is set, but nothing is evicted: that needs mirror_url, or durable = true, and a "
                "folder on a node's own disk does not count"
            )
        found += [f"cell {cell}: {text}" for cell, each in self._take_ups.items() for text in each.warnings()]
        found += (
            f"{url} may not have been told of a retraction; until it works again, run `vicinal sql` only "
            "from the newest copy of the site's folder, or with a node in reach"
            for url in self._unmarked()
        )
        return found

    def _unmarked(self) -> list[str]:
        """The failing stores that this node has not told of every retraction. Others are told at once."""
        if not (seen := self._watch.stores):
            return []
        retractions = len(retractions_of(self._site))
        return [
            store.url
            for store, fails in zip(seen.table.stores, seen.failing, strict=True)
            if any(
                (fails or archiver.failure) and self._marked.get((cell, store), 0) < retractions
                for cell, archiver in self._archivers.items()
            )
        ]

    def _has_evicted(self) -> bool:
        return any(each.state.store.pointers for each in self._replicas.values())

    def _is_moving(self) -> bool:
        """Whether a store was named lately, and is not yet known to have all that a former one has."""
        site, now_s, seen = self._site, self._node.now_s(), self._watch.stores
        if not ((table := site.keeping(now_s + site.timing.window_s).archive) and self._replicas):
            return False
        if (
            not seen
            or seen.table != table
            or any(each.may_lag_former_store for each in self._archivers.values())
        ):
            since = site.settings_from(now_s - NEW_S)
            return any(each.archive and each.archive.stores != table.stores for each in since)
        return False

    async def _keep_watch(self) -> None:
        """It waits for a replica that is trusted, since a node may until then go by an old bundle."""
        known, looked_s, took_s = None, -math.inf, 0.0
        while True:
            await asyncio.sleep(until_tick_s(NOTICE_S))
            if not any(each.voting.has_history for each in self._replicas.values()):
                continue
            settings = self._site.newest.number, self._site.keeping(now_s := self._node.now_s())
            fails = any(self._watch.failures) or any(each.failure for each in self._archivers.values())
            if settings != known or monotonic_s() - looked_s > (2 * took_s if fails else LOOK_S):
                known, began_s = settings, monotonic_s()
                await self._watch.look(now_s)
                self._looked.fire()
                self._note_expired()
                looked_s = monotonic_s()
                took_s = min(looked_s - began_s, LOOK_S / 2)

    async def _do(
        self, stores: Stores | None, cell: str, archiver: Archiver, job: str, *arguments: object
    ) -> Any:
        retractions, lane = len(retractions_of(self._site)), self._prompt if job in PROMPT else self._slow
        result = await lane.call("do", stores, cell, job, *arguments, can_wait=archiver.can_wait)
        if stores and job in MARKING:
            self._marked |= {(cell, store): retractions for store in stores.used_by(job)}
        return result

    async def _probe(self, *job: object) -> Any:
        """No archiver runs before the first look at the stores, so late data waits for that one."""
        if self._watch.stores:
            return await self._slow.call(*job, is_work=False)
        return await self._prompt.call(*job)

    def _note_expired(self) -> None:
        pointers = (pair for each in self._replicas.values() for pair in each.state.store.pointers.items())
        newest = max((span for span, pointer in pointers if pointer.expired), default=-1)
        self._retention.expired_before = (newest + 1) * SPAN

    def _horizons(self, replica: Replica) -> Horizons | None:
        """Eviction goes by the site's time. Deletion counts only time that has surely passed."""
        clock, window_at = self._node.clock, self._site.settings.timing.window_at
        if (now_s := clock.witnessed_s(monotonic_s())) is None:
            return None
        kept, seen, blocks, windows = self._retention.keeping(now_s), self._watch.stores, 0, 0
        is_seen = seen is not None and seen.table == kept.archive
        if (sure := is_seen and self._retention.is_sure(now_s)) and kept.window_days < math.inf:
            windows = window_at(clock.timeline.surely_ago_s(now_s, kept.window_days * DAY_S))
        summaries = window_at(clock.timeline.surely_ago_s(now_s, kept.lateness_days * DAY_S + SPAN_S_MAX))
        if is_seen and kept.hot_days < math.inf:
            blocks = window_at(now_s - kept.hot_days * DAY_S)
            if not self._is_over(replica.config, max(summaries, windows)):
                blocks = min(blocks, replica.state.newest_window - WARM_WINDOWS)
        return Horizons(blocks, summaries, windows, self._retention.deleted_before, sure)

    def _is_over(self, config: ReplicaConfig, closed_before: int) -> bool:
        """Whether nothing needs a cell's newest windows.

        A worker starts from them. They also lead to the past alerts of a district that has left the site,
        unless the last one's state does that alone.
        """
        if config.end_window > closed_before:
            return False
        tenures = self._tenures(len(self._site.configurations))[config.cell]
        ends = {each.end for each in tenures if each.end <= config.end_window + SPAN}
        return not ends or (ends == {config.end_window} and self._concluded.get(config.cell, False))


class _RemoteJobs:
    """`archiver.Jobs`, each done by the method of that name of the child's `CellJobs`."""

    def __init__(self, call: Call, data_dir: Path) -> None:
        self._call, self._data_dir = call, data_dir

    def __getattr__(self, job: str) -> Call:
        return partial(self._call, job)

    async def values(self, first: int, end: int) -> list[Value]:
        """A long backlog must not fill the disk, so it waits until revised spans have been evicted again."""
        return [] if space.warning(self._data_dir) else list(await self._call("values", first, end))
