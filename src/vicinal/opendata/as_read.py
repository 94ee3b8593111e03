"""The open data's hours as the nodes have them, with the air that reference stations make of them."""

import hashlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import pyarrow as pa

from vicinal.client.client import Client
from vicinal.core.errors import Unavailable
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.opendata.rows import RowMaker
from vicinal.opendata.settings import PublishSettings
from vicinal.quality.correction import Correction, Stations, read_references
from vicinal.quality.days import HOURS, Day, fetch_days, first_days
from vicinal.quality.past_days import PastDays
from vicinal.quality.source import Published
from vicinal.schema.cells import Cells
from vicinal.schema.errors import NotFound
from vicinal.schema.limits import DIGEST_DAYS_MAX

EDITION = 4
"""Raise it when the rows' columns or values change, so that every day is written again."""


def digest_of(value: object) -> str:
    return hashlib.sha256(msgspec.json.encode(value)).hexdigest()[:16]


class Stamp(NamedTuple):
    """What a day's rows are made from."""

    results: str
    """As in `DayDigests.by_day`."""
    first_hour: str
    """In the oldest day, the first with results, as two digits. Retention raises it."""
    inputs: str
    """A digest of everything else."""

    @classmethod
    def parse(cls, text: str) -> "Stamp":
        """Text of an earlier edition matches no stamp."""
        parts = text.split("-", 2)
        return cls(*parts) if len(parts) == len(cls._fields) else cls("", "", "")

    def __str__(self) -> str:
        return "-".join(self)

    def is_cut_from(self, earlier: "Stamp") -> bool:
        return self.inputs == earlier.inputs and self.first_hour > earlier.first_hour


class DayDigests:
    """Tells which days' results have changed on the nodes, up to a time."""

    def __init__(self, client: Client, site: Cells, end_s: int) -> None:
        self._client, step_s = client, DIGEST_DAYS_MAX * DAY_S
        self._by_cell = defaultdict[int, dict[str, str]](dict)
        for cell, first_s, until_s in first_days(client, site, 0, end_s):
            for from_s in range(first_s, until_s, step_s):
                for day_s, digest in self._of(cell, from_s, min(from_s + step_s, until_s)).items():
                    self._by_cell[int(day_s)][cell] = digest
        self.by_day = {day_s: digest_of(own) for day_s, own in sorted(self._by_cell.items())}

    def first_hour(self, day_s: int) -> int:
        """Of those with results."""

        def has_begun(hour: int) -> bool:
            return any(self._of(cell, day_s, day_s + (hour + 1) * HOUR_S) for cell in self._by_cell[day_s])

        return bisect_left(range(HOURS), True, key=has_begun)

    def _of(self, cell: str, start_s: int, end_s: int) -> dict[str, str]:
        query = {"from": start_s, "to": end_s}
        try:
            return dict(self._client.get(f"/v1/cells/{cell}/days", **query))
        except NotFound as error:
            raise Unavailable(
                "a node is of a release that cannot tell which days have changed; see `vicinal upgrade`"
            ) from error


class HoursAsRead:
    """An `Hours`, up to the last hour that every cell has finished."""

    def __init__(self, client: Client, source: Published, settings: PublishSettings, folder: Path) -> None:
        self._client, self._source, self._end_s = client, source, source.whole_hours_end_s
        self._correction, self._stations = None, Stations(frozenset(), frozenset())
        if settings.references:
            self._stations = read_references(folder / settings.references, source)
            self._correction = Correction(
                self._stations, source.label(settings.model) if settings.model else {}
            )
        inputs = digest_of([EDITION, sorted(self._stations.ids), settings.model])
        digests, self.stamps = DayDigests(client, source.site, self._end_s), dict[int, str]()
        for day_s, results in digests.by_day.items():
            first_hour = digests.first_hour(day_s) if self._correction and not self.stamps else 0
            self.stamps[day_s] = str(Stamp(results, f"{first_hour:02}", inputs))

    def outdated(self, published: Mapping[int, str]) -> list[int]:
        """A day's corrected values rest on the days before it, so they follow a change in any of those.

        They do not follow retention, which cuts into the oldest day every hour.
        """
        changed = [day_s for day_s, stamp in self.stamps.items() if published.get(day_s) != stamp]
        if not (self._correction and self.stamps):
            return changed
        causes = [
            day_s
            for day_s in changed
            if not Stamp.parse(self.stamps[day_s]).is_cut_from(Stamp.parse(published.get(day_s, "")))
        ]
        oldest_s = min(self.stamps)
        causes += [day_s for day_s in published if day_s > oldest_s and day_s not in self.stamps]
        return [day_s for day_s in self.stamps if day_s in changed or (causes and day_s > min(causes))]

    def read(self, days: Sequence[int]) -> Iterator[pa.Table]:
        """It may be called once."""
        wanted, fetched, site, lists = set(days), days, self._source.site, self._source.lists
        if self._correction and days:
            first_s = max(min(self.stamps), days[0] - (Published.DAYS - 1) * DAY_S)
            fetched = range(first_s, days[-1] + 1, DAY_S)
        rows, arrays = RowMaker(site, lists, self._stations.kinds), PastDays(site, lists)
        for day_s, tables in fetch_days(self._client, site, fetched, self._end_s):
            air = None
            if self._correction:
                day = self._to_correct(arrays.day(day_s, tables))
                if day_s < days[0]:
                    self._correction.warm_up(day, days[0])
                else:
                    air = self._correction.day(day)
            if day_s in wanted:
                yield rows.rows(day_s, tables, air)

    def _to_correct(self, day: Day) -> Day:
        """The readings that the correction goes by."""
        return day
