"""`vicinal synth`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.progress import track

SCENARIO_HELP = (
    "calm, substation, front, scattered, radio, blackout, upwind, inside, faulty, cold, long, unseen, "
    "heat, smoke, gaussian or national."
)
MINUTES_HELP = "Length. By default 30; 60 for blackout and national; 240 for long, heat and smoke."
DEVICES_HELP = (
    "Size of the national scenario. By default as many sensors as --gateways gives, two to a device."
)
DISK_BYTES_PER_READING, DISK_BYTES_PER_DEVICE_S = 3, 0.2


def command(
    scenario: Annotated[str, typer.Argument(help=SCENARIO_HELP)],
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="A new or empty folder.")],
    gateways: Annotated[int, typer.Option(help="Size of the city, at 50 sensors a gateway.")] = 800,
    minutes: Annotated[float | None, typer.Option(help=MINUTES_HELP)] = None,
    seed: Annotated[int, typer.Option(help="Picks the city, the weather and the outages.")] = 0,
    devices: Annotated[int | None, typer.Option(help=DEVICES_HELP)] = None,
) -> None:
    """Write a recording of a synthetic city."""
    from vicinal.core.errors import InputError
    from vicinal.core.timing import Timing
    from vicinal.recording.source import Source, window_range
    from vicinal.recording.writer import write_batches, write_recording
    from vicinal.synth import country
    from vicinal.synth.city import SENSORS_PER_GATEWAY
    from vicinal.synth.scenarios import build

    source: Source
    if scenario == country.NAME:
        devices = gateways * SENSORS_PER_GATEWAY // len(country.KINDS) if devices is None else devices
        source = country.Country(
            country.Network(devices, hubs=True), country.MINUTES if minutes is None else minutes, seed
        )
        _check_room(folder, DISK_BYTES_PER_DEVICE_S * devices * (source.end_s - source.start_s), "--devices")
        readings = write_batches(source, track(source.batches(), f"Writing {scenario}"), folder)
    elif devices is not None:
        raise InputError(f"--devices is for the scenario {country.NAME}; size a city with --gateways")
    else:
        source, timing = build(scenario, gateways, minutes, seed), Timing()
        size = DISK_BYTES_PER_READING * len(source.city) * (source.end_s - source.start_s)
        _check_room(folder, size, "--gateways")
        frames = track(source.windows(timing), f"Writing {scenario}", len(window_range(source, timing)))
        readings = write_recording(source, frames, timing, folder)
    outages = len(source.outages)
    print(f"Wrote {folder}: {len(source.city):,} sensors, {readings:,} readings, {outages:,} outages")


def _check_room(folder: Path, size: float, option: str) -> None:
    import shutil

    from vicinal.core.errors import InputError

    free = shutil.disk_usage(next(up for up in (folder, *folder.absolute().parents) if up.exists())).free
    if size > free:
        raise InputError(
            f"this recording needs about {size / 1e9:,.1f} GB and {free / 1e9:,.1f} GB is free; "
            f"lower {option} or --minutes"
        )
