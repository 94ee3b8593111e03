"""Which spans an archive has, as of one query."""

from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

from vicinal.archive import documents, manifest, progress
from vicinal.archive.archive import Archive
from vicinal.archive.progress import CellProgress, Progress
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.store import Missing, ObjectStore
from vicinal.core.errors import Damaged, InputError
from vicinal.core.intervals import Interval, joined
from vicinal.core.threads import ahead
from vicinal.core.timing import FOREVER, SPAN


class CellSpan(NamedTuple):
    span: int
    cell: str


class Contents:
    def __init__(self, archive: Archive, cells: Mapping[str, Interval]) -> None:
        """`cells` has the windows of those that the site's folder knows. The archive may know later ones."""
        self.archive, self.cells = archive, dict(cells)
        self._found: dict[str, Progress | None] = {}
        self._generations: dict[CellSpan, tuple[manifest.Generation, bool]] = {}
        while unread := sorted(self.cells.keys() - self._found.keys()):
            reads = (partial(archive.copies.read, partial(self._read_progress, cell)) for cell in unread)
            for cell, found in zip(unread, ahead(reads), strict=True):
                self._found[cell] = found.progress if found else None
                for other, (first, end) in found.cells.items() if found else ():
                    self.cells[other] = first, min(end, self.cells.get(other, (0, FOREVER))[1])

    def spans(self) -> list[CellSpan]:
        """Oldest first. Nodes note their progress as they start, so a store with none is the wrong one."""
        if not any(self._found.values()):
            url = self.archive.copies.stores[0].url
            raise InputError(f"no node has written to {url}; check the url, and see `vicinal status`")
        listed = ((cell, each) for cell, found in self._found.items() if found for each in found.spans)
        return sorted(CellSpan(span, cell) for cell, interval in listed for span in range(*interval))

    def waiting(self, cell: str) -> list[Interval]:
        """The cell's windows that the archive may yet get."""
        found, (first, end) = self._found[cell], self.cells[cell]
        return joined((low, min(high, end)) for low, high in (found.waiting if found else [(first, end)]))

    def complete_before(self, cell: str) -> int:
        """The archive has all of the cell's windows before this one."""
        return min((first for first, _ in self.waiting(cell)), default=FOREVER)

    def complete_until_s(self) -> int | None:
        """The same of all cells, as a time. None if that leaves nothing."""
        window = min(map(self.complete_before, self.cells))
        firsts = [found.spans[0][0] * SPAN for found in self._found.values() if found and found.spans]
        return (
            self.archive.timing.start_s(window) if min(firsts, default=FOREVER) < window < FOREVER else None
        )

    def open(self, place: CellSpan) -> ArchivedSpan:
        """The newest generation. All scans of the query get the same."""

        def newest(store: ObjectStore) -> tuple[manifest.Generation, bool]:
            for found in self.archive.generations(store, place.cell, place.span).items():
                return found
            folder = manifest.span_folder(place.cell, place.span, self.archive.timing)
            raise Damaged(f"{store.url} has lost the manifest in {folder}")

        found = self._generations.get(place) or self.archive.copies.read(newest)
        return self.archive.open(place.cell, place.span, *self._generations.setdefault(place, found))

    def _read_progress(self, cell: str, store: ObjectStore) -> CellProgress | None:
        name = progress.name_of(cell)
        try:
            found = documents.decode(store.get(name), CellProgress, name)
        except Missing:
            if any(each.list(manifest.cell_folder(cell)) for each in self.archive.copies.stores):
                raise
            return None
        if found.site != self.archive.site:
            raise InputError(f"{store.url} is the archive of another site")
        if found.cell != cell:
            raise Damaged(f"{name} belongs elsewhere")
        return found
