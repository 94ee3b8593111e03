"""Forged times of reads, on windows that are longer than the time for publishing to resume."""

from types import SimpleNamespace

import pytest

from vicinal.core.timing import Timing
from vicinal.live.scenario import Story
from vicinal.testing.chaos.checkers.times import Times
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Fault

STORY = Story(0, Timing(60, 1), windows=8, history=0, lead_in=0)


def resumes(faults, late_s):
    served_s = {window: STORY.timing.close_s(window) + 1 for window in STORY.measured} | late_s
    reads = [SimpleNamespace(node="n1", done_s=time_s) for time_s in served_s.values()]
    held = {place: {0: {window}} for place, window in enumerate(served_s)}
    Times(STORY, {"n1": 0.0}, reads, held, 1, faults).check(findings := Findings())
    return Promise.RESUMES not in findings.counts


@pytest.mark.parametrize(
    ("lost_s", "filled_s", "majority", "resumed"),
    [
        (170, 127, False, True),
        (194, 127, False, True),
        (196, 127, False, False),
        (170, 154, False, False),
        (170, 127, True, False),
    ],
)
def test_a_majority_may_be_lost_again_before_a_long_window_is_due(lost_s, filled_s, majority, resumed):
    """A stall ends at 123 s. The window that it missed is due at 153 s, and the next at 195 s."""
    faults = [
        Fault("stall", 61, 123, ("n1",), majority=False),
        Fault("next", lost_s, 230, ("n1",), majority=majority),
    ]
    assert resumes(faults, {1: filled_s, 2: 235}) == resumed


@pytest.mark.parametrize(
    ("end_s", "undone_s", "filled_s", "next_s", "resumed"),
    [
        (115.5, 160, 162, 181, True),
        (114.5, 160, 162, 181, False),
        (115.5, None, 162, 181, False),
        (115.5, 160, 191, 181, False),
        (115.5, 160, 162, 196, False),
    ],
)
def test_only_a_window_that_closes_within_5_seconds_of_a_restart_waits_for_the_last_replica(
    end_s, undone_s, filled_s, next_s, resumed
):
    faults = [Fault("blackout", 62, end_s, ("n1",), majority=False, undone_s=undone_s)]
    assert resumes(faults, {1: filled_s, 2: next_s}) == resumed
