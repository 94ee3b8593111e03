import numpy as np
import pytest

from vicinal.core.timing import Timing
from vicinal.recording.delivery import Delivery
from vicinal.recording.periods import Outage
from vicinal.recording.sensors import city_of
from vicinal.recording.source import Frame

CITY = city_of([("b", "g", "d", 0, 45, 1), ("c", "h", "d", 0, 45, 1), ("a", "g", "d", 0, 45, 1)])
TRUTH = np.arange(30, dtype=np.float32).reshape(3, 10)
FRAME = Frame(10, TRUTH, np.zeros((3, 10), bool))  # [100, 110)


def gateway(start_s, end_s, late):
    return Outage("gateway", "g", start_s, end_s, late)


@pytest.mark.parametrize(
    ("outages", "reports"),
    [
        ([], [(110, [10, 10])]),
        ([gateway(110, 200, False)], [(110, [10, 10])]),
        ([gateway(110, 200, True)], [(110, [10, 10])]),
        ([gateway(0, 100, False)], [(110, [10, 10])]),
        ([gateway(100, 110, False)], [(110, [0, 0])]),
        ([gateway(109, 200, False)], []),
        ([gateway(0, 104, False)], [(110, [6, 6])]),
        ([gateway(102, 105, False)], [(110, [7, 7])]),
        ([gateway(0, 104, True)], [(110, [10, 10])]),
        ([gateway(109, 200, True)], [(200, [10, 10])]),
        ([gateway(200, 300, False), gateway(0, 200, True)], [(300, [10, 10])]),
        ([gateway(0, 200, True), gateway(90, 120, False)], []),
        ([Outage("sensor", "b", 104, 150, False)], [(110, [10, 4])]),
        ([Outage("sensor", "b", 104, 108, True)], [(110, [10, 10])]),
        ([Outage("sensor", "b", 104, 150, True)], [(110, [10, 4]), (150, [10, 10])]),
        ([Outage("sensor", "b", 0, 150, True), gateway(140, 160, True)], [(110, [10, 0]), (160, [10, 10])]),
    ],
)
def test_when_reports_arrive_and_how_full(outages, reports):
    shipments = Delivery(CITY, outages, Timing()).shipments(FRAME)
    summary = [(s.gateway, s.arrival_s, np.isfinite(s.readings).sum(axis=1).tolist()) for s in shipments]
    assert [tuple(rest) for number, *rest in summary if number == 0] == reports
    assert (1, 110, [10]) in summary


def test_readings_come_in_roster_order_and_a_drop_never_arrives():
    frame = FRAME._replace(dropped=TRUTH == 3)
    *_, fuller = Delivery(CITY, [Outage("sensor", "b", 0, 150, True)], Timing()).shipments(frame)
    np.testing.assert_array_equal(fuller.readings, np.where(frame.dropped, np.nan, TRUTH)[[2, 0]])
