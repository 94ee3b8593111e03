"""When the history check lets the successor of a warning come late."""

import pytest

from tests.chaos.histories import NODES, START_S, broken, faultless
from vicinal.testing.chaos.checkers.verdict import Promise
from vicinal.testing.chaos.history import Fault


@pytest.mark.parametrize(
    ("facts", "late"),
    [
        ({}, False),
        ({"missed": False}, True),
        ({"first": False}, True),
        ({"ended_s": 60}, True),
        ({"second_s": 96}, True),
        ({"ended_s": 77}, True),
        ({"ended_s": 82}, False),
    ],
    ids=[
        "held throughout",
        "no gap",
        "no first warning",
        "first ended by the deadline",
        "after the gap's deadline",
        "first ended six seconds before the second came",
        "first ended just before the second came",
    ],
)
def test_only_while_the_receiver_holds_a_warning_that_ended_in_a_missed_window(facts, late):
    assert (Promise.TOLD in broken(split_warning(**facts))) == late


def split_warning(missed=True, first=True, second_s=83, ended_s=96):
    """The calm window that closes at 30 s is served only at 80 s, when the third node is back."""
    record = faultless()
    record.measure_noise([50, 70, 50, 70, 50])
    if missed:
        span_s = START_S + 29.9, START_S + 30.2
        record.faults.append(Fault("lose-two", *span_s, NODES, majority=False, undone_s=START_S + 80))
        for answer in record.answers:
            if answer.window == START_S // 10 + 2 or START_S + 36 <= answer.asked_s < START_S + 37:
                answer.asked_s = max(answer.asked_s, START_S + 80)
    if first:
        record.tell("warned", START_S + 20)
        record.tell("warning_ended", START_S + 30, ended_s - 30)
    record.tell("warned", START_S + 40, second_s - 40, name="b")
    record.received.sort(key=lambda each: each.time_s)
    return record
