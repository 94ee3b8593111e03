"""A fixed spread of plumes that might have started among the silent sensors."""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats

PLACES = 256
TURN, PACE, POOL, WIDE = ((np.arange(PLACES)[:, None] + 0.5) * np.sqrt([2, 3, 5, 7]) % 1).T
"""Evenly spread in [0, 1)."""
LIFE_S, RISE_S = 720, 90
SPREAD = 0.14
"""Metres of width gained for each metre travelled."""
POOLS, CALM_M_S = 0.2, 0.3
"""This share of sources stays where it began."""


class Trace(NamedTuple):
    """(points, PLACES): what each plume leaves at each point."""

    full: Floats
    """As a share of its peak."""
    arrives_s: Floats

    def after(self, age_s: float) -> Floats:
        return np.asarray(self.full * ((np.float32(age_s) - self.arrives_s) / np.float32(RISE_S)).clip(0, 1))


class Plumes:
    """Places and winds are east + i·north. Until the wind is known, it may blow any way."""

    def __init__(self, xy_m: Floats, wind_m_s: complex, width_m: float) -> None:
        if abs(wind_m_s) > CALM_M_S:
            winds = wind_m_s * np.exp(0.8 * (PACE - 0.5) + 0.8j * (TURN - 0.5))
        else:
            winds = (1 + 4 * PACE) * np.exp(2j * np.pi * TURN)
        self._origin = (xy_m @ (1, 1j)).astype(np.complex64)
        self._wind_m_s = np.where(POOL < POOLS, 0.01, winds).astype(np.complex64)
        self._width_m = (width_m * 3 ** (WIDE - 0.5)).astype(np.float32)

    def at(self, xy_m: Floats) -> Trace:
        """A Gaussian plume, which widens and thins as it runs downwind."""
        speed, width_m = np.abs(self._wind_m_s), self._width_m
        apart = ((xy_m @ (1, 1j)).astype(np.complex64)[:, None] - self._origin) * (speed / self._wind_m_s)
        ran = np.minimum(apart.real.clip(0), speed * LIFE_S)
        sd = width_m + np.float32(SPREAD) * ran
        far = (apart.imag / sd) ** 2 + ((apart.real - ran) / width_m) ** 2
        return Trace(width_m / sd * np.exp(-0.5 * np.minimum(far, 60)), (ran - sd / 2).clip(0) / speed)
