"""Runs a gateway with inputs."""

import asyncio
import contextlib
import json

import aiohttp

from tests.gateway.centre import until
from vicinal.gateway.inputs.settings import read_inputs
from vicinal.gateway.service import Gateway
from vicinal.site import paths


@contextlib.asynccontextmanager
async def gateway_of(centre, settings="", url=""):
    (centre.site.path / paths.INPUTS).write_text(settings)
    gateway = Gateway(centre.file, centre.data, inputs=read_inputs(centre.site.path, url))
    task = asyncio.create_task(gateway.run())
    await until(lambda: gateway.ready.is_set() or task.done())
    try:
        yield gateway._core
    finally:
        gateway.stop()
        await task


async def subscribed(broker, core):
    """Publishes a bad message until one arrives."""
    before = core.counters["bad_messages"]
    async with asyncio.timeout(25):
        while core.counters["bad_messages"] == before:
            await asyncio.to_thread(broker.publish, "city/g/probe", "hello")
            await asyncio.sleep(0.1)


SOURCE = """[sources.{}]
url = "mqtt://127.0.0.1:{}/city/{}"
format = "json"
fields = {{ x = {{ kind = "temperature", scale = {} }} }}
"""


def is_drained(core, sources=1):
    return (core.spool.data_dir / "sessions").read_bytes().count(b'"vicinal') == sources


@contextlib.asynccontextmanager
async def posting(centre):
    async def post(body, **headers):
        url, data = f"http://127.0.0.1:{centre.file.udp_port}/v1/readings", body
        if not isinstance(body, bytes):
            data = json.dumps(body).encode()
        headers = {"Authorization": "Bearer sixteen characters"} | headers
        async with session.post(url, data=data, headers=headers) as answer:
            return answer.status, await answer.text()

    async with gateway_of(centre, '[http]\ntoken = "sixteen characters"'), aiohttp.ClientSession() as session:
        yield post
