"""A new cell whose predecessor went on without a window."""

import pytest

from tests.alerts.site import make_site, replan
from tests.alerts.town import events
from vicinal.alerts.merge import LOOK_BACK_WINDOWS

WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="that window may have told an alert")
GOES_ON = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the old cell may be dead")


@pytest.mark.parametrize("windows", [pytest.param(6, marks=WAITS), LOOK_BACK_WINDOWS + 1])
def test_it_can_end_alerts_though_that_window_never_comes(tmp_path, windows):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(10)
    old.window += 1
    old.run(1)
    _, new = replan(site, cells, ("north", "south"), old)
    assert new.run(windows).is_checkpoint


def cut_off(tmp_path, lacked, windows):
    """The old cell ends an alert in its last blocks, and the new one runs without those."""
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(10, mean=36)
    while not old.run(1).records:
        pass
    old.run(1)
    late = {window: old.summaries.pop(window) for window in range(old.window - lacked, old.window)}
    _, new = replan(site, cells, ("north", "south"), old)
    new.run(windows)
    return old, new, late


@pytest.mark.parametrize("windows", [12, pytest.param(LOOK_BACK_WINDOWS + 5, marks=GOES_ON)])
@pytest.mark.parametrize("lacked", [2, 4])
def test_it_does_not_end_an_alert_again_while_it_lacks_the_block_that_may_have(tmp_path, lacked, windows):
    old, new, late = cut_off(tmp_path, lacked, windows)
    old.summaries |= late
    assert new.run(3).is_checkpoint and not new.records()


@pytest.mark.parametrize("lacked", [2, 4])
def test_it_ends_the_alert_if_the_old_cell_died_before_those_blocks(tmp_path, lacked):
    _, new, _ = cut_off(tmp_path, lacked, LOOK_BACK_WINDOWS + 5)
    assert [events(each.record) for each in new.records()] == [["opened", "cleared"]]
