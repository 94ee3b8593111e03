"""A district's records are followed through the cells that it has been in."""

from contextlib import suppress
from functools import partial

import pytest

from tests.alerts.town import NORTH, START, Cell, Disk, town
from vicinal.alerts.history import linked, records_in
from vicinal.alerts.state import Correction
from vicinal.core.errors import Unavailable

UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="any cell's block passes for its own")


@pytest.mark.parametrize("elsewhere", [False, pytest.param(True, marks=UNSEEN)])
def test_a_correction_in_a_cell_on_other_nodes_is_not_taken_for_untold(elsewhere):
    middle, sibling = Cell(), Cell(layout=town(("east", "west")))
    middle.run(4)
    middle.run(1, mean=30, sd=9, observed=0.5)
    middle.revise(START + 4, mean=40)
    middle.run(30)
    sibling.run(35)
    (told,) = middle.records()
    records = partial(records_in, Disk(sibling, predecessors=[] if elsewhere else [middle]), patient=True)
    with suppress(Unavailable):
        assert list(linked(NORTH, told.window, Correction, START, records))
