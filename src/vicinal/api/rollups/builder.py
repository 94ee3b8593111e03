"""Builds the hourly cache in the background, the spans that readers are likeliest to want first."""

import asyncio
import logging
import os
import shutil
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from vicinal.api.node import ReadNode
from vicinal.api.rollups import cache
from vicinal.api.workers import Worker
from vicinal.core.errors import VicinalError
from vicinal.storage import space
from vicinal.storage.reader import BlockReader

CHECK_S = 30.0
RETRY_S = 900.0
"""Before a span is built a third time with the same digest, as when the disk refuses it."""
FAILURE_PAUSE_S = 1.0
"""While the archive is down, years of spans would otherwise flood the log."""
NICENESS = 19
USUAL_SPANS = {"district": 170, "sensor": 26, "place": 26, cache.SERIES: 26}
"""How far back each table is mostly read: a district's week, or a day."""
SERIES_SPANS = 75
"""So many of the newest spans are kept by sensor too. Each takes over half as much room as its blocks."""

Spans = dict[int, tuple[int, int]]
Job = tuple[str, cache.Key]

log = logging.getLogger(__name__)


async def keep_built(node: ReadNode) -> None:
    worker = Worker(node.site.path, node.data_dir, NICENESS, reads_archive=True)
    seen: dict[str, Spans] = {}
    tries: dict[Job, list[float]] = {}
    await asyncio.to_thread(_remove_old_formats, node.data_dir / cache.FOLDER)
    try:
        while True:
            until_s = time.monotonic() + CHECK_S
            tries = {job: times for job, times in tries.items() if times[-1] > until_s - RETRY_S}
            jobs = [job for job in await _wanted(node, seen) if len(tries.get(job, ())) < 2]
            newest = max((key.span for _, key in jobs), default=0)
            for cell, key in sorted(jobs, key=lambda job: _urgency(job[1], newest)):
                tries.setdefault((cell, key), []).append(time.monotonic())
                try:
                    await worker.run(cache.build, cell, key.table, key.span)
                except VicinalError as error:
                    log.warning("cannot tally span %d of cell %s: %s", key.span, cell, error)
                    await asyncio.sleep(FAILURE_PAUSE_S)
                if time.monotonic() > until_s:
                    break
            else:
                await worker.stop()
                await asyncio.sleep(until_s - time.monotonic())
    finally:
        await worker.stop()


def _urgency(key: cache.Key, newest: int) -> tuple[object, ...]:
    age = newest - key.span
    return age // USUAL_SPANS[key.table], key.table, age


async def _wanted(node: ReadNode, seen: dict[str, Spans]) -> list[Job]:
    """The spans to cache: those that stood still between two checks, so that a backlog wastes no work.

    The newest is left out, as it is still growing.
    """
    jobs: list[Job] = []
    for cell in node.site.cells_of(node.name):
        try:
            spans = await node.replica(cell.id).read(BlockReader.spans)
            evicted = await node.replica(cell.id).read(BlockReader.evicted)
        except VicinalError as error:
            log.warning("cannot check the hourly cache of cell %s: %s", cell.id, error)
            continue
        before, seen[cell.id] = seen.get(cell.id, spans), spans
        if len(spans) > 1:
            missing = await asyncio.to_thread(
                _tidy, cache.folder_of(node.catalog, cell.id), _keys(node, spans, evicted)
            )
            newest = max(spans)
            jobs += [(cell.id, k) for k in missing if k.span < newest and before.get(k.span) == spans[k.span]]
    return jobs


def _keys(node: ReadNode, spans: Spans, evicted: Collection[int]) -> Iterator[cache.Key]:
    """Of an evicted span it keeps only the districts, so that the disk hardly grows."""
    tables = ["sensor", *["place"] * bool(node.site.newest.places)]
    by_sensor = set() if space.warning(node.data_dir) else set(list(spans)[-SERIES_SPANS:])
    for span, (_, digest) in spans.items():
        own = [] if span in evicted else tables + [cache.SERIES] * (span in by_sensor)
        yield from (cache.Key(table, span, digest) for table in ("district", *own))


def _tidy(folder: Path, keys: Iterable[cache.Key]) -> list[cache.Key]:
    """Deletes the files that are out of date, and lists those that are missing."""
    wanted = {key.file_name: key for key in keys}
    with suppress(OSError):
        for name in os.listdir(folder):  # noqa: PTH208 - a year has 26,000, and paths are slow to make
            if wanted.pop(name, None) is None:
                (folder / name).unlink()
    return list(wanted.values())


def _remove_old_formats(folder: Path) -> None:
    with suppress(OSError):
        for path in folder.glob("*.sqlite*"):
            path.unlink()
        for path in folder.iterdir():
            if not path.name.endswith(f"-{cache.FORMAT}"):
                shutil.rmtree(path, ignore_errors=True)
