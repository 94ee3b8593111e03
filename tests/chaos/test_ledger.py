"""The checker of devices' readings, on handwritten good and bad records."""

import numpy as np
import pytest

from vicinal.core.timing import Timing
from vicinal.live.field.devices import Sent
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.hubs.ledger import Published, check, unheard_shares

NONE = np.nan


def dated(time_s, value, confirmed=True):
    return Sent(0, time_s, True, True, [value], time_s + 0.01 if confirmed else None)


def undated(time_s, value, took_s=0.01):
    return Sent(0, time_s, False, False, [value], time_s + took_s)


def broken(sent, means, listed=(True,) * 4, partial=(NONE,) * 4):
    """The windows are [100, 110) to [130, 140)."""
    published, found = (
        Published(range(10, 14), np.array([listed]), *np.array([[means], [partial]])[..., None]),
        Findings(),
    )
    check(sent, published, Timing(10, 10), ["dev"], found)
    return set(found.counts)


@pytest.mark.parametrize(
    ("sent", "means"),
    [
        ([dated(101, 4), dated(109, 6), dated(125, 1)], [5, NONE, 1, NONE]),
        ([undated(110.5, 4)], [4, NONE, NONE, NONE]),
        ([undated(110.5, 4)], [NONE, 4, NONE, NONE]),
        ([undated(105, 4, took_s=21), undated(115, 8), undated(125, 2)], [NONE, 8, 3, NONE]),
        ([undated(100.5, 4), undated(139.9, 5)], [NONE] * 4),
    ],
)
def test_it_accepts_any_choice_of_windows_that_the_times_allow(sent, means):
    assert not broken(sent, means)


@pytest.mark.parametrize(
    ("sent", "means"),
    [
        ([dated(101, 4)], [NONE] * 4),
        ([dated(101, 4), dated(109, 6)], [4, NONE, NONE, NONE]),
        ([dated(101, 4), dated(109, 7)], [5, NONE, NONE, NONE]),
        ([dated(110.1, 4)], [4, NONE, NONE, NONE]),
        ([undated(110.5, 4)], [4, 4, NONE, NONE]),
        ([undated(110.5, 4)], [NONE] * 4),
        ([undated(110.5, 4), dated(135, 1)], [NONE, NONE, NONE, 1]),
        ([undated(115, 4)], [NONE, NONE, 4, NONE]),
        ([], [NONE, 3, NONE, NONE]),
    ],
)
def test_it_finds_a_reading_that_is_lost_counted_twice_misdated_or_made_up(sent, means):
    assert broken(sent, means) == {Promise.COUNTS_ONCE}


def test_only_a_device_that_is_off_the_list_may_be_refused():
    sent, off = [dated(115, 4, confirmed=False)], (True, False, False, False)
    assert broken(sent, [NONE] * 4) == {Promise.TAKEN}
    assert not broken(sent, [NONE] * 4, off) and not broken([dated(115, 4)], [NONE] * 4, off)


def test_a_refused_reading_cannot_count_after_its_refusal_and_the_last_list_holds_on():
    refused, off = Sent(0, 105, False, False, [4], None, "422", 105.1), (False, True, True, True)
    assert broken([refused], [NONE, NONE, 4, NONE], off) == {Promise.COUNTS_ONCE}
    after = [dated(165, 4, confirmed=False)]
    assert broken(after, [NONE] * 4) == {Promise.TAKEN} and not broken(after, [NONE] * 4, off[::-1])


def test_a_window_may_be_partial_only_where_the_device_left_a_gap_and_only_with_its_readings_mean():
    sent = [*(dated(time_s, 1) for time_s in (101, 104, 107)), dated(111, 2), dated(114, 4)]
    assert not broken(sent, [1, NONE, NONE, NONE], partial=[NONE, 3, NONE, NONE])
    assert broken(sent, [1, NONE, NONE, NONE], partial=[NONE, 2, NONE, NONE])
    assert broken(sent, [NONE, 3, NONE, NONE], partial=[1, NONE, NONE, NONE])
    steady = [dated(time_s, 1) for time_s in range(100, 140, 3)]
    assert not broken(steady, [1] * 4) and broken(steady, [1, NONE, 1, 1], partial=[NONE, 1, NONE, NONE])


def test_a_fast_device_that_left_out_a_reading_must_not_be_exact_even_at_a_windows_start():
    sent = [dated(time_s, 1) for time_s in range(100, 140, 2) if time_s != 110]
    assert broken(sent, [1] * 4) and not broken(sent, [1, NONE, 1, 1], partial=[NONE, 1, NONE, NONE])


def test_a_reading_that_came_in_time_and_was_first_estimated_is_unheard():
    first = Published(range(10, 13), np.ones((1, 3), bool), np.array([[[4], [NONE], [NONE]]]), None)
    assert unheard_shares([dated(105, 4), dated(115, 4), dated(129.999, 4)], first, Timing(10, 10)) == [
        0,
        1,
        0,
    ]
