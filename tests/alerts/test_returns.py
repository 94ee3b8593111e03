"""What a node that was paused, restored or replaced tells its receivers, on a virtual clock."""

import asyncio
import shutil
from dataclasses import replace
from unittest import mock

import pytest
from msgspec.structs import replace as edit

from tests.alerts.receivers import alertmanagers, all_firing
from tests.alerts.returning import publish
from tests.alerts.senders import Nodes, play
from tests.alerts.site import Reads
from tests.alerts.town import WARY, open_alerts
from vicinal.aio import monotonic_s
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.dispatcher import Dispatcher, Host
from vicinal.alerts.notify.progress import SILENCE
from vicinal.alerts.state import decode
from vicinal.core.timing import FOREVER
from vicinal.site.paths import EARLIER_RECEIPTS
from vicinal.site.plan import Contents, Step, read_configurations, write_configuration
from vicinal.site.pool import Rebuild
from vicinal.storage.maintenance import restoration
from vicinal.storage.maintenance.copying import copy_receipts


@pytest.mark.parametrize("away", [0, 100])
def test_an_alert_that_is_open_again_after_all_nodes_are_restored_comes_under_a_new_key(
    tmp_path, inbox, away
):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))
    cell = nodes.cell

    async def story():
        nodes.start(0, 1, 2)
        await publish(cell, 4, mean=36)
        await publish(cell, 5)
        backup = dict(cell.summaries)
        await publish(cell, 2)
        assert inbox.events == ["warned", "opened", "cleared"]
        await nodes.stop()
        for rank in range(3):
            shutil.rmtree(tmp_path / str(rank))
        cell.summaries, cell.window = backup, cell.window + away
        cell.evaluator = cell.replica()
        nodes.start(0, 1, 2)
        await publish(cell, 1, mean=36)
        await publish(cell, 4, mean=36)
        await nodes.stop()

    play(story())
    assert inbox.events == ["warned", "opened", "cleared", "opened"]
    assert inbox[-1].restated and inbox[-1].alert.id == inbox[0].alert.id


@pytest.mark.parametrize("calm", [0, 2])
def test_after_a_rebuild_a_hazard_is_told_although_the_survivor_missed_the_last_all_clear(
    tmp_path, inbox, calm
):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))
    cell = nodes.cell

    async def story():
        nodes.start(0, 1, 2)
        await publish(cell, 4, mean=36)
        await nodes.stop(2)
        survivors = dict(cell.summaries)
        await publish(cell, 8, mean=36, only="south")
        await nodes.stop()
        for rank in range(2):
            shutil.rmtree(tmp_path / str(rank))
        go_back(nodes, survivors)
        site = nodes.site
        pool = edit(site.newest.pool, rebuilds=(Rebuild((nodes.name,), nodes.now_s(), 1_000_000),))
        step = Step(site.newest.number + 1, site.newest.first_window, 0.0, {}, pool)
        write_configuration(site.path, step.header(site.newest), Contents())
        site.extend(read_configurations(site.path))
        inbox.clear()
        nodes.start(0, 1, 2)
        for _ in range(calm):
            await publish(cell, 1)
        assert "opened" not in inbox.events
        for _ in range(3):
            await publish(cell, 1, mean=36)
        await nodes.stop()

    play(story())
    [opened] = {each.key: each for each in inbox if each.alert}.values()
    assert (opened.event, opened.restated, opened.alert.district) == ("opened", True, "north")
    lists = sorted((each.district, each.open) for each in inbox if each.event == "restored")
    assert lists == [("north", [opened.alert.id]), ("south", [])]


def restore(nodes, backup_s, *ranks):
    for rank in ranks:
        shutil.rmtree(folder := nodes.path / str(rank))
        folder.mkdir()
        with mock.patch.object(restoration.time, "time", nodes.now_s):
            restoration.note_restoration(folder, backup_s)


def test_a_restored_message_ends_no_alert_whose_own_ending_is_still_to_come(tmp_path, inbox):
    nodes = Nodes(tmp_path, edit(WARY, duration_s=0, clear_s=10), webhooks=("http://hook",))
    cell = nodes.cell

    async def story():
        cell.run(4)
        (tmp_path / "0").mkdir()
        restore(nodes, nodes.now_s() - 1, 0)
        cell.run(1, mean=36)
        nodes.start(0)
        while not inbox:
            await asyncio.sleep(0.001)
        cell.run(1)
        cell.run(1, mean=34, sd=1, observed=0.5)
        await asyncio.sleep(10)
        await publish(cell, 1)
        await nodes.stop()

    play(story())
    north = [each for each in inbox if (each.district or each.alert.district) == "north"]
    assert [each.event for each in north] == ["opened", "restored", "cleared"]
    assert north[1].open == [north[0].alert.id]


def go_back(nodes, backup):
    nodes.cell.summaries, nodes.cell.window = backup, nodes.cell.window + 20
    nodes.cell.evaluator = nodes.cell.replica()


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_webhook_can_end_an_alert_that_opened_after_the_backup_of_all_nodes(tmp_path, inbox, goes_on):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))
    cell = nodes.cell

    async def story():
        nodes.start(0, 1, 2)
        await publish(cell, 4, mean=36, only="south")
        backup, backup_s = dict(cell.summaries), nodes.now_s()
        await publish(cell, 4, mean=36, only=None)
        await nodes.stop()
        go_back(nodes, backup)
        restore(nodes, backup_s, 0, 1, 2)
        nodes.start(0, 1, 2)
        await asyncio.sleep(20)
        assert "restored" not in inbox.events  # The backup's blocks are too old to speak for the present.
        for windows in (1, 8):
            await publish(cell, windows, mean=36, only=None if goes_on else "south")
        await nodes.stop()
        nodes.start(0, 1, 2)
        await publish(cell, 1, mean=36, only=None if goes_on else "south")
        await nodes.stop()

    play(story())
    held = {}
    for each in inbox:
        if each.event == "restored":
            others = [a for a in held.values() if a.district == each.district and a.opened <= each.time]
            held = {name: a for name, a in held.items() if name in each.open or a not in others}
        elif each.alert:
            held[each.alert.id] = each.alert
    [*_, state] = (decode(cell.summaries[at].alerts) for at in sorted(cell.summaries))
    assert set(held) == {alert.id for alert in open_alerts(state).values()} and len(held) == 1 + goes_on
    assert sorted(each.district for each in inbox if each.event == "restored") == ["north", "south"]


def test_an_opening_that_was_first_told_after_one_restore_has_the_same_key_after_another(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))
    cell = nodes.cell

    async def story():
        cell.run(4, mean=36)
        for rank in range(3):
            (tmp_path / str(rank)).mkdir()
        for mean in (36, 20):
            backup_s = nodes.now_s()
            go_back(nodes, dict(cell.summaries))
            copy_receipts(tmp_path / "0", tmp_path)
            restore(nodes, backup_s, 0, 1, 2)
            for rank in range(3):
                copy_receipts(tmp_path / EARLIER_RECEIPTS, tmp_path / str(rank))
            nodes.start(0, 1, 2)
            await publish(cell, 4, mean=mean)
            await publish(cell, 12)
            await nodes.stop()

    play(story())
    assert len({each.key for each in inbox if each.event == "opened"}) == 1


def test_a_restored_node_restates_nothing_while_the_peers_that_have_receipts_are_silent(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.start(0, 1, 2)
        await publish(nodes.cell, 4, mean=36)
        go_back(nodes, dict(nodes.cell.summaries))
        await publish(nodes.cell, 4, mean=36)
        await nodes.stop()
        restore(nodes, nodes.now_s(), 0)
        for ranks in (0,), (1, 2):
            nodes.start(*ranks)
            await asyncio.sleep(10)
        await nodes.stop()

    play(story())
    assert [each.event for each in inbox if each.restated] == [] and "opened" in inbox.events


def told_again_from_an_empty_disk(tmp_path, inbox, silent_s):
    """An alert is first told as restated, and ends. Then a node without receipts hears no peer for a time."""
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.cell.run(4, mean=36)
        go_back(nodes, dict(nodes.cell.summaries))
        nodes.start(0, 1, 2)
        await publish(nodes.cell, 4, mean=36)
        await publish(nodes.cell, 12)
        await publish(nodes.cell, 2)
        await nodes.stop()
        if inbox.events != ["warned", "opened", "cleared"] or not inbox[1].restated:
            pytest.fail("it was not first told as restated")
        shutil.rmtree(tmp_path / "0")
        nodes.start(0)
        await asyncio.sleep(silent_s)
        nodes.start(1, 2)
        await asyncio.sleep(60)
        await nodes.stop()

    play(story())
    return inbox.events


def test_an_alert_that_has_ended_is_not_opened_under_another_key_while_peers_are_briefly_silent(
    tmp_path, inbox
):
    assert told_again_from_an_empty_disk(tmp_path, inbox, silent_s=20) == ["warned", "opened", "cleared"]


def test_an_alert_that_has_ended_is_not_opened_under_another_key_if_peers_stay_silent(tmp_path, inbox):
    assert told_again_from_an_empty_disk(tmp_path, inbox, silent_s=60) == ["warned", "opened", "cleared"]


async def restated_and_ended(nodes, *ranks):
    nodes.cell.run(4, mean=36)
    go_back(nodes, dict(nodes.cell.summaries))
    nodes.start(*ranks)
    await publish(nodes.cell, 4, mean=36)
    await publish(nodes.cell, 12)
    await publish(nodes.cell, 2)
    await nodes.stop()


@pytest.mark.parametrize("returning", [(0, 1), (0, 1, 2)])
def test_where_no_node_in_reach_has_receipts_an_alert_that_may_have_been_restated_comes_only_as_its_ending(
    tmp_path, inbox, returning
):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        await restated_and_ended(nodes, 0, 1, 2)
        for rank in returning:
            shutil.rmtree(tmp_path / str(rank))
        nodes.start(*returning)
        for _ in range(8):
            await publish(nodes.cell, 1)
        await nodes.stop()

    play(story())
    assert [each.event for each in inbox] == ["warned", "opened", "cleared", "cleared"]
    assert inbox[3].key == inbox[2].key and inbox[3].alert.opened == inbox[1].alert.opened


def test_a_node_that_slept_through_a_restated_alert_does_not_open_it_while_it_is_cut_off(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.start(2)
        await publish(nodes.cell, 2)
        await nodes.stop()
        await restated_and_ended(nodes, 0, 1)
        await asyncio.sleep(60)
        for ranks in (2,), (0, 1):
            nodes.start(*ranks)
            await asyncio.sleep(120)
        await nodes.stop()

    play(story())
    assert inbox.events == ["warned", "opened", "cleared"] and inbox[1].restated


@pytest.mark.parametrize("silent_s", [0, 20, 120])
def test_a_webhook_that_was_down_gets_the_opening_of_an_ended_alert_once_a_peer_shows_that_it_is_owed(
    tmp_path, inbox, silent_s
):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        inbox.down = True
        nodes.start(0, 1, 2)
        await publish(nodes.cell, 2)
        await nodes.stop()
        await restated_and_ended(nodes, 0, 1, 2)
        shutil.rmtree(tmp_path / "0")
        inbox.down = False
        nodes.start(0)
        await asyncio.sleep(silent_s)
        nodes.start(1, 2)
        for _ in range(6):
            await publish(nodes.cell, 1)
        await nodes.stop()

    play(story())
    assert inbox.events == ["warned", "opened", "cleared"]


def test_an_ended_alert_that_awaits_silent_peers_holds_up_no_new_hazard_for_long(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.start(2)
        await publish(nodes.cell, 2)
        await nodes.stop()
        await restated_and_ended(nodes, 0, 1)
        nodes.start(2)
        await asyncio.sleep(60)
        await publish(nodes.cell, 4, mean=36)
        await nodes.stop()

    play(story())
    assert inbox[-1].event == "opened" and inbox[-1].alert.id != inbox[0].alert.id
    assert inbox.events == ["warned", "opened", "cleared", "warned", "opened"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new hazard does not wait for silent peers")
def test_an_ended_alert_that_awaits_silent_peers_is_told_before_a_later_one(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        inbox.down = True
        nodes.start(2)
        await publish(nodes.cell, 2)
        await nodes.stop()
        await restated_and_ended(nodes, 0, 1)
        inbox.down = False
        nodes.start(2)
        await asyncio.sleep(60)
        await publish(nodes.cell, 4, mean=36)
        nodes.start(0, 1)
        await publish(nodes.cell, 6, mean=36)
        await nodes.stop()

    play(story())
    assert inbox.events == ["warned", "opened", "cleared", "warned", "opened"]


@pytest.mark.parametrize("was_down", [True, False])
def test_a_restated_opening_whose_receipts_are_all_out_of_reach_has_the_same_inputs_as_one_that_is_owed(
    tmp_path, inbox, was_down
):
    """Node 2 was away for the whole alert. Of the two that sent it, one is dead and one has lost its disk."""
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.start(2)
        await publish(nodes.cell, 2)
        await nodes.stop()
        inbox.down = was_down
        await restated_and_ended(nodes, 0, 1)
        shutil.rmtree(tmp_path / "1")
        inbox.down = False
        inbox.clear()
        nodes.start(1, 2)
        for _ in range(3):
            await publish(nodes.cell, 1)
        await nodes.stop()

    play(story())
    assert inbox.events == ["warned", "opened", "cleared"] and not inbox[1].restated


def test_an_open_alert_is_restated_even_if_no_peer_ever_answers(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.cell.run(4, mean=36)
        go_back(nodes, dict(nodes.cell.summaries))
        nodes.start(0)
        for _ in range(3):
            assert "opened" not in inbox.events
            await publish(nodes.cell, 1, mean=36)
        await nodes.stop()

    play(story())
    assert [each.event for each in inbox if each.restated] == ["opened"]


@pytest.mark.parametrize("ends_after_s", [0.1, 0.4, 0.7, 1.2, 2, 30])
def test_no_alert_is_restated_after_a_restore_has_left_it_out(tmp_path, inbox, ends_after_s):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))
    cell = nodes.cell

    async def story():
        nodes.start(0, 1, 2)
        await publish(cell, 4, mean=36, only="south")
        backup, backup_s = dict(cell.summaries), nodes.now_s()
        await nodes.stop()
        go_back(nodes, backup)
        restore(nodes, backup_s, 0, 1, 2)
        nodes.start(0, 1, 2)
        await asyncio.sleep(20)
        cell.run(1, mean=36, only="south")
        await asyncio.sleep(ends_after_s)
        cell.run(12)
        for _ in range(3):
            await publish(cell, 1)
        await nodes.stop()

    play(story())
    south = [each for each in inbox if (each.alert or each).district == "south"]
    after = south[[each.event for each in south].index("restored") :]
    assert any(each.restated for each in south) and not any(each.restated for each in after)


def test_one_restored_node_tells_of_no_restore(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.start(0, 1)
        await publish(nodes.cell, 2)
        await publish(nodes.cell, 4, mean=36)
        await nodes.stop(0)
        restore(nodes, nodes.now_s() - 20, 0)
        nodes.start(0)
        await publish(nodes.cell, 4, mean=36)
        await nodes.stop()

    play(story())
    assert [each.event for each in inbox] == ["warned", "opened"]


def test_alertmanager_is_told_the_end_of_an_alert_that_opened_after_the_backup_of_all_nodes(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, alertmanagers=tuple(urls), windows_ago=300)
            nodes.cell.run(4, mean=36, only="south")
            backup, backup_s = dict(nodes.cell.summaries), nodes.now_s()
            nodes.cell.run(4, mean=36, only=None)
            nodes.start(0)
            await all_firing(urls, "north", "south", label="district")
            await nodes.stop()
            go_back(nodes, backup)
            restore(nodes, backup_s, 0)
            nodes.cell.run(4, mean=36, only="south")
            nodes.start(0)
            resolved = asyncio.create_task(all_firing(urls, "south", label="district"))
            while not (await asyncio.wait([resolved], timeout=0.3))[0]:
                nodes.cell.run(1, mean=36, only="south")
            await resolved
            await nodes.stop()

    asyncio.run(story())


@pytest.mark.parametrize("before", [0, 8])
def test_a_warning_that_is_sent_with_its_opening_has_the_lower_version(tmp_path, inbox, before):
    """With no checkpoint yet, or none since a gap."""
    nodes = Nodes(tmp_path, edit(WARY, duration_s=20), webhooks=("http://hook",))

    async def story():
        if before:
            nodes.cell.run(before)
            nodes.cell.miss(1)
        nodes.cell.run(2, mean=36)
        nodes.start(0)
        await asyncio.sleep(10)
        await nodes.stop()

    play(story())
    assert inbox.events == ["warned", "opened"] and 0 < inbox[0].alert.version < inbox[1].alert.version


def test_a_node_on_an_empty_disk_restates_nothing_that_a_peer_has_told(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.start(0, 1)
        await publish(nodes.cell, 4, mean=36)
        await nodes.stop(0)
        shutil.rmtree(tmp_path / "0")
        nodes.cell.miss(3)
        nodes.cell.run(1, mean=36)
        nodes.start(0)
        await publish(nodes.cell, 4, mean=36)
        await nodes.stop()

    play(story())
    assert [each.event for each in inbox] == ["warned", "opened"]


def test_a_new_warning_does_not_wait_for_repeats_that_are_already_under_way(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))
    for _ in range(10):
        nodes.cell.run(3, mean=36)
        nodes.cell.run(7)

    async def story():
        nodes.start(0)
        await asyncio.sleep(2)
        warned = nodes.cell.run(1, mean=36).tracks[0].alert.id
        await asyncio.sleep(2)
        assert warned in {each.alert.id for each in inbox} and len(inbox) < 10
        await asyncio.sleep(30)
        assert inbox.events.count("opened") == 10
        await nodes.stop()

    play(story())


def test_nodes_that_replace_all_the_others_go_back_as_far_as_those_owed_the_webhook(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        inbox.down = True
        nodes.start(0)
        await publish(nodes.cell, 3, mean=36)
        await publish(nodes.cell, 400)
        nodes.start(1)
        await asyncio.sleep(10)
        await nodes.stop()
        inbox.down = False
        nodes.start(1)
        await asyncio.sleep(10)
        await nodes.stop()

    play(story())
    assert inbox.events == ["warned", "opened", "cleared"]


class Lonely:
    """A node with an open alert, whose questions to its peers time out until they have an `answer`."""

    def __init__(self, path, inbox):
        self.nodes, self.inbox = Nodes(path, alertmanagers=("http://am",)), inbox
        self.cell, self.answer, self.paused_s, self.silent = self.nodes.cell, None, 0, ()
        self.cell.run(5, mean=36)
        self.closed_s, self.trusted_from = self.cell.window * 10, None

    async def ask(self, peer, receiver, keys):
        await asyncio.sleep(0.01 if self.answer else 1)
        return self.answer if self.answer and peer not in self.silent else SILENCE

    def now_s(self):
        return self.closed_s + self.paused_s + monotonic_s()

    def fired(self):
        return sum(post.labels["alertname"] == "heat" for body in self.inbox for post in body)

    async def run(self, story):
        nodes = self.nodes
        host = Host(
            nodes.site, nodes.names[0], nodes.path, Reads(nodes.cells), self.now_s, self.ask, nodes.newest
        )
        node = Dispatcher(replace(host, trusted_from=lambda: self.trusted_from), nodes.settings, Intervals())
        self.cell.on_commit = node.wake
        task = asyncio.create_task(node.run())
        await story
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("field", ["checkpoints", "newest"])
@pytest.mark.parametrize("peers", ["silent", "ahead", "level"])
def test_after_a_pause_an_old_block_fires_an_alert_again_only_on_a_peers_word(tmp_path, inbox, peers, field):
    """A peer with no receivers gives only its newest window."""
    node = Lonely(tmp_path, inbox)

    async def story():
        await asyncio.sleep(2)
        assert node.fired() == 1
        node.paused_s = 18
        node.cell.run(1, mean=36)
        await asyncio.sleep(8)
        assert node.fired() == 1
        if peers != "silent":
            node.answer = SILENCE._replace(
                **{field: {node.nodes.name: node.cell.window - (peers == "level")}}
            )
        await asyncio.sleep(3 if peers == "level" else 300)
        assert node.fired() == 1 + (peers == "level")

    play(node.run(story()))


@pytest.mark.parametrize(
    ("ours", "theirs", "answering", "posted"),
    [
        (FOREVER, -9, 1, False),
        (-9, FOREVER, 1, False),
        (1, 1, 1, False),
        (FOREVER, FOREVER, 2, False),
        (FOREVER, -9, 2, True),
        (0, -9, 1, True),
        (-9, 0, 1, True),
    ],
)
def test_an_old_block_is_posted_only_on_the_word_of_two_that_cannot_have_forgotten_a_later_one(
    tmp_path, inbox, ours, theirs, answering, posted
):
    """Each is trusted from so many windows after the next one."""
    node = Lonely(tmp_path, inbox)
    cell, following = node.nodes.name, node.cell.window
    node.paused_s, node.silent = 30, node.nodes.names[1 + answering :]
    node.trusted_from = {cell: following + ours}
    node.answer = SILENCE._replace(newest={cell: following - 1}, trusted_from={cell: following + theirs})
    play(node.run(asyncio.sleep(100)))
    assert node.fired() == posted


@pytest.mark.parametrize("after_s", [0, 0.5])
def test_a_node_that_restarts_cut_off_or_is_paused_while_it_asks_posts_no_old_block(tmp_path, inbox, after_s):
    node = Lonely(tmp_path, inbox)

    async def story():
        await asyncio.sleep(after_s)
        node.paused_s = 30
        await asyncio.sleep(100)
        assert not node.fired()

    play(node.run(story()))


def fired_after_a_restart(tmp_path, inbox):
    """The peers fall silent with an alert open, and then Alertmanager forgets all that it was sent."""
    node = Lonely(tmp_path, inbox)

    async def story():
        await asyncio.sleep(60)
        if not node.fired():
            pytest.fail("it was never posted")
        inbox.clear()
        await asyncio.sleep(300)

    play(node.run(story()))
    return node.fired()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its peers may only be cut off from it")
def test_a_node_whose_peers_are_dead_posts_an_open_alert_again_for_an_alertmanager_that_restarts(
    tmp_path, inbox
):
    assert fired_after_a_restart(tmp_path, inbox)


def test_it_posts_nothing_on_those_very_inputs_if_its_peers_resolved_the_alert_out_of_its_sight(
    tmp_path, inbox
):
    assert not fired_after_a_restart(tmp_path, inbox)


@pytest.mark.parametrize("running", [(1, 2), (2,)])
def test_a_dead_replica_has_no_turn_to_send(tmp_path, inbox, running):
    nodes = Nodes(tmp_path, webhooks=("http://hook.invalid/",))
    nodes.intervals = Intervals()

    async def story():
        nodes.start(*running)
        await publish(nodes.cell, 5, mean=36)
        nodes.cell.run(4)
        await asyncio.sleep(1)
        assert [each.event for each in inbox] == ["opened", "cleared"]
        await asyncio.sleep(30)
        assert len(inbox) == 2
        await nodes.stop()

    play(story())


def test_a_message_that_is_sent_again_has_the_same_record_under_the_same_version(tmp_path, inbox):
    nodes = Nodes(tmp_path, WARY, webhooks=("http://hook",))

    async def story():
        nodes.cell.run(3, mean=36)
        for rank, mean in enumerate((20, 25)):
            nodes.cell.run(7, mean=mean)
            nodes.start(rank)
            await asyncio.sleep(40)
            await nodes.stop()

    play(story())
    assert [each.event for each in inbox] == ["warned", "opened", "cleared"] * 2
    assert [edit(each.alert, link="") for each in inbox[:3]] == [
        edit(each.alert, link="") for each in inbox[3:]
    ]
