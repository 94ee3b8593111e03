"""A synthetic city with its outages: a recording that needs no files."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.source import Frame, window_range
from vicinal.synth.noise import key_of, lattice, mix, uniform, wander
from vicinal.synth.world import World

CHUNK_READINGS = 2_500_000
CHUNK_S_MAX = 600


@dataclass(frozen=True, eq=False)
class Scenario:
    """A world with its outages. The readings lie in [start_s, end_s), though `world` answers for any time."""

    name: str
    world: World
    start_s: int
    end_s: int
    outages: list[Outage]
    phases: list[Phase]
    lossy_from_s: float | None = None

    @property
    def city(self) -> City:
        return self.world.city

    def dropped(self, sensors: Ints, start_s: int, seconds: int) -> Bools:
        """(len(sensors), seconds): the readings that the radio loses.

        A link fails while its own fading, plus interference that its neighbours share, exceeds its margin.
        """
        if self.lossy_from_s is None or start_s + seconds <= self.lossy_from_s or not len(sensors):
            return np.zeros((len(sensors), seconds), bool)
        time_s = np.arange(start_s, start_s + seconds, dtype=np.float64)
        keys = mix(self.world.keys[sensors], key_of("radio"))
        east, north = self.world.xy_m[sensors].T[:, :, None] / 500
        fading = 0.65 * wander(keys, time_s, 5) + 0.45 * wander(mix(keys, 1), time_s, 40)
        fading += 0.6 * lattice(key_of(self.world.air.key, "interference"), east, north, time_s / 12)
        margin = 0.6 + 1.6 * uniform(mix(keys, 2))[:, None]
        stray = uniform(mix(mix(keys, 3)[:, None], time_s.astype(np.int64))) < 0.01
        return np.asarray(((fading > margin) | stray) & (time_s >= self.lossy_from_s))

    def windows(self, timing: Timing) -> Iterator[Frame]:
        """Every window in order. With a period over 1 s, each slot keeps its first second."""
        windows = window_range(self, timing)
        chunk_s = min(CHUNK_S_MAX, CHUNK_READINGS // len(self.city))
        step = max(1, chunk_s // timing.window_s)
        for first in windows[::step]:
            chunk = range(first, min(first + step, windows.stop))
            truth, dropped = self._slots(timing.start_s(first), timing.start_s(chunk.stop), timing.period_s)
            for number, window in enumerate(chunk):
                slots = slice(number * timing.readings, (number + 1) * timing.readings)
                yield Frame(window, truth[:, slots].copy(), dropped[:, slots].copy())

    def _slots(self, start_s: int, end_s: int, period_s: int) -> tuple[Floats, Bools]:
        everyone = np.arange(len(self.city))
        slot_s = np.arange(start_s, end_s, period_s)
        taken_s = np.maximum(slot_s, self.start_s)
        runs = [(start_s, end_s - start_s)] if period_s == 1 else [(second, 1) for second in taken_s.tolist()]
        truth = np.hstack([self.world.readings(everyone, *run) for run in runs])
        dropped = np.hstack([self.dropped(everyone, *run) for run in runs])
        outside = (slot_s + period_s <= self.start_s) | (slot_s >= self.end_s)
        truth[:, outside], dropped[:, outside] = np.nan, False
        return truth, dropped
