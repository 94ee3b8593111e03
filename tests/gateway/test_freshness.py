"""A model of a broker and its link, on a virtual clock, against the bound on a message's age."""

import math
import random
from collections import deque

import pytest

from vicinal.core.timing import Timing
from vicinal.gateway.inputs import prober
from vicinal.gateway.inputs.freshness import Freshness, is_datable
from vicinal.gateway.inputs.prober import Prober

TICK_S = 0.01


class Link:
    """Stands for the client of a real `Prober`, and for the broker at its far end.

    The broker fills a free place in its window `lag_ticks` after the acknowledgement.
    """

    def __init__(self, window, link_ticks, queued, lag_ticks):
        self.tick, self.queue, self.up, self.down = 0, deque([-100.0] * queued), deque(), deque()
        self._room, self._link_ticks, self._lag_ticks, self._freed = window, link_ticks, lag_ticks, deque()
        self._packets = 0

    def unsubscribe(self, _topic):
        self._packets += 1
        self.send(self._packets)
        return 0, self._packets

    def publish(self, _topic, mark, qos):
        self.send(mark)

    def send(self, packet):
        """A probe's number, a mark, or None for an acknowledgement."""
        self.up.append((self.tick + self._link_ticks, packet))

    def serve(self, is_up):
        self._refill()
        while is_up and self.up and self.up[0][0] <= self.tick:
            if (packet := self.up.popleft()[1]) is None:
                self._freed.append(self.tick + self._lag_ticks)
            elif isinstance(packet, bytes):
                self.queue.append(packet)
            else:
                self.down.append((self.tick + self._link_ticks, packet))
            self._refill()

    def _refill(self):
        while self._freed and self._freed[0] <= self.tick:
            self._freed.popleft()
            self._room += 1
        while self.queue and self._room:
            self._room -= 1
            self.down.append((self.tick + self._link_ticks, self.queue.popleft()))


class Pause:
    """Stands for `asyncio.sleep`, in a coroutine that is driven by hand."""

    def __init__(self, seconds):
        self._seconds = seconds

    def __await__(self):
        yield round(self._seconds / TICK_S)


@pytest.fixture
def play(monkeypatch):
    def play(window, gap_ticks, link_ticks, queued, stall, ack_ticks=1, lag_ticks=0, marks=True):
        """Returns, for each message, when it was published, when it came, and the bound on the first."""
        link, freshness, heard = Link(window, link_ticks, queued, lag_ticks), Freshness(0.0, True), []
        monkeypatch.setattr(prober, "elapsed_s", lambda: link.tick * TICK_S)
        sender, owed, hold, wake = Prober(link, freshness, "marks", 1.0), 0, None, 0
        sender.may_mark = marks
        for link.tick in range(6000):
            tick, now_s = link.tick, link.tick * TICK_S
            link.queue.extend([now_s] * (tick % gap_ticks == 0))
            link.serve(tick not in stall)
            while tick not in stall and link.down and link.down[0][0] <= tick:
                owed += take(freshness, link.down.popleft()[1], now_s, heard)
            if owed and not hold and tick % ack_ticks == 0:
                hold = sender.hold(lambda: True).__await__() if sender.should_hold() else iter(())
            if hold and tick >= wake and (wake := tick + next(hold, 0)) == tick:
                for _ in range(owed):
                    sender.step(eager=True)
                    link.send(None)
                    freshness.acknowledged()
                owed, hold = 0, None
            if tick % 20 == 0:
                sender.step(eager=True)
        return heard

    monkeypatch.setattr(prober, "asyncio", type("Clock", (), {"sleep": Pause}))
    return play


def take(freshness, packet, now_s, heard):
    """Returns whether it must be acknowledged."""
    if isinstance(packet, int):
        freshness.answered(packet, now_s)
        return False
    freshness.receive()
    if isinstance(packet, bytes):
        assert not freshness.came_back(packet), "nothing was dropped"
    else:
        heard.append((packet, now_s, freshness.published_after_s))
    return True


def oldest_s(heard, after_s):
    return max(came_s - bound_s for _, came_s, bound_s in heard if came_s > after_s)


@pytest.mark.parametrize(
    ("window", "gap_ticks", "link_ticks"), [(1, 150, 1), (1, 50, 15), (20, 2, 15), (20, 20, 40), (1000, 1, 1)]
)
@pytest.mark.parametrize("queued", [0, 24, 50])
def test_no_message_is_older_than_its_bound_and_live_ones_are_known_as_such(
    play, window, gap_ticks, link_ticks, queued
):
    heard = play(window, gap_ticks, link_ticks, queued, stall=range(1000, 1400))
    assert all(published_s >= after_s for published_s, _, after_s in heard)
    assert oldest_s(heard, 55) < 2.5


@pytest.mark.parametrize("marks", [False, True])
@pytest.mark.parametrize("lag_ticks", [1, 5, 30])
@pytest.mark.parametrize(("window", "gap_ticks"), [(1, 150), (10, 1), (10, 5), (10, 300)])
def test_a_queue_that_follows_acknowledgements_late_is_never_taken_for_empty(
    play, window, gap_ticks, lag_ticks, marks
):
    heard = play(window, gap_ticks, 1, 600, range(3000, 3900), lag_ticks=lag_ticks, marks=marks)
    assert len(heard) > 100 and all(published_s >= after_s for published_s, _, after_s in heard)


@pytest.mark.parametrize(
    ("window", "gap_ticks"), [(1, 300), (20, 100), (20, 30), (16_384, 1), (16_384, 40), (16_384, 70)]
)
def test_without_marks_live_messages_are_known_if_the_topic_is_quiet_or_the_window_wide(
    play, window, gap_ticks
):
    heard = play(window, gap_ticks, 2, 50, stall=range(1000, 1400), lag_ticks=1, marks=False)
    assert all(published_s >= after_s for published_s, _, after_s in heard)
    assert oldest_s(heard, 30) < 2.5


@pytest.mark.parametrize("marks", [False, True])
@pytest.mark.parametrize("gap_ticks", [2, 150, 700])
@pytest.mark.parametrize(("window", "room"), [(1, False), (20, False), (16_384, True)])
def test_while_acknowledgements_wait_for_the_nodes_the_bound_holds_and_is_short_if_the_broker_has_room(
    play, window, room, gap_ticks, marks
):
    heard = play(window, gap_ticks, 15, queued=50, stall=range(1000, 1400), ack_ticks=1000, marks=marks)
    assert all(published_s >= after_s for published_s, _, after_s in heard)
    has_proofs = marks or gap_ticks < 700  # Or a lone message can come too soon after an acknowledgement.
    assert not (room and has_proofs) or oldest_s(heard, 20) < 2.5


def test_without_marks_a_long_queue_is_not_taken_for_the_topics_rate(play):
    assert oldest_s(play(16_384, 20, 5, queued=1000, stall=(), marks=False), 7) < 2.5


@pytest.mark.parametrize("link_ticks", [1, 5])
def test_marks_cease_once_a_topic_is_quiet(play, monkeypatch, link_ticks):
    sent, publish = [], Link.publish
    monkeypatch.setattr(Link, "publish", lambda *all_, qos: sent.append(all_[0].tick) or publish(*all_, qos))
    heard = play(20, 3000, link_ticks, queued=50, stall=())
    assert 0 < len(sent) <= 4 and oldest_s(heard, 10) < 2.5


def test_a_broker_that_sends_more_than_is_acknowledged_has_not_shown_its_queue_empty():
    freshness = Freshness(0.0, resumed=True)
    for _ in range(20):
        freshness.receive()
    for second in range(1, 9):
        freshness.probed(second, second)
        freshness.answered(second, second + 0.1)
    freshness.acknowledged()
    for _ in range(19):
        freshness.receive()
    assert freshness.published_after_s == -math.inf


@pytest.mark.parametrize("marks", [False, True])
def test_what_a_stalled_broker_reads_after_the_probes_is_not_taken_for_new(marks):
    freshness, bounds_s = Freshness(0.0, resumed=False), {}
    answers = [(5, 5.01), *((sent_s, 14.6) for sent_s in range(6, 15)), (14.65, 14.66), (15.2, 15.21)]
    for sent_s, answered_s in answers:
        freshness.probed(sent_s, sent_s, mark := str(sent_s).encode() if marks else None)
        freshness.answered(sent_s, answered_s)
        freshness.receive()
        freshness.came_back(mark)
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
def test_live_messages_are_known_as_such_on_a_link_whose_delay_is_uneven(play, most_ticks, withheld_max):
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
    for second in (1, 4):
        if queued or second > 1:
            assert freshness.receive_unconfirmed(places) == jammed
        freshness.probed(second, second)
        freshness.answered(second, second + 0.01)
    assert freshness.published_after_s == (-math.inf if jammed else pytest.approx(4))


@pytest.mark.parametrize(("per_s", "proved_s"), [(10, 4), (500, 32)])
def test_a_rush_of_qos_0_messages_is_taken_for_a_queue_up_to_a_limit(per_s, proved_s):
    freshness, second = Freshness(0.0, resumed=True), 0
    while freshness.published_after_s == -math.inf:
        second += 1
        for _ in range(per_s):
            freshness.receive_unconfirmed(math.inf)
        freshness.probed(second, second)
        freshness.answered(second, second + 0.01)
    assert second == proved_s


def test_a_mark_that_is_passed_by_a_later_one_was_dropped():
    freshness = Freshness(0.0, resumed=True)
    for mark in b"first", b"second", b"third":
        freshness.expect(mark)
    found = [freshness.came_back(each) for each in (b"unknown", b"second", b"first", b"third")]
    assert found == [False, True, False, False]
