"""`vicinal replay`"""

import os
from pathlib import Path
from typing import Annotated

import typer

CELL_HELP = "Cut the city into cells of about this many sensors. By default, as a site would."
WORKERS_MAX = 4
WORKER_GATEWAYS = 100


def command(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="A recording.")],
    out: Annotated[Path, typer.Option(metavar="FILE.parquet", help="Where to write the results.")],
    confidence: Annotated[float, typer.Option(help="Of the bounds, from 0.5 to 0.999.")] = 0.95,
    window: Annotated[int, typer.Option(metavar="SECONDS", help="The length of a window.")] = 10,
    period: Annotated[int, typer.Option(metavar="SECONDS", help="Time between a sensor's readings.")] = 1,
    cell_sensors: Annotated[int | None, typer.Option(min=1, help=CELL_HELP)] = None,
) -> None:
    """Run a recording through the gateway and central logic, and write every version of every result."""
    from rich.console import Console
    from rich.progress import Progress

    from vicinal.core.errors import InputError
    from vicinal.core.spread import check_confidence
    from vicinal.core.timing import Timing
    from vicinal.recording.folder import Recording
    from vicinal.recording.source import window_range
    from vicinal.replay.density import check_density
    from vicinal.replay.output import result_tables
    from vicinal.replay.run import Publication, Replay
    from vicinal.results.parquet import write_results
    from vicinal.site.cells import CELL_SENSORS

    check_confidence(confidence)
    timing = Timing(window, period)
    if out.is_dir() or not out.parent.is_dir() or out.suffix.lower() == ".csv":
        raise InputError(f"--out must name a Parquet file in a folder that exists, not {out}")
    recording = Recording.open(folder)
    check_density(recording, timing)
    if out.resolve() in {(folder / name).resolve() for name in ("readings.parquet", "drops.parquet")}:
        raise InputError(f"{out} is part of the recording; choose another name for --out")

    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    workers = min(WORKERS_MAX, cores if cores > 1 else 0, len(recording.city.gateway_ids) // WORKER_GATEWAYS)
    replay = Replay(recording, timing, cell_sensors=cell_sensors or CELL_SENSORS, workers=workers)
    windows, console = window_range(recording, timing), Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task("Replaying", total=len(windows) * len(replay.layouts))

        def counted(publication: Publication) -> Publication:
            progress.advance(task, publication.previous is None)
            return publication

        rows = write_results(result_tables(replay.layouts, map(counted, replay), confidence), timing, out)
    print(f"Wrote {out}: {rows:,} results of {len(recording.city):,} sensors over {len(windows):,} windows")
    for notice in recording.notices():
        print(notice)
