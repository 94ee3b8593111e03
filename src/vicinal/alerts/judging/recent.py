"""The last half hour or so of verdicts and of sight, from which hold times are counted.

Counting from the windows themselves, and not carrying a counter from block to block, gives the same
answer whichever replica built each window and in whatever order they were decided.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntFlag

import numpy as np

from vicinal.alerts.judging import samples
from vicinal.alerts.judging.samples import Sample
from vicinal.alerts.judging.verdicts import CADENCE_S_MAX, LAG_S, Judge, windows_in
from vicinal.alerts.merge import LOOK_BACK_WINDOWS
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
    unread: Ints
    """For each watched row, how many windows have passed since one had a reading."""
    simulated: Bools
    real: Bools
    """For each watched row, what its last reading was. A row that has had none is neither."""
    dark: Bools
    bright: Bools
    """For each district: whether it has been out of sight for a minute, and whether in sight for one."""
    fed: Bools
    """For each district: whether its recent readings were made up, or if it has none, any of the cell's."""


class Recent:
    """Rings, in which a window's place is its number modulo their length."""

    def __init__(self, judge: Judge, length: int) -> None:
        self.length = length
        self._layout = layout = judge.layout
        self._names = names = judge.sampler.districts
        place = {layout.city.district_index[name]: i for i, name in enumerate(names)}
        self._row_district = np.array([place[d] for d in layout.total_district[judge.rows].tolist()], int)
        self._proposed: dict[int, Ints] = {}
        self._windows = np.full(length, -1)
        self._verdicts = np.full((length, len(judge.keys)), ABSENT, np.uint8)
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

    def note_verdicts(self, window: int, lines: Ints | slice, verdicts: Ints, marks: Ints) -> None:
        if (slot := self._slot(window)) is not None:
            self._verdicts[slot, lines], self._marks[slot, lines] = verdicts, marks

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
        layout = self._layout
        dark_after, cadence, lag = (windows_in(layout, s) for s in (DARK_AFTER_S, CADENCE_S_MAX, LAG_S))
        cadence = max(cadence, 3)
        slots, noted = self._back(window, cadence)
        rows = np.vstack([_row_flags(sample), self._rows[slots[noted]]])
        districts = np.vstack([_district_flags(sample), self._districts[slots[noted]]])
        silent = _since(districts, districts & Saw.READINGS.value > 0)
        dark = silent >= dark_after
        # The newest windows may still be on their way, so sight is judged a little before them.
        lately = slice(lag - 1, lag - 1 + dark_after)
        bright = (districts[lately] & Saw.READINGS.value > 0).all(0) & (silent < lag)
        # A row whose sensors are slow may go a long while between values.
        rapid, heard, sighted = (rows & Saw.RAPID.value).any(0), Saw.SEEN | Saw.READINGS, Saw.SEEN | Saw.IDLE
        patience = np.where(rapid, dark_after, cadence)
        unseen, unheard = (
            _since(rows, rows & Saw.SEEN.value > 0),
            _since(rows, rows & heard.value == heard.value),
        )
        lacking = (silent[self._row_district] >= lag) | (2 * unheard >= patience)
        dark[self._row_district[unseen >= patience]] = True
        # A site's first window began before its gateways did.
        dark &= noted.any()
        patchy = rapid & ~(rows[lately] & sighted.value > 0).all(0)
        bright[self._row_district[patchy | (2 * unseen >= patience)]] = False
        read = rows & Saw.READINGS.value > 0
        last = read.argmax(0)
        made_up = rows[last, np.arange(len(last))] & Saw.SIMULATED.value > 0
        known = read.any(0)
        simulated = np.where(known, made_up, (districts & Saw.SIMULATED.value).any())
        fed = np.asarray((districts & Saw.SIMULATED.value).any(0))
        fed |= fed.any() & ~(districts & Saw.READINGS.value).any(0)
        return Sight(
            lacking, np.where(known, last, self.length), simulated, known & ~made_up, dark, bright, fed
        )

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


def _since(flags: Ints, found: Bools) -> Ints:
    """For each column, how many noted windows come before the first that is `found`."""
    return np.asarray(((flags > 0) & ~np.logical_or.accumulate(found)).sum(0))
