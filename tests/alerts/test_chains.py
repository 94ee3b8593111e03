"""A district's records are followed through the cells that it has been in."""

import asyncio
from contextlib import suppress

import pytest

from tests.alerts.town import NORTH, START, Cell, Disk, town
from vicinal.alerts.history import StoredRecords, linked
from vicinal.alerts.state import Correction
from vicinal.core.errors import Unavailable
from vicinal.core.timing import SPAN
from vicinal.node.messages.worker import Owed
from vicinal.node.workers.predecessors import PredecessorRevisions


@pytest.mark.parametrize("elsewhere", [False, True])
def test_a_correction_in_a_cell_on_other_nodes_is_not_taken_for_untold(elsewhere):
    middle, sibling = Cell(), Cell(layout=town(("east", "west")))
    middle.run(4)
    middle.run(1, mean=30, sd=9, observed=0.5)
    middle.revise(START + 4, mean=40)
    middle.run(30)
    sibling.run(35)
    (told,) = middle.records()
    records = StoredRecords(Disk(sibling, predecessors=[] if elsewhere else [middle]), patient=True)
    with suppress(Unavailable):
        assert list(linked(NORTH, [told.window], Correction, START, records))


def test_a_middle_cells_records_are_fetched_once_for_the_review_of_an_earlier_cell_on_this_disk():
    middle, runs, fetched = range(20, 24), [], []

    async def spans(cell):
        return dict.fromkeys(middle, (0, 1))

    async def keep(job):
        return Owed(runs)

    async def recall(cell, windows, revised):
        fetched.append(windows.start // SPAN)
        return not revised

    revisions = PredecessorRevisions(["middle"], range(23 * SPAN, 24 * SPAN), spans, keep, recall)
    asyncio.run(revisions.poll(begun=True))
    assert not fetched
    runs.append((15 * SPAN, 15 * SPAN + 5))
    for _ in range(2):
        asyncio.run(revisions.poll(begun=True))
        assert [fetched.count(span) for span in middle] == [1] * len(middle)
