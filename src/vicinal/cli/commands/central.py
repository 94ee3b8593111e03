"""`vicinal central`"""

import os
from pathlib import Path
from typing import Annotated

import typer


def command(
    site: Annotated[Path, typer.Argument(help="The site's folder.")],
    node: Annotated[str, typer.Option(help="This node's name in site.toml, such as n1.")],
    data: Annotated[Path | None, typer.Option(help="Where to keep its data. Default: inside SITE.")] = None,
    bind: Annotated[
        str | None,
        typer.Option(
            metavar="ADDRESS",
            help="The IP address to listen on.",
            show_default="all, or its host if that is on loopback",
        ),
    ] = None,
) -> None:
    """Run one central node."""
    # Arrow reads this when it is imported. Its own pool would keep the most that any answer has needed.
    os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
    from vicinal.node.node import run

    run(site, node, data, bind)
