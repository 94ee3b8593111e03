"""Clocks that go wrong together lose no acknowledged report."""

import asyncio
import math

import pytest

from verification.simulation import clock_mutants, clocks
from verification.simulation.clocks import Episodes
from verification.simulation.world import true_s
from vicinal.replication import timeline
from vicinal.replication.clock import INSIST_S, AgreedClock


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


@pytest.mark.parametrize("seed", range(3))
def test_wrongly_retracted_windows_are_restored_when_only_gateways_see_the_clocks_return(seed):
    assert clocks.run(seed, Episodes.step_back_until_a_reboot).violations == ()


@pytest.mark.xfail(strict=True, reason="a return while all machines are off looks just like a shutdown")
def test_wrongly_retracted_windows_are_restored_when_the_clocks_return_during_a_reboot():
    assert clocks.run(0, lambda faults: faults.step_back_until_a_restart(reboot=True)).violations == ()


async def boot_ahead_and_rest(faults):
    """The nodes are rightly corrected, and are then off for about as long as the leap."""
    await faults.shutdown(5, 900)
    await asyncio.sleep(60)
    faults.world.set_clocks(0)
    await asyncio.sleep(INSIST_S + 90)
    await faults.shutdown(905)


@pytest.mark.parametrize("seed", range(3))
def test_a_shutdown_as_long_as_a_corrected_leap_restores_nothing(seed, caplog):
    assert clocks.run(seed, boot_ahead_and_rest).violations == ()
    assert "wrong clocks" in caplog.text and "are restored" not in caplog.text


def test_taking_every_long_gap_for_a_return_would_hide_real_windows(monkeypatch):
    monkeypatch.setattr(AgreedClock, "_returned_while_down", lambda clock, _: bool(clock.timeline.in_doubt()))
    assert clocks.run(0, lambda faults: faults.step_back_until_a_restart(reboot=True)).violations == ()
    assert "ended unpublished" in clocks.run(0, boot_ahead_and_rest).violations[0]


@pytest.mark.parametrize("reboot", [False, True])
def test_the_nodes_know_when_a_reboot_may_have_hidden_the_clocks_return(reboot):
    async def story(faults):
        await faults.step_back_until_a_restart(reboot)
        await asyncio.sleep(60)
        doubts.extend(host.clock.timeline.may_have_returned() for host in faults.hosts)

    doubts = []
    clocks.run(0, story)
    assert doubts == [reboot] * 3


@pytest.mark.parametrize(("limit_s", "kept"), [(200, True), (math.inf, False)])
def test_a_leap_too_long_for_gateways_to_mend_keeps_its_past_and_is_reported(monkeypatch, limit_s, kept):
    """Without the limit, acknowledged readings that nobody can send again are in no window."""

    async def story(faults):
        world, began_s = faults.world, true_s()
        world.set_clocks(90)
        await asyncio.sleep(400)
        world.set_clocks(0)
        await asyncio.sleep(100)
        published = {one for value in faults.hosts[0].platter.values.values() for one in value.used_ids()}
        assert (min(world.misdated.values(), key=lambda report: report.window).id in published) == kept
        assert bool(world.told_misdated) == kept
        for told in world.told_misdated:
            assert told == pytest.approx((began_s + 90, began_s + 400, 90), abs=25)

    monkeypatch.setattr(timeline, "LEAP_RUN_S_MAX", limit_s)
    assert clocks.run(0, story).violations == ()


async def leaps_within_a_leap(faults, leaps=3):
    for _ in range(leaps):
        faults.world.set_clocks(900)
        await asyncio.sleep(200)
        faults.world.set_clocks(0)
        await asyncio.sleep(80)


@pytest.mark.parametrize("seed", range(3))
def test_a_period_keeps_its_version_when_some_of_its_windows_are_retracted(seed, caplog):
    assert clocks.run(seed, leaps_within_a_leap).violations == ()
    assert "wrong clocks" in caplog.text


@pytest.mark.xfail(strict=True, reason="each multiplies the windows' versions, which have 32 bits")
def test_a_period_keeps_its_version_however_often_the_same_windows_are_retracted():
    assert clocks.run(0, lambda faults: leaps_within_a_leap(faults, 9)).violations == ()


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("episode", [Episodes.gateways_leap_first, Episodes.leap_with_a_power_cut])
def test_all_that_a_leap_dated_is_retracted_however_it_began_and_ended(episode, seed):
    assert clocks.run(seed, episode).violations == ()


@pytest.mark.xfail(strict=True, reason="those windows may hold other gateways' real readings")
def test_all_that_gateways_dated_is_retracted_though_they_led_the_nodes_by_more_than_the_leap():
    assert clocks.run(0, lambda faults: faults.gateways_leap_first(200)).violations == ()


@pytest.mark.xfail(strict=True, reason="its correction looks just like a wrong step back after a shutdown")
def test_a_short_leap_that_came_with_a_longer_power_cut_is_retracted():
    assert all(
        clocks.run(seed, lambda faults: faults.leap_with_a_power_cut(200)).violations == ()
        for seed in range(4)
    )


@pytest.mark.xfail(strict=True, reason="a time that has stood for ten minutes is taken to be right")
def test_a_wrong_step_back_that_stands_leaves_no_misdated_window():
    async def story(faults):
        await faults.wrong(-90, INSIST_S + 200)
        await faults.check_retracted(set())

    assert clocks.run(0, story).violations == ()


@pytest.mark.xfail(strict=True, reason="a step of under a minute is followed, and nothing is retracted")
@pytest.mark.parametrize("step_s", [-20, 45])
def test_a_short_step_of_all_clocks_leaves_no_misdated_window(step_s):
    async def story(faults):
        await faults.wrong(step_s, 100)
        await faults.check_retracted(set())

    assert clocks.run(0, story).violations == ()


CAUGHT_SOONEST_BY = {
    "a retraction's serial does not outweigh its windows": leaps_within_a_leap,
    "a period is read before a retracted window is back": Episodes.long_leap,
    "one node's word is enough to retract": Episodes.boot_in_a_leap,
    "any gap counts as a leap that was seen": short_step_back,
    "a starting node believes the median alone": Episodes.fast_boot,
    "a leap begins with the nodes'": Episodes.gateways_leap_first,
    "a retraction that no majority had is applied late": Episodes.late_retraction,
    "a leap keeps the windows that have passed": Episodes.long_leap,
    "a return while the nodes are stopped goes unseen": Episodes.step_back_until_a_restart,
    "a return that only gateways saw goes unseen": Episodes.step_back_until_a_reboot,
}


@pytest.mark.parametrize("name", clock_mutants.MUTANTS)
def test_the_removal_of_a_rule_is_caught(name):
    episodes = [CAUGHT_SOONEST_BY[name]] if name in CAUGHT_SOONEST_BY else []
    with clock_mutants.MUTANTS[name]():
        assert any(clocks.run(seed, *episodes).violations for seed in range(200))
