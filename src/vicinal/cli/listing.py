"""The options that `init` and `apply` share, for the files that describe a city."""

import gc
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from vicinal.cli.pipes import saved

if TYPE_CHECKING:
    from vicinal.core.quantities.kinds import Kinds
    from vicinal.core.sensors.places import Places
    from vicinal.core.settings.configuration import District
    from vicinal.site.plan import Contents

DistrictsOption = Annotated[
    Path | None,
    typer.Option(
        metavar="FILE",
        help="GeoJSON with the districts' boundaries and names. They place sensors with no district_id.",
    ),
]
PlacesOption = Annotated[
    Path | None,
    typer.Option(
        metavar="FILE",
        help="All the spots that are to have results: place_id, lat, lon, and optionally population.",
    ),
]
LabelsOption = Annotated[
    str | None,
    typer.Option(
        metavar="COLUMN,...", help="The sensor list's further columns to keep, and serve to readers."
    ),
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


_PANEL = "How the list is written"


def _column(option: str, holds: str, usual: str) -> Any:
    return typer.Option(
        option, metavar="COLUMN", help=f"The column of {holds}.", show_default=usual, rich_help_panel=_PANEL
    )


IdColumn = Annotated[str | None, _column("--id", "sensor ids", "sensor_id")]
GatewayColumn = Annotated[str | None, _column("--gateway", "gateway ids", "gateway_id")]
DistrictColumn = Annotated[str | None, _column("--district", "district ids", "district_id")]
KindColumn = Annotated[str | None, _column("--kind", "kinds", "kind")]
LatColumn = Annotated[str | None, _column("--lat", "latitudes", "lat, latitude or y")]
LonColumn = Annotated[str | None, _column("--lon", "longitudes", "lon, longitude or x")]
Encoding = Annotated[
    str | None, typer.Option(help="Such as cp1252.", show_default="UTF-8", rich_help_panel=_PANEL)
]


def read_listing(
    path: Path,
    encoding: str | None,
    columns: Sequence[str | None],
    labels: Sequence[str],
    districts: "dict[str, District]",
    kinds: "Kinds",
    hubs: bool,
) -> "Contents":
    """`columns` are the options above, in their order. It says what it makes of each column."""
    from vicinal.recording.list_columns import COLUMNS, ListFormat
    from vicinal.recording.sensors import read_sensor_list
    from vicinal.recording.stated import described
    from vicinal.site.plan import Contents

    named = {usual: given for usual, given in zip(COLUMNS, columns, strict=True) if given}
    gc.disable()  # For the rest of the command. Rows form no cycles, and scanning a million is slow.
    boundaries = {name: district for name, district in districts.items() if district.polygons}
    listed = read_sensor_list(
        saved(path), kinds, ListFormat(named, encoding or ListFormat.encoding, labels, boundaries, hubs)
    )
    print(f"These columns of {path} are used: {', '.join(listed.columns.meanings())}.")
    if listed.labels.names:
        print(f"These are kept as labels, which every reader can see: {', '.join(listed.labels.names)}.")
    if listed.columns.unused:
        print(f"These columns of {path} are not used: {', '.join(listed.columns.unused)}.")
    if calibrated := {each.sensor for each in listed.calibrations if (each.gain, each.offset) != (1, 0)}:
        print(f"Calibrated as gain × reading + offset: {len(calibrated):,}, such as {min(calibrated)!r}.")
    if corrected := {each.sensor for each in listed.calibrations if each.humidity_gain}:
        print(f"Corrected for humidity: {len(corrected):,}, such as {min(corrected)!r}.")
    for line in described(listed.city, listed.columns.unused):
        print(line)
    return Contents(listed.city, calibrations=listed.calibrations, labels=listed.labels)


def read_place_list(path: Path, encoding: str | None = None) -> "Places":
    """It names the columns that it does not use."""
    from vicinal.recording.places import read_places

    def note_unused(names: Sequence[str]) -> None:
        print(f"These columns of {path} are not used: {', '.join(names)}.")

    return read_places(saved(path), encoding, note_unused)
