"""What a node may delete or evict, by its own file and the chain."""

import math

import pytest

from tests.admin.copies import NOW_S, Operator, edit
from vicinal.core.timing import DAY_S

TABLE = {"url": "s3://a", "durable": True, "hot_days": 2, "window_days": 50}
SOON_S, LATER_S = NOW_S + 60, NOW_S + DAY_S + 60


@pytest.mark.parametrize("signed", [False, True])
def test_a_scheduled_change_keeps_less_only_from_its_date_even_on_a_renewed_bundle(tmp_path, signed):
    operator = Operator(tmp_path, **TABLE)
    if signed:
        operator.apply(operator.first)
    edit(operator.first, hot_days=1, window_days=40)
    operator.apply(operator.first, lead_s=DAY_S)
    edit(operator.bundle, hot_days=1, window_days=40)
    before, after = map(operator.node().keeping, (SOON_S, LATER_S))
    assert before.hot_days >= 2 and before.window_days >= 50
    assert (after.hot_days, after.window_days) == (1, 40)


@pytest.mark.parametrize(
    ("change", "hot_days", "window_days"),
    [
        ({"hot_days": 3, "window_days": None}, 3, math.inf),
        ({"url": "s3://b"}, math.inf, math.inf),
        ({"url": None}, math.inf, math.inf),
        ({"time_zone": "Asia/Kathmandu"}, 2, math.inf),
    ],
)
def test_a_scheduled_change_keeps_what_it_will_need_at_once(tmp_path, change, hot_days, window_days):
    operator = Operator(tmp_path, **TABLE)
    operator.apply(operator.first)
    edit(operator.first, **change)
    operator.apply(operator.first, lead_s=DAY_S)
    kept = operator.node().keeping(SOON_S)
    assert (kept.hot_days, kept.window_days, kept.archive.url) == (hot_days, window_days, "s3://a")


@pytest.mark.parametrize("signed", [False, True])
def test_taking_the_table_out_ends_the_archive_whatever_the_bundles_say(tmp_path, signed):
    operator = Operator(tmp_path, **TABLE)
    if signed:
        operator.apply(operator.first)
    edit(operator.first, url=None)
    assert "archive: none" in operator.apply(operator.first)
    assert "Nothing to change" in operator.apply(operator.first)
    operator.apply(operator.first, replace_after_s=77)
    kept = operator.node().keeping(SOON_S)
    assert (kept.archive, kept.window_days) == (None, math.inf)
