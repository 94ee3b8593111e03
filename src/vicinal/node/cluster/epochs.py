"""The epoch check: two nodes talk about a cell only once each has every edit that the other uses.

So a node stores an edit before any report, vote or block that names it, whichever way that comes. An edit is
in use from the first thing that the node does in one of its windows. One that changes a cell's replicas, the
time, the level or the floor of earlier versions, is in use at once.
"""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from vicinal.aio import Signal, monotonic_s
from vicinal.core.errors import AskerBehind, Unavailable
from vicinal.replication.reconfiguration.protocol import RETRY_S
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

T = TypeVar("T")
FETCH_S = 2.0


class EpochCheck:
    def __init__(self, site: Site, name: str, ask_peers: Callable[[], None]) -> None:
        """`ask_peers` begins to fetch any configurations that they have."""
        self._site, self._name, self._ask_peers = site, name, ask_peers
        self._installed = Signal()
        self._newest_window = -1
        self.edit_in_use = max((each.number for each in site.configurations if each.edit), default=0)
        """The newest edit that a report, vote or block on this node may name."""

    def note_window(self, window: int) -> None:
        """Call it before this node can pass on anything of the window."""
        self._newest_window = max(self._newest_window, window)
        if self._site.newest.number > self.edit_in_use:
            due = self._site.configurations[self.edit_in_use : self._site.due(self._newest_window).number]
            self.edit_in_use = max((each.number for each in due if each.edit), default=self.edit_in_use)

    def take_up(self, configuration: Configuration) -> None:
        self.note_window(self._newest_window)
        before = self._site.configurations[configuration.number - 2]
        raises = configuration.level > before.level or configuration.pool.rebuilds != before.pool.rebuilds
        if configuration.reassigned or configuration.time or raises:
            self.edit_in_use = configuration.number
        self._installed.fire()

    def passes(self, holds: int, uses: int) -> bool:
        """`holds` is the number of the peer's newest configuration, and `uses` its `edit_in_use`."""
        return uses <= self.edit_in_use <= holds

    async def guard(self, holds: int, uses: int, answer: Callable[[], Awaitable[T]]) -> T:
        """Answers a peer's request. If this node is behind it first fetches; a peer that is, is refused."""
        if uses > self.edit_in_use:
            await self._fetch(uses)
        self._check_holds(holds)
        answered = await answer()
        self._check_holds(holds)
        return answered

    async def _fetch(self, edit: int) -> None:
        deadline_s = monotonic_s() + FETCH_S
        while edit > self._site.newest.number:
            if monotonic_s() > deadline_s:
                raise Unavailable(f"{self._name} has yet to fetch edit {edit}")
            self._ask_peers()
            await self._installed.wait(RETRY_S)
        self.edit_in_use = max(self.edit_in_use, edit)

    def _check_holds(self, number: int) -> None:
        if number < self.edit_in_use:
            raise AskerBehind(f"{self._name} {AskerBehind.TEXT} {self.edit_in_use}")
