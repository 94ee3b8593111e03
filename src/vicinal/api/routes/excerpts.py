"""Some rows of one block, in any of the formats, for the routes that serve whole windows."""

import asyncio
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
import pyarrow as pa

from vicinal.api import rows
from vicinal.api.http.routing import ARROW, CSV, GEOJSON, JSON, Param, choice
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.entry import Entry
from vicinal.api.query.requests import Stored
from vicinal.core.arrays import Ints
from vicinal.results.index import Index
from vicinal.results.selection import Box, Selection
from vicinal.results.table import LIKELY_SCHEMA, SCHEMA
from vicinal.schema.arrow import ARROW_TAIL, arrow_head, naming_unavailable
from vicinal.schema.csv import csv_head

INLINE_ROWS_MAX = 1000


class Form(NamedTuple):
    """A media type, and what goes before, between and after the fragments."""

    media: str
    head: bytes
    comma: bytes
    tail: bytes


FORMS: Mapping[str, Form] = {
    "json": Form(JSON, b'{"results":[', b",", b"]}"),
    "geojson": Form(GEOJSON, b'{"type":"FeatureCollection","features":[', b",", b"]}"),
    "arrow": Form(ARROW, arrow_head(likely=False), b"", ARROW_TAIL),
    "csv": Form(CSV, csv_head(SCHEMA), b"", b""),
}
LIKELY_HEADS = {"arrow": arrow_head(likely=True), "csv": csv_head(LIKELY_SCHEMA)}


class Excerpt(NamedTuple):
    """Which of a window's rows, and in what form."""

    selection: Selection
    form: str = "json"
    box: Box | None = None
    ids: tuple[str, ...] | None = None

    def rows(self, index: Index, scope: str) -> Ints:
        if self.ids is None:
            return index.rows_in(scope, self.selection, self.box)
        return index.rows_named(scope, self.ids, self.selection)


def format_param(*forms: str) -> Param:
    return Param("format", "The Accept header works too", choice(*forms))


def assemble(form: str, fragments: Iterable[bytes], likely: bool) -> tuple[str, list[bytes]]:
    """The media type and the parts of an answer. `likely` says whether its rows have the likely range."""
    media, head, comma, tail = FORMS[form]
    head = LIKELY_HEADS.get(form, head) if likely else head
    return media, [head, *[part for each in fragments if each for part in (comma, each)][1:], tail]


def in_part(answer: tuple[str, list[bytes]], unavailable: list[str] | None) -> tuple[str, list[bytes]]:
    """Adds the districts that an assembled answer leaves out. None is for one that had to be whole."""
    media, (head, *rows, tail) = answer
    if unavailable is not None and media == ARROW:
        empty = pa.ipc.open_stream(head + tail).read_all()
        head = naming_unavailable(empty, unavailable).schema.serialize().to_pybytes()
    elif unavailable is not None:
        tail = b'],"unavailable":%b}' % msgspec.json.encode(unavailable)
    return media, [head, *rows, tail]


async def excerpt_fragment(node: ReadNode, entry: Entry, scope: str, excerpt: Excerpt) -> bytes:
    """Encodes an excerpt: a few rows here, many in a worker, and a table in a thread."""
    key = (entry.key, scope, excerpt, node.site.newest.number if excerpt.form == "geojson" else 0)
    if (made := node.rendered.get(key)) is not None:
        return made
    chosen = excerpt.rows(entry.index, scope)

    def make() -> bytes:
        return _fragment(node.catalog, entry, scope, excerpt, chosen)

    if len(chosen) <= INLINE_ROWS_MAX:
        return node.remember(key, make())
    if excerpt.form in ("arrow", "csv"):
        return await node.render(key, lambda: asyncio.to_thread(make))
    return await node.render(
        key, lambda: node.workers.run(_in_worker, entry.cell, entry.stored, entry.floor, scope, excerpt)
    )


def _in_worker(
    catalog: Catalog, cell: str, stored: Stored, floor: int, scope: str, excerpt: Excerpt
) -> bytes:
    entry = Entry(catalog, cell, stored, floor)
    return _fragment(catalog, entry, scope, excerpt, excerpt.rows(entry.index, scope))


def _fragment(catalog: Catalog, entry: Entry, scope: str, excerpt: Excerpt, chosen: Ints) -> bytes:
    selection, form = excerpt.selection, excerpt.form
    districts = catalog.site.newest.districts if form == "geojson" else None
    return rows.fragment(entry, entry.values(scope, selection, chosen), selection.stats, form, districts)
