import msgspec
import pytest

from vicinal.testing.chaos.health import NodeHealth, _trouble


def cell(name, **changes):
    sound = {"majority": True, "caught_up": True, "newest_window": 99, "pending_reports": 0}
    return {"cell": name, "catch_up_done": 0, "catch_up_total": 0} | sound | changes


def trouble(cells, current, idle=False):
    said = {"now_s": 1001.0, "window_s": 10, "peers": {"n2": True}, "gateways": []}
    return _trouble(
        msgspec.convert(said | {"cells": cells, "current_cells": current}, NodeHealth), False, idle
    )


@pytest.mark.parametrize(
    ("second", "expected"),
    [
        ([cell("b")], ""),
        ([cell("b", newest_window=90)], "has no recent window"),
        ([cell("b", newest_window=None)], "has no recent window"),
        ([cell("b", newest_window=98, majority=False)], "does not hear both peers"),
        ([cell("b", caught_up=False)], "has not caught up"),
        ([], "gives no status"),
    ],
)
def test_every_current_cell_is_judged(second, expected):
    assert trouble([cell("a"), *second], ["a", "b"]) == expected


def test_an_ended_cell_need_not_publish_but_must_have_caught_up():
    assert trouble([cell("old", newest_window=5), cell("a")], ["a"]) == ""
    assert trouble([cell("old", newest_window=5, caught_up=False), cell("a")], ["a"]) == "has not caught up"


def test_a_node_cannot_pass_by_naming_no_current_cell():
    assert trouble([cell("a", newest_window=5)], []) == "has no recent window"


def test_a_node_that_the_plan_gives_no_cell_need_only_have_caught_up():
    assert trouble([], [], idle=True) == ""
    assert trouble([cell("old", newest_window=5, caught_up=False)], [], idle=True) == "has not caught up"
