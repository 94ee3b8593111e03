"""Late data for a district that has gone. A recut keeps that in a cell, or else its old replicas tell."""

import asyncio
from dataclasses import replace
from itertools import product

import pytest

from tests.admin.editing import decide
from tests.alerts.senders import Nodes, play
from tests.alerts.site import Reader, heir, just_after, make_site, replan
from tests.alerts.town import Cell, Disk, events, town
from tests.storage.contract import BASE, value_of
from tests.storage.using import use
from vicinal.alerts.notify.receiver import Receiver
from vicinal.core.errors import InputError
from vicinal.node.alerting import departed, disk
from vicinal.node.alerting.departed import Departed
from vicinal.storage.datadir import claim
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.restore import restore

VAGUE = {"mean": 30, "sd": 9, "observed": 0.5}


class Dropped:
    """The north has a vague window, and then a recut drops its whole cell, with all its gateways."""

    def __init__(
        self, path, monkeypatch, first=VAGUE, before=lambda old, window: None, cut=None, **receivers
    ):
        async def at_once(work, *arguments):
            return work(*arguments)

        async def post(receiver, session, body, key=None):
            self.accepted += body if isinstance(body, list) else [body]

        self.nodes, self._path, self.accepted = Nodes(path, **receivers), path, []
        self.old = old = self.nodes.cell
        old.run(2)
        self.window = old.run(1, **first).window
        old.run(2)
        before(old, self.window)
        (cut or without_gateways)(self.nodes)
        self.nodes.cell.run(5)
        monkeypatch.setattr(Disk, "close", lambda self: None, raising=False)
        monkeypatch.setattr(disk, "LocalHistory", lambda *_: Disk(old))
        monkeypatch.setattr(asyncio, "to_thread", at_once)
        monkeypatch.setattr(Receiver, "post", post)

    def replica(self, rank=0, peers=()):
        def wake():
            if rank in self.nodes.running:
                self.nodes.running[rank][0].wake()

        async def of_peers(cell):
            return [link for each in peers for link in each.links]

        return Departed(self.nodes.site, self._path / str(rank), self.nodes.now_s, wake, of_peers)

    async def revise(self, replicas, wait_s=60, after=0, **late):
        self.old.revise(self.window + after, **late)
        await self.fetch(replicas, [after], wait_s)

    async def fetch(self, replicas, places, wait_s=60):
        """These replicas get the windows that are so many after the vague one."""
        for each, after in product(replicas, places):
            each.revised(self.nodes.name, self.window + after)
        await run_for(replicas, wait_s)


def without_gateways(nodes):
    nodes.cell = recut(nodes.site, nodes.cells, ("upper",), keeps_gateways=False)
    assert nodes.cell.districts == ("upper",)


async def run_for(replicas, wait_s):
    tasks = [asyncio.create_task(each.run()) for each in replicas]
    done, _ = await asyncio.wait(tasks, timeout=wait_s)
    for task in tasks:
        task.cancel()
    assert not done


def said(replica):
    return [(link.record.district, link.record.now.label) for link in replica.links]


@pytest.mark.parametrize(
    ("first", "late", "now"),
    [
        (VAGUE, {"mean": 100}, ["over"]),
        ({"mean": 60, "sd": 1, "observed": 0.9}, {"mean": 20}, ["under"]),
        (VAGUE, {"mean": 20}, []),
    ],
)
def test_a_late_spell_in_a_dropped_district_is_corrected_across_restarts_and_named_for_a_day(
    tmp_path, monkeypatch, first, late, now
):
    case = Dropped(tmp_path, monkeypatch, first)

    async def story():
        await case.revise([case.replica()], wait_s=5, **late)
        await run_for([case.replica()], 60)
        restarted, period = case.replica(), "07:43:40Z to 2027-01-15T07:43:50Z"
        assert said(restarted) == [("north", each) for each in now]
        assert ["district north " in each and period in each for each in restarted.problems()] == [
            True
        ] * len(now)
        case.nodes.late_s = departed.SHOWN_S
        assert not restarted.problems()

    play(story())


def test_every_receiver_gets_the_correction_of_a_dropped_district_and_a_webhook_once(tmp_path, monkeypatch):
    case = Dropped(tmp_path, monkeypatch, webhooks=("http://hook",), alertmanagers=("http://manager",))

    async def story():
        replicas = [case.replica(rank) for rank in range(3)]
        for rank, each in enumerate(replicas):
            case.nodes.start(rank, departed=lambda each=each: each.links)
        await case.revise(replicas, mean=100)
        await case.nodes.stop()

    play(story())
    [message] = (each for each in case.accepted if hasattr(each, "correction"))
    assert (message.correction.district, message.correction.now) == ("north", "over")
    labels = [each.labels for each in case.accepted if hasattr(each, "labels")]
    assert {each.get("id") for each in labels if each["alertname"] != "watchdog"} == {message.key}


def test_a_dropped_district_is_corrected_once_for_each_change_of_its_verdict(tmp_path, monkeypatch):
    case = Dropped(tmp_path, monkeypatch, first={"mean": 20, "sd": 1, "observed": 0.9})

    async def story():
        replica = case.replica()
        for mean in (100, 90, 20, 21, 100):
            await case.revise([replica], mean=mean)
        assert said(replica) == [("north", "over"), ("north", "under"), ("north", "over")]
        assert len({link.record.id for link in replica.links}) == 3

    play(story())


def test_a_replica_that_was_away_repeats_no_spell_that_its_peers_told_in_parts(tmp_path, monkeypatch):
    case = Dropped(tmp_path, monkeypatch)

    async def story():
        stayed = case.replica()
        for after in (0, 1):
            await case.revise([stayed], after=after, mean=100)
        await case.fetch([returned := case.replica(1, [stayed])], [0, 1])
        assert said(stayed) == [("north", "over")] * 2 and returned.links == stayed.links

    play(story())


def test_a_replica_that_lacks_a_revision_does_not_take_back_its_peers_correction(tmp_path, monkeypatch):
    case = Dropped(tmp_path, monkeypatch)

    async def story():
        await case.revise([ahead := case.replica()], mean=100)
        await case.revise([behind := case.replica(1, [ahead])], mean=20)
        assert said(ahead) == [("north", "over")] and not behind.links

    play(story())


def test_a_dropped_district_is_corrected_although_the_power_fails_as_its_late_data_is_stored(
    tmp_path, monkeypatch
):
    case = Dropped(tmp_path, monkeypatch)

    async def story():
        await run_for([case.replica()], 5)
        case.old.revise(case.window, mean=100)
        await run_for([restarted := case.replica()], 60)
        assert said(restarted) == [("north", "over")]

    play(story())


def test_an_empty_disk_repeats_no_correction_of_windows_that_late_data_can_no_longer_reach(
    tmp_path, monkeypatch
):
    case = Dropped(tmp_path, monkeypatch)
    case.nodes.late_s = (case.nodes.site.longest_lateness_days + 2) * 86_400

    async def story():
        await case.revise([replica := case.replica()], mean=100)
        assert not replica.links

    play(story())


def test_a_backup_keeps_the_corrections_of_dropped_districts(tmp_path, monkeypatch):
    case = Dropped(tmp_path, monkeypatch)
    with claim(tmp_path / "0", case.nodes.site.id, "n1"):
        use(tmp_path / "0", lambda store: store.commit([value_of(BASE)]))
    play(case.revise([case.replica()], mean=100))
    back_up(case.nodes.site, "n1", tmp_path / "0", tmp_path / "backup")
    restore(case.nodes.site, "n1", tmp_path / "backup", tmp_path / "1")
    assert said(case.replica(1)) == [("north", "over")]


@pytest.mark.parametrize(("district", "expected"), [("north", [("north", "over")]), ("south", [])])
def test_old_replicas_correct_a_dropped_district_and_leave_one_that_stays_to_its_new_cell(
    tmp_path, monkeypatch, district, expected
):
    def keep_south(nodes):
        nodes.site, nodes.cell = replan(nodes.site, nodes.cells, ("upper", "south"), nodes.cell)

    case = Dropped(tmp_path, monkeypatch, cut=keep_south)

    async def story():
        await case.revise([replica := case.replica()], mean=100, only=district)
        assert said(replica) == expected

    play(story())


def test_a_correction_that_a_block_carried_before_the_recut_is_not_issued_again(tmp_path, monkeypatch):
    def corrected(old, window):
        old.revise(window, mean=100)
        old.run(6)
        assert len(old.records()) == 1

    case = Dropped(tmp_path, monkeypatch, before=corrected)

    async def story():
        await case.revise([replica := case.replica()], mean=100)
        assert not replica.links

    play(story())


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


def late_spell_after(tmp_path, recuts):
    """The records of the north, where an alert is open at the first recut and a hazard then comes late."""
    site, cells = make_site(tmp_path, start=180_000_000)
    [old] = cells.values()
    old.run(5)
    window = old.run(1, **VAGUE).window
    old.run(5)
    old.run(5, mean=36)
    for districts in recuts:
        new = recut(site, cells, districts)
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


def test_below_level_3_a_recut_that_would_drop_a_district_is_refused(tmp_path):
    site, cells = make_site(tmp_path, start=180_000_000, level=2)
    with pytest.raises(InputError, match="leaves out district north needs level 3"):
        recut(site, cells, ("upper", "south"))
    assert recut(site, cells, ("north", "south", "east")).districts == ("east", "north", "south")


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
