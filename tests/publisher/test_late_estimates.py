"""A block that was published with no time for estimates gets them later."""

import numpy as np
import pytest

from tests.publisher.samples import in_view
from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, report, reports
from tests.publisher.town import seen_by_reader as shown
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.results import codec
from vicinal.results.block import View


@pytest.mark.parametrize("seed", range(6))
def test_unknown_results_get_the_estimates_of_a_first_block_and_no_other_changes(seed):
    layout = make_layout(each=24, seed=seed)
    publisher, readings = make_publisher(layout, unknown_gateways=[5] * (seed % 2)), make_readings(layout)
    readings[np.flatnonzero((layout.city.gateway == 1) & (layout.city.kind == 1))[0]] = 6553.5
    readings[layout.city.gateway == 2, 3] = np.nan
    sent = reports(layout, readings, without=[0, 4, 5])
    hasty, calm = (publisher.build(WINDOW, None, sent, [], overloaded=each) for each in (True, False))
    assert codec.decode(*hasty).sensors.suspect.any()
    later = publisher.estimated(hasty)
    old, new, wanted = (shown(layout, each) for each in (hasty, later, calm))
    for key, row in old.items():
        renewed = row["status"] == "unknown" and wanted[key]["status"] == "partial"
        assert new[key] == (wanted[key] | {"version": 2} if renewed else row)
    assert new != old and publisher.estimated(later) == later
    np.testing.assert_equal(in_view(layout, later, View.FIRST), in_view(layout, hasty, View.READ))
    before, after, first = (in_view(layout, each, View.SCREENED) for each in (hasty, later, calm))
    np.testing.assert_equal(after[1:], np.where(after[0] == before[0], before, first)[1:])

    late = [report(layout, 4, readings)]
    revised, wanted = (shown(layout, publisher.build(WINDOW, each, late, [])) for each in (later, calm))
    for key in (key for key, row in new.items() if row["version"] == 2):
        assert revised[key] == wanted[key] | {"version": wanted[key]["version"] + 1}


@pytest.mark.parametrize(("level", "unknown"), [(2, []), (3, [0])])
def test_a_block_stays_as_it_is_before_level_3_or_with_nothing_to_estimate(level, unknown):
    publisher = make_publisher(layout := make_layout(), unknown_gateways=unknown)
    publisher.configuration = CellConfiguration(layout, level=level)
    hasty = publisher.build(WINDOW, None, reports(layout, make_readings(layout), [0]), [], overloaded=True)
    assert publisher.estimated(hasty) == hasty


@pytest.mark.xfail(strict=True, reason="a result that stays unknown keeps its first reason")
def test_no_result_stays_overloaded_once_there_has_been_time_for_it():
    publisher = make_publisher(layout := make_layout(), unknown_gateways=[0])
    hasty = publisher.build(WINDOW, None, reports(layout, make_readings(layout), [0]), [], overloaded=True)
    assert all(row["reason"] != "overloaded" for row in shown(layout, publisher.estimated(hasty)).values())
