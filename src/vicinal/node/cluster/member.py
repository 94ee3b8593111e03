"""A node as a member of its site: joins the parts of this package, and gives each its requests."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from vicinal.aio import monotonic_s, together
from vicinal.core.errors import Unavailable
from vicinal.core.timing import FOREVER
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.chain_keeper import ChainKeeper
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.controller import Controller
from vicinal.node.cluster.credentials import CredentialKeeper
from vicinal.node.cluster.epochs import EpochCheck
from vicinal.node.cluster.failure_detector import FailureDetector
from vicinal.node.cluster.file_watch import FileWatch
from vicinal.node.cluster.founding import FoundingVote
from vicinal.node.cluster.gossip import Gossip
from vicinal.node.cluster.healing_status import healing_problems, healing_warnings
from vicinal.node.cluster.start_read import StartRead
from vicinal.node.cluster.witnesses import Witnesses
from vicinal.node.messages.cluster import AskEndorsement, AskNews, Grants, Learn, News, Propose, SiteRequest
from vicinal.node.resends import Period, Resends
from vicinal.node.retention import Retention
from vicinal.replication.interfaces import Act
from vicinal.replication.messages import Done
from vicinal.replication.permissions import SERVE, NodePermissions
from vicinal.replication.reconfiguration.messages import Disk
from vicinal.schema.vitals import DiskVitals
from vicinal.site.auth.tokens import Access
from vicinal.site.membership import under_replicated
from vicinal.site.plan import Configuration
from vicinal.storage.maintenance.restoration import restored_s

UPKEEP_S = 5.0
DISK_LEVEL = 4


class Listeners(NamedTuple):
    """What the rest of the node is told."""

    on_configuration: Callable[[Configuration], None] = lambda _: None
    on_vote: Callable[[], None] = lambda: None
    """Called before this node tells anyone of a fence, or of a vote on a configuration."""
    on_credentials: Callable[[], None] = lambda: None
    until_credentials_obeyed: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
    """Returns once every process of the node goes by its credentials."""
    awaits_change: Callable[[], bool | None] = lambda: False
    """For `News.awaits_change`."""
    awaits_store: Callable[[], bool] = lambda: False
    on_answer: Callable[[str, float, float], None] = lambda *_: None
    """Called with a peer that has given its news, when it was asked, and its `News.lag_s`."""
    lag_s: Callable[[], float] = float
    disk: Callable[[], DiskVitals] = DiskVitals


class Member:
    def __init__(
        self, node: NodeContext, access: Access, cells: Mapping[str, HeldCell], listeners: Listeners
    ) -> None:
        self.node, self._cells, self._listeners = node, cells, listeners
        site, name = node.site, node.name
        self._start_read = start_read = StartRead(site, name, node.data_dir, self._has_vote)
        self.chain = ChainKeeper(node, cells, start_read, self._take_up, listeners.on_vote)
        protocol = self.chain.protocol
        self._permissions = NodePermissions(
            name,
            site.settings.timing,
            node.clock,
            lambda window: start_read.refusal(window, node.running_s()),
            lambda: protocol.state.fence,
        )
        self.epochs = EpochCheck(site, name, protocol.hurry)
        self.witnesses = Witnesses(site, name, access, start_read, protocol.nudge, protocol.hurry)
        self.credentials = CredentialKeeper(name, access, self._credentials_changed)
        self.gossip = Gossip(node, self.credentials, self._hear_news)
        self.resends = Resends(node.data_dir, self._outages)
        self.retention = Retention(site, node.data_dir, node.clock, self._may_delete)
        self.detector = FailureDetector(name, self._standing)
        self._controller = Controller(node, self.chain, self.detector)
        self._founding = FoundingVote(node, start_read)
        self._files = FileWatch(site, name)
        self._followed = {name}
        self._peers_began_s: int | None = None

    async def run(self) -> None:
        await self.chain.copy_bundled()
        self._follow_nodes()
        await together(
            self.chain.protocol.end_abandoned_attempts(),
            self._keep_up(),
            self._founding.run(),
            self._controller.run(),
        )

    async def handle(self, request: SiteRequest) -> object:
        match request:
            case AskNews(revision, asker):
                if asker:
                    self.node.mesh.callers[asker.name] = asker
                    self._follow(asker.name)
                return self._news(revision, for_operator=not asker)
            case Grants(data):
                await self.credentials.adopt(data, confirms=True)
                await self._listeners.until_credentials_obeyed()
            case Learn(attempt, packed):
                await self.chain.protocol.learn(attempt, packed)
                if not packed:
                    self._start_read.hear_operator()
            case Propose(attempt, packed):
                await self.chain.propose(attempt, packed)
            case AskEndorsement():
                return await self._controller.endorse(request)
            case _:
                return await self.chain.handle(request)
        return Done()

    def admit(self, act: Act, window: int) -> None:
        """Raises `Unavailable` unless the node may store a report or vote of this window."""
        self._permissions.require(act, window)
        self.chain.touch(window)
        self.epochs.note_window(window)

    def check_read(self, plans: int) -> None:
        """Raises `Unavailable` unless the node may serve a reader that knows so many plans."""
        self._permissions.require(SERVE, self.node.present_window())
        if self.node.site.outdates(plans, self.node.clock.now_s(monotonic_s()) or math.inf):
            raise Unavailable("this node is still taking up a new plan")

    def is_steady(self, plans: int) -> bool:
        """Whether time alone cannot make `check_read` refuse, and a peer checks every read too."""
        site, unfenced = self.node.site, self.chain.protocol.state.fence == FOREVER
        return unfenced and plans >= len(site.plans) and not site.is_alone(self.node.name)

    def is_current(self) -> bool:
        """Whether a majority of the registrars have lately shown that it lacks no configuration."""
        return self.chain.protocol.is_current()

    def began_s(self) -> int | None:
        """When the site first ran. Until a node on an empty disk has the time, it goes by a peer's word."""
        return self.node.clock.timeline.start_s or self._peers_began_s

    def under_replicated(self) -> list[str]:
        """The site's cells with under three replicas that this node hears, and that have caught up."""
        membership = self.node.site.membership
        replicas = {cell: membership.full_replicas(cell) for cell in membership.replicas}
        return under_replicated(replicas, self.detector.running())

    def problems(self) -> list[str]:
        stalled = healing_problems(self.node.name, self.node.site.membership, self.detector, self._cells)
        damage = self.credentials.access.damage.values()
        return [
            *self.gossip.problems(),
            *damage,
            *self._files.problems,
            *self.chain.problems(),
            *stalled,
        ]

    def warnings(self) -> list[str]:
        return [
            *self._files.warnings,
            *self.chain.warnings(),
            *healing_warnings(self.node.site.membership, self.detector),
        ]

    def _standing(self) -> News:
        """The part of its news by which the registrars choose the next step.

        Below `DISK_LEVEL` some of them would not heed its disk, and could not agree with the others.
        """
        site = self.node.site
        disk = self._listeners.disk() if site.level >= DISK_LEVEL else DiskVitals()
        return News(
            wall_s=0.0,
            now_s=None,
            grants=None,
            caught_up=self.caught_up(),
            configuration=site.newest.number,
            lost_before=self.lost_before(),
            can_write=disk.can_write(),
            is_strained=disk.is_strained(),
        )

    def _news(self, revision: int, for_operator: bool) -> News:
        site, clock, access, at_s = self.node.site, self.node.clock, self.credentials.access, monotonic_s()
        access.reload()
        return replace(
            self._standing(),
            wall_s=clock.wall_s(),
            now_s=clock.now_s(at_s),
            grants=access.data if access.revision != revision else None,
            founding=self._founding.unrecorded(),
            witnessed_s=clock.witnessed_s(at_s),
            deleted_before=self.retention.deleted_before,
            expired_before=self.retention.expired_before,
            retention_days=site.retention_days(self.node.now_s()),
            outages=self.resends.own(),
            gateways=clock.gateway_time(at_s),
            chain=tuple(each.name for each in site.configurations) if for_operator else (),
            timeline=clock.timeline,
            disk=self._start_read.disk,
            lacking=self._start_read.lacking(),
            awaits_change=for_operator and self._listeners.awaits_change(),
            awaits_store=for_operator and self._listeners.awaits_store(),
            running_s=self.node.running_s(),
            lag_s=self._listeners.lag_s(),
            outdated=self._start_read.is_outdated(),
            doubted=self._start_read.doubts(),
            may_vote=not self.chain.protocol.unheard(),
            archive=site.settings.archive if for_operator and not site.first_to_sign_archive else None,
        )

    def caught_up(self) -> tuple[str, ...]:
        """The cells whose whole history this node has."""
        return tuple(name for name, cell in self._cells.items() if cell.has_caught_up())

    def lost_before(self) -> dict[str, int]:
        """Its replicas' claims. They wait while a change may be lost, whose number their floor would take."""
        claims = {name: end for name, cell in self._cells.items() if (end := cell.lost_before())}
        lacks = self._start_read.lacking() and not self._start_read.doubts()
        if claims and (
            lacks or self._listeners.awaits_change() is not False or self._listeners.awaits_store()
        ):
            return dict.fromkeys(claims, FOREVER)
        return claims

    def restored_s(self) -> float | None:
        """See `NodeServices.restored_s`."""
        node, start_read = self.node, self._start_read
        waits = start_read.disk is not Disk.SOUND and start_read.refusal(
            node.present_window(), node.running_s()
        )
        return None if waits else restored_s(node.data_dir) or start_read.emptied_s()

    def _hear_news(self, peer: str, asked_s: float, news: News) -> None:
        self._hear_time(peer, asked_s, news)
        self.detector.hear(peer, asked_s, news)
        self._listeners.on_answer(peer, asked_s, news.lag_s)
        shared = any({peer, self.node.name} <= set(cell.replicas) for cell in self.node.site.newest.cells)
        self.resends.hear(peer, news.outages, shared)
        self._founding.hear(peer, news.founding, news.disk)
        self.retention.hear(peer, news.deleted_before, news.retention_days)
        self.retention.peers_expired_before[peer] = news.expired_before

    def _hear_time(self, peer: str, asked_s: float, news: News) -> None:
        """Replicas agree on the time by their heartbeats. A node that shares no cell has only this."""
        site, name, clock = self.node.site, self.node.name, self.node.clock
        empty = all(cell.states and cell.states[0].newest_window < 0 for cell in self._cells.values())
        self._peers_began_s = news.timeline.start_s or self._peers_began_s
        if news.witnessed_s and empty:
            clock.inherit(news.timeline, news.witnessed_s)
        if site.is_alone(name) or all(name not in cell.replicas for cell in site.plans[-1].cells):
            kept_s = news.witnessed_s if news.timeline.entry == clock.timeline.entry else None
            clock.hear_peer(peer, news.wall_s, asked_s, monotonic_s(), kept_s, news.gateways)
        if news.witnessed_s and empty:  # That peer may just have given it the time.
            clock.inherit(news.timeline, news.witnessed_s, clock.witnessed_s(monotonic_s()))

    async def _keep_up(self) -> None:
        while True:
            self.witnesses.disbelieve_revoked()
            await self.retention.keep()
            await asyncio.to_thread(self._files.look)
            await asyncio.sleep(UPKEEP_S)

    def _take_up(self, configuration: Configuration) -> None:
        self.epochs.take_up(configuration)
        self._listeners.on_configuration(configuration)
        self._follow_nodes()

    def _credentials_changed(self) -> None:
        self.witnesses.disbelieve_revoked()
        self._listeners.on_credentials()

    def _outages(self) -> list[Period | None]:
        rebuilds = (each for each in self.node.site.newest.pool.rebuilds if self._cells.keys() & each.cells)
        return [
            *((0.0, each.until_s) for each in rebuilds if not each.restored),
            self.chain.superseded,
            *(cell.outage() for cell in self._cells.values()),
        ]

    def _has_vote(self) -> bool:
        return self.chain.protocol.state.vote.value is not None

    def _may_delete(self) -> bool:
        """Only once it is sure of the settings, since its peers will delete as much."""
        return self.is_current() and (self._founding.has_heard() or self.node.site.is_alone(self.node.name))

    def _follow_nodes(self) -> None:
        for node in self.node.site.settings.nodes:
            if node.name not in self.node.site.gone:
                self._follow(node.name)

    def _follow(self, peer: str) -> None:
        if peer not in self._followed:
            self._followed.add(peer)
            self.node.background.spawn(self.chain.protocol.follow(peer))
            self.node.background.spawn(self.gossip.follow(peer))
