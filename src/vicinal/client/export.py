"""Results in bulk. Nodes send their blocks as stored, and the client does the work of making rows."""

import codecs
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from vicinal.api.http.admission import BLOCKS_MAX, SUMMARIES_MAX
from vicinal.client.client import Client, path_with
from vicinal.core.arrays import Ints
from vicinal.core.city import City
from vicinal.core.errors import InputError
from vicinal.core.kinds import Kind
from vicinal.core.layout import Layout
from vicinal.core.timing import Timing
from vicinal.replication.store import FOREVER, SPAN
from vicinal.results.codec import decode, decode_summary
from vicinal.results.table import KINDS, SCHEMA, ResultTable

GROUP_ROWS = 500_000
THREADS = 2
FORMULA_STARTS = r"^(\s*[=+\-@]|[\t\r'])"


@dataclass(frozen=True)
class Choice:
    scopes: Sequence[str]
    kinds: Sequence[str]
    stats: Sequence[str]
    ids: Sequence[str]
    """None of them chooses all."""
    confidence: float


@dataclass(frozen=True)
class _Part:
    """One scope of one cell."""

    cell: str
    scope: str
    table: ResultTable
    rows: Ints
    first: int
    end: int
    spans: set[int]


class Export:
    """The windows that start in [start_s, end_s), each at the newest version when it is read."""

    def __init__(self, client: Client, start_s: float | None, end_s: float | None, choice: Choice) -> None:
        self._client, self._choice = client, choice
        site = client.get("/v1/cells")
        self.timing = Timing(site["window_s"], site["period_s"])
        first = 0 if start_s is None else -self.timing.window_at(-start_s)
        end = FOREVER if end_s is None else -self.timing.window_at(-end_s)
        self._parts: list[_Part] = []
        self._unmatched = set(choice.ids)
        for cell in site["cells"]:
            start, stop = max(first, cell["first_window"]), min(end, cell["end_window"] or FOREVER)
            if start < stop:
                self._add(cell["id"], start, stop)
        if self._unmatched:
            raise InputError(
                f"there is no {' or '.join(choice.scopes)} {min(self._unmatched)!r} in that period"
            )
        self._jobs = [
            job
            for span in sorted({s for part in self._parts for s in part.spans})
            for job in self._jobs_in(span)
        ]
        self.steps = len(self._jobs)
        self._found: dict[str, dict[int, int]] = {}
        """For each cell and span, a bit for each window that has been read."""

    def tables(self, advance: Callable[[], None] = lambda: None) -> Iterator[pa.Table]:
        """By span of windows, then by cell and scope, then by window. `advance` is called `steps` times."""
        pool, running = ThreadPoolExecutor(THREADS), deque[Future[tuple[str, list[int], pa.Table]]]()
        try:
            for job in [*self._jobs, *[None] * THREADS]:
                if job:
                    running.append(pool.submit(self._read, *job))
                if running and (job is None or len(running) > THREADS):
                    cell, windows, table = running.popleft().result()
                    spans = self._found.setdefault(cell, {})
                    for window in windows:
                        spans[window // SPAN] = spans.get(window // SPAN, 0) | 1 << window % SPAN
                    advance()
                    if table.num_rows:
                        yield table
        finally:
            pool.shutdown(wait=False, cancel_futures=True)

    def extent(self) -> tuple[int, int, int]:
        """Afterwards: the start and end in seconds of what was read, and how many blocks that lacked."""
        ends, missing = [], 0
        for spans in filter(None, self._found.values()):
            low, high = min(spans), max(spans)
            first = low * SPAN + (spans[low] & -spans[low]).bit_length() - 1
            end = high * SPAN + spans[high].bit_length()
            ends += [first, end]
            missing += end - first - sum(bits.bit_count() for bits in spans.values())
        return self.timing.start_s(min(ends)), self.timing.start_s(max(ends)), missing

    def _add(self, cell: str, first: int, end: int) -> None:
        sensors = self._client.get(f"/v1/cells/{cell}")["sensors"]
        kinds = np.array([KINDS.index(kind) for kind in sensors["kind"]])
        places = np.array(sensors["lat"]), np.array(sensors["lon"])
        city = City.from_columns(sensors["id"], sensors["gateway"], sensors["district"], kinds, *places)
        layout = Layout(city, len(city), self.timing)
        spans = {
            span
            for span in map(int, self._client.get(f"/v1/cells/{cell}/spans"))
            if first // SPAN <= span < -(-end // SPAN)
        }
        table, choice = ResultTable(layout), self._choice
        for scope, index, owner, channel in (
            ("district", city.district_index, layout.total_district, layout.total_channel),
            ("sensor", city.sensor_index, layout.row_sensor, layout.row_channel),
        ):
            if scope in choice.scopes:
                wanted = np.isin(
                    np.minimum(channel, int(Kind.NOISE)), [KINDS.index(kind) for kind in choice.kinds]
                )
                if choice.ids:
                    wanted &= np.isin(owner, [index[name] for name in choice.ids if name in index])
                    self._unmatched -= index.keys()
                if wanted.any():
                    self._parts.append(_Part(cell, scope, table, np.flatnonzero(wanted), first, end, spans))

    def _jobs_in(self, span: int) -> Iterator[tuple[_Part, int, int]]:
        for part in self._parts:
            if span in part.spans:
                first, end = max(part.first, span * SPAN), min(part.end, (span + 1) * SPAN)
                most = BLOCKS_MAX if part.scope == "sensor" else SUMMARIES_MAX
                step = min(most, GROUP_ROWS // (len(part.rows) * len(self._choice.stats)) + 1)
                yield from ((part, start, min(start + step, end)) for start in range(first, end, step))

    def _read(self, part: _Part, first: int, end: int) -> tuple[str, list[int], pa.Table]:
        bounds = {"from": self.timing.start_s(first), "to": self.timing.start_s(end)}
        path = path_with(f"/v1/cells/{part.cell}/blocks", detail=part.scope == "sensor", **bounds)
        blocks = msgspec.msgpack.decode(
            self._client.transport.get(path).body, type=list[tuple[int, int, bytes, bytes]]
        )
        how = (self._choice.confidence, self._choice.stats, part.rows)
        tables = [
            part.table.sensors(decode(summary, detail), *how)
            if part.scope == "sensor"
            else part.table.districts(decode_summary(summary), *how)
            for _, _, summary, detail in blocks
        ]
        return part.cell, [block[0] for block in blocks], pa.concat_tables(tables or [SCHEMA.empty_table()])


def write_csv(tables: Iterable[pa.Table], path: Path) -> int:
    """Returns the rows written. `path` is replaced only by a whole file.

    The byte order mark makes spreadsheets read UTF-8. An apostrophe keeps an id from running as a formula.
    """
    draft, rows = path.with_name(f".{path.name}.{os.getpid()}.part"), 0
    try:
        with draft.open("wb") as file:
            file.write(codecs.BOM_UTF8)
            with pyarrow.csv.CSVWriter(file, _for_csv(SCHEMA.empty_table()).schema) as writer:
                for table in tables:
                    writer.write_table(_for_csv(table))
                    rows += table.num_rows
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    return rows


def _for_csv(table: pa.Table) -> pa.Table:
    def stamp(times: pa.Array) -> pa.Array:
        return pc.strftime(times.cast(pa.timestamp("s")), "%Y-%m-%dT%H:%M:%SZ")

    def inert(ids: pa.Array) -> pa.Array:
        return pc.replace_substring_regex(ids, FORMULA_STARTS, r"'\1")

    for name, rewrite in (("window_start", stamp), ("window_end", stamp), ("id", inert)):
        distinct = table[name].combine_chunks().dictionary_encode()
        column = rewrite(distinct.dictionary).take(distinct.indices)
        table = table.set_column(SCHEMA.get_field_index(name), name, column)
    return table
