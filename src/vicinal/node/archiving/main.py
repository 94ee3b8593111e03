"""The process that does a node's work on the archive's stores."""

import socket
from contextlib import closing
from functools import partial
from pathlib import Path

from vicinal.api.query.catalog import Catalog
from vicinal.archive.archive import cells_of
from vicinal.archive.jobs import CellJobs
from vicinal.archive.store import PATIENT
from vicinal.core.process import start_logging
from vicinal.replication.timeline import Retraction
from vicinal.rpc.child import run_child
from vicinal.rpc.jobs import serve_jobs
from vicinal.site.site import Site


async def main(link: socket.socket, site_path: str, node: str, data_dir: str) -> None:
    start_logging(f"{node} archiver")
    site = Site.open(site_path, Path(data_dir))
    catalog = Catalog(site, Path(data_dir), reads_archive=True, retries=PATIENT)

    def work(cell: str, job: str, *arguments: object) -> object:
        assert site.archive
        site.extend(site.unread())
        blocks, index_of = catalog.blocks(cell), partial(catalog.index, cell)
        entries = (each.time for each in site.configurations if each.time)
        retractions = [Retraction(*each.retracted, each.void) for each in entries if each.retracted]
        about = cell, blocks, index_of, cells_of(site), retractions, site.level
        jobs = CellJobs(catalog.archive, site.archive, catalog.data_dir, *about)
        with closing(blocks):  # An open file would keep its space once it is evicted.
            return getattr(jobs, job)(*arguments)

    await serve_jobs(link, work)


if __name__ == "__main__":
    run_child(main)
