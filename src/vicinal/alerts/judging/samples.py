"""What one window adds to the rules' averages, and how well it saw each district.

A rule goes by the screened value. Where that is unknown, or may rest on made-up readings, it falls back on
the mean of the sensors that are current, with a wide bound. So smoke is still told of while the estimator is
learning or overloaded.
"""

from dataclasses import dataclass, replace
from weakref import WeakKeyDictionary

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.events import whole_rooms
from vicinal.core.bounds.spread import KNOT_Z
from vicinal.core.quantities.channels import is_leq
from vicinal.core.settings.layout import Layout
from vicinal.results import rollup
from vicinal.results.block import Cause, Heard, Summary, View
from vicinal.results.derived import measured
from vicinal.screening.buddy import DEAD

HEARD_SHARE_MIN = 0.75
"""Of a row's sensors. With fewer, their mean can warn, but decides nothing."""

DARK_SHARE = 0.75
"""A district is dark when more of its sensors than this are overdue."""
DRIFT_S = 900
"""A sensor may wander as far as a gap's reach in this long, so a reading that stands for less errs less."""

# The columns after those of `rollup`.
SEEN, GLIMPSED, SIMULATED, READ_KNOWN, READ_TOTAL = range(rollup.TERMS, rollup.TERMS + 5)
"""A window is *seen* if its value can be relied on, and *glimpsed* if it has one from too few sensors."""
HEARD, HEARD_TOTAL, HELD = range(READ_TOTAL + 1, READ_TOTAL + 4)
"""The sound sensors that gave a reading, the sum of those, and the slow ones whose last reading stands in."""
ODD, REMOTE, REWIRED = (slice(HELD + at, HELD + at + 2) for at in (1, 3, 5))
"""`Heard.odd`; the room for remote gateways' leaps; and whether the window doubts a gateway's leap."""
PULL, FRESH_PULL = slice(REWIRED.stop, REWIRED.stop + 2), slice(REWIRED.stop + 2, REWIRED.stop + 4)
"""How far the suspects would lower and raise the sum of the row's sensors; and those that gave a reading."""
SUSPECTS_HEARD = FRESH_PULL.stop
SUSPECTS = slice(PULL.start, SUSPECTS_HEARD + 1)
"""All the columns that suspects add to."""
POLL = slice(SUSPECTS.stop, SUSPECTS.stop + 4)
"""Sums over the readings of w, w times the value, w times its square, and w squared, where w is the number
of windows that a reading stands for."""
TERMS = POLL.stop

Suspect = tuple[int, str]
"""A row, and the id of a sensor that bears on it."""


@dataclass(frozen=True)
class Sample:
    """One summary, for the rows and districts that it shares with the sampler's layout."""

    rows: Ints
    """Places among the sampler's rows. The arrays before `districts` follow it."""
    terms: Floats
    extremes: Floats
    late: Bools
    """Whether it was revised."""
    awaited: Bools
    """Whether its sensors are slow, and enough of them are not overdue."""
    rapid: Bools
    """Whether its sensors keep up with the windows: some gave several readings, or most gave all theirs."""
    slow: Floats | None
    """`Heard.slow`, with places among `rows`."""
    deserted: Bools
    """Whether too many of its sensors are overdue, suspect or muted, as `DARK_SHARE` has it."""
    sound: Bools
    """Whether it has a reading of a sensor that is neither suspect nor muted."""
    unborn: Bools
    """Whether as many of its sensors have never been heard."""
    early: Bools
    """Whether its sensors are slow, and enough of them have yet to show their pace or to fall behind it."""
    suspects: dict[Suspect, Floats]
    """What each adds to the columns `SUSPECTS`, with places among the sampler's rows."""
    muted: frozenset[str]
    districts: Ints
    """Places among the sampler's districts. The rest follow it."""
    attended: Bools
    """Whether few enough of its sensors are overdue."""
    answered: Bools
    """The same, if those that have never been heard are overdue too."""
    reported: Bools
    """Whether any of its gateways did."""
    current: Bools
    """Whether it has a sound reading, or enough slow sensors whose next is not yet due."""
    observed: Floats
    any_late: Bools
    all_simulated: Bools

    def terms_over(self, span: int) -> Floats:
        """The terms for an average of so many windows, which is the most that a reading can stand for."""
        if self.slow is None:
            return self.terms
        place, windows, sensors, mean = self.slow.astype(np.float64)
        terms, more = self.terms.copy(), _poll_terms(sensors, mean, np.minimum(windows, span))
        np.add.at(terms[:, POLL], place.astype(int), more - _poll_terms(sensors, mean, 1.0))
        return terms


@dataclass(frozen=True)
class _Match:
    rows: Ints
    their_rows: Ints
    districts: Ints
    their_districts: Ints
    pair_row: Ints
    """With the next two: how many sensors of each of their district rows each gateway serves."""
    pair_gateway: Ints
    pair_size: Ints


class Sampler:
    def __init__(self, layout: Layout, rows: Ints) -> None:
        """`rows` are the layout's district rows that some rule watches."""
        keys = layout.published.keys
        self.districts = tuple(dict.fromkeys(district for district, _ in keys))
        self._keys = [keys[row] for row in rows.tolist()]
        self._matches: WeakKeyDictionary[Layout, _Match] = WeakKeyDictionary()

    def sample(self, summary: Summary, layout: Layout) -> Sample:
        summary = measured(summary, layout)
        match, read = self._match(layout), summary.districts
        silent = np.zeros(len(layout.city.gateway_ids), bool)
        silent[summary.silent_gateways] = True
        served = np.bincount(match.pair_row, match.pair_size * ~silent[match.pair_gateway])
        plain = ~is_leq(layout.total_channel)
        heard = summary.heard or Heard(np.zeros(len(plain), int), np.full(len(plain), np.nan), plain & False)
        missing, count = np.zeros((4, len(plain))), summary.view(View.SCREENED).count
        if heard.missing is not None:
            missing[: heard.missing.shape[1]] = heard.missing.T
        reports, readings, sound, sensors, revised, real, overdue, never, on_time = (
            np.bincount(layout.total_district, each * plain)[match.their_districts]
            for each in (
                served,
                read.count,
                count,
                layout.total_size,
                read.version > 1,
                ~heard.simulated,
                *missing[:3],
            )
        )
        rows, size = match.their_rows, layout.total_size
        current, mean = heard.sensors, heard.mean
        if heard.current is not None and heard.current_mean is not None:
            attended = served >= HEARD_SHARE_MIN * size
            current = np.where(attended, heard.current, current)
            mean = np.where(attended, heard.current_mean, mean)
        expected = np.maximum(current, heard.sensors + missing[2] * (served >= HEARD_SHARE_MIN * size))
        rapid = count > np.where(heard.sensors > 0, heard.sensors, size)
        rapid |= count >= HEARD_SHARE_MIN * size * layout.timing.readings
        terms, values = _terms(summary, heard, layout, rows, current[rows], mean[rows].astype(np.float64))
        at, names, pulls = _suspects(terms, summary, heard, layout, rows, values.mean)
        np.add.at(terms[:, SUSPECTS], at, pulls)
        muted = summary.suspects.row[summary.suspects.cause == Cause.MUTED.value]
        return Sample(
            match.rows,
            terms,
            values.extremes(),
            late=read.version[rows] > 1,
            awaited=((expected > heard.sensors) & (expected >= HEARD_SHARE_MIN * size))[rows],
            rapid=rapid[rows],
            slow=None if heard.slow is None else _among(heard.slow, rows, len(size)),
            deserted=(missing[0] > DARK_SHARE * size)[rows],
            sound=count[rows] > 0,
            unborn=(missing[1] > DARK_SHARE * size)[rows],
            early=((missing[3] > 0) & (heard.sensors + missing[2:].sum(0) >= HEARD_SHARE_MIN * size))[rows],
            suspects=dict(zip(zip(match.rows[at].tolist(), names, strict=True), pulls, strict=True)),
            muted=frozenset(layout.city.names(layout.row_sensor[muted])),
            districts=match.districts,
            attended=overdue <= DARK_SHARE * sensors,
            answered=overdue + never <= DARK_SHARE * sensors,
            reported=reports + readings > 0,
            current=(sound > 0) | (on_time >= (1 - DARK_SHARE) * sensors),
            observed=readings / (sensors * layout.timing.readings),
            any_late=revised > 0,
            all_simulated=real == 0,
        )

    def _match(self, layout: Layout) -> _Match:
        if layout not in self._matches:
            theirs = layout.published.row_of
            held = {district: layout.city.district_index[district] for district, _ in theirs}
            gateways = len(layout.city.gateway_ids)
            pairs = layout.row_total * gateways + layout.city.gateway[layout.row_sensor]
            pairs, sizes = np.unique(pairs[layout.row_is_member], return_counts=True)
            self._matches[layout] = _Match(
                *shared_places([theirs.get(key, -1) for key in self._keys]),
                *shared_places([held.get(district, -1) for district in self.districts]),
                pairs // gateways,
                pairs % gateways,
                sizes,
            )
        return self._matches[layout]


def _among(slow: Floats, rows: Ints, totals: int) -> Floats:
    place = np.full(totals, -1)
    place[rows] = np.arange(len(rows))
    places = place[slow[0].astype(int)]
    return np.vstack([places, slow[1:]])[:, places >= 0]


def _terms(
    summary: Summary, heard: Heard, layout: Layout, rows: Ints, current: Ints, mean: Floats
) -> tuple[Floats, rollup.Samples]:
    """`current` counts each row's sensors that can stand in for its result, and `mean` is theirs."""
    read, channel, size = summary.districts, layout.total_channel[rows], layout.total_size[rows]
    screened, sensors = summary.view(View.SCREENED), heard.sensors[rows]
    if heard.tainted is not None:
        read, screened = (
            replace(each, reason=np.where(heard.tainted, Reason.UNVOUCHED.value, each.reason))
            for each in (read, screened)
        )
    samples = rollup.Samples.of_districts(screened, rows)
    if not (seen := np.isfinite(samples.mean)).all():
        unsure = (size - current + (current - sensors) / np.sqrt(np.maximum(current, 1))) / size
        event = _diluted(whole_rooms(layout.kinds)[channel], 1 - current / size, channel)
        reach = np.maximum(_reach(mean, channel) * unsure[:, None, None], event[:, :, None])
        samples = rollup.Samples.of_districts(screened, rows, (mean, reach))
        seen = seen | (current >= HEARD_SHARE_MIN * size)
    terms = np.empty((len(rows), TERMS))
    terms[:, : rollup.TERMS] = samples.terms(channel, size, layout.timing.readings)
    terms[:, rollup.COUNT], terms[:, rollup.VERSION] = read.count[rows], read.version[rows]
    terms[:, rollup.SUSPECT] = read.suspect[rows]
    terms[:, SEEN], terms[:, GLIMPSED] = seen, np.isfinite(samples.mean) & ~seen
    terms[:, SIMULATED], terms[:, HEARD] = heard.simulated[rows], sensors
    as_read = np.where(read.reason[rows] == Reason.KNOWN.value, read.mean[rows], samples.mean)
    terms[:, READ_KNOWN] = np.isfinite(as_read)
    terms[:, READ_TOTAL] = np.nan_to_num(linear(as_read, is_leq(channel)))
    terms[:, HEARD_TOTAL] = sensors * np.nan_to_num(linear(heard.mean[rows], is_leq(channel)))
    terms[:, HELD] = current - sensors
    terms[:, SUSPECTS] = 0
    terms[:, ODD] = 0 if heard.odd is None else heard.odd[rows]
    remote = 0 if heard.remote is None else heard.remote[rows]
    terms[:, REMOTE], terms[:, REWIRED] = np.where(remote == terms[:, ODD], 0, remote), terms[:, ODD] > remote
    terms[:, POLL] = _poll_terms(sensors, np.nan_to_num(heard.mean[rows].astype(np.float64)), 1.0)
    return terms, samples


def _suspects(
    terms: Floats, summary: Summary, heard: Heard, layout: Layout, rows: Ints, mean: Floats
) -> tuple[Ints, list[str], Floats]:
    """Each unmuted suspect's place among the `rows`, its id, and what it adds to the columns `SUSPECTS`.

    Among slow sensors, one that is silent counts at its last reading.
    """
    suspects, place = summary.suspects, np.full(len(layout.total_size) + 1, -1)
    place[rows] = np.arange(len(rows))
    ours = np.flatnonzero(
        (place[layout.row_total[suspects.row]] >= 0) & (suspects.cause != Cause.MUTED.value)
    )
    if not len(ours):
        return ours, [], terms[:0, SUSPECTS]
    total, sensor = layout.row_total[suspects.row[ours]], layout.row_sensor[suspects.row[ours]]
    at, read, estimate = place[total], suspects.read[ours], suspects.estimate[ours]
    fresh, leq = np.isfinite(read), is_leq(layout.total_channel[total])
    if heard.made_up is not None:
        fresh &= heard.made_up[layout.city.gateway[sensor]] == heard.simulated[total]
    slow = np.isnan(read) & (4 * terms[at, HELD] >= layout.total_size[total])
    last_read = read if suspects.last_read is None else suspects.last_read[ours]
    read = np.select([fresh, slow], [read, last_read], np.nan)
    pull = linear(read, leq) - linear(np.where(np.isnan(estimate), mean[at], estimate), leq)
    pull = (np.nan_to_num(pull)[:, None] * rollup.SIDES).clip(0)
    # A dead or frozen value shows no change of the air, and outvotes no sound sensor.
    fresh &= ~np.isin(suspects.cause[ours], (Cause.SENTINEL, Cause.STUCK)) & ~np.isin(
        suspects.read[ours], DEAD
    )
    return at, layout.city.names(sensor), np.column_stack([pull, pull * fresh[:, None], fresh])


def with_remote(sums: Floats, last: Floats) -> None:
    """Once the `last` window doubts a remote gateway's leap, all that it has read since is doubted."""
    sums[:, ODD] += np.where(last[:, REWIRED] > 0, sums[:, REMOTE], 0)


def suspects_pull(sums: Floats, size: Floats) -> Floats:
    """(rows, 2): how much lower and higher the span's mean is if its suspects are right.

    The sensors that were heard may be the first to show a change, so they also count by their share of the
    readings.
    """
    readings = np.maximum(sums[:, HEARD] + sums[:, SUSPECTS_HEARD], 1)
    windows = np.maximum(sums[:, SEEN] + sums[:, GLIMPSED], 1)
    return np.maximum(sums[:, PULL] / (windows * size)[:, None], sums[:, FRESH_PULL] / readings[:, None])


def newest(sums: Floats, size: Floats, channel: Ints) -> Floats:
    """The mean of the span's readings, in the rows that mostly rest on older ones. Otherwise NaN."""
    slow = (2 * sums[:, HELD] >= size * sums[:, rollup.WINDOWS]) & (sums[:, HEARD] > 0)
    return level(sums[:, HEARD_TOTAL] / np.where(slow, sums[:, HEARD], np.nan), is_leq(channel))


def _poll_terms(sensors: Floats | Ints, mean: Floats, windows: Floats | float) -> Floats:
    weight = sensors * windows
    return np.column_stack([weight, weight * mean, weight * mean**2, weight * windows])


def polled(
    sums: Floats,
    span: int,
    window_s: int,
    size: Floats,
    channel: Ints,
    event: Floats,
    rolled: Floats,
    rolled_offsets: Floats,
) -> tuple[Bools, Floats, Floats]:
    """The rows whose span is a poll of slow sensors, and for those the readings' mean and its offsets.

    Few such sensors report in any window, so each window's estimate lags by minutes. But over a span in which
    most have reported, the readings themselves are a fair sample of the average, if each sensor counts once.
    The more sensors it lacks, the further its bound reaches toward the `rolled` mean of the windows' results.
    Sensors that are overdue have room for an unseen `event`, which is (rows, 2).
    It need reach no further than their own bound, plus the distance between the two means.
    """
    unheard = 1 - sums[:, POLL.start] / (span * size)
    chosen = (unheard <= 1 - HEARD_SHARE_MIN) & (sums[:, HEARD] <= size * sums[:, rollup.WINDOWS] / 4)
    chosen &= ~is_leq(channel)
    (weight, total, squares, weight_squares), unheard = sums[chosen, POLL].T, unheard[chosen].clip(0)
    mean, count = total / weight, (weight**2 / weight_squares)[:, None, None]
    spread = np.maximum(squares / weight - mean**2, 0)[:, None, None] * KNOT_Z**2
    reach = _reach(mean, channel[chosen])
    apart = np.nan_to_num((rolled[chosen] - mean)[:, None] * rollup.SIDES).clip(0) / (1 - HEARD_SHARE_MIN)
    room = np.maximum(reach, apart[:, :, None]) * unheard[:, None, None]
    overdue = 1 - sums[chosen][:, [HEARD, HELD]].sum(1) / (size * sums[:, rollup.WINDOWS])[chosen]
    room = np.maximum(room, (event[chosen] * np.minimum(overdue, unheard)[:, None])[:, :, None])
    enough = rolled_offsets[chosen] + np.abs(rolled[chosen] - mean)[:, None, None]
    drift = np.minimum(1 / count, (weight_squares / weight * window_s / DRIFT_S)[:, None, None])
    return chosen, mean, np.fmin(np.sqrt(spread / count + reach**2 * drift) + room, enough)


def _diluted(event: Floats, share: Floats, channel: Ints) -> Floats:
    """(rows, 2): how far an event on this share of the sensors lowers and raises their mean."""
    leq, share = is_leq(channel)[:, None], share.clip(0)[:, None]
    return np.abs(level(share * linear(rollup.SIDES * event, leq) + (1 - share) * leq, leq))


def _reach(mean: Floats, channel: Ints) -> Floats:
    """How far sensors that were not heard may lie from the others' `mean`, if nothing unseen happens."""
    return rollup.gap_offsets(mean, mean[:, None] * rollup.SIDES, channel, rollup.NO_ROOM)


def linear(values: Floats, leq: Bools | bool) -> Floats:
    """Decibels become energy, which can be averaged."""
    return np.where(leq, 10 ** (np.minimum(values, 300.0, dtype=np.float64) / 10), values)


def level(values: Floats, leq: Bools | bool) -> Floats:
    return np.where(leq, 10 * np.log10(np.maximum(values, 1e-30)), values)


def shared_places(found: list[int]) -> tuple[Ints, Ints]:
    """The places that are not -1, and what they hold."""
    theirs = np.array(found, dtype=np.int64)
    return np.flatnonzero(theirs >= 0), theirs[theirs >= 0]
