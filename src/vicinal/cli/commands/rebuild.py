"""`vicinal rebuild`"""

from functools import partial
from typing import Annotated

import typer

from vicinal.cli.holder import SiteArgument


def command(
    site: SiteArgument,
    lost: Annotated[
        list[str],
        typer.Option(metavar="NAME", help="A node that is switched off for good. Repeat it for each."),
    ],
    add_node: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST:PORT", help="A new node for each lost one that no spare can replace."),
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what it would do.")] = False,
) -> None:
    """Rebuild each cell that has lost two replicas from the third. What only those two had may be lost."""
    from vicinal.admin.rebuild import Loss, rebuild
    from vicinal.site.site import Site

    names = dict.fromkeys(name.strip() for each in lost for name in each.split(","))
    rebuild(Site.open(site), Loss(tuple(names), tuple(add_node or ()), dry_run), partial(print, flush=True))
