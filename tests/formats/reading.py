"""What the product reads from a sample's files, as plain data."""

import asyncio
import hashlib
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import astuple

from tests.publisher.town import seen_by_reader
from vicinal.alerts import state
from vicinal.core.quantities.kinds import Kind
from vicinal.core.reports.report import decode_report
from vicinal.gateway.config import read_kept
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.records import UNNAMED_MAGIC
from vicinal.gateway.spool.spool import Spool, read_spool
from vicinal.node.cluster.fence_file import read_acceptor
from vicinal.replication.store import FOREVER
from vicinal.results import codec
from vicinal.results.rollup import VERSION_BASE, Tally
from vicinal.results.rollup_aqi import nowcast
from vicinal.site.auth.tokens import Access, reader_token
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.site import Site
from vicinal.storage import checkpoint, datadir
from vicinal.storage.maintenance.restore import restore
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore

SAMPLES = Path(__file__).parent
EXPECTED = "expected.json"
NODE, GATEWAY, ORIGIN = "n1", "g0", 1000
CONFIDENCES = (0.5, 0.95, 0.999)


def plain(value):
    return msgspec.json.decode(msgspec.json.encode(value, enc_hook=lambda array: array.tolist()))


def digest(data):
    return hashlib.sha256(data).hexdigest()


def opened(path):
    site = Site.open(path)
    return site, site.plans[0].cells[0].id


def blocks_of(site, cell, data=None):
    with closing(BlockReader(data or site.data_dir(NODE), cell)) as reader:
        values = map(reader.value, sorted(reader.serials(0, FOREVER)))
        return [codec.decode(value.summary, value.detail) for value in values]


def site_files(path):
    (site, cell), access, file = opened(path), Access(path), GatewayFile.load(path, GATEWAY)
    city = site.plans[0].city
    return plain(
        {
            "settings": [site.id, site.settings.timing, site.settings.ranges, site.reader_urls()],
            "plan": [site.span(cell), site.cell(cell).replicas, city.sensor_ids, city.kind, city.lat],
            "owners": [city.gateway_ids, city.gateway, city.district_ids, city.district],
            "gateway": [file.roster, file.udp_port, access.gateway(f"Bearer {file.token}")],
            "reader": access.reader(f"Bearer {reader_token(path)}"),
        }
    )


def node_files(path):
    site, cell = opened(path)
    data = site.data_dir(NODE)

    async def read():
        store = await SqliteStore.open(data, cell)
        try:
            waiting = [await store.reports(window) for window in await store.pending()]
            return [await store.votes(), waiting, await store.spans(), store.problems]
        finally:
            await store.close()

    state = read_acceptor(data)
    stored = ["Notes", state.attempt, state.fence, state.vote]
    return plain([datadir.read_stamp(data), stored, digest(checkpoint.load(data, cell)), asyncio.run(read())])


def gateway_files(path):
    data = Site.open(path).gateway_data_dir(GATEWAY)
    entries = [
        [e.window, e.outcome, e.settled_s, astuple(decode_report(e.report))[:10]] for e in read_spool(data)
    ]
    spool = Spool(data, Notices(GATEWAY))
    if any(file.read_bytes().startswith(UNNAMED_MAGIC) for file in data.glob("spool/*.spool")):
        [origin] = spool.releasable()  # Release 0.1.0 named no site, so its reports wait for the operator.
        assert not spool.due(10, FOREVER, ())
        spool.trust(origin)
    due = [entry.window for entry in spool.due(10, FOREVER, ())]
    return plain([entries, due, read_kept(data)])


def backup(path):
    site, cell = opened(path)
    restore(site, NODE, path / "backup", restored := path.parent / "restored")
    return [block.summary.window for block in blocks_of(site, cell, restored)]


def windows(path):
    site, cell = opened(path)
    fields = ("id", "kind", "stat", "status", "mean", "lo", "hi", "observed", "version", "suspect")
    return [
        [
            [row[name] for name in fields]
            for row in seen_by_reader(site.layout(cell, None), block, 0.93).values()
        ]
        for block in blocks_of(site, cell)[18:42:4]
    ]


def alerts(path):
    """In the fields that 0.1.0 had."""

    def known(each):
        return astuple(each)[:6]

    def terms(each):
        return each and astuple(each)[:7]

    def record(each):
        if isinstance(each, state.Correction):
            return [1, *astuple(each)[:3], terms(each.terms), *astuple(each)[4:8], known(each.known)]
        steps = each and [[s.number, s.event, known(s.known), s.lacking_data] for s in each.steps]
        return each and [0, *astuple(each)[:3], terms(each.terms), steps]

    states = [state.decode(block.summary.alerts) for block in blocks_of(*opened(path))]
    return plain(
        [
            [
                s.window,
                s.live and not s.missed,
                s.verdicts,
                [[t.phase, record(t.alert)] for t in s.tracks],
                [[link.window, link.previous, record(link.record)] for link in s.records],
            ]
            for s in states[::6] + [s for s in states if s.records]
        ]
    )


def rollups(path):
    """Spans that are exact, estimated, gapped and unknown, and the NowCast of several."""
    site, cell = opened(path)
    layout, blocks = site.layout(cell, None), blocks_of(site, cell)
    sensors, found = np.arange(len(layout.row_channel)), []
    for first, end, length in ((0, 20, 20), (20, 30, 10), (0, 59, 60), (28, 36, 8), (0, 59, 75)):
        districts = Tally.of_districts(layout, [block.summary.districts for block in blocks[first:end]])
        own = Tally.of_sensors(layout, [block.sensors for block in blocks[first:end]], sensors)
        found.append(districts.roll(length, layout.total_channel, layout.timing.readings))
        found.append(own.roll(length, layout.row_channel, layout.timing.readings))
    rows = np.flatnonzero(layout.total_channel == Kind.PM25)
    hours = [
        Tally.of_districts(layout, [block.summary.districts for block in blocks[at : at + 8]], rows)
        for at in range(40, -1, -8)
    ]
    found.append(
        nowcast([hour.roll(8, layout.total_channel[rows], layout.timing.readings) for hour in hours])
    )
    return plain(
        [
            [r.status, r.mean, r.observed, r.version % VERSION_BASE, r.readings, *map(r.bound, CONFIDENCES)]
            for r in found
        ]
    )


VIEWS = (site_files, node_files, gateway_files, backup, windows, alerts, rollups)
