"""Delivers the spool: live reports at once and hedged, the backlog in batches between windows."""

import asyncio
import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import accumulate
from typing import NamedTuple

from vicinal.aio import Background, Signal, first_good
from vicinal.core.errors import Unavailable
from vicinal.core.reports import coap
from vicinal.core.reports.hedging import HEDGE_S_MAX
from vicinal.core.reports.report import (
    BATCH_REPORTS_MAX,
    FORMAT,
    HOLD_WINDOWS,
    REPORT_BYTES_MAX,
    SKEW_S_MAX,
    Batch,
    Outcome,
    Receipt,
    without_parts,
)
from vicinal.core.sensors.roster import MEANS_FORMAT
from vicinal.gateway.clock import Clock
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.uplink.backlog_order import BacklogOrder
from vicinal.gateway.uplink.datagrams import Challenged, Silent, TooLong, UseHttps
from vicinal.gateway.uplink.http import LARGE_BYTES, LIVE_S, REQUEST_S_MAX, Link
from vicinal.gateway.uplink.receipts import TurnedAway
from vicinal.gateway.uplink.replica_selection import (
    QUIET_AFTER_S_MAX,
    RETRY_S_MAX,
    STANDBY_S,
    Router,
    retry_s,
    until_quiet_s,
)
from vicinal.gateway.uplink.send_budget import Need
from vicinal.gateway.uplink.transport_choice import TransportChoice, Via
from vicinal.gateway.uplink.udp_exchange import Resending

LIVE_AT_ONCE_MAX = 4
RETRY_AFTER_S_MAX = 60.0
RECENT_S = 1.0
"""How long batches of a gap's newest reports keep going. Nodes that hung leave batches small."""
PATIENCE_S_MAX = 10.0
SLOWEST_TRY = 10
HOLD_POLL_S = 0.25
ORDER_GAP_S, LISTING_S = 1.0, 60.0
UNJUDGED_S_MAX = 60.0
"""After so long without an answer the clock may have drifted, which is found out before any report goes."""
CHALLENGES_MAX = 2
SLOW_SPARE_S = 35.0
"""After a late receipt for a datagram. A node cannot see a queue in the network, and so cannot tell of it."""


class _Sent(NamedTuple):
    batch: Batch
    entries: list[Entry]
    clock: Clock
    notices: dict[str, str]
    started_s: float


class Uplink:
    def __init__(
        self,
        core: GatewayCore,
        link: Link,
        tasks: Background,
        held: Callable[[], bool],
        on_stored: Callable[[Entry], None] | None,
        on_receipt: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_receipt` takes up a receipt's schedule, before any further report is sent."""
        self._on_receipt, self._nodes_format = on_receipt, MEANS_FORMAT
        self.link = link
        self.router = Router(link.replicas, core.file.patience_s)
        self._core, self._tasks, self._held, self._on_stored = core, tasks, held, on_stored
        self._live: set[tuple[int, int]] = set()
        self._uploading: set[tuple[int, tuple[int, int]]] = set()
        """The large live reports that are on their way, each with its replica. A copy would slow them."""
        self._recent: set[tuple[int, int]] = set()
        """The reports that `_send_recent` has on their way."""
        self._probing: set[tuple[int, Via]] = set()
        self._wake = asyncio.Event()
        self._not_before_s = 0.0
        self._batch_size = BATCH_REPORTS_MAX
        self._backlog = BacklogOrder()
        self._live_failed, self._recovered = False, Signal()
        self._returning = True
        """It has just started or long had no answer, and those since have left its clock in doubt."""
        self._turning_away: set[int] = set()
        self._listing_until_s, self._telling = 0.0, False
        self._random = random.SystemRandom()  # forked gateways must not share their jitter
        self._choice = TransportChoice(link, self.router, self._random.random)

    def relink(self, link: Link) -> None:
        if not self.link.datagrams.any_open():
            link.datagrams.doubt()
        self.link.close()
        self.link, self.router = link, Router(link.replicas, self.router.patience_s)
        self._choice = TransportChoice(link, self.router, self._random.random)

    def send(self, entry: Entry) -> None:
        """Takes a report that has just been spooled."""
        newest = all(entry.window > window for window, _ in self._live)
        if self._is_live(entry) and (newest or len(self._live) < LIVE_AT_ONCE_MAX):
            self._live.add(entry.key)
            self._tasks.spawn(self._deliver_live(entry))
        else:
            self.wake()

    def wake(self) -> None:
        self._wake.set()

    def warm(self) -> None:
        """Opens the connections that the next close will need. An empty batch is the probe."""
        link, due = self.link, [(each, Via.HTTPS) for each in self.link.unused()]
        if not link.sparing:
            link.trim(self.router.order()[:2])
        if not link.sparing or link.datagrams.any_open():
            due += self._choice.to_probe()
        if (due := [each for each in dict.fromkeys(due) if each not in self._probing]) and not self._held():
            self._probing.update(due)
            for replica, via in due:
                self._tasks.spawn(self._probe(replica, via))

    async def _probe(self, replica: int, via: Via) -> None:
        datagrams, router, began_s = self.link.datagrams, self.router, time.monotonic()
        await self._ask(replica, [], urgent=True, via=via)
        if via is Via.DATAGRAM and datagrams is self.link.datagrams:
            answering = datagrams.https_s(replica) > began_s - STANDBY_S
            datagrams.probed(replica, seems_up=answering and not router.is_down(replica))
            datagrams.hang_up(but=router.order()[0])
        self._probing.discard((replica, via))

    async def run(self) -> None:
        """Gets the clock verified, then drains the backlog, for ever.

        It calls at once even with a verified clock, as nodes wait only for gateways that they know are back.
        """
        core, failures = self._core, 0
        if core.clock_check.verified and not self._held():
            self._tasks.spawn(self._race([], Need.RETRY))
        while True:
            self._wake.clear()
            if core.clock_check.verified and core.spool.backlog() <= len(self._live):
                self._backlog = BacklogOrder()
                await self._wake.wait()
            elif self._held():
                await asyncio.sleep(HOLD_POLL_S)
            elif core.clock_check.verified and (pause_s := self._backlog_pause_s()) > 0:
                await asyncio.sleep(pause_s)
            elif (pause_s := self._budget_pause_s()) > 0:
                await self._recovered.wait(pause_s)
            elif await (self._drain() if core.clock_check.verified else self._race([], Need.RETRY)):
                failures = 0
            else:
                failures += 1
                replicas = len(self.router.order_for_backlog())
                if self._backlog.should_pause(replicas) or not core.clock_check.verified:
                    # Asking again soon mends no clock, and a whole city's may have jumped at once.
                    tries = SLOWEST_TRY if core.clock.error_s else failures
                    await self._recovered.wait(retry_s(tries, self._random.random()))

    def until_quiet_s(self) -> float:
        router, timing = self.router, self._core.timing
        return until_quiet_s(time.time(), timing, self._random.random(), router.patience_s, router.busy_s())

    def _budget_pause_s(self) -> float:
        """Until a request other than a new report may go."""
        choice = self._choice
        wait_s = choice.budget.wait_s(Need.RETRY) if choice.takes_datagram(choice.order()[0]) else 0.0
        return wait_s and wait_s * (0.7 + 0.6 * self._random.random()) + 0.01

    def _backlog_pause_s(self) -> float:
        return max(self.until_quiet_s(), self._not_before_s - time.monotonic())

    async def _drain(self) -> bool:
        """Sends one batch. It is never hedged, since nobody is waiting for it."""
        backlog = self._backlog
        entries = self._core.outbox.due(
            self._batch_size, time.time(), backlog.stuck.keys() | self._live | self._recent
        )
        if not entries:
            if not backlog.stuck:
                await asyncio.sleep(1.0)
            backlog.give_second_chance()
            return True
        order, started_s = self.router.order_for_backlog(), time.monotonic()
        stored = self._core.counters["stored"]
        replica, sizes = order[backlog.turn % len(order)], [len(entry.report) for entry in entries]
        entries = entries[: self._choice.backlog_count(replica, sizes, self._core.spool.backlog())]
        settled = await self._offer(replica, entries, urgent=False)
        slow = time.monotonic() - started_s > REQUEST_S_MAX / 2
        if settled:
            backlog.settled([entry.key for entry in entries])
        else:
            overtaken = slow and len(entries) == 1 and self._core.counters["stored"] > stored
            backlog.failed([entry.key for entry in entries], len(order), settled is not None or overtaken)
        # Smaller batches get through a link that is too slow for full ones.
        self._batch_size = max(len(entries) // 2, 1) if slow else min(2 * self._batch_size, BATCH_REPORTS_MAX)
        return bool(settled)

    def _is_live(self, entry: Entry) -> bool:
        return 0 <= time.time() - self._core.timing.close_s(entry.window) < LIVE_S

    def _is_newest(self, entry: Entry) -> bool:
        return all(entry.window >= window for window, _ in self._live)

    async def _deliver_live(self, entry: Entry) -> None:
        failures = 0
        try:
            while (
                entry.key in self._live and self._is_live(entry) and self._core.clock.origin == entry.origin
            ):
                if self._held() or not self._core.clock_check.verified:
                    await asyncio.sleep(HOLD_POLL_S)
                elif failures and self._live_failed and not self._is_newest(entry):
                    # The newest finds out when the nodes are back. With short windows, many are live.
                    await self._recovered.wait(RETRY_S_MAX)
                elif failures and (pause_s := self._budget_pause_s()) > 0:
                    await self._recovered.wait(pause_s)
                elif await self._race([entry], Need.RETRY if failures else Need.NEW_REPORT):
                    return
                else:
                    failures, self._live_failed = failures + 1, True
                    self.link.stop_sparing()
                    older = sum(window < entry.window for window, _ in self._live)
                    await asyncio.sleep(retry_s(failures + older, self._random.random()))
        finally:
            self._live.discard(entry.key)
            self.wake()

    def _note_recovery(self, replica: int, stored: bool) -> None:
        """Nodes that take reports again wait only seconds for the missed ones, before they estimate.

        The request may have outlasted its race, as at a node that was paused.
        """
        if stored and self._live_failed:
            self._live_failed, self._backlog = False, BacklogOrder()
            self._recovered.fire()
            self._tasks.spawn(self._send_recent(replica))

    async def _send_recent(self, replica: int) -> None:
        """Offers a gap's newest reports once, even around a close, as the live window's alerts need them.

        Nodes that are crowded, or slow to publish, have no time for that.
        """
        core, router = self._core, self.router
        if self._recent or self.link.sparing or router.patience_s > QUIET_AFTER_S_MAX:
            return
        end = core.timing.window_at(time.time())
        due = core.spool.due_in(range(end - 1 - HOLD_WINDOWS, end), self._live | core.outbox.withdrawn)
        self._recent = {entry.key for entry in due}
        count, until_s = self._batch_size, time.monotonic() + RECENT_S
        while due and time.monotonic() < until_s:
            sizes = accumulate(len(entry.report) for entry in due[:count])
            fitting = max(sum(size <= REPORT_BYTES_MAX for size in sizes), 1)
            fitting = self._choice.backlog_count(replica, [len(each.report) for each in due[:fitting]], 0)
            if not await self._offer(replica, due[:fitting], urgent=False):
                break
            due, count = due[fitting:], min(2 * count, BATCH_REPORTS_MAX)
        self._recent = set()
        self.wake()

    async def _race(self, entries: list[Entry], need: Need) -> bool:
        """A hedged request. The losers run on, because cancelling one would close its connection.

        Silence may mean that datagrams are blocked, so a hedge takes HTTPS where that costs little. If no
        datagram has had an answer by the end, the last attempt dials for it.
        """
        link, router, unanswered, began_s = self.link, self.router, list[int](), time.monotonic()
        choice, datagrams, by_https = self._choice, link.datagrams, list[int]()
        by_datagram = choice.takes_datagram((order := choice.order())[0])
        hedge_s = router.datagram_hedge_s() if by_datagram else router.hedge_s(link.sparing)

        async def hedge(replica: int) -> int | None:
            ways = choice.for_hedge(replica, unanswered, by_https)
            by_https.extend(each for each, via in ways if via is Via.HTTPS)
            # Whatever the budget, a new report tries two replicas, so that no one node's death holds it up.
            is_owed = need is Need.NEW_REPORT and replica == order[1]
            its_need = need if is_owed else Need.RETRY if choice.silences else Need.HEDGE
            tries = [partial(attempt, each, via, its_need) for each, via in ways]
            return await first_good(self._tasks, tries, lambda won: won is not None)

        async def last_resort() -> int | None:
            replica = choice.last_resort(order, by_https, began_s)
            return None if replica is None else await attempt(replica, Via.HTTPS)

        async def attempt(replica: int, via: Via, need: Need = need) -> int | None:
            large = {(replica, entry.key) for entry in entries if len(entry.report) >= LARGE_BYTES}
            if large & self._uploading:
                return None
            unanswered.append(replica)
            self._uploading |= large
            settled = await self._offer(replica, entries, urgent=True, via=via, need=need)
            self._uploading -= large
            unanswered.remove(replica)
            return replica if settled else None

        patience_s = min(4 * hedge_s, RETRY_S_MAX)
        attempts = [partial(attempt, order[0], Via.BEST), *(partial(hedge, each) for each in order[1:])]
        if by_datagram:
            attempts.append(partial(last_resort))
        try:
            winner = await first_good(self._tasks, attempts, lambda won: won is not None, hedge_s, patience_s)
        except Unavailable:
            return False
        if winner is None:
            return False
        choice.silences = 0
        for overtaken in set(unanswered).intersection(order[: order.index(winner)]):
            router.failed(overtaken, time.monotonic())
        if by_datagram and datagrams.is_waiting(order[0]) and datagrams.https_s(winner) >= began_s:
            datagrams.doubt(began_s)
        return True

    async def _offer(
        self, replica: int, entries: list[Entry], urgent: bool, via: Via = Via.BEST, need: Need = Need.RETRY
    ) -> bool | None:
        """As `_ask`, but after a long silence the clock is judged first, if the replica will do that."""
        clock = self._core.clock
        if entries and self._is_returning():
            if await self._ask(replica, [], False, via, need) is None and replica not in self._turning_away:
                return None
            if clock.doubted or self._core.clock is not clock:
                return False
        return await self._ask(replica, entries, urgent, via, need)

    def _is_returning(self) -> bool:
        return self._returning or self._core.clock.unjudged_s() > UNJUDGED_S_MAX

    async def _ask(
        self, replica: int, entries: list[Entry], urgent: bool, via: Via = Via.BEST, need: Need = Need.RETRY
    ) -> bool | None:
        """One request. Whether the replica agreed with our clock and settled every report, if it answered."""
        core, router, link = self._core, self.router, self.link
        if replica >= link.replicas:
            return False
        core.counters["requests"] += 1
        asked_s, relied_on = time.monotonic(), self._choice.takes_datagram(replica)
        self._turning_away.discard(replica)
        try:
            if not (exchange := await self._exchange(link, replica, entries, urgent, via, need)):
                return False
        except Unavailable as error:
            # Silence on a path in doubt, or from a replica that has answered since, says nothing of it.
            if not isinstance(error, Silent) or (relied_on and link.datagrams.https_s(replica) <= asked_s):
                self._note_failure(router, replica, error, asked_s)
            return None
        (batch, entries, clock, notices, started_s), receipt = exchange
        router.ended(replica, time.monotonic() - asked_s, answered=True)
        now_s, router.patience_s = time.monotonic(), min(receipt.patience_s, PATIENCE_S_MAX)
        router.told_hedge_s = receipt.hedge_s
        core.notices.heard(notices)
        core.tally.losses.heard()
        returning = self._is_returning()
        held_s = receipt.held_s if 0 < receipt.held_s <= now_s - started_s else 0.0
        ahead_s = clock.judge(batch.sent_s + held_s, now_s - started_s - held_s, receipt.now_s)
        core.clock_check.follow_retractions(receipt, clock, ahead_s)
        self._judge(clock, replica, ahead_s, abs(batch.sent_s - receipt.gateways_s) <= SKEW_S_MAX)
        self._returning = returning and core.clock.doubted
        ordered = core.outbox.is_new_order(receipt) or core.outbox.is_new_plan(receipt)
        for entry in core.outbox.settle(entries, receipt):
            if self._on_stored:
                self._on_stored(entry)
        self._nodes_format = receipt.format
        self._on_receipt()
        self._answer_order(replica, receipt)
        if ordered and core.spool.backlog():
            self.wake()
        settled = Outcome.RETRY not in receipt.outcomes and (
            bool(entries) or (ahead_s == 0 and core.clock is clock)
        )
        if settled:
            self._live.difference_update(entry.key for entry in entries)
            self._choice.budget.earn(now_s - started_s)
        if receipt.retry_after_s > 0:
            self._hold_back(receipt.retry_after_s, backlog=not urgent, connections=settled)
        if urgent and settled:
            router.answered(replica, now_s, now_s - started_s, stored=bool(entries))
            self._note_recovery(replica, stored=bool(entries))
        elif urgent:
            router.failed(replica, now_s)
        return settled

    def _note_failure(self, router: Router, replica: int, error: Unavailable, asked_s: float) -> None:
        router.failed(replica, time.monotonic())
        router.ended(replica, time.monotonic() - asked_s, answered=False)
        self._core.outbox.unreachable(str(error))
        if isinstance(error, TurnedAway):
            self._turning_away.add(replica)

    async def _exchange(
        self, link: Link, replica: int, entries: list[Entry], urgent: bool, via: Via, need: Need
    ) -> tuple[_Sent, Receipt] | None:
        """None if nothing may be sent. Each try has a batch of its own, so that its time is fresh."""
        choice = self._choice
        if via is Via.DATAGRAM or (via is Via.BEST and choice.takes_datagram(replica)):
            try:
                return await self._by_datagram(link, replica, entries, urgent, need)
            except TooLong:
                choice.too_long_s = time.monotonic() if urgent else choice.too_long_s
            except UseHttps:
                if via is Via.DATAGRAM or (urgent and choice.prefers_another(replica)):
                    return None
        await link.connect(replica, self.router.patience_s)
        sent = self._prepare(entries, urgent)
        return (sent, await link.post(replica, sent.batch)) if sent else None

    async def _by_datagram(
        self, link: Link, replica: int, entries: list[Entry], urgent: bool, need: Need
    ) -> tuple[_Sent, Receipt] | None:
        """Raises `UseHttps`."""
        router, datagrams, was_open = self.router, link.datagrams, link.datagrams.is_open(replica)
        if sum(len(entry.report) for entry in entries) > coap.BODY_BYTES_MAX:
            raise TooLong
        budget, known = self._choice.budget, bool(entries) or was_open

        def resending() -> Resending:
            return Resending(
                router.resend_gaps_s(self._random.random(), known), lambda: budget.spend(Need.COPY)
            )

        if need is Need.NEW_REPORT:
            datagrams.give_up(replica, HEDGE_S_MAX)
        for challenges in range(1 + CHALLENGES_MAX):
            has_turn = await datagrams.take_turn(replica, max(router.hedge_s(), 2 * router.patience_s))
            if not has_turn or (was_open and not self._choice.takes_datagram(replica)):
                break
            if not (sent := self._prepare(entries, urgent)) or (entries and not sent.entries):
                return None
            if not challenges and not budget.spend(need):
                return None
            with suppress(Challenged):
                receipt = await datagrams.post(replica, sent.batch, resending)
                if time.monotonic() - sent.started_s > HEDGE_S_MAX and not self._choice.is_small():
                    link.spare(SLOW_SPARE_S)
                return sent, receipt
        if self._choice.takes_datagram(replica) and not self._choice.is_cheap(replica):
            return None
        raise UseHttps

    def _prepare(self, entries: list[Entry], urgent: bool) -> _Sent | None:
        core = self._core
        if self._held() or (entries and not core.clock_check.verified):  # A proof can end within a race.
            return None
        # Another request may have delivered a live report meanwhile.
        entries = [entry for entry in entries if not urgent or entry.key in self._live]
        entries = [entry for entry in entries if entry.key not in core.outbox.withdrawn]
        clock, notices = core.clock, core.notices.current()
        backlog, reports = max(core.spool.backlog() - len(entries), 0), [e.report for e in entries]
        reports = reports if self._nodes_format >= FORMAT else list(map(without_parts, reports))
        texts = list(notices.values())
        batch = Batch(
            core.gateway,
            time.time(),
            reports,
            backlog,
            texts,
            core.plan,
            FORMAT,
            core.withheld(),
            core.outbox.named_schedule,
            steady=core.clock_check.steady,
            jumped_s=core.clock_check.jumped_s(),
            dropped=core.dropped(),
            guesses=core.notices.guesses,
            periods=list(core.clock_check.periods().values())
            if time.monotonic() < self._listing_until_s
            else None,
            acknowledged=core.spool.acknowledged,
            newest=core.outbox.newest,
            newest_made_s=core.outbox.newest_made_s,
            proof=core.outbox.proof_to_show(core.file),
        )
        return _Sent(batch, entries, clock, notices, time.monotonic())

    def _answer_order(self, replica: int, receipt: Receipt) -> None:
        """The operator waits to hear what is withheld, so the node with the order is told each second."""

        async def tell() -> None:
            await asyncio.sleep(ORDER_GAP_S)
            self._telling = False
            await self._ask(replica, [], urgent=False)

        if receipt.shifts_s is None:
            return
        self._listing_until_s = time.monotonic() + LISTING_S
        if not self._telling:
            self._telling = True
            self._tasks.spawn(tell())

    def _judge(self, clock: Clock, replica: int, ahead_s: float | None, with_others: bool) -> None:
        """When one replica finds fault with a proved clock, the others are asked at once."""
        core, doubted, replicas = self._core, clock.doubted, self.link.replicas
        if (
            core.clock_check.judge(clock.origin, ahead_s, replica, replicas, with_others)
            or core.clock is not clock
        ):
            self.wake()
        elif clock.doubted and not doubted:
            for other in set(range(replicas)) - {replica}:
                self._tasks.spawn(self._ask(other, [], urgent=False))

    def _hold_back(self, asked_s: float, backlog: bool, connections: bool) -> None:
        """A receipt that leaves nothing to retry, and yet asks for a pause, comes from a crowded node."""
        pause_s = min(asked_s, RETRY_AFTER_S_MAX) * (1 + self._random.random())
        if backlog:
            self._not_before_s = time.monotonic() + pause_s
        if connections:
            self.link.spare(pause_s)
