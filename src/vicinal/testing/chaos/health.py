"""Whether the nodes say that they have recovered, as an operator would ask."""

import asyncio
import time
from collections.abc import Collection, Mapping

import aiohttp
import msgspec

from vicinal.site.site import Site
from vicinal.testing.readers.http import FAILURES

ANSWER_S = 2.0
OVERDUE_S = 5.0


class CellStatus(msgspec.Struct):
    cell: str
    majority: bool
    caught_up: bool
    catch_up_done: int
    catch_up_total: int
    newest_window: int | None
    pending_reports: int


class _Gateway(msgspec.Struct):
    backlog: int
    heard_s: float


class NodeHealth(msgspec.Struct):
    now_s: float
    window_s: int
    peers: dict[str, bool]
    cells: list[CellStatus]
    current_cells: list[str]
    gateways: list[_Gateway]
    problems: list[str] = []
    node: str = ""
    spares: tuple[str, ...] = ()
    replicas: dict[str, tuple[str, ...]] = {}
    moving: list[str] = []
    under_replicated: list[str] = []


async def status(session: aiohttp.ClientSession, url: str) -> NodeHealth | None:
    try:
        async with asyncio.timeout(ANSWER_S), session.get(f"{url}/v1/status") as reply:
            return msgspec.json.decode(await reply.read(), type=NodeHealth) if reply.ok else None
    except FAILURES:
        return None


def idle_nodes(site: Site) -> set[str]:
    """The nodes that hold no cell just now, by the site's plans and not by their own word.

    Spares are left out, since any of them may have replaced a node.
    """
    plan = site.plan_at(site.settings.timing.window_at(time.time()))
    return {node.name for node in site.settings.nodes}.difference(
        site.newest.pool.spares, *(cell.replicas for cell in plan.cells)
    )


async def unhealthy(
    session: aiohttp.ClientSession, urls: Mapping[str, str], backlog: bool = False, idle: Collection[str] = ()
) -> str:
    """Why some node has not caught up or is not publishing, if any. `backlog` counts gateways' too."""
    statuses = await asyncio.gather(*(status(session, url) for url in urls.values()))
    troubles = {
        node: _trouble(each, backlog, node in idle) for node, each in zip(urls, statuses, strict=True)
    }
    return "; ".join(f"{node} {trouble}" for node, trouble in troubles.items() if trouble)


def _trouble(status: NodeHealth | None, backlog: bool, idle: bool = False) -> str:
    if status and status.moving:
        return "is moving a replica"
    if status and (idle or status.node in status.spares):
        return "" if all(c.caught_up for c in status.cells) else "has not caught up"
    if status is None or not status.cells or set(status.current_cells) - {c.cell for c in status.cells}:
        return "gives no status"
    freshest, now_s = max(status.cells, key=lambda c: c.newest_window or 0), status.now_s
    judged = [freshest, *(c for c in status.cells if c.cell in status.current_cells)]
    if not (all(c.majority for c in judged) and all(status.peers.values())):
        return "does not hear both peers"
    if not all(c.caught_up for c in status.cells):
        return "has not caught up"
    if any(((c.newest_window or 0) + 2) * status.window_s + OVERDUE_S < now_s for c in judged):
        return "has no recent window"
    if backlog and any(each.backlog and each.heard_s > now_s - OVERDUE_S for each in status.gateways):
        return "is taking in a backlog"
    return ""
