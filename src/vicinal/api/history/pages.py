"""Cuts the history of some sensors or districts into pages, and reads one."""

import itertools
import math
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from datetime import UTC, tzinfo
from functools import partial
from operator import itemgetter
from zoneinfo import ZoneInfo

from vicinal.api.history.gaps import readable
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import gather
from vicinal.api.query.partial import Omissions
from vicinal.api.query.requests import LongSeries, Series
from vicinal.api.rollups import periods
from vicinal.api.rollups.periods import Subject
from vicinal.api.rows import joined
from vicinal.core.errors import Unavailable
from vicinal.core.timing import HOUR_S, time_text
from vicinal.replication.store import FOREVER, SPAN
from vicinal.replication.trust import Windows
from vicinal.results.periods import (
    PERIODS,
    STEP_S,
    Period,
    hours_from,
    starting_before,
    windows_of,
)
from vicinal.results.selection import Selection
from vicinal.schema.arrow import arrow_fragment, table_of_fragment, table_of_json
from vicinal.schema.csv import csv_rows
from vicinal.schema.errors import Unconfirmed

PAGE = {"window": 360, "hour": 744, "day": 31, "month": 12, "year": 1}
PAGE_PIECES = 15_000
"""Ids times windows, or times hours, that a page covers. A page has at least one period."""
LONG_PAGE = 9000
"""A page of a few sensors may have so many, if they are in tiles. It is a day of 25 hours."""
ARROW_IDS = 16
"""With fewer, a window's rows are smaller than the head of an Arrow message, so they are gathered as JSON."""
BATCH_HOURS = 75_000
"""Ids times hours that are summed at once. Only a page of one long period has more."""
SEARCH_S = 5.0
"""How long one request looks for a first row, which may lie years into the range."""


@dataclass(frozen=True)
class Query:
    subject: Subject
    step: str
    zone: ZoneInfo
    start_s: float
    end_s: float
    """As it was asked for."""
    published_s: int
    raw: bool
    arrow: bool
    """Whether pages are Arrow fragments, in place of JSON. Only for the step `window`."""
    gaps: Windows = field(default_factory=Windows)
    """The periods that touch these are left out."""


async def subject_of(node: ReadNode, scope: str, names: Iterable[str], selection: Selection) -> Subject:
    ids, homes = tuple(dict.fromkeys(names)), dict[str, dict[int, str]]()
    for place, name in enumerate(ids):
        for cell in await node.reads.homes(scope, name):
            homes.setdefault(cell, {})[place] = name
    newest_first = sorted(homes.items(), key=lambda home: -node.site.span(home[0])[0])
    return Subject(scope, ids, selection, dict(newest_first))


async def published_until(node: ReadNode, subject: Subject) -> int:
    """The close of the newest window, or 0. It stands in for the clock, which may be wrong."""
    timing = node.site.settings.timing
    for (_, end), group in itertools.groupby(subject.homes, node.site.span):
        cells = list(group)
        try:
            if windows := [entry.window for entry in (await node.reads.newest_of(cells)).values() if entry]:
                return timing.close_s(max(windows))
            if end < FOREVER and (newest := max(await gather(map(partial(_last_held, node), cells)))) >= 0:
                return timing.close_s(newest)
        except Unavailable:
            if end == FOREVER or max(await gather(map(node.reads.floor, cells))) < end:
                raise
            return timing.start_s(end)  # They ended before the windows that can be confirmed.
    return 0


async def _last_held(node: ReadNode, cell: str) -> int:
    """A cell's newest window, or -1. One that has expired counts, since its hour is still there."""
    if not (spans := await node.reads.spans(cell)):
        return -1
    return max(await node.reads.serials(cell, max(spans) * SPAN, (max(spans) + 1) * SPAN), default=-1)


def periods_from(node: ReadNode, step: str, zone: ZoneInfo, start_s: float) -> Iterator[Period]:
    if step != "window":
        return PERIODS[step](start_s, zone)
    timing = node.site.settings.timing
    return itertools.pairwise(map(timing.start_s, itertools.count(timing.window_at(start_s))))


async def page(node: ReadNode, query: Query) -> tuple[bytes, int | None]:
    """The first rows of the range as a fragment, and where the rest begins."""
    until_s = time.monotonic() + SEARCH_S
    rows, rest_s = await _first_periods(node, query)
    while not rows and rest_s is not None and time.monotonic() < until_s:
        rows, rest_s = await _first_periods(node, replace(query, start_s=rest_s))
    return rows, rest_s


async def _first_periods(node: ReadNode, query: Query) -> tuple[bytes, int | None]:
    subject, step, start_s = query.subject, query.step, query.start_s
    if start_s >= query.end_s:
        return b"", None
    if found := await _long_series(node, query):
        return found
    step_s = STEP_S.get(step, node.site.settings.timing.window_s)
    length = min(PAGE[step], max(PAGE_PIECES // (len(subject.ids) * STEP_S.get(step, HOUR_S) // HOUR_S), 1))
    if query.end_s - start_s > length * step_s:
        start_s = await _skip_empty(node, subject, start_s)
    until_s, coming = min(query.end_s, query.published_s), periods_from(node, step, query.zone, start_s)
    chosen = list(
        itertools.islice(itertools.takewhile(lambda period: period[0] < until_s, coming), length + 1)
    )
    rest_s = chosen.pop()[0] if len(chosen) > length else None
    read = partial(_windows, query) if step == "window" else partial(period_rows, zone=query.zone)

    def is_whole(period: Period) -> bool:
        return not (query.gaps.ranges and query.gaps.between(*windows_of(node.site.timing, period)).ranges)

    runs = [list(run) for whole, run in itertools.groupby(chosen, is_whole) if whole]
    return (b"".join if query.arrow else joined)([await read(node, subject, run) for run in runs]), rest_s


async def _long_series(node: ReadNode, query: Query) -> tuple[bytes, int | None] | None:
    """`_first_periods` with one question, for a few sensors of one cell."""
    subject, timing = query.subject, node.site.timing
    few = subject.scope == "sensor" and len(subject.ids) * SPAN <= PAGE_PIECES
    if not (few and query.step == "window" and node.site.level >= 4) or query.gaps.ranges:
        return None
    first, end = (
        timing.window_at(query.start_s),
        math.ceil(min(query.end_s, query.published_s) / timing.window_s),
    )
    cells = [
        each
        for each in node.catalog.cells_over(first, min(end, first + LONG_PAGE))
        if each[0] in subject.homes
    ]
    if not cells or any(start == cells[0][1] for _, start, _ in cells[1:]):
        return None
    (cell, start, stop), ids = cells[0], tuple(subject.homes[cells[0][0]].values())
    request = LongSeries(start, stop, "sensor", ids, subject.selection, query.raw, query.arrow)
    least = min(end, first + PAGE["window"])  # No page is shorter for being read this way.
    if stop < least or not (found := await node.reads.ask(cell, request)) or found[1] < least:
        return None
    return found[0], timing.start_s(found[1]) if found[1] < end else None


async def check_confirmable(node: ReadNode, query: Query) -> None:
    """Refuses a range if any of its cells cannot confirm its own part, so that no answer lacks rows."""
    timing, since, until = node.site.settings.timing, 0, FOREVER
    first, end = windows_of(timing, (int(query.start_s), math.ceil(query.end_s)))
    for cell in query.subject.homes:
        start, stop = node.site.span(cell)
        if max(start, first) < min(stop, end) and (floor := await node.reads.floor(cell)) > first:
            usable = Windows.of([*(await readable(node, cell)).ranges, *query.gaps.ranges])
            reach = usable.reach(max(start, first))
            if reach < min(stop, end):
                since, until = max(since, min(floor, stop)), min(until, reach)
    if since:
        coming = periods_from(node, query.step, query.zone, since_s := timing.start_s(since))
        text = time_text(next(start_s for start_s, _ in coming if start_s >= since_s))
        other = f", or end by {time_text(timing.start_s(until))}" if until > first else ""
        raise Unconfirmed(
            f"until more replicas have caught up, this can begin no earlier than {text}{other}", text
        )


async def missed_rows(node: ReadNode, query: Query) -> Windows:
    """The missed windows for which the answer lacks a row. A period with some windows has one."""
    timing, published = node.site.timing, node.site.timing.window_at(query.published_s)
    wanted = Windows.of([windows_read(node, query)]) - query.gaps
    found = await gather(node.missed.among(cell, wanted, published) for cell in query.subject.homes)

    def holds_a_period(first: int, end: int) -> bool:
        coming = periods_from(node, query.step, query.zone, timing.start_s(first))
        low, high = next(each for each in map(partial(windows_of, timing), coming) if each[0] >= first)
        return high <= end or (low < end and end >= published)

    missed = Windows.of(each for of_cell in found for each in of_cell.ranges)
    return Windows.of(each for each in missed.ranges if holds_a_period(*each))


def windows_read(node: ReadNode, query: Query) -> tuple[int, int]:
    """Those of every period that overlaps the range."""
    last_s = next(periods_from(node, query.step, query.zone, max(query.end_s - 0.001, 0)))[1]
    return windows_of(node.site.timing, (int(query.start_s), last_s))


async def _reach(node: ReadNode, cell: str, first: int) -> int:
    """Up to where a cell can confirm the windows from `first` on, although that is below its floor."""
    return (await readable(node, cell)).reach(first)


async def floors_of(node: ReadNode, subject: Subject, omissions: Omissions) -> dict[str, int]:
    """The first window that each of the subject's cells can confirm, for those that can confirm any."""

    async def floor(cell: str) -> int:
        if (first := await node.reads.floor(cell)) < node.site.span(cell)[1]:
            await node.reads.newest(cell)
        return first

    return await omissions.each(subject.homes, floor)


async def confirmable_part(
    node: ReadNode, subject: Subject, floors: dict[str, int], first: int, end: int
) -> tuple[Subject, set[str]]:
    """The subject without the ids whose history of [first, end) would not be whole, and their districts.

    An id goes from all its cells, since an hour that spans a recut would be wrong without one of them.
    """
    lost: dict[int, set[str]] = {}
    for cell, start, stop in node.catalog.cells_over(first, end):
        if cell not in floors or (floors[cell] > start and await _reach(node, cell, start) < stop):
            listed = node.site.named(cell, node.catalog.last_name(cell))
            for place, name in subject.homes.get(cell, {}).items():
                lost[place] = listed.districts_of(name) if subject.scope == "sensor" else {name}
                if subject.scope == "place":
                    at = listed.places.index.get(name)
                    lost[place] = (
                        set(node.site.cell(cell).districts) if at is None else {listed.places.districts[at]}
                    )
    kept = (
        (cell, {at: name for at, name in subject.homes[cell].items() if at not in lost}) for cell in floors
    )
    return replace(subject, homes={cell: ids for cell, ids in kept if ids}), set().union(*lost.values())


async def _skip_empty(node: ReadNode, subject: Subject, start_s: float) -> float:
    """Moves the start up to the first span that has anything, so that pages are not empty."""
    timing = node.site.settings.timing
    first = timing.window_at(start_s)
    for (_, end), group in itertools.groupby(reversed(subject.homes), node.site.span):
        if end > first:
            if max(await gather(map(node.reads.floor, cells := list(group)))) > first:
                break  # Their spans cannot be counted across the windows that a restart has left in doubt.
            if any(await gather(node.reads.serials(cell, first, first + 1) for cell in cells)):
                break
            held = await gather(node.reads.counts(cell, first) for cell in cells)
            if firsts := [min(spans) for spans in held if spans]:
                return max(start_s, timing.start_s(min(firsts) * SPAN))
    return start_s


async def _windows(query: Query, node: ReadNode, subject: Subject, chosen: list[Period]) -> bytes:
    whole = windows_of(node.site.settings.timing, (chosen[0][0], chosen[-1][1]))
    fragments, arrow = list[tuple[int, bytes]](), query.arrow and len(subject.ids) >= ARROW_IDS
    for cell, first, end in node.catalog.cells_over(*whole):
        if ids := tuple(subject.homes.get(cell, {}).values()):
            request = Series(first, end, subject.scope, ids, subject.selection, query.raw, arrow)
            fragments += (await node.reads.ask(cell, request)).items()
    rows = (b"".join if arrow else joined)([rows for _, rows in sorted(fragments, key=itemgetter(0))])
    if rows and query.arrow and not arrow:
        return await node.workers.run(converted, rows, "arrow", subject.selection.likely)
    return rows


def converted(_: Catalog, rows: bytes, form: str, likely: bool, from_arrow: bool = False) -> bytes:
    table = (table_of_fragment if from_arrow else table_of_json)(rows, likely)
    return (arrow_fragment if form == "arrow" else csv_rows)(table)


async def period_rows(node: ReadNode, subject: Subject, chosen: list[Period], zone: tzinfo = UTC) -> bytes:
    size, fragments = max(BATCH_HOURS * HOUR_S // max(chosen[-1][1] - chosen[0][0], 1), 1), []
    for at in range(0, len(subject.ids), size):
        some = subject.only(range(at, at + size))
        parts = [
            starting_before(end_s, hours_from(start_s, zone))
            if some.selection.extremes
            else [(start_s, end_s)]
            for start_s, end_s in chosen
        ]
        tallies = await periods.collect(node, some, parts)
        fragments.append(await node.workers.run(periods.render, some, parts, tallies))
    return joined(fragments)
