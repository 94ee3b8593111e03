"""`vicinal replay`"""

from collections.abc import Iterable
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.listing import PlacesOption, read_place_list
from vicinal.cli.progress import progress_bars
from vicinal.core.errors import InputError

CELL_HELP = "Cut the city into cells of about this many sensors. By default, as a site would."
ALERTS_HELP = "Where to write each rule's level in each district and window. DIR/alerts.toml may hold rules."
REPAIRS_HELP = "Where to write the order in which to repair the gateways that are silent at --repairs-at."
LIKELY_HELP = "Add likely_lo and likely_hi: the range if nothing unseen is happening."
PLACES_HELP = "Where to write each place's average of each kind, in each window."


def command(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="A recording.")],
    out: Annotated[Path, typer.Option(metavar="FILE.parquet", help="Where to write the results.")],
    confidence: Annotated[float, typer.Option(help="Of the bounds, from 0.5 to 0.999.")] = 0.95,
    window: Annotated[int, typer.Option(metavar="SECONDS", help="The length of a window.")] = 10,
    period: Annotated[int, typer.Option(metavar="SECONDS", help="Time between a sensor's readings.")] = 1,
    cell_sensors: Annotated[int | None, typer.Option(min=1, help=CELL_HELP)] = None,
    alerts: Annotated[Path | None, typer.Option(metavar="FILE.parquet", help=ALERTS_HELP)] = None,
    repairs: Annotated[Path | None, typer.Option(metavar="FILE.csv", help=REPAIRS_HELP)] = None,
    repairs_at: Annotated[str | None, typer.Option(metavar="TIME", help="RFC 3339, or Unix seconds.")] = None,
    likely: Annotated[bool, typer.Option("--likely", help=LIKELY_HELP)] = False,
    places: PlacesOption = None,
    places_out: Annotated[Path | None, typer.Option(metavar="FILE.parquet", help=PLACES_HELP)] = None,
) -> None:
    """Run a recording through the gateway and central logic, and write every version of every result."""

    from vicinal.core.bounds.spread import check_confidence
    from vicinal.core.sensors.places import NO_PLACES
    from vicinal.core.settings.rules import check_derived, check_districts, check_places, check_timing
    from vicinal.core.timing import Timing
    from vicinal.recording.folder import Recording
    from vicinal.recording.source import kinds_of, window_range
    from vicinal.replay.alert_levels import LevelWriter
    from vicinal.replay.density import check_density
    from vicinal.replay.output import result_tables, writing_places
    from vicinal.replay.repairs import RepairsWriter
    from vicinal.replay.run import Publication, Replay, usual_workers
    from vicinal.results.parquet import write_results
    from vicinal.site import alerts_file
    from vicinal.site.cells import CELL_SENSORS
    from vicinal.site.places import located

    check_confidence(confidence)
    timing = Timing(window, period)
    if places_out and not places:
        raise InputError("--places-out needs the list of places; give it with --places")
    if places and not (places_out or alerts):
        raise InputError("--places needs a file for their results; name it with --places-out")
    if places and repairs and places.resolve() == repairs.resolve():
        raise InputError(f"{repairs} is the list of places; choose another name for --repairs")
    _check_outputs(folder, {"--out": out, "--alerts": alerts, "--places-out": places_out})
    recording = Recording.open(folder)
    check_density(recording, timing)
    listed = located(read_place_list(places), recording.city) if places else NO_PLACES
    rules = alerts_file.load(folder, kinds_of(recording)).rules_in_force if alerts else ()
    with suppress(InputError):  # Without --alerts, a mistake in the rules is no reason to stop.
        named = (rule.kind for rule in alerts_file.load(folder).rules)
        recording = replace(recording, kinds=recording.kinds.deriving(named))
    check_timing(rules, timing)
    check_derived(rules, recording.kinds, lambda: recording.city)
    check_districts(rules, recording.city.district_ids)
    check_places(rules, listed)
    order = RepairsWriter(repairs, repairs_at, recording, timing) if repairs or repairs_at else None

    replay = Replay(
        recording,
        timing,
        cell_sensors=cell_sensors or CELL_SENSORS,
        rules=rules,
        workers=usual_workers(recording.city),
        places=listed,
    )
    windows = window_range(recording, timing)
    with (
        progress_bars() as progress,
        ExitStack() as stack,
    ):
        levels = stack.enter_context(LevelWriter(alerts, timing)) if alerts else None
        task = progress.add_task("Replaying", total=len(windows) * len(replay.layouts))

        def counted(publication: Publication) -> Publication:
            progress.advance(task, publication.previous is None)
            if levels and publication.previous is None:
                levels.add(publication.block.summary)
            if order:
                order.add(replay.layouts[publication.cell], publication)
            return publication

        run: Iterable[Publication] = replay
        if places_out:
            run = stack.enter_context(closing(writing_places(replay, places_out, confidence, likely)))
        tables = result_tables(replay.layouts, map(counted, run), confidence, likely)
        rows = write_results(tables, timing, out)
    print(f"Wrote {out}: {rows:,} results of {len(recording.city):,} sensors over {len(windows):,} windows")
    if order:
        print(order.write())
    for notice in recording.notices():
        print(notice)


def _check_outputs(folder: Path, outputs: dict[str, Path | None]) -> None:
    taken = {(folder / name).resolve() for name in ("readings.parquet", "drops.parquet")}
    for option, path in outputs.items():
        if path is None:
            continue
        if path.is_dir() or not path.parent.is_dir() or path.suffix.lower() == ".csv":
            raise InputError(f"{option} must name a Parquet file in a folder that exists, not {path}")
        if path.resolve() in taken:
            raise InputError(
                f"{path} is part of the recording or its results; choose another name for {option}"
            )
        taken.add(path.resolve())
