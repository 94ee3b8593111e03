"""A new cell whose predecessor went on without a window."""

import pytest

from tests.alerts.site import Reader, just_after, make_site, replan
from tests.alerts.town import events
from vicinal.alerts.merge import LOOK_BACK_WINDOWS
from vicinal.results.codec import encode_summary

WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="that window may have told an alert")


@pytest.mark.parametrize("windows", [pytest.param(6, marks=WAITS), LOOK_BACK_WINDOWS + 1])
def test_a_new_cell_can_end_alerts_though_that_window_never_comes(tmp_path, windows):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(10)
    old.window += 1
    old.run(1)
    _, new = replan(site, cells, ("north", "south"), old)
    assert new.run(windows).is_checkpoint


def cut_off(tmp_path, lacked, windows, dead=False):
    """The old cell ends an alert in its last blocks, and the new one runs without those.

    A `dead` one never made them. Returns the site, its cells and those blocks.
    """
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(10, mean=36)
    for _ in range(4 - lacked):
        old.run(1)
    first = old.window
    if dead:
        old.miss(lacked)
    else:
        old.run(lacked)
        assert [events(each.record) for each in old.records()] == [["opened", "cleared"]]
    late = {window: old.summaries.pop(window) for window in list(old.summaries) if window >= first}
    site, new = replan(site, cells, ("north", "south"), old)
    new.run(windows)
    return site, cells, late


LACKED = pytest.mark.parametrize("lacked", [2, 4])


@LACKED
def test_a_new_cell_does_not_end_an_alert_again_while_it_awaits_the_block_that_may_have(tmp_path, lacked):
    _, cells, late = cut_off(tmp_path, lacked, 12)
    old, new = cells.values()
    old.summaries |= late
    assert new.run(3).is_checkpoint and not new.records()


@LACKED
def test_an_old_cell_that_stays_cut_off_leaves_the_same_blocks_as_a_dead_one_whose_alert_must_end(
    tmp_path, lacked
):
    held = []
    for dead in (False, True):
        _, cells, _ = cut_off(tmp_path / str(dead), lacked, LOOK_BACK_WINDOWS + 5, dead)
        held.append([encode_summary(each) for cell in cells.values() for each in cell.summaries.values()])
    assert held[0] == held[1]
    assert [events(each.record) for each in list(cells.values())[1].records()] == [["opened", "cleared"]]


@LACKED
def test_an_alert_that_both_cells_ended_is_unconfirmed_meanwhile_and_then_listed_once(tmp_path, lacked):
    site, cells, late = cut_off(tmp_path, lacked, 1)
    old, new = cells.values()
    while not new.run(1).records:
        seen = Reader(site, cells).read(just_after(new))
        assert "north" in seen.status.incomplete and list(map(seen.status.is_unconfirmed, seen.open)) == [
            True
        ]
    old.summaries |= late
    new.run(3)
    seen = Reader(site, cells).read(just_after(new))
    assert not seen.open and [events(each.record) for each in seen.recent] == [["opened", "cleared"]]
