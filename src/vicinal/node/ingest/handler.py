"""`POST /v1/reports`: checks a gateway's batch, and acknowledges what a majority has on disk."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.report import (
    BATCH_REPORTS_MAX,
    SKEW_S_MAX,
    Batch,
    Outcome,
    Receipt,
    decode_report,
)
from vicinal.core.reportcheck import check_report
from vicinal.node.cluster.config_state import ConfigState
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.ingest.orders import GatewayOrders
from vicinal.node.ingest.routing_table import Routes
from vicinal.replication.clock import AgreedClock
from vicinal.replication.store import StoredReport
from vicinal.schema.upstream import GatewayStatus
from vicinal.site.auth.tokens import Access
from vicinal.site.site import Site

BEHIND_S_MAX = 30.0
"""A batch that claims to have been sent longer ago than this comes from a slow clock."""
LIVE_WINDOWS = 2
RETRY_S = 1.0
NOTICES_MAX = 8
NOTICE_CHARACTERS_MAX = 300
STATUS_MEMORY_S = 120.0
_decode = msgspec.msgpack.Decoder(Batch).decode
_encode = msgspec.msgpack.Encoder().encode


Reply = Callable[[int, bytes], None]
"""Takes the answer's status and body: a `Receipt`, or text if the batch as a whole fails."""
UNKNOWN_TOKEN = HTTPStatus.UNAUTHORIZED, b"send the gateway's own token as `Authorization: Bearer TOKEN`"


@dataclass(slots=True)
class _Submission:
    """A batch that waits for the writes of its reports. It has no task of its own, as that costs more."""

    batch: Batch
    reply: Reply
    outcomes: list[Outcome]
    writes: dict[asyncio.Task[None], list[int]]
    """The places of the reports that each unfinished write holds."""
    detail: str = ""
    retry_s: float = RETRY_S


class _NoRoom(Unavailable):
    """The rest of the batch is backlog too, so it is not even read."""

    def __init__(self, retry_s: float) -> None:
        super().__init__("live windows go first; send the backlog again later")
        self.retry_s = retry_s


class Ingest:
    def __init__(
        self,
        site: Site,
        access: Access,
        clock: AgreedClock,
        forwarder: Forwarder,
        routes: Routes,
        registry: ConfigState,
        orders: GatewayOrders,
    ) -> None:
        self._site = site
        self._access = access
        self._clock = clock
        self._forwarder = forwarder
        self._routes = routes
        self._registry = registry
        self.orders = orders
        self._statuses: dict[str, GatewayStatus] = {}
        self._outcomes = Counter(dict.fromkeys(Outcome, 0))

    @property
    def counters(self) -> dict[str, int]:
        return {f"reports_{each}": count for each, count in self._outcomes.items()}

    def gateway_statuses(self) -> list[GatewayStatus]:
        since_s = (self._clock.now_s(monotonic_s()) or 0.0) - STATUS_MEMORY_S
        return [status for status in self._statuses.values() if status.heard_s > since_s]

    async def submit(self, authorization: str | None, body: bytes) -> tuple[int, bytes]:
        """`take`, for a caller that waits."""
        if (gateway := self._access.gateway(authorization)) is None:
            return UNKNOWN_TOKEN
        answers: asyncio.Queue[tuple[int, bytes]] = asyncio.Queue()
        self.take(gateway, body, lambda *answer: answers.put_nowait(answer))
        return await answers.get()

    def identify(self, authorization: str, new_connection: bool) -> tuple[str, int] | None:
        """The gateway that the header proves, and its rank in the order of reading."""
        gateway = self._access.gateway(authorization)
        if gateway is not None and new_connection:
            self._forwarder.connected(gateway)
        return None if gateway is None else (gateway, self._forwarder.rank(gateway))

    def take(self, gateway: str, body: bytes, reply: Reply) -> None:
        """Calls `reply` once: now, or when every report has been stored or has failed."""
        try:
            batch = _decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            return reply(HTTPStatus.BAD_REQUEST, f"not a batch of reports: {error}".encode())
        if batch.gateway != gateway:
            return reply(HTTPStatus.FORBIDDEN, f"this token belongs to gateway {gateway!r}".encode())
        if len(batch.reports) > BATCH_REPORTS_MAX:
            text = b"a batch holds %d reports at most" % BATCH_REPORTS_MAX
            return reply(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, text)
        if not math.isfinite(batch.sent_s):
            return reply(HTTPStatus.BAD_REQUEST, b"sent_s must be a time")
        at_s = monotonic_s()
        self._clock.hear_gateway(gateway, batch.sent_s, at_s)
        self._registry.hear_gateway(gateway, batch.plan, batch.proof)
        if (now_s := self._clock.now_s(at_s)) is None:
            text = b"no majority: no peer has vouched for this node's clock"
            return reply(HTTPStatus.SERVICE_UNAVAILABLE, text)
        if not batch.reports and self._forwarder.stands_aside():
            # A gateway moves back to its first choice as soon as that answers an empty batch.
            return reply(HTTPStatus.SERVICE_UNAVAILABLE, b"this node is warming up; use its peers")
        submission = _Submission(batch, reply, [Outcome.RETRY] * len(batch.reports), {})
        self._store(submission, now_s)
        for write in submission.writes:
            write.add_done_callback(partial(self._written, submission))
        return None if submission.writes else self._answer(submission)

    def _store(self, submission: _Submission, now_s: float) -> None:
        batch, refusal = submission.batch, ""
        skew_s = batch.sent_s - now_s
        if not -BEHIND_S_MAX <= skew_s <= SKEW_S_MAX:
            submission.detail = f"the gateway's clock is off by {skew_s:+.1f} s"
            self._note(batch, now_s, submission.detail)
            return
        for place, body in enumerate(batch.reports):
            try:
                for write in self._dispatch(batch, body, now_s):
                    submission.writes.setdefault(write, []).append(place)
                submission.outcomes[place] = Outcome.STORED
            except InputError as error:
                submission.outcomes[place] = Outcome.REFUSED
                submission.detail = refusal = str(error)
            except _NoRoom as error:
                submission.detail, submission.retry_s = submission.detail or str(error), error.retry_s
                break
            except Unavailable as error:
                submission.detail = submission.detail or str(error)
        self._note(
            batch, now_s, f"a report was refused: {refusal}" if refusal else self._routes.trouble(batch)
        )

    def _written(self, submission: _Submission, write: asyncio.Task[None]) -> None:
        places = submission.writes.pop(write)
        if failure := Unavailable("this node is stopping") if write.cancelled() else write.exception():
            submission.detail = submission.detail or str(failure)
            for place in places:
                submission.outcomes[place] = Outcome.RETRY
        if not submission.writes:
            self._answer(submission)

    def _answer(self, submission: _Submission) -> None:
        submission.reply(
            *self._receipt(submission.batch, submission.outcomes, submission.detail, submission.retry_s)
        )

    def _dispatch(self, batch: Batch, body: bytes, now_s: float) -> list[asyncio.Task[None]]:
        """Raises `InputError` if the report can never be stored, and `Unavailable` if not now."""
        settings, forwarder = self._site.shared, self._forwarder
        timing, gateway, decoded = self._site.settings.timing, batch.gateway, decode_report(body)
        window = decoded.window
        route = self._routes.of(batch, decoded)
        age_s = now_s - timing.close_s(window)
        live = age_s < LIVE_WINDOWS * timing.window_s
        too_old = age_s > settings.lateness_days * 86_400
        if not (live or too_old) and (retry_s := max(map(forwarder.backlog_pause_s, route.owners))):
            raise _NoRoom(retry_s)
        check_report(decoded, route.facts, timing, self._site.widest_kinds)
        if age_s < -SKEW_S_MAX:
            raise Unavailable("the report's window has not closed yet")
        if too_old:
            raise InputError(f"late data is accepted for {settings.lateness_days} days, and this is older")
        self._registry.admit(window)
        report = StoredReport.of(window, body)
        if live:
            forwarder.send_halo(report, gateway)
        return [forwarder.store(cell, [(report, gateway)]) for cell in route.owners]

    def _note(self, batch: Batch, now_s: float, ours: str) -> None:
        notices = [
            notice[:NOTICE_CHARACTERS_MAX] for notice in (ours, *batch.notices[:NOTICES_MAX]) if notice
        ]
        if notices or batch.backlog > 0:
            self._statuses[batch.gateway] = GatewayStatus(batch.gateway, now_s, batch.backlog, notices)
        else:
            self._statuses.pop(batch.gateway, None)

    def _receipt(
        self, batch: Batch, outcomes: list[Outcome], detail: str, retry_s: float
    ) -> tuple[int, bytes]:
        for each in outcomes:
            self._outcomes[each] += 1
        status, retry_s = HTTPStatus.OK, retry_s * (Outcome.RETRY in outcomes)
        if Outcome.RETRY in outcomes:
            status = HTTPStatus.SERVICE_UNAVAILABLE
        elif Outcome.REFUSED in outcomes:
            status = HTTPStatus.UNPROCESSABLE_ENTITY
        now_s = self._clock.now_s(monotonic_s()) or 0.0
        plan = self._site.newest.number
        orders = self._routes.assignment(batch), self.orders.releases(batch), self.orders.resend()
        return status, _encode(Receipt(now_s, outcomes, detail, retry_s, plan, *orders))
