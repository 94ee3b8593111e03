"""A cell that has moved off this node, whose new replicas still catch up from it. Its store never changes."""

import asyncio
import logging

from vicinal.core.errors import Damaged, Unavailable
from vicinal.node.cell import REBOOT_S
from vicinal.node.cluster.context import NodeContext
from vicinal.node.rpc.peers import CellRequest
from vicinal.replication.durable_state import DurableState
from vicinal.replication.messages import AskIntact, Intact, SourceRequest
from vicinal.replication.recovery import anti_entropy
from vicinal.storage.store import SqliteStore

log = logging.getLogger(__name__)


class FormerReplica:
    def __init__(self, node: NodeContext, cell: str, intact: bool) -> None:
        """It is `intact` if this process held the seat to the end, and had caught up."""
        self._node, self._cell, self._intact = node, cell, intact
        self._state: DurableState | None = None

    async def run(self) -> None:
        while True:
            try:
                await self._run_once()
            except (Damaged, Unavailable) as error:
                log.error("the former replica of cell %s is opened again: %s", self._cell, error)
            self._intact = False
            await asyncio.sleep(REBOOT_S)

    async def handle(self, request: CellRequest) -> object:
        if self._state is None or not isinstance(request, SourceRequest):
            raise Unavailable(f"{self._node.name} is no longer a replica of cell {self._cell}")
        if isinstance(request, AskIntact):
            return Intact(self._intact and not self._state.store.lost)
        return await anti_entropy.answer(self._state, request)

    async def _run_once(self) -> None:
        store, clock = await SqliteStore.open(self._node.data_dir, self._cell), self._node.clock
        try:
            state = DurableState(store, lambda _: None, lambda w: clock.timeline.void_serials(w, self._cell))
            await state.load()
            self._state = state
            await state.until_damaged()
        finally:
            self._state = None
            await store.close()
