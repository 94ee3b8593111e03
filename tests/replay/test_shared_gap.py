"""Readings that a whole gateway loses at once, through its imputation and the centre."""

import numpy as np
import pytest

from tests.replay.recordings import START_S, TIMING, Memory
from tests.screening.town import Town
from vicinal.recording.periods import Outage
from vicinal.replay.run import Replay
from vicinal.results.table import district_values, sensor_values


class WithGap(Memory):
    """Some gateways hear nothing in the last 6 seconds."""

    losing = (0,)

    def windows(self, timing):
        *earlier, last = super().windows(timing)
        last.dropped[np.isin(self.city.gateway, self.losing), 4:] = True
        return iter([*earlier, last])


def with_step(step, where, outages=(), confidence=0.95):
    """The last window's rows and their truth, for sensors and then districts."""
    town = Town(side=4, each=8)
    stepped = {"town": town.gateway >= 0, "district": town.district == 0, "gateway": town.gateway == 0}[where]
    air = town.air(40)[:, None] + town.rng.normal(0, 0.3, (128, 200))
    air[stepped, 194:] += step
    replay = Replay(WithGap(town.layout.city, air.astype(np.float32), list(outages)), TIMING)
    *_, last = replay
    layout, truth = replay.layouts[0], air[:, 190:].mean(axis=1)
    return [
        (sensor_values(layout, last.block.sensors, confidence), truth),
        (
            district_values(layout, last.block.summary.districts, confidence),
            truth.reshape(2, -1).mean(axis=1),
        ),
    ]


@pytest.mark.parametrize(
    ("step", "where"),
    [(0, "town"), (25, "town"), (-25, "town"), (25, "district")],
)
def test_bounds_hold_through_a_step_in_a_gap_that_all_of_a_gateways_sensors_share(step, where):
    for (values, truth), rows in zip(with_step(step, where), (8, 1), strict=True):
        gappy = values.observed < 1
        assert gappy.sum() == rows and ((values.lo <= truth) & (truth <= values.hi))[gappy].all()


@pytest.mark.parametrize("late", [False, True])
def test_they_hold_at_the_lowest_confidence_too_since_all_who_miss_a_step_miss_it_alike(late):
    outage = Outage(
        "gateway", Town(side=4, each=8).layout.city.gateway_ids[0], START_S + 190, START_S + 225, True
    )
    for values, truth in with_step(25, "town", [outage] * late, 0.5):
        gappy = values.observed < 1
        assert gappy.any() and ((values.lo <= truth) & (truth <= values.hi))[gappy].all()


def test_a_step_that_no_sensor_anywhere_heard_is_outside_the_bounds_which_are_those_of_a_calm_window():
    for (values, truth), (calm, _) in zip(with_step(25, "gateway"), with_step(0, "gateway"), strict=True):
        assert np.array_equal([values.lo, values.hi], [calm.lo, calm.hi])
        assert (truth > values.hi)[values.observed < 1].all()


def test_a_shared_gap_with_no_step_keeps_its_narrow_bounds():
    (values, _), _ = with_step(0, "town")
    assert 0 < (values.hi - values.lo).max() < 2


def test_one_gateway_that_hears_a_step_is_enough_for_all_that_miss_it(monkeypatch):
    monkeypatch.setattr(WithGap, "losing", range(15))
    for values, truth in with_step(25, "town"):
        assert ((values.lo <= truth) & (truth <= values.hi))[values.observed < 1].all()


@pytest.mark.parametrize(("step", "where"), [(0, "town"), (25, "town"), (-25, "town"), (25, "district")])
def test_bounds_hold_through_such_a_step_in_a_report_that_comes_late(step, where):
    late = Outage(
        "gateway", Town(side=4, each=8).layout.city.gateway_ids[0], START_S + 190, START_S + 225, True
    )
    (values, truth), _ = with_step(step, where, [late])
    gappy = (values.observed > 0) & (values.observed < 1)
    assert gappy.sum() == 8
    assert ((values.lo <= truth) & (truth <= values.hi))[gappy].all()
    assert step or (values.hi - values.lo).max() < 2
