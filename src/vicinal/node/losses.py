"""Keeps on disk what each replica's `LossFinder` needs at its next start, and what it has found."""

import asyncio
import itertools
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from vicinal.aio import until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.node.cell import HeldCell
from vicinal.replication.interfaces import DiskMarks
from vicinal.replication.peers import IDLE_S
from vicinal.replication.recovery.loss import LossFinder
from vicinal.site.site import Site
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.restoration import (
    backed_up_s,
    blank_s,
    is_mended,
    keep_shown,
    mark_blank,
    mark_mended,
    note_loss,
    read_shown,
    restored_s,
)
from vicinal.storage.stop_token import read_token

KEEP_SHOWN_TURNS = 10
"""What the peers hold is saved once in this many looks for a loss."""


class LossRecords:
    def __init__(self, site: Site, data_dir: Path, cells: Mapping[str, HeldCell]) -> None:
        self._site, self._data_dir, self._cells = site, data_dir, cells
        self._rebuilt: dict[str, set[str]] = {}
        """The two heirs of each cell that was being rebuilt when this node opened it."""
        self._writing = asyncio.Lock()

    def marks(self, cell: str) -> DiskMarks:
        files, move = CellFiles(self._data_dir, cell), self._site.newest.pool.moves.get(cell)
        if move and move.second:
            self._rebuilt[cell] = set(move.heirs)
        return DiskMarks(
            blank_s(files),
            read_shown(files),
            restored_s(self._data_dir),
            read_token(files),
            backed_up_s(self._data_dir),
            is_mended(files, restored_s(self._data_dir)),
            partial(self._save, cell),
        )

    async def _save(self, cell: str) -> None:
        with suppress(Unavailable, OSError):
            if held := self._cells.get(cell):
                await self.note_loss(cell, held.replica.losses)

    async def run(self) -> None:
        for turn in itertools.count():
            await asyncio.sleep(until_tick_s(IDLE_S))
            for name, cell in list(self._cells.items()):
                with suppress(Unavailable, OSError):
                    await self.note_loss(name, cell.replica.losses)
                    await self._keep_shown(name, cell.replica.losses, due=turn % KEEP_SHOWN_TURNS == 0)

    async def note_loss(self, cell: str, losses: LossFinder) -> None:
        """A loss is noted before the mark goes by which the next boot could find it again."""
        async with self._writing:
            first = self._site.named(cell, None).signed_cells[0].replicas
            # Heirs of a one-node site's history both start with nothing, as do those of a rebuilt cell.
            lost = losses.take()
            if lost and (len(first) > 1 or first[0] in lost) and set(lost) != self._rebuilt.pop(cell, None):
                await asyncio.to_thread(note_loss, CellFiles(self._data_dir, cell), lost)
            await self._mark(CellFiles(self._data_dir, cell), losses)

    async def _mark(self, files: CellFiles, losses: LossFinder) -> None:
        marks = losses.marks
        if marks.restored_s and losses.started_blank and losses.blank_s is None and not marks.is_mended:
            await asyncio.to_thread(mark_mended, files, marks.restored_s)
            marks.is_mended = True
        if ((since_s := losses.next_blank_s()) is None) != (marks.blank_s is None):
            await asyncio.to_thread(mark_blank, files, since_s)
            marks.blank_s = since_s

    async def _keep_shown(self, cell: str, losses: LossFinder, due: bool) -> None:
        """A peer's new boot is saved at once, since it may have less than the one before."""
        kept, shown = losses.marks.shown, dict(losses.shown)
        restarted = any(peer not in kept or kept[peer][0] != boot for peer, (boot, _) in shown.items())
        if restarted or (due and shown != kept):
            await asyncio.to_thread(keep_shown, CellFiles(self._data_dir, cell), shown)
            losses.marks.shown = shown
