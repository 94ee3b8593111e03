"""What a node that was paused, restored or replaced tells its receivers, on a virtual clock."""

import asyncio
import shutil
from pathlib import Path

import pytest

from tests.alerts.site import Reads
from tests.alerts.test_delivery import Nodes
from tests.alerts.town import WARY
from verification.simulation.loop import VirtualLoop
from vicinal.aio import monotonic_s
from vicinal.alerts.notify import alertmanager, webhook
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.dispatcher import Dispatcher, Host
from vicinal.alerts.notify.progress import SILENCE
from vicinal.alerts.notify.receiver import Receiver


class Inbox(list):
    """What the receiver has accepted. It drops repeats of a key."""

    down = False

    @property
    def events(self):
        return [each.event for each in {each.key: each for each in self}.values()]


@pytest.fixture
def inbox(monkeypatch):
    found = Inbox()

    async def post(receiver, session, body, key=None):
        await asyncio.sleep(0.5)
        return "it is down" if found.down else found.append(body)

    monkeypatch.setattr(Receiver, "post", post)
    for module in (alertmanager, webhook):
        monkeypatch.setattr(module, "remember", Path.write_bytes)
    return found


def play(story):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story)


async def publish(cell, windows, **values):
    await asyncio.sleep(1)
    cell.run(windows, **values)
    await asyncio.sleep(10)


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
        self.cell, self.answer, self.paused_s = self.nodes.cell, None, 0
        self.cell.run(5, mean=36)
        self.closed_s = self.cell.window * 10

    async def ask(self, peer, receiver, keys):
        await asyncio.sleep(0.01 if self.answer else 1)
        return self.answer or SILENCE

    def now_s(self):
        return self.closed_s + self.paused_s + monotonic_s()

    def fired(self):
        return sum(post.labels["alertname"] == "heat" for body in self.inbox for post in body)

    async def run(self, story):
        nodes = self.nodes
        host = Host(
            nodes.site, nodes.names[0], nodes.path, Reads(nodes.cells), self.now_s, self.ask, nodes.newest
        )
        node = Dispatcher(host, nodes.settings, Intervals())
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


@pytest.mark.parametrize("after_s", [0, 0.5])
def test_a_node_that_restarts_cut_off_or_is_paused_while_it_asks_posts_no_old_block(tmp_path, inbox, after_s):
    node = Lonely(tmp_path, inbox)

    async def story():
        await asyncio.sleep(after_s)
        node.paused_s = 30
        await asyncio.sleep(100)
        assert not node.fired()

    play(node.run(story()))
