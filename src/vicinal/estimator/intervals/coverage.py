"""How often the bounds have held, against hold-outs and against real data that came late."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.transforms import Scale

MEMORY = 100
"""In scored windows."""
WINDOWS_MAX, WINDOWS_MIN = 48, 8
BOUNDS_MAX = 100_000
"""Fewer windows are kept of an outage so large that they would hold more."""


@dataclass
class Tally:
    held: float = 0.0
    samples: float = 0.0

    def add(self, held: Bools) -> None:
        if len(held):
            fading = 1 - 1 / MEMORY
            self.held, self.samples = fading * self.held + int(held.sum()), fading * self.samples + len(held)


@dataclass
class PublishedBounds:
    """One window's bounds at the default confidence. They are NaN where unknown, or once scored."""

    sensors: Ints
    district: Ints
    """For each of the sensors, its row among the districts' bounds."""
    bounds: tuple[Floats, Floats]
    """(sensors, 2), and (districts, 2) on the totals of those sensors."""

    def settle(self, truth: Floats, scale: Scale, tallies: list[Tally]) -> None:
        """Scores, and forgets, whatever `truth` has. It is NaN for the rest."""
        values = truth[self.sensors]
        for value, bounds, tally in zip(
            (values, scale.totals(values, 0, self.district)), self.bounds, tallies, strict=True
        ):
            come = ~np.isnan(value + bounds[:, 0])
            tally.add(((bounds[:, 0] <= value) & (value <= bounds[:, 1]))[come])
            bounds[come] = np.nan


class CoverageAudit:
    def __init__(self) -> None:
        self.tallies = {source: [Tally(), Tally()] for source in ("shadow", "late")}
        """For sensors, then districts."""
        self.promised: dict[int, PublishedBounds] = {}

    def remember(self, window: int, promised: PublishedBounds) -> None:
        """Keeps a sample of windows, which thins with age, so that a long outage is audited throughout."""
        self.promised[window] = promised
        while len(self.promised) > min(max(BOUNDS_MAX // len(promised.sensors), WINDOWS_MIN), WINDOWS_MAX):
            windows = np.array(sorted(self.promised))
            crowding = (windows[2:] - windows[:-2]) / (windows[-1] - windows[1:-1])
            oldest_is_stale = windows[-1] - windows[0] > 1 << 13
            del self.promised[int(windows[0 if oldest_is_stale else 1 + crowding.argmin()])]
