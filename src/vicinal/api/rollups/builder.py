"""Builds the hourly cache and compacts days in the background, what readers are likeliest to want first."""

import asyncio
import itertools
import logging
import math
import os
import shutil
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from cachetools import TTLCache

from vicinal.api.node import ReadNode
from vicinal.api.rollups import cache, days
from vicinal.api.workers import Worker
from vicinal.core.errors import VicinalError
from vicinal.core.timing import FOREVER, SPAN
from vicinal.storage import space
from vicinal.storage.reader import BlockReader
from vicinal.storage.stubs import Evicted

CHECK_S = 30.0
RETRY_S = 900.0
"""Before a span is built a third time with the same digest, as when the disk refuses it."""
FAILURE_PAUSE_S = 1.0
"""While the archive is down, years of spans would otherwise flood the log."""
NICENESS = 19
USUAL_SPANS = {"district": 170, "sensor": 26, "place": 26, cache.SERIES: 26}
"""How far back each table is mostly read: a district's week, or a day."""
SERIES_SPANS_MIN, SERIES_FREE_SHARE = 75, 0.1
"""So many of the newest spans are kept by sensor too, or as many as fit in this share of the free disk."""
SERIES_BYTES = 5
"""For a sensor and window, which is about as much as in a block. Lossy sensors take more."""

PATCH_WINDOWS, PATCHED_SPANS = 24, 2
"""In so many of the newest spans, windows get tiles of their own once so many lack them."""

Spans = dict[int, tuple[int, int]]

log = logging.getLogger(__name__)


class Job(NamedTuple):
    cell: str
    key: cache.Key
    day: days.Day | None = None
    """If that is to be compacted."""
    windows: tuple[int, ...] = ()
    """If only these are to be tiled."""


async def keep_built(node: ReadNode) -> None:
    worker = Worker(node.site.path, node.data_dir, NICENESS, reads_archive=True)
    seen, archived, patches = dict[str, Spans](), _Archived(worker), _Patches()
    tries: dict[Job, list[float]] = {}
    await asyncio.to_thread(_remove_old_formats, node.data_dir / cache.FOLDER)
    try:
        while True:
            until_s = time.monotonic() + CHECK_S
            tries = {job: times for job, times in tries.items() if times[-1] > until_s - RETRY_S}
            jobs = [
                job for job in await _wanted(node, seen, archived, patches) if len(tries.get(job, ())) < 2
            ]
            newest = max((job.key.span for job in jobs), default=0)
            for job in sorted(jobs, key=lambda job: _urgency(job, newest)):
                tries.setdefault(job, []).append(time.monotonic())
                patches.note_built(job)
                await _build(worker, job)
                if time.monotonic() > until_s:
                    break
            else:
                await worker.stop()
                await asyncio.sleep(until_s - time.monotonic())
    finally:
        await worker.stop()


async def _build(worker: Worker, job: Job) -> None:
    cell, key = job.cell, job.key
    try:
        if job.day:
            await worker.run(days.build, cell, job.day)
        elif job.windows:
            await worker.run(cache.build_tiles, cell, list(job.windows))
        else:
            await worker.run(cache.build, cell, key.table, key.span)
    except (VicinalError, RuntimeError) as error:  # The second is a bug, which must not stop the reads.
        log.warning("cannot build %s of cell %s: %s", key.file_name, cell, error)
        await asyncio.sleep(FAILURE_PAUSE_S)


def _urgency(job: Job, newest: int) -> tuple[object, ...]:
    """A day comes after its spans, since it is made from their tallies."""
    age = newest - job.key.span
    return age // USUAL_SPANS["sensor" if job.day else job.key.table], job.day is not None, job.key.table, age


class _Archived:
    """Finds the evicted days that the archive lacks. While it lacks none, the store is seldom asked."""

    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._whole: TTLCache[str, list[days.Day]] = TTLCache(math.inf, RETRY_S)

    async def lacking(self, cell: str, evicted: list[days.Day]) -> list[days.Day]:
        lacking = []
        if evicted and self._whole.get(cell) != evicted:
            with suppress(VicinalError):  # The node's status says if the store is down.
                if not (lacking := await self._worker.run(days.unarchived, cell)):
                    self._whole[cell] = evicted
        return lacking


class _Patches:
    """Finds the windows that need tiles while their span is still growing or being revised."""

    def __init__(self) -> None:
        self._seen: dict[str, dict[int, int]] = {}
        self._tiled: dict[str, dict[int, int]] = {}
        """Serials, by cell and window."""

    def wanted(self, cell: str, serials: dict[int, int], changing: Iterable[cache.Key]) -> Iterator[Job]:
        """`changing` are the spans with no file of all their windows. Only those that stood still count."""
        before, self._seen[cell] = self._seen.get(cell, serials), serials
        keys = {key.span: key for key in changing}
        tiled = self._tiled.get(cell, {})
        tiled = self._tiled[cell] = {
            window: serial
            for window, serial in serials.items()
            if window // SPAN not in keys or tiled.get(window) == serial
        }
        lacking = (w for w, serial in serials.items() if w not in tiled and before.get(w) == serial)
        for span, windows in itertools.groupby(lacking, lambda window: window // SPAN):
            if len(some := tuple(windows)) >= PATCH_WINDOWS:
                yield Job(cell, keys[span], windows=some)

    def note_built(self, job: Job) -> None:
        for window in job.windows:
            self._tiled[job.cell][window] = self._seen[job.cell][window]


async def _wanted(
    node: ReadNode, seen: dict[str, Spans], archived: _Archived, patches: _Patches
) -> list[Job]:
    """The spans and days that stood still between two checks, so that a backlog wastes no work.

    The newest span is still growing, so it gets only tiles, of some windows at a time.
    """
    jobs: list[Job] = []
    for cell in (each.id for each in node.site.cells_of(node.name)):
        try:
            spans = await node.replica(cell).read(BlockReader.spans)
            evicted = await node.replica(cell).read(BlockReader.evicted)
            recent = (next(reversed(spans), 0) + 1 - PATCHED_SPANS) * SPAN
            serials = await node.replica(cell).read(partial(BlockReader.serials, first=recent, end=FOREVER))
        except VicinalError as error:
            log.warning("cannot check the hourly cache of cell %s: %s", cell, error)
            continue
        before, seen[cell] = seen.get(cell, spans), spans
        if spans:
            finished = await asyncio.to_thread(days.finished_days, node.site, spans, evicted)
            tables, newest = days.tables_of(node.site), max(spans)
            of_days = {day.key(table): day for day in finished if not day.is_evicted for table in tables}
            keys = itertools.chain(_keys(node, spans, evicted), of_days)
            missing = await asyncio.to_thread(_tidy, cache.folder_of(node.catalog, cell), keys)
            still = {span for span, state in spans.items() if span < newest and before.get(span) == state}
            jobs += (Job(cell, key) for key in missing if key not in of_days and key.span in still)
            changing = (key for key in missing if key.table == cache.SERIES and key.span not in still)
            jobs += patches.wanted(cell, serials, changing)
            lacking = await archived.lacking(cell, [day for day in finished if day.is_evicted])
            jobs += (
                Job(cell, day.key(days.HOURS), day)
                for day in {*lacking, *filter(None, map(of_days.get, missing))}
                if all(before.get(span) == spans.get(span) for span in day.spans)
            )
    return jobs


def _keys(node: ReadNode, spans: Spans, evicted: Mapping[int, Evicted]) -> Iterator[cache.Key]:
    """What to cache. Evicted spans keep only their districts, for a week, so that the disk does not grow."""
    tables, numbers = ["sensor", *(["place"] if node.site.newest.places else [])], list(spans)
    sensors = [cell.sensors for cell in node.site.cells_of(node.name)]
    by_sensor = set(numbers[::-1][: _series_spans(node.data_dir, sensors)])
    recent = set(numbers[-USUAL_SPANS["district"] :])
    for span, (_, digest) in spans.items():
        if span in recent or span not in evicted:
            own = [] if span in evicted else tables + ([cache.SERIES] if span in by_sensor else [])
            yield from (cache.Key(table, span, digest) for table in ("district", *own))


def _series_spans(data_dir: Path, sensors: list[int]) -> int:
    """How many spans each cell keeps by sensor. `sensors` has each cell's count, or zero if it is unknown."""
    if space.warning(data_dir):
        return 0
    if not (sensors and all(sensors)):
        return SERIES_SPANS_MIN
    room = SERIES_FREE_SHARE * space.free_bytes(data_dir)
    return max(SERIES_SPANS_MIN, int(room / (SERIES_BYTES * SPAN * sum(sensors))))


def _tidy(folder: Path, keys: Iterable[cache.Key]) -> list[cache.Key]:
    """Deletes the files that are out of date, and lists those that are missing.

    Tiles of some of a span's windows stay until it has a file of them all.
    """
    wanted = {key.file_name: key for key in keys}
    with suppress(OSError):
        names = os.listdir(folder)  # noqa: PTH208 - a year has 26,000, and paths are slow to make
        others = [name for name in names if wanted.pop(name, None) is None]
        untiled = {key.span for key in wanted.values() if key.table == cache.SERIES}
        for name in others:
            if not ((key := cache.tiles_named(name)) and key.span in untiled):
                (folder / name).unlink()
    return list(wanted.values())


def _remove_old_formats(folder: Path) -> None:
    with suppress(OSError):
        for path in folder.glob("*.sqlite*"):
            path.unlink()
        for path in folder.iterdir():
            if not path.name.endswith(f"-{cache.FORMAT}"):
                shutil.rmtree(path, ignore_errors=True)
