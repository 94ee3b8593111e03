"""What a node's ingest tells one cell's replica."""

from collections.abc import Set
from sys import intern

from vicinal.node.ingest.datagrams import DatagramServer
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.ingest.frontends import Frontends
from vicinal.node.ingest.hubs import HubIngest
from vicinal.node.ingest.receipts import patience_s
from vicinal.node.ingest.server import GatewayServer
from vicinal.node.rpc.peers import Mesh
from vicinal.replication.interfaces import Intake, ReplicaConfig
from vicinal.replication.pack import Pack
from vicinal.site.plan import Cell
from vicinal.site.site import Site


class CellIntake(Intake):
    def __init__(
        self,
        site: Site,
        config: ReplicaConfig,
        server: GatewayServer,
        frontends: Frontends,
        datagrams: DatagramServer,
        ingest: HubIngest,
        forwarder: Forwarder,
        mesh: Mesh,
    ) -> None:
        self._site, self._config, self._frontends = site, config, frontends
        self._server, self._ingest, self._forwarder, self._mesh = server, ingest, forwarder, mesh
        self._datagrams, self.hubs = datagrams, ingest.watermarks
        self._cell: Cell | None = None
        self._patience: tuple[object, float] = None, 0.0
        self._gateways: tuple[Set[str], Set[str]] = frozenset(), frozenset()
        self._others: list[tuple[str, ...]] = []
        """The replicas of each cell that shares gateways with this one, and is on other nodes."""
        self._count_cells()

    def _count_cells(self) -> None:
        site, config = self._site, self._config
        self.cells = (
            sum(site.span(cell.id) == site.span(config.cell) for cell in site.cells_of(config.node)) or 1
        )

    def gateways(self, window: int) -> tuple[Set[str], Set[str]]:
        cells = self._site.due(window).cells
        cell = next((cell for cell in cells if cell.id == self._config.cell), None)
        if cell and cell is not self._cell:
            self._count_cells()
            own = frozenset(map(intern, cell.gateways))
            self._cell, self._gateways = cell, (own, own.union(map(intern, cell.halo)))
            self._others = [
                other.replicas
                for other in cells
                if self._config.node not in other.replicas and not own.isdisjoint(other.gateways)
            ]
        return self._gateways

    async def drained(self) -> None:
        await self._server.drained()
        await self._frontends.drained()
        await self._datagrams.drained()
        self._ingest.flush()

    def busy(self) -> bool:
        return self._server.busy() or self._frontends.busy() or self._datagrams.busy()

    def pause(self, for_s: float) -> None:
        self._server.pause(for_s)
        self._frontends.pause(for_s)

    def hedge_s(self) -> float:
        return self._datagrams.hedge_s(self.patience_s())

    def patience_s(self) -> float:
        if self._patience[0] is not (newest := self._site.newest):
            self._patience = newest, patience_s(newest, self._config.node)
        return self._patience[1]

    def crowded(self) -> bool:
        return self._server.crowded()

    def neighbour_cut_off(self) -> bool:
        return any(2 * sum(map(self._mesh.hears, nodes)) < len(nodes) for nodes in self._others)

    def heard(self, packs: list[Pack]) -> None:
        self._forwarder.hear_halo(packs)
