"""A site's archive: finds, opens, writes, checks and deletes the generations of spans. Every call blocks."""

import re
from collections.abc import Collection, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path

from vicinal.archive import documents, manifest, ownership, progress
from vicinal.archive.copies import Copies
from vicinal.archive.encoding import Upload
from vicinal.archive.manifest import HOURS_MANIFEST, MANIFEST, Generation, parse_object
from vicinal.archive.progress import CellProgress
from vicinal.archive.span import ArchivedSpan, check_sha256
from vicinal.archive.store import HASTY, PATIENT, Missing, ObjectStore, RetryPolicy, open_store
from vicinal.archive.tables import layouts
from vicinal.archive.tables.blocks import Fingerprint
from vicinal.archive.tables.parquet import release_memory
from vicinal.core.errors import Damaged, Refused, Unavailable
from vicinal.core.settings.archive_settings import Address
from vicinal.core.timing import SPAN, Timing
from vicinal.replication.timeline import Retraction
from vicinal.results.index import Index
from vicinal.site import paths
from vicinal.site.site import Site

LAYOUTS_KEPT = 8


def cells_of(site: Site) -> dict[str, tuple[int, int]]:
    """The windows [first, end) of each cell."""
    return {cell.id: site.span(cell.id) for plan in site.plans for cell in plan.cells}


def retractions_of(site: Site) -> list[Retraction]:
    entries = (each.time for each in site.configurations if each.time)
    return [Retraction(*each.retracted, each.void) for each in entries if each.retracted]


class Archive:
    def __init__(self, site: str, timing: Timing, copies: Copies, data_dir: Path | None = None) -> None:
        self.site, self.timing, self.copies, self._data_dir = site, timing, copies, data_dir
        self._index_of = lru_cache(LAYOUTS_KEPT)(self._read_layout)

    @classmethod
    def of(
        cls,
        site: Site,
        retries: RetryPolicy = PATIENT,
        data_dir: Path | None = None,
        addresses: Sequence[Address] = (),
    ) -> "Archive":
        """On these stores, or else those in force. A node, with its `data_dir`, also reads any former one."""
        if not (addresses := addresses or (table.stores if (table := site.archive) else ())):
            raise Unavailable(f"{site.path / paths.SETTINGS} has no [archive] table; give it one, with a url")
        others = [each for each in site.archive_stores() if each not in addresses] if data_dir else []
        copies = Copies(
            [open_store(each, site.path, retries) for each in addresses],
            [open_store(each, site.path, HASTY) for each in others],
        )
        return cls(site.id, site.settings.timing, copies, data_dir)

    def claim(self) -> None:
        """Call it before writing or deleting."""
        for store in self.copies.stores:
            ownership.claim(store, self.site, self._data_dir)

    def open(self, cell: str, span: int, generation: Generation, has_windows: bool = True) -> ArchivedSpan:
        folder = manifest.span_folder(cell, span, self.timing)
        return ArchivedSpan(self.copies, (self.site, cell), folder, generation, has_windows, self._index_of)

    def generations(
        self, store: ObjectStore, cell: str, span: int, retracted: bool = True
    ) -> dict[Generation, bool]:
        """The generations that have a manifest, newest first, and whether each still has its windows."""
        listed = store.list(manifest.span_folder(cell, span, self.timing))
        found = sorted(
            (parsed[0].number, parsed[1] == MANIFEST, changed_s, parsed[0])
            for name, changed_s in listed.items()
            if (parsed := parse_object(name)) and parsed[1] in (MANIFEST, HOURS_MANIFEST)
            if retracted or f"{parsed[0]}.{manifest.RETRACTED}" not in listed
        )
        return dict(reversed({generation: has_windows for _, has_windows, _, generation in found}.items()))

    def in_all_stores(self, cell: str, span: int) -> list[ArchivedSpan]:
        """Newest first."""
        first, *others = (self.generations(store, cell, span) for store in self.copies.stores)
        return [
            self.open(cell, span, generation, has_windows and all(other[generation] for other in others))
            for generation, has_windows in first.items()
            if all(generation in other for other in others)
        ]

    def progress(self, cell: str) -> CellProgress | None:
        """None if the archive has nothing of the cell."""
        name = progress.name_of(cell)

        def checked(store: ObjectStore) -> CellProgress:
            found = documents.decode(store.get(name), CellProgress, name)
            if found.site != self.site:
                raise ownership.Foreign(f"{store.url} is the archive of another site")
            if found.cell != cell:
                raise Damaged(f"{name} belongs elsewhere")
            return found

        try:
            return self.copies.read(checked)
        except Missing:
            if self.spans(cell):
                raise
            return None

    def in_any_store(self, cell: str, span: int) -> list[ArchivedSpan]:
        """Newest first."""
        found = dict[Generation, bool]()
        for listed in self.copies.read_each(lambda store: self.generations(store, cell, span)):
            found |= {
                generation: whole or found.get(generation, False) for generation, whole in listed.items()
            }
        newest_first = sorted(found.items(), key=lambda each: -each[0].number)
        return [self.open(cell, span, *each) for each in newest_first]

    def void(self, cell: str, span: int, retractions: Sequence[Retraction]) -> list[ArchivedSpan]:
        """The generations that have a retracted block."""
        own = [each for each in retractions if each.first < (span + 1) * SPAN and span * SPAN < each.end]
        generations = []
        for found in self.in_any_store(cell, span) if own else ():
            with suppress(Damaged):
                blocks = found.manifest.serials.items()
                if any(each.voids(*block) for each in own for block in blocks):
                    generations.append(found)
        return generations

    def spans(self, cell: str) -> set[int]:
        """Those that have a folder in any store."""
        return set().union(*self.copies.read_each(partial(self.spans_in, cell=cell)))

    def cells_but(self, known: Collection[str], anywhere: bool = False) -> list[str]:
        """The other cells that have spans, as those of a recut that a restore has lost."""
        listed = self.copies.read(lambda store: store.folders(manifest.SPANS))
        for store in self.copies.stores if anywhere and len(self.copies.stores) > 1 else ():
            with suppress(Unavailable):  # Nothing is uploaded to it either.
                listed |= store.folders(manifest.SPANS)
        return sorted(each for each in listed.difference(known) if re.fullmatch(r"p\d+-c\d+", each))

    def spans_in(self, store: ObjectStore, cell: str) -> set[int]:
        named = (manifest.span_named(name, self.timing) for name in store.list(manifest.cell_folder(cell)))
        return {span for span in named if span is not None}

    def upload(self, upload: Upload) -> ArchivedSpan:
        """The manifest goes last, once each file has been read back and the blocks come out as they went in.

        It empties `upload.files`, to make room for that.
        """
        release_memory()
        listed = upload.manifest
        span = self.open(listed.cell, listed.span, Generation.parse(listed.generation), listed.has_windows)
        span.manifest = listed
        for name, data in upload.layouts.items():
            self.copies.keep(name, data)
        for file in list(upload.files):
            self.copies.keep(span.name_of(file), upload.files.pop(file))
        if listed.has_windows:
            self.check_blocks(span)
        self.copies.keep(span.manifest_name, documents.encode(listed))
        return span

    def without_windows(self, span: ArchivedSpan) -> ArchivedSpan:
        """Adds a manifest that lists only the files of hours. It deletes nothing."""
        thinned = span.reopened(has_windows=False)
        thinned.manifest = span.manifest.without_windows()
        self._keep_manifest(thinned)
        return thinned

    def check_blocks(self, span: ArchivedSpan) -> None:
        if str(Fingerprint(value for batch in span.values() for value in batch)) != span.manifest.fingerprint:
            raise Damaged(f"{span.manifest_name} does not give back the blocks that it was made from")

    def mend(self, span: ArchivedSpan) -> None:
        """Afterwards, each store has been seen to hold every object. Raises `Damaged` if none has one."""
        span.manifest = self.copies.find(span.manifest_in)
        hashes = {span.name_of(name): file.sha256 for name, file in span.manifest.files.items()}
        hashes |= {part.layout: Path(part.layout).name for part in span.manifest.parts}
        for name, sha256 in hashes.items():
            self.copies.mend(name, partial(check_sha256, name, sha256))
        self._keep_manifest(span)

    def delete_superseded(self, span: ArchivedSpan, folder: str, kept: Collection[str]) -> None:
        """Deletes the folder's lower generations, but for those that are `kept`, once this one proves whole.

        If it is opened without its windows, they go too.
        """

        def is_superseded(name: str) -> bool:
            if (parsed := parse_object(name)) is None:
                return False
            generation, file = parsed
            unnamed = generation != span.generation and str(generation) not in kept
            if generation.number == span.generation.number and not span.has_windows:
                twin = unnamed and generation.digest == span.generation.digest
                return twin or file in (MANIFEST, *manifest.WINDOW_FILES)
            return generation.number < span.generation.number and unnamed

        doomed = [(store, n) for store in self.copies.stores for n in store.list(folder) if is_superseded(n)]
        if not doomed:
            return
        self.mend(span)
        # A full store has room for the manifest of the hours only once the windows are gone.
        whole, thinned = (f"{span.generation}.{file}" for file in (MANIFEST, HOURS_MANIFEST))
        last = [
            (store, name) for store, name in doomed if name == whole and thinned not in store.list(folder)
        ]
        for store, name in sorted(doomed, key=lambda each: (each in last, not each[1].endswith(".json"))):
            if (store, name) in last:
                Copies([store]).keep(span.manifest_name, documents.encode(span.manifest))
            store.delete(f"{folder}/{name}")

    def delete(self, span: ArchivedSpan) -> None:
        """Deletes one generation, the manifests first."""
        for store in self.copies.stores:
            for file in (MANIFEST, HOURS_MANIFEST, *span.manifest.files, manifest.RETRACTED):
                store.delete(span.name_of(file))

    def delete_before(self, cell: str, span: int) -> None:
        folder, first_kept = manifest.cell_folder(cell), manifest.span_folder(cell, span, self.timing)
        for store in self.copies.stores:
            for name in sorted(store.list(folder)):
                if f"{folder}/{name}" < first_kept:
                    store.delete_folder(f"{folder}/{name}")
        self._delete_days(cell, manifest.stamp(0), manifest.stamp(self.timing.start_s(span * SPAN)))

    def keep_day(self, cell: str, name: str, data: bytes) -> None:
        """Stores a file of a compacted day, and deletes those of its lower generations."""
        self.claim()
        self.copies.keep(f"{manifest.days_folder(cell)}/{name}", data)
        self._delete_days(cell, name.partition(".")[0], name.partition("-")[0])

    def _delete_days(self, cell: str, first: str, end: str) -> None:
        """Deletes the compacted days whose names sort in [first, end)."""
        folder = manifest.days_folder(cell)
        for store in self.copies.stores:
            for name in store.list(folder):
                if first <= name < end:
                    store.delete(f"{folder}/{name}")

    def _keep_manifest(self, span: ArchivedSpan) -> None:
        """A store that refuses it must be able to give it all the same."""
        for store in self.copies.stores:
            with suppress(Damaged):
                span.parse_manifest(store.get(span.manifest_name))
                continue
            try:
                Copies([store]).keep(span.manifest_name, documents.encode(span.manifest))
            except Refused:
                with suppress(Damaged):
                    span.manifest_in(store)
                    continue
                raise

    def _read_layout(self, name: str) -> Index:
        return layouts.decode(
            self.copies.find(lambda store: check_sha256(name, Path(name).name, store.get(name)))
        )
