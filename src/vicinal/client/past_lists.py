"""What the sensor lists said of each sensor in a period. A past hour goes by this, never by today's list."""

import itertools
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple
from urllib.parse import urlencode

import msgspec
import pyarrow as pa

from vicinal.client.client import Client
from vicinal.core.timing import FOREVER, Timing
from vicinal.results.periods import windows_of
from vicinal.schema.cells import Cells, CellSensors

LISTED = pa.schema(
    dict.fromkeys(("id", "kind", "district", "role"), pa.string())
    | dict.fromkeys(("lat", "lon"), pa.float64())
)
LISTS_KEPT = 25
"""For each cell: enough for a day with an edit in every hour."""


class Listing(NamedTuple):
    """One cell's sensors, and the windows [first_window, end_window) of the period in which it had them."""

    first_window: int
    end_window: int
    sensors: pa.Table
    """As `LISTED`, with a row for each id and kind."""


class PastLists:
    def __init__(self, client: Client, site: Cells) -> None:
        self._client, self._site = client, site
        self._timing = Timing(site.window_s, site.period_s)
        self._list = lru_cache(LISTS_KEPT * len(site.cells))(self._fetch)

    def during(self, start_s: int, end_s: int, ids: Sequence[str] = ()) -> Iterator[Listing]:
        """Every list that was in force in a part of the period. Each cell's come oldest first.

        With `ids`, it has only those sensors, and leaves out the lists that have none of them.
        """
        first, end = windows_of(self._timing, (start_s, end_s))
        wanted = tuple(ids)
        for cell in self._site.cells:
            edges = [cell.first_window, *cell.sensor_lists_from[1:], cell.end_window or FOREVER]
            spans = [
                (number, max(first, since), min(end, until))
                for number, (since, until) in zip(cell.sensor_lists, itertools.pairwise(edges), strict=False)
                if max(first, since) < min(end, until)
            ]
            can_skip = wanted and len(spans) > 1 and self._site.ever
            if can_skip and not self._list(cell.id, spans[-1][0], wanted, True):
                continue
            for number, since, until in spans:
                if (sensors := self._list(cell.id, number, wanted, False)) or not wanted:
                    yield Listing(since, until, sensors)

    def _fetch(self, cell: str, number: int, ids: tuple[str, ...], ever: bool) -> pa.Table:
        query = {"configuration": number, "id": ids} | ({"ever": "true"} if ever else {})
        body = self._client.transport.get(f"/v1/cells/{cell}?{urlencode(query, doseq=True)}").body
        sensors = msgspec.json.decode(body, type=CellSensors).sensors
        sensors.role = sensors.role or ["member"] * len(sensors.id)
        return pa.table([getattr(sensors, name) for name in LISTED.names], LISTED)
