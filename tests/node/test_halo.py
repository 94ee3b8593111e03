import asyncio
from types import SimpleNamespace

import pytest

from tests.node.tier import Tier
from vicinal.aio import Background
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.ingest.halo import HaloTable
from vicinal.replication.pack import Pack
from vicinal.site.cells import cut_cells
from vicinal.synth import make_city


@pytest.mark.parametrize("count", [3, 4, 6])
def test_every_replica_gets_its_halo_and_no_node_that_stores_a_report_is_sent_it_again(count):
    nodes = [f"n{number}" for number in range(count)]
    cells = cut_cells(make_city(120, count), nodes, 1, sensors_max=600)
    tables = {node: HaloTable(cells, node) for node in nodes}
    gateways = sorted({gateway for cell in cells for gateway in cell.gateways} | {"a stranger"})
    pack = Pack.of(5, [name.encode() for name in gateways], gateways)
    sent = {node: dict(table.nodes.split(pack)) for node, table in tables.items()}
    assert bool(sent["n0"]) == (count > 3)
    for cell in cells:
        halo = sorted(cell.halo)
        for node in cell.replicas:
            assert dict(tables[node].own_cells.split(pack))[cell.id] == Pack.of(
                5, [*map(str.encode, halo)], halo
            )
        for gateway in halo:
            storing = {node for owner in cells if gateway in owner.gateways for node in owner.replicas}
            sent_to = {node for node, some in sent[min(storing)].items() if gateway in some.gateways}
            assert sent_to.isdisjoint(storing) and sent_to | storing >= set(cell.replicas)


def test_the_cell_with_the_largest_outage_is_read_first_and_that_is_worked_out_once_a_window(tmp_path):
    asked = []

    def held(gateways, silent):
        def of(window):
            asked.append(window)
            return gateways, gateways

        config = SimpleNamespace(first_window=0, end_window=99)
        services = SimpleNamespace(intake=SimpleNamespace(gateways=of))
        arrivals = SimpleNamespace(expected=set(sorted(gateways)[silent:]))
        return SimpleNamespace(
            config=config,
            services=services,
            replica=SimpleNamespace(gatherer=SimpleNamespace(arrivals=arrivals)),
        )

    tier = Tier(tmp_path / "site")
    calm, struck, *_ = tier.files
    dead = {f"!{number}" for number in range(150)}
    cells = {"a": held(dead | {calm}, 120), "b": held(dead | {struck}, 150)}
    forwarder = Forwarder(tier.site, "n1", cells, None, None)
    for window in (5, 6, 5, 6):
        forwarder.send_halo([Pack.of(window, [b""], [calm])], 0)
    assert forwarder.rank(struck) < forwarder.rank(calm)
    assert asked == [5, 5, 6, 6]


def test_a_heartbeat_reaches_every_replica_of_the_gateways_cells(tmp_path):
    site, heard = Tier(tmp_path / "site").site, set()
    gateway = site.newest.cells[0].gateways[0]
    wanted = {
        (node, c.id, gateway, 70.0) for c in site.newest.cells if gateway in c.gateways for node in c.replicas
    }

    def held(node, cell):
        return SimpleNamespace(hear_heartbeat=lambda *call: heard.add((node, cell, *call)))

    async def run():
        async def call(node, _, request, timeout_s):
            forwarders[node].note_heartbeats(request.heartbeats)
            if heard >= wanted:
                done.set()

        forwarders, done = {}, asyncio.Event()
        for node in (each.name for each in site.settings.nodes):
            cells = {cell.id: held(node, cell.id) for cell in site.cells_of(node)}
            forwarders[node] = Forwarder(site, node, cells, SimpleNamespace(call=call), Background())
        forwarders["n2"].hear_heartbeat(gateway, 70.0)
        await asyncio.wait_for(done.wait(), 30)

    asyncio.run(run())
    assert len(wanted) >= 3
