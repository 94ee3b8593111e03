"""A first block goes without a gateway only if a majority lack its report, and does not wait for long."""

import asyncio

import pytest

from tests.replication.fleet import Fleet
from tests.replication.playing import play
from verification.simulation.faults import Faults
from verification.simulation.world import TIMING, true_s
from vicinal.aio import monotonic_s
from vicinal.gateway.uplink.replica_selection import HEDGE_S_MIN
from vicinal.replication.scheduling.watermark import Arrivals


@pytest.mark.parametrize("before_s", [0.5, 1.0, 1.5, 1.9])
def test_a_new_cell_does_not_take_the_few_gateways_that_a_restarted_replica_heard_for_all(before_s):
    async def story(world, restarted, *_):
        first = TIMING.window_at(true_s()) + 8
        fleet = Fleet(world, 30, first)
        await asyncio.sleep(TIMING.close_s(first) - before_s - true_s())
        restarted.crash()
        restarted.boot()
        await asyncio.sleep(0.3)
        restarted.replica.hear_halo(first - 1, fleet.names[:2])
        assert (await fleet.watch(3))[1] == 0

    play(story)


@pytest.mark.parametrize("seed", range(24))
def test_no_single_fault_keeps_a_prompt_report_out_of_the_first_block(seed):
    async def story(world, *hosts):
        fleet, faults = Fleet(world, 18), Faults(world)
        fleet.silent = set(fleet.names[:2])
        await asyncio.sleep(20 + world.random.uniform(0, 2))
        kinds = [
            faults.kill,
            faults.wipe,
            faults.pause,
            faults.isolate,
            faults.cut_one_way,
            faults.cut_one_link,
        ]
        faults.start(kinds[seed % 6], hosts[seed // 6 % 3], world.random.uniform(0, 9))
        assert (await fleet.watch(10))[1] == 0

    play(story, seed)


def test_an_acknowledged_report_of_a_gateway_that_was_silent_is_in_the_first_block():
    async def story(world, first, *_):
        fleet = Fleet(world, 30)
        fleet.silent = set(fleet.names) - set(fleet.names[::3])
        await asyncio.sleep(20)
        world.deaf = {(first.name, "Share")}
        fleet.silent -= {"g1"}
        assert (await fleet.watch(3))[1] == 0

    play(story)


@pytest.mark.parametrize("slow", ["a", "b"])
def test_gateways_are_waited_for_when_the_path_to_one_healthy_replica_turns_slow(slow):
    async def story(world, *_):
        fleet = Fleet(world, 60)
        await asyncio.sleep(20)
        fleet.detours_s = {slow: 1.3}
        wait_s, lacking = await fleet.watch(5)
        assert wait_s < 2 and lacking == 0

    play(story)


@pytest.mark.parametrize("name", ["g0", "g16", "g29"])
def test_a_gateway_that_reaches_only_its_third_replica_is_in_the_first_block(name):
    """It hedges twice, and then has to shake hands."""

    async def story(world, *_):
        fleet = Fleet(world, 30)
        await asyncio.sleep(60)
        fleet.detours_s = {name: 2 * HEDGE_S_MIN + 0.05}
        wait_s, lacking = await fleet.watch(3)
        assert wait_s < 1 and lacking == 0

    play(story)


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
@pytest.mark.parametrize("node", range(2))
def test_a_failover_takes_under_a_second_while_gateways_keep_falling_silent(fault, node):
    async def story(world, *hosts):
        fleet = Fleet(world, 180)
        world.tasks.spawn(fleet.keep_falling_silent())
        await asyncio.sleep(16.05 - monotonic_s() % TIMING.window_s)
        world.tasks.spawn(getattr(Faults(world), fault)(hosts[node], 60))
        wait_s, lacking = await fleet.watch(4)
        assert wait_s < 1 and lacking == 0

    play(story)


@pytest.mark.parametrize("seed", range(4))
def test_a_replica_that_returns_does_not_wait_for_gateways_that_have_long_been_silent(seed):
    async def story(world, first, *_):
        fleet = Fleet(world, 18)
        fleet.silent = set(fleet.names[:2])
        await asyncio.sleep(20)
        await Faults(world).kill(first, 10 + seed / 2)
        wait_s, lacking = await fleet.watch(8)
        assert wait_s < 1 and lacking == 0 and first.replica.able()

    play(story, seed)


@pytest.mark.parametrize("others_busy", [False, True])
def test_a_slow_build_is_repeated_only_by_a_replica_that_has_nothing_else_to_build(others_busy):
    async def story(world, slow, *others):
        fleet = Fleet(world, 18)
        world.tasks.spawn(fleet.keep_falling_silent())
        await asyncio.sleep(20)
        builders = set()
        for host in (slow, *others):

            async def build(*given, host=host, quick=host.build):
                builders.add(host)
                await asyncio.sleep(4 * (host is slow))
                return await quick(*given)

            host.build, host.busy = build, others_busy
        wait_s, lacking = await fleet.watch(5)
        assert lacking == 0
        assert builders == {slow} if others_busy else wait_s < 2

    play(story)


def test_gateways_that_hedge_late_are_waited_for_though_their_slow_replica_passed_on_their_last_reports():
    async def story(world, _, slow, __):
        fleet = Fleet(world, 180)
        await asyncio.sleep(14.5)
        slow.ready, fleet.avoided = False, slow
        await asyncio.sleep(2 * TIMING.window_s)
        fleet.detours_s = dict.fromkeys(fleet.names[1:15:3], 2.8)
        assert (await fleet.watch(1))[1] == 0

    play(story)


def test_one_gateway_that_falls_silent_at_a_failover_does_not_hold_up_a_small_cell():
    async def story(world, first, *_):
        fleet = Fleet(world, 90)
        await asyncio.sleep(16.5)
        fleet.silent = {"g0"}
        first.crash()
        wait_s, lacking = await fleet.watch(2)
        assert wait_s < 1 and lacking == 0

    play(story)


def test_a_window_that_becomes_complete_does_not_wait_for_other_cells_reports_to_be_read():
    async def story(world, *_):
        fleet = Fleet(world, 18)
        await asyncio.sleep(20.5)
        fleet.drained, fleet.detours_s = lambda: asyncio.sleep(4), {"g0": 0.4}
        wait_s, lacking = await fleet.watch(1)
        assert wait_s < 0.7 and lacking == 0

    play(story)


@pytest.mark.parametrize("full", [False, True])
@pytest.mark.parametrize("place", range(3))
def test_gateways_are_waited_for_while_their_reports_may_be_on_a_slow_link(place, full):
    async def story(world, *hosts):
        fleet, slow, send = Fleet(world, 180), hosts[place], world.send

        def crawl(source, target, message, arrive, held_s=0.0):
            send(source, target, message, arrive, held_s + 0.3 * (slow in (source, target)))

        fleet.avoided = slow  # So nothing shows whose gateways they are.
        await asyncio.sleep(14.5)
        world.send = crawl
        wait_s, lacking = await fleet.watch(5)
        assert wait_s < 2 and lacking == 0
        if full:
            world.cut.update((slow.name, host.name) for host in hosts)
            await asyncio.sleep(5)
        fleet.detours_s = dict.fromkeys(fleet.names[1:6], 2.9)
        assert (await fleet.watch(1))[1] == 0

    play(story)


@pytest.mark.parametrize("restarted", ["", "teller", "hearer"])
def test_a_returning_gateway_is_named_to_each_peer_once_and_is_waited_for(restarted, monkeypatch):
    named, tell = [], Arrivals.returning_since
    monkeypatch.setattr(
        Arrivals, "returning_since", lambda *given: named.extend(told := tell(*given)) or told
    )

    async def story(world, hearer, teller, _):
        fleet = Fleet(world, 30)
        fleet.silent = set(fleet.names[:10])
        await asyncio.sleep(20)
        for gateway in fleet.names[:3]:
            window = TIMING.window_at(true_s()) + 1
            await asyncio.sleep(TIMING.start_s(window) + 0.1 - true_s())
            teller.replica.gatherer.arrivals.note_return([gateway])
            await asyncio.sleep(TIMING.window_s)
            assert gateway in hearer.replica.gatherer.arrivals.missing(window)
            assert named.count(gateway) == 2
            if host := {"teller": teller, "hearer": hearer}.get(restarted):
                host.crash()
                host.boot()
                await asyncio.sleep(30)

    play(story)
