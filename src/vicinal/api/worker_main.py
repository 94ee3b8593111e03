"""The process behind a `workers.Worker`."""

import os
import socket
from collections.abc import Callable
from pathlib import Path
from typing import Any

import vicinal.api.routes.history  # noqa: F401 - so that the first job need not wait for its code
from vicinal.api.query.catalog import Catalog
from vicinal.core.process import start_logging
from vicinal.rpc.child import run_child
from vicinal.rpc.jobs import serve_jobs
from vicinal.site.site import Site

NICENESS = 5
"""It applies only after the imports, which a restarted node's reads of history wait for."""


async def main(link: socket.socket, site_path: str, data_dir: str, reads_archive: str = "") -> None:
    os.nice(NICENESS)
    start_logging("heavy reads")
    catalog = Catalog(Site.open(site_path, Path(data_dir)), Path(data_dir), bool(reads_archive))

    def work(job: Callable[..., object], args: tuple[Any, ...], kwargs: dict[str, Any]) -> object:
        catalog.site.extend(catalog.site.unread())
        return job(catalog, *args, **kwargs)

    await serve_jobs(link, work)


if __name__ == "__main__":
    run_child(main)
