"""Loads a page of a cell's tables of hours. Runs in a worker."""

import time
from collections.abc import Iterator
from typing import NamedTuple

from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import HourTables
from vicinal.api.rollups.days import DayFiles
from vicinal.api.rollups.hourly import HourSource
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.timing import SPAN
from vicinal.results import hour_table
from vicinal.results.periods import windows_of

PAGE_BYTES, PAGE_S = 2 << 20, 0.5
"""A page ends once it has passed either."""


class Stretch(NamedTuple):
    hours: int
    """How many of those that were asked for it covers."""
    claim: tuple[int, int, int]
    """The first window, the end and the digest of what it is made of."""
    tables: bytes


def load(catalog: Catalog, cell: str, request: HourTables) -> list[Stretch]:
    page, until_s = list[Stretch](), time.monotonic() + PAGE_S
    for stretch in _stretches(catalog, cell, request):
        page.append(stretch)
        if time.monotonic() > until_s or sum(len(each.tables) for each in page) > PAGE_BYTES:
            break
    return page


def _stretches(catalog: Catalog, cell: str, request: HourTables) -> Iterator[Stretch]:
    files, timing = DayFiles(catalog, cell), catalog.site.settings.timing
    for day in files.over(*windows_of(timing, (request.hours[0][0], request.hours[-1][1]))):
        hours = [hour for hour in request.hours if day.first <= windows_of(timing, hour)[0] < day.end]
        fits = hours and request.confidence == CONFIDENCE_DEFAULT and set(hours) <= set(files.hours_of(day))
        if fits and (tables := files.hour_tables(day) if day.digest else b"") is not None:
            yield Stretch(len(hours), (day.spans.start * SPAN, day.spans.stop * SPAN, day.digest), tables)
        elif request.cached:
            return
        else:
            for own, digest, made in HourSource(catalog, cell).tables(hours, request.confidence):
                first, end = windows_of(timing, (own[0][0], own[-1][1]))
                yield Stretch(len(own), (first, end, digest), hour_table.encode(hour_table.joined(made)))
