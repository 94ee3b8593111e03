"""Results as Arrow. The client shares this, so it imports no server code."""

import itertools
from typing import Any

import pyarrow as pa
import pyarrow.json

from vicinal.results.table import SCHEMA as SCHEMA

ARROW_HEAD: bytes = SCHEMA.serialize().to_pybytes()
ARROW_TAIL = b"\xff\xff\xff\xff\x00\x00\x00\x00"
_AS_JSON = pa.schema(
    [field.with_type(pa.string()) if pa.types.is_timestamp(field.type) else field for field in SCHEMA]
)
_AS_TEXT = pa.schema([f.with_type(pa.string()) if pa.types.is_dictionary(f.type) else f for f in SCHEMA])


class _Parts:
    """A file that keeps what it is given, so that a stream is copied once, to a buffer of the right size."""

    closed = False

    def __init__(self) -> None:
        self.parts: list[bytes | pa.Buffer] = []
        self.write = self.parts.append


def table_of(results: list[dict[str, Any]]) -> pa.Table:
    """Makes a table of rows as JSON has them."""
    return pa.Table.from_pylist(results, _AS_JSON).cast(SCHEMA)


def table_of_json(items: bytes) -> pa.Table:
    """Parses rows that this package has encoded, between commas. No text can hold what it replaces."""
    if not items:
        return SCHEMA.empty_table()
    lines = pa.BufferReader(items.replace(b'},{"window_start":', b'}\n{"window_start":'))
    options = pyarrow.json.ReadOptions(use_threads=False), pyarrow.json.ParseOptions(explicit_schema=_AS_TEXT)
    return pyarrow.json.read_json(lines, *options).combine_chunks().cast(SCHEMA)


def table_of_fragment(messages: bytes) -> pa.Table:
    return pa.ipc.open_stream(ARROW_HEAD + messages + ARROW_TAIL).read_all()


def arrow_fragment(rows: pa.Table) -> bytes:
    """The messages of a stream, without its head and tail. Each brings its own dictionaries."""
    sink = _Parts()
    with pa.ipc.new_stream(sink, SCHEMA) as writer:
        writer.write_table(rows)
        ends = itertools.accumulate(map(len, sink.parts))
        return b"".join([part for part, end in zip(sink.parts, ends, strict=True) if end > len(ARROW_HEAD)])
