"""Changes with one rule taken out. The simulation must catch each."""

from unittest.mock import patch

from vicinal.core import quorums
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.chain_keeper import ChainKeeper
from vicinal.node.cluster.epochs import EpochCheck
from vicinal.node.cluster.start_read import StartRead
from vicinal.replication.reconfiguration.protocol import Reconfiguration
from vicinal.site import chain


async def _nothing(*_):
    pass


def _fence_edits_too(original=Reconfiguration.propose):
    async def propose(self, attempt, fence, packed, check):
        await original(self, attempt, fence or self._host._touched + 2, packed, check)

    return patch.object(Reconfiguration, "propose", propose)


def _heed_gateways(original=StartRead.problem):
    return patch.object(
        StartRead, "problem", lambda self, window: str(self.lacking() or "") or original(self, window)
    )


MUTANTS = {
    "a node answers before it has fetched the sender's edit": lambda: patch.object(
        EpochCheck, "_fetch", _nothing
    ),
    "a node answers a sender that lacks its edit": lambda: patch.object(
        EpochCheck, "_check_holds", lambda *_: None
    ),
    "a node stops when gateways know a newer edit": _heed_gateways,
    "an edit is confirmed by a majority": lambda: patch.object(quorums, "write_quorum", quorums.majority),
    "an edit takes fences": _fence_edits_too,
    "a recut takes no fences": lambda: patch.object(Reconfiguration, "_fence_cells", _nothing),
    "a recut fences only the newest plan's cells": lambda: patch.object(
        ChainKeeper,
        "holders",
        lambda self, _: {node for cell in self._site.newest.cells for node in cell.replicas},
    ),
    "a plan that a leap dated keeps its first window": lambda: patch.object(chain, "_in_order", list),
    "a cell does not take up a change": lambda: patch.object(HeldCell, "take_up", lambda *_: None),
}
