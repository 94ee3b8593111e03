"""What happens on top of the usual weather: fronts, and releases of smoke or heat."""

from dataclasses import dataclass

import numpy as np
from scipy.special import expit

from benchmarks.accuracy.varied.fields import Term, Wind


@dataclass(frozen=True)
class Front:
    """A line that passes `place` at `time_s`. Behind it, the level is `step` higher and the field is new."""

    place: complex
    time_s: float
    velocity: complex
    width_m: float
    step: float
    terms: tuple[Term, ...]
    wind: Wind

    def passed(self, places: np.ndarray, time_s: np.ndarray) -> np.ndarray:
        """(times, places): from 0 ahead of the front to 1 behind it."""
        speed = abs(self.velocity)
        ahead_m = ((places - self.place) * speed / self.velocity).real
        return expit(np.float32(4 * ((time_s[:, None] - self.time_s) * speed - ahead_m) / self.width_m))


@dataclass(frozen=True)
class Release:
    """A `blob` grows in place, a `puff` drifts whole, and a `plume` trails from its source."""

    shape: str
    place: complex
    start_s: float
    rise_s: float
    width_m: float
    velocity: complex
    spread: float
    """Metres of standard deviation gained for each metre travelled."""
    peak: float

    def added(self, places: np.ndarray, time_s: np.ndarray) -> np.ndarray:
        """(times, places)"""
        age_s, speed, first_m = (
            np.maximum(time_s[:, None] - self.start_s, 0),
            abs(self.velocity),
            self.width_m / 2,
        )
        offset = (places - self.place) * speed / self.velocity
        if self.shape == "plume":
            travelled_m = np.maximum(offset.real, 0)
            age_s = np.maximum(age_s - travelled_m / speed, 0)
        else:
            travelled_m = speed * age_s * (self.shape == "puff")
        grown = np.minimum(age_s / self.rise_s, 1)
        sd_m = first_m * (0.5 + grown / 2) if self.shape == "blob" else first_m + self.spread * travelled_m
        outline = np.exp(-0.5 * np.minimum(np.abs(offset - travelled_m) / sd_m, 8) ** 2)
        return self.peak * grown**2 * (3 - 2 * grown) * np.minimum(first_m / sd_m, 1) * outline
