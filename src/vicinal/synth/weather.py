"""Things that a scenario makes happen at a given place and time."""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.quantities.kinds import Kind
from vicinal.synth.noise import key_of, lattice, smooth_step
from vicinal.synth.patterns import Air, Points


class Front(NamedTuple):
    """A ragged line that moves over the city, with another air mass and other levels behind it."""

    through: complex  # a point that its leading edge passes...
    at_s: float  # ...at this time
    velocity_m_s: complex
    depth_m: float
    behind: Air
    warming_c: float
    smoke_factor: float
    louder_db: float

    def passed(self, where: Points, time_s: Floats) -> Floats:
        """(sensors, times): 0 ahead of the front, rising to 1 behind it."""
        speed = abs(self.velocity_m_s)
        place = (where - self.through) * self.velocity_m_s.conjugate() / speed
        lobes_m = 220 * lattice(self.behind.key, time_s / 500, place.imag / 1400)
        return smooth_step((speed * (time_s - self.at_s) - place.real + lobes_m) / self.depth_m)


class Release(NamedTuple):
    """Smoke or heat from one place, such as a fire. It is carried downwind, widening and thinning."""

    kind: Kind
    origin: complex
    start_s: float
    end_s: float
    peak: float
    width_m: float
    rise_s: float = 90.0

    def amount(self, air: Air, where: Points, time_s: Floats) -> Floats:
        """(sensors, times), in the kind's unit."""
        speed = abs(air.wind_m_s)
        place = (where - self.origin) * air.wind_m_s.conjugate() / speed
        downwind_m, upwind_m = np.maximum(place.real, 0), np.minimum(place.real, 0)
        left_s = time_s - downwind_m / speed
        rise_s = self.rise_s + 0.25 * downwind_m / speed
        burning = smooth_step((left_s - self.start_s) / rise_s + 0.5 * (1 - self.rise_s / rise_s))
        burning = burning * smooth_step(1 - (left_s - self.end_s) / (2 * rise_s))
        key = key_of(air.key, "release", self.kind.label)
        width_m = self.width_m + 0.16 * downwind_m
        aside_m = place.imag - 0.12 * downwind_m * lattice(key, left_s / 240)
        shape = np.exp(-0.5 * ((aside_m / width_m) ** 2 + (upwind_m / self.width_m) ** 2))
        flicker = 1 + 0.15 * lattice(key + 1 & 0xFFFFFFFF, left_s / 70, aside_m / width_m)
        return np.asarray(self.peak * burning * shape * flicker * self.width_m / width_m)


class Spell(NamedTuple):
    """Heat or smoke over the whole region, which builds and fades, sooner and more in some quarters."""

    kind: Kind
    start_s: float
    end_s: float
    peak: float
    unevenness: float  # the deviation of the peak between quarters, in the kind's unit

    def amount(self, air: Air, where: Points, time_s: Floats) -> Floats:
        key = key_of(air.key, "spell", self.kind.label)
        lag, excess = (lattice(key ^ draw, where.real / 2500, where.imag / 2500) for draw in (1, 2))
        age = (time_s - self.start_s) / (self.end_s - self.start_s) - 0.06 * lag
        envelope = smooth_step(age / 0.45) * smooth_step((1 - age) / 0.35)
        return np.asarray(np.maximum(self.peak + self.unevenness * excess, 0) * envelope)


class Fault(NamedTuple):
    """A sensor that misreads in [start_s, end_s). What it reads is still its true reading."""

    sensor: int
    start_s: int
    end_s: int
    stuck_at: float | None = None
    spike: float = 0.0  # added in short bursts
