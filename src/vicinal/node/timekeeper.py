"""Keeps the node's `Timeline` on disk, takes up the chain's entries on time, and applies retractions."""

import asyncio
import time
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec

from vicinal.aio import monotonic_s, until_tick_s
from vicinal.core.errors import Damaged, VicinalError
from vicinal.core.process import kernel_clock
from vicinal.core.timing import time_text
from vicinal.node.alerting.retracted import keep_told
from vicinal.replication import acceptance
from vicinal.replication.acceptance import AskTime, TimeView
from vicinal.replication.clock import AGREEMENT_S, FOLLOWS_ON_S, SILENCE_S, AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.timeline import STEP_S, Retraction, Stretch, Timeline
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.site.site import Site
from vicinal.storage.datadir import TIMELINE
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.retraction import FOLDER, holds_void, retract
from vicinal.storage.reader import BlockReader

FORMAT = 4
"""Earlier ones have a `timeline` in place of `known`. See `_migrated`."""
LOOK_S = 1.0
SAVE_S = 30.0
_MAGIC = b"VICITIME"


class Restart(VicinalError):
    """The node must start again, since all that it has in memory may be of a wrong time."""

    intact: Mapping[str, int] = {}
    """See `NodeContext.intact`."""


class _Saved(msgspec.Struct, frozen=True):
    site: str
    known: Timeline
    applied: tuple[Retraction, ...]
    """The retractions whose windows have been taken out of this node's files."""


class Timekeeper:
    def __init__(
        self, site: Site, node: str, data_dir: Path, states: Callable[[], list[DurableState]]
    ) -> None:
        """Make it before any cell is opened, since it finishes the retractions that are due."""
        self._site, self._path, self._states = site, data_dir / TIMELINE, states
        self._timing = timing = site.settings.timing
        self._damaged = False
        self._saved = saved = self._load()
        cells = [cell.id for cell in site.cells_of(node)]
        self._unrecorded = [] if saved.known.stretches or self._damaged else _stored_extents(data_dir, cells)
        timeline = saved.known
        for each in site.configurations[timeline.entry :]:
            timeline = timeline.accepting(each.number, each.time) if each.time else timeline
        # Looked up at each call, so that it follows `time.time` wherever that is replaced.
        self.clock = AgreedClock(
            lambda: time.time(),
            lambda: site.is_alone(node),
            timeline,
            made_s=site.plans[0].path.stat().st_mtime,
            silence_s=min(timing.window_s + AGREEMENT_S, SILENCE_S),
            kernel=kernel_clock,
            has_one_gateway=self._has_one_gateway,
        )
        if entries := [each.time for each in site.configurations if each.time]:
            self.clock.accepted_s = entries[-1].at_s
        stored = (CellFiles(data_dir, cell) for cell in site.membership.replicas)
        self._cells = [files for files in stored if files.folder.exists()]
        """This includes cells that have moved away, since they may be read from, or come back."""
        self._apply_retractions()
        self._record_last_moments(data_dir, cells)

    def take_up(self) -> None:
        """Call it as soon as the site has a new configuration."""
        for each in self._site.configurations[self.clock.timeline.entry :]:
            if each.time:
                self.clock.accept(each.number, each.time)

    async def answer(self, asked: AskTime) -> TimeView:
        rebuilt = {cell for each in self._site.newest.pool.rebuilds for cell in each.cells}

        def floor(window: int) -> int:
            return max((self._site.serial_floor(cell, window) for cell in rebuilt), default=0)

        return await acceptance.view(self.clock, self._states(), asked, floor)

    async def run(self) -> None:
        """Keeps the timeline on disk. Raises `Restart` when there are new retractions."""
        saved_s = float("-inf")
        while True:
            if (now_s := self.clock.witnessed_s(monotonic_s())) is not None:
                self._record_earlier_runs(now_s)
            timeline, saved, restart = self.clock.timeline, self._saved.known, self.clock.restart_due
            urgent = restart or _outline(timeline) != _outline(saved)
            if urgent or (timeline != saved and monotonic_s() - saved_s > SAVE_S):
                with suppress(OSError):
                    await asyncio.to_thread(self._save, self._saved.applied)
                    saved_s = monotonic_s()
                    if restart:
                        raise Restart("to retract windows that were published by a wrong time")
            await asyncio.sleep(until_tick_s(LOOK_S))

    def problems(self) -> list[str]:
        at_s = monotonic_s()
        now_s, gateways_s = self.clock.now_s(at_s), self.clock.gateways_offset_s(at_s)
        wall_s = time.time()
        if step := acceptance.refused_step(self.clock, at_s):
            state = "the site keeps its own time" if self.clock.witnessed else "nothing is published"
            return [
                f"the nodes' clocks have jumped by {step.by_s:+.0f} s, and {state}; {step.misdating()}; "
                "set the clocks, or else run `vicinal time accept`"
            ]
        if now_s is None or not self.clock.witnessed:
            if gateways_s is not None and abs(error_s := wall_s - at_s - gateways_s) > AGREEMENT_S:
                return [f"this machine's clock is {error_s:+.0f} s from the gateways'; set the wrong ones"]
            if abs(wall_s - self.clock.last_s) > FOLLOWS_ON_S:
                return ["nothing is published until a gateway confirms the time"]
            return []
        found = []
        if abs(wall_s - now_s) > AGREEMENT_S:
            found.append(f"this machine's clock is off by {wall_s - now_s:+.1f} s; the site's time is used")
        newest = acceptance.newest_window(self._states())
        if (ahead_s := self._timing.close_s(newest) - now_s) > 2 * AGREEMENT_S:
            remedy = ", unless `vicinal time accept` retracts the later ones" if ahead_s > STEP_S else ""
            found.append(
                f"the clocks were set back, so the next window is published in {ahead_s:.0f} s{remedy}"
            )
        return found

    def warnings(self) -> list[str]:
        found = [
            f"windows that were retracted are kept in {folder}; delete it once you know the time to be right"
            for files in self._cells
            if (folder := files.folder / FOLDER).exists()
        ]
        if self._damaged:
            found.append(
                f"{self._path} was damaged; unless a peer has its record, retention counts from this start"
            )
        if period := self.clock.unsynchronised:
            start, end = map(time_text, period)
            found.append(
                f"results from {start} to {end} may be dated too early, by clocks that were not synchronised "
                "yet; `vicinal time accept` can retract them"
            )
        return found

    def _has_one_gateway(self) -> bool:
        with suppress(VicinalError, OSError):
            return len(self._site.newest.sensors.gateway_ids) == 1
        return False

    def _record_last_moments(self, data_dir: Path, cells: list[str]) -> None:
        """The timeline is saved only now and then, so a step back across a stop would seem too short."""
        timing, timeline = self._timing, self.clock.timeline
        if (end_s := timeline.end_s) is not None:
            open_ = [cell for cell in cells if self._site.span(cell)[1] > timing.window_at(end_s)]
            closes_s = (timing.close_s(last) for _, last in _stored_extents(data_dir, open_))
            later = (Stretch(end_s, close_s) for close_s in closes_s if end_s < close_s <= end_s + STEP_S)
            self.clock.timeline = timeline.extended(*later)

    def _record_earlier_runs(self, now_s: float) -> None:
        """History from before this node kept a timeline counts as run through, as far as it is past.

        That would count shutdowns too, so it is not done if a peer has a record of that time.
        """
        extents, self._unrecorded = self._unrecorded, []
        times = [(self._timing.start_s(first), self._timing.close_s(last)) for first, last in extents]
        last_s = min(max((end for _, end in times), default=0), now_s - STEP_S)
        if any(each.start_s < last_s for each in self.clock.timeline.stretches):
            return
        if past := [Stretch(start, min(end, int(now_s))) for start, end in times if start < now_s]:
            self.clock.timeline = self.clock.timeline.extended(*past)

    def _apply_retractions(self) -> None:
        """A backup by release 0.4.0.dev1 may call one applied, and yet have its windows."""
        done = tuple(
            each
            for each in self._saved.applied
            if not (each.entry and any(holds_void(files, each) for files in self._cells))
        )
        self._saved = msgspec.structs.replace(self._saved, applied=done)
        for due in self.clock.timeline.due(self._saved.applied):
            applied = self._saved.applied
            cells = sorted((files.cell for files in self._cells), key=self._site.span)
            ends = {cell: self._site.span(cell)[1] for cell in cells}
            for retraction in (each for each in due if each.entry):
                keep_told(self._path.parent, ends, retraction, self._timing)
            for files in self._cells:
                if ours := [each for each in due if files.cell not in each.spared]:
                    retract(files, ours, applied)
            self._save((*applied, *due))

    def _load(self) -> _Saved:
        """Reads the saved timeline. One that is lost comes back from the chain and the peers."""
        empty = _Saved(self._site.id, Timeline(), ())
        try:
            stored = msgspec.msgpack.decode(unwrap(_MAGIC, FORMAT, self._path.read_bytes(), self._path))
        except (FileNotFoundError, Damaged) as error:
            self._damaged = isinstance(error, Damaged)
            return empty
        saved = msgspec.convert(stored if "known" in stored else _migrated(stored), _Saved)
        return saved if saved.site == empty.site else empty

    def _save(self, applied: tuple[Retraction, ...]) -> None:
        saved = _Saved(self._site.id, self.clock.timeline, applied)
        write_atomic(self._path, wrap(_MAGIC, FORMAT, msgspec.msgpack.encode(saved)))
        self._saved = saved


def _outline(timeline: Timeline) -> tuple[int, list[int]]:
    """What must be saved at once."""
    return timeline.entry, [each.start_s for each in timeline.stretches]


def _migrated(stored: dict[str, Any]) -> dict[str, Any]:
    """Formats 1 to 3, whose nodes made retractions themselves.

    From format 2 on, a timeline ends with a term and the last serial that a majority had. Any later
    retraction is dropped, since the others may have gone on without it.
    """
    stretches, retractions, *rest = stored["timeline"]
    term, settled = rest or (0, 0)
    standing = [each for each in retractions if not term or each[2] <= settled]
    return stored | {"known": [[each[:3] for each in stretches], standing]}


def _stored_extents(data_dir: Path, cells: list[str]) -> list[tuple[int, int]]:
    extents = []
    for cell in cells:
        with suppress(VicinalError), closing(BlockReader(data_dir, cell)) as reader:
            extents.append(reader.extent())
    return [extent for extent in extents if extent]
