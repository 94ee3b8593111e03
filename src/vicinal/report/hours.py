"""Fetches every hour of a period, and works out each kind's figures."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Protocol
from zoneinfo import ZoneInfo

from vicinal.client.client import Client
from vicinal.client.hours import HourFetcher
from vicinal.report.calendar import Calendar, Day
from vicinal.report.figures import Figures
from vicinal.report.limits import Limit
from vicinal.results.hour_table import HourTable
from vicinal.results.periods import Period, days_from, starting_before
from vicinal.schema.cells import Cells

STRETCH_SENSOR_DAYS, STRETCH_DAYS_MAX = 40_000, 14


class Fetcher(Protocol):
    def read(self, stretches: list[list[Period]]) -> Iterator[list[HourTable]]: ...


class HourReader:
    def __init__(
        self,
        client: Client,
        site: Cells,
        calendar: Calendar,
        confidence: float,
        fetcher: Fetcher | None = None,
    ) -> None:
        self._site, self._calendar, self._confidence = site, calendar, confidence
        self._fetcher = fetcher or HourFetcher(client, site, calendar.zone, confidence)

    def figures(self, limits: Sequence[Limit], advance: Callable[[], object]) -> list[Figures]:
        """The figures of each kind that has any results. `advance` is called for each day."""
        calendar, days = self._calendar, list(self._calendar.days)
        kinds = {kind.name: Figures(kind, calendar, limits, self._confidence) for kind in self._site.kinds}

        def add(day: Day, figures: Figures) -> None:
            figures.add(day)

        for table in next(self._fetcher.read([calendar.lead])):
            if table.kind in kinds:
                kinds[table.kind].take_lead(table)
        with ThreadPoolExecutor() as pool:
            for end, tables in self._stretches():
                for table in tables:
                    if table.kind in kinds:
                        kinds[table.kind].take(table)
                while days and days[0].hours.stop <= end:
                    list(pool.map(partial(add, days.pop(0)), kinds.values()))
                    advance()
        return [each for each in kinds.values() if each.series]

    def _stretches(self) -> Iterator[tuple[int, list[HourTable]]]:
        """The tables of a few days at a time, and the place of the next hour.

        They are cut where the nodes' own days end, so that each table is fetched once.
        """
        calendar, largest = self._calendar, max(cell.sensors for cell in self._site.cells)
        days = starting_before(calendar.end_s, days_from(calendar.start_s, ZoneInfo(self._site.time_zone)))
        step = min(STRETCH_SENSOR_DAYS // (largest + 1) + 1, STRETCH_DAYS_MAX)
        cuts = sorted({*(calendar.place(start_s) for start_s, _ in days[::step]), len(calendar.hours)})
        stretches = [calendar.hours[first:end] for first, end in itertools.pairwise(cuts)]
        return zip(cuts[1:], self._fetcher.read(stretches), strict=True)
