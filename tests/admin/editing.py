"""Makes changes to a site's folder as `apply` does, but with no nodes."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import pytest

from tests.node.changing import city_of, rows_of
from tests.node.members import member_of
from tests.site.cities import grid_city
from vicinal.admin import apply
from vicinal.admin.changes import work_out
from vicinal.admin.client import AdminClient
from vicinal.admin.request import Request
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.replication.timeline import Timeline
from vicinal.site.auth.ca import Authority
from vicinal.site.auth.tokens import Access
from vicinal.site.healing import Observation, next_step
from vicinal.site.plan import Configuration, Contents, Step, checked_header, pack_configuration, write_packed
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import read_settings
from vicinal.site.shared import wanted_settings
from vicinal.site.site import Site
from vicinal.site.soundness import check_usable


def proposed(site, city=None, calibrations=(), now_s=1.8e9, **options):
    listing = None if city is None else lambda _: Contents(city, calibrations=calibrations)
    wanted = wanted_settings(site.path, read_settings(site.path), site.shared)
    return work_out(site, Request(listing, **options), site.shared, wanted, now_s)


def decide(site, first_window, city=None, folder=None, **options):
    """Adds the change to `site`, and its files to `folder`. Returns the change."""
    return write(site, first_window, proposed(site, city, **options), folder)


def write(site, first_window, change, folder=None, made_s=0.0):
    header = change.header(site, first_window, made_s)
    packed = change.packed(header, site.newest, Authority.load(site.path).sign)
    checked_header(packed, site.newest, site.path)
    check_usable(packed, site, site.newest.number)
    site.extend([Configuration.read(write_packed(folder or site.path, packed), site.newest)])
    return change


def settle(site, dead=()):
    """Adds the steps that the registrars take, if every other node runs and catches up at once."""
    while True:
        old = site.membership
        running = dict.fromkeys(old.needed().difference(dead), old.replicas)
        if (new := next_step(old, Observation(running, dead, dead, confirmed=True))) == old:
            return
        step = Step(site.newest.number + 1, site.newest.first_window, 0.0, new.changes_since(old), new.pool)
        packed = pack_configuration(step.header(site.newest), Contents(), None)
        site.extend([Configuration.read(write_packed(site.path, packed), site.newest)])


class SplitSite(AdminClient):
    """The operator's client. It reaches every node but those that are `away`."""

    def __init__(self, root, background):
        hosts = [f"host{number}.invalid:8400" for number in range(6)]
        super().__init__(create_site(root / "site", grid_city(16), hosts, sensors_max=60))
        self.first, self.second = self.site.newest.cells
        assert not set(self.first.replicas) & set(self.second.replicas)
        self.away, self.nodes, bundle = set(), {}, shutil.copytree(root / "site", root / "bundle")
        self.held_up_s = 0.0
        clock = SimpleNamespace(wall_s=time.time, now_s=lambda _: time.time() + self.held_up_s)
        clock.witnessed_s = clock.gateway_time = lambda _: None
        clock.timeline, self.clock = Timeline(), clock
        for name in (*self.first.replicas, *self.second.replicas):
            site, access = Site.open(bundle, root / name), Access(bundle, root / name)
            mesh = SimpleNamespace(call=self._caller(name), callers={}, strangers=set())
            self.nodes[name] = member_of(site, name, root / name, clock, access, mesh, background)

    def _caller(self, name):
        async def call(peer, _, request, timeout_s):
            if (name in self.first.replicas) != (peer in self.first.replicas):
                raise Unavailable("cut off")
            return await self.nodes[peer].handle(request)

        return call

    async def call(self, name, request, timeout_s=0, anyone=False):
        if name in self.away:
            raise Unavailable("away")
        return await self.nodes[name].handle(request)

    async def meet(self):
        for cell in (self.first, self.second):
            for name in cell.replicas:
                for peer in set(cell.replicas) - {name}:
                    await self.nodes[name].chain.protocol.learn_from(peer)

    async def add_sensor_to(self, cell):
        rows = rows_of(self.site.newest.city)
        rows["added"] = next(row for row in rows.values() if row[1] in cell.districts)
        await apply._apply(self, Request(lambda _: Contents(city_of(rows))), print)

    def holders(self):
        return {name for name, node in self.nodes.items() if node.chain.newest_configuration() == 2}


@pytest.fixture
def run(tmp_path):
    async def told(story):
        async with Background() as background:
            site = SplitSite(tmp_path, background)
            await site.meet()
            await story(site)

    return lambda story: asyncio.run(told(story))
