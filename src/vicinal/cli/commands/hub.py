"""`vicinal hub`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    site: Annotated[Path, typer.Argument(help="The site's folder, or the hub's bundle.")],
    name: Annotated[str, typer.Option("--id", help="This hub's name in site.toml, such as h1.")],
    data: Annotated[Path | None, typer.Option(help="Where to keep its log. Default: inside SITE.")] = None,
    bind: Annotated[
        str | None,
        typer.Option(
            metavar="ADDRESS",
            help="The IP address to listen on.",
            show_default="all, or its host if that is on loopback",
        ),
    ] = None,
) -> None:
    """Run one hub, which takes devices' messages by MQTT and HTTP."""
    from vicinal.hub.service import run

    run(site, name, data, bind)
