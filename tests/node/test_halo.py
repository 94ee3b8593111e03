import pytest

from vicinal.node.ingest.halo import HaloTable
from vicinal.site.cells import cut_cells
from vicinal.synth import make_city


@pytest.mark.parametrize("count", [3, 4, 6])
def test_every_replica_gets_its_halo_and_no_node_that_stores_a_report_is_sent_it_again(count):
    nodes = [f"n{number}" for number in range(count)]
    cells = cut_cells(make_city(120, count), nodes, 1, sensors_max=600)
    tables = {node: HaloTable(cells, node) for node in nodes}
    assert bool(tables["n0"].nodes) == (count > 3)
    for cell in cells:
        for gateway in cell.halo:
            storing = {node for owner in cells if gateway in owner.gateways for node in owner.replicas}
            sent_to = set(tables[min(storing)].nodes.get(gateway, ()))
            assert sent_to.isdisjoint(storing) and sent_to | storing >= set(cell.replicas)
            assert all(cell.id in tables[node].own_cells[gateway] for node in cell.replicas)
