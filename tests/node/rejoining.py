"""Grows a site, loses its disks, and checks that nodes count again."""

import shutil
from contextlib import asynccontextmanager, suppress

from tests.node.changing import exact_throughout, now
from tests.node.members import member_of
from tests.node.tier import until
from vicinal.aio import Background
from vicinal.core.errors import VicinalError
from vicinal.node.rpc.listener import Link
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.replication.clock import AgreedClock
from vicinal.replication.messages import Done
from vicinal.site.auth.tokens import Access, Role
from vicinal.site.provisioning.bundle import bundle
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site


def problems(tier, name):
    with suppress(VicinalError), tier.client(name) as client:
        return " ".join(client.status()["problems"])
    return "no answer"


def lose_disk(tier, name):
    tier.kill(name)
    shutil.rmtree(tier.data(name))
    tier.start(name)


def grow(tier):
    """Returns the first window of the three nodes, once they have published it."""
    arguments = [part for address in loopback_addresses(2) for part in ("--add-node", address)]
    tier.apply(None, *arguments, code=2)
    tier.start("n2", "n3")
    tier.ready()
    tier.apply(None, *arguments)
    switch = tier.site.plans[1].first_window
    exact_throughout(tier.client("n3"), next(iter(tier.rows)), switch, switch + 3)
    return switch


def check_it_counts_again(tier, first):
    """Call it after n1 has lost its disk."""
    tier.ready()
    tier.check_each_window_has_one_plan(first, now())
    if tier.site.plans[0].cells[0].replicas == ("n1",):
        until(lambda: "the bundle of n1 is from before the site grew" in problems(tier, "n1"))
        shutil.copytree(tier.site.path / "plans", tier.root / "n1" / "plans", dirs_exist_ok=True)

    def settled():
        """The history that a first node had alone went with its disk, and a gateway may have shown that."""
        with suppress(VicinalError), tier.client("n1") as client:
            lone = tier.site.cell("p1-c1").replicas == ("n1",)
            return all(lone and "p1-c1: data may be lost" in each for each in client.status()["problems"])

    until(settled)
    tier.ready()  # Before it had the plan, n1 could be ready in its old cell alone.
    tier.kill("n2")
    exact_throughout(tier.client("n1"), next(iter(tier.rows)), first, now() + 3)


def bundled(site, node, label=""):
    bundle(site, Role.NODE, node, path := site.path.parent / f"{node}{label}")
    return Site.open(path)


@asynccontextmanager
async def n2_calls_n1(callee, caller):
    """Yields the call, n1's credentials, and the requests that reached n1 as a peer's."""
    background, data, reached = Background(), callee.path / "data", []
    access = Access(callee.path, data)
    member = member_of(callee, "n1", data, AgreedClock(float), access, background=background)

    async def from_peer(routed):
        reached.append(routed.request)
        return Done()

    server = Link(access, None, member, from_peer).listen(callee, "n1", "127.0.0.1")
    mesh = Mesh(caller, "n2", Access(caller.path), background)
    try:
        yield lambda request, cell=SITE: mesh.call("n1", cell, request, 30), access, reached
    finally:
        mesh.close()
        server.close()
        await background.stop()
