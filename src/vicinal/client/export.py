"""Results in bulk.

For whole windows, nodes send their blocks as stored, and the client does the work of making rows. A few ids,
and hours and days, come as history.
"""

import itertools
import os
import threading
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client, Step, named, path_with
from vicinal.client.transport import Answer
from vicinal.core.arrays import Ints
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quantities.kinds import CODES, LEQ, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import Traits
from vicinal.core.settings.configuration import CellConfiguration, SensorCalibration
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import FOREVER, HOUR_S, SPAN, Timing
from vicinal.results.codec import PackedDistricts, decode_configuration, decode_sensors
from vicinal.results.index import Index
from vicinal.results.periods import STEP_S
from vicinal.results.raw import hygrometer_rows, raw_values
from vicinal.results.selection import Selection
from vicinal.results.table import district_values, place_values, sensor_values
from vicinal.schema.cells import CellInfo, Cells, CellSensors
from vicinal.schema.csv import csv_head, csv_rows
from vicinal.schema.directory import TRAIT_COLUMNS
from vicinal.schema.limits import BLOCKS_MAX, EXTREME_HOURS_MAX, IDS_MAX, SUMMARIES_MAX
from vicinal.schema.text import some_of

GROUP_ROWS = 500_000
FEW_IDS = 20
FEW_LISTS = 3
"""If a cell has had more, only those of the period are fetched, and one of all its sensors ever."""
LISTS_KEPT = 32
THREADS = 2
PERIOD_S_MAX = {step: length_s + HOUR_S for step, length_s in STEP_S.items()} | {"window": 0, "hour": HOUR_S}
"""How far past the range's end a period that starts within it can reach."""

T = TypeVar("T")
Job = Callable[[], Iterator[pa.Table]]


@dataclass(frozen=True)
class Choice:
    scopes: Sequence[str]
    selection: Selection
    ids: Sequence[str] = ()
    """None of them chooses all."""
    step: Step = "window"
    tz: str = "UTC"
    coordinates: bool = False
    raw: bool = False
    """Whether to undo gains and offsets. Only for sensors, by window."""
    traits: bool = False
    """Whether to add sensors' periods, types and roles, if the site states any."""


@dataclass(frozen=True)
class _Part:
    """One scope of one cell."""

    cell: CellInfo
    scope: str
    ids: list[str]
    first: int
    end: int
    spans: set[int]


@dataclass(frozen=True)
class _List:
    """A cell's list, which is in force in the windows [first, end)."""

    first: int
    end: int
    index: Index


class Export:
    """The periods that start in [start_s, end_s), each at the newest version when it is read."""

    def __init__(self, client: Client, start_s: float | None, end_s: float | None, choice: Choice) -> None:
        site = confirmed_cells(client)
        self._client, self._choice = client, choice
        self._traits = lru_cache(LISTS_KEPT + FEW_LISTS * len(site.cells))(_traits_of)
        self._index = lru_cache(LISTS_KEPT + FEW_LISTS * len(site.cells))(self._fetch_index)
        self._has_ever = site.ever
        self._calibrations = cache(self._fetch_calibrations)
        self.timing = Timing(site.window_s, site.period_s)
        for kind in choice.selection.kinds:
            some_of("--kind", kind, [spec.name for spec in site.kinds])
        first = 0 if start_s is None else -self.timing.window_at(-start_s)
        end = FOREVER if end_s is None else -self.timing.window_at(-end_s)
        self._start_s = start_s or 0
        reach = min(end - self.timing.window_at(-PERIOD_S_MAX[choice.step]), FOREVER)
        parts = [part for cell in site.cells for part in self._parts_of(cell, first, reach)]
        if unmatched := set(choice.ids).difference(*(part.ids for part in parts)):
            raise InputError(f"there is no {' or '.join(choice.scopes)} {min(unmatched)!r} in that period")
        lists = (
            index for part in parts if part.scope == "sensor" for index in self._indexes(part.cell, "sensor")
        )
        if choice.traits and not (site.traits or any(each.layout.city.traits.any() for each in lists)):
            self._choice = replace(choice, traits=False)
        if start_s is None:
            first = self._edge(parts, last=False)
        if end_s is None:
            end = self._edge(parts, last=True)
        parts, self._missing = self._counted(parts, first, end)
        if choice.step == "window":
            self._jobs = list(self._window_jobs(parts))
        else:
            end_s = end_s or self.timing.start_s(end)
            # A period may start before the end, and have all its windows after it.
            start_s = start_s or max(min(self.timing.start_s(first), end_s - 1), 0)
            self._jobs = list(self._period_jobs(parts, start_s, end_s))
        self.steps = len(self._jobs)
        self._times: list[int] = []
        self._noting = threading.Lock()

    def tables(self, advance: Callable[[], None] = lambda: None) -> Iterator[pa.Table]:
        """Windows come by span, then by cell and scope. `advance` is called `steps` times."""
        pool, running = ThreadPoolExecutor(THREADS), deque[Future[pa.Table | None]]()
        try:
            for job in self._jobs:
                if self._choice.step != "window":
                    yield from filter(len, job())
                    advance()
                    continue
                running.append(pool.submit(next, job(), None))
                while len(running) > (0 if job is self._jobs[-1] else THREADS):
                    if table := running.popleft().result():
                        yield table
                    advance()
        finally:
            pool.shutdown(wait=False, cancel_futures=True)

    def extent(self) -> tuple[int, int, int]:
        """Afterwards: the start and end in seconds of what was read, and how many windows were not published.

        Those were counted before anything was read, so a window that came meanwhile hides no gap.
        """
        return min(self._times), max(self._times), self._missing

    def _edge(self, parts: list[_Part], last: bool) -> int:
        """The first window that any of the cells has published, or the one after the last. 0 if none has."""
        span = (max if last else min)((span for part in parts for span in part.spans), default=0)
        holders = {part.cell.id: part for part in parts if span in part.spans}.values()
        low, high = span * SPAN, (span + 1) * SPAN

        def any_in(first: int, end: int) -> bool:
            ranges = ((part.cell, max(first, part.first), min(end, part.end)) for part in holders)
            return any(self._counts(*each) for each in ranges if each[1] < each[2])

        def passed(window: int) -> bool:
            return not any_in(window, high) if last else any_in(low, window + 1)

        return low + bisect_left(range(low, high), True, key=passed) if holders else 0

    def _counted(self, parts: list[_Part], first: int, end: int) -> tuple[list[_Part], int]:
        """The parts within [first, end), and how many windows the cell of each plan that has fewest lacks."""
        counts, within, missing = dict[str, dict[int, int]](), list[_Part](), dict[int, int]()
        for part in parts:
            cell, low, high = part.cell, max(part.first, first), min(part.end, end)
            if cell.id not in counts:
                counts[cell.id] = self._counts(cell, low, high) if low < high else {}
                lacking = high - low - sum(counts[cell.id].values())
                missing[cell.first_window] = max(missing.get(cell.first_window, 0), lacking)
            within.append(replace(part, first=low, end=high, spans=part.spans | set(counts[cell.id])))
        return within, sum(missing.values())

    def _counts(self, cell: CellInfo, first: int, end: int) -> dict[int, int]:
        bounds = {
            "from": self.timing.start_s(first),
            "to": self.timing.start_s(end) if end < FOREVER else None,
        }
        return self._get(path_with(f"/v1/cells/{cell.id}/spans", **bounds), dict[int, int])

    def _get(self, path: str, answer: type[T]) -> T:
        return msgspec.json.decode(self._client.transport.get(path).body, type=answer)

    def _fetch_index(
        self, cell: str, configuration: int, only: Sequence[str] = (), ever: bool = False
    ) -> Index:
        """Fetches a cell's sensors. With `only` or `ever`, it does not fit the cell's blocks."""
        query = f"configuration={configuration}{named(only)}{'&ever=true' if ever else ''}"
        listed = self._get(f"/v1/cells/{cell}?{query}", CellSensors)
        sensors, kinds = listed.sensors, Kinds(tuple(listed.kinds))
        codes = np.array([kinds.by_name[kind].code for kind in sensors.kind], np.uint8)
        places = np.array(sensors.lat), np.array(sensors.lon)
        gateways = [name or "" for name in sensors.gateway]
        city = City.from_columns(sensors.id, gateways, sensors.district, codes, *places)
        stated = map(cache(Traits.of_cells), sensors.reading_period_s, sensors.reading_type, sensors.role)
        city = replace(city, traits=np.array([each.packed() for each in stated], np.uint32))
        return Index(Layout(city, len(city), self.timing, kinds), listed.places)

    def _indexes(self, cell: CellInfo, scope: str) -> list[Index]:
        """Enough of the cell's lists to find the chosen ids in."""
        ids = self._choice.ids
        if scope == "district" and ids and set(ids).isdisjoint(cell.districts):
            return []
        if self._has_many_lists(cell):
            return [self._index(cell.id, cell.sensor_lists[-1], self._only(scope), True)]
        return [self._index(cell.id, number, self._only(scope)) for number in cell.sensor_lists]

    def _only(self, scope: str) -> tuple[str, ...]:
        return tuple(self._choice.ids) if scope == "sensor" and len(self._choice.ids) <= FEW_IDS else ()

    def _has_many_lists(self, cell: CellInfo) -> bool:
        return self._has_ever and len(cell.sensor_lists) > FEW_LISTS

    def _ids_of(self, cell: CellInfo, scope: str, first: int) -> list[str]:
        """The cell's chosen ones. If whole blocks are to be read, those of one window will do."""
        choice = self._choice
        if self._has_many_lists(cell) and choice.step == "window" and not choice.ids and scope != "place":
            due = cell.sensor_lists[max(bisect_right(cell.sensor_lists_from, first) - 1, 0)]
            ids = list(dict.fromkeys(self._index(cell.id, due, ()).ids[scope]))
            if scope == "district" or len(ids) > FEW_IDS:
                return ids
        indexes = self._indexes(cell, scope)
        if choice.ids:
            return [name for name in dict.fromkeys(choice.ids) if any(i.has(scope, name) for i in indexes)]
        return list(dict.fromkeys(name for index in indexes for name in index.ids[scope]))

    def _fetch_calibrations(self, cell: str, configuration: int) -> tuple[SensorCalibration, ...]:
        return tuple(self._get(f"/v1/cells/{cell}?configuration={configuration}", CellSensors).calibrations)

    def _parts_of(self, cell: CellInfo, first: int, end: int) -> Iterator[_Part]:
        first, end, choice = max(first, cell.first_window), min(end, cell.end_window or FOREVER), self._choice
        if first >= end:
            return
        spans = set(self._counts(cell, first, end))
        for scope in sorted(choice.scopes):
            if ids := self._ids_of(cell, scope, first):
                yield _Part(cell, scope, ids, first, end, spans)

    def _window_jobs(self, parts: list[_Part]) -> Iterator[Job]:
        for span in sorted({span for part in parts for span in part.spans}):
            for part in (part for part in parts if span in part.spans):
                first, end = max(part.first, span * SPAN), min(part.end, (span + 1) * SPAN)
                if part.scope != "district" and len(part.ids) <= FEW_IDS and not self._lists_differ(part):
                    yield partial(self._history, [part], part.ids, *map(self.timing.start_s, (first, end)))
                    continue
                most = BLOCKS_MAX if part.scope != "district" else SUMMARIES_MAX
                step = min(most, GROUP_ROWS // (len(part.ids) * len(self._choice.selection.stats)) + 1)
                yield from (
                    partial(self._blocks, part, at, min(at + step, end)) for at in range(first, end, step)
                )

    def _lists_differ(self, part: _Part) -> bool:
        """Whether it may matter which of the cell's lists a row's further columns come from."""
        if self._choice.coordinates:
            return len(part.cell.sensor_lists) > 1
        if not (self._choice.traits and part.scope == "sensor"):
            return False
        if self._has_many_lists(part.cell):
            return True
        cities = [index.layout.city for index in self._indexes(part.cell, part.scope)]
        return len({(*city.sensor_ids, city.kind.tobytes(), city.traits.tobytes()) for city in cities}) > 1

    def _period_jobs(self, parts: list[_Part], start_s: float, end_s: float) -> Iterator[Job]:
        """The requests for longer periods. They go by id, not by cell, as a period may span a recut."""
        most = min(IDS_MAX, EXTREME_HOURS_MAX * HOUR_S // STEP_S[self._choice.step])
        for scope in sorted(self._choice.scopes):
            own = [part for part in parts if part.scope == scope and part.spans]
            ids = list(dict.fromkeys(name for part in own for name in part.ids))
            last_s = self.timing.start_s((max((max(part.spans) for part in own), default=0) + 1) * SPAN)
            yield from (
                partial(self._history, own, ids[at : at + most], start_s, min(end_s, last_s))
                for at in range(0, len(ids), most)
            )

    def _history(
        self, parts: list[_Part], ids: list[str], start_s: float, end_s: float
    ) -> Iterator[pa.Table]:
        """The windows of one span fit one page."""
        choice, scope = self._choice, parts[0].scope
        kinds, stats = choice.selection.kinds or None, choice.selection.stats
        query: dict[str, Any] = {
            "from": start_s,
            "to": end_s,
            "step": choice.step,
            "tz": choice.tz,
        }
        query |= {"confidence": choice.selection.confidence, "view": choice.selection.view}
        query |= {"raw": True} if choice.raw else {}
        query |= {"likely": True} if choice.selection.likely else {}
        dated = self._lists_differ(parts[0]) if len(parts) == 1 else choice.coordinates or choice.traits
        period = (start_s, end_s + PERIOD_S_MAX[choice.step]) if dated else None
        lists = [each for part in parts for each in self._dated_lists(part.cell, scope, period)]
        changes = sorted({each.first for each in lists})
        for table in self._client.history_pages(scope, ids, kind=kinds, stat=stats, **query):
            starts_s = table["window_start"].cast(pa.int64()).to_numpy() // 1000
            in_force = np.searchsorted(changes[1:], starts_s // self.timing.window_s, "right")
            for place in np.unique(in_force).tolist():
                indexes = _in_force_first(lists, changes[place])
                wanted = (in_force == place) & (starts_s >= self._start_s)
                # An id may have a sensor of another kind in another cell, which has a job of its own.
                wanted &= scope != "sensor" or _places(table, scope, indexes) >= 0
                yield self._finished(table.filter(wanted), scope, indexes)

    def _dated_lists(self, cell: CellInfo, scope: str, period: tuple[float, float] | None) -> list[_List]:
        """With no `period` it does not matter which list has an id, so none has any windows."""
        indexes, dates = self._indexes(cell, scope), cell.sensor_lists_from
        if not (period and indexes and dates):
            return [_List(0, 0, index) for index in indexes]
        spans = list(zip(dates, [*dates[1:], cell.end_window or FOREVER], strict=True))
        if not self._has_many_lists(cell):
            return [_List(*span, index) for span, index in zip(spans, indexes, strict=True)]
        first, last = map(self.timing.window_at, (period[0] - PERIOD_S_MAX[self._choice.step], period[1]))
        return [_List(0, 0, indexes[0])] + [
            _List(start, end, self._index(cell.id, number, self._only(scope)))
            for number, (start, end) in zip(cell.sensor_lists, spans, strict=True)
            if max(start, first) < min(end, last + 1)
        ]

    def _blocks(self, part: _Part, first: int, end: int) -> Iterator[pa.Table]:
        bounds = {"from": self.timing.start_s(first), "to": self.timing.start_s(end)}
        path = path_with(f"/v1/cells/{part.cell.id}/blocks", detail=part.scope != "district", **bounds)
        body, selection, lists = (
            self._client.transport.get(path).body,
            self._choice.selection,
            part.cell.sensor_lists,
        )
        blocks, tables = msgspec.msgpack.decode(body, type=list[tuple[int, int, bytes, bytes]]), []
        for name, run in itertools.groupby(blocks, lambda block: decode_configuration(block[2])):
            number = name[0] if name else lists[0]
            known = number <= part.cell.configuration
            index = self._index(part.cell.id, lists[bisect_right(lists, number) - 1] if known else number, ())
            rows = (
                index.rows_named(part.scope, part.ids, selection)
                if self._choice.ids
                else index.rows_in(part.scope, selection)
            )
            undone = self._calibrations(part.cell.id, number) if self._choice.raw else ()
            configuration = CellConfiguration(index.layout, calibrations=undone)
            for window, _, summary, detail in run:
                how = selection.confidence, rows, False, selection.likely
                if part.scope == "sensor":
                    values = sensor_values(
                        index.layout, sensors := decode_sensors(detail, None, selection.view), *how
                    )
                    if undone:
                        hygrometers = sensors.take(hygrometer_rows(index.layout, rows))
                        values = raw_values(values, configuration, [window], hygrometers)
                elif part.scope == "place":
                    places = decode_sensors(detail, None, scope="place")
                    values = place_values(
                        index.layout, places, selection.confidence, rows, likely=selection.likely
                    )
                else:
                    values = district_values(
                        index.layout, PackedDistricts(summary, selection.view).decode(), *how
                    )
                tables.append(
                    self._finished(index.table.arrow(window, values, selection.stats), part.scope, [index])
                )
        if tables:
            yield pa.concat_tables(tables)

    def _finished(self, table: pa.Table, scope: str, indexes: list[Index]) -> pa.Table:
        """Notes its times, and adds coordinates and traits, from the first of the indexes to have each."""
        if table:
            ends = pc.min(table["window_start"]), pc.max(table["window_end"])
            with self._noting:
                times = [*self._times, *(end.value // 1000 for end in ends)]
                self._times = [min(times), max(times)]
        if self._choice.coordinates:
            positions = np.concatenate([index.positions[scope] for index in indexes])
            lon, lat = positions[_places(table, scope, indexes)].T
            table = table.append_column("lat", [lat]).append_column("lon", [lon])
        if self._choice.traits:
            places = _places(table, scope, indexes) if scope == "sensor" else pa.nulls(len(table), pa.int64())
            traits = pa.concat_tables(map(self._traits, indexes)).take(places)
            for name in TRAIT_COLUMNS:
                table = table.append_column(name, traits[name])
        return table


def _traits_of(index: Index) -> pa.Table:
    """A row for each sensor."""
    distinct, places = np.unique(index.layout.city.traits, return_inverse=True)
    rows = [
        dict(zip(TRAIT_COLUMNS, Traits.unpacked(each).cells(), strict=True)) for each in distinct.tolist()
    ]
    return pa.Table.from_pylist(rows, pa.schema(TRAIT_COLUMNS)).take(places)


def _in_force_first(lists: list[_List], window: int) -> list[Index]:
    """The lists in force at `window`, then later ones for what was added since, then earlier ones."""
    later = sorted((each for each in lists if each.end > window), key=lambda each: each.first)
    earlier = sorted((each for each in lists if each.end <= window), key=lambda each: each.end)
    return [each.index for each in later + earlier[::-1]]


def confirmed_cells(client: Client) -> Cells:
    return msgspec.json.decode(client.transport.get("/v1/cells", _check_confirmed).body, type=Cells)


def _check_confirmed(answer: Answer) -> None:
    if not msgspec.json.decode(answer.body, type=Cells).confirmed:
        raise Unavailable("it has no majority, so its list of sensors may be out of date")


def _places(table: pa.Table, scope: str, indexes: list[Index]) -> Ints:
    """Each row's first owner among those of the indexes, end to end, or -1. A sensor is an id and a kind."""
    known = pa.concat_arrays([index.id_arrays[scope] for index in indexes])
    ids, kinds = (table[name].combine_chunks() for name in ("id", "kind"))
    in_page = np.flatnonzero(pc.is_in(known, ids.dictionary).to_numpy(zero_copy_only=False))
    known, numbers = known.take(in_page), np.append(in_page, -1)  # Hashing a whole list is slow.
    keys = pc.index_in(ids.dictionary, known).take(ids.indices).fill_null(-1).to_numpy().astype(np.int64)
    if scope != "sensor":
        return np.asarray(numbers[keys])
    codes = {spec.name: spec.code for index in indexes for spec in index.layout.kinds}
    code = np.array([codes.get(name, LEQ) for name in kinds.dictionary.to_pylist()], np.int64)
    owners = pc.index_in(known, known).to_numpy().astype(np.int64) * CODES
    owners += np.concatenate([index.layout.city.kind for index in indexes])[in_page]
    places = pc.index_in(pa.array(keys * CODES + code[kinds.indices.to_numpy()]), pa.array(owners))
    return np.asarray(numbers[places.fill_null(-1).to_numpy()])


def write_csv(tables: Iterable[pa.Table], path: Path) -> int:
    """Returns the rows written. `path` is replaced only by a whole file."""
    rows = 0
    with _replacing(path) as draft, draft.open("wb") as file:
        for table in tables:
            file.write((b"" if file.tell() else csv_head(table.schema)) + csv_rows(table))
            rows += table.num_rows
    return rows


def write_parquet(tables: Iterable[pa.Table], schema: pa.Schema, path: Path) -> int:
    """As `write_csv`, for tables that are not results by window."""
    import pyarrow.parquet as pq

    rows = 0
    with _replacing(path) as draft, pq.ParquetWriter(draft, schema, compression="zstd") as writer:
        for table in tables:
            writer.write_table(table)
            rows += table.num_rows
    return rows


@contextmanager
def _replacing(path: Path) -> Iterator[Path]:
    draft = path.with_name(f".{path.name}.{os.getpid()}.part")
    try:
        yield draft
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
