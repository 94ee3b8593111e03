"""Keeps a reader's chain of every district up with the confirmed windows.

One rule makes an answer sure: every cell that may hold a window after a chain's head must answer, in this
very read. No cell that comes before the head is needed.
"""

import asyncio
from collections.abc import Awaitable, Iterable, Mapping, Sequence
from typing import Protocol

from vicinal.alerts import chain
from vicinal.alerts.chain import PATIENCE_WINDOWS, Chain
from vicinal.alerts.lines import Line, lines_by_cell
from vicinal.alerts.state import State, decode
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.core.timing import SPAN
from vicinal.results.block import Summary
from vicinal.site.site import Site

LOOK_BACK_WINDOWS = PATIENCE_WINDOWS
"""Read beside the newest window even if that is chained, in case its builder took the site for new."""
READ_S_MAX = 5.0
DAY_S = 86_400


class Entry(Protocol):
    @property
    def window(self) -> int: ...

    @property
    def summary(self) -> Summary: ...


class Reads(Protocol):
    """Gives only what a majority has confirmed."""

    def newest(self, cell_id: str, /) -> Awaitable[Entry | None]: ...

    def window(self, cell_id: str, window: int, /) -> Awaitable[Entry | None]: ...

    def windows(self, cell_id: str, first: int, end: int, /) -> Awaitable[Sequence[Entry]]: ...

    def spans(self, cell_id: str, first_span: int, /) -> Awaitable[Iterable[int]]: ...


class Follower:
    def __init__(self, reads: Reads) -> None:
        self._reads = reads
        self._lines: dict[str, list[Line]] = {}
        self.chains: dict[Line, Chain] = {}
        self.states: dict[str, State] = {}
        """The newest live one of each cell that was read."""
        self.newest = -1
        """Of any cell. Plans begin and end by this, not by the clock, which may be wrong."""

    async def follow(self, site: Site) -> dict[Line, VicinalError]:
        """Returns the lines whose chains may be behind, with the reason. The newest plan is read first."""
        if site.plans[-1].cells[0].id not in self._lines:
            self._lines = lines_by_cell(site)
            every = (line for lines in self._lines.values() for line in lines)
            self.chains = {line: self.chains.get(line) or Chain(line.first) for line in every}
        errors: dict[Line, VicinalError] = {}
        days = site.settings.retention_days
        for plan in reversed(site.plans):
            first, end = site.span(plan.cells[0].id)
            if days and (self.newest - end) * site.settings.timing.window_s > days * DAY_S:
                break
            waiting = {
                cell.id: lines
                for cell in plan.cells
                if (lines := [line for line in self._lines[cell.id] if self._needs(line, end, errors)])
            }
            outcomes = await asyncio.gather(*(self._try(cell, first) for cell in waiting))
            for lines, error in zip(waiting.values(), outcomes, strict=True):
                errors |= dict.fromkeys(lines, error) if error else {}
        return errors

    def _needs(self, line: Line, end: int, errors: Mapping[Line, VicinalError]) -> bool:
        """Whether its cell that ends there could tell it more."""
        return line not in errors and self.chains[line].run_before(end) is not None

    async def _try(self, cell: str, begins: int) -> VicinalError | None:
        try:
            async with asyncio.timeout(READ_S_MAX):
                await self._read(cell, begins)
        except TimeoutError:
            return Unavailable(f"cell {cell} did not answer in {READ_S_MAX:g} s")
        except VicinalError as error:
            return error
        return None

    async def _read(self, cell: str, begins: int) -> None:
        """Back to a chained window, every time, since one that was missing may be decided late."""
        chains = {line.district: self.chains[line] for line in self._lines[cell]}

        def wanted_from() -> int:
            return max(begins, min(each.head for each in chains.values()) + 1)

        async def between(first: int, end: int) -> Sequence[Entry]:
            first = max(first, wanted_from())
            return await self._reads.windows(cell, first, end) if first < end else ()

        if (newest := await self._reads.newest(cell)) is None:
            return
        self.newest = max(self.newest, newest.window)
        end = newest.window - LOOK_BACK_WINDOWS
        self._note(cell, chains, (*await between(end, newest.window), newest))
        if wanted_from() < end:
            for span in sorted(await self._reads.spans(cell, wanted_from() // SPAN), reverse=True):
                self._note(cell, chains, await between(span * SPAN, min(end, (span + 1) * SPAN)))

    def _note(self, cell: str, chains: dict[str, Chain], entries: Iterable[Entry]) -> None:
        for entry in entries:
            if not all(each.holds(entry.window) for each in chains.values()):
                state = decode(entry.summary.alerts)
                chain.note(chains, entry.window, state)
                if state and state.live and state.window >= self.states.get(cell, state).window:
                    self.states[cell] = state
