"""Connects the protocol that decides configurations to a node's disk, peers and cells."""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from random import SystemRandom
from typing import Any

from vicinal.aio import monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import FOREVER, time_text
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.disk import on_disk
from vicinal.node.cluster.fence_file import read_acceptor, write_acceptor
from vicinal.node.cluster.start_read import SPREAD_S, StartRead
from vicinal.node.messages.cluster import SiteRequest
from vicinal.node.rpc.peers import SITE
from vicinal.replication.reconfiguration.confirmation import holders_of
from vicinal.replication.reconfiguration.messages import AcceptorState, Attempt, Disk, Poll, Request, Standing
from vicinal.replication.reconfiguration.protocol import HEAR_S, Reconfiguration
from vicinal.site import paths
from vicinal.site.plan import Configuration, Header, checked_header, keep_configurations, write_packed
from vicinal.site.soundness import check_usable

log = logging.getLogger(__name__)
STALE_S = 20.0
"""A change may take this long to be offered, however short the windows are."""


class ChainKeeper:
    """The `Host` of this node's `Reconfiguration`."""

    def __init__(
        self,
        node: NodeContext,
        cells: Mapping[str, HeldCell],
        start_read: StartRead,
        on_install: Callable[[Configuration], None],
        on_vote: Callable[[], None],
    ) -> None:
        """`on_vote` is called before this node tells anyone of a fence or a vote."""
        self._node, self._site, self._name = node, node.site, node.name
        self._cells, self._start_read = cells, start_read
        self._on_install, self._on_vote = on_install, on_vote
        self.protocol = Reconfiguration(
            node.name, read_acceptor(node.data_dir), self, node.background, SystemRandom()
        )
        self._touched = -1
        """The newest window that a cell has stored or voted on since the boot."""
        self._installed_s = -math.inf
        self._refusal = ""
        self._usable: Header | None = None
        """The last that has passed `check_usable`, which a vote and the decision both need."""
        self.news_from = math.inf
        """The first configuration that came after its start read, so that no earlier boot acted on it."""
        self.superseded: tuple[float, float] | None = None
        """When it published alone, having lost the plan that ended its cell. Those reports must return."""

    async def copy_bundled(self) -> None:
        """Copies the bundle's configurations to the node's data."""
        try:
            await on_disk(self._name, keep_configurations, self._site.configurations, self._node.data_dir)
        except Unavailable as error:
            log.warning("%s", error)

    def touch(self, window: int) -> None:
        """Notes that a report or vote of this window may be stored, so that no fence can come before it."""
        self._touched = max(self._touched, window)

    async def propose(self, attempt: Attempt, packed: bytes) -> None:
        """With nothing `packed`, it ends the attempt, with no change unless one may have been chosen."""
        if not packed:
            return await self.protocol.propose(attempt, None, b"")
        header = await self._checked(packed, attempt[0])
        fence = None if header.edit else header.first_window
        return await self.protocol.propose(attempt, fence, packed, partial(self._check_date, header))

    async def handle(self, request: Request) -> object:
        if isinstance(request, Poll) and request.choice:
            await self._checked(request.choice, request.attempt[0])
        return await self.protocol.handle(request)

    async def ask_peers(self, request: SiteRequest, nodes: Collection[str]) -> dict[str, Any]:
        """Asks these nodes, but for this one, at once. Returns the answers of those that give one soon."""
        answers = {}

        async def ask(peer: str) -> None:
            with suppress(Unavailable):
                answers[peer] = await self.call(peer, request, HEAR_S)

        await asyncio.gather(*(ask(peer) for peer in sorted(nodes) if peer != self._name))
        return answers

    async def confirm_newest(self, others: Collection[str] = ()) -> tuple[set[str], bool]:
        """The registrars and `others` that hold the newest configuration, and whether every quorum does."""
        quorums = self._site.membership.quorums()
        asked = list(set(others).union(*(quorum.nodes for quorum in quorums)))
        holders = {self._name} | await holders_of(self.newest_configuration(), asked, self.ask_peers)
        return holders, all(quorum.is_met_by(holders) for quorum in quorums)

    def problems(self) -> list[str]:
        found = [self._refusal] if self._refusal else []
        if monotonic_s() - self._installed_s > SPREAD_S:
            found += self._start_read.dangers()
        return [*found, waiting] if (waiting := self._waits_for()) else found

    def has_settled(self) -> bool:
        """Whether it has made its start read, and counts in another node's."""
        return self._start_read.disk in (Disk.SOUND, Disk.NEW) and not self._waits_for()

    def may_take_steps(self) -> bool:
        """Whether the node may heal. Not at a first start, when that would make new disks count as lost."""
        return self._start_read.disk is Disk.SOUND and self.has_settled()

    def _waits_for(self) -> str | None:
        """Says so if its start read, or a change, is unfinished."""
        return self._start_read.problem(self._node.present_window()) or self._undecided()

    def warnings(self) -> list[str]:
        has_spread = min(monotonic_s() - self._installed_s, self._node.running_s()) > SPREAD_S
        return self._start_read.exposure(has_spread) + self._misdated_plan()

    def _misdated_plan(self) -> list[str]:
        plan, now_s = self._site.plans[-1], self._node.clock.now_s(monotonic_s())
        if now_s is None or not plan.made_in_a_leap(now_s):
            return []
        return [
            f"plan {plan.number} was dated by clocks that have since been set back, so it only begins at "
            f"{time_text(self._site.settings.timing.start_s(plan.first_window))}; if the time is right now, "
            "run `vicinal apply` to make it again"
        ]

    def _undecided(self) -> str | None:
        state, unheard = self.protocol.state, " and ".join(self.protocol.unheard())
        if state.fence < FOREVER:
            needed = unheard or f"those of {', '.join(self.registrars())} that are down"
            return (
                "a recut is not decided, and nothing is published from "
                f"{time_text(self._site.settings.timing.start_s(state.fence))} until it is; "
                f"start {needed}, on an empty disk if need be, and the nodes will finish or undo it"
            )
        if state.vote.value and unheard:
            return f"an edit is not decided, and no other can be made, until {unheard} runs again"
        return None

    def newest_configuration(self) -> int:
        return self._site.newest.number

    def registrars(self) -> tuple[str, ...]:
        return self._site.registrars

    def standing(self) -> Standing:
        return self._start_read.standing()

    def hear_answer(self, peer: str, asked_s: float, state: AcceptorState) -> bool:
        self._start_read.hear_peer(peer, asked_s, state)
        return self._start_read.is_done()

    def holders(self, window: int) -> set[str]:
        return self._site.holders(window)

    def until_s(self, window: int) -> float:
        return self._site.settings.timing.start_s(window) - self._node.now_s()

    def check_untouched(self, window: int) -> None:
        plan, cells = self._site.plan_at(window), self._site.cells_from(window)
        own = [cell.id for cell in cells if self._name in cell.replicas]
        replicas = [self._cells[cell].replica for cell in own if cell in self._cells]
        if len(replicas) < len(own) or any(replica.voting.first > window for replica in replicas):
            raise Unavailable(f"{self._name} is still catching up")
        states = [replica.state for replica in replicas]
        stored = [w for state in states for w in (state.newest_window, *state.votes, *state.waiting)]
        if window <= max(self._touched, plan.first_window, *stored):
            raise Unavailable(f"{self._name} has already begun that window")

    async def call(self, peer: str, request: SiteRequest, timeout_s: float) -> Any:
        return await self._node.mesh.call(peer, SITE, request, timeout_s)

    async def save(self, state: AcceptorState) -> None:
        self._on_vote()
        await on_disk(self._name, write_acceptor, self._node.data_dir, state)

    async def packed(self, number: int) -> bytes:
        if not 0 < number <= self.newest_configuration():
            raise Unavailable(f"{self._name} has no plan {number}")
        return await on_disk(self._name, self._site.configurations[number - 1].packed)

    async def install(self, packed: bytes) -> None:
        try:
            await self._checked(packed, self.newest_configuration())
        except InputError as error:
            self._refusal = f"a peer offers a plan that cannot be taken: {error}"
            raise Unavailable(self._refusal) from None
        self._refusal = ""
        path = await on_disk(self._name, write_packed, self._node.data_dir / paths.LEARNED, packed)
        plan = await on_disk(self._name, Configuration.read, path, self._site.newest)
        if self._start_read.is_done():
            self.news_from = min(self.news_from, plan.number)
        self._site.extend([plan])
        self._installed_s = monotonic_s()
        states = (state for cell in self._cells.values() for state in cell.states)
        if not plan.edit and any(state.newest_window >= plan.first_window for state in states):
            self.superseded = self._site.settings.timing.start_s(plan.first_window), self._node.now_s()
        log.info(
            "%s %d applies from window %d", "edit" if plan.edit else "plan", plan.number, plan.first_window
        )
        self._on_install(plan)

    async def _checked(self, packed: bytes, follows: int) -> Header:
        if not 0 < follows <= self.newest_configuration():
            raise Unavailable(f"{self._name} is behind that change")
        header = await asyncio.to_thread(
            checked_header, packed, self._site.configurations[follows - 1], self._site.path
        )
        if header != self._usable:  # A signed header stands for its parts.
            await asyncio.to_thread(check_usable, packed, self._site, follows)
            self._usable = header
        return header

    def _check_date(self, header: Header) -> None:
        """A published window keeps its configuration, so none can begin in the past."""
        closed_s = self._site.settings.timing.close_s(header.first_window)
        if header.made_s and not header.time and self._node.now_s() > max(closed_s, header.made_s + STALE_S):
            raise Unavailable(f"{self._name} was held up until the change's date had passed")
