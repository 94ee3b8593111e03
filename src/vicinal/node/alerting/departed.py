"""Tells the operator of the corrections that cannot be issued, since a recut has removed their districts."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.errors import VicinalError
from vicinal.core.timing import DAY_S, SPAN
from vicinal.site.alerts_file import KEPT
from vicinal.site.files import make_folder, write_atomic
from vicinal.site.site import Site

log = logging.getLogger(__name__)
POLL_S = 2.0
PENDING_S = 90.0
"""A revision's correction may take this long, and its district may go meanwhile."""
SHOWN_S = DAY_S


class Change(msgspec.Struct, frozen=True):
    """The first and last windows of one district's changed verdicts, and when the latest was found."""

    first: int
    last: int
    found_s: float


class Departed:
    def __init__(self, site: Site, data_dir: Path, now_s: Callable[[], float]) -> None:
        self._site, self._data_dir, self._now_s = site, data_dir, now_s
        self._path = data_dir / KEPT / "uncorrected.json"
        self._revised: dict[tuple[str, int], float] = {}
        """When each window of a cell was revised or filled in, by the monotonic clock."""
        self._changes: dict[str, Change] = {}
        with suppress(OSError, msgspec.DecodeError):
            self._changes = msgspec.json.decode(self._path.read_bytes(), type=dict[str, Change])

    def revised(self, cell: str, window: int) -> None:
        self._revised[cell, window] = monotonic_s()

    def problems(self) -> list[str]:
        def stamp(window: int) -> str:
            close_s = self._site.settings.timing.close_s(window)
            return f"{datetime.fromtimestamp(close_s, UTC):%Y-%m-%dT%H:%M:%SZ}"

        return [
            f"late data changed whether district {name} was over a threshold, from {stamp(each.first - 1)} "
            f"to {stamp(each.last)}, and no correction is sent for a district that has gone; "
            f"see /v1/alerts/verdicts?district={name}&at={stamp(each.last)} (shown for a day)"
            for name, each in sorted(self._changes.items())
            if self._now_s() < each.found_s + SHOWN_S
        ]

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            await self.review()

    async def review(self) -> None:
        """Judges again the revised windows whose cells have since been recut."""
        site, revised, self._revised = self._site, self._revised, {}
        now = site.settings.timing.window_at(now_s := self._now_s())
        runs: dict[tuple[str, int], list[int]] = defaultdict(list)
        plan = site.plan_at(now).number
        for (cell, window), at_s in revised.items():
            if site.plan_at(window).number != plan:
                runs[cell, window // SPAN].append(window)
            elif monotonic_s() < at_s + PENDING_S:
                self._revised[cell, window] = at_s
        for (cell, _), windows in runs.items():
            try:
                await asyncio.to_thread(self._review, cell, range(min(windows), max(windows) + 1), now_s)
            except (VicinalError, OSError) as error:
                log.warning("cannot yet review late data of cell %s: %s", cell, error)
                self._revised |= {(cell, window): revised[cell, window] for window in windows}
            except Exception:  # A report about the past must not stop the node.
                log.exception("cannot review late data of cell %s", cell)

    def _review(self, cell: str, revised: range, now_s: float) -> None:
        if not (gone := self._gone(revised.start, self._site.settings.timing.window_at(now_s))):
            return
        # A node whose districts all stay never pays for these.
        from vicinal.alerts.departed import changed_hazards
        from vicinal.node.alerting.disk import LocalHistory

        with closing(LocalHistory(self._site, cell, self._data_dir)) as history:
            self._record(changed_hazards(history, revised, gone), now_s)

    def _gone(self, first: int, now: int) -> frozenset[str]:
        """The districts that a recut has left out since that window, even if they have returned."""
        site = self._site
        plans = [
            plan
            for plan in site.plans
            if site.plan_at(first).number <= plan.number <= site.plan_at(now).number
        ]
        had = [{name for cell in plan.cells for name in site.cell(cell.id).districts} for plan in plans]
        cut = [{name for cell in plan.cells for name in cell.districts} for plan in plans[1:]]
        return frozenset().union(*(earlier - later for earlier, later in zip(had, cut, strict=False)))

    def _record(self, found: Iterable[tuple[str, int]], now_s: float) -> None:
        changes = {name: each for name, each in self._changes.items() if now_s < each.found_s + SHOWN_S}
        for name, window in found:
            known = changes.get(name) or Change(window, window, now_s)
            changes[name] = Change(min(known.first, window), max(known.last, window), now_s)
        if changes != self._changes:
            self._changes = changes
            make_folder(self._path.parent)
            write_atomic(self._path, msgspec.json.encode(changes))
