"""Chooses the nodes of each cell, in order of rank. The first is its leader, which publishes it."""

import re
from collections import Counter
from collections.abc import Mapping, Sequence

from vicinal.core.errors import InputError

REPLICAS = 3
Zones = Mapping[str, str]
"""Each node's zone, by its name: a rack, a building or a cloud's zone. Empty if the site has none."""

_ZONE_NAME = re.compile(r"\w([\w ./:-]{0,61}\w)?")


def zones_for(nodes: Sequence[str], zones: Sequence[str]) -> dict[str, str]:
    """Pairs the nodes with the zones that an operator has listed."""
    if len(zones) != len(nodes):
        raise InputError(f"give one zone for each of {', '.join(nodes)}, in that order, not {len(zones)}")
    names = [zone.strip() for zone in zones]
    spellings: dict[str, str] = {}
    for name in names:
        if not _ZONE_NAME.fullmatch(name):
            raise InputError(f"a zone needs a short name of letters, digits and hyphens, unlike {name!r}")
        if (other := spellings.setdefault(name.casefold(), name)) != name:
            raise InputError(f"the zones {other!r} and {name!r} differ only in case; spell each one way")
    return dict(zip(nodes, names, strict=True))


def place(cells: int, nodes: Sequence[str], zones: Zones) -> list[tuple[str, ...]]:
    """The replicas of each of so many cells, which are numbered so that neighbours are close.

    Where they can, nodes form groups of three that hold neighbouring cells, so few halos cross the network.
    When a leader fails, the two others of its group share its cells equally.
    """
    if len(nodes) != 1 and len(nodes) < REPLICAS:
        raise InputError(
            f"a site needs three nodes or more, or a single one for trials, but got {len(nodes)}"
        )
    check_zones(nodes, zones)
    if not is_spread(nodes, zones):
        orders = (_in_list_order(index, cells, len(nodes)) for index in range(cells))
        return _in_runs([tuple(nodes[at] for at in order) for order in orders])
    return _in_runs(_ranked(_across_zones(cells, nodes, zones), zones))


def _in_runs(placed: list[tuple[str, ...]]) -> list[tuple[str, ...]]:
    """Has the groups take turns at the map, each with one cell for each of its nodes to lead.

    So they share the estimating of a wide outage, for more halos between them. See journal/wide-outage.md.
    """
    given, turns = Counter[frozenset[str]](), []
    for group in map(frozenset, placed):
        turns.append(given[group] // REPLICAS)
        given[group] += 1
    return [placed[at] for at in sorted(range(len(placed)), key=turns.__getitem__)]


def check_zones(nodes: Sequence[str], zones: Zones) -> None:
    """Refuses two zones, which would only seem to protect the cells."""
    names = sorted({zones[node] for node in nodes}) if zones else []
    if len(names) == 2:
        raise InputError(
            f"the nodes that hold cells are in two zones, {names[0]} and {names[1]}. One would hold two of "
            "a cell's three replicas, and its loss would leave no majority; use three zones, or none"
        )


def is_spread(nodes: Sequence[str], zones: Zones) -> bool:
    """Whether these nodes are in three zones or more. For a cell's replicas, that is one in each."""
    return len({zones.get(node) for node in nodes}) >= REPLICAS


def _in_list_order(index: int, cells: int, nodes: int) -> list[int]:
    """A group's nodes lead its cells in rotation, so that they share the work of a wide outage."""
    first = index * nodes // cells
    if nodes == 1:
        return [first]
    ring, start = (REPLICAS, first - first % REPLICAS) if nodes % REPLICAS == 0 else (nodes, 0)
    earlier = sum(each * nodes // cells == first for each in range(index))
    if ring == REPLICAS and cells > nodes:
        earlier, first = divmod(sum(each * nodes // cells >= start for each in range(index)), ring)
    return [start + (first + step) % ring for step in ((0, 2, 1) if earlier % 2 else (0, 1, 2))]


def _across_zones(cells: int, nodes: Sequence[str], zones: Zones) -> list[list[str]]:
    """Shares out the replicas as evenly as the zones allow, by McNaughton's wrap-around rule.

    They are laid in a row, zone by zone, and dealt to the cells in turn. No zone has more replicas than there
    are cells, so none comes to one cell twice.
    """
    on_node, in_zone = Counter[str](), Counter[str]()
    for _ in range(REPLICAS * cells):
        with_room = (node for node in nodes if in_zone[zones[node]] < cells)
        chosen = min(with_room, key=lambda node: (on_node[node], in_zone[zones[node]]))
        on_node[chosen] += 1
        in_zone[zones[chosen]] += 1
    order = list(in_zone)
    row = sorted(on_node.elements(), key=lambda node: order.index(zones[node]))
    return [row[index::cells] for index in range(cells)]


def _ranked(groups: list[list[str]], zones: Zones) -> list[tuple[str, ...]]:
    """Spreads the leaders over the nodes and the zones, and likewise those who stand in for each leader."""
    led_by, led_in, stood_in = Counter[str](), Counter[str](), Counter[tuple[str, str]]()
    ranked = []
    for group in groups:
        leader = min(group, key=lambda node: (led_by[node], led_in[zones[node]]))
        turns = {node: (stood_in[leader, node], stood_in[zones[leader], zones[node]]) for node in group}
        second, third = sorted((node for node in group if node != leader), key=turns.__getitem__)
        led_by[leader] += 1
        led_in[zones[leader]] += 1
        stood_in.update([(leader, second), (zones[leader], zones[second])])
        ranked.append((leader, second, third))
    return list(ranked)
