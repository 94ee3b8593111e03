"""Whether every cell and vote keeps a caught-up majority without this node, even if its disk is then lost.

The peers are asked afresh each time, since what one said before its own restart must not count.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from vicinal import __version__
from vicinal.aio import monotonic_s
from vicinal.core import levels
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import majority
from vicinal.node.cell import HeldCell
from vicinal.node.messages.restarts import AskFitness, Fitness, Obstacles, RestartReply, RestartRequest
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.site.site import Site

ASK_S = 2.0
START_S = 60.0
"""A rollout takes a restarted node's yes as the sign that it is back, so for this long it must be."""
BEHIND_WINDOWS_MAX = 1
"""The commit of the newest window may be on its way."""


class StopSafety:
    def __init__(
        self,
        site: Site,
        name: str,
        mesh: Mesh,
        cells: Mapping[str, HeldCell],
        lack: Callable[[], str],
        on_asked: Callable[[], None] = lambda: None,
    ) -> None:
        """`lack` gives this node's `Fitness.lack`. `on_asked` is told when it or a partner may be stopped."""
        self._site, self._name, self._mesh, self._cells, self._lack = site, name, mesh, cells, lack
        self._on_asked = on_asked
        self._started_s = monotonic_s()

    async def answer(self, request: RestartRequest) -> RestartReply:
        return self.fitness() if isinstance(request, AskFitness) else Obstacles(await self.obstacles())

    def fitness(self) -> Fitness:
        self._on_asked()
        return Fitness(
            __version__,
            levels.SPOKEN,
            self._site.newest.number,
            tuple(node.name for node in self._site.settings.nodes if self._mesh.hears(node.name)),
            {name: cell.fitness() for name, cell in self._cells.items()},
            self._lack(),
        )

    async def obstacles(self) -> list[str]:
        views, registrars = {self._name: self.fitness()}, self._site.registrars
        if (lack := views[self._name].lack) and monotonic_s() < self._started_s + START_S:
            return [f"it has only just started, and {lack}"]
        if sources := sorted(self._site.newest.pool.drawing_on(self._name)):
            return [f"its replica of cell {', '.join(sources)} is still being copied"]
        cells = {name: cell.config.replicas for name, cell in self._cells.items()}
        partners = set(registrars if self._name in registrars else ()).union(*cells.values())

        async def ask(peer: str) -> None:
            try:
                views[peer] = await self._mesh.call(peer, SITE, AskFitness(), ASK_S)
            except Unavailable:
                views[peer] = Fitness("", (), 0, (), {}, "does not answer")

        await asyncio.gather(*map(ask, partners - {self._name}))
        return obstacles(self._name, cells, registrars, views)


def obstacles(
    name: str, cells: Mapping[str, tuple[str, ...]], registrars: tuple[str, ...], views: Mapping[str, Fitness]
) -> list[str]:
    """Why a node must not stop, given its cells' replicas, and what it and each of its partners has said."""
    harmed: defaultdict[str, list[str]] = defaultdict(list)
    for cell, replicas in cells.items():
        for reason in _shortfall(name, replicas, views, cell):
            harmed[reason].append(f"cell {cell}")
    if name in registrars:
        for reason in _shortfall(name, registrars, views, None):
            harmed[reason].append("the vote on changes")
    reasons = [
        f"{reason}, so {' and '.join(groups)} would have no majority" for reason, groups in harmed.items()
    ]
    return reasons or [
        f"its peers in cell {cell} have yet to learn which gateways report"
        for cell, replicas in cells.items()
        if not any(views[peer].cells[cell].may_lead for peer in replicas if peer != name)
    ]


def _shortfall(
    name: str, group: tuple[str, ...], views: Mapping[str, Fitness], cell: str | None
) -> Iterator[str]:
    """Nothing, if one fit member of the group hears enough others to make a majority without `name`."""
    lacks = {peer: _lack(views[name], views[peer], cell) for peer in group if peer != name}
    fit = {peer for peer, lack in lacks.items() if not lack}
    if any(len(fit & {peer, *views[peer].hears}) >= majority(len(group)) for peer in fit):
        return
    if not lacks:
        yield f"{name} has no peer"
    yield from (f"{peer} {lack}" for peer, lack in lacks.items() if lack)
    for peer in sorted(fit):
        if unheard := sorted(fit - {peer, *views[peer].hears}):
            yield f"{peer} cannot hear {' or '.join(unheard)}"


def _lack(ours: Fitness, theirs: Fitness, cell: str | None) -> str:
    if theirs.lack:
        return theirs.lack
    if theirs.configuration < ours.configuration:
        return f"has yet to fetch change {ours.configuration}"
    if cell is None:
        return ""
    if (replica := theirs.cells.get(cell)) is None:
        return "is starting"
    behind = replica.newest_window < ours.cells[cell].newest_window - BEHIND_WINDOWS_MAX
    return replica.lack or ("has yet to catch up" if behind else "")
