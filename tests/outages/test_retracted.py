"""The outages that were told in retracted windows stay listed, and the open ones go on under their ids."""

import asyncio
from dataclasses import replace

import pytest

from tests.alerts import retracting
from tests.alerts.site import Reads
from tests.alerts.town import Disk
from vicinal.core.timing import FOREVER
from vicinal.outages import tracker
from vicinal.outages.pages import PageReader
from vicinal.outages.tracker import Tracker

SILENT = {"mean": 35, "sd": 5, "observed": 0}
"""North's gateways, and its rule has no verdict."""


class Town(retracting.Town):
    def __init__(self, path):
        super().__init__(path)
        self.restart()

    def restart(self):
        self.tracker = Tracker(self.cell.layout, Disk(self.cell))

    def publish(self, *spells, windows=6, level=3):
        for silent in (each for each in spells for _ in range(windows)):
            summary = self.cell.build(self.cell.window, **SILENT if silent else {})
            self.cell.commit(summary := replace(summary, outages=self.tracker.record(summary, level)))
            self.tracker.note(summary)

    def outages(self):
        reads = Reads(self.cells)
        self.found = found = asyncio.run(PageReader(lambda: self.site, reads, reads.expired_records).find(0))
        return {each.id: (each.first, each.end, each.undecided(found.pages)) for each in found.incidents}


@pytest.mark.parametrize("before", [0, 1])
@pytest.mark.parametrize("retracted", [[0], [1], [1, 0], [0, 1], [1, 0, 1, 0]], ids=str)
@pytest.mark.parametrize("after", [0, 1])
def test_outages_are_as_they_would_be_without_the_retraction(tmp_path, before, retracted, after):
    town, control = towns = Town(tmp_path / "a"), Town(tmp_path / "b")
    first = town.cell.window + 6
    for each in towns:
        each.publish(before, *retracted)
        each.cell.window += 5
    town.retract(first, town.cell.window, town.cell.window)
    town.outages()
    assert "north" in town.found.unread
    for silent in [after] * 3 + [0] * 3:
        for each in towns:
            each.restart()
            each.publish(silent, windows=2)
        assert town.outages() == control.outages() and not town.found.unread


@pytest.mark.parametrize("entries", [1, 64])
def test_a_period_that_has_passed_takes_no_outage_with_it(tmp_path, monkeypatch, entries):
    monkeypatch.setattr(tracker, "PAGE_ENTRIES", entries)
    town = Town(tmp_path)
    town.publish(0, 1, 1, 0, 1, 0, 1)
    end = town.cell.window
    town.cell.window += 20
    town.publish(1, 0)
    told = town.outages()
    town.retract(end - 30, end, town.cell.window)
    town.restart()
    town.publish(0)
    assert len(told) == 3 and town.outages() == told


@pytest.mark.parametrize(("before", "leap"), [(1, [1]), (1, [1, 0]), (0, [0, 1])])
@pytest.mark.parametrize("after", [0, 1])
def test_after_a_step_back_an_outage_ends_in_the_present_under_its_id(tmp_path, before, leap, after):
    town = Town(tmp_path)
    town.publish(before)
    first = town.cell.window
    town.cell.window += 100
    town.publish(*leap)
    told = town.outages()
    town.retract(first, town.cell.window, first + 9)
    for silent in (after and leap[-1], 0):
        town.restart()
        town.publish(silent)
        assert town.outages().keys() == told.keys()
    assert all(end <= town.cell.window < FOREVER for _, end, _ in town.outages().values())


def test_below_level_3_a_carried_record_is_in_the_format_of_the_release_before(tmp_path):
    town = Town(tmp_path)
    first = town.cell.window
    town.publish(0, 0, 1)
    town.retract(first, town.cell.window, first + 5)
    town.restart()
    town.publish(1, windows=1, level=2)
    assert town.outages() and town.cell.summaries[first + 5].outages[0] == 1


def test_the_list_is_not_whole_while_the_newest_block_is_one_that_was_published_again(tmp_path):
    town = Town(tmp_path)
    first = town.cell.window
    town.publish(1)
    town.retract(first, town.cell.window, town.cell.window)
    town.cell.commit(town.cell.build(first))
    assert not town.outages() and "north" in town.found.unread
