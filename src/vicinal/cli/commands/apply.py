"""`vicinal apply`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    site: Annotated[Path, typer.Argument(help="The folder that `vicinal init` wrote.")],
    sensors: Annotated[
        Path | None, typer.Option(help="The whole new list. A sensor that it lacks is retired.")
    ] = None,
    add_node: Annotated[
        list[str] | None, typer.Option(metavar="HOST:PORT", help="A new central node. May be repeated.")
    ] = None,
    retire_node: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME", help="Give it no new cells. It goes on serving the history that it has."
        ),
    ] = None,
    cell_sensors: Annotated[
        int | None,
        typer.Option(min=1, help="About how many sensors a cell may hold.", show_default="as before"),
    ] = None,
    in_seconds: Annotated[int, typer.Option(min=10, max=86_400, help="How soon the change applies.")] = 60,
    retire_most: Annotated[
        bool, typer.Option("--retire-most", help="Allow a list that lacks more than half the sensors.")
    ] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only print what would change.")] = False,
) -> None:
    """Change the sensors, gateways or nodes of a running site."""
    from vicinal.admin.apply import Wish, apply
    from vicinal.recording.sensors import read_sensors
    from vicinal.site.site import Site

    opened = Site.open(site)
    city = read_sensors(sensors) if sensors else None
    wish = Wish(
        city, tuple(add_node or ()), tuple(retire_node or ()), cell_sensors, in_seconds, dry_run, retire_most
    )
    apply(opened, wish, lambda line: print(line, flush=True))
