"""Readings that a whole gateway loses at once, through its imputation and the centre."""

import numpy as np
import pytest

from tests.replay.recordings import TIMING, Memory
from tests.screening.town import Town
from vicinal.replay.run import Replay
from vicinal.results.table import sensor_values

UNSEEN = pytest.mark.xfail(
    strict=True, reason="a gateway imputes from its own sensors, and none saw the step"
)


class WithGap(Memory):
    """The first gateway hears nothing in the last 6 seconds."""

    def windows(self, timing):
        *earlier, last = super().windows(timing)
        last.dropped[self.city.gateway == 0, 4:] = True
        return iter([*earlier, last])


@pytest.mark.parametrize("step", [0, pytest.param(25, marks=UNSEEN)])
def test_bounds_hold_through_a_step_in_a_gap_that_all_of_a_gateways_sensors_share(step):
    town = Town(side=3, each=8)
    air = town.air()[:, None] + town.rng.normal(0, 0.3, (72, 200)) + step * (np.arange(200) >= 194)
    replay = Replay(WithGap(town.layout.city, air.astype(np.float32), []), TIMING)
    *_, last = replay
    values, truth = sensor_values(replay.layouts[0], last.block.sensors, 0.99), air[:, 190:].mean(axis=1)
    gappy = values.observed < 1
    assert gappy.sum() == 8 and ((values.lo <= truth) & (truth <= values.hi))[gappy].all()
