"""Where the evaluator finds a cell's stored results."""

from collections.abc import Iterable, Mapping
from typing import Protocol

from vicinal.core.layout import Layout
from vicinal.results.block import Summary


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

    def summaries(self, first: int, end: int) -> Iterable[tuple[Summary, Layout]]:
        """The stored summaries, oldest first. A window of earlier cells may have several."""

    def serials(self, first: int, end: int) -> Mapping[int, int]:
        """For each stored window, a number that rises when it is revised."""

    def digests(self) -> Mapping[int, int]:
        """For each `window // SPAN` that has blocks, a number that changes with them."""

    def reports(self, window: int) -> list[bytes]:
        """Those that wait on this disk for a window that has no block."""

    def reviewed(self) -> Mapping[int, int] | None:
        """What `keep_reviewed` was last given, if that is known."""

    def keep_reviewed(self, digests: Mapping[int, int]) -> None:
        """Keeps, through a restart, the digests of the spans that owe no correction."""
