"""How far retention may delete now, and how far it has.

A deleted window looks like one that was missed, and would be published again under its old version. So the
nodes remember the furthest that any of them has deleted, whatever the settings say later.
"""

import asyncio
import math
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import pairwise, takewhile
from pathlib import Path

from vicinal.aio import monotonic_s
from vicinal.core.settings.archive_settings import Address, ArchiveSettings
from vicinal.core.timing import DAY_S, SPAN
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import KeepsAll
from vicinal.site.keeping import Decision, Keeping, longest
from vicinal.site.site import Site
from vicinal.storage.floor import read_floor, write_floor


class Retention(KeepsAll):
    def __init__(
        self, site: Site, data_dir: Path, clock: AgreedClock, may_delete: Callable[[], bool]
    ) -> None:
        self._may_delete = may_delete
        self._peers_days: dict[str, float] = {}
        self._unknown_days: dict[str, float] = {}
        """By setting: what the archive knows to have been decided, in a change that this node lacks."""
        self._heard_stores: list[Address] = []
        self._site, self._data_dir, self._clock = site, data_dir, clock
        self._floor = self._kept = read_floor(data_dir)
        self._keeping = asyncio.Lock()
        self.expired_before = 0
        """Of the windows before it, the archive may have kept only hours."""
        self.peers_expired_before: dict[str, int] = {}
        """The same for their cells, to which this node may forward reports."""

    @property
    def deleted_before(self) -> int:
        """A floor in the future was set by clocks that have since been corrected, and is dropped."""
        now_s = self._clock.witnessed_s(monotonic_s()) if self._floor else None
        if now_s is not None and self._site.settings.timing.start_s(self._floor) > now_s:
            self._floor = 0
        return self._floor

    def has_expired(self, window: int) -> bool:
        return window < max([self.expired_before, *self.peers_expired_before.values()])

    def hear(self, peer: str, deleted_before: int, days: float) -> None:
        """Until the first `apply` each node has its own retention, and the longest holds."""
        self._floor, self._peers_days[peer] = max(self._floor, deleted_before), days

    def hear_archive(self, table: ArchiveSettings, unknown: Mapping[str, Decision]) -> None:
        self._heard_stores = table.stores
        self._unknown_days = {name: longest([each.days]) for name, each in unknown.items()}

    def keeping(self, now_s: float) -> Keeping:
        """`Site.keeping`, or longer where a peer or the archive knows better."""
        kept, unknown = self._site.keeping(now_s), self._unknown_days
        signed = self._site.due(self._site.settings.timing.window_at(now_s)).signed_settings
        peers_days = () if signed else self._peers_days.values()
        return kept._replace(
            hot_days=max(kept.hot_days, unknown.get("hot_days", 0)),
            window_days=max(kept.window_days, unknown.get("window_days", 0)),
            retention_days=max(kept.retention_days, unknown.get("retention_days", 0), *peers_days),
        )

    def is_sure(self, now_s: float) -> bool:
        """Whether it has heard all who may know better. Nothing is deleted until then."""
        table = self._site.keeping(now_s).archive if self._site.level >= 2 else None
        return self._may_delete() and (not table or table.stores == self._heard_stores)

    def warnings(self, now_s: float) -> list[str]:
        kept = self._site.keeping(now_s)
        return [
            f"{name} is not in force, since the archive knows of a change that lengthened it, which the "
            "nodes have lost; give it another value, or take it out, and run `vicinal apply`"
            for name, days in self._unknown_days.items()
            if days > getattr(kept, name)
        ]

    def closed_before(self) -> int:
        """Windows before it may be gone. 0.2.0 noted no floor, so its lifted retentions stand in for one."""
        site, now_s = self._site, self._clock.witnessed_s(monotonic_s()) or 0.0
        floors = [
            self._expired(min(later.made_s or site.settings.timing.start_s(later.first_window), now_s), days)
            for old, later in takewhile(lambda pair: not pair[0].made_s, pairwise(site.configurations))
            if (days := site.shared_settings(old).retention_days)
        ]
        return max([self.deleted_before, *floors])

    def first_kept(self) -> int:
        return max(self.closed_before(), self._due())

    def _due(self) -> int:
        now_s = self._clock.witnessed_s(monotonic_s())
        if now_s is None or (days := self.keeping(now_s).retention_days) == math.inf:
            return 0
        return self._expired(now_s, days)

    def _expired(self, at_s: float, days: float) -> int:
        """Whole spans go, once the site has run for the retention."""
        since_s = self._clock.timeline.run_back_s(at_s, days * DAY_S)
        return self._site.settings.timing.window_at(since_s or 0) // SPAN * SPAN

    async def note_deletion(self) -> int:
        if (now_s := self._clock.witnessed_s(monotonic_s())) is None or not self.is_sure(now_s):
            return 0
        self._floor = floor = max(self.deleted_before, self._due())
        await self.keep()
        return floor

    async def keep(self) -> None:
        """Saves the floor. A disk that is too full for that must still be pruned; the peers know it too."""
        async with self._keeping:
            if (floor := self.deleted_before) != self._kept:
                with suppress(OSError):
                    await asyncio.to_thread(write_floor, self._data_dir, floor)
                    self._kept = floor
