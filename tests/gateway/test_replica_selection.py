"""Whom the uplink asks and when, with no sockets."""

import pytest

from vicinal.core.timing import Timing
from vicinal.gateway.uplink.replica_selection import Router, retry_s, until_quiet_s


def test_a_failed_replica_goes_last_is_probed_and_is_preferred_again_when_it_answers():
    router = Router(3)
    assert router.to_probe(0) == [0, 1]
    router.answered(1, 0, 0.01, stored=False)
    router.failed(0, 0)
    assert router.order() == [1, 2, 0]
    assert 0 not in router.to_probe(1) and 0 in router.to_probe(3)
    router.answered(0, 3, 0.01, stored=False)
    assert router.order() == [0, 1, 2]


@pytest.mark.parametrize("standby_is_back", [True, False])
def test_after_an_outage_of_all_the_third_replica_is_called_only_if_the_second_stays_away(standby_is_back):
    router = Router(3)
    for replica in range(3):
        router.failed(replica, 0)
    assert router.to_probe(5) and router.to_probe(10) == [0, 1, 2]
    router.answered(0, 11, 0.01, stored=True)
    assert router.to_probe(15) == [0, 1]
    if standby_is_back:
        router.answered(1, 15, 0.01, stored=False)
    assert (2 in router.to_probe(20)) != standby_is_back


def test_a_replica_that_answers_probes_but_stores_nothing_is_tried_ever_less_often():
    router = Router(3)
    for _ in range(5):
        router.answered(0, 0, 0.01, stored=False)
        router.failed(0, 0)
    assert 0 not in router.to_probe(30) and 0 in router.to_probe(33)


@pytest.mark.parametrize(
    ("link_s", "stored_s", "low_s", "high_s"),
    [(0.002, 0.02, 0.25, 0.25), (0.002, 1, 1, 1.5), (0.3, 0.8, 0.8, 3)],
)
def test_the_hedge_follows_the_usual_acknowledgement(link_s, stored_s, low_s, high_s):
    router = Router(3)
    router.answered(0, 0, link_s, stored=False)
    for _ in range(10):
        router.answered(0, 0, stored_s, stored=True)
    assert low_s <= router.hedge_s() <= high_s


def test_a_centre_that_is_always_slow_is_not_taken_for_a_slow_link():
    router = Router(3)
    router.answered(0, 0, 0.002, stored=False)
    for _ in range(1000):
        router.answered(0, 0, 0.35, stored=True)
    assert router.hedge_s() <= 0.4


@pytest.mark.parametrize(("asked_s", "hedge_s"), [(0.08, 0.25), (2.0, 2.0), (1e9, 3.0), (float("nan"), 0.25)])
def test_a_quickly_served_gateway_is_as_patient_as_a_large_node_asks(asked_s, hedge_s):
    router = Router(3)
    router.answered(0, 0, 0.03, stored=True)
    router.patience_s = asked_s
    assert router.hedge_s() == hedge_s


def test_one_slow_acknowledgement_hardly_raises_the_hedge():
    router = Router(3)
    router.answered(0, 0, 0.002, stored=False)
    for stored_s in [0.03] * 10 + [0.8]:
        router.answered(0, 0, stored_s, stored=True)
    assert router.hedge_s() <= 0.4


def test_the_hedge_is_short_again_two_windows_after_a_bad_spell():
    router = Router(3)
    router.answered(0, 0, 0.002, stored=False)
    for stored_s in [0.03] * 10 + [2.5] * 6 + [0.05] * 2:
        router.answered(0, 0, stored_s, stored=True)
    assert router.hedge_s() <= 0.4


@pytest.mark.parametrize("last_s", [[3, 1.4, 0.1], [0.1, 3, 1.4]])
def test_the_acknowledgements_of_a_stall_do_not_delay_the_next_windows_hedge(last_s):
    router = Router(3)
    router.answered(0, 0, 0.002, stored=False)
    for stored_s in [0.1] * 10 + last_s:
        router.answered(0, 0, stored_s, stored=True)
    assert router.hedge_s() <= 0.4


def test_retries_are_spread_and_capped():
    assert retry_s(1, 0.99) < 0.25
    assert (retry_s(10_000, 0), retry_s(10_000, 1)) == (1.5, 3)


def test_background_traffic_stays_clear_of_the_close():
    for tenth in range(200):
        wait_s = until_quiet_s(tenth / 10, Timing(), 0.5)
        assert 1.5 <= (tenth / 10 + wait_s) % 10 < 9 and wait_s <= 3


def test_a_backlog_avoids_a_hung_replica_until_it_answers_or_all_are_hung():
    router = Router(2)
    for took_s in (10.0, 0.1):
        router.ended(0, took_s, answered=False)
        assert router.order_for_backlog() == [1]
    router.ended(1, 10.0, answered=False)
    assert router.order_for_backlog() == [0, 1]
    router.ended(0, 5.0, answered=True)
    assert router.order_for_backlog() == [0]


def test_a_datagram_is_hedged_when_the_nodes_have_told_however_slow_one_receipt_was():
    router = Router(3, patience_s=5.0)
    for round_trip_s in 0.2, 9.0, 9.0:
        router.answered(0, 0.0, round_trip_s, stored=True)
    assert router.datagram_hedge_s() == 1.0
    router.told_hedge_s = 2.2
    assert router.datagram_hedge_s() == 2.2
    router.told_hedge_s = 60.0
    assert router.datagram_hedge_s() == 5.0


def test_no_copy_and_no_background_call_goes_while_a_large_node_has_said_that_it_is_busy():
    router = Router(3, patience_s=5.0)
    for _ in range(20):
        router.answered(0, 0.0, 0.1, stored=True)
    router.told_hedge_s = 3.5
    assert next(router.resend_gaps_s(0.0)) == 2.0
    assert until_quiet_s(1000.0, Timing(), 0.0, router.patience_s, router.busy_s()) == 4.5
