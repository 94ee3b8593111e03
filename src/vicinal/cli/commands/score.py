"""`vicinal score`"""

import sys
from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.progress import progress_bars

TIMING_HELP = "By default, as the file shows, or else {}."
SHIFT_HELP = "How much later the results are than the recording, as after `feed`."
PARTIAL_HELP = "The file is a sample, so do not require every result or its last version."


def command(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="The recording that holds the truth.")],
    results: Annotated[Path, typer.Argument(metavar="FILE", help="Results, as Parquet or CSV.")],
    window: Annotated[int | None, typer.Option(metavar="SECONDS", help=TIMING_HELP.format(10))] = None,
    period: Annotated[int | None, typer.Option(metavar="SECONDS", help=TIMING_HELP.format(1))] = None,
    shift: Annotated[int, typer.Option(metavar="SECONDS", help=SHIFT_HELP)] = 0,
    start: Annotated[str | None, typer.Option("--from", metavar="T", help="Skip earlier windows.")] = None,
    end: Annotated[str | None, typer.Option("--to", metavar="T", help="Skip this window and later.")] = None,
    partial: Annotated[bool, typer.Option("--partial", help=PARTIAL_HELP)] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print one object with every score.")] = False,
) -> None:
    """Score results against a recording's truth. Exits 1 if a promise is broken."""
    import math

    import msgspec

    from vicinal.cli.pipes import saved
    from vicinal.core.errors import InputError
    from vicinal.recording.folder import Recording
    from vicinal.recording.source import reads_every_period, window_range
    from vicinal.recording.tables.times import parse_lone_time_s
    from vicinal.replay.scorer import Scorer
    from vicinal.replay.scoring.display import describe
    from vicinal.replay.scoring.result_file import read_results, timing_of

    results = saved(results)
    (timing, period_assumed), recording = timing_of(results, window, period), Recording.open(folder)
    whole = window_range(recording, timing)
    first, stop = (
        math.ceil((parse_lone_time_s(text, short_year=False) - shift) / timing.window_s) if text else default
        for text, default in ((start, whole.start), (end, whole.stop))
    )
    windows = range(max(first, whole.start), min(stop, whole.stop))
    if not windows:
        raise InputError("--from and --to leave no window of the recording")

    scorer = Scorer(recording, timing, windows=windows if start or end else None, partial=partial)
    rows = 0
    with progress_bars() as progress:
        reading = progress.add_task("Reading results", total=None)
        for batch in read_results(results):
            scorer.collect(batch, shift)
            rows += len(batch)
        progress.remove_task(reading)
        if not scorer.collected and (rows or partial):
            raise InputError(f"{results} has no result in the recording's time; after `feed`, give --shift")
        frames = progress.track(recording.windows(timing), windows.stop - whole.start, description="Scoring")
        report = scorer.check_all(frames)
    if report.broken and period_assumed and not reads_every_period(recording, timing):
        raise InputError(f"{results} does not show the seconds between readings; give them with --period")
    print(msgspec.json.encode(report).decode() if as_json else describe(report))
    for notice in recording.notices():
        print(notice, file=sys.stderr)
    if report.broken:
        raise typer.Exit(1)
