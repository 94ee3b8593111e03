"""Carries checked reports to the cells that need them, on this node or on others."""

import asyncio
import math
from collections.abc import Mapping, Set
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from vicinal.aio import Background, Batcher, first_good, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.node.cell import HeldCell
from vicinal.node.ingest.halo import HaloTable
from vicinal.node.rpc.peers import SITE, AskInheritance, Forward, Halo, Inheritance, Mesh
from vicinal.replication.messages import Share
from vicinal.replication.pack import Pack, merged
from vicinal.site.plan import Cell, Configuration
from vicinal.site.site import Site

FORWARD_LINGER_S = 0.02
FORWARD_HEDGE_S = 0.15
FORWARD_S = 6.0
HALO_LINGER_S = 0.05
HALO_S = 2.0
HEARTBEAT_LINGER_S = 0.5
TABLES_KEPT = 4
RECHECK_S = 0.2
OUTAGE_GATEWAYS, FIRST_ONE_IN = 100, 6
"""A cell with so many silent gateways is read first, but only one cell in so many."""


class Forwarder:
    def __init__(
        self, site: Site, node: str, cells: Mapping[str, HeldCell], mesh: Mesh, background: Background
    ) -> None:
        self._site = site
        self.node = node
        self._cells = cells
        self._mesh = mesh
        self._background = background
        self._forwards: dict[tuple[str, bool], Batcher[Pack]] = {}
        self._halos: dict[str, Batcher[Pack]] = {}
        self._heartbeats: dict[str, Batcher[tuple[str, float]]] = {}
        self._tables: dict[tuple[int, int, bool], tuple[list[Cell], HaloTable]] = {}
        self._current: tuple[tuple[int, int], list[HaloTable]] = ((-1, -1), [])
        self._in_use = self._table(site.newest)
        self._ranked = -1
        self._first: set[str] = set()
        self._aside = float("-inf"), False

    def rank(self, gateway: str) -> int:
        return 0 if gateway in self._first else self._in_use.rank.get(gateway, 0)

    def hurry(self) -> None:
        """Has the reports that it was given stored and sent without waiting for more."""
        for cell in self._cells.values():
            with suppress(Unavailable):
                cell.replica.hurry()

    def connected(self, gateway: str) -> None:
        for cell in self._cells.keys() & self._in_use.waiting_cells.get(gateway, ()):
            with suppress(Unavailable):
                self._cells[cell].replica.gatherer.arrivals.note_return([gateway])

    def hear_heartbeat(self, gateway: str, now_s: float) -> None:
        """Tells every replica that may publish the gateway that it is connected, with nothing to store."""
        for node in self._table_at(now_s).replicas.get(gateway, ()):
            if node == self.node:
                self.note_heartbeats({gateway: now_s})
                continue
            if node not in self._heartbeats:
                send = partial(self._send_heartbeats, node)
                self._heartbeats[node] = Batcher(self._background, send, HEARTBEAT_LINGER_S)
            self._heartbeats[node].add([(gateway, now_s)])

    def note_heartbeats(self, heartbeats: Mapping[str, float]) -> None:
        for gateway, at_s in heartbeats.items():
            for cell in self._cells.keys() & self._table_at(at_s).waiting_cells.get(gateway, ()):
                self._cells[cell].hear_heartbeat(gateway, at_s)

    def _table_at(self, at_s: float) -> HaloTable:
        """Only reports move `_in_use` on, and there may be none."""
        return self._table(self._site.due(self._site.settings.timing.window_at(at_s)))

    async def _send_heartbeats(self, node: str, heartbeats: list[tuple[str, float]]) -> None:
        await self._mesh.call(node, SITE, Halo(self._share([]), dict(heartbeats)), HALO_S)

    def stands_aside(self) -> bool:
        """Whether this node is still loading some cell whose other replicas can publish."""
        if (now_s := monotonic_s()) - self._aside[0] > RECHECK_S:
            self._aside = now_s, any(cell.stands_aside() for cell in self._cells.values())
        return self._aside[1]

    def is_waiting(self, window: int) -> bool:
        """Whether a cell on this node has reports of the window that no block has absorbed."""
        return any(window in state.waiting for cell in self._cells.values() for state in cell.states)

    def newest_window(self, cell: str) -> int | None:
        """The cell's newest published window on this node. None unless it runs here."""
        states = self._cells[cell].states if cell in self._cells else []
        return states[0].newest_window if states else None

    async def summary(self, cell: str, window: int) -> bytes | None:
        """The summary of the window's block, as this node or else one of the cell's replicas has it."""
        asked = AskInheritance(window, window + 1, model=False)
        answer: object
        if cell in self._cells:
            answer = await self._cells[cell].handle(asked)
        else:
            answer = await self._ask_replicas(cell, asked)
        assert isinstance(answer, Inheritance)
        return answer.summaries[0] if answer.summaries else None

    def hear_acknowledged(self, gateway: str, window: int, at_s: float) -> None:
        """Tells the gateway's cells on this node of a report that it was told is stored."""
        for name, cell in self._cells.items():
            config = cell.config
            given_up = cell.services.serial_floor(window) > 0
            if config.first_window <= window < config.end_window and cell.states and not given_up:
                losses = cell.replica.losses
                if losses.may_lack(window, at_s) and self._has_sensors(gateway, name, window):
                    losses.hear_acknowledged(window)

    def _has_sensors(self, gateway: str, cell: str, window: int) -> bool:
        return any(each.id == cell and gateway in each.gateways for each in self._site.due(window).cells)

    def backlog_pause_s(self, cell: str) -> float:
        """How long the cell wants late reports to wait. That holds for one turn of the event loop."""
        return self._cells[cell].awake().backlog_pause_s() if cell in self._cells else 0.0

    def book_backlog(self, cell: str, size: int) -> float:
        """How long a late report of so many bytes must wait for a link. If not, its share is booked."""
        return self._mesh.book_backlog(self._site.cell(cell).replicas, size)

    def store(self, cell: str, packs: list[Pack], late: bool = False) -> asyncio.Future[None]:
        """The future, which others share, ends once a majority of the cell's replicas have the reports.

        A slow replica leaves that to its peers.
        """
        try:
            if cell in self._cells and not (replica := self._cells[cell].awake()).pace.slow:
                return replica.take(packs, late)
        except Unavailable as error:
            failed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
            failed.set_exception(error)
            return failed
        if (key := (cell, late)) not in self._forwards:
            self._forwards[key] = Batcher(self._background, partial(self._forward, cell), FORWARD_LINGER_S)
        return self._forwards[key].add(packs)

    def send_halo(self, packs: list[Pack], first_live: int) -> None:
        """Best effort: a cell that misses its halo only estimates with less."""
        for pack in packs:
            for table in self._tables_of(pack.window) if pack.window >= first_live else ():
                for node, wanted in table.nodes.split(pack):
                    self._halo_batcher(node).add([wanted])

    def _halo_batcher(self, node: str) -> Batcher[Pack]:
        if node not in self._halos:
            self._halos[node] = Batcher(self._background, partial(self._send_halo, node), HALO_LINGER_S)
        return self._halos[node]

    def hear_halo(self, packs: list[Pack]) -> None:
        """Passes live reports of any cell to those of this node's cells that want them as evidence."""
        for pack in packs:
            for table in self._tables_of(pack.window):
                for cell, wanted in table.own_cells.split(pack):
                    if cell in self._cells:
                        with suppress(Unavailable):
                            self._cells[cell].hear_halo(wanted)

    def _tables_of(self, window: int) -> list[HaloTable]:
        """The window's own, and that of a plan which begins with the next."""
        site = self._site
        if self._current[0] != (key := (window, len(site.configurations))):
            tables = [self._table(site.due(window))]
            if site.plans[-1].first_window == window + 1:
                tables.append(self._table(site.plans[-1], begun=False))
            if window > self._ranked:
                self._ranked, self._first, self._in_use = window, self._slow_to_build(window), tables[0]
            self._current = key, tables
        return self._current[1]

    def _slow_to_build(self, window: int) -> set[str]:
        """The gateways of the cells with the largest outages, whose builds should begin first."""
        outages: list[tuple[int, Set[str]]] = []
        for cell in self._cells.values():
            if cell.config.first_window <= window < cell.config.end_window:
                with suppress(Unavailable):
                    own, wanted = cell.services.intake.gateways(window)
                    outages.append((len(own) - len(cell.replica.gatherer.arrivals.expected & own), wanted))
        outages.sort(key=lambda outage: -outage[0])
        largest = outages[: math.ceil(len(outages) / FIRST_ONE_IN)]
        return set().union(*(wanted for silent, wanted in largest if silent >= OUTAGE_GATEWAYS))

    def _table(self, configuration: Configuration, begun: bool = True) -> HaloTable:
        if (key := (self._site.epochs.newest, configuration.number, begun)) not in self._tables:
            # Most edits leave every gateway in its cells, and a large city's table is slow to make.
            cells = [replace(cell, sensors=0) for cell in configuration.cells]
            alike = (
                table for other, (was, table) in self._tables.items() if (other[2], was) == (begun, cells)
            )
            table = next(alike, None) or HaloTable(cells, self.node, begun)
            if len(self._tables) >= TABLES_KEPT:
                del self._tables[min(self._tables)]
            self._tables[key] = cells, table
        return self._tables[key][1]

    async def _forward(self, cell: str, packs: list[Pack]) -> None:
        await self._ask_replicas(cell, Forward(self._share(packs)))

    def _share(self, packs: list[Pack]) -> Share:
        return Share.of(packs, self._site.level)

    async def _ask_replicas(self, cell: str, request: Forward | AskInheritance) -> object:
        """Asks a cell on other nodes. If those are cut off it fails at once, so the gateway moves on."""
        nodes = [node for node in self._site.cell(cell).replicas if node != self.node]
        calls = [
            partial(self._mesh.call, node, cell, request, FORWARD_S)
            for node in nodes
            if self._mesh.hears(node)
        ]
        if not calls:
            raise Unavailable(f"{self.node} cannot reach any replica of cell {cell}")
        return await first_good(self._background, calls, stagger_s=FORWARD_HEDGE_S)

    async def _send_halo(self, node: str, packs: list[Pack]) -> None:
        if node == self.node:
            self.hear_halo(merged(packs))
        else:
            await self._mesh.call(node, SITE, Halo(self._share(packs)), HALO_S)
