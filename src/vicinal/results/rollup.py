"""Values over many windows: an hour, a day, or any rolling span.

A `Tally` holds sums over windows. Tallies merge in any order and grouping to the same bits, so hours can
be cached and every node serves one value for one version. `Tally.roll` turns it into results.

An average's error has three parts:

- Lasting: from silent sensors. It persists through an outage, so its offsets add, as if fully correlated.
- Fleeting: from part-filled sensors. It is new in each window, so mostly its variances add.
- Gaps: windows that are unknown or missing. Up to `GAP_SHARE_MAX` of a span, they are taken to be at the
  mean of the rest, with a bound that reaches well past everything seen, and has room for a whole unseen
  event. Beyond that the span is unknown.

Leq rows are summed as energy, and converted last. One burst can outweigh an hour, so none of their error
is taken to average away, and their upper bound leaves room for a burst that nobody heard.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import CONFIDENCES, KNOT_Z, KNOTS, offsets_at
from vicinal.core.errors import Damaged
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import CHANNELS, CODES, LEQ
from vicinal.core.settings.layout import Layout
from vicinal.results.block import DistrictRows, Rows, SensorRows
from vicinal.results.exact import USUAL_LIMBS, alike, decibels, energy, limbs_of, log, trimmed
from vicinal.results.limits import of_rows

FORMAT, PLAIN_FORMAT = b"VT\x00\x00\x00\x00\x00\x04", b"VT\x00\x00\x00\x00\x00\x03"
"""The second leaves out `ROOM`, and is used whenever that is zero. Nodes at level 1 read only that one."""
MEANS_FORMAT = b"VT\x00\x00\x00\x00\x00\x05"
"""It has every column, and is used only if there are `MEANS`."""
GAP_ROOM_FORMAT = b"VT\x00\x00\x00\x00\x00\x06"
"""It comes before one of those, whose extremes then include `GAP_ROOM`. Only blocks of level 3 give any."""
FORMULA = 1
"""Raise it with any change to what is made of blocks that exist already, here or in `rollup_aqi`.

Periods are computed when they are read, so without that a new release would give an old version a new value.
"""
VERSION_BASE = FORMULA << 40
"""A period's version is this, plus the sum of its windows' versions."""
SMALL, TINY = 2.0**-2, 2.0**-10
"""Sums keep more digits of values under the first. Estimated spans under the second use them."""
SPOILT = 1e-6
"""An exact span uses them if it would be off by this share of its largest value, or of 10 dB."""
GAP_SHARE_MAX = 0.25
"""As in air-quality reporting, where a day needs 18 of its 24 hours."""
GAP_REACH = np.zeros((CHANNELS, 2))
"""(channel, side): a gap's least standard deviation, down and up, however steady the rest was."""
GAP_REACH[: LEQ + 1], GAP_REACH[CODES:] = [[2.0, 2.0], [4.0, 8.0], [2.0, 2.0], [2.0, 3.0]], [2.0, 3.0]
GAP_REACH_SHARE = np.zeros((CHANNELS, 2))
"""The same, as a share of the mean. The two add. Other kinds have only this, which needs no setting."""
GAP_REACH_SHARE[1], GAP_REACH_SHARE[LEQ + 1 : CODES] = [0.1, 0.3], [0.2, 0.4]
GAP_SEEN_MAX = np.where(is_leq(np.arange(CHANNELS))[:, None], [np.inf, 3.0], np.inf)
"""(channel, side). A burst that was heard does not make a gap as loud: `BURST_ROOM` covers that side."""
BURST_ROOM = 0.5 / np.sqrt((1 - np.array(CONFIDENCES)) / 2)
"""Times the energy of the missing readings, and the logarithm of the number of windows that they lie in."""
FLEETING_CORRELATION = 0.02
"""Between windows. Imputation has a small bias, which an hour does not average away."""

# The columns of a tally's sums. Values and errors are weighted by the row's number of sensors.
WINDOWS, SENSORS, KNOWN_WINDOWS, KNOWN, EXACT, COUNT, VERSION, SUSPECT = range(8)
TOTAL, FLEETING, FLEETING_SQUARED = range(8, 11)
LASTING = slice(11, 11 + 2 * KNOTS)
TERMS = LASTING.stop
ROOM = slice(TERMS, TERMS + 2 * KNOTS)
"""The part of `LASTING` that the likely range leaves out. Only a tally has these columns."""
UNHEARD, UNHEARD_TOTAL = ROOM.stop, ROOM.stop + 1
"""The readings that were estimated, and their part of `TOTAL`. Nodes do not send these to one another."""
MEANS = slice(UNHEARD_TOTAL + 1, UNHEARD_TOTAL + 6)
"""See `results.means`."""
TALLY_TERMS = MEANS.stop
_SENT_TERMS = {MEANS_FORMAT: TALLY_TERMS, FORMAT: ROOM.stop, PLAIN_FORMAT: TERMS}
SEEN, LIMITS, GAP_ROOM = slice(0, 2), slice(2, 4), slice(4, 6)
"""The columns of a tally's extremes."""
NO_ROOM = -np.inf
"""In place of a room: gaps go by the means alone, as in the likely range, and before level 3."""
SIDES = np.array([-1.0, 1.0])


@dataclass(frozen=True)
class Samples:
    """Some rows' results. Arrays are (rows,) for one window, or (windows, rows)."""

    mean: Floats
    """NaN where unknown."""
    count: Ints
    suspect: Bools
    version: Ints
    unsure: Bools
    """Which have an error. Most are exact, so the arrays below have entries only for these, in order."""
    offsets: Floats
    fleeting_sd: Floats
    likely_offsets: Floats

    @classmethod
    def of_districts(
        cls, districts: DistrictRows, rows: Ints | slice, guess: tuple[Floats, Floats] | None = None
    ) -> "Samples":
        """`guess` has a mean and offsets for each row, to stand in for those that are unknown."""
        mean, offsets, likely = (
            _means(districts, rows),
            districts.offsets[rows],
            districts.likely().offsets[rows],
        )
        if guess:
            known = np.isfinite(mean)
            mean = np.where(known, mean, guess[0])
            offsets, likely = (np.where(known[:, None, None], each, guess[1]) for each in (offsets, likely))
        fleeting_sd = districts.fleeting_sd[rows]
        unsure = np.isfinite(mean) & ((offsets[..., -1] > 0).any(-1) | (fleeting_sd > 0))
        return cls._of(districts, rows, mean, unsure, offsets[unsure], fleeting_sd[unsure], likely[unsure])

    @classmethod
    def of_sensors(cls, sensors: SensorRows, rows: Ints | slice) -> "Samples":
        mean = _means(sensors, rows)
        at = np.flatnonzero(unsure := np.isfinite(mean) & (sensors.sd[rows] > 0))
        sd, shape, count = sensors.sd[rows][at], sensors.shape[rows][at], sensors.count[rows][at]
        offsets, likely = (
            sd.astype(np.float64)[:, None, None] * each.curves.take(shape, 0)
            for each in (sensors, sensors.likely())
        )
        return cls._of(sensors, rows, mean, unsure, offsets, np.where(count > 0, sd, 0), likely)

    @classmethod
    def _of(cls, block: Rows, rows: Ints | slice, mean: Floats, *errors: NDArray[Any]) -> "Samples":
        return cls(mean, block.count[rows], block.suspect[rows], block.version[rows], *errors)

    @classmethod
    def stack(cls, windows: Sequence["Samples"]) -> "Samples":
        joined = (np.concatenate([vars(window)[name] for window in windows]) for name in vars(windows[0]))
        return cls(*joined).cut(len(windows))

    def cut(self, windows: int) -> "Samples":
        """As (windows, rows), from the rows of one window after another."""
        names, rows = ("mean", "count", "suspect", "version", "unsure"), len(self.mean) // windows
        return replace(self, **{name: getattr(self, name).reshape(windows, rows) for name in names})

    def terms(self, channel: Ints, sensors: Ints, readings: int) -> Floats:
        """(..., rows, TERMS): what each window adds to a tally."""
        terms, row = np.zeros((*self.mean.shape, TERMS)), np.nonzero(self.unsure)[-1]
        for column, term in enumerate(self.value_terms(channel, sensors, readings)):
            terms[..., column] = term
        terms[self.unsure, FLEETING:] = self.error_terms(channel[row], sensors[row])
        return terms

    def value_terms(self, channel: Ints, sensors: Ints, readings: int) -> list[NDArray[Any]]:
        """The terms up to `TOTAL`, each shaped like `mean`. All but the last are whole numbers."""
        known, leq = np.isfinite(self.mean), is_leq(channel)
        mean = np.where(known, self.mean, 0.0).astype(np.float64)
        mean[..., leq] = energy(mean[..., leq])
        count = self.count - ((self.count == sensors * readings) & self.unsure)  # See `results.fullness`.
        weight, exact = known * sensors, known & (count == sensors * readings)
        each = [np.broadcast_to(term, known.shape) for term in (1, sensors)]
        return [*each, known, weight, exact, count, self.version, self.suspect, mean * weight]

    def error_terms(self, channel: Ints, sensors: Ints) -> Floats:
        """The terms from `FLEETING` on. The arguments and the answer have an entry for each unsure result."""
        leq = is_leq(channel)
        fleeting = np.where(leq, 0.0, self.fleeting_sd).astype(np.float64)
        offsets = self.offsets.astype(np.float64)
        lasting = np.sqrt(np.maximum(offsets**2 - (fleeting[:, None, None] * KNOT_Z) ** 2, 0.0))
        lasting[leq] = _energy_offsets(energy(self.mean[self.unsure][leq].astype(np.float64)), lasting[leq])
        fleeting *= sensors
        return np.column_stack([fleeting, fleeting**2, lasting.reshape(-1, 2 * KNOTS) * sensors[:, None]])

    def tally_error_terms(self, channel: Ints, sensors: Ints, readings: int, total: Floats) -> Floats:
        """`error_terms`, and those that only a tally has."""
        bound = self.error_terms(channel, sensors)
        room = bound - replace(self, offsets=self.likely_offsets).error_terms(channel, sensors)
        unheard = sensors * readings - self.count[self.unsure]
        unheard_total = total * (unheard / (sensors * readings))
        return np.column_stack([bound, room[:, LASTING.start - FLEETING :], unheard, unheard_total])

    def extremes(self) -> Floats:
        """(..., rows, 2): minus the mean, and the mean, so a maximum finds both ends. -inf if unknown."""
        return np.where(np.isfinite(self.mean)[..., None], self.mean[..., None] * SIDES, -np.inf)


@dataclass(frozen=True)
class Rolled:
    """Each row's result over a span. `mean` and `offsets` are NaN where it is unknown."""

    mean: Floats
    offsets: Floats
    exact: Bools
    readings: Floats
    """How many the span would hold if every window had the row."""
    observed: Floats
    suspect: Bools
    version: Ints
    """It rises with any window's version. Zero if the span holds no window at all."""
    limits: Floats | None = None
    """(rows, 2): the possible readings, which bounds are clipped to."""
    room: Floats | float = NO_ROOM
    """(rows, 2), or for all rows: how far an unseen event could lower and raise a gap."""

    @property
    def status(self) -> list[str]:
        statuses: list[str] = np.where(
            self.exact, "exact", np.where(np.isnan(self.mean), "unknown", "partial")
        ).tolist()
        return statuses

    def bound(self, confidence: float) -> tuple[Floats, Floats]:
        offsets = offsets_at(self.offsets, confidence)
        low, high = self.mean - offsets[:, 0], self.mean + offsets[:, 1]
        if self.limits is None:
            return low, high
        least, most = np.minimum(self.mean, self.limits[:, 0]), np.maximum(self.mean, self.limits[:, 1])
        return np.maximum(low, least), np.minimum(high, most)


@dataclass(frozen=True)
class Tally:
    limbs: Floats
    """(limbs, rows, TALLY_TERMS): see `results.exact`."""
    extremes: Floats
    """(rows, 6): `Samples.extremes`, the limits in the same form, and `Rolled.room`. The widest win."""

    @classmethod
    def empty(cls, rows: int, limbs: int = USUAL_LIMBS) -> "Tally":
        return cls(np.zeros((limbs, rows, TALLY_TERMS)), np.full((rows, GAP_ROOM.stop), -np.inf))

    @classmethod
    def of(
        cls,
        samples: Samples,
        channel: Ints,
        sensors: Ints,
        readings: int,
        limits: Floats | None = None,
        rows: Ints | None = None,
    ) -> "Tally":
        """`samples` is (windows, rows), and `sensors` each row's size. `limits` is that of their blocks."""
        *counts, total = samples.value_terms(channel, sensors, readings)
        small, row = np.abs(total) < SMALL * sensors, np.nonzero(samples.unsure)[1]
        totals, order = limbs_of(total, small).sum(1), np.argsort(row, kind="stable")
        errors = samples.tally_error_terms(channel[row], sensors[row], readings, total[samples.unsure])
        errors = limbs_of(errors[order], small[samples.unsure][order, None])
        tally = cls.empty(len(channel), max(len(totals), len(errors)))
        for column, count in enumerate(counts):
            tally.limbs[0, :, column] = count.sum(0)
        tally.limbs[: len(totals), :, TOTAL] = totals
        if len(row):
            starts = _starts(row := row[order])
            tally.limbs[: len(errors), row[starts], FLEETING : MEANS.start] = np.add.reduceat(
                errors, starts, 1
            )
        ends = np.column_stack([-np.fmin.reduce(samples.mean), np.fmax.reduce(samples.mean)])
        tally.extremes[:, SEEN] = np.where(np.isfinite(ends), ends, -np.inf)
        tally.extremes[:, LIMITS] = np.inf if limits is None else of_rows(limits, channel, rows) * SIDES
        return tally

    def with_room(self, room: Floats | float) -> "Tally":
        extremes = self.extremes.copy()
        extremes[:, GAP_ROOM] = room
        return Tally(self.limbs, extremes)

    def raised(self, by: int) -> "Tally":
        """With that much more in each row's sum of versions."""
        limbs = self.limbs.copy()
        limbs[0, :, VERSION] += by
        return Tally(limbs, self.extremes)

    @classmethod
    def of_districts(
        cls, layout: Layout, windows: Sequence[DistrictRows], rows: Ints | None = None
    ) -> "Tally":
        rows = np.arange(len(layout.published.size)) if rows is None else rows
        if not windows:
            return cls.empty(len(rows))
        samples = Samples.stack([Samples.of_districts(window, rows) for window in windows])
        return cls.of(
            samples, layout.published.channel[rows], layout.published.size[rows], layout.timing.readings
        )

    @classmethod
    def of_sensors(cls, layout: Layout, windows: Sequence[SensorRows], rows: Ints) -> "Tally":
        if not windows:
            return cls.empty(len(rows))
        samples = Samples.stack([Samples.of_sensors(window, rows) for window in windows])
        return cls.of(samples, layout.row_channel[rows], np.ones_like(rows), layout.timing.readings)

    @staticmethod
    def merge(tallies: Sequence["Tally"]) -> "Tally":
        """Adds up tallies of the same rows, over windows that do not overlap."""
        limbs = np.zeros((max(len(tally.limbs) for tally in tallies), *tallies[0].limbs.shape[1:]))
        extremes = tallies[0].extremes.copy()
        for tally in tallies:
            limbs[: len(tally.limbs)] += tally.limbs
            np.maximum(extremes, tally.extremes, out=extremes)
        return Tally(limbs, extremes)

    @staticmethod
    def concatenate(tallies: Sequence["Tally"]) -> "Tally":
        """One tally with the rows of all."""
        limbs = np.concatenate(alike([tally.limbs for tally in tallies]), axis=1)
        return Tally(limbs, np.concatenate([tally.extremes for tally in tallies]))

    def merged_by(self, key: Ints) -> tuple[Ints, "Tally"]:
        """Merges the rows that have the same key. Returns the distinct keys, rising, and a row for each."""
        if not len(key):
            return key, self
        order = np.argsort(key, kind="stable")
        starts, rows = _starts(key[order]), self.take(order)
        merged = Tally(np.add.reduceat(rows.limbs, starts, 1), np.maximum.reduceat(rows.extremes, starts))
        return key[order[starts]], merged

    def take(self, rows: Ints) -> "Tally":
        return Tally(self.limbs[:, rows], self.extremes[rows])

    def likely(self) -> "Tally":
        """The tally of the same windows, with their likely ranges as their bounds."""
        limbs = self.limbs.copy()
        limbs[..., LASTING] -= limbs[..., ROOM]
        limbs[..., ROOM] = 0
        return Tally(limbs, self.extremes).with_room(NO_ROOM)

    def roll(self, windows: int | Ints, channel: Ints, readings: int) -> Rolled:
        """The results for a span of `windows` windows. Those that the tally lacks are gaps.

        They are rounded to 2^-24, unless that would spoil them.
        """
        seen, leq, limits = self.extremes[:, SEEN], is_leq(channel), self.extremes[:, LIMITS] * SIDES
        given = seen, self.extremes[:, GAP_ROOM], windows, channel, readings
        with np.errstate(divide="ignore", invalid="ignore"):  # A faint energy rounds to zero.
            usual = roll(self.limbs[:USUAL_LIMBS].sum(0), *given)
        fine = roll(self.limbs.sum(0), *given) if len(self.limbs) > USUAL_LIMBS else usual
        mean, offsets = (np.rint(each * 2**24) / 2**24 for each in (usual.mean, usual.offsets))
        most = np.where(leq, energy(seen[:, 1]), seen.max(1))
        spoilt = fine.exact & (np.abs(mean - fine.mean) > SPOILT * np.where(leq, 10, most))
        precise = spoilt | ~fine.exact & (most > 0) & (most < TINY)
        return replace(
            fine,
            mean=np.where(precise, fine.mean, mean),
            offsets=np.where(precise[:, None, None], fine.offsets, offsets),
            version=with_base(fine.version),
            limits=limits,
        )

    def sums(self, rolled: Rolled, channel: Ints, readings: int, confidence: float) -> tuple[Floats, ...]:
        """The `sum` of each row of `rolled`, and the two ends of its bound.

        It adds the windows that have the row. A tally cannot tell whether the others are still to be
        published, or whether the sensor did not exist in them, so the bound reaches to both.
        """
        held = self.roll(np.maximum(self.limbs[0, :, WINDOWS], 1).astype(np.int64), channel, readings)
        ends = [end * np.rint(each.readings) for each in (held, rolled) for end in each.bound(confidence)]
        return rolled.mean * np.rint(held.readings), np.min(ends, 0), np.max(ends, 0)

    def by_readings_alone(
        self, at: Ints, mean: Floats, alone: Floats, share: Floats, channel: Ints
    ) -> "Tally":
        """Has `heard` take some part-filled windows by `alone`, in place of their `mean`.

        Each has its row `at`, and that `share` of its readings.
        """
        filled = share * np.where(is_leq(channel), energy(mean) - energy(alone), mean.astype(float) - alone)
        limbs = self.limbs.copy()
        for limb, terms in zip(limbs, limbs_of(filled, np.abs(filled) < SMALL), strict=False):
            np.add.at(limb[:, UNHEARD_TOTAL], at, terms)
        return Tally(limbs, self.extremes)

    def heard(self, channel: Ints, readings: int) -> tuple[Floats, Floats]:
        """For rows of sensors: the mean of their windows, weighted by the readings received, and those."""
        sums = self.limbs[..., [KNOWN, TOTAL, UNHEARD, UNHEARD_TOTAL]].sum(0).T
        count = sums[0] * readings - sums[2]
        mean = (sums[1] - sums[3]) * readings / np.maximum(count, 1)
        mean[is_leq(channel)] = decibels(mean[is_leq(channel)])
        return np.where(count > 0, mean, np.nan), count

    def to_bytes(self) -> bytes:
        limbs = trimmed(self.limbs) + 0.0  # No minus zero.
        head = MEANS_FORMAT if limbs[..., MEANS].any() else FORMAT if limbs[..., ROOM].any() else PLAIN_FORMAT
        limbs, extremes = limbs[..., : _SENT_TERMS[head]], self.extremes[:, : GAP_ROOM.start]
        if (self.extremes[:, GAP_ROOM] > NO_ROOM).any():
            head, extremes = GAP_ROOM_FORMAT + head, self.extremes
        return head + np.concatenate([[len(limbs)], limbs, extremes], axis=None).astype("<f8").tobytes()

    @classmethod
    def from_bytes(cls, data: bytes) -> "Tally":
        width = GAP_ROOM.start
        if data[: len(FORMAT)] == GAP_ROOM_FORMAT:
            data, width = data[len(FORMAT) :], GAP_ROOM.stop
        try:
            terms = _SENT_TERMS[bytes(data[: len(FORMAT)])]
            numbers = np.frombuffer(data, "<f8", offset=len(FORMAT))
            count = int(numbers[0])
            rows = (len(numbers) - 1) // (count * terms + width)
            stored, extremes = np.split(numbers[1:], [count * rows * terms])
            tally = cls.empty(rows, count)
            tally.limbs[..., :terms] = stored.reshape(count, rows, terms)
            tally.extremes[:, :width] = extremes.reshape(rows, width)
            return tally
        except (ValueError, LookupError) as error:
            raise Damaged("these bytes are not a tally of this release") from error


def roll(
    sums: Floats,
    extremes: Floats,
    room: Floats,
    windows: int | Ints,
    channel: Ints,
    readings: int,
    gap_share_max: float = GAP_SHARE_MAX,
) -> Rolled:
    """Makes results of summed `Samples.terms`, (rows, TERMS), and the maximum of `Samples.extremes`.

    `room` is as in `Rolled`.
    """
    sensors = np.maximum(sums[:, SENSORS], 1) * windows / np.maximum(sums[:, WINDOWS], 1)
    gap_share = 1 - sums[:, KNOWN] / sensors
    enough = np.maximum(gap_share, 1 - sums[:, KNOWN_WINDOWS] / windows) <= gap_share_max
    mean = sums[:, TOTAL] / np.where(enough, sums[:, KNOWN], np.nan)
    leq = is_leq(channel)
    level = mean.copy()
    level[leq] = decibels(mean[leq])

    gap = gap_offsets(level, extremes, channel, room)
    gap[leq] = _energy_offsets(mean[leq], gap[leq])
    lasting = sums[:, LASTING].reshape(-1, 2, KNOTS) / sensors[:, None, None]
    # A window that could not be estimated is no surer than those that could.
    estimated = np.maximum(sums[:, KNOWN_WINDOWS] - sums[:, EXACT], 1) / windows
    np.maximum(gap, lasting / estimated[:, None, None], out=gap, where=room[..., None] > NO_ROOM)
    lasting += gap * gap_share[:, None, None]
    fleeting_variance = (
        FLEETING_CORRELATION * sums[:, FLEETING] ** 2 + (1 - FLEETING_CORRELATION) * sums[:, FLEETING_SQUARED]
    ) / sensors**2
    offsets = np.sqrt(lasting**2 + fleeting_variance[:, None, None] * KNOT_Z**2)
    observed, inexact = sums[:, COUNT] / (sensors * readings), windows - sums[:, EXACT]
    ratio = 1 + SIDES[:, None] * offsets[leq] / mean[leq, None, None]
    unheard = np.maximum(1 - observed, gap_share) * log(np.maximum(inexact, 1.0))
    ratio[:, 1] += unheard[leq, None] * BURST_ROOM
    offsets[leq] = np.abs(decibels(np.maximum(ratio, 1e-6)))
    return Rolled(
        mean=level,
        offsets=offsets,
        exact=inexact == 0,
        readings=sensors * readings,
        observed=observed,
        suspect=sums[:, SUSPECT] > 0,
        version=sums[:, VERSION].astype(np.int64),
        room=room,
    )


def with_base(summed: Ints) -> Ints:
    """The version of a period whose windows' versions add up to `summed`."""
    return np.where(summed > 0, summed + VERSION_BASE, 0)


def gap_offsets(level: Floats, extremes: Floats, channel: Ints, room: Floats | float) -> Floats:
    """(rows, 2, KNOTS): how far the average of the windows that nobody saw may lie from `level`.

    Its standard deviation is the distance to the furthest window that was seen, plus the channel's reach.
    A gap at the end of a trend lies beyond everything seen, and 95% reaches twice as far.
    An unseen event may fill the gap, so at any confidence its `room` can take the place of the reach.
    """
    seen = np.clip(extremes - level[:, None] * SIDES, 0.0, GAP_SEEN_MAX[channel])
    sd = seen + GAP_REACH[channel] + GAP_REACH_SHARE[channel] * np.abs(level)[:, None]
    with_event = seen[:, :, None] * KNOT_Z + np.expand_dims(room, -1)
    return np.asarray(np.maximum(sd[:, :, None] * KNOT_Z, with_event))


def _means(block: Rows, rows: Ints | slice) -> Floats:
    return np.where(block.reason[rows] == Reason.KNOWN, block.mean[rows], np.nan)


def _starts(rising: Ints) -> Ints:
    """Where each run of equal entries begins."""
    return np.flatnonzero(np.diff(rising, prepend=rising[0] - 1))


def _energy_offsets(mean: Floats, offsets_db: Floats) -> Floats:
    return np.asarray(mean[..., None, None] * np.abs(energy(SIDES[:, None] * offsets_db) - 1))
