"""Keeps a restored node from storing or voting until it is sure that it lacks no edit.

Its peers may have been restored too, and a window keeps the configuration that it is first published under.
Gateways remember the newest edit that concerns results. They carry no signature of it, so their word holds
back only a restored node.
"""

import math
from pathlib import Path

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.recovery.voting_floor import GATEWAY_WAIT_S
from vicinal.site import paths
from vicinal.site.site import Site
from vicinal.storage.maintenance.restoration import is_unconfirmed, note_confirmed


class EditCheck:
    def __init__(self, site: Site, data_dir: Path) -> None:
        self._site, self._data_dir = site, data_dir
        # The operator's own folder is rewritten by every change.
        self._waiting = is_unconfirmed(data_dir) and not (site.path / paths.AUTHORITY_KEY).exists()
        self._heard_of = 0
        self._first_heard_s = math.inf

    def require(self) -> None:
        if self._waits():
            raise Unavailable("a restored node has yet to be sure that it lacks no change")

    def problem(self) -> str | None:
        if not self._waits():
            return None
        if self._heard_of > self._site.newest.number:
            return (
                f"gateways know of change {self._heard_of}, which this node's backup lacked; unless a peer "
                "has it, this node publishes nothing until you run `vicinal apply`"
            )
        return "this node was restored, and publishes nothing until gateways are heard, or `vicinal apply`"

    def confirmed(self) -> int:
        """Its newest configuration, once gateways have had time to name a later one and have not. Else 0."""
        newest = self._site.newest.number
        heard = monotonic_s() - self._first_heard_s >= GATEWAY_WAIT_S
        return newest if heard and self._heard_of <= newest else 0

    def hear_gateway(self, number: int) -> None:
        self._heard_of = max(self._heard_of, number)
        self._first_heard_s = min(self._first_heard_s, monotonic_s())

    def hear_peer(self, confirmed: int) -> None:
        if 0 < confirmed <= self._site.newest.number and self._heard_of <= self._site.newest.number:
            self.confirm()

    def confirm(self) -> None:
        if self._waiting:
            self._waiting = False
            note_confirmed(self._data_dir)

    def _waits(self) -> bool:
        if self._waiting and self.confirmed():
            self.confirm()
        return self._waiting
