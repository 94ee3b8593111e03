"""Turns a window's owed readings into reports, and settles them once the nodes have answered.

Live windows, late readings and a twin's copies all go this one way. These functions block.

The nodes cannot take a reading back. So of a reading and its copy in the next window, the one counts that
they get first. A copy is settled only if it has counted, or once its original is settled. A hub tells
its twins which of such a pair it has had stored, and reports a late original only once they could have too.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.timing import Timing
from vicinal.hub.filing import misplaced
from vicinal.hub.lists import Index, Lists, places_in
from vicinal.hub.log import Log
from vicinal.hub.parts import with_parts
from vicinal.hub.readings import Block, Heard, Readings, packed, runs_of
from vicinal.hub.summary import REACH_MS, are_fast, copies_across, reports_of
from vicinal.hub.touch import Touch

_OWN, _SETTLED, _STORED = 1, 2, 4
"""A reading's marks. The last says that a twin has had it acknowledged."""
NO_GROUP, NO_NEED = -1, -2
VERDICT_S = 3.0
"""A twin has this long to say that a late reading's copy has counted."""


class _Originals(NamedTuple):
    passed: Ints
    """The places of those whose copies have counted."""
    counted: Readings
    """Those copies."""
    unsure: Ints
    """The places of those whose copies this hub still owes. A twin may have reported these."""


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
    deferred: Readings = field(default_factory=lambda: Readings.joined([]))
    """Those that await the fate of a copy or an original across a close. They stay owed, in no report."""
    counted: Readings = field(default_factory=lambda: Readings.joined([]))
    """The next window's copies, for which originals have been passed over."""
    contested: Readings = field(default_factory=lambda: Readings.joined([]))
    """The originals in its reports whose copies are owed."""
    misplaced: Heard = field(default_factory=lambda: Heard.of([]))
    """What older lists had put in this window, with the devices' own stamps. File it anew before `settle`."""
    term: int = 0
    has_newer: bool = False
    """Whether a twin has placed any of its blocks by newer lists than its `term`."""

    def verdicts(self, failed: Collection[int], stored_s: float) -> list[Block]:
        """For the twins: which readings of pairs across the close the nodes have stored."""
        rows, listed = self.index.rows_of(self.contested.key)
        stored = self.contested.at(listed).at(~np.isin(self.index.group_of[rows], list(failed)))
        own = packed(self.window, stored, stored_s)
        return [*own, *packed(self.window + 1, self.counted, stored_s)]

    @property
    def unlisted(self) -> Ints:
        """The keys of the readings that the window's list has no place for."""
        return np.asarray(self.fresh.key[self.owners == NO_GROUP])


class Reporter:
    def __init__(self, log: Log, site: str, timing: Timing, has_twins: bool) -> None:
        self.has_twins = has_twins
        self._unsure_s: dict[int, dict[int, float]] = {}
        """By window and key, since when a late original has waited for that."""
        self._timing, self._window_ms = timing, 1000 * timing.window_s
        self._log, self._site, self._touch = log, site, Touch(timing)

    def _of_keys(
        self, window: int, keys: Ints, owed: bool, since_ms: int = 0, only_stored: bool = False
    ) -> Readings:
        """`keys` are in order."""
        ids, low, high = np.array(self._log.ranges(window, owed), np.int64).reshape(-1, 3).T
        wanted = ids[keys.searchsorted(low) < keys.searchsorted(high, "right")].tolist()
        blocks = {
            at: each for at, each in self._log.blocks(wanted).items() if each.stored_s or not only_stored
        }
        readings = Readings.joined([each.readings() for each in blocks.values()])
        readings = readings.at(readings.stamp >= 2 * since_ms) if since_ms else readings
        return readings.at(places_in(keys, readings.key)[1])

    def job(self, lists: Lists, window: int, is_live: bool, awake_s: float) -> Job:
        """Unless it `is_live`, only those groups are reported that have news for the nodes."""
        index, blocks = lists.index_at(window), self._log.owed(window)
        sound, to_place = _well_placed(lists, blocks.values())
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
        before, waits = self._originals_of(window, readings, marks == _OWN)
        originals = self._late_originals(window, readings, marks == _OWN)
        contested = readings.at(unsure := originals.unsure)
        if not is_live:
            waits = np.union1d(waits, unsure[~self._have_waited(window, contested.key, awake_s)])
        waits = np.setdiff1d(waits, originals.passed)
        deferred, contested = readings.at(waits), readings.at(np.setdiff1d(unsure, waits))
        if len(left_out := np.r_[waits, originals.passed]):
            (kept := np.ones(len(marks), bool))[left_out] = False
            readings, marks = readings.at(kept), marks[kept]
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
        job.misplaced, job.term = to_place, lists.means_term
        job.has_newer = any((each.term or 0) > job.term for each in blocks.values())
        job.deferred, job.counted, job.contested = deferred, originals.counted, contested
        places = np.flatnonzero(chosen)
        own = readings.at(chosen[groups])
        reports = reports_of(index, places, window, own, before, lists.timing, self._site)
        # A late window may have been loaded from a recording, and a lone hub's log may be lost. Twins' live
        # reports need no parts, as the twins add their readings up themselves.
        if not (is_live and self.has_twins):
            reports = with_parts(reports, index, places, own, lists.timing)
        job.reports = dict(zip(places.tolist(), reports, strict=True))
        twice = np.flatnonzero(readings.conflicts())
        job.conflicts = readings.key[twice[(marks[twice] & marks[twice - 1]) & ~np.uint8(_OWN) == 0]].tolist()
        return job

    def _originals_of(self, window: int, readings: Readings, is_new: Bools) -> tuple[Readings, Ints]:
        """The settled readings that these may be copies of, and the places of new copies of owed ones."""
        early, since_ms = np.flatnonzero(readings.stamp < 2 * (REACH_MS + 1)), self._window_ms - REACH_MS
        if not len(early):
            return Readings.joined([]), early
        # A job of the window before may settle it meanwhile, so its owed blocks are read first.
        owed, settled = (
            self._of_keys(window - 1, readings.key[early], each, since_ms).distinct()[0]
            for each in (True, False)
        )
        waits, copies = (copies_across(each, readings.at(early), self._timing)[1] for each in (owed, settled))
        waits = early[np.setdiff1d(waits, copies)]
        return settled, waits[is_new[waits]]

    def _late_originals(self, window: int, readings: Readings, is_new: Bools) -> _Originals:
        """Finds the new readings that have copies in the next window."""
        late = np.flatnonzero(readings.stamp >= 2 * (self._window_ms - REACH_MS))
        if not len(new := late[is_new[late]]):
            return _Originals(new, Readings.joined([]), new)
        keys = readings.key[new]
        # A job may settle that window meanwhile, so its owed blocks are read first.
        owed, stored = (self._of_keys(window + 1, keys, True, only_stored=each) for each in (False, True))
        known = Readings.joined([stored, self._of_keys(window + 1, keys, owed=False)]).distinct()[0]
        # The copy of a reading that was settled before it has not counted.
        uncounted = copies_across(readings.at(late[~is_new[late]]), known, self._timing)[1]
        kept, counted = new, new[:0]
        while True:  # A reading may have a copy on its own side of the close too.
            originals, copies = copies_across(readings.at(kept), known, self._timing)
            counts = np.maximum(*(_count_in(each.key, known.key[copies]) for each in (readings, known)))
            if not (is_passed := ~(np.isin(copies, uncounted) | are_fast(counts, self._timing))).any():
                break
            kept, counted = np.delete(kept, originals[is_passed]), np.union1d(counted, copies[is_passed])
        unsure = copies_across(readings.at(kept), owed.distinct()[0], self._timing)[0]
        return _Originals(
            np.setdiff1d(new, kept), known.at(counted), new[np.isin(keys, readings.key[kept[unsure]])]
        )

    def _have_waited(self, window: int, keys: Ints, awake_s: float) -> Bools:
        before = self._unsure_s.pop(window, {})
        if len(keys):
            self._unsure_s[window] = {key: before.get(key, awake_s) for key in keys.tolist()}
        since_s = np.array([before.get(key, awake_s) for key in keys.tolist()])
        return np.asarray(awake_s >= since_s + (VERDICT_S if self.has_twins else 0.0))

    def settle(self, job: Job, failed: Collection[int], stored_s: float) -> bool:
        """`failed` are the groups whose reports were not stored. Returns whether anything is still owed."""
        left = np.isin(job.owners, list(failed))
        done = job.fresh.at(~left) if left.any() else job.fresh
        settled = packed(job.window, done, max(stored_s, job.stored_s))
        parts = job.fresh.at(left), job.deferred
        owed = [block for each in parts for block in packed(job.window, each, term=job.term)]
        if not (owed and job.has_newer):  # Blocks of two terms must stay apart until the nodes take them.
            self._log.replace(job.ids, owed, settled)
        return bool(owed)

    def readings_in(self, windows: list[int], keys: Ints) -> Heard:
        """Those of these sensors."""
        keys, found = np.unique(keys), []
        for window in windows:
            # A job may settle it meanwhile, so its owed blocks are read first.
            own = Readings.joined([self._of_keys(window, keys, owed) for owed in (True, False)]).distinct()[0]
            found.append(own.heard(window * self._window_ms))
        return Heard.joined(found)

    def everything_in(self, window: int) -> tuple[list[int], Readings]:
        """With the ids of the blocks."""
        ids = [row[0] for owed in (True, False) for row in self._log.ranges(window, owed)]
        return ids, Readings.joined([each.readings() for each in self._log.blocks(ids).values()]).distinct()[
            0
        ]

    def merge(self, window: int) -> None:
        """Joins an open window's loose blocks, so that its close has less to do."""
        loose = {
            at: each for at, each in self._log.owed(window, only_loose=True).items() if not each.stored_s
        }
        for term in {each.term for each in loose.values()}:
            own = {at: each for at, each in loose.items() if each.term == term}
            readings = Readings.joined([each.readings() for each in own.values()])
            self._log.replace(own, packed(window, readings.distinct()[0], term=term), [])


def _well_placed(lists: Lists, blocks: Iterable[Block]) -> tuple[list[tuple[Block, Readings]], Heard]:
    """Each block's readings but for the `misplaced` ones, and those."""
    kept, others = [], []
    for block in blocks:
        readings = block.readings()
        if block.term is not None and block.term < lists.means_term:
            places, heard = misplaced(lists, block.window, block.term, readings)
            readings = readings.at(np.delete(np.arange(len(readings.key)), places))
            others.append(heard)
        kept.append((block, readings))
    joined = Heard.joined(others)
    return kept, joined._replace(message=np.arange(len(joined.key)))


def _count_in(ordered: Ints, keys: Ints) -> Ints:
    return np.asarray(ordered.searchsorted(keys, "right") - ordered.searchsorted(keys))


def _are_known(keys: Ints, is_fresh: Bools, stored: list[Ints]) -> Bools:
    """For each reading, whether the nodes have had its sensor's whole set in one report.

    That is so if none is fresh, or if one block that a twin had `stored` has them all. Two such blocks may
    have been reported apart, and the nodes keep only the fuller.
    """
    starts, run = runs_of(keys)
    sensors, most = keys[starts], np.zeros(len(starts), np.int64)
    for own in stored:
        firsts = runs_of(own)[0]
        at, is_found = places_in(sensors, own[firsts])
        most[at[is_found]] = np.maximum(most[at[is_found]], np.diff(firsts, append=len(own))[is_found])
    is_known = most == np.diff(starts, append=len(keys))
    return np.asarray((is_known | (np.bincount(run[is_fresh], minlength=len(starts)) == 0))[run])
