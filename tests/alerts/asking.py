"""Asks the alerts' routes."""

import asyncio
import json
import time
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp.test_utils import TestClient as Client
from aiohttp.test_utils import TestServer as Server

from tests.alerts.site import NOW_S, Reads
from vicinal.api.http.server import application
from vicinal.api.node import ReadNode
from vicinal.testing.chaos.checkers.reads import NOTICE_S


def strict(text):
    return json.loads(text, parse_constant=pytest.fail)


def ask(city, story, down=False, now_s=lambda: NOW_S, trusted_from=-1, stoppages=()):
    async def known():
        return list(stoppages)

    async def run():
        site, cells, _ = city
        name = site.settings.nodes[0].name
        node = ReadNode(site, name, site.data_dir(name), SimpleNamespace(stoppages=known))
        real, node.reads = node.reads, Reads(cells)
        node.access.now_s = now_s
        node.reads.trusted = dict.fromkeys(cells, trusted_from)
        node.reads.down = down if isinstance(down, set) else set(cells if down is True else down or ())
        async with Client(Server(application(node))) as client:

            async def get(path, status=200, **params):
                answer = await client.get(path, params=params)
                assert answer.status == status, await answer.text()
                return strict(await answer.text()) if "json" in answer.content_type else await answer.read()

            await story(get)
        node.reads = real
        await node.close()

    asyncio.run(run())


async def get(url):
    """A node may refuse reads for a few seconds after it has lost a peer."""
    until_s = time.monotonic() + NOTICE_S
    while True:
        async with aiohttp.request("GET", url) as answer:
            if answer.ok:
                return await (answer.json() if "json" in answer.content_type else answer.text())
            assert answer.status == 503 and time.monotonic() < until_s, await answer.text()
        await asyncio.sleep(0.1)
