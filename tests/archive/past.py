"""A site whose nodes hold a replayed past, and the archiver's steps on it, taken by hand."""

import csv
import io
import subprocess
import sys
from functools import cache, partial

import msgspec

from tests.api.rig import Rig
from vicinal.api.query.catalog import Catalog
from vicinal.archive.archive import cells_of
from vicinal.archive.jobs import CellJobs
from vicinal.archive.progress import Progress
from vicinal.core.bounds.estimates import Reason
from vicinal.core.sensors.places import Places
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.timing import FOREVER, SPAN, Timing
from vicinal.replay.run import Replay
from vicinal.replication.store import Claim, Value
from vicinal.results import codec
from vicinal.site.places import located
from vicinal.site.plan import Contents
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.synth.scenarios import build

MIDNIGHT_S = 1_700_006_400
SCENARIOS = "radio", "faulty", "substation"
"""Between them: part-filled, estimated, suspect and revised results."""


def places_in(city):
    return located(
        Places(("p", "q"), *(tuple(each[:2].tolist()) for each in (city.lat, city.lon)), (0, 0)), city
    )


@cache
def replayed():
    """A city, and each window's newest block under each scenario."""
    blocks = []
    for name in SCENARIOS:
        source, newest = build(name, 6, 4, seed=3), {}
        for each in Replay(source, Timing(), places=places_in(source.city)):
            newest[each.window] = each.block
        blocks += newest.values()
    for block in blocks[::11]:
        block.sensors.reason[::2], block.sensors.count[::2] = Reason.NO_NEIGHBOURS, 0
    return source.city, blocks


def value_at(window, shift=0):
    """One of those blocks, moved to this window."""
    blocks = replayed()[1]
    block = blocks[(window + shift) % len(blocks)]
    moved = type(block)(
        **vars(block) | {"summary": type(block.summary)(**vars(block.summary) | {"window": window})}
    )
    return Value(window, int(block.summary.districts.version.max()), b"12345678", *codec.encode(moved))


def configure(site, **archive):
    settings = msgspec.structs.replace(site.settings, lateness_days=1, archive=ArchiveSettings(**archive))
    write_settings(site.path, settings)
    return Site.open(site.path)


def vicinal(*arguments):
    return subprocess.run(
        [sys.executable, "-m", "vicinal", *map(str, arguments)], capture_output=True, text=True
    )


def sql(site, query):
    done = vicinal("sql", site.path, query)
    assert done.returncode == 0, done.stderr
    return list(csv.DictReader(io.StringIO(done.stdout)))


def jobs_of(site, cell, node="n1", retractions=()):
    catalog = Catalog(site, site.data_dir(node), reads_archive=True)
    about = cell, catalog.blocks(cell), partial(catalog.index, cell), cells_of(site), site, retractions
    return CellJobs(catalog.archive, site.settings.archive, catalog.data_dir, *about)


class Past(Rig):
    def __init__(self, folder, windows, timing=None, **archive):
        listed = Contents(replayed()[0], places=places_in(replayed()[0]))
        super().__init__(folder / "site", nodes=3, city=listed, timing=timing)
        self.store = folder / "store"
        self.site = configure(self.site, **{"url": str(self.store), "hot_days": 0} | archive)
        first = self.site.settings.timing.window_at(MIDNIGHT_S)
        self.windows = range(first, first + windows)
        self.spans = range(first // SPAN, self.windows[-1] // SPAN + 1)

    def __enter__(self):
        self.start("n1")
        self.run(self.commit(self.cell, list(map(value_at, self.windows)), self.names))
        return self

    async def commit(self, cell, values, nodes):
        for name in nodes:
            await self.stores[name, cell].commit(values)

    def jobs(self, node="n1", retractions=()):
        return jobs_of(self.site, self.cell, node, retractions)

    def claim(self, span):
        first, end = span * SPAN, (span + 1) * SPAN
        return Claim(self.cell, first, end, self.stores["n1", self.cell].digest(first, end))

    def upload(self):
        pointers = {span: self.jobs().upload(self.claim(span)) for span in self.spans}
        self.jobs().publish(Progress([(self.spans.start, self.spans.stop)], [(self.windows.stop, FOREVER)]))
        return pointers

    def evict(self, summaries=False, expired=False):
        """All spans but the newest."""
        for span, pointer in list(self.upload().items())[:-1]:
            stub = self.jobs().stub(span, pointer, summaries, expired)
            for name in self.names:
                self.run(self.stores[name, self.cell].evict(stub))
                assert not self.stores[name, self.cell].files.history(span).path.exists()
            self.jobs().delete_superseded(span, stub.pointer, [])

    def forget(self):
        """Empties the read service's caches."""
        self.stop("n1")
        self.start("n1")

    def rows(self, path):
        found = []
        while path:
            page = self.get(path)
            found, path = found + page["results"], page.get("next")
        return found
