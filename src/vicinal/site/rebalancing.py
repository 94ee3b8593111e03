"""Chooses the targets of cells when nodes come or go, so that as few replicas move as may be."""

from collections import Counter
from collections.abc import Collection, Sequence

from vicinal.core.errors import InputError
from vicinal.site.healing import substituted
from vicinal.site.membership import Membership
from vicinal.site.placement import is_spread


def evacuated(old: Membership, leaving: Collection[str], preferred: Collection[str]) -> Membership:
    """Gives these nodes' seats to others: in a zone that the cell lacks, preferred, and least loaded."""
    for cell in old.replicas:
        for node in [node for node in old.target(cell) if node in leaving and len(old.target(cell)) > 1]:
            old = _reseated(old, cell, node, preferred)
    return old


def kept_on(old: Membership, returning: Collection[str]) -> Membership:
    """Retired nodes that are added again keep the seats that they have yet to leave."""
    seats = {cell: zip(old.replicas[cell], target, strict=True) for cell, target in old.pool.targets.items()}
    return old.with_targets(
        {cell: tuple(a if a in returning else b for a, b in seats[cell]) for cell in seats}
    )


def spread_over_zones(old: Membership) -> Membership:
    """Moves each replica that shares its zone with an earlier one of its cell."""
    zones = old.pool.zones
    for cell in old.replicas if is_spread(_takers(old), zones) else ():
        for at in range(1, len(old.target(cell))):
            if zones.get(node := old.target(cell)[at]) in map(zones.get, old.target(cell)[:at]):
                old = _reseated(old, cell, node, ())
    return old


def shared_with(old: Membership, added: Collection[str]) -> Membership:
    """Gives added nodes their share of the live cells, and of the ended ones."""
    for cells in old.live, [cell for cell in old.replicas if cell not in old.live]:
        targets = {cell: old.target(cell) for cell in cells if len(old.target(cell)) > 1}
        while move := _levelling_move(old, targets, added):
            targets |= move
        old = old.with_targets(targets)
    return old


def _levelling_move(
    old: Membership, targets: dict[str, tuple[str, ...]], added: Collection[str]
) -> dict[str, tuple[str, ...]]:
    """One seat, from the fullest node to the emptiest added one, if they differ by two or more.

    The last cells go first, so that neighbouring cells stay on the same nodes.
    """
    seats = Counter(node for nodes in targets.values() for node in nodes)
    leads = Counter(nodes[0] for nodes in targets.values())
    for taker in sorted(added, key=seats.__getitem__):
        options = [
            (seats[giver], (giver == nodes[0]) == (leads[giver] > leads[taker] + 1), at, cell, giver)
            for at, (cell, nodes) in enumerate(targets.items())
            for giver in nodes
            if seats[giver] > seats[taker] + 1
            and taker not in nodes + old.replicas[cell]
            and not _crowds_a_zone(old, nodes, giver, taker)
        ]
        if options:
            *_, cell, giver = max(options)
            return {cell: substituted(targets[cell], giver, taker)}
    return {}


def _reseated(old: Membership, cell: str, node: str, preferred: Collection[str]) -> Membership:
    target = old.target(cell)
    incumbent = old.replicas[cell][rank := target.index(node)]
    taken = {*target, *(each for each in old.replicas[cell] if each != incumbent)}
    if not (free := [each for each in _takers(old) if each not in taken]):
        raise InputError(f"no node can take the place of {node} in cell {cell}; add one with --add-node")
    alike = [old.target(each) for each in old.replicas if (each in old.live) == (cell in old.live)]
    seats = Counter(seated for nodes in alike for seated in nodes)
    of_rank = Counter(nodes[rank] for nodes in alike if len(nodes) > rank)
    heir = min(
        free, key=lambda n: (_crowds_a_zone(old, target, node, n), n not in preferred, seats[n], of_rank[n])
    )
    return old.with_targets({cell: substituted(target, node, heir)})


def _takers(membership: Membership) -> list[str]:
    pool = membership.pool
    return [node for node in pool.without_spares(membership.nodes) if node not in pool.out]


def _crowds_a_zone(membership: Membership, replicas: Sequence[str], giver: str, taker: str) -> bool:
    zones, others = membership.pool.zones, (node for node in replicas if node != giver)
    return membership.pool.has_zones() and zones.get(taker) in map(zones.get, others)
