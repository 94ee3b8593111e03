"""Probes, this node's status, and the reports that gateways send to the reader port."""

import asyncio
import contextlib
from functools import partial

import msgspec
from aiohttp import web

from vicinal import native
from vicinal.aio import Background, first_good
from vicinal.api.history.silence import silent_since
from vicinal.api.http.params import flag_of
from vicinal.api.http.routing import TEXT, Param, Route, json_response
from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.requests import Fetch
from vicinal.archive.archive import retractions_of
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.core.reports.report import CONTENT_TYPE, content_type
from vicinal.core.sensors.groups import is_group
from vicinal.core.timing import DEADLINE_S, time_text
from vicinal.schema.health import SilentGateway, Status
from vicinal.schema.upstream import NodeStatus
from vicinal.site.auth.tokens import Role

PROBE_STAGGER_S = 0.2
SILENCE_WAIT_S = 5.0
CROWDED_WAIT_S = 0.5
"""Behind a queue of heavy reads, the status goes out without the silent gateways."""
ROLLOUT = Param(
    "rollout", "Fail until the node has caught up, even if that waits for a peer", {"type": "boolean"}
)


async def status(node: ReadNode, request: web.Request) -> web.StreamResponse:
    own = await node.status()
    cells, silent = node.current_cells(own), None
    with contextlib.suppress(VicinalError, TimeoutError):
        async with asyncio.timeout(CROWDED_WAIT_S if node.workers.queued else SILENCE_WAIT_S):
            silent = await _silent_gateways(node, cells)
    urls = zip([each.name for each in node.site.settings.nodes], node.site.reader_urls(), strict=True)
    window_s, subscribers = node.site.settings.timing.window_s, node.limits.subscribers.inside
    membership = node.site.membership
    return json_response(
        Status(
            **msgspec.structs.asdict(own),
            window_s=window_s,
            current_cells=cells,
            site=node.site.id,
            configuration=node.site.newest.number,
            planned_cells=node.planned_cells(own),
            nodes={name: url for name, url in urls if name not in node.site.gone},
            gone=tuple(sorted(node.site.gone)),
            spares=membership.pool.spares,
            replicas={cell: membership.full_replicas(cell) for cell in membership.replicas},
            moving=membership.pool.moving(),
            retracted=tuple((each.first, each.end, each.void) for each in retractions_of(node.site)),
            silent_gateways=silent,
            subscribers=subscribers,
            c_extension=bool(native.compiled),
        )
    )


async def _silent_gateways(node: ReadNode, cells: list[str]) -> list[SilentGateway]:
    start_s = node.site.settings.timing.start_s
    return [
        SilentGateway(gateway, cell, time_text(start_s(window)))
        for cell in cells
        for gateway, window in sorted((await node.workers.run(silent_since, node.name, cell)).items())
        if not is_group(gateway)
    ]


async def healthz(node: ReadNode, request: web.Request) -> web.StreamResponse:
    return json_response({"node": node.name})


async def readyz(node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Succeeds if the node serves reads, and is not itself what any of its cells lacks.

    A receiver that is down is counted, but fails no probe: that would take every node's reads away at once.
    """
    node.require_credentials()
    if node.workers.is_starting:
        raise Unavailable(f"node {node.name} cannot read its history yet")
    try:
        async with asyncio.timeout(Fetch.deadline_s):
            # A disk from before the node got its cells does not show that it lacks them.
            if (rollout := flag_of(request, ROLLOUT.name)) and not await node.reads.is_current():
                raise Unavailable(f"node {node.name} has yet to learn which cells it holds")
            own = await node.replica_status()
            if behind := _settled(node, _behind(node, own, rollout)):
                raise Unavailable(f"node {node.name} has yet to catch up with cell {', '.join(behind)}")
            if overdue := _overdue(node, own):
                raise Unavailable(f"node {node.name} has only an old window of cell {', '.join(overdue)}")
            await _confirm_reads(node, own)
    except TimeoutError:
        raise Unavailable(f"node {node.name} hears no majority") from None
    failing = sum(receiver.error is not None for receiver in own.receivers)
    return json_response({"node": node.name} | ({"failing_receivers": failing} if failing else {}))


async def safe_to_stop(node: ReadNode, request: web.Request) -> web.StreamResponse:
    if reasons := await node.upstream.obstacles_to_stopping():
        raise Unavailable(f"node {node.name} is not safe to stop: {'; '.join(reasons)}")
    return json_response({"node": node.name})


def _behind(node: ReadNode, own: NodeStatus, rollout: bool) -> list[str]:
    """The cells that it has not caught up with since it started, on a disk that may be an old copy.

    While that waits for a node which is down, readers may come, but no rollout may go on.
    """
    membership, blank = node.site.membership, {cell.cell for cell in own.cells if cell.blank}
    done = {*own.caught_up, *(cell.cell for cell in own.cells if cell.caught_up)}

    def can_finish(cell: str) -> bool:
        donors = {*membership.replicas[cell], *membership.pool.sources(cell)} - {node.name}
        return all(map(own.peers.get, donors))

    held = (cell.id for cell in node.site.cells_of(node.name))
    return [cell for cell in held if cell in blank or (cell not in done and (rollout or can_finish(cell)))]


def _overdue(node: ReadNode, own: NodeStatus) -> list[str]:
    """The cells whose next window has missed its deadline, though they have a majority."""
    close_s = node.site.settings.timing.close_s
    return [
        each.cell
        for each in own.cells
        if each.wait_s > DEADLINE_S
        and own.now_s > close_s((each.newest_window or 0) + 1) + DEADLINE_S
        and each.majority
    ]


def _settled(node: ReadNode, cells: list[str]) -> list[str]:
    """Leaves out those that are moving to this node, since every node may be taking some at once."""
    return [cell for cell in cells if not node.site.newest.pool.is_heir(node.name, cell)]


async def _confirm_reads(node: ReadNode, own: NodeStatus) -> None:
    """Borrows nothing for its own cells, so that a rollout waits until the node carries its share again.

    A cell that has lost its other replicas is left out, as long as any other cell can be read.
    """
    held = _settled(node, node.current_cells(own if len(node.site.plans) > 1 else None))
    peers = {cell: set(node.site.cell(cell).replicas) - {node.name} for cell in held}
    if manned := [cell for cell in held if any(map(own.peers.get, peers[cell]))]:
        await gather(node.replica(cell).answer(Fetch(None, False)) for cell in manned)
        return
    reads = [partial(node.replica(cell).answer, Fetch(None, False)) for cell in held]
    others = [partial(node.reads.newest, cell) for cell in node.planned_cells(own) if cell not in held]
    background = Background()
    try:
        await first_good(background, [*reads, *others], lambda _: True, PROBE_STAGGER_S)
    finally:
        await background.stop()


async def reports(node: ReadNode, request: web.Request) -> web.StreamResponse:
    authorization = request.headers.get("Authorization", "")
    if node.access.gateway(authorization) is None:
        return web.Response(status=401, text=node.access.refusal(Role.GATEWAY, authorization))
    try:
        code, answer = await node.upstream.submit(authorization, await request.read())
    except web.HTTPRequestEntityTooLarge as error:
        return web.Response(status=error.status, text=error.text)
    except Unavailable as error:
        return web.Response(status=503, text=str(error))
    return web.Response(status=code, body=answer, content_type=content_type(answer))


ROUTES = [
    Route(
        "/v1/status",
        status,
        "This node's view of its peers, cells and gateways",
        monitoring=True,
        answer=Status,
    ),
    Route("/healthz", healthz, "Succeeds while the process runs", public=True),
    Route("/readyz", readyz, "Succeeds if this node has its history, and serves reads", public=True),
    Route(
        "/safe-to-stop",
        safe_to_stop,
        "Succeeds if every cell and vote keeps a caught-up majority without this node and its disk",
        public=True,
    ),
    Route(
        "/v1/reports",
        reports,
        "A batch of reports, with the gateway's own token. 200 means that a majority has them on disk",
        public=True,
        method="POST",
        media=(CONTENT_TYPE,),
        errors={
            400: ("Not a batch of reports", TEXT),
            401: ("No valid token of a gateway", TEXT),
            403: ("The token is another gateway's, or the batch another site's", TEXT),
            413: ("The batch has too many bytes or reports", TEXT),
            503: ("Nothing was confirmed; try another node", TEXT),
        },
    ),
]
