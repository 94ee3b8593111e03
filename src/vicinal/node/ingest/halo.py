"""Which cells want a gateway's live reports as evidence, and which nodes must be sent them for that."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from vicinal.site.cells import by_gateway
from vicinal.site.plan import Cell


class HaloTable:
    """One node's view of one configuration's cells.

    A node that stores a report passes it to its own cells, so only other nodes need a message.
    Cells that have not `begun` store nothing yet. They want all their gateways, to learn which are silent.
    """

    def __init__(self, cells: Sequence[Cell], node: str, begun: bool = True) -> None:
        held = [cell for cell in cells if node in cell.replicas]
        wanted = {cell.id: cell.halo if begun else cell.halo + cell.gateways for cell in cells}
        self.own_cells = by_gateway((wanted[cell.id], (cell.id,)) for cell in held)
        """For each gateway: this node's cells that want it."""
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
        self.nodes = by_gateway((list(gateways), (replica,)) for replica, gateways in wanting.items())
        """For each gateway: the nodes that want it and do not store it."""
