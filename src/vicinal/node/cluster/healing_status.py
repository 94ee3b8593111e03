"""What `vicinal status` says when healing needs the operator."""

from vicinal.core.quorums import Quorum
from vicinal.node.cluster.failure_detector import FailureDetector
from vicinal.site.membership import Membership


def healing_problems(name: str, membership: Membership, detector: FailureDetector) -> list[str]:
    silence, quorum = detector.look(membership), Quorum.of_registrars(membership.registrars)
    found = [
        f"cell {cell} cannot catch up without {source}, which may have the only copy of some data; start "
        f"it, or if its disk is gone for good, run `vicinal apply --lost {source}`"
        for cell, move in membership.pool.moves.items()
        for source in move.sources
        if source in silence.silent and move.heir == name
    ]
    if name in membership.pool.spares and not quorum.is_met_by(set(quorum.nodes) - silence.silent):
        found += [
            f"this spare cannot replace {dead}, as that takes {quorum.writers} of the registrars "
            f"{', '.join(sorted(quorum.nodes))}; start {dead}, or run `vicinal apply --retire-node {dead}`"
            for dead in sorted(silence.dead & membership.holders())
        ]
    return found


def healing_warnings(membership: Membership) -> list[str]:
    return [
        f"{name} has been given up for dead, and "
        f"{'no spare has taken its cells' if name in membership.holders() else 'holds no cell now'}; "
        f"start it again, or run `vicinal apply --retire-node {name}`"
        for name in membership.pool.out
        if name in membership.nodes
    ]
