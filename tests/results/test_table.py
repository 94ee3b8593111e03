from datetime import UTC, datetime

import numpy as np
import pytest

from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, reports, seen_by_reader
from vicinal.core.bounds.spread import normal_half_width
from vicinal.core.errors import InputError
from vicinal.results.table import ResultTable

LAYOUT = make_layout()
BLOCK = make_publisher(LAYOUT, unknown_gateways=[0]).first(
    WINDOW, reports(LAYOUT, make_readings(LAYOUT), without=(0, 5)), []
)


@pytest.mark.parametrize("confidence", [0.5, 0.85, 0.999])
def test_an_estimate_has_the_bound_of_its_confidence_and_its_sum_scales(confidence):
    seen, name = seen_by_reader(LAYOUT, BLOCK, confidence), LAYOUT.city.sensor_ids[-1]
    average, total = (row for key, row in seen.items() if key[1] == name and key[3] != "leq")
    assert average["window_start"] == datetime.fromtimestamp(WINDOW * 10, UTC)
    assert (average["status"], average["observed"], average["confidence"]) == ("partial", 0, confidence)
    assert average["hi"] - average["mean"] == pytest.approx(normal_half_width(confidence))
    assert [total[name] for name in ("lo", "mean", "hi")] == [
        10 * average[name] for name in ("lo", "mean", "hi")
    ]


def test_only_an_unknown_has_nulls_and_a_reason():
    rows = seen_by_reader(LAYOUT, BLOCK).values()
    forms = {
        (row["status"], row["reason"], *(row[name] is None for name in ("lo", "mean", "hi"))) for row in rows
    }
    assert forms == {
        ("exact", None, False, False, False),
        ("partial", None, False, False, False),
        ("unknown", "no_neighbours", True, True, True),
    }


def test_chosen_rows_come_in_the_order_asked_and_leq_only_on_request():
    table = ResultTable(LAYOUT).sensors(BLOCK, 0.95, ["avg"], np.array([9, LAYOUT.owned, 2]))
    assert table["id"].to_pylist() == [LAYOUT.city.sensor_ids[i] for i in (9, 2)]


def test_a_confidence_out_of_range_is_refused():
    with pytest.raises(InputError):
        ResultTable(LAYOUT).districts(BLOCK.summary, 1.0)
