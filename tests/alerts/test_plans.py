"""Alerts across changes of plan, where some cell cannot be read or has gaps."""

import asyncio

import pytest

from tests.alerts.site import just_after, make_book, make_site, replan, shared_watch
from tests.alerts.town import open_alerts
from vicinal.alerts.chain import PATIENCE_WINDOWS
from vicinal.alerts.notify import webhook
from vicinal.alerts.notify.snapshot import read_bulletin
from vicinal.alerts.rules import AlertSettings
from vicinal.alerts.state import Event
from vicinal.alerts.views import Views
from vicinal.core.errors import Unavailable

BOTH = ("north", "south")


def read(book, cell):
    return asyncio.run(read_bulletin(book, just_after(cell)))


def follow(site, cells, districts, *forebears):
    """A new plan, whose publisher has inherited only from these."""
    site, new = replan(site, cells, districts)
    new.watch = shared_watch(site, list(cells)[-1], new.rules)
    inherit(new, *forebears)
    return site, new


def inherit(heir, *forebears):
    for old in forebears:
        for summary in old.summaries.values():
            heir.watch.note(summary, old.layout)


def burning(path):
    site, cells = make_site(path)
    [cell] = cells.values()
    assert open_alerts(cell.run(3, mean=36))
    return site, cells, cell


def test_a_restarted_node_does_not_reopen_what_closed_in_a_cell_that_it_cannot_vouch_for(tmp_path):
    site, cells, first = burning(tmp_path)
    site, second = follow(site, cells, BOTH, first)
    assert not open_alerts(second.run(3))
    site, third = follow(site, cells, BOTH)
    third.run(1)
    book, reads = make_book(site, cells)
    reads.trusted = {list(cells)[1]: third.window - 1}
    with pytest.raises(Unavailable):
        asyncio.run(book.standing(just_after(third)))
    inherit(third, first, second)
    third.run(1)
    standing = asyncio.run(book.standing(just_after(third)))
    assert (standing.open, standing.unavailable, standing.stale) == ([], [], [])


def test_a_cell_whose_forebear_has_not_answered_moves_nothing_and_says_so(tmp_path):
    site, cells, old = burning(tmp_path)
    site, new = follow(site, cells, BOTH)
    assert not any(new.run(1, mean=36).chained for _ in range(PATIENCE_WINDOWS - 1))
    bulletin = read(make_book(site, cells)[0], new)
    assert (len(bulletin.open), bulletin.standing.stale) == (1, list(BOTH))
    inherit(new, old)
    assert [alert.id for alert in open_alerts(new.run(1, mean=36)).values()] == [bulletin.open[0].id]


def test_an_heir_is_owed_a_gap_below_its_forebears_last_window(tmp_path):
    site, cells = make_site(tmp_path)
    [(name, old)] = cells.items()
    old.watch = shared_watch(site, name, old.rules)
    old.run(4)
    late = old.build(old.window)
    old.window += 1
    old.run(2)
    site, new = follow(site, cells, BOTH, old)
    assert new.watch.owed(new.window) == late.window
    new.watch.note(late, old.layout)
    assert new.watch.owed(new.window) is None
    assert new.run(1).chained


def test_a_cell_cut_from_two_takes_each_districts_newest_count(tmp_path):
    site, cells = make_site(tmp_path, sensors_max=12)
    for cell in cells.values():
        cell.run(3, mean=36, only=None)
        cell.run(2, only=None)
    forebears = list(cells.values())
    site, new = follow(site, cells, BOTH, *forebears)
    assert [link.record.district for link in new.run(1, only=None).records] == list(BOTH)


def test_a_district_that_returns_does_not_inherit_the_alert_that_was_withdrawn(tmp_path):
    site, cells, old = burning(tmp_path)
    site, between = follow(site, cells, ("south",), old)
    between.run(2)
    site, new = follow(site, cells, BOTH, old, between)
    assert new.run(1).chained
    bulletin = read(make_book(site, cells)[0], new)
    assert not bulletin.open
    assert [link.record.steps[-1].event for link in bulletin.recent] == [Event.WITHDRAWN]


def test_a_retired_districts_alert_is_not_withdrawn_while_a_window_may_yet_clear_it(tmp_path):
    site, cells, old = burning(tmp_path)
    old.run(2)
    last = old.build(old.window)
    old.window += 1
    site, new = follow(site, cells, ("east",))
    new.run(2)
    book, _ = make_book(site, cells)
    assert not read(book, new).recent
    old.commit(last)
    assert [link.record.steps[-1].event for link in read(book, new).recent] == [Event.CLEARED]


def test_a_retired_districts_history_is_refused_while_its_cell_cannot_be_read(tmp_path):
    site, cells, old = burning(tmp_path)
    site, new = follow(site, cells, ("south",), old)
    new.run(2)
    book, reads = make_book(site, cells)
    reads.down = {next(iter(cells))}
    assert read(book, new).standing.unavailable == ["north"]
    new.run(PATIENCE_WINDOWS)
    standing = asyncio.run(book.standing(just_after(new)))
    assert not standing.unavailable
    with pytest.raises(Unavailable):
        asyncio.run(book.past(standing, lambda *key: True, 0, None, 10))
    assert asyncio.run(book.past(standing, lambda _, district: district == "south", 0, None, 10)) == (
        [],
        None,
    )


def test_a_reader_looks_past_a_long_gap_for_what_the_publisher_has_missed(tmp_path):
    site, cells, cell = burning(tmp_path)
    cell.watch = shared_watch(site, next(iter(cells)), cell.rules)
    cell.window += 1000
    assert not open_alerts(cell.run(1, mean=36))
    assert len(read(make_book(site, cells)[0], cell).open) == 1


def test_a_closing_whose_window_is_not_yet_confirmed_is_neither_left_out_nor_forgotten(tmp_path):
    site, cells, cell = burning(tmp_path)
    cell.run(4)
    [link] = cell.records()
    closing = cell.summaries.pop(link.window)
    book, _ = make_book(site, cells)
    with pytest.raises(Unavailable):
        read(book, cell)
    cell.summaries[link.window] = closing
    assert read(book, cell).recent == [link]


def test_no_webhook_is_told_of_an_alert_that_cannot_be_confirmed(tmp_path):
    site, cells = make_site(tmp_path, sensors_max=12)
    for cell in cells.values():
        cell.run(3, mean=36, only=None)
    book, reads = make_book(site, cells)
    read(book, cell)
    one, other = cells
    reads.down = {one}
    letters = webhook.letters(read(book, cell), Views(site.settings.timing), AlertSettings(), False, 0)
    assert [letter.thread[1] for letter in letters] == list(site.cell(other).districts)


def test_a_reader_gives_up_an_alert_that_the_publishers_never_learn_of(tmp_path):
    site, cells, cell = burning(tmp_path)
    book, _ = make_book(site, cells)
    assert read(book, cell).open
    cell.watch = cell.replica([])
    for _ in range(PATIENCE_WINDOWS):
        cell.run(1)
        assert read(book, cell).open
    cell.run(1)
    assert not read(book, cell).open
