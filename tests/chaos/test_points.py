"""What the checker makes of answers for points."""

import pytest

from tests.chaos.histories import CITY, FIRST, START_S, TIMING, broken, faultless, stamp
from vicinal.testing.chaos.checkers.verdict import Promise
from vicinal.testing.readers.log import Ask

WINDOW, CLOSE_S = FIRST + 5, START_S + 60


def ask(record, node, window, asked=None, status=200, **changes):
    """Just after `WINDOW` has been read. With no window `asked`, it is for the newest."""
    row = {"window_start": stamp(TIMING.start_s(window)), "kind": "pm25", "status": "partial"}
    rows = [row | {"lo": 1.0, "mean": 2.0, "hi": 3.0} | changes]
    record.add(Ask.POINT, node, CLOSE_S + 2, rows, asked, status=status, district=CITY.district_ids[0])


def test_a_point_may_change_with_late_data_or_be_unknown_but_its_first_view_stays():
    record = faultless()
    ask(record, "n1", WINDOW)
    ask(record, "n2", WINDOW, mean=2.5)
    ask(record, "n3", WINDOW, lo=None, mean=None, hi=None)
    record.answers[-1].body["results"][0]["status"] = "unknown"
    for node in "n1", "n2":
        ask(record, node, WINDOW - 1, WINDOW - 1)
    assert (verdict := record.verdict()).verdict == "pass" and verdict.evidence["points"] == 5
    ask(record, "n3", WINDOW - 1, WINDOW - 1, hi=3.001)
    assert broken(record) == {Promise.FIRST}


@pytest.mark.parametrize(
    ("window", "more", "promise"),
    [
        (WINDOW - 1, {}, Promise.NEWEST),
        (WINDOW, {"asked": WINDOW, "status": 404}, Promise.NEWEST),
        (WINDOW, {"asked": WINDOW - 1}, Promise.NEWEST),
        (WINDOW, {"mean": 4.0}, Promise.WELL_FORMED),
        (WINDOW, {"hi": None}, Promise.WELL_FORMED),
    ],
)
def test_a_bad_point_breaks_its_own_promise(window, more, promise):
    ask(record := faultless(), "n1", window, **more)
    assert broken(record) == {promise}


def test_no_point_is_given_before_its_window_closes():
    ask(record := faultless(), "n1", WINDOW + 1)
    assert Promise.CLOSED in broken(record)


@pytest.mark.parametrize(
    ("node", "more", "by_old_release", "once_upgraded"),
    [
        ("n2", {"hi": 4.0}, set(), {Promise.FIRST}),
        ("n2", {"mean": 2.5}, {Promise.FIRST}, {Promise.FIRST}),
        ("n2", {"status": 404}, set(), {Promise.NEWEST}),
        ("n2", {"status": 400}, set(), {Promise.WELL_FORMED}),
        ("n3", {"hi": 4.0}, {Promise.FIRST}, {Promise.FIRST}),
    ],
)
def test_only_a_node_on_an_old_release_may_lack_points_or_give_other_bounds(
    node, more, by_old_release, once_upgraded
):
    ask(record := faultless(), "n1", WINDOW, WINDOW)
    ask(record, node, WINDOW, WINDOW, **more)
    old = ("n2", START_S, 2)
    assert broken(record, starts=[old, ("n2", CLOSE_S + 9, 0)]) == by_old_release
    assert broken(record, starts=[old, ("n2", CLOSE_S, 0)]) == once_upgraded
    if "status" in more:
        assert broken(record, starts=[("n2", START_S, 3)]) == once_upgraded
