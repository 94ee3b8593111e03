"""A device that is dead while its gateway lives, which a rig's `silent` cannot give."""

from contextlib import contextmanager
from unittest import mock

import numpy as np

from tests.api import rig as rigs


@contextmanager
def dead(rig, sensor):
    """The windows that the rig publishes meanwhile have none of that sensor's readings."""
    make_readings = rigs.make_readings

    def without(layout, seed):
        readings = make_readings(layout, seed).copy()
        readings[list(layout.city.sensor_ids).index(sensor)] = np.nan
        return readings

    rig.block.cache_clear()
    with mock.patch.object(rigs, "make_readings", without):
        yield
    rig.block.cache_clear()
