"""Checks the files of a node's configurations, and fetches a damaged one from any other node."""

import asyncio
import itertools
import logging
from contextlib import suppress
from functools import partial
from pathlib import Path

from vicinal.aio import Background, first_good, monotonic_s
from vicinal.core.errors import Damaged, Unavailable, VicinalError
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.replication.reconfiguration.messages import AskPlan, Packed
from vicinal.replication.reconfiguration.protocol import TRANSFER_S
from vicinal.site import paths
from vicinal.site.plan import Configuration, checked_header, name_of, write_packed
from vicinal.site.site import Site

log = logging.getLogger(__name__)
CHECK_S = 60.0
RETRY_S = 1.0
HEDGE_S = 1.0
CHECKED_AT_ONCE = 8
REST_FACTOR = 10
"""It rests so much longer than it has checked, since damage that cannot be mended is met again and again."""


class ConfigRepair:
    """Mends files in place, so that the node never forgets a configuration that it cannot read."""

    def __init__(self, site: Site, name: str, data_dir: Path, mesh: Mesh, background: Background) -> None:
        self._site, self._name, self._learned = site, name, data_dir / paths.LEARNED
        self._mesh, self._background = mesh, background
        self.problems: dict[int, str] = {}
        """What is wrong with each damaged configuration, by its number."""
        self._suspected = asyncio.Event()

    def suspect(self) -> None:
        """Has every file checked soon. Call it when a read or a worker has met any damage."""
        self._suspected.set()

    async def run(self) -> None:
        rounds = itertools.count()
        while True:
            due = self._site.configurations if self._suspected.is_set() else self._due(next(rounds))
            self._suspected.clear()
            began_s = monotonic_s()
            damaged = [each for each in due if not await self._check(each)]
            rest_s = min(REST_FACTOR * (monotonic_s() - began_s), CHECK_S)
            for configuration in filter(self._is_learned, damaged):
                with suppress(VicinalError, OSError):
                    await self._fetch(configuration)
                    await self._check(configuration)
            await asyncio.sleep(max(RETRY_S, rest_s))
            with suppress(TimeoutError):
                async with asyncio.timeout(0 if self.problems else CHECK_S - max(RETRY_S, rest_s)):
                    await self._suspected.wait()

    def _due(self, round_: int) -> list[Configuration]:
        """The configurations to check: the damaged, the newest, and a share of the rest."""
        chain = self._site.configurations
        rounds = -(-len(chain) // CHECKED_AT_ONCE)
        always = {*self.problems, chain[-1].number, int(chain[-1].sensor_file.stored.path.stem)}
        return [each for each in chain if each.number in always or each.number % rounds == round_ % rounds]

    def _is_learned(self, configuration: Configuration) -> bool:
        return configuration.path.is_relative_to(self._learned)

    async def _check(self, configuration: Configuration) -> bool:
        """Whether its files are sound. It updates `problems`."""
        try:
            await asyncio.to_thread(configuration.check_files)
        except (Damaged, OSError) as error:
            cure = (
                "it needs a peer's copy or a fresh bundle"
                if self._is_learned(configuration)
                else "renew the bundle"
            )
            if configuration.number not in self.problems:
                log.error("%s; %s", error, cure)
            self.problems[configuration.number] = f"{error}; {cure}"
            return False
        if self.problems.pop(configuration.number, None):
            log.info("plan %d is whole again", configuration.number)
        return True

    async def _fetch(self, configuration: Configuration) -> None:
        peers = [node.name for node in self._site.settings.nodes if node.name != self._name]
        if peers:
            calls = [partial(self._ask, peer, configuration.number) for peer in peers]
            packed = await first_good(self._background, calls, stagger_s=HEDGE_S)
            await asyncio.to_thread(write_packed, self._learned, packed.plan)

    async def _ask(self, peer: str, number: int) -> Packed:
        packed: Packed = await self._mesh.call(peer, SITE, AskPlan(number), TRANSFER_S)
        previous = self._site.configurations[number - 2]
        try:
            await asyncio.to_thread(checked_header, packed.plan, previous, self._site.path)
        except VicinalError as error:
            raise Unavailable(f"{peer} offered a plan that was refused: {error}") from error
        if name_of(packed.plan) != self._site.configurations[number - 1].name:
            raise Unavailable(f"{peer} has another plan {number}")
        return packed
