"""Waits until the nodes have published the end of what was fed."""

import time
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

import numpy as np
import pyarrow as pa

from vicinal.client.client import Client
from vicinal.core.arrays import Floats
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import mean_periods_s
from vicinal.core.timing import Timing
from vicinal.recording.delivery import Delivery
from vicinal.recording.periods import Outage
from vicinal.recording.source import Frame
from vicinal.schema.limits import IDS_MAX

PATIENCE_S = 15.0
"""How long it waits with nothing new arriving."""
RECENT_S = 60.0
"""Late data that was sent longer before the end is not waited for."""
POLL_S = 0.25


class Arrivals:
    """The last window, and one sensor of each late report, with the share that it will have `observed`."""

    def __init__(
        self, city: City, kinds: Kinds, timing: Timing, outages: Sequence[Outage], end_s: float
    ) -> None:
        self._city, self._kinds, self._timing = city, kinds, timing
        self._delivery = Delivery(city, outages, timing)
        self._late = [each for each in outages if each.late and each.end_s > end_s - RECENT_S]
        self._last = 0
        self._awaited: dict[tuple[str, str, int], float] = {}

    def watch(self, frames: Iterable[Frame]) -> Iterator[Frame]:
        for frame in frames:
            yield frame
            self._last = frame.window
            start_s, close_s = self._timing.start_s(frame.window), self._timing.close_s(frame.window)
            if any(each.start_s < close_s and start_s < each.end_s for each in self._late):
                self._note_late_reports(frame._replace(sent=None))

    def _note_late_reports(self, frame: Frame) -> None:
        city, timing, earlier = self._city, self._timing, dict[int, Floats]()
        for report in self._delivery.shipments(frame):
            samples = mean_periods_s(city.traits[city.members[report.gateway]]) == 0
            shares = np.mean(~np.isnan(report.readings), axis=1) * samples
            gains, earlier[report.gateway] = shares - earlier.get(report.gateway, 0), shares
            if report.arrival_s > timing.close_s(frame.window) and gains.any():
                sensor = city.members[report.gateway][gains.argmax()]
                name, kind = city.sensor_ids[sensor], self._kinds[city.kind[sensor]].name
                self._awaited[name, kind, timing.start_s(frame.window)] = shares[gains.argmax()]

    def wait(self, client: Client) -> bool:
        """Whether all of it came."""
        client.window(self._timing.start_s(self._last), scope="district", stat="avg", wait=PATIENCE_S)
        until_s = time.monotonic() + PATIENCE_S
        while self._awaited and time.monotonic() < until_s:
            if self._strike_off(client):
                until_s = time.monotonic() + PATIENCE_S
            else:
                time.sleep(POLL_S)
        return not self._awaited

    def _strike_off(self, client: Client) -> bool:
        before, first_s = len(self._awaited), min(start_s for _, _, start_s in self._awaited)
        names = list(islice(dict.fromkeys(name for name, _, _ in self._awaited), IDS_MAX))
        query = {"from": first_s, "to": self._timing.close_s(self._last), "stat": "avg"}
        rows = pa.concat_tables(client.history_pages("sensor", names, whole=False, **query))
        for row in rows.select(["id", "kind", "window_start", "observed"]).to_pylist():
            key = row["id"], row["kind"], int(row["window_start"].timestamp())
            if row["observed"] > self._awaited.get(key, np.inf) - 1e-4:
                del self._awaited[key]
        return len(self._awaited) < before
