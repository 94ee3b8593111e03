"""`POST /v1/reports`: checks gateways' batches, and acknowledges what a majority has on disk.

Batches that come at about the same time go through each step together, since thousands come at a close.
Most take `PlainPath`. The path here is for any batch, and keeps an account of each.
"""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Callable
from functools import cache
from http import HTTPStatus

import msgspec

from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.reports.report import (
    BATCH_REPORTS_MAX,
    HUB_BATCH_REPORTS_MAX,
    LIVE_FIRST,
    Batch,
    Outcome,
    Report,
    decode_report,
    format_at,
)
from vicinal.core.reports.reportcheck import find_faults
from vicinal.core.sensors.groups import hub_of, title_of
from vicinal.node.cluster.member import Member
from vicinal.node.ingest.admission import Admission
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.ingest.http import UNKNOWN_TOKEN, Reply
from vicinal.node.ingest.late_edits import LateEdits, heard_among
from vicinal.node.ingest.plain import PADDING_BYTES_MAX, UNREADABLE, decode_batch
from vicinal.node.ingest.plain_path import PlainPath
from vicinal.node.ingest.quota import Quota
from vicinal.node.ingest.receipts import Receipts
from vicinal.node.ingest.routing_table import Route, Routes
from vicinal.node.ingest.statuses import GatewayStatuses
from vicinal.node.ingest.submission import OUTDATED, Arrival, Submission, skew_text
from vicinal.replication.clock import AgreedClock
from vicinal.replication.pack import Pack, StoredReport, packed
from vicinal.schema.upstream import GatewayStatus
from vicinal.site.auth.tokens import Access
from vicinal.site.site import Site

log = logging.getLogger(__name__)
LINGER_S_MIN, LINGER_S_A_GATEWAY, LINGER_S_MAX = 0.006, 2e-6, 0.04
"""A batch waits this long for others to share its steps, whose fixed cost is that of some fifty batches."""
ROUND_BATCHES, ROUND_BYTES = 512, 1 << 17
"""So much waits for no more. It holds the event loop for 5 to 15 ms."""
_encode = msgspec.msgpack.Encoder().encode


_NO_MAJORITY = b"no majority: no peer has confirmed this node's clock"
_UNCONFIRMED = b"this node is not yet sure of the time"


class _Offer(msgspec.Struct, gc=False):
    """One report of a submission."""

    submission: Submission
    place: int
    report: Report
    route: Route
    stored: StoredReport


class Ingest:
    def __init__(
        self,
        site: Site,
        access: Access,
        clock: AgreedClock,
        forwarder: Forwarder,
        routes: Routes,
        member: Member,
        receipts: Receipts,
        background: Background,
    ) -> None:
        self._site = site
        self._access = access
        self._clock = clock
        self._forwarder = forwarder
        self._routes = routes
        self._member = member
        self._receipts, self.orders = receipts, receipts.orders
        self._background = background
        self._late_edits = LateEdits(site, forwarder)
        self._quota = Quota(forwarder.is_waiting)
        self._queue: list[Arrival] = []
        self._queued_bytes = 0
        self._lingering: asyncio.TimerHandle | None = None
        self._statuses = GatewayStatuses(routes)
        self.admission = Admission(site, member)
        self._plain = PlainPath(
            member,
            self.admission,
            routes,
            forwarder,
            receipts,
            self._quota,
            self._statuses,
            self._late_edits,
        )
        self._writes: dict[asyncio.Future[None], list[_Offer]] = {}
        """The unfinished writes, each with the offers that wait for it."""
        self.stopping = False
        """If set, gateways are turned away, and so go to another node."""

    @property
    def counters(self) -> dict[str, int]:
        outcomes = {f"reports_{each}": count for each, count in self._receipts.outcomes.items()}
        return outcomes | {"reports_stored_plain": self._plain.stored}

    def is_idle(self) -> bool:
        """Whether every batch that it has taken is answered."""
        return not (self._queue or self._writes) and self._plain.is_idle()

    def gateway_statuses(self) -> list[GatewayStatus]:
        return self._statuses.recent(self._clock.now_s(monotonic_s()) or 0.0)

    def fallen_back(self) -> int:
        """How many gateways now bring their reports here over HTTPS, because their datagrams fail."""
        since_s = (self._clock.now_s(monotonic_s()) or 0.0) - 1.5 * self._site.settings.timing.window_s
        return self._statuses.fallen_back(since_s)

    async def submit(self, authorization: str | None, body: bytes) -> tuple[int, bytes]:
        """`take`, for a caller that waits."""
        if (gateway := self._access.gateway(authorization)) is None:
            return UNKNOWN_TOKEN
        answers: asyncio.Queue[tuple[int, bytes]] = asyncio.Queue()
        self.take(gateway, body, lambda *answer: answers.put_nowait(answer))
        return await answers.get()

    def identify(self, proof: str, new_connection: bool) -> tuple[str, int] | None:
        """The gateway whose token has this `bearer_proof`, and its rank in the order of reading."""
        gateway = self._access.gateway_with(proof)
        if gateway is not None and new_connection:
            self._forwarder.connected(gateway)
        return None if gateway is None else (gateway, self._forwarder.rank(gateway))

    def take(self, gateway: str, body: bytes, reply: Reply, waited_s: float = 0.0) -> None:
        """Calls `reply` once, when every report has been stored or has failed.

        `waited_s` is for how long the request has been on this machine.
        """
        self._take([Arrival(gateway, body, reply, waited_s)])

    def take_round(self, arrivals: list[Arrival]) -> None:
        """As `take`, for the datagrams that were read together."""
        for each in arrivals:
            if each.returned:
                self._forwarder.connected(each.gateway)
        self._take(arrivals)
        self.flush_if_full()

    def hurry(self) -> None:
        """As `flush`, but the replicas wait for no more either."""
        self.flush()
        self._forwarder.hurry()

    def flush_if_full(self) -> None:
        if len(self._queue) >= ROUND_BATCHES or self._queued_bytes >= ROUND_BYTES:
            self.flush()

    def _take(self, arrivals: list[Arrival]) -> None:
        if self.stopping:
            for each in arrivals:
                each.reply(HTTPStatus.SERVICE_UNAVAILABLE, b"this node is stopping")
            return
        if arrivals and not self._queue:
            self._lingering = asyncio.get_running_loop().call_later(self._linger_s(), self.flush)
        self._queue += arrivals
        for each in arrivals:
            self._queued_bytes += len(each.body)

    def _linger_s(self) -> float:
        node = self._forwarder.node
        gateways = sum(len(cell.gateways) for cell in self._site.newest.cells if node in cell.replicas)
        return min(max(LINGER_S_A_GATEWAY * gateways, LINGER_S_MIN), LINGER_S_MAX)

    def flush(self) -> None:
        """Passes on what has been taken."""
        queue, self._queue, self._queued_bytes, at_s = self._queue, [], 0, monotonic_s()
        if self._lingering:
            self._lingering.cancel()
        self._quota.release_published()
        if not (queue := queue and self._plain.take(queue, at_s)):
            return
        submissions = self._read(queue, at_s)
        if (now_s := self._clock.vouched_s(at_s)) is None:
            _turn_away(submissions, _NO_MAJORITY if self._clock.now_s(at_s) is None else _UNCONFIRMED)
            return
        if self._forwarder.stands_aside():
            # A gateway moves back to its first choice as soon as that answers an empty batch.
            _turn_away([each for each in submissions if _is_probe(each)], b"this node is warming up")
            submissions = [each for each in submissions if not _is_probe(each)]
        try:
            self._look_for_losses(submissions, now_s - (at_s - self._member.node.booted_s))
            self._store(self._admitted(self._offers(submissions, now_s), now_s), now_s)
        except Exception:
            log.exception("batches of reports could not be handled")
        self._statuses.note(submissions, now_s)
        for submission in submissions:
            if not submission.written:
                self._forwarder.hear_heartbeat(submission.batch.gateway, now_s)
        self._receipts.send([submission for submission in submissions if not submission.writes])

    def _read(self, queue: list[Arrival], at_s: float) -> list[Submission]:
        """Refuses bodies that are not batches, and notes what the rest say of time and configurations."""
        submissions, hear_clock, retry = [], self._clock.hear_gateway, [Outcome.RETRY]
        plan_max = self._site.newest.number if self._member.is_current() else -math.inf
        for arrival in queue:
            gateway, reply, waited_s = arrival.gateway, arrival.reply, arrival.waited_s
            if isinstance(batch := _read_batch(gateway, arrival.body), Batch):
                if arrival.is_fresh(batch.echo_held_s):
                    sent_s = batch.sent_s + waited_s
                    hear_clock(gateway, sent_s, at_s, batch.steady, batch.gained_s, batch.jumped_s)
                outcomes, current = retry * len(batch.reports), batch.plan <= plan_max
                submissions.append(Submission(batch, reply, outcomes, current, at_s - waited_s))
                if self._routes.has_given_up(batch.newest, batch.newest_made_s):
                    submissions[-1].disown()
            else:
                reply(*batch)
        self._member.witnesses.hear_gateways([each.batch for each in submissions])
        return submissions

    def _look_for_losses(self, submissions: list[Submission], booted_s: float) -> None:
        """What was acknowledged before this node started must be on some replica's disk.

        A node that lacks a recut cannot tell which cell had it, unless it was the site's only node.
        """
        alone = self._site.is_alone(self._forwarder.node)
        for each in submissions:
            batch = each.batch
            if batch.acknowledged and batch.acknowledged[1] < booted_s and (each.current or alone):
                self._forwarder.hear_acknowledged(batch.gateway, *batch.acknowledged)

    def _offers(self, submissions: list[Submission], now_s: float) -> list[_Offer]:
        """The reports that can be read and routed, and that there is room for."""
        offers, route_of, near_limit = [], self._routes.of, self._quota.near_limit
        live, first = self.admission.first_live(now_s), self.admission.first_accepted(now_s)
        pause_s = cache(self._forwarder.backlog_pause_s)
        for submission in submissions:
            batch = submission.batch
            if submission.forked:
                continue
            if not submission.is_timely(now_s):
                submission.detail = skew_text(batch, now_s)
                continue
            for place, body in enumerate(batch.reports):
                try:
                    report = decode_report(body)
                    if len(body) > len(_encode(report)) + PADDING_BYTES_MAX:
                        raise InputError("the report holds more than its format's fields")
                    if report.gateway in near_limit:
                        self._quota.check(report.gateway, report.window, report.window >= live)
                    route = route_of(batch, report)
                    self._check_current(submission, report)
                    if first <= report.window < live and self._postpones(
                        submission, route, len(body), pause_s
                    ):
                        break
                    stored = StoredReport.of(report.window, body)
                    offers.append(_Offer(submission, place, report, route, stored))
                except (InputError, Unavailable) as error:
                    submission.fail(place, error)
        return offers

    def _check_current(self, submission: Submission, report: Report) -> None:
        """The receipt tells its gateway what it needs to make the report again."""
        if report.format > format_at(self._site.level):
            raise Unavailable("the site's level is too low for the report's format")
        if submission.current and self._routes.is_stale(submission.batch, report.window):
            raise Unavailable("the gateway has yet to take up the settings of the report's window")

    def _postpones(
        self, submission: Submission, route: Route, size: int, pause_s: Callable[[str], float]
    ) -> bool:
        """Whether a late report must wait for live windows. If so, the rest of its batch is not even read."""
        if retry_s := max(pause_s(cell) or self._forwarder.book_backlog(cell, size) for cell in route.owners):
            submission.detail = submission.detail or LIVE_FIRST
            submission.retry_s = retry_s
        return bool(retry_s)

    def _admitted(self, offers: list[_Offer], now_s: float) -> list[_Offer]:
        reports, rosters = [offer.report for offer in offers], [offer.route.facts for offer in offers]
        faults = find_faults(reports, rosters, self._site.settings.timing, self._site.shared.kinds)
        errors: dict[int, InputError | Unavailable] = {}
        for window in {report.window for at, report in enumerate(reports) if at not in faults}:
            try:
                self.admission.admit(window, now_s)
            except (InputError, Unavailable) as refusal:
                errors[window] = refusal
        if not (faults or errors):
            return offers
        admitted = []
        for at, offer in enumerate(offers):
            if error := InputError(faults[at]) if at in faults else errors.get(offer.report.window):
                offer.submission.fail(offer.place, error)
            else:
                admitted.append(offer)
        return admitted

    def _store(self, offers: list[_Offer], now_s: float) -> None:
        by_cell: defaultdict[tuple[str, bool], list[_Offer]] = defaultdict(list)
        first_live, stored = self.admission.first_live(now_s), Outcome.STORED
        for offer in offers:
            for cell in offer.route.owners:
                by_cell[cell, offer.report.window < first_live].append(offer)
        self._forwarder.send_halo(
            _packs_of([each for each in offers if each.report.window >= first_live]), first_live
        )
        writes = [self._forwarder.store(cell, _packs_of(its), late) for (cell, late), its in by_cell.items()]
        for ((cell, _), its), write in zip(by_cell.items(), writes, strict=True):
            begun = not (write.done() and write.exception())
            for offer in its:
                submission = offer.submission
                submission.outcomes[offer.place] = stored
                submission.writes += 1
                submission.written |= begun
            self._follow(write, cell, its, first_live)

    def _follow(self, write: asyncio.Future[None], cell: str, offers: list[_Offer], first_live: int) -> None:
        """Has the offers answered once they are written, and checked against any late edit."""
        windows = {offer.report.window for offer in offers}
        doubtful = {each for each in windows if self._late_edits.may_concern(cell, each, each >= first_live)}
        if doubtful:
            write = self._background.attempt(self._refuse_unlisted(write, cell, offers, doubtful))
        if write not in self._writes:
            write.add_done_callback(self._written)
        self._writes.setdefault(write, []).extend(offers)

    async def _refuse_unlisted(
        self, write: asyncio.Future[None], cell: str, offers: list[_Offer], windows: set[int]
    ) -> None:
        """The reports are stored all the same, for their other sensors. Their gateways keep them."""
        await asyncio.wait([write])
        write.result()
        unlisted = {window: await self._late_edits.unlisted(cell, window) for window in windows}
        for offer in offers:
            submission, report = offer.submission, offer.report
            if (keys := unlisted.get(report.window)) and submission.outcomes[offer.place] is Outcome.STORED:
                roster = self._routes.made_under(report)
                if sensors := heard_among(keys, report, roster):
                    why = f"its window was published before the edit that added sensor {sensors[0]!r} arrived"
                    submission.fail(offer.place, InputError(f"only its other sensors count, as {why}"))

    def _written(self, write: asyncio.Future[None]) -> None:
        failure = Unavailable("this node is stopping") if write.cancelled() else write.exception()
        finished, charge = [], self._quota.charge
        first_live = self.admission.first_live(self._clock.now_s(monotonic_s()) or 0.0)
        for offer in self._writes.pop(write):
            submission, report = offer.submission, offer.stored
            if failure:
                submission.fail(offer.place, Unavailable(str(failure)))
            else:
                charge(
                    offer.route.facts.gateway, report.window, len(report.body), report.window >= first_live
                )
            if not (offer.route.whole or submission.current):
                submission.fail(offer.place, Unavailable(OUTDATED))
            submission.writes -= 1
            if not submission.writes:
                finished.append(submission)
        self._receipts.send(finished)


def _packs_of(offers: list[_Offer]) -> list[Pack]:
    return packed([offer.stored for offer in offers], [offer.route.facts.gateway for offer in offers])


def _read_batch(gateway: str, body: bytes) -> Batch | tuple[int, bytes]:
    """The batch, or else the answer that refuses it."""
    try:
        batch = decode_batch(body)
    except UNREADABLE as error:
        return HTTPStatus.BAD_REQUEST, f"not a batch of reports: {error}".encode()
    if batch.gateway != gateway:
        return HTTPStatus.FORBIDDEN, f"this token belongs to {title_of(gateway)}".encode()
    if len(batch.reports) > (most := HUB_BATCH_REPORTS_MAX if hub_of(gateway) else BATCH_REPORTS_MAX):
        return HTTPStatus.REQUEST_ENTITY_TOO_LARGE, b"a batch holds %d reports at most" % most
    if not math.isfinite(batch.sent_s):
        return HTTPStatus.BAD_REQUEST, b"sent_s must be a time"
    return batch


def _is_probe(submission: Submission) -> bool:
    """Whether nothing waits for the answer. A gateway sends no report until a node has judged its clock."""
    return not submission.outcomes and submission.batch.steady is not False


def _turn_away(submissions: list[Submission], reason: bytes) -> None:
    for submission in submissions:
        submission.reply(HTTPStatus.SERVICE_UNAVAILABLE, reason)
