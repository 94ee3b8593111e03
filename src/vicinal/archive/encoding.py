"""Turns one span's blocks into the files of a generation."""

import hashlib
import itertools
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np

from vicinal.archive import hours, manifest
from vicinal.archive.manifest import File, Generation, Manifest, Part
from vicinal.archive.tables import blocks, layouts, records, results, tallies, windows
from vicinal.archive.tables.parquet import Encoded, release_memory
from vicinal.archive.tables.runs import Run, runs_of
from vicinal.core.settings.configuration import Name
from vicinal.core.timing import HOUR_S, SPAN, Timing
from vicinal.replication.store import Value, digest_of
from vicinal.results.block import View
from vicinal.results.index import Index
from vicinal.results.periods import QUARTER_S, windows_of

BYTES_GROUP_WINDOWS = 30
"""In a row group of the summaries or the remainders."""


class Upload(NamedTuple):
    manifest: Manifest
    files: dict[str, bytes]
    layouts: dict[str, bytes]


def cuts_of(span: int, timing: Timing, time_zone: str = "") -> list[int]:
    """The span's windows that begin an hour in UTC or the zone, or with no zone, a half hour."""
    start_s, end_s = timing.start_s(span * SPAN), timing.start_s((span + 1) * SPAN)
    zones, minutes = ([UTC, ZoneInfo(time_zone)], (0,)) if time_zone else ([UTC], (0, 30))
    quarters = range(start_s // QUARTER_S * QUARTER_S, end_s, QUARTER_S)
    marks = (at for at in quarters if any(datetime.fromtimestamp(at, z).minute in minutes for z in zones))
    return sorted({windows_of(timing, (at_s, at_s))[0] for at_s in marks})


def encode(
    site: str, cell: str, values: Iterable[Value], index_of: Callable[[Name | None], Index], time_zone: str
) -> Upload:
    """`values` are of one span, in order, and at least one."""
    fingerprint, rests = blocks.Fingerprint(), list[Value]()

    def noted(value: Value) -> Value:
        fingerprint.add(value)
        remainder = blocks.compressed(blocks.remainder_of(blocks.decompressed(value.detail)))
        rests.append(Value(value.window, value.serial, value.used, value.summary, remainder))
        return value

    runs = runs_of(map(noted, values), index_of, manifest.SCOPES)
    span, timing = rests[0].window // SPAN, runs[0].index.layout.timing
    digest, cuts = digest_of((each.window, each.serial) for each in rests), cuts_of(span, timing, time_zone)
    files, sources = {}, {}
    for scope in manifest.SCOPES:
        label = tallies.label_of(site, cell, scope, digest)
        data = tallies.write(label, scope, runs, cuts)
        files[manifest.tallies_file(scope)] = Encoded(data, [])
        sources[scope] = hours.Source(tallies.Reader.of(data, label), [run.index for run in runs])
    hours_s = whole_hours(timing, rests[0].window, rests[-1].window)
    files[manifest.HOURS] = results.write(
        table for scope, source in sources.items() for table in hours.tables([source], scope, *hours_s)
    )
    files[manifest.RECORDS] = Encoded(records.write([each.summary for each in rests]), [])
    lists = [layouts.encode(run.index) for run in runs]
    parts = [part_of(run, layouts.name_of(data)) for run, data in zip(runs, lists, strict=True)]
    files |= _row_files(runs)
    runs.clear()  # To make room.
    release_memory()
    files |= _byte_files(rests)
    generation, listed = named(files, parts, digest)
    return Upload(
        Manifest(site, cell, span, str(generation), str(fingerprint), parts, hours_s, listed),
        {name: file.data for name, file in files.items()},
        {layouts.name_of(data): data for data in lists},
    )


def named(files: dict[str, Encoded], parts: list[Part], digest: int) -> tuple[Generation, dict[str, File]]:
    """The generation that these files make, and their entries in its manifest."""
    listed = {n: File(len(f.data), hashlib.sha256(f.data).hexdigest(), f.ranges) for n, f in files.items()}
    hashes = [*(file.sha256 for file in listed.values()), *(part.layout for part in parts)]
    tag = hashlib.sha256("".join(hashes).encode()).hexdigest()[:12]
    return Generation(sum(sum(part.serials) for part in parts), digest, tag), listed


def _row_files(runs: list[Run]) -> dict[str, Encoded]:
    return {
        manifest.SENSORS: windows.write_sensors(runs),
        manifest.DISTRICTS: results.write(table for run in runs for table in results.plain_windows(run)),
        manifest.CURVES: windows.write_curves(runs),
    }


def _byte_files(rests: list[Value]) -> dict[str, Encoded]:
    summaries = ([blocks.decompressed(each.summary)] for each in rests)
    remainders = ([each.used, blocks.decompressed(each.detail)] for each in rests)
    return {
        manifest.SUMMARIES: windows.write_bytes(summaries, ["summary"], BYTES_GROUP_WINDOWS),
        manifest.BLOCKS: windows.write_bytes(remainders, ["used", "remainder"], BYTES_GROUP_WINDOWS),
    }


def whole_hours(timing: Timing, first: int, last: int) -> tuple[int, int]:
    """The start and end of the hours that have no window outside these."""
    start_s = (timing.start_s(first - 1) // HOUR_S + 1) * HOUR_S
    return start_s, max(timing.close_s(last) // HOUR_S * HOUR_S, start_s)


def part_of(run: Run, layout: str) -> Part:
    limits = run.sensors[0].decode(np.zeros(0, np.intp)).limits
    return Part(
        run.configuration,
        layout,
        list(run.serials),
        list(run.serials.values()),
        b"" if limits is None else limits.astype("<f4").tobytes(),
        [view for view in run.views("sensor") if view != View.READ],
        list(itertools.compress(run.serials, run.means("sensor"))),
    )
