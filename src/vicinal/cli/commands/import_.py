"""`vicinal import`"""

import re
from datetime import UTC
from pathlib import Path
from typing import Annotated, Any

import typer

from vicinal.cli.progress import progress_bars
from vicinal.core.errors import InputError


def _column(holds: str) -> Any:
    return typer.Option(metavar="COLUMN", help=f"The column of {holds}.")


def command(
    files: Annotated[list[Path], typer.Argument(help="CSV or Parquet files.", exists=True, dir_okay=False)],
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder for the recording.")],
    temperature: Annotated[str | None, _column("temperatures")] = None,
    pm25: Annotated[str | None, _column("PM2.5, in µg/m³")] = None,
    noise: Annotated[str | None, _column("sound levels, in dB")] = None,
    humidity: Annotated[str | None, _column("relative humidities, in %")] = None,
    pm10: Annotated[str | None, _column("PM10, in µg/m³")] = None,
    no2: Annotated[str | None, _column("NO2, in µg/m³")] = None,
    ozone: Annotated[str | None, _column("ozone, in µg/m³")] = None,
    where: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN=VALUE",
            help="Take only such rows, as with parameter=pm25. Repeat it for more columns or values.",
        ),
    ] = None,
    time: Annotated[str, _column("times")] = "time",
    device: Annotated[str, typer.Option("--id", metavar="COLUMN", help="The column of ids.")] = "sensor_id",
    lat: Annotated[str, _column("latitudes")] = "lat",
    lon: Annotated[str, _column("longitudes")] = "lon",
    gateway: Annotated[str | None, _column("gateway ids. By default each device is its own gateway")] = None,
    district: Annotated[str | None, _column("district ids. By default there is one district")] = None,
    id_in_name: Annotated[
        str | None, typer.Option(metavar="REGEX", help=r"Finds the id in each file's name, such as '^\d+'.")
    ] = None,
    position: Annotated[
        str | None, typer.Option(metavar="LAT,LON", help="Where the device is, if there is only one.")
    ] = None,
    positions: Annotated[
        Path | None, typer.Option(metavar="FILE", help="A table of sensor_id, lat and lon, for some or all.")
    ] = None,
    fahrenheit: Annotated[
        bool | None, typer.Option("--fahrenheit/--celsius", help="The unit of temperature. By default °C.")
    ] = None,
    timezone: Annotated[
        str | None, typer.Option(help="Of times with no offset, such as Europe/London.", show_default="UTC")
    ] = None,
    time_format: Annotated[str | None, typer.Option(help="Such as '%d/%m/%Y %H:%M'.")] = None,
    shift: Annotated[
        float, typer.Option(metavar="SECONDS", min=-1e9, max=1e9, help="Added to every time.")
    ] = 0,
) -> None:
    """Turn a publisher's files of readings into a recording."""
    import shlex

    from vicinal.core.kinds import DEFAULT_KINDS
    from vicinal.core.zones import zone_of
    from vicinal.recording.dialect import Dialect
    from vicinal.recording.importer import import_files, read_positions

    named = (temperature, pm25, noise, humidity, pm10, no2, ozone)
    values = {kind.code: name for kind, name in zip(DEFAULT_KINDS, named, strict=True) if name}
    if any("=" not in each for each in where or ()):
        raise InputError("--where is written COLUMN=VALUE, such as parameter=pm25")
    if not values:
        raise InputError(
            "name the column of readings with --temperature, --pm25 or --noise, or that of another kind"
        )
    if position and positions:
        raise InputError("give --position or --positions, not both")
    if position and position.count(",") != 1:
        raise InputError(f"--position is written LAT,LON, such as 57.138,-2.077, not {position!r}")
    dialect = Dialect(
        values,
        time,
        device,
        lat,
        lon,
        gateway,
        district,
        id_in_name=_pattern(id_in_name) if id_in_name else None,
        position=(position.partition(",")[0], position.partition(",")[2]) if position else None,
        positions=read_positions(positions) if positions else {},
        fahrenheit=fahrenheit,
        zone=None
        if timezone is None
        else UTC
        if timezone.upper() == "UTC"
        else zone_of(timezone, "--timezone"),
        time_pattern=time_format,
        shift_s=shift,
        where=_filters(where or []),
    )
    with progress_bars() as progress:
        task = progress.add_task("Importing", total=2 * len(files))
        city, readings, missing, period_s, notices = import_files(
            files, dialect, out, lambda: progress.advance(task)
        )
    print(f"Wrote {out}: {len(city):,} sensors, {readings:,} readings")
    if missing:
        print(f"{missing:,} cells were empty, not numbers or physically impossible, and count as missing")
    for notice in notices:
        print(notice)
    if period_s:
        timing = f"--period {period_s} --window {max(10, period_s)}"
        print(f"Next: vicinal replay {shlex.quote(str(out))} --out results.parquet {timing}")


def _filters(options: list[str]) -> dict[str, set[str]]:
    from vicinal.recording.tables.table import column_name

    filters: dict[str, set[str]] = {}
    for name, _, cell in (each.partition("=") for each in options):
        filters.setdefault(column_name(name.strip()), set()).add(cell.strip())
    return filters


def _pattern(text: str) -> re.Pattern[str]:
    try:
        return re.compile(text)
    except re.error as error:
        raise InputError(f"--id-in-name {text} is not a regular expression: {error}") from None
