"""Tells the raises of versions that restores of all nodes have earned from any others."""

import math
from collections.abc import Sequence

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.results.rollup import VERSION_BASE
from vicinal.site.floors import SERIAL_GAP
from vicinal.testing.chaos.checkers.observations import Rows
from vicinal.testing.chaos.history import Fault
from vicinal.testing.readers.log import Read


class Floors:
    """Each restore earns a cell one floor at most: `SERIAL_GAP`, and then twice the last plus that.

    A window is raised by each floor once at most. It skips those under which it was not written again.
    """

    def __init__(self, faults: Sequence[Fault], reads: Sequence[Read], window_s: int) -> None:
        restores = [each for each in faults if each.kind == "restore-all"]
        self._window_s, self._ends_s = window_s, [each.recovered_s or math.inf for each in restores]
        self._begun = np.searchsorted([each.start_s for each in restores], [read.done_s for read in reads])
        self._ended = np.searchsorted(self._ends_s, [read.asked_s for read in reads])
        """For each read: how many restores had begun by its end, and how many had ended by its start."""

    def take_off(self, rows: Rows, read: int) -> None:
        """Moves the floors from `version` to `raised`, since those restores lose nothing here."""
        if begun := self._begun[read]:
            floors = rows["version"] % VERSION_BASE // SERIAL_GAP * SERIAL_GAP
            rows["raised"] = np.where(rows["start_s"] < self._ends_s[begun - 1], floors, 0)
            rows["version"] -= rows["raised"]

    def unearned(self, rows: Rows, result: Ints) -> Bools:
        """The rows that are raised by too much, or too often. Those of one `result` have the same number."""
        return self._are_too_high(rows) | self._are_raised_too_often(rows, result)

    def _are_too_high(self, rows: Rows) -> Bools:
        """A window's raise is a sum of different floors. A period's is the sum of its windows'."""
        windows, left = (rows["end_s"] - rows["start_s"]) // self._window_s, rows["raised"].copy()
        for number in range(min(len(self._ends_s), 32), 0, -1):
            floor, is_earned = (2**number - 1) * SERIAL_GAP, number <= self._begun[rows["read"]]
            left -= np.where(is_earned, floor * np.minimum(left // floor, windows), 0)
        return np.asarray(left > 0)

    def _are_raised_too_often(self, rows: Rows, result: Ints) -> Bools:
        """Each raise with no revision needs a restore of its own, between the reads on either side."""
        order = np.lexsort((rows["raised"], rows["version"], result))
        ordered, found = rows[order], np.zeros(len(rows), bool)
        is_first = np.append(True, (np.diff(result[order]) != 0) | (np.diff(ordered["version"]) != 0))
        starts = np.flatnonzero(is_first | np.append(True, np.diff(ordered["raised"]) != 0))
        ended = np.maximum.reduceat(self._ended[ordered["read"]], starts)
        begun = np.minimum.reduceat(self._begun[ordered["read"]], starts)
        used, steps = np.zeros(len(starts), int), np.flatnonzero(~is_first[starts])
        for _ in range(len(self._ends_s) + 1):
            used[steps] = np.maximum(used[steps - 1], ended[steps - 1]) + 1
        found[order[starts[used > begun]]] = True
        return found
