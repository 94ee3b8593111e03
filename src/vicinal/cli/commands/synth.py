"""`vicinal synth`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.progress import track

SCENARIO_HELP = (
    "calm, substation, front, scattered, radio, blackout, upwind, inside, faulty, cold, long, unseen, "
    "heat, smoke or gaussian."
)
MINUTES_HELP = "Length. By default 30; 60 for blackout; 240 for long, heat and smoke."
DISK_BYTES_PER_READING = 3


def command(
    scenario: Annotated[str, typer.Argument(help=SCENARIO_HELP)],
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="A new or empty folder.")],
    gateways: Annotated[int, typer.Option(help="Size of the city, at 50 sensors a gateway.")] = 800,
    minutes: Annotated[float | None, typer.Option(help=MINUTES_HELP)] = None,
    seed: Annotated[int, typer.Option(help="Picks the city, the weather and the outages.")] = 0,
) -> None:
    """Write a recording of a synthetic city."""
    import shutil

    from vicinal.core.errors import InputError
    from vicinal.core.timing import Timing
    from vicinal.recording.source import window_range
    from vicinal.recording.writer import write_recording
    from vicinal.synth.scenarios import build

    source, timing = build(scenario, gateways, minutes, seed), Timing()
    size = DISK_BYTES_PER_READING * len(source.city) * (source.end_s - source.start_s)
    free = shutil.disk_usage(next(up for up in (folder, *folder.absolute().parents) if up.exists())).free
    if size > free:
        raise InputError(
            f"this recording needs about {size / 1e9:,.1f} GB and {free / 1e9:,.1f} GB is free; "
            "lower --gateways or --minutes"
        )
    frames = track(source.windows(timing), f"Writing {scenario}", len(window_range(source, timing)))
    readings, outages = write_recording(source, frames, timing, folder), len(source.outages)
    print(f"Wrote {folder}: {len(source.city):,} sensors, {readings:,} readings, {outages:,} outages")
