"""Cuts the history of some sensors or districts into pages, and reads one."""

import itertools
from collections.abc import Awaitable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from operator import itemgetter
from typing import Any, TypeVar
from zoneinfo import ZoneInfo

from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.requests import Series, Spans
from vicinal.api.rollups import periods
from vicinal.api.rollups.periods import HOUR_S, Period, Subject
from vicinal.api.rows import joined
from vicinal.core.errors import Unavailable
from vicinal.core.timing import DAY_S
from vicinal.replication.store import FOREVER, SPAN
from vicinal.results.selection import Selection
from vicinal.schema.errors import Overloaded

T = TypeVar("T")
PAGE = {"window": 360, "hour": 744, "day": 31}
PAGE_PIECES = 15_000
"""Ids times windows, or times hours, that a page covers. A page has at least one period."""


@dataclass(frozen=True)
class Query:
    subject: Subject
    step: str
    zone: ZoneInfo
    start_s: float
    end_s: float
    """As it was asked for."""
    published_s: int
    floor_s: int
    """Periods that begin before it cannot be confirmed."""
    raw: bool
    arrow: bool
    """Whether pages are Arrow fragments, in place of JSON. Only for the step `window`."""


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
            if windows := [entry.window for entry in await node.reads.newest_of(cells) if entry]:
                return timing.close_s(max(windows))
        except Unavailable:
            if end == FOREVER or max(await gather(map(node.reads.floor, cells))) < end:
                raise
            return timing.start_s(end)  # They ended before the windows that can be confirmed.
    return 0


def periods_from(node: ReadNode, step: str, zone: ZoneInfo, start_s: float) -> Iterator[Period]:
    if step != "window":
        return (periods.hours_from if step == "hour" else periods.days_from)(start_s, zone)
    timing = node.site.settings.timing
    return itertools.pairwise(map(timing.start_s, itertools.count(timing.window_at(start_s))))


async def page(node: ReadNode, query: Query) -> tuple[bytes, int | None]:
    """The first rows of the range as a fragment, and where the rest begins."""
    subject, step, start_s = query.subject, query.step, query.start_s
    if start_s >= query.end_s:
        return b"", None
    step_s = {"window": node.site.settings.timing.window_s, "hour": HOUR_S, "day": DAY_S}[step]
    length = min(PAGE[step], max(PAGE_PIECES // (len(subject.ids) * (24 if step == "day" else 1)), 1))
    if query.end_s - start_s > length * step_s:
        final = start_s < query.floor_s
        start_s = await _unless_refused(_skip_empty(node, subject, start_s, final), query.floor_s, final)
    until_s, coming = min(query.end_s, query.published_s), periods_from(node, step, query.zone, start_s)
    chosen = list(
        itertools.islice(itertools.takewhile(lambda period: period[0] < until_s, coming), length + 1)
    )
    rest_s = chosen.pop()[0] if len(chosen) > length else None
    read = partial(_windows, query) if step == "window" else period_rows
    parts = itertools.groupby(chosen, lambda period: 0 < query.floor_s > period[0])
    rows = [
        await _unless_refused(read(node, subject, list(part), final), b"", final) for final, part in parts
    ]
    return (b"".join if query.arrow else joined)(rows), rest_s


async def _unless_refused(reading: Awaitable[T], nothing: T, final: bool) -> T:
    """Awaits a read, but gives `nothing` if old rows are refused, so that a reader still gets the new."""
    try:
        return await reading
    except Unavailable as error:
        if not final or isinstance(error, Overloaded):
            raise
        return nothing


async def _skip_empty(node: ReadNode, subject: Subject, start_s: float, final: bool) -> float:
    """Moves the start up to the first span that has anything, so that pages are not empty."""
    timing = node.site.settings.timing
    first = timing.window_at(start_s)

    def spans_of(cell: str) -> Awaitable[dict[int, Any]]:
        return node.reads.ask(cell, Spans(first // SPAN, final)) if final else node.reads.counts(cell, first)

    for (_, end), cells in itertools.groupby(reversed(subject.homes), node.site.span):
        if end > first:
            held = await gather(map(spans_of, cells))
            if firsts := [min(spans) for spans in held if spans]:
                return max(start_s, timing.start_s(min(firsts) * SPAN))
    return start_s


async def _windows(
    query: Query, node: ReadNode, subject: Subject, chosen: list[Period], final: bool
) -> bytes:
    whole = periods.windows_of(node.site.settings.timing, (chosen[0][0], chosen[-1][1]))
    fragments: list[tuple[int, bytes]] = []
    for cell, first, end in node.catalog.cells_over(*whole):
        if ids := tuple(subject.homes.get(cell, {}).values()):
            request = Series(first, end, subject.scope, ids, subject.selection, final, query.raw, query.arrow)
            fragments += (await node.reads.ask(cell, request)).items()
    return (b"".join if query.arrow else joined)([rows for _, rows in sorted(fragments, key=itemgetter(0))])


async def period_rows(node: ReadNode, subject: Subject, chosen: list[Period], final: bool) -> bytes:
    tallies = await periods.collect(node, subject, chosen, final=final)
    return await node.workers.run(periods.render, subject, chosen, tallies, final)
