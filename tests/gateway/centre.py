"""A stand-in for the central tier: three real HTTPS servers that can be paused, stopped or made to refuse."""

import asyncio
import contextlib
import socket
import time

import msgspec
import numpy as np
from aiohttp import web

from tests.gateway.street import make_readings, make_roster
from vicinal.core.reports.report import Batch, Outcome, Receipt, decode_report
from vicinal.core.sensors.city import City
from vicinal.gateway import datagram
from vicinal.site.auth.tls import link_server_context
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site

true_time = time.time


class Replica:
    def __init__(self, site, file, link):
        self.tls, self._file, self._link = link_server_context(site, link.name), file, link
        self.plan, self.proof, self.level = 0, None, 0
        self.secret_for = lambda gateway, token: b""
        self.awake = asyncio.Event()
        self.awake.set()
        self.outcome, self.busy_for_backlog, self.skew_s, self.delay = Outcome.STORED, False, 0.0, lambda: 0.0
        self.crowded_s, self.unwritten, self.detail = 0.0, False, "as told"
        self.held_s = self.patience_s = 0.0
        """What its receipts claim."""
        self.batches = []
        """Each with the time that it came."""
        self.stored, self.connections = [], set()

    async def start(self):
        app = web.Application()
        app.router.add_post("/v1/reports", self._take)
        self._runner = web.AppRunner(app, shutdown_timeout=0.01)
        await self._runner.setup()
        await web.TCPSite(self._runner, self._link.host, self._link.port, ssl_context=self.tls).start()

    async def stop(self):
        await self._runner.cleanup()

    async def _take(self, request):
        if request.headers["Authorization"] != f"Bearer {self._file.token}":
            return web.Response(status=401, text="unknown token")
        batch = msgspec.msgpack.decode(await request.read(), type=Batch)
        self.connections.add(request.protocol)
        return web.Response(body=await self.answer(batch))

    async def answer(self, batch):
        self.batches.append((true_time(), batch))
        await self.awake.wait()
        await asyncio.sleep(self.delay())
        old = any(decode_report(body).window < true_time() - 100 for body in batch.reports)
        outcome = Outcome.RETRY if self.busy_for_backlog and old else self.outcome
        if outcome is Outcome.STORED:
            self.stored += [(true_time(), decode_report(body)) for body in batch.reports]
        outcomes = [outcome] * len(batch.reports)
        receipt = Receipt(
            true_time() + self.skew_s,
            outcomes,
            self.detail,
            float(outcome is Outcome.RETRY) or self.crowded_s,
        )
        unwritten = self.unwritten and outcome is Outcome.RETRY
        receipt = msgspec.structs.replace(
            receipt,
            unwritten=unwritten,
            held_s=self.held_s,
            patience_s=self.patience_s,
            plan=self.plan,
            proof=self.proof,
            level=self.level,
            secret=self.secret_for(batch.gateway, batch.token) if batch.token else b"",
        )
        return msgspec.msgpack.encode(receipt)


class Centre:
    """`replicas` are in the gateway's order of preference."""

    def __init__(self, path, timing, sensors=6):
        roster = make_roster(sensors)
        columns = np.array(roster.kinds), np.array(roster.lat), np.array(roster.lon)
        city = City.from_columns(roster.sensors, ["g"] * sensors, ["d"] * sensors, *columns)
        self.site = create_site(path / "site", city, timing=timing)
        self.file, self.data = GatewayFile.load(self.site.path, "g"), path / "data"
        self.values = make_readings(self.file.roster, 1000)
        """By the true second."""
        self.fed = set()
        """The seconds in which the sensors have sent."""
        self.replicas = [Replica(self.site, self.file, link) for link in self.file.links]

    @contextlib.asynccontextmanager
    async def running(self):
        """Sensors send to the gateway's port meanwhile, stamped by this process's clock."""
        for replica in self.replicas:
            await replica.start()
        feeder = asyncio.create_task(self._feed())
        try:
            yield self
        finally:
            feeder.cancel()
            for replica in self.replicas:
                await replica.stop()

    async def _feed(self):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
            while True:
                second = int(true_time())
                data = datagram.encode(
                    self.file.roster.sensors,
                    second + round(time.time() - true_time()),
                    self.values[:, second % 1000],
                )
                udp.sendto(data, (self.file.udp_host, self.file.udp_port))
                self.fed.add(second)
                await asyncio.sleep(0.2)

    def windows(self):
        return {report.window for replica in self.replicas for _, report in replica.stored}

    def notices(self):
        return " ".join(text for r in self.replicas for _, batch in r.batches for text in batch.notices)


async def until(condition, timeout_s=25):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.02)
