"""A table that DuckDB scans by calling back, so that only what a query needs is fetched and checked."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import reduce
from operator import and_
from typing import Any, NamedTuple, TypeVar

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.fs

from vicinal.archive.tables.parquet import TIME
from vicinal.core.errors import VicinalError

T = TypeVar("T")
_STRING = pa.string()


class Wanted:
    """A scan's columns, and its filter as far as DuckDB passes that on."""

    def __init__(self, schema: pa.Schema, columns: Sequence[str], filter_: pc.Expression | None) -> None:
        self._filter = filter_
        self._plain = pa.schema((f.name, getattr(f.type, "value_type", f.type)) for f in schema)
        self.columns = [name for name in schema.names if name in columns or name in str(filter_)]
        """At least those that the scan and its filter use."""

    def among(self, candidates: Sequence[T], known: Callable[[T], pc.Expression]) -> list[T]:
        """The candidates whose rows may pass the filter, given what is `known` of all rows of each."""
        if self._filter is None or not candidates:
            return list(candidates)
        # Arrow offers this reasoning only for the files of a data set. These names are never opened.
        files = ds.FileSystemDataset.from_paths(
            [str(at) for at in range(len(candidates))],
            self._plain,
            ds.ParquetFileFormat(),
            pyarrow.fs.LocalFileSystem(),
            list(map(known, candidates)),
        )
        return [candidates[at] for at in sorted(int(each.path) for each in files.get_fragments(self._filter))]

    def admits(self, labels: Mapping[str, str]) -> bool:
        return bool(self.among([labels], having))


def having(labels: Mapping[str, str]) -> pc.Expression:
    return reduce(and_, (between(name, text, text) for name, text in labels.items()))


def between(column: str, least: object, most: object, kind: pa.DataType = _STRING) -> pc.Expression:
    """Arrow takes over twenty times as long to make a scalar if it must guess the type."""
    field, low, high = pc.field(column), pa.scalar(least, kind), pa.scalar(most, kind)
    return field == low if least == most else (field >= low) & (field <= high)


def during(start_s: int, end_s: int) -> pc.Expression:
    start, last, end = (each * 1_000_000 for each in (start_s, end_s - 1, end_s))
    return between("window_start", start, last, TIME) & between("window_end", start, end, TIME)


class _Scanner(NamedTuple):
    reader: pa.RecordBatchReader

    def to_reader(self) -> pa.RecordBatchReader:
        return self.reader


class Source(ds.Dataset):  # type: ignore[misc]
    """DuckDB takes any Arrow data set, and asks it only for its `schema` and a `scanner`."""

    def __init__(self, schema: pa.Schema, scan: Callable[[Wanted], Iterable[pa.Table]]) -> None:
        self._schema, self._scan = schema, scan
        self.failure: VicinalError | None = None
        """What ended a scan. DuckDB passes on only its text."""

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(self, columns: Sequence[str] = (), filter: pc.Expression | None = None, **_: Any) -> _Scanner:
        schema = pa.schema(map(self._schema.field, columns or self._schema.names))

        def batches() -> Iterator[pa.RecordBatch]:
            try:
                for table in self._scan(Wanted(self._schema, schema.names, filter)):
                    kept = table if filter is None else table.filter(filter)
                    yield from kept.select(schema.names).cast(schema).to_batches()
            except VicinalError as failure:
                self.failure = failure
                raise

        return _Scanner(pa.RecordBatchReader.from_batches(schema, batches()))
