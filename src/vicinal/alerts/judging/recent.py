"""The last half hour or so of verdicts and of sight, from which hold times are counted.

Counting from the windows themselves, and not carrying a counter from block to block, gives the same
answer whichever replica built each window and in whatever order they were decided.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntFlag
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from vicinal.alerts.history import History
from vicinal.alerts.judging import samples
from vicinal.alerts.judging.samples import Sample
from vicinal.alerts.judging.verdicts import LAG_S, Judge, windows_in
from vicinal.alerts.state import SeriesIndex, State, Terms
from vicinal.core.arrays import Bools, Ints
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import FOREVER
from vicinal.results.block import CADENCE_S_MAX, Summary

DARK_AFTER_S = 60
ABSENT = 255
"""In place of a verdict: the rule or the district did not exist then."""
MISSING = 254
"""In place of a verdict: the window has not been noted."""


class Seen(IntFlag):
    """What a window showed of a district row."""

    NOTED = 1
    SEEN = 2
    AWAITED = 4
    """Its sensors are slow, and not overdue. Of a district: it is `Sample.current`."""
    READINGS = 8
    """It has a sound one. Of a district: a gateway reported."""
    RAPID = 16
    """Its sensors report in every window."""
    SIMULATED = 32
    LATE = 64
    ATTENDED = 128
    """Not too many of its sensors are overdue or unsound. A district is `SEEN` if so with the unheard too."""


@dataclass(frozen=True)
class Visibility:
    """How well the cell sees at the close of a window."""

    lacking: Bools
    """For each series."""
    dark: Bools
    bright: Bools
    """For each district: whether it has been out of sight for a minute, and whether in sight for one."""
    unread: Ints
    """For each series, how many windows have passed since one had a reading."""


class Told(NamedTuple):
    """What a window's block said of each series when it was first published."""

    verdicts: Ints
    filled: Bools
    """Whether it was filled in after later windows, so that nobody was told."""
    simulated: Bools
    changed: bool
    """As `may_differ`."""
    others: frozenset[tuple[Terms, str]]
    """The rules and districts that it judged, and that this judge does not."""


def may_differ(summary: Summary, state: State) -> bool:
    """Whether verdicts that rest on this window may have been made without all of it, or never told."""
    changed = not state.is_checkpoint or bool((summary.districts.version > 1).any())
    return changed and state.index is not None


@lru_cache(16)
def _unmatched(
    rules: tuple[Terms, ...], index: SeriesIndex, matched: tuple[int, ...]
) -> frozenset[tuple[Terms, str]]:
    keys = index.keys(rules)
    return frozenset(keys).difference(keys[series] for series in matched)


class Recent:
    """Rings, in which a window's place is its number modulo their length."""

    def __init__(self, judge: Judge, length: int, history: History | None) -> None:
        self.judge, self.length = judge, length
        since, self._first_window = (history.since, history.first_window) if history else ({}, 0)
        layout = judge.layout
        self._dark_after, self._lag = windows_in(layout, DARK_AFTER_S), windows_in(layout, LAG_S)
        self._cadence = max(windows_in(layout, CADENCE_S_MAX), 3)
        names = judge.sampler.districts
        place = {name: i for i, name in enumerate(names)}
        self._row_district = np.array([place[row.district] for row in judge.rows], int)
        self.series_district = self._row_district[judge.series_row]
        self._names = [*names, *sorted(since.keys() - place.keys())]
        """The judge's districts, and then those of the cell that have no sensors."""
        self._since = np.array([since.get(name, 0) for name in self._names])
        self._history = history
        self.oldest = FOREVER
        """Of all the windows that were noted. The site may have begun then."""
        self._windows = np.full(length, -1)
        self._verdicts = np.full((length, len(judge.keys)), ABSENT, np.uint8)
        self._marks = np.zeros((length, len(judge.keys)), np.uint8)
        self._filled = np.zeros((length, len(judge.keys)), bool)
        self._changed = np.zeros(length, bool)
        self._others: list[frozenset[tuple[Terms, str]]] = [frozenset()] * length
        self._rows = np.zeros((length, len(judge.rows)), np.uint8)
        self._held = np.zeros((length, len(self._names)), bool)
        self._districts = np.zeros((length, len(names)), np.uint8)

    def note(
        self, summary: Summary, layout: Layout, state: State | None, sample: Sample | None = None
    ) -> None:
        """Gives it to the judge too. A revision only ever sees more."""
        window, judge = summary.window, self.judge
        judge.note(window, sample := sample or judge.sampler.sample(summary, layout))
        self.oldest = min(self.oldest, window)
        if (slot := self._slot(window)) is None:
            return
        self._held[slot, sample.districts if window < self._first_window else slice(None)] = True
        self._rows[slot, sample.rows] &= ~Seen.SIMULATED.value & 255
        self._rows[slot, sample.rows] |= _row_flags(sample)
        self._districts[slot, sample.districts] |= _district_flags(sample)
        if state is None:
            return
        if self._history and window < self._first_window and not self._held[slot].all():
            # The block also speaks for its cell's districts that had no sensors then.
            mates = self._history.cellmates(layout.city.district_ids[layout.city.district[0]], window)
            self._held[slot] |= [name in mates for name in self._names]
        ours, theirs = judge.match(state, layout)
        if state.index is not None and len(theirs) < len(state.judged):
            others = _unmatched(state.rules, state.index, tuple(theirs.tolist()))
            self._others[slot] = self._others[slot] | others if self._others[slot] else others
        stayed = self._since[self.series_district[ours]] <= window
        ours, theirs = ours[stayed], theirs[stayed]
        self._verdicts[slot, ours] = state.judged["verdict"][theirs]
        self._marks[slot, ours] = np.frombuffer(state.marks, np.uint8)[theirs] if state.marks else 0
        self._changed[slot] |= may_differ(summary, state)
        self._filled[slot, ours] = not state.live

    def told(self, window: int) -> Told | None:
        """What was told of a window, or None if it has not been noted or has been forgotten."""
        if self._windows[slot := window % self.length] != window:
            return None
        simulated = _has(np.bitwise_or(*self._rows[slot, self.judge.sources]), Seen.SIMULATED)
        return Told(
            self._verdicts[slot], self._filled[slot], simulated, bool(self._changed[slot]), self._others[slot]
        )

    def before(self, window: int, proposed: Mapping[int, Ints]) -> tuple[Ints, Ints]:
        """The verdicts and the marks of the windows before this one, newest first: (windows, series).

        This replica's own `proposed` verdicts stand in for missing ones, but never count toward an ending.
        """
        slots, noted = self._back(window, self.length - 1)
        verdicts, marks = self._verdicts[slots], self._marks[slots]
        verdicts[~noted], marks[~noted] = ABSENT, 0
        lacking = self._lacking(window, self.length - 1)[: max(window - self.oldest, 0)]
        verdicts[: len(lacking)][lacking[:, self.series_district]] = MISSING
        for earlier, ours in proposed.items():
            if 0 <= (back := window - 1 - earlier) < len(noted) and not noted[back]:
                verdicts[back] = ours
        return verdicts, marks

    def missed(self, end: int, count: int) -> list[int]:
        """Which of so many windows before `end` have not been noted, newest first."""
        noted = self._back(end, min(count, self.length - 1, max(end - self.oldest, 0)))[1]
        return list((end - 1 - np.flatnonzero(~noted)).tolist())

    def lacks(self, end: int, count: int) -> bool:
        """Whether some district lacks one of so many windows before `end`."""
        return bool(self._lacking(end, count).any())

    def lacks_all(self, end: int, count: int) -> bool:
        """Whether some district is owed any of so many windows before `end`, and has none of them."""
        lacking = self._lacking(end, count).sum(axis=0)
        return bool(((lacking > 0) & (lacking == np.minimum(count, end - self._since))).any())

    def lacks_among(self, end: int, count: int, wanted: Mapping[str, range]) -> bool:
        """As `lacks`, but only of the windows that are `wanted` for a district."""
        lacking = np.argwhere(self._lacking(end, count)).tolist()
        return any(end - 1 - back in wanted.get(self._names[district], ()) for back, district in lacking)

    def _lacking(self, end: int, count: int) -> Bools:
        """(windows, districts), newest first."""
        slots, noted = self._back(end, count)
        owed = np.arange(end - 1, end - 1 - count, -1)[:, None] >= self._since
        return np.asarray(owed & ~(noted[:, None] & self._held[slots]))

    def visibility(self, window: int, sample: Sample) -> Visibility:
        """Silence is counted in windows that were noted, so that a gap alone makes nothing dark."""
        slots, noted = self._back(window, self._cadence)
        rows = np.vstack([_row_flags(sample), self._rows[slots[noted]]])
        districts = np.vstack([_district_flags(sample), self._districts[slots[noted]]])
        read = _has(rows, Seen.READINGS)
        for sign in (Seen.READINGS, Seen.ATTENDED, Seen.SEEN):
            rows, districts = (_on_their_way(flags, self.judge.lag, sign) for flags in (rows, districts))
        districts = _on_their_way(districts, self.judge.lag, Seen.AWAITED)
        (lacking, dark, bright), sources = self._darkness(rows, districts, sample), self.judge.sources
        unread = np.where(read.any(0), read.argmax(0), self.length)
        return Visibility(np.logical_or(*lacking[sources]), dark, bright, unread[sources].max(0))

    def _darkness(self, rows: Ints, districts: Ints, sample: Sample) -> tuple[Bools, Bools, Bools]:
        """`Visibility.lacking`, `dark` and `bright`, from flags that go back from the present window."""
        minute, lag, district_of = self._dark_after, self._lag, self._row_district
        reported, seen = _has(districts, Seen.READINGS), _has(rows, Seen.SEEN)
        rapid = _has(rows, Seen.RAPID).any(0)
        # A few slow sensors earn no patience for a row whose others are overdue.
        hurried = rapid | ((thin := _since(rows, _has(rows, Seen.ATTENDED))) >= minute)
        patience = np.where(hurried, minute, self._cadence)
        deserted = _since(districts, _has(districts, Seen.ATTENDED))
        overdue = ~_has(rows[0], Seen.AWAITED)
        silent, unseen = _since(districts, reported), _since(rows, seen) * overdue
        unread = _since(rows, seen & _has(rows, Seen.READINGS)) * overdue
        blind = 2 * unread >= patience
        lacking = (np.maximum(silent, deserted)[district_of] >= lag) | (thin >= lag) | blind

        # Where only slow sensors have been heard so far, a district may not have had its turn yet.
        own, unreported = self.judge.is_watched, ~reported.any(0)
        awaited = unreported & (_has(rows, Seen.READINGS).any() and not rapid.any())
        early = np.isin(range(len(silent)), np.setdiff1d(district_of[own], district_of[own & ~sample.early]))
        dark = (silent >= np.where(awaited, self._cadence, minute)) & ~(awaited & early) | (
            deserted >= minute
        )
        dark[district_of[own & ((thin >= minute) | (unseen >= patience) & (rapid | ~sample.early))]] = True
        dark &= len(rows) > 1  # A site's first window began before its gateways did.

        bright = (reported & _has(districts, Seen.SEEN))[:minute].all(0) & _has(districts[0], Seen.AWAITED)
        patchy = hurried & ~_has(rows[:minute], Seen.SEEN | Seen.AWAITED).all(0)
        unsound = blind & ~sample.unborn | ~_has(rows[:minute], Seen.ATTENDED).all(0)
        bright[district_of[own & (patchy | unsound | (2 * unseen >= patience))]] = False
        return lacking, dark, bright

    def _back(self, window: int, count: int) -> tuple[Ints, Bools]:
        windows = np.arange(window - 1, window - 1 - count, -1)
        slots = windows % self.length
        return slots, self._windows[slots] == windows

    def _slot(self, window: int) -> int | None:
        """The window's place in the ring, or None if a later window has it."""
        slot = window % self.length
        if self._windows[slot] < window:
            self._windows[slot], self._changed[slot], self._others[slot] = window, False, frozenset()
            self._verdicts[slot], self._filled[slot] = ABSENT, False
            self._marks[slot] = self._rows[slot] = self._districts[slot] = self._held[slot] = 0
        return slot if self._windows[slot] == window else None


def _on_their_way(flags: Ints, lag: int, sign: Seen) -> Ints:
    """Where the last window with the `sign` came up to `lag` late, those since are taken to be like it."""
    last = _has(flags[: lag + 1], sign).argmax(0)
    theirs = flags[last, np.arange(len(last))]
    return np.where((np.arange(len(flags))[:, None] < last) & _has(theirs, Seen.LATE), theirs, flags)


def _row_flags(sample: Sample) -> Ints:
    terms = sample.terms
    flags = (
        Seen.NOTED.value
        + Seen.SEEN.value * terms[:, samples.SEEN] * (sample.sound | ~sample.awaited)
        + Seen.AWAITED.value * sample.awaited
        + Seen.READINGS.value * sample.sound
        + Seen.RAPID.value * sample.rapid
        + Seen.SIMULATED.value * terms[:, samples.SIMULATED]
        + Seen.LATE.value * sample.late
        + Seen.ATTENDED.value * ~sample.deserted
    )
    return np.asarray(flags, np.uint8)


def _district_flags(sample: Sample) -> Ints:
    flags = Seen.NOTED.value + Seen.READINGS.value * sample.reported + Seen.LATE.value * sample.any_late
    flags += Seen.ATTENDED.value * sample.attended + Seen.SEEN.value * sample.answered
    flags += Seen.AWAITED.value * sample.current
    return np.asarray(flags, np.uint8)


def _has(flags: Ints, any_of: Seen) -> Bools:
    return flags & any_of.value > 0


def _since(flags: Ints, found: Bools) -> Ints:
    """For each column, how many noted windows come before the first that is `found`."""
    return np.asarray(((flags > 0) & ~np.logical_or.accumulate(found)).sum(0))
