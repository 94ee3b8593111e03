"""`vicinal devices`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.commands.export import OUTAGE_S

SourceArgument = Annotated[
    Path, typer.Argument(metavar="DIR", help="A site's folder, a reader's bundle or a recording.")
]


def command(
    folder: SourceArgument, out: Annotated[Path, typer.Option(metavar="FILE", help="The CSV file to write.")]
) -> None:
    """List when each sensor was last heard, its week's capture, and whether it has drifted."""
    from vicinal.client.export import write_csv
    from vicinal.quality.devices import summary
    from vicinal.quality.source import check_output, opened

    check_output(out, ".csv", folder)
    with opened(folder, OUTAGE_S) as source:
        table = source.devices().table()
    write_csv([table], out)
    print(*summary(table), f"Wrote {out}.", sep="\n")
