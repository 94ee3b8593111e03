"""`vicinal restore`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.progress import track


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or the node's bundle.")],
    backup: Annotated[Path, typer.Argument(metavar="BACKUP", help="A backup of this node, or of a peer.")],
    node: Annotated[str, typer.Option(metavar="NAME", help="The node that will use it, such as n1.")],
    data: Annotated[
        Path | None, typer.Option(metavar="DIR", help="A new or empty folder. Default: inside SITE.")
    ] = None,
) -> None:
    """Fill a node's empty data folder from a backup."""
    from vicinal.core.timing import time_text
    from vicinal.site.site import Site
    from vicinal.storage.maintenance.restore import restore

    opened = Site.start(site, backup)
    data = data or opened.data_dir(node)
    restored = restore(opened, node, backup, data, track)
    for cell in dict.fromkeys([*(held.id for held in opened.cells_of(node)), *restored.windows]):
        windows = restored.windows.get(cell)
        print(f"Cell {cell}: " + ("not in this backup." if windows is None else f"{windows:,} windows."))
    for loss in restored.losses:
        print(f"Not restored: {loss}.")
    taken = restored.taken_s and f" as of {time_text(restored.taken_s)}"
    print(f"Restored {data}{taken or ''}. Once started, the node fetches the rest from its peers.")
