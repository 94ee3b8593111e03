"""Builds the hourly cache in the background, districts before sensors and newest spans first."""

import asyncio
import logging
import time
from contextlib import closing

from vicinal.api.node import ReadNode
from vicinal.api.rollups import cache as hourly
from vicinal.api.workers import Worker
from vicinal.core.errors import VicinalError

CHECK_S = 30.0
RETRY_S = 900.0
"""Before a span is built again with the same digest, as when the disk refused it."""
NICENESS = 19
SCOPES = ("district", "sensor")

Spans = dict[int, tuple[int, int]]
Job = tuple[str, int, str, int]
"""Scope, span, cell and digest."""

log = logging.getLogger(__name__)


async def background(node: ReadNode) -> None:
    worker = Worker(node.site.path, node.data_dir, NICENESS)
    seen: dict[str, Spans] = {}
    tried_s: dict[Job, float] = {}
    try:
        while True:
            until_s = time.monotonic() + CHECK_S
            tried_s = {job: at_s for job, at_s in tried_s.items() if at_s > until_s - RETRY_S}
            jobs = [job for job in await _wanted(node, seen) if job not in tried_s]
            for job in sorted(jobs, key=lambda job: (SCOPES.index(job[0]), -job[1])):
                scope, span, cell, _ = job
                tried_s[job] = time.monotonic()
                try:
                    await worker.run(hourly.build, cell, scope, span)
                except VicinalError as error:
                    log.warning("cannot tally span %d of cell %s: %s", span, cell, error)
                if time.monotonic() > until_s:
                    break
            else:
                await worker.stop()
                await asyncio.sleep(until_s - time.monotonic())
    finally:
        await worker.stop()


async def _wanted(node: ReadNode, seen: dict[str, Spans]) -> list[Job]:
    """A span waits until it has stood still between two checks, so a draining backlog wastes no work."""
    jobs: list[Job] = []
    for cell in node.site.cells_of(node.name):
        try:
            spans = await node.replica(cell.id).read(lambda archive: archive.spans())
        except VicinalError as error:
            log.warning("cannot check the hourly cache of cell %s: %s", cell.id, error)
            continue
        before, seen[cell.id] = seen.get(cell.id, spans), spans
        stale = await asyncio.to_thread(_stale, node, cell.id, spans) if len(spans) > 1 else []
        jobs += [
            (scope, span, cell.id, spans[span][1]) for scope, span in stale if before.get(span) == spans[span]
        ]
    return jobs


def _stale(node: ReadNode, cell: str, spans: Spans) -> list[tuple[str, int]]:
    """Leaves out the newest span, which is still growing, and forgets spans that the archive has let go."""
    stale, newest = [], max(spans)
    with closing(hourly.HourlyCache(node.catalog, cell)) as cache:
        for scope in SCOPES:
            cached = cache.digests(scope)
            cache.drop(scope, cached.keys() - spans.keys())
            stale += [
                (scope, s) for s, (_, digest) in spans.items() if s < newest and cached.get(s) != digest
            ]
    return stale
