"""Makes a report from what the nodes have published, and writes its files."""

import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa

from vicinal.client.client import Client
from vicinal.client.export import confirmed_cells
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.report import page, tables
from vicinal.report.calendar import Calendar
from vicinal.report.events import Events, read_events
from vicinal.report.figures import Figures
from vicinal.report.hours import Fetcher, HourReader
from vicinal.report.limits import default_limits, read_limits
from vicinal.schema.csv import csv_head, csv_rows
from vicinal.site.files import make_folder, write_atomic

PAGE = "report.html"
TABLES = ("limits-used", "districts", "places", "sensors", "exceedances", "alerts", "outages")
"""The first is written first, and shows that the others are a report's, and not a user's own lists."""
YEAR_DAYS = range(365, 368)


@dataclass(frozen=True)
class Report:
    tables: dict[str, pa.Table]
    """By the name of each one's file, without `.csv`."""
    page: str
    notes: list[str]

    def write(self, folder: Path) -> None:
        check_folder(folder)
        make_folder(folder)
        for name, table in self.tables.items():
            write_atomic(folder / f"{name}.csv", csv_head(table.schema) + csv_rows(table))
        write_atomic(folder / PAGE, self.page.encode())


def check_folder(folder: Path) -> None:
    """Raises `InputError` unless a report can be written there without loss."""
    if not next(each for each in (folder, *folder.absolute().parents) if each.exists()).is_dir():
        raise InputError(f"a report needs a folder, and {folder} is a file or lies under one")
    mark, *others = (folder / name for name in (*(f"{table}.csv" for table in TABLES), PAGE))
    if not mark.exists() and (taken := next(filter(Path.exists, others), None)):
        raise InputError(f"{taken} would be replaced, and is not part of a report; choose another folder")


def make_report(
    client: Client,
    calendar: Calendar,
    confidence: float,
    limits_file: Path | None = None,
    advance: Callable[[], object] = lambda: None,
    validated: Fetcher | None = None,
) -> Report:
    """`advance` is called for each of the calendar's days. `validated` gives hours in place of the nodes."""
    site = confirmed_cells(client)
    specs = Kinds(tuple(site.kinds))
    limits = read_limits(limits_file, specs) if limits_file else default_limits(specs)
    if not (kinds := HourReader(client, site, calendar, confidence, validated).figures(limits, advance)):
        raise InputError(f"no results are published for {page.period_text(calendar)}, so nothing was written")
    events = read_events(client, calendar.start_s, calendar.end_s, time.time())
    made = (
        tables.limits_table(limits),
        tables.with_names(tables.figures_table(kinds, "district"), site.district_names),
        tables.figures_table(kinds, "place"),
        tables.with_listing(tables.figures_table(kinds, "sensor"), client.sensors()),
        tables.exceedances_table(kinds),
        tables.alerts_table(events, calendar),
        tables.outages_table(events, calendar),
    )
    found = dict(zip(TABLES, made, strict=True))
    notes = list(_notes(calendar, kinds, events))
    if validated:
        notes.insert(0, "The figures are of validated hours. Alerts and outages are as they were told.")
    return Report(found, page.render(calendar, confidence, kinds, found, notes), notes)


def _notes(calendar: Calendar, kinds: list[Figures], events: Events) -> Iterator[str]:
    if len(calendar.days) not in YEAR_DAYS and any(each.limits for each in kinds):
        yield "The period is not a year. Limits are applied to it as they stand, yearly ones too."
    if events.unavailable:
        districts = ", ".join(sorted(events.unavailable))
        yield f"The nodes could not confirm all the alerts and outages of {districts}."
