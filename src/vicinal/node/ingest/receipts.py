"""Answers batches. Nearly all that are answered together get the same receipt, which is made only once."""

from collections import Counter, defaultdict
from collections.abc import Callable
from http import HTTPStatus
from itertools import chain

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.reports.report import PATIENCE_S_A_GATEWAY, Batch, ChainProof, Outcome, Receipt, format_at
from vicinal.core.sensors.roster import MEANS_FORMAT
from vicinal.node.cluster.context import NodeContext
from vicinal.node.ingest.orders import GatewayOrders
from vicinal.node.ingest.plain import Convoy
from vicinal.node.ingest.routing_table import Routes
from vicinal.node.ingest.submission import Submission
from vicinal.node.resends import Period, Resends
from vicinal.site.auth.tokens import Access
from vicinal.site.plan import Configuration

CROWDED_RETRY_S = 15.0
"""While handshakes queue, gateways that have got through are asked to open no more connections for this."""
CROWDED_HELD_S = 3.0
"""So is one whose request was held for this long."""
HELD_STEP_S = 1 / 32
"""`Receipt.held_s` is rounded down to this, which only loosens the bound that it puts on a clock."""


class Receipts:
    def __init__(
        self,
        node: NodeContext,
        access: Access,
        routes: Routes,
        resends: Resends,
        crowded: Callable[[], bool],
        proof: Callable[[], ChainProof],
        secret_for: Callable[[str, str], bytes] = lambda gateway, token: b"",
        hedge_s: Callable[[float], float] = lambda patience_s: 0.0,
    ) -> None:
        self._secret_for, self._hedge_s = secret_for, hedge_s
        self._node, self._access, self._routes, self._resends = node, access, routes, resends
        self._crowded, self._proof = crowded, proof
        self.orders = GatewayOrders()
        self.outcomes = Counter(dict.fromkeys(Outcome, 0))

    def send(self, submissions: list[Submission]) -> None:
        if not submissions:
            return
        at_s, routes, resends = monotonic_s(), self._routes, self._resends
        common, answers = self._common(at_s), dict[object, tuple[int, bytes]]()
        plan, schedule, ordered = routes.plan_to_know(), routes.schedule_to_know(), self.orders.gateways()
        periods, apart = resends.present(), routes.holders_apart(self._node.name)
        self.outcomes.update(chain.from_iterable([each.outcomes for each in submissions]))
        for each in submissions:
            batch, held_s = each.batch, (at_s - each.read_s) // HELD_STEP_S * HELD_STEP_S
            resend = periods[0] if periods else None
            if len(periods) > 1 or batch.gateway in apart:
                resend = resends.next_for(batch.gateway, apart.get(batch.gateway, ()))
            behind = 0 < batch.plan < plan or (batch.schedule is not None and batch.schedule < schedule)
            if behind or each.forked or each.refusal or batch.token or (ordered and batch.gateway in ordered):
                each.reply(*self._answer(common, each, held_s, resend))
                continue
            key = held_s, resend, _likeness(each, common.plan)
            if (answer := answers.get(key)) is None:
                answer = answers[key] = self._answer(common, each, held_s, resend, personal=False)
            each.reply(*answer)

    def send_to_convoys(self, convoys: list[Convoy]) -> None:
        """As `send`. An order that has come since the batches were taken waits for their next."""
        if not convoys:
            return
        at_s, routes, resends = monotonic_s(), self._routes, self._resends
        common, answers = self._common(at_s), defaultdict[object, dict[object, tuple[int, bytes]]](dict)
        periods, apart = resends.present(), routes.holders_apart(self._node.name)
        resend, singly = periods[0] if periods else None, list[Submission]()
        for convoy in convoys:
            lead = convoy.lead
            if routes.lacks_schedule(lead.batch) or routes.may_assign(
                lead.batch, convoy.pack.window, convoy.cells
            ):
                singly += convoy.submissions()
                continue
            self.outcomes[lead.outcomes[0]] += len(convoy.arrivals)
            alike, since_s = answers[_likeness(lead, common.plan)], at_s - lead.read_s
            for each in convoy.arrivals:
                held_s, its = (since_s + each.waited_s) // HELD_STEP_S * HELD_STEP_S, resend
                if len(periods) > 1 or each.gateway in apart:
                    its = resends.next_for(each.gateway, apart.get(each.gateway, ()))
                if (answer := alike.get((held_s, its))) is None:
                    answer = alike[held_s, its] = self._answer(common, lead, held_s, its, personal=False)
                each.reply(*answer)
        self.send(singly)

    def _common(self, at_s: float) -> Receipt:
        clock, newest = self._node.clock, self._node.site.newest
        retractions = clock.timeline.for_gateways()
        return Receipt(
            clock.now_s(at_s) or 0.0,
            [],
            retry_after_s=CROWDED_RETRY_S if self._crowded() else 0.0,
            plan=newest.number,
            patience_s=(patient_s := patience_s(newest, self._node.name)),
            hedge_s=self._hedge_s(patient_s),
            retracted=retractions[-1][1:] if retractions else None,
            gateways_s=clock.gateways_agreed_s(at_s) or 0.0,
            retractions=retractions,
            format=format_at(self._node.site.level),
            schedule_number=self._routes.schedule_to_know(),
            plan_made_s=newest.made_s,
            level=newest.level,
        )

    def _answer(
        self,
        common: Receipt,
        submission: Submission,
        held_s: float,
        resend: Period | None,
        personal: bool = True,
    ) -> tuple[int, bytes]:
        """Unless it is `personal`, it has nothing that depends on which gateway sent the batch."""
        batch, status = submission.batch, HTTPStatus.OK
        retry_s = CROWDED_RETRY_S if held_s >= CROWDED_HELD_S else common.retry_after_s
        if Outcome.RETRY in submission.outcomes:
            status, retry_s = HTTPStatus.SERVICE_UNAVAILABLE, submission.retry_s
        elif submission.refusal:
            status = HTTPStatus.UNPROCESSABLE_ENTITY
        receipt = msgspec.structs.replace(
            common,
            outcomes=submission.outcomes,
            detail=submission.refusal or submission.detail,
            retry_after_s=retry_s,
            resend=resend,
            revocations=self._access.revocations(batch.revoked) if batch.format > 2 else (),
            unwritten=not submission.written,
            held_s=max(held_s, 0.0),
            forked=submission.forked,
            proof=self._proof() if _lacks_proof(batch, common.plan) else None,
        )
        if personal:
            receipt = msgspec.structs.replace(
                receipt,
                assignment=self._routes.assignment(batch, common.now_s),
                release=self.orders.releases(batch),
                schedule=self._routes.schedule(batch, common.now_s),
                shifts_s=self.orders.shifts_s(batch),
                secret=self._secret_for(batch.gateway, batch.token) if batch.token else b"",
            )
        return int(status), msgspec.msgpack.encode(receipt)


def patience_s(configuration: Configuration, node: str) -> float:
    """See `Receipt.patience_s`."""
    cells = (cell for cell in configuration.cells if node in cell.replicas)
    return PATIENCE_S_A_GATEWAY * sum(len(cell.gateways) for cell in cells)


def _likeness(each: Submission, plan: int) -> object:
    """All of a submission that goes into a receipt which is not personal, but for its time."""
    batch = each.batch
    trouble = each.detail, each.retry_s, each.written, _lacks_proof(batch, plan)
    return batch.revoked, batch.format, trouble, tuple(each.outcomes)


def _lacks_proof(batch: Batch, plan: int) -> bool:
    return (
        plan > 1
        and (batch.proof.plan if batch.proof else batch.newest) < plan
        and batch.format > MEANS_FORMAT
    )
