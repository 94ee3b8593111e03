"""Issues the corrections that no block can carry, since a recut has left their districts out.

Each replica of the old cell finds them on its own disk, under the same ids, and its dispatcher sends them.
One that was away would cut the spells otherwise, so it first takes those that its peers have issued.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import msgspec

from vicinal.aio import monotonic_s, surviving
from vicinal.alerts.state import Correction, Link
from vicinal.core.errors import VicinalError
from vicinal.core.timing import DAY_S, SPAN
from vicinal.site import paths
from vicinal.site.alerts_file import KEPT
from vicinal.site.files import make_folder, write_atomic
from vicinal.site.site import Site

if TYPE_CHECKING:
    from vicinal.node.alerting.disk import LocalHistory

log = logging.getLogger(__name__)
POLL_S = 2.0
SETTLE_S, WAIT_S_MAX = 30.0, 600.0
"""As for any correction: a cell is reviewed once its late data has stopped, or this long after it began."""
PENDING_S = WAIT_S_MAX + 90
"""A revision's correction may take this long and two windows, and its district may go meanwhile."""
SHOWN_S = DAY_S


class Change(msgspec.Struct, frozen=True):
    """The first and last windows of one district's changed verdicts, and when the latest was found."""

    first: int
    last: int
    found_s: float


class _Stored(msgspec.Struct):
    links: list[Link] = []
    """The corrections, oldest first, for as long as late data can change their windows again."""
    reviewed: dict[str, dict[int, int]] = {}
    """By cell and span, the digests that owe no correction. A start reviews the cell's other spans."""
    format: Literal[1] = 1


class Departed:
    def __init__(
        self,
        site: Site,
        data_dir: Path,
        now_s: Callable[[], float],
        wake: Callable[[], None],
        of_peers: Callable[[str], Awaitable[list[Link]]],
    ) -> None:
        """`wake` is called when `links` may have grown. `of_peers` gives those of a cell's other nodes."""
        self._of_peers, self._gone = of_peers, lru_cache(1)(self._find_gone)
        self._site, self._data_dir, self._now_s, self._wake = site, data_dir, now_s, wake
        self._path, self._saved = data_dir / paths.DEPARTED, _Stored()
        self._named: dict[str, Change] = {}
        """What releases up to 0.4.0.dev2 found, and only named."""
        with suppress(OSError, msgspec.DecodeError):
            self._saved = msgspec.json.decode(self._path.read_bytes(), type=_Stored)
        with suppress(OSError, msgspec.DecodeError):
            named = (data_dir / KEPT / "uncorrected.json").read_bytes()
            self._named = msgspec.json.decode(named, type=dict[str, Change])
        self._reviewed = dict(self._saved.reviewed)
        self.links = self._saved.links
        """The dispatcher's thread reads these: replace them whole."""
        self._revised: dict[tuple[str, int], float] = {}
        """When each window of a cell was revised or filled in, by the monotonic clock."""

    def revised(self, cell: str, window: int) -> None:
        self._revised[cell, window] = monotonic_s()

    def problems(self) -> list[str]:
        def stamp(window: int) -> str:
            close_s = self._site.settings.timing.close_s(window)
            return f"{datetime.fromtimestamp(close_s, UTC):%Y-%m-%dT%H:%M:%SZ}"

        changes = {name: each for name, each in self._named.items() if self._is_shown(each.found_s)}
        for link in self.links:
            found_s, record = self._site.timing.close_s(link.window), link.record
            if isinstance(record, Correction) and self._is_shown(found_s):
                known = changes.get(record.district) or Change(record.first, record.last, found_s)
                period = min(known.first, record.first), max(known.last, record.last)
                changes[record.district] = Change(*period, found_s)
        return [
            f"late data changed whether district {name} was over a threshold, from {stamp(each.first - 1)} "
            f"to {stamp(each.last)}, and /v1/alerts lists no correction for a district that has gone; "
            f"see /v1/alerts/verdicts?district={name}&at={stamp(each.last)} (shown for a day)"
            for name, each in sorted(changes.items())
        ]

    def _is_shown(self, found_s: float) -> bool:
        return self._now_s() < found_s + SHOWN_S

    async def run(self) -> None:
        for cell in self._reviewed.keys() & {each.id for plan in self._site.plans for each in plan.cells}:
            for window in await asyncio.to_thread(self._changed, cell, self._reviewed[cell]):
                self.revised(cell, window)
        while True:
            await asyncio.sleep(POLL_S)
            with surviving("review the late data of districts that have gone"):
                await self.review()

    async def review(self) -> None:
        """Judges again the revised windows of cells that have had a district which a recut then left out."""
        site, now = self._site, self._site.timing.window_at(self._now_s())
        first = now - (site.longest_lateness_days + 1) * DAY_S // site.timing.window_s
        gone = {
            cell: names
            for cell, names in self._gone(site.plan_at(now).number, site.newest.number).items()
            if site.span(cell)[1] > first
        }
        cells: dict[str, dict[int, float]] = defaultdict(dict)
        for (cell, window), at_s in list(self._revised.items()):
            if cell in gone and window > first:  # An empty disk also fetches what was told long ago.
                cells[cell][window] = at_s
            elif monotonic_s() > at_s + PENDING_S + 2 * site.timing.window_s:
                del self._revised[cell, window]
        for cell, times_s in cells.items():
            if monotonic_s() >= min(max(times_s.values()) + SETTLE_S, min(times_s.values()) + WAIT_S_MAX):
                await self._review(cell, times_s, gone[cell], now - 1)
        for cell in (gone.keys() - self._reviewed.keys()) | cells.keys():
            digests = await asyncio.to_thread(self._digests, cell)
            pending = {window // SPAN for its, window in self._revised if its == cell}
            self._reviewed[cell] = {span: digests[span] for span in digests.keys() - pending}
        self._reviewed = {cell: self._reviewed[cell] for cell in gone}
        await self._save(_Stored([link for link in self.links if link.window > first], dict(self._reviewed)))

    async def _review(self, cell: str, times_s: dict[int, float], gone: frozenset[str], now: int) -> None:
        known = {link.record.id for link in self.links}
        theirs = {link.record.id: link for link in await self._of_peers(cell) if link.record.district in gone}
        unknown = [link for name, link in theirs.items() if name not in known]
        try:
            links = await asyncio.to_thread(self._with_owed, cell, list(times_s), gone, unknown, now)
        except (VicinalError, OSError) as error:
            log.warning("cannot yet review late data of cell %s: %s", cell, error)
            return
        except Exception:  # A report about the past must not stop the node.
            log.exception("cannot review late data of cell %s", cell)
        else:
            self.links = links
            self._wake()
        for window, at_s in times_s.items():
            if self._revised[cell, window] == at_s:
                del self._revised[cell, window]

    def _with_owed(
        self, cell: str, revised: list[int], gone: frozenset[str], theirs: list[Link], now: int
    ) -> list[Link]:
        """The `links`, with `theirs` and with what is still owed.

        A disk that contradicts one of `theirs` may be behind, so it then goes by its own alone.
        """
        from vicinal.alerts.departed import contradicts, owed_corrections

        links = sorted([*self.links, *theirs], key=lambda link: link.window)
        with self._history(cell) as history:
            found = owed_corrections(history, revised, self._site.span(cell)[1], gone, _corrections(links))
        if any(contradicts(ours, each) for ours in found for each in _corrections(theirs)):
            return self._with_owed(cell, revised, gone, [], now)
        return [*links, *(Link(now, None, each) for each in found)]

    def _digests(self, cell: str) -> dict[int, int]:
        with self._history(cell) as history:
            return {span: digest for (its, span), digest in history.editions().items() if its == cell}

    def _changed(self, cell: str, reviewed: dict[int, int]) -> list[int]:
        """The cell's windows in the spans that are not as they were when `reviewed`."""
        with surviving(f"look for late data of cell {cell}"), self._history(cell) as history:
            begins, ends = self._site.span(cell)
            spans = (span for span, _ in self._digests(cell).items() - reviewed.items())
            periods = ((max(span * SPAN, begins), min((span + 1) * SPAN, ends)) for span in spans)
            return [window for period in periods for window in history.serials(*period)]
        return []

    def _history(self, cell: str) -> "closing[LocalHistory]":
        from vicinal.node.alerting.disk import (
            LocalHistory,
        )  # A node whose districts all stay never pays for it.

        return closing(LocalHistory(self._site, cell, self._data_dir))

    def _find_gone(self, number: int, _: int) -> dict[str, frozenset[str]]:
        """Each cell's districts that a recut up to that plan has left out, even if they have returned.

        The newest configuration's number only renews the cache.
        """
        found: dict[str, frozenset[str]] = {}
        kept: set[str] | None = None
        for plan in reversed([plan for plan in self._site.plans if plan.number <= number]):
            if kept is not None:
                found |= {
                    each.id: frozenset(self._site.cell(each.id).districts) - kept for each in plan.cells
                }
            names = {name for each in plan.cells for name in each.districts}
            kept = names if kept is None else kept & names
        return {cell: names for cell, names in found.items() if names}

    async def _save(self, stored: _Stored) -> None:
        """A full disk holds back no message."""
        self.links = stored.links
        if stored != self._saved:
            try:
                await asyncio.to_thread(make_folder, self._path.parent)
                await asyncio.to_thread(write_atomic, self._path, msgspec.json.encode(stored))
                self._saved = stored
            except OSError as error:
                log.warning("cannot save the corrections of districts that have gone: %s", error)


def _corrections(links: list[Link]) -> list[Correction]:
    return [link.record for link in links if isinstance(link.record, Correction)]
