"""Schedules in which clocks go wrong together, and the nodes retract and restore windows.

The invariant: once the clocks are right again, every acknowledged report that a right clock dated is in
its window's value on every disk, the present is published, and nothing of the future is. At all times,
the summed version of a period that is read never falls, and has one value.
"""

import asyncio
from contextlib import contextmanager, nullcontext, suppress
from itertools import count

from verification.simulation.clients import on
from verification.simulation.loop import VirtualLoop
from verification.simulation.schedule import Verdict
from verification.simulation.world import Host, World, true_s
from vicinal.aio import monotonic_s, outcome
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.replication.clock import AGREEMENT_S, INSIST_S
from vicinal.replication.retractor import Retractor
from vicinal.replication.store import Claim, StoredReport, Value, digest_of
from vicinal.replication.timeline import Timeline

TIMING = Timing(20, 1)
GATEWAYS = ("g1", "g2")
RESTART_S = 2.0
PERIOD = 30
"""Windows that are read together, as an hour's are."""
SETTLE_S = 2 * INSIST_S + 300


class PausedClock:
    """An `AgreedClock` on a machine whose monotonic clock stood still for `host.paused_s`."""

    def __init__(self, clock, host):
        vars(self).update(_clock=clock, _host=host)

    def __setattr__(self, name, value):
        setattr(self._clock, name, value)

    def __getattr__(self, name):
        found = getattr(self._clock, name)
        if not callable(found):
            return found

        def call(*given):
            paused_s, names = self._host.paused_s, found.__code__.co_varnames[1:]
            times = ("monotonic_s", "asked_s", "since_s")
            answer = found(*(v - paused_s if n in times else v for n, v in zip(names, given, strict=False)))
            return answer - paused_s if name == "gateways_offset_s" and answer else answer

        return found if name == "wall_s" else call


class KeepingHost(Host):
    """It keeps its timeline and applies retractions as `Timekeeper` does."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self.saved, self.applied, self.set_aside = Timeline(), (), {}
        self.paused_s, self.left_offset_s = 0.0, None
        self.on_retraction = lambda: None

    def make_clock(self):
        for due in self.saved.due(self.applied):
            self._apply(due)
        self.applied = self.saved.retractions
        clock = super().make_clock(self.saved)
        clock.left_offset_s = self.left_offset_s
        return PausedClock(clock, self)

    def boot(self):
        if not self.tasks:
            super().boot()
            self.tasks.spawn(self._keep_time())

    def _apply(self, due):
        platter, serial = self.platter, due[0].serial
        values, reports = self.set_aside.setdefault(serial, ([], []))
        since = [each for each in self.applied if each.serial >= serial]
        for each in due:
            values += [
                platter.values.pop(w) for w, one in list(platter.values.items()) if each.voids(w, one.serial)
            ]
            platter.votes = {key: vote for key, vote in platter.votes.items() if not each.voids(*key)}
            for window in filter(each.covers, list(platter.reports)):
                if not any(one.covers(window) for one in since):
                    reports += platter.reports.pop(window).values()
        for each in due:
            self.world.restorations += bool(each.restores)
            values, reports = self.set_aside.get(each.restores, ([], []))
            for one in sorted(values, key=lambda one: one.serial):
                held = platter.values.get(one.window)
                by = self.saved.rise(each, one.window, one.serial, "cell")
                if by and not (held and held.serial >= one.serial + by):
                    value = Value(one.window, one.serial + by, one.used, one.summary, one.detail)
                    platter.values[one.window] = value
                    self.world.judge.commit(value, true_s())
            for report in reports:
                if each.covers(report.window):
                    platter.reports.setdefault(report.window, {})[report.id] = report

    async def _keep_time(self):
        retractor = Retractor(
            self.clock,
            TIMING,
            lambda: [self.replica.state] if self.replica else [],
            on_misdated=lambda *told: self.world.told_misdated.append(told),
        )
        while not self.clock.restart_due:
            await asyncio.sleep(1 + self.thaw_s())
            await retractor.look()
            self.saved = self.clock.timeline
            if now_s := self.clock.witnessed_s(monotonic_s()):
                self.left_offset_s = now_s - monotonic_s() + self.paused_s
        self.world.tasks.spawn(self._restart())

    async def _restart(self):
        self.crash()
        if not self.on_retraction():
            await asyncio.sleep(RESTART_S)
            self.boot()


class ClockWorld(World):
    def __init__(self, seed):
        super().__init__(seed, TIMING, KeepingHost)
        self.error_s = 0.0
        """Of every gateway's clock."""
        self.restorations, self.misdated = 0, {}
        self.told_misdated = []
        """The periods that nodes have named to the operator, with their errors."""
        self.told_error_s = {}
        """Of the time that the nodes last gave each gateway, since its boot."""

    def on_commit(self, value):
        self.judge.commit(value, true_s())

    def set_clocks(self, error_s):
        self.error_s = error_s
        for host in self.hosts.values():
            host.skew_s = error_s

    async def gateway(self, name):
        """It sends no report that an earlier wrong clock dated.

        When windows are restored, it is ordered to send again what was acknowledged under the wrong time.
        """
        waiting, last, serial, in_doubt, restorations = [], None, count(), [], 0
        while True:
            await asyncio.sleep(2)
            error_s, window = self.error_s, TIMING.window_at(true_s() + self.error_s)
            if last == (error_s, window - 1):
                waiting.append((error_s, StoredReport.of(window - 1, f"{name} {next(serial)}".encode())))
            last, waiting = (error_s, window), [each for each in waiting if each[0] in (0, error_s)]
            if restorations != self.restorations:
                waiting, in_doubt, restorations = waiting + in_doubt, [], self.restorations
            due = [each for each in waiting if each[1].window < window]
            with suppress(Unavailable):
                await self._post(name, [report for _, report in due])
                waiting = [each for each in waiting if each not in due]
                self.misdated |= {report.id: report for wrong_s, report in due if wrong_s}
                in_doubt += [each for each in due if error_s and not each[0]]
                self.judge.acknowledged |= {report.id: report for wrong_s, report in due if not wrong_s}

    async def _post(self, name, reports):
        host = self.any_host()

        async def post(replica):
            gained_s = round(self.error_s - self.told_error_s.get(name, self.error_s))
            host.clock.hear_gateway(name, true_s() + self.error_s, monotonic_s(), gained_s)
            if now_s := host.clock.vouched_s(monotonic_s()):
                self.told_error_s[name] = now_s - true_s()
            if now_s is None or abs(true_s() + self.error_s - now_s) > AGREEMENT_S:
                raise Unavailable("the clocks disagree")
            if reports:
                await outcome(replica.take([(report, name) for report in reports]))

        if self.cut[name, host.name]:
            raise Unavailable("no route")
        await on(host, post)

    async def reader(self):
        """Reads the period of each time that the clocks have shown."""
        seen, shown = {}, set()
        while True:
            await asyncio.sleep(7)
            shown.add(self.error_s)
            for first in {TIMING.window_at(true_s() + error_s) // PERIOD * PERIOD for error_s in shown}:
                host, before = self.any_host(), seen.get(first, {})
                values = host.platter.values
                serials = {w: values[w].serial for w in range(first, first + PERIOD) if w in values}
                claim = Claim("cell", first, first + PERIOD, digest_of(serials.items()), summed=True)
                with suppress(Unavailable):
                    if serials and await on(host, lambda replica, c=claim: replica.confirm([c])) == [True]:
                        seen[first], old, new = serials, sum(before.values()), sum(serials.values())
                        if new <= old and serials != before:
                            self.judge.fail(f"a period changed, and its version went from {old} to {new}")

    def complaint(self):
        current = TIMING.window_at(true_s())
        for host in self.hosts.values():
            values = host.platter.values
            if not current - 2 <= max(values, default=0) < current:
                return f"the newest window is {max(values, default=0) - current} from the present"
            if lost := [
                report.window - current
                for report in self.judge.acknowledged.values()
                if report.window < current - 2
                and not (report.window in values and report.id in values[report.window].used_ids())
            ]:
                return f"{len(lost)} acknowledged reports ended unpublished"
        return None


class Episodes:
    """Each leaves every machine running, with a right clock."""

    def __init__(self, world):
        self.world, self.random, self.hosts = world, world.random, list(world.hosts.values())
        self.gap_s = 100
        """The length of the last gap in the timeline, which a wrong step may happen to have too."""

    async def shutdown(self, seconds=None, error_s=0, reboot=True):
        self.gap_s = seconds or self.random.choice([70, 100, 900])
        for host in self.hosts:
            host.crash()
            host.left_offset_s = None if reboot else host.left_offset_s
        await asyncio.sleep(self.gap_s)
        self.world.set_clocks(error_s)
        for host in self.hosts:
            host.boot()

    async def step_back(self, seconds=None, gap_s=None):
        """After a shutdown of about that length."""
        await self.shutdown(gap_s)
        await asyncio.sleep(60)
        seconds = seconds or self.random.choice([25, 300, INSIST_S + 90])
        with self._retracting_nothing() if seconds < INSIST_S else nullcontext():
            await self.wrong(-self.gap_s - 20, seconds)

    async def step_back_until_a_restart(self, reboot=False, gateways_stay_on=False):
        await self.shutdown(900)
        await asyncio.sleep(60)
        self.world.set_clocks(-920)
        await asyncio.sleep(INSIST_S + 90)
        await self.shutdown(self.random.choice([5, 5, 400]), reboot=reboot)
        if not gateways_stay_on:
            self.world.told_error_s.clear()

    async def step_back_until_a_reboot(self):
        await self.step_back_until_a_restart(reboot=True, gateways_stay_on=True)

    async def long_leap(self):
        """Most of the windows that it dates have passed when it ends."""
        before = set(self.world.misdated)
        await self.wrong(self.random.choice([90, 200]), 400)
        await self.check_retracted(before)

    async def gateways_leap_first(self, lead_s=None):
        before, self.world.error_s = set(self.world.misdated), 90
        await asyncio.sleep(lead_s or self.random.choice([55, 80]))
        await self.wrong(90, 200)
        await self.check_retracted(before)

    async def leap_with_a_power_cut(self, seconds=None):
        """It is corrected while the nodes run, or by another reboot."""
        before = set(self.world.misdated)
        await self.shutdown(seconds or self.random.choice([5, 45]), 150)
        await asyncio.sleep(self.random.choice([100, 300]))
        await self.shutdown(5) if self.random.random() < 0.5 else self.world.set_clocks(0)
        await asyncio.sleep(INSIST_S)
        await self.check_retracted(before)

    @contextmanager
    def _retracting_nothing(self):
        before = {each for host in self.hosts for each in host.saved.retractions}
        yield
        if any(each not in before for host in self.hosts for each in host.saved.retractions):
            self.world.judge.fail("an error that passed made a node retract windows")

    async def fast_boot(self):
        """Two nodes start ahead, before any gateway is up."""
        links = [(name, host.name) for name in GATEWAYS for host in self.hosts]
        self.world.cut.update(links)
        await self.shutdown(5)
        for host in self.random.sample(self.hosts, 2):
            host.skew_s = 600
        await asyncio.sleep(40)
        self.world.cut.subtract(links)
        await asyncio.sleep(60)
        if complaint := self.world.complaint():
            self.world.judge.fail(f"with two nodes ahead, {complaint}")
        self.world.set_clocks(0)

    async def check_retracted(self, before):
        await asyncio.sleep(100)
        values = [value for host in self.hosts for value in host.platter.values.values()]
        if any(value.used_ids() & (self.world.misdated.keys() - before) for value in values):
            self.world.judge.fail("a report that a leap dated is still published")

    async def leap(self):
        await self.wrong(self.random.choice([90, 400, 900]), self.random.choice([15, 50]))

    async def flapping_leap(self):
        error_s = self.random.choice([400, 900])
        for seconds in (30, self.random.choice([30, INSIST_S + 60])):
            await self.wrong(error_s, seconds)
            await asyncio.sleep(60)

    async def boot_in_a_leap(self):
        error_s = self.random.choice([300, 900])
        await self.shutdown(5, error_s)
        await self.wrong(error_s, 60)

    async def stale_boot(self):
        await self.shutdown(30, error_s=-1800)
        await self.wrong(-1800, 25)

    async def paused_machine(self):
        """For as long as the last gap. It then hears one peer before the other peer and the gateways."""
        await self.shutdown()
        await asyncio.sleep(60)
        paused, _, other = self.random.sample(self.hosts, 3)
        links = [(name, paused.name) for name in (*GATEWAYS, other.name)]
        paused.frozen_until_s = monotonic_s() + self.gap_s
        self.world.cut.update(links)
        for _ in range(self.gap_s * 10):
            await asyncio.sleep(0.1)
            paused.paused_s, paused.skew_s = paused.paused_s + 0.1, paused.skew_s - 0.1
        with self._retracting_nothing():
            await asyncio.sleep(8)
            self.world.cut.subtract(links)
            await asyncio.sleep(30)
        paused.skew_s = 0.0

    async def late_retraction(self):
        """Power fails when one node has saved a retraction. It returns last, after the leap's time."""
        first = asyncio.get_running_loop().create_future()

        def power_cut(knows):
            for host in self.hosts:
                host.crash()
                host.on_retraction = lambda: None
            first.set_result(knows)
            return True

        for host in self.hosts:
            host.on_retraction = lambda host=host: first.done() or power_cut(host)
        await self.wrong(90, 30)
        with suppress(TimeoutError):
            knows = await asyncio.wait_for(first, 100)
            await asyncio.sleep(130)
            for host in sorted(self.hosts, key=lambda host: host is knows):
                await asyncio.sleep(60 * (host is knows))
                host.boot()
        for host in self.hosts:
            host.on_retraction = lambda: None

    async def wrong(self, error_s, seconds):
        """One node may be down for part of it."""
        down = self.random.choice([None, None, *self.hosts])
        self.world.set_clocks(error_s)
        await asyncio.sleep(seconds * 0.8)
        if down:
            down.crash()
        await asyncio.sleep(seconds * 0.2)
        self.world.set_clocks(0)
        if down:
            await asyncio.sleep(self.random.choice([0.5, 20]))
            down.boot()


EPISODES = (
    Episodes.step_back,
    Episodes.leap,
    Episodes.flapping_leap,
    Episodes.boot_in_a_leap,
    Episodes.stale_boot,
    Episodes.paused_machine,
    Episodes.late_retraction,
    Episodes.long_leap,
    Episodes.step_back_until_a_restart,
    Episodes.step_back_until_a_reboot,
    Episodes.gateways_leap_first,
    Episodes.leap_with_a_power_cut,
    Episodes.fast_boot,
)


def run(seed, *episodes):
    """Plays these episodes, or else two that the seed chooses."""
    world = ClockWorld(seed)
    episodes = episodes or (EPISODES[seed % len(EPISODES)], world.random.choice(EPISODES))
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(_play(world, episodes))
    judge = world.judge
    counts = len(episodes), world.messages, len(judge.committed), len(judge.acknowledged), 0
    return Verdict(seed, tuple(dict.fromkeys(judge.violations)), *counts)


async def _play(world, episodes):
    for host in world.hosts.values():
        host.boot()
    for name in GATEWAYS:
        world.tasks.spawn(world.gateway(name))
    world.tasks.spawn(world.reader())
    faults = Episodes(world)
    await asyncio.sleep(100)
    for episode in episodes:
        await episode(faults)
        give_up_s = monotonic_s() + SETTLE_S
        await asyncio.sleep(60)
        while (complaint := world.complaint()) and monotonic_s() < give_up_s:
            await asyncio.sleep(20)
        if complaint:
            world.judge.fail(f"after {episode.__name__}, {complaint}")
            return
