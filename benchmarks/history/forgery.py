"""Years of evicted history, made from one hour, since archiving them in earnest would take days.

The stubs are real. Files of tallies are cut short after their first rows. In a table of hours every row is
there, and each hour has the real hour's values in another order, so that it is no smaller than a real one.
"""

import shutil
import zlib
from contextlib import closing
from dataclasses import replace
from functools import cache as remembered
from functools import reduce
from operator import xor
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.history.stage import CELL, Hour, span_ago, with_archive
from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups import cache, days
from vicinal.api.rollups.hourly import HourSource
from vicinal.archive import manifest
from vicinal.archive.tables import compaction, tallies
from vicinal.core.timing import SPAN
from vicinal.replication.store import Pointer, Stub, digest_of
from vicinal.results import hour_table
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles

HALF = SPAN // 2
SCOPES = ("district", "sensor")


def evicted_site(source: Hour, folder: Path, nodes: int, hours: int, hot: int = 1, reported: bool = False):
    """The site, and its evicted spans. Unless they are to be `reported`, its tables of hours are empty."""
    spans = range(span_ago(hot + hours), span_ago(hot))
    site = with_archive(
        source.site(folder, nodes, range(spans.stop, spans.stop + hot)), url=str(folder / "store"), hot_days=2
    )
    catalog = Catalog(site, data := site.data_dir("n1"))
    with closing(Disk(CellFiles(data, CELL))) as disk:
        for at in range(0, hours, 500):
            disk.put_stubs(list(map(_stub, spans[at : at + 500])))
    for node in site.settings.nodes[1:]:
        shutil.copy(CellFiles(data, CELL).stubs.path, CellFiles(site.data_dir(node.name), CELL).stubs.path)
    files, blocks = days.DayFiles(catalog, CELL), catalog.blocks(CELL)
    whole = [each for each in days.finished_days(site, blocks.spans(), blocks.evicted()) if each.is_evicted][
        1:
    ]

    def put(name: str, content: bytes) -> None:
        (path := folder / "store" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)

    for scope in SCOPES:
        cache.build(catalog, CELL, scope, spans.stop)
        real, (index,), _ = HourSource(catalog, CELL).source(scope, spans.stop, [(0, 1)])
        rows = min(len(index.owner[scope]), real.parts[0].chunk_rows)
        for span in spans:
            generation = _generation(span)
            name = (
                f"{manifest.span_folder(CELL, span, site.timing)}/{generation}.{manifest.tallies_file(scope)}"
            )
            put(name, _moved(real, tallies.label_of(site.id, CELL, scope, generation.digest), span))
        a_day = (tallies.Reader.of(_moved(real, "", span), "") for span in range(24))
        shares = [compaction.Share(each, each.parts[0], slice(0, 2), rows) for each in a_day]
        cuts = range(0, 24 * SPAN, HALF if scope == "district" else 12 * SPAN)
        compacted = tallies.Reader.of(compaction.write("", shares, cuts), "")
        for day in whole:
            name = f"{manifest.days_folder(CELL)}/{files._name(day, scope)}"
            put(name, _moved(compacted, files._label(day, scope), day.spans[0]))
    for day in whole:
        tables = hour_table.encode(day_of_hours(catalog, spans.stop, day.period[0]) if reported else [])
        name = f"{manifest.days_folder(CELL)}/{files._name(day, days.HOURS)}"
        put(name, days._sealed(files._label(day, days.HOURS), tables))
    return site, spans


@remembered
def _digest(first: int, end: int) -> int:
    if end - first == HALF:
        return digest_of((window, 1) for window in range(first, end))
    return reduce(xor, (_digest(at, at + HALF) for at in range(first, end, HALF)))


def _generation(span: int) -> manifest.Generation:
    return manifest.Generation(SPAN, _digest(span * SPAN, (span + 1) * SPAN), "0" * 12)


def _stub(span: int) -> Stub:
    pointer = Pointer(str(_generation(span)), _generation(span).digest, expired=True)
    return Stub(span, dict.fromkeys(range(span * SPAN, (span + 1) * SPAN), 1), pointer)


def _moved(file: tallies.Reader, label: str, span: int) -> bytes:
    """Its first chunk, or all of a day's districts, as if it began with that span."""
    part = file.parts[0]
    shift, chunks = span * SPAN - part.pieces[0].first, {"read": part.chunks["read"]}
    extents = ((each.first + shift, each.last + 1 + shift) for each in part.pieces)
    pieces = [tallies.Piece(first, end - 1, _digest(first, end)) for first, end in extents]
    head = msgspec.msgpack.encode(
        (label, file._terms, [msgspec.structs.replace(part, pieces=pieces, chunks=chunks)])
    )
    body = file.read(
        file._body, cache.WHOLE if len(pieces) > 2 else tallies._RANGE.unpack_from(chunks["read"])[1]
    )
    return tallies._PREFIX.pack(tallies._MAGIC, len(head), zlib.crc32(head)) + head + body


def day_of_hours(catalog: Catalog, span: int, start_s: int) -> list[hour_table.HourTable]:
    starts_s = list(range(start_s, start_s + 24 * 3600, 3600))
    return [replace(table, starts_s=starts_s) for table in _shuffled(catalog, span)]


@remembered
def _shuffled(catalog: Catalog, span: int) -> list[hour_table.HourTable]:
    (real,) = HourSource(catalog, CELL).tables([(span * 3600, (span + 1) * 3600)], 0.95)
    random, tables = np.random.default_rng(0), []
    for table in real.tables:
        order = np.array([random.permutation(table.mean.shape[1]) for _ in range(24)])
        tables.append(replace(table, **{name: getattr(table, name)[0][order] for name in hour_table._ARRAYS}))
    return tables
