from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.site.cities import grid_city
from vicinal.core.errors import InputError
from vicinal.site.cells import gateway_replicas
from vicinal.site.placement import place
from vicinal.site.provisioning.create import create_site


def zoned(letters):
    return {f"n{number}": zone for number, zone in enumerate(letters, 1)}


def unevenness(items, among):
    counts = Counter(items)
    return max(counts[each] for each in among) - min(counts[each] for each in among)


def make(path, zones, nodes=None, **options):
    hosts = [f"host{number}.invalid:8400" for number in range(nodes or len(zones))]
    return create_site(path, grid_city(360, 2, 3), hosts, sensors_max=130, zones=list(zones), **options)


@settings(derandomize=True, deadline=None)
@given(st.text("abcde", min_size=3, max_size=16).filter(lambda text: len(set(text)) > 2), st.integers(1, 40))
def test_no_zone_holds_two_replicas_of_a_cell_and_its_nodes_share_alike(letters, cells):
    zones = zoned(letters)
    placed = place(cells, list(zones), zones)
    assert [len({zones[node] for node in replicas}) for replicas in placed] == [3] * cells
    for zone in letters:
        assert unevenness(sum(placed, ()), [node for node in zones if zones[node] == zone]) <= 1


@pytest.mark.parametrize("letters", ["abc", "aabbcc", "abcabc", "aaaaabbbbbccccc", "cabbacacb"])
def test_leaders_are_spread_over_nodes_and_zones_and_nodes_form_groups_of_three(letters):
    zones = zoned(letters)
    for cells in range(1, 61):
        placed = place(cells, list(zones), zones)
        assert unevenness((replicas[0] for replicas in placed), zones) <= 1
        assert unevenness((zones[replicas[0]] for replicas in placed), "abc") <= 1
        assert len(set(map(frozenset, placed))) == min(cells, len(letters) // 3)


def test_the_other_zones_share_the_cells_that_a_lost_one_led():
    zones = zoned("aabbcc")
    for cells in (6, 12, 18):
        pairs = Counter(
            (zones[first], zones[second]) for first, second, _ in place(cells, list(zones), zones)
        )
        assert list(pairs.values()) == [cells // 6] * 6


def test_gateways_first_and_second_choices_are_spread_over_the_zones(tmp_path):
    plan = make(tmp_path, "aabbcc").newest
    orders = gateway_replicas(plan.city, plan.cells)
    pairs = Counter((plan.pool.zones[order[0]], plan.pool.zones[order[1]]) for order in orders)
    assert list(pairs.values()) == [pytest.approx(60, abs=3)] * 6


def test_the_last_nodes_are_spares_and_get_no_cells(tmp_path):
    plan = make(tmp_path, "aabbccabc", spares=3, replace_after_s=20).newest
    assert (plan.pool.spares, plan.pool.replace_after_s) == (("n7", "n8", "n9"), 20)
    assert {node for cell in plan.cells for node in cell.replicas} == set(zoned("aabbcc"))


@pytest.mark.parametrize(
    ("zones", "options", "reason"),
    [
        ("abab", {}, "two zones, a and b. .* no majority"),
        ("ab", {}, "two zones"),
        ("abac", {"spares": 1}, "two zones"),
        ("abc", {"spares": 1}, "give 4 nodes or more"),
        ("abc", {"nodes": 4}, "one zone for each of n1, n2, n3, n4"),
        (["a", "", "c"], {}, "needs a short name"),
        ("abA", {}, "differ only in case"),
    ],
)
def test_zones_that_would_not_protect_the_site_are_refused(tmp_path, zones, options, reason):
    with pytest.raises(InputError, match=reason):
        make(tmp_path / "site", zones, **options)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("zoned", [False, True])
def test_every_node_leads_one_of_any_fifteen_neighbouring_cells(zoned):
    nodes = [f"n{at}" for at in range(15)]
    placed = place(90, nodes, {node: "abc"[at % 3] for at, node in enumerate(nodes) if zoned})
    for first in range(0, 76, 3):
        assert {replicas[0] for replicas in placed[first : first + 15]} == set(nodes)
