"""Scales a gateway's standard deviations to the errors that it makes on readings hidden from itself."""

import numpy as np

from vicinal.core.arrays import Floats

KEPT = 240
LEVELS = np.array([0.8, 0.9, 0.95])
HALF_WIDTHS = np.array([1.28, 1.70, 2.15])
"""What the factor makes the errors' size at most, at `LEVELS`. The centre's curves are wider."""
FACTOR_MIN = 0.5
DOUBT = 1.0
ERROR_MAX = 8.0
PRIOR_ERRORS = 6


class Calibration:
    def __init__(self) -> None:
        self.errors: Floats = np.empty(0)
        """The latest, in units of the deviation that the model claimed."""
        self._factor: float | None = None

    def add(self, errors: Floats) -> None:
        self.errors, self._factor = np.concatenate([self.errors, np.abs(errors)])[-KEPT:], None

    @property
    def factor(self) -> float:
        """Starts wide, and comes down to what the errors show as they accumulate."""
        if self._factor is None:
            errors, count, seen = np.sort(self.errors), len(self.errors), 0.0
            if count:
                seen = float((errors[(LEVELS * count).astype(int)] / HALF_WIDTHS).max())
                # A district adds many errors, so their variance matters there, however rare the large ones.
                cut = np.minimum(errors, ERROR_MAX * seen)
                seen = max(seen, float(np.sqrt(cut @ cut / count)) / 1.1)
            blend = np.sqrt((count * seen**2 + PRIOR_ERRORS) / (count + PRIOR_ERRORS))
            self._factor = max(float(blend), FACTOR_MIN) * (1 + DOUBT / (count + 1) ** 0.5)
        return self._factor
