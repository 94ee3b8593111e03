"""Streams a large CSV or Parquet table, and turns its columns into arrays."""

import math
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, tzinfo
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as pv
import pyarrow.parquet as pq

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.dates.packed_dates import looks_packed
from vicinal.core.errors import InputError
from vicinal.recording.tables.decimal_marks import DecimalMarks
from vicinal.recording.tables.table import (
    OPEN_QUOTE,
    TableHeader,
    column_name,
    is_gzip,
    not_utf8,
    read_header,
)
from vicinal.recording.tables.times import (
    UNIX_PATTERN,
    YEAR_2255_S,
    UnclearTime,
    are_spans,
    may_be_span,
    parse_time_s,
)

BATCH_ROWS = 1 << 20
BATCH_BYTES = 4 << 20
NO_TIME = -(1 << 62)
SERIAL_DAYS = 25_569, 73_051
"""The years 1970 and 2100, as spreadsheets store dates."""

_UTC_US = pa.timestamp("us", "UTC")
_MEANT_AS_NUMBER = re.compile(r"[-+−'(]?[.,]?\d")


@dataclass(frozen=True)
class TableBatch:
    """Some rows of a table. Columns go by the names that they were asked for by."""

    path: Path
    columns: dict[str, pa.Array]
    rows: Ints  # as a spreadsheet numbers them; in Parquet, from 1
    marks: DecimalMarks
    leading: bool = True  # whether it is the table's first
    whole: Sequence[pa.Array] = ()  # if they were asked for, all its columns as they are stored

    def mistake(self, index: int, problem: object) -> InputError:
        return InputError(f"{self.path} row {self.rows[index]}: {problem}")

    def distinct(self, name: str) -> tuple[pa.Array, Ints]:
        """A column's different values as stripped text, and which of them each row has."""
        column = self.columns[name]
        if pa.types.is_floating(column.type) and (whole := try_cast(column, pa.int64())) is not None:
            column = whole  # As pandas saves numbers with a gap among them.
        if not pa.types.is_dictionary(column.type) or column.null_count:
            column = self._cast(name, column, pa.string()).fill_null("").dictionary_encode()
        return pc.utf8_trim_whitespace(column.dictionary.cast(pa.string())), column.indices.to_numpy()

    def filled_texts(self, name: str) -> pa.Array:
        """A column as stripped text. An empty cell is refused."""
        texts, which = self.distinct(name)
        self._refuse(pc.equal(texts, "").to_numpy(zero_copy_only=False)[which], f"{name} is empty")
        return texts.take(which)

    def times_us(
        self, name: str, zone: tzinfo = UTC, pattern: str | None = None, unclear: set[str] | None = None
    ) -> Ints:
        """Microseconds since 1970. A time with no zone of its own is in `zone`.

        With `unclear`, a time that a change of the clocks repeats or skips is added to it, and is `NO_TIME`.
        """
        column = self.columns[name]
        if column.null_count:
            raise self.mistake(pc.index(column.is_null(), True).as_py(), f"{name} is empty")
        if temporal := pa.types.is_temporal(column.type):
            pattern = None
        elif not pattern:
            self._refuse_look_alikes(name)
        if pattern in (None, "", UNIX_PATTERN) and (
            pa.types.is_integer(column.type) or pa.types.is_floating(column.type)
        ):
            counts = column.to_numpy()
            if not pattern and self.leading and np.all((counts > SERIAL_DAYS[0]) & (counts < SERIAL_DAYS[1])):
                self._refuse(
                    counts > 0, f"{name} looks like a spreadsheet's count of days; write it as ISO 8601"
                )
            return self._counts_us(name, counts)
        if pa.types.is_timestamp(column.type) and (column.type.tz or zone is UTC):
            ticks = column.cast(pa.int64()).to_numpy()
            per_second = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}[column.type.unit]
            self._refuse(np.abs(ticks) > YEAR_2255_S * per_second, f"{name} is centuries from now")
            return np.asarray(ticks // 1000 if per_second > 10**6 else ticks * (10**6 // per_second))
        # Arrow would take a date, or a timestamp with no zone, for UTC.
        kinds = (_UTC_US, pa.timestamp("us")) if zone is UTC else () if temporal else (_UTC_US,)
        for kind in () if pattern else kinds:
            if (quick := try_cast(column, kind)) is not None:
                time_us = quick.cast(pa.int64()).to_numpy()
                self._refuse(np.abs(time_us) > YEAR_2255_S * 1e6, f"{name} is centuries from now")
                return np.asarray(time_us)

        def parse(text: str) -> float:
            try:
                return parse_time_s(text, zone, pattern)
            except UnclearTime:
                if unclear is None:
                    raise
                unclear.add(text)
                return math.nan

        return np.asarray(
            np.nan_to_num(np.round(self._parsed(name, parse) * 1e6), nan=NO_TIME).astype(np.int64)
        )

    def _refuse_look_alikes(self, name: str) -> None:
        """Some ways to write a time are also sound ISO 8601 or Unix time. Only a whole column tells."""
        column = self.columns[name]
        first = str(column[0].as_py()).removesuffix(".0") if len(column) else ""
        iso_date = len(first) == 8 and isinstance(column[0].as_py(), str)
        packed = self.leading and looks_packed(first) and not iso_date
        if packed or may_be_span(first):
            texts = [str(each).removesuffix(".0") for each in column.unique().to_pylist()]
            if packed and all(map(looks_packed, texts)):
                raise self.mistake(
                    0, f"{name} {first} may be a date run together, or Unix time; write it as ISO 8601"
                )
            if (self.leading or len(texts) > 1) and are_spans(texts):
                raise self.mistake(
                    0,
                    f"{name} {first!r} looks like a span of time; give only its start. "
                    "If it ends in an offset, write it like 2025-06-16T10:00:00-05:00",
                )

    def only(self, chosen: Bools) -> "TableBatch":
        columns = {name: column.filter(chosen) for name, column in self.columns.items()}
        whole = [column.filter(chosen) for column in self.whole]
        return replace(self, columns=columns, rows=self.rows[chosen], whole=whole)

    def numbers(self, name: str, degrees: bool = False) -> Floats:
        """A column as floats, with NaN for an empty cell or a word such as NA.

        An unclear number is refused. `degrees` says that the column holds latitudes or longitudes.
        """
        column = self.columns[name]
        if pa.types.is_floating(column.type) or pa.types.is_integer(column.type):
            return np.asarray(column.to_numpy(zero_copy_only=False), np.float64)
        text = self._cast(name, column, pa.string())
        text = pc.if_else(pc.equal(text, ""), None, text)
        self.marks.note(name, text, self.rows, degrees)
        if unclear := self.marks.unclear():
            raise InputError(f"{self.path} row {unclear[0]}: {unclear[1]}")
        if (quick := try_cast(text, pa.float64())) is None:
            quick = try_cast(pc.replace_substring(text, ",", "."), pa.float64())
        if quick is not None:
            return np.asarray(quick.to_numpy(zero_copy_only=False))
        return self._parsed(name, lambda cell: self._number(name, cell))

    def _number(self, name: str, text: str) -> float:
        try:
            return float(text.replace(",", ".").replace("−", "-"))
        except ValueError:
            if _MEANT_AS_NUMBER.match(text):
                raise InputError(f"{name} {text!r} is not a plain number; write it like 1234.5") from None
            return math.nan

    def _parsed(self, name: str, parse: Callable[[str], float]) -> Floats:
        texts, which = self.distinct(name)
        values = np.full(len(texts), math.nan)
        used, first = np.unique(which, return_index=True)
        for index, text in zip(used.tolist(), texts.take(used).to_pylist(), strict=True):
            try:
                values[index] = parse(text)
            except InputError as error:
                raise self.mistake(first[np.searchsorted(used, index)], error) from None
        return values[which]

    def _counts_us(self, name: str, counts: Floats) -> Ints:
        """Converts counts since 1970.

        They are seconds, or a finer unit if seconds would be centuries ahead.
        """
        self._refuse(~((counts >= 0) & (counts < YEAR_2255_S * 1e9)), f"{name} is not a time since 1970")
        finer = np.searchsorted(YEAR_2255_S * np.array([1, 1e3, 1e6]), counts)
        scaled = counts * np.array([10**6, 10**3, 1, 1])[finer]
        whole = (scaled.round() if scaled.dtype.kind == "f" else scaled).astype(np.int64)
        return np.asarray(np.where(finer == 3, whole // 1000, whole))

    def _refuse(self, wrong: Any, problem: str) -> None:
        if wrong.any():
            raise self.mistake(wrong.argmax(), problem)

    def _cast(self, name: str, column: pa.Array, kind: pa.DataType) -> pa.Array:
        if (cast := try_cast(column, kind)) is None:
            raise InputError(f"{self.path}: column {name} cannot be of type {column.type}")
        return cast


def header_of(path: Path, wanted: Sequence[str]) -> TableHeader:
    if path.suffix.lower() != ".parquet":
        return read_header(path, wanted)
    try:
        written = pq.read_schema(path).names
        return TableHeader(list(map(column_name, written)), "", 0, written=written)
    except pa.ArrowException as error:
        raise InputError(f"{path} is not a whole Parquet file: {error}") from None


def notes_of(path: Path) -> list[list[str]]:
    """The keys and values in a Parquet file's metadata, and in its columns'. Pandas' own are left out."""
    schema = pq.read_schema(path)
    pairs = (pair for each in (schema, *schema) for pair in (each.metadata or {}).items())
    return [[text.decode(errors="replace") for text in pair] for pair in pairs if pair[0] != b"pandas"]


def read_batches(
    path: Path,
    names: Sequence[str],
    repetitive: Sequence[str] = (),
    placed: Mapping[str, int] | None = None,
    whole: bool = False,
) -> Iterator[TableBatch]:
    """The named columns. `repetitive` are those that will be read through `TableBatch.distinct`.

    `placed` are more, by their positions, as several may have one name.
    """
    header = header_of(path, names)
    positions = {name: header.position(path, name) for name in names} | dict(placed or {})
    try:
        batches = (
            _csv_batches(path, header, positions, whole)
            if header.separator
            else _parquet_batches(path, positions, repetitive, whole)
        )
        for number, batch in enumerate(batches):
            yield replace(batch, leading=not number)
    except (pa.ArrowException, OSError) as error:
        if "invalid UTF8" in str(error):
            raise not_utf8(path) from None
        raise InputError(f"{path} cannot be read: {error}") from None


def dictionary_columns(path: Path) -> set[str]:
    """The columns of a Parquet file that Arrow can read as dictionaries: all but the delta-encoded ones."""
    metadata = pq.read_metadata(path)
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    chunks = [group.column(at) for group in groups for at in range(group.num_columns)]
    delta = {chunk.path_in_schema for chunk in chunks if "DELTA" in "".join(chunk.encodings)}
    return set(metadata.schema.names) - delta


def _parquet_batches(
    path: Path, positions: dict[str, int], repetitive: Sequence[str], whole: bool
) -> Iterator[TableBatch]:
    spelled = pq.read_schema(path).names
    stored = {name: spelled[position] for name, position in positions.items()}
    coded = list({stored[name] for name in repetitive} & dictionary_columns(path))
    first, marks = 1, DecimalMarks()
    with pq.ParquetFile(path, read_dictionary=coded, buffer_size=BATCH_BYTES, pre_buffer=False) as file:
        for batch in file.iter_batches(BATCH_ROWS, columns=None if whole else list(set(stored.values()))):
            columns = {name: batch[column] for name, column in stored.items()}
            rows = np.arange(first, first + len(batch))
            yield TableBatch(path, columns, rows, marks, whole=batch.columns if whole else ())
            first += len(batch)


def _csv_batches(
    path: Path, header: TableHeader, positions: dict[str, int], whole: bool
) -> Iterator[TableBatch]:
    ragged: list[Any] = []

    def on_ragged(row: Any) -> str:
        ragged.append(row)
        return "error" if row.text.strip(header.separator + ' "') else "skip"

    names = [str(position) for position in range(len(header.names))]
    types = dict.fromkeys(names, pa.binary()) | {names[at]: pa.string() for at in positions.values()}
    first, marks = header.lines + 1, DecimalMarks(comma_is_usual=header.separator == ";")
    try:
        with pv.open_csv(
            pa.input_stream(path, "gzip" if is_gzip(path) else None),
            pv.ReadOptions(
                use_threads=False, block_size=BATCH_BYTES, skip_rows=header.lines, column_names=names
            ),
            pv.ParseOptions(
                delimiter=header.separator,
                newlines_in_values=True,
                ignore_empty_lines=False,
                invalid_row_handler=on_ragged,
            ),
            pv.ConvertOptions(column_types=types),
        ) as reader:
            for batch in reader:
                cells = {name: pc.utf8_trim_whitespace(batch[names[at]]) for name, at in positions.items()}
                rows = np.arange(first, first + len(batch) + len(ragged))
                rows = np.setdiff1d(rows, [row.number for row in ragged], assume_unique=True)[: len(batch)]
                first = int(rows[-1]) + 1 if len(rows) else first
                if swallowing := _holding_rows(batch, header):
                    raise InputError(f"{path} row {rows[min(swallowing)]}: {OPEN_QUOTE}")
                filled = sum(pc.binary_length(column).to_numpy() for column in cells.values()) > 0
                if np.any(filled):
                    found = TableBatch(path, cells, rows, marks, whole=batch.columns if whole else ())
                    yield found if np.all(filled) else found.only(np.asarray(filled))
    except pa.ArrowInvalid as error:
        if ragged and "columns, got" in str(error):
            row = ragged[-1]
            raise InputError(
                f"{path} row {row.number}: it has {row.actual_columns} cells, "
                f"but the header names {row.expected_columns}"
            ) from None
        if "Empty CSV" not in str(error) and "Could not skip initial" not in str(error):
            raise


def _holding_rows(batch: pa.RecordBatch, header: TableHeader) -> list[int]:
    """The places of the rows in which some cell, wanted or not, has taken in later rows."""
    return [
        at
        for column in batch.columns
        for end in _line_ends_in(column)
        for at in pc.indices_nonzero(pc.match_substring(column, end)).to_pylist()
        if header.holds_rows(column[at].as_buffer().to_pybytes().decode("latin-1"), batch.num_columns)
    ]


def _line_ends_in(column: pa.Array) -> list[str]:
    """It searches all the cells' bytes at once, which is far quicker than one cell after another."""
    cells = column.buffers()[2].to_pybytes() if column.buffers()[2] else b""
    return [end for end in "\r\n" if end.encode() in cells]


def try_cast(column: pa.Array, kind: pa.DataType) -> pa.Array | None:
    try:
        column[:8].cast(kind)  # Arrow is slow to fail, since it builds an error for every cell
        return column.cast(kind)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        return None
