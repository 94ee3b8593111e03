"""What a node knows of the configurations and credentials, kept current by the operator and its peers."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from random import SystemRandom
from statistics import median_low
from typing import Any, TypeVar

from vicinal.aio import Background, Signal, monotonic_s, together, until_tick_s
from vicinal.core.configuration import SharedSettings
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.fence_file import read_notes, write_notes
from vicinal.node.cluster.file_watch import file_problems, file_warnings
from vicinal.node.messages.cluster import AskNews, Grants, News, Propose, SiteRequest, Stranger
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.replication.clock import GATEWAY_MEMORY_S, AgreedClock
from vicinal.replication.messages import Done
from vicinal.replication.reconfiguration import succession
from vicinal.replication.reconfiguration.messages import Notes, Poll
from vicinal.replication.reconfiguration.succession import Reconfiguration
from vicinal.replication.recovery.voting_floor import GATEWAY_WAIT_S
from vicinal.replication.store import FOREVER
from vicinal.schema.text import time_text
from vicinal.site import paths
from vicinal.site.auth.signatures import proves, recut_named
from vicinal.site.auth.tokens import Access
from vicinal.site.plan import Configuration, Header, checked_header, keep_plans, write_packed_plan
from vicinal.site.site import NOTICE_S, Site

log = logging.getLogger(__name__)
T = TypeVar("T")
WITNESS_S = 0.1
FETCH_S = 2.0
FILES_S = 5.0


class ConfigState:
    """The `Host` of this node's `Reconfiguration`. `on_plan` is called with each new configuration."""

    def __init__(
        self,
        site: Site,
        name: str,
        data_dir: Path,
        access: Access,
        mesh: Mesh,
        clock: AgreedClock,
        background: Background,
        cells: dict[str, HeldCell],
        on_plan: Callable[[Configuration], None],
    ) -> None:
        self._site, self._name, self._data_dir = site, name, data_dir
        self._access, self._mesh, self._clock = access, mesh, clock
        self._background, self._cells, self._on_plan = background, cells, on_plan
        self._succession = Reconfiguration(name, read_notes(data_dir), self, background, SystemRandom())
        self._followed = {name}
        self._touched = -1
        """The newest window that a cell has stored or voted on since the boot."""
        self._witnesses: dict[str, tuple[float, int]] = {}
        """When each gateway was last heard, and the newest recut that it knows."""
        self._witnessed = (float("-inf"), 0)
        self._highest_witnessed = 0
        self._informed = False
        self._vouched = (site.path / paths.AUTHORITY_KEY).exists()
        """It runs from the operator's own folder, which every change rewrites, or has heard a gateway."""
        self._refused_by: set[str] = set()
        """Peers that do not accept this node's certificate."""
        self._file_problems: list[str] = []
        self.warnings: list[str] = []
        self._plan_refusal = ""
        self._adopting = asyncio.Lock()
        self._installed = Signal()
        self._foundings: dict[str, SharedSettings | None] = {}
        self._newest_used = -1
        self.edit_in_use = max((each.number for each in site.configurations if each.edit), default=0)
        """The newest edit that a report, vote or block on this node may name."""
        self.booted_s = monotonic_s()

    async def run(self) -> None:
        try:
            await self._on_disk(keep_plans, self._site.configurations, self._data_dir)
        except Unavailable as error:
            log.warning("%s", error)
        self._follow_nodes()
        await together(self._succession.end_abandoned_turns(), self._watch_files())

    async def _watch_files(self) -> None:
        while True:
            self._file_problems = await asyncio.to_thread(file_problems, self._site)
            self.warnings = await asyncio.to_thread(file_warnings, self._site, self._name)
            await asyncio.sleep(FILES_S)

    async def handle(self, request: SiteRequest) -> object:
        match request:
            case AskNews(revision, asker):
                if asker:
                    self._mesh.callers[asker.name] = asker
                    self._follow(asker.name)
                self._access.reload()
                newer = self._access.data if self._access.revision > revision else None
                now_s, caught_up = self._clock.now_s(monotonic_s()), () if asker else self._caught_up()
                return News(self._clock.wall_s(), now_s, newer, self._founding(), caught_up)
            case Grants(data):
                await self.adopt(data)
            case Propose(turn, packed):
                header = await self._checked(packed, turn[0])
                await self._succession.propose(turn, None if header.edit else header.first_window, packed)
            case _:
                if isinstance(request, Poll) and request.choice:
                    await self._checked(request.choice, request.turn[0])
                return await self._succession.handle(request)
        return Done()

    def admit(self, window: int) -> None:
        """`ReplicaConfig.admit`"""
        self._check_informed()
        if window >= self._succession.notes.fence:
            raise Unavailable(f"{self._name} waits for a change of plan to be decided")
        self._touched = max(self._touched, window)
        self.note_window(window)

    def note_window(self, window: int) -> None:
        """Call before this node can pass on anything of the window."""
        self._newest_used = max(self._newest_used, window)
        if self._site.newest.number > self.edit_in_use:
            due = self._site.configurations[self.edit_in_use : self._site.due(self._newest_used).number]
            self.edit_in_use = max((each.number for each in due if each.edit), default=self.edit_in_use)

    async def on_level_terms(self, holds: int, uses: int, answer: Callable[[], Awaitable[T]]) -> T:
        """Answers a peer's request about a cell, once each of the two has every edit that the other uses.

        So a node stores an edit before any report, vote or block that names it, whichever way that comes.
        `holds` is the number of the peer's newest configuration, and `uses` its `edit_in_use`.
        """
        if uses > self.edit_in_use:
            await self._fetch(uses)
        self._check_holds(holds)
        answered = await answer()
        self._check_holds(holds)
        return answered

    async def _fetch(self, edit: int) -> None:
        deadline_s = monotonic_s() + FETCH_S
        while edit > self.plan():
            if monotonic_s() > deadline_s:
                raise Unavailable(f"{self._name} has yet to fetch edit {edit}")
            self._succession.hurry()
            await self._installed.wait(succession.RETRY_S)
        self.edit_in_use = max(self.edit_in_use, edit)

    def _check_holds(self, number: int) -> None:
        if number < self.edit_in_use:
            raise Unavailable(f"{self._name} answers once the asker has fetched edit {self.edit_in_use}")

    def check_read(self, plan: int) -> None:
        """An ended cell's last window must not pass for the newest, with someone who knows no better."""
        self._check_informed()
        now_s, fence = self._clock.now_s(monotonic_s()) or math.inf, self._succession.notes.fence
        if fence < FOREVER and now_s > self._site.settings.timing.close_s(fence) - NOTICE_S:
            raise Unavailable(f"{self._name} waits for a change of plan to be decided")
        if self._site.outdates(plan, now_s):
            raise Unavailable("this node is still taking up a new plan")

    def hear_gateway(self, gateway: str, plan: int, proof: bytes) -> None:
        """Only a connection's first batch has a proof. It names the gateway's newest recut."""
        self._vouched = True
        if not plan:
            return
        recut, proof = recut_named(plan, proof)
        if not proof and gateway in self._witnesses:
            recut = self._witnesses[gateway][1]
        known = max(self.recut(), self._succession.rumoured_recut)
        if recut > known and proof and self._alone() and proves(proof, recut, self._site.path):
            self._succession.rumoured_recut = recut
        self._witnesses[gateway] = (monotonic_s(), recut)
        self._highest_witnessed = max(self._highest_witnessed, recut)

    def hear_peer(self, plans: int) -> None:
        """A lone node decides its own plans, so one that it lacks is one that it has lost."""
        if plans > len(self._site.plans) and self._alone():
            self._succession.rumoured_recut = max(self._succession.rumoured_recut, self.recut() + 1)

    async def adopt(self, grants: bytes | None) -> None:
        """Takes a peer's or the operator's credentials. None says that the peer has none newer."""
        async with self._adopting:
            if grants:
                await self._on_disk(self._access.adopt, grants)
            self._access.reload()
            if self._access.needs_mending():
                await self._on_disk(self._access.mend)
                self._access.reload()

    def problems(self) -> list[str]:
        found = [
            f"the certificate of {peer} is revoked, or newer than this node's credentials"
            for peer in sorted(self._mesh.strangers)
        ]
        found += [
            f"{peer} does not accept this node's certificate; run `vicinal apply`, or renew this bundle"
            for peer in sorted(self._refused_by)
        ]
        found += [*self._access.damage.values(), *self._file_problems]
        found += [self._plan_refusal] if self._plan_refusal else []
        ours = self._founding()
        if differing := sorted(
            p for p, theirs in self._foundings.items() if ours and theirs and theirs != ours
        ):
            found.append(
                f"this node started with other rules or shared settings than {' and '.join(differing)}, "
                "so results depend on which one publishes; run `vicinal apply` to give all the same"
            )
        return found + self._plan_problems()

    def _plan_problems(self) -> list[str]:
        notes, unheard = self._succession.notes, " and ".join(self._succession.unheard())
        if self._outdated() or self._succession.rumoured_recut > self.recut():
            return ["a newer plan exists, which this node has yet to fetch from a peer or a fresh bundle"]
        if self._unwitnessed():
            return ["this node is alone, and publishes and serves nothing until a gateway confirms its plan"]
        if notes.fence < FOREVER:
            needed = unheard or f"all of {', '.join(self._succession.registrars)}"
            return [
                "a recut is not decided, and nothing is published from "
                f"{time_text(self._site.settings.timing.start_s(notes.fence))} until it is; "
                f"start {needed}, on an empty disk if need be, and the nodes will finish or undo it"
            ]
        if notes.vote.value and unheard:
            return [f"an edit is not decided, and no other can be made, until {unheard} runs again"]
        return []

    def _caught_up(self) -> tuple[str, ...]:
        return tuple(name for name, cell in self._cells.items() if cell.status().caught_up)

    def _founding(self) -> SharedSettings | None:
        return None if self._site.newest.signed_settings else self._site.founding

    def plan(self) -> int:
        return self._site.newest.number

    def recut(self) -> int:
        return self._site.plans[-1].number

    def quorums(self) -> Sequence[tuple[str, ...]]:
        return [cell.replicas for cell in self._site.plans[-1].cells]

    def until_s(self, window: int) -> float:
        return self._site.settings.timing.start_s(window) - self._now_s()

    def check_untouched(self, window: int) -> None:
        plan = self._site.plans[-1]
        replicas = [self._cells[cell.id].replica for cell in plan.cells if self._name in cell.replicas]
        if any(replica.trust.first > window for replica in replicas):
            raise Unavailable(f"{self._name} is still catching up")
        ledgers = [replica.ledger for replica in replicas]
        on_disk = [w for ledger in ledgers for w in (ledger.newest_window, *ledger.votes, *ledger.waiting)]
        if window <= max(self._touched, plan.first_window, *on_disk):
            raise Unavailable(f"{self._name} has already begun that window")

    async def call(self, peer: str, request: SiteRequest, timeout_s: float) -> Any:
        return await self._mesh.call(peer, SITE, request, timeout_s)

    async def save(self, notes: Notes) -> None:
        await self._on_disk(write_notes, self._data_dir, notes)

    async def packed(self, number: int) -> bytes:
        if not 0 < number <= self.plan():
            raise Unavailable(f"{self._name} has no plan {number}")
        return await self._on_disk(self._site.configurations[number - 1].packed)

    async def install(self, packed: bytes) -> None:
        try:
            await self._checked(packed, self.plan())
        except InputError as error:
            self._plan_refusal = f"a peer offers a plan that cannot be taken: {error}"
            raise Unavailable(self._plan_refusal) from None
        self._plan_refusal = ""
        path = await self._on_disk(write_packed_plan, self._data_dir / paths.LEARNED, packed)
        plan = await self._on_disk(Configuration.read, path, self._site.newest)
        self._site.extend([plan])
        self._informed = self._informed and plan.edit
        self.note_window(self._newest_used)
        if plan.handed_over:
            self.edit_in_use = plan.number
        log.info(
            "%s %d applies from window %d", "edit" if plan.edit else "plan", plan.number, plan.first_window
        )
        self._installed.fire()
        self._on_plan(plan)
        self._follow_nodes()

    async def _checked(self, packed: bytes, follows: int) -> Header:
        if not 0 < follows <= self.plan():
            raise Unavailable(f"{self._name} is behind that change")
        return await asyncio.to_thread(
            checked_header, packed, self._site.configurations[follows - 1], self._site.path
        )

    def _check_informed(self) -> None:
        """One lost disk cannot hide a change, as every replica fenced. After more, gateways can tell.

        A lone node has nobody to ask, so it always waits for any nodes that it has forgotten to call.
        """
        self._informed = self._informed or (self._succession.informed() and not self._alone())
        if not self._informed and monotonic_s() - self.booted_s < GATEWAY_WAIT_S:
            raise Unavailable(f"{self._name} is asking its peers for the newest plan")
        if self._outdated():
            raise Unavailable(f"{self._name} has yet to fetch the newest plan")
        if self._unwitnessed():
            raise Unavailable(f"{self._name} is alone, and waits until a gateway confirms its plan")

    def _alone(self) -> bool:
        return self._site.is_alone(self._name)

    def _unwitnessed(self) -> bool:
        """From a bundle, a first start looks just like a lost disk in a site that has since grown."""
        return not self._vouched and self._alone()

    def _outdated(self) -> bool:
        """Without a proof it takes most of the gateways, so that no single one can stop a node."""
        plan, now_s = self.recut(), monotonic_s()
        if self._highest_witnessed > plan and now_s - self._witnessed[0] > WITNESS_S:
            plans = [each for at_s, each in self._witnesses.values() if now_s - at_s < GATEWAY_MEMORY_S]
            self._witnessed = (now_s, median_low(plans) if plans else self._witnessed[1])
        return self._witnessed[1] > plan or (not self._informed and self._succession.rumoured_recut > plan)

    def _now_s(self) -> float:
        return self._clock.now_s(monotonic_s()) or self._clock.wall_s()

    def _follow_nodes(self) -> None:
        for node in self._site.settings.nodes:
            if node.name not in self._site.gone:
                self._follow(node.name)

    def _follow(self, peer: str) -> None:
        if peer not in self._followed:
            self._followed.add(peer)
            self._background.spawn(self._succession.follow(peer))
            self._background.spawn(self._follow_news(peer))

    async def _follow_news(self, peer: str) -> None:
        """Credentials, and the time for a node that shares no cell to get it from."""
        while True:
            with suppress(Unavailable):
                await self._ask_news(peer)
            await asyncio.sleep(until_tick_s(succession.GOSSIP_S))

    async def _ask_news(self, peer: str) -> None:
        asked_s, ask = monotonic_s(), AskNews(self._access.revision, self._site.node(self._name))
        news: News | Stranger | None = None
        try:
            news = await self.call(peer, ask, succession.ASK_S)
        finally:
            (self._refused_by.add if isinstance(news, Stranger) else self._refused_by.discard)(peer)
        if isinstance(news, Stranger):
            if self._access.revision > news.revision:
                await self.call(peer, Grants(self._access.data), succession.ASK_S)
            self._mesh.hang_up(peer)  # The next call may show a new certificate, or meet new credentials.
        elif news:
            if self._alone() or all(self._name not in replicas for replicas in self.quorums()):
                self._clock.hear_peer(peer, news.wall_s, asked_s, monotonic_s())
            self._foundings[peer] = news.founding
            await self.adopt(news.grants)

    async def _on_disk(self, work: Callable[..., T], *arguments: Any) -> T:
        try:
            return await asyncio.to_thread(work, *arguments)
        except (OSError, Damaged, InputError) as error:
            raise Unavailable(f"{self._name} cannot keep the site's files: {error}") from None
