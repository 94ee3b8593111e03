"""A hub's client against real nodes, with a stand-in for the hub."""

import asyncio
import json
import math
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec
import numpy as np
import pytest

from tests.node.tier import TIMING, Tier, until
from tests.site.cities import city_of, country, vicinal, write_list
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Batch, Outcome, Withheld
from vicinal.core.sensors.grouping import grouped
from vicinal.core.sensors.hub_list import AskWitness
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.hub.nodes import Nodes
from vicinal.node.ingest import witnessed_keys
from vicinal.site import paths
from vicinal.site.hub_file import HubFile
from vicinal.site.hub_index import lists_of
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site

pytestmark = pytest.mark.live
ROWS = country(2600, districts=70, poles=1)


class StandIn:
    def __init__(self, folder, name, runner):
        self.nodes, self.run = Nodes(HubFile.load(folder, name), folder / "data"), runner.run

    def groups(self, window):
        found = {}
        for at, term in enumerate(self.nodes.lists.terms):
            if not at or term.first_window <= window:
                found |= {each.roster.gateway: each.roster for each in term.groups}
                found = {name: roster for name, roster in found.items() if name not in term.gone}
        return found

    def reports(self, window):
        kinds = self.nodes.lists.terms[-1].kinds
        return [
            Aggregator(each, TIMING, kinds).close(window, np.full((len(each.sensors), 1), 20, np.float32))
            for each in self.groups(window).values()
        ]

    def post(self, reports=(), node="n1", **news):
        """None if it gets no receipt."""
        batch = Batch("", time.time(), list(reports), plan=self.nodes.lists.number, steady=True, **news)
        try:
            return self.run(self.nodes.post(node, batch))
        except Unavailable as error:
            self.trouble = str(error)
            return None

    def deliver(self, window):
        reports = self.reports(window)
        until(lambda: (receipt := self.post(reports)) and set(receipt.outcomes) == {Outcome.STORED})


@pytest.fixture
def world(tmp_path):
    tier = Tier(tmp_path / "site", city=grouped(city_of(ROWS)), hubs=loopback_addresses(2), sensors_max=3000)
    with asyncio.Runner() as runner:
        for name in "h1", "h2":
            vicinal("bundle", tier.site.path, "--hub", name, "--out", tmp_path / name)
        hubs = [StandIn(tmp_path / name, name, runner) for name in ("h1", "h2")]
        tier.start()
        try:
            yield tier, *hubs
        finally:
            tier.kill()
            for hub in hubs:
                runner.run(hub.nodes.close())


def closed():
    return TIMING.window_at(time.time()) - 1


def test_a_hub_reports_for_all_groups_follows_edits_shows_in_status_and_can_be_shut_out(world, tmp_path):
    tier, hub, twin = world
    until(hub.post)
    hub.deliver(window := closed())
    assert len(hub.groups(window)) > 64
    until(lambda: all(tier.holds("n2", group, window) for group in list(hub.groups(window))[::9]))
    refused = hub.post([tier.report("pole0", closed())])
    assert refused.outcomes == [Outcome.REFUSED] and "cannot report for gateway 'pole0'" in refused.detail
    assert tier.post("n1", "pole0", hub.reports(window)[:1])[1].outcomes == [Outcome.REFUSED]

    edited = write_list(tmp_path / "list.csv", [*ROWS[:-2], ("new", "", *ROWS[9][2:])])
    said = vicinal("apply", tier.site.path, "--sensors", edited)
    assert (
        "Sensors added: 1 (new)" in said
        and "Gateways" not in said
        and "\x01" not in said
        and "group-" not in said
    )
    tier.site = Site.open(tier.site.path)
    until(lambda: closed() >= tier.site.newest.first_window)
    stale = until(lambda: hub.post(hub.reports(closed())))
    assert Outcome.STORED not in stale.outcomes and hub.nodes.is_behind(stale)
    lists = hub.run(hub.nodes.refresh("n1"))
    assert lists == lists_of(tier.site, time.time()) and len(lists.terms[-1].groups) == 2
    hub.deliver(window := closed())
    until(lambda: tier.holds("n3", lists.terms[-1].groups[0].roster.gateway, window))
    assert Nodes(HubFile.load(tmp_path / "h1", "h1"), tmp_path / "h1" / paths.DATA).lists == lists

    def hubs():
        return {
            each["hub"]: each
            for each in json.loads(vicinal("status", tier.site.path, "--json", code=1))["hubs"]
        }

    until(lambda: hub.post(dropped=["it hears no other hub"], backlog=7))
    shown = vicinal("status", tier.site.path, code=1)
    assert "h1: it hears no other hub" in shown and "h2: no node hears it" in shown
    assert hubs()["h1"]["news"]["backlog"] == 7 and hubs()["h2"]["silent_s"] is None
    # On busy cores, a node that takes seconds to answer is named too.
    until(lambda: hub.post() and "Next: start h2." in vicinal("upgrade", tier.site.path))

    with ThreadPoolExecutor() as pool:
        order = pool.submit(vicinal, "release", tier.site.path, "--hub", "h1", "--list")
        until(lambda: hub.post().shifts_s == {})
        hub.post(periods=[Withheld("t1", 0, 10, 3, "no tick", None, False)], withheld=3)
        assert "3 reports" in order.result()

    assert twin.post()
    vicinal("credentials", "revoke", tier.site.path, "--hub", "h2")
    assert twin.post() is None and "401" in twin.trouble and list(hubs()) == ["h1"]
    vicinal("credentials", "revoke", tier.site.path, "--node", "n3")
    until(lambda: hub.post() and hub.post())
    assert hub.post(node="n3") is None and "revoked" in hub.trouble


def test_a_hub_with_no_list_waits_for_one_and_knows_its_twin_until_that_is_revoked(world, tmp_path):
    tier, hub, _ = world
    vicinal("bundle", tier.site.path, "--all-hubs", "--out", tmp_path / "all")
    bare = Nodes(HubFile.load(tmp_path / "all", "h1"), tmp_path / "empty")
    hub.run(bare.await_lists())
    hub.run(bare.close())
    assert bare.lists == hub.nodes.lists

    files = {name: HubFile.load(tier.site.path, name) for name in ("h1", "h2")}

    async def caller_with(context):
        seen = asyncio.Queue()

        def meet(_, writer):
            seen.put_nowait(writer.get_extra_info("peercert"))
            writer.close()

        async with await asyncio.start_server(
            meet, "127.0.0.1", 0, ssl=files["h1"].server_context()
        ) as server:
            address = server.sockets[0].getsockname()
            _, writer = await asyncio.open_connection(*address, ssl=context, server_hostname="h1")
            certificate = await seen.get()
            writer.close()
            return hub.nodes.twin_of(certificate)

    (of_node := files["h2"].client_context()).load_cert_chain(paths.node_key(tier.site.path, "n1"))
    assert hub.run(caller_with(of_node)) is None
    assert hub.run(caller_with(files["h2"].client_context())) == "h2"
    until(lambda: all(hub.post(node=name) for name in hub.nodes.names))
    vicinal("credentials", "revoke", tier.site.path, "--hub", "h2")
    until(lambda: hub.post() and hub.post())
    assert hub.run(caller_with(files["h2"].client_context())) is None


def test_a_hub_is_no_sign_of_a_lost_disk_until_it_has_reported_and_a_restarted_node_gives_only_its_keys(
    world, tmp_path
):
    tier, hub, twin = world
    batches, stored_after = [], []

    def note(nodes):
        async def ask(node, request, answer, real=nodes._ask):
            batches.append(msgspec.msgpack.decode(request.batch, type=Batch))
            receipt = await real(node, request, answer)
            if Outcome.STORED in receipt.outcomes:
                stored_after.append(len(batches))
            return receipt

        nodes._ask = ask

    note(hub.nodes)
    until(hub.post)
    hub.deliver(closed())
    # Cells start apart, so one can store its reports while another asks for a second try.
    assert not any(each.schedule or each.acknowledged for each in batches[: stored_after[0]])
    assert all(each.schedule and each.acknowledged for each in batches[stored_after[0] :])
    hub.run(hub.nodes.close())
    hub.nodes = Nodes(HubFile.load(tmp_path / "h1", "h1"), tmp_path / "h1" / "data")
    note(hub.nodes)
    assert until(hub.post) and batches[-1].schedule == 1
    del hub.nodes._ask

    async def witness(proposals_ms, apart_s=math.inf, unmet=()):
        with suppress(Unavailable):
            return await hub.nodes.witness("n1", AskWitness(proposals_ms, apart_s, list(unmet)))

    now_ms = round(1000 * time.time())
    assert hub.run(witness({2**64 - 1: now_ms, 3: now_ms - 10**6}))
    assert until(twin.post) and hub.run(witness({9: now_ms}, unmet=["h2"])) == {9: now_ms}
    # A twin that does not know of the asker decides on keys with no witness.
    twin.nodes._file = msgspec.structs.replace(twin.nodes._file, hubs=twin.nodes._file.hubs[1:])
    assert until(twin.post) and hub.run(witness({9: now_ms}, unmet=["h2"])) is None
    keys = tier.site.data_dir("n1") / witnessed_keys.NAME
    old = keys.read_bytes()
    assert hub.run(witness({5: now_ms})) == {5: now_ms}
    tier.kill("n1")
    keys.write_bytes(old)
    tier.start("n1")
    later = dict.fromkeys([2**64 - 1, 3, 5], now_ms + 9)
    assert until(lambda: hub.run(witness(later))) == {2**64 - 1: now_ms}
    assert until(lambda: hub.run(witness({3: now_ms}, apart_s=0.5))) == {3: now_ms}

    tier.kill("n1")
    shutil.rmtree(tier.site.data_dir("n1"))
    tier.start("n1")
    until(hub.post)
    assert until(lambda: hub.run(witness({7: now_ms}, apart_s=0.5))) == {7: now_ms}
    assert hub.run(witness(later, apart_s=600)) == {}
