"""`vicinal report`"""

import time
from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.commands.export import OUTAGE_S, TIME_HELP, ValidatedOption
from vicinal.cli.pipes import saved
from vicinal.cli.progress import progress_bars
from vicinal.core.errors import InputError


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a reader's bundle.")],
    start: Annotated[str, typer.Option("--from", metavar="T", help=TIME_HELP)],
    end: Annotated[str, typer.Option("--to", metavar="T", help="Not included. A later time means now.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="A folder. An earlier report in it is replaced.")],
    tz: Annotated[
        str, typer.Option(metavar="ZONE", help="The time zone of days, and of a time that has no offset.")
    ] = "UTC",
    limits: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="A CSV table. By default SITE/limits.csv, or else the EU's limits."
        ),
    ] = None,
    confidence: Annotated[float, typer.Option(help="Of each hour's bound, from 0.5 to 0.999.")] = 0.95,
    lden_hours: Annotated[
        str, typer.Option(metavar="D,E,N", help="When the day, the evening and the night begin.")
    ] = "7,19,23",
    validated: ValidatedOption = False,
) -> None:
    """Write a period's means, exceedances, noise levels, alerts and outages, as CSV files and one page."""
    from vicinal.client import Client
    from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, check_confidence
    from vicinal.core.dates.zones import zone_of
    from vicinal.report.calendar import Calendar, DayParts
    from vicinal.report.limits import FILE
    from vicinal.report.page import period_text
    from vicinal.report.report import PAGE, check_folder, make_report
    from vicinal.schema.text import time_s

    zone = zone_of(tz, "--tz")
    start_s, end_s = time_s(start, "--from", zone), time_s(end, "--to", zone)
    if start_s >= end_s:
        raise InputError("--from must be before --to; for one whole day, give the next day as --to")
    check_folder(out)
    calendar = Calendar(start_s, min(end_s, time.time()), zone, DayParts.parse(lden_hours, "--lden-hours"))
    limits = saved(limits) if limits else (site / FILE if (site / FILE).exists() else None)
    hours = None
    if validated:
        from vicinal.validated.files import ValidatedFiles
        from vicinal.validated.readers import ReportHours

        if confidence != CONFIDENCE_DEFAULT:
            raise InputError("validated hours have only the bounds of 95%, so leave out --confidence")
        hours = ReportHours(ValidatedFiles.open(site, end_s=end_s), zone)
    with Client.for_site(site, timeout_s=OUTAGE_S) as client, progress_bars() as progress:
        task = progress.add_task("Reading days", total=len(calendar.days))
        report = make_report(
            client, calendar, check_confidence(confidence), limits, lambda: progress.advance(task), hours
        )
    report.write(out)
    print(*report.notes, f"Wrote {out / PAGE} and its CSV files, for {period_text(calendar)}.", sep="\n")
