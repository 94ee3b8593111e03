"""What a process needs at hand to turn stored blocks into answers: the site, its blocks and its indexes."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path

from vicinal.archive.archive import Archive
from vicinal.archive.reader import ArchiveReader
from vicinal.archive.store import HASTY, RetryPolicy
from vicinal.core.errors import Damaged
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.settings.archive_settings import Address
from vicinal.core.settings.configuration import Name
from vicinal.replication.store import FOREVER, NotOnDisk, Value
from vicinal.results.index import Index
from vicinal.results.selection import Box
from vicinal.schema.errors import DamagedWindow
from vicinal.site.site import Site

HOMES_KEPT = 4096


@contextmanager
def locating(window: int) -> Iterator[None]:
    """Says which window is damaged, so that the replica can repair it."""
    try:
        yield
    except Damaged as damage:
        raise DamagedWindow(str(damage), window) from damage


class LocatingReader(ArchiveReader):
    def value(self, window: int, listed: int | None = None) -> Value | None:
        with locating(window):
            return super().value(window, listed)

    def summaries(self, first: int, end: int) -> list[tuple[int, int, bytes]]:
        try:
            return super().summaries(first, end)
        except Damaged as damage:
            for window in self.serials(first, end):
                self.value(window)
            raise DamagedWindow(str(damage), first) from damage


class Catalog:
    def __init__(
        self, site: Site, data_dir: Path, reads_archive: bool = False, retries: RetryPolicy = HASTY
    ) -> None:
        """Unless it `reads_archive`, what is evicted raises `NotOnDisk`, and no store is awaited."""
        self._reads_archive = reads_archive
        self._archive_of = lru_cache(1)(lambda stores, _: Archive.of(site, retries, data_dir, stores))
        self.site = site
        self.data_dir = data_dir
        self._readers: dict[str, ArchiveReader] = {}
        self._indexes: dict[tuple[str, Name | None], Index] = {}
        self._homes = lru_cache(HOMES_KEPT)(lambda _, scope, name: site.lists.homes(scope, name))

    @property
    def kinds(self) -> Kinds:
        return self.site.shared.kinds

    @property
    def archive(self) -> Archive:
        if not self._reads_archive:
            raise NotOnDisk("this history is only in the archive")
        return self.archive_on(table.stores if (table := self.site.archive) else ())

    def archive_on(self, stores: Sequence[Address]) -> Archive:
        return self._archive_of(tuple(stores), len(self.site.configurations))

    def blocks(self, cell: str) -> ArchiveReader:
        """A cell's reader, which only one thread may use."""
        if cell not in self._readers:
            self._readers[cell] = LocatingReader(self.data_dir, cell, lambda: self.archive)
        return self._readers[cell]

    def index(self, cell: str, configuration: Name | None) -> Index:
        """The index of the cell's blocks that name this configuration."""
        if (index := self._indexes.get((cell, configuration))) is None:
            own = self.site.of_cell(cell, configuration)
            kept = {
                key: each for key, each in list(self._indexes.items()) if self.site.lists.has_loaded(*key)
            }
            wanted = own.layout, own.places, own.level
            alike = (each for each in kept.values() if (each.layout, each.places, each.level) == wanted)
            index = next(alike, None) or Index(*wanted)
            self._indexes = kept | {(cell, configuration): index}
        return index

    def homes(self, scope: str, name: str) -> list[str]:
        """`CellLists.homes`, remembered until the next configuration."""
        return self._homes(len(self.site.configurations), scope, name)

    def last_name(self, cell: str) -> Name:
        """The name of the newest configuration that has the cell. It may not be due yet."""
        return self.site.last_of(self.site.named(cell, None)).name

    def reaches_into(self, cell: str, box: Box) -> bool:
        """Whether a block of the cell may have a sensor in the box. Any may, if edits have moved sensors."""
        plan = self.site.named(cell, None)
        edited = self.site.last_of(plan).parts["city"] is not plan.parts["city"]
        return edited or bool(len(self.index(cell, plan.name).sensors_in(box)))

    def has_ended(self, cell: str) -> bool:
        """Whether a later plan follows the cell's. That plan may not be due yet."""
        return self.site.span(cell)[1] < FOREVER

    def knows(self, cell: str) -> bool:
        try:
            return bool(self.site.cell(cell))
        except KeyError:
            return False

    def cells_over(self, first: int, end: int) -> list[tuple[str, int, int]]:
        """Each cell that has a part in the windows [first, end), with that part. Oldest first."""
        spans = ((cell.id, *self.site.span(cell.id)) for plan in self.site.plans for cell in plan.cells)
        parts = ((cell, max(first, start), min(end, stop)) for cell, start, stop in spans)
        return [(cell, start, stop) for cell, start, stop in parts if start < stop]
