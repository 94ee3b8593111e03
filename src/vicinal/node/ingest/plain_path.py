"""Stores and answers a round's plain batches, a convoy at a time. `plain` says which those are."""

import asyncio
import logging
from collections import defaultdict
from functools import partial
from itertools import compress
from operator import not_

from vicinal.core.errors import InputError, Unavailable
from vicinal.core.reports.report import FORMAT, Batch, Outcome, format_at
from vicinal.node.cluster.member import Member
from vicinal.node.cluster.witnesses import named_by
from vicinal.node.ingest.admission import Admission
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.ingest.late_edits import LateEdits
from vicinal.node.ingest.plain import Convoy, RouteOf, Terms, sort_round
from vicinal.node.ingest.quota import Quota
from vicinal.node.ingest.receipts import Receipts
from vicinal.node.ingest.routing_table import Routes
from vicinal.node.ingest.statuses import GatewayStatuses
from vicinal.node.ingest.submission import Arrival
from vicinal.replication.pack import merged

log = logging.getLogger(__name__)


class PlainPath:
    def __init__(
        self,
        member: Member,
        admission: Admission,
        routes: Routes,
        forwarder: Forwarder,
        receipts: Receipts,
        quota: Quota,
        statuses: GatewayStatuses,
        late_edits: LateEdits,
    ) -> None:
        self._member, self._site, self._clock = member, member.node.site, member.node.clock
        self._admission, self._routes, self._forwarder = admission, routes, forwarder
        self._receipts, self._quota, self._statuses, self._late_edits = receipts, quota, statuses, late_edits
        self._writes: dict[asyncio.Future[None], list[Convoy]] = {}
        """The unfinished writes, each with the convoys that wait for it."""
        self.stored = 0
        """How many reports it has had acknowledged."""

    def is_idle(self) -> bool:
        return not self._writes

    def take(self, arrivals: list[Arrival], at_s: float) -> list[Arrival]:
        """Returns those that it leaves to the path for any batch."""
        if (now_s := self._clock.vouched_s(at_s)) is None:
            return arrivals
        try:
            convoys, others, sent_s = sort_round(arrivals, self._terms(now_s, at_s))
            doubtful = [
                any(self._late_edits.may_concern(cell, each.pack.window, True) for cell in each.cells)
                for each in convoys
            ]
        except Exception as error:
            if not isinstance(error, Unavailable):
                log.exception("batches of reports could not be sorted")
            return arrivals
        others += [arrival for each in compress(convoys, doubtful) for arrival in each.arrivals]
        if convoys := list(compress(convoys, map(not_, doubtful))):
            try:
                self._note(convoys, sent_s, now_s, at_s)
                self._store(convoys, now_s)
            except Exception:
                log.exception("batches of reports could not be handled")
                for each in convoys:
                    each.lead.fail(0, Unavailable("this node could not handle the batch"))
                self._receipts.send_to_convoys([each for each in convoys if not each.lead.writes])
        return others

    def _note(self, convoys: list[Convoy], sent_s: dict[str, float], now_s: float, at_s: float) -> None:
        self._clock.hear_steady_gateways(sent_s, at_s)
        self._member.witnesses.hear_gateway(convoys[0].lead.batch)
        fallen_back = [name for each in convoys if each.lead.batch.fell_back for name in each.pack.gateways]
        news = [batch for each in convoys for batch in each.news]
        self._statuses.note_plain(news, fallen_back, now_s)

    def _terms(self, now_s: float, at_s: float) -> Terms:
        site = self._site
        return Terms(
            now_s=now_s,
            at_s=at_s,
            booted_s=now_s - (at_s - self._member.node.booted_s),
            format_max=format_at(site.level),
            timing=site.settings.timing,
            kinds=site.shared.kinds,
            watched={*self._quota.near_limit, *self._receipts.orders.gateways()},
            troubled=self._statuses.troubled,
            routes=partial(self._routes_if_usual, now_s),
        )

    def _routes_if_usual(self, now_s: float, batch: Batch, window: int) -> RouteOf | None:
        """See `Terms.routes`."""
        routes = self._routes
        if (
            window < self._admission.first_live(now_s)
            or named_by(batch) > self._site.newest.number
            or routes.has_given_up(batch.newest, batch.newest_made_s)
            or routes.lacks_schedule(batch)
            or (batch.format < FORMAT and batch.plan < routes.plan_to_know())
        ):
            return None
        try:
            self._admission.admit(window, now_s)
            return routes.listed(window)
        except (InputError, Unavailable):
            return None

    def _store(self, convoys: list[Convoy], now_s: float) -> None:
        by_cell: defaultdict[str, list[Convoy]] = defaultdict(list)
        for convoy in convoys:
            for cell in convoy.cells:
                by_cell[cell].append(convoy)
        for cell, its in by_cell.items():
            write = self._forwarder.store(cell, [each.pack for each in its])
            begun = not (write.done() and write.exception())
            for each in its:
                each.lead.writes += 1
                each.lead.written |= begun
            if write not in self._writes:
                write.add_done_callback(self._written)
            self._writes.setdefault(write, []).extend(its)
        self._forwarder.send_halo(merged(each.pack for each in convoys), self._admission.first_live(now_s))
        for convoy in convoys:
            for gateway in () if convoy.lead.written else convoy.pack.gateways:
                self._forwarder.hear_heartbeat(gateway, now_s)

    def _written(self, write: asyncio.Future[None]) -> None:
        failure = Unavailable("this node is stopping") if write.cancelled() else write.exception()
        convoys, finished = self._writes.pop(write), []
        for pack in () if failure else merged(each.pack for each in convoys):
            self._quota.charge_live(pack.gateways, pack.window, list(map(len, pack.bodies)))
        for convoy in convoys:
            if failure:
                convoy.lead.fail(0, Unavailable(str(failure)))
            convoy.lead.writes -= 1
            if not convoy.lead.writes:
                finished.append(convoy)
        self.stored += sum(len(each.pack) for each in finished if Outcome.STORED in each.lead.outcomes)
        self._receipts.send_to_convoys(finished)
