"""Makes the configurations that need no operator: it moves replicas, replaces dead nodes and raises floors.

Every registrar runs one. `vicinal.site.healing` gives the next step. A registrar that sees one to take asks
the others to endorse it, which each does only if it arrives at the same step by itself. With a write
quorum's endorsements, the step is proposed like any other configuration.
"""

import asyncio
import logging
from contextlib import suppress

import msgspec

from vicinal.aio import monotonic_s, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import Quorum
from vicinal.node.cluster.chain_keeper import ChainKeeper
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.disk import on_disk
from vicinal.node.cluster.failure_detector import FailureDetector
from vicinal.node.messages.cluster import AskEndorsement, Endorsement
from vicinal.site.auth.endorsements import endorse
from vicinal.site.floors import floors_due
from vicinal.site.healing import Observation, next_step
from vicinal.site.plan import LEAP_S, Contents, Step, endorsed_message, pack_configuration

log = logging.getLogger(__name__)
LOOK_S = 1.0
TURN_S = 2.0
"""Each registrar leaves a step to those before it for this long."""
NOTICE_WINDOWS = 2
"""Between planned moves of one cell, so that its gateways hear of each. They call once a window."""


class Controller:
    def __init__(self, node: NodeContext, chain: ChainKeeper, detector: FailureDetector) -> None:
        self._node, self._site, self._chain, self._detector = node, node.site, chain, detector
        self._confirmed = 0
        """The newest configuration that it has found on every quorum of registrars."""

    async def run(self) -> None:
        idle_s = monotonic_s()
        while True:
            await asyncio.sleep(until_tick_s(LOOK_S))
            await self._confirm()
            if (step := self._step(self._node.now_s())) is None:
                idle_s = monotonic_s()
            elif monotonic_s() - idle_s > TURN_S * self._turn():
                with suppress(Unavailable):
                    await self._propose(step)
                idle_s = monotonic_s()

    async def endorse(self, asked: AskEndorsement) -> Endorsement:
        node, step = self._node, asked.step
        if abs(step.made_s - node.now_s()) > LEAP_S or step != self._step(step.made_s):
            raise Unavailable(f"{node.name} sees no reason for that change")
        message = endorsed_message(step.header(self._site.newest), self._site.newest)
        return Endorsement(await on_disk(node.name, endorse, self._site.path, node.name, message))

    def _step(self, now_s: float) -> Step | None:
        """What this node would change, if it may decide that."""
        site, name, old = self._site, self._node.name, self._site.membership
        silence = self._detector.look(old)
        if site.level < 2 or name not in old.registrars or self._node.clock.now_s(monotonic_s()) is None:
            return None
        news = self._detector.news(site.newest.number)
        seen = Observation(
            {node: frozenset(each.caught_up) for node, each in news.items()},
            *silence,
            confirmed=self._confirmed == site.newest.number,
            just_moved=self._just_moved(now_s),
            level=site.level,
            strained=[node for node, each in news.items() if each.is_strained],
        )
        new = next_step(old, seen)
        if floors := floors_due(site, {node: each.lost_before for node, each in news.items()}):
            new = old.with_pool(rebuilds=old.pool.rebuilds + floors)
        if new == old or not self._chain.may_take_steps():
            return None
        first_window = max(site.settings.timing.window_at(now_s) + 1, site.earliest_change(now_s))
        return Step(site.newest.number + 1, first_window, now_s, new.changes_since(old), new.pool)

    def _just_moved(self, now_s: float) -> list[str]:
        site = self._site
        epochs = ((cell, site.configurations[site.epochs.numbers[cell] - 1]) for cell in site.epochs.moved)
        return [
            cell for cell, each in epochs if abs(now_s - each.made_s) < NOTICE_WINDOWS * site.timing.window_s
        ]

    def _turn(self) -> int:
        registrars, running = self._site.registrars, self._detector.running()
        return sum(node in running for node in registrars[: registrars.index(self._node.name)])

    async def _confirm(self) -> None:
        membership, number = self._site.membership, self._site.newest.number
        due = membership.pool.outgoing and self._node.name in membership.registrars
        if due and self._confirmed < number and (await self._chain.confirm_newest())[1]:
            self._confirmed = number

    async def _propose(self, step: Step) -> None:
        header, quorum = step.header(self._site.newest), Quorum.of_registrars(self._site.registrars)
        attempt, asked = self._chain.protocol.state.attempt, AskEndorsement(step)
        given: dict[str, Endorsement] = await self._chain.ask_peers(asked, quorum.nodes)
        given[self._node.name] = await self.endorse(asked)
        if quorum.is_met_by(given) and attempt[0] == step.number - 1:
            header = msgspec.structs.replace(header, endorsements=tuple(each.data for each in given.values()))
            log.info("proposing edit %d, with new replicas for %d cells", step.number, len(step.reassigned))
            await self._chain.propose(attempt, pack_configuration(header, Contents(), None))
