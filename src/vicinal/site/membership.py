"""Which nodes hold each cell, and which decide the next configuration."""

from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from typing import Any

import msgspec

from vicinal.core.quorums import Quorum
from vicinal.site.placement import REPLICAS
from vicinal.site.pool import Pool

REGISTRARS_MAX = 6
REGISTRARS_A_ZONE = 2
"""Six registrars need four, so they can lose two."""


@dataclass(frozen=True)
class Membership:
    nodes: tuple[str, ...]
    """All that are not retired, spares included."""
    replicas: Mapping[str, tuple[str, ...]]
    """Of the cells of every plan."""
    live: tuple[str, ...]
    """The cells of the newest plan."""
    pool: Pool

    @property
    def registrars(self) -> tuple[str, ...]:
        return self.pool.registrars or self.replicas[self.live[0]]

    def quorums(self) -> list[Quorum]:
        """A change is safe from any one lost disk once all of these hold it."""
        return [Quorum.of_registrars(self.registrars), *self.pool.outgoing]

    def holders(self) -> set[str]:
        return set[str]().union(*self.replicas.values())

    def needed(self) -> set[str]:
        """Every node that has a part to play. A retired one has, until its cells have moved."""
        sources = (move.sources for move in self.pool.moves.values())
        return self.holders().union(self.nodes, *sources, *(quorum.nodes for quorum in self.quorums()))

    def target(self, cell: str) -> tuple[str, ...]:
        """The cell's replicas, once all its moves are made."""
        return self.pool.targets.get(cell) or self.replicas[cell]

    def full_replicas(self, cell: str) -> tuple[str, ...]:
        """The cell's replicas, but for an heir whose move is unfinished."""
        return tuple(node for node in self.replicas[cell] if not self.pool.is_heir(node, cell))

    def handover(self, cell: str) -> Quorum:
        """The four nodes of an announced move.

        The heir may open the cell once it has found the move on the leaver and one other replica. So a leaver
        that starts must hear two of the others before it goes on in its seat.
        """
        return Quorum((*self.replicas[cell], self.pool.announced[cell][1]), REPLICAS)

    def donors(self, cell: str) -> list[str]:
        """The nodes from which the heir of an unfinished move must catch up."""
        return [
            node for node in self.pool.sources(cell) + self.full_replicas(cell) if node not in self.pool.lost
        ]

    def changes_since(self, old: "Membership") -> dict[str, tuple[str, ...]]:
        return {cell: nodes for cell, nodes in self.replicas.items() if nodes != old.replicas[cell]}

    def with_pool(self, **changes: Any) -> "Membership":
        return replace(self, pool=msgspec.structs.replace(self.pool, **changes))

    def with_targets(self, targets: Mapping[str, tuple[str, ...]]) -> "Membership":
        wanted = {**self.pool.targets, **targets}.items()
        return self.with_pool(targets={cell: nodes for cell, nodes in wanted if nodes != self.replicas[cell]})

    def with_registrars(self, before: tuple[str, ...], running: Collection[str]) -> "Membership":
        """Chooses them again. If they differ from those `before`, those become an outgoing quorum."""
        chosen, outgoing = self.choose_registrars(before, running), self.pool.outgoing
        if set(chosen) == set(before):
            chosen = before
        elif before:
            outgoing = tuple(dict.fromkeys([*outgoing, Quorum.of_registrars(before)]))
        implied = chosen == self.replicas[self.live[0]]
        return self.with_pool(registrars=() if implied else chosen, outgoing=outgoing)

    def choose_registrars(self, before: tuple[str, ...], running: Collection[str]) -> tuple[str, ...]:
        """The first cell's replicas, unless more are needed to replace a node or to outlast a zone.

        More have a price: a node that starts must hear most of them.
        """
        pool, first = self.pool, self.replicas[self.live[0]]
        if len(first) == 1:
            return first
        fit = [node for node in self.nodes if node not in pool.out and (node in before or node in running)]
        holders, in_zone, spread = self.holders(), Counter[str](), []
        for node in sorted(fit, key=lambda node: (node not in before, node not in holders)):
            in_zone[zone := pool.zones[node] if pool.has_zones() else node] += 1
            if in_zone[zone] <= REGISTRARS_A_ZONE:
                spread.append(node)
        if (pool.spares and len(spread) > REPLICAS) or (pool.has_zones() and len(spread) >= REGISTRARS_MAX):
            return tuple(spread[:REGISTRARS_MAX])
        ranked = dict.fromkeys([*first, *self.target(self.live[0]), *fit, *self.nodes])
        return tuple(sorted(ranked, key=lambda node: node in pool.out)[:REPLICAS])


def under_replicated(
    replicas: Mapping[str, Collection[str]], caught_up: Mapping[str, Collection[str]]
) -> list[str]:
    """Given each cell's `full_replicas`, and the cells that each running node has caught up with."""
    copies = {
        cell: sum(cell in caught_up.get(node, ()) for node in nodes) for cell, nodes in replicas.items()
    }
    return [cell for cell, count in copies.items() if count < REPLICAS]
