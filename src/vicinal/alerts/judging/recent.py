"""The last half hour or so of verdicts and of sight, from which hold times are counted.

Counting from the windows themselves, and not carrying a counter from block to block, gives the same
answer whichever replica built each window and in whatever order they were decided.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntFlag

import numpy as np
from numpy.typing import NDArray

from vicinal.alerts.judging import samples
from vicinal.alerts.judging.samples import Sample
from vicinal.alerts.judging.verdicts import CADENCE_S_MAX, LAG_S, Judge, windows_in
from vicinal.alerts.merge import LOOK_BACK_WINDOWS
from vicinal.alerts.state import JUDGED
from vicinal.core.arrays import Bools, Ints
from vicinal.results import rollup

DARK_AFTER_S = 60
ABSENT = 255
"""The verdict of a window that has not been noted."""


class Saw(IntFlag):
    """What a window showed of a district row."""

    NOTED = 1
    SEEN = 2
    IDLE = 4
    READINGS = 8
    RAPID = 16
    """Its sensors report in every window."""
    SIMULATED = 32


@dataclass(frozen=True)
class Sight:
    """How well the cell sees at the close of a window."""

    lacking: Bools
    """For each watched row."""
    dark: Bools
    bright: Bools
    """For each district: whether it has been out of sight for a minute, and whether in sight for one."""
    unread: Ints
    """For each watched row, how many windows have passed since one had a reading."""
    simulated: Bools
    real: Bools
    """For each watched row, what its last reading was. With none, it goes by the rest of the cell."""
    fed: Bools
    """For each district: whether its recent readings were made up, or if it has none, any of the cell's."""


class Recent:
    """Rings, in which a window's place is its number modulo their length."""

    def __init__(self, judge: Judge, length: int) -> None:
        self.length = length
        layout = judge.layout
        self._dark_after, self._lag = windows_in(layout, DARK_AFTER_S), windows_in(layout, LAG_S)
        self._cadence = max(windows_in(layout, CADENCE_S_MAX), 3)
        self._names = names = judge.sampler.districts
        place = {layout.city.district_index[name]: i for i, name in enumerate(names)}
        self._row_district = np.array([place[d] for d in layout.total_district[judge.rows].tolist()], int)
        self._proposed: dict[int, Ints] = {}
        self._windows = np.full(length, -1)
        self._verdicts = np.full((length, len(judge.keys)), ABSENT, np.uint8)
        self._judged = np.zeros((length, len(judge.keys)), JUDGED)
        self._marks = np.zeros((length, len(judge.keys)), np.uint8)
        self._rows = np.zeros((length, len(judge.rows)), np.uint8)
        self._held = np.zeros((length, len(names)), bool)
        self._districts = np.zeros((length, len(names)), np.uint8)

    def note_sample(self, window: int, sample: Sample, whole: bool) -> None:
        """A revision only ever sees more. `whole` says that no other cell shares the window."""
        if (slot := self._slot(window)) is not None:
            self._held[slot, slice(None) if whole else sample.districts] = True
            self._rows[slot, sample.rows] |= _row_flags(sample)
            self._districts[slot, sample.districts] |= _district_flags(sample)

    def note_verdicts(self, window: int, lines: Ints | slice, judged: NDArray[np.void], marks: Ints) -> None:
        if (slot := self._slot(window)) is not None:
            self._verdicts[slot, lines], self._marks[slot, lines] = judged["verdict"], marks
            self._judged[slot, lines] = judged

    def judged(self, window: int, count: int) -> NDArray[np.void]:
        """`JUDGED` of so many windows before this one, newest first. It is zero where none was noted."""
        slots, noted = self._back(window, count)
        judged = self._judged[slots]
        judged[~noted[:, None] | (self._verdicts[slots] == ABSENT)] = 0
        return judged

    def propose(self, window: int, verdicts: Ints) -> None:
        """Verdicts that this replica has built. They count toward holds until their window is noted."""
        kept = {at: each for at, each in self._proposed.items() if abs(at - window) < LOOK_BACK_WINDOWS}
        self._proposed = kept | {window: verdicts}

    def before(self, window: int) -> tuple[Ints, Ints]:
        """The verdicts and the marks of the windows before this one, newest first: (windows, lines)."""
        slots, noted = self._back(window, self.length - 1)
        verdicts, marks = self._verdicts[slots], self._marks[slots]
        verdicts[~noted], marks[~noted] = ABSENT, 0
        for earlier, proposed in self._proposed.items():
            if 0 <= (back := window - 1 - earlier) < len(noted) and not noted[back]:
                verdicts[back] = proposed
        return verdicts, marks

    def lacks(self, first: int, end: int, since: Mapping[str, int]) -> int:
        """How many of these windows some district lacks, `since` it began."""
        slots, noted = self._back(end, end - first)
        owed = np.arange(end - 1, first - 1, -1)[:, None] >= [since.get(name, 0) for name in self._names]
        return int((owed & ~(noted[:, None] & self._held[slots])).any(1).sum())

    def sight(self, window: int, sample: Sample) -> Sight:
        """Silence is counted in windows that were noted, so that a gap alone makes nothing dark."""
        slots, noted = self._back(window, self._cadence)
        rows = np.vstack([_row_flags(sample), self._rows[slots[noted]]])
        districts = np.vstack([_district_flags(sample), self._districts[slots[noted]]])
        read, reported = _has(rows, Saw.READINGS), _has(districts, Saw.READINGS)
        last, known = read.argmax(0), read.any(0)
        made_up = _has(rows[last, np.arange(len(last))], Saw.SIMULATED)
        fed = np.asarray(_has(districts, Saw.SIMULATED).any(0))
        return Sight(
            *self._visibility(rows, districts),
            unread=np.where(known, last, self.length),
            simulated=np.where(known, made_up, fed.any()),
            real=known & ~made_up,
            fed=np.where(reported.any(0), fed, fed.any()),
        )

    def _visibility(self, rows: Ints, districts: Ints) -> tuple[Bools, Bools, Bools]:
        """`Sight.lacking`, `dark` and `bright`, from flags that go back from the present window."""
        minute, lag, district_of = self._dark_after, self._lag, self._row_district
        reported, seen = _has(districts, Saw.READINGS), _has(rows, Saw.SEEN)
        rapid = _has(rows, Saw.RAPID).any(0)
        patience = np.where(rapid, minute, self._cadence)
        silent, unseen = _since(districts, reported), _since(rows, seen)
        lacking = (silent[district_of] >= lag) | (
            2 * _since(rows, seen & _has(rows, Saw.READINGS)) >= patience
        )

        # Where only slow sensors have been heard so far, a district may not have had its turn yet.
        awaited = ~reported.any(0) & (_has(rows, Saw.READINGS).any() and not rapid.any())
        dark = silent >= np.where(awaited, self._cadence, minute)
        dark[district_of[unseen >= patience]] = True
        dark &= len(rows) > 1  # A site's first window began before its gateways did.

        # The newest windows may still be on their way, so sight is judged a little before them.
        lately = slice(lag - 1, lag - 1 + minute)
        bright = reported[lately].all(0) & (silent < lag)
        patchy = rapid & ~_has(rows[lately], Saw.SEEN | Saw.IDLE).all(0)
        bright[district_of[patchy | (2 * unseen >= patience)]] = False
        return lacking, dark, bright

    def _back(self, window: int, count: int) -> tuple[Ints, Bools]:
        windows = np.arange(window - 1, window - 1 - count, -1)
        slots = windows % self.length
        return slots, self._windows[slots] == windows

    def _slot(self, window: int) -> int | None:
        """None if a later window has it."""
        slot = window % self.length
        if self._windows[slot] < window:
            self._windows[slot], self._verdicts[slot] = window, ABSENT
            self._marks[slot] = self._rows[slot] = self._districts[slot] = self._held[slot] = 0
        return slot if self._windows[slot] == window else None


def _row_flags(sample: Sample) -> Ints:
    terms, count = sample.terms, sample.terms[:, rollup.COUNT]
    flags = (
        Saw.NOTED.value
        + Saw.SEEN.value * terms[:, samples.SEEN]
        + Saw.IDLE.value * terms[:, samples.IDLE]
        + Saw.READINGS.value * (count > 0)
        + Saw.RAPID.value * sample.rapid
        + Saw.SIMULATED.value * sample.simulated
    )
    return np.asarray(flags, np.uint8)


def _district_flags(sample: Sample) -> Ints:
    flags = (
        Saw.NOTED.value + Saw.READINGS.value * sample.reported + Saw.SIMULATED.value * sample.any_simulated
    )
    return np.asarray(flags, np.uint8)


def _has(flags: Ints, any_of: Saw) -> Bools:
    return flags & any_of.value > 0


def _since(flags: Ints, found: Bools) -> Ints:
    """For each column, how many noted windows come before the first that is `found`."""
    return np.asarray(((flags > 0) & ~np.logical_or.accumulate(found)).sum(0))
