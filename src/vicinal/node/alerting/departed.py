"""Issues the corrections that no block can carry, since a recut has left their districts out.

Each replica of the old cell finds them on its own disk, under the same ids, and its dispatcher sends them.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import cache
from itertools import dropwhile
from pathlib import Path
from typing import Literal

import msgspec

from vicinal.aio import monotonic_s
from vicinal.alerts.state import Correction, Link
from vicinal.core.errors import VicinalError
from vicinal.core.timing import DAY_S
from vicinal.site.alerts_file import KEPT
from vicinal.site.files import make_folder, write_atomic
from vicinal.site.site import Site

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
    revised: list[tuple[str, int]] = []
    format: Literal[1] = 1


class Departed:
    def __init__(
        self, site: Site, data_dir: Path, now_s: Callable[[], float], wake: Callable[[], None]
    ) -> None:
        """`wake` is called when there are new `links`."""
        self._site, self._data_dir, self._now_s, self._wake = site, data_dir, now_s, wake
        self._path, self._saved = data_dir / KEPT / "departed.json", _Stored()
        self._named: dict[str, Change] = {}
        """What releases up to 0.4.0.dev2 found, and only named."""
        with suppress(OSError, msgspec.DecodeError):
            self._saved = msgspec.json.decode(self._path.read_bytes(), type=_Stored)
        with suppress(OSError, msgspec.DecodeError):
            named = (data_dir / KEPT / "uncorrected.json").read_bytes()
            self._named = msgspec.json.decode(named, type=dict[str, Change])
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
        self._revised = dict.fromkeys(self._saved.revised, monotonic_s()) | self._revised
        while True:
            await asyncio.sleep(POLL_S)
            await self.review()

    async def review(self) -> None:
        """Judges again the revised windows of cells that have had a district which a recut then left out."""
        site, now = self._site, self._site.timing.window_at(self._now_s())
        gone = cache(lambda cell: self._gone(cell, now))
        cells: dict[str, dict[int, float]] = defaultdict(dict)
        for (cell, window), at_s in list(self._revised.items()):
            if gone(cell):
                cells[cell][window] = at_s
            elif monotonic_s() > at_s + PENDING_S + 2 * site.timing.window_s:
                del self._revised[cell, window]
        for cell, times_s in cells.items():
            if monotonic_s() >= min(max(times_s.values()) + SETTLE_S, min(times_s.values()) + WAIT_S_MAX):
                await self._review(cell, times_s, gone(cell), now - 1)
        kept = [link for link in self.links if link.window > now - self._kept_windows]
        await self._save(_Stored(kept, sorted(each for each in self._revised if each[0] in cells)))

    @property
    def _kept_windows(self) -> int:
        return (self._site.longest_lateness_days + 1) * DAY_S // self._site.timing.window_s

    async def _review(self, cell: str, times_s: dict[int, float], gone: frozenset[str], now: int) -> None:
        try:
            if found := await asyncio.to_thread(self._owed, cell, list(times_s), gone):
                self.links = [*self.links, *(Link(now, None, each) for each in found)]
                self._wake()
        except (VicinalError, OSError) as error:
            log.warning("cannot yet review late data of cell %s: %s", cell, error)
            return
        except Exception:  # A report about the past must not stop the node.
            log.exception("cannot review late data of cell %s", cell)
        for window, at_s in times_s.items():
            if self._revised[cell, window] == at_s:
                del self._revised[cell, window]

    def _owed(self, cell: str, revised: list[int], gone: frozenset[str]) -> list[Correction]:
        # A node whose districts all stay never pays for these.
        from vicinal.alerts.departed import owed_corrections
        from vicinal.node.alerting.disk import LocalHistory

        told = [link.record for link in self.links if isinstance(link.record, Correction)]
        with closing(LocalHistory(self._site, cell, self._data_dir)) as history:
            return owed_corrections(history, revised, self._site.span(cell)[1], gone, told)

    def _gone(self, cell: str, now: int) -> frozenset[str]:
        """The cell's districts that a recut has since left out, even if they have returned."""
        site = self._site
        plans = [plan for plan in site.plans if plan.number <= site.plan_at(now).number]
        since = dropwhile(lambda plan: all(each.id != cell for each in plan.cells), plans)
        kept = [{name for each in plan.cells for name in each.districts} for plan in list(since)[1:]]
        return (
            frozenset(site.cell(cell).districts).difference(set.intersection(*kept)) if kept else frozenset()
        )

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
