"""The simulation's three replicas, in stories that its random schedules do not tell."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from tests.replication.playing import count_builds, miss_windows, newest_is_recent, play, tell_the_time
from verification.simulation import clients
from verification.simulation.clients import named
from verification.simulation.disk import Platter
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import NAMES, TIMING, Host, World, true_s
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.interfaces import KeepsAll
from vicinal.replication.messages import AskSerials
from vicinal.replication.proposer import Proposer
from vicinal.replication.recovery.anti_entropy import AntiEntropy
from vicinal.replication.store import FOREVER, Claim, StoredReport, digest_of
from vicinal.replication.timeline import Retraction

MINUTE_S, HOUR_S = 60.0, 3600.0


@pytest.mark.parametrize("ahead_s", [40.0, HOUR_S, 40 * 24 * HOUR_S])
@pytest.mark.parametrize("wrong", ["restarted", "running"])
def test_with_one_replica_down_a_clock_that_is_ahead_does_not_hold_back_a_restart(wrong, ahead_s):
    async def story(world, restarted, running, down):
        world.tasks.spawn(tell_the_time(world))
        world.tasks.spawn(clients.gateway(world, "g", monotonic_s() + 40))
        down.crash()
        await asyncio.sleep(10)
        restarted.crash()
        restarted.platter, restarted.lost = Platter(), True
        {"restarted": restarted, "running": running}[wrong].skew_s = ahead_s
        booted = TIMING.window_at(true_s())
        restarted.boot()
        await asyncio.sleep(15)
        assert newest_is_recent(restarted) and newest_is_recent(running)
        assert restarted.replica.voting.first > booted

    play(story)


@pytest.mark.parametrize("peer", ["restarts too", "sets its clock back"])
def test_a_peer_and_gateways_that_are_behind_together_do_not_reopen_decided_windows(peer):
    """To the restarted replica this looks just as if its own clock were ahead."""

    async def story(world, restarted, absent, down):
        links = [link for name in NAMES for link in ((absent.name, name), (name, absent.name))]
        world.cut.update(links)
        await asyncio.sleep(60)
        decided = max(restarted.platter.values)
        down.crash()
        restarted.crash()
        restarted.platter, restarted.lost, absent.skew_s = Platter(), True, -55.0
        if peer == "restarts too":
            absent.crash()
            absent.boot()
        restarted.boot()
        world.tasks.spawn(tell_the_time(world, -55.0))
        world.cut.subtract(links)
        await asyncio.sleep(90)
        assert restarted.replica.voting.first > decided

    play(story)


BOOTED_AHEAD = pytest.mark.xfail(strict=True, reason="it looks just as if both nodes' clocks were behind")


@pytest.mark.parametrize("jumped_s", [HOUR_S, pytest.param(0, marks=BOOTED_AHEAD)])
def test_with_one_replica_down_gateways_that_are_ahead_do_not_hold_back_a_restart(jumped_s):
    async def story(world, restarted, _, down):
        world.tasks.spawn(tell_the_time(world, HOUR_S, jumped_s))
        down.crash()
        restarted.crash()
        restarted.boot()
        await asyncio.sleep(30)
        assert newest_is_recent(restarted)

    play(story)


def test_a_retraction_that_a_recut_brings_from_other_nodes_spares_the_cell():
    async def story(world, host, *_):
        first = TIMING.window_at(true_s())
        timeline = replace(
            host.clock.timeline, retractions=(Retraction(first, first + 99, 1000, spared=("cell",)),)
        )
        for each in world.hosts.values():
            each.crash()
            each.clock.timeline = timeline
            each.boot()
        await asyncio.sleep(30)
        assert newest_is_recent(host) and max(value.serial for value in host.platter.values.values()) < 1000

    play(story)


@pytest.mark.parametrize("jumped_s", [0, HOUR_S])
def test_a_peer_whose_machine_was_suspended_does_not_reopen_decided_windows(jumped_s):
    """Its monotonic clock stood still too, so only the gateways can tell."""

    async def story(world, restarted, slept, down):
        down.crash()
        restarted.crash()
        slept.skew_s = -HOUR_S
        slept.clock.kept_s = lambda _: true_s() - HOUR_S
        restarted.boot()
        booted = TIMING.window_at(true_s())
        await asyncio.sleep(10)
        world.tasks.spawn(tell_the_time(world, jumped_s=jumped_s))
        await asyncio.sleep(10)
        assert restarted.replica.voting.first > booted

    play(story)


@pytest.mark.parametrize("seed", range(2))
def test_missed_windows_are_built_once_however_long_they_take(seed):
    async def story(world, *hosts):
        builds, missed = count_builds(world, 0.3), await miss_windows(world, 300)
        await asyncio.sleep(2 * MINUTE_S)
        assert not hosts[0].platter.values.keys() >= set(missed)
        await asyncio.sleep(3 * MINUTE_S)
        assert all(host.platter.values.keys() >= set(missed) for host in hosts)
        assert sum(builds[window] for window in missed) <= 1.05 * len(missed)

    play(story, seed)


def test_a_report_that_the_busy_replica_lacks_is_published_by_another():
    async def story(world, busy, second, third):
        builds, missed = count_builds(world, 0.3), await miss_windows(world, 400)
        await asyncio.sleep(5)
        window = missed.start - 2
        world.deaf = {(busy.name, "Share")}
        report = StoredReport.of(window, b"late")
        await clients.on(second, lambda replica: asyncio.wait([replica.take(named([(report, "g")]))]))
        await asyncio.sleep(MINUTE_S + 10)
        assert not busy.platter.values.keys() >= set(missed)
        assert report.id in third.platter.values[window].used_ids()
        assert builds[window] == 1

    play(story)


def test_gaps_are_filled_while_late_reports_take_all_of_the_first_replicas_time():
    async def story(world, *hosts):
        _, missed = count_builds(world, 0.3), await miss_windows(world, 40)
        await asyncio.sleep(1)
        for number in range(1200):
            report = StoredReport.of(missed.start - 2 - number % 30, b"%d" % number)
            hosts[0].replica.take(named([(report, "g")]))
            await asyncio.sleep(0.1)
        assert all(host.platter.values.keys() >= set(missed) for host in hosts)

    play(story)


async def confirms(host, window, end):
    """Whether a read of [window, end) is confirmed as this host has it."""
    serials = await host.store.serials(window, end)
    claim = Claim("cell", window, end, digest_of(serials.items()))
    return await clients.on(host, lambda replica: replica.confirm([claim])) == [True]


def test_damage_to_old_windows_with_a_replica_down_stops_neither_live_reads_nor_its_repair():
    async def story(world, damaged, other, down):
        down.crash()
        await asyncio.sleep(20.7)
        old = min(damaged.platter.values)
        world.deaf = {(damaged.name, "Values")}
        damaged.store.lose([old])
        assert await confirms(damaged, max(damaged.platter.values), FOREVER)
        assert not await confirms(damaged, old, old + 1)
        await clients.propose(damaged, old)
        assert (old, 1) not in damaged.platter.votes
        world.deaf = set()
        await asyncio.sleep(40)
        assert damaged.platter.values[old] == other.platter.values[old]
        assert await confirms(damaged, old, old + 1)

    play(story)


def test_a_replica_that_returns_with_other_contents_takes_its_peers():
    async def story(world, odd, *peers):
        odd.crash()
        for window, value in odd.platter.values.items():
            odd.platter.values[window] = replace(value, detail=b"from a trial")
        odd.boot()
        await asyncio.sleep(20)
        assert odd.platter.values.items() <= peers[0].platter.values.items()
        assert odd.platter.values.keys() >= set(sorted(peers[0].platter.values)[:-1])

    play(story)


def test_a_second_process_of_one_node_makes_no_majority_and_is_reported():
    async def story(world, real, peer, _):
        real.replica.config.process = "first"
        await asyncio.sleep(2)
        double = Host(world, real.name)
        double.boot()
        await asyncio.sleep(0)
        await asyncio.sleep(0)
        double.replica.config.process = "second"
        await asyncio.sleep(20)
        assert not double.replica.majority()
        assert double.platter.values == {}
        assert real.replica.majority()
        for host in (double, peer):
            assert any("two processes run as node a" in problem for problem in host.replica.problems())

    play(story)


def test_one_report_from_before_the_site_began_publishes_only_its_own_window():
    async def story(world, host, *_):
        first = min(host.platter.values)
        await clients.on(
            host,
            lambda replica: asyncio.wait([replica.take(named([(StoredReport.of(first - 500, b"x"), "g")]))]),
        )
        await asyncio.sleep(60)
        assert [window for window in host.platter.values if window < first] == [first - 500]

    play(story)


@pytest.mark.parametrize("seed", range(8))
def test_two_replicas_that_each_retracted_by_itself_learn_of_the_others_retraction(seed):
    async def story(world, one, other, down):
        down.crash()
        first = TIMING.window_at(true_s()) + 100
        for late, host in enumerate((one, other)):
            host.crash()
            host.clock.timeline = replace(
                host.clock.timeline, retractions=(Retraction(first + late, first + 999, 1000),)
            )
            host.boot()
        for _ in range(5):
            await asyncio.sleep(1)
            for host in one, other:
                if host.clock.restart_due:  # It answers no peer until then, so its node starts again.
                    host.crash()
                    host.boot()
        assert [len(host.clock.timeline.retractions) for host in (one, other)] == [2, 2]

    play(story, seed)


@pytest.mark.parametrize(
    ("also", "stopped"), [("nobody", False), ("one restarts", True), ("one is down", True)]
)
def test_a_restart_asks_gateways_to_resend_only_if_a_second_disk_may_be_old(also, stopped):
    async def story(world, restarted, running, third):
        async def never(*_):
            await asyncio.sleep(HOUR_S)

        world.tasks.spawn(tell_the_time(world))
        await clients.gateway(world, "g", monotonic_s() + 10)
        for host in (restarted, running, third):
            host.build = never
        await asyncio.sleep(20)
        published = max(running.platter.values)
        assert not newest_is_recent(running)
        for host in (restarted,) if also == "nobody" else (restarted, third):
            host.crash()
            if host is restarted or also == "one restarts":
                host.boot()
        booted_s = true_s()
        for _ in range(100):
            await asyncio.sleep(0.1)
            outage = restarted.replica and restarted.replica.outage()
        assert outage == ((TIMING.close_s(published), pytest.approx(booted_s, abs=1)) if stopped else None)

    play(story)


def test_even_a_blackout_within_one_window_asks_gateways_to_resend():
    async def story(world, *hosts):
        world.tasks.spawn(tell_the_time(world))
        await clients.gateway(world, "g", monotonic_s() + 10)
        for host in hosts:
            host.crash()
        published = max(window for host in hosts for window in host.platter.values)
        for host in hosts:
            host.boot()
        await asyncio.sleep(10)
        stopped_s, resumed_s = hosts[0].replica.outage()
        assert stopped_s == TIMING.close_s(published) and TIMING.window_at(resumed_s) <= published + 2

    play(story)


@pytest.mark.parametrize("disk", ["empty", "restored", "copied"])
@pytest.mark.parametrize("count", [1, 2])
def test_the_loss_of_two_disks_is_found_and_that_of_one_is_not(count, disk):
    async def story(world, *hosts):
        backups = [Platter() if disk == "empty" else host.platter.copy() for host in hosts[:count]]
        await asyncio.sleep(20)
        world.on_commit, shown = lambda _: None, {host: host.replica.losses.shown for host in hosts}
        for host in hosts:
            host.crash()
        await asyncio.sleep(10)
        for host, backup in zip(hosts, backups, strict=False):
            host.platter, world.marks = backup, {"restored_s": true_s() * (disk == "restored")}
            host.boot()
        await asyncio.sleep(10)
        for host in hosts[count:]:
            world.marks = {"shown": shown[host]}
            host.boot()
        await asyncio.sleep(20)
        assert all(host.replica.voting.caught_up for host in hosts)
        assert {tuple(host.replica.losses.take()) for host in hosts} - {()} == (
            {("a", "b")} if count > 1 else set()
        )

    play(story)


def losses_after(world, acknowledged):
    """What the replicas find, once a gateway has named its last acknowledgement to each."""
    for host in world.hosts.values():
        if host.replica.losses.may_lack(*acknowledged):
            host.replica.losses.hear_acknowledged(acknowledged[0])
    return {tuple(host.replica.losses.take()) for host in world.hosts.values()} - {()}


@pytest.mark.parametrize("disk", ["empty", "copied"])
@pytest.mark.parametrize("count", [0, 1, 2, 3])
def test_an_acknowledged_window_is_lost_only_with_two_disks_and_its_gateway_shows_that(count, disk):
    """The third replica was down, so only the first two held it. The loss cannot be prevented."""

    async def story(world, *hosts):
        backups = [Platter() if disk == "empty" else host.platter.copy() for host in hosts[:count]]
        shown = hosts[2].replica.losses.shown
        hosts[2].crash()
        await asyncio.sleep(20)
        world.on_commit, acknowledged = lambda _: None, (hosts[0].replica.state.newest_window, true_s())
        for host in hosts[:2]:
            host.crash()
        for host, backup in zip(hosts, backups, strict=False):
            host.platter = backup
        assert any(acknowledged[0] in host.platter.values for host in hosts) == (count < 2)
        await asyncio.sleep(10)
        for host in hosts:
            world.marks = {"shown": shown} if host is hosts[2] and count < 3 else {}
            host.boot()
            await asyncio.sleep(10)
        assert bool(losses_after(world, acknowledged)) == (count > 1)
        assert not losses_after(world, acknowledged)
        assert count < 2 or hosts[0].replica.outage()[0] < acknowledged[1] < hosts[0].replica.outage()[1]

    play(story)


def test_a_step_forward_does_not_put_a_boot_after_its_own_acknowledgements(monkeypatch):
    async def story(world, *hosts):
        assert not any(host.replica.losses.take() for host in hosts)
        await asyncio.sleep(20)
        acknowledged = hosts[0].replica.state.newest_window, true_s()
        with monkeypatch.context() as stepped:
            for host in hosts:
                stepped.setattr(host.clock, "witnessed_s", lambda _: true_s() + HOUR_S)
            assert not losses_after(world, acknowledged)

    play(story)


def test_disks_that_are_lost_in_turn_are_no_loss_even_to_a_gateway_that_was_away():
    async def story(world, *hosts):
        world.on_commit, acknowledged = lambda _: None, (hosts[0].replica.state.newest_window, true_s())
        for host in hosts:
            host.crash()
            host.platter = Platter()
            host.boot()
            await asyncio.sleep(20)
            assert not losses_after(world, acknowledged)

    play(story)


@pytest.mark.parametrize("disk", ["empty", "copied"])
def test_nor_are_they_to_a_replica_whose_old_copy_remembers_its_peers_former_disks(disk):
    async def story(world, *hosts):
        copies, world.on_commit = [], lambda _: None
        for host in hosts:
            copies.append(Platter() if disk == "empty" and host is not hosts[2] else host.platter.copy())
            shown = dict(host.replica.losses.shown)
            await asyncio.sleep(30)
        for host, copy in zip(hosts, copies, strict=True):
            host.crash()
            host.platter, world.marks = copy, {"shown": shown} if host is hosts[2] else {}
            host.boot()
            await asyncio.sleep(20)
            assert all(each.replica.voting.caught_up and not each.replica.losses.take() for each in hosts)

    play(story)


@pytest.mark.parametrize("has_expired", [False, True])
def test_replicas_whose_every_window_has_expired_have_lost_nothing(monkeypatch, has_expired):
    async def story(world, *hosts):
        await asyncio.sleep(20)
        end, shown = hosts[0].replica.state.newest_window + 1, hosts[0].replica.losses.shown
        world.on_commit, world.settings, world.marks = lambda _: None, {"end_window": end}, {"shown": shown}
        monkeypatch.setattr(KeepsAll, "first_kept", lambda _: end if has_expired else 0)
        for host in hosts:
            host.crash()
            host.platter = Platter()
        for host in hosts:
            host.boot()
        await asyncio.sleep(20)
        assert any(host.replica.losses.take() for host in hosts) != has_expired
        assert all(host.replica.losses.started_blank != has_expired for host in hosts)

    play(story)


def test_nodes_that_first_start_one_after_another_have_lost_nothing():
    async def main():
        world = World(0)
        for host in world.hosts.values():
            host.boot()
            await asyncio.sleep(60)
        assert all(newest_is_recent(host) and not host.replica.losses.take() for host in world.hosts.values())

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(main())


def test_heirs_that_have_long_been_running_publish_nothing_before_they_have_caught_up():
    async def story(world, first, *heirs, reassigned=True):
        world.settings, world.on_commit = {"reassigned": reassigned}, lambda _: None
        for host in (first, *heirs):
            host.crash()
        for heir in heirs:
            heir.platter = Platter()
            heir.boot()
        await asyncio.sleep(60)
        assert all(heir.replica.voting.first == FOREVER and not heir.platter.values for heir in heirs)
        first.boot()
        await asyncio.sleep(30)
        assert all(heir.replica.voting.caught_up for heir in heirs)

    play(story)
    with pytest.raises(AssertionError):
        play(partial(story, reassigned=False))


def test_a_lost_disk_still_counts_after_a_restart_before_it_has_caught_up():
    async def story(world, first, second, _):
        world.on_commit = lambda _: None
        for host in (first, second):
            host.crash()
            host.platter = Platter()
        first.boot()
        await asyncio.sleep(20)
        assert newest_is_recent(first)
        world.marks = {"blank_s": first.replica.losses.next_blank_s()}
        first.crash()
        first.boot()
        world.marks = {}
        second.boot()
        await asyncio.sleep(20)
        assert ["a", "b"] in (host.replica.losses.take() for host in (first, second))

    play(story)


@pytest.mark.parametrize("is_mended", [False, True])
def test_a_restored_disk_with_no_later_window_is_blank_only_until_it_has_caught_up(is_mended):
    async def story(world, first, *_):
        saved = []

        async def save():
            saved.append((first.replica.losses.next_blank_s(), first.replica.voting.caught_up))

        world.marks = {"restored_s": 4e9, "is_mended": is_mended, "save": save}
        first.crash()
        first.boot()
        await asyncio.sleep(20)
        assert first.replica.voting.caught_up and first.replica.losses.started_blank != is_mended
        assert saved == ([] if is_mended else [(None, False)])

    play(story)


def restart_marked(world, host):
    world.marks = {"blank_s": host.replica.losses.next_blank_s()}
    host.crash()
    host.boot()
    world.marks = {}


@pytest.mark.parametrize("had_published", [False, True])
def test_two_empty_disks_that_restart_before_the_third_is_heard_are_a_loss_only_if_it_has_a_past(
    had_published,
):
    async def main():
        world = World(0)
        world.on_commit = lambda _: None
        first, second, third = hosts = world.hosts.values()
        for host in hosts if had_published else ():
            host.boot()
        await asyncio.sleep(30)
        for host in hosts:
            host.crash()
        await asyncio.sleep(10)
        for host in (first, second):
            host.platter = Platter()
            host.boot()
        for host in (first, second, first):
            await asyncio.sleep(30)
            assert newest_is_recent(host)
            restart_marked(world, host)
        await asyncio.sleep(30)
        third.boot()
        await asyncio.sleep(30)
        assert {tuple(host.replica.losses.take()) for host in hosts} - {()} == (
            {("a", "b")} if had_published else set()
        )

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(main())


@pytest.mark.parametrize("whole", [False, True])
def test_backups_of_a_cell_that_has_ended_are_a_loss_unless_they_have_its_last_window(whole):
    async def story(world, *hosts):
        await asyncio.sleep(10)
        world.on_commit = lambda _: None
        for host in hosts:
            host.crash()
        end = max(window for host in hosts for window in host.platter.values) + (1 if whole else 5)
        await asyncio.sleep(30)
        world.marks, world.settings = {"restored_s": true_s()}, {"end_window": end}
        for host in hosts:
            host.boot()
        await asyncio.sleep(30)
        assert any(host.replica.losses.take() for host in hosts) != whole

    play(story)


def test_a_restarted_replica_of_a_handed_over_cell_is_trusted_from_its_end_while_a_third_is_down():
    async def story(world, running, restarted, down):
        end = TIMING.window_at(true_s()) + 1
        world.settings = {"reassigned": True, "end_window": end}
        down.crash()
        restarted.crash()
        restarted.boot()
        await asyncio.sleep(20)
        assert restarted.replica.voting.first == end == running.replica.peers.trusted().unbroken_from

    play(story)


@pytest.mark.parametrize("emptied", [False, True])
def test_no_live_block_is_built_without_a_recent_one_that_a_majority_has(monkeypatch, emptied):
    """Repair in the background may be slow, and here never comes."""

    async def never(*_, **__):
        raise Unavailable("too slow")

    async def only_live(proposer, window, arrived=(), stands=None, advance=Proposer.advance):
        await (advance(proposer, window, arrived, stands) if stands else never())

    async def story(world, a, b, c):
        monkeypatch.setattr(AntiEntropy, "_keep_all", never)
        monkeypatch.setattr(Proposer, "advance", only_live)
        world.cut.update(links := [(a.name, c.name), (b.name, c.name)])
        await asyncio.sleep(30)
        shown = a.platter.values.keys() & b.platter.values.keys()
        assert shown - c.platter.values.keys()
        lacked, build = [], c.build

        async def watched(window, previous, reports):
            if window > max(shown):
                lacked.append(shown - c.platter.values.keys())
            return await build(window, previous, reports)

        world.cut.subtract(links)
        a.build, b.build, c.build = never, never, watched
        a.crash()
        if emptied:  # It answers first, and has nothing.
            world.on_answer = lambda host, _, request: 0.1 * (host is b and isinstance(request, AskSerials))
            a.platter, a.lost = Platter(), True
            a.boot()
        await asyncio.sleep(20)
        assert lacked and not any(lacked)

    play(story)
