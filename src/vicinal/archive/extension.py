"""Adds loaded windows to a span of which only hours are left, as when two recordings share the span."""

import hashlib
from collections.abc import Callable

from msgspec.structs import replace

from vicinal.archive import encoding, hours, manifest
from vicinal.archive.encoding import Upload
from vicinal.archive.manifest import Generation, Manifest, Part
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.tables import compaction, records, results, tallies
from vicinal.archive.tables.parquet import Encoded
from vicinal.core.errors import Damaged
from vicinal.core.settings.configuration import Name
from vicinal.results.index import Index


def extended(
    expired: ArchivedSpan, additions: list[Upload], index_of: Callable[[Name | None], Index]
) -> Upload:
    """A generation of hours only. No other's window lies between those of one addition."""
    listed, every = expired.manifest, [expired.manifest, *(each.manifest for each in additions)]
    digest = 0
    for each in every:
        digest ^= Generation.parse(each.generation).digest
    runs = _overlapping(every)
    parts = [_joined([every[n].parts[at] for n, at in run]) for run in runs]
    indexes = [index_of(part.configuration) for part in parts]
    files, sources = {}, {}
    for scope in manifest.SCOPES:
        readers = [expired.all_tallies(scope), *(_tallies(each, scope) for each in additions)]
        shares = [
            [
                compaction.Share(readers[n], own, slice(0, len(own.pieces)), len(index.owner[scope]))
                for n, at in run
                for own in [readers[n].parts[at]]
            ]
            for run, index in zip(runs, indexes, strict=True)
        ]
        label = tallies.label_of(listed.site, listed.cell, scope, digest)
        data = compaction.interleave(label, shares)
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


def _overlapping(every: list[Manifest]) -> list[list[tuple[int, int]]]:
    """Each part's manifest and place there, in the order of time. One in another's gap goes with that."""
    runs, last = list[list[tuple[int, int]]](), -1
    for first, n, at in sorted(
        (part.windows[0], n, at) for n, each in enumerate(every) for at, part in enumerate(each.parts)
    ):
        if first > last:
            runs.append([])
        runs[-1].append((n, at))
        last = max(last, every[n].parts[at].windows[-1])
    return runs


def _joined(parts: list[Part]) -> Part:
    """A load goes by the configuration that was due, which in a gap is that of both its sides."""
    if len({part.configuration for part in parts}) > 1:
        raise Damaged("loaded windows have another configuration than those on both sides of them")
    serials = dict(sorted(pair for part in parts for pair in zip(part.windows, part.serials, strict=True)))
    return replace(
        parts[0],
        windows=list(serials),
        serials=list(serials.values()),
        views=sorted({view for part in parts for view in part.views}),
        with_means=sorted(window for part in parts for window in part.with_means),
    )


def _tallies(upload: Upload, scope: str) -> tallies.Reader:
    listed = upload.manifest
    label = tallies.label_of(listed.site, listed.cell, scope, Generation.parse(listed.generation).digest)
    return tallies.Reader.of(upload.files[manifest.tallies_file(scope)], label)
