"""Three nodes' senders, a round at a time, against a real webhook."""

import asyncio
import json
import math
from datetime import UTC, datetime
from email.utils import formatdate
from types import SimpleNamespace

import aiohttp
from msgspec.structs import replace

from tests.alerts.receivers import Hook
from tests.alerts.site import NOW_S
from vicinal.alerts.notify.context import Intervals, OutageList, OutageNews, SenderContext
from vicinal.alerts.notify.outages import OutageAlertmanagerSender, OutageWebhookSender
from vicinal.alerts.notify.progress import SILENCE, Progress
from vicinal.alerts.notify.receiver import DeliveryLog, Receiver, receivers_of
from vicinal.site.alerts_file import AlertSettings

NODES = ("n1", "n2", "n3")
JUST_NOW = datetime.fromtimestamp(NOW_S - 1, UTC)
OPEN = OutageNews("7-a", JUST_NOW, None, False, "Outage.", "http://map", {"state": "open"})
ENDED = replace(OPEN, end=JUST_NOW, outage={"state": "ended"})


def with_nodes(story):
    def test(tmp_path):
        async def run():
            site = SimpleNamespace(news=[OPEN], senders={}, hook=Hook(), ranked=[], recut_s=math.inf)
            site.is_whole, site.rebuilt_s = True, 0
            site.hook.headers["Date"] = formatdate(NOW_S, usegmt=True)

            async def ask(peer, receiver, keys):
                sender = site.senders.get(peer)
                return Progress(sender.delivered(keys), {}, sender.since_s, {}) if sender else SILENCE

            async def outages(ranked):
                site.ranked += ranked
                return OutageList(site.news, site.is_whole)

            def speakers(_, time_s):
                return NODES if time_s < site.recut_s else ("n4",)

            def start(name, kind=OutageWebhookSender, rank_s=0, resend_s=15, lost_s=(0, 0), now_s=NOW_S):
                (folder := tmp_path / name).mkdir(exist_ok=True)
                own = (
                    name,
                    AlertSettings(),
                    folder,
                    DeliveryLog(folder),
                    session,
                    Intervals(resend_s, rank_s),
                    lambda: now_s,
                )
                context = SenderContext(
                    *own, None, None, speakers, None, ask, lost_s, outages, rebuilt_s=lambda: site.rebuilt_s
                )
                site.senders[name] = kind(Receiver("webhook", site.hook.url, for_outages=True), context)
                return site.senders[name]

            async with site.hook.server, aiohttp.ClientSession() as session:
                await story(site, start)

        asyncio.run(run())

    return test


def keys(site):
    return [message["key"] for message in site.hook.accepted]


@with_nodes
async def test_start_and_end_are_each_told_once_whichever_node_dies_or_returns(site, start):
    for sender in [start(name) for name in NODES]:
        await sender.send()
    del site.senders["n1"]
    site.news = [ENDED]
    await site.senders["n2"].send()
    await site.senders["n3"].send()
    await start("n1").send()
    site.senders.clear()
    await start("n3").send()
    assert keys(site) == ["7-a.outage_started", "7-a.outage_ended"]


@with_nodes
async def test_a_node_learns_of_a_message_long_before_its_turn_and_so_does_not_repeat_it(site, start):
    second = start("n2", rank_s=100)
    assert await second.send() <= 1
    await start("n1").send()
    await second.send()
    del site.senders["n1"]
    await start("n3").send()
    assert keys(site) == ["7-a.outage_started"]


@with_nodes
async def test_a_webhook_that_was_down_gets_the_start_before_the_end(site, start):
    site.hook.refuse, site.news = lambda message: message["event"] == "outage_started", [ENDED]
    sender = start("n1")
    assert (await sender.send(), keys(site), sender.receiver.pending) == (None, [], 2)
    site.hook.refuse = lambda message: False
    await sender.send()
    assert (keys(site), sender.receiver.error) == (["7-a.outage_started", "7-a.outage_ended"], None)
    assert site.hook.accepted[0]["text"].startswith("Delayed, and since ended")


@with_nodes
async def test_after_a_recut_to_other_nodes_only_those_send_and_they_repeat_nothing(site, start):
    await start("n1").send()
    site.recut_s, site.news = NOW_S, [ENDED]
    await site.senders["n1"].send()
    assert keys(site) == ["7-a.outage_started"]
    heir = start("n4")
    await heir.send()
    await heir.send()
    assert keys(site) == ["7-a.outage_started", "7-a.outage_ended"]


@with_nodes
async def test_a_node_of_other_cells_sends_nothing(site, start):
    await start("n4").send()
    assert site.hook.tries == []


@with_nodes
async def test_alertmanager_gets_one_alert_which_is_ranked_once_and_resolved_at_the_end(site, start):
    sender = start("n1", OutageAlertmanagerSender)
    await sender.send()
    await sender.send()
    assert site.ranked == ["7-a"]
    site.news = [replace(ENDED, summary="Over.")]
    await sender.send()
    [first], _, [last] = site.hook.accepted
    assert first["labels"] == last["labels"]
    assert datetime.fromisoformat(last["endsAt"]) == ENDED.end < datetime.fromisoformat(first["endsAt"])


@with_nodes
async def test_a_forgotten_outage_is_ended_once_it_is_surely_gone(site, start):
    for kind in OutageWebhookSender, OutageAlertmanagerSender:
        site.news, site.is_whole, site.hook.accepted[:] = [OPEN], True, []
        await start("n1", kind).send()
        site.news = []
        await start("n1", kind).send()  # It has only just gone.
        site.is_whole, sender = False, start("n1", kind, resend_s=0)
        await sender.send()
        [first] = site.hook.accepted
        site.is_whole = True
        await sender.send()
        await sender.send()
        _, last = site.hook.accepted
        if kind is OutageWebhookSender:
            assert (last["key"], last["outage"]["state"]) == ("7-a.outage_ended", "withdrawn")
        else:
            assert last[0]["labels"] == first[0]["labels"]
            assert datetime.fromisoformat(last[0]["endsAt"]).timestamp() == NOW_S


@with_nodes
async def test_after_a_restore_or_a_rebuild_a_webhook_is_told_once_which_outages_are_open(site, start):
    site.is_whole = False
    senders = [start(name, lost_s=(NOW_S - 90, NOW_S - 9), now_s=NOW_S + at) for at, name in enumerate(NODES)]
    for site.is_whole, site.rebuilt_s in (False, 0), (True, 0), (True, NOW_S + 5), (True, NOW_S + 5):
        for sender in senders:
            await sender.send()
    lists = [(each["key"], each["open"]) for each in site.hook.accepted if "open" in each]
    assert lists == [(f"outages_restored.{NOW_S + at:.0f}", ["7-a"]) for at in (0, 5)]


@with_nodes
async def test_an_outage_from_before_a_restore_is_told_under_new_keys_however_long_it_lasts(site, start):
    """The webhook may have had its end, or a list that lacked it."""
    site.news, sender = [], start("n1", lost_s=(NOW_S - 90, NOW_S - 9))
    await sender.send()
    site.news = [OPEN]
    await sender.send()
    site.news = [replace(ENDED, end=datetime.fromtimestamp(NOW_S + 200_000, UTC))]
    await start("n1", now_s=NOW_S + 200_000).send()
    assert keys(site)[1:] == [f"7-a.outage_{each}.restored.{NOW_S:.0f}" for each in ("started", "ended")]


@with_nodes
async def test_a_restored_node_tells_no_list_if_a_peer_has_kept_its_receipts(site, start):
    await start("n2", now_s=NOW_S - 100).send()
    await start("n1", lost_s=(NOW_S - 90, NOW_S - 9)).send()
    assert keys(site) == ["7-a.outage_started"]


@with_nodes
async def test_a_restored_node_resolves_its_sites_outages_that_only_alertmanager_has(site, start):
    await start("n2", OutageAlertmanagerSender).send()
    [[ours]], site.news = site.hook.accepted, []
    theirs = ours | {"labels": ours["labels"] | {"sender": "another", "id": "8-b"}}
    sender = start("n1", OutageAlertmanagerSender, resend_s=0, lost_s=(NOW_S - 90, NOW_S - 9))
    sender.receiver.get = lambda _: asyncio.sleep(0, json.dumps([ours, theirs]).encode())
    await sender.send()
    _, [last] = site.hook.accepted
    assert (last["labels"], last["annotations"]["state"]) == (ours["labels"], "withdrawn")


def test_only_the_receivers_that_ask_are_told_of_outages():
    settings = AlertSettings(webhooks=("https://a", "https://b"), outage_webhooks=("https://b",))
    receivers = receivers_of(settings)
    assert [(each.host, each.for_outages) for each in receivers] == [("a", False), ("b", False), ("b", True)]
    assert len({each.id for each in receivers}) == 3
