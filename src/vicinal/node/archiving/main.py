"""The process that does a node's work on the archive's stores."""

import socket
from collections.abc import Mapping
from contextlib import closing
from functools import cache, partial
from pathlib import Path

from vicinal.api.query.catalog import Catalog
from vicinal.archive.archive import cells_of, retractions_of
from vicinal.archive.homes import latest_home, old_home
from vicinal.archive.jobs import CellJobs
from vicinal.archive.probe import Seen, probe
from vicinal.archive.store import PATIENT, RetryPolicy, open_store
from vicinal.core.process import start_logging
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.node.archiving.stores import Stores
from vicinal.rpc.child import run_child
from vicinal.rpc.jobs import serve_jobs
from vicinal.site.keeping import Decision
from vicinal.site.site import Site

PROBING = RetryPolicy(4.0, 2)


class Work:
    """The parent names the method to call. Every call blocks."""

    def __init__(self, site: Site, data_dir: Path) -> None:
        self._site, self._data_dir = site, data_dir
        self._catalog = Catalog(site, data_dir, reads_archive=True, retries=PATIENT)
        self._probed = cache(partial(open_store, site_path=site.path, retries=PROBING))

    def __call__(self, method: str, *arguments: object) -> object:
        self._site.extend(self._site.unread())
        return getattr(self, method)(*arguments)

    def probe(self, table: ArchiveSettings, now_s: float, heard: Mapping[str, Decision]) -> list[Seen]:
        return [probe(self._probed(each), self._site, self._data_dir, now_s, heard) for each in table.stores]

    def do(self, stores: Stores, cell: str, job: str, *arguments: object) -> object:
        site, catalog, table = self._site, self._catalog, stores.table
        archive = catalog.archive_on(stores.used_by(job))
        blocks, index_of = catalog.blocks(cell), partial(catalog.index, cell)
        about = cell, blocks, index_of, cells_of(site), site, retractions_of(site), site.level
        homes = latest_home(site, table.stores[0]), old_home(site)
        jobs = CellJobs(archive, table, self._data_dir, *about, *homes)
        with closing(blocks):  # An open file would keep its space once it is evicted.
            return getattr(jobs, job)(*arguments)


async def main(link: socket.socket, site_path: str, node: str, data_dir: str) -> None:
    start_logging(f"{node} archiver")
    await serve_jobs(link, Work(Site.open(site_path, Path(data_dir)), Path(data_dir)))


if __name__ == "__main__":
    run_child(main)
