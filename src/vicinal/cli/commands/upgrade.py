"""`vicinal upgrade`"""

from functools import partial
from typing import Annotated

import typer

from vicinal.cli.holder import SiteArgument


def command(
    site: SiteArgument,
    finish: Annotated[
        bool, typer.Option("--finish", help="Raise the site's level, after which no node can go back.")
    ] = False,
) -> None:
    """Show each node's release, and which may be stopped next, while you upgrade them one at a time."""
    from vicinal.admin import upgrade
    from vicinal.site.site import Site

    (upgrade.finish if finish else upgrade.show)(Site.open(site), partial(print, flush=True))
