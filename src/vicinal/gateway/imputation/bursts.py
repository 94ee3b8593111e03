"""Leaves room for loud moments in the gaps of a microphone that lacks most of its readings.

Its few readings cannot show them, and hold-outs cannot hide as many as it lacks. So the room comes from how
often, and by how much, single readings have stood out among all the gateway's microphones.
"""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.gateway.imputation.energy import NEPERS_PER_DB

BURST_DB = 6.0
"""A burst is a reading that is this much louder than both the one before and the one after."""
LOUDER = 0.8
HALF_WIDTH = 2.2
"""Of a 95% bound on a part-filled sensor, in its standard deviations."""


class Bursts(NamedTuple):
    share: float = 0.0
    """Of all readings."""
    excess_db: float = 0.0
    """What one of the louder bursts adds."""

    @classmethod
    def among(cls, history: Floats) -> "Bursts":
        """`history` is (sensors, times), with NaN where a reading is missing."""
        sensor, time = np.nonzero(history == history)
        values = history[sensor, time].astype(np.float64)
        before, own, after = (values[at : at + len(values) - 2][sensor[:-2] == sensor[2:]] for at in range(3))
        if not len(loud := (own - (before + after) / 2)[own - np.maximum(before, after) > BURST_DB]):
            return cls()
        return cls(len(loud) / len(own), float(np.sort(loud)[int(LOUDER * len(loud))]))

    def sds(self, series: Floats, missed: Ints, readings: int) -> tuple[Floats, Floats]:
        """The room for the average and the Leq of sensors with these readings, which lack so many."""
        is_sparse = 2 * missed >= readings
        expected = np.where(is_sparse, self.share * missed, 0.0)
        most = np.floor(expected + 2 * np.sqrt(expected) + 0.7)  # Close to Poisson's 97.5% quantile.
        leq_db = np.log1p(most * np.expm1(self.excess_db * NEPERS_PER_DB) / readings) / NEPERS_PER_DB
        # A burst that was heard has filled its share of the gaps too, which were most likely quiet.
        swing_db = np.fmax.reduce(series, axis=1) - np.fmin.reduce(series, axis=1)
        overshoot_db = np.where(is_sparse & (swing_db > BURST_DB), swing_db * missed / (readings - missed), 0)
        return np.maximum(most * self.excess_db, overshoot_db) / readings / HALF_WIDTH, leq_db / HALF_WIDTH
