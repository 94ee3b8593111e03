"""One boot of one replica of one cell."""

import asyncio
import math
from collections.abc import Coroutine, Iterable, Sequence
from contextlib import suppress
from random import Random
from typing import Any

from vicinal.aio import Background, Batcher, Signal, monotonic_s, together, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.core.timing import DAY_S
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import Builder, Network, NodeServices, ReplicaConfig
from vicinal.replication.messages import (
    Accept,
    AskIntact,
    AskLate,
    AskMissing,
    AskOpen,
    AskToken,
    Check,
    Checked,
    Commit,
    Decided,
    Done,
    Heartbeat,
    Hello,
    Intact,
    Nack,
    Numbers,
    Prepare,
    Redeem,
    Reply,
    Request,
    Share,
)
from vicinal.replication.pack import Pack, merged
from vicinal.replication.peers import IDLE_S, Peers
from vicinal.replication.permissions import SERVE, STORE, VOTE, ReplicaPermissions
from vicinal.replication.proposer import Proposer
from vicinal.replication.recovery import anti_entropy
from vicinal.replication.recovery.floor_claim import FloorClaim
from vicinal.replication.recovery.gaps import RebuildGaps, missing_windows
from vicinal.replication.recovery.loss import LossFinder
from vicinal.replication.recovery.outage import OutageFinder
from vicinal.replication.recovery.tokens import StopTokens
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.scheduling.backfill import Backfill
from vicinal.replication.scheduling.gathering import Gatherer
from vicinal.replication.scheduling.live import LiveScheduler
from vicinal.replication.scheduling.pace import Pace
from vicinal.replication.scheduling.watermark import DirectSenders
from vicinal.replication.store import FOREVER, Claim, Store
from vicinal.replication.trust import Windows

HEARTBEAT_S, HEARTBEAT_S_MAX = 0.15, 0.4
LINGER_S, LINGER_S_MAX, BUSY_LINGER_S = 0.05, 0.12, 0.6
"""Reports that arrive this close together share their syncs and messages, unless the last has come.

While more wait to be read, a batch is kept open for them, since each sync would slow their reading.
"""
CHECK_HEDGE_S = 0.06
CHECK_PATIENCE_S = 0.04
"""A claim often runs just ahead of the commit that makes it true, so a peer waits this long for one."""
CHECK_TIMEOUT_S = 2.0
UNSYNCED_REPORTS_MAX = 50_000
"""A disk that is further behind than this gets no more, and catches up from the committed values."""


class Replica:
    """One node's share of a cell. Call `load`, then `run`.

    Every other method raises `Unavailable` when it cannot answer safely.
    """

    def __init__(
        self,
        config: ReplicaConfig,
        services: NodeServices,
        store: Store,
        network: Network,
        builder: Builder,
        clock: AgreedClock,
        random: Random,
        booted_s: float | None = None,
    ) -> None:
        """`booted_s` is when the disk was last out of this process's sight, if that was before now."""
        self.config = config
        self.services = services
        self._clock = clock
        self._builder = builder
        self._background = background = Background()
        self.state = state = DurableState(
            store, builder.committed, lambda w: clock.timeline.void_serials(w, config.cell)
        )
        self.peers = peers = Peers(
            config, network, background, lambda: clock.timeline, services.traffic, services.intake.patience_s
        )
        self.pace = Pace(peers)
        booted_s = monotonic_s() if booted_s is None else booted_s
        self.voting = voting = VotingFloor(config, clock, booted_s, services.retention)
        self._permissions = permissions = ReplicaPermissions(config, clock, voting, services.admit)
        self.proposer = proposer = Proposer(
            config, state, peers, permissions, services, builder, background, random
        )
        self.gatherer = gatherer = Gatherer(
            config, services.intake, clock, state, peers, permissions, self._drained, services.level
        )
        self.scheduler = scheduler = LiveScheduler(
            config, services.intake, clock, state, peers, proposer, background, self.able, gatherer, builder
        )
        self.tokens = StopTokens(config, clock, state, peers, voting, random)
        self.losses = LossFinder(config, clock, voting, services.marks, services.retention)
        self.claim = FloorClaim(config, services, clock, peers, voting, self.losses)
        self.repair = anti_entropy.AntiEntropy(
            config, state, peers, voting, scheduler.give_way, self.tokens, self.claim.until_met
        )
        self._backfill = Backfill(
            config, services.intake, clock, state, peers, voting, proposer, scheduler, gatherer, self.able
        )
        self.gaps = RebuildGaps(config, clock, state, voting, services.rebuilt_before)
        self._intake: Batcher[Pack] = Batcher(background, self._replicate, self._linger_s)
        self._backlog: Batcher[Pack] = Batcher(background, self._replicate, self._linger_s)
        self._direct_senders = DirectSenders()
        self._peers_changed = Signal()
        self._unsynced = 0
        self._loaded_window = -1
        self._started_s = monotonic_s()
        self._outages = OutageFinder(config, clock)

    async def load(self) -> None:
        await self.state.load()
        await self.tokens.load(self.services.marks.token)
        self._loaded_window = self._held_window()
        self.losses.load(self.state.oldest_window, self.state.newest_window, self._loaded_window)
        self.claim.begin()
        if not self.config.peers:
            self._outages.hear_majority(self.state.newest_window)

    def outage(self) -> tuple[float, float] | None:
        """The time for which the cell had stopped before this boot, if it had."""
        return self._outages.outage()

    async def run(self, work: Coroutine[Any, Any, None] | None = None) -> None:
        """Runs until cancelled. Raises `Damaged` if the disk is: the next boot will repair it.

        `work` takes the place of `keep_up`, for a caller that pauses it.
        """
        try:
            await together(self.state.until_damaged(), work or self.keep_up())
        finally:
            await self._background.stop()

    async def keep_up(self) -> None:
        """Does the replica's background work. Without it, a replica still answers its peers."""
        seats = [at for at, node in enumerate(self.config.replicas) if node != self.config.node]
        loops = [self.scheduler.run(), self._backfill.run(), self.repair.keep_history(), self.gaps.run()]
        await together(*loops, *map(self._follow_seat, seats))

    def change_peers(self) -> None:
        """Call it as soon as `config.replicas` has changed. It keeps its store, its ballots and its trust."""
        self.peers.change(self.config.peers)
        self.losses.forget_former()
        self.tokens.follow_replicas()
        self._peers_changed.fire()

    async def _follow_seat(self, seat: int) -> None:
        async def until_replaced(peer: str) -> None:
            while self.config.replicas[seat] == peer:
                await self._peers_changed.wait(DAY_S)

        while True:
            peer = self.config.replicas[seat]
            await together(self._greet(peer), self.repair.keep_recent(peer), until_replaced(peer))

    def settled(self) -> bool:
        """Whether it has caught up, and knows of no window that waits for a proposal."""
        open_ = [*self.state.waiting, *self.state.votes, *self._backfill.gaps]
        floor = self.voting.floor()
        return self.voting.caught_up and not any(floor <= window < self.config.end_window for window in open_)

    async def unfilled(self) -> list[tuple[int, int]]:
        """Ranges around the missed windows, before the newest, that are yet to be filled in."""
        present, among = self.state.newest_window + 1, Windows().and_from(self.voting.floor())
        found = missing_windows(self.config, self._clock, self.state, among, present)
        return [(windows[0], windows[-1] + 1) async for windows in found if windows]

    def majority(self) -> bool:
        """Whether this replica and a reachable peer may both vote on the current window."""
        now_s = self._clock.now_s(monotonic_s())
        return now_s is not None and self.config.timing.window_at(now_s) in self.decidable()

    def decidable(self) -> Windows:
        """The windows that this replica and a reachable peer are both trusted with."""
        return self.voting.trusted & self.peers.trusted()

    def able(self) -> bool:
        """Whether it is fit to publish. After a boot, it first learns which gateways to wait for."""
        if self.config.resigned or not self.majority():
            return False
        if not self._builder.ready or self.state.write_failure or self.pace.slow:
            return False
        peers = self.peers.heard().values()
        return self.gatherer.arrivals.informed or not any(peer.able and peer.informed for peer in peers)

    def stands_aside(self) -> bool:
        """Whether it is still loading its models, while all its peers can publish."""
        covered = self.peers.able_count() == len(self.config.peers) > 0
        return covered and self.scheduler.begun() and not self._builder.ready

    def backlog_pause_s(self) -> float:
        """How long gateways should keep reports for old windows before they offer them again, or zero."""
        return self._backfill.refusal_s()

    def take(self, packs: Sequence[Pack], late: bool = False) -> asyncio.Task[None]:
        """Takes packs that name their gateways. Await the `outcome` of the task, which others share.

        It ends once a majority has them on disk. That holds for a repeated report too. Those that are `late`
        travel apart, so that no live one waits for them.
        """
        self.peers.check_reachable()
        if late:
            return self._backlog.add(packs)
        stored = self._intake.add(packs)
        newest = max([pack.window for pack in packs], default=0)
        for pack in packs:
            if pack.window == newest and self._direct_senders.are_last(newest, pack.gateways):
                self._intake.hurry()
        return stored

    def hurry(self) -> None:
        """Stores the live reports that it has taken, without waiting for more."""
        self._intake.hurry()

    def hear_halo(self, window: int, gateways: Iterable[str]) -> None:
        """Publishing waits for a neighbouring cell's gateways as it does for this cell's."""
        if (now_s := self._clock.now_s(monotonic_s())) is not None:
            self.gatherer.arrivals.note(window, gateways, now_s)

    async def confirm(self, claims: list[Claim]) -> list[bool]:
        """Whether this replica and one peer both hold exactly what each claim says.

        Any two such pairs share a replica, whose disk only moves forward. So a later read never sees less
        than an earlier one, and the states that are served for one range form a chain.
        """
        if any(not self._can_serve(claim) for claim in claims):
            raise self._refusal()
        self.peers.check_reachable()
        holds = list(map(self.holds, claims))
        if not self.config.peers or not any(holds):
            return holds
        reply = await self.peers.ask_any(Check(claims), _all_hold, CHECK_HEDGE_S, CHECK_TIMEOUT_S)
        assert isinstance(reply, Checked)
        self._repair_where_false(claims, reply.holds)
        return [ours and theirs for ours, theirs in zip(holds, reply.holds, strict=True)]

    async def handle(self, request: Request) -> Reply:
        """Answers a peer."""
        self._check_retractions()
        match request:
            case Hello():
                return self._heartbeat(request)
            case AskToken() | Redeem():
                return self.tokens.answer(request)
            case AskLate(windows):
                return Numbers(self._backfill.agenda(windows))
            case Share():
                await self._store(request.packs(), request.via)
                return Done()
            case AskMissing():
                return await self.gatherer.find(request)
            case Prepare() | Accept():
                window = request.window if isinstance(request, Prepare) else request.value.window
                self._permissions.require(VOTE, window)
                return self._briefly(await self.state.vote(request), request)
            case Commit():
                await self._learn(request)
                return Done()
            case Check(claims):
                return await self._check(claims)
            case AskIntact():
                return Intact(False)
            case _:
                if isinstance(request, AskOpen):
                    self.tokens.spend(request.node)
                return await anti_entropy.answer(self.state, request)

    def _briefly(self, reply: Reply, request: Prepare | Accept) -> Reply:
        """On a narrow link a late proposer gets a no, as the decided block is likely on its way to it."""
        is_narrow = isinstance(reply, Decided) and any(map(self.peers.traffic.is_narrow, self.config.peers))
        return Nack(request.ballot) if is_narrow else reply

    def problems(self) -> list[str]:
        disputes = [
            f"window {window} has other contents on a peer; replace the node that was given foreign files"
            for window in self.repair.disputed.values()
        ]
        return [self.state.write_failure, *self.peers.problems(), *disputes]

    def _heartbeat(self, hello: Hello) -> Heartbeat:
        clock, at_s, pace_s = self._clock, monotonic_s(), self.pace.measure(self.services.intake.patience_s())
        boot, returns = hello.returns_known
        return Heartbeat(
            wall_s=clock.wall_s(),
            newest_window=max([self.state.newest_window, *self.state.votes]),
            trusted_from=self.voting.first,
            able=self.able(),
            busy=self._backfill.busy,
            attending={
                w: self.gatherer.is_over(w) for w, attending in self.scheduler.live.items() if attending
            },
            kept_s=clock.kept_s(at_s),
            witnessed_s=clock.witnessed_s(at_s),
            timeline=clock.timeline,
            process=self.config.process,
            yours=self.peers.greeted_by(hello),
            pace_s=pace_s,
            slow=self.pace.slow,
            published_window=self.state.newest_window,
            informed=self.gatherer.arrivals.informed,
            returning=self.gatherer.arrivals.returning_since(returns if boot == self.proposer.boot else 0),
            returns=self.gatherer.arrivals.returns,
            running_s=at_s - self._started_s,
            gateways=clock.gateway_time(at_s),
            oldest_window=self.state.oldest_window,
            blank_s=self.losses.blank_s,
            boot=self.proposer.boot,
            loaded_window=self._loaded_window,
            held_window=self._held_window(),
            caught_up_for_s=max(at_s - self.voting.caught_up_s, 0.0),
            regained=self.voting.regained,
            taking_s=self.gatherer.taking_s(),
            lost_before=self.claim.own(),
            rebuilt_before=self.services.rebuilt_before(),
            hedge_s=self.services.intake.hedge_s(),
        )

    def _held_window(self) -> int:
        return max([self.state.newest_window, *self.state.votes, *self.state.waiting])

    def _check_retractions(self) -> None:
        if reason := self._permissions.retraction_is_due():
            raise Unavailable(reason)

    def _linger_s(self, waited_s: float) -> float:
        intake = self.services.intake
        if not waited_s:
            return min(LINGER_S * math.sqrt(intake.cells), LINGER_S_MAX)
        return LINGER_S if waited_s < BUSY_LINGER_S and intake.busy() else 0.0

    async def _drained(self) -> None:
        await self.services.intake.drained()
        await self._intake.flush()

    async def _replicate(self, packs: list[Pack]) -> None:
        """Our copy first. A peer that confirms, loses its disk and catches up then finds it again here."""
        packs = merged(packs)
        await self._store(packs, self.config.node)
        self._check_retractions()
        if self.config.peers:
            await self.peers.ask_any(Share.of(packs, self.services.level(), self.config.node))

    async def _store(self, packs: list[Pack], via: str) -> None:
        self._permissions.require(STORE, max((pack.window for pack in packs), default=0))
        if self.gatherer.hear(packs, via):
            self.services.intake.heard(packs)
        if self._unsynced > UNSYNCED_REPORTS_MAX:
            raise Unavailable(f"the disk of {self.config.node} is behind")
        self._unsynced += (count := sum(map(len, packs)))
        try:
            with self.pace.syncing():
                await self.state.add_reports(packs)
        finally:
            self._unsynced -= count
        self._backfill.stored()

    async def _learn(self, commit: Commit) -> None:
        if value := await self.state.chosen(commit):
            await self.state.commit([value])
        else:
            self.repair.suspect(commit.window)

    async def _check(self, claims: list[Claim]) -> Checked:
        if not any(map(self._can_serve, claims)):
            raise self._refusal()
        holds = list(map(self.holds, claims))
        if any(not held and not self._is_past(claim) for held, claim in zip(holds, claims, strict=True)):
            await self.state.changed.wait(CHECK_PATIENCE_S)
            holds = [was or self.holds(claim) for was, claim in zip(holds, claims, strict=True)]
        self._repair_where_false(claims, holds)
        return Checked(holds)

    def _is_past(self, claim: Claim) -> bool:
        """Whether a false claim seems to lack a window that is here. Then no commit will make it true."""
        return not claim.digest or (claim.end == FOREVER and self.state.newest_window == claim.first + 1)

    def holds(self, claim: Claim) -> bool:
        """Whether this replica alone is trusted with, and holds, exactly what the claim says."""
        return (
            self._can_serve(claim)
            and claim.digest == self.state.digest(claim.first, claim.end)
            and not self.state.has_lost(claim.first, claim.end)
            and not (claim.summed and self._awaits_republishing(claim))
        )

    def _awaits_republishing(self, claim: Claim) -> bool:
        """Whether it has windows beside retracted ones, but not yet one whose version makes up for those."""
        state, config = self.state, self.config
        timeline = self._clock.timeline
        has_ended = config.end_window <= config.timing.window_at(timeline.end_s or 0)
        edges = timeline.edges(config.cell, config.end_window if has_ended else state.newest_window)
        # A later plan is filled in from its start, even if all that it had from there was retracted.
        filled_from = max(
            config.first_window or state.oldest_window,
            state.newest_window - config.lateness_windows,
            self.services.retention.first_kept(),
        )
        first, end = max(claim.first, filled_from), min(claim.end, config.end_window)
        return any(first <= window < end and not state.digest(window, window + 1) for window in edges)

    def _can_serve(self, claim: Claim) -> bool:
        first = max(claim.first, self.config.first_window)
        trusted = not self._permissions.refusal(SERVE, first) and self.voting.trusts(first, claim.end)
        return trusted and self.gaps.allow(first, claim.end)

    def _refusal(self) -> Unavailable:
        if self.voting.caught_up and self.gaps.readable.unbroken_from:
            return Unavailable(
                f"cell {self.config.cell} was rebuilt, and is filling in the windows that it lacks"
            )
        return Unavailable(self.voting.describe_gap())

    def _repair_where_false(self, claims: list[Claim], holds: list[bool]) -> None:
        if false := [claim.first for claim, held in zip(claims, holds, strict=True) if not held]:
            self.repair.suspect(min(false))

    async def _greet(self, peer: str) -> None:
        quick_s = min(HEARTBEAT_S * math.sqrt(self.services.intake.cells), HEARTBEAT_S_MAX)
        while True:
            asked_s, returns_known = monotonic_s(), self.gatherer.arrivals.returns_known
            with suppress(Unavailable):
                heartbeat = await self.peers.greet(peer, returns_known.get(peer, ("", 0)))
                newest = max([heartbeat.newest_window, self.state.newest_window, *self.state.votes])
                self._outages.hear_majority(max(heartbeat.published_window, self.state.newest_window))
                self._outages.hear_peer(peer, heartbeat.running_s)
                self.losses.hear(peer, heartbeat)
                self.gatherer.arrivals.note_return(heartbeat.returning, elsewhere=True)
                returns_known[peer] = heartbeat.boot, heartbeat.returns
                self._clock.hear_timeline(peer, heartbeat.timeline)
                self._clock.hear_peer(
                    peer, heartbeat.wall_s, asked_s, monotonic_s(), heartbeat.witnessed_s, heartbeat.gateways
                )
                self.voting.hear_peer(heartbeat, asked_s, newest, monotonic_s())
                self.repair.hear(peer, heartbeat)
            # Between windows, nothing depends on noticing a dead peer quickly.
            calm_s, gap_s = self.scheduler.calm_s(), IDLE_S if self._backfill.idle else IDLE_S / 2
            if (
                self.scheduler.live
                or calm_s < quick_s
                or self.voting.first == FOREVER
                or not self.peers.heard()
            ):
                gap_s = quick_s
            await asyncio.sleep(min(until_tick_s(gap_s), max(calm_s, quick_s)))


def _all_hold(reply: Reply) -> bool:
    return isinstance(reply, Checked) and all(reply.holds)
