"""Clocks that go wrong together lose no acknowledged report."""

import asyncio

import pytest

from verification.simulation import clock_mutants, clocks
from verification.simulation.clocks import Episodes
from vicinal.replication.clock import INSIST_S


async def lasting_step_back(faults):
    await faults.step_back(INSIST_S + 90, gap_s=900)


async def short_step_back(faults):
    await faults.step_back(25)


@pytest.mark.parametrize("seed", range(2 * len(clocks.EPISODES)))
def test_no_acknowledged_report_ends_unpublished(seed):
    verdict = clocks.run(seed)
    assert verdict.violations == () and verdict.acknowledged > 10


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("episode", [short_step_back, Episodes.paused_machine, Episodes.stale_boot])
def test_a_passing_error_retracts_nothing(episode, seed, caplog):
    assert clocks.run(seed, episode).violations == ()
    assert "wrong clocks" not in caplog.text


@pytest.mark.parametrize("seed", range(3))
def test_windows_that_were_wrongly_retracted_are_restored_when_the_clocks_return(seed, caplog):
    assert clocks.run(seed, lasting_step_back, lasting_step_back).violations == ()
    assert "are restored" in caplog.text


@pytest.mark.parametrize("seed", range(3))
def test_a_retraction_that_reached_no_majority_is_dropped(seed, caplog):
    assert clocks.run(seed, Episodes.late_retraction).violations == ()
    assert "wrong clocks" in caplog.text


@pytest.mark.parametrize(("leap_s", "seconds"), [(300, 100), (900, 100), (300, 700)])
def test_a_leap_at_a_boot_is_retracted_though_its_windows_pass_while_the_correction_stands(leap_s, seconds):
    async def boot_ahead(faults):
        world = faults.world
        await faults.shutdown(5, leap_s)
        await asyncio.sleep(seconds)
        world.set_clocks(0)
        await asyncio.sleep(INSIST_S + 400)
        published = {one for value in faults.hosts[0].platter.values.values() for one in value.used_ids()}
        assert world.misdated and published.isdisjoint(world.misdated)

    assert clocks.run(0, boot_ahead).violations == ()


@pytest.mark.parametrize("seed", range(3))
def test_the_windows_of_a_leap_are_retracted_though_they_have_passed(seed):
    assert clocks.run(seed, Episodes.long_leap).violations == ()


@pytest.mark.parametrize("seed", range(3))
def test_wrongly_retracted_windows_are_restored_when_the_clocks_return_during_a_restart(seed):
    assert clocks.run(seed, Episodes.step_back_until_a_restart).violations == ()


@pytest.mark.xfail(strict=True, reason="a return while all machines are off looks just like a shutdown")
def test_wrongly_retracted_windows_are_restored_when_the_clocks_return_during_a_reboot():
    assert clocks.run(0, lambda faults: faults.step_back_until_a_restart(reboot=True)).violations == ()


@pytest.mark.parametrize("reboot", [False, True])
def test_the_nodes_know_when_a_reboot_may_have_hidden_the_clocks_return(reboot):
    async def story(faults):
        await faults.step_back_until_a_restart(reboot)
        await asyncio.sleep(60)
        doubts.extend(host.clock.timeline.may_have_returned() for host in faults.hosts)

    doubts = []
    clocks.run(0, story)
    assert doubts == [reboot] * 3


@pytest.mark.parametrize("name", clock_mutants.MUTANTS)
def test_the_removal_of_a_rule_is_caught(name):
    with clock_mutants.MUTANTS[name]():
        assert any(clocks.run(seed).violations for seed in range(200))
