"""Streams tables of results into a Parquet file."""

import itertools
import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from vicinal.core.timing import Timing
from vicinal.results.table import LIKELY, SCHEMA

WINDOW_KEY, PERIOD_KEY = "vicinal.window_s", "vicinal.period_s"
NUMBERS = ("mean", "lo", "hi", *LIKELY)
BATCH_ROWS = 1 << 16


def write_results(tables: Iterable[pa.Table], timing: Timing, path: Path) -> int:
    """Returns the rows written. Tables may have further columns."""
    tables, rows = iter(tables), 0
    first = next(tables, SCHEMA.empty_table())
    with results_writer(first.schema, timing, path) as write:
        for table in itertools.chain([first], tables):
            write(table)
            rows += len(table)
    return rows


@contextmanager
def results_writer(schema: pa.Schema, timing: Timing, path: Path) -> Iterator[Callable[[pa.Table], None]]:
    """Gives a function that writes a table, in the background. `path` is replaced only by a whole file."""
    # A column that is never null is quicker to write.
    stored = pa.schema(
        field.with_nullable(field.name in (*NUMBERS, "reason") or field.name not in SCHEMA.names)
        for field in schema
    )
    draft = path.with_name(f".{path.name}.{os.getpid()}.part")
    try:
        with (
            draft.open("wb") as file,
            pq.ParquetWriter(
                file,
                stored,
                compression="zstd",
                use_dictionary=[name for name in stored.names if name not in NUMBERS],
                write_batch_size=BATCH_ROWS,
                max_rows_per_page=2 * BATCH_ROWS,
                write_statistics=["window_start"],
                store_schema=False,  # so that labels are read back as plain text
            ) as writer,
            ThreadPoolExecutor(1) as thread,
        ):
            writer.add_key_value_metadata(
                {WINDOW_KEY: str(timing.window_s), PERIOD_KEY: str(timing.period_s)}
            )
            writing: Future[None] = thread.submit(lambda: None)

            def write(table: pa.Table) -> None:
                nonlocal writing
                writing.result()
                writing = thread.submit(
                    writer.write_table, pa.Table.from_arrays(table.columns, schema=stored)
                )

            yield write
            writing.result()
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
