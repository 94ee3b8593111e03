"""The open data's hours as the nodes have them, with the air that reference stations make of them."""

import hashlib
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import pyarrow as pa

from vicinal.client.client import Client
from vicinal.core.errors import Unavailable
from vicinal.core.timing import DAY_S
from vicinal.opendata.rows import RowMaker
from vicinal.opendata.settings import PublishSettings
from vicinal.quality.air import Correction, read_references
from vicinal.quality.days import Day, DayMaker, fetch_days, first_days
from vicinal.quality.source import Published
from vicinal.schema.errors import NotFound
from vicinal.schema.limits import DIGEST_DAYS_MAX

EDITION = 3
"""Raise it when the rows' columns or values change, so that every day is written again."""


class HoursAsRead:
    """An `Hours`, up to the last hour that every cell has finished."""

    def __init__(self, client: Client, source: Published, settings: PublishSettings, folder: Path) -> None:
        self._client, self._site, self._network = client, source.site, source.network
        self._end_s = source.whole_hours_end_s
        self._correction, stations = None, []
        if settings.references:
            is_station = read_references(folder / settings.references, self._network)
            models = source.label(settings.model) if settings.model else {}
            self._correction = Correction(self._network, is_station, models)
            stations = sorted(self._network.ids.filter(is_station).unique().to_pylist())
        self.stamps = dict[int, str]()
        for day_s, digests in sorted(self._digests().items()):
            made_from = msgspec.json.encode([EDITION, stations, settings.model, digests])
            self.stamps[day_s] = hashlib.sha256(made_from).hexdigest()[:16]

    def _digests(self) -> dict[int, dict[str, str]]:
        """By day and cell."""
        found, step_s = defaultdict[int, dict[str, str]](dict), DIGEST_DAYS_MAX * DAY_S
        for cell, first_s, end_s in first_days(self._client, self._site, 0, self._end_s):
            for from_s in range(first_s, end_s, step_s):
                for day_s, digest in self._digests_of(cell, from_s, min(from_s + step_s, end_s)).items():
                    found[int(day_s)][cell] = digest
        return found

    def _digests_of(self, cell: str, start_s: int, end_s: int) -> dict[str, str]:
        query = {"from": start_s, "to": end_s}
        try:
            return dict(self._client.get(f"/v1/cells/{cell}/days", **query))
        except NotFound as error:
            raise Unavailable(
                "a node is of a release that cannot tell which days have changed; see `vicinal upgrade`"
            ) from error

    def outdated(self, published: Mapping[int, str]) -> list[int]:
        """A day's corrected values rest on the days before it, so they follow a change in any of those.

        The oldest day is an exception, since retention cuts into it every hour.
        """
        changed = [day_s for day_s, stamp in self.stamps.items() if published.get(day_s) != stamp]
        if not (self._correction and changed):
            return changed
        oldest_s = min(self.stamps)
        causes = [day_s for day_s in changed if day_s != oldest_s or day_s not in published]
        causes += [day_s for day_s in published if day_s > oldest_s and day_s not in self.stamps]
        return [day_s for day_s in self.stamps if day_s in changed or (causes and day_s > min(causes))]

    def read(self, days: Sequence[int]) -> Iterator[pa.Table]:
        """It may be called once."""
        wanted, fetched = set(days), days
        if self._correction and days:
            first_s = max(min(self.stamps), days[0] - (Published.DAYS - 1) * DAY_S)
            fetched = range(first_s, days[-1] + 1, DAY_S)
        rows, arrays = RowMaker(self._client, self._site, self._network), DayMaker(self._site, self._network)
        for day_s, tables in fetch_days(self._client, self._site, fetched, self._end_s):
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
