"""A window that came in parts may count each reading once, and must count those that were acknowledged."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.chaos.histories import CITY, FIRST, TIMING, faultless, stamp, truth
from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.reports.report import Outcome, without_parts
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.gateway.windowing.sheet import Sheet
from vicinal.testing.chaos.checkers.verdict import Promise

WINDOW, MEMBERS = FIRST + 5, CITY.members[0]


def report_of(periods):
    values = np.where(np.isin(range(TIMING.readings), periods), truth(WINDOW)[MEMBERS], np.nan)
    closer = Aggregator(CITY.roster(0), TIMING, Kinds())
    return closer.with_parts(closer.close(WINDOW, values), Sheet(values, None, None, None))


def broken(reports, counted, last=Outcome.STORED):
    """The first gateway sends these, and the nodes count so many readings of each of its sensors."""
    record = faultless()
    [whole] = [each for each in record.sent if (each.window, each.gateway) == (WINDOW, CITY.gateway_ids[0])]
    record.sent.remove(whole)
    record.sent += [replace(whole, report=report) for report in reports[:-1]]
    record.sent.append(replace(whole, report=reports[-1], outcome=last, vouched=last is Outcome.STORED))
    rows_of = {}
    for sensor, name in enumerate(CITY.sensor_ids):
        for each in (name, CITY.district_ids[CITY.district[sensor]]):
            rows_of.setdefault((each, Kind(CITY.kind[sensor]).label), []).append(sensor in MEMBERS)
    for row in (row for answer in record.answers for row in answer.body.get("results", ())):
        if row["window_start"] != stamp(TIMING.start_s(WINDOW)):
            continue
        if unheard := float(np.mean(rows_of[row["id"], row["kind"]])) * (1 - counted / TIMING.readings):
            row |= {"status": "partial", "observed": row["observed"] - unheard, "lo": 0, "hi": 99}
    return {Promise(each.promise) for each in record.verdict().broken}


@pytest.mark.parametrize(
    "parts",
    [
        [range(6), range(6, 10)],
        [range(3), range(5, 9)],
        [range(4), range(4)],
        [range(2), range(6)],
        [range(5), range(3, 8)],
        [range(4), range(4, 6), range(4, 6)],
        [range(2), range(4), range(6, 7), range(6, 9)],
    ],
)
def test_each_period_that_was_sent_counts_once(parts):
    reports, periods = list(map(report_of, parts)), len(set().union(*parts))
    assert broken(reports, periods) == set()
    assert broken(reports, periods - 1) == {Promise.KEPT}
    if periods < TIMING.readings:
        assert broken(reports, periods + 1) == {Promise.ONCE}


def test_parts_that_overlap_may_leave_a_window_partial_although_they_cover_it():
    reports = [report_of(range(7)), report_of(range(5, 10))]
    assert (broken(reports, 9), broken(reports, 8)) == (set(), {Promise.KEPT})


@pytest.mark.parametrize("unnamed", [0, 1])
def test_a_report_that_names_no_periods_is_added_to_no_other(unnamed):
    reports = [report_of(range(6)), report_of(range(6, 10))]
    reports[unnamed] = without_parts(reports[unnamed])
    assert (broken(reports, 6), broken(reports, 7)) == (set(), {Promise.ONCE})


@pytest.mark.parametrize("counted", [6, 10])
def test_a_part_that_was_not_acknowledged_may_count_or_not(counted):
    assert broken([report_of(range(6)), report_of(range(6, 10))], counted, Outcome.RETRY) == set()
