"""`/metrics`: this node's health, and the newest results of its districts. Sensors would be too many."""

import asyncio
import contextlib
import math
import re
from functools import lru_cache

import msgspec
import numpy as np
from aiohttp import web
from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest

from vicinal.alerts.state import LEVELS, decode
from vicinal.api.http.routing import TEXT, Route
from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.entry import Entry
from vicinal.api.rows import Result, fragment
from vicinal.core.errors import Unavailable
from vicinal.core.sensors.groups import is_group, pole_gateways
from vicinal.core.settings.rules import DARK
from vicinal.outages import record
from vicinal.results.selection import Selection
from vicinal.schema.health import coverage_of
from vicinal.schema.upstream import CellStatus, NodeStatus
from vicinal.schema.vitals import Cause

DISTRICT_ROWS = Selection(stats=("avg", "leq"))
ESCAPES = str.maketrans({"\\": r"\\", "\n": r"\n", '"': r"\""})
UNIT_NAMES = {"°C": "_celsius", "µg/m³": "_micrograms_per_cubic_meter", "dB": "_decibels", "%": "_percent"}


class Scrape:
    """The samples of one request. The library takes 20 µs over each, and a large city has 50,000."""

    def __init__(self) -> None:
        self._families: dict[str, list[str]] = {}

    def add(self, name: str, meaning: str, value: float | None, **labels: str) -> None:
        """A name that ends in `_total` is a counter. A value that is not known has no sample."""
        if value is not None and math.isfinite(value):
            if name not in self._families:
                kind = "counter" if name.endswith("_total") else "gauge"
                self._families[name] = [f"# HELP vicinal_{name} {meaning}\n# TYPE vicinal_{name} {kind}\n"]
            pairs = ",".join(map(_label, sorted(labels.items())))
            self._families[name].append(f"vicinal_{name}{pairs and '{' + pairs + '}'} {float(value)}\n")

    def text(self) -> bytes:
        return "".join(map("".join, self._families.values())).encode()


@lru_cache(maxsize=8192)
def _label(pair: tuple[str, str]) -> str:
    return f'{pair[0]}="{pair[1].translate(ESCAPES)}"'


async def metrics(node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Answers without a majority too, as that is when it is needed."""

    async def read(cell: str) -> Entry | None:
        entry, confirmed = None, False
        with contextlib.suppress(Unavailable):
            entry, confirmed = await node.reads.newest(cell), True
        scrape.add("readable", "Whether a read of the cell succeeds here", confirmed, cell=cell)
        return entry

    scrape, registry, status = Scrape(), CollectorRegistry(), None
    with contextlib.suppress(Unavailable):
        status = await node.status()
    scrape.add("replica_up", "Whether this node's replica process answers", status is not None)
    if status:
        _add_node(scrape, status)
        _add_vitals(scrape, status)
        for planned in node.planned_cells(status):
            scrape.add("planned_cell", "One for each cell of the plan in force, on any node", 1, cell=planned)
        for cell in status.cells:
            _add_cell(scrape, node, status, cell)
    for entry in filter(None, await gather(map(read, node.current_cells(status)))):
        _add_results(scrape, node, entry)
        _add_verdicts(scrape, entry)
        await asyncio.sleep(0)
    pool = node.site.newest.pool
    scrape.add("moving_cells", "The site's cells with a replica that is moving", len(pool.moving()))
    scrape.add("spares", "The site's spares, but for dead ones", len(set(pool.spares) - set(pool.out)))
    scrape.add("subscribers", "Open streams of changes", node.limits.subscribers.inside)
    scrape.add("read_lag_seconds", "How long a read waits for its turn", node.limits.lag_s)
    scrape.add("heavy_reads_waiting", "Reads that wait for a worker", node.workers.queued)
    scrape.add("connections_shed_total", "Reset before their handshake", node.limits.shed)
    dropped = node.limits.transfers.broken_off
    scrape.add("slow_readers_dropped_total", "Disconnected to make room for others", dropped)
    scrape.add("borrowed_answers_total", "Answers fetched from other nodes", node.reads.borrowed)
    registry.register(node.traffic)
    ProcessCollector(registry=registry)
    body = scrape.text() + generate_latest(registry)
    return web.Response(body=body, headers={"Content-Type": f"{TEXT}; version=0.0.4; charset=utf-8"})


def _add_node(scrape: Scrape, status: NodeStatus) -> None:
    scrape.add("clock_offset_seconds", "This machine's clock, less the agreed one", status.clock_offset_s)
    scrape.add("problems", "Troubles that /v1/status lists", len(status.problems))
    meaning = "The site's cells with under three replicas that are running and caught up"
    scrape.add("under_replicated_cells", meaning, len(status.under_replicated))
    backlog = sum(gateway.backlog for gateway in status.gateways)
    scrape.add("gateway_backlog_reports", "Reports that gateways say they have yet to deliver", backlog)
    noticed = sum(bool(gateway.notices) for gateway in status.gateways)
    scrape.add("gateways_with_notices", "Gateways that report a trouble of their own", noticed)
    losing = sum(bool(gateway.problems()) for gateway in status.gateways)
    scrape.add("gateways_in_trouble", "Gateways that withhold, refuse or drop readings", losing)
    scrape.add("gateways_fallen_back", "Gateways on HTTPS, as their datagrams fail", status.fallen_back)
    for hub in status.hubs:
        scrape.add("hub_heard", "Whether this node hears the hub", not hub.is_silent(), hub=hub.hub)
    troubled = sum(bool(hub.problems()) for hub in status.hubs)
    scrape.add("hubs_in_trouble", "Hubs that are silent, or have a problem", troubled)
    for peer, heard in status.peers.items():
        scrape.add("peer_up", "Whether this node hears the peer", heard, peer=peer)
    for to in status.receivers:
        about = {"receiver": to.id, "type": to.type, "host": to.host}
        scrape.add("receiver_up", "Whether this node's alerts reach the receiver", to.error is None, **about)
        scrape.add("receiver_pending_messages", "Messages that it has yet to accept", to.pending, **about)
    for name, count in status.counters.items():
        scrape.add(f"{re.sub('[^a-z0-9]+', '_', name)}_total", f"{name} since the node started", count)


def _add_vitals(scrape: Scrape, status: NodeStatus) -> None:
    vitals, found = status.vitals, {each.cause for each in status.diagnoses}
    for cause in Cause:
        scrape.add("cause", "Whether this node finds that cause of trouble", cause in found, cause=cause)
    scrape.add("disk_free_bytes", "On the disk of the data folder", vitals.disk.free_bytes)
    scrape.add("disk_sync_seconds", "How long a small synced write takes there", vitals.disk.sync_s)
    scrape.add("timer_lag_seconds", "How late the main process's timers run", vitals.lag_s)
    for link in vitals.links:
        for name, meaning, value in (
            ("peer_round_trip_seconds", "The least of the last few", link.round_trip_s),
            ("peer_loss_ratio", "The share of packets to the peer that are sent again", link.loss),
            ("peer_rate_bytes_per_second", "What the link carried when it was last full", link.bytes_per_s),
        ):
            scrape.add(name, meaning, value, peer=link.peer)


def _add_cell(scrape: Scrape, node: ReadNode, status: NodeStatus, cell: CellStatus) -> None:
    if not node.catalog.knows(cell.cell):
        return
    first, end = node.site.span(cell.cell)
    newest, timing = cell.newest_window, node.site.settings.timing
    if newest is None and first and timing.start_s(first) < status.now_s < timing.start_s(end):
        newest = first - 1
    age_s = None if newest is None or newest + 1 >= end else status.now_s - timing.close_s(newest)
    overdue_s = None if age_s is None else max(age_s - timing.window_s, 0.0)
    archived = status.archived_before.get(cell.cell)
    lag_s = status.now_s - timing.start_s(archived) if archived else 0.0
    for name, meaning, value in (
        ("majority", "Whether this node and a peer can vote", cell.majority),
        ("caught_up", "Whether this replica has caught up since it started", cell.caught_up),
        ("catch_up_remaining_windows", "Windows yet to fetch", cell.catch_up_total - cell.catch_up_done),
        ("newest_window_age_seconds", "Since the newest published window closed", age_s),
        ("overdue_seconds", "Since the next window to publish closed; 0 while it is open", overdue_s),
        ("publish_delay_seconds", "From the newest window's close to its commit", cell.delay_s),
        ("wait_seconds", "The longest of the last three windows' and of the next", cell.wait_s),
        ("grace_seconds", "How long publishing waits for expected reports", cell.grace_s),
        ("pending_reports", "Reports that are stored but in no block yet", cell.pending_reports),
        ("archive_lag_seconds", "Since the first window that the archive lacks; 0 with none", lag_s),
    ):
        scrape.add(name, meaning, value, cell=cell.cell)
    for each in coverage_of(cell.estimator):
        labels = {"cell": cell.cell, "source": each.source, "scope": each.scope, "kind": each.kind}
        labels["confidence"] = f"{each.confidence:g}"
        scrape.add(
            "coverage_ratio", "The share of recent bounds that held the truth", each.coverage, **labels
        )
        scrape.add("coverage_target_ratio", "The share that should have", each.confidence, **labels)
        scrape.add("coverage_samples", "How many bounds that share is of", each.samples, **labels)
    for figure, value in cell.estimator.items():
        if isinstance(value, int | float):
            scrape.add("estimator", "Other figures of the estimator", value, cell=cell.cell, figure=figure)


def _add_results(scrape: Scrape, node: ReadNode, entry: Entry) -> None:
    cell, index = entry.cell, entry.index
    listed, names = node.site.cell(cell).gateways, index.layout.city.gateway_ids
    scrape.add("gateways", "Gateways with sensors in the cell", len(pole_gateways(listed)), cell=cell)
    silent = len(pole_gateways(names[at] for at in entry.summary.silent_gateways.tolist()))
    scrape.add("silent_gateways", "Those with no report in the newest window", silent, cell=cell)
    city, owned = index.layout.city, index.layout.owned
    on_hubs = np.flatnonzero(np.array([is_group(name) for name in names], bool)[city.gateway[:owned]])
    devices = len(np.unique(city.id_hashes[on_hubs])) if len(on_hubs) else 0
    scrape.add("devices", "Devices of the cell that report to hubs", devices, cell=cell)
    out = 0
    if page := record.decode(entry.summary.outages):
        spells = [spell for spell in page.spells if spell.end is None]
        deaf = sum(each.connected_until >= page.window and not is_group(each.gateway.id) for each in spells)
        out = sum(each.gateway.sensors - each.back for each in spells if is_group(each.gateway.id))
        scrape.add("silent_gateways_connected", "Those of them that still call a node", deaf, cell=cell)
    scrape.add("silent_devices", "Devices on hubs that are silent in an outage", out, cell=cell)
    values = entry.values("district", DISTRICT_ROWS, index.rows_in("district", DISTRICT_ROWS))
    rows = fragment(entry, values, DISTRICT_ROWS.stats)
    for row in msgspec.json.decode(b"[%b]" % rows, type=list[Result]):
        name = f"district_{row.kind}{UNIT_NAMES.get(row.unit, '')}"
        for part, value in (("mean", row.mean), ("lo", row.lo), ("hi", row.hi)):
            scrape.add(
                name, "The newest result and its 95% bound", value, district=row.id, stat=row.stat, part=part
            )
        if row.stat == "avg":
            labels = {"district": row.id, "kind": row.kind}
            scrape.add("district_observed_ratio", "The share of readings received", row.observed, **labels)
            scrape.add("district_unknown", "Whether the result is unknown", row.status == "unknown", **labels)


def _add_verdicts(scrape: Scrape, entry: Entry) -> None:
    if (state := decode(entry.summary.alerts)) is None or state.index is None:
        return
    levels = {track.key: LEVELS.index(track.level) for track in state.tracks}
    meaning = "0 for none, 1 for a warning and 2 for an alert"
    for (terms, district), judged in zip(state.index.keys(state.rules), state.judged.tolist(), strict=True):
        labels, (verdict, mean, _, _, probability, _) = {"rule": terms.name, "district": district}, judged
        scrape.add("alert_level", meaning, levels.get((terms.name, district), 0), **labels)
        scrape.add("alert_verdict", "0 for under, 1 for undecided and 2 for over", verdict, **labels)
        scrape.add("alert_probability", "The chance that the average is over", probability, **labels)
        scrape.add("alert_average", "The screened average that the rule judges", mean, **labels)
    for district in state.index.districts:
        scrape.add("alert_level", meaning, levels.get((DARK, district), 0), rule=DARK, district=district)


ROUTES = [Route("/metrics", metrics, "Prometheus metrics", monitoring=True, media=(TEXT,))]
