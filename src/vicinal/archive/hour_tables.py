"""Makes the tables of hours that reports read, with what was measured apart from what was published."""

from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.archive.hours import Portion, Source, Summed, summed
from vicinal.archive.tables.results import rows_by_channel, values_of
from vicinal.archive.tables.runs import Run
from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.channels import is_leq
from vicinal.results import capture
from vicinal.results.hour_table import HourTable
from vicinal.results.index import Index
from vicinal.results.means import by_means, without_uncut
from vicinal.results.periods import Period, period_values, windows_of
from vicinal.results.rollup import SENSORS, WINDOWS
from vicinal.results.table import ResultStatus, Values

_DISTRICTS_FIRST = ("district", "sensor", "place")


class _Draft:
    """The table of one channel of one scope. Methods take the places of hours and of ids, pair by pair."""

    def __init__(self, index: Index, scope: str, channel: int, ids: pa.Array, starts_s: list[int]) -> None:
        self._scope, self._kind, self._ids, self._starts_s = scope, index.layout.kinds[channel], ids, starts_s
        self._published = np.tile(np.array([0, np.nan, 0, 0, 0])[:, None, None], (len(starts_s), len(ids)))
        self.sums = np.zeros((capture.TERMS, len(starts_s), len(ids)))
        self._share_max = np.ones((len(starts_s), len(ids)))

    def note_periods(self, index: Index, rows: Ints, hour: Ints, owner: Ints) -> None:
        """Lets an hour hold more than its share of these sensor rows' readings, if they are slow."""
        period_s = index.layout.city.period_s[index.layout.row_sensor[rows]]
        self._share_max[hour, owner] = capture.hour_share_max(period_s)

    def publish(self, hour: Ints, owner: Ints, values: Values) -> None:
        reach = values.mean - values.lo, values.hi - values.mean
        self._published[:, hour, owner] = [
            values.status == ResultStatus.EXACT,
            values.mean,
            *reach,
            values.suspect,
        ]

    def add_members(self, index: Index, rows: Ints, hour: Ints, heard: Floats) -> None:
        """Adds what came from these sensor rows to the districts that they count in, by that list."""
        layout, names = index.layout, index.id_arrays["district"]
        place, member = pc.index_in(names, self._ids).fill_null(0).to_numpy(), layout.row_is_member[rows]
        district = place[layout.city.district[layout.row_sensor[rows[member]]]]
        for sums, each in zip(self.sums[capture.HEARD], heard, strict=True):
            np.add.at(sums, (hour[member], district), each[member])

    def table(self, windows: Ints, shared: Sequence[int] = ()) -> HourTable:
        """`windows` has the length of each hour."""
        exact, mean, down, up, suspect = self._published
        measured = np.where(exact, mean, capture.measured(self.sums, self._kind.has_leq))
        whose = self._scope, self._kind.name, msgspec.msgpack.encode(self._ids.to_pylist())
        sums: dict[int, Floats] = {self._starts_s[at]: self.sums[:, at].copy() for at in shared}
        share, _, published, _ = self.sums
        due = published / windows[:, None]
        heard = np.array([np.minimum(share, due * self._share_max), due]) if self._scope == "sensor" else None
        return HourTable(*whose, self._starts_s, measured, mean, down, up, suspect > 0, sums, heard)


def from_tallies(
    sources: Mapping[str, Sequence[Source]], hours: list[Period], confidence: float, life: tuple[int, int]
) -> Iterator[HourTable]:
    """`sources` has, by scope, the spans that the hours lie in. `life` is the cell's `Site.span`."""
    timing, drafts = sources["sensor"][0].indexes[0].layout.timing, dict[tuple[str, int], _Draft]()
    extents, starts_s = np.array([windows_of(timing, hour) for hour in hours]), [at_s for at_s, _ in hours]
    for scope in _DISTRICTS_FIRST:
        for each in summed(sources.get(scope, ()), scope, extents, _is_reported):
            if (scope, each.channel) not in drafts:
                drafts[scope, each.channel] = _Draft(each.layout, scope, each.channel, each.ids, starts_s)
            draft, channels = drafts[scope, each.channel], np.full(len(each.owner), each.channel)
            rolled = each.tally.roll(np.diff(extents)[each.period, 0], channels, timing.readings)
            draft.publish(
                each.period, each.owner, period_values(scope, confidence, each.owner, channels, rolled)
            )
            draft.sums[capture.DUE, each.period, each.owner] = each.tally.limbs[0][:, [SENSORS, WINDOWS]].T
            if scope == "sensor":
                _add_heard(each, extents, draft, drafts.get(("district", each.channel)))
    shared = np.flatnonzero((extents[:, 0] < life[0]) | (extents[:, 1] > life[1])).tolist()
    return (draft.table(np.diff(extents)[:, 0], shared) for draft in drafts.values())


def from_windows(run: Run, starts_s: list[int], confidence: float) -> Iterator[HourTable]:
    """The same where each hour has one window, so that there is nothing to sum."""
    index, drafts = run.index, dict[tuple[str, int], _Draft]()
    for scope in filter(run.blocks.__contains__, _DISTRICTS_FIRST):
        for channel, rows in rows_by_channel(index, scope).items():
            if not _is_reported(index, channel):
                continue
            ids = index.id_arrays[scope].take(index.owner[scope][rows])
            draft = drafts[scope, channel] = _Draft(index, scope, channel, ids, starts_s)
            hour, owner = np.divmod(np.arange(len(starts_s) * len(rows)), len(rows))
            draft.publish(hour, owner, values := values_of(run, scope, rows, confidence))
            sensors, windows = draft.sums[capture.DUE]
            sensors[:], windows[:] = index.layout.published.size[rows] if scope == "district" else 1, 1
            if scope == "sensor":
                observed = values.observed * (values.status != ResultStatus.UNKNOWN)
                share = capture.shares(index.layout, rows[owner], observed)
                draft.note_periods(index, rows[owner], hour, owner)
                mean = np.where(np.isnan(alone := run.alone(rows)), values.mean, alone)
                draft.sums[capture.HEARD, hour, owner] = heard = capture.heard(mean, share, is_leq(channel))
                if districts := drafts.get(("district", channel)):
                    districts.add_members(index, rows[owner], hour, heard / share.clip(1))
    return (draft.table(np.ones(len(starts_s), int)) for draft in drafts.values())


def _is_reported(index: Index, channel: int) -> bool:
    return is_leq(channel) == index.layout.kinds[channel].has_leq


def _add_heard(whole: Summed, extents: Ints, sensors: _Draft, districts: _Draft | None) -> None:
    parts = [_heard(each, extents[whole.period[each.into]], whole.channel) for each in whole.portions]
    total = np.zeros((len(parts[0]), len(whole.owner)))
    for each, heard in zip(whole.portions, parts, strict=True):
        total[:, each.into] += heard
        sensors.note_periods(each.layout, each.rows, whole.period[each.into], whole.owner[each.into])
    sensors.sums[capture.HEARD, whole.period, whole.owner] = total
    if districts:
        excess = total[0].clip(1)  # A sensor that sends more than it should is still one member.
        for each, heard in zip(whole.portions, parts, strict=True):
            districts.add_members(each.layout, each.rows, whole.period[each.into], heard / excess[each.into])


def _heard(portion: Portion, extents: Ints, channel: int) -> Floats:
    """What was measured has no version, so it goes by the newest formula at every level."""
    layout, (first, end) = portion.layout.layout, extents.T
    tally = by_means(without_uncut(portion.tally, np.gcd(first, end)), first, end, layout.timing)
    mean, readings = tally.heard(np.full(len(first), channel), layout.timing.readings)
    share = capture.shares(layout, portion.rows, readings / ((end - first) * layout.timing.readings))
    return capture.heard(mean, share, is_leq(channel))
