"""Outages as readers and receivers see them, with their order of repair."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping, Sequence
from weakref import WeakKeyDictionary

import msgspec

from vicinal.alerts.notify.context import OutageList, OutageNews
from vicinal.alerts.notify.snapshot import RECENT_S
from vicinal.alerts.views import Views
from vicinal.api.node import ReadNode
from vicinal.api.outages import wording
from vicinal.api.outages.ranking import Ranker, districts_of
from vicinal.api.query.alerts import reader_of
from vicinal.core.sensors.labels import Labelled
from vicinal.core.timing import FOREVER
from vicinal.outages.incidents import Incident, Silence, together_windows
from vicinal.outages.pages import Findings, PageReader
from vicinal.schema.outages import LostVerdict, Outage, OutageDevices, OutageGateway

_readers: WeakKeyDictionary[ReadNode, PageReader] = WeakKeyDictionary()


async def find(node: ReadNode, first: int, at: int | None = None) -> Findings:
    """As `PageReader.find`."""
    if node not in _readers:
        catalog = node.catalog
        _readers[node] = PageReader(lambda: catalog.site, node.reads, node.reads.expired_records)
    found = await _readers[node].find(first, at)
    if gateways := frozenset(each.gateway.id for incident in found.incidents for each in incident.silences):
        found.listed = found.listed_today = await districts_of(node.due(), gateways)
        if at is not None:
            found.listed = await districts_of(node.site.due(at), gateways)
    return found


def described(node: ReadNode, found: Findings, incidents: Sequence[Incident]) -> list[Outage]:
    """Without the order of repair."""
    views = reader_of(node).views()
    gateways = (each.gateway for incident in incidents for each in incident.silences)
    labels = node.due().labels.of_gateways(
        {name for each in gateways for name in found.listed_today.get(each.id, each.districts)}
    )
    return [_outage(views, labels, found, each) for each in incidents]


def _outage(views: Views, labels: Mapping[str, Labelled], found: Findings, incident: Incident) -> Outage:
    timing, is_open = views.timing, incident.end == FOREVER
    undecided = incident.undecided(found.pages, found.listed_in(incident))
    lost = sorted(undecided.items(), key=lambda each: (-each[1], each[0]))
    last = {each.gateway.id: each for each in sorted(incident.silences, key=lambda each: each.first)}
    by_return = sorted(last.values(), key=lambda each: (each.end < FOREVER, each.end, each.gateway.id))
    poles, groups = ([], by_return) if incident.is_of_devices else (by_return, [])
    gateways = [_gateway(views, each, labels.get(each.gateway.id, {})) for each in poles]
    for gateway in gateways if is_open else ():
        gateway.districts = tuple(found.listed.get(gateway.id, gateway.districts))
    # A group that is back says nothing of the hubs' present state.
    silent = [each for each in groups if each.end == FOREVER] or groups
    outage = Outage(
        id=incident.id,
        state="open" if is_open else "merged" if incident.merged else "ended",
        start=views.time(incident.first - 1),
        end=None if is_open else views.time(incident.end - 1),
        merged_into=incident.merged[1].id if incident.merged else None,
        districts=sorted(found.districts(incident)),
        labels=dict(sorted(set.intersection(*[set(each.labels.items()) for each in gateways] or [set()]))),
        lost_verdicts=[LostVerdict(*key, windows * timing.window_s) for key, windows in lost],
        gateways=gateways,
        complete=found.is_complete(incident, together_windows(timing)),
        link=f"{views.link()}#outage={incident.id}",
        devices=_devices(groups),
        hubs_silent=2 * sum(not each.connected for each in silent) > len(silent),
    )
    _summarise(views, outage)
    return outage


def _devices(groups: Sequence[Silence]) -> list[OutageDevices]:
    by_district = defaultdict[str, list[Silence]](list)
    for each in (each for each in groups if each.gateway.sensors):
        by_district[each.gateway.districts[0]].append(each)
    found = [
        OutageDevices(
            district,
            sum(each.gateway.sensors for each in own),
            sum(each.gateway.sensors - each.back for each in own if each.end == FOREVER),
            own[0].gateway.lat,
            own[0].gateway.lon,
        )
        for district, own in by_district.items()
    ]
    return sorted(found, key=lambda each: (-each.devices, each.district))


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


async def ranked(
    node: ReadNode, found: Findings, incidents: Sequence[Incident], in_list: bool = False
) -> list[Outage]:
    """Each with its gateways in their order of repair."""
    ranker, outages = Ranker(node, found), described(node, found, incidents)
    orders = await asyncio.gather(*(ranker.order(each, in_list) for each in incidents))
    for outage, order in zip(outages, orders, strict=True):
        gateways = {each.id: each for each in outage.gateways}
        for place, repair in enumerate(order, 1):
            gateway = gateways[repair.id]
            gateway.rank, gateway.gain, gateway.settles = place, repair.gain, repair.settles
        outage.gateways.sort(key=lambda each: each.rank or FOREVER)
        _summarise(reader_of(node).views(), outage)
    return outages


async def news(node: ReadNode, ids: Sequence[str]) -> OutageList:
    """What receivers should know. Only the outages with these ids get their order of repair."""
    if node.site.level < 2:
        return OutageList()
    found = await find(node, node.site.settings.timing.window_at(node.access.now_s() - RECENT_S))
    chosen = await ranked(node, found, [each for each in found.incidents if each.id in ids])
    outages = {each.id: each for each in described(node, found, found.incidents) + chosen if each.complete}
    due = node.site.due(node.site.timing.window_at(node.access.now_s()))
    simulated = node.site.shared_settings(due).simulated
    told = [
        OutageNews(
            each.id, each.start, each.end, simulated, each.summary, each.link, msgspec.to_builtins(each)
        )
        for each in outages.values()
    ]
    return OutageList(told, bool(found.newest) and not found.unread, simulated)
