"""Replicas that build windows before earlier ones are decided must still tell one story."""

import asyncio
from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace as edit

from tests.alerts.site import just_after, make_book, make_site
from tests.alerts.town import HEAT, Cell, open_alerts, town
from vicinal.alerts.chain import FIRST_PATIENCE_WINDOWS, PATIENCE_WINDOWS
from vicinal.alerts.evaluator import Watch

AT_ONCE = edit(HEAT, duration_s=0, clear_s=10)
NORTH = ("heat", "north")


def replica(cell, windows=None):
    watch = Watch(cell.layout, cell.rules, shared=True)
    for window in cell.summaries if windows is None else windows:
        watch.note(cell.summaries[window])
    return watch


def running(cell):
    cell.watch = replica(cell)
    cell.run(FIRST_PATIENCE_WINDOWS + 2)
    return cell


def served(book, cell):
    """Each alert's id, with its opening and its closing."""

    async def read():
        standing = await book.standing(just_after(cell))
        past, _ = await book.past(standing, lambda *key: True, 0, None, 1000)
        found = {link.record.id: (link.record.steps[0].known.window, link.window) for link in past}
        return found | {alert.id: (alert.steps[0].known.window, None) for alert in standing.open}

    return asyncio.run(read())


@pytest.mark.parametrize("history", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_windows_built_in_a_stall_and_decided_in_any_order_give_each_alert_one_story(tmp_path, seed, history):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell], rng = cells.values(), np.random.default_rng(seed)
    cell.watch = running(cell).watch if history else replica(cell)
    books, stories, window = [make_book(site, cells)[0] for _ in range(2)], defaultdict(set), cell.window
    undecided, listed = [], set()
    for step in range(90):
        undecided.append(cell.build(window + step, mean=rng.choice([25, 40])))
        stalled = step % 30 < 8
        while undecided and not stalled and (step % 30 > 14 or rng.random() < 0.7):
            cell.commit(undecided.pop(rng.integers(len(undecided))))
            told = served([*books, make_book(site, cells)[0]][rng.integers(3)], cell)
            assert listed <= told.keys()
            listed = set(told)
            for name, story in told.items():
                stories[name].add(story)
    assert len(stories) >= 5
    for story in stories.values():
        assert len({opened for opened, _ in story}) == 1
        assert len({closed for _, closed in story} - {None}) <= 1


def test_an_opening_that_is_decided_long_after_its_window_does_not_replace_the_one_that_was_served():
    cell = running(Cell([AT_ONCE]))
    stuck = cell.build(cell.window, mean=36)
    cell.window += 20
    alert = open_alerts(cell.run(PATIENCE_WINDOWS + 2, mean=36))[NORTH]
    assert open_alerts(cell.commit(stuck))[NORTH] != alert
    assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}


def test_a_replica_with_no_earlier_block_opens_no_second_alert():
    cell = running(Cell([AT_ONCE]))
    alert = open_alerts(cell.run(1, mean=36))[NORTH]
    cell.watch, known = replica(cell, []), cell.window - 1
    assert not any(open_alerts(cell.run(1, mean=36)) for _ in range(FIRST_PATIENCE_WINDOWS + 1))
    cell.watch.note(cell.summaries[known])
    assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}


@pytest.mark.parametrize("empty", [False, True])
def test_two_replicas_that_lack_what_only_the_third_holds_wait_for_it(empty):
    cell = running(Cell([AT_ONCE]))
    before, stale = set(cell.summaries), replica(cell)
    cell.run(2, mean=36)
    cell.run(2)
    alert = open_alerts(cell.run(2, mean=36))[NORTH]
    hidden = set(cell.summaries) - before
    cell.commit(cell.build(cell.window, stale, mean=36))
    cell.watch = replica(cell, set(cell.summaries) - hidden - (before if empty else set()))
    for step in range(PATIENCE_WINDOWS - 1):
        state = cell.run(1, mean=36 if step % 4 < 2 else 20)
        assert not open_alerts(state) and not state.records
    for window in before | hidden:
        cell.watch.note(cell.summaries[window])
    assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}


def test_alerts_move_on_as_soon_as_a_gap_is_filled():
    cell = running(Cell([AT_ONCE]))
    missed = cell.window
    cell.window += 1
    assert not open_alerts(cell.run(1, mean=36))
    cell.commit(cell.build(missed))
    assert open_alerts(cell.run(1, mean=36))


def test_a_cell_cut_from_two_waits_for_the_last_windows_of_both():
    north, south = (running(Cell([AT_ONCE], town((name,)))) for name in ("north", "south"))
    north.run(1, mean=36)
    south.run(3)
    north.run(2)
    [cleared] = north.records()
    heir = Cell([AT_ONCE], town(), north.window)
    heir.watch = replica(heir)
    late = [north.summaries.pop(window) for window in sorted(north.summaries)[-2:]]
    for old in north, south:
        for summary in old.summaries.values():
            heir.watch.note(summary, old.layout)
    assert not heir.run(2).chained
    for summary in late:
        heir.watch.note(summary, north.layout)
    assert heir.run(2).chained
    assert cleared.record.district == "north"
    assert not heir.records()


def test_districts_are_stale_while_alerts_cannot_move_on(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = map(running, cells.values())
    for _ in range(8):
        cell.window += 1
        cell.run(1, mean=36)
    assert asyncio.run(make_book(site, cells)[0].standing(just_after(cell))).stale == ["north", "south"]
