"""The history check excuses an alert only for a microphone that stands apart, and only by its share."""

import numpy as np
import pytest

from tests.chaos.histories import CITY, TIMING
from vicinal.chaos.checkers.deliveries import Bound
from vicinal.chaos.checkers.microphones import Microphones, room_db
from vicinal.core.kinds import Kind


def test_only_the_loudest_of_those_that_stand_apart_is_left_out_and_only_for_a_minute():
    microphones, calm = Microphones(CITY, TIMING), np.full((len(CITY), 10), 50.0)
    ours = np.flatnonzero((CITY.kind == Kind.NOISE) & (CITY.district == 0))
    loud = calm.copy()
    loud[ours[0]] = 57
    assert microphones.shares(1, loud) == {}
    loud[ours[:2]] = 70
    both, one = (200 + len(ours) - 2) / len(ours), (100 + len(ours) - 2) / (len(ours) - 1)
    assert microphones.shares(2, loud) == {CITY.district_ids[0]: pytest.approx(1 - one / both)}
    assert microphones.shares(9, calm) == {}


def test_that_room_excuses_neither_a_warning_nor_an_end():
    assert [Bound(62, 62, 62, room).side(60) for room in (1, 3)] == [1, 0]
    assert Bound(62, 62, 62, 3).likely_over(60) and Bound(58, 58, 58, 3).side(60) == -1
    assert [round(room_db(*each), 1) for each in ((0, 0), (0.5, 1), (0.25, 0.5))] == [0, 3, 3]
