"""Results as Arrow. The client shares this, so it imports no server code."""

from typing import Any

import pyarrow as pa

from vicinal.results.table import SCHEMA

ARROW_HEAD: bytes = SCHEMA.serialize().to_pybytes()
ARROW_TAIL = b"\xff\xff\xff\xff\x00\x00\x00\x00"
_AS_JSON = pa.schema(
    [field.with_type(pa.string()) if pa.types.is_timestamp(field.type) else field for field in SCHEMA]
)


def table_of(results: list[dict[str, Any]]) -> pa.Table:
    """From rows as JSON has them."""
    return pa.Table.from_pylist(results, _AS_JSON).cast(SCHEMA)


def arrow_fragment(rows: pa.Table) -> bytes:
    """The messages of a stream, without its head and tail. Each brings its own dictionaries."""
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, SCHEMA) as writer:
        writer.write_table(rows)
    stream = sink.getvalue()
    return bytes(stream[len(ARROW_HEAD) : len(stream) - len(ARROW_TAIL)])
