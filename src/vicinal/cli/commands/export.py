"""`vicinal export`"""

import itertools
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, cast, get_args

import typer

from vicinal.cli.commands.replay import LIKELY_HELP
from vicinal.cli.progress import progress_bars
from vicinal.core.errors import InputError
from vicinal.site.files import sync_with_name

if TYPE_CHECKING:
    from collections.abc import Iterator

    import pyarrow as pa

TIME_HELP = "A date, a time such as 2027-01-05T13:50, or a Unix time."
STAT_HELP = "avg, sum or leq; of a period's hours, min, max, leq_min or leq_max. Separated by commas."
STATS = "avg,sum"
START_S, OUTAGE_S = 10, 30
"""How long to wait for any node to answer: at the start, and once there is work to lose."""
ValidatedOption = Annotated[
    bool, typer.Option("--validated", help="Read the desk's validated hours, which have staff's amendments.")
]


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a reader's bundle.")],
    out: Annotated[Path, typer.Option(metavar="FILE", help="Ends in .parquet or .csv.")],
    start: Annotated[
        str | None, typer.Option("--from", metavar="T", help=f"{TIME_HELP} By default the oldest.")
    ] = None,
    end: Annotated[
        str | None, typer.Option("--to", metavar="T", help="Not included. By default the newest.")
    ] = None,
    tz: Annotated[
        str, typer.Option(metavar="ZONE", help="The time zone of days, and of a time that has no offset.")
    ] = "UTC",
    scope: Annotated[
        str | None, typer.Option(help="Any of sensor, district and place. By default the first two.")
    ] = None,
    kind: Annotated[str | None, typer.Option(help="Separated by commas. By default all.")] = None,
    stat: Annotated[str, typer.Option(help=STAT_HELP)] = STATS,
    ids: Annotated[
        list[str] | None, typer.Option("--id", metavar="ID", help="Only this one. May be repeated.")
    ] = None,
    confidence: Annotated[float, typer.Option(help="Of the bounds, from 0.5 to 0.999.")] = 0.95,
    step: Annotated[
        str | None, typer.Option(help="window, hour, day, month or year.", show_default="the shortest")
    ] = None,
    view: Annotated[
        str,
        typer.Option(help="read; screened, with suspect sensors estimated; or first, as first published."),
    ] = "read",
    coordinates: Annotated[bool, typer.Option("--coordinates", help="Add the columns lat and lon.")] = False,
    raw: Annotated[
        bool, typer.Option("--raw", help="Only sensors, with their gains and offsets undone.")
    ] = False,
    likely: Annotated[bool, typer.Option("--likely", help=LIKELY_HELP)] = False,
    labels: Annotated[bool, typer.Option(help="Add a column for each of the sensors' labels.")] = True,
    validated: ValidatedOption = False,
) -> None:
    """Write every result in a period, as Parquet or CSV."""

    from vicinal.client import Client
    from vicinal.client.client import Step
    from vicinal.client.export import Choice, Export, write_csv
    from vicinal.client.gaps import ranges_between_gaps
    from vicinal.client.labels import Labeller
    from vicinal.core.bounds.spread import check_confidence
    from vicinal.core.dates.zones import zone_of
    from vicinal.core.timing import time_text
    from vicinal.results.block import View
    from vicinal.results.parquet import write_results
    from vicinal.results.selection import HISTORY_STATS, Selection
    from vicinal.results.table import ALL_SCOPES
    from vicinal.schema.text import one_of, some_of, time_s

    if out.suffix.lower() not in (".parquet", ".csv") or out.is_dir() or not out.parent.is_dir():
        raise InputError(f"--out must name a .parquet or .csv file in a folder that exists, not {out}")
    zone = zone_of(tz, "--tz")
    start_s = None if start is None else time_s(start, "--from", zone)
    end_s = None if end is None else time_s(end, "--to", zone)
    if start_s is not None and end_s is not None and start_s >= end_s:
        raise InputError("--from must be before --to; for one whole day, give the next day as --to")
    kinds = () if kind is None else tuple(name.strip() for name in kind.split(","))
    if validated:
        from vicinal.validated import export, files

        stats = () if stat == STATS else some_of("--stat", stat, ("avg", "leq"))
        if (confidence, view, raw, likely) != (0.95, "read", False, False):
            raise InputError("--validated takes no --confidence, --view, --raw or --likely")
        chosen = files.Choice(
            some_of("--scope", scope, files.SCOPES) if scope else (), kinds, ids or (), stats
        )
        rows, until_s = export.export(site, out, (start_s, end_s), zone, step, chosen)
        sync_with_name(out)
        print(f"Wrote {out}: {rows:,} validated results, up to {time_text(until_s)}")
        return
    viewed = View(one_of("--view", view, list(View)))
    stats = some_of("--stat", stat, HISTORY_STATS)
    selection = Selection(check_confidence(confidence), kinds, stats, viewed, likely)
    stepped = cast(Step, one_of("--step", step or "window", get_args(Step)))
    selection.check_step(stepped)
    scopes = some_of("--scope", scope or ("sensor" if raw else "sensor,district"), ALL_SCOPES)
    if raw and (scopes != ("sensor",) or stepped != "window"):
        raise InputError("--raw is for sensors, with --step window")
    labels &= "sensor" in scopes
    choice = Choice(scopes, selection, ids or (), stepped, tz, coordinates, raw, traits=labels)

    with (
        Client.for_site(site, timeout_s=START_S) as client,
        progress_bars() as progress,
    ):
        ranges = ranges_between_gaps(client, end_s, stepped, zone) if start_s is None else [(start_s, end_s)]
        exports = [Export(client, *each, choice) for each in ranges if each[0] is None or each[0] != each[1]]
        client.transport.timeout_s = OUTAGE_S
        task = progress.add_task("Exporting", total=sum(each.steps for each in exports))
        extents = []

        def read() -> "Iterator[pa.Table]":
            for each in exports:
                table = None
                for table in each.tables(lambda: progress.advance(task)):
                    yield table
                extents.extend([] if table is None else [each.extent()])

        tables = read()
        if labels:
            tables = map(Labeller(client, ids or ()), tables)
        if (first := next(tables, None)) is None:
            raise InputError("no such results are published in that period, so nothing was written")
        every = itertools.chain([first], tables)
        rows = (
            write_csv(every, out)
            if out.suffix.lower() == ".csv"
            else write_results(every, exports[0].timing, out)
        )
    sync_with_name(out)
    first_s, last_s, missing = extents[0][0], extents[-1][1], sum(each[2] for each in extents)
    gaps = f"; {missing:,} windows of that period are not published" if missing else ""
    print(f"Wrote {out}: {rows:,} results from {time_text(first_s)} to {time_text(last_s)}{gaps}")
    for (_, from_s), (to_s, _) in itertools.pairwise(ranges):
        period = " to ".join(time_text(int(each or 0)) for each in (from_s, to_s))
        print(f"Left out {period}, which cannot be confirmed yet. See `vicinal status`.")
