"""A site's archive: finds, opens, writes, checks and deletes the generations of spans. Every call blocks."""

from collections.abc import Collection
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path

import msgspec

from vicinal.archive import documents, manifest, progress
from vicinal.archive.copies import Copies
from vicinal.archive.encoding import Upload
from vicinal.archive.manifest import HOURS_MANIFEST, MANIFEST, Generation, parse_object
from vicinal.archive.progress import CellProgress
from vicinal.archive.span import ArchivedSpan, check_sha256
from vicinal.archive.store import PATIENT, Missing, ObjectStore, RetryPolicy, open_stores
from vicinal.archive.tables import layouts
from vicinal.archive.tables.blocks import Fingerprint
from vicinal.archive.tables.parquet import release_memory
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.core.timing import SPAN, Timing
from vicinal.results.index import Index
from vicinal.site import paths
from vicinal.site.site import Site

OWNER = "site.json"
LAYOUTS_KEPT = 8


class _Owner(msgspec.Struct):
    site: str


def cells_of(site: Site) -> dict[str, tuple[int, int]]:
    """The windows [first, end) of each cell."""
    return {cell.id: site.span(cell.id) for plan in site.plans for cell in plan.cells}


class Archive:
    def __init__(self, site: str, timing: Timing, copies: Copies) -> None:
        self.site, self.timing, self.copies = site, timing, copies
        self._index_of = lru_cache(LAYOUTS_KEPT)(self._read_layout)

    @classmethod
    def of(cls, site: Site, retries: RetryPolicy = PATIENT) -> "Archive":
        if site.archive is None:
            raise Unavailable(f"{site.path / paths.SETTINGS} has no [archive] table; give it one, with a url")
        return cls(site.id, site.settings.timing, Copies(open_stores(site.archive, site.path, retries)))

    def claim(self) -> None:
        """Call it before writing or deleting, since all sites name their cells alike."""
        for store in self.copies.stores:
            with suppress(Damaged):
                if documents.decode(store.get(OWNER), _Owner, OWNER).site != self.site:
                    raise InputError(f"{store.url} is the archive of another site; give each its own")
        self.copies.keep(OWNER, documents.encode(_Owner(self.site)))

    def open(self, cell: str, span: int, generation: Generation, has_windows: bool = True) -> ArchivedSpan:
        folder = manifest.span_folder(cell, span, self.timing)
        return ArchivedSpan(self.copies, (self.site, cell), folder, generation, has_windows, self._index_of)

    def generations(self, store: ObjectStore, cell: str, span: int) -> dict[Generation, bool]:
        """The generations that have a manifest, newest first, and whether each still has its windows."""
        listed = store.list(manifest.span_folder(cell, span, self.timing)).items()
        found = sorted(
            (parsed[0].number, parsed[1] == MANIFEST, changed_s, parsed[0])
            for name, changed_s in listed
            if (parsed := parse_object(name)) and parsed[1] in (MANIFEST, HOURS_MANIFEST)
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
            found = documents.decode(store.get(name), CellProgress, name, progress.FORMAT)
            if found.site != self.site:
                raise InputError(f"{store.url} is the archive of another site")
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

    def spans(self, cell: str) -> set[int]:
        """Those that have a folder in any store."""
        listings = self.copies.read_each(lambda store: store.list(manifest.cell_folder(cell)))
        named = (manifest.span_named(name, self.timing) for listed in listings for name in listed)
        return {span for span in named if span is not None}

    def upload(self, upload: Upload) -> ArchivedSpan:
        """The manifest goes last, once each file has been read back and the blocks come out as they went in.

        It empties `upload.files`, to make room for that.
        """
        release_memory()
        listed = upload.manifest
        span = self.open(listed.cell, listed.span, Generation.parse(listed.generation))
        span.manifest = listed
        for name, data in upload.layouts.items():
            self.copies.keep(name, data)
        for file in list(upload.files):
            self.copies.keep(span.name_of(file), upload.files.pop(file))
        self.check_blocks(span)
        self.copies.keep(span.manifest_name, documents.encode(listed))
        return span

    def without_windows(self, span: ArchivedSpan) -> ArchivedSpan:
        """Adds a manifest that lists only the files of hours. It deletes nothing."""
        listed = span.manifest.without_windows()
        thinned = self.open(listed.cell, listed.span, span.generation, has_windows=False)
        self.copies.keep(thinned.manifest_name, documents.encode(listed))
        return thinned

    def check_blocks(self, span: ArchivedSpan) -> None:
        if str(Fingerprint(value for batch in span.values() for value in batch)) != span.manifest.fingerprint:
            raise Damaged(f"{span.manifest_name} does not give back the blocks that it was made from")

    def mend(self, span: ArchivedSpan) -> None:
        """Afterwards, each store has been seen to hold every object. Raises `Damaged` if none has one."""
        span.manifest = span.parse_manifest(self.copies.read(lambda store: self._manifest_in(store, span)))
        hashes = {span.name_of(name): file.sha256 for name, file in span.manifest.files.items()}
        hashes |= {part.layout: Path(part.layout).name for part in span.manifest.parts}
        for name, sha256 in hashes.items():
            self.copies.mend(name, partial(check_sha256, name, sha256))
        self.copies.mend(span.manifest_name, span.parse_manifest)

    def delete_superseded(self, span: ArchivedSpan, folder: str, kept: Collection[str]) -> None:
        """Deletes the folder's lower generations, but for those that are `kept`, once this one proves whole.

        If it is opened without its windows, they go too.
        """

        def is_superseded(name: str) -> bool:
            if (parsed := parse_object(name)) is None:
                return False
            generation, file = parsed
            if generation.number == span.generation.number and not span.has_windows:
                return file in (MANIFEST, *manifest.WINDOW_FILES)
            return generation.number < span.generation.number and str(generation) not in kept

        doomed = [(store, n) for store in self.copies.stores for n in store.list(folder) if is_superseded(n)]
        if doomed:
            self.mend(span)
        for store, name in sorted(doomed, key=lambda each: not each[1].endswith(".json")):
            store.delete(f"{folder}/{name}")

    def delete(self, span: ArchivedSpan) -> None:
        """Deletes one generation, the manifests first."""
        for store in self.copies.stores:
            for file in (MANIFEST, HOURS_MANIFEST, *span.manifest.files):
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

    def _manifest_in(self, store: ObjectStore, span: ArchivedSpan) -> bytes:
        span.parse_manifest(data := store.get(span.manifest_name))
        return data

    def _read_layout(self, name: str) -> Index:
        return layouts.decode(
            self.copies.read(lambda store: check_sha256(name, Path(name).name, store.get(name)))
        )
