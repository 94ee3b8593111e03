"""`vicinal central`"""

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
    from vicinal.node.node import run

    run(site, node, data, bind)
