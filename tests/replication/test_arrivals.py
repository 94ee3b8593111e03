from random import Random

import pytest

from vicinal.core.timing import Timing
from vicinal.replication.scheduling.watermark import GRACE_S_MIN, Arrivals, stands_out

TIMING = Timing()
GATEWAYS = [f"g{number}" for number in range(800)]


def play(arrivals, window, delays_s, large=False):
    """When the window falls due, and how many of its reports come after that."""
    close_s = TIMING.close_s(window)
    arrivals.begin(window, frozenset(GATEWAYS), large)
    due_s, missed, delay_s = None, 0, 0.0
    for gateway, delay_s in sorted(delays_s.items(), key=lambda item: item[1]):
        if due_s is None and arrivals.due_s(window, False) <= delay_s:
            due_s = arrivals.due_s(window, False)
        missed += due_s is not None
        arrivals.note(window, [gateway], close_s + delay_s)
    arrivals.concluded.add(window)
    return due_s or (
        max(delay_s, arrivals.due_s(window, False)) if arrivals.missing(window) else delay_s
    ), missed


def settled():
    arrivals = Arrivals(TIMING)
    for window in range(10):
        play(arrivals, window, dict.fromkeys(GATEWAYS, 0.05))
    return arrivals


def test_after_a_silence_of_all_a_large_site_waits_for_all_until_no_more_are_returning():
    arrivals, waited = settled(), []
    for window, count in enumerate((0, 1, 400, 700, 700, 700), 10):
        play(arrivals, window, dict.fromkeys(GATEWAYS[:count], 0.05), large=True)
        waited.append(len(arrivals.expected))
    assert waited == [800, 800, 800, 800, 800, 700]


def test_only_the_first_window_of_an_outage_waits():
    arrivals, live = settled(), dict.fromkeys(GATEWAYS[60:], 0.05)
    assert abs(play(arrivals, 10, live)[0] - GRACE_S_MIN) < 1e-6
    assert play(arrivals, 11, live) == (0.05, 0)


def test_one_slow_window_does_not_stretch_the_grace():
    arrivals = settled()
    play(arrivals, 10, dict.fromkeys(GATEWAYS, 4.0))
    play(arrivals, 11, dict.fromkeys(GATEWAYS, 0.05))
    assert arrivals.grace_s == GRACE_S_MIN


def test_the_grace_follows_slow_lossy_links():
    random, arrivals, missed = Random(1), Arrivals(TIMING), 0
    for window in range(60):
        delays_s = {g: 0.15 + 0.4 * random.random() + (random.random() < 0.02) * 1.2 for g in GATEWAYS}
        missed += play(arrivals, window, delays_s)[1]
    assert missed / (60 * len(GATEWAYS)) < 0.001
    assert arrivals.grace_s < 3


def test_a_run_of_incidents_does_not_slow_the_next_outage():
    arrivals = settled()
    for window in range(10, 40):
        held = dict.fromkeys(GATEWAYS[window * 10 : window * 10 + 10], 4.0)
        play(arrivals, window, dict.fromkeys(GATEWAYS, 0.05) | held)
    assert abs(play(arrivals, 40, dict.fromkeys(GATEWAYS[60:], 0.05))[0] - GRACE_S_MIN) < 1e-6


def test_a_few_gateways_on_slow_links_are_waited_for():
    arrivals, delays_s = Arrivals(TIMING), dict.fromkeys(GATEWAYS, 0.05) | dict.fromkeys(GATEWAYS[:8], 1.5)
    assert [play(arrivals, window, delays_s)[1] for window in range(20)] == [0] * 20


def test_gateways_stay_expected_through_windows_that_were_not_concluded():
    arrivals = settled()
    play(arrivals, 10, dict.fromkeys(GATEWAYS[60:], 0.05))
    for window in (11, 14, 15):
        arrivals.begin(window, frozenset(GATEWAYS))
        arrivals.note(window, GATEWAYS[60:70], TIMING.close_s(window))
    assert arrivals.missing(15) == set(GATEWAYS[70:])


def test_a_silent_gateway_that_connects_is_waited_for_once():
    arrivals, live = settled(), dict.fromkeys(GATEWAYS[60:], 0.05)
    play(arrivals, 10, live)
    play(arrivals, 11, live)
    arrivals.note_return(GATEWAYS[:1])
    arrivals.note_return([GATEWAYS[1], "of another cell"], elsewhere=True)
    play(arrivals, 12, live)
    assert arrivals.missing(12) == set(GATEWAYS[:2])
    assert play(arrivals, 13, live) == (0.05, 0)


def test_a_gateway_that_connects_after_missing_one_window_is_waited_for():
    arrivals, live = settled(), dict.fromkeys(GATEWAYS[60:], 0.05)
    play(arrivals, 10, live)
    arrivals.note_return([GATEWAYS[0], GATEWAYS[60]])
    assert arrivals.returning == {GATEWAYS[0]}
    play(arrivals, 11, live)
    assert arrivals.missing(11) == {GATEWAYS[0]}


def test_a_slow_start_and_long_queues_add_little_to_the_first_outages_wait():
    arrivals = Arrivals(TIMING)
    for window, last_s in enumerate([4.4, 2.4]):
        play(arrivals, window, {name: last_s * at / len(GATEWAYS) for at, name in enumerate(GATEWAYS)})
    due_s, missed = play(
        arrivals, 2, {name: 2.4 * at / len(GATEWAYS) for at, name in enumerate(GATEWAYS[60:])}
    )
    assert due_s < 2.9 and missed == 0


def test_a_straggler_in_most_windows_does_not_slow_the_next_outage():
    random, arrivals = Random(1), Arrivals(TIMING)
    for window in range(40):
        held = {random.choice(GATEWAYS[60:]): random.uniform(1, 4)} if window % 3 else {}
        play(arrivals, window, dict.fromkeys(GATEWAYS, 0.3) | held)
    assert play(arrivals, 40, dict.fromkeys(GATEWAYS[60:], 0.3))[0] < 0.5


@pytest.mark.parametrize(
    ("own", "lost", "broken"), [(10, 1, False), (22, 2, False), (22, 5, True), (2, 2, True), (1, 1, True)]
)
def test_a_gateway_or_two_that_fall_silent_are_not_blamed_on_a_restarted_replica(own, lost, broken):
    names = [f"g{number}" for number in range(66)]
    paths = {"n1": set(names[:own]), "n2": set(names[own:])}
    assert stands_out(set(names[:lost]), paths, {"n1"}) == broken
