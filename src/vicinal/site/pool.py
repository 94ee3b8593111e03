"""What the operator has signed about the nodes: where they stand, and which of them are spares."""

from collections.abc import Sequence

import msgspec

from vicinal.core.errors import InputError
from vicinal.site.placement import REPLICAS, check_zones, zones_for

REPLACE_AFTER_S = 300
"""Long enough to outlast a machine's restart."""


class Pool(msgspec.Struct, frozen=True):
    zones: dict[str, str] = {}
    """Each node's zone, by its name. Empty if the site has none."""
    spares: tuple[str, ...] = ()
    """Nodes that run, but get no cells until they replace another."""
    replace_after_s: int = REPLACE_AFTER_S
    """How long a node may be silent before a spare replaces it."""

    def without_spares(self, nodes: Sequence[str]) -> list[str]:
        return [node for node in nodes if node not in self.spares]


def new_pool(
    nodes: Sequence[str], zones: Sequence[str] = (), spares: int = 0, replace_after_s: int = REPLACE_AFTER_S
) -> Pool:
    """The pool of a new site, whose last nodes are the spares."""
    if spares and len(nodes) - spares < REPLICAS:
        raise InputError(
            f"{REPLICAS} nodes must hold cells beside the spares, so give {REPLICAS + spares} nodes or more, "
            f"not {len(nodes)}"
        )
    named = zones_for(nodes, zones) if zones else {}
    pool = Pool(named, tuple(nodes[len(nodes) - spares :]), replace_after_s)
    check_zones(pool.without_spares(nodes), named)
    return pool
