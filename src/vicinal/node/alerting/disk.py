"""This node's committed summaries, as the evaluator and the dispatcher read them."""

from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from vicinal.alerts.state import LOADED, Edition, Part, Retracted, State, decode
from vicinal.alerts.tenure import since_by_district, tenures_by_cell
from vicinal.core.errors import VicinalError
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import SPAN
from vicinal.results.block import Summary
from vicinal.results.codec import decode_summary
from vicinal.site.files import write_atomic
from vicinal.site.site import Site
from vicinal.storage.files import CellFiles
from vicinal.storage.reader import BlockReader

REVIEWED = "reviewed-spans.json"
RETRACTED = "retracted-alerts-{}.msgpack"
T = TypeVar("T")


class _Reviewed(msgspec.Struct):
    editions: list[Edition]
    format: Literal[1] = 1


def readable(reader: BlockReader, first: int, end: int, loaded: bool = False) -> Iterator[Summary]:
    """Goes round damage, which the replica's own checks repair."""
    try:
        summaries = [decode_summary(summary) for _, _, summary in reader.summaries(first, end)]
        yield from (each for each in summaries if loaded or each.alerts != LOADED)
    except VicinalError:
        for window in range(first, end) if end - first > 1 else ():
            yield from readable(reader, window, window + 1, loaded)


def stored_state(data_dir: Path, cell: str, window: int) -> State | None:
    with closing(BlockReader(data_dir, cell)) as reader, suppress(VicinalError):
        return next((decode(each.alerts) for each in readable(reader, window, window + 1)), None)
    return None


class LocalHistory:
    """A cell's `alerts.history.History`. Of an earlier cell on other nodes, it has what was handed over."""

    def __init__(self, site: Site, cell: str, data_dir: Path) -> None:
        tenures = tenures_by_cell(site)
        self.site_id, self.first_window = site.id, site.span(cell)[0]
        self._since: tuple[int, dict[str, int]] = (0, {})
        self._site, self._cell, self._data_dir = site, cell, data_dir
        self._folder = CellFiles(data_dir, cell).folder
        self._handed: dict[int, dict[str, tuple[int, bytes]]] = {}
        """By window and cell: the sum of a summary's versions, and the summary."""
        self._kept: Collection[int] | None = None
        self._elsewhere: Collection[str] = ()
        self._issuing: set[int] = set()
        """The windows of those in which a record was issued."""
        self._readers = {
            other: BlockReader(data_dir, other)
            for other, theirs in tenures.items()
            if other == cell
            or (site.span(other)[1] <= self.first_window and set(theirs) & set(tenures[cell]))
        }

    @property
    def since(self) -> dict[str, int]:
        """An edit can add a district to the cell."""
        if self._since[0] != (count := len(self._site.configurations)):
            self._since = count, since_by_district(tenures_by_cell(self._site)[self._cell])
        return self._since[1]

    @property
    def lateness_windows(self) -> int:
        return self._site.longest_lateness_days * 86_400 // self._site.settings.timing.window_s

    def hand_over(self, cell: str, data: bytes) -> Summary:
        """Decodes an earlier cell's summary. It keeps the newest, unless that window is on this disk."""
        summary = decode_summary(data)
        window, edition = summary.window, (int(summary.districts.version.sum()), data)
        with suppress(VicinalError):
            reader = self._readers.get(cell)
            if reader and (cell in self._elsewhere or not reader.serials(window, window + 1)):
                if (state := decode(summary.alerts)) and state.records:
                    self._issuing.add(window)
                if self._keeps(window):
                    held = self._handed.setdefault(window, {})
                    held[cell] = max(held.get(cell, edition), edition)
        return summary

    def keep(self, spans: Collection[int], elsewhere: Collection[str] = ()) -> None:
        """From now on it keeps only what is handed over of these spans, or has records.

        Of the cells that are `elsewhere`, this disk may have a copy that is no longer revised.
        """
        self._kept, self._elsewhere = set(spans), elsewhere
        self._handed = {window: held for window, held in self._handed.items() if self._keeps(window)}

    def _keeps(self, window: int) -> bool:
        return self._kept is None or window // SPAN in self._kept or window in self._issuing

    def summaries(self, first: int, end: int, loaded: bool = False) -> Iterator[tuple[Summary, Layout]]:
        for start in range(max(first, 0), end, SPAN):
            found = [
                (summary, cell)
                for cell, reader in self._over(start, min(start + SPAN, end))
                for summary in readable(reader, start, min(start + SPAN, end), loaded)
            ]
            for held in self._handed_over(start, min(start + SPAN, end)).values():
                handed = ((decode_summary(data), cell) for cell, (_, data) in held.items())
                found += ((summary, cell) for summary, cell in handed if loaded or summary.alerts != LOADED)
            for summary, cell in sorted(found, key=lambda each: each[0].window):
                with suppress(VicinalError):
                    yield summary, self._site.layout(cell, summary.configuration)

    def serials(self, first: int, end: int) -> dict[int, int]:
        serials: dict[int, int] = {}
        for _, reader in self._over(first, end):
            with suppress(VicinalError):
                serials |= {at: serials.get(at, 0) + each for at, each in reader.serials(first, end).items()}
        for window, held in self._handed_over(first, end).items():
            serials[window] = serials.get(window, 0) + sum(versions for versions, _ in held.values())
        return serials

    def missing(self, first: int, end: int) -> set[int]:
        found, handed = set[int](), self._handed_over(first, end)
        for cell, reader in self._readers.items():
            begins, ends = self._site.span(cell)
            owed = {at for at in range(max(first, begins), min(end, ends)) if cell not in handed.get(at, ())}
            with suppress(VicinalError):
                if owed and cell not in self._elsewhere:
                    owed -= reader.serials(first, end).keys()
            found |= owed
        return found

    def digests(self) -> dict[int, int]:
        found: dict[int, int] = {}
        for (_, span), digest in self.editions().items():
            found[span] = found.get(span, 0) + digest
        return found

    def editions(self) -> dict[Part, int]:
        """Earlier cells are left out once no late data can reach them."""
        newest, found = 0, dict[Part, int]()
        with suppress(VicinalError):
            newest = (self._readers[self._cell].extent() or (0, 0))[1]
        first = max(newest, self.first_window) - self.lateness_windows
        for cell, reader in self._over(first, self.first_window + 1):
            with suppress(VicinalError):
                found |= {(cell, span): digest for span, (_, digest) in reader.spans().items()}
        return found

    def districts_of(self, cell: str) -> Collection[str]:
        return self._site.cell(cell).districts if cell in self._readers else ()

    def cellmates(self, district: str, window: int) -> Collection[str]:
        then = (self.districts_of(cell) for cell in self._readers if window in range(*self._site.span(cell)))
        return next((names for names in then if district in names), ())

    def reports(self, window: int) -> list[bytes]:
        with suppress(VicinalError):
            return self._readers[self._cell].reports(window)
        return []

    def retracted(self) -> Iterator[Retracted]:
        for path in sorted(self._data_dir.glob(RETRACTED.format("*"))):
            with suppress(OSError, msgspec.DecodeError):
                yield msgspec.msgpack.decode(path.read_bytes(), type=Retracted)

    def reviewed(self) -> dict[Part, int]:
        if kept := self._read(REVIEWED, _Reviewed):
            return dict(kept.editions)
        # Releases up to 0.4.0.dev1 kept the sums of this disk's digests, and those of other nodes' apart.
        sums, present = self._read("reviewed.json", dict[int, int]) or {}, self.digests()
        others = self._read("forebears.json", dict[str, dict[int, tuple[int, int]]]) or {}
        found = {(cell, span): each[1] for cell, spans in others.items() for span, each in spans.items()}
        same = {span for span, _ in sums.items() & present.items()}
        return found | {part: digest for part, digest in self.editions().items() if part[1] in same}

    def keep_reviewed(self, editions: Mapping[Part, int]) -> None:
        with suppress(OSError):
            write_atomic(self._folder / REVIEWED, msgspec.json.encode(_Reviewed(list(editions.items()))))

    def _read(self, name: str, kind: type[T]) -> T | None:
        """What cannot be read is reviewed again."""
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode((self._folder / name).read_bytes(), type=kind)
        return None

    def close(self) -> None:
        for reader in self._readers.values():
            reader.close()

    def _handed_over(self, first: int, end: int) -> dict[int, dict[str, tuple[int, bytes]]]:
        return {
            window: self._handed[window]
            for window in range(first, min(end, self.first_window))
            if window in self._handed
        }

    def _over(self, first: int, end: int) -> list[tuple[str, BlockReader]]:
        spans = {cell: self._site.span(cell) for cell in self._readers}
        return [
            (cell, each)
            for cell, each in self._readers.items()
            if spans[cell][0] < end and first < spans[cell][1] and cell not in self._elsewhere
        ]


@dataclass(frozen=True)
class _Entry:
    window: int
    summary: Summary


class LocalReads:
    """The dispatcher's `alerts.status.Reads`. It blocks, so the dispatcher has a thread of its own."""

    def __init__(
        self,
        data_dir: Path,
        newest: Callable[[], Mapping[str, int]],
        elsewhere: Callable[[str, int], Awaitable[list[bytes]]] | None = None,
    ) -> None:
        """`newest` gives each cell's newest window on this disk.

        `elsewhere` fetches a window's summary of another cell. After a recut it has a district's past alerts.
        """
        self._data_dir, self._newest, self._elsewhere = data_dir, newest, elsewhere
        self._readers: dict[str, BlockReader] = {}
        self._last: dict[str, _Entry] = {}

    async def newest(self, cell: str) -> _Entry | None:
        """A cell's newest block or, if that cannot be read, the last one that could."""
        window, last = self._newest().get(cell, -1), self._last.get(cell)
        if (
            window >= 0
            and not (last and last.window == window)
            and (entry := await self.window(cell, window))
        ):
            self._last[cell] = entry
        return self._last.get(cell)

    async def window(self, cell: str, window: int) -> _Entry | None:
        found = await self.windows(cell, window, window + 1)
        if not found and self._elsewhere and cell not in self._newest():
            found = [_Entry(window, decode_summary(each)) for each in await self._elsewhere(cell, window)]
        return next(iter(found), None)

    async def windows(self, cell: str, first: int, end: int) -> list[_Entry]:
        return [_Entry(summary.window, summary) for summary in readable(self._reader(cell), first, end)]

    async def spans(self, cell: str, first_span: int) -> list[int]:
        return [span for span in self._reader(cell).spans() if span >= first_span]

    def close(self) -> None:
        for reader in self._readers.values():
            reader.close()

    def _reader(self, cell: str) -> BlockReader:
        if cell not in self._readers:
            self._readers[cell] = BlockReader(self._data_dir, cell)
        return self._readers[cell]
