"""What the chain says of the nodes: their zones and roles, and the replicas that are moving between them."""

from collections.abc import Collection, Sequence

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.quorums import Quorum
from vicinal.site.placement import REPLICAS, check_zones, is_spread, zones_for

REPLACE_AFTER_S = 300
"""Long enough to outlast a machine's restart."""


class Move(msgspec.Struct, frozen=True, omit_defaults=True):
    """A replica has a new node, its *heir*, which has yet to catch up."""

    heir: str
    sources: tuple[str, ...] = ()
    """Former replicas that may hold the only copy of something. Every catch-up in the cell needs them."""
    second: str = ""
    """Another heir, in a cell that is being rebuilt from one survivor."""
    leaver: str = ""
    """Its only source, if the move was announced. That node can stand in for either of the other replicas."""

    @property
    def heirs(self) -> tuple[str, ...]:
        return (self.heir, self.second) if self.second else (self.heir,)

    def without(self, nodes: Collection[str]) -> "Move":
        sources = tuple(node for node in self.sources if node not in nodes)
        return Move(self.heir, sources, self.second, self.leaver if self.leaver in sources else "")


class Rebuild(msgspec.Struct, frozen=True, omit_defaults=True):
    """These cells lost most replicas, which until `until_s` may have acknowledged and published anything."""

    cells: tuple[str, ...]
    until_s: float
    serial: int
    """The floor of the windows that had closed by then. See `vicinal.results.versions`."""
    restored: bool = False
    """Whether all were restored or emptied. Their own notes then tell the receivers and the gateways."""


class Pool(msgspec.Struct, frozen=True, omit_defaults=True):
    """Defaults are omitted, so that a field which is added later changes nothing that was endorsed."""

    zones: dict[str, str] = {}
    """Each node's zone, by its name. Empty if the site has none."""
    spares: tuple[str, ...] = ()
    """Nodes that run, but get no cells until they replace another."""
    replace_after_s: int = REPLACE_AFTER_S
    """How long a node may be silent before a spare replaces it."""
    registrars: tuple[str, ...] = ()
    """The nodes that decide the next configuration. Empty if they are the first cell's replicas."""
    outgoing: tuple[Quorum, ...] = ()
    """Earlier registrars. A node on an old disk may still ask them, until enough are known to be replaced."""
    out: tuple[str, ...] = ()
    """Nodes that were given up for dead, and have not come back."""
    targets: dict[str, tuple[str, ...]] = {}
    """For each cell with a move yet to begin, the node that each of its seats is to have."""
    moves: dict[str, Move] = {}
    """By cell."""
    rebuilds: tuple[Rebuild, ...] = ()
    announced: dict[str, tuple[str, str]] = {}
    """From level 3 on: for each cell whose planned move the next step may begin, its leaver and its heir."""
    lost: tuple[str, ...] = ()
    """From level 3 on: those of `out` whose disks are gone, by the operator's word. Catch-ups skip them."""

    def has_zones(self) -> bool:
        return is_spread(list(self.zones), self.zones)

    def is_heir(self, node: str, cell: str) -> bool:
        return node in self.heirs(cell)

    def heirs(self, cell: str) -> tuple[str, ...]:
        return self.moves[cell].heirs if cell in self.moves else ()

    def sources(self, cell: str) -> tuple[str, ...]:
        return self.moves[cell].sources if cell in self.moves else ()

    def leaver(self, cell: str) -> str:
        return self.moves[cell].leaver if cell in self.moves else ""

    def drawing_on(self, node: str) -> list[str]:
        """The cells of which the node is a source."""
        return [cell for cell, move in self.moves.items() if node in move.sources]

    def moving(self) -> list[str]:
        """The cells with a move that is unfinished, or yet to begin."""
        return list(self.moves | self.targets)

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
