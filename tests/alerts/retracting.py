"""A town whose windows can be retracted."""

import asyncio
from dataclasses import replace

from msgspec.structs import replace as edit

from tests.alerts.site import Reader, just_after, make_site
from tests.alerts.town import HEAT
from vicinal.admin.clocks import header_of
from vicinal.alerts.views import Views
from vicinal.core.settings.configuration import TimeEntry
from vicinal.node.alerting.disk import LocalHistory
from vicinal.node.timekeeper import Timekeeper
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value
from vicinal.results.codec import encode
from vicinal.site.paths import LEARNED
from vicinal.site.plan import Contents, write_configuration
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore


class Town:
    def __init__(self, path, **options):
        self.site, self.cells = make_site(path, rules=(edit(HEAT, duration_s=0, clear_s=10),), **options)
        [(self.name, self.cell)], self.data = self.cells.items(), path / "data"
        self.run(20, 36, 20)

    def run(self, *levels):
        for mean in levels:
            self.cell.run(4, mean=mean)

    def retract(self, first, end, present):
        """A real disk and timekeeper say what the node keeps."""
        cell, block = self.cell, Publisher(self.cell.layout, ()).first(first, [], [])

        async def store():
            disk = await SqliteStore.open(self.data, self.name)
            parts = {at: encode(replace(block, summary=each)) for at, each in cell.summaries.items()}
            await disk.commit([Value(at, 1, b"", *each) for at, each in parts.items()])
            await disk.close()

        asyncio.run(store())
        header = header_of(self.site, TimeEntry(present * 10, 0, (first, end), 1000))
        self.site = Site.open(self.site.path, self.data)
        write_configuration(self.data / LEARNED, header, Contents())
        self.site.extend(self.site.unread())
        self.meanwhile = self.listed()
        self.site = Site.open(self.site.path, self.data)
        for _ in range(2):
            Timekeeper(self.site, "node", self.data, list)
        cell.retracted = list(LocalHistory(self.site, self.name, self.data).retracted())
        for window in range(first, end):
            cell.summaries.pop(window, None)
        cell.window, cell.evaluator = present, cell.replica()

    def listed(self):
        seen, views = (
            Reader(self.site, self.cells).read(just_after(self.cell)),
            Views(self.site.timing, "", self.site),
        )
        self.status = seen.status
        found = [
            *(views.present(*each[::-1], None, False) for each in seen.status.listed),
            *map(views.record, seen.recent),
        ]
        assert len({each.id for each in found}) == len(found)
        return {each.id: each for each in found}
