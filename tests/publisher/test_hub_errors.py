"""The nodes' errors for the sensors of which a hub has few readings."""

import numpy as np

from benchmarks.accuracy.fleet import Fleet
from vicinal.core.timing import Timing
from vicinal.publisher.hub_errors import set_hub_errors
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import Received


def test_a_hubs_room_for_two_values_under_one_stamp_is_not_narrowed():
    fleet = Fleet(20, timing=Timing(10, 5))
    for _ in range(6):
        fleet.publish(np.column_stack([fleet.air(10), fleet.air(10)]))
    received, memory = Received.nothing(Indices(fleet.layout)), fleet.publisher.screen.memory
    received.count[:], received.mean[:], received.sd[:], received.extra[0] = 1, fleet.air(10), 80, 1
    set_hub_errors(received, memory, np.arange(20))
    assert received.sd[0] >= 80 and (received.sd[1:] < 2).all()
