"""Orders to send acknowledged reports again, and a write to several cells of which one is down."""

import asyncio
from types import SimpleNamespace

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.core.errors import Unavailable
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.resends import NAME, PERIODS_MAX, Resends


def run(work):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(work)


async def boot(folder, *outages, asked=0, seconds=3):
    """Runs a node's part for a few seconds, and returns what a gateway that then comes is told."""
    resends = Resends(folder, lambda: outages)
    task = asyncio.create_task(resends.run())
    await asyncio.sleep(seconds)
    task.cancel()
    return [resends.next_for("g") for _ in range(asked)]


@pytest.fixture(autouse=True)
def no_threads(monkeypatch):
    async def at_once(work, *args):
        return work(*args)

    monkeypatch.setattr(asyncio, "to_thread", at_once)


def test_orders_outlast_restarts_and_take_turns_without_covering_the_time_between(tmp_path):
    assert run(boot(tmp_path, None, asked=1)) == [None]
    run(boot(tmp_path, (100.0, 200.0), (110.0, 210.0)))
    run(boot(tmp_path, (900.0, 950.0)))
    assert run(boot(tmp_path, asked=4)) == [(900, 950), (100, 210)] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an order is saved only once a second")
def test_an_order_outlasts_a_crash_just_after_it_was_first_given(tmp_path):
    assert run(boot(tmp_path, (100.0, 200.0), asked=1, seconds=0.5)) == [(100, 200)]
    assert run(boot(tmp_path, asked=1)) == [(100, 200)]


def test_no_outage_is_forgotten_among_many_or_through_damage(tmp_path):
    for start_s in range(100, 2000, 100):
        run(boot(tmp_path, (start_s, start_s + 10.0)))
    told = run(boot(tmp_path, asked=PERIODS_MAX))
    assert all(any(first <= s < end for first, end in told) for s in range(105, 2000, 100))
    (tmp_path / NAME).write_bytes(b"damaged")
    [(first_s, end_s)] = run(boot(tmp_path, asked=1))
    assert first_s == 0 and end_s > 2000


def test_a_cell_without_a_majority_fails_only_its_own_write():
    def down():
        raise Unavailable("no majority")

    async def story():
        forwarder = Forwarder.__new__(Forwarder)
        forwarder._cells = {"c": SimpleNamespace(awake=down)}
        return forwarder.store("c", []).exception()

    assert isinstance(run(story()), Unavailable)


def test_a_gateway_gets_the_orders_of_the_nodes_that_its_reports_are_forwarded_to(tmp_path):
    async def story():
        resends = Resends(tmp_path, lambda: [(1.0, 2.0)])
        resends.hear("n4", [(100.0, 200.0)])
        resends.hear("n5", [(110.0, 210.0)])
        return [{resends.next_for("g", holders) for _ in range(4)} for holders in ((), ("n4", "n5", "n6"))]

    assert run(story()) == [{(1, 2)}, {(1, 2), (100, 210)}]


def test_a_node_that_crashed_before_it_saved_an_order_takes_it_from_a_replica_of_its_cells(tmp_path):
    async def story():
        resends = Resends(tmp_path, lambda: [(300.0, 400.0)])
        resends.hear("n2", [(100.0, 200.0), (300.0, 401.0)], shares_a_cell=True)
        resends.hear("n4", [(500.0, 600.0)])
        resends.hear("n2", [(100.0, 200.0), (700.0, 800.0)], shares_a_cell=True)
        return {resends.next_for("g") for _ in range(PERIODS_MAX)}

    assert run(story()) == {(100, 200), (300, 400)}


def test_a_spare_takes_the_orders_of_the_replicas_that_it_joins(tmp_path):
    async def story():
        resends = Resends(tmp_path, tuple)
        for periods in [(1.0, 2.0)], [(1.0, 2.0), (5.0, 6.0)]:
            for shares_a_cell in False, True:
                resends.hear("n2", periods, shares_a_cell)
        return resends.own()

    assert run(story()) == ((1, 2), (5, 6))
