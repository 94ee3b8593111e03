"""Reads the validated files. No reader works anything out from the log or the nodes. Every call blocks."""

import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple, Self
from zoneinfo import ZoneInfo

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from vicinal.archive.store import Missing
from vicinal.archive.tables.parquet import own_reader
from vicinal.client.client import Client
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.logbook.book import ENTRIES, Logbook
from vicinal.logbook.entries import Amendment, Undo
from vicinal.logbook.settings import read_desk_settings
from vicinal.opendata.hours import SCHEMA
from vicinal.results.periods import Period, days_from, starting_before
from vicinal.validated import manifest
from vicinal.validated.averages import day_of
from vicinal.validated.currency import is_beating, lag_behind
from vicinal.validated.manifest import Manifest

PATIENCE_S, POLL_S = 30.0, 0.5
STEPS, SCOPES = ("hour", "day"), ("sensor", "district")


class Choice(NamedTuple):
    """An empty field chooses all."""

    scope: Sequence[str] = ()
    kind: Sequence[str] = ()
    id: Sequence[str] = ()
    stat: Sequence[str] = ()


class ValidatedFiles:
    """It is also the open data's `Hours`."""

    def __init__(
        self,
        book: Logbook,
        patience_s: float = 0.0,
        choice: Choice | None = None,
        lag: Callable[[Manifest], str | None] = lambda _: None,
    ) -> None:
        """Waits for files that have every amendment now in the log, or raises `Unavailable`.

        Unless the desk is keeping them up to date, `lag` must also find nothing wrong with them.
        """
        self._store, self._choice, until_s = book.store, choice or Choice(), time.monotonic() + patience_s
        self._day = lru_cache(2)(self._read_day)
        logged, lags = book.names(ENTRIES), dict[bytes, str | None]()
        while True:
            is_kept_up, found = is_beating(self._store), manifest.read(self._store)
            if not found:
                problem = "have not been made yet"
            elif any(
                isinstance(each.act, Amendment | Undo)
                for each in book.entries(logged.difference(found.entries))
            ):
                problem = "lack the newest amendments"
            elif is_kept_up:
                break
            else:
                if (key := msgspec.json.encode(found.days)) not in lags:
                    lags[key] = lag(found)
                if not (problem := lags[key] or ""):
                    break
            if time.monotonic() >= until_s:
                raise Unavailable(
                    f"the validated files {problem}; try again soon, or see that `vicinal desk` runs well"
                )
            time.sleep(POLL_S)
        self._days = found.days
        self.stamps = {day_s: file.name for day_s, file in sorted(found.days.items())}

    @classmethod
    def open(cls, folder: Path, choice: Choice | None = None, end_s: float = math.inf) -> Self:
        """For the site's folder, or a desk's bundle. Only the hours before `end_s` need be current."""

        def lag(made: Manifest) -> str | None:
            with Client.for_site(folder) as client:
                return lag_behind(client, made, end_s)

        return cls(Logbook.open(folder, read_desk_settings(folder)), PATIENCE_S, choice, lag)

    def outdated(self, published: Mapping[int, str]) -> list[int]:
        return [day_s for day_s, stamp in self.stamps.items() if published.get(day_s) != stamp]

    def read(self, days: Sequence[int]) -> Iterator[pa.Table]:
        return map(self._day, days)

    def hours(self, start_s: float, end_s: float) -> pa.Table:
        """The rows of those that start in the period."""
        days = [day_s for day_s in self.stamps if start_s < day_s + DAY_S and day_s < end_s]
        rows = pa.concat_tables([SCHEMA.empty_table(), *self.read(days)])
        starts_s = rows["window_start"].cast(pa.int64()).to_numpy() / 1000
        return rows.filter((start_s <= starts_s) & (starts_s < end_s))

    def periods(self, start_s: float, end_s: float, step: str, zone: ZoneInfo) -> Iterator[pa.Table]:
        """The hours or local days that start in the period, a day at a time, with their `window_end`."""
        start_s = max(start_s, min(self.stamps, default=0) - DAY_S)
        end_s = min(end_s, max(self.stamps, default=0) + DAY_S)
        for first_s, last_s in starting_before(
            end_s, days_from(start_s, zone if step == "day" else ZoneInfo("UTC"))
        ):
            if step == "hour":
                rows, length_s = self.hours(max(first_s, start_s), min(last_s, end_s)), HOUR_S
            elif first_s >= start_s:
                check_whole_hours([(first_s, last_s)], zone)
                length_s = last_s - first_s
                rows = day_of(self.hours(first_s, last_s), first_s, length_s // HOUR_S)
            else:
                continue
            if rows:
                yield with_ends(rows, length_s)

    def _read_day(self, day_s: int) -> pa.Table:
        """If the desk has replaced the day's file meanwhile, it takes the new one, and that one's stamp."""
        file = self._days.get(day_s)
        while file:
            try:
                data = self._store.get(name := f"{manifest.FOLDER}/{file.name}")
            except Missing:
                if not (newer := manifest.read(self._store)) or newer.days.get(day_s) == file:
                    raise
                file = newer.days.get(day_s)
                self.stamps[day_s] = file.name if file else ""
                continue
            if manifest.name_of(day_s, data) != file.name:
                raise Damaged(f"{self._store.url}/{name} is damaged; delete it, and the desk makes it again")
            chosen = [(name, "in", list(values)) for name, values in self._choice._asdict().items() if values]
            return pq.read_table(own_reader(data), filters=chosen or None)
        return SCHEMA.empty_table()


def with_ends(rows: pa.Table, length_s: int) -> pa.Table:
    return rows.add_column(
        1, "window_end", pc.add(rows["window_start"], pa.scalar(length_s, pa.duration("s")))
    )


def check_whole_hours(periods: Sequence[Period], zone: ZoneInfo) -> None:
    if any(edge_s % HOUR_S for period in periods for edge_s in period):
        raise InputError(f"validated hours are those of UTC, and the hours of {zone.key} are not")
