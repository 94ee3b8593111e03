"""A hub blames its broker only for a limit that shows."""

import pytest

from vicinal.hub.broker import InFlight


@pytest.mark.parametrize(
    ("owed", "limit"),
    [
        pytest.param([0, 3, *[10, 7, 10] * 3], 10, id="held at a low limit"),
        pytest.param([4] * 30 + [51, 2, 4], 0, id="a burst after a stall"),
        pytest.param([10] * 9 + [1] * 60, 0, id="held long ago"),
        pytest.param([2000] * 9, 0, id="a high limit"),
        pytest.param([0] * 9, 0, id="no messages"),
    ],
)
def test_a_limit_on_messages_in_flight_is_one_that_is_reached_again_and_again(owed, limit):
    in_flight = InFlight()
    for each in owed:
        in_flight.note(each)
    assert in_flight.low_limit() == limit
