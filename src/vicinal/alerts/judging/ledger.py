"""The hourly averages that daily rules go by.

Days of windows take too long to read before a first verdict, and after a recut or an eviction they may not be
on this disk at all. So live blocks carry the hours: each one as soon as it is new or revised, and again every
few minutes. A verdict therefore rests only on what is committed with it or before it, and any replica that
has the last few minutes of blocks gives the same.

Of two tellings of an hour, that with more windows stands, or else that with later versions. Every replica
works hours out from its own windows: from memory as they close, and from the disk after late data.
"""

import time
from collections.abc import Callable, Iterator
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vicinal.alerts.history import History
from vicinal.alerts.judging.samples import Sample, level, linear, shared_places
from vicinal.alerts.judging.spans import Spans
from vicinal.alerts.judging.streaks import Days, Streak, days_at
from vicinal.alerts.judging.verdicts import Judge, windows_in
from vicinal.alerts.state import HOUR, SeriesIndex, Shares, State, Terms
from vicinal.core.arrays import Bools, Floats
from vicinal.core.bounds.events import whole_rooms
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import DERIVED_FROM
from vicinal.core.timing import HOUR_S, SPAN
from vicinal.results.rollup import SIDES

REPEAT_WINDOWS = 16, 180
"""An hour is carried again every half hour, within these limits. A starting evaluator reads further back."""
STEP_WINDOWS, STEP_S = 720, 1.0
"""How many are read between two live windows. A worker that is short of time gives them no longer."""

Hours = dict[int, NDArray[np.void]]
"""By each hour's last window: its `_KEPT` for each daily series."""
_STORED = list(HOUR.names or ())
_KEPT = np.dtype([*HOUR.descr, ("suspects", object)])
"""An `HOUR`, with the `Shares` of its `suspects_room` if those are known."""


class Carried(NamedTuple):
    """As `State.hours` and `State.hour_suspects`."""

    hours: tuple[tuple[int, bytes], ...] = ()
    suspects: tuple[tuple[int, int, Shares], ...] = ()


class Ledger:
    def __init__(self, judge: Judge, history: History | None) -> None:
        self._judge, self._history, self._timing = judge, history, judge.layout.timing
        self._keys = [_subject(*judge.keys[series]) for series in judge.daily.tolist()]
        self._span = windows_in(judge.layout, HOUR_S)
        self._repeat = int(np.clip(self._span // 2, *REPEAT_WINDOWS))
        rules = [judge.keys[series][0] for series in judge.daily.tolist()]
        self._rules = {each: slice(at := rules.index(each), at + rules.count(each)) for each in set(rules)}
        """Each daily rule's series, among those of all."""
        self._calendars = {terms.calendar for terms in self._rules if terms.calendar}
        self._asked: dict[Terms, object] = {}
        self._answers: dict[Terms, Spans] = {}
        """Each rule's last, which stands until an hour closes or changes."""
        self._muted = frozenset[str]()
        self._heeded: dict[int, tuple[NDArray[np.void], NDArray[np.void]]] = {}
        """Each hour as it was last used, and then without the room of those sensors."""
        self._newest = -1
        self._hours: Hours = {}
        self._carried: dict[int, int] = {}
        """For each hour, the newest committed block that had all that is known of it."""
        self._noted: set[int] = set()
        """The windows that have come since hours were last worked out from memory."""
        self._digests: dict[int, list[int | None]] = {}
        self._serials: dict[int, int] = {}
        """For each hour: the digests of its spans, and the sum of its serials, when it was last read."""
        self._reading: Iterator[None] | None = None
        self.is_behind = history is not None
        """Whether the last look at the disk found hours to read, so that there may be more."""

    @property
    def unread(self) -> list[tuple[int, int]]:
        """The first and last window of each hour that may have changed, and has yet to be read again."""
        lasts = self._wanted(self._newest) if self.is_behind and self._newest >= 0 else self._serials.keys()
        return [(last + 1 - self._span, last) for last in lasts - self._digests.keys()]

    def note(self, window: int, state: State | None) -> None:
        """Takes every committed block and revision, once the judge has."""
        self._noted.add(window)
        self._newest = max(self._newest, window)
        self.read_again(window)
        if state is None or state.index is None or not state.hours:
            return
        keys = (_subject(*key) for key in state.index.keys(state.rules) if key[0].is_daily)
        place = {key: at for at, key in enumerate(keys)}
        ours, theirs = shared_places([place.get(key, -1) for key in self._keys])
        shares = {(last, at): each for last, at, each in state.hour_suspects}
        for last, data in state.hours:
            told = self._blank()
            told[_STORED][ours] = np.frombuffer(data, HOUR)[theirs]
            told["suspects"][ours] = np.fromiter((shares.get((last, at)) for at in theirs.tolist()), object)
            self._set(last, _newer(told, self._hours.get(last)))
            if not _is_newer(self._hours[last], told).any():
                self._carried[last] = max(window, self._carried.get(last, -1))

    def read_again(self, window: int) -> None:
        """Marks the window's hour as unread. No digest on this disk covers a cell on other nodes."""
        for last in [last for last in self._digests if 0 <= last - window < self._span]:
            del self._digests[last]

    def hours_for(self, window: int, sample: Sample) -> Hours:
        """The hours for a block. It may yet lose the vote, so an hour that ends with it is not kept."""
        noted, self._noted = np.array(sorted(self._noted)), set()
        for last in self._wanted(newest := max(window, self._newest)):
            low, high = noted.searchsorted([last - self._span, last], "right")
            if (low < high or last not in self._hours) and last != window and self._judge.has_hour(last):
                self._add(last, self._worked_out(self._judge, last))
        blank = self._blank()
        hours = {last: self._hours.get(last, blank) for last in self._wanted(window)}
        if window in hours:
            hours[window] = _newer(hours[window], self._worked_out(self._judge, window, sample))
        oldest = min(self._wanted(newest - self._repeat))
        for kept in (self._hours, self._carried, self._digests, self._serials, self._heeded):
            for last in [last for last in kept if last < oldest]:
                del kept[last]
        return hours

    def to_carry(self, window: int, hours: Hours) -> Carried:
        """What the block carries of that window's `hours_for`."""
        stale = (last for last in sorted(hours) if not 0 < window - self._carried.get(last, 0) < self._repeat)
        due = [last for last in stale if hours[last]["version"].any()]
        shares = ((last, *each) for last in due for each in enumerate(hours[last]["suspects"]) if each[1])
        return Carried(tuple((last, _stored(hours[last]).tobytes()) for last in due), tuple(shares))

    def spans(self, window: int, kept: Hours, simulated: Bools, muted: frozenset[str]) -> Spans:
        """The daily series' spans. Each uses real hours or made-up ones, as its present readings are."""

        def counts(sensor: str) -> bool:
            return not sensor or (sensor not in muted and sensor in self._judge.layout.city.sensor_index)

        if muted != self._muted:
            self._muted, self._heeded = muted, {}
        leq = is_leq(self._judge.channel[self._judge.daily])
        for last, hour in kept.items():
            if last not in self._heeded or self._heeded[last][0] is not hour:
                self._heeded[last] = hour, _with_room_for(counts, hour, leq)
        hours = {last: self._heeded[last][1] for last in kept}
        found = Spans.blank(len(self._keys))
        for terms, own in self._rules.items():
            assert terms.calendar is not None
            days = days_at(terms.calendar, self._timing, window)
            data = b"".join(hours[last][own].tobytes() for last in days.hours)
            if self._asked.get(terms) != (asked := (days, data, simulated[own].tobytes())):
                given = np.frombuffer(data, HOUR).reshape(len(days.hours), -1).copy()
                given["mean"][given["simulated"] != simulated[own]] = np.nan
                kinds = self._judge.layout.kinds
                channel = DERIVED_FROM[0] if kinds[terms.channel].derived else terms.channel
                streak = Streak(terms, channel, whole_rooms(kinds)[terms.channel])
                self._answers[terms] = _streak_spans(terms, streak, days, given)
                self._asked[terms] = asked
            found.put(own, self._answers[terms])
        return found._replace(simulated=simulated)

    def read_on(self, for_s: float) -> None:
        """Between windows: reads a bounded share of the hours that have changed on the disk."""
        if self._history and self._newest >= 0:
            reading, self._reading = self._reading or self._read(self._history), None
            count, until_s = 0, time.monotonic() + max(for_s, STEP_S)
            for count, _ in enumerate(reading, 1):
                if count == STEP_WINDOWS or time.monotonic() > until_s:
                    self._reading = reading
                    break
            self.is_behind = count > 0

    def _read(self, history: History) -> Iterator[None]:
        """Yields after each window."""
        digests, judge = history.digests(), self._judge
        daily = [terms.is_daily for terms in judge.rules]
        index = SeriesIndex(judge.index.districts, tuple(compress(judge.index.places, daily)))
        for last in sorted(self._wanted(self._newest), reverse=True):
            first = last + 1 - self._span
            own = [digests.get(span) for span in range(first // SPAN, last // SPAN + 1)]
            if own == self._digests.get(last):
                continue
            while (serials := sum(history.serials(first, last + 1).values())) != self._serials.get(last, 0):
                afresh = Judge(judge.layout, tuple(compress(judge.rules, daily)), index)
                for summary, layout in history.summaries(first, last + 1, loaded=True):
                    afresh.note(summary.window, afresh.sampler.sample(summary, layout))
                    yield
                self._add(last, self._worked_out(afresh, last))
                self._serials[last] = serials
            self._digests[last], self._serials[last] = own, serials

    def _wanted(self, window: int) -> set[int]:
        return {last for each in self._calendars for last in days_at(each, self._timing, window).hours}

    def _worked_out(self, judge: Judge, last: int, sample: Sample | None = None) -> NDArray[np.void]:
        spans, hour = judge.hour(last, sample), self._blank()
        for name in _STORED:
            hour[name] = getattr(spans, name)
        if np.nan_to_num(spans.suspects_room).any():
            hour["suspects"] = np.fromiter(judge.hour_suspects(last, sample), object)
            # An hour serves rules on either side of their thresholds.
            hour["offsets"][spans.outvoted] += spans.suspects_room[spans.outvoted, :, None]
        unknown = ~spans.may_be_under | np.isnan(spans.mean)
        hour["mean"][unknown], hour["offsets"][unknown], hour["suspects_room"][unknown] = np.nan, 0, 0
        return hour

    def _add(self, last: int, hour: NDArray[np.void]) -> None:
        self._set(last, _newer(self._hours.get(last, hour), hour))

    def _set(self, last: int, hour: NDArray[np.void]) -> None:
        if last not in self._hours or _is_newer(hour, self._hours[last]).any():
            self._carried.pop(last, None)
        self._hours[last] = hour

    def _blank(self) -> NDArray[np.void]:
        hour = np.zeros(len(self._keys), _KEPT)
        hour["mean"] = np.nan
        return hour


def _subject(terms: Terms, district: str) -> tuple[str, int, str]:
    """What a series' hours are of. They outlive a change of its rule."""
    return district, terms.channel, terms.place


def _stored(hour: NDArray[np.void]) -> NDArray[np.void]:
    return np.asarray(hour[_STORED].astype(HOUR))


def _with_room_for(counts: Callable[[str], bool], hour: NDArray[np.void], leq: Bools) -> NDArray[np.void]:
    """Its `HOUR`, with room only for the suspects that still count: those neither muted nor retired."""
    stored = _stored(hour)
    for at, shares in enumerate(hour["suspects"]):
        if shares and len(left := [each[1:] for each in shares if counts(each[0])]) < len(shares):
            share, room = np.minimum(np.sum(left, axis=0), 1), stored["suspects_room"][at]
            believed, screened = linear(SIDES * room, leq[at]), linear(0 * room, leq[at])
            room[:] = np.abs(level(screened + share * (believed - screened), leq[at]))
    return stored


def _is_newer(one: NDArray[np.void], other: NDArray[np.void]) -> Bools:
    more = one["windows"] - other["windows"]
    return np.asarray(np.where(more, more, one["version"] - other["version"]) > 0)


def _newer(ours: NDArray[np.void], other: NDArray[np.void] | None) -> NDArray[np.void]:
    return ours if other is None else np.where(_is_newer(other, ours), other, ours)


def _streak_spans(terms: Terms, streak: Streak, days: Days, hours: NDArray[np.void]) -> Spans:
    """`hours` is (those of `days`, the rule's districts)."""

    def value(means: Floats) -> tuple[Floats, Floats]:
        return streak.value(
            days, dict(zip(days.hours, zip(means, hours["offsets"], strict=True), strict=True))
        )

    found = Spans.blank(hours.shape[1])
    found.mean[:], found.offsets[:] = found.results[:], found.results_offsets[:] = value(hours["mean"])
    found.observed[:] = hours["observed"].mean(0)
    found.may_be_under[:] = found.may_be_over[:] = True
    if (room := hours["suspects_room"][..., 0] * -1 if terms.below else hours["suspects_room"][..., 1]).any():
        believed = value(hours["mean"] + room)[0]
        found.suspects_room[:] = np.abs(np.nan_to_num(believed, nan=terms.threshold) - found.mean)[:, None]
    return found
