"""The options that `init` and `apply` share, for the files that describe a city."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from vicinal.core.kinds import Kinds
    from vicinal.site.plan import Contents

DistrictsOption = Annotated[
    Path | None, typer.Option(metavar="FILE", help="GeoJSON with the districts' boundaries and names.")
]
DistrictIdOption = Annotated[
    str | None,
    typer.Option(
        metavar="NAME", help="Its property that holds a district's id.", show_default="district_id or id"
    ),
]
DistrictNameOption = Annotated[
    str | None,
    typer.Option(metavar="NAME", help="Its property that holds a district's name.", show_default="name"),
]


def read_listing(path: Path, kinds: "Kinds") -> "Contents":
    from vicinal.recording.sensors import read_sensors
    from vicinal.site.plan import Contents

    return Contents(read_sensors(path))
