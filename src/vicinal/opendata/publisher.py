"""Brings the open data up to date.

A run may be killed after any write. Readers then still find whole files, and a data package that is true, and
the next run does what is left. So a day's stamp is struck out before its files change, and entered after.
The package drops a file before that goes or changes its columns, and names a new one only once it is there.
"""

import hashlib
import io
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from vicinal.archive.store import ObjectStore
from vicinal.archive.tables.parquet import own_reader
from vicinal.opendata import bands, package
from vicinal.opendata.hours import SCHEMA, Hours
from vicinal.opendata.page import Page
from vicinal.opendata.settings import PublishSettings
from vicinal.opendata.shelf import DAY_SUFFIXES, Shelf, Written, day_file
from vicinal.quality.source import Published
from vicinal.schema.csv import csv_head, csv_rows
from vicinal.site import paths
from vicinal.site.settings import read_settings

CSV_ROWS = 100_000
"""At a time, so that a country's day is in memory only once."""


class Outcome(NamedTuple):
    days: int
    written: int
    removed: int
    hour_s: float | None
    """The start of the newest hour."""


class Publisher:
    def __init__(self, folder: Path, settings: PublishSettings, source: Published) -> None:
        """It finds every mistake in the folder's files, before anything is written."""
        self._settings, self._simulated = settings, read_settings(folder).simulated
        self._site = hashlib.sha256((folder / paths.AUTHORITY).read_text().strip().encode()).hexdigest()[:32]
        self._lists, self._bands_file = package.lists(source, settings.labels), bands.file_of(folder)
        table = bands.read(self._bands_file, settings.index, source.network.kinds)
        self._page = Page(settings, self._simulated, table, source.site.district_names)

    def publish(self, hours: Hours, store: ObjectStore, progress: Callable[[int, int], object]) -> Outcome:
        """`progress` is told how many days are written, and of how many."""
        shelf = Shelf(store, self._site)
        outdated = hours.outdated({day_s: each.stamp for day_s, each in shelf.days.items()})
        gone = shelf.days.keys() - hours.stamps.keys()
        for day_s in shelf.days.keys() & {*outdated, *gone}:
            shelf.days[day_s] = shelf.days[day_s]._replace(stamp="")
        shelf.save()
        self._describe(shelf)
        for day_s in gone:
            self._remove(shelf, day_s)
            del shelf.days[day_s]
        for done, (day_s, rows) in enumerate(zip(outdated, hours.read(outdated), strict=True), 1):
            if not rows and day_s in shelf.held:
                self._remove(shelf, day_s)
            shelf.days[day_s] = Written(hours.stamps[day_s], _write_day(shelf, day_s, rows) if rows else ())
            shelf.save()
            progress(done, len(outdated))
        shelf.save()
        hour = _last_hour(shelf)
        shelf.update(package.LATEST, package.geojson(hour))
        for name, data in (files := self._page.files(hour)).items():
            shelf.update(name, data)
        shelf.remove_page_files(but=set(files))
        self._name_files(shelf, self._lists, True)
        days = set(shelf.whole_days())
        hour_s = hour["window_start"][0].as_py().timestamp() if hour else None
        return Outcome(len(days), len(days.intersection(outdated)), len(shelf.held - days), hour_s)

    def _describe(self, shelf: Shelf) -> None:
        """Writes what needs no hours. So a label that is no longer public goes even if the run fails."""
        shelf.update(package.LICENCE, package.licence(self._settings))
        shelf.update(package.HOURS_SCHEMA, package.hours_schema())
        shelf.update(paths.BANDS, self._bands_file.read_bytes())
        for name, table in self._lists.items():
            head, earlier = csv_head(table.schema), shelf.get(name)
            if earlier is not None and not earlier.startswith(head):
                self._name_files(shelf, {})
            shelf.update(name, head + csv_rows(table))

    def _remove(self, shelf: Shelf, day_s: int) -> None:
        shelf.days[day_s] = Written("", ())
        self._name_files(shelf, self._lists)
        shelf.remove_day(day_s)

    def _name_files(self, shelf: Shelf, lists: dict[str, pa.Table], latest: bool = False) -> None:
        described = package.descriptor(self._settings, self._simulated, lists, shelf.whole_days(), latest)
        shelf.update(package.PACKAGE, described)


def _write_day(shelf: Shelf, day_s: int, rows: pa.Table) -> tuple[int, ...]:
    with ThreadPoolExecutor(1) as pool:
        text, parquet = pool.submit(_csv, rows), io.BytesIO()
        pq.write_table(rows, parquet, compression="zstd")
        files = {".parquet": parquet.getvalue(), ".csv": text.result()}
    for suffix in DAY_SUFFIXES:
        shelf.put(day_file(day_s, suffix), files[suffix])
    return tuple(len(files[suffix]) for suffix in DAY_SUFFIXES)


def _csv(rows: pa.Table) -> bytes:
    file = io.BytesIO()
    file.write(csv_head(SCHEMA))
    file.writelines(csv_rows(rows.slice(first, CSV_ROWS)) for first in range(0, len(rows), CSV_ROWS))
    return file.getvalue()


def _last_hour(shelf: Shelf) -> pa.Table:
    days = shelf.whole_days()
    if not (data := days and shelf.get(day_file(days[-1], ".parquet"))):
        return SCHEMA.empty_table()
    rows = pq.read_table(own_reader(data))
    return rows.filter(pc.field("window_start") == pc.max(rows["window_start"]))
