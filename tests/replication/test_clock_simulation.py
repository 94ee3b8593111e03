"""Clocks that go wrong together lose no acknowledged report, and leave no misdated one."""

import asyncio

import pytest

from verification.simulation import clock_mutants, clocks
from verification.simulation.clocks import Episodes
from verification.simulation.world import true_s
from vicinal.aio import monotonic_s
from vicinal.core.errors import InputError
from vicinal.replication.acceptance import refused_step


def passes_unaided(seed, *episodes):
    """The nodes take no misdated report, and need no operator."""

    async def story(faults):
        for episode in episodes:
            await episode(faults)
        await asyncio.sleep(100)
        assert not faults.world.misdated and not faults.world.chain
        assert not any(host.clock.refused_s for host in faults.hosts)

    assert clocks.run(seed, story).violations == ()


@pytest.mark.parametrize("seed", range(2 * len(clocks.EPISODES)))
def test_no_acknowledged_report_ends_unpublished(seed):
    verdict = clocks.run(seed)
    assert verdict.violations == () and verdict.acknowledged > 10


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize(
    "episode",
    [
        Episodes.step_back,
        Episodes.flapping_leap,
        Episodes.gateways_boot_in_a_leap,
        Episodes.paused_machine,
        Episodes.paused_site,
        Episodes.stale_boot,
    ],
)
def test_a_passing_error_retracts_nothing(episode, seed):
    passes_unaided(seed, episode)


@pytest.mark.parametrize("seed", [0, 3])
@pytest.mark.parametrize("step_s", [-20, 4, 45])
def test_a_short_step_of_all_clocks_leaves_no_misdated_window(step_s, seed):
    passes_unaided(seed, lambda faults: faults.wrong(step_s, 100))


def test_a_wrong_step_back_that_stands_leaves_no_misdated_window():
    passes_unaided(0, lambda faults: faults.wrong(-90, 800))


def test_gateways_that_lead_the_nodes_by_more_than_the_leap_misdate_nothing():
    passes_unaided(0, lambda faults: faults.gateways_leap_first(200))


@pytest.mark.parametrize("seed", range(3))
def test_no_window_is_hidden_when_the_clocks_return_during_a_reboot(seed):
    passes_unaided(seed, Episodes.step_back_until_a_reboot)


def test_a_period_keeps_its_version_however_often_the_clocks_leap_into_it():
    async def leap(faults):
        await faults.wrong(900, 200)
        await asyncio.sleep(80)

    passes_unaided(0, *[leap] * 9)


@pytest.mark.parametrize(("leap_s", "seconds"), [(20, 100), (300, 100), (900, 100), (300, 700)])
def test_a_leap_at_a_boot_is_retracted_though_its_windows_pass_while_the_correction_stands(leap_s, seconds):
    async def boot_ahead(faults):
        await faults.shutdown(5, leap_s)
        await asyncio.sleep(seconds)
        faults.world.set_clocks(0)
        await asyncio.sleep(400)
        assert faults.world.misdated
        await faults.world.accept()

    assert clocks.run(0, boot_ahead).violations == ()


@pytest.mark.parametrize("seed", range(4))
def test_a_short_leap_that_came_with_a_longer_power_cut_is_named(seed):
    async def story(faults):
        world, stopped_s = faults.world, true_s()
        await faults.shutdown(200, 150, gateways_sooner_s=60)
        await asyncio.sleep(100 + 70 * seed)
        world.set_clocks(0)
        await asyncio.sleep(30)
        first_s = min(clocks.TIMING.close_s(report.window) for report in world.misdated.values())
        for host in faults.hosts:
            step = refused_step(host.clock, monotonic_s())
            assert stopped_s < step.suspect_from_s < first_s and "150 s too late" in step.misdating()
        await world.accept()

    assert clocks.run(seed, story).violations == ()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    "episode", [Episodes.leap_with_a_power_cut, Episodes.right_jump, Episodes.late_entry]
)
def test_all_that_a_leap_dated_is_retracted_however_it_began_and_ended(episode, seed):
    assert clocks.run(seed, episode).violations == ()


async def boot_leaps_into_the_same_windows(faults, leaps=3):
    for _ in range(leaps):
        await faults.shutdown(5, 900)
        await asyncio.sleep(200)
        faults.world.set_clocks(0)
        await asyncio.sleep(10)
        await faults.world.accept()
        await asyncio.sleep(80)


@pytest.mark.parametrize("seed", range(3))
def test_a_period_keeps_its_version_when_some_of_its_windows_are_retracted(seed):
    assert clocks.run(seed, boot_leaps_into_the_same_windows).violations == ()


def test_a_period_keeps_its_version_however_often_the_same_windows_are_retracted():
    async def story(faults):
        with pytest.raises(InputError, match="overflow"):
            await boot_leaps_into_the_same_windows(faults, 9)
        await asyncio.sleep(60)
        assert len(faults.world.chain) >= 3 and faults.world.judge.violations == []

    assert "the newest window is" in clocks.run(0, story).violations[0]


CAUGHT_SOONEST_BY = {
    "a jump that the gateways share is followed": Episodes.leap,
    "an old gateway's jump is taken for a pause": Episodes.leap,
    "paused nodes keep their stale time": Episodes.paused_site,
    "a starting node believes the median alone": Episodes.fast_boot,
    "an entry leaves the future in the timeline": Episodes.boot_in_a_leap,
    "a peer that lacks an entry gives the time": Episodes.late_entry,
    "an error begins with the nodes' start": lambda faults: faults.leap_with_a_power_cut(200),
    "a retraction ends with the newest window": Episodes.late_entry,
    "reports are taken just before a retraction": Episodes.late_entry,
    "a retraction's serial does not outweigh its windows": boot_leaps_into_the_same_windows,
    "a period is read before a retracted window is back": Episodes.leap_with_a_power_cut,
}


@pytest.mark.parametrize("name", clock_mutants.MUTANTS)
def test_the_removal_of_a_rule_is_caught(name):
    episodes = [CAUGHT_SOONEST_BY[name]] if name in CAUGHT_SOONEST_BY else []
    with clock_mutants.MUTANTS[name]():
        assert any(clocks.run(seed, *episodes).violations for seed in range(200))
