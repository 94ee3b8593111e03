"""A new cell whose predecessor went on without a window."""

import pytest

from tests.alerts.site import make_site, replan
from vicinal.alerts.merge import LOOK_BACK_WINDOWS

WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="that window may have told an alert")


@pytest.mark.parametrize("windows", [pytest.param(6, marks=WAITS), LOOK_BACK_WINDOWS + 1])
def test_it_can_end_alerts_though_that_window_never_comes(tmp_path, windows):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(10)
    old.window += 1
    old.run(1)
    _, new = replan(site, cells, ("north", "south"), old)
    assert new.run(windows).is_checkpoint


@pytest.mark.parametrize("lacked", [2, 4])
def test_it_does_not_end_an_alert_again_while_it_lacks_the_block_that_may_have(tmp_path, lacked):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(10, mean=36)
    while not old.run(1).records:
        pass
    old.run(1)
    late = {window: old.summaries.pop(window) for window in range(old.window - lacked, old.window)}
    _, new = replan(site, cells, ("north", "south"), old)
    new.run(12)
    old.summaries |= late
    assert new.run(3).is_checkpoint and not new.records()
