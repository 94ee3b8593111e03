"""What a node knows of the archive's stores. It looks regularly, since no other work may be due for hours."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NamedTuple

from vicinal.archive.probe import Seen, latest_of
from vicinal.core.errors import VicinalError
from vicinal.core.settings.archive_settings import Address, ArchiveSettings
from vicinal.node.retention import Retention
from vicinal.site.keeping import Decision
from vicinal.site.site import Site

LEVEL = 2
"""The first that has an archive."""
WITHOUT_MIRROR = ("is_copy", "survey", "upload", "publish")
"""These jobs go on while the mirror is down, but not the other store, which SQL would then find behind."""


class Stores(NamedTuple):
    table: ArchiveSettings
    marks: tuple[float | None, ...]
    """Each store's `Seen.mark`."""
    failing: tuple[bool, ...]

    def used_by(self, job: str) -> Sequence[Address]:
        if job in WITHOUT_MIRROR and self.failing == (False, True):
            return self.table.stores[:1]
        return self.table.stores[1:] if job == "mark_retracted" else self.table.stores


class StoreWatch:
    def __init__(self, site: Site, retention: Retention, call: Callable[..., Awaitable[Any]]) -> None:
        """`call` reaches the child's `Work`."""
        self._site, self._retention, self._call = site, retention, call
        self.stores: Stores | None = None
        self.failures: list[str] = []
        self._heard: dict[str, Decision] = {}

    async def look(self, now_s: float) -> None:
        """An archive that has just been turned off is looked at once more, to note that it must keep all."""
        table = self._site.keeping(now_s).archive if self._site.level >= LEVEL else None
        seen: list[Seen] = []
        if last := table or (self.stores.table if self.stores else None):
            try:
                seen = await self._call("probe", last, now_s, self._heard)
            except VicinalError as error:
                seen = [Seen(failure=str(error)) for _ in last.stores]
        if not table:
            self.stores, self.failures = None, []
            return
        self.failures = [each.failure for each in seen]
        self.stores = Stores(table, tuple(each.mark for each in seen), tuple(map(bool, self.failures)))
        if answers := [each.unknown for each in seen if not each.failure]:
            self._heard = latest_of(answers)
            self._retention.hear_archive(table, self._heard)
