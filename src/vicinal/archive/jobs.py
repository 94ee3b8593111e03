"""What `archiver.Jobs` asks for, on real stores and one replica's files. Every call blocks."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from vicinal.archive import documents, encoding, manifest, progress
from vicinal.archive.archive import Archive
from vicinal.archive.archiver import Uploaded
from vicinal.archive.manifest import Generation
from vicinal.archive.progress import CellProgress, Progress
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.tables.blocks import Fingerprint
from vicinal.core.archive_settings import ArchiveSettings
from vicinal.core.configuration import Name
from vicinal.core.errors import Damaged
from vicinal.core.intervals import Interval
from vicinal.core.timing import SPAN
from vicinal.replication.store import Claim, Pointer, Stub, Value, digest_of
from vicinal.results.index import Index
from vicinal.storage.database import FileDamaged
from vicinal.storage.reader import BlockReader

SURVEY_THREADS = 8
PAGE_BYTES = 2 << 20


class _Changed(Exception):
    """The replica no longer has the blocks that were claimed."""


@dataclass(frozen=True)
class CellJobs:
    archive: Archive
    settings: ArchiveSettings
    data_dir: Path
    cell: str
    blocks: BlockReader
    index_of: Callable[[Name | None], Index]
    cells: Mapping[str, Interval]

    def survey(self, claims: Sequence[Claim]) -> dict[int, Uploaded]:
        def look(claim: Claim) -> Uploaded | None:
            found = self.archive.in_all_stores(self.cell, claim.first // SPAN)
            for span in found:
                if span.generation.digest == claim.digest:
                    return Uploaded(
                        _pointer_to(span), claim.end, span.generation.number < found[0].generation.number
                    )
            for span in found:
                with suppress(Damaged):
                    return Uploaded(_pointer_to(span), max(span.manifest.serials) + 1)
            return None

        self.archive.claim()
        with ThreadPoolExecutor(SURVEY_THREADS) as pool:
            looks = zip(claims, pool.map(look, claims), strict=True)
            return {claim.first // SPAN: uploaded for claim, uploaded in looks if uploaded}

    def upload(self, claim: Claim) -> Pointer | None:
        self.archive.claim()
        try:
            if not (span := self._matching(claim)):
                values, zone = self._own_values(claim), self.settings.time_zone
                span = self.archive.upload(
                    encoding.encode(self.archive.site, self.cell, values, self.index_of, zone)
                )
        except (_Changed, FileDamaged):  # The replica's own scrub mends its disk.
            return None
        return _pointer_to(span)

    def stub(self, span: int, pointer: Pointer | None, summaries: bool, expired: bool) -> Stub:
        found = [self._open(span, pointer)] if pointer else self.archive.in_all_stores(self.cell, span)
        if not found:
            raise Damaged(f"{self._folder(span)} has no manifest")
        self.archive.mend(opened := found[0])
        if expired and opened.has_windows and not opened.is_half_loaded():
            opened = self.archive.without_windows(opened)
        kept = opened.summaries(span * SPAN, (span + 1) * SPAN) if summaries and opened.has_windows else {}
        return Stub(span, opened.manifest.serials, _pointer_to(opened, bool(kept)), kept)

    def is_safe(self) -> bool:
        counts = [not store.is_on_own_disk(self.data_dir) for store in self.archive.copies.stores]
        return counts[0] and (self.settings.durable or sum(counts) > 1)

    def values(self, first: int, end: int) -> list[Value]:
        page, size = list[Value](), 0
        for held in self.blocks.held(first, end):
            for window in held.span.serials(first, end):
                if size < PAGE_BYTES and not held.is_on_disk(window) and (value := self.blocks.value(window)):
                    page.append(value)
                    size += len(value.summary) + len(value.detail)
        return page

    def delete_superseded(self, span: int, newest: Pointer, kept: Collection[str]) -> None:
        self.archive.claim()
        self.archive.delete_superseded(self._open(span, newest), self._folder(span), kept)

    def delete_before(self, span: int) -> None:
        self.archive.claim()
        self.archive.delete_before(self.cell, span)

    def publish(self, reached: Progress) -> None:
        self.archive.claim()
        document = CellProgress(self.archive.site, self.cell, self.archive.timing, dict(self.cells), reached)
        for store in self.archive.copies.stores:
            store.put(progress.name_of(self.cell), documents.encode(document))

    def _matching(self, claim: Claim) -> ArchivedSpan | None:
        """A generation that every store holds whole, and from which this replica's own blocks come back."""
        for span in self.archive.in_all_stores(self.cell, claim.first // SPAN):
            if span.has_windows and span.generation.digest == claim.digest:
                own = str(Fingerprint(self._own_values(claim)))
                with suppress(Damaged):
                    self.archive.mend(span)
                    if span.manifest.fingerprint == own:
                        self.archive.check_blocks(span)
                        return span
        return None

    def _own_values(self, claim: Claim) -> Iterator[Value]:
        serials = self.blocks.serials(claim.first, claim.end)
        if digest_of(serials.items()) != claim.digest:
            raise _Changed
        for window, serial in serials.items():
            value = self.blocks.value(window, serial)
            if value is None or value.serial != serial:
                raise _Changed
            yield value

    def _open(self, span: int, pointer: Pointer) -> ArchivedSpan:
        return self.archive.open(self.cell, span, Generation.parse(pointer.generation), not pointer.expired)

    def _folder(self, span: int) -> str:
        return manifest.span_folder(self.cell, span, self.archive.timing)


def _pointer_to(span: ArchivedSpan, summaries: bool = False) -> Pointer:
    return Pointer(str(span.generation), span.generation.digest, summaries, expired=not span.has_windows)
