"""Every row's UTC hours as results, from the tallies of the spans that they lie in."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.archive.tables import results, tallies
from vicinal.core.arrays import Ints
from vicinal.core.timing import FOREVER, HOUR_S
from vicinal.results.block import View
from vicinal.results.index import Index
from vicinal.results.period_tallies import of_periods
from vicinal.results.periods import windows_of
from vicinal.results.rollup import Tally

SLICE_ROWS, TABLE_SLICES = 5_000, 4
"""A row takes far more memory while it is a tally, so a table is made from a few slices."""


class Source(NamedTuple):
    file: tallies.Reader
    indexes: Sequence[Index]
    """Of each of its parts."""
    end: int = FOREVER
    """A piece that reaches this window is left out, and so is a gap in its hour."""


class Portion(NamedTuple):
    """What the blocks of one sensor list add to a `Summed`."""

    layout: Index
    rows: Ints
    into: Ints
    """For each row of the tally: its row in the layout, and in the sum."""
    tally: Tally


class Summed(NamedTuple):
    layout: Index
    """The newest of those that have the channel."""
    channel: int
    ids: pa.Array
    owner: Ints
    period: Ints
    """For each row of the tally: its place among the ids, and among the extents."""
    tally: Tally
    portions: list[Portion]


class _Share(NamedTuple):
    """What one run of blocks adds to some hours."""

    file: tallies.Reader
    part: tallies.Part
    layout: Index
    pieces: dict[int, slice]
    """By the hour's place."""


def tables(
    sources: Sequence[Source],
    scope: str,
    start_s: int,
    end_s: int,
    wanted: Callable[[dict[str, str]], bool] = lambda _: True,
) -> Iterator[pa.Table]:
    """Tables of `results.SCHEMA`, each of one channel. `wanted` sees a channel's labels."""
    timing = sources[0].indexes[0].layout.timing
    if timing.window_s > HOUR_S:
        return
    extents = np.array([windows_of(timing, (at_s, at_s + HOUR_S)) for at_s in range(start_s, end_s, HOUR_S)])
    slices = summed(
        sources, scope, extents, lambda index, channel: wanted(results.labels_of(index, scope, channel))
    )
    for _, alike in itertools.groupby(slices, lambda each: each.channel):
        own = (
            results.periods_table(index, ids, scope, channel, owner, extents[hour], tally)
            for index, channel, ids, owner, hour, tally, _ in alike
        )
        while some := list(itertools.islice(own, TABLE_SLICES)):
            yield pa.concat_tables(some).combine_chunks()


def summed(
    sources: Sequence[Source], scope: str, extents: Ints, wanted: Callable[[Index, int], bool]
) -> Iterator[Summed]:
    """Each `wanted` channel's rows over each extent of windows, a slice of the ids at a time."""
    by_channel = defaultdict(list)
    for file, indexes, end in sources:
        for part, index in zip(file.parts, indexes, strict=True):
            cut = next((piece.first for piece in part.pieces if piece.last >= end), end)
            within = (part.within(low, max(low, min(high, cut))) for low, high in extents.tolist())
            if pieces := {at: own for at, own in enumerate(within) if own}:
                for channel in results.rows_by_channel(index, scope):
                    by_channel[channel].append(_Share(file, part, index, pieces))
    for channel, shares in sorted(by_channel.items()):
        if wanted(shares[-1].layout, channel):
            yield from _of_channel(shares, scope, channel, extents)


def _of_channel(shares: list[_Share], scope: str, channel: int, extents: Ints) -> Iterator[Summed]:
    """Rows are matched by id, since an hour may have blocks of several layouts, and even cells."""
    rows = {each.layout: np.sort(results.rows_by_channel(each.layout, scope)[channel]) for each in shares}
    names = {index: index.id_arrays[scope].take(index.owner[scope][own]) for index, own in rows.items()}
    ids = pc.unique(pa.chunked_array(list(names.values()))).sort()
    numbers = {index: pc.index_in(own, ids).to_numpy().astype(np.int64) for index, own in names.items()}
    step, newest = max(SLICE_ROWS // len(extents), 1), shares[-1].layout
    for low in range(0, len(ids), step):
        keyed = []
        for file, part, index, pieces in shares:
            chosen = (low <= numbers[index]) & (numbers[index] < low + step)
            keys = (numbers[index][chosen, None] * len(extents) + list(pieces)).ravel()
            tally = file.tally(part, View.READ, rows[index][chosen], list(pieces.values()))
            own = rows[index][chosen].repeat(len(pieces))
            keyed.append(Portion(index, own, keys, tally.with_room(index.gap_room(scope, own))))
        parts = Tally.concatenate([each.tally for each in keyed])
        keys = np.concatenate([each.into for each in keyed])
        derived = np.full(len(keys), bool(newest.layout.kinds[channel].derived))
        key, tally = of_periods(parts, keys, extents[keys % len(extents)], derived, newest.layout.timing)
        owner, period = np.divmod(key, len(extents))
        portions = [each._replace(into=key.searchsorted(each.into)) for each in keyed]
        yield Summed(newest, channel, ids, owner, period, tally, portions)
