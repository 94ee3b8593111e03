"""Nodes on bundles that hold no cells, and their operator, in virtual time."""

import asyncio
import shutil
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

from tests.node.members import member_of
from tests.site.cities import grid_city
from verification.simulation.loop import VirtualLoop
from vicinal.admin import apply
from vicinal.admin.client import AdminClient
from vicinal.admin.request import Request
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Batch, ChainProof
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.node.timekeeper import Restart
from vicinal.replication.permissions import STORE
from vicinal.replication.timeline import Timeline
from vicinal.site.auth.tokens import Access, Role
from vicinal.site.plan import Contents
from vicinal.site.provisioning.bundle import bundle
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.storage import datadir
from vicinal.storage.maintenance.restoration import note_restoration


def now_s():
    return 1.8e9 + monotonic_s()


class Starting(AdminClient):
    """It is the operator's client too. Nodes that are `cut_off` run, but reach nobody."""

    def __init__(self, root, count, **options):
        hosts = [f"host{number}.invalid:8400" for number in range(count)]
        cells = {"sensors_max": 60} if count > 3 else {}
        if not (root / "site").exists():
            create_site(root / "site", grid_city(16), hosts, **cells, **options)
        super().__init__(Site.open(root / "site"))
        self.root, self.names = root, [node.name for node in self.site.settings.nodes]
        self.nodes, self.tasks, self.cut_off, self.said = {}, {}, set(), []
        self.calls = []
        """The time, the node, the request and the answer of each."""
        for name in self.names:
            self.renew(name)

    def renew(self, name):
        shutil.rmtree(self.root / name, ignore_errors=True)
        bundle(Site.open(self.site.path), Role.NODE, name, self.root / name)

    def data(self, name):
        return self.root / f"{name}-data"

    async def start(self, *names, wait_s=5):
        for name in names or self.names:
            self.tasks[name] = Background()
            self.tasks[name].spawn(self._run(name))
        await asyncio.sleep(wait_s)

    async def _run(self, name):
        async def call(peer, _, request, timeout_s):
            return await self.call(name if name in self.cut_off else peer, request)

        data, mesh = self.data(name), SimpleNamespace(call=call, callers={}, strangers=set())
        clock = SimpleNamespace(wall_s=now_s, now_s=lambda _: now_s(), timeline=Timeline())
        clock.witnessed_s = clock.gateway_time = clock.hear_peer = lambda *_: None
        while True:
            site = Site.start(self.root / name, data)
            datadir.claim(data, site.id, name).close()
            site.keep_settings(data)
            with suppress(Restart):
                async with Background() as background:
                    access = Access(site.path, data)
                    self.nodes[name] = member_of(site, name, data, clock, access, mesh, background)
                    await self.nodes[name].run()

    async def stop(self, *names):
        for name in names or list(self.tasks):
            del self.nodes[name]
            await self.tasks.pop(name).stop()

    def copy_disks(self):
        for name in self.names:
            shutil.copytree(self.data(name), self.root / f"{name}-copy")

    async def lose(self, disk, *names):
        """They stop, and get an "empty" disk, or the one that was copied: "copied" or "restored"."""
        for name in names or self.names:
            await self.stop(name)
            shutil.rmtree(self.data(name))
            if disk != "empty":
                shutil.copytree(self.root / f"{name}-copy", self.data(name))
            if disk == "restored":
                note_restoration(self.data(name), now_s())

    async def call(self, name, request, timeout_s=0, anyone=False):
        await asyncio.sleep(0.001)
        if name not in self.nodes or name in self.cut_off:
            raise Unavailable("away")
        answer = await self.nodes[name].handle(request)
        self.calls.append((monotonic_s(), name, request, answer))
        return answer

    def report(self, knows=0, gateway="g0", signed=True):
        """A gateway calls every node. It `knows` a configuration, or has never had a receipt."""
        made = [each for each in self.site.configurations if each.number == knows and signed]
        proof = ChainProof(knows, knows, made[0].proof) if made else None
        for node in self.nodes.values():
            node.witnesses.hear_gateway(Batch(gateway, now_s(), [], plan=1, schedule=knows, proof=proof))

    async def apply(self, **options):
        await apply._apply(self, Request(**options), self.said.append)
        await asyncio.sleep(1)

    async def calibrate(self, offset=2, from_s=0):
        city = self.site.newest.city
        calibration = SensorCalibration(city.sensor_ids[0], int(city.kind[0]), from_s, 1, offset)
        await self.apply(sensors=lambda _: Contents(city, calibrations=(calibration,)))

    def acting(self):
        """The nodes that would store, vote and confirm reads, each with its newest configuration."""
        found = {}
        for name, node in self.nodes.items():
            allowed = []
            for act, argument in (partial(node.admit, STORE), int(now_s()) // 10), (node.check_read, 1):
                with suppress(Unavailable):
                    allowed.append(act(argument))
            assert len(allowed) != 1
            if allowed:
                found[name] = node.chain.newest_configuration()
        return found

    def problems(self, name="n1"):
        return " ".join(self.nodes[name].problems())

    def warnings(self, name="n1"):
        return " ".join(self.nodes[name].warnings())


def play(root, story, count=3, **options):
    async def told():
        site = Starting(root, count, **options)
        try:
            await story(site)
        finally:
            await site.stop()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(told())
