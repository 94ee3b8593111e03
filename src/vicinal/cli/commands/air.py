"""`vicinal air`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.commands.devices import SourceArgument
from vicinal.cli.commands.export import OUTAGE_S
from vicinal.cli.pipes import saved


def command(
    folder: SourceArgument,
    references: Annotated[
        Path,
        typer.Option(metavar="FILE", help="A table whose column sensor_id names the reference stations."),
    ],
    out: Annotated[Path, typer.Option(metavar="FILE", help="The Parquet file to write.")],
    model: Annotated[
        str | None,
        typer.Option(metavar="LABEL", help="The label that names each device's model. Each is fitted apart."),
    ] = None,
    days: Annotated[
        int | None,
        typer.Option(min=1, max=3660, help="How far to go back.", show_default="180, or a whole recording"),
    ] = None,
) -> None:
    """Correct cheap sensors' hours by reference stations, with a 95% bound. Readings stay as they are."""
    from vicinal.quality.air import AirTable
    from vicinal.quality.correction import read_references
    from vicinal.quality.source import check_output, opened
    from vicinal.site import alerts_file

    check_output(out, ".parquet", folder)
    rules = alerts_file.load(folder).rules_in_force
    with opened(folder, OUTAGE_S) as source:
        stations = read_references(saved(references), source)
        table = AirTable(stations, source.label(model) if model else {}, rules)
        table.write(*source.days_with_past(days), out)
    print(*table.summary(), f"Wrote {out}.", sep="\n")
