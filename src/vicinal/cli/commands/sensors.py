"""`vicinal sensors`"""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.holder import SiteArgument


def command(
    site: SiteArgument, out: Annotated[Path, typer.Option(metavar="FILE", help="The CSV file to write.")]
) -> None:
    """Write the site's sensor list, with its calibrations and labels, to edit for `apply --sensors`."""
    from vicinal.admin.list_export import export_list
    from vicinal.site.site import Site

    export_list(Site.open(site), out, partial(print, flush=True))
