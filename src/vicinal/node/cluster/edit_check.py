"""Keeps a node that lost its disk from storing, voting or serving until it is sure that it lacks no edit.

Its peers may lack the edit too, and a window keeps the configuration that it is first published under.
Gateways remember the newest edit that concerns results, unless they were out of touch, so most of each
cell's must be heard. They carry no signature of it, so their word holds back only a node that was
restored, or of which `emptied` is true.
"""

import math
from collections.abc import Callable
from pathlib import Path

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.recovery.voting_floor import GATEWAY_WAIT_S
from vicinal.site import paths
from vicinal.site.plan import Cell
from vicinal.site.site import Site
from vicinal.storage.maintenance.restoration import is_unconfirmed, note_confirmed

MOST_GATEWAYS_WAIT_S = 60.0
"""This long after the first gateway, the rest are taken for dead."""


class EditCheck:
    def __init__(self, site: Site, name: str, data_dir: Path, emptied: Callable[[], bool]) -> None:
        self._site, self._name, self._data_dir, self._emptied = site, name, data_dir, emptied
        self._restored = is_unconfirmed(data_dir)
        # The operator's own folder is rewritten by every change.
        self._unsure = not (site.path / paths.AUTHORITY_KEY).exists()
        self._heard_of = 0
        self._gateways: set[str] = set()
        self._vouchers: set[str] = set()
        self._counted = 0
        self._unheard: list[tuple[set[str], float]] = []
        """For each of its cells in configuration `_counted`, the unheard gateways, and half of all."""
        self._heard_enough_s = math.inf

    def require(self) -> None:
        if problem := self.problem():
            raise Unavailable(problem)

    def problem(self) -> str | None:
        if not self._waits():
            return None
        if self._heard_of > self._site.newest.number:
            return (
                f"gateways know of change {self._heard_of}, which this node lacks; unless a peer has it, "
                "this node publishes and serves nothing until you run `vicinal apply`"
            )
        return (
            f"this node {'was restored' if self._restored else 'started on an empty disk'}, and publishes "
            "and serves nothing until gateways are heard, or you run `vicinal apply`"
        )

    def confirmed(self) -> int:
        """Its newest configuration, once gateways have had time to name a later one and have not. Else 0."""
        newest = self._site.newest.number
        return newest if monotonic_s() >= self._heard_enough_s and self._heard_of <= newest else 0

    def hear_gateway(self, gateway: str, number: int) -> None:
        self._heard_of = max(self._heard_of, number)
        self._gateways.add(gateway)
        if self._counted != self._site.newest.number:
            self._counted = self._site.newest.number
            self._unheard = [(set(c.gateways) - self._gateways, len(c.gateways) / 2) for c in self._cells()]
        for unheard, _ in self._unheard:
            unheard.discard(gateway)
        most = self._unheard and all(len(unheard) < half for unheard, half in self._unheard if unheard)
        self._wait_at_most(GATEWAY_WAIT_S if most else MOST_GATEWAYS_WAIT_S)

    def hear_peer(self, peer: str, confirmed: int) -> None:
        """A peer speaks only for its own cells' gateways. For the others it counts as one gateway."""
        if 0 < confirmed <= self._site.newest.number and self._heard_of <= self._site.newest.number:
            self._vouchers.add(peer)
            if any(self._vouchers.isdisjoint(cell.replicas) for cell in self._cells()):
                self._wait_at_most(MOST_GATEWAYS_WAIT_S)
            else:
                self.confirm()

    def confirm(self) -> None:
        if self._unsure and self._restored:
            note_confirmed(self._data_dir)
        self._unsure = False

    def _cells(self) -> list[Cell]:
        return [cell for cell in self._site.newest.cells if self._name in cell.replicas]

    def _wait_at_most(self, wait_s: float) -> None:
        self._heard_enough_s = min(self._heard_enough_s, monotonic_s() + wait_s)

    def _waits(self) -> bool:
        if self._unsure and self.confirmed():
            self.confirm()
        return self._unsure and (self._restored or self._emptied())
