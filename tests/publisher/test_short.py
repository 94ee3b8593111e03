"""Where the window is one period, a sensor can be heard and yet not be complete."""

from dataclasses import replace

import numpy as np
import pytest

from tests.publisher.town import WINDOW, make_layout, make_readings, reports
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator, Tallied
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.results.rollup import EXACT, Samples
from vicinal.results.table import ResultStatus, district_values, sensor_values

LAYOUT = replace(make_layout(), timing=Timing(10, 10))


@pytest.mark.parametrize("place", range(4))
def test_its_result_is_partial_until_a_complete_report_replaces_it(place):
    readings, members = make_readings(LAYOUT), LAYOUT.city.members[0]
    whole, sensor = reports(LAYOUT, readings), members[place]
    closer, first = Aggregator(LAYOUT.city.roster(0), LAYOUT.timing, LAYOUT.kinds), readings[sensor, 0] + 1
    short = closer.amended(
        whole[0], {place: Tallied([first], 1)}, np.zeros(len(members), bool), np.ones(len(members), int)
    )
    publisher, rows = Publisher(LAYOUT, DEFAULT_RULES), np.flatnonzero(LAYOUT.row_sensor == sensor)
    blocks = [publisher.build(WINDOW, None, [short, *whole[1:]], [])]
    for late in (short, whole[0], short):
        blocks.append(publisher.build(WINDOW, blocks[-1], [late], []))
    for exact, block in zip(
        (False, False, True, True), (codec.decode(*each) for each in blocks), strict=True
    ):
        own = sensor_values(LAYOUT, block.sensors, 0.95, rows)
        totals = district_values(LAYOUT, block.summary.districts, 0.95, LAYOUT.row_total[rows])
        assert own.mean == pytest.approx(readings[sensor, 0] if exact else first)
        for values in (own, totals):
            assert (values.status == (ResultStatus.EXACT if exact else ResultStatus.PARTIAL)).all()
            assert (values.version == 1 + exact).all() and ((values.observed == 1) == exact).all()
            assert ((values.lo < values.hi) != exact).all()
        terms = Samples.of_sensors(block.sensors, rows).value_terms(
            LAYOUT.row_channel[rows], np.ones(len(rows)), 1
        )
        assert (terms[EXACT] == exact).all()
    assert not publisher.errors.total() and not publisher.warnings()
