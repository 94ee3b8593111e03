"""Gives outages their order of repair. It follows from blocks as first published, so all nodes agree."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from typing import TYPE_CHECKING

import msgspec

from vicinal.api.node import ReadNode
from vicinal.api.query.alerts import reader_of
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import gather
from vicinal.api.query.requests import Stored
from vicinal.api.workers import WORKERS
from vicinal.core.errors import Damaged, Unavailable, VicinalError
from vicinal.core.timing import FOREVER
from vicinal.outages.incidents import Incident
from vicinal.outages.pages import Findings
from vicinal.results.codec import decode
from vicinal.schema.outages import Repair, VerdictKey
from vicinal.site.plan import Configuration

if TYPE_CHECKING:
    from vicinal.outages.repairs import CellWindow

BLOCKS_KEPT = 4
"""By each worker, so that a cell's outages share the reading of its block."""
RANKED_MAX = 20_000
"""An outage of more gateways gets no order, since merely reading their cells' blocks would take too long."""


async def districts_of(configuration: Configuration, gateways: frozenset[str]) -> dict[str, list[str]]:
    """Of those that it lists. An outage's record has the ids of its start, which an edit may have changed."""
    with suppress(Damaged, OSError):  # The outage must be told all the same.
        return await asyncio.to_thread(_districts_of, configuration, gateways)
    return {}


@lru_cache(maxsize=8)
def _districts_of(configuration: Configuration, gateways: frozenset[str]) -> dict[str, list[str]]:
    city = configuration.sensors.of_gateways(gateways)
    return {
        name: sorted(city.district_ids[each] for each in set(city.district[members].tolist()))
        for name, members in zip(city.gateway_ids, city.members, strict=True)
    }


class Ranker:
    """For one answer. Each order is a heavy read, which is done once however many ask."""

    def __init__(self, node: ReadNode, found: Findings) -> None:
        self._node, self._found, self._turns = node, found, asyncio.Semaphore(WORKERS)
        self._newest = {
            name: (cell, window)
            for cell, window in found.newest.items()
            for name in node.site.cell(cell).districts
        }

    async def order(self, incident: Incident, in_list: bool) -> list[Repair]:
        """The order of repair of the gateways that are out now or, once it has ended, were at its peak.

        It is empty if the node is too busy, or cannot read the blocks. A list reads none for a lone gateway.
        """
        if incident.is_of_devices:
            return []
        node, is_open = self._node, incident.end == FOREVER
        gateways = sorted(
            {each.gateway.id for each in incident.silences if each.end == FOREVER or not is_open}
        )
        if len(gateways) > RANKED_MAX:
            return []
        if len(gateways) <= in_list:
            return [Repair(name) for name in gateways]
        if is_open:
            blocks = {self._newest[name] for name in self._found.districts(incident) & self._newest.keys()}
        else:
            peak, cell_of = incident.peak, reader_of(node).past.cell_of
            listed = await districts_of(node.site.due(peak), frozenset(gateways))
            districts = {name for own in listed.values() for name in own} or incident.districts
            blocks = {(cell, peak) for name in districts if (cell := cell_of(name, peak))}

        async def make() -> bytes:
            entries = await gather(node.reads.window(*each, detail=True) for each in sorted(blocks))
            if not (entries and all(entries)):
                raise Unavailable("a window of the outage has not been published")
            stored = [(entry.cell, entry.stored) for entry in entries if entry]
            return msgspec.msgpack.encode(await node.workers.run(order_in, stored, gateways))

        with suppress(VicinalError):
            async with self._turns:
                body = await node.render(("repairs", frozenset(blocks), tuple(gateways)), make)
            return msgspec.msgpack.decode(body, type=list[Repair])
        return []


@lru_cache(BLOCKS_KEPT)
def _cell_window(catalog: Catalog, cell: str, stored: Stored) -> "CellWindow":
    from vicinal.outages.repairs import CellWindow

    block = decode(stored.summary, stored.detail)
    return CellWindow(catalog.index(cell, block.summary.configuration).layout, block)


def order_in(catalog: Catalog, stored: Sequence[tuple[str, Stored]], gateways: Sequence[str]) -> list[Repair]:
    """Ranks by one block of each cell, be it real or supposed.

    It runs in a worker, so that the read process need not load the estimator.
    """
    from vicinal.outages.repairs import order_of_repair

    cells = [_cell_window(catalog, cell, each) for cell, each in stored]
    return [
        Repair(name, round(gain, 4), [VerdictKey(*key) for key in settles])
        for name, gain, settles in order_of_repair(cells, gateways)
    ]
