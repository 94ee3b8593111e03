"""Files a gateway's readings in their windows under its present clock, and spools each window's report."""

import math
import sys
import time
from collections.abc import Callable, Hashable, Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import groupby
from typing import NamedTuple

import numpy as np

from vicinal.gateway.clock import Clock, TimeBase
from vicinal.gateway.clock_history import ClockHistory
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.folder import Folder
from vicinal.gateway.notices import Tally
from vicinal.gateway.spool.message_log import NAME_BYTES, Readings
from vicinal.gateway.spool.records import ReportRecord
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.spool.unsaved import UNSAVED_BYTES_MAX
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.arrivals import SLACK_S
from vicinal.gateway.windowing.buffer import ReadingBuffer
from vicinal.gateway.windowing.fair_queue import TURN_GAP_S, FairQueue, Job
from vicinal.gateway.windowing.mean_dating import MeanDating, Place, has_ended
from vicinal.gateway.windowing.means import singled_out
from vicinal.gateway.windowing.open_windows import OpenWindows, filed_by
from vicinal.gateway.windowing.quarantine import Quarantine
from vicinal.gateway.windowing.rhythms import Rhythms
from vicinal.gateway.windowing.sheet import UNDATED, Mean, Sheet
from vicinal.site.gateway_file import GatewayFile

POSSIBLE_S = 1_577_836_800, 4_102_444_800
"""From 2020 until 2100."""
PIECE_WORK = 5
WINDOW_WORK = 150
"""What opening and reporting one more window takes, in the units of `FairQueue`."""


class _Spot(NamedTuple):
    """Where a reading is on a sheet, and what kind of mean it is, if any."""

    window: int
    stamp: int
    mean: Mean | None


class _Arrival(NamedTuple):
    """Of a mean. One that was confirmed to its sender gives way to no other kind."""

    kept: bool
    came_s: float
    value: float


def _list_at(lists: list[OpenWindows], window: int) -> OpenWindows:
    return next((each for each in lists if window < each.buffer.windows.stop), lists[-1])


class Filing:
    def __init__(
        self,
        file: GatewayFile,
        spool: Spool,
        folder: Folder,
        tally: Tally,
        history: ClockHistory,
        now_s: float,
    ) -> None:
        self.timing, self.spool, self.tally, self._history = file.timing, spool, tally, history
        self.clock, self._folder = history.present, folder
        self.quarantine = Quarantine(spool, history, self._lists_under)
        self.lists: list[OpenWindows] = []
        """One for each run of terms with the same sensors and ranges, oldest first."""
        self._queue = FairQueue(self._file_piece)
        self._made: list[Entry] = []
        self._unmerged: dict[int, list[Entry]] = {}
        """The `shared_windows` that could not be read."""
        self._running: dict[tuple[str, Place], _Arrival] = {}
        """The latest for each period of which a mean waits."""
        self._losses = spool.losses
        self._next = self.timing.window_at(now_s)
        self._allowed_s = -math.inf
        self._allowed = range(0)
        """The windows that readings could be stamped in at `_allowed_s`."""
        self._rhythms = Rhythms(spool.data_dir, self.timing, self._next)
        self.on_refusal: Callable[[Readings, TimeBase], None] = lambda *_: None
        """Is given the readings that other terms might have let in, and the clock that timed them."""
        self.follow(file, now_s)

    def follow(self, file: GatewayFile, now_s: float) -> None:
        """Takes up new terms. Windows that now fall under another are reported, and opened again there."""
        self.file, self._allowed_s, old, self.lists = file, -math.inf, self.lists, []
        self._names = {name for t in file.terms for name in t.roster.sensors + t.roster.names(t.kinds)}
        terms = [next(run) for _, run in groupby(file.terms, filed_by)]
        edges = [0, *(term.first_window for term in terms[1:]), sys.maxsize]
        for term, first, end in zip(terms, edges, edges[1:], strict=False):
            kept = next((each for each in old if each.suits(term, first, end)), None)
            windows = kept or OpenWindows(
                term, file, self.spool, self.clock, self.tally, self._made, self.windows_at, self._folder
            )
            old = [each for each in old if each is not kept]
            windows.confine(range(first, end), file, now_s)
            self._rhythms.teach(windows.buffer)
            self.lists.append(windows)
        self.dating = MeanDating(file.terms, self.timing)
        for each in old:
            each.flush(now_s)

    @property
    def present(self) -> OpenWindows:
        """The list that the next window to close falls under."""
        return self.windows_at(self._next)

    def windows_at(self, window: int) -> OpenWindows:
        return _list_at(self.lists, window)

    def job_of(self, readings: Datagram, size: int, now_s: float) -> Job:
        sensors, instants = readings.values.shape
        prompt = (
            instants == 1
            and sensors <= len(self.file.roster.sensors)
            and readings.time_s >= now_s - self.timing.window_s
        )
        pieces = iter([readings]) if prompt else readings.pieces(self.timing)
        return Job(readings.sensors[0], pieces, size + NAME_BYTES * sensors, now_s, prompt=prompt)

    def take(self, job: Job, now_s: float) -> bool:
        """Files a message or queues it. Returns whether `step` is now due sooner than it last said."""
        idle = not self._queue
        if self._losses != self.spool.losses:
            self._losses = self.spool.losses
            self._forget_reported()
        job.sender = job.sender if self.knows(job.sender) else ""
        if (greedy := self._queue.add(job, job.prompt or not self._is_crowded())) is not None:
            self.tally.add("flood", greedy)
        return idle if self._queue and not job.prompt else self._is_behind(now_s)

    def retry(self, now_s: float) -> list[Job]:
        """Does again what the disk has held up, and returns the stalled jobs, which must be taken anew."""
        self.merge(self._unmerged, now_s)
        for each in self.lists:
            each.reconsider_unread(now_s)
            each.buffer.forget(self._next - 2, now_s)  # With short windows, a `step` may never get to that.
        if not (stalled := self._queue.take_stalled()):
            self._running = {}
        return stalled

    def _forget_reported(self) -> None:
        """A sheet whose report may be lost would take the log's copies of its readings for repeats."""
        for buffer in (each.buffer for each in self.lists):
            for window in buffer.sheets.keys() - buffer.changed.keys():
                del buffer.sheets[window]

    def knows(self, name: str) -> bool:
        """Whether any of its lists has the sensor."""
        return name in self._names or any(name in each.buffer.rows for each in self.lists)

    def unlisted(self, readings: Datagram) -> bytes | None:
        """The part of a datagram that the newest list has no place for."""
        buffer = self.lists[-1].buffer
        return None if readings.sensors == buffer.names else readings.part(lambda n: n not in buffer.rows)

    def has_room(self, sender: str) -> bool:
        """Whether there is room for another of this sender's messages that would have to be kept."""
        return self._queue.has_room(sender)

    def objection(self, sensor: str, kind: str, time_s: float, value: float, came_s: float) -> str:
        """Which of `DROPS` a reading that waits is sure to meet, if any."""
        if sensor in self.dating.names:
            places, cause = self._places(f"{sensor}/{kind}", time_s, came_s)
            if len(places) != 1:
                return "" if places else cause
            time_s = places[0].filed_s
        window, allowed = self.timing.window_at(time_s), self._allowed_at(came_s)
        if window not in allowed and not self._may_yet_be(time_s):
            return "too_old" if window < allowed.start else "too_early"
        spec = self.file.term_at(window).kinds.by_name.get(kind)
        return "" if not spec or spec.low <= value <= spec.high else "impossible"

    def _places(self, name: str, stamp_s: float, came_s: float) -> tuple[list[Place], str]:
        """Where a reading with this stamp may belong, and any reason to think that it belongs nowhere."""
        whole, cut, at_edge = self.dating.meanings(name, stamp_s)
        ended = [each for each in whole + cut if has_ended(each, came_s, self.timing)]
        possible = ended or [each for each in whole + cut if self._may_yet_be(each.filed_s)]
        if not possible:
            return [], "unfinished" if whole or cut else "across" if at_edge else "off_edge"
        cause = "across" if any(each in cut for each in possible) else ""
        return [each for each in possible if each in whole], cause

    def _full_name(self, name: str, qualified: bool, time_s: float) -> str:
        """As `ID/KIND`, by the list of that time or else by the newest that has it. Empty if none has."""
        for each in (self.windows_at(self.timing.window_at(time_s)), *reversed(self.lists)):
            if (row := (each.buffer.full_rows if qualified else each.buffer.rows).get(name)) is not None:
                return each.buffer.full_names[row]
        return ""

    def unreported(self, now_s: float) -> set[Hashable]:
        """Names the changes to windows that no report holds yet. A name is gone once one does."""
        self.quarantine.flush(now_s)
        return {*self._unmerged, *(change for each in self.lists for change in each.buffer.changed.items())}

    def step(self, now_s: float) -> tuple[list[Entry], float]:
        """Closes what is due. Returns the reports that were spooled, and when to step again."""
        self.quarantine.flush(now_s)
        self._history.keep_saved(now_s)
        # After a long suspension, what is left of the older windows is closed as late readings are.
        self._next = max(self._next, self.timing.window_at(now_s) - 1)
        if self._may_work() and not self._is_crowded():
            self._work(now_s)
        windows = self.present
        again_s: float = self.timing.close_s(self._next)
        if again_s <= now_s:
            again_s += windows.buffer.arrivals.wait_s()
            if again_s <= now_s or not windows.buffer.awaited(self._next):
                self._rhythms.before_close(windows.buffer, self._next)
                windows.close(self._next, now_s)
                self._rhythms.after_close(windows.buffer, self._next)
                self._next += 1
                again_s = now_s if self._queue or windows.buffer.changed else self.timing.close_s(self._next)
                return self._take_made(), again_s
        late_s = [due_s for each in self.lists for due_s in each.report_late(self._next, now_s)]
        return self._take_made(), min(
            [again_s, *late_s, now_s + TURN_GAP_S if self._may_work() else math.inf]
        )

    def flush(self, now_s: float, for_s: float = math.inf) -> None:
        """Files what waits, for as long as given, and spools every open window."""
        until_s = time.monotonic() + for_s
        while True:
            while self._queue and not self._is_crowded() and time.monotonic() < until_s:
                self._queue.work()
            self.spool_open_windows(now_s)
            if not self._may_work() or time.monotonic() >= until_s:
                return

    def spool_open_windows(self, now_s: float) -> None:
        for each in self.lists:
            each.flush(now_s)
            each.buffer.forget(self._next - 2, now_s)
        self.quarantine.flush(now_s)

    def refile(
        self, stored: OpenWindows, window: int, sheet: Sheet, shifts_s: dict[int, float], now_s: float
    ) -> set[int]:
        """Files these rows of a sheet of `stored`'s roster again, each moved in time. Returns the windows."""
        window_ms, windows, allowed = 1000 * self.timing.window_s, set(), self._allow(now_s)
        for row, shift_s in shifts_s.items():
            name = stored.buffer.full_names[row]
            for stamp, value in sheet.readings(row):
                if stamp == UNDATED:
                    continue
                onward, moved = divmod(stamp + round(1000 * shift_s), window_ms) if shift_s else (0, stamp)
                spot = _Spot(window + onward, moved, sheet.mean_at(row, stamp))
                if not (due := spot if sheet.means is None else self._by_present_terms(name, spot, value)):
                    continue
                to, moved, mean = due
                buffer = self.windows_at(to).buffer
                if to not in allowed:
                    self.tally.add("too_old" if to < allowed.start else "too_early", name)
                elif (place := buffer.full_rows.get(name)) is None:
                    self.tally.add("unknown_sensor", name)
                else:
                    buffer.stamper = sheet.stampers.item(row)
                    value = buffer.in_range(place, value)
                    buffer.file_one(place, to, moved, value, now_s, sheet.simulated, mean)
                    if sheet.means is None and to in buffer.sheets:
                        buffer.sheets[to].means = None
                    if row in sheet.doubtful and to in buffer.sheets:
                        buffer.sheets[to].doubtful.add(place)
                    windows.add(to)
        return windows

    def _by_present_terms(self, name: str, spot: _Spot, value: float) -> _Spot | None:
        """Where a reading belongs that may have been filed before an edit was heard of. None if nowhere."""
        if name not in self.dating.changed_s:
            return spot
        if self.is_placed(name, *spot):
            return spot
        stamp_s = self.own_stamp_s(*spot)
        if not (place := self._place_of(name, stamp_s, value, math.inf)[0]):
            self.spool.keep_uncounted(name, stamp_s, value)
            self.tally.add("across", name)
            return None
        window, stamp = divmod(round(1000 * place.filed_s), 1000 * self.timing.window_s)
        mean = Mean(round(1000 * (stamp_s - place.filed_s)), place.period_s, None)
        return _Spot(window, stamp, mean if place.period_s else None)

    def own_stamp_s(self, window: int, stamp: int, mean: Mean | None) -> float:
        """The time that its sender gave a reading of a sheet."""
        return self.timing.start_s(window) + (stamp + (mean.later_ms if mean else 0)) / 1000

    def came_s(self, window: int, stamp: int, mean: Mean | None) -> float | None:
        """When a reading of a sheet came, if it is a mean and that is known."""
        if not mean or mean.wait_ms is None:
            return None
        return self.timing.start_s(window) + self.timing.period_s + (stamp + mean.wait_ms) / 1000

    def is_placed(self, name: str, window: int, stamp: int, mean: Mean | None) -> bool:
        """Whether the present terms put a reading of a sheet where it is, and give it no second meaning."""
        stamp_s, came_s = self.own_stamp_s(window, stamp, mean), self.came_s(window, stamp, mean)
        whole, cut, _ = self.dating.meanings(name, stamp_s)
        own = stamp, mean.period_s if mean else 0
        others = [each for each in whole if each.counted_from(self.timing.start_s(window)) != own]
        if len(others) == len(whole):
            return False
        return came_s is None or not any(has_ended(each, came_s, self.timing) for each in others + cut)

    def has_place_for(
        self, name: str, window: int, stamps: Iterable[int], shift_s: float, now_s: float
    ) -> bool:
        """Whether `refile` would refuse none of these readings of an `ID/KIND` for its time."""
        start_s, allowed = self.timing.start_s(window) + shift_s, self._allow(now_s)
        windows = {self.timing.window_at(start_s + max(stamp, 0) / 1000) for stamp in stamps}
        return all(each in allowed and name in self.windows_at(each).buffer.full_rows for each in windows)

    def withhold_again(self, record: ReportRecord, origin: int, digest: int, sheet: Sheet) -> None:
        """Spools what is left of a withheld report."""
        lists = self.quarantine.lists_under(record.basis or TimeBase("", 0.0), origin)
        windows = next(each for each in lists if each.digest == digest)
        windows.buffer.sheets[record.window], windows.buffer.changed[record.window] = sheet, 0.0
        windows.report(record.window, self.timing.close_s(record.window))

    def leave_clock(self, then_s: float) -> None:
        """Spools what the ending clock has filed. What still waits will be filed under it too."""
        self.flush(then_s)
        self._queue.leave_under(self.clock.basis)

    def caught_up(self, then_s: float) -> set[str]:
        """The sensors that had no backlog left to send."""
        return {
            names[row]
            for each in self.lists
            for names in (each.buffer.names, each.buffer.full_names)
            for row in each.buffer.arrivals.caught_up(then_s).nonzero()[0]
        }

    def take_clock(self, now_s: float) -> None:
        """Opens the windows afresh under the clock that has just begun."""
        self.clock, self.lists, self._next = self._history.present, [], self.timing.window_at(now_s)
        self.follow(self.file, now_s)

    def shared_windows(self, now_s: float) -> dict[int, list[Entry]]:
        """The present clock's reports of windows that a trusted clock has begun too."""
        for each in self.lists:
            for window in list(each.buffer.sheets):
                if window in each.buffer.changed and self._may_be_shared(window):
                    each.report(window, now_s)
        return self.spool.shared(self.clock.origin)

    def _may_be_shared(self, window: int) -> bool:
        with suppress(OSError):
            return self.spool.newest(window, self.clock.origin, own=False) is not None
        return True

    def merge(self, shared: dict[int, list[Entry]], now_s: float) -> None:
        """Joins the two parts of the `shared_windows`, once the present clock is trusted."""
        self._unmerged = {}
        for window, entries in sorted(shared.items()):
            try:
                self._merge(self.windows_at(window), window, entries, now_s)
            except OSError:
                self._unmerged[window] = entries

    def _merge(self, windows: OpenWindows, window: int, entries: list[Entry], now_s: float) -> None:
        if (ours := windows.rejoin(window)) is None:
            return
        try:
            self.refile(windows, window, ours, dict.fromkeys(range(windows.shape[0]), 0.0), now_s)
        except OSError:
            windows.buffer.sheets[window] = ours
            raise
        windows.buffer.sheets[window].doubtful |= ours.doubtful
        if window in windows.buffer.changed:
            windows.report(window, now_s)
        if not self.spool.unsaved_bytes():
            self.spool.drop_refiled(entries)
            self._made[:] = [one for one in self._made if one.key not in {e.key for e in entries}]
        windows.buffer.forget(self._next - 2, now_s)

    def _lists_under(self, clock: Clock) -> list[OpenWindows]:
        lists: list[OpenWindows] = []
        list_at = partial(_list_at, lists)
        for present in self.lists:
            lists.append(
                OpenWindows(present.term, self.file, self.spool, clock, self.tally, [], list_at, self._folder)
            )
            lists[-1].buffer.windows = present.buffer.windows
        return lists

    def _is_behind(self, now_s: float) -> bool:
        """Whether a window other than the present one has ended or changed."""
        for each in self.lists:
            if len(each.buffer.changed) > (self._next in each.buffer.changed):
                return True
        return now_s >= (self._next + 1) * self.timing.window_s

    def _is_crowded(self) -> bool:
        return any(each.buffer.crowded() and min(each.buffer.sheets) < self._next - 2 for each in self.lists)

    def _allow(self, now_s: float) -> range:
        """A clock that seems wrong accepts what is stamped by the right one too, for `recovery` to place."""
        right_s, window_at = now_s - self.clock.error_s, self.timing.window_at
        oldest_s = min(now_s, right_s) - self.file.term_at(window_at(right_s)).lateness_days * 86_400
        return range(max(window_at(oldest_s), 0), window_at(max(now_s, right_s)) + 2)

    def _may_yet_be(self, time_s: float) -> bool:
        """A clock that is not verified can rule out no stamp that any right clock might make."""
        return POSSIBLE_S[0] <= time_s < POSSIBLE_S[1] and not self.spool.trusts(self.clock.origin)

    def _allowed_at(self, now_s: float) -> range:
        if not 0 <= now_s - self._allowed_s < 0.5:
            self._allowed_s, self._allowed = now_s, self._allow(now_s)
        return self._allowed

    def _file_piece(self, piece: Datagram, job: Job) -> int:
        """Files one piece of a message, and returns the work that this took."""
        drops, names = self.tally.drops, self.dating.names
        if not names or names.isdisjoint(piece.sensors):
            work = self._file_readings(piece, job, piece.time_s)
        else:
            work = sum(
                self._file_mean(part, job)
                if part.sensors[0] in names
                else self._file_readings(part, job, part.time_s)
                for part in singled_out(piece, names)
            )
        if self.tally.drops > drops:
            self._hand_over_refused(piece, job)
        return work

    def _hand_over_refused(self, piece: Datagram, job: Job) -> None:
        refused = []
        for at, step in np.argwhere(~np.isnan(piece.values)).tolist():
            time_s, value = piece.time_s + step * piece.step_s, piece.values.item(at, step)
            sensor, _, kind = self._full_name(piece.sensors[at], piece.qualified, time_s).rpartition("/")
            if sensor and (
                sensor in self.dating.names or self.objection(sensor, kind, time_s, value, job.came_s)
            ):
                refused.append((sensor, kind, time_s, value))
        if refused:
            stampers = [piece.stamper] * len(refused)
            message = Readings.of(job.came_s, refused, piece.simulated, stampers, piece.delay_s)
            self.on_refusal(message, job.basis or self.clock.basis)

    def _file_mean(self, piece: Datagram, job: Job) -> int:
        """Files one reading of a sensor that has given means."""
        name, stamp_s = self._full_name(piece.sensors[0], piece.qualified, piece.time_s), piece.time_s
        came_s = math.inf if job.basis else job.came_s
        place, cause = self._place_of(name, stamp_s, piece.values.item(), came_s)
        if not place:
            if cause == "across":
                self.spool.keep_uncounted(name, stamp_s, piece.values.item())
            self.tally.add(cause, piece.sensors[0])
            job.drops.setdefault((piece.sensors[0], cause), stamp_s)
            return PIECE_WORK
        if place.period_s and self._is_superseded(name, place, piece.values.item(), job):
            return PIECE_WORK
        mean = (stamp_s, place.period_s) if place.period_s else None
        return self._file_readings(replace(piece, time_s=place.filed_s, mean=mean), job, stamp_s)

    def _is_superseded(self, name: str, place: Place, value: float, job: Job) -> bool:
        """A mean that is still running, if an unproved clock is right, waits until that is known.

        For that it raises `BlockingIOError`, and the queue tries again. Only a period's latest value waits.
        """
        own, latest = _Arrival(job.kept, job.came_s, value), self._running.get(key := (name, place))
        has_begun = place.filed_s + self.timing.period_s - place.period_s <= job.came_s + SLACK_S
        in_doubt = has_begun and not (job.basis or has_ended(place, job.came_s, self.timing))
        # In a burst, those that have given way still take up room until the queue tries them again.
        is_crowded_out = latest != own and not (self.clock.error_s or self._queue.may_wait())
        if in_doubt and latest and (latest[:2] > own[:2] or is_crowded_out):
            if latest.value != value:
                self.tally.add("unfinished", name)
            return True
        if in_doubt and not self.clock.error_s and self._queue.may_wait():
            self._running[key] = own
            raise BlockingIOError
        if latest:
            self._running[key] = max(own, latest)
        return False

    def _place_of(self, name: str, stamp_s: float, value: float, came_s: float) -> tuple[Place | None, str]:
        """Its one place, or else why it has none. A stamp that may stand for two is refused."""
        places, cause = self._places(name, stamp_s, came_s)
        if places and (cause or len(places) > 1):
            held = {each: self._buffer_at(each.filed_s).held_at(name, each.filed_s) for each in places}
            if repeated := [each for each in places if held[each] == value]:
                places, cause = repeated, ""
            elif len(places := [each for each in places if held[each] is None]) != 1:
                cause = "across"
        return None if cause else places[0], cause

    def _buffer_at(self, time_s: float) -> ReadingBuffer:
        return self.windows_at(self.timing.window_at(time_s)).buffer

    def _listed_then(self, piece: Datagram, buffer: ReadingBuffer, came_s: float) -> Iterator[Datagram]:
        """An unproved clock may only seem to show a time when a sensor was not listed. Those wait apart."""
        absent = {name for name in piece.sensors if name not in buffer.rows and self.knows(name)}
        for part in singled_out(piece, absent) if absent else [piece]:
            if part.sensors[0] in absent:
                self.quarantine.file_under(self.clock.basis.beside, part, came_s)
            else:
                yield part

    def _file_readings(self, piece: Datagram, job: Job, stamp_s: float) -> int:
        """`stamp_s` is the time that its sender gave it."""
        work, self.tally.drop = PIECE_WORK + len(piece.sensors) // 8, ""
        if piece.stamper is Stamper.UNDATED:
            counted = self.tally.counts["readings"]
            self.quarantine.file_undated(piece, job.came_s)
            self.tally.counts["readings"] = counted
            return work + piece.values.size
        if job.basis:
            self.quarantine.file_under(job.basis, piece, job.came_s)
            return work + piece.values.size
        parts = self.quarantine.screen(piece, job.came_s, job.ended)
        window = round(1000 * piece.time_s) // (1000 * self.timing.window_s)
        if window not in self._allowed_at(job.came_s) and self._may_yet_be(piece.time_s):
            for part in parts:
                self.quarantine.file_under(self.clock.basis.aside, part, job.came_s)
            return work + piece.values.size
        buffer = self.windows_at(window).buffer
        if len(self.lists) > 1 and not self.spool.trusts(self.clock.origin):
            parts = [each for part in parts for each in self._listed_then(part, buffer, job.came_s)]
        sheets, filings = len(buffer.sheets), buffer.filings
        for part in parts:
            buffer.hear(part, job.came_s, self._allowed_at(job.came_s), job.is_repeat)
        if self.tally.drop:
            job.drops.setdefault((piece.sensors[0], self.tally.drop), stamp_s)
        return work + buffer.filings - filings + WINDOW_WORK * (len(buffer.sheets) - sheets)

    def _work(self, now_s: float) -> None:
        """A window's late readings are gathered from when they are filed, however long they waited."""
        before = [set(each.buffer.changed) for each in self.lists]
        self._queue.work()
        for each, known in zip(self.lists, before, strict=True):
            each.buffer.changed.update(dict.fromkeys(each.buffer.changed.keys() - known, now_s))

    def _may_work(self) -> bool:
        """On a full disk a backlog waits, or its reports would push the live ones out of memory."""
        return bool(self._queue) and self.spool.unsaved_bytes() < UNSAVED_BYTES_MAX // 2

    def _take_made(self) -> list[Entry]:
        made = self._made.copy()
        self._made.clear()
        return made
