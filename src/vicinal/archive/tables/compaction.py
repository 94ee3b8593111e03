"""Merges the tallies of several spans into one file, whose sums have the same bits."""

import itertools
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import reduce
from operator import xor
from typing import NamedTuple

import numpy as np

from vicinal.archive.tables import tallies
from vicinal.archive.tables.tallies import Part, Piece, Reader
from vicinal.core.arrays import Ints
from vicinal.results.block import View
from vicinal.results.rollup import Tally


class Share(NamedTuple):
    file: Reader
    part: Part
    pieces: slice
    rows: int


def write(label: str, shares: Sequence[Share], cuts: Sequence[int]) -> bytes:
    """`shares` are in the order of time. Pieces that begin between the same two `cuts` become one."""
    runs = (list(run) for _, run in itertools.groupby(shares, lambda share: share.part.configuration))
    return tallies.file_of(label, [_draft(run, cuts) for run in runs])


def concatenate(label: str, shares: Sequence[Share]) -> bytes:
    """Each share stays a part of its own, with the same pieces."""
    cuts = ([piece.first for piece in share.part.pieces] for share in shares)
    return tallies.file_of(label, [_draft([share], own) for share, own in zip(shares, cuts, strict=True)])


def _draft(shares: list[Share], cuts: Sequence[int]) -> tallies.Draft:
    merged: dict[int, list[Piece]] = {}
    places: list[dict[int, slice]] = []  # For each share: which of its pieces go into each new one.
    for share in shares:
        places.append({})
        for at, piece in enumerate(share.part.pieces[share.pieces], share.pieces.start):
            merged.setdefault(bisect_right(cuts, piece.first), []).append(piece)
            new = len(merged) - 1
            places[-1][new] = slice(places[-1].get(new, slice(at, at)).start, at + 1)
    pieces = [
        Piece(own[0].first, own[-1].last, reduce(xor, (p.digest for p in own))) for own in merged.values()
    ]
    views = [View.READ, *sorted({view for share in shares for view in share.part.chunks} - {View.READ})]

    def tally(rows: Ints, view: View) -> Tally:
        sums = [Tally.empty(len(rows)) for _ in pieces]
        for share, own in zip(shares, places, strict=True):
            found = share.file.tally(share.part, view, rows, list(own.values()))
            for at, new in enumerate(own):
                sums[new] = Tally.merge([sums[new], found.take(np.arange(len(rows)) * len(own) + at)])
        return Tally.concatenate(sums).take(
            np.arange(len(pieces) * len(rows)).reshape(len(pieces), -1).T.ravel()
        )

    def slices(chunk_rows: int) -> Iterator[Tally]:
        every = np.arange(shares[0].rows)
        step = max(tallies.STEP_TALLIES // (len(views) * len(pieces) * chunk_rows), 1) * chunk_rows
        for rows in (every[at : at + step] for at in range(0, len(every), step)):
            yield Tally.concatenate([tally(rows, view) for view in views])

    return tallies.Draft(shares[0].part.configuration, pieces, views, slices)
