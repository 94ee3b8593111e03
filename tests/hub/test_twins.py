"""Twins give the results of one hub that heard everything, whatever befalls one of them at a time."""

import random
import sqlite3
from collections import Counter, deque
from itertools import combinations

import pytest

from tests.hub.world import DEVICES, MQTT, START_S, STEP_S, fail, message, world_of
from vicinal.core.reports.report import decode_report
from vicinal.core.timing import Timing
from vicinal.hub.streams import Delivery


def is_copy_across_a_close(later, earlier, timing):
    """Such a pair depends on its order, as the one that is reported first counts."""
    is_across = timing.window_at(later[0]) > timing.window_at(earlier[0])
    return is_across and later[0] - earlier[0] < 0.1005 and later[1].items() & earlier[1].items()


def dated_messages(chance, timing, windows):
    """With gaps, extra readings, fast sensors, restamped copies, conflicts and impossible values."""
    messages = []
    for device in DEVICES:
        own, gap_s = [], timing.period_s * chance.choice([1, 1, 1, 0.25, 0.5, 3])
        for turn in range(round(windows * timing.window_s / gap_s)):
            time_s = round(START_S + (turn + chance.choice([0.5, chance.random()])) * gap_s, 3)
            fields = {"pm25": chance.choice([8, 9, 1e6, round(chance.uniform(5, 50), 1)])}
            fields |= {"noise": round(chance.uniform(40, 80), 1)} if chance.random() < 0.8 else {}
            if chance.random() < 0.85:
                own.append((time_s, fields))
                if chance.random() < 0.1:
                    own.append((time_s + 0.04, fields))
                if chance.random() < 0.05:
                    own.append((time_s, {"pm25": 77}))
        messages += [
            message(device, time=each[0], **each[1])
            for each in own
            if not any(is_copy_across_a_close(each, other, timing) for other in own)
        ]
    return messages


@pytest.mark.parametrize("seed", range(12))
def test_any_split_order_and_repetition_gives_the_results_of_one_hub_that_heard_everything(seed):
    chance, timing = random.Random(seed), [Timing(2, 2), Timing(4, 1), Timing(6, 2)][seed % 3]
    messages = dated_messages(chance, timing, windows=4)
    alone, world = world_of(timing, hubs=1), world_of(timing, hubs=2 + (seed % 4 == 3))
    alone.run(4 * timing.window_s)
    for each in messages:
        alone.broadcast("air/x", each)
    alone.run(3)
    world.run(3 * timing.window_s)
    sends = [each for each in messages for _ in range(chance.choice([1, 1, 2, 3]))]
    chance.shuffle(sends)
    for payload in sends:
        hub = chance.choice(list(world.hubs.values()))
        if chance.random() < 0.5:
            hub.session.add("air/x", payload)
        else:
            hub.post(payload, [])
        if chance.random() < 40 / len(sends):
            world.is_cut, world.nodes.is_up = chance.random() < 0.4, chance.random() < 0.8
            world.run(chance.choice([STEP_S, 0.3, 1.5]))
    world.is_cut, world.nodes.is_up = False, True
    world.run(timing.window_s + 6)
    assert len(alone.nodes.results) > 30
    assert timing.readings == 1 or not all(each[3] for each in alone.nodes.results.values())
    assert world.nodes.results == alone.nodes.results
    assert all(hub.disk.owed_windows() == [] for hub in world.hubs.values())


def test_a_restamped_copy_counts_once_though_the_window_after_its_originals_is_published_first():
    world = world_of()
    for stamp_s in 4.03, 3.97:
        world.publish("d0", time=START_S + stamp_s, pm25=8)
        world.run(6)
    assert len(world.means()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each hub reports the one that it has")
def test_a_restamped_copy_across_a_close_counts_once_though_it_is_posted_to_a_twin_that_is_cut_off():
    world = world_of()
    world.is_cut = True
    for hub, stamp_s in zip(world.hubs.values(), (3.97, 4.03), strict=True):
        hub.post(message("d0", time=START_S + stamp_s, pm25=8), [])
    world.run(6)
    world.is_cut = False
    world.run(6)
    assert len(world.means()) == 1


@pytest.mark.parametrize("seed", range(12))
def test_a_copy_and_its_original_count_once_in_any_order_through_repeats_and_a_wipe(seed):
    chance, world = random.Random(seed), world_of()
    world.run(chance.choice([2, 8]))
    sends = [(device, *each) for device in DEVICES for each in [(3.97, 8), (4.03, 8), (3, 2), (5, 32)] * 2]
    for turn, (device, stamp_s, value) in enumerate(chance.sample(sends, len(sends))):
        world.publish(device, time=START_S + stamp_s, pm25=value)
        if chance.random() < 0.1:
            world.run(chance.choice([0.3, 1.5, 3]))
        if turn == 40:
            world.run(3)
            (hub := chance.choice(list(world.hubs.values()))).kill(wipe=True)
            hub.start()
            world.run(4)
    world.run(8)
    assert {(world.means()[each, 1], world.means()[each, 2]) for each in DEVICES} <= {(5, 32), (2, 20)}
    assert all(hub.disk.owed_windows() == [] for hub in world.hubs.values())


@pytest.mark.parametrize("fault", ["kill", "wipe"])
def test_a_hub_that_was_away_passes_over_the_late_originals_of_a_copy_that_its_twin_reported(fault):
    world = world_of()
    world.hubs["h2"].kill(wipe=fault == "wipe")
    for stamps_s in (4.03,), (3.95, 3.99):
        for stamp_s in stamps_s:
            world.publish("d0", time=START_S + stamp_s, pm25=8)
        world.run(6)
    world.hubs["h2"].start()
    world.run(8)
    assert world.means() == {("d0", 2): 8} and not world.losses()


def test_a_fast_sensors_late_reading_counts_beside_an_equal_one_in_the_next_window():
    world = world_of()
    for stamps_s in (4.03, 4.5, 5, 5.5), (3.97,):
        for stamp_s in stamps_s:
            world.publish("d0", time=START_S + stamp_s, pm25=8)
        world.run(6)
    assert world.means() == {("d0", 1): 8, ("d0", 2): 8}


def test_a_restamped_copy_across_a_close_counts_once_if_it_follows_its_original():
    world = world_of()
    for stamp_s in 3.97, 4.03:
        world.publish("d0", time=START_S + stamp_s, pm25=8)
        world.run(6)
    assert world.means() == {("d0", 1): 8}


@pytest.mark.parametrize("lost", ["h1", "h2"])
@pytest.mark.parametrize("lead_s", [0, 0.1, 0.3])
def test_halves_that_were_stored_apart_are_reported_whole_though_a_hub_is_lost_after_the_cut(lost, lead_s):
    """The one that is lost copies first, and so hands the other's half back to it."""
    world = world_of()
    world.is_cut, (stays,) = True, {*world.names} - {lost}
    for hub, offset_s, value in zip(world.hubs.values(), (2.5, 3.5), (4, 8), strict=True):
        hub.post(message("d0", time=START_S + offset_s, pm25=value), [])
    world.run(8)
    world.is_cut, other = False, world.hubs[stays]
    read, other._read = other._read, lambda: None
    world.run(lead_s)
    other._read = read
    world.run(0.5)
    assert not world.hubs[lost].core.lacks_cover(world.hubs[lost].now, only_copies=True)
    world.hubs[lost].kill(wipe=True)
    world.run(5)
    assert world.means() == {("d0", 1): 6}


class Senders:
    """Each device sends once a window, in one of four ways, and a post is sent again until it gets 202."""

    def __init__(self, world, chance):
        self.world, self.chance, self.values, self.posts = world, chance, Counter(), []
        self.phases = [chance.randrange(round(world.timing.window_s / STEP_S)) for _ in DEVICES]
        self.is_sending = True

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.world.run(STEP_S)
            self.posts = [each for each in self.posts if not self._is_done(each)]
            for at, phase in enumerate(self.phases):
                if self.is_sending and self.world.steps % round(self.world.timing.window_s / STEP_S) == phase:
                    self._send(at)

    def _send(self, at):
        self.values[DEVICES[at]] += 1
        value = 100.0 * 1.03 ** self.values[DEVICES[at]]
        payload = message(DEVICES[at], pm25=value, **({"time": self.world.now_s} if at % 2 else {}))
        if at % 4 < 2:
            self.world.broadcast("air/x", payload)
        else:
            self.posts.append([payload, [(0,)], 0.0])

    def _is_done(self, post):
        payload, answers, until_s = post
        if answers and answers[0][0] == 202:
            return True
        hub = self.chance.choice(list(self.world.hubs.values()))
        if (answers or self.world.now_s > until_s) and hub.core and not hub.is_paused:
            post[1:] = [], self.world.now_s + 2
            hub.post(payload, post[1], key=b"key")
        return False

    def check(self):
        self.is_sending = False
        self.run(3 * self.world.timing.window_s + 5)
        assert not self.posts and not self.world.losses()
        for device, count in self.values.items():
            left = [100.0 * 1.03**turn for turn in range(1, count + 1)]
            for (_, name, _), (received, _, mean, is_exact) in sorted(self.world.nodes.results.items()):
                if name == device:
                    sets = combinations(left[:8], received)
                    own = next((each for each in sets if abs(sum(each) / len(each) - mean) < 1e-4), None)
                    assert own and is_exact, device
                    left = [each for each in left if each not in own]
            assert not left, device


@pytest.mark.parametrize("seed", [*range(10), 17, 22, 133, 267, 644])
def test_every_confirmed_reading_counts_once_and_on_time_while_hubs_fail_in_turn(seed):
    chance = random.Random(seed)
    world = world_of(queue_max=chance.choice([30, 60, 10**6]))
    senders, world.at_once = Senders(world, chance), chance.choice([7, 1000])
    for hub in world.hubs.values():
        hub.ahead_s = chance.choice([0, 0, -0.1, -0.6])
    for _ in range(8):
        senders.run(chance.uniform(0.1, 2))
        fault = chance.choice(["kill", "commit", "tell", "wipe", "all", "pause", "cut", "reconnect"])
        fail(world, senders, chance.choice(list(world.hubs.values())), fault, chance.choice([0.1, 0.7, 3, 9]))
        senders.run(0.5)
        while any(hub.core.lacks_cover(hub.now) for hub in world.hubs.values()):
            senders.run(0.1)
            assert world.steps < 10_000
    windows = range(world.timing.window_at(START_S), world.window)
    senders.check()
    waits_s = [world.nodes.first_s[window] - world.timing.close_s(window) for window in windows]
    assert max(waits_s) < 1.5


def test_twins_send_the_same_bytes_within_half_a_second_of_a_close():
    world = world_of()
    Senders(world, random.Random(0)).run(9)
    assert set(Counter(world.nodes.bodies).values()) == {2}
    assert max(at_s - world.timing.close_s(window) for window, at_s in world.nodes.first_s.items()) < 0.5


def test_a_post_is_answered_only_once_a_twin_has_synced_it_or_has_been_silent_for_a_second():
    world, answers = world_of(), []
    first, second = world.hubs.values()
    second.is_paused = True
    first.post(message("d0", time=world.now_s, pm25=5), answers)
    world.run(0.8)
    assert not answers
    second.is_paused = False
    world.run(2 * STEP_S)
    assert answers == [(202, 1, ())] and not first.tally.counts["posts_on_one_disk"]
    first.kill(wipe=True)
    second.post(message("d1", time=world.now_s, pm25=6), answers)
    world.run(0.8)
    assert len(answers) == 1
    world.run(3)
    assert len(answers) == 2 and second.tally.counts["posts_on_one_disk"] == 1
    assert second.core.lacks_cover(second.now) == "h1 is out of touch"
    assert world.means() == {("d0", 1): 5, ("d1", 1): 6}


def test_one_key_sent_to_both_hubs_at_once_counts_once_and_a_new_key_counts_again():
    world, answers = world_of(), []
    world.run(1.9)
    world.hubs["h2"].ahead_s = 0.3
    for hub in world.hubs.values():
        hub.post(message("d0", pm25=5), answers, key=b"1")
    world.run(4)
    for hub, key in ("h2", b"1"), ("h1", b"2"):
        world.hubs[hub].post(message("d0", pm25=5), answers, key=key)
    world.run(4)
    assert [each[0] for each in answers] == [202] * 4 and world.means() == {("d0", 1): 5, ("d0", 3): 5}


@pytest.mark.parametrize("hubs", [2, 3])
def test_a_key_that_reaches_hubs_which_are_cut_apart_counts_once(hubs):
    world, answers = world_of(hubs=hubs), []
    last = world.hubs[world.names[-1]]
    for hub in world.hubs.values():
        hub.cut_from = set(world.names) if hub is last else {last.name}
    for hub in world.hubs.values():
        hub.post(message("d0", pm25=5), answers, key=b"1")
        world.run(4)
    assert [each[0] for each in answers] == [202] * hubs and world.means() == {("d0", 1): 5}


def test_a_key_that_neither_a_twin_nor_the_nodes_confirm_is_refused_and_counts_once_when_sent_again():
    world, answers = world_of(), []
    world.is_cut, world.nodes.is_up = True, False
    for _ in range(2):
        for hub in world.hubs.values():
            hub.post(message("d0", pm25=5), answers, key=b"1")
            world.run(4)
        world.nodes.is_up = True
    assert [each[0] for each in answers] == [503, 503, 202, 202] and world.means() == {("d0", 1): 5}


@pytest.mark.parametrize("seed", range(8))
def test_keys_count_once_however_cuts_and_the_nodes_answers_fall_among_their_repeats(seed):
    chance, confirmed = random.Random(seed), {device: [] for device in DEVICES}
    world = world_of(Timing(1, 1), hubs=2 + (seed % 4 == 3))
    for hub in world.hubs.values():
        hub.ahead_s = chance.choice([0, -0.6, -1.2])
    for device in DEVICES:
        for _ in range(5):
            hub = chance.choice(list(world.hubs.values()))
            hub.post(message(device, pm25=5), confirmed[device], key=b"1")
            hub.cut_from = {name for name in world.names if chance.random() < 0.7}
            world.witness_s = chance.choice([0, 0.2, 1.5])
            world.run(chance.choice([0, STEP_S, 0.3, 1.2]))
    for hub in world.hubs.values():
        hub.cut_from = set()
    world.run(8)
    counted = Counter(device for (_, device, _), each in world.nodes.results.items() for _ in range(each[0]))
    taken = {device: 1 for device, answers in confirmed.items() if any(each[0] == 202 for each in answers)}
    assert counted == taken and len(taken) > 9


def test_a_wiped_hub_copies_the_past_without_reporting_it_again_and_can_then_add_a_late_reading_alone():
    world = world_of()
    for _ in range(10):
        world.publish("d0", time=world.now_s, pm25=10)
        world.run(2)
    world.run(4)
    first, second = world.hubs.values()
    first.kill(wipe=True)
    first.start()
    assert first.core.lacks_cover(first.now)
    world.run(STEP_S * 3)
    assert second.core.lacks_cover(second.now)
    world.nodes.bodies.clear()
    world.run(3)
    assert not second.core.lacks_cover(second.now)
    assert min(decode_report(each).window for each in world.nodes.bodies) >= world.window - 2
    second.kill(wipe=True)
    world.publish("d0", time=START_S + 3, pm25=20)
    world.run(3)
    assert world.means()["d0", 1] == 15


def test_a_disk_that_has_gone_back_in_time_hides_no_later_reading_from_its_twin():
    world = world_of()
    first, second = world.hubs.values()
    first.disk._db._connection.backup(old := sqlite3.connect(":memory:"))
    for _ in range(20):
        first.post(message("d0", time=world.now_s, pm25=1), [])
        world.run(0.2)
    first.kill()
    old.backup(first.disk._db._connection)
    world.is_cut, world.nodes.is_up = True, False
    first.start()
    world.run(3)
    first.post(message("d1", time=START_S, pm25=2), [])
    world.run(0.2)
    world.is_cut = False
    world.run(2)
    first.kill(wipe=True)
    world.nodes.is_up = True
    world.run(12)
    assert world.means()["d1", 0] == 2 and not second.disk.owed_windows()


def test_an_old_disk_names_no_reading_as_uncounted_that_has_counted():
    world = world_of()
    senders, (first, second) = Senders(world, random.Random(3)), world.hubs.values()
    while not first.disk.held(0):
        senders.run(STEP_S)
    first.disk._db._connection.backup(old := sqlite3.connect(":memory:"))
    for hub, fault in (second, "kill"), (first, "kill"):
        senders.run(8)
        fail(world, senders, hub, fault, 1)
    first.kill()
    old.backup(first.disk._db._connection)
    first.start()
    senders.check()
    assert not first.uncounted and not second.uncounted


@pytest.mark.parametrize("seed", range(3))
def test_a_broker_that_goes_back_to_an_old_save_has_only_what_was_never_dated_named(seed):
    world = world_of()
    senders = Senders(world, random.Random(seed))
    senders.run(3)
    saved, broadcast = [], world.broadcast
    world.broadcast = lambda *each: (saved.append(each), broadcast(*each))
    for at in range(3):
        world.publish("d11", noise=40 + at)
        senders.run(0.4)
    world.publish("d11", noise=50)
    world.broadcast = broadcast
    senders.run(6)
    senders.is_sending = False
    senders.run(1)
    for hub in world.hubs.values():
        hub.break_link()
        hub.session.queue.extend(saved)
    world.publish("d11", noise=60)
    world.run(10)
    assert [hub.uncounted for hub in world.hubs.values()] == [[60], [60]]
    assert sum(each[0] for key, each in world.nodes.results.items() if key[2] == "noise") == 4


def test_a_hub_that_is_behind_leaves_the_window_to_its_twin_and_alone_sends_what_it_has():
    world = world_of()
    first, second = world.hubs.values()
    second.kill()
    world.run(2)
    world.at_once = 1
    for turn in range(170):
        world.publish("d0", time=START_S + 4 + turn / 100, pm25=turn)
    world.run(12)
    assert 4.9 < world.nodes.first_s[world.timing.window_at(START_S + 4)] - (START_S + 6) < 5.4
    world.run(20)
    assert world.means()["d0", 2] == 84.5 and not first.core.state.unfit


def test_what_no_hub_can_date_is_withheld_and_named_and_a_retained_message_needs_a_time():
    world = world_of(queue_max=1010)
    for hub in world.hubs.values():
        hub.kill()
    for turn in range(1100):
        world.publish("d0", pm25=turn)
    world.run(20)
    for hub in world.hubs.values():
        hub.start()
    world.run(8)
    kept = [message("d1", pm25=1), message("d2", pm25=2, time=START_S)]
    hub.core.streams.take(MQTT, Delivery(["air/x"] * 2, kept, {0, 1}), hub.now)
    world.run(3)
    assert world.means() == {("d2", 0): 2} and 1000 < len(hub.uncounted) <= 1010
    for each in world.hubs.values():
        gap, withheld = sorted(each.tally.losses.current(), key=len, reverse=True)
        assert "its queue overflowed" in gap and "only in uncounted.csv" in withheld


def test_messages_that_a_broker_gives_hubs_in_different_orders_count_once_through_a_cut_and_a_wipe():
    world = world_of()
    senders, (first, second) = Senders(world, random.Random(2)), world.hubs.values()
    delayed, add, delay_s = [], second.session.add, 0.2

    def add_late(topic, payload):
        delayed.append((world.now_s + delay_s * topic.startswith("air/"), topic, payload))
        for each in [each for each in delayed if each[0] <= world.now_s]:
            delayed.remove(each)
            add(*each[1:])

    second.session.add = add_late
    senders.run(6)
    delay_s = 1.6
    senders.run(6)
    fail(world, senders, first, "cut", 6)
    delay_s = 0
    senders.run(3)
    fail(world, senders, first, "wipe", 12)
    senders.check()
    assert "different orders" in second.notices.current()["order"]


def test_the_first_message_that_a_broker_gives_hubs_in_different_orders_counts_once():
    world = world_of()
    world.run(1.5)
    for hub in reversed(world.hubs.values()):
        hub.session.add("air/x", message("d0", pm25=5))
        world.run(1)
    world.run(6)
    assert len(world.means()) == 1


def test_a_reordered_message_counts_or_is_named_though_the_hub_that_dates_dies_before_it_gets_it():
    world = world_of()
    first, second = world.hubs.values()
    second.session.add("air/x", message("d1", time=world.now_s, pm25=1))
    world.run(2)
    second.session.add("air/x", message("d0", pm25=5))
    world.run(1)
    first.kill(wipe=True)
    world.run(20)
    assert second.uncounted or any(device == "d0" for device, _ in world.means())


def test_a_reordered_message_counts_once_though_the_hub_that_dated_it_dies_before_its_twin_gets_it():
    world = world_of()
    first, second = world.hubs.values()
    world.run(1.5)
    first.session.add("air/x", message("d0", pm25=5))
    world.run(1)
    first.kill(wipe=True)
    second.session.add("air/x", message("d0", pm25=5))
    world.run(20)
    assert len(world.means()) == 1


@pytest.mark.parametrize("messages", [30, 80])
def test_a_short_queue_that_drops_its_oldest_while_all_hubs_are_away_is_named(messages):
    world = world_of()
    world.run(2)
    for hub in world.hubs.values():
        hub.kill()
        hub.session.queue = deque(hub.session.queue, maxlen=50)
    for turn in range(messages):
        world.publish("d0", pm25=turn, time=world.now_s)
        world.run(0.2)
    for hub in world.hubs.values():
        hub.start()
    world.run(8)
    assert bool(world.losses()) == (messages > 50)


def test_a_hub_is_not_safe_to_stop_while_its_twin_hears_nothing_from_the_broker():
    world = world_of()
    first, second = world.hubs.values()
    world.run(2)
    assert not second.core.lacks_cover(second.now)
    first.session.limit, first._tick = 0, lambda: None
    world.run(1.6)
    assert "broker" in second.core.lacks_cover(second.now)


def test_parts_that_three_hubs_had_stored_apart_are_reported_whole():
    world = world_of(hubs=3)
    world.is_cut = True
    for name, offset_s, value in ("h1", 2.5, 4), ("h2", 3.5, 8):
        world.hubs[name].post(message("d0", time=START_S + offset_s, pm25=value), [])
    world.run(8)
    world.is_cut = False
    for name in "h1", "h2":
        world.hubs[name]._read = lambda: None
    world.run(3)
    assert world.means() == {("d0", 1): 6}


def test_an_overflow_that_a_twin_covers_is_named_and_loses_nothing():
    world = world_of(queue_max=20)
    senders, first = Senders(world, random.Random(1)), world.hubs["h1"]
    fail(world, senders, first, "pause", 8)
    senders.check()
    assert "its queue overflowed" in first.notices.current()["gap"]


FULLER_WINS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="more readings win")


@pytest.mark.parametrize(
    ("window_s", "spread_s", "burst_s"),
    [(6, (0.5, 2.5), (4.2, 4.6, 5)), pytest.param(8, (0.5, 2.5, 4.5), (6.2, 6.6, 7, 7.4), marks=FULLER_WINS)],
)
def test_a_burst_at_a_twin_that_is_cut_off_lowers_no_results_periods(window_s, spread_s, burst_s):
    world = world_of(Timing(window_s, 2))
    world.is_cut = True
    for name, stamps_s in ("h1", spread_s), ("h2", burst_s):
        before = dict(world.nodes.results)
        for stamp_s in stamps_s:
            world.hubs[name].post(message("d0", time=START_S + stamp_s, pm25=stamp_s), [])
        world.run(10)
    ((_, periods_before, *_),), ((_, periods, *_),) = before.values(), world.nodes.results.values()
    assert periods >= periods_before
