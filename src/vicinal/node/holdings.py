"""Opens and closes a node's cells as the chain gives and takes them.

An heir opens a cell only once it has found the move on the cell's two other replicas, and on every quorum of
registrars. From then on no majority can form under the old replicas, even with one disk lost. After
an announced move, the leaver and one other replica are enough. See `Membership.handover`.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import Any

from vicinal.aio import Signal, together
from vicinal.core.errors import Unavailable
from vicinal.node.cell import HeldCell, replica_config
from vicinal.node.cluster.chain_keeper import ChainKeeper
from vicinal.node.cluster.context import NodeContext
from vicinal.node.former_replica import FormerReplica
from vicinal.node.rpc.peers import CellRequest
from vicinal.replication.reconfiguration.protocol import RETRY_S

log = logging.getLogger(__name__)
IDLE_S = 60.0


class Holdings:
    def __init__(
        self,
        node: NodeContext,
        chain: ChainKeeper,
        cells: dict[str, HeldCell],
        open_cell: Callable[[str], HeldCell],
    ) -> None:
        """`cells` is shared with the rest of the node, and kept up to date here."""
        self._node, self._site, self._chain = node, node.site, chain
        self._cells, self._open_cell = cells, open_cell
        self._former: dict[str, FormerReplica] = {}
        self._open: set[str] = set()
        """The cells whose files are in use."""
        self._confirmed: dict[str, int] = {}
        """For each cell that it is heir to, the epoch that it has found on enough nodes."""
        self._intact: dict[str, bool] = {}
        """For each cell that it has just left, whether it had caught up."""
        self._changed = Signal()
        self._ended: asyncio.Queue[asyncio.Task[None]] = asyncio.Queue()

    async def run(self) -> None:
        """Raises whatever a cell fails with."""
        await together(self._confirm_moves(), self._until_a_cell_fails())

    def take_up(self) -> None:
        """Call it at the start, and as soon as the site has a new configuration."""
        site, name = self._site, self._node.name
        for key, held in list(self._cells.items()):
            intact = held.is_intact()
            held.take_up(replica_config(site, key, name))
            if name not in held.config.replicas:
                self._intact[key] = intact
                del self._cells[key]
        waiting = self._unconfirmed()
        for cell in site.cells_of(name):
            if cell.id not in self._open and cell.id not in waiting:
                self._cells[cell.id] = held = self._open_cell(cell.id)
                held.config.predecessor = self._predecessor(cell.id)
                self._keep_open(cell.id, held.run())
        for key in site.newest.pool.drawing_on(name):
            if key not in self._open:
                self._keep_open(key, self._serve_former(key))
        self._changed.fire()

    def is_open(self, cell: str) -> bool:
        return cell in self._open

    async def handle(self, cell: str, request: CellRequest) -> object:
        if (holder := self._cells.get(cell) or self._former.get(cell)) is None:
            raise Unavailable(f"{self._node.name} does not hold cell {cell}")
        return await holder.handle(request)

    def _predecessor(self, cell: str) -> str:
        pool, unopened = self._site.newest.pool, self._chain.news_from <= self._site.epochs.numbers[cell]
        return pool.leaver(cell) if unopened and pool.is_heir(self._node.name, cell) else ""

    def _keep_open(self, cell: str, work: Coroutine[Any, Any, None]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            self._open.discard(cell)
            self._ended.put_nowait(task)

        self._open.add(cell)
        self._node.background.attempt(work).add_done_callback(ended)

    async def _until_a_cell_fails(self) -> None:
        while True:
            (await self._ended.get()).result()
            self.take_up()

    async def _serve_former(self, cell: str) -> None:
        async def while_needed() -> None:
            while cell in self._site.newest.pool.drawing_on(self._node.name):
                await self._changed.wait(IDLE_S)

        self._former[cell] = FormerReplica(self._node, cell, self._intact.pop(cell, False))
        try:
            await together(self._former[cell].run(), while_needed())
        finally:
            del self._former[cell]

    def _unconfirmed(self) -> dict[str, int]:
        """The cells that this node is heir to but may not open yet, with their epochs."""
        pool, epoch = self._site.newest.pool, self._site.epochs.numbers
        inherited = (cell for cell in pool.moves if pool.is_heir(self._node.name, cell))
        return {cell: epoch[cell] for cell in inherited if self._confirmed.get(cell) != epoch[cell]}

    async def _confirm_moves(self) -> None:
        while True:
            if waiting := self._unconfirmed():
                await self._confirm(waiting)
            await self._changed.wait(RETRY_S if self._unconfirmed() else IDLE_S)

    async def _confirm(self, epochs: dict[str, int]) -> None:
        membership = self._site.membership
        survivors = {cell: membership.full_replicas(cell) for cell in epochs}
        leavers = {cell: leaver for cell in epochs if (leaver := membership.pool.leaver(cell))}
        holders, confirmed = await self._chain.confirm_newest({*leavers.values()}.union(*survivors.values()))
        for cell in epochs:
            handed_over = leavers.get(cell) in holders and not holders.isdisjoint(survivors[cell])
            if handed_over or (confirmed and holders.issuperset(survivors[cell])):
                log.info("taking over a replica of cell %s", cell)
                self._confirmed[cell] = epochs[cell]
        self.take_up()
