"""A gateway's decisions: which windows to close, which reports are due, and whether its clock is right.

It touches the spool's files but no socket or timer, so a test can drive it by hand.
"""

import math
import sys
from collections import Counter

from vicinal.core.errors import InputError
from vicinal.core.report import Assignment, Outcome, Receipt
from vicinal.gateway import datagram
from vicinal.gateway.clock import Clock
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.windowing.open_windows import Book
from vicinal.site.gateway_file import GatewayFile

STRAGGLER_S = 0.15
LATE_GATHER_S = 1.0
"""Late readings of one window are gathered for this long, to make one report and not many."""
LATE_AT_ONCE_MAX = 16
AFTER_JUMP_S = 60.0
"""For this long after a jump, a reading from before it may have been stamped by the old clock."""


class Desk:
    def __init__(self, file: GatewayFile, spool: Spool, notices: Notices, now_s: float) -> None:
        self.gateway, self.timing = file.roster.gateway, file.timing
        self.spool, self.notices = spool, notices
        self.counters: Counter[str] = Counter()
        self.last_error = ""
        self.assignment: Assignment | None = None
        """From a receipt, until the service takes it up."""
        self.clock = Clock()
        self.books: list[Book] = []
        """One for each list of sensors: the file's own, and the one before it if there is one."""
        self._made: list[Entry] = []
        self._next = self.timing.window_at(now_s)
        self._jumped_s = -math.inf
        self.follow(file)

    @property
    def plan(self) -> int:
        return self._file.plan

    @property
    def proof(self) -> bytes:
        return self._file.proof

    @property
    def vouched(self) -> bool:
        return self.spool.trusts(self.clock.origin)

    def follow(self, file: GatewayFile) -> None:
        """Takes up a new list of sensors from its first window on. Earlier windows keep the old list."""
        self._file, old, self.books = file, self.books, []
        spans = {file.roster: range(sys.maxsize)}
        if file.previous and file.previous != file.roster:
            first = file.first_window
            spans = {file.roster: range(first, sys.maxsize), file.previous: range(first)}
        for roster, windows in spans.items():
            book = next(
                (b for b in old if (b.roster, b.kind_table) == (roster, file.kind_table)), None
            ) or Book(
                roster,
                self.timing,
                file.kind_table,
                self.spool,
                self.clock.origin,
                self.counters,
                self._made,
                file.site,
            )
            book.intake.windows = windows
            self.books.append(book)
        for book in old:
            if book not in self.books:
                book.flush()

    def hear(self, data: bytes, now_s: float) -> bool:
        """Returns whether `step` now has something to do sooner than it last said."""
        sooner, current = self._follow_clock(now_s), self.timing.window_at(now_s)
        lately_jumped = now_s < self._jumped_s + AFTER_JUMP_S
        oldest_s = self._jumped_s if lately_jumped else now_s - self._file.lateness_days * 86_400
        allowed = range(self.timing.window_at(oldest_s), current + 2)
        try:
            readings = datagram.decode(data)
            for book in self.books:
                changed = book.intake.changed
                waiting = len(changed)
                book.intake.hear(readings, now_s, allowed)
                sooner |= len(changed) > waiting and min(changed) < self._next
                book.make_room(self._next - 2)
        except InputError as error:
            self.counters["malformed"] += 1
            self.notices.tell("malformed", f"dropped a datagram: {error}")
        return sooner or current > self._next

    def step(self, now_s: float) -> tuple[list[Entry], float]:
        """Closes what is due. Returns the reports that were spooled, and when to step again."""
        self._follow_clock(now_s)
        # After a long suspension, what is left of the older windows is closed as late readings are.
        self._next = max(self._next, self.timing.window_at(now_s) - 1)
        book = next(book for book in self.books if max(self._next, 0) in book.intake.windows)
        again_s: float = self.timing.close_s(self._next)
        if again_s <= now_s < again_s + STRAGGLER_S and book.intake.awaited(self._next):
            again_s += STRAGGLER_S
        elif again_s <= now_s:
            book.close(self._next)
            self._next += 1
            again_s = self.timing.close_s(self._next)
        again_s = min([again_s, *(due_s for book in self.books for due_s in self._report_late(book, now_s))])
        made = self._made.copy()
        self._made.clear()
        return made, again_s

    def _report_late(self, book: Book, now_s: float) -> list[float]:
        """Returns when each window that it leaves for later is due."""
        intake, last = book.intake, self._next - 1
        late = {w: since_s + LATE_GATHER_S for w, since_s in intake.changed.items() if w <= last}
        ripe = sorted(w for w in late if late[w] <= now_s or (w == last and not intake.awaited(w)))
        for window in ripe[:LATE_AT_ONCE_MAX]:
            book.report(window)
            del late[window]
        intake.forget(self._next - 2)
        return list(late.values())

    def flush(self) -> None:
        """Spools every open window as it stands. One that has not ended is sent only once it has."""
        for book in self.books:
            book.flush()

    def due(self, count: int, now_s: float, busy: set[tuple[int, int]]) -> list[Entry]:
        return self.spool.due(count, self.timing.window_at(now_s), busy)

    def settle(self, entries: list[Entry], receipt: Receipt) -> list[Entry]:
        """Records the outcomes, and returns the entries that were stored."""
        pairs = [pair for pair in zip(entries, receipt.outcomes, strict=True) if pair[1] is not Outcome.RETRY]
        self.assignment = receipt.assignment or self.assignment
        self.spool.settle(pairs, receipt.now_s)
        self.counters.update(outcome.value for outcome in receipt.outcomes)
        if Outcome.REFUSED in receipt.outcomes:
            self.notices.tell("refused", f"reports were refused, and are kept: {receipt.detail}")
        if Outcome.RETRY in receipt.outcomes:
            self.last_error = receipt.detail
        if pairs:
            self.notices.withdraw("uplink")
        return [entry for entry, outcome in pairs if outcome is Outcome.STORED]

    def unreachable(self, error: str) -> None:
        self.counters["failed_requests"] += 1
        self.last_error = error
        if self.spool.backlog() > 2 or (not self.vouched and self.counters["failed_requests"] > 20):
            self.notices.tell("uplink", f"reports are waiting in the spool: {error}")

    def judge_clock(self, origin: int, ahead_s: float | None) -> bool:
        """Takes one replica's verdict on the clock. Returns whether it has newly been vouched for."""
        if ahead_s is None or origin != self.clock.origin or self.clock.jump_s():
            return False
        if ahead_s:
            way = "ahead of" if ahead_s > 0 else "behind"
            self.notices.tell("clock", f"the clock is {abs(ahead_s):,.0f} s {way} a central node's: set it")
            return False
        self.notices.withdraw("clock")
        if self.vouched:
            return False
        self.spool.vouch(origin)
        return True

    def withheld(self) -> int:
        return sum(self.spool.waiting().values()) - self.spool.backlog()

    def _follow_clock(self, now_s: float) -> bool:
        jump_s = self.clock.jump_s()
        if jump_s:
            self.flush()
            self.clock, self.books, self._next = Clock(), [], self.timing.window_at(now_s)
            self._jumped_s = now_s
            self.follow(self._file)
            self.notices.tell("jump", f"the clock jumped by {jump_s:+,.0f} s")
        return bool(jump_s)
