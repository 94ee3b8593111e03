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
        wanting: defaultdict[str, set[str]] = defaultdict(set)
        self.own_cells: dict[str, list[str]] = {}
        """For each gateway: this node's cells that want it."""
        self.waiting_cells: dict[str, list[str]] = {}
        """For each gateway: this node's cells that want it or store it."""
        self.rank: dict[str, int] = {}
        """Reading lower ranks first completes one cell for each node, then another, and so on."""
        led: Counter[str] = Counter()
        for cell in cells:
            led[cell.replicas[0]] += 1
            wanted = cell.halo if begun else cell.halo + cell.gateways
            for replica in cell.replicas:
                wanting[replica].update(wanted)
            for gateway in wanted if node in cell.replicas else ():
                self.own_cells.setdefault(gateway, []).append(cell.id)
            turn = led[cell.replicas[0]]
            for gateway in cell.gateways + cell.halo if node in cell.replicas else ():
                self.waiting_cells.setdefault(gateway, []).append(cell.id)
                self.rank[gateway] = min(self.rank.get(gateway, turn), turn)
        for cell in cells if begun else ():
            for replica in cell.replicas:
                wanting[replica].difference_update(cell.gateways)
        self.nodes = by_gateway((list(gateways), (replica,)) for replica, gateways in wanting.items())
        """For each gateway: the nodes that want it and do not store it."""
