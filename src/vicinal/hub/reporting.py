"""Turns a window's owed readings into reports, and settles them once the nodes have answered.

Live windows, late readings and a twin's copies all go this one way. These functions block.
"""

from collections.abc import Collection
from dataclasses import dataclass, field

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.errors import Damaged
from vicinal.core.timing import Timing
from vicinal.hub.lists import Index, Lists, places_in
from vicinal.hub.log import Log
from vicinal.hub.readings import Block, Heard, Readings, packed, runs_of
from vicinal.hub.summary import REACH_MS, reports_of
from vicinal.hub.touch import Touch

_OWN, _SETTLED, _STORED = 1, 2, 4
"""A reading's marks. The last says that a twin has had it acknowledged."""
NO_GROUP, NO_NEED = -1, -2


@dataclass
class Job:
    window: int
    index: Index
    lists_number: int
    ids: list[int]
    """The blocks that it takes the place of."""
    fresh: Readings
    """Those of their readings that no settled block has."""
    owners: Ints
    """For each of those, the group whose report must be stored first, or else one of the two constants."""
    stored_s: float
    """The latest at which a twin had any acknowledged."""
    reports: dict[int, bytes] = field(default_factory=dict)
    """By the group's place in the index."""
    conflicts: list[int] = field(default_factory=list)
    """The keys that have two values under one stamp, one of them fresh."""

    @property
    def unlisted(self) -> Ints:
        """The keys of the readings that the window's list has no place for."""
        return np.asarray(self.fresh.key[self.owners == NO_GROUP])


class Reporter:
    def __init__(self, log: Log, site: str, timing: Timing) -> None:
        self._window_ms = 1000 * timing.window_s
        self._log, self._site, self._touch = log, site, Touch(timing)
        self.damaged = 0
        """How many blocks have failed their check, and been deleted."""

    def _read(self, blocks: dict[int, Block]) -> list[tuple[Block, Readings]]:
        sound = []
        for number, block in blocks.items():
            try:
                sound.append((block, block.readings()))
            except Damaged:
                self._log.replace([number], [], [])
                self.damaged += 1
        return sound

    def _of_keys(self, window: int, keys: Ints, owed: bool, since_ms: int = 0) -> Readings:
        """`keys` are in order."""
        ids, low, high = np.array(self._log.ranges(window, owed), np.int64).reshape(-1, 3).T
        wanted = ids[keys.searchsorted(low) < keys.searchsorted(high, "right")].tolist()
        readings = Readings.joined([each for _, each in self._read(self._log.blocks(wanted))])
        readings = readings.at(readings.stamp >= 2 * since_ms) if since_ms else readings
        return readings.at(places_in(keys, readings.key)[1])

    def job(self, lists: Lists, window: int, is_live: bool) -> Job:
        """Unless it `is_live`, only those groups are reported that have news for the nodes."""
        index, blocks = lists.index_at(window), self._log.owed(window)
        sound = self._read(blocks)
        marks: Ints = np.array([_STORED if block.stored_s else _OWN for block, _ in sound], np.uint8)
        lengths = np.array([len(each.key) for _, each in sound], np.intp)
        readings, marks = Readings.joined([each for _, each in sound]).distinct(marks.repeat(lengths))
        stored_s = max((block.stored_s for block, _ in sound), default=0.0)
        stored = [each.key for block, each in sound if block.stored_s]
        del sound
        if self._log.ranges(window, owed=False):
            touched = np.unique(index.group_of[index.rows_of(readings.key)[0]])
            keys = index.keys if is_live else index.keys[index.rows_in(touched)]
            settled = self._of_keys(window, np.sort(np.r_[keys, readings.key]), owed=False)
            marks = np.r_[marks, np.full(len(settled.key), _SETTLED, np.uint8)]
            readings, marks = Readings.joined([readings, settled]).distinct(marks)
        rows, listed = index.rows_of(readings.key)
        (groups := np.full(len(listed), NO_GROUP))[listed] = index.group_of[rows]
        is_fresh = marks & _SETTLED == 0
        owners = np.where(_are_known(readings.key, is_fresh, stored), NO_NEED, groups)
        fresh = readings if is_fresh.all() else readings.at(is_fresh)
        job = Job(window, index, lists.given.number, list(blocks), fresh, owners[is_fresh], stored_s)
        (chosen := np.zeros(len(index.groups) + 2, bool))[groups if is_live else owners] = True
        self._touch.note(index, np.flatnonzero(chosen[:-2]).tolist(), window, is_live)
        if is_live:
            chosen[:-2] |= np.array(self._touch.expected(index, window), bool)
        chosen[[NO_GROUP, NO_NEED]] = False
        self._report(job, lists, np.flatnonzero(chosen), readings.at(chosen[groups]))
        twice = np.flatnonzero(readings.conflicts())
        job.conflicts = readings.key[twice[(marks[twice] & marks[twice - 1]) & ~np.uint8(_OWN) == 0]].tolist()
        return job

    def _report(self, job: Job, lists: Lists, groups: Ints, readings: Readings) -> None:
        early, since_ms = readings.key[readings.stamp < 2 * REACH_MS], 1000 * lists.timing.window_s - REACH_MS
        # A job of the window before may settle it meanwhile, so its owed blocks are read first.
        tails = [self._of_keys(job.window - 1, early, owed, since_ms) for owed in (True, False) if len(early)]
        before = Readings.joined(tails).distinct()[0]
        reports = reports_of(job.index, groups, job.window, readings, before, lists.timing, self._site)
        job.reports = dict(zip(groups.tolist(), reports, strict=True))

    def settle(self, job: Job, failed: Collection[int], stored_s: float) -> bool:
        """`failed` are the groups whose reports were not stored. Returns whether anything is still owed."""
        left = np.isin(job.owners, list(failed))
        done = job.fresh.at(~left) if left.any() else job.fresh
        settled = packed(job.window, done, max(stored_s, job.stored_s))
        self._log.replace(job.ids, packed(job.window, job.fresh.at(left)), settled)
        return bool(left.any())

    def arrivals_near(self, keys: Ints, times_ms: Ints, reach_ms: int) -> Heard:
        """These sensors' readings that were dated by their arrival, in the windows near those times."""
        keys, found = np.unique(keys), []
        for window in np.unique(np.r_[times_ms - reach_ms, times_ms + reach_ms] // self._window_ms).tolist():
            # A job may settle it meanwhile, so its owed blocks are read first.
            own = Readings.joined([self._of_keys(window, keys, owed) for owed in (True, False)]).distinct()[0]
            found.append(own.at(own.stamp & 1 == 1).heard(window * self._window_ms))
        return Heard.joined(found)

    def everything_in(self, window: int) -> tuple[list[int], Readings]:
        """With the ids of the blocks."""
        ids = [row[0] for owed in (True, False) for row in self._log.ranges(window, owed)]
        return ids, Readings.joined([each for _, each in self._read(self._log.blocks(ids))]).distinct()[0]

    def merge(self, window: int) -> None:
        """Joins an open window's loose blocks, so that its close has less to do."""
        loose = {
            at: each for at, each in self._log.owed(window, only_loose=True).items() if not each.stored_s
        }
        readings = Readings.joined([each for _, each in self._read(loose)])
        self._log.replace(loose, packed(window, readings.distinct()[0]), [])


def _are_known(keys: Ints, is_fresh: Bools, stored: list[Ints]) -> Bools:
    """For each reading, whether the nodes have had its sensor's whole set in one report.

    That is so if none is fresh, or if one block that a twin had `stored` has them all. Two such blocks may
    have been reported apart, and the nodes keep only the fuller.
    """
    starts, run = runs_of(keys)
    sensors, most = keys[starts], np.zeros(len(starts), np.int64)
    for own in stored:
        firsts = runs_of(own)[0]
        at = sensors.searchsorted(own[firsts])
        most[at] = np.maximum(most[at], np.diff(firsts, append=len(own)))
    is_known = most == np.diff(starts, append=len(keys))
    return np.asarray((is_known | (np.bincount(run[is_fresh], minlength=len(starts)) == 0))[run])
