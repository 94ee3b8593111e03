"""A live window does not wait long for the corrections that it could announce."""

import math

import pytest

from tests.alerts.test_gaps import AT_ONCE
from tests.alerts.town import Cell
from vicinal.alerts.judging.verdicts import Judge


@pytest.mark.parametrize("short_of_time", [False, True])
def test_a_builder_that_is_short_of_time_leaves_a_missed_spell_to_the_next_block(monkeypatch, short_of_time):
    cell, judge, judged = Cell([AT_ONCE]), Judge.judge, set()
    first = cell.run(20).window + 1
    cell.miss(30)
    cell.run(3)
    spell = range(first + 5, first + 25)
    for window in range(first, first + 30):
        cell.commit(cell.build(window, mean=36 if window in spell else 20))
    cell.evaluator.review_until_s = -math.inf if short_of_time else math.inf
    monkeypatch.setattr(Judge, "judge", lambda own, at, *more: judged.add(at) or judge(own, at, *more))
    summary = cell.build(window := cell.window)
    assert (len(judged.intersection(spell)) <= 1) == short_of_time
    cell.commit(summary)
    cell.run(10)
    told = [(link.window, link.record.first, link.record.last) for link in cell.records()]
    assert told == [(window + short_of_time, spell[0], spell[-1])]
