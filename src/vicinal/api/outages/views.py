"""Outages as readers and receivers see them, with their order of repair."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from weakref import WeakKeyDictionary

import msgspec

from vicinal.alerts.notify.context import OutageNews
from vicinal.alerts.notify.snapshot import RECENT_S
from vicinal.alerts.views import Views
from vicinal.api.node import ReadNode
from vicinal.api.outages import wording
from vicinal.api.query.alerts import reader_of
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import gather
from vicinal.api.query.requests import Stored
from vicinal.core.errors import VicinalError
from vicinal.core.labels import Labelled
from vicinal.core.timing import FOREVER
from vicinal.outages.incidents import Incident, Silence, together_windows
from vicinal.outages.pages import Findings, PageReader
from vicinal.results.codec import decode
from vicinal.schema.outages import LostVerdict, Outage, OutageGateway, VerdictKey

RANKED_CELLS_MAX = 8
"""Ranking needs a cell's whole block. Once it has so many, other outages must be asked for singly."""

_Orders = list[list[tuple[str, float, list[tuple[str, str]]]]]
_readers: WeakKeyDictionary[ReadNode, PageReader] = WeakKeyDictionary()


async def find(node: ReadNode, first: int, at: int | None = None) -> Findings:
    """As `PageReader.find`."""
    if node not in _readers:
        catalog = node.catalog
        _readers[node] = PageReader(lambda: catalog.site, node.reads)
    return await _readers[node].find(first, at)


def described(node: ReadNode, found: Findings, incidents: Sequence[Incident]) -> list[Outage]:
    """Without the order of repair."""
    views = reader_of(node).views()
    labels = node.due().labels.of_gateways({name for each in incidents for name in each.districts})
    return [_outage(views, labels, found, each) for each in incidents]


def _outage(views: Views, labels: Mapping[str, Labelled], found: Findings, incident: Incident) -> Outage:
    timing, is_open = views.timing, incident.end == FOREVER
    lost = sorted(incident.undecided(found.pages).items(), key=lambda each: (-each[1], each[0]))
    last = {each.gateway.id: each for each in sorted(incident.silences, key=lambda each: each.first)}
    by_return = sorted(last.values(), key=lambda each: (each.end < FOREVER, each.end, each.gateway.id))
    gateways = [_gateway(views, each, labels.get(each.gateway.id, {})) for each in by_return]
    outage = Outage(
        id=incident.id,
        state="open" if is_open else "merged" if incident.merged else "ended",
        start=views.time(incident.first - 1),
        end=None if is_open else views.time(incident.end - 1),
        merged_into=incident.merged[1].id if incident.merged else None,
        districts=sorted(incident.districts),
        labels=dict(sorted(set.intersection(*(set(each.labels.items()) for each in gateways)))),
        lost_verdicts=[LostVerdict(*key, windows * timing.window_s) for key, windows in lost],
        gateways=gateways,
        complete=found.is_complete(incident, together_windows(timing)),
        link=f"{views.link()}#outage={incident.id}",
    )
    _summarise(views, outage)
    return outage


def _gateway(views: Views, silence: Silence, labels: Labelled) -> OutageGateway:
    gateway, end = silence.gateway, None if silence.end == FOREVER else views.time(silence.end - 1)
    return OutageGateway(
        gateway.id,
        "connected" if silence.connected else "unreachable",
        views.time(silence.first - 1),
        end,
        gateway.sensors,
        gateway.districts,
        gateway.lat,
        gateway.lon,
        labels,
    )


def _summarise(views: Views, outage: Outage) -> None:
    window = views.timing.window_at(outage.start.timestamp())
    outage.summary = wording.summary(outage, [views.name(each, window) for each in outage.districts])


async def rank(node: ReadNode, found: Findings, outages: Sequence[Outage]) -> None:
    """Puts the open outages' gateways in their order of repair. A node that is too busy leaves them unranked.

    The work is a heavy read, done once for each window however many ask.
    """
    cell_of = {name: cell for cell in found.newest for name in node.site.cell(cell).districts}
    offered, outages, needed = [each for each in outages if each.state == "open"], [], set[str]()
    for each in offered:
        own = {cell_of[name] for name in each.districts if name in cell_of}
        if not needed or own <= needed or len(needed | own) <= RANKED_CELLS_MAX:
            outages.append(each)
            needed |= own
    groups = tuple(tuple(gateway.id for gateway in each.gateways if gateway.end is None) for each in outages)
    cells = sorted(needed)

    async def make() -> bytes:
        entries = await gather(node.reads.window(cell, found.newest[cell], detail=True) for cell in cells)
        return await node.workers.run(_orders, [(e.cell, e.stored) for e in entries if e], groups)

    if not (cells and any(groups)):
        return
    with suppress(VicinalError):
        body = await node.render(
            ("repairs", tuple((cell, found.newest[cell]) for cell in cells), groups), make
        )
        for outage, order in zip(outages, msgspec.msgpack.decode(body, type=_Orders), strict=True):
            gateways = {each.id: each for each in outage.gateways}
            for place, (name, gain, settles) in enumerate(order, 1):
                gateways[name].rank, gateways[name].gain = place, round(gain, 4)
                gateways[name].settles = [VerdictKey(*key) for key in settles]
            outage.gateways.sort(key=lambda each: each.rank or FOREVER)
            _summarise(reader_of(node).views(), outage)


def _orders(catalog: Catalog, stored: list[tuple[str, Stored]], groups: Sequence[Sequence[str]]) -> bytes:
    """Runs in a worker, so that the read process need not load the estimator."""
    from vicinal.outages.repairs import CellWindow, order_of_repair

    cells, silent = [], set[str]()
    for cell, each in stored:
        block = decode(each.summary, each.detail)
        layout = catalog.index(cell, block.summary.configuration).layout
        cells.append(CellWindow(layout, block))
        silent.update(layout.city.gateway_ids[at] for at in block.summary.silent_gateways.tolist())
    return msgspec.msgpack.encode([order_of_repair(cells, silent.intersection(group)) for group in groups])


async def news(node: ReadNode, ranked: Sequence[str]) -> list[OutageNews]:
    """What receivers should know. Only the outages with these ids get their order of repair."""
    if node.site.level < 2:
        return []
    found = await find(node, node.site.settings.timing.window_at(node.access.now_s() - RECENT_S))
    outages = [each for each in described(node, found, found.incidents) if each.complete]
    await rank(node, found, [each for each in outages if each.id in ranked])
    simulated = node.site.shared.simulated
    return [
        OutageNews(
            each.id, each.start, each.end, simulated, each.summary, each.link, msgspec.to_builtins(each)
        )
        for each in outages
    ]
