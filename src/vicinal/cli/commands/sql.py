"""`vicinal sql`"""

import gc
import shutil
import sys
import tempfile
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vicinal.core.errors import InputError, VicinalError

if TYPE_CHECKING:
    from vicinal.replication.timeline import Retraction

CONTEXT = {"ignore_unknown_options": True}
"""A query may begin with a `--` comment."""


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a node's bundle.")],
    query: Annotated[str, typer.Argument(metavar="QUERY", help="In DuckDB's SQL.")],
) -> None:
    """Query the archive, and print the answer as CSV.

    The views are windows and hours, with each result's newest version at 95%; sensors, with their labels;
    places; archive, whose complete_until says how far they reach; and with a desk, validated.
    """
    if not find_spec("duckdb"):
        raise InputError("this needs DuckDB: pip install 'vicinal[sql]'")
    if not any(line.partition("--")[0].strip() for line in query.splitlines()):
        raise InputError('the query is empty; try "SELECT * FROM hours LIMIT 10"')

    gc.disable()  # Imports are most of a small query's time, and leave nothing to collect.
    from vicinal.archive.sql.contents import Contents
    from vicinal.archive.sql.query import connected
    from vicinal.core.timing import time_text
    from vicinal.schema.csv import any_csv
    from vicinal.site import paths
    from vicinal.site.site import Site

    gc.freeze()
    gc.enable()
    opened = Site.open(site)
    contents, more = None, {}
    if (site / paths.DESK).exists() and "validated" in query.lower():
        from vicinal.validated.files import ValidatedFiles
        from vicinal.validated.readers import sql_source

        more["validated"] = sql_source(partial(ValidatedFiles.open, site))
    if opened.archive or not more:
        contents = Contents.of(opened, _retractions_on_nodes(site, opened.id))
    # A query that meets damage midway must print no rows.
    with tempfile.TemporaryFile() as spool:
        with connected(contents, opened, more) as database:
            if (answer := database.sql(query)) is not None:
                spool.writelines(any_csv(answer.to_arrow_reader()))
        spool.seek(0)
        shutil.copyfileobj(spool, sys.stdout.buffer)
    sys.stdout.flush()
    if contents:
        until_s = contents.complete_until_s()
        reach = f"complete up to {time_text(until_s)}" if until_s else "not yet complete for any time"
        print(f"The archive is {reach}.", file=sys.stderr)


def _retractions_on_nodes(site: Path, site_id: str) -> list["Retraction"]:
    """Those of the nodes that answer. A query needs no node, nor a folder that has the means to ask one."""
    from http.client import HTTPException

    from msgspec import DecodeError

    from vicinal.client import Client
    from vicinal.client.survey import survey
    from vicinal.replication.timeline import Retraction

    try:
        with Client.for_site(site) as client:
            nodes = survey(client.transport, list(client.transport.names.values())).nodes
    except (VicinalError, OSError, HTTPException, DecodeError):
        return []
    own = (node.status for node in nodes if node.status and node.status.site == site_id)
    return [Retraction(*each) for status in own for each in status.retracted]
