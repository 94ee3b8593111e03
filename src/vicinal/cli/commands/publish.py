"""`vicinal publish`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.commands.export import OUTAGE_S
from vicinal.cli.progress import progress_bars


def command(
    folder: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a reader's bundle.")],
    out: Annotated[str, typer.Option(metavar="DIR_OR_URL", help="A folder, or s3://BUCKET/PREFIX.")],
    validated: Annotated[
        bool | None,
        typer.Option(
            "--validated/--as-read", help="Which hours.", show_default="validated, if there is a desk"
        ),
    ] = None,
) -> None:
    """Bring static open data up to date: daily files, the last hour as GeoJSON, and a public page.

    SITE/publish.toml may set its title, licence, labels and reference stations.
    """
    from vicinal.client.client import Client
    from vicinal.opendata import settings, shelf
    from vicinal.opendata.as_read import HoursAsRead
    from vicinal.opendata.publisher import Publisher
    from vicinal.quality.source import Published
    from vicinal.recording.tables.times import format_time
    from vicinal.site import paths
    from vicinal.validated.files import ValidatedFiles

    chosen = settings.load(folder)
    if validated is None:
        validated = (folder / paths.DESK).exists()
    with (
        Client.for_site(folder, OUTAGE_S) as client,
        shelf.opened(out, folder, chosen) as store,
        progress_bars() as progress,
    ):
        source, task = Published(client), progress.add_task("Writing days", total=None)
        outcome = Publisher(folder, chosen, source).publish(
            ValidatedFiles.open(folder) if validated else HoursAsRead(client, source, chosen, folder),
            store,
            lambda done, total: progress.update(task, completed=done, total=total),
        )
    print(f"Days in {out}: {outcome.days:,}. Written now: {outcome.written:,}. Removed: {outcome.removed:,}.")
    if outcome.hour_s is None:
        print("The site has not finished an hour yet.")
    else:
        print(f"The newest hour begins at {format_time(outcome.hour_s)}.")
    print(f"The files offer the data under the licence {chosen.licence}.")
