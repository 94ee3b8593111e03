"""A span's tallies of one scope, from which hours and days are made in any view and at any confidence.

The span is cut into *pieces* wherever an hour may begin. A file is a header and then chunks, each with a few
rows' tallies of every piece, so that one sensor costs two small reads. Another view is stored as its XOR with
what was read, which is nearly all zeros.
"""

import struct
import zlib
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from functools import partial, reduce
from operator import attrgetter, xor
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from vicinal.archive.tables.parquet import release_memory
from vicinal.archive.tables.runs import SLICE_VALUES, Run
from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.errors import Damaged
from vicinal.core.settings.configuration import Name
from vicinal.replication.store import digest_of
from vicinal.results.block import SENSOR_COLUMNS, DistrictRows, Rows, SensorRows, View
from vicinal.results.index import Index
from vicinal.results.means import plus_means, views_of
from vicinal.results.rollup import TALLY_TERMS, Samples, Tally

CHUNK_TALLIES, CHUNK_ROWS_MAX = 512, 256
STEP_VALUES, STEP_TALLIES = 100_000, 20_000
"""Rows times windows, and rows times pieces, that are summed at once."""
FIRST_READ_BYTES = 32 << 10
ZSTD_LEVEL = 16
"""For tallies that are kept, as they may be for years."""
EXTREMES = 4
"""The room for gaps is not stored, since it follows from a part's configuration."""
_PREFIX = struct.Struct("<8sII")
"""What the file is, and the size and checksum of its header."""
_MAGIC = b"VICITAL1"
_RANGE = struct.Struct("<QII")


class TooCoarse(LookupError):
    """A period begins or ends inside a piece."""


class Piece(msgspec.Struct, array_like=True, frozen=True, gc=False):
    first: int
    last: int
    """Its first and last published window."""
    digest: int


class Part(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One run of blocks."""

    configuration: Name | None
    pieces: list[Piece]
    chunk_rows: int
    chunks: dict[View, bytes]
    """The start, size and checksum of each. A view or a chunk that is as read is left out or empty."""

    def within(self, first: int, end: int) -> slice | None:
        """Its pieces among these windows, if it has any. Raises `TooCoarse` if one lies across an end."""
        low = bisect_left(self.pieces, first, key=attrgetter("last"))
        high = bisect_left(self.pieces, end, low, key=attrgetter("first"))
        if low == high:
            return None
        if self.pieces[low].first < first or self.pieces[high - 1].last >= end:
            raise TooCoarse
        return slice(low, high)

    def digest(self, pieces: slice) -> int:
        return reduce(xor, (piece.digest for piece in self.pieces[pieces]))


class _Header(msgspec.Struct, array_like=True, frozen=True, gc=False):
    label: str
    terms: int
    parts: list[Part]


_HEADERS = msgspec.msgpack.Decoder(_Header)


def label_of(site: str, cell: str, scope: str, digest: int) -> str:
    """What a file says of itself, so that one that was put in another's place is noticed."""
    return f"{site} {cell} {scope} {digest:x}"


class Draft(NamedTuple):
    """A part that is yet to be written."""

    configuration: Name | None
    pieces: list[Piece]
    views: list[View]
    """What was read comes first."""
    slices: Callable[[int], Iterator[Tally]]
    """Given the rows of a chunk: the tallies of a few whole chunks at a time, by view, row and piece."""


def write(label: str, scope: str, runs: Sequence[Run], cuts: Sequence[int]) -> bytes:
    """`cuts` are the windows with which a piece begins, rising."""
    return file_of(label, [_draft(run, scope, cuts) for run in runs])


def for_one_read(scope: str, runs: Sequence[Run], cuts: Sequence[int]) -> "Reader":
    """As `write`, for tallies that are not kept, and so are packed quickly."""
    return Reader.of(file_of(scope, [_draft(run, scope, cuts) for run in runs], zstd_level=1), scope)


def file_of(label: str, drafts: Sequence[Draft], zstd_level: int = ZSTD_LEVEL) -> bytes:
    body, parts = bytearray(), []
    for configuration, pieces, views, slices in drafts:
        chunk_rows = min(max(CHUNK_TALLIES // len(pieces), 1), CHUNK_ROWS_MAX)
        chunks = {view: bytearray() for view in views}
        for tally in slices(chunk_rows):
            flat = _flat(tally).view(np.uint64)
            bits = flat.reshape(len(views), -1, len(pieces), flat.shape[1])
            bits[1:] ^= bits[0]
            for view, each in zip(views, bits, strict=True):
                for at in range(0, len(each), chunk_rows):
                    chunk = _packed(each[at : at + chunk_rows], zstd_level)
                    chunks[view] += _RANGE.pack(len(body), len(chunk), zlib.crc32(chunk))
                    body += chunk
        parts.append(Part(configuration, pieces, chunk_rows, {v: bytes(c) for v, c in chunks.items()}))
    header = msgspec.msgpack.encode(_Header(label, TALLY_TERMS, parts))
    return _PREFIX.pack(_MAGIC, len(header), zlib.crc32(header)) + header + body


def _draft(run: Run, scope: str, cuts: Sequence[int]) -> Draft:
    windows = run.windows
    places: list[Ints] = np.split(np.arange(len(windows)), np.searchsorted(windows, cuts))
    places = [each for each in places if len(each)]
    held = (windows[each].tolist() for each in places)
    pieces = [Piece(own[0], own[-1], digest_of((w, run.serials[w]) for w in own)) for own in held]
    return Draft(run.configuration, pieces, _views(run, scope), partial(_slices, run, scope, places))


def _slices(run: Run, scope: str, places: list[Ints], chunk_rows: int) -> Iterator[Tally]:
    def whole_chunks(rows: int) -> int:
        return max(rows // chunk_rows, 1) * chunk_rows

    every, views = np.arange(len(run.index.owner[scope])), _views(run, scope)
    by_window = run.means(scope)
    means = [
        (piece, by_window[at]) for piece, own in enumerate(places) for at in own.tolist() if by_window[at]
    ]
    piece_of = np.arange(len(places)).repeat(list(map(len, places)))
    wide = whole_chunks(SLICE_VALUES // len(run.serials))
    step = whole_chunks(min(STEP_VALUES // len(run.serials), STEP_TALLIES // len(places)))
    for rows in (every[at : at + wide] for at in range(0, len(every), wide)):
        release_memory()
        taken = [run.take(scope, rows, view) for view in views]
        alone = run.alone(rows).reshape(-1, len(rows)) if scope == "sensor" else None
        for some in (np.arange(at, min(at + step, len(rows))) for at in range(0, len(rows), step)):
            summed = _of_views(run, scope, taken, rows, some, places)
            if alone is not None and np.isfinite(alone[:, some]).any():
                summed = _by_readings_alone(summed, run.index, taken[0], alone, rows, some, piece_of)
            layout, pairs = run.index.layout, zip(summed, views, strict=True)
            yield Tally.concatenate(
                [plus_means(tally, layout, rows[some], view, means) for tally, view in pairs]
            )


def _by_readings_alone(
    views: Iterator[Tally], index: Index, read: Rows, alone: Floats, rows: Ints, some: Ints, piece_of: Ints
) -> Iterator[Tally]:
    """Only what was read needs it. The other views get the same, so that they differ no more for it."""
    window, row = np.nonzero(np.isfinite(alone[:, some]))
    at = window * len(rows) + some[row]
    known = read.reason[at] == Reason.KNOWN
    at, into = at[known], (row * (piece_of[-1] + 1) + piece_of[window])[known]
    share, channel = (
        read.count[at] / index.layout.timing.readings,
        index.channel["sensor"][rows[at % len(rows)]],
    )
    return (each.by_readings_alone(into, read.mean[at], alone.ravel()[at], share, channel) for each in views)


def _views(run: Run, scope: str) -> list[View]:
    return [View.READ, *sorted(views_of(run.means(scope)).union(run.views(scope)[1:]))]


def _of_views(
    run: Run, scope: str, taken: list[SensorRows | DistrictRows], rows: Ints, some: Ints, places: list[Ints]
) -> Iterator[Tally]:
    """`_tally` of each view. Few sensors differ from what was read, and only those are summed again."""
    yield (read := _tally(run, scope, taken[0], rows, some, places))
    for view in taken[1:]:
        differs = np.full(len(some), not isinstance(view, SensorRows))
        for name in SENSOR_COLUMNS if isinstance(view, SensorRows) else ():
            ours, theirs = (vars(each)[name].reshape(-1, len(rows))[:, some] for each in (taken[0], view))
            differs |= (ours.view(f"u{ours.itemsize}") != theirs.view(f"u{ours.itemsize}")).any(0)
        if not differs.any():
            yield read
            continue
        order = np.arange(len(some) * len(places))
        order[differs.repeat(len(places))] = len(order) + np.arange(differs.sum() * len(places))
        yield Tally.concatenate([read, _tally(run, scope, view, rows, some[differs], places)]).take(order)


def _tally(
    run: Run, scope: str, taken: SensorRows | DistrictRows, rows: Ints, some: Ints, places: list[Ints]
) -> Tally:
    """Each piece of the first of `rows[some]`, then of the second. Those of one length are summed at once."""
    tallies, keys = [], []
    for length in sorted(set(map(len, places))):
        pieces = np.flatnonzero([len(each) == length for each in places])
        windows = np.stack([places[piece] for piece in pieces], axis=1)
        at, own = (windows[:, :, None] * len(rows) + some).ravel(), np.tile(rows[some], len(pieces))
        tallies.append(summed(run.index, scope, taken, at, own, length))
        keys.append((some * len(places) + pieces[:, None]).ravel())
    return Tally.concatenate(tallies).take(np.argsort(np.concatenate(keys)))


def summed(
    index: Index, scope: str, taken: SensorRows | DistrictRows, at: Ints | slice, rows: Ints, windows: int
) -> Tally:
    """`taken[at]` has these rows of the layout in each of so many windows."""
    if isinstance(taken, SensorRows):
        samples, sizes = Samples.of_sensors(taken, at), np.ones_like(rows)
    else:
        samples, sizes = Samples.of_districts(taken, at), index.layout.published.size[rows]
    channel, readings = index.channel[scope][rows], index.layout.timing.readings
    return Tally.of(samples.cut(windows), channel, sizes, readings, taken.limits, rows)


def _flat(tally: Tally) -> Floats:
    return np.hstack([tally.extremes[:, :EXTREMES], *(tally.limbs + 0.0)])  # No minus zero.


def _packed(bits: NDArray[Any], zstd_level: int) -> bytes:
    """The number of columns that are not all zero, their places, and then their planes of bytes."""
    columns = bits.reshape(-1, bits.shape[-1]).T
    used = np.flatnonzero(columns.any(axis=1))
    if not len(used):
        return b""
    planes = np.ascontiguousarray(columns[used], "<u8").view(np.uint8).reshape(len(used), -1, 8)
    head = np.array([len(used), *used], "<u2").tobytes()
    return zstandard.compress(head + planes.transpose(0, 2, 1).tobytes(), zstd_level)


class Reader:
    """Raises `Damaged` if any byte that it reads fails a checksum."""

    def __init__(self, read: Callable[[int, int], bytes], label: str) -> None:
        """`read` takes a start and a size."""
        self.read, self.label, self._first = read, label, read(0, FIRST_READ_BYTES)
        magic, size, checksum = _PREFIX.unpack(self._first[: _PREFIX.size].ljust(_PREFIX.size))
        if magic != _MAGIC or not size:
            raise Damaged("a file of tallies is not one")
        header = _HEADERS.decode(self._checked(_PREFIX.size, size, checksum))
        if header.label != label:
            raise Damaged("a file of tallies belongs elsewhere")
        self.parts, self._terms, self._body = header.parts, header.terms, _PREFIX.size + size

    @classmethod
    def of(cls, data: bytes, label: str) -> "Reader":
        return cls(lambda start, size: data[start : start + size], label)

    def verified(self) -> "Reader":
        """Itself, once every chunk has passed its checksum."""
        for ranges in (each for part in self.parts for each in part.chunks.values()):
            for start, size, checksum in _RANGE.iter_unpack(ranges):
                self._checked(self._body + start, size, checksum)
        return self

    def tally(self, part: Part, view: View, rows: Ints, groups: Sequence[slice]) -> Tally:
        """The first row summed over each of the groups of pieces, then the second. `rows` must rise."""
        found, chunks = [], rows // part.chunk_rows
        for chunk in dict.fromkeys(chunks.tolist()):
            low, high = chunks.searchsorted([chunk, chunk + 1])
            flat = self._chunk(part, view, chunk, rows[low:high] % part.chunk_rows)
            found.append(self._summed(flat, groups))
        return found[0] if len(found) == 1 else Tally.concatenate([Tally.empty(0), *found])

    def _summed(self, flat: Floats, groups: Sequence[slice]) -> Tally:
        rows, limbs = len(flat) * len(groups), (flat.shape[2] - EXTREMES) // self._terms
        if len(groups) == 1:
            sums, extremes = flat[:, groups[0], EXTREMES:].sum(1), flat[:, groups[0], :EXTREMES].max(1)
        else:
            chosen = flat[:, [piece for group in groups for piece in range(group.start, group.stop)]]
            starts = np.cumsum([0, *(group.stop - group.start for group in groups[:-1])])
            sums = np.add.reduceat(chosen[:, :, EXTREMES:], starts, 1)
            extremes = np.maximum.reduceat(chosen[:, :, :EXTREMES], starts, 1)
        tally = Tally.empty(rows, limbs)
        tally.extremes[:, :EXTREMES] = extremes.reshape(rows, EXTREMES)
        tally.limbs[:, :, : self._terms] = sums.reshape(rows, limbs, self._terms).transpose(1, 0, 2)
        return tally

    def _chunk(self, part: Part, view: View, chunk: int, rows: Ints) -> Floats:
        """(rows, pieces, columns)"""
        layers = []
        for each in {View.READ, view} & part.chunks.keys():
            start, size, checksum = _RANGE.unpack_from(part.chunks[each], chunk * _RANGE.size)
            if size:
                data = zstandard.decompress(self._checked(self._body + start, size, checksum))
                used = np.frombuffer(data, "<u2", int.from_bytes(data[:2], "little"), 2)
                planes = np.frombuffer(data, np.uint8, offset=2 + used.nbytes)
                chosen = planes.reshape(len(used), 8, -1, len(part.pieces)).take(rows, 2)
                layers.append((used, chosen.transpose(2, 3, 0, 1).copy().view("<u8")[..., 0]))
        limbs = max(int(used[-1]) - EXTREMES for used, _ in layers) // self._terms + 1
        bits = np.zeros((len(rows), len(part.pieces), EXTREMES + max(limbs, 2) * self._terms), np.uint64)
        for used, layer in layers:
            bits[:, :, used] ^= layer
        return bits.view(np.float64)

    def _checked(self, start: int, size: int, checksum: int) -> bytes:
        data = (
            self._first[start : start + size] if start + size <= len(self._first) else self.read(start, size)
        )
        if zlib.crc32(data) != checksum:
            raise Damaged("a file of tallies fails its checksum")
        return data
