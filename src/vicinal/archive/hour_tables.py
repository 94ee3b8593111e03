"""Makes the tables of hours that reports read, with what was measured apart from what was published."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.archive.hours import Source, Summed, summed
from vicinal.archive.tables.results import rows_by_channel, values_of
from vicinal.archive.tables.runs import Run
from vicinal.core.arrays import Floats, Ints
from vicinal.core.channels import is_leq
from vicinal.results.exact import decibels, energy
from vicinal.results.hour_table import CAPTURE_MIN, HourTable
from vicinal.results.index import Index
from vicinal.results.periods import Period, period_values, windows_of
from vicinal.results.table import Status, Values


class _Hours(NamedTuple):
    """One channel of one scope."""

    layout: Index
    ids: pa.Array
    columns: Floats
    """(7, hours, ids), as `_columns` lists them."""


def from_tallies(
    sources: Mapping[str, Sequence[Source]], hours: list[Period], confidence: float
) -> Iterator[HourTable]:
    """`sources` has, by scope, the spans that the hours lie in."""
    timing, found = sources["sensor"][0].indexes[0].layout.timing, {}
    extents = np.array([windows_of(timing, hour) for hour in hours])
    for scope, own in sources.items():
        for channel, slices in itertools.groupby(
            summed(own, scope, extents, _is_reported), lambda s: s.channel
        ):
            for each in slices:
                if (scope, channel) not in found:
                    found[scope, channel] = _Hours(each.layout, each.ids, _unknown(len(hours), len(each.ids)))
                found[scope, channel].columns[:, each.period, each.owner] = _rolled(
                    each, scope, extents, confidence
                )
    return _tables(found, [start_s for start_s, _ in hours])


def from_windows(run: Run, starts_s: list[int], confidence: float) -> Iterator[HourTable]:
    """The same where each hour has one window, so that there is nothing to sum."""
    index, found = run.index, {}
    for scope in run.blocks:
        for channel, rows in rows_by_channel(index, scope).items():
            if _is_reported(index, channel):
                values = values_of(run, scope, rows, confidence)
                heard = values.observed * (values.status != Status.UNKNOWN)
                columns = _columns(values, values.mean, heard).reshape(-1, len(starts_s), len(rows))
                found[scope, channel] = _Hours(index, _ids(index, scope, rows), columns)
    return _tables(found, starts_s)


def _is_reported(index: Index, channel: int) -> bool:
    return is_leq(channel) == index.layout.kinds[channel].has_leq


def _columns(values: Values, heard_mean: Floats, heard_share: Floats) -> Floats:
    exact = values.status == Status.EXACT
    heard = np.where(exact, values.mean, heard_mean), np.where(exact, 1.0, heard_share)
    return np.array(
        [*heard, exact, values.mean, values.mean - values.lo, values.hi - values.mean, values.suspect]
    )


def _unknown(hours: int, ids: int) -> Floats:
    return np.tile(np.array([np.nan, 0, 0, np.nan, 0, 0, 0])[:, None, None], (hours, ids))


def _rolled(each: Summed, scope: str, extents: Ints, confidence: float) -> Floats:
    (first, end), timing = extents[each.period].T, each.layout.layout.timing
    channels = np.full(len(first), each.channel)
    rolled = each.tally.roll(end - first, channels, timing.readings)
    mean, readings = each.tally.heard(channels, timing.readings)
    values = period_values(scope, confidence, each.owner, channels, rolled)
    return _columns(values, mean, readings / ((end - first) * timing.readings))


def _tables(found: dict[tuple[str, int], _Hours], starts_s: list[int]) -> Iterator[HourTable]:
    for (scope, channel), hours in found.items():
        heard, _, exact, mean, down, up, suspect = hours.columns
        measured = np.where(exact, mean, np.nan)
        if scope == "sensor":
            measured = np.where(_capture(hours, channel) >= CAPTURE_MIN, heard, np.nan)
        elif scope == "district" and ("sensor", channel) in found and not exact.all():
            measured = np.where(exact, mean, _of_members(hours, found["sensor", channel], channel))
        kind, ids = hours.layout.layout.kinds[channel].name, msgspec.msgpack.encode(hours.ids.to_pylist())
        yield HourTable(scope, kind, ids, starts_s, measured, mean, down, up, suspect > 0)


def _capture(sensors: _Hours, channel: int) -> Floats:
    """The share of each sensor's readings that came, going by its own period if the list states one."""
    layout = sensors.layout.layout
    period_s = layout.city.period_s[layout.row_sensor[_rows_of(sensors, "sensor", channel)]]
    return np.asarray(np.minimum(sensors.columns[1] * np.maximum(period_s / layout.timing.period_s, 1), 1))


def _of_members(districts: _Hours, sensors: _Hours, channel: int) -> Floats:
    """The mean of the readings that came from each district's sensors, or NaN if too few did."""
    layout, rows = sensors.layout.layout, _rows_of(sensors, "sensor", channel)
    totals = _rows_of(districts._replace(layout=sensors.layout), "district", channel)
    share, heard = _capture(sensors, channel) * (rows >= 0), np.nan_to_num(sensors.columns[0])

    def by_district(hours: Floats) -> Floats:
        size = len(layout.total_size) + 2  # One for evidence, and an empty one for a district that has gone.
        return np.array([np.bincount(layout.row_total[rows], hour, size)[totals] for hour in hours])

    weight, total = by_district(share), by_district(share * (energy(heard) if is_leq(channel) else heard))
    mean = total / np.where(weight >= CAPTURE_MIN * layout.total_size[totals], weight, np.nan)
    return decibels(mean) if is_leq(channel) else np.asarray(mean)


def _rows_of(hours: _Hours, scope: str, channel: int) -> Ints:
    """The layout's row of each id, or -1 for one that only an earlier layout had."""
    rows = rows_by_channel(hours.layout, scope).get(channel, np.zeros(0, np.intp))
    places = pc.index_in(hours.ids, _ids(hours.layout, scope, rows)).fill_null(-1).to_numpy()
    return np.asarray(np.append(rows, -1)[places])


def _ids(index: Index, scope: str, rows: Ints) -> pa.Array:
    return index.id_arrays[scope].take(index.owner[scope][rows])
