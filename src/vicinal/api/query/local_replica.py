"""Answers requests about a cell that this node replicates.

Every answer is loaded first and claimed afterwards, and is given only if the claim is true.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Sequence
from concurrent.futures import Executor
from functools import partial, reduce
from operator import xor
from typing import Any, ClassVar, TypeVar

from cachetools import LRUCache
from msgspec.structs import replace

from vicinal.alerts.records import WindowRecords
from vicinal.api.history import long_series, series
from vicinal.api.outages.whatif import ModelCopy, suppose
from vicinal.api.query.catalog import Catalog, locating
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.requests import (
    AnyRequest,
    AskWhatIf,
    Blocks,
    Fetch,
    FetchEvicted,
    Floor,
    HourTables,
    LongSeries,
    Mark,
    NewestPoints,
    Piece,
    Point,
    Pulse,
    Readable,
    Records,
    Serials,
    Series,
    Spans,
    Stored,
    Tallied,
    Tallies,
)
from vicinal.api.rollups import hour_pages, loader
from vicinal.api.workers import Workers
from vicinal.core.errors import Damaged, Unavailable
from vicinal.replication.store import FOREVER, SPAN, Claim, NotOnDisk, digest_of
from vicinal.replication.trust import Windows
from vicinal.results.codec import decode_summary
from vicinal.schema.errors import DamagedWindow
from vicinal.schema.upstream import Upstream
from vicinal.schema.whatif import DistrictIf
from vicinal.storage.reader import BlockReader

RETRY_S = (0.002, 0.005, 0.01, 0.01, 0.02, 0.02, 0.05, 0.05, 0.1, 0.1, 0.1, 0.2, 0.2, 0.2, 0.2, 0.2)
SPLIT = 8
JOB_WINDOWS = 120
SERIES_BYTES_MAX = 32 << 20
ROW_BYTES, KEY_BYTES = 200, 500

Item = TypeVar("Item")
Loader = Callable[[list[int]], Awaitable[dict[int, tuple[int, Item]]]]


Rows = dict[int, tuple[int, bytes]]
"""A serial and a fragment for each window. One that has expired has None."""


def series_cache() -> LRUCache[Hashable, Rows]:
    """Rendered history, for a node's replicas to share. It is claimed again at every read."""
    return LRUCache(SERIES_BYTES_MAX, _size_of)


def _size_of(rows: Rows) -> int:
    return min(sum(len(each or b"") + ROW_BYTES for _, each in rows.values()) + KEY_BYTES, SERIES_BYTES_MAX)


class LocalReplica:
    def __init__(
        self,
        cell: str,
        catalog: Catalog,
        upstream: Upstream,
        disk: Executor,
        workers: Workers,
        series_seen: LRUCache[Hashable, Rows],
        points: Callable[[str, Point | NewestPoints], Awaitable[bytes | None]],
    ) -> None:
        self.cell = cell
        self.workers = workers
        self._catalog = catalog
        self._upstream = upstream
        self._disk = disk
        self._claims: Coalescer[Claim, bool | str] = Coalescer(self._confirm_together)
        self._last: Mark = (0, 0)
        self._newest: Mark = (0, 0)
        self._committed = asyncio.Event()
        self._spans: dict[int, tuple[int, int]] = {}
        self._series_seen = series_seen
        self._points = points
        self._model = ModelCopy(upstream, cell)
        self._repair: asyncio.Task[None] | None = None

    def note_commit(self, window: int, serial: int) -> None:
        self._last = (window, serial)
        self._newest = max(self._newest, self._last)
        self._committed.set()
        self._committed = asyncio.Event()

    def close(self) -> None:
        self._claims.close()

    async def answer(self, request: AnyRequest) -> Any:
        floor = self._highest_floor()
        try:
            answer = await self._answers[type(request)](self, request)
        except Damaged as damage:
            if self._repair is None or self._repair.done():
                window = damage.window if isinstance(damage, DamagedWindow) else self._newest[0]
                self._repair = asyncio.create_task(self._ask_repair(window))
            raise Unavailable(
                f"what is stored is damaged, and is repaired if a sound copy exists: {damage}"
            ) from damage
        if floor != self._highest_floor():
            raise Unavailable(f"cell {self.cell} has just been rebuilt; try again")
        return answer

    async def _point(self, request: Point | NewestPoints) -> bytes | None:
        return await self._points(self.cell, request)

    def _highest_floor(self) -> int:
        return self._catalog.site.serial_floor(self.cell, 0)

    async def _ask_repair(self, window: int) -> None:
        with contextlib.suppress(Unavailable):
            await self._upstream.damaged(self.cell, window)

    async def confirm(self, first: int, end: int, digest: int, summed: bool = False) -> bool:
        if isinstance(holds := await self._claims.join(Claim(self.cell, first, end, digest, summed)), str):
            raise Unavailable(
                f"those windows cannot be confirmed until more replicas have caught up: {holds}"
            )
        return holds

    async def _confirm_together(self, claims: list[Claim]) -> Sequence[bool | str]:
        """A claim about windows that are too old to confirm gets the refusal, so that it fails no other."""
        try:
            return await self._upstream.confirm(claims)
        except Unavailable as error:
            if len(claims) == 1:
                raise
            refusal = str(error)
            windows, start = await self._upstream.decidable(self.cell), self._catalog.site.span(self.cell)[0]
            trusted = [claim for claim in claims if windows.covers(max(claim.first, start), claim.end)]
            if len(trusted) in (0, len(claims)):
                raise
        holds = dict(zip(trusted, await self._upstream.confirm(trusted), strict=True))
        return [holds.get(claim, refusal) for claim in claims]

    async def read(self, job: Callable[[BlockReader], Item]) -> Item:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._disk, lambda: job(self._catalog.blocks(self.cell)))

    async def attempts(self) -> AsyncIterator[int]:
        """Paces the tries after a false claim, and gives up in the end."""
        yield 0
        for attempt, pause_s in enumerate(RETRY_S, 1):
            await asyncio.sleep(pause_s)
            yield attempt
        raise Unavailable(f"this node and its peers do not yet agree on cell {self.cell}; try again")

    async def _fetch(self, request: Fetch) -> Stored | None:
        window, have = request.window, request.have
        first, end = (0, FOREVER) if window is None else (window, window + 1)
        stored = Stored(*have) if have else None
        # The common read needs no disk: what the asker has probably still stands.
        reload = have is None or (window is None and have < self._newest)
        if have and window is not None and await self._has_expired(window):
            return None
        async for _ in self.attempts():
            if reload:
                stored = await self._reload(request, stored)
            reload = True
            if stored is None:
                asked = max(await self.read(BlockReader.extent) or [0]) if window is None else window
                if await self._has_expired(asked) or await self.confirm(first, end, 0):
                    return None
            elif await self.confirm(stored.window, end, digest_of([(stored.window, stored.serial)])):
                return stored
        raise AssertionError

    async def _has_expired(self, window: int) -> bool:
        """An expired window keeps its serial, so no claim shows this. The newest span needs no look."""
        if window // SPAN == self._newest[0] // SPAN and self._catalog.site.span(self.cell)[1] == FOREVER:
            return False
        return await self.read(lambda reader: bool(reader.expired(window, window + 1)))

    async def _reload(self, request: Fetch, held: Stored | None) -> Stored | None:
        def load(reader: BlockReader) -> Stored | None:
            window = request.window
            if window is None:
                if (extent := reader.extent()) is None:
                    return None
                window = extent[1]
            if held and reader.serials(window, window + 1) == {held.window: held.serial}:
                return held
            return next(iter(_stored(window, window + 1, request.detail, reader)), None)

        try:
            return await self.read(load)
        except NotOnDisk:
            window = (
                request.window
                if request.window is not None
                else max(await self.read(BlockReader.extent) or [0])
            )
            return next(iter(await self._stored(window, window + 1, request.detail)), None)

    async def _stored(self, first: int, end: int, detail: bool) -> list[Stored]:
        try:
            return await self.read(partial(_stored, first, end, detail))
        except NotOnDisk:
            return await self.workers.for_archive.run(_stored_anywhere, self.cell, first, end, detail)

    async def _floor(self, _: Floor) -> int:
        async def floor() -> int | None:
            return floor_of(
                self._catalog, self.cell, (await self._upstream.trusted_from()).get(self.cell, [])
            )

        if (found := await floor()) is None:
            with contextlib.suppress(Unavailable):
                await self.confirm(0, 1, 0)  # It wakes a resting cell, which then hears its peers.
            found = await floor()
        if found is None:
            raise Unavailable(f"no majority of cell {self.cell} has caught up with any window")
        return found

    async def _readable(self, _: Readable) -> Windows:
        return await self._upstream.decidable(self.cell)

    async def _require_history(self) -> None:
        if any(each.blank for each in (await self._upstream.status()).cells if each.cell == self.cell):
            raise Unavailable(f"this replica of cell {self.cell} is still fetching its history")

    async def _pulse(self, request: Pulse) -> Mark:
        if request.heavy:
            await self.workers.until_ready()
        if request.seen == self._last:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(request.hold_s):
                    await self._committed.wait()
        return self._last

    async def _each(
        self, first: int, end: int, load: Loader[Item] | None, known: dict[int, tuple[int, Any]] | None = None
    ) -> dict[int, tuple[int, Any]]:
        """The serial and loaded item of each window, each confirmed at some instant, though not all at one.

        A range whose claim is false is cut up, so that windows under revision hold up only themselves.
        What is `known` from an earlier read is claimed again, but loaded only if the disk has another serial.
        """
        held = known or {}
        ranges = [(first, end)]
        async for _ in self.attempts():
            looks = [await self._refresh(held, *bounds, load) for bounds in ranges]
            verdicts = await asyncio.gather(
                *(
                    self.confirm(*bounds, digest_of((window, held[window][0]) for window in windows))
                    for bounds, windows in zip(ranges, looks, strict=True)
                )
            )
            ranges = [
                piece
                for (start, stop), windows, true in zip(ranges, looks, verdicts, strict=True)
                if not true
                for piece in itertools.pairwise([start, *windows[:: len(windows) // SPLIT + 1][1:], stop])
            ]
            if not ranges:
                return dict(sorted(held.items()))
        raise AssertionError

    async def _refresh(
        self, held: dict[int, tuple[int, Any]], first: int, end: int, load: Loader[Item] | None
    ) -> list[int]:
        """Brings `held` up to date with the disk over a range, and lists its windows there."""
        serials, expired = await self.read(
            lambda reader: (reader.serials(first, end), reader.expired(first, end))
        )
        for pruned in [window for window in held if first <= window < end and window not in serials]:
            del held[pruned]
        held.update(
            (w, (serial, None)) for w, serial in serials.items() if load is None or w // SPAN in expired
        )
        if load and (stale := sorted(w for w, serial in serials.items() if held.get(w, (0,))[0] != serial)):
            held.update(await load(stale))
        return sorted(window for window in held if first <= window < end)

    async def _serials(self, request: Serials) -> dict[int, int]:
        if request.hint:
            await self._require_history()
            return await self.read(lambda reader: reader.serials(request.first, request.end))
        held = await self._each(request.first, request.end, None)
        return {window: serial for window, (serial, _) in held.items()}

    async def _blocks(self, request: Blocks) -> list[Stored]:
        async def load(windows: list[int]) -> dict[int, tuple[int, Stored]]:
            # One read at a time, so that the newest results can slip in between.
            loaded: list[Stored] = []
            for group in _groups(windows, 1 if request.detail else JOB_WINDOWS):
                loaded += await self._stored(group[0], group[-1] + 1, request.detail)
            return {stored.window: (stored.serial, stored) for stored in loaded}

        return [
            stored for _, stored in (await self._each(request.first, request.end, load)).values() if stored
        ]

    async def _series(self, request: Series) -> dict[int, bytes]:
        async def load(windows: list[int]) -> dict[int, tuple[int, bytes]]:
            loaded: Rows = {}
            while windows and (
                some := await self.workers.run(series.load, self.cell, request, windows[:SPAN])
            ):
                loaded |= some
                windows = [window for window in windows if window not in some]
            return loaded

        first, end = request.first, request.end
        key = (self.cell, self._highest_floor(), replace(request, first=0, end=0))
        known = {w: rows for w, rows in self._series_seen.get(key, {}).items() if first <= w < end}
        self._series_seen[key] = held = await self._each(first, end, load, known)
        return {window: rows for window, (_, rows) in held.items() if rows}

    async def _long_series(self, request: LongSeries) -> tuple[bytes, int] | None:
        if loaded := await self.workers.run(long_series.load, self.cell, request):
            fragment, end, digest = loaded
            if await self.confirm(request.first, end, digest):
                return fragment, end
        return None

    async def _tallies(self, request: Tallies) -> list[Tallied | None]:
        held: dict[Piece, tuple[int, Tallied | None]] = {}

        async def load(pieces: list[Piece]) -> None:
            while pieces:
                loaded = await self.workers.run(loader.load, self.cell, request, pieces)
                held.update(loaded)
                pieces = [piece for piece in pieces if piece not in loaded]

        def confirm(pieces: list[Piece]) -> Awaitable[bool]:
            digest = reduce(xor, (held[piece][0] for piece in pieces))
            return self.confirm(pieces[0][0], pieces[-1][1], digest, summed=True)

        groups = request.groups
        every = [piece for group in groups for piece in group]
        async for attempt in self.attempts():
            await load([piece for group in groups for piece in group])
            if attempt == 0 and await confirm(every):
                break
            verdicts = await asyncio.gather(*map(confirm, groups))
            if not (groups := [group for group, true in zip(groups, verdicts, strict=True) if not true]):
                break
        return [held[piece][1] for piece in every]

    async def _hour_tables(self, request: HourTables) -> tuple[list[bytes], int]:
        async for _ in self.attempts():
            page = await self.workers.run(hour_pages.load, self.cell, request)
            verdicts = await asyncio.gather(*(self.confirm(*each.claim) for each in page))
            if (held := page[: [*verdicts, False].index(False)]) or not page:
                return [each.tables for each in held if each.tables], sum(each.hours for each in held)
        raise AssertionError

    async def _records(self, request: Records) -> WindowRecords | None:
        """A window's records. They are the same in every version of a block, so they need no claim."""
        first, end = request.window, request.window + 1
        for stored in await self._stored(first, end, detail=False):  # It may have expired only on a peer.
            summary = decode_summary(stored.summary)
            return WindowRecords(summary.alerts, summary.outages)
        if await self.read(lambda reader: reader.expired(first, end)):
            return await self.workers.for_archive.run(_expired_records, self.cell, first)
        return None

    async def _confirmed_spans(self, request: Spans) -> dict[int, tuple[int, int]]:
        """Spans that are changing are claimed alone, and if need be window by window."""
        first_span, end_span, alone = request.first_span, request.end_span, set[int]()
        if request.hint:
            await self._require_history()
            return {s: state for s, state in (await self.read(BlockReader.spans)).items() if s >= first_span}
        async for _ in self.attempts():
            before, self._spans = self._spans, await self.read(lambda reader: reader.spans())
            spans = {span: state for span, state in self._spans.items() if first_span <= span < end_span}
            alone |= {span for span, state in spans.items() if before.get(span, state) != state}
            alone.add(max(spans, default=first_span))
            edges = sorted({first_span, *alone, *(span + 1 for span in alone), end_span})
            ranges = list(itertools.pairwise(edges))
            digests = (
                reduce(xor, (spans[span][1] for span in _within(spans, first, end)), 0)
                for first, end in ranges
            )
            verdicts = await asyncio.gather(
                *(self.confirm(a * SPAN, b * SPAN, d) for (a, b), d in zip(ranges, digests, strict=True))
            )
            false = [bounds for bounds, true in zip(ranges, verdicts, strict=True) if not true]
            if wide := [_within(spans, first, end) for first, end in false if first not in alone]:
                alone.update(span for held in wide for span in held[:: len(held) // SPLIT + 1])
            else:
                for span, _end in false:
                    serials = await self._serials(Serials(span * SPAN, (span + 1) * SPAN))
                    spans[span] = (len(serials), digest_of(serials.items()))
                return {span: state for span, state in spans.items() if state[0]}
        raise AssertionError

    async def _suppose(self, request: AskWhatIf) -> tuple[list[DistrictIf], Stored]:
        return await self.workers.run(suppose, self.cell, request, *await self._model.get())

    _answers: ClassVar[dict[type, Callable[[Any, Any], Awaitable[Any]]]] = {
        Fetch: _fetch,
        FetchEvicted: _fetch,
        Floor: _floor,
        Readable: _readable,
        Point: _point,
        NewestPoints: _point,
        Pulse: _pulse,
        Serials: _serials,
        Spans: _confirmed_spans,
        Blocks: _blocks,
        Series: _series,
        LongSeries: _long_series,
        Tallies: _tallies,
        HourTables: _hour_tables,
        Records: _records,
        AskWhatIf: _suppose,
    }


def floor_of(catalog: Catalog, cell: str, trusted_from: list[int]) -> int | None:
    """The first window that a majority is trusted with, or zero for all the cell's. None if there is none."""
    majority = len(catalog.site.cell(cell).replicas) // 2 + 1
    floor = sorted([*trusted_from, *[FOREVER] * majority])[majority - 1]
    return None if floor == FOREVER else floor if floor > catalog.site.span(cell)[0] else 0


def _within(spans: dict[int, tuple[int, int]], first: int, end: int) -> list[int]:
    candidates = range(first, end) if end - first < len(spans) else spans
    return [span for span in candidates if first <= span < end and span in spans]


def _groups(windows: list[int], size: int) -> list[list[int]]:
    return [windows[at : at + size] for at in range(0, len(windows), size)]


def _expired_records(catalog: Catalog, cell: str, window: int) -> WindowRecords | None:
    with locating(window):
        return catalog.blocks(cell).records(window)


def _stored_anywhere(catalog: Catalog, cell: str, first: int, end: int, detail: bool) -> list[Stored]:
    return _stored(first, end, detail, catalog.blocks(cell))


def _stored(first: int, end: int, detail: bool, reader: BlockReader) -> list[Stored]:
    if not detail:
        return [Stored(*row) for row in reader.summaries(first, end)]
    values = filter(None, map(reader.value, range(first, end)))
    return [Stored(value.window, value.serial, value.summary, value.detail) for value in values]
