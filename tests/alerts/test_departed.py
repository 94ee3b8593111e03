"""Late data for a district that has gone. A recut keeps that in a cell, or else the status names it."""

import asyncio
from dataclasses import replace

import pytest

from tests.admin.editing import decide
from tests.alerts.site import Reader, heir, just_after, make_site, replan
from tests.alerts.town import Cell, Disk, events, town
from vicinal.core import levels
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


def recut(site, cells, districts, keeps_gateways=True):
    """As `apply` makes one. Returns the new cell."""
    earlier = list(cells.values())
    old = earlier[-1]
    city = town(districts).city
    if keeps_gateways and "south" not in districts:
        city = replace(city, gateway_ids=town().city.gateway_ids[: len(city.gateway_ids)])
    decide(site, old.window, city, recut=True, retire_most=True, now_s=just_after(old))
    [cell] = site.plans[-1].cells
    cells[cell.id] = new = Cell(old.rules, site.layout(cell.id, None), old.window, cell.id)
    new.districts, new.evaluator = cell.districts, heir(site, cells, cell.id, earlier)
    return new


def late_spell_after(tmp_path, recuts, level=levels.NEWEST, **options):
    """The records of the north, where an alert is open at the first recut and a hazard then comes late."""
    site, cells = make_site(tmp_path, start=180_000_000, level=level)
    [old] = cells.values()
    old.run(5)
    window = old.run(1, **VAGUE).window
    old.run(5)
    old.run(5, mean=36)
    for districts in recuts:
        new = recut(site, cells, districts, **options)
        assert new.run(1).is_checkpoint
        new.run(40)
    old.revise(window, mean=100)
    new.run(10)
    seen = Reader(site, cells).read(just_after(new))
    assert not seen.open
    return window, [link.record for link in seen.recent]


@pytest.mark.parametrize("others", [["south"], []], ids=["beside one that stays", "with all its cell's"])
@pytest.mark.parametrize("names", [["upper"], ["upper", "top"], ["upper", "north"]], ids=str)
def test_after_recuts_a_renamed_district_is_corrected_and_keeps_its_past_alerts(tmp_path, names, others):
    window, (correction, alert) = late_spell_after(tmp_path, [(name, *others) for name in names])
    assert (correction.district, correction.first, correction.now.label) == ("north", window, "over")
    assert events(alert) == ["opened", "withdrawn"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier release would lose its past alerts")
def test_below_level_3_it_is_corrected_too(tmp_path):
    assert len(late_spell_after(tmp_path, [("upper", "south")], level=2)[1]) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cell that took it would wait for a stranger")
def test_it_is_corrected_too_if_its_cell_has_gone_with_all_its_gateways(tmp_path):
    assert len(late_spell_after(tmp_path, [("upper",)], keeps_gateways=False)[1]) == 2


def test_no_cell_waits_for_one_that_has_gone_with_all_its_gateways(tmp_path):
    site, cells = make_site(tmp_path, start=180_000_000)
    [old] = cells.values()
    old.run(10, mean=36)
    old.window += 8
    assert recut(site, cells, ("upper", "lower"), keeps_gateways=False).run(5).is_checkpoint


@pytest.mark.parametrize("lacked", [2, 4, 100])
def test_a_cell_that_has_only_gone_districts_of_another_waits_for_its_last_blocks(tmp_path, lacked):
    site, cells = make_site(tmp_path, start=180_000_000)
    [old] = cells.values()
    old.run(10, mean=36)
    while not old.run(1).records:
        pass
    old.run(1)
    late = {window: old.summaries.pop(window) for window in sorted(old.summaries)[-lacked:]}
    new = recut(site, cells, ("upper", "lower"))
    new.run(12)
    old.summaries |= late
    assert new.run(3).is_checkpoint and not new.records()
    [link] = Reader(site, cells).read(just_after(new)).recent
    assert events(link.record) == ["opened", "cleared"]


@pytest.mark.parametrize(("margin", "kept"), [(-1, True), (1, False)])
def test_a_recut_drops_a_district_once_no_late_data_can_reach_it(tmp_path, margin, kept):
    site, cells = make_site(tmp_path, start=180_000_000)
    recut(site, cells, ("upper", "south")).window += site.longest_lateness_days * 8640 + margin
    assert ("north" in recut(site, cells, ("top", "south")).districts) == kept
