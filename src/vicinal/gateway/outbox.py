"""Which spooled reports are due, and what the nodes' receipts say of them and ask of the gateway."""

import math
import time
from dataclasses import dataclass

from vicinal.core.reports.report import Assignment, ChainProof, Outcome, Receipt
from vicinal.core.sensors.schedule import Schedule
from vicinal.gateway.clock_check import ClockCheck
from vicinal.gateway.notices import Notices, Tally
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.site.gateway_file import GatewayFile

STUCK_S, STUCK_TRIES = 120.0, 3
"""A report is stuck once it has failed for so long, and so often while the nodes took other requests."""
WATCHED_MAX = 256


@dataclass(slots=True)
class _Tries:
    since_s: float
    successes: int
    """The outbox's count of them at the last try."""
    count: int = 0


class Outbox:
    def __init__(
        self, file: GatewayFile, spool: Spool, tally: Tally, notices: Notices, clock_check: ClockCheck
    ) -> None:
        self._timing, self._spool, self._notices = file.timing, spool, notices
        self._counters, self._clock_check = tally.counts, clock_check
        self.last_error = ""
        self.assignment: Assignment | None = None
        self.schedule: Schedule | None = None
        """Both are from a receipt, until the service takes them up."""
        self.schedule_number = file.schedule.number if file.schedule and file.schedule.number > 1 else 0
        """The first is asked for at each start, since it has the settings that the nodes started with."""
        self.newest, self.newest_made_s = 0, 0.0
        """See `Batch`."""
        self.proof = ChainProof()
        self.site_level = 0
        """The highest `Receipt.level`."""
        self._answered_plan: int | None = None
        """The `Receipt.plan` of the last request, if it had one."""
        self.forked = False
        """`Receipt.forked`, until the service has heeded it."""
        self._held_at: int | None = None
        self.confirmed_s = -math.inf
        """When, by the monotonic clock, a node last stored a report and knew of no later terms."""
        self.withdrawn: set[tuple[int, int]] = set()
        """The keys of reports that were made by outdated terms, and must not be sent."""
        self._nodes_plan = self._successes = 0
        self._tries: dict[tuple[int, int], _Tries] = {}
        self._resent: set[tuple[float, float]] = set()

    @property
    def named_schedule(self) -> int:
        """The number that batches give. Nodes take no report of a window that a later schedule changes."""
        return self.schedule_number if self._held_at is None else self._held_at

    def hold_back_schedule(self, number: int | None) -> None:
        self._held_at = None if number is None else min(number, self.named_schedule)

    def due(self, count: int, now_s: float, busy: set[tuple[int, int]]) -> list[Entry]:
        """The next batch of the backlog."""
        entries = self._spool.due(count, self._timing.window_at(now_s), busy | self.withdrawn)
        first = min((entry.key for entry in entries), default=None)
        self._tries = {k: tries for k, tries in self._tries.items() if k in busy or (first and k >= first)}
        if first and (first in self._tries or len(self._tries) < WATCHED_MAX):
            tries = self._tries.setdefault(first, _Tries(time.monotonic(), self._successes))
            tries.count, tries.successes = tries.count + (self._successes > tries.successes), self._successes
        return entries

    def stuck(self) -> list[str]:
        """Says so if the backlog does not move."""
        latest_s = time.monotonic() - STUCK_S
        if not any(each.count >= STUCK_TRIES and each.since_s <= latest_s for each in self._tries.values()):
            return []
        if not (count := self._spool.backlog()):
            self._tries = {}
        return [f"its backlog of {count:,} reports has not drained: {self.last_error}"] if count else []

    def proof_to_show(self, file: GatewayFile) -> ChainProof | None:
        """`Batch.proof`"""
        if file.proof and file.plan > max(self.proof.plan, 1):
            return ChainProof(self.proof.plan, file.plan, file.proof)
        return None if not self.newest or self._answered_plan == self.proof.plan else self.proof

    def settle(self, entries: list[Entry], receipt: Receipt) -> list[Entry]:
        """Records the outcomes, and returns the entries that were stored."""
        pairs = [pair for pair in zip(entries, receipt.outcomes, strict=True) if pair[1] is not Outcome.RETRY]
        if receipt.forked:
            self.forked, self.assignment, self.schedule, self._held_at = True, None, None, None
            self.newest = self.schedule_number = self._nodes_plan = 0
        self._keep_proof(receipt)
        self.site_level = max(self.site_level, receipt.level)
        self.assignment = receipt.assignment or self.assignment
        if receipt.schedule and receipt.schedule.terms and receipt.schedule.number > self.schedule_number:
            self.schedule, self.schedule_number = receipt.schedule, receipt.schedule.number
        is_current = not self.schedule and receipt.schedule_number <= max(self.schedule_number, 1)
        if is_current and Outcome.STORED in receipt.outcomes:
            self.confirmed_s = time.monotonic()
        if self.is_new_plan(receipt):
            self._nodes_plan = receipt.plan
            self._spool.offer_refused()
        if receipt.plan > 1 and (receipt.plan, receipt.plan_made_s) > (self.newest, self.newest_made_s):
            self.newest, self.newest_made_s = receipt.plan, receipt.plan_made_s
        if receipt.resend and self.is_new_order(receipt):
            self._resent.add(receipt.resend)
            self._spool.resend(*receipt.resend)
        self._spool.settle(pairs, receipt.now_s)
        self._successes += len(pairs) == len(entries)
        for entry, _ in pairs:
            self._tries.pop(entry.key, None)
        if receipt.shifts_s:
            self._clock_check.release(receipt.shifts_s)
        self._counters.update(outcome.value for outcome in receipt.outcomes)
        if Outcome.REFUSED in receipt.outcomes:
            self._notices.tell("refused", f"reports were refused, and are kept: {receipt.detail}")
        if Outcome.RETRY in receipt.outcomes:
            self.last_error = receipt.detail
        if pairs:
            self._notices.withdraw("uplink")
        return [entry for entry, outcome in pairs if outcome is Outcome.STORED]

    def is_new_order(self, receipt: Receipt) -> bool:
        """A node repeats `resend` in every receipt."""
        return receipt.resend is not None and receipt.resend not in self._resent

    def _keep_proof(self, receipt: Receipt) -> None:
        self._answered_plan = receipt.plan
        if receipt.forked or (receipt.proof and receipt.proof.plan > self.proof.plan):
            self.proof = receipt.proof or ChainProof()

    def is_new_plan(self, receipt: Receipt) -> bool:
        """A new configuration may admit what the last one refused."""
        return receipt.plan > self._nodes_plan or receipt.forked

    def unreachable(self, error: str) -> None:
        self._answered_plan = None
        self._counters["failed_requests"] += 1
        self.last_error = error
        if self._spool.backlog() > 2 or (
            not self._clock_check.verified and self._counters["failed_requests"] > 20
        ):
            self._notices.tell("uplink", f"reports are waiting in the spool: {error}")

    def is_delivered(self) -> bool:
        """Whether the nodes have answered every report, but for those that are withheld on the disk."""
        return self._clock_check.verified and not (self._spool.backlog() or self._spool.unsaved_bytes())
