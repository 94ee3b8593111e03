"""Evicted spans, in a replica's store and to a reader beside it."""

import asyncio
from contextlib import closing

import pytest

from tests.storage.contract import BASE, value_of
from vicinal.replication.store import FOREVER, SPAN, NotOnDisk, Pointer, Stub, digest_of
from vicinal.replication.timeline import Retraction
from vicinal.storage.datadir import claim
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.labelling import label_files
from vicinal.storage.maintenance.retraction import retract
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore

CELL, OLD = "p1-c1", BASE // SPAN
SERIALS = {BASE: 1, BASE + 1: 2}


def stub_of(serials):
    pointer = Pointer(str(sum(serials.values())), digest_of(serials.items()), summaries=True)
    return Stub(
        OLD, serials, pointer, {window: value_of(window, serials[window]).summary for window in serials}
    )


def in_store(folder, steps):
    async def run():
        store = await SqliteStore.open(folder, CELL)
        try:
            await steps(store)
            with closing(BlockReader(folder, CELL)) as reader:
                assert (reader.spans(), reader.extent()) == (await store.spans(), await store.extent())
            return await store.serials(0, FOREVER)
        finally:
            await store.close()

    return asyncio.run(run())


@pytest.fixture
def evicted(tmp_path):
    async def steps(store):
        await store.commit([value_of(*each) for each in SERIALS.items()])
        await store.evict(stub_of({BASE: 1, BASE + 1: 1}))
        assert store.has_blocks(OLD) and not store.pointers, "the span has changed since that stub"
        await store.evict(stub_of(SERIALS))
        assert not store.files.history_spans()

    assert in_store(tmp_path, steps) == SERIALS
    return tmp_path


def test_an_evicted_window_keeps_its_serial_and_summary_and_can_be_brought_back_or_revised(evicted):
    async def steps(store):
        store.bring_back = (wanted := []).append
        await store.commit([value_of(BASE + 1, 1), value_of(BASE, 2)])
        with pytest.raises(NotOnDisk):
            await store.value(BASE + 1)
        assert wanted == [OLD]
        with closing(BlockReader(evicted, CELL)) as reader:
            assert reader.summaries(0, FOREVER) == [
                (window, 2, value_of(window, 2).summary) for window in SERIALS
            ]
        await store.commit([value_of(BASE + 1, 2)])
        assert await store.value(BASE + 1) == value_of(BASE + 1, 2)
        await store.scrub(0, FOREVER)

    assert in_store(evicted, steps) == dict.fromkeys(SERIALS, 2)


@pytest.mark.parametrize(
    ("offered", "taken"),
    [({BASE: 2, BASE + 1: 2}, True), ({BASE: 1, BASE + 1: 1}, False), ({BASE: 5, BASE + 1: 1}, False)],
)
def test_a_peers_stub_is_adopted_only_if_no_serial_falls(evicted, offered, taken):
    assert in_store(evicted, lambda store: store.adopt([stub_of(offered)])) == (offered if taken else SERIALS)


def test_a_scrub_notes_that_summaries_are_lost(evicted):
    async def steps(store):
        store.files.summaries(OLD).write_bytes(b"damaged")
        await store.scrub(0, FOREVER)
        assert not store.pointers[OLD].summaries

    assert in_store(evicted, steps) == SERIALS


def test_retractions_and_retention_reach_evicted_windows(evicted):
    files = CellFiles(evicted, CELL)
    retract(files, [Retraction(BASE + 1, BASE + 9, 1000)])
    assert in_store(evicted, lambda store: store.prune(BASE + SPAN - 1)) == {BASE: 1}
    assert in_store(evicted, lambda store: store.prune(BASE + SPAN)) == {}
    assert not files.summaries(OLD).exists()


def test_stubs_outlast_the_labelling_of_a_folder_that_had_no_stamp(evicted):
    with claim(evicted, "site", "n1"):
        label_files(evicted)
    assert in_store(evicted, lambda store: store.scrub(0, FOREVER)) == SERIALS
