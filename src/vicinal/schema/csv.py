"""Results as CSV, for spreadsheets.

The byte order mark makes them read UTF-8. An apostrophe keeps a user's text from running as a formula.
"""

import codecs

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

FORMULA_STARTS = r"^(\s*[=+\-@]|[\t\r'])"


def csv_head(schema: pa.Schema) -> bytes:
    return codecs.BOM_UTF8 + ",".join(f'"{name}"' for name in schema.names).encode() + b"\n"


def as_written(texts: pa.Array) -> pa.Array:
    """Takes off the apostrophes that `csv_rows` adds."""
    return pc.replace_substring_regex(texts, FORMULA_STARTS.replace("^", "^'", 1), r"\1")


def csv_rows(table: pa.Table) -> bytes:
    def stamp(column: pa.Array) -> pa.Array:
        return pc.strftime(column.cast(pa.timestamp("s")), "%Y-%m-%dT%H:%M:%SZ")

    def inert(column: pa.Array) -> pa.Array:
        return pc.replace_substring_regex(column, FORMULA_STARTS, r"'\1")

    rewrites = {field.name: inert for field in table.schema if field.type == pa.string()}
    rewrites |= {"window_start": stamp, "window_end": stamp, "id": inert, "unit": inert}
    for name, rewrite in (each for each in rewrites.items() if each[0] in table.schema.names):
        distinct = table[name].combine_chunks().dictionary_encode()
        column = rewrite(distinct.dictionary).take(distinct.indices)
        table = table.set_column(table.schema.get_field_index(name), name, column)
    # For an empty chunk, Arrow writes whatever its buffer holds.
    table = pa.Table.from_batches(filter(len, table.to_batches()), table.schema)
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(table, sink, pyarrow.csv.WriteOptions(include_header=False))
    return bytes(sink.getvalue())
