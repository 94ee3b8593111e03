"""Results over hours, days and rolling periods, from confirmed tallies."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from operator import eq

import numpy as np
from msgspec.structs import replace

from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import gather
from vicinal.api.query.requests import Tallied, Tallies
from vicinal.api.rollups.loader import UNCACHED_MAX, pieces_of
from vicinal.api.rows import Result, items, results_of
from vicinal.api.workers import WORKERS
from vicinal.core.arrays import Ints
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quantities.kinds import CHANNELS
from vicinal.core.timing import DAY_S, HOUR_S, Timing, time_text
from vicinal.results.extremes import EXTREMES, extreme_hour
from vicinal.results.period_tallies import of_periods
from vicinal.results.periods import Period, period_values, windows_of
from vicinal.results.rollup import Rolled, Tally
from vicinal.results.selection import Selection

COLLECTS_MAX = 4


def check_length(timing: Timing, name: str, length_s: int) -> None:
    if length_s < timing.window_s:
        raise InputError(f"this site's windows last {timing.window_s} s, so it has no results by the {name}")


async def oldest_served_s(node: ReadNode) -> float:
    """The oldest time to serve.

    A period goes a little before retention cuts it and its version would fall.
    """
    site, status = node.site, await node.replica_status()
    deleted_s = site.settings.timing.start_s(status.deleted_before) or -math.inf
    if not status.clock_agreed and site.shared.retention_days:
        raise Unavailable(f"no peer has confirmed the clock of {node.name}")
    return max(deleted_s, status.now_s - site.retention_days(status.now_s) * DAY_S + HOUR_S)


@dataclass(frozen=True)
class Subject:
    """Whose history is wanted."""

    scope: str
    ids: tuple[str, ...]
    selection: Selection
    homes: dict[str, dict[int, str]]
    """For each cell that has had any of them, newest first: their ids, by place in `ids`."""

    def only(self, places: range) -> "Subject":
        homes = ((cell, {at: ids[at] for at in ids if at in places}) for cell, ids in self.homes.items())
        return Subject(self.scope, self.ids, self.selection, {cell: ids for cell, ids in homes if ids})


async def collect(node: ReadNode, subject: Subject, runs: list[list[Period]]) -> list[list[Tallied]]:
    """The tallies that make up each period of each run. All of a run's held at one instant.

    The states of a run then form a chain, so the sum of its rows' versions can be its version.
    """
    timing, oldest_s = node.site.settings.timing, await oldest_served_s(node)
    ranges = [[windows_of(timing, each) if run[0][0] >= oldest_s else (0, 0) for each in run] for run in runs]
    asked, merged = [], all(len(run) == 1 for run in runs)
    for cell, ids in subject.homes.items():
        start, stop = node.site.span(cell)
        cut = [[pieces_of(max(first, start), min(end, stop)) for first, end in run] for run in ranges]
        if groups := [group for run in cut if (group := list(itertools.chain(*run)))]:
            request = Tallies(groups, subject.scope, ids, subject.selection.of_windows(), merged=merged)
            asked.append((cell, list(itertools.chain(*cut)), request))
    if not asked:
        return [[] for run in runs for _ in run]
    recuts = [plan.first_window for plan in node.site.plans[1:]]
    shared = [any(run[0][0] < recut < run[-1][1] for recut in recuts) for run in ranges for _ in run]
    # A row is made of one cell of each plan, and no claim covers two cells. So the plans are asked in turn.
    # Once all but one have repeated themselves in a row, each row's states held when that one answered.
    plans = [list(cells) for _, cells in itertools.groupby(asked, lambda each: node.site.span(each[0]))]
    latest: dict[str, list[list[Tallied]]] = {}
    repeats = 0
    for cells in plans[::-1] * COLLECTS_MAX:
        is_same = True
        for cell, pieces, request in cells:
            answers, before = iter(await _ask(node, cell, request)), latest.get(cell)
            latest[cell] = [list(filter(None, itertools.islice(answers, len(wanted)))) for wanted in pieces]
            is_same &= before is not None and all(itertools.compress(map(eq, before, latest[cell]), shared))
        repeats = repeats + 1 if is_same else 0
        if len(latest) == len(asked) and (repeats >= len(plans) - 1 or not any(shared)):
            in_order = (latest[cell] for cell, _, _ in asked)
            return [list(itertools.chain(*parts)) for parts in zip(*in_order, strict=True)]
    raise Unavailable("this period spans a change of plan and is being revised; try again")


async def _ask(node: ReadNode, cell: str, request: Tallies) -> list[Tallied | None]:
    """Asks a replica that has the hours in its cache. If none has, they share the work."""
    if sum(map(len, request.groups)) <= UNCACHED_MAX:
        return list(await node.reads.ask(cell, request))
    try:
        return list(await node.reads.ask(cell, replace(request, cached=True)))
    except Unavailable:
        size = -(-len(request.groups) // (WORKERS * len(node.site.cell(cell).replicas)))
        shares = [request.groups[at : at + size] for at in range(0, len(request.groups), size)]
        asks = (node.reads.ask(cell, replace(request, groups=s), turn) for turn, s in enumerate(shares))
        return list(itertools.chain(*await gather(asks)))


def rolled_of(
    catalog: Catalog, periods: list[Period], tallies: list[list[Tallied]], likely: bool = False
) -> tuple[Ints, Ints, Rolled, Tally]:
    """A row for each period and key that has a window: the period's place, the key, the result, its tally.

    With `likely`, their bounds are the likely ranges.
    """
    parts = [(at, part) for at, each in enumerate(tallies) for part in each]
    keys: Ints = np.array([at << 32 | key for at, part in parts for key in part.keys], np.int64)
    tally = Tally.concatenate([Tally.empty(0), *(Tally.from_bytes(part.tally) for _, part in parts)])
    timing = catalog.site.settings.timing
    extents = np.array([windows_of(timing, each) for each in periods], int).reshape(-1, 2)
    derived = np.isin(keys % (1 << 32) % CHANNELS, [kind.code for kind in catalog.kinds.derived])
    keys, tally = of_periods(tally.likely() if likely else tally, keys, extents[keys >> 32], derived, timing)
    period, key = np.divmod(keys, 1 << 32)
    first, end = extents[period].T
    return period, key, tally.roll((end - first).clip(1), key % CHANNELS, timing.readings), tally


def render(
    catalog: Catalog, subject: Subject, runs: list[list[Period]], tallies: list[list[Tallied]]
) -> bytes:
    """A JSON fragment, with rows for each run that has a published window. Runs in a worker.

    For the lowest or the highest hour, a run's periods must be its hours.
    """
    remaining = iter(tallies)
    own = [list(itertools.islice(remaining, len(run))) for run in runs]
    periods, timing = [(run[0][0], run[-1][1]) for run in runs], catalog.site.settings.timing
    results = _averages(catalog, subject, periods, [list(itertools.chain(*each)) for each in own])
    if subject.selection.extremes:
        for hours, each in zip(runs, own, strict=True):
            results += _extremes(catalog, subject, hours, each)
        place = {name: at for at, name in enumerate(subject.ids)}
        results.sort(key=lambda row: (row.window_start, place[row.id]))
    # Earlier releases let a kind change its unit once its sensors were retired.
    tables = {
        time_text(timing.start_s(end)): catalog.site.shared_settings(catalog.site.due(end - 1)).kinds
        for _, end in (windows_of(timing, each) for each in periods)
    }
    for row in results:
        row.unit = tables[row.window_end].by_name.get(row.kind, row).unit
    return items(results)


def _averages(
    catalog: Catalog, subject: Subject, periods: list[Period], tallies: list[list[Tallied]]
) -> list[Result]:
    timing, confidence = catalog.site.settings.timing, subject.selection.confidence
    if not (stats := [stat for stat in subject.selection.stats if stat not in EXTREMES]):
        return []
    period, key, rolled, tally = rolled_of(catalog, periods, tallies)
    sums = tally.sums(rolled, key % CHANNELS, timing.readings, confidence) if "sum" in stats else ()
    values = period_values(subject.scope, confidence, key // CHANNELS, key % CHANNELS, rolled)
    if subject.selection.likely:
        *_, rolled, tally = rolled_of(catalog, periods, tallies, likely=True)
        values = values.with_likely(*rolled.bound(confidence))
        if sums:
            _, low, high = tally.sums(rolled, key % CHANNELS, timing.readings, confidence)
            sums = (*sums, np.maximum(low, sums[1]), np.minimum(high, sums[2]))
    held = [windows_of(timing, each) for each in periods]
    spans = [(timing.start_s(first), timing.start_s(end)) for first, end in held]
    each = [spans[at] for at in period.tolist()]
    return results_of(subject.ids, catalog.kinds, each, values, stats, sums)


def _extremes(
    catalog: Catalog, subject: Subject, hours: list[Period], tallies: list[list[Tallied]]
) -> Iterator[Result]:
    timing, selection = catalog.site.settings.timing, subject.selection
    if not (keys := sorted({key for each in tallies for part in each for key in part.keys})):
        return
    nothing = Tallied(keys, Tally.empty(len(keys)).to_bytes())  # So that every hour has every row.
    tallies = [[nothing, *each] for each in tallies]
    hourly = rolled_of(catalog, hours, tallies)[2]
    likely = rolled_of(catalog, hours, tallies, likely=True)[2] if selection.likely else None
    owner, channel = np.divmod(np.array(keys), CHANNELS)
    first, end = windows_of(timing, (hours[0][0], hours[-1][1]))
    extents = [(timing.start_s(first), timing.start_s(end))] * len(keys)
    for stat in selection.extremes:
        taken_of, highest = EXTREMES[stat]
        rolled = extreme_hour(hourly, channel, highest)
        values = period_values(subject.scope, selection.confidence, owner, channel, rolled)
        if likely:
            values = values.with_likely(*extreme_hour(likely, channel, highest).bound(selection.confidence))
        rows = results_of(subject.ids, catalog.kinds, extents, values, [taken_of])
        yield from (replace(row, stat=stat) for row in rows)
