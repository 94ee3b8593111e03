"""Dispatchers against a webhook on loopback, and against a real Alertmanager."""

import asyncio
import base64
import os
import shutil
import time
from dataclasses import replace
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace as edit

from tests.alerts.receivers import alertmanagers, all_firing, firing, with_webhook
from tests.alerts.senders import INTERVALS, Nodes, until
from tests.alerts.site import NOW_S, replan
from tests.alerts.town import HEAT, NORTH, UNKNOWN, WARY, broken, open_alerts
from tests.storage.contract import BASE, value_of
from tests.storage.using import use
from vicinal.aio import monotonic_s
from vicinal.alerts.notify import dispatcher, webhook
from vicinal.alerts.notify.alertmanager import post_of, post_to
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.progress import SILENCE
from vicinal.alerts.notify.receiver import DeliveryLog, Receiver, proxy_for
from vicinal.alerts.notify.test_message import send_test
from vicinal.alerts.state import decode
from vicinal.core.timing import Timing
from vicinal.site.alerts_file import AlertSettings
from vicinal.storage.datadir import claim
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.restore import restore


@with_webhook
async def test_each_step_reaches_the_webhook_once_through_failovers(hook, nodes):
    nodes.start(0, 1, 2)
    nodes.cell.run(3, mean=36)
    await nodes.all_know(hook, 2)
    await nodes.stop(0)
    nodes.cell.run(3, **UNKNOWN)
    await nodes.all_know(hook, 3)
    await nodes.stop(1)
    shutil.rmtree(nodes.path / "0")
    nodes.start(0)
    nodes.cell.run(7)
    await nodes.all_know(hook, 4)
    assert hook.events() == ["warned", "opened", "data_lost", "cleared"]
    assert len({message["alert"]["id"] for message in hook.accepted}) == 1
    assert all(headers["Idempotency-Key"] == message["key"] for headers, message in hook.tries)
    for told in ("is over 35 °C", "36.0 °C (exact)", "100% of readings", "/#district=north&kind=temperature"):
        assert told in hook.accepted[1]["text"]


@with_webhook
async def test_a_node_that_returns_as_its_peer_is_sending_repeats_nothing(hook, nodes):
    nodes.intervals = replace(INTERVALS, rank_s=2, post_s_max=30)
    hook.answering.clear()
    nodes.start(1)
    nodes.cell.run(3, mean=36)
    await until(lambda: hook.tries)
    nodes.start(0, started_s=monotonic_s())
    await until(lambda: nodes.running[0][0].receivers[0].pending)
    hook.answering.set()
    await nodes.all_know(hook, 2)
    assert [message["event"] for _, message in hook.tries] == ["warned", "opened"]


@with_webhook
async def test_an_all_clear_is_held_while_it_is_out_of_date_and_failures_are_logged(hook, nodes):
    hook.refuse = lambda message: True
    nodes.start(0)
    nodes.cell.run(3, mean=36)
    await until(lambda: len(hook.tries) >= 2)
    assert nodes.running[0][0].receivers[0].error == "it answered 500"
    nodes.cell.run(7)
    nodes.cell.run(3, mean=36)
    hook.refuse = lambda message: False
    await until(lambda: len(hook.accepted) == 4 and nodes.running[0][0].receivers[0].error is None)
    assert hook.events() == ["warned", "opened"] * 2
    assert ["since ended" in message["text"] for message in hook.accepted] == [True, True, False, False]
    nodes.cell.run(7)
    await until(lambda: hook.events().count("cleared") == 2)
    logged = list(DeliveryLog(nodes.path / "0").read(0, 2e9))
    assert [(each.event, each.error) for each in logged[:2]] == [
        ("warned", "it answered 500"),
        ("warned", None),
    ]
    assert [each.key for each in logged[1:]] == [message["key"] for message in hook.accepted]


@with_webhook
async def test_what_waited_for_the_present_follows_it_with_no_further_block(hook, nodes):
    nodes.intervals = replace(INTERVALS, resend_s=3600)
    nodes.cell.run(3, mean=36)
    nodes.cell.run(7)
    nodes.cell.run(3, mean=36)
    nodes.start(0)
    await until(lambda: hook.events() == ["warned", "opened"] * 2)
    nodes.cell.run(7)
    await until(lambda: hook.events().count("cleared") == 2)
    present, _, past, *_ = ids = [message["alert"]["id"] for message in hook.accepted]
    assert ids == [present, present, past, past, present, past]


@with_webhook
async def test_a_withdrawal_releases_no_all_clear_that_was_held_back(hook, nodes):
    for mean, windows in ((36, 3), (20, 6), (36, 3)):
        nodes.cell.run(windows, mean=mean)
    nodes.cell.evaluator = nodes.cell.replica(rules=[])
    nodes.cell.run(2, mean=36)
    nodes.start(0)
    await until(lambda: hook.events().count("withdrawn") == 2)
    assert hook.events() == ["warned", "opened", "withdrawn"] * 2


@with_webhook
async def test_every_step_that_was_refused_comes_later_and_in_order(hook, nodes):
    hook.refuse = lambda message: True
    nodes.start(0)
    for _ in range(3):
        nodes.cell.run(8, mean=36)
        nodes.cell.run(3, **UNKNOWN)
    nodes.cell.run(8, mean=36)
    nodes.cell.run(7)
    await until(lambda: hook.tries)
    hook.refuse = lambda message: False
    await until(lambda: "cleared" in hook.events())
    assert hook.events() == ["warned", "opened", *["data_lost", "data_back"] * 3, "cleared"]


@with_webhook
async def test_a_webhook_that_is_slow_to_answer_holds_up_no_other_district(hook, nodes):
    names = tuple(f"d{number}" for number in range(20))
    (path := nodes.path / "city").mkdir()
    city = Nodes(path, WARY, districts=names, webhooks=(hook.url,))
    city.intervals = replace(INTERVALS, post_s_max=600)
    hook.answering.clear()
    city.start(0)
    try:
        city.cell.run(1, mean=36, only="d0")
        await until(lambda: hook.tries)
        city.cell.run(3, mean=36, only=None)
        await until(lambda: {message["alert"]["district"] for _, message in hook.tries} == set(names))
        hook.answering.set()
        await until(lambda: hook.events().count("opened") == len(names))
        assert len(hook.accepted) >= 2 * len(names) and hook.events()[0] == "warned"
    finally:
        hook.answering.set()
        await city.stop()


@with_webhook
async def test_a_replica_that_leaves_a_warning_to_a_busy_peer_does_not_send_its_opening_first(hook, nodes):
    state = nodes.cell.run(1, mean=36, only=None)
    [south] = [track.alert for track in state.tracks if track.district == "south"]
    nodes.claimed = {f"{south.id}.warned"}
    nodes.start(1)
    await asyncio.sleep(INTERVALS.rank_s / 2)
    nodes.cell.run(2, mean=36)
    await until(lambda: len(hook.accepted) == 2)
    assert hook.events() == ["warned", "opened"]


def test_deliveries_are_read_in_order_of_time_even_if_the_clock_stepped_back(tmp_path):
    times = [1_800_000_000 + second for second in (5, 7, 6)]
    log = DeliveryLog(tmp_path, iter(times).__next__)
    for _ in times:
        log.add(Receiver("webhook", "http://hook"), ("key", "opened", "heat", "north"), "", None)
    assert [each.time.timestamp() for each in log.read(0, 2e9)] == sorted(times)


@with_webhook
async def test_a_node_that_is_behind_sends_no_all_clear_and_one_far_behind_sends_nothing(hook, nodes):
    nodes.cell.run(3, mean=36)
    nodes.cell.run(7)
    nodes.late_s = 600
    nodes.start(0)
    await asyncio.sleep(3 * INTERVALS.resend_s)
    assert not hook.tries
    nodes.late_s = 30
    await nodes.all_know(hook, 2)
    await asyncio.sleep(3 * INTERVALS.resend_s)
    assert hook.events() == ["warned", "opened"]
    nodes.late_s = 0
    await until(lambda: "cleared" in hook.events())


@with_webhook
async def test_an_alert_from_a_node_that_missed_a_whole_earlier_one_is_no_repeat(hook, nodes):
    cell = nodes.cell
    cell.run(2)
    behind, first = cell.cut_off(), cell.window
    nodes.start(0)
    cell.run(3, mean=36)
    cell.run(7)
    await nodes.all_know(hook, 3)
    await nodes.stop()
    for window in range(first, cell.window):
        del cell.summaries[window]
    cell.evaluator = behind
    nodes.start(0)
    cell.run(3, mean=36)
    await nodes.all_know(hook, 5)
    assert hook.events()[3:] == ["warned", "opened"] and len({each["key"] for each in hook.accepted}) == 5


@with_webhook
async def test_an_alert_that_goes_on_after_a_lost_block_had_cleared_it_is_told_again(hook, nodes):
    cell = nodes.cell
    nodes.start(0)
    cell.run(3, mean=36)
    cell.run(5)
    behind = cell.cut_off()
    cleared = cell.run(2).window - 1
    await nodes.all_know(hook, 3)
    await nodes.stop()
    del cell.summaries[cleared], cell.summaries[cleared + 1]
    cell.evaluator = behind
    cell.run(4, mean=36)
    nodes.start(0)
    await nodes.all_know(hook, 4)
    assert hook.events() == ["warned", "opened", "cleared", "opened"]


@with_webhook
async def test_an_alert_that_another_replaces_is_closed_only_where_it_was_told(hook, nodes):
    cell, nodes.intervals = nodes.cell, replace(INTERVALS, silence_s=0.3)
    cell.run(4)
    behind, first = cell.cut_off(), cell.window
    cell.run(8, mean=36, only=None)
    hidden = {window: cell.summaries.pop(window) for window in range(first, cell.window)}
    cell.evaluator, hook.refuse = behind, lambda message: message["alert"]["district"] == "south"
    cell.run(1, mean=36, only=None)
    nodes.start(0)
    await nodes.all_know(hook, 1)
    await nodes.stop()
    cell.summaries |= hidden
    hook.refuse = lambda message: False
    cell.evaluator = cell.replica()
    cell.run(1, mean=36, only=None)
    nodes.start(0)
    await nodes.all_know(hook, 6)
    [closing] = [message for message in hook.accepted if message["event"] == "replaced"]
    assert closing["alert"]["id"] == hook.accepted[0]["alert"]["id"]
    heir = open_alerts(decode(hidden[first + 7].alerts))[NORTH]
    assert closing["alert"]["replaced_by"] == heir.id and f"goes on as {heir.id}" in closing["text"]


@with_webhook
async def test_a_step_that_two_builders_each_take_is_told_once(hook, nodes):
    cell = nodes.cell
    cell.run(4)
    earlier, later = (cell.build(cell.window + step, cell.cut_off(), mean=36) for step in range(2))
    cell.commit(later)
    nodes.start(0)
    await nodes.all_know(hook, 1)
    cell.commit(earlier)
    cell.run(2, mean=36)
    await until(lambda: "opened" in hook.events())
    assert hook.events() == ["warned", "opened"]


@with_webhook
async def test_a_leap_of_the_clock_and_its_correction_repeat_nothing(hook, nodes):
    nodes.start(0)
    nodes.cell.run(3, mean=36)
    nodes.cell.run(7)
    await nodes.all_know(hook, 3)
    await nodes.stop()
    nodes.late_s = 40 * 86_400
    nodes.start(0)
    await until(lambda: nodes.running[0][0].progress("", [])[1])
    nodes.late_s = 0
    nodes.cell.run(1, mean=36)
    await until(lambda: len({message["alert"]["id"] for message in hook.accepted}) == 2)
    assert hook.events() == ["warned", "opened", "cleared", "warned"]


@with_webhook
async def test_a_warning_that_is_decided_after_its_opening_was_told_is_not_sent(hook, nodes):
    cell = nodes.cell
    cell.run(4)
    warning, *later = (cell.build(cell.window + step, mean=36) for step in range(3))
    cell.commit(later[-1])
    nodes.start(0)
    await nodes.all_know(hook, 1)
    cell.commit(warning)
    cell.run(12)
    await until(lambda: "cleared" in hook.events())
    assert hook.events() == ["opened", "cleared"] and hook.accepted[-1]["alert"]["warned"]


@with_webhook
async def test_a_past_window_that_cannot_be_read_stops_nothing(hook, nodes):
    nodes.cell.run(3, mean=36)
    nodes.cell.run(50)
    del nodes.cell.summaries[nodes.cell.records()[0].window]
    nodes.start(0)
    nodes.cell.run(3, mean=36)
    await until(lambda: hook.events() == ["warned", "opened"])


@with_webhook
async def test_a_restarted_node_repeats_nothing_and_a_refused_message_blocks_no_other(hook, nodes):
    hook.refuse = lambda message: message["alert"]["district"] == "north"
    nodes.start(0)
    nodes.cell.run(3, mean=36, only=None)
    await until(lambda: len(hook.tries) >= 5)
    await nodes.stop()
    nodes.start(0)
    nodes.cell.run(7)
    await until(lambda: "cleared" in hook.events())
    assert hook.events() == ["warned", "opened", "cleared"]


@with_webhook
async def test_after_all_nodes_are_restored_a_new_warning_waits_behind_no_repeats(hook, nodes):
    name, data_dir = nodes.names[0], nodes.path / "0"
    with claim(data_dir, nodes.site.id, name):
        await asyncio.to_thread(use, data_dir, lambda store: store.commit([value_of(BASE)]))
    nodes.cell.run(3, mean=36)
    nodes.cell.run(7)
    nodes.start(0)
    await nodes.all_know(hook, 3)
    await nodes.stop()
    with mock.patch.object(time, "time", lambda: NOW_S):
        back_up(nodes.site, name, data_dir, nodes.path / "backup")
        shutil.rmtree(data_dir)
    with mock.patch.object(time, "time", lambda: NOW_S + 1):
        restore(nodes.site, name, nodes.path / "backup", data_dir)
    nodes.cell.run(1, mean=36)
    nodes.start(0)
    await until(lambda: len(hook.accepted) > 3)
    assert hook.accepted[3]["key"] != hook.accepted[0]["key"]
    await nodes.all_know(hook, 4)
    assert len(hook.accepted) == 4


@with_webhook
async def test_a_notice_names_its_sensors_and_only_corrections_that_are_news_are_sent(hook, nodes):
    nodes.start(0)
    nodes.cell.run(2, mean=20, sd=9, observed=0.5)
    nodes.cell.revise(nodes.cell.window - 2, mean=20)
    nodes.cell.revise(nodes.cell.window - 1, mean=40)
    nodes.cell.run(6, suspects=[broken(900, 0)])
    await nodes.all_know(hook, 2)
    notice, correction = sorted(hook.accepted, key=lambda message: message["event"], reverse=True)
    assert (notice["event"], notice["alert"]["rule"]) == ("notice", "suspect") and "north-0-0" in notice[
        "text"
    ]
    assert correction["correction"]["now"] == "over" and "No alert was open" in correction["text"]
    assert len(nodes.cell.records()) == 2


@with_webhook
async def test_a_hazard_in_missed_windows_is_sent_before_the_next_close_and_only_once(hook, nodes):
    cell = nodes.cell
    nodes.start(0, 1)
    first = cell.run(5).window + 1
    cell.window += 4
    cell.run(4)
    for window in range(first, first + 4):
        cell.commit(cell.build(window, mean=40))
    await nodes.all_know(hook, 1)
    assert hook.accepted[0]["correction"]["now"] == "over" and not cell.records()
    cell.run(10)
    await asyncio.sleep(3 * INTERVALS.resend_s)
    assert [message["key"] for _, message in hook.tries] == [link.record.id for link in cell.records()]


@with_webhook
async def test_so_is_one_in_a_window_whose_first_proposal_was_lost(hook, nodes):
    cell = nodes.cell
    nodes.start(0)
    first = cell.run(5).window + 1
    for window in range(first, first + 3):
        cell.build(window)
    cell.window += 3
    assert not any(first for first, _ in cell.run(1).gaps)
    await asyncio.sleep(INTERVALS.resend_s)
    cell.run(5)
    for window in range(first, first + 3):
        cell.commit(cell.build(window, mean=40))
    await nodes.all_know(hook, 1)
    assert hook.accepted[0]["correction"]["now"] == "over" and not cell.records()


@with_webhook
async def test_the_webhooks_watchdog_comes_only_while_windows_are_published(hook, nodes):
    nodes.settings = edit(nodes.settings, webhook_watchdog_s=60)
    nodes.cell.run(3)
    nodes.late_s = 70
    nodes.start(0)
    await asyncio.sleep(3 * INTERVALS.resend_s)
    assert not hook.tries
    nodes.late_s = 0
    await until(lambda: hook.accepted and hook.accepted[-1]["event"] == "watchdog")


@with_webhook
async def test_any_password_is_sent_and_a_test_is_marked(hook, nodes):
    settings = AlertSettings(webhooks=(hook.url.replace("//", "//ops:пароль%40€@"), hook.url + "/gone"))
    assert [each.error for each in await send_test(settings, "http://map/")] == [None, "it answered 404"]
    [(headers, message)] = hook.tries
    assert base64.b64decode(headers["Authorization"].split()[1]).decode() == "ops:пароль@€"
    assert (message["event"], message["simulated"], message["text"][:4]) == ("test", True, "TEST")


def test_alertmanager_notifies_once_through_darkness_and_failover_and_resolves_on_evidence(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, hook):

            def notified():
                return [
                    each["status"] for each in hook.accepted if each["groupLabels"]["alertname"] == "heat"
                ]

            nodes = Nodes(tmp_path, alertmanagers=tuple(urls))
            nodes.cell.run(3, mean=36)
            nodes.start(0, 1, 2)
            first = (await all_firing(urls, "heat"))["heat"]
            assert first["annotations"]["mean"] == "36.0"
            await nodes.stop(0, 1)
            nodes.cell.run(20, **UNKNOWN)
            dark = (await all_firing(urls, "heat", "dark"))["heat"]
            assert (dark["fingerprint"], dark["startsAt"]) == (first["fingerprint"], first["startsAt"])
            assert dark["annotations"]["lacking_data"] == "true"
            await until(notified)
            await nodes.stop()

            nodes.cell.revise(nodes.cell.window - 1, mean=20)
            nodes.cell.run(10)
            nodes.start(0)
            await all_firing(urls, "correction")
            await until(lambda: len(notified()) > 1)
            assert notified() == ["firing", "resolved"]
            nodes.cell.run(3, mean=36)
            again = (await all_firing(urls, "heat", "correction"))["heat"]
            assert again["annotations"]["id"] != first["annotations"]["id"]
            await nodes.stop()

    asyncio.run(story())


def test_an_alert_whose_threshold_is_eased_ends_in_alertmanager_though_its_district_is_undecided(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, alertmanagers=tuple(urls))
            nodes.cell.run(5, mean=36)
            nodes.start(0)
            await all_firing(urls, "heat")
            nodes.cell.evaluator = nodes.cell.replica(rules=[edit(HEAT, threshold=37)])
            nodes.cell.run(2, mean=36, sd=1, observed=0.5)
            await all_firing(urls)
            await nodes.stop()

    asyncio.run(story())


def test_a_notice_reaches_alertmanager_as_a_warning(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, alertmanagers=tuple(urls))
            nodes.cell.run(2, suspects=[broken(900, 0)])
            nodes.start(0)
            assert (await all_firing(urls, "suspect"))["suspect"]["labels"]["severity"] == "warning"
            await nodes.stop()

    asyncio.run(story())


@pytest.mark.parametrize("behind_s", [0, 400])
def test_an_ending_is_dated_by_the_clock_of_an_alertmanager_that_is_behind(behind_s):
    async def post(session, body):
        held.update({each.labels["id"]: each.ends_at.timestamp() for each in body})

    held, now_s = {}, 1_800_000_000
    ends = {"open": now_s + 86_400, "cleared": now_s - 1}
    posts = [post_of({"id": state}, {"state": state}, now_s - 60, at_s, "") for state, at_s in ends.items()]
    receiver = Receiver("alertmanager", "http://manager")
    receiver.post, receiver.clock_s = post, now_s - behind_s
    asyncio.run(post_to(receiver, None, posts))
    assert held == ends | {"cleared": now_s - max(behind_s, 1)}


def test_no_post_to_alertmanager_ends_before_it_starts():
    post = post_of({}, {}, starts_s=1_800_000_020, ends_s=1_800_000_010, link="")
    assert post.starts_at <= post.ends_at


def test_a_node_that_lacks_the_next_window_does_not_fire_again_what_its_peers_have_resolved(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, alertmanagers=tuple(urls))
            nodes.cell.run(5, mean=36)
            nodes.start(0)
            await all_firing(urls, "heat")
            nodes.late_s = 10
            await asyncio.sleep(3 * INTERVALS.resend_s)
            [receiver] = nodes.running[0][0].receivers
            posted = (await all_firing(urls, "heat"))["heat"]["updatedAt"]
            nodes.late_s = 15
            await asyncio.sleep(3 * INTERVALS.resend_s)
            assert (await all_firing(urls, "heat"))["heat"]["updatedAt"] == posted and not receiver.error
            await nodes.stop()

    asyncio.run(story())


def test_a_node_that_returns_does_not_fire_again_what_its_peers_have_resolved(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, alertmanagers=tuple(urls))
            nodes.cell.run(5, mean=36)
            old = SimpleNamespace(summaries=dict(nodes.cell.summaries))
            nodes.start(1)
            await all_firing(urls, "heat")
            nodes.cell.run(4)
            await all_firing(urls)
            nodes.cells = {nodes.name: old}
            nodes.start(0)
            await asyncio.sleep(3 * INTERVALS.resend_s)
            accepted = DeliveryLog(tmp_path / "0").read(0, 2e9)
            await nodes.stop()
            assert not list(accepted)

    asyncio.run(story())


def test_a_node_that_returns_fires_nothing_again_even_if_its_peers_answer_too_late(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, alertmanagers=tuple(urls))
            nodes.cell.run(5, mean=36)
            old = SimpleNamespace(summaries=dict(nodes.cell.summaries))
            nodes.start(1)
            await all_firing(urls, "heat")
            nodes.cell.run(4)
            await all_firing(urls)
            nodes.running[1][0].progress = lambda receiver, keys: SILENCE  # As after a timeout.
            nodes.cells = {nodes.name: old}
            nodes.start(0)
            [receiver] = nodes.running[0][0].receivers
            await until(lambda: receiver.accepted_s)
            accepted = DeliveryLog(tmp_path / "0").read(0, 2e9)
            await nodes.stop()
            assert not list(accepted)

    asyncio.run(story())


def test_a_node_that_holds_only_an_ended_plans_blocks_fires_nothing(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, alertmanagers=tuple(urls))
            nodes.cell.run(5, mean=36)
            nodes.site, _ = replan(nodes.site, nodes.cells, ("north", "south"))
            nodes.late_s = 20
            nodes.start(0)
            await asyncio.sleep(3 * INTERVALS.resend_s)
            error = nodes.running[0][0].receivers[0].error
            await nodes.stop()
            assert not error and not list(DeliveryLog(tmp_path / "0").read(0, 2e9))

    asyncio.run(story())


def test_in_alertmanager_a_warning_gives_way_to_its_alert_and_a_new_sender_leaves_nothing_firing(tmp_path):
    async def story():
        async with alertmanagers(tmp_path, 1) as (urls, _):
            nodes = Nodes(tmp_path, WARY, alertmanagers=tuple(urls))
            nodes.start(0)
            nodes.cell.run(1, mean=36)
            await all_firing(urls, "warning", label="severity")
            nodes.cell.run(2, mean=36)
            await all_firing(urls, "moderate", label="severity")
            await nodes.stop()
            nodes.settings = edit(nodes.settings, sender="town")
            nodes.start(0)
            await all_firing(urls, "town", label="sender")
            nodes.cell.run(2, mean=20.6)

            async def says_it_is_under():
                summary = (await all_firing(urls, "heat"))["heat"]["annotations"]["summary"]
                return "is now under" in summary and "20.6 °C" in summary

            await until(says_it_is_under)
            nodes.cell.run(5)
            await all_firing(urls)
            await send_test(nodes.settings, "http://map/")
            await all_firing(urls, "test")
            await nodes.stop()

    asyncio.run(story())


def test_when_publishing_stops_every_alertmanager_loses_the_watchdog_but_no_alert(tmp_path, monkeypatch):
    async def story():
        async with alertmanagers(tmp_path, 2) as (urls, _):
            nodes = Nodes(tmp_path, windows_ago=3, alertmanagers=tuple(urls))
            nodes.cell.run(3, mean=36)
            monkeypatch.setattr(dispatcher, "STALE_AFTER_S", time.time() + 4 - (nodes.cell.window + 1) * 10)
            nodes.start(0)

            async def count_is(count):
                return all([len(await firing(url)) == count for url in urls])

            await until(lambda: count_is(2))
            await until(lambda: count_is(1))
            heat = (await all_firing(urls, "heat"))["heat"]
            await nodes.stop()
            assert heat["endsAt"] > time.strftime("%Y-%m-%dT%H", time.gmtime(time.time() + 20 * 3600))

    asyncio.run(story())


@pytest.mark.parametrize(
    ("url", "proxy", "no_proxy", "used"),
    [
        ("https://pager.example/hook", "proxy.example:3128", "", "http://proxy.example:3128"),
        ("http://am.city.example:9093", "http://proxy.example:3128", "other,.city.example", None),
        ("http://localhost:9093", "http://proxy.example:3128", "", None),
        ("http://127.0.0.1:9093", "http://127.0.0.1:3128", "127.0.0.1", None),
        ("http://10.1.2.3:9093", "http://proxy.example:3128", ".svc, 10.0.0.0/8", None),
        ("http://[fd00::5]:9093", "http://proxy.example:3128", "10.0.0.0/8,fd00::/8", None),
        ("http://[fd00::5]:9093", "http://proxy.example:3128", "fd00::5", None),
        ("http://11.1.2.3:9093", "http://proxy.example:3128", "10.0.0.0/8", "http://proxy.example:3128"),
    ],
)
def test_a_proxy_is_used_as_the_environment_says(monkeypatch, url, proxy, no_proxy, used):
    monkeypatch.setenv(f"{url.partition(':')[0]}_proxy", proxy)
    monkeypatch.setenv("no_proxy", no_proxy)
    assert proxy_for(url) == used


@with_webhook
async def test_a_webhook_behind_a_proxy_gets_its_messages(hook, nodes):
    with mock.patch.dict(os.environ, http_proxy=str(hook.server.make_url("")), no_proxy=""):
        [receiver] = await send_test(AlertSettings(webhooks=("http://pager.invalid/hook",)), "http://map/")
    assert receiver.error is None and hook.tries[0][0]["Host"] == "pager.invalid"


@pytest.mark.parametrize("window_s", [10, 60])
def test_a_node_that_is_cut_off_awaits_receipts_for_as_long_as_it_trusts_its_block(window_s, monkeypatch):
    sender = object.__new__(webhook.WebhookSender)
    item = SimpleNamespace(key="opened", reopens=False, is_old=False)
    sender._context, sender._owed_since_s = SimpleNamespace(intervals=Intervals()), {"opened": 0}
    sender._is_restated = lambda *_: True
    monkeypatch.setattr(webhook, "monotonic_s", lambda: 2 * window_s)
    assert sender._awaits_receipts(item, SimpleNamespace(views=SimpleNamespace(timing=Timing(window_s))))
