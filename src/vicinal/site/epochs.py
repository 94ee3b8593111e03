"""How each cell's replicas have changed along the chain."""

import dataclasses
from collections.abc import Iterable

import msgspec

from vicinal.site.plan import Cell, Configuration


class CellEpochs:
    def __init__(self, chain: list[Configuration]) -> None:
        self.replicas: dict[str, tuple[str, ...]] = {}
        """Each cell's present ones."""
        self.numbers: dict[str, int] = {}
        """Each cell's *epoch*: the number of the configuration that last set its replicas."""
        self.moved: set[str] = set()
        """The cells whose epoch began with a `Move`."""
        self.handed_over: set[str] = set()
        """The cells whose replicas have ever changed without one: at level 1, or from one to three."""
        self.nodes: set[str] = set()
        """Every node that the chain has named."""
        for each in chain:
            changed = each.reassigned if each.edit else {cell.id: cell.replicas for cell in each.signed_cells}
            self.replicas |= changed
            self.numbers |= dict.fromkeys(changed, each.number)
            self.moved -= each.reassigned.keys()
            self.moved |= each.reassigned.keys() & each.pool.moves.keys()
            self.handed_over |= each.reassigned.keys() - each.pool.moves.keys()
            self.nodes.update((node.name for node in each.nodes), *changed.values())
        self.newest = max(self.numbers.values())

    def relinked(self, links: tuple[str, ...], cells: Iterable[str]) -> tuple[str, ...]:
        """The nodes of a gateway of these cells. Heirs take the places in `links` of those that have left."""
        present = dict.fromkeys(node for cell in cells for node in self.replicas[cell])
        heirs = (node for node in present if node not in links)
        nodes = [node if node in present else next(heirs, "") for node in links]
        return (*filter(None, nodes), *heirs)

    def applied_to(self, chain: list[Configuration]) -> list[Configuration]:
        """The same configurations, whose `cells` all have their present replicas."""
        lists = {id(each.cells): each.cells for each in chain}
        present = {
            key: list(map(self._present, cells)) for key, cells in lists.items() if self._differ(cells)
        }
        return [
            dataclasses.replace(each, cells=present[id(each.cells)]) if id(each.cells) in present else each
            for each in chain
        ]

    def _differ(self, cells: list[Cell]) -> bool:
        return any(cell.replicas != self.replicas[cell.id] for cell in cells)

    def _present(self, cell: Cell) -> Cell:
        return msgspec.structs.replace(cell, replicas=self.replicas[cell.id])
