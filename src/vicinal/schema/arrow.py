"""Results as Arrow. The client shares this, so it imports no server code."""

import itertools
from collections.abc import Callable, Sequence
from functools import cache
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.json

from vicinal.results.table import LIKELY, schema_of
from vicinal.results.table import SCHEMA as SCHEMA
from vicinal.schema.gaps import GAPS, Gap

UNAVAILABLE = b"unavailable"
ARROW_TAIL = b"\xff\xff\xff\xff\x00\x00\x00\x00"


@cache
def arrow_head(likely: bool) -> bytes:
    return bytes(schema_of(likely).serialize())


@cache
def _as_text(likely: bool, chosen: Callable[[pa.DataType], bool]) -> pa.Schema:
    """The schema, with text in place of the chosen types."""
    return pa.schema(
        [each.with_type(pa.string()) if chosen(each.type) else each for each in schema_of(likely)]
    )


class _Parts:
    """A file that keeps what it is given, so that a stream is copied once, to a buffer of the right size."""

    closed = False

    def __init__(self) -> None:
        self.parts: list[bytes | pa.Buffer] = []
        self.write = self.parts.append


def naming_unavailable(table: pa.Table, districts: Sequence[str] | None) -> pa.Table:
    """Puts the districts that a partial answer leaves out in its metadata. None is for a whole answer."""
    if districts is None:
        return table
    return table.replace_schema_metadata({UNAVAILABLE: msgspec.json.encode(districts)})


def naming_gaps(head: bytes, skipped: Sequence[Gap]) -> bytes:
    """Adds the gaps that a history skips to the head of its stream."""
    schema = pa.ipc.read_schema(pa.py_buffer(head))
    return bytes(
        schema.with_metadata((schema.metadata or {}) | {GAPS: msgspec.json.encode(skipped)}).serialize()
    )


def gaps(table: pa.Table) -> list[Gap]:
    return msgspec.json.decode((table.schema.metadata or {}).get(GAPS, b"[]"), type=list[Gap])


def unavailable(table: pa.Table) -> list[str]:
    """The districts that a read with `partial=True` left out. Their lack of rows is no all-clear."""
    return msgspec.json.decode((table.schema.metadata or {}).get(UNAVAILABLE, b"[]"), type=list[str])


def table_of(results: list[dict[str, Any]], likely: bool = False) -> pa.Table:
    """Makes a table of rows as JSON has them."""
    return pa.Table.from_pylist(results, _as_text(likely, pa.types.is_timestamp)).cast(schema_of(likely))


def table_of_json(items: bytes, likely: bool = False) -> pa.Table:
    """Parses rows that this package has encoded, between commas. No text can hold what it replaces."""
    if not items:
        return schema_of(likely).empty_table()
    lines = pa.BufferReader(items.replace(b'},{"window_start":', b'}\n{"window_start":'))
    parsed = _as_text(likely, pa.types.is_dictionary)
    options = pyarrow.json.ReadOptions(use_threads=False), pyarrow.json.ParseOptions(explicit_schema=parsed)
    return pyarrow.json.read_json(lines, *options).combine_chunks().cast(schema_of(likely))


def table_of_fragment(messages: bytes, likely: bool = False) -> pa.Table:
    return pa.ipc.open_stream(arrow_head(likely) + messages + ARROW_TAIL).read_all()


def arrow_fragment(rows: pa.Table) -> bytes:
    """The messages of a stream, without its head and tail. Each brings its own dictionaries."""
    sink, likely = _Parts(), LIKELY[0] in rows.schema.names
    head = len(arrow_head(likely))
    with pa.ipc.new_stream(sink, schema_of(likely)) as writer:
        writer.write_table(rows)
        ends = itertools.accumulate(map(len, sink.parts))
        return b"".join([part for part, end in zip(sink.parts, ends, strict=True) if end > head])
