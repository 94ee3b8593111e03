"""Where the evaluator finds a cell's stored results."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Protocol, TypeVar

from vicinal.alerts.state import Alert, Correction, Key, Link, Part, Retracted, State, decode
from vicinal.core.errors import Unavailable
from vicinal.core.settings.layout import Layout
from vicinal.results.block import Summary

R = TypeVar("R", Alert, Correction)
Records = Callable[[str, int], list[Link]]
"""Gives the records in a district's block of a window."""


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


def records_in(history: History, district: str, window: int, patient: bool = True) -> list[Link]:
    """The records in a district's block. If it is `patient`, it refuses one that is missing.

    Before a recut, the disk may have a window of one cell and lack that of another.
    """
    for summary, _ in history.summaries(window, window + 1):
        if (state := decode(summary.alerts)) and _speaks_for(state, district):
            return list(state.records)
    if patient:
        raise Unavailable("a record has yet to reach this disk")
    return []


def _speaks_for(state: State, district: str) -> bool:
    """A district that an edit has removed keeps its tracks."""
    if state.index is None or district in state.index.districts:
        return True
    return any(track.district == district for track in state.tracks)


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
