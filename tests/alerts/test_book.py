import asyncio
from dataclasses import replace

import pytest

from tests.alerts.site import just_after, make_book, make_site, replan
from tests.alerts.town import open_alerts
from vicinal.alerts.evaluator import Watch
from vicinal.alerts.notify.snapshot import read_bulletin
from vicinal.alerts.state import Event
from vicinal.core.errors import Unavailable


def read(book, now_s):
    return asyncio.run(read_bulletin(book, now_s))


def test_pages_of_the_past_hold_every_record_once_and_skip_the_windows_between(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    for episode in range(20):
        cell.run(3, mean=36, only=None if episode % 2 else "north")
        cell.run(1, mean=35, sd=1, observed=0.5)
        cell.revise(cell.window - 1, mean=36)
        cell.run(40)
    expected = [link.record.id for link in sorted(cell.records(), key=lambda k: (-k.window, k.record.id))]
    assert len(expected) == 50

    async def page(end):
        book, reads = make_book(site, cells)
        standing = await book.standing(just_after(cell))
        links, following = await book.past(standing, lambda *key: True, 0, end, 7)
        assert reads.count < 20
        return [link.record.id for link in links], following

    found, end = asyncio.run(page(None))
    while end:
        more, end = asyncio.run(page(end))
        found += more
    assert found == expected


def test_the_past_is_found_across_a_gap_and_ends_where_history_was_deleted(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    for _ in range(3):
        cell.run(3, mean=36)
        cell.run(3)
        cell.window += 10
    first, second, third = cell.records()
    cell.window += 86_400 // cell.layout.timing.window_s
    cell.run(1)
    del cell.summaries[first.window]
    book, _ = make_book(site, cells)
    standing = read(book, just_after(cell)).standing
    assert asyncio.run(book.past(standing, lambda *key: True, 0, third.window - 9, 10)) == ([second], None)


def test_a_stale_publishers_block_does_not_hide_an_alert(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(3, mean=36)
    cell.commit(cell.build(cell.window, cell.replica([]), mean=36))
    assert len(read(make_book(site, cells)[0], just_after(cell)).open) == 1


def test_when_verdicts_stop_alerts_stay_open_and_are_marked(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(3, mean=36)
    book, _ = make_book(site, cells)
    assert read(book, just_after(cell)).publishing
    for _ in range(8):
        cell.commit(replace(cell.build(cell.window), alerts=b""))
    bulletin = read(book, just_after(cell))
    assert (bulletin.publishing, bulletin.standing.stale) == (False, ["north", "south"])
    assert [alert.lacking_data for alert in bulletin.open] == [True]


def test_a_cell_without_a_majority_is_named_and_does_not_silence_the_others(tmp_path):
    site, cells = make_site(tmp_path, sensors_max=12)
    for cell in cells.values():
        cell.run(3, mean=36, only=None)
    book, reads = make_book(site, cells)
    one, other = cells
    reads.down = {one}
    bulletin = read(book, just_after(cell))
    assert bulletin.standing.unavailable == list(site.cell(one).districts)
    assert [alert.district for alert in bulletin.open] == list(site.cell(other).districts)
    assert not bulletin.publishing
    reads.down = {one, other}
    with pytest.raises(Unavailable):
        read(book, just_after(cell))


def test_a_district_that_returns_starts_afresh_and_keeps_its_history(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(3, mean=36)
    old.run(3)
    site, between = replan(site, cells, ("south",))
    between.run(3)
    site, new = replan(site, cells, ("north", "south"))
    new.run(3, mean=36)
    bulletin = read(make_book(site, cells)[0], just_after(new))
    [alert], [link] = bulletin.open, bulletin.recent
    assert alert.id != link.record.id


def test_a_new_plan_keeps_alerts_and_history_and_withdraws_a_retired_districts(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(3, mean=36, only=None)
    old.run(3)
    before = open_alerts(old.run(3, mean=36, only=None))
    site, new = replan(site, cells, ("east", "north"))
    book, _ = make_book(site, cells)
    assert before["heat", "north"].id in [alert.id for alert in read(book, just_after(new) + 10).open]
    new.watch.note(old.summaries[old.window - 1], old.layout)
    new.run(2, mean=36)
    bulletin = read(book, just_after(new))
    assert [alert.id for alert in bulletin.open] == [before["heat", "north"].id]
    assert sorted((link.record.district, link.record.steps[-1].event) for link in bulletin.recent) == [
        ("north", Event.CLEARED),
        ("south", Event.CLEARED),
        ("south", Event.WITHDRAWN),
    ]
    new.run(3)
    assert not read(book, just_after(new)).open


def test_a_new_cell_that_has_yet_to_inherit_withdraws_nothing(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    before = open_alerts(old.run(3, mean=36))
    site, new = replan(site, cells, ("north", "south"))
    new.watch = Watch(new.layout, new.rules, shared=True)
    assert not new.run(1, mean=36).chained
    bulletin = read(make_book(site, cells)[0], just_after(new))
    assert [alert.id for alert in bulletin.open] == [before["heat", "north"].id]
    assert not bulletin.recent


def test_a_clock_that_runs_ahead_of_a_new_plan_withdraws_nothing(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(3, mean=36)
    old.window += 3
    site, _ = replan(site, cells, ("south",))
    old.window -= 3
    book, _ = make_book(site, cells)
    early = read(book, just_after(old) + 3600)
    assert (len(early.open), early.recent, early.publishing) == (1, [], False)
    old.run(3)
    assert not read(book, just_after(old)).open


def test_a_clock_behind_the_current_plan_does_not_revive_the_old_plans_alerts(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(3, mean=36, only="north")
    site, new = replan(site, cells, ("north", "south"))
    new.watch.note(old.summaries[old.window - 1], old.layout)
    new.run(3)
    new.run(3, mean=36, only="south")
    bulletin = read(make_book(site, cells)[0], just_after(old) - 180)
    assert [alert.district for alert in bulletin.open] == ["south"]
    assert list(bulletin.standing.states) == [site.plans[1].cells[0].id]


def test_the_old_plan_is_not_served_while_the_next_cannot_be_confirmed(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(3)
    site, new = replan(site, cells, ("north", "south"))
    new.run(3, mean=36)
    book, reads = make_book(site, cells)
    reads.down = {site.plans[1].cells[0].id}
    with pytest.raises(Unavailable):
        read(book, just_after(old) - 180)
