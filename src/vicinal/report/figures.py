"""One kind's figures for each sensor, place and district: as measured, and as a range that estimates add to.

The low end of a range takes every hour at the low end of its bound, and the high end at the high. In counts
and extremes, an unknown hour may have had any value. In means it is a gap, like an unknown window in history.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.events import whole_room
from vicinal.core.bounds.spread import offsets_at
from vicinal.core.quantities.channels import leq_channel
from vicinal.core.quantities.kinds import KindSpec
from vicinal.report.calendar import Calendar, Day
from vicinal.report.limits import COUNTED, NOISE, Limit
from vicinal.report.sums import Sums, daily_mean
from vicinal.results.exact import NEPERS_PER_DB
from vicinal.results.hour_table import HourTable
from vicinal.results.rollup import GAP_SHARE_MAX, SIDES, gap_offsets

TIE = 1e-6
"""Values are float32, so one within this share of a limit is equal to it, and so is no exceedance."""
PENALTIES_DB = np.array([0.0, 5.0, 10.0])
"""What Lden adds by day, in the evening and at night."""
HOURLY_CHART_DAYS = 8


class Figure(NamedTuple):
    """Each has an entry for each series, which is NaN where there is no such figure."""

    measured: Floats
    at_least: Floats
    at_most: Floats


class Figures:
    """Series 0 is nobody's. See `Sums`."""

    def __init__(
        self, kind: KindSpec, calendar: Calendar, limits: Sequence[Limit], confidence: float
    ) -> None:
        self.kind, self._calendar, self._confidence = kind, calendar, confidence
        self.limits = [limit for limit in limits if limit.kind == kind.name]
        self.series: dict[str, dict[str, int]] = {}
        """By scope and id."""
        self._counted = [limit for limit in self.limits if limit.statistic in COUNTED]
        thresholds = [
            (each.statistic, self._summable(np.array(threshold_of(each))).item()) for each in self._counted
        ]
        least = self._summable(np.array(kind.low)).item()
        self._sums = Sums(thresholds), Sums(thresholds, least), Sums(thresholds, np.inf)
        """In the order of a `Figure`."""
        self._published = Sums()
        self.suspect_hours = np.zeros(1, np.int32)
        self._waiting: list[tuple[Ints, slice | Ints, HourTable]] = []
        """Tables that reach past the last day that was added, with the places of their hours and series."""
        self._lead: list[HourTable] = []
        self._places: dict[tuple[str, bytes], slice | Ints] = {}
        self._charted: list[Floats] = []

    def take_lead(self, table: HourTable) -> None:
        """As `take`, for `Calendar.lead`. An id that has only such hours is no part of the report."""
        self._lead.append(table)

    def take(self, table: HourTable) -> None:
        """Adds a table's hours. Of two tables that have the same hour and series, the later counts."""
        hours = np.array([self._calendar.place(at_s) for at_s in table.starts_s])
        hours[np.less(table.starts_s, self._calendar.start_s)] = -1
        if (key := (table.scope, table.ids)) not in self._places:
            self._places[key] = self._number(table.scope, msgspec.msgpack.decode(table.ids))
        self._waiting.append((hours, self._places[key], table))

    def add(self, day: Day) -> None:
        """Call it for each day in turn, once it has taken all the tables of that day."""
        values = np.full((4, len(day.hours), len(self.suspect_hours)), np.nan, np.float32)
        suspect = np.zeros(values.shape[1:], bool)
        for hours, series, table in self._waiting:
            for at in np.flatnonzero((day.hours.start <= hours) & (hours < day.hours.stop)):
                measured, low, high, published = values[:, hours[at] - day.hours.start]
                measured[series], published[series] = table.measured[at], table.mean[at]
                low[series], high[series] = table.mean[at] - table.down[at], table.mean[at] + table.up[at]
                suspect[hours[at] - day.hours.start, series] = table.suspect[at]
        self.suspect_hours += suspect.view(np.uint8).sum(0, np.uint8)
        if self._lead:
            self._add_lead()
        self._waiting = [each for each in self._waiting if each[0][-1] >= day.hours.stop]
        values = self._summable(values)
        for sums, each in zip(self._sums, values, strict=False):
            sums.add(day, each)
        self._published.add_to_totals(day, values[-1])
        charted = values[:3, :, list(self.series.get("district", {}).values())]
        if len(self._calendar.days) > HOURLY_CHART_DAYS:
            charted = np.array([[daily_mean(day, each)] for each in charted])
        self._charted.append(self._level(charted))

    def _add_lead(self) -> None:
        places = {start_s: at for at, (start_s, _) in enumerate(self._calendar.lead)}
        values = np.full((len(self._sums), len(places), len(self.suspect_hours)), np.nan, np.float32)
        for table in self._lead:
            known = self.series.get(table.scope, {})
            series = [known.get(name, 0) for name in msgspec.msgpack.decode(table.ids)]
            for at, start_s in enumerate(table.starts_s):
                if start_s in places:
                    ends = table.mean[at] - table.down[at], table.mean[at] + table.up[at]
                    values[:, places[start_s], series] = [table.measured[at], *ends]
        values[..., 0], self._lead = np.nan, []
        for sums, each in zip(self._sums, self._summable(values), strict=True):
            sums.lead_with(each)

    def counts(self) -> dict[str, Floats | Ints]:
        hours, measured = len(self._calendar.hours), self._sums[0].hours.sum(0)
        return {
            "capture_percent": 100 * measured / hours,
            "hours_measured": measured,
            "days_measured": self._sums[0].days,
            "hours_unknown": hours - self._published.hours.sum(0),
            "hours_suspect": self.suspect_hours,
        }

    def estimated_mean(self) -> Floats:
        """The mean of the hours as they were published."""
        mean = self._level(_mean(self._published, slice(None)))
        return np.where(self._gap_share(slice(None)) <= GAP_SHARE_MAX, mean, np.nan)

    def statistics(self) -> dict[str, Figure]:
        found = {"mean": self._mean(slice(None))}
        found["lowest_hour"] = self._extreme([each.lowest for each in self._sums])
        for at, name in enumerate(COUNTED):
            found[f"highest_{name}"] = self._extreme([each.highest[at] for each in self._sums])
        if self.kind.has_leq:
            parts = [self._mean(slice(at, at + 1)) for at in range(len(PENALTIES_DB))]
            energies = self._summable(np.array(parts) + PENALTIES_DB[:, None, None])
            lden = Figure(*self._level(np.average(energies, 0, self._calendar.parts.lengths)))
            found |= dict(zip(NOISE, (lden, *parts), strict=True))
        return found

    def exceedances(self, limit: Limit) -> Figure:
        """How many hours or days were over a limit that counts them. NaN if there was none to count."""
        at = self._counted.index(limit)
        counted = (
            each.days > 0 if limit.statistic != "hour" else ~np.isnan(each.lowest) for each in self._sums
        )
        return Figure(
            *(np.where(some, each.over[at], np.nan) for some, each in zip(counted, self._sums, strict=True))
        )

    def chart(self, district: str) -> Figure:
        """Its mean by day, or in a short period by hour."""
        at = list(self.series["district"]).index(district)
        own = [
            each[..., at] if at < each.shape[2] else np.full(each.shape[:2], np.nan) for each in self._charted
        ]
        return Figure(*np.concatenate(own, 1))

    def _number(self, scope: str, ids: list[str]) -> slice | Ints:
        known, count = self.series.setdefault(scope, {}), len(self.suspect_hours)
        added = [name for name in ids if name not in known]
        known.update({name: at for at, name in enumerate(added, count)})
        self.suspect_hours = np.pad(self.suspect_hours, (0, len(added)))
        for sums in (*self._sums, self._published):
            sums.widen(count + len(added))
        return slice(count, count + len(ids)) if added == ids else np.array([known[name] for name in ids])

    def _mean(self, parts: slice) -> Figure:
        """Over these parts of the day."""
        measured, low, high = self._sums
        level, share = self._level(_mean(self._published, parts)), self._gap_share(parts)
        seen = self._level(np.column_stack([low.seen[0], high.seen[1]])) * SIDES
        channel = np.full(len(level), leq_channel(self.kind.code) if self.kind.has_leq else self.kind.code)
        offsets = gap_offsets(level, seen, channel, whole_room(self.kind))
        gaps = level[:, None] + SIDES * offsets_at(offsets, self._confidence)
        gaps = self._summable(gaps.clip(self.kind.low, self.kind.high))
        share = np.where(share <= GAP_SHARE_MAX, share, np.nan)
        ends = (
            _mean(each, parts) * (1 - share) + gap * share
            for each, gap in zip((low, high), gaps.T, strict=True)
        )
        return Figure(*map(self._level, (_mean(measured, parts), *ends)))

    def _gap_share(self, parts: slice) -> Floats:
        every = np.concatenate([day.parts for day in self._calendar.days])
        hours = np.bincount(every, minlength=len(PENALTIES_DB))[parts].sum()
        return np.asarray(1 - self._published.hours[parts].sum(0) / max(hours, 1))

    def _extreme(self, values: list[Floats]) -> Figure:
        measured, *ends = (self._level(each.astype(float)).clip(self.kind.low) for each in values)
        any_known = self._published.hours.any(0)
        return Figure(measured, *(np.where(any_known & np.isfinite(end), end, np.nan) for end in ends))

    def _summable(self, levels: Floats) -> Floats:
        """Decibels become energy."""
        return np.exp(levels * NEPERS_PER_DB) if self.kind.has_leq else levels

    def _level(self, summable: Floats) -> Floats:
        return np.log(summable) / NEPERS_PER_DB if self.kind.has_leq else summable


def threshold_of(limit: Limit) -> float:
    """What a value must be over to exceed it."""
    return limit.limit + TIE * abs(limit.limit)


def _mean(sums: Sums, parts: slice) -> Floats:
    hours = sums.hours[parts].sum(0)
    return np.asarray(sums.total[parts].sum(0) / np.where(hours, hours, np.nan))
