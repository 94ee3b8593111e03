"""A model of a broker and its link, on a virtual clock, against the bound on a message's age."""

import math
from collections import deque

import pytest

from vicinal.gateway.inputs.freshness import Freshness

TICK_S = 0.01


def play(window, gap_ticks, link_ticks, queued, stall):
    """Returns, for each message, when it was published, when it came, and the bound on the first."""
    freshness, queue, in_flight, heard = Freshness(0.0, resumed=True), deque([-100.0] * queued), 0, []
    up, down, probed = deque(), deque(), -math.inf

    def probe(tick):
        freshness.probed(number := object(), tick * TICK_S)
        up.append((tick + link_ticks, number))
        return tick

    def refill(tick):
        nonlocal in_flight
        while queue and in_flight < window:
            in_flight += 1
            down.append((tick + link_ticks, queue.popleft()))

    for tick in range(6000):
        queue.extend([tick * TICK_S] * (tick % gap_ticks == 0))
        refill(tick)
        while tick not in stall and up and up[0][0] <= tick:
            if (packet := up.popleft()[1]) is None:
                in_flight -= 1
                refill(tick)
            else:
                down.append((tick + link_ticks, packet))
        while tick not in stall and down and down[0][0] <= tick:
            if not isinstance(packet := down.popleft()[1], float):
                freshness.answered(packet)
                continue
            freshness.received()
            heard.append((packet, tick * TICK_S, freshness.published_after_s))
            if probing := tick - probed >= 50:
                probed = probe(tick)
            up.append((tick + link_ticks, None))
            freshness.acknowledged()
            if probing:
                probe(tick)
        if tick - probed >= 100:
            probed = probe(tick)
    return heard


@pytest.mark.parametrize(
    ("window", "gap_ticks", "link_ticks"), [(1, 150, 1), (1, 50, 15), (20, 2, 15), (20, 20, 40), (1000, 1, 1)]
)
@pytest.mark.parametrize("queued", [0, 24, 50])
def test_no_message_is_older_than_its_bound_and_live_ones_are_known_as_such(
    window, gap_ticks, link_ticks, queued
):
    heard = play(window, gap_ticks, link_ticks, queued, stall=range(1000, 1400))
    assert all(published_s >= after_s for published_s, _, after_s in heard)
    ages_s = [came_s - after_s for _, came_s, after_s in heard if came_s > 55]
    assert ages_s and max(ages_s) < 2.5
