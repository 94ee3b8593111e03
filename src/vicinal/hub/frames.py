"""Remembers a country's LoRaWAN frames for an hour, in 16 bytes each."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Floats
from vicinal.gateway.inputs.frames import MEMORY_S, FrameMemory

LOOSE_MAX, RUN_MAX = 1 << 15, 1 << 20
"""So many frames go from the dictionary into a sorted run. Runs are merged up to the second size."""


class _Run(NamedTuple):
    keys: NDArray[np.uint64]
    times_s: Floats
    made_s: float
    """By `Now.awake_s`."""

    @classmethod
    def of(cls, keys: NDArray[np.uint64], times_s: Floats, made_s: float) -> "_Run":
        order = keys.argsort(kind="stable")
        return cls(keys[order], times_s[order], made_s)


class FrameRuns(FrameMemory):
    """A frame is kept for an hour of this process's running, whatever its number or any clock says."""

    def __init__(self, awake_s: float) -> None:
        super().__init__()
        self._runs: list[_Run] = []
        self._sweep_at, self._awake_s = LOOSE_MAX, awake_s

    def forget_old(self, awake_s: float) -> None:
        self._awake_s = awake_s
        while self._runs and self._runs[0].made_s < awake_s - MEMORY_S:
            del self._runs[0]

    def _noted_s(self, key: int, time_s: float) -> float:
        found_s, wanted = [self._first_s.get(key, -math.inf)], np.uint64(key)
        for keys, times_s, _ in self._runs:
            at = int(keys.searchsorted(wanted))
            while at < len(keys) and keys.item(at) == key:
                found_s.append(times_s.item(at))
                at += 1
        return min(found_s, key=lambda each: abs(each - time_s))

    def _sweep(self, oldest_s: float) -> None:
        loose, self._first_s = self._first_s, {}
        keys, times_s = np.fromiter(loose, np.uint64), np.fromiter(loose.values(), np.float64)
        run = _Run.of(keys, times_s, self._awake_s)
        while self._runs and len((last := self._runs[-1]).keys) <= min(2 * len(run.keys), RUN_MAX // 2):
            run = _Run.of(np.r_[last.keys, run.keys], np.r_[last.times_s, run.times_s], run.made_s)
            del self._runs[-1]
        self._runs.append(run)
