"""`vicinal import`"""

import re
from collections.abc import Collection
from datetime import UTC
from pathlib import Path
from typing import Annotated, Any

import typer

from vicinal.cli.pipes import saved
from vicinal.cli.progress import progress_bars
from vicinal.core.errors import InputError


def _column(holds: str) -> Any:
    return typer.Option(metavar="COLUMN", help=f"The column of {holds}.")


def _parts(option: str, holds: str, usual: str) -> Any:
    text = f"The column, or if repeated the columns, of {holds}."
    return typer.Option(option, metavar="COLUMN", help=text, show_default=usual)


def command(
    files: Annotated[list[Path], typer.Argument(help="CSV or Parquet files.", exists=True, dir_okay=False)],
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder for the recording.")],
    temperature: Annotated[str | None, _column("temperatures")] = None,
    pm25: Annotated[str | None, _column("PM2.5")] = None,
    noise: Annotated[str | None, _column("sound levels")] = None,
    humidity: Annotated[str | None, _column("relative humidities")] = None,
    pm10: Annotated[str | None, _column("PM10")] = None,
    no2: Annotated[str | None, _column("NO2")] = None,
    ozone: Annotated[str | None, _column("ozone")] = None,
    where: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN=VALUE",
            help="Take only such rows, as with parameter=pm25. Repeat it for more columns or values.",
        ),
    ] = None,
    time: Annotated[list[str] | None, _parts("--time", "times, such as a date and an hour", "time")] = None,
    device: Annotated[list[str] | None, _parts("--id", "ids, joined with hyphens", "sensor_id")] = None,
    lat: Annotated[str, _column("latitudes")] = "lat",
    lon: Annotated[str, _column("longitudes")] = "lon",
    gateway: Annotated[str | None, _column("gateway ids. By default each device is its own gateway")] = None,
    hubs: Annotated[bool, typer.Option("--hubs", help="A device that names no gateway has none.")] = False,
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
    unit: Annotated[
        list[str] | None,
        typer.Option(
            metavar="KIND=UNIT", help="Such as ozone=ppb, where the file gives none. May be repeated."
        ),
    ] = None,
    decimal_comma: Annotated[
        bool, typer.Option("--decimal-comma", help="12,1 is one number, though other columns have points.")
    ] = False,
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

    from vicinal.core.dates.zones import zone_of
    from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kind
    from vicinal.recording.dialect import Dialect
    from vicinal.recording.file_times import TimeOptions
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
    zone = None if timezone is None else UTC if timezone.upper() == "UTC" else zone_of(timezone, "--timezone")
    units = _units(unit or [], values)
    if fahrenheit is not None:
        if Kind.TEMPERATURE in units:
            raise InputError("give --unit temperature=UNIT, or --fahrenheit or --celsius, not both")
        units[Kind.TEMPERATURE] = "°F" if fahrenheit else "°C"
    dialect = Dialect(
        values,
        TimeOptions(time or TimeOptions.columns, zone, time_format),
        device or Dialect.ids,
        lat,
        lon,
        gateway,
        district,
        id_in_name=_pattern(id_in_name) if id_in_name else None,
        position=(position.partition(",")[0], position.partition(",")[2]) if position else None,
        positions=read_positions(saved(positions)) if positions else {},
        hubs=hubs,
        units=units,
        decimal_comma=decimal_comma,
        shift_s=shift,
        where=_filters(where or []),
    )
    with progress_bars() as progress:
        task = progress.add_task("Importing", total=2 * len(files))
        city, readings, missing, period_s, notices = import_files(
            list(map(saved, files)), dialect, out, lambda: progress.advance(task)
        )
    print(f"Wrote {out}: {len(city):,} sensors, {readings:,} readings")
    if missing:
        print(f"{missing:,} cells were empty, not numbers or physically impossible, and count as missing")
    for notice in notices:
        print(notice)
    if period_s:
        timing = f"--period {period_s} --window {max(10, period_s)}"
        print(f"Next: vicinal replay {shlex.quote(str(out))} --out results.parquet {timing}")


def _units(options: list[str], codes: Collection[int]) -> dict[int, str]:
    from vicinal.core.quantities.kinds import DEFAULT_KINDS
    from vicinal.core.quantities.units import conversion_of
    from vicinal.recording.sensors import parse_kind

    units: dict[int, str] = {}
    for name, _, unit in (each.partition("=") for each in options):
        if not unit.strip():
            raise InputError("--unit is written KIND=UNIT, such as ozone=ppb")
        conversion_of(kind := parse_kind(name.strip(), DEFAULT_KINDS), unit)
        if kind.code not in codes:
            raise InputError(f"--unit names {kind.name}; name its column too, with --{kind.name}")
        if units.setdefault(kind.code, unit.strip()) != unit.strip():
            raise InputError(f"--unit gives {kind.name} two units")
    return units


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
