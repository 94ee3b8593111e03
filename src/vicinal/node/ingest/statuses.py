"""What `status` should say of the gateways that have trouble."""

import math

from vicinal.core.reports.report import TOLERANCE_S, Batch
from vicinal.node.ingest.plain import PlainBatch
from vicinal.node.ingest.routing_table import Routes
from vicinal.node.ingest.submission import Submission, skew_text
from vicinal.schema.upstream import GatewayStatus

NOTICES_MAX = 8
NOTICE_CHARACTERS_MAX = 300
MEMORY_S = 120.0
GUESSES_MAX = 256


class GatewayStatuses:
    def __init__(self, routes: Routes) -> None:
        self._routes = routes
        self._statuses: dict[str, GatewayStatus] = {}
        self.troubled: set[str] = set()
        """The gateways whose last status was not quiet."""
        self._sent_s: dict[str, float] = {}
        """When each status was sent, by its gateway's clock. An older one may come later."""
        self._guessers: dict[str, tuple[str, float]] = {}
        """By each guess: the one gateway that is listed for it, and when that last made it."""
        self._noted_s, self._stall = math.inf, (0.0, 0.0)
        self._fell_back_s: dict[str, float] = {}
        """When each gateway last sent reports with `Batch.fell_back`."""

    def fallen_back(self, since_s: float) -> int:
        self._fell_back_s = {name: at_s for name, at_s in self._fell_back_s.items() if at_s > since_s}
        return len(self._fell_back_s)

    def recent(self, now_s: float) -> list[GatewayStatus]:
        return [status for status in self._statuses.values() if status.heard_s > now_s - MEMORY_S]

    def note(self, submissions: list[Submission], now_s: float) -> None:
        if not submissions:
            return
        stalled_s, plan = self._stalled_s(now_s), self._routes.plan_to_know()
        for submission in submissions:
            batch = submission.batch
            if batch.fell_back and batch.reports:
                self._fell_back_s[batch.gateway] = now_s
            if not submission.is_timely(now_s, stalled_s):
                # A steady clock's old batch was held up on its way. If not, the receipt tells the gateway,
                # whose next batch has a notice.
                held_up = batch.steady and batch.sent_s < now_s
                if held_up and not (batch.notices or batch.withheld):
                    continue
                ours = "" if held_up else skew_text(batch, now_s)
            elif submission.refusal:
                ours = f"a report was refused: {submission.refusal}"
            else:
                ours = self._routes.trouble(batch) if batch.plan < plan else ""
            self._note_news(batch, ours, now_s)

    def note_plain(self, batches: list[PlainBatch], fallen_back: list[str], now_s: float) -> None:
        """For a round's plain batches. It needs only those with news, or from a `troubled` gateway."""
        self._stalled_s(now_s)
        self._fell_back_s |= dict.fromkeys(fallen_back, now_s)
        for batch in batches:
            self._note_news(batch, "", now_s)

    def _note_news(self, batch: Batch | PlainBatch, ours: str, now_s: float) -> None:
        guesses = self._own_guesses(batch, now_s) if batch.guesses else []
        news = ours or batch.notices or batch.dropped or batch.backlog or batch.withheld or guesses
        if news or batch.gateway in self.troubled:
            self._keep(batch, ours, guesses, now_s)

    def _own_guesses(self, batch: Batch | PlainBatch, now_s: float) -> list[str]:
        """Gateways that share their settings all make the same guesses, which would swell every status."""
        own = []
        for text in (each[:NOTICE_CHARACTERS_MAX] for each in batch.guesses[:NOTICES_MAX]):
            gateway, made_s = self._guessers.get(text, (batch.gateway, now_s))
            if gateway == batch.gateway or now_s - made_s > MEMORY_S / 2:
                self._guessers[text] = batch.gateway, now_s
                own.append(text)
        while len(self._guessers) > GUESSES_MAX:
            del self._guessers[next(iter(self._guessers))]
        return own

    def _keep(self, batch: Batch | PlainBatch, ours: str, guesses: list[str], now_s: float) -> None:
        if batch.steady and batch.sent_s < self._sent_s.get(batch.gateway, -math.inf) <= now_s + TOLERANCE_S:
            return
        self._sent_s[batch.gateway] = batch.sent_s
        notices = [each[:NOTICE_CHARACTERS_MAX] for each in (ours, *batch.notices[:NOTICES_MAX]) if each]
        dropped = [each[:NOTICE_CHARACTERS_MAX] for each in batch.dropped[:NOTICES_MAX]]
        backlog, withheld = max(batch.backlog, 0), max(batch.withheld, 0)
        status = GatewayStatus(batch.gateway, now_s, backlog, notices, withheld, dropped, guesses)
        if not status.is_quiet():
            self._statuses[batch.gateway] = status
            self.troubled.add(batch.gateway)
        elif batch.gateway in self.troubled:
            # The first quiet status is kept too, to outdate what a node that the gateway has left still says.
            self._statuses[batch.gateway] = status
            self.troubled.remove(batch.gateway)

    def _stalled_s(self, now_s: float) -> float:
        """For how long no batch was read, if that has just ended. Batches may have waited as long."""
        if now_s - self._noted_s > TOLERANCE_S:
            self._stall = now_s, now_s - self._noted_s
        self._noted_s, (ended_s, length_s) = now_s, self._stall
        return length_s if now_s - ended_s < TOLERANCE_S else 0.0
