"""Reports that no node can settle must not keep the others from being offered."""

from vicinal.gateway.uplink.backlog_order import BacklogOrder

REPLICAS = 5


def offer(order, waiting, settles=lambda key: False, answered=True):
    """One turn of the uplink. Returns the replica and the reports that it was offered."""
    replica, keys = order.turn % REPLICAS, [key for key in sorted(waiting) if key not in order.stuck][:64]
    waiting.difference_update(filter(settles, keys))
    if not keys:
        order.give_second_chance()
    elif all(map(settles, keys)):
        order.settled(keys)
    else:
        order.failed(keys, REPLICAS, answered)
    return replica, keys


def test_while_nothing_is_settled_every_replica_is_offered_every_report_and_new_ones_soon():
    order, waiting = BacklogOrder(), {(window, 0) for window in range(1000)}

    def offered(turns):
        return {
            (replica, key) for replica, keys in (offer(order, waiting) for _ in range(turns)) for key in keys
        }

    assert len(offered(200)) == len(offered(250)) == 1000 * REPLICAS
    waiting.add((2000, 0))
    assert {(replica, (2000, 0)) for replica in range(REPLICAS)} <= offered(4 * REPLICAS)


def test_later_reports_pass_stuck_ones_and_those_drain_once_they_can():
    order, waiting = BacklogOrder(), {(window, 0) for window in range(1000)}
    for _ in range(50):
        offer(order, waiting, lambda key: key[0] >= 100)
    assert len(waiting) == 100
    for _ in range(4):
        offer(order, waiting, lambda key: True)
    assert not waiting


def test_a_dead_link_leaves_the_oldest_first():
    order, waiting = BacklogOrder(), {(window, 0) for window in range(1000)}
    assert {offer(order, waiting, answered=False)[1][0] for _ in range(50)} == {(0, 0)}
