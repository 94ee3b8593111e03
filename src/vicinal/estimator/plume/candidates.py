"""A fixed spread of plumes that might have started among the silent sensors."""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats, Ints

PLACES = 256
TURN, PACE, POOL, WIDE = ((np.arange(PLACES)[:, None] + 0.5) * np.sqrt([2, 3, 5, 7]) % 1).T
"""Evenly spread in [0, 1)."""
LIFE_S, RISE_S = 720, 90
SPREAD = 0.14
"""Metres of width gained for each metre travelled."""
POOLS, CALM_M_S = 0.2, 0.3
"""This share of sources stays where it began."""
FAR = 16
"""A plume is taken to end at this squared distance, in deviations."""


class Trace(NamedTuple):
    """(plumes, points): what each plume leaves at each point."""

    full: Floats
    """As a share of its peak."""
    arrives: Floats
    """In units of `RISE_S`."""

    def after(self, ages_s: Floats) -> Floats:
        """(ages, plumes, points). Never quite zero, since denormal squares are slow."""
        grown = (ages_s / RISE_S).astype(np.float32)[:, None, None] - self.arrives
        grown.clip(1e-5, 1, out=grown)
        grown *= self.full
        return np.asarray(grown)


class Plumes:
    """Gaussian plumes, which widen and thin as they run downwind. An unknown wind may blow any way."""

    def __init__(self, xy_m: Floats, wind_m_s: complex, width_m: float) -> None:
        """Draws a plume from each source. The wind is east + i·north."""
        if abs(wind_m_s) > CALM_M_S:
            winds = wind_m_s * np.exp(0.8 * (PACE - 0.5) + 0.8j * (TURN - 0.5))
        else:
            winds = (1 + 4 * PACE) * np.exp(2j * np.pi * TURN)
        winds = np.where(POOL < POOLS, 0.01, winds)
        frame = np.column_stack([np.ones(PLACES), np.full(PLACES, 1j), -xy_m @ (1, 1j)])
        frame *= (np.abs(winds) / winds)[:, None]
        self._frame = np.array([frame.real, frame.imag], np.float32)
        """(2, PLACES, 3): from east, north and 1 to the distances down and across each one's wind."""
        self._speed = np.abs(winds).astype(np.float32)[:, None]
        self._width_m = (width_m * 3 ** (WIDE - 0.5)).astype(np.float32)[:, None]

    def at(self, xy_m: Floats, which: Ints | slice = slice(None)) -> Trace:
        speed, width_m = self._speed[which], self._width_m[which]
        along, across = self._frame[:, which] @ np.vstack([xy_m.T, np.ones(len(xy_m))], dtype=np.float32)
        ran = (along / (speed * LIFE_S)).clip(0, 1) * (speed * LIFE_S)
        sd = width_m + np.float32(SPREAD) * ran
        far = (across / sd) ** 2 + ((along - ran) / width_m) ** 2
        full = width_m / sd * np.exp(-0.5 * far.clip(0, 1.5 * FAR))
        return Trace(full, (ran - sd / 2).clip(0, np.inf) / (speed * RISE_S))

    def reaching(self, xy_m: Floats, age_s: float) -> Ints:
        """The plumes that may have come to any of these points by that age."""
        middle = xy_m.mean(axis=0)
        radius = np.sqrt(((xy_m - middle) ** 2).sum(axis=1).max())
        (along, across), speed, width_m = self._frame @ np.append(middle, 1), self._speed.T, self._width_m.T
        longest = speed * LIFE_S
        sd = width_m + SPREAD * (along + radius).clip(0, longest)
        outside = np.maximum(-along, along - longest) - radius
        far = ((np.abs(across) - radius).clip(0) / sd) ** 2 + (outside.clip(0) / width_m) ** 2
        return np.flatnonzero((far < FAR) & (np.minimum(along - radius, longest) - sd / 2 < speed * age_s))
