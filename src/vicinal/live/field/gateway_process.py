"""The body of a forked gateway process. Its imports are those of a gateway, to stay small."""

import asyncio
import logging
import math
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from vicinal.core.process import start_logging
from vicinal.gateway import datagram, service
from vicinal.gateway.config import current_file
from vicinal.gateway.inputs.settings import read_inputs
from vicinal.gateway.uplink.datagrams import Datagrams
from vicinal.gateway.uplink.oscore_client import OscoreClient
from vicinal.site.gateway_file import GatewayFile, Link
from vicinal.site.provisioning.port_allocation import LOOPBACK
from vicinal.site.settings import read_settings


def preload(site: str, gateway: str, _data: str, _https: bool = False) -> None:
    """Runs a throw-away gateway against a port that hangs up.

    It loads what Python, NumPy and OpenSSL load only on first use, which each gateway would otherwise do
    in pages of its own.
    """
    file = current_file(Path(site), gateway)
    sensors, timing = file.roster.sensors, file.timing

    async def run(folder: str) -> None:
        async with await asyncio.start_server(lambda _, writer: writer.close(), LOOPBACK) as server:
            links = (Link("preload", LOOPBACK, server.sockets[0].getsockname()[1]),)
            stand_in = service.Gateway(msgspec.structs.replace(file, links=links), Path(folder), listen=False)
            running = asyncio.create_task(stand_in.run())
            await asyncio.wait(
                [running, asyncio.create_task(stand_in.ready.wait())], return_when="FIRST_COMPLETED"
            )
            now_s = timing.start_s(timing.window_at(time.time()))
            for slot in range(-3 * timing.readings, 1):
                values = [math.nan if (slot + i) % 7 == 0 else 20.0 + slot % 3 for i in range(len(sensors))]
                stand_in.hear(datagram.encode(sensors, now_s + slot * timing.period_s, values))
            await asyncio.sleep(0.1)
            stand_in.stop()
            await running

    OscoreClient(b"", b"").request(b"")
    logging.disable()
    try:
        with tempfile.TemporaryDirectory() as folder:
            uvloop.run(run(folder))
    finally:
        logging.disable(logging.NOTSET)


def run_one(site: str, gateway: str, data: str, https: bool = False) -> None:
    start_logging(gateway, logging.WARNING)
    Datagrams.enabled = not https
    service.run(Path(site), gateway, Path(data))


def run_many(site: str, data: dict[str, str], https: bool = False) -> None:
    """Runs several gateways in this process, each with its own socket, spool and connection."""
    start_logging("gateways", logging.WARNING)
    Datagrams.enabled = not https
    settings, inputs = read_settings(Path(site)), read_inputs(Path(site))

    async def run() -> None:
        async with asyncio.TaskGroup() as tasks:
            for gateway, folder in data.items():
                file = GatewayFile.load(site, gateway, settings)
                tasks.create_task(service.Gateway(file, Path(folder), inputs=inputs).run())

    uvloop.run(run())
