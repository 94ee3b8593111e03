"""Carries checked reports to the cells that need them, on this node or on others."""

import asyncio
from collections.abc import Mapping
from functools import partial

from vicinal.aio import Background, Batcher, first_good
from vicinal.node.cell import HeldCell
from vicinal.node.rpc.peers import Forward, Halo, Mesh
from vicinal.replication.messages import Share
from vicinal.replication.store import Filed
from vicinal.site.site import Site

FORWARD_LINGER_S = 0.02
FORWARD_HEDGE_S = 0.15
FORWARD_S = 6.0
HALO_LINGER_S = 0.05
HALO_S = 2.0


class Courier:
    def __init__(self, site: Site, cells: Mapping[str, HeldCell], mesh: Mesh, background: Background) -> None:
        self._site = site
        self._cells = cells
        self._mesh = mesh
        self._background = background
        self._forwards: dict[str, Batcher[tuple[Filed, str]]] = {}
        self._halos: dict[str, Batcher[tuple[int, str, bytes]]] = {}

    def rank(self, gateway: str) -> int:
        return 0

    def wants_backlog(self, cell: str) -> bool:
        return cell not in self._cells or self._cells[cell].awake().wants_backlog()

    def store(self, cell: str, reports: list[tuple[Filed, str]]) -> asyncio.Task[None]:
        """The task, which others share, ends once a majority of the cell's replicas have the reports."""
        if cell in self._cells:
            return self._cells[cell].awake().take(reports)
        if cell not in self._forwards:
            self._forwards[cell] = Batcher(self._background, partial(self._forward, cell), FORWARD_LINGER_S)
        return self._forwards[cell].add(reports)

    def tell_neighbour(self, cell: str, report: Filed, gateway: str) -> None:
        """Best effort: a cell that misses its halo only estimates with less."""
        if cell not in self._halos:
            self._halos[cell] = Batcher(self._background, partial(self._send_halo, cell), HALO_LINGER_S)
        self._halos[cell].add([(report.window, gateway, report.body)])

    async def _forward(self, cell: str, reports: list[tuple[Filed, str]]) -> None:
        forward = Forward(Share.of(reports))
        replicas = self._site.cell(cell).replicas
        calls = [partial(self._mesh.call, node, cell, forward, FORWARD_S) for node in replicas]
        await first_good(self._background, calls, stagger_s=FORWARD_HEDGE_S)

    async def _send_halo(self, cell: str, reports: list[tuple[int, str, bytes]]) -> None:
        held = self._cells.get(cell)
        for node in self._site.cell(cell).replicas:
            if held and node == held.seat.node:
                self._background.spawn(held.handle(Halo(reports)))
            else:
                self._background.spawn(self._mesh.call(node, cell, Halo(reports), HALO_S))
