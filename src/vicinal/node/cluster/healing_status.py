"""What `vicinal status` says when healing needs the operator."""

from collections.abc import Mapping

from vicinal.core.quorums import Quorum
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.failure_detector import FailureDetector
from vicinal.site.membership import Membership
from vicinal.site.placement import is_spread
from vicinal.site.rebuilding import command_to_give_up


def healing_problems(
    name: str, membership: Membership, detector: FailureDetector, cells: Mapping[str, HeldCell]
) -> list[str]:
    silence, quorum = detector.look(membership), Quorum.of_registrars(membership.registrars)
    found = [
        f"cell {cell} cannot catch up without {' and '.join(down)}, which may have the only copy of some "
        f"data; start it, or if its disk is gone for good, run {command_to_give_up(membership, down)}"
        for cell, move in membership.pool.moves.items()
        if move.heir == name and (down := _holding_up(membership, cell, cells.get(cell), silence.silent))
    ]
    if membership.pool.moving() and name == min(membership.needed() - silence.silent, default=""):
        unmet = (
            each for each in membership.quorums() if not each.is_met_by(set(each.nodes) - silence.silent)
        )
        if down := sorted(silence.silent.intersection(node for each in unmet for node in each.nodes)):
            found.append(
                f"too few registrars run for replicas to move; start {' and '.join(down)}, or if its disk "
                f"is gone for good, run {command_to_give_up(membership, down)}"
            )
    if name in membership.pool.spares and not quorum.is_met_by(set(quorum.nodes) - silence.silent):
        found += [
            f"this spare cannot replace {dead}, as that takes {quorum.writers} of the registrars "
            f"{', '.join(sorted(quorum.nodes))}; start {dead}, or run `vicinal apply --retire-node {dead}`"
            for dead in sorted(silence.dead & membership.holders())
        ]
    return found


def _holding_up(membership: Membership, cell: str, held: HeldCell | None, silent: set[str]) -> list[str]:
    """The silent nodes without which this heir cannot catch up."""
    if held and held.has_caught_up():
        return []
    down = sorted(silent.intersection(membership.donors(cell)))
    stand_in = held.config.predecessor if held else membership.pool.leaver(cell)
    return [] if len(down) == 1 and stand_in in set(membership.pool.sources(cell)) - silent else down


def healing_warnings(membership: Membership, detector: FailureDetector) -> list[str]:
    pool = membership.pool
    crowded = [
        c for c in membership.live if pool.has_zones() and not is_spread(membership.target(c), pool.zones)
    ]
    exposed = (
        f"cell {', '.join(crowded)} has two replicas in one zone, whose loss would stop it; "
        "add a node in another with `vicinal apply --add-node HOST:PORT --zones ZONE`"
    )
    takers = set[str]().union(
        *(set(membership.target(c)) - set(membership.full_replicas(c)) for c in pool.moving())
    )
    awaited = [
        f"replicas wait to move to {name}; start it, or run `vicinal apply --retire-node {name}`"
        for name in sorted(takers.difference(pool.out) & detector.look(membership).silent)
    ]
    given_up = [
        f"{name} has been given up for dead, and "
        f"{'no spare has taken its cells' if name in membership.holders() else 'holds no cell now'}; "
        f"{'mend its disk' if name in detector.unable else 'start it again'}, "
        f"or run `vicinal apply --retire-node {name}`"
        for name in membership.pool.out
        if name in membership.nodes
    ]
    return ([exposed] if crowded else []) + awaited + given_up
