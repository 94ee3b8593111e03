"""What a reader makes of the stored states, through gaps, cells that cannot be read and changes of plan."""

import asyncio
from dataclasses import replace

import pytest

from tests.admin.editing import decide
from tests.alerts.site import Reader, Reads, heir, just_after, make_site, replan
from tests.alerts.town import NORTH, START, Cell, events, open_alerts, town
from vicinal.alerts.merge import LOOK_BACK_WINDOWS, SETTLE_S
from vicinal.alerts.state import Correction
from vicinal.alerts.status import StatusReader
from vicinal.alerts.tenure import since_by_district, tenures_by_cell
from vicinal.core.errors import Unavailable
from vicinal.core.timing import FOREVER, Timing
from vicinal.replay.alert_levels import level_table

BOTH = ("north", "south")


def read(site, cells, cell):
    return Reader(site, cells).read(just_after(cell))


def burning(path, **options):
    site, cells = make_site(path, **options)
    [cell] = cells.values()
    assert open_alerts(cell.run(3, mean=36))
    return site, cells, cell


def endings(seen):
    return sorted((link.record.district, events(link.record)[-1]) for link in seen.recent)


def test_pages_of_the_past_hold_every_record_once_and_skip_the_windows_between(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    for episode in range(20):
        cell.run(3, mean=36, only=None if episode % 2 else "north")
        cell.run(3)
        cell.run(1, mean=35, sd=1, observed=0.5)
        cell.revise(cell.window - 1, mean=36)
        cell.run(20)
    expected = [link.record.id for link in sorted(cell.records(), key=lambda k: (-k.window, k.record.id))]
    assert len(expected) == 50
    found, end = [], None
    while end or not found:
        reader = Reader(site, cells)
        page = reader.read(just_after(cell), end=end, limit=7).page
        assert reader.reads.count < 20
        found, end = found + [link.record.id for link in page.links], page.following
    assert found == expected


@pytest.mark.parametrize("room", [1, 12])
def test_a_reader_keeps_only_so_many_records_and_its_pages_lack_none(tmp_path, monkeypatch, room):
    monkeypatch.setattr("vicinal.alerts.records.RECORDS_CACHED_MAX", room)
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    for only in [None, None, "north"] * 6:
        cell.run(3, mean=36, only=only)
        cell.run(20)
    reader = Reader(site, cells)
    assert len(reader.read(just_after(cell)).recent) == len(cell.records()) == 30
    assert sum(map(len, reader.past._records.values())) <= max(room, 2)


def test_the_past_is_found_across_a_gap_and_ends_where_history_was_deleted(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    for _ in range(3):
        cell.run(LOOK_BACK_WINDOWS, mean=36)
        cell.run(3)
        cell.window += 10
    first, second, third = cell.records()
    cell.window += 86_400 // cell.layout.timing.window_s
    cell.run(1)
    del cell.summaries[first.window]
    page = Reader(site, cells).read(just_after(cell), end=third.window - 40).page
    assert (page.links, page.following, page.unread) == ([second], None, set())


def test_a_closing_that_cannot_be_read_is_named_and_not_forgotten_and_hides_nothing_else(tmp_path):
    site, cells, cell = burning(tmp_path)
    cell.run(4)
    cell.run(3, mean=36, only="south")
    cell.run(3)
    cell.run(3, mean=36)
    north, south = cell.records()
    closing, reader = cell.summaries.pop(north.window), Reader(site, cells)
    seen = reader.read(just_after(cell))
    assert (len(seen.open), seen.recent, seen.page.unread) == (1, [south], {"north"})
    cell.summaries[north.window] = closing
    assert reader.read(just_after(cell)).recent == [south, north]


def test_a_stale_publishers_block_does_not_hide_an_alert(tmp_path):
    site, cells, cell = burning(tmp_path)
    cell.commit(cell.build(cell.window, cell.replica(hidden=cell.summaries), mean=36))
    assert len(read(site, cells, cell).open) == 1


def test_a_reader_looks_past_a_long_gap_for_what_the_publisher_has_missed(tmp_path):
    site, cells, cell = burning(tmp_path)
    cell.evaluator = cell.replica(hidden=cell.summaries)
    cell.window += 1000
    assert not open_alerts(cell.run(1, mean=36))
    assert len(read(site, cells, cell).open) == 1


def test_a_reader_gives_up_an_alert_that_the_publishers_never_learn_of(tmp_path):
    site, cells, cell = burning(tmp_path)
    reader = Reader(site, cells)
    assert reader.read(just_after(cell)).open
    cell.evaluator = cell.replica(hidden=[cell.window - 1])
    for _ in range(SETTLE_S // 10):
        cell.run(1)
        assert reader.read(just_after(cell)).open
    cell.run(1)
    assert not reader.read(just_after(cell)).open


def test_when_verdicts_stop_alerts_stay_open_and_are_marked(tmp_path):
    site, cells, cell = burning(tmp_path)
    assert not read(site, cells, cell).status.stale
    for _ in range(8):
        cell.commit(replace(cell.build(cell.window), alerts=b""))
    seen = read(site, cells, cell)
    assert (seen.status.stale, len(seen.open)) == (set(BOTH), 1)


def test_a_cell_without_a_majority_is_named_and_does_not_silence_the_others(tmp_path):
    site, cells = make_site(tmp_path, sensors_max=12)
    for cell in cells.values():
        cell.run(3, mean=36, only=None)
    reader, (one, other) = Reader(site, cells), cells
    reader.reads.down = {one}
    seen = reader.read(just_after(cell))
    assert seen.status.unavailable == set(site.cell(one).districts)
    assert [alert.district for alert in seen.open] == list(site.cell(other).districts)
    reader.reads.down = {one, other}
    with pytest.raises(Unavailable):
        reader.read(just_after(cell))


def test_a_new_plan_keeps_alerts_averages_and_history_and_withdraws_a_retired_districts(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(3, mean=36, only=None)
    old.run(3)
    before = open_alerts(old.run(LOOK_BACK_WINDOWS, mean=36, only=None))
    site, new = replan(site, cells, ("east", "north"), old)
    assert before[NORTH] in read(site, cells, new).open
    new.run(2, mean=36)
    seen = read(site, cells, new)
    assert seen.open == [before[NORTH]]
    assert endings(seen) == [("north", "cleared"), ("south", "cleared"), ("south", "withdrawn")]
    new.run(4)
    assert not read(site, cells, new).open


def test_a_new_cell_does_not_hold_back_an_all_clear_for_the_last_windows_of_a_dead_one(tmp_path):
    site, cells, old = burning(tmp_path)
    old.window += 2
    site, new = replan(site, cells, BOTH, old)
    assert open_alerts(new.run(3, mean=36))
    assert not open_alerts(new.run(4))


def test_late_data_for_an_ended_cell_is_corrected_by_its_heir(tmp_path):
    site, cells = make_site(tmp_path, windows_ago=1000)
    [old] = cells.values()
    old.run(LOOK_BACK_WINDOWS + 5, mean=30, sd=9, observed=0.5)
    site, new = replan(site, cells, ("east", "north"), old)
    for wait, window in ((5, old.window - 2), (800, old.window - 9)):
        new.run(wait)
        old.revise(window, mean=40)
        new.run(10)
        record = read(site, cells, new).recent[0].record
        assert isinstance(record, Correction) and (record.first, record.last) == (window, window)


@pytest.mark.parametrize("phase", range(6))
def test_a_new_cell_that_has_yet_to_inherit_leaves_the_old_alert_open_and_merges_any_twin(tmp_path, phase):
    """Whether the two cells give one id depends on where their first windows fall."""
    site, cells, old = burning(tmp_path, start=START // 6 * 6 + phase)
    [before] = read(site, cells, old).open
    site, new = replan(site, cells, BOTH)
    state = new.run(5, mean=36)
    assert state.missed
    seen, twins = read(site, cells, new), {track.alert.id for track in state.tracks} - {before.id}
    # An alert of its own may have been told, so that is listed until a checkpoint closes it.
    assert seen.open[0] == before and not seen.recent
    assert [(each.id, each.replaced_by) for each in seen.open[1:]] == [(twin, before.id) for twin in twins]
    new.evaluator = heir(site, cells, list(cells)[1], [old])
    new.run(2, mean=36)
    seen = read(site, cells, new)
    assert [each.id for each in seen.open] == [before.id]
    ended = [(each.record.id, events(each.record)[-1], each.record.replaced_by) for each in seen.recent]
    assert ended == [(twin, "replaced", before.id) for twin in twins]


@pytest.mark.parametrize(("window_s", "held"), [(10, True), (60, True), (120, False), (3600, False)])
def test_an_ending_waits_for_the_next_window_only_if_that_is_within_a_minute(tmp_path, window_s, held):
    site, cells = make_site(tmp_path, timing=Timing(window_s, 1), windows_ago=20)
    [cell] = cells.values()
    cell.run(6, mean=36)
    while open_alerts(state := cell.run(1)):
        pass
    seen, levels = read(site, cells, cell), level_table(state, site.settings.timing)["level"].to_pylist()
    assert (len(seen.open), len(seen.recent), levels.count("alert")) == (held, not held, held)
    cell.run(1)
    assert endings(read(site, cells, cell)) == [("north", "cleared")]


def test_on_long_windows_an_ending_stands_though_the_next_two_builders_lack_it(tmp_path):
    site, cells = make_site(tmp_path, timing=Timing(3600, 1), windows_ago=20)
    [cell] = cells.values()
    cell.run(4, mean=36)
    behind = cell.replica(hidden=range(cell.window, cell.window + 1))
    behind.review()
    cell.run(1)
    for _ in range(3):
        seen = read(site, cells, cell)
        assert not seen.open and endings(seen) == [("north", "cleared")]
        summary = cell.build(cell.window, behind, mean=34.9, sd=5, observed=0.5)
        cell.commit(summary)
        behind.note(summary)


def test_an_old_cells_block_that_is_decided_late_makes_a_new_edition(tmp_path):
    site, cells, old = burning(tmp_path)
    old.run(2)
    last = old.build(old.window)
    old.window += 1
    site, new = replan(site, cells, BOTH, old)
    new.run(1)
    reader = Reader(site, cells)
    before = reader.read(just_after(new))
    assert before.open and reader.read(just_after(new)).status.edition == before.status.edition
    old.commit(last)
    after = reader.read(just_after(new))
    assert after.status.unsettled and after.status.edition != before.status.edition


def test_a_restarted_node_does_not_reopen_what_closed_in_a_cell_that_it_cannot_vouch_for(tmp_path):
    site, cells, first = burning(tmp_path)
    first.run(LOOK_BACK_WINDOWS, mean=36)
    site, second = replan(site, cells, BOTH, first)
    assert not open_alerts(second.run(3))
    site, third = replan(site, cells, BOTH)
    third.run(1)
    reader = Reader(site, cells)
    reader.reads.trusted = {list(cells)[1]: third.window - 1}
    seen = reader.read(just_after(third))
    assert (seen.open, seen.status.doubtful) == ([], set(BOTH))
    third.evaluator = heir(site, cells, list(cells)[2], [first, second])
    third.run(1)
    status = reader.read(just_after(third)).status
    assert not (status.open or status.unavailable or status.doubtful or status.stale)


def test_a_cell_cut_from_two_takes_each_districts_count(tmp_path):
    site, cells = make_site(tmp_path, sensors_max=12)
    for cell in cells.values():
        cell.run(LOOK_BACK_WINDOWS, mean=36, only=None)
        cell.run(2, only=None)
    site, new = replan(site, cells, BOTH, *cells.values())
    assert [link.record.district for link in new.run(1, only=None).records] == list(BOTH)


def test_a_district_that_returns_starts_afresh_and_keeps_its_history(tmp_path):
    site, cells, old = burning(tmp_path)
    site, between = replan(site, cells, ("south",), old)
    between.run(2)
    site, new = replan(site, cells, BOTH, old, between)
    assert not open_alerts(new.run(1))
    assert endings(read(site, cells, new)) == [("north", "withdrawn")]
    new.run(3, mean=36)
    seen = read(site, cells, new)
    assert seen.open[0].id != seen.recent[0].record.id


def test_a_retired_districts_alert_is_not_withdrawn_while_a_window_may_yet_clear_it(tmp_path):
    site, cells, old = burning(tmp_path)
    old.run(2)
    last = old.build(old.window)
    old.window += 1
    site, new = replan(site, cells, ("east",))
    new.run(2)
    reader = Reader(site, cells)
    assert not reader.read(just_after(new)).recent
    old.commit(last)
    assert endings(reader.read(just_after(new))) == [("north", "cleared")]


def test_a_retired_districts_history_is_named_while_its_cell_cannot_be_read(tmp_path):
    site, cells, old = burning(tmp_path)
    site, new = replan(site, cells, ("south",), old)
    new.run(2)
    reader = Reader(site, cells)
    reader.reads.down = {next(iter(cells))}
    assert reader.read(just_after(new)).status.unavailable == {"north"}
    new.run(LOOK_BACK_WINDOWS)
    seen = reader.read(just_after(new))
    assert (seen.status.unavailable, seen.page.unread) == (set(), {"north"})


def test_a_clock_that_runs_ahead_of_a_new_plan_withdraws_nothing(tmp_path):
    site, cells, old = burning(tmp_path)
    old.window += 3
    site, _ = replan(site, cells, ("south",))
    old.window -= 3
    early = Reader(site, cells).read(just_after(old) + 3600)
    assert (len(early.open), early.recent) == (1, [])
    old.run(3)
    assert not read(site, cells, old).open


def test_a_clock_behind_the_current_plan_does_not_revive_the_old_plans_alerts(tmp_path):
    site, cells, old = burning(tmp_path)
    old.run(LOOK_BACK_WINDOWS, mean=36)
    site, new = replan(site, cells, BOTH, old)
    new.run(3)
    new.run(3, mean=36, only="south")
    assert [alert.district for alert in Reader(site, cells).read(just_after(old) - 180).open] == ["south"]


def test_the_old_plan_is_not_served_while_the_next_cannot_be_confirmed(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(3)
    site, new = replan(site, cells, BOTH, old)
    new.run(3, mean=36)
    reader = Reader(site, cells)
    reader.reads.down = {site.plans[1].cells[0].id}
    with pytest.raises(Unavailable):
        reader.read(just_after(old) - 180)


@pytest.mark.parametrize("level", [2, 3])
def test_an_alert_stays_withdrawn_when_an_edit_brings_back_the_district_that_a_recut_removed(
    tmp_path, monkeypatch, level
):
    """From level 3 the recut leaves the district in the cell, so it does not start afresh."""
    monkeypatch.setattr(
        "vicinal.admin.changes._keep_corrections", lambda *_, **__: None
    )  # As older releases.
    site, cells = make_site(tmp_path, level=level)
    [old] = cells.values()
    old.run(5, mean=36)
    decide(site, old.window, town(("south",)).city, recut=True)
    [cell] = site.plans[-1].cells
    cells[cell.id] = new = Cell(old.rules, site.layout(cell.id, None), old.window)
    new.evaluator = heir(site, cells, cell.id, [old])
    new.run(5)
    [withdrawn] = Reader(site, cells).read(just_after(new)).recent
    decide(site, new.window, old.layout.city)
    assert since_by_district(tenures_by_cell(site)[cell.id]) == {
        "north": old.window * (level < 3),
        "south": 0,
    }
    seen = Reader(site, cells).read(just_after(new))
    assert (seen.open, seen.recent) == ([], [withdrawn]) and events(withdrawn.record) == [
        "opened",
        "withdrawn",
    ]


def test_a_lost_cells_alert_is_not_open_on_a_node_that_holds_its_ending(tmp_path):
    site, cells = make_site(tmp_path)
    [cell], reader = cells.values(), Reader(site, cells)
    reader.statuses = StatusReader(lambda: site, reader.reads, Reads(cells))
    cell.run(5, mean=36)
    assert reader.read(just_after(cell)).open
    cell.run(5)
    reader.reads.down = set(cells)
    head, error = asyncio.run(reader.statuses._try(*cells, 0, FOREVER))
    assert error and not any(track.alert for track in head.shown.tracks.values())


@pytest.mark.parametrize("away", range(LOOK_BACK_WINDOWS - 4, LOOK_BACK_WINDOWS + 2))
def test_no_version_falls_when_a_new_cell_with_no_checkpoint_is_first_read_by_itself(tmp_path, away):
    site, cells, old = burning(tmp_path)
    old.run(5, mean=36)
    versions = [read(site, cells, old).status.tracks[NORTH].version]
    site, new = replan(site, cells, BOTH, old)
    new.window += away
    for _ in range(8):
        new.run(1, mean=36)
        versions.append(read(site, cells, new).status.tracks[NORTH].version)
    assert versions == sorted(set(versions))
