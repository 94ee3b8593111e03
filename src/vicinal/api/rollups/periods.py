"""Results over hours, days and rolling periods, from confirmed tallies."""

import itertools
import math
from collections.abc import Iterator
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np

from vicinal.api.http.params import Selection
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Piece, Tallies
from vicinal.api.rollups.loader import pieces_of
from vicinal.api.rows import GAPS, items, results_of
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.results.rollup import Rolled, Tally
from vicinal.results.table import STATUSES, Values

HOUR_S = 3600
DAY_S = 86_400
COLLECTS_MAX = 4

Period = tuple[int, int]
"""[start, end) in Unix seconds. It holds the windows that start in it."""


def hours_from(start_s: float) -> Iterator[Period]:
    """From the one that holds `start_s`."""
    return itertools.pairwise(itertools.count(int(start_s // HOUR_S) * HOUR_S, HOUR_S))


def days_from(start_s: float, zone: ZoneInfo) -> Iterator[Period]:
    """Local days, from the one that holds `start_s`. If midnight is skipped, a day starts at the jump."""
    first = datetime.fromtimestamp(start_s, zone).date()
    midnights = (
        datetime.combine(first + timedelta(days), datetime.min.time(), zone) for days in itertools.count()
    )
    return (day for day in itertools.pairwise(int(each.timestamp()) for each in midnights) if day[0] < day[1])


def windows_of(timing: Timing, period: Period) -> Piece:
    return -(-period[0] // timing.window_s), -(-period[1] // timing.window_s)


async def _oldest_s(node: ReadNode) -> float:
    """Once retention has cut into a period, its version would fall, so it is dropped a little before."""
    if not (days := node.site.settings.retention_days):
        return -math.inf
    status = await node.replica_status()
    if not status.clock_agreed:
        raise Unavailable(f"no peer has vouched for the clock of {node.name}")
    return status.now_s - days * DAY_S + HOUR_S


async def collect(
    node: ReadNode, scope: str, name: str, selection: Selection, periods: list[Period], joint: bool = False
) -> list[list[bytes]]:
    """The tallies that make up each period. All of a period's held at one instant; with `joint`, all did.

    The states of a period then form a chain, so the sum of its rows' versions can be its version.
    """
    settings = node.site.settings
    oldest_s = await _oldest_s(node)
    whole = [(periods[0] if joint else period)[0] >= oldest_s for period in periods]
    ranges = [
        windows_of(settings.timing, p) if kept else (0, 0) for p, kept in zip(periods, whole, strict=True)
    ]
    asked = []
    for cell in node.catalog.homes(scope, name):
        start, stop = node.site.span(cell)
        pieces = [pieces_of(max(first, start), min(end, stop)) for first, end in ranges]
        groups = [list(itertools.chain(*pieces))] if joint else pieces
        if any(groups):
            asked.append(
                (cell, pieces, Tallies([group for group in groups if group], scope, name, selection))
            )
    shared = [joint or sum(bool(pieces[at]) for _, pieces, _ in asked) > 1 for at in range(len(periods))]
    before = None
    for _ in range(COLLECTS_MAX):
        tallies: list[list[bytes]] = [[] for _ in periods]
        for cell, pieces, question in asked:
            answers = iter(await node.reads.ask(cell, question))
            for parts, wanted in zip(tallies, pieces, strict=True):
                parts += itertools.islice(answers, len(wanted))
        # No one claim covers two cells. If two collects in a row agree, their states all held between them.
        across = list(itertools.compress(tallies, shared)) if len(asked) > 1 else []
        if not across or across == before:
            return tallies
        before = across
    raise Unavailable("this period spans a change of plan and is being revised; try again")


def rolled_of(
    timing: Timing, channels: list[int], periods: list[Period], tallies: list[list[bytes]]
) -> Rolled:
    """A row for each period and channel."""
    merged = [Tally.merge([Tally.empty(len(channels)), *map(Tally.from_bytes, parts)]) for parts in tallies]
    lengths = [max(end - first, 1) for first, end in (windows_of(timing, period) for period in periods)]
    windows = np.repeat(lengths, len(channels))
    return Tally.concatenate(merged).roll(windows, np.tile(channels, len(periods)), timing.readings)


def render(
    catalog: Catalog,
    scope: str,
    name: str,
    selection: Selection,
    periods: list[Period],
    tallies: list[list[bytes]],
) -> bytes:
    """A JSON fragment. A period with no published window has no rows. Runs in a worker."""
    channels = selection.channels()
    if not channels or not periods:
        return b""
    rolled = rolled_of(catalog.site.settings.timing, channels, periods, tallies)
    keep = np.flatnonzero(rolled.version)
    low, high = rolled.bound(selection.confidence)
    values = Values(
        scope=scope,
        confidence=selection.confidence,
        owner=np.zeros_like(keep),
        channel=np.array(channels)[keep % len(channels)],
        readings=np.rint(rolled.readings[keep]).astype(np.int64),
        status=np.array([STATUSES.index(status) for status in rolled.status])[keep],
        mean=rolled.mean[keep],
        lo=low[keep],
        hi=high[keep],
        observed=rolled.observed[keep],
        version=rolled.version[keep],
        suspect=rolled.suspect[keep],
        reason=np.full_like(keep, GAPS),
    )
    each = [periods[at] for at in (keep // len(channels)).tolist()]
    return items(results_of([name], each, values, selection.stats))
