"""What late data leaves of a district's room for an unseen source."""

import numpy as np
import pytest

from tests.screening.town import Town
from vicinal.core.bounds.events import strength
from vicinal.core.bounds.spread import CONFIDENCES
from vicinal.results import codec
from vicinal.results.table import district_values

LEVELS = {"pm25": 12, "temperature": 20, "noise": 55}


def outage(kind):
    """A town, its air, and a block in which two gateways are silent."""
    town = Town(kind)
    town.run(30, lambda: town.air(LEVELS[kind]), learn=True)
    air = town.air(LEVELS[kind])
    return town, air, town.publish(np.where(town.gateway < 2, np.nan, air), learn=True)


def averages(town, values):
    """Of the first district, by row."""
    own, rows = values[town.district == 0], np.flatnonzero(town.layout.total_district == 0)
    return rows, np.array([own.mean(), 10 * np.log10(np.mean(10 ** (own / 10)))])[: len(rows)]


@pytest.mark.parametrize("kind", LEVELS)
@pytest.mark.parametrize("left", [1, 2, 5])
def test_the_last_silent_sensors_keep_room_for_the_whole_source_and_little_more(kind, left):
    town, air, block = outage(kind)
    silent = np.arange(len(air)) < left
    districts = town.revise(block, np.where(silent, np.nan, air)).summary.districts
    rows, raised = averages(town, air + strength(town.spec) * silent)
    for confidence in CONFIDENCES[3:]:
        assert (district_values(town.layout, districts, confidence).hi[rows] >= raised).all()
    _, too_much = averages(town, air + 1.4 * strength(town.spec) * silent)
    assert (district_values(town.layout, districts, 0.95).hi[rows] < too_much).all()


def test_replicas_that_get_late_data_in_different_orders_give_the_same_bounds():
    town, air, block = outage("pm25")
    air[0], found = np.nan, []
    for order in (0, 1), (1, 0):
        revised = codec.encode(block)
        for gateway in order:
            late = town.reports(np.where(town.gateway == gateway, air, np.nan), town.window)
            revised = town.publisher.build(town.window, revised, late, [])
        found.append(codec.decode(*revised).summary.districts.offsets)
    assert np.array_equal(*found)
