"""`vicinal time`"""

from functools import partial
from typing import Annotated

import typer

from vicinal.cli.holder import SiteArgument
from vicinal.core.errors import InputError

command = typer.Typer(no_args_is_help=True, help="Move the site's time after the clocks have jumped.")


@command.command()
def accept(
    site: SiteArgument,
    retract_from: Annotated[
        str | None, typer.Option(metavar="TIME", help="Take back the results from this time, or `now`, on.")
    ] = None,
    retract_until: Annotated[
        str | None, typer.Option(metavar="TIME", help="Keep those after this time.")
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what it would do.")] = False,
) -> None:
    """Accept the nodes' clocks as right. It names the results that the site's old time may have misdated."""
    from vicinal.admin import clocks
    from vicinal.schema.text import time_s
    from vicinal.site.site import Site

    if retract_until and not retract_from:
        raise InputError("--retract-until needs --retract-from")
    options = clocks.AcceptOptions(
        retract_from is not None,
        None if retract_from in (None, "now") else time_s(retract_from or "", "--retract-from"),
        time_s(retract_until, "--retract-until") if retract_until else None,
        dry_run,
    )
    clocks.accept(Site.open(site), options, partial(print, flush=True))
