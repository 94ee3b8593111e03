"""Delivers a hub's reports to their cells' replicas, and keeps in touch with every node."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

import msgspec

from vicinal.aio import Background, first_good, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import (
    HUB_BATCH_REPORTS_MAX,
    LIVE_FIRST,
    REPORT_BYTES_MAX,
    Batch,
    Outcome,
    Receipt,
)
from vicinal.core.sensors.hub_list import BEAT_S, HubLists, Watermark
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.agenda import Route
from vicinal.hub.clock import HubClock
from vicinal.hub.nodes import Nodes, ShutOut
from vicinal.hub.reporting import Job

HEDGE_S = 1.0
"""After this long with no answer, the next replica is asked too."""
PATIENCE_S = 5.0
"""A node that has given no receipt for this long is sent no late reports, until it answers another call."""
HALO_S = 2.0
"""A node's watermark waits this long for other cells' reports, which its estimates use."""
LIVE_S, RETRY_GAP_S = 5.0, 0.25
"""A live window's reports are sent again for this long. Then its readings wait in the log."""
PUT_OFF_S = 20.0
"""Reports that a node puts off wait for their turn for this long. Older ones must not overtake them."""
SHUN_S = 10.0
"""A node that has failed or been slow is asked last for this long."""
EAGER_BEAT_S = 0.25
FINISHED_TOLD = 16
"""How many windows a watermark names. So many of the shortest can be live at once."""
NODES_REFUSED = "reports were refused by the nodes, and are kept"


@dataclass
class Delivered:
    failed: set[int] = field(default_factory=set)
    """The groups whose reports were not stored."""
    failed_routes: set[Route] = field(default_factory=set)
    """Their replicas."""
    stored_s: float = 0.0
    is_outdated: bool = False
    """Whether a node has other lists than the job's."""


class Uplink:
    def __init__(
        self, nodes: Nodes, clock: HubClock, tally: Tally, notices: Notices, status: Callable[[], Batch]
    ) -> None:
        """`status` gives a batch that has what the operator should know."""
        self._nodes, self._clock, self._tally, self._notices, self._status = (
            nodes,
            clock,
            tally,
            notices,
            status,
        )
        self._shunned_s: dict[str, float] = {}
        self._unanswered_s: dict[str, float] = {}
        """By node: when it was first called after its last receipt."""
        self._tasks = Background()
        self.heard_s = -math.inf
        """When a node last answered, by the monotonic clock."""
        self.confirmed = 0, -math.inf
        """The number of the lists that a node last called the newest, and when it was asked."""
        self.ahead: asyncio.Queue[str] = asyncio.Queue(1)
        """A node that has newer lists."""
        self.resends: set[tuple[float, float]] = set()
        self.retractions: set[tuple[int, int, int]] = set()
        """Both are all that receipts have ordered."""
        self.last_error = ""
        self.is_shut_out = False
        """Whether the last node that answered refused its token."""

    def ask_all(self) -> None:
        for node in self._nodes.names:
            self._ask(node)

    def _ask(self, node: str) -> asyncio.Task[Receipt]:
        return self._tasks.attempt(self._post(node, [], self._nodes.lists.number))

    def pass_window(self, window: int) -> None:
        """Sets `Watermark.passed`, and tells the nodes that do not know the window to be finished."""
        for node in self._nodes.names:
            if window != (old := self._nodes.watermarks.get(node, Watermark())).passed:
                # If the time has been set back, the later windows will close again.
                finished = tuple(each for each in old.finished if each <= window or window > old.passed)
                self._nodes.watermarks[node] = Watermark(window, finished)
                if window not in finished:
                    self._ask(node)

    def _finish_window(self, node: str, window: int) -> None:
        if window not in (old := self._nodes.watermarks.get(node, Watermark())).finished:
            self._nodes.watermarks[node] = Watermark(old.passed, (*old.finished, window)[-FINISHED_TOLD:])
            self._ask(node)

    async def refresh(self) -> HubLists:
        """Waits for a node that is `ahead`, and takes up its lists. Raises `Unavailable`."""
        node = await self.ahead.get()
        asked_s = self._clock.now().wall_s
        lists = await self._nodes.refresh(node)
        self.confirmed = lists.number, asked_s
        return lists

    def confirms(self, number: int, now_s: float) -> bool:
        """Whether a node has lately called the lists of this number the newest."""
        return self.confirmed[0] == number and self.confirmed[1] > now_s - 2 * BEAT_S

    async def run(self) -> None:
        """Each node has its own orders, so each is asked in turn."""
        asking: dict[str, asyncio.Task[Receipt]] = {}
        try:
            while True:
                for node in self._nodes.names:
                    if node not in asking or asking[node].done():
                        asking[node] = self._ask(node)
                    is_eager = not self._clock.proved_s() or self.heard_s < monotonic_s() - BEAT_S
                    await asyncio.sleep(EAGER_BEAT_S if is_eager else BEAT_S / len(self._nodes.names))
        finally:
            await self._tasks.stop()

    async def _post(self, node: str, reports: list[bytes], number: int) -> Receipt:
        now, basis, began_s = self._clock.now(), self._clock.basis, time.monotonic()
        sent_s = time.time()  # The machine's own time, so that it stays a witness of the nodes'.
        told, names = self._notices.current(), self._nodes.names
        batch = msgspec.structs.replace(
            self._status(), sent_s=sent_s, reports=reports, plan=number, steady=now.is_proved
        )
        self._unanswered_s.setdefault(node, monotonic_s())
        try:
            receipt = await self._nodes.post(node, batch)
        except Unavailable as error:
            self._shunned_s[node], self.last_error = monotonic_s() + SHUN_S, str(error)
            self._tally.counts["failed_requests"] += 1
            self.is_shut_out |= isinstance(error, ShutOut)
            raise
        took_s, self.heard_s = time.monotonic() - began_s, monotonic_s()
        self.is_shut_out = False
        self._unanswered_s.pop(node, None)
        self._clock.now()
        if basis is self._clock.basis and node in names:
            self._clock.hear_node(names.index(node), len(names), sent_s, took_s, receipt)
        self._notices.heard(told)
        self._tally.losses.heard()
        self._follow(node, receipt, now.wall_s)
        return receipt

    def _follow(self, node: str, receipt: Receipt, sent_s: float) -> None:
        if self._nodes.is_behind(receipt):
            self.confirmed = 0, -math.inf
            if not self.ahead.full():
                self.ahead.put_nowait(node)
        elif receipt.plan == self._nodes.lists.number:
            self.confirmed = receipt.plan, sent_s
        self.resends.update(filter(None, [receipt.resend]))
        self.retractions.update(receipt.retractions)
        if Outcome.RETRY in receipt.outcomes:
            self.last_error = receipt.detail

    async def deliver(self, job: Job, is_live: bool) -> Delivered:
        """With no reports it still asks a node, since newer lists may have a place for more."""
        result = Delivered(set(job.reports))
        batches = list(_batches(job)) or ([(tuple(self._nodes.names), [])] if len(job.unlisted) else [])
        until_s = monotonic_s() + (LIVE_S if is_live else 0.0)
        if not is_live:
            batches = [(tuple(filter(self._answers, replicas)), groups) for replicas, groups in batches]
        async with Background() as tasks:
            sends = [tasks.attempt(self._deliver(job, *each, until_s, result)) for each in batches]
            if is_live:
                await self._finish(job, sends, result)
            await asyncio.gather(*sends)
        result.failed_routes = _routes_of(job, result.failed)
        return result

    def _answers(self, node: str) -> bool:
        return monotonic_s() < self._unanswered_s.get(node, math.inf) + PATIENCE_S

    async def _finish(self, job: Job, sends: list[asyncio.Task[None]], result: Delivered) -> None:
        """Tells each node once its own cells' reports are stored, so that a dead cell delays no other."""
        pending = (await asyncio.wait(sends, timeout=HALO_S))[1] if sends else set()
        while True:
            owed = set[str]().union(*_routes_of(job, result.failed))
            for node in self._nodes.names:
                if node not in owed and not (result.is_outdated and owed):
                    self._finish_window(node, job.window)
            if not pending:
                return
            pending = (await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED))[1]

    async def _deliver(
        self, job: Job, replicas: Route, groups: list[int], until_s: float, result: Delivered
    ) -> None:
        async def ask(node: str) -> Receipt:
            own = [group for group in groups if group in result.failed]
            slow = asyncio.get_running_loop().call_later(HEDGE_S, self._shun, node)
            try:
                receipt = await self._post(node, [job.reports[each] for each in own], job.lists_number)
            finally:
                slow.cancel()
            self._note(job, own, receipt, result)
            return receipt

        def is_final(receipt: Receipt) -> bool:
            return result.is_outdated or Outcome.RETRY not in receipt.outcomes

        began_s = monotonic_s()
        while replicas and self._clock.now().is_proved:
            now_s, gap_s = monotonic_s(), RETRY_GAP_S
            attempts = [
                partial(ask, node)
                for node in sorted(replicas, key=lambda n: self._shunned_s.get(n, 0) > now_s)
            ]
            try:
                if is_final(
                    receipt := await first_good(self._tasks, attempts, is_final, HEDGE_S, PATIENCE_S)
                ):
                    return
                if receipt.detail == LIVE_FIRST:
                    until_s, gap_s = began_s + PUT_OFF_S, receipt.retry_after_s
            except Unavailable:
                pass
            if monotonic_s() >= until_s:
                return
            await asyncio.sleep(gap_s)

    def _shun(self, node: str) -> None:
        self._shunned_s[node] = monotonic_s() + SHUN_S

    def _note(self, job: Job, groups: list[int], receipt: Receipt, result: Delivered) -> None:
        stored = [
            group for group, each in zip(groups, receipt.outcomes, strict=True) if each is Outcome.STORED
        ]
        result.failed.difference_update(stored)
        result.is_outdated |= receipt.forked or receipt.plan > job.lists_number
        result.stored_s = max(result.stored_s, receipt.now_s)
        self._tally.counts["reports"] += len(stored)
        if (refused := receipt.outcomes.count(Outcome.REFUSED)) and not result.is_outdated:
            self._tally.losses.add(NODES_REFUSED, receipt.detail, refused)


def _routes_of(job: Job, groups: set[int]) -> set[Route]:
    return {job.index.groups[each].replicas for each in groups}


def _batches(job: Job) -> Iterator[tuple[Route, list[int]]]:
    by_replicas = defaultdict[Route, list[int]](list)
    for group in job.reports:
        by_replicas[job.index.groups[group].replicas].append(group)
    for replicas, groups in by_replicas.items():
        batch, size = list[int](), 0
        for group in groups:
            size += (own := len(job.reports[group]) + 8)
            if batch and (size > REPORT_BYTES_MAX or len(batch) == HUB_BATCH_REPORTS_MAX):
                yield replicas, batch
                batch, size = [], own
            batch.append(group)
        yield replicas, batch
