"""Compacts each of the site's days into a few files, so that a long read need not open every span.

They repeat what the spans have, so any may be lost at any time. Each is named by the state of the spans that
its day touches, and counts only while that holds. They lie in the node's cache until all those spans are
evicted, and from then on in the archive, where all replicas share them.
"""

import logging
import os
import tempfile
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial, reduce
from operator import xor
from typing import NamedTuple, TypeVar
from zoneinfo import ZoneInfo

from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups.cache import WHOLE, Cache, Key, Read
from vicinal.api.rollups.hourly import HourSource
from vicinal.archive import manifest
from vicinal.archive.encoding import cuts_of
from vicinal.archive.manifest import SCOPES
from vicinal.archive.store import Missing
from vicinal.archive.tables import compaction, tallies
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.errors import Damaged
from vicinal.core.timing import DAY_S, HOUR_S, SPAN
from vicinal.results import hour_table
from vicinal.results.periods import Period, days_from, hours_from, starting_before, windows_of
from vicinal.results.rollup import FORMULA
from vicinal.site.site import Site
from vicinal.storage.stubs import Evicted

HOURS = "hours"
"""The table that reports read. Each other has the tallies of the scope that it is named after."""

T = TypeVar("T")
Spans = Mapping[int, tuple[int, int]]

log = logging.getLogger(__name__)


class Day(NamedTuple):
    period: Period
    first: int
    end: int
    """Its windows."""
    digest: int
    """Of the whole of the spans that those lie in."""
    is_evicted: bool

    @property
    def spans(self) -> range:
        return range(self.first // SPAN, -(-self.end // SPAN))

    def key(self, table: str) -> Key:
        return Key(f"day-{self.period[0]}-{table}", self.spans[0], self.digest)


def zone_of(site: Site) -> ZoneInfo:
    """Whose days are compacted."""
    return ZoneInfo((site.archive and site.archive.time_zone) or "UTC")


def tables_of(site: Site) -> tuple[str, ...]:
    """Where a span is about as long as a day, its own tallies serve."""
    window_s = site.settings.timing.window_s
    scopes = tuple(scope for scope in SCOPES if scope != "place" or site.newest.places)
    return (scopes if 2 * SPAN * window_s < DAY_S else ()) + ((HOURS,) if window_s <= HOUR_S else ())


def days_over(
    site: Site, spans: Spans, evicted: Mapping[int, Evicted], first: int, end: int
) -> Iterator[Day]:
    """The days that hold these windows, given a replica's spans and stubs."""
    timing = site.settings.timing
    for period in starting_before(
        timing.start_s(end - 1) + 1, days_from(timing.start_s(first), zone_of(site))
    ):
        day = Day(period, *windows_of(timing, period), 0, False)
        own = {span: spans[span][1] for span in day.spans if span in spans}
        is_evicted = all(span in evicted and evicted[span].pointer.digest == own[span] for span in own)
        yield day._replace(digest=reduce(xor, own.values(), 0), is_evicted=is_evicted and bool(own))


def finished_days(site: Site, spans: Spans, evicted: Mapping[int, Evicted]) -> list[Day]:
    """The days that have results, but none in the newest span, which is still growing."""
    every = days_over(site, spans, evicted, min(spans) * SPAN, newest := max(spans) * SPAN)
    return [day for day in every if day.digest and day.end <= newest]


class DayFiles:
    """One cell's. Every call blocks."""

    def __init__(self, catalog: Catalog, cell: str) -> None:
        self._catalog, self._site, self._cell, self._cache = catalog, catalog.site, cell, Cache(catalog, cell)
        self._spans, self._evicted = catalog.blocks(cell).spans(), catalog.blocks(cell).evicted()

    def over(self, first: int, end: int) -> Iterator[Day]:
        return days_over(self._site, self._spans, self._evicted, first, end)

    def hours_of(self, day: Day) -> list[Period]:
        return starting_before(day.period[1], hours_from(day.period[0], zone_of(self._site)))

    def with_tallies(self, day: Day, scope: str, use: Callable[[tallies.Reader], T]) -> T | None:
        return self._with_file(day, scope, lambda read: use(tallies.Reader(read, self._label(day, scope))))

    def hour_tables(self, day: Day) -> bytes | None:
        """Encoded, at the default confidence."""
        label = self._label(day, HOURS)
        return self._with_file(day, HOURS, lambda read: _unsealed(label, read(0, WHOLE)))

    def unarchived(self) -> list[Day]:
        """The evicted days of which some store lacks a file."""
        folder, tables = manifest.days_folder(self._cell), tables_of(self._site)
        stored = set.intersection(*(set(store.list(folder)) for store in self._catalog.archive.copies.stores))
        return [
            day
            for day in finished_days(self._site, self._spans, self._evicted)
            if day.is_evicted and not stored.issuperset(self._name(day, table) for table in tables)
        ]

    def build(self, wanted: Day) -> None:
        """Does nothing if the day has changed since, or a peer has already put it in the archive."""
        if next(self.over(wanted.first, wanted.end)) != wanted:
            return
        source = HourSource(self._catalog, self._cell)
        for table in tables_of(self._site):
            if self._with_file(wanted, table, lambda read: read(0, 1)):
                continue
            data = self._hours(source, wanted) if table == HOURS else self._tallies(source, wanted, table)
            if next(DayFiles(self._catalog, self._cell).over(wanted.first, wanted.end)) != wanted:
                return
            if wanted.is_evicted:
                self._catalog.archive.keep_day(self._cell, self._name(wanted, table), data)
            else:
                self._cache.keep(wanted.key(table), data)

    def _hours(self, source: HourSource, day: Day) -> bytes:
        tables = (
            each for some in source.tables(self.hours_of(day), CONFIDENCE_DEFAULT) for each in some.tables
        )
        return _sealed(self._label(day, HOURS), hour_table.encode(hour_table.joined(tables)))

    def _tallies(self, source: HourSource, day: Day, scope: str) -> bytes:
        """Districts keep their hours. The others are cut only at UTC's midnight.

        The spans' files wait on the disk, since all of them would not fit in memory.
        """
        timing, shares = self._site.settings.timing, []
        midnight_s = day.period[1] // DAY_S * DAY_S
        cuts = [windows_of(timing, (midnight_s, midnight_s))[0]]
        if scope == "district":
            zones = ("", zone_of(self._site).key)
            cuts = sorted(
                {cut for span in day.spans for zone in zones for cut in cuts_of(span, timing, zone)}
            )
        with tempfile.TemporaryFile(dir=self._catalog.data_dir) as spool:

            def read(offset: int, start: int, size: int) -> bytes:
                return os.pread(spool.fileno(), size, offset + start)

            for span in source.spans_over(day.first, day.end):
                file, indexes, _ = source.source(scope, span, [(day.first, day.end)])
                offset = spool.tell()
                spool.write(file.read(0, WHOLE))
                spool.flush()
                file = tallies.Reader(partial(read, offset), file.label)
                for part, index in zip(file.parts, indexes, strict=True):
                    if pieces := part.within(day.first, day.end):
                        shares.append(compaction.Share(file, part, pieces, len(index.owner[scope])))
            return compaction.write(self._label(day, scope), shares, cuts)

    def _with_file(self, day: Day, table: str, use: Callable[[Read], T]) -> T | None:
        """None if there is no sound one."""
        if not day.is_evicted:
            return self._cache.with_file(day.key(table), use)
        copies = self._catalog.archive.copies
        name = f"{manifest.days_folder(self._cell)}/{self._name(day, table)}"
        try:
            with suppress(Missing):
                return copies.read(lambda store: use(partial(store.get, name)))
        except Damaged as damage:
            log.warning("building %s again: %s", name, damage)
            for store in copies.stores:
                store.delete(name)
        return None

    def _name(self, day: Day, table: str) -> str:
        pointers = (self._evicted[span].pointer for span in day.spans if span in self._spans)
        return manifest.day_object(day.period[0], [each.generation for each in pointers], table)

    def _label(self, day: Day, table: str) -> str:
        return tallies.label_of(self._site.id, self._cell, day.key(table).table, day.digest)


def _sealed(label: str, data: bytes) -> bytes:
    return _head_of(label, data) + b"\n" + data


def _unsealed(label: str, sealed: bytes) -> bytes:
    head, _, data = sealed.partition(b"\n")
    if head != _head_of(label, data):
        raise Damaged("a table of hours fails its checksum, or belongs elsewhere")
    return data


def _head_of(label: str, data: bytes) -> bytes:
    return f"{label} {hour_table.FORMAT}.{hour_table.EDITION} {FORMULA} {zlib.crc32(data):x}".encode()


def build(catalog: Catalog, cell: str, day: Day) -> None:
    """Runs in a worker that may read the archive."""
    try:
        DayFiles(catalog, cell).build(day)
    except OSError as error:
        log.warning("carrying on without a compacted day of cell %s: %s", cell, error)


def unarchived(catalog: Catalog, cell: str) -> list[Day]:
    return DayFiles(catalog, cell).unarchived()
