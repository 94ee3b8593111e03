"""Where the nodes keep readers waiting, since they cannot tell a right time from a wrong one."""

import asyncio
from contextlib import suppress

import pytest

from tests.replication.timekeeping import DAY_S, Node
from verification.simulation import clocks
from verification.simulation.clients import on
from verification.simulation.world import Host, true_s
from vicinal.core.errors import Unavailable
from vicinal.replication.scheduling import backfill
from vicinal.replication.store import SPAN, Claim, digest_of


def unless(reason, *case):
    return pytest.param(*case, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("behind_s", [30, unless("it looks as if the other two had booted ahead", 300)])
def test_after_a_shutdown_one_clock_that_is_behind_does_not_make_the_nodes_wait_for_a_gateway(behind_s):
    assert Node((-DAY_S, -600)).hear(0, 0, -behind_s, seconds=25) == 0


@pytest.mark.parametrize("down_s", [600, unless("it looks as if all had booted ahead", 1300)])
def test_after_a_shutdown_right_clocks_do_not_wait_for_a_gateway(down_s):
    assert Node((-DAY_S, -down_s)).hear(0, 0, 0, seconds=25) == 0


@pytest.mark.parametrize("at_a_boot", [False, True])
def test_publishing_resumes_within_two_minutes_of_a_leaps_correction(at_a_boot):
    async def story(faults):
        await faults.shutdown(5, 900) if at_a_boot else faults.world.set_clocks(900)
        await asyncio.sleep(60)
        faults.world.set_clocks(0)
        await asyncio.sleep(10)
        if at_a_boot:
            await faults.world.accept()
        await asyncio.sleep(110)
        complaints.append(faults.world.complaint())

    complaints = []
    clocks.run(0, story)
    assert complaints == [None]


@pytest.mark.parametrize("at_a_boot", [False, unless("the sum's version would fall", True)])
def test_a_period_that_holds_the_start_of_a_leap_is_readable_whenever_its_windows_are(at_a_boot):
    """Running nodes retract nothing. After the operator's retraction it waits, or its version would fall."""

    async def story(faults):
        host, first = faults.hosts[0], clocks.TIMING.window_at(true_s() - 50)
        await faults.shutdown(5, 90) if at_a_boot else faults.world.set_clocks(90)
        await asyncio.sleep(400)
        faults.world.set_clocks(0)
        if at_a_boot:
            await asyncio.sleep(10)
            await faults.world.accept()
        for _ in range(1200):
            await asyncio.sleep(0.1)
            held = [(window, each.serial) for window, each in host.platter.values.items() if window >= first]
            claims = [Claim("cell", first, first + 360, digest_of(held), summed) for summed in (False, True)]
            with suppress(Unavailable):
                answers.add(tuple(await on(host, lambda replica, c=claims: replica.confirm(c))))

    answers = set()
    clocks.run(0, story)
    assert (True, True) in answers and (True, False) not in answers


def test_the_periods_at_the_ends_of_a_long_retraction_do_not_wait_for_its_other_windows(monkeypatch):
    build = Host.build

    async def slow_build(*arguments):
        await asyncio.sleep(1)
        return await build(*arguments)

    async def story(faults):
        host = faults.hosts[0]
        await faults.shutdown(5, 90)
        windows = -clocks.TIMING.window_at(true_s() + 120) % SPAN + 60
        await asyncio.sleep(windows * clocks.TIMING.window_s)
        faults.world.set_clocks(0)
        await asyncio.sleep(10)
        monkeypatch.setattr(Host, "build", slow_build)
        await faults.world.accept()
        await asyncio.sleep(25)
        first = host.clock.timeline.latest.first - 1
        held = [(at, each.serial) for at, each in host.platter.values.items() if first <= at < first + 30]
        claim = Claim("cell", first, first + 30, digest_of(held), summed=True)
        answers.append(host.replica.holds(claim))

    answers = []
    monkeypatch.setattr(backfill, "GAPS_MAX", 20)
    assert clocks.run(0, story).violations == () and answers == [True]


def test_a_block_that_is_being_built_as_its_window_is_retracted_gets_no_vote():
    """It would have a serial above the void ones, and so outlive the retraction."""

    def hold_builds(host):
        async def held(*arguments):
            host.build = build
            while not host.clock.restart_due:
                await asyncio.sleep(0.01)
            return await build(*arguments)

        build, host.build = host.build, held

    async def story(faults):
        await faults.shutdown(5, 900)
        await asyncio.sleep(60)
        faults.world.set_clocks(0)
        for host in faults.hosts:
            hold_builds(host)
        await asyncio.sleep(clocks.TIMING.window_s + 4)
        await faults.world.accept()

    assert clocks.run(0, story).violations == ()
