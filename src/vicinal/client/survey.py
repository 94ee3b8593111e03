"""Asks every node for its status, and makes one picture of the site."""

import math
from concurrent.futures import ThreadPoolExecutor

import msgspec

from vicinal.client.transport import Transport
from vicinal.core.errors import InputError, VicinalError
from vicinal.core.timing import DEADLINE_S
from vicinal.schema.errors import Overloaded, RateLimited
from vicinal.schema.health import Coverage, SilentGateway, Status, coverage_of
from vicinal.schema.outages import Outage, Outages
from vicinal.schema.upstream import CellStatus, GatewayStatus, HubStatus
from vicinal.schema.vitals import LAG_S, Cause, Diagnosis
from vicinal.site.membership import under_replicated

PATIENCE_S = 2.0
OUTAGES_S = 5.0
"""The order of repair of thousands of gateways can take seconds, and the rest is wanted sooner."""
NODES_AT_ONCE = 64


class NodeView(msgspec.Struct):
    name: str
    url: str
    error: str | None
    """Why it gave no status."""
    status: Status | None
    overloaded: bool = False
    """Whether it runs, and only had no room for the request."""
    heard_by: list[str] = []
    """If it gave no status, the nodes that it still answers. It then runs, and is not down."""

    def is_down(self) -> bool:
        return not (self.status or self.overloaded or self.heard_by)


class CellView(msgspec.Struct):
    """A cell, as the replica that is furthest ahead sees it."""

    cell: str
    majority: bool
    newest_close_s: int | None
    age_s: float | None
    """Since the newest published window closed."""
    overdue: bool
    delay_s: float | None
    pending_reports: int
    coverage: list[Coverage]
    ended: bool = False
    """Whether a recut has replaced it."""
    late: bool = False
    """Whether one of its last three windows missed the deadline on every replica that answers."""


class Survey(msgspec.Struct):
    healthy: bool
    """Every node is up, hears its peers and has caught up, every cell is on time and in place, and no node,
    hub or gateway has a problem."""
    nodes: list[NodeView]
    cells: list[CellView]
    silent_gateways: list[SilentGateway]
    gateways: list[GatewayStatus]
    """Those with a backlog, a notice or a problem."""
    backlog: int
    silence_unknown: list[str] = []
    """The cells whose silent gateways no node could list."""
    outages: list[Outage] | None = None
    """The open ones. Null if no node could list them."""
    under_replicated: int = 0
    """How many cells, ended ones included, have under three replicas that are running and caught up."""
    moving: list[str] = []
    """The cells with a replica that is moving to another node, or is about to."""
    hubs: list[HubStatus] = []
    diagnoses: dict[str, list[Diagnosis]] = {}
    """By node. A link counts as cut only if its other end runs."""


def survey(transport: Transport, names: list[str], endings: tuple[int, str] | None = None) -> Survey:
    """`names` follow the transport's URLs. The nodes say which others there are, and which cells.

    `endings` are those of the folder's credentials, which every node must have.
    """

    def ask(name: str, url: str) -> NodeView:
        try:
            status = msgspec.json.decode(transport.get_from(url, "/v1/status", PATIENCE_S).body, type=Status)
        except (VicinalError, msgspec.DecodeError) as error:
            if isinstance(error, InputError):
                refusals.append(error)
            return NodeView(name, url, str(error), None, isinstance(error, Overloaded | RateLimited))
        if endings and status.endings and status.endings != endings and status.endings[0] <= endings[0]:
            status.problems.append("it still admits a credential that has ended; run `vicinal apply`")
        return NodeView(name, url, None, status)

    refusals: list[InputError] = []
    with ThreadPoolExecutor(NODES_AT_ONCE) as pool:
        nodes = list(pool.map(ask, names, transport.urls))
        informed = max((node.status for node in nodes if node.status), key=_knowledge, default=None)
        if refusals and not informed:  # A node that is cut off may not know a new token.
            raise refusals[0]
        if informed:
            added = {name: url for name, url in informed.nodes.items() if name not in names}
            nodes += pool.map(ask, added, added.values())
            nodes = [node for node in nodes if node.name not in informed.gone]
    statuses, planned = (
        [node.status for node in nodes if node.status],
        informed.planned_cells if informed else {},
    )
    views = [(status, cell) for status in statuses for cell in status.cells]
    views.sort(
        key=lambda view: (view[1].majority, view[1].newest_window or 0, view[0].silent_gateways is not None)
    )
    best = {cell.cell: (status, cell) for status, cell in views}
    cells = [
        _cell_view(*best[name]) if name in best else CellView(name, False, None, None, False, None, 0, [])
        for name in sorted({*best, *planned}, key=lambda name: (len(name), name))
    ]
    prompt = {cell.cell for _, cell in views if cell.wait_s <= DEADLINE_S}
    for cell in cells:
        cell.late = cell.cell in best.keys() - prompt
    for node in (node for node in nodes if not node.status):
        node.heard_by = [each.node for each in statuses if _hears(each, node.name)]
    diagnoses = _diagnoses(statuses, {node.name for node in nodes if not node.is_down()})
    diagnoses |= _starved(statuses, {node.name for node in nodes if node.heard_by})
    silent = {
        each.gateway: each
        for name, (status, _) in best.items()
        for each in status.silent_gateways or ()
        if each.cell == name
    }
    heard = sorted(
        (gateway for status in statuses for gateway in status.gateways), key=lambda each: each.heard_s
    )
    latest = {each.gateway: each for each in heard}.values()
    gateways = sorted((g for g in latest if not g.is_quiet()), key=lambda each: -each.backlog)
    caught_up = {s.node: {*s.caught_up, *(c.cell for c in s.cells if c.caught_up)} for s in statuses}
    moving, hubs = informed.moving if informed else [], _hubs(statuses)
    return Survey(
        healthy=bool(cells)
        and len(statuses) == len(nodes)
        and not moving
        and not any(gateway.problems() for gateway in gateways)
        and not any(hub.problems() for hub in hubs)
        and not any(status.problems or not all(status.peers.values()) for status in statuses)
        and all(cell.majority and cell.caught_up for _, cell in views)
        and all(cell.majority and not (cell.overdue or cell.late) for cell in cells),
        nodes=nodes,
        outages=_outages(transport, nodes) if silent or hubs else [],
        cells=cells,
        silent_gateways=sorted(silent.values(), key=lambda each: (each.since, each.gateway)),
        gateways=gateways,
        backlog=sum(gateway.backlog for gateway in gateways),
        under_replicated=len(under_replicated(informed.replicas if informed else {}, caught_up)),
        moving=moving,
        hubs=hubs,
        diagnoses=diagnoses,
        silence_unknown=sorted(
            name
            for name, (status, _) in best.items()
            if status.silent_gateways is None and name in status.current_cells
        ),
    )


def _hubs(statuses: list[Status]) -> list[HubStatus]:
    """Each as the node that heard it last sees it."""
    views = [hub for status in statuses for hub in status.hubs]
    views.sort(key=lambda each: math.inf if each.silent_s is None else each.silent_s, reverse=True)
    return sorted({each.hub: each for each in views}.values(), key=lambda each: (len(each.hub), each.hub))


def _hears(status: Status, peer: str) -> bool:
    return any(link.peer == peer and link.is_heard for link in status.vitals.links)


def _diagnoses(statuses: list[Status], running: set[str]) -> dict[str, list[Diagnosis]]:
    found = {
        status.node: [
            each for each in status.diagnoses if each.cause != Cause.LINK_CUT or each.peer in running
        ]
        for status in statuses
    }
    return {node: each for node, each in found.items() if each}


def _starved(statuses: list[Status], mute: set[str]) -> dict[str, list[Diagnosis]]:
    """The nodes that gave no status, but have told a peer why."""
    links = (
        link for status in statuses for link in status.vitals.links if link.is_heard and link.peer in mute
    )
    text = "its peers say that it is overloaded; give it more cores, or stop whatever else takes them"
    return {
        each.peer: [Diagnosis(Cause.CPU_SHORT, text, False)] for each in links if each.peer_lag_s >= LAG_S
    }


def _outages(transport: Transport, nodes: list[NodeView]) -> list[Outage] | None:
    """From the node that hears the most peers. A starved one is the last of those."""

    def rank(node: NodeView) -> tuple[int, bool]:
        status = node.status
        return (sum(status.peers.values()), status.vitals.lag_s < LAG_S) if status else (-1, False)

    best = max(nodes, key=rank)
    try:
        body = transport.get_from(best.url, "/v1/outages?state=open", PATIENCE_S, OUTAGES_S).body
    except VicinalError:
        return None
    return msgspec.json.decode(body, type=Outages).open


def _knowledge(status: Status) -> tuple[int, bool]:
    return status.configuration, status.clock_agreed


def _cell_view(status: Status, cell: CellStatus) -> CellView:
    close_s = None if cell.newest_window is None else (cell.newest_window + 1) * status.window_s
    age_s = None if close_s is None else status.now_s - close_s
    current = cell.cell in status.current_cells
    since_s = close_s or status.planned_cells.get(cell.cell, 0) * status.window_s
    overdue = current and since_s > 0 and status.now_s - since_s > status.window_s + DEADLINE_S
    coverage = coverage_of(cell.estimator)
    ended = not current and close_s is not None
    return CellView(
        cell.cell, cell.majority, close_s, age_s, overdue, cell.delay_s, cell.pending_reports, coverage, ended
    )
