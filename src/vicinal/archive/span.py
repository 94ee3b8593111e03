"""Reads one generation of a span. Every byte is checked before it is parsed."""

import hashlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

import numpy as np

from vicinal.archive import documents, manifest
from vicinal.archive.copies import Copies
from vicinal.archive.encoding import BYTES_GROUP_WINDOWS
from vicinal.archive.manifest import Generation, Manifest, Range
from vicinal.archive.store import ObjectStore
from vicinal.archive.tables import blocks, parquet, tallies, windows
from vicinal.archive.tables.series import SensorSeries
from vicinal.archive.tables.windows import Columns
from vicinal.core.arrays import Ints
from vicinal.core.errors import Damaged
from vicinal.replication.pack import split_ids
from vicinal.replication.store import FOREVER, MORE_TO_LOAD, SPAN, Value, awaits_revision
from vicinal.results.block import SENSOR_COLUMNS, View
from vicinal.results.codec import decode_overlay
from vicinal.results.index import Index

REBUILD_VALUES = 3_500_000
"""Rows times windows that are turned back into blocks at once. Each such batch reads all the sensors."""

T = TypeVar("T")


def check_sha256(name: str, sha256: str, data: bytes) -> bytes:
    if hashlib.sha256(data).hexdigest() != sha256:
        raise Damaged(f"{name} fails its checksum")
    return data


class ArchivedSpan:
    """Its methods raise `Damaged` or `Unavailable`. It keeps what it has fetched."""

    def __init__(
        self,
        copies: Copies,
        owner: tuple[str, str],
        folder: str,
        generation: Generation,
        has_windows: bool,
        index_of: Callable[[str], Index],
    ) -> None:
        """`owner` is the site's id and the cell. `index_of` opens a layout's object."""
        self.generation, self.has_windows = generation, has_windows
        self._copies, self._owner, self._folder, self._index_of = copies, owner, folder, index_of
        self._manifest: Manifest | None = None
        self._whole: dict[str, bytes] = {}
        self._series: SensorSeries | None = None

    def name_of(self, file: str) -> str:
        return f"{self._folder}/{self.generation}.{file}"

    @property
    def manifest_name(self) -> str:
        return self.name_of(manifest.MANIFEST if self.has_windows else manifest.HOURS_MANIFEST)

    def parse_manifest(self, data: bytes) -> Manifest:
        found = documents.decode(data, Manifest, self.manifest_name)
        expected = (*self._owner, str(self.generation), self.has_windows)
        if (found.site, found.cell, found.generation, found.has_windows) != expected:
            raise Damaged(f"{self.manifest_name} belongs elsewhere")
        return found

    def manifest_in(self, store: ObjectStore) -> Manifest:
        """Where a full store did not take the manifest of the hours, the whole one stands in."""
        try:
            return self.parse_manifest(store.get(self.manifest_name))
        except Damaged:
            with suppress(Damaged):
                if not self.has_windows:
                    return self.reopened(has_windows=True).manifest_in(store).without_windows()
            raise

    def reopened(self, has_windows: bool) -> "ArchivedSpan":
        whose = self._copies, self._owner, self._folder, self.generation
        return ArchivedSpan(*whose, has_windows, self._index_of)

    @property
    def manifest(self) -> Manifest:
        if self._manifest is None:  # A `cached_property` would make all threads wait for one fetch.
            self._manifest = self._copies.find(self.manifest_in)
        return self._manifest

    @manifest.setter
    def manifest(self, known: Manifest) -> None:
        self._manifest = known

    @property
    def indexes(self) -> list[Index]:
        return [self._index_of(part.layout) for part in self.manifest.parts]

    @property
    def series(self) -> SensorSeries:
        if self._series is None:
            self._series = SensorSeries(self.manifest.parts, self.indexes, self.table)
        return self._series

    def table(self, file: str) -> parquet.Reader:
        return parquet.Reader(self._fetcher(file), self.manifest.files[file].ranges)

    def with_tallies(self, scope: str, use: Callable[[tallies.Reader], T]) -> T:
        """For a few rows. It needs no manifest, and tries the other copy if `use` meets damage."""
        name, label = self.name_of(manifest.tallies_file(scope)), self._label(scope)
        return self._copies.find(lambda store: use(tallies.Reader(partial(store.get, name), label)))

    def all_tallies(self, scope: str) -> tallies.Reader:
        return tallies.Reader.of(self.fetch(manifest.tallies_file(scope)), self._label(scope))

    def is_cut_at(self, cuts: Sequence[int]) -> bool:
        """Whether its tallies can be summed from each of these windows on."""
        parts = self.with_tallies("district", lambda file: file.parts)
        return not any(
            each.first < cut <= each.last for part in parts for each in part.pieces for cut in cuts
        )

    def _label(self, scope: str) -> str:
        return tallies.label_of(*self._owner, scope, self.generation.digest)

    def summaries(self, first: int, end: int) -> dict[int, bytes]:
        return {w: blocks.compressed(row[0]) for w, row in self._bytes(manifest.SUMMARIES, first, end)}

    def used(self, first: int = 0) -> dict[int, bytes]:
        """Each block's `Value.used`."""
        return {window: used for window, (used, _) in self._bytes(manifest.BLOCKS, first, FOREVER)}

    def is_half_loaded(self) -> bool:
        """Whether a load was stopped in the middle of the span, or owes it late readings."""
        used = self.used()
        last = max(used)
        goes_on = any(each.startswith(MORE_TO_LOAD) for each in split_ids(used[last])[-1:])
        return (goes_on and (last + 1) % SPAN > 0) or any(map(awaits_revision, used.values()))

    def values(self, first: int = 0) -> Iterator[list[Value]]:
        """The blocks as a replica had them, in batches, from the batch that has this window."""
        try:
            self._whole[manifest.SENSORS] = self.fetch(manifest.SENSORS)
            for at, (part, index) in enumerate(zip(self.manifest.parts, self.indexes, strict=True)):
                step = max(REBUILD_VALUES // max(len(index.owner["sensor"]), 1), 1)
                for low in range(0, len(part.windows), step):
                    if part.windows[low : low + step][-1] >= first:
                        yield self._rebuilt(at, slice(low, low + step))
        finally:
            self._whole.clear()

    def _rebuilt(self, part: int, some: slice) -> list[Value]:
        listed, rows = self.manifest.parts[part], len(self.indexes[part].owner["sensor"])
        chosen = listed.windows[some]
        parquet.release_memory()
        wide, groups = windows.empty_columns((len(chosen), rows)), self.series.groups[part]
        order, low = np.concatenate([np.zeros(0, np.intp), *groups]).argsort(), 0
        for group, own in enumerate(groups):
            for name, column in self.series.group(part, group, np.s_[:, some]).items():
                wide[name][:, low : low + len(own)] = column.T
            low += len(own)
        joined, firsts = self.series.curves(part)
        curves = {name: np.split(each, firsts[1:])[some] for name, each in joined.items()}
        summaries, values = self.summaries(chosen[0], chosen[-1] + 1), []
        for at, (window, (used, rest)) in enumerate(self._bytes(manifest.BLOCKS, chosen[0], chosen[-1] + 1)):
            columns = {name: column[at].take(order) for name, column in wide.items()}
            detail = blocks.detail_of(rest, columns | {name: each[at] for name, each in curves.items()})
            values.append(
                Value(window, listed.serials[some][at], used, summaries[window], blocks.compressed(detail))
            )
        return values

    def overlay(self, part: int, rows: Ints, view: View, columns: Columns) -> None:
        """Turns what `SensorSeries.pick` gave for these rows into another view."""
        held = self.manifest.parts[part].windows
        for at, (_, (_, rest)) in enumerate(self._bytes(manifest.BLOCKS, held[0], held[-1] + 1)):
            places, overlaid = decode_overlay(blocks.compressed(rest), view, rows)
            for name in SENSOR_COLUMNS if len(places) else ():
                columns[name][places, at] = overlaid[name]

    def _bytes(self, file: str, first: int, end: int) -> Iterator[tuple[int, list[bytes]]]:
        """The rows of a table of bytes for the windows [first, end)."""
        held = list(self.manifest.serials)
        for low in range(0, len(held), BYTES_GROUP_WINDOWS):
            own = held[low : low + BYTES_GROUP_WINDOWS]
            if first <= own[-1] and own[0] < end:
                rows = self.table(file).group(low // BYTES_GROUP_WINDOWS).to_pylist()
                yield from (
                    (w, list(row.values())) for w, row in zip(own, rows, strict=True) if first <= w < end
                )

    def fetch(self, file: str) -> bytes:
        name, sha256 = self.name_of(file), self.manifest.files[file].sha256
        return self._copies.find(lambda store: check_sha256(name, sha256, store.get(name)))

    def _fetcher(self, file: str) -> Callable[[Range], bytes]:
        name, copies, whole = self.name_of(file), self._copies, self._whole

        def checked(start: int, size: int, checksum: int, store: ObjectStore) -> bytes:
            data = whole[file][start : start + size] if file in whole else store.get(name, start, size)
            return parquet.checked(data, checksum, name)

        return lambda place: copies.find(partial(checked, *place))
