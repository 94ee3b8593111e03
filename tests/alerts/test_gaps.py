"""The nodes go on without some windows, as when one is down and another has lost its disk."""

import itertools
from functools import partial

import pytest
from msgspec.structs import replace as edit

from tests.alerts.site import AT_ONCE, Reader, just_after, make_site, replan
from tests.alerts.town import HEAT, NORTH, Cell, events, open_alerts, town
from vicinal.alerts import loader
from vicinal.alerts.notify.cap import Writer
from vicinal.alerts.state import Alert, Verdict, decode
from vicinal.alerts.views import Views
from vicinal.core.timing import Timing
from vicinal.results.codec import encode_summary

PASTS = {"ended": [36, 20], "open": [36], "ended, open": [36, 20, 36], "two ended": [36, 20, 36, 20]}
SEQUELS = {"calm": [20], "open": [36], "ended": [36, 20], "ended, open": [36, 20, 36]}


class Fork:
    """The cell publishes spells, and then its blocks of those are out of reach until `heal`."""

    def __init__(self, path, past, before=20, empty=False):
        self.site, self.cells = make_site(path, rules=(AT_ONCE,), start=180_000_000)
        [self.cell] = self.cells.values()
        self.cell.run(5, mean=before)
        kept = set() if empty else set(self.cell.summaries)
        self.run(past, 2)
        self.told = self.listed()
        self.lost = {w: self.cell.summaries.pop(w) for w in set(self.cell.summaries) - kept}
        self.outage = range(self.cell.window, self.cell.window + 4)
        self.cell.window = self.outage.stop
        self.cell.evaluator = self.cell.replica()

    def run(self, levels, windows):
        for mean in levels:
            self.cell.run(windows, mean=mean)

    def heal(self, restarted):
        cell = self.cell
        cell.summaries |= self.lost
        for window in reversed(self.outage):
            cell.commit(cell.build(window))
        if restarted:
            cell.evaluator = cell.replica()

    def listed(self, **page):
        seen = Reader(self.site, self.cells).read(just_after(self.cell), **page)
        alerts = [*seen.open, *(link.record for link in seen.recent if isinstance(link.record, Alert))]
        assert len({each.id for each in alerts}) == len(alerts)
        return {each.id: each for each in alerts}


@pytest.mark.parametrize(("past", "sequel"), list(itertools.product(PASTS, SEQUELS)))
@pytest.mark.parametrize(("away", "empty"), [(0, False), (8, True)])
def test_no_id_recurs_and_all_that_either_side_told_is_listed_once(tmp_path, past, sequel, away, empty):
    fork, levels = Fork(tmp_path, PASTS[past], empty=empty), SEQUELS[sequel]
    fork.run(levels, 2 if len(levels) == 1 else 5)
    if away:
        fork.run(levels[-1:], away)
    since = fork.listed()
    assert not since.keys() & fork.told.keys() and len(since) == levels.count(36)
    fork.heal(restarted=empty)
    fork.run(levels[-1:], 8)
    listed = fork.listed()
    assert listed.keys() == {*fork.told, *since}
    for name, alert in (fork.told | since).items():
        assert listed[name].opening == alert.opening and (alert.is_open or listed[name] == alert)
    assert sum(alert.is_open for alert in listed.values()) == (levels[-1] == 36)
    assert not decode(fork.cell.summaries[fork.cell.window - 1].alerts).gaps[:-1]


def test_an_alert_that_gives_way_to_one_from_the_gap_is_in_doubt_and_then_replaced(tmp_path):
    fork = Fork(tmp_path, PASTS["open"])
    [first], second = fork.told, open_alerts(fork.cell.run(1, mean=36))[NORTH]
    fork.cell.summaries |= fork.lost
    assert Reader(fork.site, fork.cells).read(just_after(fork.cell)).status.doubtful == {"north"}
    fork.cell.run(3, mean=36)
    listed = fork.listed()
    assert listed.keys() == {first, second.id} and listed[first].is_open
    assert events(listed[second.id]) == ["opened", "replaced"] and listed[second.id].replaced_by == first


@pytest.mark.parametrize("away", [8, 600])
def test_an_alert_that_was_cleared_in_the_gap_ends_and_a_spell_that_goes_on_is_told_anew(tmp_path, away):
    fork = Fork(tmp_path, [20], before=36)
    [name] = fork.told
    fork.run([36], away)
    fork.heal(restarted=False)
    fork.run([36], 4)
    listed = fork.listed()
    assert listed.pop(name) == fork.told[name] and [each.is_open for each in listed.values()] == [True]


@pytest.mark.parametrize(("before", "then"), [(20, 36), (36, 20)], ids=["opening", "ending"])
def test_a_district_is_incomplete_until_a_step_that_was_out_of_reach_is_listed_again(tmp_path, before, then):
    fork = Fork(tmp_path, [then], before=before)
    [(name, told)] = fork.told.items()
    for windows in (1, 1, 8, 60):
        fork.run([then], windows)
        assert "north" in Reader(fork.site, fork.cells).read(just_after(fork.cell)).status.incomplete
    fork.heal(restarted=False)
    fork.run([then], 8)
    assert not Reader(fork.site, fork.cells).read(just_after(fork.cell)).status.incomplete
    assert fork.listed()[name].opening == told.opening
    assert sum(each.is_open for each in fork.listed().values()) == told.is_open


@pytest.mark.parametrize(("before", "then"), [(20, 36), (36, 20)], ids=["opening", "ending"])
def test_a_step_that_is_out_of_reach_leaves_the_same_blocks_as_an_outage_without_one(tmp_path, before, then):
    stepped = Fork(tmp_path / "a", [then], before=before)
    plain = Fork(tmp_path / "b", [before], before=before)
    held = [{at: encode_summary(its) for at, its in each.cell.summaries.items()} for each in (stepped, plain)]
    assert held[0] == held[1] and stepped.cell.window == plain.cell.window
    assert [each.is_open for each in stepped.told.values()] == [then == 36]
    plain.run([20], 1)
    for alerts in plain.told, plain.listed():
        assert [each.is_open for each in alerts.values()] == [True] * (before == 36)


def test_an_ending_whose_every_copy_is_out_of_reach_is_undone_until_one_returns(tmp_path):
    """A limit: to these nodes it is an outage, in which the alert had no chance to end."""
    fork = Fork(tmp_path, [20], before=36)
    [(name, told)] = fork.told.items()
    assert not told.is_open
    fork.run([20], 1)
    seen = Reader(fork.site, fork.cells).read(just_after(fork.cell))
    assert [(each.id, seen.status.is_unconfirmed(each)) for each in seen.open] == [(name, True)]
    fork.heal(restarted=False)
    fork.run([20], 8)
    assert fork.listed() == {name: told}


def test_an_alert_is_unconfirmed_while_a_new_cell_lacks_the_old_ones_last_blocks(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [old] = cells.values()
    old.run(5, mean=36)
    old.run(2)
    for window in (old.window - 2, old.window - 1):
        del old.summaries[window]
    site, new = replan(site, cells, ("north", "south"), old)
    new.run(5, mean=36)
    seen = Reader(site, cells).read(just_after(new))
    assert list(map(seen.status.is_unconfirmed, seen.open)) == [True]


@pytest.mark.parametrize("later", [0, 40])
def test_a_new_cell_lists_an_alert_from_a_gap_that_the_old_cell_had_yet_to_look_at(tmp_path, later):
    fork = Fork(tmp_path, [36])
    fork.run([36, 20], 5)
    fork.run([20] * later, 1)
    old = fork.cell
    fork.site, fork.cell = replan(fork.site, fork.cells, ("north", "south"), old)
    fork.run([20], 2)
    [first], [second] = fork.told, fork.listed()
    old.summaries |= fork.lost | {window: old.build(window) for window in fork.outage}
    old.serials |= dict.fromkeys(fork.outage, 1)
    fork.run([20], 8)
    assert first != second and fork.listed().keys() == {first, second}


@pytest.mark.parametrize("past", PASTS)
def test_what_was_told_in_a_gap_is_listed_although_a_recut_has_since_left_its_district_out(tmp_path, past):
    fork = Fork(tmp_path, PASTS[past])
    fork.run([36, 20], 5)
    old = fork.cell
    fork.site, fork.cell = replan(fork.site, fork.cells, ("south",), old)
    fork.run([20], 2)
    reader, since = Reader(fork.site, fork.cells), fork.listed()
    assert "north" in reader.read(just_after(fork.cell)).status.incomplete
    old.summaries |= fork.lost | {window: old.build(window) for window in fork.outage}
    assert "north" not in reader.read(just_after(fork.cell)).status.incomplete
    listed = fork.listed()
    assert listed.keys() == {*fork.told, *since} and not any(each.is_open for each in listed.values())


def test_on_long_windows_a_builder_that_has_been_away_undoes_no_ending(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,), start=15_000_000, timing=Timing(120, 12))
    [cell] = cells.values()
    cell.run(5, mean=36)
    away = cell.cut_off()
    cell.run(1)
    assert not Reader(site, cells).read(just_after(cell)).open
    cell.commit(cell.build(cell.window + 1, away))
    assert not Reader(site, cells).read(just_after(cell)).open


def test_pages_of_the_past_lack_no_alert_of_either_side(tmp_path):
    fork = Fork(tmp_path, [36, 20, 36, 20, 36])
    fork.run([36, 20, 36, 20], 5)
    fork.heal(restarted=False)
    fork.run([20], 4)
    reader, end, paged = Reader(fork.site, fork.cells), None, []
    while end := (page := reader.read(just_after(fork.cell), end=end, limit=1).page).following:
        paged += page.links
    names = [link.record.id for link in (*paged, *page.links) if isinstance(link.record, Alert)]
    assert sorted(names) == sorted(fork.listed()) and len(names) == 5


def test_an_alert_that_only_the_block_before_a_short_gap_told_is_listed_and_its_id_is_spent(tmp_path):
    site, cells = make_site(tmp_path, rules=(edit(HEAT, duration_s=0, clear_s=60),))
    [cell] = cells.values()
    cell.run(5)
    told = cell.build(cell.window, cell.cut_off(), mean=36)
    cell.window += 1
    cell.run(20)
    name = open_alerts(cell.commit(told))[NORTH].id
    cell.run(2)
    assert open_alerts(cell.run(1, mean=36))[NORTH].id != name
    assert name in {link.record.id for link in Reader(site, cells).read(just_after(cell)).recent}


@pytest.mark.parametrize("level", [2, 3])
def test_a_spell_that_came_and_went_in_a_gap_is_told_while_the_rest_of_the_gap_is_still_missing(
    tmp_path, level
):
    """Nodes of the release before would not list it, so at their level it waits."""
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    cell.evaluator.decide = partial(cell.evaluator.decide, level=level)
    missed = cell.run(4).window + 1
    cell.miss(6)
    cell.run(1)
    for step, mean in enumerate([36, 20]):
        cell.commit(cell.build(missed + step, mean=mean))
    told = cell.run(1 if level == 3 else 3)
    assert corrected(told) == {missed} and told.is_checkpoint == (level == 2)
    for _ in range(12):
        assert Reader(site, cells).read(just_after(cell)).recent == cell.records() == list(told.records)
        cell.run(1)
    cell.revise(missed, mean=20)
    cell.run(8)
    undone, first = Reader(site, cells).read(just_after(cell)).recent
    assert undone.record.supersedes and (first,) == told.records


@pytest.mark.parametrize("before", [1, 2])
def test_a_spell_that_began_before_a_gap_is_told_while_the_rest_of_the_gap_is_still_missing(before):
    cell = Cell([edit(AT_ONCE, duration_s=30)])
    first = cell.run(4).window + 1
    cell.run(before, mean=36)
    cell.miss(3)
    cell.evaluator = cell.replica()
    resumed = cell.run(1).window
    for window in range(first + before, first + 3):
        cell.commit(cell.build(window, mean=36))
    told = cell.run(1)
    assert corrected(told) == set(range(first, first + 3)) and not told.is_checkpoint
    for window in range(first + 3, resumed):
        cell.commit(cell.build(window, mean=20))
    cell.run(8)
    hazards = [link for link in cell.records() if getattr(link.record, "now", None) == Verdict.OVER]
    assert hazards == list(told.records)


def test_a_spell_that_outlasted_its_gap_is_told_while_a_later_gap_is_still_missing():
    cell = Cell([edit(AT_ONCE, duration_s=30)])
    first = cell.run(4).window + 1
    cell.miss(2)
    cell.run(1, mean=36)
    cell.run(1)
    cell.miss(1)
    cell.run(1)
    for window in (first, first + 1):
        cell.commit(cell.build(window, mean=36))
    told = cell.run(1)
    assert corrected(told) == set(range(first, first + 3)) and not told.is_checkpoint


def test_on_short_windows_a_spell_that_began_before_a_gap_is_told_in_one_piece():
    cell = Cell([edit(AT_ONCE, average_s=2, duration_s=4)], town(timing=Timing(2, 1)))
    cell.run(20)
    first = cell.run(1, mean=36).window
    cell.miss(30)
    cell.run(2)
    for step in range(1, 5):
        cell.commit(cell.build(first + step, mean=36 if step < 4 else 20))
        cell.run(1)
    [told] = cell.records()
    assert (told.record.first, told.record.last) == (first, first + 3)


@pytest.mark.parametrize("pieces", [1, 3])
def test_on_short_windows_a_spell_waits_some_seconds_for_the_rest_of_it_to_be_filled_in(pieces):
    cell = Cell([edit(AT_ONCE, average_s=2)], town(timing=Timing(2, 1)))
    first = cell.run(20).window + 1
    cell.miss(30)
    cell.run(2)
    spell, filled = range(first + 3, first + 10), cell.window - 1
    for piece in [range(8, 11), range(5, 8), range(2, 5)][:pieces]:
        for window in (first + step for step in piece):
            cell.commit(cell.build(window, mean=36 if window in spell else 20))
        cell.run(1)
    cell.run(4)
    [told] = cell.records()
    assert (told.record.first, told.record.last) == (spell[0] if pieces == 3 else first + 8, spell[-1])
    assert told.window - filled == (3 if pieces == 3 else 5)


def test_a_builder_that_lacks_a_block_since_the_gap_does_not_tell_its_spell_again(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    missed = cell.run(4).window + 1
    cell.miss(6)
    cell.run(1)
    cell.commit(cell.build(missed, mean=36))
    other, told = cell.cut_off(), cell.run(1).records
    cell.evaluator = other
    for _ in range(3):
        cell.run(1)
        assert told and Reader(site, cells).read(just_after(cell)).recent == list(told)


def test_a_spell_in_missed_windows_does_not_wait_until_a_days_history_has_been_read(monkeypatch):
    monkeypatch.setattr(loader, "STEP_WINDOWS", 20)
    cell = Cell([AT_ONCE, edit(HEAT, name="long", average_s=3000)])
    missed = cell.run(200).window + 1
    cell.miss(2)
    cell.evaluator = cell.replica()
    cell.run(1)
    cell.commit(cell.build(missed, mean=36))
    assert corrected(cell.run(1)) == {missed}
    cell.run(20)
    assert len([link for link in cell.records() if link.record.is_news]) == 1


def test_corrections_that_were_told_on_both_sides_of_a_gap_are_all_listed(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    early = cell.run(8).window - 4
    lost = range(cell.window, cell.window + 12)
    cell.revise(cell.run(4).window, mean=36)
    cell.run(8)
    cell.evaluator = cell.replica(hidden=lost)
    cell.run(4)
    cell.revise(early, mean=36)
    cell.run(8)
    cell.evaluator = cell.replica()
    cell.run(8)
    assert Reader(site, cells).read(just_after(cell)).recent[::-1] == cell.records()
    assert len(cell.records()) == 2


def corrected(state):
    return {w for link in state.records for w in range(link.record.first, link.record.last + 1)}


@pytest.mark.parametrize("held_up", [False, True])
def test_a_spell_in_missed_windows_is_told_at_once_by_a_builder_that_has_just_started(held_up):
    """An edit starts a new evaluator too. A block that was `held_up` is decided long after it was built."""
    cell = Cell([AT_ONCE])
    missed = cell.run(4).window + 1
    early = held_up and cell.build(missed, cell.cut_off(), mean=36)
    cell.miss(3)
    cell.run(8)
    cell.commit(early or cell.build(missed, mean=36))
    cell.evaluator = cell.replica()
    assert corrected(cell.run(1)) == {missed}


@pytest.mark.parametrize("restarted", [False, True])
def test_a_spell_in_missed_windows_does_not_wait_for_the_review_of_a_long_backlog_beside_it(restarted):
    cell = Cell([AT_ONCE])
    missed = cell.run(400).window + 1
    cell.miss(3)
    cell.run(4)
    for window in range(missed - 399, missed, 2):
        cell.revise(window)
    for step, mean in enumerate([36, 36, 20]):
        cell.commit(cell.build(missed + step, mean=mean))
    if restarted:
        cell.evaluator = cell.replica()
    assert corrected(cell.run(1)) == {missed, missed + 1}
    cell.run(12)
    assert len(cell.records()) == 1 and not cell.evaluator.unreviewed


def test_a_spell_in_missed_windows_is_told_at_once_although_its_review_ran_out_of_time():
    cell = Cell([AT_ONCE])
    missed = cell.run(4).window + 1
    cell.miss(3)
    cell.run(4)
    cell.commit(cell.build(missed, mean=36))
    cell.evaluator = cell.replica()
    cell.evaluator.review(for_s=-1)
    assert corrected(cell.run(1)) == {missed}
    cell.run(12)
    assert len(cell.records()) == 1 and not cell.evaluator.unreviewed


def test_the_rest_of_a_spell_is_told_at_once_when_another_builder_has_told_its_start():
    cell = Cell([AT_ONCE])
    missed = cell.run(4).window + 1
    cell.miss(3)
    cell.run(4)
    cell.commit(cell.build(missed, mean=36))
    start = cell.build(cell.window)
    cell.commit(cell.build(missed + 1, mean=36))
    cell.build(cell.window)  # It loses the vote.
    assert corrected(cell.commit(start)) == {missed}
    assert missed + 1 in corrected(cell.run(1))


def test_a_long_spell_that_is_filled_in_by_halves_is_told_whole_by_the_next_block():
    cell = Cell([AT_ONCE])
    first = cell.run(4).window + 1
    cell.miss(20)
    cell.run(4)
    for half in (range(first, first + 10), range(first + 10, first + 20)):
        for window in half:
            cell.commit(cell.build(window, mean=36))
        built = cell.build(cell.window)
    assert corrected(cell.commit(built)) == set(range(first, first + 20))


def test_a_hold_whose_builder_lacked_a_window_is_told_at_once_by_one_that_got_them_in_order():
    cell = Cell([HEAT])
    missed = cell.run(4).window + 1
    built = [cell.build(missed + step, cell.cut_off(), mean=36) for step in range(3)]
    for summary in built:
        assert not open_alerts(cell.commit(summary))
    assert corrected(cell.run(1)) == {missed, missed + 1, missed + 2}


def test_a_spell_in_a_missed_window_is_told_as_soon_as_the_record_before_it_has_reached_the_disk():
    cell = Cell([AT_ONCE])
    missed = cell.run(4).window + 1
    cell.miss(3)
    cell.run(1, mean=36)
    ending = cell.run(3).window
    cell.run(4)
    cell.evaluator = cell.replica(hidden={ending})
    cell.commit(cell.build(missed, mean=36))
    assert not cell.run(1).records
    cell.evaluator._history.hidden = ()
    assert corrected(cell.run(1)) == {missed}


def test_two_builders_that_each_fill_in_a_part_of_a_gap_issue_each_correction_once(tmp_path):
    site, cells = make_site(tmp_path, rules=(AT_ONCE,))
    [cell] = cells.values()
    missed = cell.run(4).window + 1
    cell.miss(12)
    other, listed = cell.cut_off(), set()
    for first, evaluator in ((missed, cell.evaluator), (missed + 5, other)):
        cell.evaluator = evaluator
        cell.run(1)
        for step, mean in enumerate([36, 20]):
            cell.commit(cell.build(first + step, mean=mean))
        cell.run(1)
        before, listed = (
            listed,
            {link.record.id for link in Reader(site, cells).read(just_after(cell)).recent},
        )
        assert before <= listed
    cell.evaluator = cell.replica()
    cell.run(8)
    assert sorted(link.record.first for link in cell.records()) == [missed, missed + 5]


@pytest.mark.parametrize("mean", [20, 36])
def test_an_all_clear_that_a_stall_held_up_is_not_undone_by_a_builder_that_lacked_it(tmp_path, mean):
    rule = edit(AT_ONCE, average_s=1, clear_s=1)
    site, cells = make_site(tmp_path, rules=(rule,), timing=Timing(1, 1))
    [cell] = cells.values()
    name = open_alerts(cell.run(35, mean=36))[NORTH].id
    held_up, later = cell.build(cell.window), cell.build(cell.window + 9, mean=mean)
    for summary in (held_up, later):
        cell.commit(summary)
        seen = Reader(site, cells).read(just_after(cell))
        assert seen.status.unsettled == {name} and not seen.recent
    cell.run(1, mean=mean)
    seen = Reader(site, cells).read(just_after(cell))
    assert [link.record.id for link in seen.recent] == [name]
    assert [alert.id != name for alert in seen.open] == [True] * (mean == 36)


def test_a_sites_first_builders_give_an_alert_one_id_unless_a_whole_one_fits_between_them():
    cell, ids = Cell([edit(HEAT, duration_s=0, clear_s=60)]), []
    for window in range(cell.window, cell.window + 70):
        ids.append(open_alerts(decode(cell.build(window, cell.replica(), mean=36).alerts))[NORTH].id)
    assert sum(one != other for one, other in itertools.pairwise(ids)) <= 10
    assert all(one != other for one, other in zip(ids, ids[7:], strict=False))


@pytest.mark.parametrize("order", [1, -1])
def test_twins_from_a_sites_first_builders_are_merged_and_neither_is_withdrawn(tmp_path, order):
    twins = 0
    for start in range(180_000_000, 180_000_008):
        (path := tmp_path / str(start)).mkdir()
        site, cells = make_site(path, rules=(edit(HEAT, duration_s=0, clear_s=60),), start=start)
        [cell], told = cells.values(), set()
        for summary in [cell.build(start + step, cell.replica(), mean=36) for step in range(2)][::order]:
            told.add(open_alerts(cell.commit(summary))[NORTH].id)
        for _ in range(6):
            seen = Reader(site, cells).read(just_after(cell))
            (alert, *merging), past = (
                seen.open,
                [link for link in seen.recent if isinstance(link.record, Alert)],
            )
            assert {alert.id, *(each.id for each in merging), *(link.record.id for link in past)} == told
            assert all(each.replaced_by == alert.id for each in merging)
            for link in past:
                assert (events(link.record)[-1], link.record.replaced_by) == ("replaced", alert.id)
                message = Writer(site, "town", Views(site.settings.timing, "http://map")).message(link)
                assert b"<msgType>Update<" in message and b"AllClear" not in message
            cell.run(1, mean=36)
        twins += len(past)
    assert twins == 1


def test_a_warning_from_the_gap_gives_way_to_an_alert_that_was_told_since(tmp_path):
    site, cells = make_site(tmp_path, rules=(edit(AT_ONCE, warn=True),))
    [cell] = cells.values()
    cell.run(5)
    warned = [cell.build(cell.window + step, mean=36, sd=9, observed=0.5) for step in range(2)]
    cell.evaluator, cell.window = cell.replica(), cell.window + 5
    alert = open_alerts(cell.run(1, mean=36))[NORTH]
    cell.commit(warned[1])
    assert Reader(site, cells).read(just_after(cell)).open == [alert]
