"""A gateway's decisions: which windows to close, which reports are due, and whether its clock is right.

It touches the spool's files but no socket or timer, so a test can drive it by hand.
"""

import math
import sys
import time
from collections.abc import Hashable
from itertools import groupby

from vicinal.core.errors import InputError
from vicinal.core.report import Assignment, Outcome, Receipt, Withheld
from vicinal.core.schedule import Schedule
from vicinal.gateway import datagram
from vicinal.gateway.clock import JUMP_S, TOLERANCE_S, Clock, TimeBase
from vicinal.gateway.clock_history import ClockHistory
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.notices import DROPS, Notices, Tally, listed
from vicinal.gateway.spool.message_log import NAME_BYTES
from vicinal.gateway.spool.records import ReportRecord
from vicinal.gateway.spool.spool import UNSAVED_BYTES_MAX, Entry, Spool
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.fair_queue import TURN_GAP_S, FairQueue, Job
from vicinal.gateway.windowing.open_windows import OpenWindows, filed_by
from vicinal.gateway.windowing.quarantine import Quarantine
from vicinal.gateway.windowing.rhythms import Rhythms
from vicinal.gateway.windowing.sheet import UNDATED, Sheet
from vicinal.gateway.withheld import Retractions, periods_of
from vicinal.site.gateway_file import GatewayFile

POSSIBLE_S = 1_577_836_800, 4_102_444_800
"""From 2020 until 2100."""
PIECE_WORK = 5
WINDOW_WORK = 150
"""What opening and reporting one more window takes, in the units of `FairQueue`."""


class GatewayCore:
    def __init__(self, file: GatewayFile, spool: Spool, notices: Notices, now_s: float) -> None:
        self.gateway, self.site, self.timing = file.roster.gateway, file.site, file.timing
        self.spool, self.notices = spool, notices
        self.tally = Tally()
        self.counters = self.tally.counts
        self.last_error = ""
        self.assignment: Assignment | None = None
        self.schedule: Schedule | None = None
        """Both are from a receipt, until the service takes them up."""
        self.schedule_number = file.schedule.number if file.schedule and file.schedule.number > 1 else 0
        """The first is asked for at each start, since it has the settings that the nodes started with."""
        self._nodes_plan = 0
        self._history = history = ClockHistory(spool, notices, self.timing, now_s)
        self._quarantine = Quarantine(spool, history, self._lists_under)
        self._retractions = Retractions(spool, history, notices, self.timing)
        self.clock = history.present
        self.clock_changes = 0
        """Rises whenever withheld reports may have become placeable."""
        self._unjudged: Clock | None = None
        """One that a node has answered too slowly to judge."""
        self._orders: dict[int, float | None] = {}
        """By origin, how far to move what a clock withholds, or None to discard it. `recovery` takes them."""
        self.lists: list[OpenWindows] = []
        """One for each run of terms with the same sensors and ranges, oldest first."""
        self._queue = FairQueue(self._file_piece)
        self._made: list[Entry] = []
        self._next = self.timing.window_at(now_s)
        self._allowed_s = -math.inf
        self._allowed = range(0)
        """The windows that readings could be stamped in at `_allowed_s`."""
        self._resent: set[tuple[float, float]] = set()
        self._rhythms = Rhythms(spool.data_dir, self.timing, self._next)
        self.follow(file, now_s)

    @property
    def plan(self) -> int:
        return self.file.plan

    @property
    def clock_verified(self) -> bool:
        return self.spool.trusts(self.clock.origin)

    @property
    def clock_steady(self) -> bool:
        """Whether a node has agreed with the clock, and it has not been set or slewed since."""
        return self.clock_verified or any(self.spool.trusts(each.name) for each in self._history.unchanged())

    @property
    def withholdings(self) -> int:
        """Rises whenever a reading is filed under an ended clock."""
        return self._quarantine.filings

    def follow(self, file: GatewayFile, now_s: float) -> None:
        """Takes up new terms. Windows that now fall under another are reported, and opened again there."""
        self.file, self._allowed_s, old, self.lists = file, -math.inf, self.lists, []
        self._names = {name for t in file.terms for name in t.roster.sensors + t.roster.names(t.kinds)}
        terms = [next(run) for _, run in groupby(file.terms, filed_by)]
        edges = [0, *(term.first_window for term in terms[1:]), sys.maxsize]
        for term, first, end in zip(terms, edges, edges[1:], strict=False):
            kept = next((each for each in old if each.suits(term, first, end)), None)
            windows = kept or OpenWindows(term, file, self.spool, self.clock, self.tally, self._made)
            old = [each for each in old if each is not kept]
            windows.confine(range(first, end), file, now_s)
            self._rhythms.teach(windows.buffer)
            self.lists.append(windows)
        for each in old:
            each.flush(now_s)

    def windows_at(self, window: int) -> OpenWindows:
        return next((each for each in self.lists if window < each.buffer.windows.stop), self.lists[-1])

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
                buffer = self.windows_at(to := window + onward).buffer
                if to not in allowed:
                    self.tally.add("too_old" if to < allowed.start else "too_early", name)
                elif (place := buffer.full_rows.get(name)) is None:
                    self.tally.add("unknown_sensor", name)
                else:
                    buffer.stamper = sheet.stampers.item(row)
                    buffer.file(place, to, moved, value, now_s, sheet.simulated)
                    if row in sheet.doubtful and to in buffer.sheets:
                        buffer.sheets[to].doubtful.add(place)
                    windows.add(to)
        return windows

    def withhold_again(self, record: ReportRecord, origin: int, digest: int, sheet: Sheet) -> None:
        """Spools what is left of a withheld report."""
        lists = self._quarantine.lists_under(record.basis or TimeBase("", 0.0), origin)
        windows = next(each for each in lists if each.digest == digest)
        windows.buffer.sheets[record.window], windows.buffer.changed[record.window] = sheet, 0.0
        windows.report(record.window, self.timing.close_s(record.window))

    def _lists_under(self, clock: Clock) -> list[OpenWindows]:
        lists = [OpenWindows(each.term, self.file, self.spool, clock, self.tally, []) for each in self.lists]
        for each, present in zip(lists, self.lists, strict=True):
            each.buffer.windows = present.buffer.windows
        return lists

    def hear(self, data: bytes, now_s: float) -> bool:
        """Takes a datagram, as `take` does."""
        readings = self.decode(data)
        return readings is not None and self.take(self.job_of(readings, len(data), now_s), now_s)

    def decode(self, data: bytes) -> Datagram | None:
        try:
            return datagram.decode(data)
        except InputError as error:
            self.counters["malformed"] += 1
            self.tally.losses.add("datagrams could not be read", str(error))
            self.notices.tell("malformed", f"dropped a datagram: {error}")
            return None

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
        jumped, idle = self._follow_clock(now_s), not self._queue
        if job.prompt:
            self._file_piece(next(job.pieces), job)
            job.done = True
            return jumped or self._is_behind(now_s)
        job.sender = job.sender if self.knows(job.sender) else ""
        if (greedy := self._queue.add(job, not self._is_crowded())) is not None:
            self.tally.add("flood", greedy)
        return jumped or (idle if self._queue else self._is_behind(now_s))

    def knows(self, name: str) -> bool:
        """Whether any of its lists has the sensor."""
        return name in self._names or any(name in each.buffer.rows for each in self.lists)

    def unlisted(self, readings: Datagram) -> bytes | None:
        """The part of a datagram that the newest list has no place for."""
        buffer = self.lists[-1].buffer
        return None if readings.sensors == buffer.names else readings.part(lambda n: n not in buffer.rows)

    def ended_clocks(self) -> tuple[int, ...]:
        return tuple(each.name for each in self._history.ended if not self.spool.trusts(each.name))

    def sync_clocks(self) -> None:
        """Makes what it knows of earlier clocks outlast a power cut. It may run in another thread."""
        self._history.sync()

    def knows_clock(self, origin: int) -> bool:
        return self._history.named(origin) is not None

    def has_room(self, sender: str) -> bool:
        """Whether to take another of its messages that would have to be kept."""
        return self._queue.has_room(sender)

    def objection(self, kind: str, time_s: float, value: float, came_s: float) -> str:
        """Which of `DROPS` a reading that waits is sure to meet, if any."""
        window, allowed = self.timing.window_at(time_s), self._allowed_at(came_s)
        if window not in allowed and not self._may_yet_be(time_s):
            return "too_old" if window < allowed.start else "too_early"
        spec = self.file.term_at(window).kinds.named(kind)
        return "" if spec.low <= value <= spec.high else "impossible"

    def unreported(self, now_s: float) -> set[Hashable]:
        """Names the changes to windows that no report holds yet. A name is gone once one does."""
        self._quarantine.flush(now_s)
        return {change for each in self.lists for change in each.buffer.changed.items()}

    def is_delivered(self) -> bool:
        """Whether the nodes have answered every report, but for those that are withheld on the disk."""
        return self.clock_verified and not (self.spool.backlog() or self.spool.unsaved_bytes())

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
        return POSSIBLE_S[0] <= time_s < POSSIBLE_S[1] and not self.clock_verified

    def _allowed_at(self, now_s: float) -> range:
        if not 0 <= now_s - self._allowed_s < 0.5:
            self._allowed_s, self._allowed = now_s, self._allow(now_s)
        return self._allowed

    def _file_piece(self, piece: Datagram, job: Job) -> int:
        """Returns the work that it took."""
        work, self.tally.drop = PIECE_WORK + len(piece.sensors) // 8, ""
        if piece.stamper is Stamper.UNDATED:
            counted = self.counters["readings"]
            self._quarantine.file_undated(piece, job.came_s)
            self.counters["readings"] = counted
            return work + piece.values.size
        if job.basis:
            self._quarantine.file_under(job.basis, piece, job.came_s)
            return work + piece.values.size
        parts = self._quarantine.screen(piece, job.came_s, job.ended)
        window = round(1000 * piece.time_s) // (1000 * self.timing.window_s)
        if window not in self._allowed_at(job.came_s) and self._may_yet_be(piece.time_s):
            for part in parts:
                self._quarantine.file_under(self.clock.basis.aside, part, job.came_s)
            return work + piece.values.size
        buffer = self.windows_at(window).buffer
        sheets, filings = len(buffer.sheets), buffer.filings
        for part in parts:
            buffer.hear(part, job.came_s, self._allowed_at(job.came_s))
        if self.tally.drop:
            job.drops.setdefault((piece.sensors[0], self.tally.drop), piece.time_s)
        return work + buffer.filings - filings + WINDOW_WORK * (len(buffer.sheets) - sheets)

    def step(self, now_s: float) -> tuple[list[Entry], float]:
        """Closes what is due. Returns the reports that were spooled, and when to step again."""
        self._follow_clock(now_s)
        self._quarantine.flush(now_s)
        self._history.keep_saved(now_s)
        # After a long suspension, what is left of the older windows is closed as late readings are.
        self._next = max(self._next, self.timing.window_at(now_s) - 1)
        if self._may_work() and not self._is_crowded():
            self._work(now_s)
        windows = self.windows_at(self._next)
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

    def flush(self, now_s: float, for_s: float = math.inf) -> None:
        """Files what waits, for as long as given, and spools every open window."""
        until_s = time.monotonic() + for_s
        while True:
            while self._queue and not self._is_crowded() and time.monotonic() < until_s:
                self._queue.work()
            self._spool_open_windows(now_s)
            if not self._may_work() or time.monotonic() >= until_s:
                return

    def spool_open_windows(self, now_s: float) -> None:
        """Spools each as it stands. One that has not ended is sent only once it has."""
        self._follow_clock(now_s)  # After a jump that nobody has noticed, they would seem to have ended.
        self._spool_open_windows(now_s)

    def _spool_open_windows(self, now_s: float) -> None:
        for each in self.lists:
            each.flush(now_s)
            each.buffer.forget(self._next - 2, now_s)
        self._quarantine.flush(now_s)

    def tell_troubles(self, now_s: float) -> None:
        """Brings the notices up to date."""
        self.tally.tell(self.notices)
        buffer = self.windows_at(self._next).buffer
        if len(rows := buffer.arrivals.offset(now_s).nonzero()[0]):
            lag_s = max(buffer.arrivals.lag_s[rows].tolist(), key=abs)
            when = f"up to {abs(lag_s):,.0f} s {'after' if lag_s > 0 else 'before'} their stamps"
            names = listed([buffer.names[row] for row in rows])
            self.notices.tell(
                "lag", f"readings keep coming {when}, through a delay or a wrong clock: {names}"
            )
        else:
            self.notices.withdraw("lag")
        if self.clock_verified and (count := self.withheld()):
            text = "their time is not known; `vicinal release` lists them, and sends them"
            self.notices.tell("withheld", f"{count:,} reports are withheld: {text}")
        else:
            self.notices.withdraw("withheld")

    def periods(self) -> dict[int, Withheld]:
        """What it withholds, by origin."""
        return periods_of(self.spool, self._history, self.timing)

    @property
    def can_release(self) -> bool:
        """Whether the present clock is right, or only the operator can say."""
        return self.clock_verified or (self._unjudged is self.clock and not self.clock.error_s)

    def release(self, shifts_s: dict[str, float | None] | None = None) -> None:
        """Takes the operator's word on the periods of these names, or else on all with no `needs_shift`.

        That may be for the present clock, if the nodes answer too slowly to judge it.
        """
        if not self.clock_verified:
            if not (self.can_release and (shifts_s is None or 0 in shifts_s.values())):
                return
            self._prove(time.time())
            self.notices.withdraw("clock")
        for origin, period in self.periods().items():
            if shifts_s is None and not period.needs_shift:
                self._orders[origin] = 0.0
            elif shifts_s and period.name in shifts_s:
                self._orders[origin] = shifts_s[period.name]
        self.clock_changes += 1

    def take_orders(self) -> dict[int, float | None]:
        self._quarantine.flush(time.time())
        orders, self._orders = self._orders, {}
        return orders

    def vouch_for(self, origin: int) -> None:
        """An ended clock was right. The rest of its reports are sent, and its stamps from now on."""
        self.spool.trust(origin)
        self._history.save(time.time())

    def follow_retractions(self, receipt: Receipt, clock: Clock, ahead_s: float | None) -> None:
        """Call it before `judge_clock`, since a proof joins the clock's windows to those of earlier ones."""
        if receipt.retractions and ahead_s == 0 and clock is self.clock and not clock.look():
            self.clock_changes += self._retractions.follow(receipt.retractions, time.time())

    def due(self, count: int, now_s: float, busy: set[tuple[int, int]]) -> list[Entry]:
        return self.spool.due(count, self.timing.window_at(now_s), busy)

    def settle(self, entries: list[Entry], receipt: Receipt) -> list[Entry]:
        """Records the outcomes, and returns the entries that were stored."""
        pairs = [pair for pair in zip(entries, receipt.outcomes, strict=True) if pair[1] is not Outcome.RETRY]
        self.assignment = receipt.assignment or self.assignment
        if receipt.schedule and receipt.schedule.terms and receipt.schedule.number > self.schedule_number:
            self.schedule, self.schedule_number = receipt.schedule, receipt.schedule.number
        if self.is_new_plan(receipt):
            self._nodes_plan = receipt.plan
            self.spool.offer_refused()
        if receipt.resend and self.is_new_order(receipt):
            self._resent.add(receipt.resend)
            self.spool.resend(*receipt.resend)
        self.spool.settle(pairs, receipt.now_s)
        if receipt.shifts_s:
            self.release(receipt.shifts_s)
        self.counters.update(outcome.value for outcome in receipt.outcomes)
        if Outcome.REFUSED in receipt.outcomes:
            self.notices.tell("refused", f"reports were refused, and are kept: {receipt.detail}")
        if Outcome.RETRY in receipt.outcomes:
            self.last_error = receipt.detail
        if pairs:
            self.notices.withdraw("uplink")
        return [entry for entry, outcome in pairs if outcome is Outcome.STORED]

    def is_new_order(self, receipt: Receipt) -> bool:
        """A node repeats `resend` in every receipt."""
        return receipt.resend is not None and receipt.resend not in self._resent

    def is_new_plan(self, receipt: Receipt) -> bool:
        """A new configuration may admit what the last one refused."""
        return receipt.plan > self._nodes_plan

    def unreachable(self, error: str) -> None:
        self.counters["failed_requests"] += 1
        self.last_error = error
        if self.spool.backlog() > 2 or (not self.clock_verified and self.counters["failed_requests"] > 20):
            self.notices.tell("uplink", f"reports are waiting in the spool: {error}")

    def judge_clock(
        self, origin: int, ahead_s: float | None, node: int = 0, nodes: int = 1, with_others: bool = False
    ) -> bool:
        """Takes the verdict of one of so many replicas. Returns whether the clock has newly been verified.

        A clock that has kept time `with_others`, the gateways that the replica hears, has not drifted.
        """
        now_s, clock = time.time(), self.clock
        if ahead_s is None and not self.clock_verified:
            self._unjudged = clock
            text = "the nodes answer too slowly to confirm the clock; if it is right, run `vicinal release`"
            self.notices.tell("clock", f"reports wait, as {text}")
        if self._follow_clock(now_s) or ahead_s is None or origin != clock.origin:
            return False
        if ahead_s:
            way = "ahead of" if ahead_s > 0 else "behind"
            whose = "the nodes' clocks, since other gateways agree with it" if with_others else "it"
            self.notices.tell(
                "clock", f"the clock is {abs(ahead_s):,.0f} s {way} a central node's: set {whose}"
            )
        else:
            self.notices.withdraw("clock")
        if not self.clock_verified:
            return self._judge_unverified(ahead_s, with_others, now_s)
        if not ahead_s or with_others or clock.is_within_tolerance:
            clock.renew_proof()
            self._history.follow_agreement(now_s, first=False)
        if clock.is_refuted(node, nodes, 0.0 if with_others else ahead_s):
            clock.error_s = ahead_s
            self._follow_slip(now_s, None)
            self.clock.error_s = ahead_s
        return False

    def _judge_unverified(self, ahead_s: float, with_others: bool, now_s: float) -> bool:
        """An error that ends quicker than a crystal drifts, while the clock is left alone, was the nodes'."""
        slip, right = self.clock.slip, not ahead_s or (with_others and self.clock_steady)
        if slip and not (right and (slip.sudden or ahead_s)):
            self._follow_slip(now_s, slip.by_s)
        if right:
            self._prove(now_s)
        else:
            self.clock.error_s = ahead_s
        return right

    def _prove(self, now_s: float) -> None:
        """Trusts the clock, and merges its windows with those that other trusted clocks had begun."""
        origin, spool = self.clock.origin, self.spool
        for each in self.lists:
            for window in list(each.buffer.sheets):
                if window in each.buffer.changed and spool.newest(window, origin, own=False):
                    each.report(window, now_s)
        shared = spool.shared(origin)
        spool.trust(origin)
        self.clock.error_s = 0.0
        self.clock.renew_proof()
        self._orders.update(
            (each.name, 0.0) for each in self._history.unchanged() if not spool.trusts(each.name)
        )
        self._history.follow_agreement(now_s, first=True)
        self.clock_changes += 1
        for window, entries in sorted(shared.items()):
            windows = self.windows_at(window)
            if (ours := windows.rejoin(window)) is not None:
                self.refile(windows, window, ours, dict.fromkeys(range(windows.shape[0]), 0.0), now_s)
                windows.buffer.sheets[window].doubtful |= ours.doubtful
                if window in windows.buffer.changed:
                    windows.report(window, now_s)
                if not spool.unsaved_bytes():
                    spool.drop_refiled(entries)
                    self._made[:] = [one for one in self._made if one.key not in {e.key for e in entries}]
                windows.buffer.forget(self._next - 2, now_s)

    def dropped(self) -> list[str]:
        """What it has lately refused. A sensor that is now listed, or that was retired, is no loss."""
        self.tally.losses.retract(
            DROPS["unknown_sensor"], lambda name: any(name in each.buffer.rows for each in self.lists)
        )
        return self.tally.losses.current()

    def withheld(self) -> int:
        return sum(self.spool.releasable().values())

    def _follow_clock(self, now_s: float) -> bool:
        """Returns whether the clock has ended."""
        clock = self.clock
        self._quarantine.watch(clock)
        if not clock.look():
            return False
        known, moved_s, then_s = (
            self.clock_verified or clock.error_s,
            clock.jump_s + clock.slew_s,
            now_s - clock.jump_s,
        )
        self._leave_clock(then_s)
        caught_up = {
            names[row]
            for each in self.lists
            for names in (each.buffer.names, each.buffer.full_names)
            for row in each.buffer.arrivals.caught_up(then_s).nonzero()[0]
        }
        self._history.follow_change(now_s, clock.unseen_s(), caught_up)
        self._take_clock(now_s)
        if known and not self.clock_verified and abs(clock.error_s + moved_s) > TOLERANCE_S:
            self.clock.error_s = clock.error_s + moved_s
        if abs(clock.jump_s) > JUMP_S:
            self.notices.tell("jump", f"the clock jumped by {clock.jump_s:+,.0f} s")
        return True

    def _follow_slip(self, now_s: float, by_s: float | None) -> None:
        """What is filed from now on is judged apart from what has been."""
        self._leave_clock(now_s)
        self._history.follow_slip(now_s, by_s)
        self._take_clock(now_s)

    def _leave_clock(self, then_s: float) -> None:
        self.flush(then_s)
        self._queue.leave_under(self.clock.basis)

    def _take_clock(self, now_s: float) -> None:
        self.clock, self.lists, self._next = self._history.present, [], self.timing.window_at(now_s)
        self.clock_changes += 1
        self.follow(self.file, now_s)
