"""Which cells want a gateway's live reports as evidence, and which nodes must be sent them for that."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import repeat

import numpy as np

from vicinal.replication.pack import Pack
from vicinal.site.cells import by_gateway
from vicinal.site.plan import Cell


class Audience:
    """The cells or nodes that want each gateway's reports."""

    def __init__(self, groups: Iterable[tuple[Sequence[str], str]]) -> None:
        """Each group has gateways, and the name of one that wants them."""
        wanting = by_gateway((gateways, (name,)) for gateways, name in groups)
        columns = {names: at for at, names in enumerate(dict.fromkeys([(), *wanting.values()]))}
        self._column = dict(zip(wanting, map(columns.__getitem__, wanting.values()), strict=True))
        """Gateways with the same audience share one. The first is for those that have none."""
        self._names = sorted(set[str]().union(*columns))
        self._wants = np.array([[name in names for names in columns] for name in self._names], bool)

    def split(self, pack: Pack) -> Iterator[tuple[str, Pack]]:
        """Each that wants any of the reports, with those."""
        if self._names:
            columns = np.fromiter(map(self._column.get, pack.gateways, repeat(0)), np.intp, len(pack))
            wanted = self._wants.take(columns, axis=1)
            for row in np.flatnonzero(wanted.any(axis=1)).tolist():
                yield self._names[row], pack.take(wanted[row].nonzero()[0])


class HaloTable:
    """One node's view of one configuration's cells.

    A node that stores a report passes it to its own cells, so only other nodes need a message.
    Cells that have not `begun` store nothing yet. They want all their gateways, to learn which are silent.
    """

    def __init__(self, cells: Sequence[Cell], node: str, begun: bool = True) -> None:
        held = [cell for cell in cells if node in cell.replicas]
        wanted = {cell.id: cell.halo if begun else cell.halo + cell.gateways for cell in cells}
        self.own_cells = Audience((wanted[cell.id], cell.id) for cell in held)
        self.waiting_cells = by_gateway((cell.gateways + cell.halo, (cell.id,)) for cell in held)
        """For each gateway: this node's cells that want it or store it."""
        self.replicas = by_gateway((cell.gateways, cell.replicas) for cell in cells)
        """For each gateway: the nodes that store it."""
        led, turns = Counter[str](), {}
        for cell in cells:
            led[cell.replicas[0]] += 1
            turns[cell.id] = led[cell.replicas[0]]
        self.rank: dict[str, int] = {}
        """Reading lower ranks first completes one cell for each node, then another, and so on."""
        for cell in sorted(held, key=lambda cell: -turns[cell.id]):
            self.rank |= dict.fromkeys(cell.gateways + cell.halo, turns[cell.id])
        wanting: defaultdict[str, set[str]] = defaultdict(set)
        seats = [(cell, replica) for cell in cells for replica in cell.replicas]
        for cell, replica in seats:
            wanting[replica].update(wanted[cell.id])
        for cell, replica in seats if begun else ():
            wanting[replica].difference_update(cell.gateways)
        self.nodes = Audience((list(gateways), replica) for replica, gateways in wanting.items())
        """Those that want a gateway and do not store it."""
