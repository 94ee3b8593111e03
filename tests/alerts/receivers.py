"""Receivers of alerts, and readers of what they get."""

import asyncio
import contextlib
import json
import re
import shutil
import subprocess
from xml.etree import ElementTree

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from tests.alerts.senders import Nodes, until
from tests.alerts.town import WARY
from vicinal.alerts.notify import cap
from vicinal.alerts.views import Views
from vicinal.site.provisioning.port_allocation import loopback_addresses

ALERT = """identifier sender sent status msgType source scope restriction addresses code note references
    incidents info"""
INFO = """language category event responseType urgency severity certainty audience eventCode effective onset
    expires senderName headline description instruction web contact parameter resource area"""
AREA = "areaDesc polygon circle geocode altitude ceiling"
REQUIRED = "identifier sender sent status msgType scope category event urgency severity certainty areaDesc"
CHOICES = {
    "status": "Actual Exercise System Test Draft",
    "msgType": "Alert Update Cancel Ack Error",
    "scope": "Public Restricted Private",
    "category": "Geo Met Safety Security Rescue Fire Health Env Transport Infra CBRNE Other",
    "responseType": "Shelter Evacuate Prepare Execute Avoid Monitor Assess AllClear None",
    "urgency": "Immediate Expected Future Past Unknown",
    "severity": "Extreme Severe Moderate Minor Unknown",
    "certainty": "Observed Likely Possible Unlikely Unknown",
}


def parse(site, link):
    """Checks the schema's sequences and choices, and returns each element's text."""
    root = ElementTree.fromstring(
        cap.Writer(site, "city@example.org", Views(site.settings.timing, "http://map", site)).message(link)
    )
    assert root.tag == f"{{{cap.CAP}}}alert"
    for parent, order in ((root, ALERT), (root.find("{*}info"), INFO), (root.find(".//{*}area"), AREA)):
        places = [order.split().index(child.tag.partition("}")[2]) for child in parent]
        assert places == sorted(places)
    texts = {element.tag.partition("}")[2]: element.text for element in root.iter()}
    assert all(texts[name] for name in REQUIRED.split())
    assert all(texts[name] in choices.split() for name, choices in CHOICES.items())
    assert re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d-00:00", texts["sent"])
    assert not re.search(r"[ ,<&]", texts["identifier"] + texts["sender"])
    return texts


ALERTMANAGER = shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")


class Hook:
    """Refuses any message for which `refuse` is true."""

    def __init__(self):
        self.headers = {}
        self.tries, self.accepted, self.refuse = [], [], lambda message: False
        self.answering = asyncio.Event()
        self.answering.set()
        app = web.Application()
        app.router.add_post("/hook", self.handle)
        self.server = Server(app)

    async def handle(self, request):
        message = json.loads(await request.read())
        self.tries.append((request.headers, message))
        await self.answering.wait()
        if self.refuse(message):
            return web.Response(status=500)
        self.accepted.append(message)
        return web.Response(headers=self.headers)

    @property
    def url(self):
        return str(self.server.make_url("/hook"))

    def events(self, rule="heat"):
        return [message["event"] for message in self.accepted if message.get("alert", {}).get("rule") == rule]


def with_webhook(story):
    """Runs the story with a webhook and its nodes."""

    def test(tmp_path):
        async def run():
            hook = Hook()
            async with hook.server:
                nodes = Nodes(tmp_path, WARY, webhooks=(hook.url,))
                try:
                    await story(hook, nodes)
                finally:
                    await nodes.stop()

        asyncio.run(run())

    return test


CONFIG = """
route: {{receiver: hook, group_by: [alertname, severity], group_wait: 0s, group_interval: 1s}}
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
        for number, address in enumerate(loopback_addresses(count)):
            command = [ALERTMANAGER, f"--config.file={config}", f"--storage.path={path / f'am{number}'}"]
            command += [f"--web.listen-address={address}", "--cluster.listen-address="]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
            urls.append(f"http://{address}")
        await all_firing(urls)
        yield urls, hook


async def firing(url):
    """The alerts, or None if Alertmanager is not up yet."""
    with contextlib.suppress(aiohttp.ClientError):
        async with aiohttp.request("GET", url + "/api/v2/alerts") as answer:
            return await answer.json()


async def all_firing(urls, *names, label="alertname"):
    """Waits until these alone fire. Returns them by name."""

    async def listed(url):
        alerts = await firing(url)
        return alerts and [alert for alert in alerts if alert["labels"]["alertname"] != "watchdog"]

    async def there(url):
        alerts = await listed(url)
        return alerts is not None and sorted(alert["labels"][label] for alert in alerts) == sorted(names)

    for url in urls:
        await until(lambda url=url: there(url))
    return {alert["labels"][label]: alert for alert in await listed(urls[0])}
