"""The checks of a mixed fleet's means can fail."""

import numpy as np
import pytest

from vicinal.core.levels import NEWEST
from vicinal.core.sensors.fleet import check_fleet
from vicinal.core.timing import HOUR_S, Timing
from vicinal.live import fleet
from vicinal.synth.city import make_city
from vicinal.testing.chaos.checkers.means import expect_means
from vicinal.testing.chaos.checkers.observations import EXACT, ROW, UNKNOWN, Things
from vicinal.testing.chaos.checkers.results import RowChecks
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.partners import Mean, Post
from vicinal.testing.readers.log import Ask, Read

READ_S = 2 * HOUR_S


@pytest.mark.parametrize(
    ("posted_s", "confirmed", "served", "broken"),
    [
        (HOUR_S, True, 41.0, set()),
        (HOUR_S, False, None, set()),
        (HOUR_S, True, None, {Promise.KEPT}),
        (HOUR_S, True, 41.01, {Promise.TRUE}),
        (READ_S + 1, True, 41.0, {Promise.ONCE}),
    ],
)
def test_an_hour_must_hold_the_mean_that_a_gateway_confirmed(posted_s, confirmed, served, broken):
    listed, findings = fleet.mixed(make_city(8, 0), 0, Timing(), ()), Findings()
    check_fleet(city := listed.city, listed.calibrations, Timing(), NEWEST)
    station, rows = int(np.argmax(city.period_s == HOUR_S)), np.zeros(1, ROW)
    rows[["thing", "end_s"]] = station, HOUR_S
    rows[["status", "observed", "mean"]] = (EXACT, 1, served) if served else (UNKNOWN, 0, np.nan)
    reads = [Read(Ask.FINAL_SPAN, "n1", "", READ_S, READ_S, 200)]
    posts = [Post([Mean(station, 0, 41.0)], posted_s, confirmed)]
    RowChecks(Things(city), reads, findings, (), None).against(
        rows, expect_means(rows, reads, posts, city, Timing())
    )
    assert set(findings.counts) == broken
