"""Keeps the node's `Timeline` on disk, and applies its retractions to the node's files."""

import asyncio
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from vicinal.aio import monotonic_s, until_tick_s
from vicinal.core.errors import Damaged, VicinalError
from vicinal.core.timing import time_text
from vicinal.replication.clock import AGREEMENT_S, FOLLOWS_ON_S, SILENCE_S, AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.retractor import Retractor
from vicinal.replication.timeline import STEP_S, Retraction, Stretch, Timeline
from vicinal.results.versions import raised
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.site.site import Site
from vicinal.storage import damage, uptime
from vicinal.storage.archive import Archive
from vicinal.storage.datadir import TIMELINE
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.retraction import FOLDER, reinstate, retract

FORMAT = 3
"""Earlier ones lack the last fields of stretches and retractions, and format 1 those of the timeline too."""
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
        self._site, self._node, self._path = site, node, data_dir / TIMELINE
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
        self.clock.left_offset_s = uptime.read_offset_s(data_dir)
        self.clock.has_lone_cell = any(cell.replicas == (node,) for cell in site.cells_of(node))
        turn = max(
            (cell.replicas.index(node) for cell in site.cells_of(node)[:1] if node in cell.replicas),
            default=0,
        )
        self._retractor = Retractor(
            self.clock, timing, states, turn, lambda: cells_apart(site, node), self._note_misdated
        )
        self.resend: tuple[float, float] | None = None
        """What was acknowledged in this period has just made way for restored windows."""
        self._cells = [files for cell in cells if (files := CellFiles(data_dir, cell)).folder.exists()]
        self._apply(self._cells)
        self._record_last_moments(data_dir, cells)

    async def run(self) -> None:
        """Keeps the timeline on disk. Raises `Restart` when the retractions have changed."""
        saved_s = float("-inf")
        while True:
            if (now_s := self.clock.witnessed_s(at_s := monotonic_s())) is not None:
                self._record_earlier_runs(now_s)
            await self._retractor.look()
            timeline, saved, restart = self.clock.timeline, self._saved.timeline, self.clock.restart_due
            urgent = restart or (timeline.term, len(timeline.stretches)) != (saved.term, len(saved.stretches))
            if urgent or (timeline != saved and monotonic_s() - saved_s > SAVE_S):
                with suppress(OSError):
                    await asyncio.to_thread(self._save, self._saved.applied)
                    if now_s is not None and timeline.in_doubt():
                        await asyncio.to_thread(uptime.save_offset, self._path.parent, now_s - at_s)
                    saved_s = monotonic_s()
                    if restart:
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
        if (ahead_s := self._timing.close_s(self._retractor.newest()) - now_s) > 2 * AGREEMENT_S:
            found.append(f"the clocks were set back, so the next window is published in {ahead_s:.0f} s")
        if self.clock.timeline.may_have_returned():
            found += self._hidden()
        return found

    def _hidden(self) -> list[str]:
        last = max(self.clock.timeline.latest, key=lambda each: each.step_s)
        folders = (files.folder / FOLDER / str(last.serial) for files in self._cells)
        return [
            f"the clocks were set back by {last.step_s} s before {time_text(last.at_s)}, and the site "
            f"has since been down as long; if that step was wrong, real windows are hidden in {folder}; "
            "if it was right, delete that folder"
            for folder in folders
            if folder.exists()
        ]

    def _record_last_moments(self, data_dir: Path, cells: list[str]) -> None:
        """The timeline is saved only now and then, so a step back across a stop would seem too short."""
        timing, timeline = self._timing, self.clock.timeline
        if (end_s := timeline.end_s) is not None:
            open_ = [cell for cell in cells if self._site.span(cell)[1] > timing.window_at(end_s)]
            closes_s = (timing.close_s(last) for _, last in _stored_extents(data_dir, open_))
            later = (Stretch(end_s, close_s) for close_s in closes_s if end_s < close_s <= end_s + STEP_S)
            self.clock.timeline = timeline.extended(*later)

    def _record_earlier_runs(self, now_s: float) -> None:
        """History from before this node kept a timeline counts as run through, as far as it is past."""
        extents, self._unrecorded = self._unrecorded, []
        times = [(self._timing.start_s(first), self._timing.close_s(last)) for first, last in extents]
        if past := [Stretch(start, min(end, int(now_s))) for start, end in times if start < now_s]:
            self.clock.timeline = self.clock.timeline.extended(*past)

    def _apply(self, cells: list[CellFiles]) -> None:
        retractions = self._saved.timeline.retractions
        for due in self._saved.timeline.due(self._saved.applied):
            applied = self._saved.applied
            restoring = [each for each in due if each.restores]
            for files in cells:
                if ours := [each for each in due if files.cell not in each.spared]:
                    retract(files, ours, applied)
                for each in filter(ours.__contains__, restoring):
                    reinstate(files, self._saved.timeline, each, raised)
            for each in restoring:
                self.resend = self._timing.start_s(each.first), each.at_s + STEP_S
            self._save((*applied, *due))
        if self._saved.applied != retractions:
            self._save(retractions)

    def _note_misdated(self, from_s: float, until_s: float, by_s: float) -> None:
        """Like damage, it is a problem until the operator deletes the note."""
        reason = (
            f"results from {time_text(from_s)} to {time_text(until_s)} are dated {by_s:.0f} s too late, "
            "unless the clocks are wrong now; they stay, as gateways no longer have the readings"
        )
        for cell in self._site.cells_of(self._node)[-1:]:
            with suppress(OSError):
                damage.set_aside(CellFiles(self._path.parent, cell.id).folder, [], reason)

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


def cells_apart(site: Site, node: str) -> tuple[str, ...]:
    """Those that no chain of present cells, each sharing a node with the next, leads to from this node."""
    reached, present = {node}, site.newest.cells
    for _ in present:
        reached.update(*(cell.replicas for cell in present if not reached.isdisjoint(cell.replicas)))
    theirs = {cell.id for each in reached for cell in site.cells_of(each)}
    return tuple(sorted({cell.id for plan in site.plans for cell in plan.cells} - theirs))


def _stored_extents(data_dir: Path, cells: list[str]) -> list[tuple[int, int]]:
    extents = []
    for cell in cells:
        with suppress(VicinalError), closing(Archive(data_dir, cell)) as archive:
            extents.append(archive.extent())
    return [extent for extent in extents if extent]
