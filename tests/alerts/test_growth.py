"""When a worker's memory for alerts stops growing."""

import gc
import tracemalloc
from dataclasses import replace

import pytest

from tests.alerts.town import HEAT, summary_of, town
from vicinal.alerts.evaluator import Evaluator
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import DAY_S, HOUR_S, Timing

FILLING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it keeps two days of windows")


@pytest.mark.parametrize("hours", [pytest.param(2, marks=FILLING), 72])
def test_it_grows_no_more_after_so_long(hours):
    layout, first = town(timing=Timing(600, 60)), 3_000_000
    evaluator = Evaluator(layout, [HEAT, Rule("day", "pm25", 35.0, average_s=DAY_S)])

    def bytes_after(from_h, to_h):
        for step in range(from_h * HOUR_S // 600, to_h * HOUR_S // 600):
            summary = summary_of(layout, first + step, mean=40 if step % 12 < 4 else 20)
            evaluator.note(replace(summary, alerts=evaluator.decide(summary)))
        gc.collect()
        own = tracemalloc.Filter(True, "*/vicinal/alerts/*")
        return sum(each.size for each in tracemalloc.take_snapshot().filter_traces([own]).traces)

    tracemalloc.start()
    try:
        before, after = bytes_after(0, hours), bytes_after(hours, hours + 24)
    finally:
        tracemalloc.stop()
    assert 0 < after < 1.1 * before
