"""`vicinal spots`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    folder: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a recording.")],
    out: Annotated[Path, typer.Option(metavar="FILE", help="The CSV file of places to write.")],
    rule: Annotated[str, typer.Option(metavar="NAME", help="The rule to copy for the spots.")] = "smoke",
) -> None:
    """Propose places amid clusters of sensors, and print rules that watch them. It changes nothing."""
    from vicinal.core.sensors.places import NO_PLACES
    from vicinal.quality.source import check_output
    from vicinal.quality.spots import as_toml, propose, write_places
    from vicinal.recording.folder import Recording
    from vicinal.site import alerts_file, paths
    from vicinal.site.site import Site

    check_output(out, ".csv", folder)
    if (folder / paths.SETTINGS).exists():
        site = Site.open(folder)
        site.is_relisting_places = True
        city, kinds, listed = site.newest.city, site.shared.kinds, site.newest.places
        window_s = site.settings.timing.window_s
    else:
        recording = Recording.open(folder)
        city, kinds, listed, window_s = recording.city, recording.kinds, NO_PLACES, 1
    proposal = propose(city, kinds, listed, alerts_file.load(folder, kinds), rule, window_s)
    write_places(proposal.places, out)
    print(*as_toml(proposal, out), sep="\n")
