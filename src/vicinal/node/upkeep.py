"""Looks after a cell's history: applies the retention, and checks it for damage, an hour at a time."""

import asyncio
from contextlib import suppress
from pathlib import Path

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.replica import Replica
from vicinal.replication.store import SPAN
from vicinal.storage.store import SqliteStore

SCRUB_PAUSE_S = 60.0
"""Between spans, so that a month of history is checked every twelve hours."""


async def keep_history(store: SqliteStore, replica: Replica) -> None:
    """The scrub goes from the newest span to the oldest, and keeps its place across restarts."""
    ledger = replica.ledger
    while True:
        await asyncio.sleep(SCRUB_PAUSE_S)
        await replica.turns.give_way()
        with suppress(Unavailable):
            if replica.seat.retention_windows is not None:
                await ledger.read(store.prune(replica.trust.floor(monotonic_s())))
            if spans := await ledger.read(store.spans()):
                span = await asyncio.to_thread(_next_span, store.files.scrubbed, list(spans))
                await ledger.read(store.scrub(span * SPAN, (span + 1) * SPAN))
                await replica.repair.compare(span)


def _next_span(place: Path, spans: list[int]) -> int:
    """A place that cannot be read or written only costs order."""
    last = 0
    with suppress(OSError, ValueError):
        last = int(place.read_bytes())
    span = max((span for span in spans if span < last), default=max(spans))
    with suppress(OSError):
        place.write_bytes(b"%d" % span)
    return span
