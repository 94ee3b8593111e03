"""Erases the files of cells that have moved to other nodes.

Until the move is finished, and all three replicas have caught up, these may be the only good copy.
"""

import asyncio
import logging
import shutil
from collections.abc import Callable, Collection

from vicinal.aio import until_tick_s
from vicinal.node.cluster.context import NodeContext
from vicinal.storage.files import CellFiles

log = logging.getLogger(__name__)
LOOK_S = 10.0
TRASH = "erasing"


async def erase_leftovers(
    node: NodeContext, is_open: Callable[[str], bool], under_replicated: Callable[[], Collection[str]]
) -> None:
    trash = node.data_dir / TRASH
    while True:
        await asyncio.sleep(until_tick_s(LOOK_S))
        try:
            if trash.exists():
                await asyncio.to_thread(shutil.rmtree, trash)
            for cell in _moved_away(node):
                folder = CellFiles(node.data_dir, cell).folder
                if folder.exists() and not is_open(cell) and cell not in under_replicated():
                    log.info("erasing cell %s, which three other nodes now hold", cell)
                    trash.mkdir(exist_ok=True)
                    folder.rename(trash / cell)  # In one step, since the cell may come back at any time.
        except OSError as error:
            log.warning("cannot erase a cell that has moved: %s", error)


def _moved_away(node: NodeContext) -> list[str]:
    """A retired node keeps all, since its disk is the operator's to dispose of."""
    moved, membership = node.site.epochs.moved, node.site.membership
    return [
        cell
        for cell, replicas in (membership.replicas.items() if node.name in membership.nodes else ())
        if cell in moved and node.name not in replicas + membership.target(cell)
    ]
