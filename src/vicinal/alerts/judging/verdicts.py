"""Whether each district is over, under or undecided for each rule, and how likely it is to be over.

An average goes on over a gap with the windows that exist, and its bound has room for the rest. That is
enough to be over. To be under, nearly all of the span must have been seen.

Where the evidence disagrees, the bound reaches each view of it, and so the verdict is undecided. The views
are the screened value with and without its doubtful sensors, the suspects' own readings, and among slow
sensors a poll of their readings, the newest of those, and the district's own results.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import compress

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtr

from vicinal.alerts.judging import samples
from vicinal.alerts.judging.average import Average
from vicinal.alerts.judging.samples import Sample, shared_places
from vicinal.alerts.judging.spans import Spans, derived_spans
from vicinal.alerts.judging.watches import Watch, WatchSampler, unshown
from vicinal.alerts.state import JUDGED, SeriesIndex, Shares, State, Terms, Verdict
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.events import whole_rooms
from vicinal.core.bounds.spread import KNOT_Z, KNOTS, offsets_at
from vicinal.core.quantities.channels import is_leq, leq_channel, limits_of
from vicinal.core.quantities.kinds import DERIVED_FROM
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import AT, Rule
from vicinal.core.timing import FOREVER
from vicinal.results import rollup
from vicinal.results.block import Summary

CLEAR_CONFIDENCE = 0.99
"""At 95%, fires hidden in an outage gave false all-clears."""
GAP_S_MAX = 600
"""A span that lacks more than this, and more than a quarter of itself, has no average."""
LAG_S = 30
"""Readings may be this late without casting doubt on a verdict."""
AHEAD_CHANCE = 0.75
"""But estimates of the windows that are still awaited count, if they make a hazard this likely."""

SHARE_MIN = 0.002
"""Of the suspects' pull on an hour. The hour names those that have this much, so that a mute can act."""
_Z_STEPS = np.diff(KNOT_Z, prepend=0.0)


def terms_of(rule: Rule, layout: Layout) -> Terms:
    """A rule's terms for a layout. A kind in decibels is judged by its energy average."""
    spec = layout.kinds.named(rule.kind)
    return Terms(
        AT.join([rule.name, *rule.places]),
        leq_channel(spec.code) if spec.has_leq else spec.code,
        float(rule.threshold),
        rule.span_s,
        0 if rule.daily else rule.duration_s,
        rule.severity,
        rule.confidence,
        rule.below,
        rule.clear_s,
        rule.chance if rule.warn else None,
        (spec.name, spec.unit),
        rule.calendar,
    )


def index_of(layout: Layout, rules: Sequence[Terms], named: Sequence[Sequence[str]] = ()) -> SeriesIndex:
    """Lists the series. A rule watches the districts that have its kind: all, or its entry of `named`.

    A rule at a place has its series whatever the place's district has.
    """
    keys = layout.published.keys
    place = {name: i for i, name in enumerate(dict.fromkeys(name for name, _ in keys))}

    def watched(terms: Terms, only: Sequence[str]) -> Iterable[str]:
        if terms.place:
            return (name for name in only if name in place)
        return (name for name, channel in keys if channel == terms.channel and (not only or name in only))

    found = map(watched, rules, named or [()] * len(rules))
    return SeriesIndex(tuple(place), tuple(tuple(place[name] for name in names) for names in found))


def judge_of(layout: Layout, keys: Iterable[tuple[Terms, str]]) -> "Judge":
    """A judge of these rules in these districts, as far as the layout has them. Each question is put once."""
    first: dict[tuple[object, ...], Terms] = {}
    named: dict[Terms, list[str]] = {}
    for terms, district in keys:
        named.setdefault(first.setdefault(terms.question, terms), []).append(district)
    return Judge(layout, tuple(named), index_of(layout, tuple(named), list(named.values())))


def windows_in(layout: Layout, span_s: int) -> int:
    return max(1, -(-span_s // layout.timing.window_s))


@dataclass(frozen=True)
class Judgement:
    """One window's verdicts. Each array has an entry for each series."""

    judged: NDArray[np.void]
    as_read: Floats
    """NaN unless the span has a suspect reading."""
    worst: Floats
    """The end of the bound that is nearest the hazard, at the confidence that an all-clear needs."""
    gapped: Bools
    """Whether the span lacks a window."""
    simulated: Bools
    disputed: Bools
    """Whether its suspects alone keep it from being under, or would make its value over."""
    leeway: Floats
    """How far `worst` is from the hazard, if its suspects are right. NaN if too little was seen to tell."""

    def take_from(self, other: "Judgement", chosen: Bools) -> None:
        for name, column in vars(self).items():
            column[chosen] = vars(other)[name][chosen]


class Judge:
    """Rules that average over the same span share one `Average`."""

    def __init__(self, layout: Layout, rules: tuple[Terms, ...], index: SeriesIndex, memory: int = 0) -> None:
        """The hours of daily rules can be worked out again for `memory` windows, at least."""
        self.layout, self.rules, self.index = layout, rules, index
        self.keys = index.keys(rules)
        self.series_of = {(terms.name, name): series for series, (terms, name) in enumerate(self.keys)}
        self._watch([Watch(terms.place, name, terms.channel) for terms, name in self.keys])
        self.daily = np.flatnonzero([terms.is_daily for terms, _ in self.keys])
        """These series' averages are only the hours from which their `Ledger` makes days."""
        self.threshold = np.array([terms.threshold for terms, _ in self.keys])
        self.chance = np.array([terms.chance or np.nan for terms, _ in self.keys])
        self.side = np.array([-1.0 if terms.below else 1.0 for terms, _ in self.keys])
        self._weights = self._knot_weights(0.0)
        self._clear_weights = self._knot_weights(CLEAR_CONFIDENCE)
        spans = np.array([windows_in(layout, terms.average_s) for terms, _ in self.keys])
        holds = np.array([windows_in(layout, terms.duration_s) for terms, _ in self.keys])
        self.lag = windows_in(layout, LAG_S)
        """How many windows may be without readings because those come late."""
        self.channel = self.sampler.channel[self.series_row]
        self._limits = limits_of(layout.kinds)[self.channel].T
        self._averages: list[tuple[Average, Ints]] = []
        for span in np.unique(spans).tolist():
            chosen = np.flatnonzero(spans == span)
            summed = np.union1d(self.series_row[chosen], self.sources[:, chosen])
            hold = max(int(holds[chosen].max()), memory if np.isin(chosen, self.daily).any() else 0)
            average = Average(summed, len(self.rows), span, self.lag, hold)
            self._averages.append((average, chosen))
        self.hold = int(holds.max(initial=0))
        self.span = int(spans.max(initial=1))
        self.reach = max((average.reach for average, _ in self._averages), default=1)
        """How many windows a verdict can depend on."""

    def _watch(self, watches: list[Watch]) -> None:
        """Lists the rows to sample, given what each series watches."""
        kinds = self.layout.kinds
        sources = [
            [each._replace(channel=channel) if kinds[each.channel].derived else each for each in watches]
            for channel in DERIVED_FROM
        ]
        self.sampler = WatchSampler(self.layout, [*watches, *sources[0], *sources[1]])
        self.rows = self.sampler.rows
        place = {watch: at for at, watch in enumerate(self.rows)}
        found = np.array([[place[watch] for watch in each] for each in (watches, *sources)], np.int64)
        self.series_row, self.sources = found[0], found[1:]
        """Places in `rows`: each series' own, and the two that it is derived from, or else its own twice."""
        self.is_watched = np.isin(range(len(place)), self.sources) & self.sampler.has_sensors
        """For each of `rows`, whether it is a district's own, with sensors, and some rule goes by it."""

    def note(self, window: int, sample: Sample) -> None:
        for average, _ in self._averages:
            average.note(window, sample)

    def remembers(self, window: int) -> bool:
        """Whether it has kept all that was noted of the windows that this one's verdicts depend on."""
        return all(average.remembers(window) for average, _ in self._averages)

    def has_hour(self, window: int) -> bool:
        """As `remembers`, for the `hour` that ends with this window."""
        return all(average.remembers(window) for average, series in self._averages if self.daily[0] in series)

    def hour(self, window: int, sample: Sample | None = None) -> Spans:
        """The spans of the `daily` series over the hour that ends with this window."""
        summed = [average.ending_with(window, sample)[0] for average, _ in self._averages]
        return self._spans(summed).take(self.daily)

    def hour_suspects(self, window: int, sample: Sample | None = None) -> list[Shares]:
        """For each of that `hour`'s spans, whose its `suspects_room` is."""
        average = next(average for average, series in self._averages if self.daily[0] in series)
        pulls: dict[int, dict[str, Floats]] = {}
        for (row, name), terms in average.suspects(window, sample).items():
            pulls.setdefault(int(average.rows[row]), {})[name] = terms[:2]
        sources = (dict.fromkeys(pair) for pair in self.sources.T[self.daily].tolist())
        return [tuple(share for row in rows for share in _shares(pulls.get(row, {}))) for rows in sources]

    def off(self, window: int) -> Bools:
        """Which series' rules do not apply to this window, as it starts outside their hours."""
        start_s = self.layout.timing.start_s(window)
        by_rule = [bool(terms.calendar and terms.calendar.is_off(start_s)) for terms in self.rules]
        return np.array(by_rule, bool).repeat(list(map(len, self.index.places)))

    def judge(self, window: int, sample: Sample | None = None, days: Spans | None = None) -> Judgement:
        """Judges a window by those that were noted. `sample` stands for this one, and is not kept.

        The `daily` series go by `days`, and without those are undecided. An average that reaches back before
        its rule's hours counts only as far as the windows within them bear it out.
        """
        found = self._judge_since(0, window, sample, days)
        for since, series in self._lately_begun(window).items():
            within = self._judge_since(since, window, sample, days)
            ours, theirs = found.judged, within.judged
            milder = ~(self.excess(theirs["mean"]) >= self.excess(ours["mean"])) & ~np.isnan(ours["mean"])
            milder = np.where(
                theirs["verdict"] == ours["verdict"], milder, theirs["verdict"] < ours["verdict"]
            )
            found.take_from(within, series & milder)
        off = self.off(window)
        found.judged["verdict"][off], found.judged["probability"][off] = Verdict.UNDER.value, np.nan
        found.disputed[off] = False
        return found

    def _lately_begun(self, window: int) -> dict[int, Bools]:
        """By the first window of their hours, the series whose averages reach back before it."""
        timing, began = self.layout.timing, np.zeros(len(self.rules), np.int64)
        for at, terms in enumerate(self.rules):
            hours = None if terms.is_daily else terms.calendar
            if hours and (began_s := hours.began_s(timing.start_s(window))):
                first = -timing.window_at(-began_s)
                began[at] = (
                    first if window - first + 1 < windows_in(self.layout, terms.average_s) + self.lag else 0
                )
        if not began.any():
            return {}
        began = began.repeat(list(map(len, self.index.places)))
        return {first: began == first for first in np.unique(began[began > 0]).tolist()}

    def _judge_since(self, since: int, window: int, sample: Sample | None, days: Spans | None) -> Judgement:
        spans = [average.ending_with(window, sample, since) for average, _ in self._averages]

        def judgement(which: int) -> Judgement:
            whole = self._spans([each[which] for each in spans], window + 1 - since if since else FOREVER)
            if len(self.daily):
                whole.put(self.daily, days or Spans.blank(len(self.daily)))
            return self._judgement(whole)

        present, arrived = judgement(0) if any(each[1:] for each in spans) else None, judgement(-1)
        if present:
            ahead = present.judged["probability"] >= AHEAD_CHANCE
            arrived.take_from(present, ahead & (arrived.judged["verdict"] != Verdict.OVER.value))
        return arrived

    def _spans(self, summed: list[tuple[Floats, Floats]], longest: int = FOREVER) -> Spans:
        """The span of each series, from the sums and extremes of each average, cut to `longest` windows."""
        whole = Spans.blank(len(self.keys))
        for (average, series), (sums, extremes) in zip(self._averages, summed, strict=True):
            rolled = self._roll(average, sums.copy(), extremes, span := min(average.windows, longest))
            whole.put(series, rolled.take(average.rows.searchsorted(self.series_row[series])))
            if len(derived := series[self.sources[0, series] != self.series_row[series]]):
                own, pair = (
                    average.rows.searchsorted(r[..., derived]) for r in (self.series_row, self.sources)
                )
                is_whole = sums[own, rollup.KNOWN_WINDOWS] == span
                given = self.channel[derived], rolled.take(own), rolled.take(pair), is_whole
                whole.put(derived, derived_spans(self.layout.kinds, *given))
        return whole

    def _judgement(self, whole: Spans) -> Judgement:
        judged, newest = np.empty(len(self.keys), JUDGED), whole.newest
        value, offsets = self._led_by_results(whole)
        # Where the suspects are the majority, they may as well be right that there is no hazard.
        toward = self.side[:, None] == rollup.SIDES
        room = whole.suspects_room * (toward | whole.outvoted[:, None])
        down, up = ((offsets * self._weights).sum(-1) + room).T
        judged["mean"], judged["observed"] = value, whole.observed
        judged["lo"] = np.maximum(value - down, np.minimum(value, self._limits[0]))
        judged["hi"] = np.minimum(value + up, np.maximum(value, self._limits[1]))
        # From here on, up is toward the hazard.
        offsets = np.where(self.side[:, None, None] > 0, offsets, offsets[:, ::-1])
        down, up = (offsets * self._weights).sum(-1).T
        excess, pull, back = self.excess(value), room[toward], room[~toward]
        sound, over = (-excess > up) & whole.may_be_under, (excess >= down + back) & whole.may_be_over
        under = sound & (-excess > up + pull)
        disputed = sound & ~under | (excess < 0) & (excess + pull >= 0)
        judged["verdict"] = Verdict.UNDECIDED.value + over.astype(int) - under
        # Newer readings that are over may be a hot spot or the first of a hazard, so the odds are even.
        # But they may be those of sensors that have since turned suspect, of which a notice tells.
        even = (self.excess(newest) >= 0) & ~disputed
        judged["probability"] = np.maximum(probability_over(excess, offsets), even / 2)
        worst = value + self.side * (offsets * self._clear_weights).sum(-1)[:, 1]
        leeway = np.where(whole.may_be_under, -self.excess(worst) - pull, np.nan)
        return Judgement(judged, whole.as_read, worst, whole.gapped, whole.simulated, disputed, leeway)

    def unshown(self, summary: Summary, judgement: Judgement) -> Floats:
        """For each series, how much nearer the hazard its `worst` is for its `Watched.unshown`.

        This window's stands for the whole span's. It may be far more, so it must leave this window's rest.
        """
        offsets = unshown(summary, self.layout, self.rows)[:, self.series_row]
        down, up = (offsets * self._clear_weights).sum(-1).transpose(2, 0, 1)
        room, rest = np.where(self.side > 0, up, down)
        spare = self.side * (judgement.worst - judgement.judged["mean"]) - rest
        return np.asarray(np.fmin(room, spare.clip(0)))

    def _led_by_results(self, rolled: Spans) -> tuple[Floats, Floats]:
        """The mean and offsets. Results that are over are not overridden by a poll that is not.

        They may lag behind it, or be the first to show a hazard. So they warn, and their bound takes in its.
        """
        led = (self.excess(rolled.results) >= 0) & (self.excess(rolled.mean) < 0)
        polled = rolled.offsets + ((rolled.mean - rolled.results)[:, None] * rollup.SIDES)[:, :, None]
        offsets = np.where(led[:, None, None], np.maximum(rolled.results_offsets, polled), rolled.offsets)
        return np.where(led, rolled.results, rolled.mean), offsets

    def excess(self, values: Floats, series: slice | int = slice(None)) -> Floats:
        """How far past their thresholds they are. One that equals it may be stored a hair short of it."""
        threshold = self.threshold[series]
        return np.asarray(self.side[series] * (values - threshold) + 2e-7 * np.abs(threshold))

    def match(self, state: State, layout: Layout) -> tuple[Ints, Ints]:
        """The series that put the same question as one of the state's, and which that is."""
        if (state.rules, state.index) == (self.rules, self.index):
            return np.arange(len(self.keys)), np.arange(len(self.keys))
        keys = (state.index or index_of(layout, state.rules)).keys(state.rules)
        theirs = {(terms.question, name): series for series, (terms, name) in enumerate(keys)}
        return shared_places([theirs.get((terms.question, name), -1) for terms, name in self.keys])

    def _roll(self, average: Average, sums: Floats, extremes: Floats, span: int) -> Spans:
        layout, channel = self.layout, self.sampler.channel[average.rows]
        # An edit may have changed the number of sensors within the span.
        size = np.maximum(sums[:, rollup.SENSORS], 1) / np.maximum(sums[:, rollup.WINDOWS], 1)
        readings = layout.timing.readings
        windows = np.maximum(span, sums[:, rollup.WINDOWS])
        observed = sums[:, rollup.COUNT] / (windows * size * readings)
        event = whole_rooms(layout.kinds)[channel]
        rolled = rollup.roll(sums[:, : rollup.TERMS], extremes, event, windows, channel, readings, 1 - 1e-9)
        seen, glimpsed = sums[:, samples.SEEN], sums[:, samples.GLIMPSED]
        unseen, allowed = span - seen, span * rollup.GAP_SHARE_MAX
        void = unseen - glimpsed > max(allowed, GAP_S_MAX // layout.timing.window_s)
        may_be_over = 3 * glimpsed <= seen
        may_be_under = may_be_over & (unseen <= max(allowed, LAG_S // layout.timing.window_s))
        known = np.where(sums[:, rollup.SUSPECT] > 0, sums[:, samples.READ_KNOWN], 0)
        as_read = samples.level(sums[:, samples.READ_TOTAL] / np.where(known, known, np.nan), is_leq(channel))
        mean, offsets = rolled.mean, self._possible(rolled, sums, size * windows, channel)
        if (odd := sums[:, samples.ODD]).any():
            offsets = (
                offsets + _room(mean, odd / np.maximum(seen + glimpsed, 1)[:, None], channel)[:, :, None]
            )
        results, results_offsets = np.where(void, np.nan, mean), offsets
        newest = samples.newest(sums, size, channel)
        offsets = np.maximum(offsets, (np.nan_to_num(newest - mean)[:, None] * rollup.SIDES)[:, :, None])
        if (sums[:, samples.POLL.start] > sums[:, samples.HEARD]).any():
            poll, *polled = samples.polled(
                sums, average.windows, layout.timing.window_s, size, channel, event, mean, results_offsets
            )
            mean[poll], offsets[poll] = polled
            void[poll], may_be_under[poll], may_be_over[poll], newest[poll] = False, True, True, np.nan
        room = _room(mean, samples.suspects_pull(sums, size), channel)
        mean = np.where(void, np.nan, mean)
        return Spans(
            mean,
            offsets,
            observed,
            as_read,
            may_be_under,
            may_be_over,
            results,
            results_offsets,
            room,
            newest,
            sums[:, rollup.WINDOWS] < span,
            sums[:, samples.SIMULATED] > 0,
            sums[:, rollup.WINDOWS],
            sums[:, rollup.VERSION],
            sums[:, samples.SUSPECTS_HEARD] >= np.maximum(sums[:, samples.HEARD], 1),
        )

    def _possible(self, rolled: rollup.Rolled, sums: Floats, size: Floats, channel: Ints) -> Floats:
        """The offsets, given that a window which nobody saw cannot lie outside its kind's range."""
        gap_share = 1 - sums[:, rollup.KNOWN] / size
        if not (gapped := (gap_share > 1e-9) & ~is_leq(channel)).any():
            return rolled.offsets
        seen = sums[:, rollup.LASTING].reshape(-1, 2, KNOTS) + sums[:, rollup.FLEETING, None, None] * KNOT_Z
        room = np.abs(limits_of(self.layout.kinds)[channel] - rolled.mean[:, None]) * gap_share[:, None]
        most = seen / size[:, None, None] + room[:, :, None]
        return np.where(gapped[:, None, None], np.minimum(rolled.offsets, most), rolled.offsets)

    def _knot_weights(self, least: float) -> Floats:
        by_rule = {terms: offsets_at(np.eye(KNOTS), max(least, terms.confidence)) for terms in self.rules}
        return np.array([by_rule[terms] for terms, _ in self.keys]).reshape(-1, 1, KNOTS)


def _shares(pulls: dict[str, Floats]) -> Shares:
    """Those that have little part in it go together, under no name."""
    if not pulls:
        return ()
    shares = np.array(list(pulls.values()))
    shares /= np.maximum(shares.sum(0), np.finfo(float).tiny)
    named = shares.max(1) >= SHARE_MIN
    names, kept = [*compress(pulls, named), ""], [*shares[named], shares[~named].sum(0)]
    return tuple((name, float(down), float(up)) for name, (down, up) in zip(names, kept, strict=True))


def _room(mean: Floats, shift: Floats, channel: Ints) -> Floats:
    """(rows, 2): a shift of the mean down and up, in its own unit. That of an Leq is given in energy."""
    leq, mean = is_leq(channel)[:, None], mean[:, None]
    return np.abs(samples.level(samples.linear(mean, leq) + shift * rollup.SIDES, leq) - mean) * (shift > 0)


def probability_over(excess: Floats, offsets: Floats) -> Floats:
    """Reads the bounds backwards: the confidence at which one would just reach the threshold.

    Bounds end at 99.9%, so only a value without error is surer than 0.9995.
    """
    reach = np.where(excess[:, None] >= 0, offsets[:, 0], offsets[:, 1])
    widths = np.maximum(np.diff(reach, prepend=0.0), 1e-12)
    z = np.clip((np.abs(excess)[:, None] - reach) / widths + 1, 0, 1) @ _Z_STEPS
    chance = ndtr(np.copysign(np.where(reach[:, -1] == 0, np.inf, z), excess))
    return np.where(np.isnan(excess), np.nan, chance)
