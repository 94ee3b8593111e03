"""Keeps a node's `Vitals` up to date."""

import asyncio
import itertools
from collections import deque
from collections.abc import Collection
from statistics import median_low

from vicinal.aio import monotonic_s, together
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.context import NodeContext
from vicinal.node.diagnosis.disk import DiskProbe
from vicinal.node.diagnosis.links import LinkMeter
from vicinal.schema.vitals import SLOW_SYNC_S, Vitals

LOOK_S = 1.0
GOLDEN = 0.618034
"""It looks at uneven times, which cannot fall in step with the period of a CPU quota."""
LAGS = 15


class Monitor:
    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self.disk = DiskProbe(node.data_dir)
        self._links: dict[str, LinkMeter] = {}
        self._lags_s: deque[float] = deque([0.0] * LAGS, maxlen=LAGS)

    def note_answer(self, peer: str, asked_s: float, lag_s: float) -> None:
        if peer in self._links:
            self._links[peer].note_answer(asked_s, lag_s)

    def own_lag_s(self) -> float:
        """For `News.lag_s`."""
        lag_s = median_low(self._lags_s)
        return lag_s if self.disk.vitals().sync_s < max(SLOW_SYNC_S, 2 * lag_s) else 0.0

    def vitals(self, cells: Collection[HeldCell]) -> Vitals:
        mesh = self._node.mesh
        return Vitals(
            self.disk.vitals(),
            [meter.vitals(mesh.hears(peer), mesh.pacer(peer)) for peer, meter in self._links.items()],
            median_low(self._lags_s),
            max((cell.wait_s() for cell in cells), default=0.0),
            any(cell.is_overloaded() for cell in cells),
            max((cell.slower_in() for cell in cells), default=""),
        )

    async def run(self) -> None:
        await together(self.disk.run(), self._look())

    async def _look(self) -> None:
        node = self._node
        for turn in itertools.count():
            due_s = monotonic_s() + LOOK_S * (0.75 + turn * GOLDEN % 1 / 2)
            await asyncio.sleep(due_s - monotonic_s())
            self._lags_s.append(max(monotonic_s() - due_s, 0.0))
            peers = {each.name for each in node.site.settings.nodes} - node.site.gone - {node.name}
            self._links = {peer: self._links.get(peer) or LinkMeter(peer) for peer in sorted(peers)}
            for peer, meter in self._links.items():
                meter.look(node.mesh.connection(peer), node.mesh.pacer(peer))
