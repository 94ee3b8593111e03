"""What has been reviewed passes to a new builder or cell, and the rest is reviewed again."""

from copy import copy

import pytest

from tests.alerts.town import START, Cell, Disk
from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.state import decode
from vicinal.core.timing import SPAN

LATE = START + 4


def successor(old, recut):
    """A builder whose disk has the blocks, and nothing else."""
    cell = Cell(window=old.window) if recut else old
    cell.reviewed = {}
    cell.evaluator = cell.replica(predecessors=[old], first_window=old.window) if recut else cell.replica()
    return cell


@pytest.fixture
def old(published):
    cell = copy(published)
    cell.summaries, cell.serials = dict(cell.summaries), dict(cell.serials)
    return cell


@pytest.fixture(scope="module")
def published():
    """A cell with a doubtful window, three spans back."""
    cell = Cell()
    cell.evaluator = Evaluator(cell.layout, cell.rules)
    cell.run(4)
    cell.run(1, mean=30, sd=9, observed=0.5)
    cell.run(3 * SPAN - 100)
    cell.evaluator = cell.replica()
    cell.run(100)
    return cell


@pytest.mark.parametrize("recut", [False, True], ids=["empty disk", "recut"])
@pytest.mark.parametrize("late", [LATE, START + 2 * SPAN + 9], ids=["old span", "beyond the reach"])
def test_a_hazard_in_late_data_that_no_builder_had_seen_is_told(old, recut, late):
    old.evaluator = Evaluator(old.layout, old.rules)
    old.revise(late, mean=40)
    (cell := successor(old, recut)).run(12)
    assert [(link.record.first, link.record.now.label) for link in cell.records()] == [(late, "over")]


@pytest.mark.parametrize("beside", [0, 2, 4])
def test_an_heir_tells_the_correction_that_was_pending_when_it_took_the_lead(old, beside):
    """It has copied the late data, and for some windows runs `beside` the builder that it replaces."""
    old.evaluator = old.replica()
    old.run(4)
    old.revise(LATE, mean=40)
    old.reviewed = {}
    heir = old.replica()
    for _ in range(beside):
        heir.note(old.summaries[old.run(1).window])
        heir.review()
    assert not old.records()
    old.evaluator = heir
    old.run(12)
    assert [(link.record.first, link.record.now.label) for link in old.records()] == [(LATE, "over")]


@pytest.mark.parametrize("recut", [False, True], ids=["empty disk", "recut"])
def test_what_was_reviewed_is_not_read_again(old, recut, monkeypatch):
    cell, firsts, summaries = successor(old, recut), [], Disk.summaries
    monkeypatch.setattr(
        Disk, "summaries", lambda *given: firsts.extend(range(*given[1:])) or summaries(*given)
    )
    cell.run(12)
    assert min(firsts, default=cell.window) >= START + 2 * SPAN


def test_few_blocks_carry_it(old):
    assert 1 <= sum(bool(decode(each.alerts).reviewed) for each in old.summaries.values()) <= 4


@pytest.mark.parametrize("late", [LATE, START + 3 * SPAN - 20], ids=["old span", "recent"])
@pytest.mark.parametrize("every", [1, 2])
def test_edits_in_a_row_do_not_put_off_a_correction(old, late, every):
    old.evaluator = old.replica()
    old.run(4)
    old.revise(late, mean=40)
    for _ in range(12 // every):
        earlier, old.evaluator = old.evaluator, Evaluator(old.layout, old.rules, Disk(old))
        old.evaluator.succeed(earlier)
        old.run(every)
    assert [(link.record.first, link.record.now.label) for link in old.records()] == [(late, "over")]
