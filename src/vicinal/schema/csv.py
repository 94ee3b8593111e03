"""Results as CSV, for spreadsheets.

The byte order mark makes them read UTF-8. An apostrophe keeps a user's text from running as a formula.
"""

import codecs
import csv
import io
from collections.abc import Callable, Iterator

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

FORMULA_STARTS = r"^(\s*[=+\-@]|[\t\r'])"


def csv_head(schema: pa.Schema) -> bytes:
    return codecs.BOM_UTF8 + _head(schema, quoted=True)


def as_written(texts: pa.Array) -> pa.Array:
    """Takes off the apostrophes that `csv_rows` adds."""
    return pc.replace_substring_regex(texts, FORMULA_STARTS.replace("^", "^'", 1), r"\1")


def csv_rows(table: pa.Table) -> bytes:
    """The rows as CSV. Ids, units and plain text columns may hold users' text, so they are made inert."""
    rewrites = {field.name: _inert for field in table.schema if field.type == pa.string()}
    rewrites |= {"window_start": _stamp, "window_end": _stamp, "id": _inert, "unit": _inert}
    for name, rewrite in (each for each in rewrites.items() if each[0] in table.schema.names):
        table = table.set_column(table.schema.get_field_index(name), name, _once_each(rewrite, table[name]))
    return _lines(table)


def any_csv(batches: pa.RecordBatchReader) -> Iterator[bytes]:
    """Any table, with its header. It is meant for a pipe, and so has no byte order mark."""
    yield _head(batches.schema, quoted=False)
    for batch in batches:
        yield _lines(
            pa.table([_printable(pa.chunked_array([each])) for each in batch.columns], batch.schema.names)
        )


def _head(schema: pa.Schema, quoted: bool) -> bytes:
    head = io.StringIO()
    writer = csv.writer(head, lineterminator="\n", quoting=csv.QUOTE_ALL if quoted else csv.QUOTE_MINIMAL)
    writer.writerow(_inert(pa.array(schema.names)).to_pylist())
    return head.getvalue().encode()


def _printable(column: pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    kind = column.type
    if pa.types.is_timestamp(kind):
        return _once_each(_stamp, column)
    if pa.types.is_string(kind):
        return _once_each(_inert, column)
    if pa.types.is_interval(kind):
        spans = column.to_pylist()
        return pa.array(
            [s and f"P{s.months}M{s.days}DT{s.nanoseconds / 1e9:.15g}S" for s in spans], pa.string()
        )
    if pa.types.is_decimal(kind) or pa.types.is_primitive(kind):
        return column
    return _inert(pa.array([None if each is None else str(each) for each in column.to_pylist()], pa.string()))


def _stamp(times: pa.Array, /) -> pa.Array:
    return pc.replace_substring_regex(pc.strftime(times, "%Y-%m-%dT%H:%M:%SZ"), r"\.0+Z$", "Z")


def _inert(texts: pa.Array, /) -> pa.Array:
    return pc.replace_substring_regex(texts, FORMULA_STARTS, r"'\1")


def _once_each(rewrite: Callable[[pa.Array], pa.Array], column: pa.ChunkedArray) -> pa.Array:
    distinct = column.combine_chunks().dictionary_encode()
    return rewrite(distinct.dictionary).take(distinct.indices)


def _lines(table: pa.Table) -> bytes:
    # For an empty chunk, Arrow writes whatever its buffer holds.
    table = pa.Table.from_batches(filter(len, table.to_batches()), table.schema)
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(table, sink, pyarrow.csv.WriteOptions(include_header=False))
    return bytes(sink.getvalue())
