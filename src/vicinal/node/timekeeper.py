"""Keeps the node's `Timeline` on disk, and takes back windows that were published before their time."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from vicinal.aio import monotonic_s, until_tick_s
from vicinal.core.errors import Damaged, Unavailable, VicinalError
from vicinal.replication.clock import AGREEMENT_S, FOLLOWS_ON_S, SILENCE_S, AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.store import FOREVER
from vicinal.replication.timeline import STEP_S, Retraction, Timeline
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.site.site import Site
from vicinal.storage.archive import Archive
from vicinal.storage.datadir import TIMELINE
from vicinal.storage.maintenance.retraction import retract

log = logging.getLogger(__name__)
FORMAT = 1
LOOK_S = 1.0
SAVE_S = 30.0
_MAGIC = b"VICITIME"


class Restart(VicinalError):
    """The node must start again, since all that it has in memory may be of the future."""


class _Saved(msgspec.Struct, frozen=True):
    site: str
    timeline: Timeline
    applied: tuple[Retraction, ...]
    """Those whose windows have been taken out of this node's files."""


class Timekeeper:
    def __init__(
        self, site: Site, node: str, data_dir: Path, states: Callable[[], Iterable[DurableState]]
    ) -> None:
        """Make it before any cell is opened, since it finishes the retractions that are due."""
        self._site, self._path, self._states = site, data_dir / TIMELINE, states
        self._timing = timing = site.settings.timing
        self._saved = saved = self._load()
        cells = [cell.id for cell in site.cells_of(node)]
        self._unrecorded = [] if saved.timeline.stretches else _stored_extents(data_dir, cells)
        # Looked up at each call, so that it follows `time.time` wherever that is replaced.
        self.clock = AgreedClock(
            lambda: time.time(),
            lambda: site.is_alone(node),
            saved.timeline,
            made_s=site.plans[0].path.stat().st_mtime,
            silence_s=min(timing.window_s + AGREEMENT_S, SILENCE_S),
        )
        if due := [each for each in saved.timeline.retractions if each not in saved.applied]:
            for cell in cells:
                retract(data_dir, cell, due, saved.applied)
            self._save(saved.timeline.retractions)

    async def run(self) -> None:
        """Keeps the timeline on disk. Raises `Restart` when there is a retraction to apply."""
        saved_s = float("-inf")
        while True:
            if (now_s := self.clock.witnessed_s(monotonic_s())) is not None:
                self._record_earlier_runs(now_s)
                await self._look_for_the_future(now_s)
            timeline, saved = self.clock.timeline, self._saved
            retracting = timeline.retractions != saved.applied
            if retracting or (timeline != saved.timeline and monotonic_s() - saved_s > SAVE_S):
                with suppress(OSError):
                    await asyncio.to_thread(self._save, saved.applied)
                    saved_s = monotonic_s()
                    if retracting:
                        raise Restart
            await asyncio.sleep(until_tick_s(LOOK_S))

    def problems(self) -> list[str]:
        at_s = monotonic_s()
        now_s, gateways_s = self.clock.now_s(at_s), self.clock.gateways_offset_s(at_s)
        wall_s = time.time()
        if now_s is None or not self.clock.witnessed:
            if gateways_s is not None and abs(error_s := wall_s - at_s - gateways_s) > AGREEMENT_S:
                return [f"this machine's clock is {error_s:+.0f} s from the gateways'; set the wrong ones"]
            if abs(wall_s - self.clock.last_s) > FOLLOWS_ON_S:
                return ["nothing is published until a gateway confirms the time"]
            return []
        found = []
        if abs(wall_s - now_s) > AGREEMENT_S:
            found.append(f"this machine's clock is off by {wall_s - now_s:+.1f} s; the site's time is used")
        if (ahead_s := self._timing.close_s(self._newest()) - now_s) > 2 * AGREEMENT_S:
            found.append(f"the clocks were set back, so the next window is published in {ahead_s:.0f} s")
        return found

    def _newest(self) -> int:
        return max((max([each.newest_window, *each.votes]) for each in self._states()), default=-1)

    def _record_earlier_runs(self, now_s: float) -> None:
        """History from before this node kept a timeline counts as run through, as far as it is past."""
        extents, self._unrecorded = self._unrecorded, []
        times = [(self._timing.start_s(first), self._timing.close_s(last)) for first, last in extents]
        if past := [(start, min(end, int(now_s))) for start, end in times if start < now_s]:
            self.clock.timeline = self.clock.timeline.extended(*past)

    async def _look_for_the_future(self, now_s: float) -> None:
        clock, newest = self.clock, self._newest()
        first = self._timing.window_at(now_s)
        if (
            self._timing.close_s(newest) <= now_s + STEP_S
            or clock.timeline.retractions != self._saved.applied
        ):
            return
        if clock.gateways_agree(monotonic_s()) and (clock.corrected or clock.may_retract_to(now_s)):
            serial = clock.timeline.void_serials(newest)
            for state in self._states():
                with suppress(Unavailable):
                    serial = max([serial, *(await state.read(state.store.serials(first, FOREVER))).values()])
            log.error(
                "windows up to %d s ahead were published by wrong clocks",
                self._timing.close_s(newest) - now_s,
            )
            clock.timeline = clock.timeline.retracting(now_s, first, newest + 1, serial)

    def _load(self) -> _Saved:
        """One that is lost comes back from the peers."""
        empty = _Saved(self._site.id, Timeline(), ())
        try:
            body = unwrap(_MAGIC, FORMAT, self._path.read_bytes(), self._path)
        except (FileNotFoundError, Damaged):
            return empty
        saved = msgspec.msgpack.decode(body, type=_Saved)
        return saved if saved.site == empty.site else empty

    def _save(self, applied: tuple[Retraction, ...]) -> None:
        saved = _Saved(self._site.id, self.clock.timeline, applied)
        write_atomic(self._path, wrap(_MAGIC, FORMAT, msgspec.msgpack.encode(saved)))
        self._saved = saved


def _stored_extents(data_dir: Path, cells: list[str]) -> list[tuple[int, int]]:
    extents = []
    for cell in cells:
        with suppress(VicinalError), closing(Archive(data_dir, cell)) as archive:
            extents.append(archive.extent())
    return [extent for extent in extents if extent]
