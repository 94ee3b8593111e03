"""What a node knows of the configurations and credentials, kept current by the operator and its peers."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import SystemRandom
from typing import Any, TypeVar

from vicinal.aio import Background, Signal, monotonic_s, together, until_tick_s
from vicinal.core.configuration import SharedSettings
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.core.report import Batch
from vicinal.core.timing import time_text
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.fence_file import read_notes, write_notes
from vicinal.node.cluster.file_watch import file_problems, file_warnings
from vicinal.node.cluster.founding import outvoting
from vicinal.node.cluster.start_read import SPREAD_S, StartRead
from vicinal.node.ingest.resends import Resends
from vicinal.node.messages.cluster import AskNews, Grants, Learn, News, Propose, SiteRequest, Stranger
from vicinal.node.retention import Retention
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.node.timekeeper import Restart
from vicinal.replication.clock import AgreedClock
from vicinal.replication.messages import Done
from vicinal.replication.peers import IDLE_S
from vicinal.replication.reconfiguration import protocol
from vicinal.replication.reconfiguration.messages import Disk, Notes, Poll, Standing
from vicinal.replication.reconfiguration.protocol import Reconfiguration
from vicinal.replication.store import FOREVER
from vicinal.site import paths
from vicinal.site.auth.tokens import Access
from vicinal.site.plan import Configuration, Header, checked_header, keep_configurations, write_packed
from vicinal.site.shared import Started, keep_started
from vicinal.site.site import NOTICE_S, Site

log = logging.getLogger(__name__)
T = TypeVar("T")
FETCH_S = 2.0
FILES_S = 5.0
STALE_S = 20.0
"""A change may take this long to be offered, however short the windows are."""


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
        self._reconfiguration = Reconfiguration(name, read_notes(data_dir), self, background, SystemRandom())
        self._followed = {name}
        self._touched = -1
        """The newest window that a cell has stored or voted on since the boot."""
        self._start_read = StartRead(site, name, data_dir)
        self._claimants: dict[str, list[str]] = {}
        """The gateways that named a configuration which it lacked, and the proofs of their tokens then."""
        self._installed_s = -math.inf
        self._refused_by: set[str] = set()
        """Peers that do not accept this node's certificate."""
        self._file_problems: list[str] = []
        self._file_warnings: list[str] = []
        self._plan_refusal = ""
        self._adopting = asyncio.Lock()
        self._installed = Signal()
        self._foundings: dict[str, tuple[SharedSettings | None, Disk]] = {}
        self._newest_used = -1
        self.edit_in_use = max((each.number for each in site.configurations if each.edit), default=0)
        """The newest edit that a report, vote or block on this node may name."""
        self.booted_s = monotonic_s()
        self.on_vote: Callable[[], None] = lambda: None
        """Called before this node tells anyone of a fence or a vote."""
        self.superseded: tuple[float, float] | None = None
        """When it published alone, having lost the plan that ended its cell. Those reports must return."""
        self.on_credentials: Callable[[], None] = lambda: None
        self.resends: Resends | None = None
        """Its periods go to the peers, and theirs to it."""
        self.retention = Retention(site, data_dir, clock, self._may_delete)

    async def run(self) -> None:
        try:
            await self._on_disk(keep_configurations, self._site.configurations, self._data_dir)
        except Unavailable as error:
            log.warning("%s", error)
        self._follow_nodes()
        await together(
            self._reconfiguration.end_abandoned_attempts(), self._watch_files(), self._follow_founding()
        )

    async def _follow_founding(self) -> None:
        """Raises `Restart` with the registrars' first settings on disk, since every process has read ours."""
        site = self._site
        while not site.newest.signed_settings:
            held = self._foundings | {self._name: (site.founding, self._start_read.disk)}
            if theirs := outvoting(self._name, site.registrars, held):
                with suppress(Unavailable):
                    await self._on_disk(keep_started, self._data_dir, Started(site.settings, theirs))
                    raise Restart("to go by the rules and shared settings that most nodes began with")
            await asyncio.sleep(until_tick_s(IDLE_S))
        await asyncio.Event().wait()

    async def _watch_files(self) -> None:
        while True:
            self._disbelieve_revoked()
            await self.retention.keep()
            self._file_problems = await asyncio.to_thread(file_problems, self._site, self._name)
            self._file_warnings = await asyncio.to_thread(file_warnings, self._site, self._name)
            await asyncio.sleep(FILES_S)

    async def handle(self, request: SiteRequest) -> object:
        match request:
            case AskNews(revision, asker):
                if asker:
                    self._mesh.callers[asker.name] = asker
                    self._follow(asker.name)
                self._access.reload()
                grants = self._access.data if self._access.revision != revision else None
                clock, at_s, caught_up = self._clock, monotonic_s(), () if asker else self._caught_up()
                return News(
                    clock.wall_s(),
                    clock.now_s(at_s),
                    grants,
                    self._founding(),
                    caught_up,
                    clock.witnessed_s(at_s),
                    self.retention.deleted_before,
                    self._site.retention_days(self._now_s()),
                    self.resends.own() if self.resends else (),
                    clock.gateway_time(at_s),
                    () if asker else tuple(each.name for each in self._site.configurations),
                    clock.timeline,
                    self._start_read.disk,
                    self._start_read.lacking(),
                    at_s - self.booted_s,
                    self._start_read.is_outdated(),
                )
            case Grants(data):
                await self.adopt(data, confirms=True)
            case Learn(attempt, packed, written_off):
                await self._reconfiguration.learn(attempt, packed)
                if not packed:
                    self._start_read.hear_operator(written_off)
            case Propose(attempt, packed):
                header = await self._checked(packed, attempt[0])
                fence = None if header.edit else header.first_window
                await self._reconfiguration.propose(attempt, fence, packed, partial(self._check_date, header))
            case _:
                if isinstance(request, Poll) and request.choice:
                    await self._checked(request.choice, request.attempt[0])
                return await self._reconfiguration.handle(request)
        return Done()

    def _check_date(self, header: Header) -> None:
        """A published window keeps its configuration, so none can begin in the past."""
        closed_s = self._site.settings.timing.close_s(header.first_window)
        if header.made_s and not header.time and self._now_s() > max(closed_s, header.made_s + STALE_S):
            raise Unavailable(f"{self._name} was held up until the change's date had passed")

    def admit(self, window: int) -> None:
        """Raises `Unavailable` unless the node may store a report or vote of this window."""
        self._start_read.require(window, monotonic_s() - self.booted_s)
        if window >= self._reconfiguration.notes.fence:
            raise Unavailable(f"{self._name} waits for a change of plan to be decided")
        self._touched = max(self._touched, window)
        self.note_window(window)

    def is_current(self) -> bool:
        """Whether a majority of the registrars have lately shown that it lacks no configuration."""
        return self._reconfiguration.is_current()

    def has_settled(self) -> bool:
        """Whether it has made its start read, and counts in another node's."""
        return self._start_read.disk is Disk.SOUND and not self._plan_problems()

    def _may_delete(self) -> bool:
        """Only once it is sure of the settings, since its peers will delete as much."""
        return self.is_current() and (bool(self._foundings) or self._site.is_alone(self._name))

    def note_window(self, window: int) -> None:
        """Updates `edit_in_use`. Call it before this node can pass on anything of the window."""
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
        while edit > self.newest_configuration():
            if monotonic_s() > deadline_s:
                raise Unavailable(f"{self._name} has yet to fetch edit {edit}")
            self._reconfiguration.hurry()
            await self._installed.wait(protocol.RETRY_S)
        self.edit_in_use = max(self.edit_in_use, edit)

    def _check_holds(self, number: int) -> None:
        if number < self.edit_in_use:
            raise Unavailable(f"{self._name} answers once the asker has fetched edit {self.edit_in_use}")

    def check_read(self, plan: int) -> None:
        """Raises `Unavailable` if the last window of a backup or an ended cell could pass for the newest one.

        `plan` is how many plans the asker knows.
        """
        self._start_read.require(self._present_window(), monotonic_s() - self.booted_s)
        now_s, fence = self._clock.now_s(monotonic_s()) or math.inf, self._reconfiguration.notes.fence
        if fence < FOREVER and now_s > self._site.settings.timing.close_s(fence) - NOTICE_S:
            raise Unavailable(f"{self._name} waits for a change of plan to be decided")
        if self._site.outdates(plan, now_s):
            raise Unavailable("this node is still taking up a new plan")

    def is_steady(self, plan: int) -> bool:
        """Whether time alone cannot make `check_read` refuse, and a peer checks every read too."""
        unfenced = self._reconfiguration.notes.fence == FOREVER
        return unfenced and plan >= len(self._site.plans) and not self._site.is_alone(self._name)

    def hear_gateway(self, batch: Batch) -> None:
        number, source = max(batch.plan, batch.schedule or 0), f"gateway {batch.gateway!r}"
        if number > self._site.newest.number and self._start_read.hear_of(number, source):
            self._claimants[source] = self._access.gateway_proofs(batch.gateway)
        if self._start_read.hear_gateway(
            has_reported=bool(batch.acknowledged or batch.schedule) or number > 1
        ):
            self._reconfiguration.nudge()

    def _disbelieve_revoked(self) -> None:
        """A gateway's word ends with its token, which may have been stolen."""
        for source, proofs in list(self._claimants.items()):
            if not all(map(self._access.gateway_with, proofs)):
                self._start_read.disbelieve(source)
                del self._claimants[source]

    def hear_peer(self, plans: int) -> None:
        """Notes how many plans a peer has. The only node makes its own, so it has lost any it lacks."""
        if plans > len(self._site.plans) and self._site.is_alone(self._name):
            self._start_read.hear_of(self._site.newest.number + 1, "another node")

    async def adopt(self, grants: bytes | None, confirms: bool = False) -> None:
        """Takes credentials, which hold even if they cannot be saved. None says that a peer has the same.

        Only a peer in good standing, or the operator, `confirms` that there are no others.
        """
        access = self._access
        access.reload()
        before = access.revision, access.confirmed
        if grants:
            access.adopt(grants)
        access.confirmed |= confirms
        if before != (access.revision, access.confirmed):
            self._disbelieve_revoked()
            self.on_credentials()
        async with self._adopting:
            if not access.is_kept():
                await self._on_disk(access.keep)
                access.reload()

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
        if monotonic_s() - self._installed_s > SPREAD_S:
            found += self._start_read.dangers()
        return found + self._plan_problems()

    def warnings(self) -> list[str]:
        plan, now_s = self._site.plans[-1], self._clock.now_s(monotonic_s())
        if now_s is None or not plan.made_in_a_leap(now_s):
            return self._file_warnings
        return [
            *self._file_warnings,
            f"plan {plan.number} was dated by clocks that have since been set back, so it only begins at "
            f"{time_text(self._site.settings.timing.start_s(plan.first_window))}; if the time is right now, "
            "run `vicinal apply` to make it again",
        ]

    def _plan_problems(self) -> list[str]:
        notes, unheard = self._reconfiguration.notes, " and ".join(self._reconfiguration.unheard())
        if problem := self._start_read.problem(self._present_window()):
            return [problem]
        if notes.fence < FOREVER:
            needed = unheard or f"all of {', '.join(self._reconfiguration.registrars)}"
            return [
                "a recut is not decided, and nothing is published from "
                f"{time_text(self._site.settings.timing.start_s(notes.fence))} until it is; "
                f"start {needed}, on an empty disk if need be, and the nodes will finish or undo it"
            ]
        if notes.vote.value and unheard:
            return [f"an edit is not decided, and no other can be made, until {unheard} runs again"]
        return []

    def _has_no_window(self) -> bool:
        return all(cell.states and cell.states[0].newest_window < 0 for cell in self._cells.values())

    def _caught_up(self) -> tuple[str, ...]:
        return tuple(name for name, cell in self._cells.items() if cell.status().caught_up)

    def _founding(self) -> SharedSettings | None:
        """Its own first settings, until a configuration records them for all."""
        return None if any(each.founding for each in self._site.configurations) else self._site.founding

    def newest_configuration(self) -> int:
        return self._site.newest.number

    def registrars(self) -> tuple[str, ...]:
        return self._site.registrars

    def standing(self) -> Standing:
        return self._start_read.standing()

    def hear_answer(self, peer: str, asked_s: float, notes: Notes) -> bool:
        self._start_read.hear_peer(peer, asked_s, notes)
        return self._start_read.is_done()

    def holders(self, window: int) -> set[str]:
        return self._site.holders(window)

    def until_s(self, window: int) -> float:
        return self._site.settings.timing.start_s(window) - self._now_s()

    def check_untouched(self, window: int) -> None:
        plan, cells = self._site.plan_at(window), self._site.cells_from(window)
        replicas = [self._cells[cell.id].replica for cell in cells if self._name in cell.replicas]
        if any(replica.voting.first > window for replica in replicas):
            raise Unavailable(f"{self._name} is still catching up")
        states = [replica.state for replica in replicas]
        on_disk = [w for state in states for w in (state.newest_window, *state.votes, *state.waiting)]
        if window <= max(self._touched, plan.first_window, *on_disk):
            raise Unavailable(f"{self._name} has already begun that window")

    async def call(self, peer: str, request: SiteRequest, timeout_s: float) -> Any:
        return await self._mesh.call(peer, SITE, request, timeout_s)

    async def save(self, notes: Notes) -> None:
        self.on_vote()
        await self._on_disk(write_notes, self._data_dir, notes)

    async def packed(self, number: int) -> bytes:
        if not 0 < number <= self.newest_configuration():
            raise Unavailable(f"{self._name} has no plan {number}")
        return await self._on_disk(self._site.configurations[number - 1].packed)

    async def install(self, packed: bytes) -> None:
        try:
            await self._checked(packed, self.newest_configuration())
        except InputError as error:
            self._plan_refusal = f"a peer offers a plan that cannot be taken: {error}"
            raise Unavailable(self._plan_refusal) from None
        self._plan_refusal = ""
        path = await self._on_disk(write_packed, self._data_dir / paths.LEARNED, packed)
        plan = await self._on_disk(Configuration.read, path, self._site.newest)
        raises_level = plan.level > self._site.level
        self._site.extend([plan])
        self._installed_s = monotonic_s()
        states = (state for cell in self._cells.values() for state in cell.states)
        if not plan.edit and any(state.newest_window >= plan.first_window for state in states):
            self.superseded = self._site.settings.timing.start_s(plan.first_window), self._now_s()
        self.note_window(self._newest_used)
        if plan.handed_over or plan.time or raises_level:
            self.edit_in_use = plan.number
        log.info(
            "%s %d applies from window %d", "edit" if plan.edit else "plan", plan.number, plan.first_window
        )
        self._installed.fire()
        self._on_plan(plan)
        self._follow_nodes()

    async def _checked(self, packed: bytes, follows: int) -> Header:
        if not 0 < follows <= self.newest_configuration():
            raise Unavailable(f"{self._name} is behind that change")
        return await asyncio.to_thread(
            checked_header, packed, self._site.configurations[follows - 1], self._site.path
        )

    def _now_s(self) -> float:
        return self._clock.now_s(monotonic_s()) or self._clock.wall_s()

    def _present_window(self) -> int:
        return self._site.settings.timing.window_at(self._now_s())

    def _follow_nodes(self) -> None:
        for node in self._site.settings.nodes:
            if node.name not in self._site.gone:
                self._follow(node.name)

    def _follow(self, peer: str) -> None:
        if peer not in self._followed:
            self._followed.add(peer)
            self._background.spawn(self._reconfiguration.follow(peer))
            self._background.spawn(self._follow_news(peer))

    async def _follow_news(self, peer: str) -> None:
        """Keeps asking a peer for its credentials, and for the time, which a node with no cell needs."""
        while True:
            with suppress(Unavailable):
                await self._ask_news(peer)
            await asyncio.sleep(until_tick_s(IDLE_S))

    async def _ask_news(self, peer: str) -> None:
        asked_s, ask = monotonic_s(), AskNews(self._access.revision, self._site.node(self._name))
        news: News | Stranger | None = None
        try:
            news = await self.call(peer, ask, protocol.ASK_S)
        finally:
            (self._refused_by.add if isinstance(news, Stranger) else self._refused_by.discard)(peer)
        if isinstance(news, Stranger):
            if self._access.revision != news.revision:
                await self.call(peer, Grants(self._access.data), protocol.ASK_S)
            self._mesh.hang_up(peer)  # The next call may show a new certificate, or meet new credentials.
        elif news:
            if news.witnessed_s and self._has_no_window():
                self._clock.inherit(news.timeline, news.witnessed_s)
            if self._site.is_alone(self._name) or all(
                self._name not in cell.replicas for cell in self._site.plans[-1].cells
            ):
                kept_s = news.witnessed_s if news.timeline.entry == self._clock.timeline.entry else None
                self._clock.hear_peer(peer, news.wall_s, asked_s, monotonic_s(), kept_s, news.gateways)
            if self.resends:
                self.resends.hear(peer, news.outages)
            self._foundings[peer] = news.founding, news.disk
            self.retention.hear(peer, news.deleted_before, news.retention_days)
            await self.adopt(news.grants, confirms=True)

    async def _on_disk(self, work: Callable[..., T], *arguments: Any) -> T:
        try:
            return await asyncio.to_thread(work, *arguments)
        except (OSError, Damaged, InputError) as error:
            raise Unavailable(f"{self._name} cannot keep the site's files: {error}") from None
