"""A model of a broker and its link, on a virtual clock, against the bound on a message's age."""

import math
import random
from collections import deque

import pytest

from vicinal.core.timing import Timing
from vicinal.gateway.inputs.freshness import Freshness, is_datable

TICK_S = 0.01


def play(window, gap_ticks, link_ticks, queued, stall, ack_ticks=1):
    """Returns, for each message, when it was published, when it came, and the bound on the first."""
    freshness, queue, in_flight, heard = (
        Freshness(0.0, True, wide=ack_ticks > 1),
        deque([-100.0] * queued),
        0,
        [],
    )
    up, down, probed, owed = deque(), deque(), -math.inf, 0

    def probe(tick, due):
        nonlocal probed
        if due:
            freshness.probed(number := object(), tick * TICK_S)
            up.append((tick + link_ticks, number))
            probed = tick

    def acknowledge(tick):
        probe(tick, due := tick - probed >= 50)
        up.append((tick + link_ticks, None))
        freshness.acknowledged()
        probe(tick, due)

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
                freshness.answered(packet, tick * TICK_S)
                continue
            freshness.received()
            heard.append((packet, tick * TICK_S, freshness.published_after_s))
            owed += 1
        while owed and tick % ack_ticks == 0:
            acknowledge(tick)
            owed -= 1
        probe(tick, tick - probed >= 100)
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


@pytest.mark.parametrize("gap_ticks", [2, 150, 700])
@pytest.mark.parametrize(("window", "room"), [(1, False), (20, False), (16_384, True)])
def test_while_acknowledgements_wait_for_the_nodes_the_bound_holds_and_is_short_if_the_broker_has_room(
    window, room, gap_ticks
):
    heard = play(window, gap_ticks, 15, queued=50, stall=range(1000, 1400), ack_ticks=1000)
    assert all(published_s >= after_s for published_s, _, after_s in heard)
    assert not room or max(came_s - after_s for _, came_s, after_s in heard if came_s > 20) < 2.5


@pytest.mark.parametrize("wide", [False, True])
def test_a_broker_that_sends_more_than_is_acknowledged_has_not_shown_its_queue_empty(wide):
    freshness = Freshness(0.0, resumed=True, wide=wide)
    freshness.probed(1, 1.0)
    for _ in range(20):
        freshness.received()
    freshness.answered(1, 1.1)
    freshness.acknowledged()
    for _ in range(19):
        freshness.received()
    assert freshness.published_after_s == -math.inf


@pytest.mark.parametrize("wide", [False, True])
def test_what_a_stalled_broker_reads_after_the_probes_is_not_taken_for_new(wide):
    freshness, bounds_s = Freshness(0.0, resumed=False, wide=wide), {}
    answers = [(5, 5.01), *((sent_s, 14.6) for sent_s in range(6, 15)), (14.65, 14.66), (15.2, 15.21)]
    for sent_s, answered_s in answers:
        freshness.probed(sent_s, sent_s)
        freshness.answered(sent_s, answered_s)
        freshness.received()
        freshness.acknowledged()
        bounds_s[sent_s] = freshness.published_after_s
    assert bounds_s.pop(15.2) == pytest.approx(15.2) and max(bounds_s.values()) < 5.1


@pytest.mark.parametrize("round_trip_s", [0.1, 1.9, 2.1, 3.0])
def test_a_steadily_slow_link_is_no_stall_even_after_one(round_trip_s):
    freshness = Freshness(0.0, resumed=False)
    for sent_s in range(100):
        freshness.probed(sent_s, sent_s)
        freshness.answered(sent_s, max(sent_s, 60 * (sent_s > 50)) + round_trip_s)
        assert freshness.published_after_s == pytest.approx(sent_s) or 50 < sent_s < 65


class UnevenTicks:
    """A link's delay, drawn anew for each packet."""

    def __init__(self, most):
        self._most, self._random = most, random.Random(0)

    def __radd__(self, tick):
        return tick + self._random.randint(2, self._most)


@pytest.mark.parametrize(("most_ticks", "withheld_max"), [(30, 0.0), (125, 0.25)])
def test_live_messages_are_known_as_such_on_a_link_whose_delay_is_uneven(most_ticks, withheld_max):
    """Or else they are withheld, as `test_withheld.py` shows. None that counts can be far from its time."""
    heard = [each for each in play(20, 170, UnevenTicks(most_ticks), queued=0, stall=()) if each[1] > 10]
    counted = [each for each in heard if is_datable(each[1] - each[2], each[1], 3.5, Timing(10, 1))]
    assert len(counted) >= (1 - withheld_max) * len(heard) > 0
    assert all(sent_s // 10 == came_s // 10 or came_s - sent_s < 4.5 for sent_s, came_s, _ in counted)


@pytest.mark.parametrize(("age_s", "came_s", "counts"), [(8, 19, True), (8, 17, False), (3, 11, True)])
def test_a_message_counts_if_all_its_possible_times_lie_in_one_window(age_s, came_s, counts):
    assert is_datable(age_s, came_s, 3.5, Timing(10, 1)) == counts


@pytest.mark.parametrize(
    ("places", "queued", "jammed"), [(1, True, True), (1, False, False), (100, True, False)]
)
def test_an_idle_window_proves_nothing_if_queued_qos_0_messages_may_have_used_it_up(places, queued, jammed):
    freshness = Freshness(0.0, resumed=True)
    for second in (1, 2):
        if queued or second > 1:
            assert freshness.received_unconfirmed(places) == jammed
        freshness.probed(second, second)
        freshness.answered(second, second + 0.01)
    assert freshness.published_after_s == (-math.inf if jammed else pytest.approx(2))
