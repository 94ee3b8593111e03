"""The scale on which each channel is modelled, and the way back to real units."""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import KindSpec

ROOT = 0.4
KNEE = 2.0
"""In the kind's unit."""
NEPERS_PER_DB = float(np.log(10) / 10)


class Scale:
    """Real units, as they are. A district's total is the sum of its sensors."""

    def forward(self, value: Floats) -> Floats:
        return value

    def backward(self, scaled: Floats) -> Floats:
        return scaled

    def slope(self, scaled: Floats) -> Floats:
        """Real units for each unit of the scale."""
        return np.ones_like(scaled)

    def weights(self, scaled: Floats, district: Ints) -> Floats:
        """What a unit of the scale adds to its district's total."""
        return self.slope(scaled)

    def totals(self, value: Floats, sd: Floats | float, district: Ints) -> Floats:
        """Districts are numbered from zero, and none is empty."""
        return np.bincount(district, value).astype(np.float64)


class RootScale(Scale):
    """A root, straight near zero. A concentration's errors grow with its level, and lean upward."""

    def forward(self, value: Floats) -> Floats:
        rooted = KNEE / ROOT * ((1 + np.maximum(value, 0) / KNEE) ** ROOT - 1)
        return np.asarray(rooted + np.minimum(value, 0))

    def backward(self, scaled: Floats) -> Floats:
        return np.asarray(KNEE * (self._base(scaled) ** (1 / ROOT) - 1) + scaled.clip(-np.inf, 0))

    def slope(self, scaled: Floats) -> Floats:
        return self._base(scaled) ** (1 / ROOT - 1)

    def relative(self, scaled: Floats, sd: Floats) -> Floats:
        """A deviation as a share of the number that is raised to a power, which says how far bounds lean."""
        return np.asarray(sd * (ROOT / KNEE) / self._base(scaled) * (scaled > 0))

    def _base(self, scaled: Floats) -> Floats:
        return np.asarray(1 + scaled.clip(0, np.inf) * (ROOT / KNEE))


class EnergyScale(Scale):
    """Decibels, whose total is their energy average."""

    def weights(self, scaled: Floats, district: Ints) -> Floats:
        energy = self._energy(scaled)
        return np.asarray(energy / np.bincount(district, energy)[district])

    def totals(self, value: Floats, sd: Floats | float, district: Ints) -> Floats:
        energy = self._energy(value + NEPERS_PER_DB * np.minimum(sd, 10) ** 2 / 2)
        return np.asarray(60 + np.log(np.bincount(district, energy) / np.bincount(district)) / NEPERS_PER_DB)

    def _energy(self, level: Floats) -> Floats:
        return np.asarray(np.exp(NEPERS_PER_DB * (level.clip(-300, 300) - 60)))


def scale_of(spec: KindSpec, leq: bool = False) -> Scale:
    return EnergyScale() if leq else RootScale() if spec.transform == "root" else Scale()
