"""A network's hourly readings, a day at a time, from a recording or from a site's nodes."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client
from vicinal.client.hours import HourFetcher
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.errors import InputError
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import EARTH_RADIUS_M
from vicinal.core.sensors.groups import shown
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S, SPAN
from vicinal.quality.neighbours import median
from vicinal.recording.conflicts import distinct_readings
from vicinal.recording.folder import Recording
from vicinal.results.capture import CAPTURE_MIN, hour_share_max
from vicinal.results.hour_table import HourTable
from vicinal.schema.cells import Cells

HOURS = DAY_S // HOUR_S
SENSOR_HOURS_MAX = 500_000_000
"""Of a recording, whose rows may come in any order, and so are summed in memory."""


@dataclass(frozen=True)
class Network:
    """Every array has one entry for each sensor and kind."""

    kinds: Kinds
    ids: pa.Array
    kind: Ints
    district: pa.Array
    is_evidence: Bools
    lat: Floats
    lon: Floats
    gateway: pa.Array
    """Null for a device that sends to hubs."""

    @classmethod
    def of_recording(cls, recording: Recording) -> "Network":
        city = recording.city
        ids, districts = pa.array(city.sensor_ids), pa.array(city.district_ids).take(city.district)
        gateways = pa.array(map(shown, city.gateway_ids), pa.string()).take(city.gateway)
        return cls(recording.kinds, ids, city.kind, districts, city.is_evidence, city.lat, city.lon, gateways)

    @classmethod
    def of_site(cls, site: Cells, listed: pa.Table) -> "Network":
        """`listed` is what `Client.sensors` gives, or a past list, which names no gateways."""
        names = pa.array([kind.name for kind in site.kinds])
        codes = np.array([kind.code for kind in site.kinds])[pc.index_in(listed["kind"], names).to_numpy()]
        if "gateway" not in listed.column_names:
            listed = listed.append_column("gateway", pa.nulls(len(listed), pa.string()))
        ids, districts, gateways = (listed[name].combine_chunks() for name in ("id", "district", "gateway"))
        is_evidence = pc.equal(listed["role"], "evidence").to_numpy()
        lat, lon = (listed[name].to_numpy() for name in ("lat", "lon"))
        return cls(Kinds(tuple(site.kinds)), ids, codes, districts, is_evidence, lat, lon, gateways)

    def __len__(self) -> int:
        return len(self.kind)

    def xyz_m(self, rows: Ints | slice) -> Floats:
        """Positions in space, since no flat map keeps distances across a country."""
        lat, lon = np.radians(self.lat[rows]), np.radians(self.lon[rows])
        return np.asarray(
            EARTH_RADIUS_M
            * np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
        )

    def kind_names(self, rows: Ints) -> pa.Array:
        codes, which = np.unique(self.kind[rows], return_inverse=True)
        return pa.array([self.kinds[code].name for code in codes.tolist()], pa.string()).take(which)

    def rows_of(self, code: int, ids: pa.Array) -> Ints:
        """Where each of these ids has that kind, or -1."""
        own = np.flatnonzero(self.kind == code)
        return np.asarray(np.append(own, -1)[pc.index_in(ids, self.ids.take(own)).fill_null(-1).to_numpy()])

    def rows_in(self, other: "Network") -> Ints:
        """Where the other has each of these sensors, or -1."""
        found = np.full(len(self), -1)
        for code in np.unique(self.kind).tolist():
            own = np.flatnonzero(self.kind == code)
            found[own] = other.rows_of(code, self.ids.take(own))
        return found


class Edits(NamedTuple):
    """(hours, sensors): the hours that end after an edit during the day has changed a sensor."""

    placed: Bools
    """It was added, or moved to another spot. An added sensor has this in every hour."""
    regrouped: Bools
    """It has another district or role."""


class Day(NamedTuple):
    """A day of UTC. Arrays are (hours, sensors)."""

    start_s: int
    network: Network
    mean: Floats
    """Of the readings that came. NaN if they were too few."""
    heard: Floats
    due: Floats
    """The readings that came, and those that should have, as shares of a whole hour's.

    One reading of a slow sensor can be more than an hour's share, so only sums over many hours compare.
    """
    suspect: Floats | None = None
    """The means that `mean` lacks because they are suspect, and elsewhere NaN."""
    edits: Edits | None = None
    """How the day's later lists differ from `network`, if it had any."""

    def as_read(self) -> Floats:
        return self.mean if self.suspect is None else np.where(np.isnan(self.mean), self.suspect, self.mean)


def recorded_days(recording: Recording) -> Iterator[Day]:
    """Where the list states no period, a sensor is due as many readings as in its median hour."""
    city, first_s = recording.city, recording.start_s // DAY_S * DAY_S
    hours = -((first_s - recording.end_s) // DAY_S) * HOURS
    if hours * len(city) > SENSOR_HOURS_MAX:
        raise InputError(
            f"{recording.path} has {hours:,} hours of {len(city):,} sensors, and the most is "
            f"{SENSOR_HOURS_MAX:,} in all; remove any readings with a wrong clock, or split it"
        )
    total, count = np.zeros((2, hours, len(city)), np.float32)
    low, high = limits_of(recording.kinds)[city.kind].T
    for rows in distinct_readings(recording.readings_file, city, recording.kinds):
        possible = (low[rows.sensor] <= rows.value) & (rows.value <= high[rows.sensor])
        at = (rows.time_us[possible] // 1_000_000 - first_s) // HOUR_S, rows.sensor[possible]
        np.add.at(total, at, rows.value[possible])
        np.add.at(count, at, np.float32(1))
    usual = np.nan_to_num(median(np.where(count > 0, count, np.nan), 0), nan=1)
    expected = np.where(city.period_s > 0, HOUR_S / city.period_s.clip(1), usual)
    starts_s = first_s + HOUR_S * np.arange(hours)
    within = (recording.start_s < starts_s + HOUR_S) & (starts_s < recording.end_s)
    network = Network.of_recording(recording)
    for first in range(0, hours, HOURS):
        day = slice(first, first + HOURS)
        heard = np.minimum(count[day] / expected, hour_share_max(city.period_s))
        mean = total[day] / np.where(heard >= CAPTURE_MIN, count[day], np.nan)
        due = np.broadcast_to(within[day, None], heard.shape).astype(float)
        yield Day(int(starts_s[first]), network, mean, heard, due)


def first_days(client: Client, site: Cells, start_s: int, end_s: int) -> Iterator[tuple[str, int, int]]:
    """Each cell with results in the period: its id, a day's start before which it has none, and its end."""
    for cell in site.cells:
        since_s = max(start_s, cell.first_window * site.window_s)
        until_s = min(end_s, (cell.end_window or FOREVER) * site.window_s)
        query = {"from": since_s, "to": until_s}
        if since_s < until_s and (spans := client.get(f"/v1/cells/{cell.id}/spans", **query)):
            first_s = max(min(map(int, spans)) * SPAN * site.window_s, since_s)
            yield cell.id, first_s // DAY_S * DAY_S, until_s


def published_tables(
    client: Client, site: Cells, start_s: float, end_s: float
) -> Iterator[tuple[int, list[HourTable]]]:
    """Those of every day that the two times touch, from the first with any results."""
    cells = first_days(client, site, max(int(start_s // DAY_S * DAY_S), 0), int(end_s))
    starts_s = range(min((first_s for _, first_s, _ in cells), default=int(end_s)), int(end_s), DAY_S)
    return itertools.dropwhile(lambda day: not day[1], fetch_days(client, site, starts_s, int(end_s)))


def fetch_days(
    client: Client, site: Cells, starts_s: Sequence[int], end_s: int
) -> Iterator[tuple[int, list[HourTable]]]:
    """The tables of each of these days of UTC, with just its own hours that begin before `end_s`."""
    hours = [range(day_s, min(day_s + DAY_S, end_s), HOUR_S) for day_s in starts_s]
    stretches = [[(at_s, at_s + HOUR_S) for at_s in each] for each in hours]
    fetched = HourFetcher(client, site, ZoneInfo("UTC"), CONFIDENCE_DEFAULT).read(stretches)
    for own, tables in zip(hours, fetched, strict=True):
        yield own.start, [table.within(own) for table in tables if any(map(own.__contains__, table.starts_s))]


class DayMaker:
    """Puts a site's tables in a network's order. A suspect hour's mean is kept apart."""

    def __init__(self, site: Cells, network: Network) -> None:
        self.network = network
        self._rows_of = lru_cache(4 * len(site.cells) * len(site.kinds))(self._find_rows)

    def day(self, start_s: int, tables: Iterable[HourTable]) -> Day:
        # The spare column takes the sensors that have left the list.
        arrays = np.zeros((4, HOURS, len(self.network) + 1), np.float32)
        arrays[[0, 3]] = np.nan
        for table in tables:
            if table.scope == "sensor" and table.kind in self.network.kinds.by_name:
                _enter(arrays, start_s, table, self._rows_of(table.kind, table.ids))
        return Day(start_s, self.network, *arrays[..., :-1])

    def _find_rows(self, kind: str, ids: bytes) -> Ints:
        names = pa.array(msgspec.msgpack.decode(ids), pa.string())
        return self.network.rows_of(self.network.kinds.named(kind).code, names)


def _enter(arrays: Floats, day_s: int, table: HourTable, rows: Ints) -> None:
    mean, heard, due, suspect = arrays
    at = np.ix_((np.array(table.starts_s) - day_s) // HOUR_S, rows)
    mean[at] = np.where(table.suspect, np.nan, table.measured)
    suspect[at] = np.where(table.suspect, table.measured, np.nan)
    if table.heard is not None:
        heard[at] += table.heard[0]
        due[at] += table.heard[1]
