"""Writes one of every stored file, and what a reader gets from them: `python -m tests.formats.sample NAME`.

A released sample is never written again. A release that changes a format adds its own beside it.
"""

import asyncio
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

from tests.formats.reading import EXPECTED, GATEWAY, NODE, ORIGIN, SAMPLES, VIEWS
from tests.publisher.town import WINDOW, make_publisher, make_readings, reports
from tests.site.cities import grid_city
from vicinal.core.reports.report import Assignment, Outcome
from vicinal.core.sensors.schedule import Schedule
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.gateway.config import FORMAT, Kept
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool
from vicinal.node.cluster.fence_file import write_acceptor
from vicinal.publisher.publisher import Publisher
from vicinal.replication.pack import packed
from vicinal.replication.reconfiguration.messages import AcceptorState
from vicinal.replication.store import StoredReport, Value, Vote
from vicinal.site import paths
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.storage import checkpoint, datadir
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.store import SqliteStore

WINDOWS = 60


def readings_at(layout, step):
    """Smoke that comes and goes, with some readings dropped."""
    readings = make_readings(layout, step)
    readings[layout.city.kind == 1] += 400 * (step < 8)
    if 20 <= step < 40:
        readings[np.random.default_rng(step).random(readings.shape) < 0.1] = np.nan
    return readings


def values_of(layout):
    """An outage that is partly estimated, partly unknown and partly revised, and one missing window."""
    publisher = make_publisher(layout, unknown_gateways=[1])
    for step in sorted(set(range(WINDOWS)) - {45}):
        window, readings = WINDOW + step, readings_at(layout, step)
        silent = (0, 1) if 30 <= step < 34 else (0,) if 25 <= step < 40 else ()
        parts = publisher.build(window, None, reports(layout, readings, silent, window), [])
        if revised := step in (26, 31):
            parts = publisher.build(window, parts, reports(layout, readings, (), window), [])
        publisher.absorb(window, *parts, [])
        yield Value(window, 1 + revised, bytes(8), *parts)


async def write_node(site, cell):
    data, layout = site.data_dir(NODE), site.layout(cell, None)
    values = list(values_of(layout))
    [body, *_] = reports(layout, make_readings(layout), window=WINDOW + WINDOWS)
    with datadir.claim(data, site.id, NODE):
        store = await SqliteStore.open(data, cell)
        await store.commit(values)
        await store.add_reports(packed([StoredReport.of(WINDOW + WINDOWS, body)]))
        await store.save_vote(Vote(values[-1].window, 2, (3, "b"), (2, "a"), values[-1]))
        await store.close()
    learner = Publisher(layout, DEFAULT_RULES)
    for value in values:
        learner.absorb(value.window, value.summary, value.detail, [])
    learner.learn()
    checkpoint.save(data, cell, learner.snapshot())
    write_acceptor(data, AcceptorState((1, 2), WINDOW + 100, Vote(0, 1, (1, "a"))))
    back_up(site, NODE, data, site.path / "backup")


def write_gateway(site, layout):
    data, file = site.gateway_data_dir(GATEWAY), GatewayFile.load(site.path, GATEWAY)
    spool = Spool(data, Notices(GATEWAY))
    bodies = [reports(layout, readings_at(layout, 20 + n), window=WINDOW + n)[0] for n in range(3)]
    entries = [spool.add(WINDOW + n, ORIGIN, body, b"") for n, body in enumerate(bodies)]
    spool.trust(ORIGIN)
    spool.settle([(entries[0], Outcome.STORED)], 77.0)
    kept = Kept(FORMAT, file.site).assigned(
        Assignment(2, WINDOW, file.roster, (("n9", "127.0.0.1", 9),)), file
    )
    kept.scheduled(Schedule(2, file.terms), file).save(data)


def main(name):
    with tempfile.TemporaryDirectory() as folder:
        site = create_site(Path(folder) / "site", grid_city(4, 9, 1.2), ["127.0.0.1:8400"])
        [cell] = site.plans[0].cells
        asyncio.run(write_node(site, cell.id))
        write_gateway(site, site.layout(cell.id, None))
        (site.path / paths.AUTHORITY_KEY).unlink()
        shutil.rmtree(site.path / paths.NODES)
        expected = {view.__name__: view(site.path) for view in VIEWS}
        (site.path / EXPECTED).write_text(json.dumps(expected))
        with tarfile.open(SAMPLES / f"{name}.tar.xz", "w:xz") as archive:
            archive.add(site.path, ".")


if __name__ == "__main__":
    main(sys.argv[1])
