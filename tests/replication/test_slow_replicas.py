"""A replica that is slow or behind never takes live gateways for silent ones."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.replication.playing import count_builds, deliver, play
from verification.simulation.world import TIMING, true_s
from vicinal.aio import monotonic_s
from vicinal.replication.interfaces import Intake
from vicinal.replication.peers import Peers
from vicinal.replication.scheduling import gathering
from vicinal.replication.store import Claim, StoredReport, digest_of

GATEWAYS = [f"g{number}" for number in range(12)]


class City:
    """Gateways that all report each window, and each window's first block: its wait and its gateways."""

    hedge_s, held_up_s = 0.3, 1.2

    def __init__(self, world):
        self.world, self.first, judged = world, {}, world.judge.commit

        def commit(value, now_s):
            judged(value, now_s)
            self.first.setdefault(value.window, (now_s - TIMING.close_s(value.window), len(value.used_ids())))

        self.held_up, self.own_hedges_s = {}, {}
        world.judge.commit = commit
        world.tasks.spawn(self._report())

    async def _report(self):
        hosts = list(self.world.hosts.values())
        while True:
            window = TIMING.window_at(true_s())
            await asyncio.sleep(TIMING.close_s(window) - true_s() + 0.01)
            for at, name in enumerate(GATEWAYS):
                report = StoredReport.of(window, f"{name} {window}".encode())
                self.world.tasks.spawn(self._send((hosts * 2)[at % 3 :][:3], name, report))

    async def _send(self, hosts, name, report):
        if self.held_up.get(report.window) == name:
            await asyncio.sleep(self.held_up_s)
        await deliver(self.world, hosts, name, report, self.own_hedges_s.get(name, self.hedge_s))

    async def watch(self, seconds):
        """The worst wait of the windows that close in that time, and the fewest gateways in one."""
        first = TIMING.window_at(true_s())
        await asyncio.sleep(seconds + 15)
        waits_s, counts = zip(*[self.first[w] for w in range(first, first + seconds // 2)], strict=True)
        return max(waits_s), min(counts)


def after_a_calm_start(story, seed):
    async def begin(world, *hosts):
        city = City(world)
        await asyncio.sleep(20 + world.random.uniform(0, 2))
        await story(city, *hosts)

    play(begin, seed)


@pytest.mark.parametrize("seed", range(6))
def test_a_replica_with_a_slow_disk_yields_and_says_why(seed):
    async def story(city, *hosts):
        slow = hosts[seed % 3]
        slow.sync_s = 0.45
        assert (await city.watch(6))[1] == len(GATEWAYS)
        wait_s, fewest = await city.watch(40)
        assert wait_s < 2 and fewest == len(GATEWAYS)
        assert [host.replica.pace.slow_part() == "disk" for host in hosts] == [h is slow for h in hosts]
        slow.sync_s = 0.003
        await asyncio.sleep(60)
        assert slow.replica.able()

    after_a_calm_start(story, seed)


@pytest.mark.parametrize("seed", range(6))
def test_replicas_that_all_propose_on_slow_disks_soon_stop_outbidding_each_other(seed, monkeypatch):
    async def story(city, *hosts):
        for host in hosts:
            host.sync_s = 0.2
        assert (await city.watch(20))[0] < 3

    monkeypatch.setattr(Peers, "ahead", lambda *_, **__: {})
    after_a_calm_start(story, seed)


def test_a_disk_that_is_slow_on_every_node_makes_none_yield():
    async def story(city, *hosts):
        for host in hosts:
            host.sync_s = 0.05
        assert (await city.watch(40))[1] == len(GATEWAYS)
        assert all(host.replica.able() for host in hosts)

    after_a_calm_start(story, 0)


@pytest.mark.parametrize("seed", range(3))
def test_reports_that_never_reach_the_first_replica_are_fetched_from_its_peers(seed):
    async def story(city, first, *_):
        city.world.deaf = {(first.name, "Share")}
        wait_s, fewest = await city.watch(40)
        assert wait_s < 1.5 and fewest == len(GATEWAYS)

    after_a_calm_start(story, seed)


@pytest.mark.parametrize("seed", range(6))
def test_after_all_are_cut_off_no_window_goes_without_its_gateways(seed):
    async def story(city, *hosts):
        links = [(one.name, other.name) for one in hosts for other in hosts]
        city.world.cut.update(links)
        await asyncio.sleep(20)
        city.world.cut.subtract(links)
        wait_s, fewest = await city.watch(40)
        assert wait_s < 15 and fewest == len(GATEWAYS)

    after_a_calm_start(story, seed)


@pytest.mark.parametrize(("hedge_s", "wait_s_max"), [(0.3, 1.0), (2.9, 3.6)])
@pytest.mark.parametrize("seed", range(3))
def test_the_gateways_of_a_paused_replica_are_waited_for_until_they_come_elsewhere(seed, hedge_s, wait_s_max):
    async def story(city, *hosts):
        city.hedge_s, hosts[seed].frozen_until_s = hedge_s, monotonic_s() + 60
        wait_s, fewest = await city.watch(2)
        assert wait_s < wait_s_max and fewest == len(GATEWAYS)

    after_a_calm_start(story, seed)


@pytest.mark.parametrize("seed", range(3))
def test_in_a_large_site_the_last_gateway_of_a_paused_replica_is_waited_for(seed, monkeypatch):
    async def story(city, *hosts):
        city.own_hedges_s, hosts[seed].frozen_until_s = {GATEWAYS[seed]: 2.9}, monotonic_s() + 60
        assert (await city.watch(2))[1] == len(GATEWAYS)

    monkeypatch.setattr(Intake, "patience_s", lambda _: 5.0)
    after_a_calm_start(story, seed)


@pytest.mark.parametrize("seed", range(3))
def test_a_paused_replica_s_last_gateway_is_waited_for_among_thousands(seed, monkeypatch):
    """The share that may be given up is scaled, so that one gateway counts for as little as among those."""

    async def story(city, *hosts):
        city.own_hedges_s, hosts[seed].frozen_until_s = {GATEWAYS[seed]: 2.9}, monotonic_s() + 60
        wait_s, fewest = await city.watch(2)
        assert wait_s < 3.6 and fewest == len(GATEWAYS)

    monkeypatch.setattr(gathering, "BLOCKED_SHARE", gathering.BLOCKED_SHARE * 5000 / len(GATEWAYS))
    monkeypatch.setattr(Intake, "patience_s", lambda _: 5.0)
    after_a_calm_start(story, seed)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_large_site_waits_for_the_gateway_of_a_replica_that_missed_the_close_and_is_back(seed, monkeypatch):
    async def story(city, *hosts):
        window = TIMING.window_at(true_s()) + 1
        city.held_up, city.held_up_s = {window: GATEWAYS[seed]}, 2.9
        await asyncio.sleep(TIMING.close_s(window) - true_s() - 0.3)
        await hosts[seed].stop()
        await asyncio.sleep(0.4)
        hosts[seed].boot()
        await asyncio.sleep(15)
        assert city.first[window][1] == len(GATEWAYS)

    monkeypatch.setattr(Intake, "patience_s", lambda _: 5.0)
    after_a_calm_start(story, seed)


@pytest.mark.parametrize("seed", range(3))
def test_a_large_site_builds_once_when_a_dead_replica_has_told_its_gateways_to_be_patient(seed, monkeypatch):
    async def story(city, *hosts):
        builds, city.hedge_s = count_builds(city.world, 0.1), 4.2
        hosts[seed].frozen_until_s, window = monotonic_s() + 60, TIMING.window_at(true_s())
        assert (await city.watch(2))[1] == len(GATEWAYS) and builds[window] == 1

    monkeypatch.setattr(Intake, "patience_s", lambda _: 5.0)
    monkeypatch.setattr(Intake, "hedge_s", lambda _: 4.2)
    after_a_calm_start(story, seed)


@pytest.mark.parametrize("seed", range(6))
def test_a_gateway_that_is_held_up_in_moving_back_to_a_replica_is_waited_for(seed):
    async def story(city, *hosts):
        away = hosts[1 + seed % 2].name
        links = [link for host in hosts for link in ((away, host.name), (host.name, away))]
        city.world.cut.update(links)
        await asyncio.sleep(10)
        city.world.cut.subtract(links)
        while any(len(host.replica.peers.heard()) < 2 for host in hosts):
            await asyncio.sleep(0.1)
        city.held_up = {TIMING.window_at(true_s()): GATEWAYS[0]}
        assert (await city.watch(6))[1] == len(GATEWAYS)

    after_a_calm_start(story, seed)


def test_a_cold_replica_turns_gateways_away_only_while_both_peers_can_publish():
    async def story(_, *hosts):
        for cold, aside in ((0, 0), (1, 1), (2, 0), (3, 0)):
            for at, host in enumerate(hosts):
                host.ready = at >= cold
            await asyncio.sleep(3)
            assert [host.replica.stands_aside() for host in hosts] == [at < aside for at in range(3)]

    after_a_calm_start(story, 0)


def test_a_peer_that_is_cut_off_holds_up_no_read_that_the_other_has_denied():
    async def story(city, reader, ahead, away):
        city.world.cut.update([(reader.name, away.name), (ahead.name, away.name)])
        old = reader.platter.values[TIMING.window_at(true_s()) - 3]
        claim = Claim("cell", old.window, old.window + 1, digest_of([(old.window, old.serial)]))
        city.world.deaf.add((reader.name, "Values"))
        ahead.platter.values[old.window] = replace(old, serial=old.serial + 1)
        for _ in range(8):
            asked_s = monotonic_s()
            assert await reader.replica.confirm([claim]) == [False]
            assert monotonic_s() - asked_s < 0.5
            await asyncio.sleep(1)
        ahead.platter.values[old.window] = old
        city.world.cut.clear()
        city.world.deaf.clear()

    after_a_calm_start(story, 0)
