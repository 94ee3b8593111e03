"""Looks after a cell's history: applies the retention, and checks it for damage, an hour at a time."""

import asyncio
import random
from contextlib import suppress

from vicinal.core.errors import Unavailable
from vicinal.replication.replica import Replica
from vicinal.replication.store import SPAN
from vicinal.storage.scrub_order import next_spans
from vicinal.storage.store import SqliteStore

SCRUB_PAUSE_S = 60.0
"""Between any two spans on one node. A month of one cell's history is checked in twelve hours."""


async def keep_history(store: SqliteStore, replica: Replica) -> None:
    """Deletes expired history and scrubs the rest, newest first. It keeps its place across restarts."""
    state, cells = replica.state, max(replica.services.intake.cells, 1)
    await asyncio.sleep(random.uniform(0, SCRUB_PAUSE_S * (cells - 1)))
    while True:
        await asyncio.sleep(SCRUB_PAUSE_S)
        await replica.scheduler.give_way()
        with suppress(Unavailable):
            if floor := await replica.services.retention.note_deletion():
                await state.read(store.prune(floor))
            if spans := await state.read(store.spans()):
                (span,) = await asyncio.to_thread(next_spans, store.files.scrubbed, list(spans))
                await state.read(store.scrub(span * SPAN, (span + 1) * SPAN))
                await replica.repair.compare(span)
        await asyncio.sleep(SCRUB_PAUSE_S * (cells - 1))
