"""The rows behind the views `windows` and `hours`, as tables of `results.SCHEMA`."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator
from copy import copy
from functools import partial, reduce
from operator import and_

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.archive import hours, manifest
from vicinal.archive.encoding import cuts_of
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.sql.contents import CellSpan, Contents
from vicinal.archive.sql.source import Wanted, between, during, having
from vicinal.archive.tables import results, tallies
from vicinal.archive.tables.runs import runs_of
from vicinal.core.arrays import Ints
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.threads import ahead
from vicinal.core.timing import HOUR_S, SPAN
from vicinal.results.periods import windows_of
from vicinal.results.table import sensor_values

Job = Callable[[], list[pa.Table]]


def scan_windows(contents: Contents, wanted: Wanted) -> Iterator[pa.Table]:
    start_s = contents.archive.timing.start_s

    def jobs_of(place: CellSpan) -> list[Job]:
        span = contents.open(place)
        if not (span and span.has_windows):
            return []
        return _before(
            contents.end_of(place.cell),
            span,
            wanted,
            lambda asked: [*_stored(span, manifest.DISTRICTS, asked), *_sensors(span, asked)],
        )

    places = wanted.among(
        contents.spans(), lambda at: during(start_s(at.span * SPAN), start_s((at.span + 1) * SPAN))
    )
    return _run(partial(jobs_of, place) for place in places)


def scan_hours(contents: Contents, wanted: Wanted) -> Iterator[pa.Table]:
    """An hour within one span is stored. One that several share is summed, once they are all archived."""
    timing = contents.archive.timing
    sharing: dict[tuple[int, str], list[CellSpan]] = defaultdict(list)
    recuts = {first for first, _ in contents.cells.values()}

    def hours_of(place: CellSpan) -> range:
        start_s, end_s = (timing.start_s(span * SPAN) for span in (place.span, place.span + 1))
        return range(start_s // HOUR_S * HOUR_S, end_s, HOUR_S)

    def known(starts_s: range) -> pc.Expression:
        return during(*map(timing.start_s, windows_of(timing, (starts_s[0], starts_s[-1] + HOUR_S))))

    def stored(place: CellSpan) -> list[Job]:
        span, cell_end = contents.open(place), contents.end_of(place.cell)
        for hour_s in hours_of(place):
            if not span or hour_s not in range(*span.manifest.hours_s) or _overruns(cell_end, span, hour_s):
                first, end = windows_of(timing, (hour_s, hour_s + HOUR_S))
                recut = any(first < each < end for each in recuts)
                if first < cell_end and all(
                    contents.is_whole(cell, first, end)
                    for cell in (contents.cells if recut else [place.cell])
                ):
                    sharing[hour_s, "" if recut else place.cell].append(place)
        return _before(cell_end, span, wanted, partial(_stored, span, manifest.HOURS)) if span else []

    def summed(hour_s: int, places: list[CellSpan]) -> Iterator[pa.Table]:
        spans = list(filter(None, map(contents.open, sorted(places))))
        if len(spans) < len(places):
            return
        readers = [_tallies_before(contents.end_of(each.manifest.cell), each, hour_s) for each in spans]
        for scope in filter(lambda each: wanted.admits({"scope": each}), manifest.SCOPES):
            sources = list(ahead(partial(read, scope) for read in readers))
            yield from hours.tables(sources, scope, hour_s, hour_s + HOUR_S, wanted.admits)

    if timing.window_s <= HOUR_S:
        yield from _run(
            partial(stored, at) for at in wanted.among(contents.spans(), lambda at: known(hours_of(at)))
        )
        for key in wanted.among(sorted(sharing), lambda key: known(range(key[0], key[0] + 1))):
            yield from summed(key[0], sharing[key])


def _run(planners: Iterator[Callable[[], list[Job]]]) -> Iterator[pa.Table]:
    return itertools.chain.from_iterable(ahead(itertools.chain.from_iterable(ahead(planners))))


def _overruns(end: int, span: ArchivedSpan, hour_s: int) -> bool:
    """Whether the span's tallies of that hour may have windows past its cell's `end`."""
    if max(span.manifest.serials) < end:
        return False
    return end < windows_of(span.indexes[0].layout.timing, (hour_s, hour_s + HOUR_S))[1]


def _tallies_before(end: int, span: ArchivedSpan, hour_s: int) -> Callable[[str], hours.Source]:
    """What gives a scope's tallies. Those that overrun are made anew, if there are windows for that."""
    if not (_overruns(end, span, hour_s) and span.has_windows and min(span.manifest.serials) < end):
        return lambda scope: hours.Source(span.all_tallies(scope), span.indexes, end)
    indexes = dict(zip((part.configuration for part in span.manifest.parts), span.indexes, strict=True))
    own = itertools.takewhile(lambda each: each.window < end, itertools.chain.from_iterable(span.values()))
    runs = runs_of(own, indexes.__getitem__, manifest.SCOPES)
    cuts = cuts_of(span.manifest.span, span.indexes[0].layout.timing)

    def made(scope: str) -> hours.Source:
        file = tallies.for_one_read(scope, runs, cuts)
        return hours.Source(file, [run.index for run in runs])

    return made


def _before(end: int, span: ArchivedSpan, wanted: Wanted, plan: Callable[[Wanted], list[Job]]) -> list[Job]:
    """The planned jobs, less the rows that reach past the cell's `end`."""
    if max(span.manifest.serials) < end:
        return plan(wanted)
    own, dated = during(0, span.indexes[0].layout.timing.start_s(end)), copy(wanted)
    dated.columns = results.SCHEMA.names

    def read(job: Job) -> list[pa.Table]:
        return [table.filter(own) for table in job()]

    return [partial(read, job) for job in plan(dated)]


def _stored(span: ArchivedSpan, name: str, wanted: Wanted) -> list[Job]:
    file = span.table(name)

    def known(group: int) -> pc.Expression:
        column = file.footer.row_group(group).column
        ends = {
            key: column(results.SCHEMA.get_field_index(key)).statistics
            for key in ("scope", "id", "kind", "stat")
        }
        return reduce(
            and_, (between(key, each.min, each.max) for key, each in ends.items() if each.has_min_max)
        )

    def read(group: int) -> list[pa.Table]:
        return [file.group(group, wanted.columns, results.TEXTS)]

    return [partial(read, group) for group in wanted.among(range(file.groups), known)]


def _sensors(span: ArchivedSpan, wanted: Wanted) -> list[Job]:
    def known(group: tuple[int, int, Ints]) -> pc.Expression:
        index, rows = span.series.indexes[group[0]], group[2]
        first, last = (index.ids["sensor"][each] for each in index.owner["sensor"][rows[[0, -1]]])
        labels = results.labels_of(index, "sensor", int(index.channel["sensor"][rows[0]]))
        return having(labels) & between("id", first, last)

    def read(part: int, group: int, rows: Ints) -> list[pa.Table]:
        index, held = span.series.indexes[part], span.manifest.parts[part].windows
        windows, each = np.tile(held, len(rows)), rows.repeat(len(held))
        taken = span.series.rows_of(part, span.series.group(part, group))
        values = sensor_values(index.layout, taken, CONFIDENCE_DEFAULT, each, taken=True)
        return [results.table_of(index, index.id_arrays["sensor"], windows, windows + 1, values)]

    if not wanted.admits({"scope": "sensor"}):
        return []
    groups = [(part, *group) for part, own in enumerate(span.series.groups) for group in enumerate(own)]
    return [partial(read, *group) for group in wanted.among(groups, known)]
