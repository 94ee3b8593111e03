"""Works out how a site goes on after nodes are lost for good, even if some cell has only one replica left."""

from collections.abc import Collection, Sequence
from dataclasses import replace

from vicinal.core.errors import InputError
from vicinal.site import rebalancing
from vicinal.site.membership import Membership
from vicinal.site.pool import Move


def succeeded(
    old: Membership, lost: Sequence[str], added: Sequence[str], running: Collection[str]
) -> Membership:
    """Gives the lost nodes' seats their targets.

    Each passes to a spare of its zone, or else to the next added node, which then has that zone. Failing
    both, other nodes share its cells.
    """
    zones, spares, waiting = dict(old.pool.zones), [n for n in old.pool.spares if n not in lost], list(added)
    heirs: dict[str, str] = {}
    for node in (node for node in lost if any(node in old.target(cell) for cell in old.replicas)):
        ready = [each for each in spares if each in running and zones.get(each) == zones.get(node)]
        if ready:
            spares.remove(heirs.setdefault(node, ready[0]))
        elif waiting:
            heirs[node] = waiting.pop(0)
            zones |= {heirs[node]: zones[node]} if zones else {}
    if waiting:
        raise InputError("that adds more nodes than are needed; add the others later with `vicinal apply`")
    nodes = tuple(node for node in (*old.nodes, *added) if node not in lost)
    new = replace(old, nodes=nodes).with_pool(zones=zones, spares=tuple(spares))
    for node in lost:
        new = rebalancing.evacuated(new, [node], [heirs[node]] if node in heirs else running)
    return new


def beyond_healing(membership: Membership, lost: Collection[str]) -> list[str]:
    """The cells that, without these nodes too, lack the two whole copies which a move needs."""
    gone = {*lost, *membership.pool.lost}

    def is_short(cell: str) -> bool:
        seats = len(gone.intersection(membership.replicas[cell]))
        copies = {*membership.full_replicas(cell), membership.pool.leaver(cell)} - {"", *gone}
        return seats > 1 or (seats == 1 and len(copies) < 2)

    return list(filter(is_short, membership.replicas))


def command_to_give_up(membership: Membership, nodes: Collection[str]) -> str:
    command = "rebuild" if beyond_healing(membership, nodes) else "apply"
    return f"`vicinal {command} {' '.join(f'--lost {node}' for node in sorted(nodes))}`"


def rebuilt(old: Membership, lost: Collection[str]) -> Membership:
    """Moves all the lost seats at once, in each cell that is beyond healing."""
    lost = {*lost, *old.pool.lost}
    replicas, moves = dict(old.replicas), {cell: move.without(lost) for cell, move in old.pool.moves.items()}
    for cell in beyond_healing(old, lost):
        nodes, survivors = old.replicas[cell], [node for node in old.full_replicas(cell) if node not in lost]
        if not (survivors := survivors or [node for node in nodes if node not in lost]):
            raise InputError(
                f"no replica of cell {cell} is left to rebuild it from; restore {nodes[0]} from a backup, "
                "or start it on an empty disk, and name only the others as lost"
            )
        seats = zip(nodes, old.target(cell), strict=True)
        replicas[cell] = tuple(heir if node in lost else node for node, heir in seats)
        first, second = (node for node in replicas[cell] if node != survivors[0])
        moves[cell] = Move(first, old.pool.sources(cell), second).without({*lost, first, second})
    return replace(old, replicas=replicas).with_pool(moves=moves).with_targets({})
