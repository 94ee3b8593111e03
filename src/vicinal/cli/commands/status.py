"""`vicinal status`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a reader's bundle.")],
    json: Annotated[
        bool, typer.Option("--json", help="Print one JSON object, with nothing left out.")
    ] = False,
) -> None:
    """Show nodes, silent gateways, backlog, delay and live coverage. Exits 1 unless all is healthy."""
    import msgspec

    from vicinal.cli.console import show
    from vicinal.client import Client
    from vicinal.client.display import display
    from vicinal.client.survey import survey
    from vicinal.site import paths
    from vicinal.site.auth.grants import read_signed
    from vicinal.site.settings import read_settings

    with Client.for_site(site) as client:
        endings = read_signed(site).merged.endings() if (site / paths.GRANTS).exists() else None
        found = survey(client.transport, [node.name for node in read_settings(site).nodes], endings)
    if json:
        print(msgspec.json.encode(found).decode())
    else:
        show(display(found))
    if not found.healthy:
        raise typer.Exit(1)
