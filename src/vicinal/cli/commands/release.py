"""`vicinal release`"""

from typing import Annotated

import typer

from vicinal.cli.holder import SiteArgument


def command(
    site: SiteArgument,
    gateway: Annotated[str, typer.Option(metavar="ID", help="The gateway that withholds reports.")],
) -> None:
    """Have a gateway send its withheld reports, on your word that its clock was right."""
    import asyncio

    from vicinal.admin.release import release
    from vicinal.site.site import Site

    print(f"Gateway {gateway} released {asyncio.run(release(Site.open(site), gateway)):,} reports.")
