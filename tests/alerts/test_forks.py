"""Replicas that build windows before earlier ones are decided raise alerts at once, and tell one story."""

from collections import defaultdict
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace as edit

from tests.alerts.site import Reader, just_after, make_site
from tests.alerts.town import HEAT, NORTH, UNKNOWN, WARY, Cell, events, open_alerts
from vicinal.alerts.merge import LOOK_BACK_WINDOWS
from vicinal.alerts.state import Alert, decode

AT_ONCE = edit(HEAT, duration_s=0, clear_s=10)


def served(reader, cell):
    """Each alert's id, with its opening unless that is provisional, and its closing."""
    seen = reader.read(just_after(cell))
    past = [link for link in seen.recent if isinstance(link.record, Alert)]
    found = {link.record.id: (link.record.steps[0].known.window, link.window) for link in past}
    for alert in seen.open:
        provisional = seen.standing.tips[alert.district].is_provisional(alert)
        found[alert.id] = (None if provisional else alert.steps[0].known.window, None)
    return found


@pytest.mark.parametrize("history", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_windows_built_in_a_stall_and_decided_in_any_order_give_each_alert_one_story(tmp_path, seed, history):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,), start=180_000_000)
    [cell], rng = cells.values(), np.random.default_rng(seed)
    if history:
        cell.run(4)
    readers, stories, window = [Reader(site, cells) for _ in range(2)], defaultdict(set), cell.window
    undecided, listed = [], set()
    for step in range(90):
        undecided.append(cell.build(window + step, mean=rng.choice([25, 40])))
        stalled = step % 30 < 8
        while undecided and not stalled and (step % 30 > 14 or rng.random() < 0.7):
            cell.commit(undecided.pop(rng.integers(len(undecided))))
            told = served([*readers, Reader(site, cells)][rng.integers(3)], cell)
            assert listed <= told.keys()
            listed = set(told)
            for name, story in told.items():
                stories[name].add(story)
    assert len(stories) >= 5
    for story in stories.values():
        assert len({opened for opened, _ in story} - {None}) == 1
        assert len({closed for _, closed in story} - {None}) <= 1


def test_windows_built_in_a_stall_count_toward_the_hold():
    cell = Cell()
    cell.run(4)
    built = [cell.build(cell.window + step, mean=36) for step in range(3)]
    assert [bool(open_alerts(decode(each.alerts))) for each in built] == [False, False, True]


@pytest.mark.parametrize("hold", [1, 3])
def test_a_window_that_is_decided_out_of_turn_still_raises_what_it_calls_for(hold):
    cell = Cell([edit(WARY, duration_s=10 * hold)])
    cell.run(4)
    late = cell.window
    cell.window += 1
    for mean in [36] * (hold - 1) + [20]:
        assert not open_alerts(cell.run(1, mean=mean))
    assert not cell.commit(cell.build(late, mean=36)).live
    opening = open_alerts(state := cell.run(1))[NORTH].opening
    assert (opening.known.window, opening.known.mean, opening.window) == (late + hold - 1, 36, state.window)
    cell.run(20)
    assert [events(link.record)[-2:] for link in cell.records() if isinstance(link.record, Alert)] == [
        ["opened", "cleared"]
    ]


def test_an_opening_that_lost_its_vote_is_never_told():
    cell = Cell([AT_ONCE])
    cell.run(4)
    lost, later = (cell.build(cell.window + step, mean=36 + step) for step in range(2))
    cell.commit(cell.build(lost.window, cell.cut_off()))
    known = open_alerts(cell.commit(later))[NORTH].opening.known
    assert (known.window, known.mean) == (later.window, 37)


def test_a_gap_holds_back_the_all_clear_but_not_the_alert():
    cell = Cell([AT_ONCE])
    cell.run(4)
    missed = cell.window
    cell.window += 1
    assert open_alerts(cell.run(1, mean=36))
    assert open_alerts(cell.run(5))
    cell.commit(cell.build(missed))
    assert not open_alerts(cell.run(1))
    cell.window += 1
    assert open_alerts(cell.run(LOOK_BACK_WINDOWS, mean=36))
    assert not open_alerts(cell.run(1))


def test_replicas_that_each_open_an_alert_give_it_one_id():
    cell = Cell([AT_ONCE])
    for _ in range(2):
        cell.run(5)
        behind = cell.cut_off()
        first = open_alerts(cell.run(1, mean=36))[NORTH]
        second = open_alerts(cell.commit(cell.build(cell.window, behind, mean=36)))[NORTH]
        assert first.id == second.id
        assert open_alerts(cell.run(1, mean=36))[NORTH] == first


def test_a_stale_or_empty_publisher_neither_drops_an_alert_nor_revives_one():
    cell = Cell()
    cell.run(2)
    before = cell.cut_off()
    alert = open_alerts(cell.run(3, mean=36))[NORTH]
    during = cell.cut_off()
    for stale in (before, cell.replica(hidden=range(cell.window + 9))):
        cell.commit(cell.build(cell.window, stale, mean=36))
        assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}
    cell.run(3)
    cell.commit(cell.build(cell.window, during))
    assert not open_alerts(cell.run(1))
    assert len(cell.records()) == 1


@pytest.mark.parametrize("empty", [False, True])
def test_two_replicas_that_lack_what_only_the_third_holds_alert_but_end_nothing(empty):
    cell = Cell([AT_ONCE])
    cell.run(4)
    before, stale = set(cell.summaries), cell.cut_off()
    cell.run(2, mean=36)
    cell.run(2)
    alert = open_alerts(cell.run(2, mean=36))[NORTH]
    hidden = set(cell.summaries) - (set() if empty else before)
    cell.commit(cell.build(cell.window, stale, mean=36))
    cell.evaluator = cell.replica(hidden=hidden)
    for step in range(LOOK_BACK_WINDOWS - 2):
        state = cell.run(1, mean=36 if step % 4 < 2 else 20)
        assert open_alerts(state) and not state.records
    for window in hidden:
        cell.evaluator.note(cell.summaries[window])
    assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}


@pytest.mark.parametrize("seed", range(8))
def test_through_any_failover_each_alert_opens_once_and_clears_only_on_evidence(seed):
    cell, rng, truth = Cell(), np.random.default_rng(seed), {}
    cell.run(1)
    replicas, missed = [cell.cut_off() for _ in range(3)], [[], [], []]
    for _ in range(60):
        values = [{"mean": 40}, {"mean": 25}, UNKNOWN][rng.integers(3)]
        for _ in range(rng.integers(1, 8)):
            truth[cell.window] = values["mean"]
            summary = cell.build(cell.window, replicas[rng.integers(3)], **values)
            cell.commit(summary)
            for replica, waiting in zip(replicas, missed, strict=True):
                waiting.append(summary)
                while len(waiting) > 2 or (waiting and rng.random() < 0.8):
                    replica.note(waiting.pop(rng.integers(len(waiting)) if len(waiting) < 3 else 0))
    cell.run(20)
    closed = [
        link for link in cell.records() if isinstance(link.record, Alert) and link.record.rule == "heat"
    ]
    assert closed
    assert all(truth.get(link.window, 20) < 35 for link in closed)
    spans = {link.record.id: (link.record.steps[0].known.window, link.window) for link in closed}
    assert len(spans) == len(closed)
    assert all(one[1] < other[0] for one, other in pairwise(sorted(spans.values())))
    opened = {
        a.id for s in cell.summaries.values() for a in open_alerts(decode(s.alerts)).values() if a.terms
    }
    assert opened == set(spans)
