"""Gateways that a crowded node cannot take must not keep it crowded."""

from random import Random

import numpy as np

from vicinal.gateway.uplink.dial_pace import DialPace


def dials_s(patience_s, took_s, seed=0):
    """When a gateway dials, in five minutes in which every dial fails after `took_s`."""
    pace, now_s, times_s = DialPace(Random(seed).random), 0.0, []
    while now_s < 300:
        if allowed := [replica for replica in range(3) if pace.allows(replica, now_s)]:
            times_s.append(now_s)
            pace.failed(allowed[0], now_s := now_s + took_s, took_s, patience_s, cut_off=True)
        else:
            now_s += 0.1
    return times_s


def test_on_a_large_site_it_fails_over_at_once_and_then_backs_off_to_a_minute_at_most():
    for seed in range(20):
        gaps_s = np.diff(dials_s(5.0, 5.0, seed))
        assert gaps_s[0] == 5 and 25 <= gaps_s[4:].min() <= gaps_s.max() < 66


def test_it_never_pauses_on_a_small_site_or_for_nodes_that_are_down():
    assert set(np.diff(dials_s(0.08, 5.0))) == {5.0}
    assert set(np.diff(dials_s(5.0, 0.5))) == {0.5}


def test_one_replica_that_is_cut_off_holds_up_no_other_and_a_connection_ends_the_pause():
    pace = DialPace(lambda: 0.5)
    for _ in range(5):
        pace.failed(0, 0.0, 5.0, 5.0, cut_off=False)
    assert (pace.allows(0, 1.0), pace.allows(1, 1.0)) == (False, True)
    pace.connected(0)
    assert pace.allows(0, 1.0)


def test_a_large_sites_standby_connections_are_spread_over_forty_seconds():
    chance = Random(0).random
    paces = [DialPace(chance) for _ in range(1000)]
    allowed = [sum(pace.allows_standby(now_s, 5.0) for pace in paces) for now_s in range(0, 41, 10)]
    assert allowed[0] < 100 and np.diff(allowed).max() < 300 and allowed[-1] == 1000
    assert DialPace(lambda: 0.999).allows_standby(0.0, 0.08)
