"""Where the evaluator finds a cell's stored results."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import NamedTuple, Protocol, TypeVar

from vicinal.alerts.state import Alert, Correction, Key, Link, Part, Retracted, State, decode
from vicinal.core.errors import Unavailable
from vicinal.core.settings.layout import Layout
from vicinal.results.block import Summary

R = TypeVar("R", Alert, Correction)
Records = Callable[[str, int], list[Link]]
"""Gives a district's records in its block of a window, and perhaps others'."""


class History(Protocol):
    """This node's blocks of one cell, and of the earlier cells that held its districts.

    What cannot be read is left out, since alerts must go on without it.
    """

    @property
    def site_id(self) -> str: ...

    @property
    def first_window(self) -> int:
        """The cell's own. Earlier windows are those of earlier cells."""

    @property
    def since(self) -> Mapping[str, int]:
        """For each of the cell's districts, the window since which every plan has had it."""

    @property
    def lateness_windows(self) -> int:
        """How many windows back late data can reach."""

    def summaries(self, first: int, end: int, loaded: bool = False) -> Iterable[tuple[Summary, Layout]]:
        """The stored summaries, oldest first. A window of earlier cells may have several.

        Those that `vicinal load` made come only if they are asked for.
        """

    def serials(self, first: int, end: int) -> Mapping[int, int]:
        """For each stored window, a number that rises when it is revised."""

    def missing(self, first: int, end: int) -> set[int]:
        """The windows that lack the block of any cell of their time."""

    def digests(self) -> Mapping[int, int]:
        """For each `window // SPAN` that has blocks, a number that changes with them."""

    def reports(self, window: int) -> list[bytes]:
        """The reports that wait on this disk for a window that has no block."""

    def editions(self) -> Mapping[Part, int]:
        """As `digests`, for each cell apart. They are the same on every replica that has the same blocks."""

    def districts_of(self, cell: str) -> Collection[str]:
        """Nothing for a cell that is not among these."""

    def cellmates(self, district: str, window: int) -> Collection[str]:
        """The districts of the cell that had it then, with or without sensors."""

    def retracted(self) -> Iterable[Retracted]:
        """What this node kept of the blocks that it has retracted."""

    def reviewed(self) -> Mapping[Part, int]:
        """What `keep_reviewed` was last given, as far as that is known."""

    def keep_reviewed(self, editions: Mapping[Part, int]) -> None:
        """Keeps, through a restart, the editions that owe no correction."""


class StoredRecords:
    """The `Records` on a disk, for one task. It reads each block once, however many districts ask."""

    def __init__(self, history: History, patient: bool = True) -> None:
        """If it is `patient`, it refuses a block that is missing."""
        self._history, self._patient = history, patient
        self._blocks: dict[int, list[_BlockRecords]] = {}
        """By window. Before a recut, the disk may have the block of one cell and lack that of another."""

    def __call__(self, district: str, window: int) -> list[Link]:
        if window not in self._blocks:
            states = (decode(summary.alerts) for summary, _ in self._history.summaries(window, window + 1))
            self._blocks[window] = [_BlockRecords.of(state) for state in states if state]
        for block in self._blocks[window]:
            if block.districts is None or district in block.districts:
                return block.links.get(district, [])
        if self._patient:
            raise Unavailable("a record has yet to reach this disk")
        return []


class _BlockRecords(NamedTuple):
    districts: set[str] | None
    """Those that it speaks for, or None for all. A district that an edit has removed keeps its tracks."""
    links: dict[str, list[Link]]

    @classmethod
    def of(cls, state: State) -> "_BlockRecords":
        links: dict[str, list[Link]] = {}
        for link in state.records:
            links.setdefault(link.record.district, []).append(link)
        if state.index is None:
            return cls(None, links)
        return cls({*state.index.districts, *(track.district for track in state.tracks)}, links)


def linked(key: Key, heads: Iterable[int], kind: type[R], first: int, records: Records) -> Iterator[R]:
    """A track's records of one kind, from those windows back to the `first`, newest first."""
    windows = set(heads)
    while windows and (window := max(windows)) >= first:
        windows.remove(window)
        for link in records(key[1], window):
            if isinstance(record := link.record, kind) and (record.rule, record.district) == key:
                if link.previous is not None and link.previous < window:
                    windows.add(link.previous)
                yield record
