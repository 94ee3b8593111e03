"""Which cells want a gateway's live reports as evidence, and which nodes must be sent them for that."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from vicinal.site.plan import Cell


class HaloTable:
    """One node's view of one configuration's cells.

    A node that stores a report passes it to its own cells, so only other nodes need a message.
    Cells that have not `begun` store nothing yet. They want all their gateways, to learn which are silent.
    """

    def __init__(self, cells: Sequence[Cell], node: str, begun: bool = True) -> None:
        storing: defaultdict[str, set[str]] = defaultdict(set)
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
            for gateway in cell.gateways if begun else ():
                storing[gateway].update(cell.replicas)
            for gateway in cell.halo if begun else cell.halo + cell.gateways:
                wanting[gateway].update(cell.replicas)
                if node in cell.replicas:
                    self.own_cells.setdefault(gateway, []).append(cell.id)
            turn = led[cell.replicas[0]]
            for gateway in cell.gateways + cell.halo if node in cell.replicas else ():
                self.waiting_cells.setdefault(gateway, []).append(cell.id)
                self.rank[gateway] = min(self.rank.get(gateway, turn), turn)
        self.nodes = {
            gateway: tuple(rest) for gateway, nodes in wanting.items() if (rest := nodes - storing[gateway])
        }
        """For each gateway: the nodes that want it and do not store it."""
