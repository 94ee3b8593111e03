import pytest

from vicinal.core.timing import Timing
from vicinal.live.scenario import Story
from vicinal.testing.readers.load_generator import is_stale


@pytest.mark.parametrize(
    ("stall", "newest_end_s", "due_by_s"),
    [
        pytest.param(False, 1050, 1075, id="15 s after the next close"),
        pytest.param(False, 900, 1025, id="the lead-in is not measured"),
        pytest.param(True, 1030, 1075, id="15 s after a stall"),
    ],
)
def test_an_answer_is_stale_once_a_later_measured_window_is_overdue(stall, newest_end_s, due_by_s):
    story = Story(0, Timing(10), windows=12, history=40, lead_in=2, start_s=1000, stall=stall)
    assert not is_stale(story, newest_end_s, due_by_s)
    assert is_stale(story, newest_end_s, due_by_s + 0.2)


def test_a_stall_excuses_no_window_that_was_due_before_it():
    story = Story(0, Timing(10), windows=12, history=40, lead_in=2, start_s=1000, stall=True)
    assert is_stale(story, story.start_s, asked_s=story.stall_span_s[1])
