"""Late data for a district that has been renamed can bring no correction, so the node's status names it."""

import asyncio

import pytest

from tests.alerts.site import just_after, make_site, replan
from tests.alerts.town import Disk
from vicinal.node.alerting import departed, disk
from vicinal.node.alerting.departed import Departed

VAGUE = {"mean": 30, "sd": 9, "observed": 0.5}


@pytest.mark.parametrize(
    ("first", "late", "named"),
    [
        (VAGUE, {"mean": 100}, True),
        ({"mean": 60, "sd": 1, "observed": 0.9}, {"mean": 20}, True),
        (VAGUE, {"mean": 20}, False),
        (VAGUE, {"mean": 100, "only": "south"}, False),
    ],
)
def test_a_late_spell_in_a_district_that_has_been_renamed_is_named_for_a_day(
    tmp_path, monkeypatch, first, late, named
):
    site, cells = make_site(tmp_path, start=180_000_000)
    [old] = cells.values()
    old.run(2)
    window = old.run(1, **first).window
    old.run(2)
    site, new = replan(site, cells, ("upper", "south"), old)
    new.run(5)
    old.revise(window, **late)
    monkeypatch.setattr(Disk, "close", lambda self: None, raising=False)
    monkeypatch.setattr(disk, "LocalHistory", lambda *_: Disk(old))
    # A node's clock can be read only on its event loop.
    node = Departed(site, tmp_path, lambda: asyncio.get_running_loop() and just_after(new))

    async def commit():
        node.revised(next(iter(cells)), window)
        await node.review()

    asyncio.run(commit())
    restarted, period = Departed(site, tmp_path, lambda: just_after(new)), "08:00:20Z to 2027-01-15T08:00:30Z"
    assert ["district north " in each and period in each for each in restarted.problems()] == [True] * named
    new.window += departed.SHOWN_S // 10
    assert not restarted.problems()
