"""Adds loaded windows to a span of which only hours are left, as when two recordings share the span."""

import hashlib
from collections.abc import Callable

from vicinal.archive import encoding, hours, manifest
from vicinal.archive.encoding import Upload
from vicinal.archive.manifest import Generation, Manifest
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.tables import compaction, records, results, tallies
from vicinal.archive.tables.parquet import Encoded
from vicinal.core.configuration import Name
from vicinal.results.index import Index


def extended(
    expired: ArchivedSpan, additions: list[Upload], index_of: Callable[[Name | None], Index]
) -> Upload:
    """A generation of hours only. The windows of each addition lie wholly before or after the others'."""
    listed, every = expired.manifest, [expired.manifest, *(each.manifest for each in additions)]
    digest = 0
    for each in every:
        digest ^= Generation.parse(each.generation).digest
    order = sorted(
        (part.windows[0], n, at) for n, each in enumerate(every) for at, part in enumerate(each.parts)
    )
    parts = [every[n].parts[at] for _, n, at in order]
    indexes = [index_of(part.configuration) for part in parts]
    files, sources = {}, {}
    for scope in manifest.SCOPES:
        readers = [expired.all_tallies(scope), *(_tallies(each, scope) for each in additions)]
        shares = [
            compaction.Share(readers[n], own, slice(0, len(own.pieces)), len(index.owner[scope]))
            for (_, n, at), index in zip(order, indexes, strict=True)
            for own in [readers[n].parts[at]]
        ]
        label = tallies.label_of(listed.site, listed.cell, scope, digest)
        data = compaction.concatenate(label, shares)
        files[manifest.tallies_file(scope)] = Encoded(data, [])
        sources[scope] = hours.Source(tallies.Reader.of(data, label), indexes)
    hours_s = encoding.whole_hours(indexes[0].layout.timing, parts[0].windows[0], parts[-1].windows[-1])
    files[manifest.HOURS] = results.write(
        table for scope, source in sources.items() for table in hours.tables([source], scope, *hours_s)
    )
    kept = expired.fetch(manifest.RECORDS), *(each.files[manifest.RECORDS] for each in additions)
    files[manifest.RECORDS] = Encoded(records.concatenate(kept), [])
    generation, named = encoding.named(files, parts, digest)
    fingerprint = hashlib.sha256("".join(each.fingerprint for each in every).encode()).hexdigest()
    return Upload(
        Manifest(listed.site, listed.cell, listed.span, str(generation), fingerprint, parts, hours_s, named),
        {name: file.data for name, file in files.items()},
        {name: data for each in additions for name, data in each.layouts.items()},
    )


def _tallies(upload: Upload, scope: str) -> tallies.Reader:
    listed = upload.manifest
    label = tallies.label_of(listed.site, listed.cell, scope, Generation.parse(listed.generation).digest)
    return tallies.Reader.of(upload.files[manifest.tallies_file(scope)], label)
