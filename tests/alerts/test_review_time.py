"""A live window does not wait long for the corrections that it could announce, or for old hours."""

import math
import random
from types import SimpleNamespace

import pytest

from tests.alerts.site import AT_ONCE
from tests.alerts.town import Cell
from tests.heat.summer import NIGHTS, UNSURE, Summer
from vicinal.alerts.judging import corrections, ledger, reviews
from vicinal.alerts.judging.samples import Sampler
from vicinal.alerts.judging.verdicts import Judge
from vicinal.node.workers.supervisor import HUNG_S, REVIEW_S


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


@pytest.mark.parametrize("seed", range(3))
def test_hours_that_late_data_has_changed_are_read_again_in_short_jobs(monkeypatch, seed):
    """Each stored window costs a starved worker up to 0.3 s, on a clock that nothing else moves."""
    cell, draw, clock = Summer(NIGHTS), random.Random(seed), SimpleNamespace(monotonic=lambda: sum(spent_s))
    cell.until("02T06", 21, **UNSURE)
    cell.until("04T12", 23)
    sample, review, spent_s, jobs_s = Sampler.sample, cell.evaluator.review, [], []

    def timed_review():
        began_s = clock.monotonic()
        review(REVIEW_S)
        jobs_s.append(clock.monotonic() - began_s)

    monkeypatch.setattr(
        Sampler, "sample", lambda *given: spent_s.append(0.3 * draw.random()) or sample(*given)
    )
    monkeypatch.setattr(ledger, "time", clock, raising=False)
    monkeypatch.setattr(reviews, "time", clock)
    monkeypatch.setattr(corrections, "time", clock)
    monkeypatch.setattr(cell.evaluator, "review", timed_review)
    for window in range(cell.at("2026-07-01T12:00"), cell.at("2026-07-02T06:00")):
        cell.revise(window, mean=22)
    assert cell.story(cell.until("04T18", 23))[-1].endswith("opened")
    assert REVIEW_S < max(jobs_s) < HUNG_S
