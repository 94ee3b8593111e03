"""Finds the evicted spans that a store lacks. It reads only listings and manifests, so years take minutes."""

from collections.abc import Mapping
from functools import partial
from pathlib import PurePosixPath

from vicinal.archive import manifest
from vicinal.archive.archive import Archive
from vicinal.archive.archiver import Audited
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.tables import layouts
from vicinal.core.errors import Damaged
from vicinal.core.threads import ahead


def audit(archive: Archive, cell: str, spans: Mapping[int, ArchivedSpan]) -> dict[int, Audited]:
    stores = archive.copies.stores
    shared = set.intersection(*(set(store.sizes(layouts.FOLDER)) for store in stores))

    def look(number: int, span: ArchivedSpan) -> Audited:
        listings = [store.sizes(manifest.span_folder(cell, number, archive.timing)) for store in stores]
        try:
            listed, *_ = [span.manifest_in(store) for store in stores]
        except Damaged:
            return Audited(lacking=True, untidy=False)
        sizes = {f"{span.generation}.{name}": file.size for name, file in listed.files.items()}
        own = {*sizes, f"{span.generation}.{listed.file_name}"}
        has_layouts = shared.issuperset(PurePosixPath(part.layout).name for part in listed.parts)
        return Audited(
            lacking=not (has_layouts and all(sizes.items() <= each.items() for each in listings)),
            untidy=any(manifest.parse_object(name) for each in listings for name in each.keys() - own),
        )

    return dict(zip(spans, ahead(partial(look, *each) for each in spans.items()), strict=True))
