"""How often the bounds have held, against hold-outs and against real data that came late."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.transforms import Scale

MEMORY = 100
"""In scored windows."""
WINDOWS_MAX = 48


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
    """One window's bounds at the default confidence, for the results that were not unknown."""

    sensors: Ints
    bounds: Floats
    """(sensors, 2)"""
    districts: list[tuple[Ints, float, float]]
    """The silent sensors of each, and the bound on their total."""

    def settle(self, truth: Floats, scale: Scale, tallies: list[Tally]) -> None:
        """Scores, and forgets, whatever `truth` has. It is NaN for the rest."""
        value = truth[self.sensors]
        come = ~np.isnan(value)
        tallies[0].add(((self.bounds[:, 0] <= value) & (value <= self.bounds[:, 1]))[come])
        self.sensors, self.bounds = self.sensors[~come], self.bounds[~come]
        waiting, held = [], []
        for sensors, low, high in self.districts:
            if np.isnan(truth[sensors]).any():
                waiting.append((sensors, low, high))
            else:
                held.append(low <= scale.total(truth[sensors], np.zeros(1)) <= high)
        self.districts = waiting
        tallies[1].add(np.array(held, bool))


class CoverageAudit:
    def __init__(self) -> None:
        self.tallies = {source: [Tally(), Tally()] for source in ("shadow", "late")}
        """For sensors, then districts."""
        self.promised: dict[int, PublishedBounds] = {}

    def remember(self, window: int, promised: PublishedBounds) -> None:
        """Keeps a sample of windows, which thins with age, so that a long outage is audited throughout."""
        self.promised[window] = promised
        if len(self.promised) > WINDOWS_MAX:
            windows = np.array(sorted(self.promised))
            crowding = (windows[2:] - windows[:-2]) / (windows[-1] - windows[1:-1])
            oldest_is_stale = windows[-1] - windows[0] > 1 << 13
            del self.promised[int(windows[0 if oldest_is_stale else 1 + crowding.argmin()])]
