"""A hazard in missed windows is sent once their gap is filled in, and not only with the next close."""

import random
from collections import Counter
from dataclasses import replace

import pytest
from msgspec.structs import replace as edit

from tests.alerts.town import HEAT, START, Cell, Disk, summary_of, town
from vicinal.alerts.state import Correction, Verdict, decode
from vicinal.core.timing import Timing

AT_ONCE = edit(HEAT, duration_s=0)
HOT, VAGUE = {"mean": 40}, {"mean": 35, "sd": 20, "observed": 0.5}


def after_a_gap(missed=1, later=1, rule=AT_ONCE, window_s=10):
    """Its windows from 5 on are missed."""
    cell = Cell((edit(rule, average_s=window_s),), town(timing=Timing(window_s)))
    cell.run(5)
    cell.window += missed
    cell.run(later)
    return cell


def fill(cell, at, evaluator=None, **values):
    return cell.commit(cell.build(START + at, evaluator, **values))


def listed(cell):
    return [link.record for link in cell.records() if isinstance(link.record, Correction)]


def spells(corrections):
    return [(each.first - START, each.last - START, each.now.label) for each in corrections]


@pytest.mark.parametrize(("window_s", "later"), [(60, 1), (10, 2), (10, 8)])
def test_the_filled_in_block_has_it_and_the_next_live_one_lists_the_same(window_s, later):
    cell = after_a_gap(1, later, window_s=window_s)
    early = fill(cell, 5, **HOT).early
    assert spells(early) == [(5, 5, "over")] and not listed(cell)
    cell.run(1)
    assert listed(cell) == list(early)
    cell.run(70)
    assert listed(cell) == list(early)


@pytest.mark.parametrize("order", [(5, 6, 7, 8, 9), (8, 9, 5, 6, 7), (9, 8, 7, 6, 5)])
def test_a_spell_is_told_whole_by_the_last_block_of_its_gap(order):
    cell = after_a_gap(5, 1, HEAT)
    early = [fill(cell, at, **(HOT if at < 8 else {})).early for at in order]
    assert not any(early[:-1]) and spells(early[-1]) == [(5, 7, "over")]
    cell.run(70)
    assert listed(cell) == list(early[-1])


def test_a_calm_window_or_one_under_an_open_alert_has_nothing_early():
    assert not fill(after_a_gap(1, 4), 5).early
    cell = Cell((AT_ONCE,))
    cell.run(5, **HOT)
    cell.window += 1
    cell.run(4, **HOT)
    assert not fill(cell, 5, **HOT).early


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("values", "now"), [({}, "under"), (VAGUE, "undecided")])
def test_what_late_data_makes_untrue_before_the_next_close_is_taken_back(restarts, values, now):
    cell = after_a_gap(2, 4)
    fill(cell, 5, **HOT)
    assert spells(fill(cell, 6, **HOT).early) == [(5, 6, "over")]
    cell.revise(START + 5, **values)
    if restarts:
        cell.evaluator = cell.replica()
    cell.run(10)
    assert spells(listed(cell)) == [(5, 5, now), (6, 6, "over")]
    assert listed(cell)[0].was == Verdict.OVER and listed(cell)[0].is_news


def test_late_data_that_only_moves_the_figure_leaves_it_as_it_was_sent():
    cell = after_a_gap(1, 4)
    early = fill(cell, 5, **HOT).early
    cell.revise(START + 5, mean=45)
    cell.run(10)
    assert listed(cell) == list(early)


def test_a_block_that_loses_its_vote_leaves_no_trace():
    cell = after_a_gap(1, 4)
    assert decode(cell.build(START + 5, **HOT).alerts).early
    assert not fill(cell, 5, cell.replica()).early
    cell.run(70)
    assert not listed(cell)


def test_its_review_reads_each_earlier_block_as_often_in_a_city_as_in_one_district(monkeypatch):
    """Every district has ended alerts within the longest hold, whose records the review must follow."""
    read, summaries = Counter(), Disk.summaries

    def counting(disk, first, end):
        read[first, end] += 1
        return summaries(disk, first, end)

    def blocks_read(districts):
        names = [f"d{number}" for number in range(districts)]
        cell = Cell(
            (edit(AT_ONCE, average_s=10, clear_s=10), edit(HEAT, name="long", duration_s=300)), town(names)
        )
        for _ in range(3):
            cell.run(1, only=None, **HOT)
            cell.run(6)
        cell.miss(1)
        cell.run(2)
        read.clear()
        early = decode(cell.build(cell.window - 3, only=None, **HOT).alerts).early
        assert {each.district for each in early} == set(names)
        return read.total()

    monkeypatch.setattr(Disk, "summaries", counting)
    assert blocks_read(12) == blocks_read(1)


def test_below_level_4_it_waits_for_the_next_close_and_the_format_stays():
    cell = after_a_gap(1, 4)
    summary = summary_of(cell.layout, START + 5, only="north", **HOT)
    state = cell.evaluator.decide(summary, level=3)
    assert state[0] == 6 and not cell.commit(replace(summary, alerts=state)).early
    cell.run(1)
    assert spells(listed(cell)) == [(5, 5, "over")]


@pytest.mark.parametrize("seed", range(60))
def test_whatever_follows_the_last_word_on_each_window_is_true_and_listed(seed):
    chance = random.Random(seed)
    missed = chance.randint(1, 6)
    cell, truth, sent = after_a_gap(missed, chance.randint(3, 5)), {}, []
    steps = [*chance.sample(range(5, 5 + missed), missed), *["revise"] * chance.randrange(5)]
    for step in steps:
        at = chance.choice(list(truth)) if step == "revise" else step
        truth[at] = hot = chance.random() < 0.6
        if step == "revise":
            cell.revise(START + at, **HOT if hot else {})
        else:
            sent += fill(cell, at, **HOT if hot else {}).early
        if chance.random() < 0.2:
            cell.evaluator = cell.replica()
        if chance.random() < 0.3:
            sent += (link.record for link in cell.run(1).records)
    sent += (link.record for _ in range(80) for link in cell.run(1).records)
    once = {}
    for each in sent:
        assert once.setdefault(each.id, each).now == each.now
    for told in list(once.values()), listed(cell):
        last = {at - START: each.now for each in told for at in range(each.first, each.last + 1)}
        assert {at for at, now in last.items() if now == Verdict.OVER} == {at for at in truth if truth[at]}
