from collections import Counter

import numpy as np
import pytest

from tests.site.cities import grid_city
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.timing import Timing
from vicinal.site.cells import cut_cells, gateway_replicas, layout_of


def names(count):
    return [f"n{number + 1}" for number in range(count)]


def test_forty_thousand_sensors_are_one_cell():
    (cell,) = cut_cells(grid_city(800, 50, 5), names(3), 1)
    assert (cell.replicas, cell.halo, len(cell.gateways)) == (("n1", "n2", "n3"), (), 800)


def test_sixteen_nodes_each_get_one_first_turn_and_three_compact_cells():
    city = grid_city(10_000, 2, 3.7)
    cells = cut_cells(city, names(16), 1, sensors_max=1300)
    assert sorted(cell.replicas[0] for cell in cells) == sorted(names(16))
    assert set(Counter(node for cell in cells for node in cell.replicas).values()) == {3}
    for cell in cells:
        layout = layout_of(city, cell, Timing(), Kinds())
        assert layout.owned == pytest.approx(1250, rel=0.05)
        assert np.ptp(layout.city.xy_m[: layout.owned], axis=0).max() < 0.36 * np.ptp(city.xy_m, axis=0).max()
        assert 0 < len(cell.halo) < len(cell.gateways)


@pytest.mark.parametrize("seed", range(25))
def test_any_cut_owns_each_sensor_once_and_keeps_rosters_whole(seed):
    chance = np.random.default_rng(seed)
    city = grid_city(int(chance.integers(1, 90)), int(chance.integers(1, 9)), chance.uniform(0.6, 6), seed)
    nodes = int(chance.choice([1, 3, 4, 7]))
    cells = cut_cells(city, names(nodes), 2, sensors_max=int(chance.integers(1, 200)))
    owned = []
    for cell in cells:
        layout = layout_of(city, cell, Timing(), Kinds())
        own = layout.city.take(np.arange(layout.owned))
        owned += own.sensor_ids
        assert (own.district_ids, own.gateway_ids) == (list(cell.districts), list(cell.gateways))
        assert layout.city.gateway_ids == sorted(cell.gateways + cell.halo)
        assert len(set(cell.replicas)) == min(nodes, 3)
        for index, name in enumerate(layout.city.gateway_ids):
            assert layout.city.roster(index) == city.roster(city.gateway_index[name])
    assert sorted(owned) == sorted(city.sensor_ids)
    assert len({cell.id for cell in cells}) == len(cells)


def test_two_nodes_are_refused():
    with pytest.raises(InputError, match="three nodes"):
        cut_cells(grid_city(), names(2), 1)


@pytest.mark.parametrize("nodes", [3, 4, 6, 7])
def test_a_dead_nodes_cells_and_gateways_fall_to_two_others_in_equal_shares(nodes):
    city = grid_city(3000, 2, 3.7)
    cells = cut_cells(city, names(nodes), 1, sensors_max=len(city) // (4 * nodes) + 1)
    assert set(Counter(cell.replicas[:2] for cell in cells).values()) == {2}
    assert len(set(Counter(node for cell in cells for node in cell.replicas).values())) == 1
    heirs = Counter(order[1] for order in gateway_replicas(city, cells) if order[0] == "n1")
    assert max(heirs.values()) < 0.55 * heirs.total()


def test_a_gateway_on_a_border_knows_the_nodes_of_all_its_cells_and_tries_its_home_first():
    city = grid_city(400, 6, 3.7)
    cells = cut_cells(city, names(6), 1, sensors_max=400)
    orders = gateway_replicas(city, cells)
    assert any(len(order) == 6 for order in orders)
    for gateway, members, order in zip(city.gateway_ids, city.members, orders, strict=True):
        districts = [city.district_ids[index] for index in city.district[members]]
        shares = {cell: sum(name in cell.districts for name in districts) for cell in cells}
        assert sorted(order) == sorted(
            {node for cell in cells if gateway in cell.gateways for node in cell.replicas}
        )
        assert set(order[:3]) in [
            set(cell.replicas) for cell in cells if shares[cell] == max(shares.values())
        ]


@pytest.mark.parametrize("nodes", [3, 6])
def test_neighbouring_cells_are_led_by_different_nodes_of_one_group(nodes):
    city = grid_city(3000, 2, 3.7)
    cells = cut_cells(city, names(nodes), 1, len(city) // 12 + 1)
    assert len(cells) == 12
    for three in zip(cells[::3], cells[1::3], cells[2::3], strict=True):
        assert {cell.replicas[0] for cell in three} == set(three[0].replicas)
