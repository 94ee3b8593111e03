"""A clean stop: the node finishes its reads, and leaves its leads, gateways and alerts to its peers.

Each step has a time limit, and none is needed for safety. A stop that is cut short counts as a crash.
"""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.node.alerting.notifier import Notifier
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.context import NodeContext
from vicinal.node.ingest.handler import Ingest
from vicinal.node.reads import ReadProcess
from vicinal.storage.files import CellFiles
from vicinal.storage.stop_token import keep_token

log = logging.getLogger(__name__)
READS_S = 12.0
"""Enough for a long poll of the next window."""
WINDOW_S = 4.0
"""For a window that is being published."""
REPORTS_S = 2.0
TOKEN_S = 4.0
POLL_S = 0.02


class CleanStop:
    def __init__(
        self,
        context: NodeContext,
        cells: Mapping[str, HeldCell],
        reads: ReadProcess,
        ingest: Ingest,
        notifier: Notifier,
    ) -> None:
        self._cells, self._reads, self._ingest, self._notifier = cells, reads, ingest, notifier
        self._site, self._data_dir = context.site, context.data_dir
        self.begun = False

    async def run(self) -> None:
        """Call it while the node still runs."""
        self.begun = True
        log.info("stopping")
        await self._reads.drain(READS_S)
        # Between two windows, gateways and peers have most of a window in which to turn elsewhere.
        await _until(self._is_between_windows, WINDOW_S)
        self._ingest.stopping = True
        for cell in self._cells.values():
            cell.config.resigned = True
        await _until(lambda: self._ingest.is_idle() and self._is_between_windows(), REPORTS_S)
        await self._notifier.hand_over()
        if self._site.level >= 2:
            await asyncio.gather(*map(self._keep_token, self._cells.values()))

    async def _keep_token(self, cell: HeldCell) -> None:
        with suppress(Unavailable, OSError):
            async with asyncio.timeout(TOKEN_S):
                if token := await cell.replica.tokens.stop():
                    await asyncio.to_thread(keep_token, CellFiles(self._data_dir, cell.config.cell), token)

    def _is_between_windows(self) -> bool:
        replicas = (cell.replica for cell in self._cells.values() if cell.states and not cell.resting)
        return not any(each.scheduler.rush() and each.majority() for each in replicas)


async def _until(condition: Callable[[], bool], limit_s: float) -> None:
    deadline_s = monotonic_s() + limit_s
    while not condition() and monotonic_s() < deadline_s:
        await asyncio.sleep(POLL_S)
