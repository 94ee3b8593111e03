"""`vicinal backup`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.progress import track


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or the node's bundle.")],
    node: Annotated[str, typer.Option(metavar="NAME", help="The node on this machine, such as n1.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder.")],
    data: Annotated[Path | None, typer.Option(metavar="DIR", help="Its data. Default: inside SITE.")] = None,
    link_to: Annotated[
        Path | None, typer.Option(metavar="DIR", help="An earlier backup, to share unchanged files with.")
    ] = None,
) -> None:
    """Copy and check a node's data, while it runs."""
    from vicinal.site.site import Site
    from vicinal.storage.maintenance.backup import back_up

    data = data or Site.open(site).data_dir(node)
    manifest = back_up(Site.open(site, data), node, data, out, link_to, track)
    for cell, saved in manifest.cells.items():
        evicted = (
            f" Of {saved.evicted_spans:,} evicted spans it has only stubs." if saved.evicted_spans else ""
        )
        print(f"Cell {cell}: {saved.windows:,} windows.{evicted}")
    print(f"Wrote {out}. It is of use only with the site's folder, so keep a copy of that too.")
