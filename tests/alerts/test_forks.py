"""Replicas that build windows before earlier ones are decided raise alerts at once, and tell one story."""

from collections import defaultdict
from dataclasses import replace
from itertools import groupby, pairwise

import msgspec
import numpy as np
import pytest
import zstandard
from msgspec.structs import replace as edit

from tests.alerts.site import Reader, just_after, make_site
from tests.alerts.town import HEAT, NORTH, UNKNOWN, WARY, Cell, events, open_alerts
from vicinal.alerts.merge import SETTLE_S
from vicinal.alerts.state import Alert, Verdict, decode, encode
from vicinal.alerts.views import Views

SETTLE = SETTLE_S // 10
AT_ONCE = edit(HEAT, duration_s=0, clear_s=10)
DOUBTFUL = {"mean": 34, "sd": 9, "observed": 0.75}


def served(reader, cell):
    """Each alert's id, with its opening unless that is provisional, and its closing."""
    seen = reader.read(just_after(cell))
    past = [link for link in seen.recent if isinstance(link.record, Alert)]
    found = {link.record.id: (link.record.steps[0].known.window, link.window) for link in past}
    for alert in seen.open:
        provisional = seen.status.heads[alert.district].is_provisional(alert)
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


def test_a_window_that_is_built_just_after_its_successor_still_raises_what_it_calls_for():
    cell = Cell([edit(WARY, duration_s=10)])
    cell.run(4)
    late = cell.window
    cell.window += 1
    assert not open_alerts(cell.run(1))
    opening = open_alerts(cell.commit(cell.build(late, mean=36)))[NORTH].opening
    assert (opening.known.window, opening.known.mean) == (late, 36)
    assert open_alerts(cell.run(1))[NORTH].opening == opening
    cell.run(20)
    assert [events(link.record) for link in cell.records()] == [["opened", "cleared"]]


def test_verdicts_that_were_undecided_for_want_of_missed_windows_count_once_those_are_filled_in():
    cell = Cell([edit(HEAT, average_s=40, duration_s=110)])
    cell.run(4, mean=34)
    first = cell.run(3, mean=36).window - 1
    missed, cell.window = range(cell.window, cell.window + 3), cell.window + 3
    assert cell.judged(cell.run(2, mean=36))["verdict"] == Verdict.UNDECIDED
    for window in missed:
        cell.commit(cell.build(window, mean=36))
    assert open_alerts(cell.run(8, mean=36))[NORTH].opening.window == first + 10


@pytest.mark.parametrize(("reported", "due"), [({"mean": 36}, 1), ({"mean": 20}, 3), ({}, 3), (UNKNOWN, 3)])
def test_a_missed_window_counts_toward_a_hold_at_once_but_only_if_its_reports_were_over(reported, due):
    cell = Cell([WARY])
    cell.run(4)
    cell.miss(5, **reported)
    assert [bool(open_alerts(cell.run(1, mean=36))) for _ in range(due)] == [False] * (due - 1) + [True]


@pytest.mark.parametrize("reported", [{"mean": 20}, {}])
def test_a_gap_that_was_or_may_have_been_clean_ends_a_hold_that_began_before_it(reported):
    cell = Cell([WARY])
    cell.run(2, mean=36)
    cell.miss(5, **reported)
    assert not open_alerts(cell.run(2, mean=36))


@pytest.mark.parametrize("reported", [{}, UNKNOWN])
def test_a_missed_window_does_not_take_the_verdict_of_a_revised_one_before_it(reported):
    cell = Cell([WARY])
    cell.run(4)
    cell.revise(cell.run(1, mean=36, observed=0.75).window, mean=36)
    cell.miss(1, **reported)
    assert not open_alerts(cell.run(1, mean=36))


@pytest.mark.parametrize(("turned_out", "opens"), [({"mean": 20}, False), (DOUBTFUL, True)])
@pytest.mark.parametrize("proposed", [False, True])
def test_a_missed_window_that_is_in_doubt_stops_a_hold_until_its_block_comes(proposed, turned_out, opens):
    cell = Cell([WARY])
    missed = cell.run(2, mean=36).window + 1
    if proposed:
        cell.build(missed, **DOUBTFUL)
    cell.miss(1, **{} if proposed else DOUBTFUL)
    assert not open_alerts(cell.run(1, mean=36))
    cell.commit(cell.build(missed, cell.cut_off(), **turned_out))
    assert bool(open_alerts(cell.run(1, mean=36))) == opens


def test_a_hold_goes_on_across_a_gap_once_that_is_filled_in_and_undecided():
    cell = Cell([WARY])
    cell.run(2, mean=36)
    cell.miss(5)
    assert not open_alerts(cell.run(1, mean=36))
    for window in range(cell.window - 6, cell.window - 1):
        cell.commit(cell.build(window, **UNKNOWN))
    assert open_alerts(cell.run(1, mean=36))


@pytest.mark.parametrize("reported", [True, False])
def test_a_spell_whose_first_window_is_decided_after_its_end_is_an_alert_or_else_a_correction(reported):
    cell = Cell([WARY])
    late = cell.run(4).window + 1
    cell.miss(1, **{"mean": 36} if reported else {})
    assert bool(open_alerts(cell.run(2, mean=36))) == reported
    cell.run(1)
    cell.commit(cell.build(late, mean=36))
    cell.run(20)
    records = [link.record for link in cell.records()]
    [alert] = [each for each in records if isinstance(each, Alert)]
    assert events(alert)[1:] == (["opened", "cleared"] if reported else ["warning_ended"])
    [correction] = [each for each in records if each is not alert]
    assert (correction.now, correction.first) == (Verdict.OVER, late)
    assert reported or correction.last == late + 2


def test_reports_that_come_after_the_first_live_window_count_in_the_next_and_in_its_average():
    cell = Cell([edit(HEAT, average_s=40, duration_s=50)])
    cell.run(4, mean=34)
    cell.miss(6, mean=np.nan, heard=36, observed=0.25)
    assert not open_alerts(cell.run(1, mean=36))
    cell.waiting = {window: [*reports, {"mean": 36}] for window, reports in cell.waiting.items()}
    assert open_alerts(cell.run(1, mean=36))


@pytest.mark.parametrize(
    ("lost", "later"), [({"mean": 36, "sd": 1, "observed": 0.4}, 37), ({"mean": 40}, 20)]
)
def test_a_block_that_lost_its_vote_gives_no_warning_and_opens_nothing_that_the_next_does_not(lost, later):
    cell = Cell([edit(AT_ONCE, warn=True)])
    cell.run(4)
    lost, later = cell.build(cell.window, **lost), cell.build(cell.window + 1, mean=later)
    cell.commit(cell.build(lost.window, cell.cut_off()))
    steps = [step for track in cell.commit(later).tracks if track.alert for step in track.alert.steps]
    assert [step.window for step in steps] == [later.window] * int(later.districts.mean[0] > 35)


def test_an_opening_that_lost_its_vote_is_provisional_and_is_revised_under_a_higher_version(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    cell.run(4)
    lost, later = (cell.build(cell.window + step, mean=36 + step) for step in range(2))
    cell.commit(cell.build(lost.window, cell.cut_off()))
    cell.commit(later)
    status = Reader(site, cells).read(just_after(cell)).status
    [(before, first)] = status.open
    assert status.heads["north"].is_provisional(first)
    cell.run(1, mean=38)
    [(after, alert)] = Reader(site, cells).read(just_after(cell)).status.open
    assert (alert.id, alert.opening.known.window, alert.opening.known.mean) == (first.id, later.window, 37)
    assert after.version > before.version


def test_a_version_rises_with_each_window_until_the_end_and_an_ending_waits_for_the_next(tmp_path):
    site, cells = make_site(tmp_path, rules=(WARY,))
    [cell], views, shown = cells.values(), Views(site.settings.timing, "http://map"), []
    cell.run(4)
    for mean in [36] * 5 + [20] * 8:
        cell.run(1, mean=mean)
        seen = Reader(site, cells).read(just_after(cell))
        present = (views.present(alert, track, None, False) for track, alert in seen.status.open)
        [view] = [*present, *map(views.record, seen.recent)]
        shown.append((view.version, type(view).__name__, view.state, view.clearing))
    stages = [(*stage, len(list(same))) for stage, same in groupby(shown, lambda each: each[1:])]
    assert stages == [
        ("WarningView", "open", False, 2),
        ("AlertView", "open", False, 3),
        ("AlertView", "open", True, 6),  # The last of these blocks has ended it.
        ("AlertView", "cleared", False, 2),
    ]
    versions = [version for version, *_ in shown]
    assert versions == sorted(versions) and len(set(versions)) == 12 and versions[-2] == versions[-1]


def test_a_builder_that_missed_a_whole_alert_does_not_use_its_id_again():
    cell = Cell([AT_ONCE])
    cell.run(4)
    behind = cell.cut_off()
    first = open_alerts(cell.run(2, mean=36))[NORTH]
    cell.run(10)
    assert open_alerts(decode(cell.build(cell.window, behind, mean=36).alerts))[NORTH].id != first.id


def test_windows_built_in_a_stall_give_an_opening_one_time_whichever_is_decided_first():
    cell = Cell([edit(AT_ONCE, average_s=30)])
    cell.run(4, mean=34)
    built = [cell.build(cell.window + step, mean=60) for step in range(4)]
    assert len({open_alerts(decode(each.alerts))[NORTH].opening for each in built}) == 1


@pytest.mark.parametrize("decided", [False, True])
def test_a_proposal_that_can_no_longer_count_dates_no_later_opening(decided):
    cell = Cell([AT_ONCE])
    cell.run(4 + decided)
    cell.build(cell.window - decided, mean=36)
    cell.window += not decided
    cell.run(SETTLE + 1 if not decided else 1)
    assert open_alerts(cell.run(1, mean=36))[NORTH].opening.window == cell.window - 1


def test_a_gap_holds_back_the_all_clear_for_half_a_minute_at_most():
    cell = Cell([AT_ONCE])
    cell.run(4)
    missed = cell.window
    cell.window += 1
    assert open_alerts(cell.run(1, mean=36))
    assert open_alerts(cell.run(1))
    cell.commit(cell.build(missed))
    assert not open_alerts(cell.run(1))
    cell.window += 20
    assert open_alerts(cell.run(SETTLE, mean=36))
    assert not open_alerts(cell.run(1))


@pytest.mark.parametrize("landed", [1, 2, SETTLE + 1, 20])
@pytest.mark.parametrize(("before", "cut_short"), [(36, 20), (20, 36)])
def test_a_block_that_an_outage_cut_short_ends_and_dates_back_nothing(tmp_path, landed, before, cut_short):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    cell.run(4, mean=before)
    orphan = cell.build(cell.window, mean=cut_short)
    cell.evaluator, cell.window = cell.replica(), cell.window + 3
    reader = Reader(site, cells)
    cell.run(landed, mean=36)
    [alert] = reader.read(just_after(cell)).open
    raised = {each.id for each in open_alerts(cell.commit(orphan)).values()} - {alert.id}
    for _ in range(SETTLE + 2):
        seen = reader.read(just_after(cell))
        past = [link.record for link in seen.recent if isinstance(link.record, Alert)]
        # An alert of its own may have been told, so that is listed.
        assert seen.open[0] == alert and all(each.replaced for each in past)
        assert all(each.replaced_by == alert.id and each.id in raised for each in (*seen.open[1:], *past))
        cell.run(1, mean=36)


def test_an_alert_in_a_block_that_was_decided_long_after_is_told_as_a_correction():
    cell = Cell([AT_ONCE])
    cell.run(4)
    orphan = cell.build(cell.window, mean=36)
    cell.evaluator, cell.window = cell.replica(), cell.window + 3
    cell.run(20)
    cell.commit(orphan)
    [link] = cell.run(1).records
    assert (link.record.now.label, link.record.first, link.record.last) == (
        "over",
        orphan.window,
        orphan.window,
    )
    cell.evaluator = cell.replica()
    assert not open_alerts(cell.run(1))


def test_a_spell_after_an_ending_that_its_builder_lacked_is_a_new_alert_at_once(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    first = open_alerts(cell.run(4, mean=36))[NORTH]
    behind = cell.cut_off()
    cell.run(1)
    cell.commit(cell.build(cell.window, behind, mean=36))
    seen = Reader(site, cells).read(just_after(cell))
    [second] = seen.status.successors  # It is sent now, while the list has the first as going on.
    assert seen.open == [first] and not seen.recent
    assert second.id != first.id and second.opening.window == cell.window - 1
    assert open_alerts(cell.run(1, mean=36))[NORTH] == second
    seen = Reader(site, cells).read(just_after(cell))
    assert (seen.open, [link.record.id for link in seen.recent]) == ([second], [first.id])


@pytest.mark.parametrize("failed", [True, False])
def test_a_builder_looks_as_far_back_as_a_reader_past_blocks_that_carry_no_alerts(tmp_path, failed):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    cell.run(4, mean=36)
    cell.run(2)
    empty = cell.build(cell.window, cell.replica(hidden=cell.summaries))
    for window in range(cell.window, cell.window + 720):
        state = b"" if failed else encode(edit(decode(empty.alerts), window=window))
        cell.summaries[window], cell.serials[window] = replace(empty, window=window, alerts=state), 1
    cell.window, cell.evaluator = window + 1, cell.replica()
    before = served(Reader(site, cells), cell)
    cell.run(5)
    assert before and served(Reader(site, cells), cell) == before


def test_a_builder_that_has_been_away_fills_in_a_window_and_does_not_take_it_for_the_newest():
    cell = Cell([AT_ONCE])
    cell.run(4, mean=36)
    away, missed = cell.replica(), cell.window
    cell.window += 1
    cell.run(SETTLE, mean=36)
    assert not decode(cell.build(missed, away).alerts).live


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


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("empty", [False, True])
def test_two_replicas_that_lack_what_only_the_third_holds_alert_and_take_up_its_past(
    tmp_path, empty, restarts
):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    cell.run(4)
    before = set(cell.summaries)
    cell.run(2, mean=36)
    cell.run(2)
    cell.run(2, mean=36)
    earlier = served(Reader(site, cells), cell)
    hidden = set(cell.summaries) - (set() if empty else before)
    cell.evaluator = cell.replica(hidden=hidden)
    for step in range(SETTLE):
        state = cell.run(1, mean=20 if step > 1 else 36)
        assert open_alerts(state) and not state.records
    alert = open_alerts(cell.run(20, mean=36))[NORTH]
    cell.evaluator._history.hidden = ()
    for window in hidden:
        cell.evaluator.note(cell.summaries[window])
    cell.evaluator = cell.replica() if restarts else cell.evaluator
    assert open_alerts(cell.run(3, mean=36)) == {NORTH: alert}
    assert served(Reader(site, cells), cell).keys() == {*earlier, alert.id} and alert.id not in earlier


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


def test_an_upgrade_keeps_an_open_alert_and_brings_back_none_that_the_last_old_block_ended(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    cell.run(5, mean=36, only=None)
    window = cell.run(1, mean=36).window
    state = msgspec.to_builtins(decode(cell.summaries[window].alerts), builtin_types=[bytes])
    fields = [*state[:4], [track[:-1] for track in state[4]], *state[5:17]]
    old = b"\x03" + zstandard.compress(msgspec.msgpack.encode(fields))
    cell.summaries[window] = replace(cell.summaries[window], alerts=old)
    before = Reader(site, cells).read(just_after(cell))
    assert [each.district for each in (*before.open, before.recent[0].record)] == ["north", "south"]
    cell.evaluator = cell.replica()
    cell.run(1, mean=36)
    after = Reader(site, cells).read(just_after(cell))
    assert (after.open, after.recent) == (before.open, before.recent)
    assert after.status.tracks[NORTH].version >= before.status.tracks[NORTH].version > 0
