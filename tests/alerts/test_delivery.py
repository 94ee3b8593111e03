"""Couriers against a webhook on loopback, and against a real Alertmanager."""

import asyncio
import contextlib
import json
import shutil
import socket
import subprocess
import time

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from tests.alerts.site import make_book, make_site
from tests.alerts.town import UNKNOWN
from vicinal.alerts import query as book_module
from vicinal.alerts.notify.dispatcher import Courier, Pace
from vicinal.alerts.rules import AlertSettings

PACE = Pace(poll_s=0.02, resend_s=0.3, turn_s=0.5, retry_s_max=0.1, post_s_max=5)
ALERTMANAGER = shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")


async def until(condition, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not (await result if asyncio.iscoroutine(result := condition()) else result):
            await asyncio.sleep(0.02)


class Hook:
    """Refuses any message for which `refuse` is true."""

    def __init__(self):
        self.tries, self.accepted, self.refuse = [], [], lambda message: False
        app = web.Application()
        app.router.add_post("/hook", self.handle)
        self.server = Server(app)

    async def handle(self, request):
        message = json.loads(await request.read())
        self.tries.append((request.headers.get("Idempotency-Key"), message))
        if self.refuse(message):
            return web.Response(status=500)
        self.accepted.append(message)
        return web.Response()

    @property
    def url(self):
        return str(self.server.make_url("/hook"))

    def events(self, rule="heat"):
        return [message["event"] for message in self.accepted if message.get("alert", {}).get("rule") == rule]


class Nodes:
    """Three nodes' couriers over one cell."""

    def __init__(self, path, windows_ago=100, **settings):
        self.path, self.settings = path, AlertSettings(**{"webhook_watchdog_s": 0} | settings)
        self.site, self.cells = make_site(path, windows_ago=windows_ago)
        [self.cell] = self.cells.values()
        self.running, self.reads = {}, {}

    def start(self, *turns):
        async def ask_peers():
            return [status for courier, _ in self.running.values() for status in courier.status]

        for turn in turns:
            (data_dir := self.path / str(turn)).mkdir(exist_ok=True)
            book, self.reads[turn] = make_book(self.site, self.cells)
            courier = Courier(book, self.settings, data_dir, turn, ask_peers, PACE)
            self.running[turn] = courier, asyncio.create_task(courier.run())

    async def stop(self, *turns):
        for turn in turns or list(self.running):
            (task := self.running.pop(turn)[1]).cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def all_know(self, count):
        return all(len(courier.status[0].delivered) == count for courier, _ in self.running.values())


def test_each_step_reaches_the_webhook_once_through_failovers(tmp_path):
    async def story():
        hook = Hook()
        async with hook.server:
            nodes = Nodes(tmp_path, webhooks=(hook.url,))
            nodes.start(0, 1, 2)
            nodes.cell.run(3, mean=36)
            await until(lambda: nodes.all_know(1))
            await nodes.stop(0)
            nodes.cell.run(2, **UNKNOWN)
            await until(lambda: nodes.all_know(2))
            await nodes.stop(1)
            shutil.rmtree(tmp_path / "0")
            nodes.start(0)
            nodes.cell.run(3)
            await until(lambda: nodes.all_know(3))
            await nodes.stop()
        assert hook.events() == ["opened", "data_lost", "cleared"]
        assert len({message["alert"]["id"] for message in hook.accepted}) == 1

    asyncio.run(story())


def test_a_webhook_that_was_down_gets_everything_in_order_under_the_same_keys(tmp_path):
    async def story():
        hook = Hook()
        hook.refuse = lambda message: True
        async with hook.server:
            nodes = Nodes(tmp_path, webhooks=(hook.url,))
            nodes.start(0)
            nodes.cell.run(3, mean=36)
            await until(lambda: len(hook.tries) >= 2)
            assert nodes.running[0][0].status[0].error == "it answered 500"
            await nodes.stop()
            nodes.cell.run(3)
            nodes.cell.run(3, mean=36)
            nodes.cell.revise(nodes.cell.window - 5, mean=40)
            nodes.cell.run(5, mean=36)
            hook.refuse = lambda message: False
            nodes.start(1)
            await until(lambda: len(hook.accepted) == 4)
            await nodes.stop()
        assert [message["event"] for message in hook.accepted] == [
            "opened",
            "cleared",
            "opened",
            "correction",
        ]
        assert all(key == message["key"] for key, message in hook.tries)
        assert hook.tries[0][1] == hook.tries[1][1] == hook.accepted[0]

    asyncio.run(story())


def test_a_restarted_node_repeats_nothing_and_a_refused_message_blocks_no_other(tmp_path):
    async def story():
        hook = Hook()
        hook.refuse = lambda message: message["alert"]["district"] == "north"
        async with hook.server:
            nodes = Nodes(tmp_path, webhooks=(hook.url,))
            nodes.start(0)
            nodes.cell.run(3, mean=36, only=None)
            await until(lambda: len(hook.tries) >= 3)
            await nodes.stop()
            nodes.start(0)
            nodes.cell.run(3)
            await until(lambda: "cleared" in hook.events())
            await nodes.stop()
        assert hook.events() == ["opened", "cleared"]

    asyncio.run(story())


def test_the_webhooks_watchdog_comes_only_while_windows_are_published(tmp_path):
    async def story():
        hook = Hook()
        async with hook.server:
            nodes = Nodes(tmp_path, webhooks=(hook.url,), webhook_watchdog_s=60)
            nodes.start(0)
            nodes.cell.run(3, mean=36)
            await until(lambda: hook.accepted)
            await asyncio.sleep(0.5)
            assert len(hook.accepted) == 1
            nodes.cell.run(97, mean=36)
            await until(lambda: hook.accepted[-1]["event"] == "watchdog")
            await nodes.stop()

    asyncio.run(story())


CONFIG = """
route: {{receiver: hook, group_by: [alertname], group_wait: 0s, group_interval: 1s}}
receivers: [{{name: hook, webhook_configs: [{{url: "{url}", send_resolved: true}}]}}]
"""


@contextlib.asynccontextmanager
async def alertmanagers(path, count):
    """Their addresses, and the webhook that they notify."""
    if ALERTMANAGER is None:
        pytest.skip("Alertmanager is not installed")
    hook, urls = Hook(), []
    async with hook.server, contextlib.AsyncExitStack() as stack:
        (config := path / "alertmanager.yml").write_text(CONFIG.format(url=hook.url))
        for number in range(count):
            with socket.create_server(("127.0.0.1", 0)) as probe:
                address = f"127.0.0.1:{probe.getsockname()[1]}"
            command = [ALERTMANAGER, f"--config.file={config}", f"--storage.path={path / f'am{number}'}"]
            command += [f"--web.listen-address={address}", "--cluster.listen-address="]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
            urls.append(f"http://{address}")
        await all_firing(urls)
        yield urls, hook


async def firing(url):
    """Alerts by name, or None if Alertmanager is not up yet."""
    with contextlib.suppress(aiohttp.ClientError):
        async with aiohttp.request("GET", url + "/api/v2/alerts") as answer:
            alerts = await answer.json()
        assert len({alert["labels"]["alertname"] for alert in alerts}) == len(alerts)
        return {alert["labels"]["alertname"]: alert for alert in alerts}


async def all_firing(urls, *names):
    async def there():
        return all([(alerts := await firing(url)) is not None and set(alerts) == set(names) for url in urls])

    await until(there)
    return await firing(urls[0])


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
            await asyncio.sleep(1.5)
            await until(notified)
            assert notified() == ["firing"]

            nodes.reads[2].down = set(nodes.cells)
            await asyncio.sleep(0.2)
            nodes.cell.revise(nodes.cell.window - 1, mean=40)
            nodes.cell.run(10)
            nodes.start(0)
            await all_firing(urls, "correction")
            await until(lambda: len(notified()) > 1)
            await asyncio.sleep(3 * PACE.resend_s)
            assert set(await firing(urls[0])) == {"correction"}
            assert notified() == ["firing", "resolved"]
            nodes.cell.run(3, mean=36)
            again = (await all_firing(urls, "heat", "correction"))["heat"]
            assert again["annotations"]["id"] != first["annotations"]["id"]
            await nodes.stop()

    asyncio.run(story())


def test_when_publishing_stops_every_alertmanager_loses_the_watchdog_but_no_alert(tmp_path, monkeypatch):
    async def story():
        async with alertmanagers(tmp_path, 2) as (urls, _):
            nodes = Nodes(tmp_path, windows_ago=3, alertmanagers=tuple(urls))
            nodes.cell.run(3, mean=36)
            monkeypatch.setattr(book_module, "STALE_AFTER_S", time.time() + 4 - (nodes.cell.window + 1) * 10)
            nodes.start(0)
            await all_firing(urls, "heat", "watchdog")
            heat = (await all_firing(urls, "heat"))["heat"]
            await nodes.stop()
            assert heat["endsAt"] > time.strftime("%Y-%m-%dT%H", time.gmtime(time.time() + 20 * 3600))

    asyncio.run(story())
