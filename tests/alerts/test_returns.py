"""What a node that was paused or restored tells its receivers, on a virtual clock."""

import asyncio
import shutil

import pytest

from tests.alerts.site import Reads
from tests.alerts.test_delivery import Nodes
from tests.alerts.town import WARY
from tests.storage.contract import BASE, value_of
from tests.storage.test_disk import use
from verification.simulation.loop import VirtualLoop
from vicinal.aio import monotonic_s
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.dispatcher import Dispatcher, Host
from vicinal.alerts.notify.receiver import Receiver
from vicinal.storage.datadir import claim
from vicinal.storage.maintenance.backup import back_up, restore


@pytest.fixture
def posted(monkeypatch):
    bodies = []

    async def post(receiver, session, body, key=None):
        bodies.append(body)

    monkeypatch.setattr(Receiver, "post", post)
    return bodies


def play(story):
    loop = VirtualLoop()
    try:
        return loop.run_until_complete(story)
    finally:
        loop.close()


@pytest.mark.parametrize("damaged", [False, True])
def test_a_node_restored_from_a_peers_backup_sends_a_webhook_only_what_it_lacks(tmp_path, posted, damaged):
    nodes, backup = Nodes(tmp_path, WARY, webhooks=("http://hook",)), tmp_path / "backup"

    async def tell(rank):
        nodes.start(rank)
        await asyncio.sleep(5)
        await nodes.stop()

    with claim(tmp_path / "0", nodes.site.id, nodes.names[0]):
        use(tmp_path / "0", lambda store: store.commit([value_of(BASE)]))
    nodes.cell.run(3, mean=36)
    nodes.cell.run(6)
    play(tell(0))
    nodes.cell.run(3, mean=36)
    back_up(nodes.site, nodes.names[0], tmp_path / "0", backup)
    shutil.rmtree(tmp_path / "0")
    for path in backup.glob("webhook-*") if damaged else ():
        path.write_bytes(bytes(100))
    assert not restore(nodes.site, nodes.names[1], backup, tmp_path / "1").losses
    play(tell(1))
    repeats = ["warned", "opened"] if damaged else []
    assert [each.event for each in posted] == ["warned", "opened", "cleared", *repeats, "warned", "opened"]


class Lonely:
    """A node with an open alert, whose questions to its peers time out until they have an `answer`."""

    def __init__(self, path, posted):
        self.nodes, self.posted = Nodes(path, alertmanagers=("http://am",)), posted
        self.cell, self.answer, self.paused_s = self.nodes.cell, None, 0
        self.cell.run(5, mean=36)
        self.closed_s = self.cell.window * 10

    async def ask(self, peer, receiver, keys):
        await asyncio.sleep(0.01 if self.answer else 1)
        return [], self.answer or {}

    def now_s(self):
        return self.closed_s + self.paused_s + monotonic_s()

    def fired(self):
        return sum(post.labels["alertname"] == "heat" for body in self.posted for post in body)

    def play(self, story):
        async def run():
            nodes = self.nodes
            host = Host(
                nodes.site, nodes.names[0], nodes.path, Reads(nodes.cells), self.now_s, self.ask, nodes.newest
            )
            node = Dispatcher(host, nodes.settings, Intervals())
            self.cell.on_commit = node.wake
            task = asyncio.create_task(node.run())
            try:
                await story()
            finally:
                task.cancel()
                await asyncio.wait([task])

        play(run())


@pytest.mark.parametrize("peers", ["silent", "ahead", "level"])
def test_after_a_pause_an_old_block_fires_an_alert_again_only_on_a_peers_word(tmp_path, posted, peers):
    node = Lonely(tmp_path, posted)

    async def story():
        await asyncio.sleep(2)
        assert node.fired() == 1
        node.paused_s = 18
        node.cell.run(1, mean=36)
        await asyncio.sleep(8)
        assert node.fired() == 1
        if peers != "silent":
            node.answer = {node.nodes.name: node.cell.window - (peers == "level")}
        await asyncio.sleep(2 if peers == "level" else 300)
        assert node.fired() == 1 + (peers == "level")

    node.play(story)


def test_a_node_that_is_paused_while_it_asks_its_peers_posts_no_old_block(tmp_path, posted):
    node = Lonely(tmp_path, posted)

    async def story():
        await asyncio.sleep(0.5)
        node.paused_s = 30
        await asyncio.sleep(1)
        node.answer = {node.nodes.name: node.cell.window + 2}
        await asyncio.sleep(100)
        assert not node.fired()

    node.play(story)


@pytest.mark.parametrize(("late_s", "within_s"), [(0, 1.1), (12, 1.1), (30, 6)])
def test_a_node_whose_peers_are_dead_still_posts_a_new_alert(tmp_path, posted, late_s, within_s):
    node = Lonely(tmp_path, posted)
    node.paused_s = late_s

    async def story():
        await asyncio.sleep(within_s)
        assert node.fired() == 1

    node.play(story)


@pytest.mark.xfail(strict=True, reason="it cannot tell that from an alert which its dead peers never posted")
def test_a_restarted_node_that_is_cut_off_fires_nothing_that_its_peers_have_resolved(tmp_path, posted):
    node = Lonely(tmp_path, posted)
    node.paused_s = 30

    async def story():
        await asyncio.sleep(100)
        assert not node.fired()

    node.play(story)
