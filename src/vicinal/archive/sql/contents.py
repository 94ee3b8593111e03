"""Which spans an archive has, as of one query."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import takewhile
from typing import NamedTuple

from msgspec.structs import replace

from vicinal.archive import manifest
from vicinal.archive.archive import Archive, cells_of, retractions_of
from vicinal.archive.homes import homes_of, latest_home, old_home
from vicinal.archive.progress import EDITION, CellProgress, Progress
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.store import ObjectStore
from vicinal.core.errors import Damaged, InputError, Unavailable, VicinalError
from vicinal.core.intervals import Interval, joined
from vicinal.core.threads import ahead
from vicinal.core.timing import FOREVER, SPAN
from vicinal.replication.timeline import Retraction
from vicinal.replication.trust import Windows
from vicinal.site.site import Site

_Found = tuple[manifest.Generation, bool]
"""A generation, and whether it still has its windows."""


class CellSpan(NamedTuple):
    span: int
    cell: str


class Contents:
    def __init__(
        self, archive: Archive, cells: Mapping[str, Interval], retractions: Sequence[Retraction] = ()
    ) -> None:
        """`cells` has the windows of those that the site's folder knows. The archive may know later ones.

        The `retractions` are the folder's too, since a store that was down has not been told of them.
        """
        self.archive, self.cells, self._retractions = archive, dict(cells), retractions
        self._ends = {cell: end for cell, (_, end) in cells.items()}
        self._found: dict[str, Progress | None] = {}
        self._written: list[CellProgress] = []
        self._generations: dict[CellSpan, _Found | None] = {}
        while unread := sorted(self.cells.keys() - self._found.keys()):
            reads = (partial(self._progress, cell) for cell in unread)
            for cell, found in zip(unread, ahead(reads), strict=True):
                self._found[cell] = found.progress if found else None
                self._written += [found] if found and found.progress.spans else []
                for other, (first, end) in found.cells.items() if found else ():
                    self.cells[other] = first, min(end, self.cells.get(other, (0, FOREVER))[1])
                    if other == cell:
                        self._ends[cell] = min(end, self.end_of(cell))
        self._site_cells = dict(self.cells)
        self._add_lost()
        self._current = {cell: found.current for cell, found in self._found.items() if found}
        self._unfinished: dict[str, list[Interval]] = {}

    @classmethod
    def of(cls, site: Site, on_nodes: Iterable[Retraction] = ()) -> "Contents":
        """After a move it is the former store's, until the nodes have brought the copy up to that.

        Both the folder and the store may have missed one of the retractions that are `on_nodes`.
        """
        retractions = list(dict.fromkeys([*retractions_of(site), *on_nodes]))
        contents = cls(Archive.of(site), cells_of(site), retractions)
        homes = homes_of(site)
        present = [latest_home(site, each) for each in (site.archive.stores if site.archive else ())]
        former = list(takewhile(lambda home: home != present[0], homes))
        if contents._homes(site).difference(present).isdisjoint(former):
            return contents
        with suppress(VicinalError):
            for home in reversed(former):
                earlier = cls(Archive.of(site, addresses=[homes[home]]), contents._site_cells, retractions)
                if home in earlier._homes(site):
                    return earlier
        raise Unavailable(
            "the nodes have yet to check the archive's new store, and the former one cannot be read; "
            "try again once `vicinal status` is healthy"
        )

    def _homes(self, site: Site) -> set[int]:
        old = old_home(site)
        return {each.home_or(old) for each in self._written}

    def _progress(self, cell: str) -> CellProgress | None:
        """Put right by the spans themselves, since a write that was held up can replace a later one."""
        if not (found := self.archive.progress(cell)):
            return None
        progress, listed = found.progress, found.progress.current
        spans_in = partial(self.archive.spans_in, cell=cell)
        unlisted = self.archive.copies.read(spans_in) - listed.keys() if found.edition >= EDITION else set()
        added = []
        for span in (each for each in unlisted if each >= progress.deleted_before // SPAN):
            every = self.archive.copies.read(partial(self.archive.generations, cell=cell, span=span))
            with suppress(Damaged):  # Retention is deleting it.
                if every and (newest := self._newest(CellSpan(span, cell), next(iter(every)).number)):
                    added.append(self.archive.open(cell, span, *newest).manifest)
        void = (span for span in listed if self.archive.void(cell, span, self._retractions))
        withdrawn = [span for span in void if not self._newest(CellSpan(span, cell), listed[span])]
        return replace(found, progress=progress.adding(added).without(withdrawn))

    def _add_lost(self) -> None:
        """Allows for the spans of a recut that a restore has lost. A later one may have its cells' ids."""
        for cell, (first, _) in self._site_cells.items():
            if (progress := self._found[cell]) and progress.spans and progress.spans[0][0] < first // SPAN:
                self._found[cell] = self._unreplaced(cell, progress, first // SPAN)
        for cell in self.archive.cells_but(self._site_cells):
            if self.archive.spans(cell) and (found := self._progress(cell)):
                progress, (first, end) = self._unreplaced(cell, found.progress, FOREVER), found.cells[cell]
                if progress.spans:
                    self._found[cell] = progress
                    self.cells[cell] = first, min(end, progress.spans[-1][1] * SPAN)

    def _unreplaced(self, cell: str, progress: Progress, before: int) -> Progress:
        """Without those of the spans `before` that one which the site has archived or deleted since."""
        own = {name: each for name in self._site_cells if (each := self._found[name])}
        kept = max((each.deleted_before for each in own.values()), default=0)
        currents = {name: each.current for name, each in own.items()}
        firsts = {name: first // SPAN for name, (first, _) in self._site_cells.items()}

        def windows(place: CellSpan, number: int) -> set[int]:
            newest = self._newest(place, number)
            return set(self.archive.open(place.cell, place.span, *newest).manifest.serials if newest else ())

        def is_replaced(span: int) -> bool:
            rivals = (
                windows(CellSpan(span, name), its[span])
                for name, its in currents.items()
                if span in its and span >= firsts[name]
            )
            return any(each & windows(CellSpan(span, cell), listed[span]) for each in rivals)

        present, listed = self.archive.spans(cell), progress.current
        lost = [span for span in listed if span < before]
        gone = [span for span in lost if span not in present or span < kept // SPAN or is_replaced(span)]
        if gone == lost:
            return progress.listing({span: listed[span] for span in listed.keys() - lost})
        return replace(progress, deleted_before=kept).without(gone)

    def spans(self) -> list[CellSpan]:
        """Oldest first. Nodes note their progress as they start, so a store with none is the wrong one."""
        if not any(self._found.values()):
            url = self.archive.copies.stores[0].url
            raise InputError(f"no node has written to {url}; check the url, and see `vicinal status`")
        places = (CellSpan(span, cell) for cell, current in self._current.items() for span in current)
        return sorted(each for each in places if each.span * SPAN < self.end_of(each.cell))

    def end_of(self, cell: str) -> int:
        """A cell goes on past this window while a restore has lost the recut. Those results do not count."""
        return self._ends.get(cell, FOREVER)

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

    def is_whole(self, cell: str, first: int, end: int) -> bool:
        """Whether the cell's part of these windows can be summed: it is all archived, and none is deleted."""
        if cell not in self._unfinished:
            found = self._found[cell] or Progress([], [])
            waiting = Windows.of(self.waiting(cell)) - Windows.of(found.reached)
            self._unfinished[cell] = [(0, found.deleted_before), *waiting.ranges]
        return not any(low < end and first < high for low, high in self._unfinished[cell])

    def open(self, place: CellSpan) -> ArchivedSpan | None:
        """The newest generation, which is not before the one that the progress names. All scans agree.

        None if that one has since been retracted, and there is no other yet.
        """
        if place not in self._generations:
            newest = self._newest(place, self._current[place.cell][place.span])
            self._generations.setdefault(place, newest and self._ending_with_cell(place, newest))
        found = self._generations[place]
        return self.archive.open(place.cell, place.span, *found) if found else None

    def _ending_with_cell(self, place: CellSpan, newest: _Found) -> _Found:
        """If that generation goes past the cell's end: one with a lower number that has all the rest."""
        end = self.end_of(place.cell)
        if end >= (place.span + 1) * SPAN:
            return newest
        serials = self.archive.open(place.cell, place.span, *newest).manifest.serials
        if max(serials) < end:
            return newest
        void = {each.generation for each in self.archive.void(place.cell, place.span, self._retractions)}
        for each in self.archive.in_any_store(place.cell, place.span):
            with suppress(Damaged):
                own = each.manifest.serials
                covers = all(own.get(w, 0) >= serial for w, serial in serials.items() if w < end)
                if covers and max(own) < end and each.generation not in void:
                    return each.generation, each.has_windows
        return newest

    def _newest(self, place: CellSpan, number: int) -> _Found | None:
        void = {each.generation for each in self.archive.void(place.cell, place.span, self._retractions)}

        def newest(store: ObjectStore) -> _Found | None:
            generations = partial(self.archive.generations, store, place.cell, place.span)
            for found in generations(retracted=False).items():
                if found[0].number >= number and found[0] not in void:
                    return found
            if any(number in (0, each.number) for each in generations()):
                return None
            folder = manifest.span_folder(place.cell, place.span, self.archive.timing)
            raise Damaged(f"{store.url} has lost the manifest in {folder}")

        return self.archive.copies.read(newest)
