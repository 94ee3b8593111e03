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


def interleave(label: str, runs: Sequence[list[Share]]) -> bytes:
    """Each run becomes a part. Only pieces that overlap become one."""

    def cuts(run: list[Share]) -> list[int]:
        pieces = [piece for share in run for piece in share.part.pieces]
        return sorted(own.first for own in pieces if not any(p.first < own.first < p.last for p in pieces))

    return tallies.file_of(label, [_draft(run, cuts(run)) for run in runs])


def _draft(shares: list[Share], cuts: Sequence[int]) -> tallies.Draft:
    slots = sorted({bisect_right(cuts, p.first) for share in shares for p in share.part.pieces[share.pieces]})
    merged: list[list[Piece]] = [[] for _ in slots]
    places: list[dict[int, slice]] = []  # For each share: which of its pieces go into each new one.
    for share in shares:
        places.append({})
        for at, piece in enumerate(share.part.pieces[share.pieces], share.pieces.start):
            merged[new := slots.index(bisect_right(cuts, piece.first))].append(piece)
            places[-1][new] = slice(places[-1].get(new, slice(at, at)).start, at + 1)
    pieces = [
        Piece(min(p.first for p in own), max(p.last for p in own), reduce(xor, (p.digest for p in own)))
        for own in merged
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
