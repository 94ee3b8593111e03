"""One boot of one replica of one cell."""

import asyncio
import math
from collections.abc import Coroutine, Iterable, Sequence
from contextlib import suppress
from random import Random
from typing import Any

from vicinal.aio import Background, Batcher, monotonic_s, together, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import Builder, Network, ReplicaConfig
from vicinal.replication.messages import (
    Accept,
    AskLate,
    AskMissing,
    Check,
    Checked,
    Commit,
    Done,
    Heartbeat,
    Hello,
    Numbers,
    Prepare,
    Reply,
    Request,
    Share,
)
from vicinal.replication.peers import Peers
from vicinal.replication.proposer import Proposer
from vicinal.replication.recovery import anti_entropy
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.scheduling.backfill import Backfill
from vicinal.replication.scheduling.live import LiveScheduler
from vicinal.replication.scheduling.pace import Pace
from vicinal.replication.scheduling.watermark import Regulars
from vicinal.replication.store import FOREVER, Claim, Store, StoredReport

HEARTBEAT_S, HEARTBEAT_S_MAX = 0.15, 0.4
CALM_HEARTBEAT_S = 1.0
"""Between windows, nothing depends on noticing a dead peer quickly."""
LINGER_S, LINGER_S_MAX, CROWDED_LINGER_S = 0.05, 0.12, 0.6
"""Reports that arrive this close together share their syncs and messages, unless the last has come."""
CHECK_HEDGE_S = 0.06
CHECK_PATIENCE_S = 0.04
"""A claim often runs just ahead of the commit that makes it true, so a peer waits this long for one."""
CHECK_TIMEOUT_S = 2.0
WAITING_REPORTS_MAX = 600_000
"""Room for a day of 60 gateways, so that each window is revised once and not for each few of them."""
PRESSED_WINDOWS = 3
"""While live windows are short of time, backlog is taken only if so few windows have reports waiting."""
RUSH_PAUSE_S = 2.0
"""Short, so that a gateway does not come back at another close."""
UNSYNCED_REPORTS_MAX = 50_000
"""A disk that is further behind than this gets no more, and catches up from the committed values."""


class Replica:
    """Call `load`, then `run`. Every other method raises `Unavailable` when it cannot answer safely."""

    def __init__(
        self,
        seat: ReplicaConfig,
        store: Store,
        network: Network,
        builder: Builder,
        clock: AgreedClock,
        random: Random,
        booted_s: float | None = None,
    ) -> None:
        """`booted_s` is when the disk was last out of this process's sight, if that was before now."""
        self.seat = seat
        self._clock = clock
        self._builder = builder
        self._background = background = Background()
        self.ledger = ledger = DurableState(
            store, builder.committed, lambda w: clock.timeline.void_serials(w)
        )
        self._retractions = clock.timeline.retractions
        self.peers = peers = Peers(seat, network, background, self._retractions)
        self.pace = Pace(peers)
        self.trust = trust = VotingFloor(seat, clock, monotonic_s() if booted_s is None else booted_s)
        self.proposer = proposer = Proposer(seat, ledger, peers, trust, builder, background, random)
        self.turns = turns = LiveScheduler(
            seat, clock, ledger, peers, proposer, background, self.able, self._drained
        )
        self.repair = anti_entropy.AntiEntropy(seat, ledger, peers, trust, turns.give_way)
        self._late = Backfill(seat, clock, ledger, peers, trust, proposer, turns, self.able)
        self._intake: Batcher[tuple[StoredReport, str]] = Batcher(background, self._replicate, self._linger_s)
        self._regulars = Regulars()
        self._unsynced = 0
        self._found: tuple[int, float] | None = None
        """The newest window on the first majority's disks, and when that majority met."""
        self._judged = False
        self._outage: tuple[float, float] | None = None

    async def load(self) -> None:
        await self.ledger.load()
        if not self.seat.peers:
            self._found = (self.ledger.newest_window, monotonic_s())

    def outage(self) -> tuple[float, float] | None:
        """If the cell had stopped before this boot: from the newest window that it found until it resumed.

        Whatever was acknowledged in that time is on no disk that it has seen.
        """
        if self._found and not self._judged and (now_s := self._clock.witnessed_s(monotonic_s())):
            seat, (newest, met_s), self._judged = self.seat, self._found, True
            newest, resumed_s = max(newest, seat.first_window - 1), now_s - (monotonic_s() - met_s)
            if newest + 2 < min(seat.timing.window_at(resumed_s), seat.end_window):
                self._outage = (seat.timing.close_s(newest), resumed_s)
        return self._outage

    async def run(self, work: Coroutine[Any, Any, None] | None = None) -> None:
        """Runs until cancelled. Raises `Damaged` if the disk is: the next boot will repair it.

        `work` takes the place of `keep_up`, for a caller that pauses it.
        """
        try:
            await together(self.ledger.until_damaged(), work or self.keep_up())
        finally:
            await self._background.stop()

    async def keep_up(self) -> None:
        """All that it does unasked. Without it, a replica still answers its peers."""
        loops = [self.turns.run(), self._late.run(), self.repair.keep_history()]
        for peer in self.seat.peers:
            loops += [self._greet(peer), self.repair.keep_recent(peer)]
        await together(*loops)

    def settled(self) -> bool:
        """Whether it has caught up, and knows of no window that waits for a proposal."""
        open_ = [*self.ledger.waiting, *self.ledger.votes, *self._late.gaps]
        floor = self.trust.floor(monotonic_s())
        return self.trust.caught_up and not any(floor <= window < self.seat.end_window for window in open_)

    def majority(self) -> bool:
        """Whether this replica and a reachable peer may both vote on the current window."""
        now_s = self._clock.now_s(monotonic_s())
        first = max(self.trust.first, self.peers.trusted_from())
        return now_s is not None and first <= self.seat.timing.window_at(now_s)

    def able(self) -> bool:
        return self.majority() and self._builder.ready and not (self.ledger.write_failure or self.pace.slow)

    def stands_aside(self) -> bool:
        """Whether it is still loading its models, while all its peers can publish."""
        covered = self.peers.able_count() == len(self.seat.peers) > 0
        return covered and self.turns.begun() and not self._builder.ready

    def backlog_pause_s(self) -> float:
        """How long gateways should keep reports for old windows before they offer them again, or zero."""
        intake = self.seat.intake
        if len(self.ledger.waiting) > PRESSED_WINDOWS and (pause_s := self.turns.pressed_pause_s()):
            return pause_s
        full = self.ledger.waiting_reports >= WAITING_REPORTS_MAX // intake.cells
        return float(intake.cells) if full else min(intake.cells, RUSH_PAUSE_S) * self.turns.rush()

    def take(self, reports: Sequence[tuple[StoredReport, str]]) -> asyncio.Task[None]:
        """Takes reports, each with its gateway. Await the `outcome` of the task, which others share.

        It ends once a majority has them on disk. That holds for a repeated report too.
        """
        self.peers.check_reachable()
        stored = self._intake.add(reports)
        for report, gateway in reports:
            if self._regulars.is_last(report.window, gateway):
                self._intake.hurry()
        return stored

    def hear_halo(self, window: int, gateways: Iterable[str]) -> None:
        """Publishing waits for a neighbouring cell's gateways as it does for this cell's."""
        if (now_s := self._clock.now_s(monotonic_s())) is not None:
            self.turns.arrivals.note(window, gateways, now_s)

    async def confirm(self, claims: list[Claim]) -> list[bool]:
        """Whether this replica and one peer both hold exactly what each claim says.

        Any two such pairs share a replica, whose disk only moves forward. So a later read never sees less
        than an earlier one, and the states that are served for one range form a chain.
        """
        if any(not self._vouches_for(claim) for claim in claims):
            raise Unavailable(f"{self.seat.node} is still catching up")
        self.peers.check_reachable()
        holds = await self.holds(claims)
        if not self.seat.peers or not any(holds):
            return holds
        reply = await self.peers.ask_any(Check(claims), _all_hold, CHECK_HEDGE_S, CHECK_TIMEOUT_S)
        assert isinstance(reply, Checked)
        self._repair_where_false(claims, reply.holds)
        return [ours and theirs for ours, theirs in zip(holds, reply.holds, strict=True)]

    async def handle(self, request: Request) -> Reply:
        """Answers a peer."""
        if not isinstance(request, Hello):
            self._check_retractions()
        match request:
            case Hello():
                return self._standing(request)
            case AskLate():
                return Numbers(self._late.agenda())
            case Share():
                await self._store(request)
                return Done()
            case AskMissing():
                return await self.turns.find(request)
            case Prepare() | Accept():
                window = request.window if isinstance(request, Prepare) else request.value.window
                self.trust.check_vote(window, monotonic_s())
                return await self.ledger.vote(request)
            case Commit():
                await self._learn(request)
                return Done()
            case Check(claims):
                return await self._check(claims)
            case _:
                return await anti_entropy.answer(self.ledger, request)

    def problems(self) -> list[str]:
        disputes = [
            f"window {window} has other contents on a peer; replace the node that was given foreign files"
            for window in self.repair.disputed.values()
        ]
        return [self.ledger.write_failure, self.pace.problem(), *self.peers.problems(), *disputes]

    def _standing(self, hello: Hello) -> Heartbeat:
        clock, at_s, pace_s = self._clock, monotonic_s(), self.pace.measure()
        return Heartbeat(
            wall_s=clock.wall_s(),
            newest_window=max([self.ledger.newest_window, *self.ledger.votes]),
            trusted_from=self.trust.first,
            able=self.able(),
            busy=self._late.busy,
            attending=[window for window, attending in self.turns.live.items() if attending],
            kept_s=clock.kept_s(at_s),
            witnessed_s=clock.witnessed_s(at_s),
            timeline=clock.timeline,
            process=self.seat.process,
            yours=self.peers.greeted_by(hello),
            pace_s=pace_s,
            slow=self.pace.slow,
            stirring=list(self.turns.arrivals.stirring),
        )

    def _check_retractions(self) -> None:
        if self._clock.timeline.retractions != self._retractions:
            raise Unavailable(f"{self.seat.node} is about to start again, to retract windows")

    def _linger_s(self) -> float:
        intake = self.seat.intake
        return CROWDED_LINGER_S if intake.crowded() else min(LINGER_S * math.sqrt(intake.cells), LINGER_S_MAX)

    async def _drained(self) -> None:
        await self.seat.intake.drained()
        await self._intake.flush()

    async def _replicate(self, reports: list[tuple[StoredReport, str]]) -> None:
        """Our copy first. A peer that confirms, loses its disk and catches up then finds it again here."""
        share = Share.of(reports, self.seat.node)
        await self._store(share)
        if self.seat.peers:
            await self.peers.ask_any(share)

    async def _store(self, share: Share) -> None:
        newest = max((report.window for report in share.reports), default=0)
        if newest >= self.seat.end_window:
            raise Unavailable(f"cell {self.seat.cell} has ended; a later plan has that window")
        self._check_retractions()
        self.seat.admit(newest)
        if self.turns.hear(share):
            self.seat.intake.heard(share)
        if self._unsynced > UNSYNCED_REPORTS_MAX:
            raise Unavailable(f"the disk of {self.seat.node} is behind")
        self._unsynced += len(share.reports)
        try:
            with self.pace.syncing():
                await self.ledger.add_reports(share.reports)
        finally:
            self._unsynced -= len(share.reports)

    async def _learn(self, commit: Commit) -> None:
        if value := await self.ledger.chosen(commit):
            await self.ledger.commit([value])
        else:
            self.repair.suspect(commit.window)

    async def _check(self, claims: list[Claim]) -> Checked:
        if not any(map(self._vouches_for, claims)):
            raise Unavailable(f"{self.seat.node} is still catching up")
        holds = await self.holds(claims)
        if not all(holds):
            await self.ledger.changed.wait(CHECK_PATIENCE_S)
            holds = [was or now for was, now in zip(holds, await self.holds(claims), strict=True)]
            self._repair_where_false(claims, holds)
        return Checked(holds)

    async def holds(self, claims: list[Claim]) -> list[bool]:
        """Whether this replica alone is trusted with, and holds, exactly what each claim says."""
        ledger = self.ledger
        return [
            self._vouches_for(claim)
            and claim.digest == await ledger.read(ledger.store.digest(claim.first, claim.end))
            and not ledger.has_lost(claim.first, claim.end)
            for claim in claims
        ]

    def _vouches_for(self, claim: Claim) -> bool:
        return max(claim.first, self.seat.first_window) >= self.trust.first

    def _repair_where_false(self, claims: list[Claim], holds: list[bool]) -> None:
        if false := [claim.first for claim, held in zip(claims, holds, strict=True) if not held]:
            self.repair.suspect(min(false))

    async def _greet(self, peer: str) -> None:
        quick_s = min(HEARTBEAT_S * math.sqrt(self.seat.intake.cells), HEARTBEAT_S_MAX)
        while True:
            asked_s = monotonic_s()
            with suppress(Unavailable):
                standing = await self.peers.greet(peer)
                newest = max([standing.newest_window, self.ledger.newest_window, *self.ledger.votes])
                self._found = self._found or (newest, monotonic_s())
                self.turns.arrivals.stir(standing.stirring, elsewhere=True)
                self._clock.hear_timeline(peer, standing.timeline)
                self._clock.hear_peer(peer, standing.wall_s, asked_s, monotonic_s(), standing.witnessed_s)
                self.trust.hear_peer(standing, asked_s, newest, monotonic_s())
            urgent = self.turns.live or not (self.trust.first < FOREVER and self.peers.heard())
            gap_s = quick_s if urgent or self.turns.calm_s() < quick_s else CALM_HEARTBEAT_S
            await asyncio.sleep(min(until_tick_s(gap_s), max(self.turns.calm_s(), quick_s)))


def _all_hold(reply: Reply) -> bool:
    return isinstance(reply, Checked) and all(reply.holds)
