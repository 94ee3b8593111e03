"""Clean stops with one replica down, on the simulated clock."""

import asyncio

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.replication.playing import play, tell_the_time
from verification.simulation import clients
from verification.simulation.clients import named
from verification.simulation.schedule import run
from verification.simulation.token_mutants import TOKEN_MUTANTS
from verification.simulation.world import TIMING, true_s
from vicinal.aio import outcome
from vicinal.core.errors import Unavailable
from vicinal.core.settings.configuration import TimeEntry
from vicinal.replication.messages import AskOpen, Redeem
from vicinal.replication.store import Claim, StoredReport, digest_of
from vicinal.replication.trust import Windows


async def reads(host, first, end):
    serials = [
        (window, value.serial) for window, value in host.platter.values.items() if first <= window < end
    ]
    try:
        return await host.replica.confirm([Claim("cell", first, end, digest_of(serials))]) == [True]
    except Unavailable:
        return False


async def lose(world, host):
    """Returns the first window that is still open."""
    world.tasks.spawn(tell_the_time(world))
    host.crash()
    await asyncio.sleep(11)
    return TIMING.window_at(true_s())


async def start(host):
    await asyncio.sleep(10)
    host.boot()
    await asyncio.sleep(15)


def test_history_and_late_data_survive_a_patch_run_with_one_replica_down():
    async def story(world, a, down, c):
        stopped = await lose(world, down)
        for host in (a, c, a):
            await host.stop()
            await start(host)
        late = StoredReport.of(stopped - 2, b"late")
        await clients.deliver(world, "g", late, 0)
        await asyncio.sleep(10)
        for host in (a, c):
            assert late.id in host.platter.values[late.window].used_ids()
            assert await reads(host, 0, stopped)
            assert not await reads(host, 0, stopped + 1) and not host.replica.voting.caught_up
        await start(down)
        assert stopped in a.platter.values and await reads(a, 0, stopped + 1)

    play(story)


@pytest.mark.parametrize(
    "spoiler", ["crash", "store differs", "used", "holder crashes", "level 1 catches up", "time is stepped"]
)
def test_history_waits_for_the_third_replica_without_a_valid_token(spoiler):
    async def story(world, a, down, holder):
        stopped = await lose(world, down)
        a.crash() if spoiler == "crash" else await a.stop()
        if spoiler == "store differs":
            a.lost = True
            del a.platter.values[stopped - 2]
        if spoiler == "used":
            assert (await holder.replica.handle(Redeem(a.name, a.platter.token.secret))).valid
        if spoiler == "holder crashes":
            holder.crash()
            holder.boot()
        if spoiler == "level 1 catches up":
            await holder.replica.handle(AskOpen())
        for host in (a, holder) if spoiler == "time is stepped" else ():
            host.clock.accept(2, TimeEntry(true_s(), 0.0))
        await start(a)
        assert a.replica.majority() and stopped - 2 not in a.replica.voting.trusted

    play(story)


def test_the_holders_move_ends_the_trust_that_a_token_gave_and_that_of_the_third_does_not():
    async def story(world, a, down, holder):
        stopped = await lose(world, down)
        await a.stop()
        await start(a)
        a.replica.config.replicas = (a.name, "spare", holder.name)
        a.replica.change_peers()
        assert stopped - 2 in a.replica.voting.trusted
        a.replica.config.replicas = (a.name, "spare", "heir")
        a.replica.change_peers()
        assert stopped - 2 not in a.replica.voting.trusted
        a.crash()

    play(story)


def test_reports_of_the_gap_are_acknowledged_and_published_once_the_third_replica_is_back():
    async def story(world, a, down, c):
        stopped = await lose(world, down)
        await a.stop()
        await start(a)
        reports = {host: StoredReport.of(stopped, host.name.encode()) for host in (a, c)}
        for host, report in reports.items():
            await outcome(host.replica.take(named([(report, "g")])))
            assert a.platter.holds(report) and c.platter.holds(report)
        await start(down)
        await asyncio.sleep(30)
        for host in (a, down, c):
            assert {each.id for each in reports.values()} <= host.platter.values[stopped].used_ids()

    play(story)


def test_a_revision_that_one_of_two_replicas_missed_is_fetched():
    async def story(world, a, down, c):
        stopped = await lose(world, down)
        await c.stop()
        await start(c)
        await asyncio.sleep(100)
        world.deaf = {(c.name, "Commit")}
        await clients.deliver(world, "g", late := StoredReport.of(stopped - 2, b"late"), 0)
        await asyncio.sleep(1.5)
        await reads(a, 0, stopped)
        await asyncio.sleep(0.6)
        assert late.id in c.platter.values[late.window].used_ids()

    play(story)


def test_no_patch_run_on_swapped_disks_breaks_a_promise():
    verdicts = [run(seed, "patch_run") for seed in range(10)]
    assert [(verdict.seed, verdict.violations) for verdict in verdicts if verdict.violations] == []
    assert sum(verdict.faults for verdict in verdicts) > 15


@pytest.mark.parametrize("name", TOKEN_MUTANTS)
def test_the_removal_of_a_rule_is_caught(name):
    with TOKEN_MUTANTS[name]():
        found = (violation for seed in range(100) for violation in run(seed, "patch_run").violations)
        assert any("two" in each or "vote again" in each or "went back" in each for each in found)


RANGES = st.lists(st.tuples(st.integers(0, 20), st.integers(0, 20)), max_size=4)


@settings(derandomize=True, deadline=None)
@given(RANGES, RANGES, st.integers(0, 20), st.integers(1, 6))
def test_windows_behave_as_sets(ours, theirs, first, count):
    def as_set(ranges):
        return {window for each in ranges for window in range(*each)}

    shared = Windows.of(ours) & Windows.of(theirs)
    assert as_set(shared.ranges) == as_set(ours) & as_set(theirs)
    assert as_set((Windows.of(ours) - Windows.of(theirs)).ranges) == as_set(ours) - as_set(theirs)
    assert shared.covers(first, first + count) == (set(range(first, first + count)) <= as_set(shared.ranges))
