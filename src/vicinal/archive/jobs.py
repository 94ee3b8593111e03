"""What `archiver.Jobs` asks for, on real stores and one replica's files. Every call blocks."""

import itertools
from bisect import bisect
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from vicinal.alerts.state import decode
from vicinal.archive import encoding, manifest, progress
from vicinal.archive.archive import Archive
from vicinal.archive.archiver import LAST_STATE_LEVEL, Audited, Uploaded
from vicinal.archive.audit import audit
from vicinal.archive.extension import extended
from vicinal.archive.lineage import Lineage
from vicinal.archive.lost_changes import origin_of
from vicinal.archive.manifest import Generation, Manifest
from vicinal.archive.ownership import Foreign
from vicinal.archive.progress import CellProgress, Progress
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.tables import records
from vicinal.archive.tables.blocks import Fingerprint
from vicinal.core import levels
from vicinal.core.errors import Damaged
from vicinal.core.intervals import Interval
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.settings.configuration import Name
from vicinal.core.threads import ahead
from vicinal.core.timing import SPAN
from vicinal.replication.store import Claim, Pointer, Stub, Value, awaits_revision, digest_of
from vicinal.replication.timeline import Retraction
from vicinal.results.codec import decode_summary
from vicinal.results.index import Index
from vicinal.site.chain import Chain
from vicinal.storage.database import FileDamaged
from vicinal.storage.files import CellFiles
from vicinal.storage.reader import BlockReader
from vicinal.storage.scrub_order import next_spans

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
    chain: Chain
    retractions: Sequence[Retraction] = ()
    level: int = levels.NEWEST
    home: int = 0
    old_home: int = 0

    @property
    def _lineage(self) -> Lineage:
        about = self.cell, self.blocks, self.index_of, self.retractions, self.cells, self.chain
        return Lineage(self.archive, *about)

    def survey(self, claims: Sequence[Claim]) -> dict[int, Uploaded]:
        def look(claim: Claim) -> Uploaded | None:
            found = self._standing(claim.first // SPAN)
            for span in found:
                if span.generation.digest == claim.digest:
                    return Uploaded(_pointer_to(span), claim.end)
            for span in found:
                with suppress(Damaged):
                    return Uploaded(_pointer_to(span), max(span.manifest.serials) + 1)
            return None

        self.archive.claim()
        with ThreadPoolExecutor(SURVEY_THREADS) as pool:
            looks = zip(claims, pool.map(look, claims), strict=True)
            spans = {claim.first // SPAN: uploaded for claim, uploaded in looks if uploaded}
        if not self.is_copy():
            return spans
        # Nodes write a manifest last, but whoever copied the store may not have.
        audited = self.audit({span: each.pointer for span, each in spans.items()})
        return {span: each for span, each in spans.items() if not audited[span].lacking}

    def upload(self, claim: Claim) -> Pointer | None:
        self.archive.claim()
        try:
            if not (span := self._matching(claim)):
                self._lineage.require_descent(claim.first // SPAN)
                span = self.archive.upload(self._extension(claim) or self._encoded(self._own_values(claim)))
        except (_Changed, FileDamaged):  # The replica's own scrub mends its disk.
            return None
        return _pointer_to(span)

    def stub(self, span: int, pointer: Pointer | None, summaries: bool, expired: bool) -> Stub:
        self.archive.claim()
        found = [self._open(span, pointer)] if pointer else self._standing(span)
        if not found:
            raise Damaged(f"{self._folder(span)} has no manifest")
        self.archive.mend(opened := found[0])
        if expired and not (opened.has_windows and self._needs_windows(opened)):
            opened = self.archive.without_windows(self._cut_for_zone(opened))
        kept = opened.summaries(span * SPAN, (span + 1) * SPAN) if summaries and opened.has_windows else {}
        return Stub(span, opened.manifest.serials, _pointer_to(opened, bool(kept)), kept)

    def _needs_windows(self, span: ArchivedSpan) -> bool:
        """If the cell ends amid its windows, after a recut that a restore had lost, so does an hour."""
        windows = span.manifest.serials
        return min(windows) < self.cells[self.cell][1] <= max(windows) or span.is_half_loaded()

    def audit(self, pointers: Mapping[int, Pointer]) -> dict[int, Audited]:
        return audit(
            self.archive, self.cell, {span: self._open(span, each) for span, each in pointers.items()}
        )

    def next_to_scrub(self, spans: Collection[int], count: int) -> list[int]:
        return next_spans(CellFiles(self.data_dir, self.cell).archive_scrubbed, spans, count)

    def is_safe(self) -> bool:
        counts = [not store.is_on_own_disk(self.data_dir) for store in self.archive.copies.stores]
        return counts[0] and (self.settings.durable or sum(counts) > 1)

    def values(self, first: int, end: int) -> list[Value]:
        spans = self.blocks.held(first, end)
        evicted = (w for held in spans for w in held.span.serials(first, end) if not held.is_on_disk(w))
        return _page(filter(None, map(self.blocks.value, evicted)))

    def spans_ahead(self, first: int, end: int, doubtful: Sequence[Interval]) -> list[int]:
        with suppress(Foreign):
            if (listed := self._stored_progress()) == Progress([], []):
                self.archive.claim()  # A bare mount point must not pass for an empty store.
            return self._lineage.spans_ahead(listed, first, end, doubtful)
        return []

    def successor(self, span: int) -> Pointer | None:
        return _pointer_to(found) if (found := self._lineage.successor(span)) else None

    def values_to_take(self, first: int, end: int) -> list[Value]:
        if not (page := _page(self._lineage.values_to_take(first)) if first < end else []):
            self._lineage.require_descent((end - 1) // SPAN)
        return page

    def delete_superseded(self, span: int, newest: Pointer, kept: Collection[str]) -> None:
        self.archive.claim()
        self.archive.delete_superseded(self._open(span, newest), self._folder(span), kept)
        for void in self._lineage.void(span):
            if str(void.generation) not in (*kept, newest.generation):
                self.archive.mend(self._open(span, newest))
                self.archive.delete(void)

    def delete_before(self, span: int) -> None:
        self.archive.claim()
        self.archive.delete_before(self.cell, span)

    def mark_retracted(self) -> None:
        self.archive.claim()
        self._marked_void()

    def _marked_void(self) -> dict[int, list[ArchivedSpan]]:
        spans = self.archive.spans(self.cell) if self.retractions else ()
        void = {span: self._lineage.void(span) for span in spans}
        for generation in itertools.chain(*void.values()):
            self.archive.copies.keep(generation.name_of(manifest.RETRACTED), b"\n")
        return void

    def publish(self, view: Progress, uploaded: Collection[int] = (), is_whole: bool = True) -> Progress:
        self.archive.claim()
        archive, stored = self.archive, self._stored_progress()
        own, listed = view.current, stored.current
        void = defaultdict(list, self._marked_void())

        def is_void(span: int, number: int) -> bool:
            if void[span] and not number:
                return not self._standing(span)
            return any(each.generation.number == number for each in void[span])

        def is_withdrawn(span: int, number: int) -> bool:
            """Whether it is gone, and was not of the history that a majority now has."""
            if not (span in uploaded and number > own.get(span, number)):
                return False
            return all(each.generation.number < number for each in archive.in_any_store(self.cell, span))

        view = view.without([span for span in own if is_void(span, own[span])])
        stored = stored.without([n for n in listed if is_void(n, listed[n]) or is_withdrawn(n, listed[n])])
        merged = view.merged(stored, archive.timing, self._manifests)
        home = self.home if is_whole else self._stored_home()
        document = CellProgress(archive.site, self.cell, archive.timing, dict(self.cells), merged, home=home)
        for store in archive.copies.stores:
            store.put(progress.name_of(self.cell), progress.encode(document, self.level))
        return merged

    def _manifests(self, numbers: Mapping[int, int]) -> Iterator[Manifest]:
        """Of each span's newest generation that every store has, unless its number is below the given one."""

        def newest(span: int) -> Manifest | None:
            for found in self._standing(span):
                with suppress(Damaged):
                    return found.manifest if found.generation.number >= numbers[span] else None
            return None

        return filter(None, ahead(partial(newest, span) for span in numbers))

    def is_concluded(self) -> bool:
        """Whether the cell's last window alone says how its alerts stood in the end.

        A gap from window 0 is the time before the site began, which told nothing.
        """
        end = self.cells[self.cell][1]
        states = (decode(decode_summary(each).alerts) for _, _, each in self.blocks.summaries(end - 1, end))
        return bool(self.blocks.expired(end - 1, end)) or any(
            each and each.is_checkpoint and not any(first for first, _ in each.gaps) for each in states
        )

    def is_copy(self) -> bool:
        return self._stored_home() not in (0, self.home)

    def _stored_home(self) -> int:
        with suppress(Damaged):
            if found := self.archive.progress(self.cell):
                return found.home_or(self.old_home)
        return 0

    def _stored_progress(self) -> Progress:
        """A floor among retracted windows was set by the wrong clocks, and is dropped."""
        with suppress(Damaged):
            if found := self.archive.progress(self.cell):
                misdated = any(each.covers(found.progress.deleted_before) for each in self.retractions)
                return replace(found.progress, deleted_before=0) if misdated else found.progress
        return Progress([], [])

    def _standing(self, span: int) -> list[ArchivedSpan]:
        """The generations that every store has, and that are not void. Newest first."""
        void = {each.generation for each in self._lineage.void(span)}
        return [each for each in self.archive.in_all_stores(self.cell, span) if each.generation not in void]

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

    def _cut_for_zone(self, span: ArchivedSpan) -> ArchivedSpan:
        """The same blocks with the hours of `time_zone`, if there are still windows to make them from.

        A cell's last span also needs its last state, which earlier releases left out.
        """
        archive, zone, listed = self.archive, self.settings.time_zone, span.manifest
        cuts, last = encoding.cuts_of(listed.span, archive.timing, zone), self.cells[self.cell][1] - 1

        def has_state(found: ArchivedSpan) -> bool:
            kept = records.read(found.fetch(manifest.RECORDS)).get(last)
            return bool(kept and kept.alerts)

        def is_fit(found: ArchivedSpan) -> bool:
            needs_state = last in listed.serials and self.level >= LAST_STATE_LEVEL
            return found.is_cut_at(cuts) and (not needs_state or has_state(found))

        if is_fit(span):
            return span
        source = span
        for twin in self._standing(listed.span):
            with suppress(Damaged):
                if twin.manifest.fingerprint == listed.fingerprint:
                    archive.mend(twin)
                    if is_fit(twin):
                        return twin
                    source = twin if twin.has_windows else source
        if not source.has_windows:
            return span
        return archive.upload(self._encoded(itertools.chain.from_iterable(source.values())))

    def _encoded(self, values: Iterable[Value]) -> encoding.Upload:
        upload = encoding.encode(self.archive.site, self.cell, values, self.index_of, self.settings.time_zone)
        parts = upload.manifest.parts
        parts[:] = [replace(p, origin=origin_of(self.chain, self.cell, p.configuration)) for p in parts]
        return upload

    def _extension(self, claim: Claim) -> encoding.Upload | None:
        """If the span has expired, and a load has since added windows to the others: the hours of all."""
        span = claim.first // SPAN
        if not ((stub := self.blocks.evicted().get(span)) and stub.pointer.expired):
            return None
        expired = self._open(span, stub.pointer)
        windows = sorted(serials := expired.manifest.serials)
        if not self.blocks.serials(windows[0], windows[-1] + 1).items() >= serials.items():
            return None
        additions = []
        for _, side in itertools.groupby(
            self._own_values(claim, serials), lambda v: bisect(windows, v.window)
        ):
            values = list(side)
            if any(awaits_revision(each.used) for each in values):
                raise _Changed
            additions.append(self._encoded(values))
        return extended(expired, additions, self.index_of) if additions else None

    def _own_values(self, claim: Claim, but: Collection[int] = ()) -> Iterator[Value]:
        serials = self.blocks.serials(claim.first, claim.end)
        if digest_of(serials.items()) != claim.digest:
            raise _Changed
        for window, serial in (each for each in serials.items() if each[0] not in but):
            value = self.blocks.value(window, serial)
            if value is None or value.serial != serial:
                raise _Changed
            yield value

    def _open(self, span: int, pointer: Pointer) -> ArchivedSpan:
        return self.archive.open(self.cell, span, Generation.parse(pointer.generation), not pointer.expired)

    def _folder(self, span: int) -> str:
        return manifest.span_folder(self.cell, span, self.archive.timing)


def _page(values: Iterator[Value]) -> list[Value]:
    page, size = list[Value](), 0
    while size < PAGE_BYTES and (value := next(values, None)):
        page.append(value)
        size += len(value.summary) + len(value.detail)
    return page


def _pointer_to(span: ArchivedSpan, summaries: bool = False) -> Pointer:
    return Pointer(str(span.generation), span.generation.digest, summaries, expired=not span.has_windows)
