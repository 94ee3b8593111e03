"""What a replica concludes once a stall is over."""

import asyncio
from itertools import count, cycle, product
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.replication.fleet import Fleet
from tests.replication.playing import deliver, play, send_backlog
from verification.simulation.clients import named
from verification.simulation.world import NAMES, TIMING, Host, true_s
from vicinal.aio import monotonic_s, outcome
from vicinal.gateway.uplink.http import LIVE_S
from vicinal.replication.messages import AskValues
from vicinal.replication.recovery import anti_entropy
from vicinal.replication.scheduling.gathering import MISSED_UNTIL_S, RECONNECT_S
from vicinal.replication.scheduling.pace import MEMORY_S
from vicinal.replication.scheduling.redelivery import REDELIVERY_S
from vicinal.replication.scheduling.watermark import Arrivals
from vicinal.replication.store import StoredReport


@pytest.mark.parametrize("stall_s", [9, 11.5, 12.5, 13.5, 14.5, 20])
def test_reports_that_waited_through_a_stall_of_all_replicas_are_in_the_first_blocks(stall_s):
    async def story(world, *hosts):
        fleet = Fleet(world, 12)
        await asyncio.sleep(30)
        await asyncio.sleep(TIMING.close_s(TIMING.window_at(true_s())) - true_s() + 1.9)
        watching = world.tasks.spawn(fleet.watch(12))
        links = [(one, other) for one in NAMES for other in NAMES]
        world.cut.update(links)
        for host in hosts:
            host.frozen_until_s = monotonic_s() + stall_s
        await asyncio.sleep(stall_s)
        world.cut.subtract(links)
        wait_s, lacking = await watching
        assert lacking == 0 and wait_s < stall_s + 15

    play(story)


@pytest.mark.parametrize("into_s", [0.05, 0.15, 0.25, 0.35])
@pytest.mark.parametrize("stall_s", [17, 20, 40])
def test_a_window_whose_reports_were_coming_as_a_stall_began_waits_for_the_rest(stall_s, into_s):
    async def story(world, *hosts):
        fleet = Fleet(world, 12)
        await asyncio.sleep(31)
        fleet.detours_s = dict.fromkeys(fleet.names[6:], stall_s + 3)
        await asyncio.sleep(TIMING.close_s(window := TIMING.window_at(true_s())) - true_s() + into_s)
        fleet.detours_s = {}
        asyncio.get_running_loop().select(stall_s)  # No timer runs meanwhile, as in a paused process.
        await asyncio.sleep(25)
        assert fleet.first[window][1] == 12

    play(story)


TOO_LATE = pytest.mark.xfail(strict=True, reason="the replicas hear each other only after the deadline")


@pytest.mark.parametrize("stall_s", [10, 11.6, 12, pytest.param(13, marks=TOO_LATE)])
def test_a_window_keeps_its_deadline_after_a_stall_in_which_a_gateway_died(stall_s):
    async def story(world, *hosts):
        fleet = Fleet(world, 12)
        await asyncio.sleep(30)
        await asyncio.sleep(TIMING.close_s(TIMING.window_at(true_s())) - true_s() + 1.9)
        watching, fleet.silent = world.tasks.spawn(fleet.watch(4)), {"g0"}
        for host in hosts:
            host.frozen_until_s = monotonic_s() + stall_s
        links = [(one, other) for one in NAMES for other in NAMES]
        world.cut.update(links)
        await asyncio.sleep(stall_s)
        world.cut.subtract(links)
        wait_s, lacking = await watching
        assert wait_s <= 15 and lacking == 0

    play(story)


@pytest.mark.parametrize("before_s", [0.1, 0.5, 1, 1.5, 1.9])
@pytest.mark.parametrize("down_s", [0.1, 3])
def test_a_first_replica_that_returns_on_an_old_disk_estimates_no_acknowledged_report(before_s, down_s):
    async def story(world, first, *_):
        fleet = Fleet(world, 30)
        await asyncio.sleep(10)
        old = first.platter.copy()
        await asyncio.sleep(20)
        await asyncio.sleep((-true_s() - before_s - down_s) % TIMING.window_s)
        watching = world.tasks.spawn(fleet.watch(8))
        first.crash()
        first.platter, first.lost = old, True
        await asyncio.sleep(down_s)
        first.boot()
        assert (await watching)[1] == 0

    play(story)


def test_no_window_waits_for_a_first_replica_that_has_many_large_blocks_to_fetch(monkeypatch):
    async def story(world, first, *_):
        fleet = Fleet(world, 12)
        await asyncio.sleep(20)
        first.crash()
        await asyncio.sleep(50)
        monkeypatch.setattr(anti_entropy, "PAGE_BYTES", 1)
        world.on_answer = lambda host, caller, request: 1.0 * isinstance(request, AskValues)
        first.boot()
        await asyncio.sleep(8)
        fleet.silent = {"g0"}
        wait_s, lacking = await fleet.watch(6)
        assert wait_s < 5 and lacking == 0

    play(story)


def test_a_replica_that_is_no_longer_greeted_does_not_stay_slow():
    async def story(world, host, *others):
        Fleet(world, 12)
        host.sync_s = 1.0
        await asyncio.sleep(40)
        assert host.replica.pace.slow_part() == "disk"
        for other in others:
            other.crash()
        await asyncio.sleep(MEMORY_S + 10)
        assert host.replica.pace.slow_part() == ""

    play(story)


def test_the_windows_of_a_stall_are_built_in_order(monkeypatch):
    build, early = Host.build, []

    async def slow_build(host, window, previous, reports):
        if previous is None and window - 1 not in host.platter.values:
            early.append(window)
        await asyncio.sleep(0.8)
        return await build(host, window, previous, reports)

    async def story(world, *hosts):
        fleet = Fleet(world, 12)
        await asyncio.sleep(30)
        await asyncio.sleep(TIMING.close_s(TIMING.window_at(true_s())) - true_s() + 1.5)
        monkeypatch.setattr(Host, "build", slow_build)
        watching = world.tasks.spawn(fleet.watch(10))
        for host in hosts:
            host.frozen_until_s = monotonic_s() + 7
        assert (await watching)[0] < 15 and not early

    play(story)


@pytest.mark.parametrize("dead", [set(), {"g0"}])
@pytest.mark.parametrize("stall_s", [13, 14, 17, 20])
def test_a_window_whose_time_ran_out_in_a_stall_waits_only_for_gateways_that_are_alive(stall_s, dead):
    async def story(world, *hosts):
        fleet = Fleet(world, 12)
        await asyncio.sleep(30)
        await asyncio.sleep(TIMING.close_s(TIMING.window_at(true_s())) - true_s() + 1.9)
        window, fleet.silent = TIMING.window_at(true_s()), dead
        for host in hosts:
            host.frozen_until_s = monotonic_s() + stall_s
        links = [(one, other) for one in NAMES for other in NAMES]
        world.cut.update(links)
        await asyncio.sleep(stall_s)
        world.cut.subtract(links)
        await asyncio.sleep(20)
        wait_s, reports = fleet.first[window]
        returned_s = true_s() - hosts[0].replica.gatherer.taking_s() - TIMING.close_s(window)
        assert wait_s - returned_s < RECONNECT_S + 1 and reports == 12 - len(dead)

    play(story)


@pytest.mark.parametrize("postponed", [False, True])
def test_a_backlog_that_is_offered_after_a_long_stall_is_in_the_first_blocks(monkeypatch, postponed):
    async def story(world, *hosts):
        fleet = Fleet(world, 30)
        await asyncio.sleep(31)
        first, fleet.silent = TIMING.window_at(true_s()), set(fleet.names)
        asyncio.get_running_loop().select(300)
        missed, fleet.silent = range(first, TIMING.window_at(true_s() - 20)), set()
        await asyncio.sleep(2)
        for host in () if postponed else hosts:
            monkeypatch.setattr(host.replica, "backlog_pause_s", lambda: 0.0)
        sending = (send_backlog(world, hosts[at % 3], name, missed) for at, name in enumerate(fleet.names))
        await asyncio.gather(*sending)
        await asyncio.sleep(120)
        assert {fleet.first[window][1] for window in missed} == {30}

    play(story)


@pytest.mark.parametrize("backlog_s", [3.5, 5])
@pytest.mark.parametrize("stall_s", [20, 20.7, 41.3])
def test_a_window_that_gateways_send_as_backlog_waits_for_it_though_its_15_seconds_are_not_over(
    stall_s, backlog_s
):
    async def story(world, *hosts):
        fleet = Fleet(world, 12)
        await asyncio.sleep(31)
        first, fleet.silent = TIMING.window_at(true_s()), set(fleet.names)
        asyncio.get_running_loop().select(stall_s)
        await asyncio.sleep(1)
        live, end = TIMING.window_at(true_s() - LIVE_S - 2), TIMING.window_at(true_s())
        fleet.silent = set()
        for windows in range(live, end), range(first, live):
            for name, window in product(fleet.names, windows):
                report = StoredReport.of(window, f"{name} {window}".encode())
                world.tasks.spawn(deliver(world, list(hosts), name, report, 0.3))
            await asyncio.sleep(backlog_s)
        await asyncio.sleep(15)
        assert {fleet.first[window][1] for window in range(first, end)} == {12}

    play(story)


def test_a_replica_that_has_seen_no_close_since_its_start_awaits_the_backlog_of_every_gateway():
    """A window that is longer than `LIVE_S` leaves a time in which none is live."""

    async def story(world, host, *_):
        fleet = Fleet(world, 12)
        await asyncio.sleep(31)
        gatherer, present = host.replica.gatherer, TIMING.window_at(true_s())
        gatherer.arrivals, gatherer.resumed_s = Arrivals(TIMING), monotonic_s()
        gatherer._peer_has_waited, missed = lambda: False, present - 100
        for name in fleet.names:
            assert not gatherer.redelivered([missed], present)
            report = StoredReport.of(missed, name.encode())
            gatherer.hear(named([(report, name)]))
            gatherer._state.waiting.setdefault(missed, SimpleNamespace(ids=set())).ids.add(report.id)
        assert gatherer.redelivered([missed], present) == {missed}
        del gatherer._state.waiting[missed]

    play(story)


@pytest.mark.parametrize("backlog_s, waits_s", [(0.1, 0), (2.5, 2.5), (None, MISSED_UNTIL_S)])
def test_the_first_window_after_a_gap_waits_briefly_for_the_reports_that_a_hold_needs(backlog_s, waits_s):
    """The backlog comes `backlog_s` after the close, or never."""

    async def story(world, *hosts):
        fleet = Fleet(world, 12)
        await asyncio.sleep(31)
        first, fleet.silent = TIMING.window_at(true_s()), set(fleet.names)
        asyncio.get_running_loop().select(TIMING.close_s(first + 9) - 1.8 - true_s())
        window, fleet.silent = first + 9, set()
        await asyncio.sleep(1.8 + (backlog_s or 0))
        for name, host in zip(fleet.names, cycle(hosts)) if backlog_s else ():
            assert not host.replica.backlog_pause_s() and window not in fleet.first
            missed = [(StoredReport.of(w, f"{name} {w}".encode()), name) for w in range(first, window)]
            world.tasks.spawn(outcome(host.replica.take(named(missed))))
        await asyncio.sleep(15)
        assert fleet.first[window][0] < max(waits_s, RECONNECT_S - 1.8) + 0.6 and fleet.first[window][1] == 12

    play(story)


@pytest.mark.parametrize("caught_up, age_s, until_s", [(False, 7.3, 8), (True, 10.3, 11), (False, 8.2, 8.7)])
def test_the_wait_for_missed_reports_gives_way_to_estimates_after_half_a_second(caught_up, age_s, until_s):
    async def story(world, host, *_):
        gatherer, window = host.replica.gatherer, TIMING.window_at(true_s())
        await asyncio.sleep(TIMING.close_s(window) + age_s - true_s())
        gatherer._caught_up = window if caught_up else -1
        gatherer.awaits_missed, gatherer._lacks_missed = lambda: True, AsyncMock(return_value=True)
        await gatherer._await_missed(window)
        assert gatherer.age_s(window) == pytest.approx(until_s, abs=0.1)

    play(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="missed windows are due within 30 s")
def test_a_backlog_that_takes_20_seconds_to_come_is_in_the_first_blocks():
    async def story(world, *hosts):
        fleet = Fleet(world, 30)
        await asyncio.sleep(31)
        first, fleet.silent = TIMING.window_at(true_s()), set(fleet.names)
        asyncio.get_running_loop().select(300)
        missed, fleet.silent = range(first, TIMING.window_at(true_s() - 20)), set()
        for at, name in enumerate(fleet.names):
            await asyncio.sleep(20 / 30)
            world.tasks.spawn(send_backlog(world, hosts[at % 3], name, missed))
        await asyncio.sleep(120)
        assert {fleet.first[window][1] for window in missed} == {30}

    play(story)


@pytest.mark.parametrize("seed", range(6))
def test_missed_windows_do_not_wait_for_the_backlog_again_when_the_last_replica_returns(seed):
    """Its peers took that before it started. Late readings of other windows keep it busy."""

    async def trickle(world, hosts, old):
        for number in count():
            await deliver(world, hosts, "g0", StoredReport.of(old - number % 5, b"late %d" % number), 0.3)
            await asyncio.sleep(1)

    async def story(world, last, *others):
        fleet = Fleet(world, 12)
        await asyncio.sleep(30 + world.random.uniform(0, 2))
        first = TIMING.window_at(true_s())
        for host in last, *others:
            host.crash()
        await asyncio.sleep(10)
        missed = range(first, TIMING.window_at(true_s()))
        for host in others:
            host.boot()
        await asyncio.sleep(16)
        assert fleet.first.keys().isdisjoint(missed)
        last.boot()
        back_s = true_s()
        world.tasks.spawn(trickle(world, list(others), first - 2))
        await asyncio.sleep(30)
        assert {fleet.first[window][1] for window in missed} == {12}
        took_s = max(TIMING.close_s(window) + fleet.first[window][0] for window in missed) - back_s
        assert took_s < REDELIVERY_S

    play(story, seed)
