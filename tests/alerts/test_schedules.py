"""Seeded schedules of plans, stalls, restarts and cells that cannot be read, judged by the history check.

Blocks are decided and confirmed in any order, with one exception. A block that another leaves behind, by
being a checkpoint or by calling it void, is not shown to readers before that other one is.
"""

import asyncio
import math
import os
import random
from collections import Counter, defaultdict
from copy import copy
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace as edit

from tests.alerts.site import Reader, add_plan, heir, make_site
from tests.alerts.town import HEAT, Cell, events
from vicinal.alerts.state import Alert, decode
from vicinal.alerts.views import Views
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.testing.chaos.checkers.alerts import alerts_tell_one_story
from vicinal.testing.chaos.checkers.verdict import Findings

RULES = (edit(HEAT, duration_s=10, clear_s=20),)
DISTRICTS = ("north", "south", "east", "west")
SPELL, CALM, SPELLS = 16, 4, 4
SEEDS = int(os.environ.get("ALERT_SCHEDULES", "40"))


class Schedule:
    heeds_incomplete = False
    """Whether an answer that says it may lack an open alert is allowed to, until that comes back."""
    caught_up_at = 0
    """Until this window, builders' disks are empty."""

    def __init__(self, path, seed, timing=None, asks_majority=False, cut_off_for=math.inf, has_disk=False):
        """A builder that `asks_majority`, as a real one does, has all that its own cell can confirm.

        It can be `cut_off_for` so many windows from what an earlier cell has confirmed. If it `has_disk`, as
        a real one does, it keeps the blocks that it gets, and looks in them for what was told in its gaps.
        """
        self.asks_majority, self.cut_off_for, self.has_disk = asks_majority, cut_off_for, has_disk
        self.rng = rng = random.Random(seed)
        site, cells = make_site(
            path, DISTRICTS, RULES, start=180_000_000, sensors_max=rng.choice([12, 24, 48]), timing=timing
        )
        self.start = window = next(iter(cells.values())).window
        self.end = self.start + CALM + SPELLS * (SPELL + CALM)
        window += CALM
        while (window := window + rng.choice([1, 3, 8, 15, 25])) < self.end - CALM:
            districts = tuple(rng.sample(DISTRICTS, rng.choice([3, 4, 4, 4])))
            site = add_plan(site, districts, window, sensors_max=rng.choice([12, 24, 48]))
        self.site = site
        self.cells = {c.id: Cell(RULES, site.layout(c.id, None)) for plan in site.plans for c in plan.cells}
        """Their summaries are those that a majority can confirm."""
        self.decided, self.undecided, self.builders = {}, [], {}
        self.readers = [Reader(site, self.cells) for _ in range(3)]
        self.answers, self.counts, self.left = [], Counter(), {}

    async def run(self):
        for window in range(self.start, self.end):
            faulty = (window - self.start) % (SPELL + CALM) >= CALM
            for cell in self.site.plan_at(window).cells:
                self.build(cell.id, window, faulty)
            while self.undecided and not (faulty and self.rng.random() < 0.3):
                name, summary = self.undecided.pop(self.rng.randrange(len(self.undecided)))
                self.decided[name, summary.window] = summary
            for (name, at), summary in sorted(self.decided.items(), key=lambda each: -each[0][1]):
                if (not faulty or self.rng.random() < 0.7) and not self.is_overtaken(name, at):
                    self.cells[name].summaries[at] = summary
            for number in self.rng.sample(range(3), 3):
                await self.read(number, window, faulty)

    def is_overtaken(self, name, window):
        """Whether a block that leaves it behind has been built, and is not yet confirmed."""
        return any(
            (name, window) in left and at not in self.cells[cell].summaries
            for (cell, at), left in self.left.items()
        )

    def new_builder(self, name):
        disk = {cell: copy(each) for cell, each in self.cells.items()}
        for each in disk.values():
            each.summaries, each.serials = {}, {}
        return heir(self.site, disk, name, [each for cell, each in disk.items() if cell != name]), set(), disk

    def build(self, name, window, faulty):
        """By either of two replicas, which may have restarted on an old disk, or be cut off from a cell."""
        rng, turn = self.rng, (name, self.rng.randrange(2))
        if turn not in self.builders or (faulty and rng.random() < 0.15):
            self.builders[turn] = self.new_builder(name)
        evaluator, noted, disk = self.builders[turn]
        cut_off = {cell for cell in self.cells if faulty and rng.random() < 0.15}
        begins, districts = self.site.span(name)[0], set(self.site.cell(name).districts)
        for cell, at in rng.sample(list(self.decided), len(self.decided)):
            ours = cell == name or (at < begins and districts.intersection(self.site.cell(cell).districts))
            in_reach = self.asks_majority if cell == name else window - at > self.cut_off_for
            fetched = in_reach and at in self.cells[cell].summaries
            if ours and (cell, at) not in noted and (cell not in cut_off or fetched):
                noted.add((cell, at))
                evaluator.note(self.decided[cell, at], None if cell == name else self.cells[cell].layout)
        if self.has_disk and window >= self.caught_up_at:
            for cell, at in noted:
                disk[cell].summaries[at], disk[cell].serials[at] = self.decided[cell, at], 1
            evaluator.review()
        heat = {"mean": rng.choice([25, 40]), "only": rng.choice([None, None, *DISTRICTS])}
        self.undecided.append((name, summary := self.cells[name].build(window, evaluator, **heat)))
        state = decode(summary.alerts)
        behind = range(window) if state.is_checkpoint else range(*state.void or (0, 0))
        built = {*self.decided, *((cell, each.window) for cell, each in self.undecided)} - noted
        self.left[name, window] = {
            (cell, at)
            for cell, at in built
            if at in behind and districts.intersection(self.site.cell(cell).districts)
        }

    async def read(self, number, window, faulty):
        rng, timing = self.rng, self.site.settings.timing
        if rng.random() < 0.3:
            self.readers[number] = Reader(self.site, self.cells)
        reader = self.readers[number]
        reads = reader.reads
        struck = [cell for cell in self.cells if faulty and rng.random() < rng.choice([0, 0.1, 0.5])]
        reads.down = {cell for cell in struck if rng.random() < 0.3}
        fresh = window - rng.randrange(4)
        reads.trusted = {cell: fresh for cell in struck if self.site.span(cell)[0] < fresh}
        views = Views(timing, "http://map")
        try:
            seen = await reader.look(timing.close_s(window) + rng.choice([1, 1, -3600, 3600]))
        except Unavailable:
            assert faulty
            return
        status, past = seen.status, [link for link in seen.recent if isinstance(link.record, Alert)]
        unavailable = sorted(status.unavailable | status.doubtful | seen.page.unread)
        assert faulty or not unavailable
        self.counts["sure under faults"] += bool(struck) and not unavailable
        answer = {
            "as_of": status.as_of and views.time(status.as_of),
            "unavailable": unavailable,
            "incomplete": sorted(status.incomplete) * self.heeds_incomplete,
            "next": None,
        }
        present = [views.present(alert, track, None, False) for track, alert in status.listed]
        for view, alert in zip(present, seen.open, strict=True):
            view.provisional = status.heads[alert.district].is_provisional(alert)
        answer |= {"open": present, "past": list(map(views.record, past))}
        when = len(self.answers)
        self.answers.append((SimpleNamespace(asked_s=when, done_s=when), msgspec.json.encode(answer)))
        self.last = seen.open, past


def ids_in(summaries):
    states = [decode(summary.alerts) for summary in summaries]
    alerts = [track.alert for state in states for track in state.tracks if track.alert]
    return {each.id for each in (*alerts, *(link.record for state in states for link in state.records))}


@pytest.mark.parametrize("seed", [20, 22, 26, 32, 38, 40, 47, 60, 124, 193, 1001, 2078])
@pytest.mark.parametrize("asks_majority", [True, False])
def test_on_long_windows_no_alert_leaves_the_list_and_no_ending_changes(tmp_path, seed, asks_majority):
    schedule, findings = Schedule(tmp_path, seed, Timing(120, 12), asks_majority), Findings()
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples and findings.evidence["alerts"] >= 5


@pytest.mark.parametrize("seed", [3089, 3350], ids=["another began between", "the second cannot be read"])
def test_it_is_one_story_when_two_blocks_end_one_alert(tmp_path, seed):
    schedule, findings = Schedule(tmp_path, seed, Timing(120, 12), True, cut_off_for=2), Findings()
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples and findings.evidence["alerts"] >= 5


@pytest.mark.parametrize("seed", [3129, 3191])
def test_an_alert_that_was_listed_only_for_an_unavailable_district_gets_an_ending(tmp_path, seed):
    schedule = Schedule(tmp_path, seed, Timing(120, 12), True, cut_off_for=2, has_disk=True)
    asyncio.run(schedule.run())
    answers = [msgspec.json.decode(body) for _, body in schedule.answers]
    in_the_end = {alert["id"] for alert in answers[-1]["open"] + answers[-1]["past"]}
    assert {alert["id"] for answer in answers for alert in answer["open"]} <= in_the_end


@pytest.mark.parametrize("seed", [3129, 3191])
def test_it_is_one_story_when_builders_take_up_what_was_told_in_their_gaps(tmp_path, seed):
    """In the first, a district leaves the site and returns, and a gap has an alert from before it left."""
    schedule = Schedule(tmp_path, seed, Timing(120, 12), True, cut_off_for=2, has_disk=True)
    findings, schedule.heeds_incomplete = Findings(), seed == 3191
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples


@pytest.mark.parametrize("seed", [3129, 3191])
def test_it_is_one_story_when_the_builders_disks_are_empty_until_the_faults_end(tmp_path, seed):
    schedule = Schedule(tmp_path, seed, Timing(120, 12), True, cut_off_for=2, has_disk=True)
    findings, schedule.heeds_incomplete, schedule.caught_up_at = Findings(), True, schedule.end - CALM
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples and not msgspec.json.decode(schedule.answers[-1][1])["incomplete"]


@pytest.mark.parametrize("seed", [50032, 60009, 60051])
def test_it_is_one_story_when_a_builder_lacks_the_block_that_set_an_alert_aside(tmp_path, seed):
    schedule, findings = (
        Schedule(tmp_path, seed, Timing(30, 3), True, cut_off_for=2, has_disk=True),
        Findings(),
    )
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples and findings.evidence["alerts"] >= 5


def test_a_gap_before_cells_were_joined_is_searched_in_each_of_them(tmp_path):
    schedule, findings = (
        Schedule(tmp_path, 60118, Timing(30, 3), True, cut_off_for=2, has_disk=True),
        Findings(),
    )
    schedule.heeds_incomplete = True
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples


def test_a_twin_from_a_gap_names_the_alert_with_its_opening_though_that_has_ended(tmp_path):
    schedule, findings = Schedule(tmp_path, 62081, Timing(120, 12), has_disk=True), Findings()
    schedule.heeds_incomplete = True
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples


def test_a_new_cell_that_is_cut_off_from_the_old_one_ends_no_alert_again(tmp_path):
    schedule, findings = Schedule(tmp_path, 62051, Timing(120, 12), has_disk=True), Findings()
    schedule.heeds_incomplete = True
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples


def test_a_new_cell_withdraws_no_alert_whose_ending_is_in_a_block_that_it_has_yet_to_get(tmp_path):
    schedule, findings = Schedule(tmp_path, 33, has_disk=True), Findings()
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples


def test_a_checkpoint_does_not_withdraw_an_alert_that_it_raises_again(tmp_path):
    schedule, ended = Schedule(tmp_path, 1102), set()
    asyncio.run(schedule.run())
    for answer in (msgspec.json.decode(body) for _, body in schedule.answers):
        ended |= {alert["id"] for alert in answer["past"]}
        # An unavailable district shows what the node last saw of it.
        vouched = {alert["id"] for alert in answer["open"] if alert["district"] not in answer["unavailable"]}
        assert not ended & vouched
    assert len(ended) >= 5


@pytest.mark.parametrize(("seed", "has_disk"), [(64, True), (1102, False), (1102, True)])
def test_it_is_one_story_when_a_checkpoint_finds_an_alert_that_was_left_out(tmp_path, seed, has_disk):
    schedule, findings = Schedule(tmp_path, seed, has_disk=has_disk), Findings()
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples


# The later ones each once listed an ended alert as open again, or lost one from the list.
@pytest.mark.parametrize("seed", sorted({*range(SEEDS), 64, 112, 124, 133}))
def test_every_node_tells_one_story_or_refuses(tmp_path, seed):
    schedule, findings = Schedule(tmp_path, seed), Findings()
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples
    assert findings.evidence["alerts"] >= 5 and schedule.counts["sure under faults"] >= 4

    void = set().union(*schedule.left.values())
    states = [decode(summary.alerts) for place, summary in schedule.decided.items() if place not in void]
    closings = Counter(
        link.record.id for state in states for link in state.records if isinstance(link.record, Alert)
    )
    opened = {track.alert.id for state in states for track in state.tracks if track.alert}
    still_open, past = schedule.last
    listed = [each.id for each in (*still_open, *(link.record for link in past))]
    assert set(closings.values()) == {1}
    assert len(set(listed)) == len(listed) and opened <= set(listed)
    built = ids_in(schedule.decided.values())
    unbuilt = [each for each in (*still_open, *(link.record for link in past)) if each.id not in built]
    assert all(events(each)[-1] == "withdrawn" for each in unbuilt)  # Readers end a retired district's.


@pytest.mark.parametrize("seed", [3, 5, 6])
def test_a_provisional_opening_moves_only_under_a_higher_version(tmp_path, seed):
    schedule, findings, openings = Schedule(tmp_path, seed), Findings(), defaultdict(set)
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    for alert in (alert for _, body in schedule.answers for alert in msgspec.json.decode(body)["open"]):
        assert alert["version"] > 0
        openings[alert["id"]].add(alert["opened"])
    assert not findings.examples and max(map(len, openings.values())) > 1


def test_it_is_one_story_even_if_a_block_is_read_before_the_one_that_overtakes_it(tmp_path):
    schedule, findings = Schedule(tmp_path, 17), Findings()
    schedule.is_overtaken = lambda name, window: False
    asyncio.run(schedule.run())
    alerts_tell_one_story(schedule.answers, findings)
    assert not findings.examples
