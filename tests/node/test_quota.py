"""One gateway's reports cannot pile up without limit, and its limit is no other's."""

import pytest

from vicinal.core.errors import Unavailable
from vicinal.node.ingest import quota
from vicinal.node.ingest.quota import BACKLOG_BYTES_MAX, RECHECK_S, WINDOW_BYTES_MAX, Quota

MIB = 1 << 20


@pytest.fixture
def clock(monkeypatch):
    now = [0.0]
    monkeypatch.setattr(quota, "monotonic_s", lambda: now[0])
    return now


def taken(limit, gateway, windows, live=False):
    """How many of these reports, of a MiB each, are stored."""
    count = 0
    for window in windows:
        limit.release_published()
        try:
            if gateway in limit.near_limit:
                limit.check(gateway, window, live)
        except Unavailable:
            continue
        limit.charge(gateway, window, MIB, live)
        count += 1
    return count


def test_one_window_takes_only_so_much_of_one_gateway_until_it_is_published(clock):
    waiting = {7}
    limit = Quota(waiting.__contains__)
    assert taken(limit, "g0", [7] * 600, live=True) == WINDOW_BYTES_MAX // MIB
    clock[0] += 10 * RECHECK_S
    assert (taken(limit, "g0", [7]), taken(limit, "g0", [8]), taken(limit, "g1", [7])) == (0, 1, 1)
    waiting.clear()
    clock[0] += RECHECK_S
    assert taken(limit, "g0", [7]) == 1


def test_a_backlog_that_waits_holds_up_no_live_report(clock):
    limit = Quota(lambda _: True)
    assert taken(limit, "g0", range(600)) == BACKLOG_BYTES_MAX // MIB
    assert (taken(limit, "g0", [1000], live=True), taken(limit, "g1", [0])) == (1, 1)
