"""Streams a Parquet or CSV file of results."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as csv
import pyarrow.parquet as pq

from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.recording.tables.batches import dictionary_columns
from vicinal.recording.tables.times import parse_time_s
from vicinal.replay.scoring.records import COLUMNS, LABELS, NUMBERS
from vicinal.results.parquet import PERIOD_KEY, WINDOW_KEY
from vicinal.schema.csv import as_written

BATCH_ROWS = 250_000


def timing_of(path: Path, window_s: int | None, period_s: int | None) -> tuple[Timing, bool]:
    """The timing from the options, or the file's metadata or rows, and whether the period is a guess."""
    with _reading(path):
        stated = {} if _is_csv(path) else pq.read_metadata(path).metadata or {}
        if window_s is None:
            window_s = int(stated.get(WINDOW_KEY.encode()) or _window_shown(path))
        if period_s is None:
            period_s = int(stated.get(PERIOD_KEY.encode()) or _period_shown(path, window_s)) or None
    return Timing(window_s, Timing().period_s if period_s is None else period_s), period_s is None


def _window_shown(path: Path) -> float:
    for batch in read_results(path):
        for row in batch.slice(0, 1).to_pylist():
            if row.get("window_start") and row.get("window_end"):
                return parse_time_s(str(row["window_end"])) - parse_time_s(str(row["window_start"]))
        break
    return Timing().window_s


def _period_shown(path: Path, window_s: int) -> int:
    """The period, or 0. A sensor's sum over its average is the number of readings in a window."""

    def first(condition: pc.Expression) -> dict[str, Any] | None:
        for batch in read_results(path):
            if set(COLUMNS) <= set(batch.schema.names) and len(found := batch.filter(condition)):
                return dict(found.slice(0, 1).to_pylist()[0])
        return None

    def text(name: str) -> pc.Expression:
        return pc.field(name).cast(pa.string())

    exact = (text("scope") == "sensor") & (text("status") == "exact") & (pc.field("mean") != 0)
    if total := first(exact & (text("stat") == "sum")):
        same = (text("id") == str(total["id"])) & (pc.field("window_start") == total["window_start"])
        if average := first(exact & same & (text("kind") == str(total["kind"])) & (text("stat") == "avg")):
            ratio = total["mean"] / average["mean"]
            if 1 <= ratio <= window_s and abs(ratio - round(ratio)) < 1e-3 and window_s % round(ratio) == 0:
                return int(window_s // round(ratio))
    return 0


def read_results(path: Path) -> Iterator[pa.RecordBatch]:
    with _reading(path):
        if _is_csv(path):
            types = dict.fromkeys(
                ("window_start", "window_end", "reason", *LABELS), pa.string()
            ) | dict.fromkeys(NUMBERS, pa.float64())
            for batch in csv.open_csv(
                path,
                csv.ReadOptions(block_size=8 << 20),
                csv.ParseOptions(newlines_in_values=True),
                csv.ConvertOptions(column_types=types),
            ):
                if (place := batch.schema.get_field_index("id")) >= 0:
                    batch = batch.set_column(place, "id", as_written(batch["id"]))
                yield batch
        else:
            present = [
                name
                for name in (*COLUMNS, "window_end", "suspect", "reason")
                if name in pq.read_schema(path).names
            ]
            labels = list(dictionary_columns(path).intersection(LABELS))
            with pq.ParquetFile(path, read_dictionary=labels, pre_buffer=False) as file:
                yield from file.iter_batches(BATCH_ROWS, columns=present or None, use_threads=False)


def _is_csv(path: Path) -> bool:
    return path.name.lower().endswith((".csv", ".csv.gz"))


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    if not path.is_file():
        raise InputError(f"there is no file {path}")
    try:
        yield
    except (pa.ArrowException, ValueError, OSError) as error:
        raise InputError(
            f"{path} cannot be read as {'CSV' if _is_csv(path) else 'Parquet'}: {error}"
        ) from error
