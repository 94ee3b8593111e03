"""Keeps each span's tallies on disk. At ten seconds a window, a span is an hour.

It is only a cache. A file is named by its span's digest, so it counts only while that holds, and any file
may be deleted at any time. One that fails a checksum is deleted, and the builder then makes it again.
"""

import itertools
import logging
import os
import struct
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from vicinal.api.history.scan import Run, scan
from vicinal.api.query.catalog import Catalog
from vicinal.core.arrays import Ints
from vicinal.core.configuration import Name
from vicinal.core.errors import Damaged
from vicinal.replication.store import SPAN, digest_of
from vicinal.results.block import SensorRows, View
from vicinal.results.index import Index
from vicinal.results.rollup import Samples, Tally
from vicinal.site.files import safe_name

FORMAT = 4
FOLDER = "hourly"
PARTS = ((0, SPAN), (0, SPAN // 2), (SPAN // 2, SPAN))
"""The pieces of a span that are kept. Its halves serve the time zones whose days begin at half past."""
TABLES = (("district", View.READ), ("district", View.SCREENED), ("sensor", View.READ), ("place", View.READ))
CHUNK_ROWS = 128
BUILD_ROWS = 500_000
"""Rows times windows that are tallied in one step."""
_PREFIX = struct.Struct("<II")
"""The length and checksum of the contents."""

log = logging.getLogger(__name__)


class Key(NamedTuple):
    scope: str
    view: View
    span: int
    digest: int

    @property
    def file_name(self) -> str:
        return f"{self.scope}-{self.view}-{self.span}-{self.digest:x}"


class _Contents(msgspec.Struct, array_like=True):
    """A file begins with this. Compressed chunks of rows follow."""

    path: str
    parts: list[list[tuple[Name | None, list[tuple[int, int, int]]]]]
    """For each of `PARTS`, and each configuration in it: each chunk's start, size and checksum."""
    digests: list[int]


def folder_of(catalog: Catalog, cell: str) -> Path:
    return catalog.data_dir / FOLDER / f"{catalog.site.id}-{safe_name(cell)}-{FORMAT}"


def get(
    catalog: Catalog, cell: str, key: Key, part: int, choose: Callable[[Index], Ints]
) -> tuple[int, list[tuple[Index, Tally]]] | None:
    """The part's digest, and the tally of the chosen rows under each of its configurations."""
    path = folder_of(catalog, cell) / key.file_name
    try:
        with path.open("rb", buffering=0) as file:
            size_max = os.fstat(file.fileno()).st_size

            def read(start: int, size: int, checksum: int) -> bytes:
                if zlib.crc32(data := os.pread(file.fileno(), min(size, size_max), start)) != checksum:
                    raise Damaged("a checksum failed")
                return data

            size, checksum = _PREFIX.unpack(file.read(_PREFIX.size))
            contents = msgspec.msgpack.decode(read(_PREFIX.size, size, checksum), type=_Contents)
            if contents.path != _label(path):
                raise Damaged("it belongs elsewhere")
            found = []
            for configuration, chunks in contents.parts[part]:
                index, tallies = catalog.index(cell, configuration), [Tally.empty(0)]
                for chunk, rows in itertools.groupby(choose(index).tolist(), lambda row: row // CHUNK_ROWS):
                    start, *rest = chunks[chunk]
                    tally = Tally.from_bytes(zstandard.decompress(read(_PREFIX.size + size + start, *rest)))
                    tallies.append(tally.take(np.array(list(rows)) % CHUNK_ROWS))
                found.append((index, Tally.concatenate(tallies)))
            return contents.digests[part], found
    except FileNotFoundError:
        return None
    except (OSError, Damaged, struct.error, msgspec.DecodeError) as error:
        log.warning("building %s again: %s", path, error)
        with suppress(OSError):
            path.unlink()
        return None


def build(catalog: Catalog, cell: str, scope: str, view: View, span: int) -> None:
    """Tallies every row of a span. Runs in a worker."""
    (early_digest, early), (late_digest, late) = (
        _tally_all(catalog, cell, scope, view, span * SPAN + first, span * SPAN + end)
        for first, end in PARTS[1:]
    )
    whole = {
        name: Tally.merge([half[name] for half in (early, late) if name in half]) for name in early | late
    }
    digests = [early_digest ^ late_digest, early_digest, late_digest]
    path = folder_of(catalog, cell) / Key(scope, view, span, digests[0]).file_name
    compressor, body = zstandard.ZstdCompressor(level=1), bytearray()

    def chunks_of(tally: Tally) -> Iterator[tuple[int, int, int]]:
        rows = np.arange(len(tally.extremes))
        for first in rows[::CHUNK_ROWS]:
            chunk = compressor.compress(tally.take(rows[first : first + CHUNK_ROWS]).to_bytes())
            yield len(body), len(chunk), zlib.crc32(chunk)
            body.extend(chunk)

    parts = [
        [(name, list(chunks_of(tally))) for name, tally in each.items()] for each in (whole, early, late)
    ]
    contents = msgspec.msgpack.encode(_Contents(_label(path), parts, digests))
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = path.with_name(f"draft-{os.getpid()}")
        draft.write_bytes(_PREFIX.pack(len(contents), zlib.crc32(contents)) + contents + body)
        draft.replace(path)
    except OSError as error:
        log.warning("carrying on without %s: %s", path, error)


def tally_of(run: Run, scope: str) -> Tally:
    """Sums a run of windows, with a row for each of its rows."""
    every, layout = slice(None), run.index.layout
    if isinstance(run.part, SensorRows):
        flat, sizes = Samples.of_sensors(run.part, every), np.ones_like(run.rows)
    else:
        flat, sizes = Samples.of_districts(run.part, every), layout.total_size[run.rows]
    samples = flat.cut(len(run.serials))
    return Tally.of(
        samples, run.index.channel[scope][run.rows], sizes, layout.timing.readings, run.part.limits
    )


def _tally_all(
    catalog: Catalog, cell: str, scope: str, view: View, first: int, end: int
) -> tuple[int, dict[Name | None, Tally]]:
    windows, digest = sorted(catalog.archive(cell).serials(first, end)), 0
    tallies: dict[Name | None, list[Tally]] = defaultdict(list)
    owners = {"sensor": catalog.site.cell(cell).sensors, "place": len(catalog.site.newest.places)}
    step = max(1, BUILD_ROWS // (owners.get(scope) or 1))
    for at in range(0, len(windows), step):
        for run in scan(catalog, cell, scope, view, windows[at : at + step], None):
            digest ^= digest_of(run.serials.items())
            tallies[run.configuration] = [Tally.merge([*tallies[run.configuration], tally_of(run, scope)])]
    return digest, {name: each[0] for name, each in tallies.items()}


def _label(path: Path) -> str:
    return f"{path.parent.name}/{path.name}"
