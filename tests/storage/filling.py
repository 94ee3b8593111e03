"""Fills a store, and checks what it holds."""

import asyncio
from contextlib import suppress

import pytest

from tests.storage.contract import BASE, by_id, report_of, value_of
from vicinal.core.errors import Damaged
from vicinal.replication.pack import packed
from vicinal.replication.store import FOREVER, SPAN, Mended, Vote
from vicinal.storage.store import SqliteStore

CELL = "p1-c1"
VALUES = [value_of(BASE + at, 2, 6000) for at in [*range(20), *range(SPAN, SPAN + 5)]]
REPORTS = [report_of(BASE + 30, number, 600) for number in range(60)]
VOTE = Vote(BASE + 30, 1, (1, "a"), (1, "a"), value_of(BASE + 30, 1, 6000))


async def fill(folder):
    store = await SqliteStore.open(folder, CELL)
    await asyncio.gather(store.commit(VALUES), store.add_reports(packed(REPORTS)), store.save_vote(VOTE))
    return store


async def check(store, whole):
    """Everything that the store says it has is right."""
    serials = await store.serials(0, FOREVER)
    values = [await store.value(window) for window in serials]
    reports, votes = await store.reports(BASE + 30), await store.votes()
    assert set(values) <= set(VALUES)
    assert set(reports) <= set(REPORTS)
    assert votes in ([], [VOTE])
    await store.scrub(0, FOREVER)
    if whole:
        assert (values, by_id(reports), votes) == (VALUES, by_id(REPORTS), [VOTE])
    return len(values)


async def mended(store):
    """It goes on, and names every window whose serial has fallen."""
    with suppress(Mended):
        await store.scrub(0, FOREVER)
    serials = await store.serials(0, FOREVER)
    assert all(serials.get(window, 0) < serial for window, serial in store.lost.items())


async def recover(folder):
    """Reopens as a replica would, and refills. Returns how many values had been kept, and the problems."""
    store = await SqliteStore.open(folder, CELL)
    try:
        await check(store, whole=False)
    except Mended:
        await mended(store)
    except Damaged:
        with pytest.raises(Damaged):
            store.digest(0, FOREVER)
        await store.close()
        store = await SqliteStore.open(folder, CELL)
    kept = await check(store, whole=False)
    await store.close()
    store = await fill(folder)
    await check(store, whole=True)
    await store.close()
    return kept, store.problems
