"""What one window adds to the rules' averages, and how well it saw each district.

A rule goes by the screened value. Where that is unknown it falls back on the mean of the sensors that were
heard, with a wide bound, so that smoke is still told of while the estimator is learning or overloaded.
"""

from dataclasses import dataclass
from weakref import WeakKeyDictionary

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.channels import is_leq
from vicinal.core.estimates import Reason
from vicinal.core.layout import Layout
from vicinal.core.spread import KNOT_Z
from vicinal.results import rollup
from vicinal.results.block import Summary, View

HEARD_SHARE_MIN = 0.75
"""Of a row's sensors. With fewer, their mean can warn, but decides nothing."""

# The columns after those of `rollup`.
SEEN, GLIMPSED, IDLE, READ_KNOWN, READ_TOTAL = range(rollup.TERMS, rollup.TERMS + 5)
"""A window is *seen* if its value can be relied on, and *glimpsed* if it has one from too few sensors. It is
*idle* if it has none although its gateways reported, as between the readings of slow or late sensors."""
HEARD, HEARD_TOTAL, HEARD_SQUARES, REPEATS, UNSERVED = range(READ_TOTAL + 1, READ_TOTAL + 6)
"""Sensors heard, sums of their mean, their readings beyond one each, and the share with no gateway."""
TERMS = UNSERVED + 1


@dataclass(frozen=True)
class Sample:
    """One summary, for the rows and districts that it shares with the sampler's layout."""

    rows: Ints
    """Places among the sampler's rows. The next four follow it."""
    terms: Floats
    extremes: Floats
    simulated: Bools
    rapid: Bools
    """Whether its sensors keep up with the windows: some gave several readings, or most gave all theirs."""
    districts: Ints
    """Places among the sampler's districts. The next three follow it."""
    reported: Bools
    """Whether any of its gateways did."""
    observed: Floats
    any_simulated: Bools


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
        keys = row_keys(layout)
        self.districts = tuple(dict.fromkeys(district for district, _ in keys))
        self._keys = [keys[row] for row in rows.tolist()]
        self._matches: WeakKeyDictionary[Layout, _Match] = WeakKeyDictionary()

    def sample(self, summary: Summary, layout: Layout) -> Sample:
        match, read = self._match(layout), summary.districts
        silent = np.zeros(len(layout.city.gateway_ids), bool)
        silent[summary.silent_gateways] = True
        served = np.bincount(match.pair_row, match.pair_size * ~silent[match.pair_gateway])
        plain = ~is_leq(layout.total_channel)
        made_up = summary.heard.simulated if summary.heard else np.zeros(len(plain), bool)
        reports, readings, sensors, fed = (
            np.bincount(layout.total_district, each * plain)[match.their_districts]
            for each in (served, read.count, layout.total_size, made_up)
        )
        rows = match.their_rows
        terms, extremes = _terms(summary, layout, rows, served[rows] / layout.total_size[rows])
        reported, observed = reports + readings > 0, readings / (sensors * layout.timing.readings)
        count, size = summary.view(View.SCREENED).count[rows], layout.total_size[rows]
        rapid = count > (summary.heard.sensors[rows] if summary.heard else size)
        rapid |= count >= HEARD_SHARE_MIN * size * layout.timing.readings
        return Sample(
            match.rows, terms, extremes, made_up[rows], rapid, match.districts, reported, observed, fed > 0
        )

    def _match(self, layout: Layout) -> _Match:
        if layout not in self._matches:
            theirs = {key: row for row, key in enumerate(row_keys(layout))}
            held = {district: layout.city.district_index[district] for district, _ in theirs}
            gateways = len(layout.city.gateway_ids)
            pairs = layout.row_total * gateways + layout.city.gateway[layout.row_sensor]
            pairs, sizes = np.unique(pairs, return_counts=True)
            self._matches[layout] = _Match(
                *shared_places([theirs.get(key, -1) for key in self._keys]),
                *shared_places([held.get(district, -1) for district in self.districts]),
                pairs // gateways,
                pairs % gateways,
                sizes,
            )
        return self._matches[layout]


def _terms(summary: Summary, layout: Layout, rows: Ints, served: Floats) -> tuple[Floats, Floats]:
    """`served` is the share of each row's sensors whose gateway reported."""
    read, channel, size = summary.districts, layout.total_channel[rows], layout.total_size[rows]
    samples = rollup.Samples.of_districts(summary.view(View.SCREENED), rows)
    seen, attended = np.isfinite(samples.mean), served >= HEARD_SHARE_MIN
    if summary.heard and not seen.all():
        heard, mean = summary.heard.sensors[rows], summary.heard.mean[rows].astype(np.float64)
        unheard = (1 - heard / size)[:, None, None]
        reach = rollup.gap_offsets(mean, mean[:, None] * rollup.SIDES, channel) * unheard
        samples = rollup.Samples.of_districts(summary.view(View.SCREENED), rows, (mean, reach))
        slow = attended & (samples.count == heard) & (layout.timing.readings > 1)
        seen = seen | ((heard > 0) & (slow | (heard >= HEARD_SHARE_MIN * size)))
    valued = np.isfinite(samples.mean)
    terms = np.empty((len(rows), TERMS))
    terms[:, : rollup.TERMS] = samples.terms(channel, size, layout.timing.readings)
    terms[:, rollup.COUNT], terms[:, rollup.VERSION] = read.count[rows], read.version[rows]
    terms[:, rollup.SUSPECT] = read.suspect[rows]
    terms[:, SEEN], terms[:, GLIMPSED] = seen, valued & ~seen
    terms[:, IDLE] = ~valued & attended & (read.count[rows] == 0)
    as_read = np.where(read.reason[rows] == Reason.KNOWN.value, read.mean[rows], samples.mean)
    terms[:, READ_KNOWN] = np.isfinite(as_read)
    terms[:, READ_TOTAL] = np.nan_to_num(linear(as_read, is_leq(channel)))
    terms[:, HEARD:] = 0
    if summary.heard:
        heard, mean = summary.heard.sensors[rows], np.nan_to_num(summary.heard.mean[rows].astype(np.float64))
        terms[:, HEARD:] = np.column_stack(
            [heard, heard * mean, heard * mean**2, samples.count - heard, 1 - served]
        )
    return terms, samples.extremes()


def polled(sums: Floats, size: Ints, channel: Ints) -> tuple[Bools, Floats, Floats]:
    """The rows whose span is a poll of slow sensors, and for those the readings' mean and its offsets.

    Few such sensors report in any window, so each window's estimate lags by minutes. But over a span in which
    most have reported, the readings themselves are a fair sample of the average.
    """
    count, windows = sums[:, HEARD], np.maximum(sums[:, rollup.WINDOWS], 1)
    unserved = sums[:, UNSERVED] / windows
    chosen = (
        (HEARD_SHARE_MIN * size <= count) & (count <= size * windows / 4) & (sums[:, REPEATS] <= count / 10)
    )
    chosen &= (unserved <= 1 - HEARD_SHARE_MIN) & ~is_leq(channel)
    count, sums, unserved = count[chosen], sums[chosen], unserved[chosen, None, None]
    mean = sums[:, HEARD_TOTAL] / count
    spread = np.maximum(sums[:, HEARD_SQUARES] / count - mean**2, 0)[:, None, None] * KNOT_Z**2
    reach = rollup.gap_offsets(mean, mean[:, None] * rollup.SIDES, channel[chosen])
    return chosen, mean, np.sqrt((spread + reach**2) / count[:, None, None]) + reach * unserved


def linear(values: Floats, leq: Bools | bool) -> Floats:
    """Decibels become energy, which can be averaged."""
    return np.where(leq, 10 ** (np.minimum(values, 300.0, dtype=np.float64) / 10), values)


def level(values: Floats, leq: Bools | bool) -> Floats:
    return np.where(leq, 10 * np.log10(np.maximum(values, 1e-30)), values)


def row_keys(layout: Layout) -> list[tuple[str, int]]:
    """The district id and channel of each district row."""
    ids = layout.city.district_ids
    rows = zip(layout.total_district.tolist(), layout.total_channel.tolist(), strict=True)
    return [(ids[district], channel) for district, channel in rows]


def shared_places(found: list[int]) -> tuple[Ints, Ints]:
    """The places that are not -1, and what they hold."""
    theirs = np.array(found, dtype=np.int64)
    return np.flatnonzero(theirs >= 0), theirs[theirs >= 0]
