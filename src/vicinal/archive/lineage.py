"""How the archive's generations relate to one replica's blocks. Every call blocks.

Serials order two blocks only within one history, and nodes that have all lost their disks begin another. So a
block *covers* another if it has absorbed every report that the other has, and only such a block may take the
other's place, on a disk or in the archive. A generation that has a retracted block is *void*.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from vicinal.archive import manifest
from vicinal.archive.archive import Archive
from vicinal.archive.lost_changes import is_awaited, renamed
from vicinal.archive.progress import Progress
from vicinal.archive.reader import rebuilt
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.take_up import Awaited, Forked
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.intervals import Interval
from vicinal.core.settings.configuration import Name
from vicinal.core.threads import ahead
from vicinal.core.timing import FOREVER, SPAN
from vicinal.replication.pack import split_ids
from vicinal.replication.store import Value
from vicinal.replication.timeline import Retraction
from vicinal.results.index import Index
from vicinal.site.chain import Chain
from vicinal.storage.reader import BlockReader


@dataclass(frozen=True)
class Lineage:
    archive: Archive
    cell: str
    blocks: BlockReader
    index_of: Callable[[Name | None], Index]
    retractions: Sequence[Retraction]
    cells: Mapping[str, Interval]
    """The windows of all that the site has."""
    chain: Chain

    def standing(self, found: ArchivedSpan) -> dict[int, int]:
        """The serials of its blocks that are not retracted."""
        serials = found.manifest.serials.items()
        return {w: s for w, s in serials if not any(each.voids(w, s) for each in self.retractions)}

    def void(self, span: int) -> list[ArchivedSpan]:
        return self.archive.void(self.cell, span, self.retractions)

    def spans_ahead(self, listed: Progress, first: int, end: int, doubtful: Sequence[Interval]) -> list[int]:
        """The spans among these windows of which the archive may have more than the replica, newest first."""

        def is_doubtful(span: int) -> bool:
            return any(low < (span + 1) * SPAN and span * SPAN < high for low, high in doubtful)

        own, numbers, current = {}, {}, listed.current
        for held in self.blocks.held(0, FOREVER):
            own[held.span.number] = held.span
            numbers[held.span.number] = (
                manifest.number_of(held.evicted.pointer.generation)
                if held.evicted and held.evicted.pointer.digest == held.span.digest
                else sum(held.span.serials().values())
            )

        def is_ahead(span: int) -> bool:
            for found in self.archive.in_any_store(self.cell, span):
                if span in own and found.generation.digest == own[span].digest and not is_doubtful(span):
                    return False
                with suppress(Damaged):
                    serials = self.standing(found)
                    if any(span not in own or s > own[span].serial(w) for w, s in serials.items()):
                        return True
                    return is_doubtful(span) and bool(serials and self._lacking(found, max(serials)))
            return False

        spans = [
            span
            for span in sorted(self.archive.spans(self.cell), reverse=True)
            if first < (span + 1) * SPAN
            and span * SPAN < end
            and (current.get(span) != numbers.get(span, -1) or is_doubtful(span))
        ]
        looks = ahead(partial(is_ahead, span) for span in spans)
        later = {span for span, is_later in zip(spans, looks, strict=True) if is_later}
        return sorted(later.union(self._of_awaited_plans()), reverse=True)

    def successor(self, span: int) -> ArchivedSpan | None:
        """The newest generation, if the replica lacks some of it, and a stub could bring all of that."""
        for found in self.archive.in_any_store(self.cell, span)[:1]:
            lacking, own = self._lacking(found), self._serials(span)
            serials = self.standing(found)
            is_readable = all(self._knows(part.configuration) for part in found.manifest.parts)
            if lacking and is_readable and serials == found.manifest.serials:
                fits = all(may and serials[w] > own.get(w, 0) for w, may in lacking.items())
                return found if fits else None
        return None

    def values_to_take(self, first: int) -> Iterator[Value]:
        """From here to the span's end: the archive's blocks that cover the replica's, and have more."""
        for found in self.archive.in_any_store(self.cell, first // SPAN)[:1]:
            for window, may in self._lacking(found, first).items() if found.has_windows else ():
                if may:
                    value = rebuilt(self.cell, found, window)
                    origin = next(self._stand_in(p) for p in found.manifest.parts if window in p.windows)
                    yield renamed(value, origin) if origin else value

    def require_descent(self, span: int) -> None:
        """Raises `Forked` if the archive has something of the span that the replica lacks."""
        for found in self.archive.in_any_store(self.cell, span):
            with suppress(Damaged):  # What cannot be read can only be mended by replacing it.
                if self._lacking(found):
                    fork = Awaited if any(map(self._is_awaited, found.manifest.parts)) else Forked
                    raise fork(manifest.span_folder(self.cell, span, self.archive.timing))
        if cell := self._of_awaited_plans().get(span):
            raise Awaited(manifest.span_folder(cell, span, self.archive.timing))
        if lost := list(self._of_lost_plans(span)):
            for cell, found in lost:  # SQL looks for their cells in only one store.
                if not self.archive.in_all_stores(cell, span):
                    with suppress(Damaged):
                        self.archive.mend(found)
            raise Forked(manifest.span_folder(lost[0][0], span, self.archive.timing))

    def _of_awaited_plans(self) -> dict[int, str]:
        """The last span of each cell of a recut that may yet end this one, with that cell."""
        is_last, spans = self.cells[self.cell][1] == FOREVER, {}
        for cell in self.archive.cells_but(self.cells, anywhere=True) if is_last else ():
            for span in sorted(self.archive.spans(cell), reverse=True):
                if found := self.archive.in_any_store(cell, span):
                    with suppress(Damaged):
                        if any(map(self._is_awaited, found[0].manifest.parts)):
                            spans[span] = cell
                    break
        return spans

    def _of_lost_plans(self, span: int) -> Iterator[tuple[str, ArchivedSpan]]:
        """Those with any of its windows. A lost recut's cells are unknown, or have a later one's ids.

        One that an earlier release has already replaced is left out, as SQL leaves it out.
        """
        end = self.cells[self.cell][1]
        later = [cell for cell, (first, _) in self.cells.items() if first >= end]
        for cell in (*self.archive.cells_but(self.cells, anywhere=True), *later):
            for found in self.archive.in_any_store(cell, span) if cell != self.cell else ():
                with suppress(Damaged):
                    windows = {window for window in self.standing(found) if window < end}
                    if windows & self._serials(span).keys() and not self._has_archived(span, windows):
                        yield cell, found

    def _has_archived(self, span: int, windows: Iterable[int]) -> bool:
        """Whether the cell has any of these windows in the archive."""
        for found in self.archive.in_any_store(self.cell, span):
            with suppress(Damaged):
                if self.standing(found).keys() & windows:
                    return True
        return False

    def _serials(self, span: int) -> dict[int, int]:
        return self.blocks.serials(span * SPAN, (span + 1) * SPAN)

    def _lacking(self, found: ArchivedSpan, first: int = 0) -> dict[int, bool]:
        """The windows of which it has more than the replica, and whether its block may take their place."""
        span, lacking = found.manifest.span, {}
        serials, own = self.standing(found), self._serials(span)
        theirs, ours = found.used(first) if found.has_windows else {}, self._used(span, first)
        for part in found.manifest.parts:
            is_readable = self._knows(part.configuration) or bool(self._stand_in(part))
            for window in (w for w in part.windows if w >= first and w in serials):
                there, here = (set(split_ids(each.get(window, b""))) for each in (theirs, ours))
                if serials[window] > own.get(window, 0) or (window in ours and not there <= here):
                    lacking[window] = is_readable and (window not in theirs or here <= there)
        return lacking

    def _used(self, span: int, first: int) -> dict[int, bytes]:
        """Of the replica's blocks. Those of a stub whose generation is gone are left out."""
        used = {}
        for held in self.blocks.held(span * SPAN, (span + 1) * SPAN):
            if held.evicted and not held.evicted.pointer.expired:
                with suppress(Damaged):
                    generation = manifest.Generation.parse(held.evicted.pointer.generation)
                    stubbed = self.archive.open(self.cell, span, generation).used()
                    used = {window: stubbed[window] for window in held.evicted.span.serials()}
            for window, serial in held.local.serials(first).items():
                if held.is_on_disk(window) and (value := self.blocks.value(window, serial)):
                    used[window] = value.used
        return used

    def _is_awaited(self, part: manifest.Part) -> bool:
        return is_awaited(self.chain, part.configuration, part.windows[0])

    def _stand_in(self, part: manifest.Part) -> Name | None:
        """The origin under which its blocks are taken up, if their own configuration has been given up."""
        if not part.origin or self._knows(part.configuration) or self._is_awaited(part):
            return None
        return part.origin if self._knows(part.origin) else None

    def _knows(self, configuration: Name | None) -> bool:
        try:
            self.index_of(configuration)
        except Unavailable:
            return False
        return True
