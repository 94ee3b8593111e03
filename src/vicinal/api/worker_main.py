"""The process behind a `workers.Worker`."""

import socket
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import vicinal.api.http.server  # noqa: F401 - so that no reader waits while a job loads its code
from vicinal.api.query.catalog import Catalog
from vicinal.core.errors import VicinalError
from vicinal.core.process import start_logging
from vicinal.rpc.child import run_child
from vicinal.rpc.jobs import serve_jobs
from vicinal.site.site import Site


async def main(link: socket.socket, site_path: str, data_dir: str, reads_archive: str = "") -> None:
    start_logging("heavy reads")
    catalog = Catalog(Site.open(site_path, Path(data_dir)), Path(data_dir), bool(reads_archive))
    with suppress(VicinalError, OSError):  # A job that needs them will meet that again, and report it.
        if not reads_archive:  # No reader is waiting for one that does, or it waits for the store anyway.
            _load_sensors(catalog)

    def work(job: Callable[..., object], args: tuple[Any, ...], kwargs: dict[str, Any]) -> object:
        catalog.site.extend(catalog.site.unread())
        return job(catalog, *args, **kwargs)

    await serve_jobs(link, work)


def _load_sensors(catalog: Catalog) -> None:
    for cell in catalog.site.newest.cells:
        if catalog.blocks(cell.id).extent():
            catalog.index(cell.id, catalog.site.newest.name)


if __name__ == "__main__":
    run_child(main)
