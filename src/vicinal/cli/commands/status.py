"""`vicinal status`"""

from contextlib import suppress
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
    from vicinal.client.survey import Survey, survey
    from vicinal.site import paths
    from vicinal.site.auth.grants import read_signed
    from vicinal.site.settings import read_settings

    def ask() -> tuple[Survey, bool]:
        """With whether a node knows of more endings than the folder. It may still lack one of those."""
        with Client.for_site(site) as client:
            ours = read_signed(site).merged.endings() if (site / paths.GRANTS).exists() else None
            found = survey(client.transport, [node.name for node in read_settings(site).nodes], ours)
        theirs = (node.status.endings for node in found.nodes if node.status)
        return found, any(ours and each and each[0] > ours[0] for each in theirs)

    found, behind = ask()
    if behind and (site / paths.AUTHORITY_KEY).exists():
        from vicinal.admin.credentials import fetch

        with suppress(OSError):  # The folder may be read-only.
            fetch(site)
            found, _ = ask()
    if json:
        print(msgspec.json.encode(found).decode())
    else:
        show(display(found))
    if not found.healthy:
        raise typer.Exit(1)
