"""The scale on which each channel is modelled, and the way back to real units."""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.kinds import KindSpec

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

    def weight(self, scaled: Floats) -> Floats:
        """Proportional to what a unit of the scale adds to a total."""
        return self.slope(scaled)

    def total(self, value: Floats, sd: Floats) -> float:
        return float(value.sum())

    def gain(self, weight: Floats) -> float:
        """What turns the weights into the total's unit."""
        return 1.0


class RootScale(Scale):
    """A root, straight near zero. A concentration's errors grow with its level, and lean upward."""

    def forward(self, value: Floats) -> Floats:
        rooted = KNEE / ROOT * ((1 + np.maximum(value, 0) / KNEE) ** ROOT - 1)
        return np.asarray(rooted + np.minimum(value, 0))

    def backward(self, scaled: Floats) -> Floats:
        return np.asarray(KNEE * (self._base(scaled) ** (1 / ROOT) - 1) + np.minimum(scaled, 0))

    def slope(self, scaled: Floats) -> Floats:
        return self._base(scaled) ** (1 / ROOT - 1)

    def _base(self, scaled: Floats) -> Floats:
        return np.asarray(1 + np.maximum(scaled, 0) * ROOT / KNEE)


class EnergyScale(Scale):
    """Decibels, whose total is their energy average."""

    def weight(self, scaled: Floats) -> Floats:
        return np.asarray(np.exp(NEPERS_PER_DB * (scaled.clip(-300, 300) - 60)))

    def total(self, value: Floats, sd: Floats) -> float:
        energy = self.weight(value + NEPERS_PER_DB * np.minimum(sd, 10) ** 2 / 2)
        return float(60 + np.log(energy.mean()) / NEPERS_PER_DB)

    def gain(self, weight: Floats) -> float:
        return float(1 / weight.sum())


def scale_of(spec: KindSpec, leq: bool = False) -> Scale:
    return EnergyScale() if leq else RootScale() if spec.transform == "root" else Scale()
