"""One cell's results for one window. `Layout` gives the order of the rows."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, fields, replace
from enum import IntEnum, StrEnum

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import DistrictError, Evidence, Observations, Reason
from vicinal.core.bounds.spread import NORMAL_CURVE

CADENCE_S_MAX = 900
"""Slow sensors may be this long between readings, unless they are known to take longer."""
ORIGINALS_LEVEL = 4
"""From this level, a revision keeps `Summary.first_suspects` and `Block.first_stand_ins`."""
FLEETS_LEVEL = 5
"""From this level, blocks are built by the rules for unlike devices that `journal/fleets.md` lists."""


class View(StrEnum):
    """Which value of a result is wanted. Every view has the same rows."""

    READ = "read"
    """What the sensors read, suspects included. The promises are about this one."""
    SCREENED = "screened"
    """Suspect and muted sensors are estimated instead. Alerts and the NowCast go by it."""
    FIRST = "first"
    """`READ` as it was first published. Of a row that 0.1.0 revised, the oldest version that is left."""


class Cause(IntEnum):
    """Why a sensor is suspect. The numbers are stored, so they never change."""

    NONE = 0
    UNRECORDED = 1
    """In a block of format 1."""
    MUTED = 2
    ERRATIC = 3
    """Its gateway flagged its readings."""
    APART = 4
    """It stands far from all its neighbours."""
    GATEWAY = 5
    """Its gateway's sensors all stand far from those of the gateways around."""
    PATCH = 6
    """It is one of a patch that reads alike, and ends in a cliff."""
    STUCK = 7
    """It repeats one value while its neighbours move."""
    SENTINEL = 8
    """It sends a number that stands for no reading, such as 6553.5, or has leapt to a dead sensor's."""


APART = Cause.APART, Cause.GATEWAY, Cause.PATCH
"""The causes of a sensor that may be right about its own spot."""


class Doubt(IntEnum):
    """Why a reading that is believed cannot open an alert. The numbers are stored, so they never change."""

    NONE = 0
    LONE = 1
    """It stands apart amid silent sensors."""
    OVERRULING = 2
    """It is a quick sensor's, and the last readings of slow ones say otherwise."""
    REWIRED = 3
    """It leapt with all its gateway's sensors, and with no others."""
    REMOTE = 4
    """The same, with none near enough to tell. It may open an alert, until it turns `REWIRED`."""
    SPLIT = 5
    """It is on one of two levels that are interleaved. From level 5."""


@dataclass(frozen=True)
class Rows:
    """Results as columns.

    A row is exact if `count` is full, unknown unless `reason` is `KNOWN`, or partial.
    """

    mean: Floats
    """The average. A sum is this times the readings that the row covers. Meaningless if unknown."""
    count: Ints
    """Readings received. In the screened view, only those of sensors that are not suspect."""
    reason: Ints
    suspect: Bools
    version: Ints
    limits: Floats | None = field(default=None, kw_only=True)
    """The possible readings, as in `results.limits`. Format 1 has none."""


@dataclass(frozen=True)
class SensorRows(Rows):
    """The results of sensors. A row's offsets are `sd` times `curves[shape]`."""

    sd: Floats
    shape: Ints
    curves: Floats
    likely_curves: Floats | None = None
    """As `curves`, for the likely range. None if that is the bound itself, as before format 5."""

    @classmethod
    def unknown(cls, rows: int, reason: Reason, limits: Floats | None = None) -> "SensorRows":
        return cls(
            mean=np.full(rows, np.nan, np.float32),
            count=np.zeros(rows, np.uint16),
            reason=np.full(rows, reason, np.uint8),
            suspect=np.zeros(rows, bool),
            version=np.ones(rows, np.uint32),
            sd=np.zeros(rows, np.float32),
            shape=np.zeros(rows, np.uint16),
            curves=NORMAL_CURVE[None].astype(np.float32),
            limits=limits,
        )

    @staticmethod
    def joined(parts: "Sequence[SensorRows]") -> "SensorRows":
        """The rows of all, end to end. Each part has the same limits."""
        columns = {n: np.concatenate([vars(part)[n] for part in parts]) for n in (*SENSOR_COLUMNS, "curves")}
        if any(part.likely_curves is not None for part in parts):
            columns["likely_curves"] = np.concatenate([part.likely().curves for part in parts])
        first_curves = np.cumsum([0, *(len(part.curves) for part in parts[:-1])], dtype=np.int32)
        shape = columns["shape"] + first_curves.repeat([len(part.mean) for part in parts])
        return replace(parts[0], **columns | {"shape": shape})

    def take(self, rows: Ints) -> "SensorRows":
        return replace(self, **{name: getattr(self, name)[rows] for name in SENSOR_COLUMNS})

    def likely(self) -> "SensorRows":
        """The same rows, with the likely range as their bound."""
        return (
            self
            if self.likely_curves is None
            else replace(self, curves=self.likely_curves, likely_curves=None)
        )

    def with_curves(self, change: Callable[[Floats], Floats]) -> "SensorRows":
        """Changes both tables of curves alike, since one `shape` indexes them."""
        likely = None if self.likely_curves is None else change(self.likely_curves)
        return replace(self, curves=change(self.curves), likely_curves=likely)


_SHARED = "curves", "likely_curves", "limits"
SENSOR_COLUMNS = tuple(each.name for each in fields(SensorRows) if each.name not in _SHARED)
"""The fields that have an entry for each row."""


@dataclass(frozen=True)
class DistrictRows(Rows):
    offsets: Floats
    """(rows, 2, KNOTS)"""
    fleeting_sd: Floats
    """The part of the error that comes from part-filled sensors, and so does not outlast the window."""
    likely_offsets: Floats | None = None
    """As `offsets`, for the likely range. None if that is the bound itself, as before format 5."""

    def likely(self) -> "DistrictRows":
        """The same rows, with the likely range as their bound."""
        return (
            self
            if self.likely_offsets is None
            else replace(self, offsets=self.likely_offsets, likely_offsets=None)
        )


@dataclass(frozen=True)
class Suspects:
    """The sensor rows that are suspect or muted, rising. A sensor with an Leq has two."""

    row: Ints
    cause: Ints
    since: Ints
    """The first window of this spell of suspicion."""
    read: Floats
    """The row's mean as read. NaN if the sensor is silent, when it stays listed."""
    estimate: Floats
    """What stands for it in its district's screened mean. NaN if that is unknown."""
    last_read: Floats | None = None
    """What one last read before it fell silent or dropped out, or NaN. None before format 3."""


NO_SUSPECTS = Suspects(*(np.zeros(0, kind) for kind in ("i4", "u1", "i8", "f4", "f4")))


@dataclass(frozen=True)
class Standing:
    """The screen's state: the sensors of the layout, halo included, that are suspect, odd or in doubt.

    A revision may overturn a verdict here, and the row's `suspect` then follows under a new version.
    """

    sensor: Ints
    strikes: Ints
    cause: Ints
    since: Ints
    last_read: Floats
    """What a faulty sensor that has fallen silent last read, and so may be reading still. Else NaN."""
    doubt: Ints | None = None
    instead: Floats | None = None
    """What other evidence says that a sensor in doubt should read, or what one read before it dropped out.

    Both are None if there is no such sensor."""

    def doubts(self, sensors: int) -> tuple[Ints, Floats]:
        """The `doubt` and `instead` of every sensor."""
        doubt, instead = np.zeros(sensors, np.uint8), np.full(sensors, np.nan, np.float32)
        if self.doubt is not None:
            doubt[self.sensor], instead[self.sensor] = self.doubt, self.instead
        return doubt, instead

    def spread(self, sensors: int) -> tuple[Ints, Ints, Ints]:
        """The strikes, cause and since of every sensor."""
        columns = (self.strikes, self.cause, self.since)
        strikes, cause, since = (np.zeros(sensors, column.dtype) for column in columns)
        strikes[self.sensor], cause[self.sensor], since[self.sensor] = columns
        return strikes, cause, since


NO_STANDING = Standing(*(np.zeros(0, kind) for kind in ("i4", "u1", "u1", "i8", "f4")))


@dataclass(frozen=True)
class Heard:
    """What each district row's sensors said, suspects apart. It is there even when the row is unknown.

    A row with any real reading leaves out the made-up ones. The optional fields are None where they have
    nothing to say, and before format 3.
    """

    sensors: Ints
    """How many gave a reading."""
    mean: Floats
    """Theirs. NaN if there is none."""
    simulated: Bools
    """Whether all the row's readings were made up, or without any, its last ones."""
    current: Ints | None = None
    current_mean: Floats | None = None
    """As the first two, with the last reading of each slow sensor whose next is not overdue."""
    slow: Floats | None = None
    """(4, groups) of the readings that stand for more windows than this one, or for none as they are odd:
    the district row, those windows, the sensors and their mean."""
    odd: Floats | None = None
    """(rows, 2): how far the row may be too high, and too low, by its oddest sensor or by those in doubt.
    An Leq's are in energy."""
    missing: Ints | None = None
    """(rows, 3 or 4): how many sensors are suspect, muted or overdue by their own pace; and of the silent,
    how many have never been heard, how many are sound and not yet due, however slow, and from format 6 how
    many have yet to show their pace, and are not due by the one that they are presumed to have."""
    made_up: Bools | None = None
    """For each gateway of the layout: whether it gave made-up readings."""
    tainted: Bools | None = None
    """Whether the result of a row that is not `simulated` may owe something to made-up readings."""
    remote: Floats | None = None
    """As `odd`, for the sensors that are `Doubt.REMOTE`. It counts only if they come to be doubted, which
    a later window shows by an `odd` above its `remote`. Where no gateway is doubted, it is at least `odd`."""


@dataclass(frozen=True)
class Watched:
    """The results of the places that rules name. Rows are in the order of `Block.places`."""

    ids: list[str]
    mean: Floats
    """NaN where unknown."""
    offsets: Floats
    """Those for the place's verdict, widened to reach what its nearest sensors say."""
    home: Ints | None = None
    """The district row of its nearest member of that kind, or -1. This and the next are of format 6."""
    suspects: Ints | None = None
    """(2, pairs): a row, and a sensor near it that is suspect and not muted."""
    shift: Floats | None = None
    """How far each would move its row, if it were right."""
    unshown: Floats | None = None
    """(rows, 2, KNOTS): the part of `offsets` for hot spots that at most one sensor shows. Of format 7."""


@dataclass(frozen=True)
class Summary:
    """The small part of a block, which is stored so that it can be read alone."""

    window: int
    districts: DistrictRows
    silent_gateways: Ints
    """The layout's gateways that have owned sensors and no report in this block."""
    alerts: bytes
    """The alert state, as `alerts.state` encodes it."""
    configuration: tuple[int, bytes] | None = None
    """The number and digest of the configuration that it was built under. None means its plan's own."""
    suspects: Suspects = NO_SUSPECTS
    screened: DistrictRows | None = None
    """None if it is the same as `districts`. Use `view`."""
    first: DistrictRows | None = None
    """None if no row has been revised. Use `view`."""
    heard: Heard | None = None
    """None in a block of format 1."""
    outages: bytes = b""
    """The record of outages, which is opaque here. Empty before format 5."""
    watched: Watched | None = None
    first_suspects: Suspects | None = None
    """Those that it was first published with, if a revision has changed them."""

    def view(self, view: View) -> DistrictRows:
        return {View.SCREENED: self.screened, View.FIRST: self.first}.get(view) or self.districts


@dataclass(frozen=True)
class Overlay:
    """The sensor rows in which a view differs from what was read. Their shapes index the block's curves."""

    rows: Ints
    """Rising."""
    values: SensorRows

    def over(self, sensors: SensorRows, rows: Ints | None = None) -> SensorRows:
        """`sensors` with these rows put in. It holds the block's `rows`, by default all."""
        to, source = self.rows, np.arange(len(self.rows))
        if rows is not None:
            to = np.flatnonzero(np.isin(rows, self.rows))
            source = np.searchsorted(self.rows, rows[to])
        columns = {name: getattr(sensors, name).copy() for name in SENSOR_COLUMNS}
        for name, column in columns.items():
            column[to] = getattr(self.values, name)[source]
        return replace(sensors, **columns)


@dataclass(frozen=True)
class PeriodMeans:
    """Sensors' means over several windows, of which a block's is the last. They are in no window's result."""

    row: Ints
    """The sensor row, rising."""
    windows: Ints
    mean: Floats
    sd: Floats
    """Zero if it is exact."""
    suspect: Bools
    version: Ints
    received: Ints
    """The `received_counts` that it was taken with."""


@dataclass(frozen=True)
class Parts:
    """What reports have held of the sensors that are not complete, with one for each set of periods."""

    sensor: Ints
    periods: Ints
    """(parts, bytes): a bit for each period in which a reading is stamped."""
    count: Ints
    received: Ints
    mean: Floats
    leq: Floats
    """Both are of the readings alone, calibrated."""
    sd: Floats
    """Of the estimate that its report made of the whole window."""
    suspect: Bools


@dataclass(frozen=True)
class Block:
    summary: Summary
    sensors: SensorRows
    holes: list[DistrictError]
    evidence: list[Evidence]
    """Of every estimate that it has had, even one that late data has replaced."""
    imputed_variance: Floats
    """For each pair of district row and gateway: what its part-filled sensors add to the sum's variance."""
    outside: Observations
    """Those sensors of the cell's own gateways that other cells own. Evidence that outlives the reports."""
    overlays: dict[View, Overlay] = field(default_factory=dict)
    screened_holes: list[DistrictError] = field(default_factory=list)
    """The screened view's holes, of the district rows that have a suspect reading."""
    standing: Standing = NO_STANDING
    extra: Ints | None = None
    """For each sensor of the layout, the `Report.extra` that it was last taken with. None if all are zero."""
    steps: Floats | None = None
    """For each district row, the sudden step that a late report may have missed. None if there was none."""
    places: SensorRows | None = None
    """Each listed place's row for the first of `Layout.place_channels`, then for the second, and so on.

    They are never revised, and are the same in every view. None if the cell has no places.
    """
    first_holes: list[DistrictError] = field(default_factory=list)
    """In a revision of an outage's window, the holes as first published, which rank its repairs."""
    means: PeriodMeans | None = None
    parts: Parts | None = None
    first_stand_ins: Overlay | None = None
    """The screened rows of the suspects as first published, if a revision has changed them."""

    def view(self, view: View) -> SensorRows:
        return self.overlays[view].over(self.sensors) if view in self.overlays else self.sensors
