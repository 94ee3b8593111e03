"""Reads of several cells that may leave out those which cannot be confirmed."""

from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from vicinal.api.query.coordinator import Coordinator, gather
from vicinal.api.query.entry import Entry
from vicinal.core.errors import Unavailable
from vicinal.schema.errors import Overloaded
from vicinal.site.site import Site

Item = TypeVar("Item")


class Omissions:
    """What one answer leaves out. Unless that is `allowed`, any cell's failure is the answer's."""

    def __init__(self, site: Site, reads: Coordinator, allowed: bool) -> None:
        self.allowed = allowed
        self.refusals: dict[str, Unavailable] = {}
        """Why each cell was left out."""
        self._site = site
        self._reads = reads

    async def each(self, cells: Iterable[str], read: Callable[[str], Awaitable[Item]]) -> dict[str, Item]:
        """Reads all the cells at once, but for those that have failed before."""
        found: dict[str, Item] = {}

        async def attempt(cell: str) -> None:
            try:
                found[cell] = await read(cell)
            except Unavailable as refusal:
                if not self.allowed or isinstance(refusal, Overloaded):
                    raise
                self.refusals[cell] = refusal

        wanted = [cell for cell in cells if cell not in self.refusals]
        await gather(map(attempt, wanted))
        return {cell: found[cell] for cell in wanted if cell in found}

    async def newest_of(self, cells: list[str], detail: bool = False) -> dict[str, Entry | None]:
        if not self.allowed:
            return await self._reads.newest_of(cells, detail)
        return await self.each(cells, lambda cell: self._reads.newest(cell, detail))

    def districts_of(self, cells: Iterable[str]) -> set[str]:
        """The districts of those of these cells that were left out."""
        lost = (self._site.cell(cell) for cell in cells if cell in self.refusals)
        return {district for cell in lost for district in cell.districts}

    async def named(self, districts: set[str]) -> list[str] | None:
        """The answer's `unavailable`, or None if it must be whole.

        A node that can confirm no cell at all is likely cut off. It refuses, so that another is asked.
        """
        if self.refusals and districts and not await self._reads.is_current(but=self.refusals):
            raise next(iter(self.refusals.values()))
        return sorted(districts) if self.allowed else None
