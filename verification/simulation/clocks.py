"""Schedules in which clocks go wrong together, and the operator accepts a time and retracts windows.

The invariant: once the clocks are right again, every acknowledged report that a right clock dated is in
its window's value on every disk, none that a wrong clock dated is, the present is published, and nothing of
the future is. Running nodes go on by the true time through any jump, and say so. At all times, the summed
version of a period that is read never falls, and has one value.
"""

import asyncio
from contextlib import suppress
from itertools import count

from verification.simulation.clients import named, on
from verification.simulation.loop import VirtualLoop
from verification.simulation.schedule import Verdict
from verification.simulation.world import Host, World, true_s
from vicinal.aio import monotonic_s, outcome
from vicinal.core.errors import Unavailable
from vicinal.core.timing import FOREVER, Timing
from vicinal.replication import acceptance
from vicinal.replication.clock import AGREEMENT_S
from vicinal.replication.gateway_clocks import GAINED_S_MIN
from vicinal.replication.messages import Hello
from vicinal.replication.store import Claim, StoredReport, digest_of
from vicinal.replication.timeline import Timeline

TIMING = Timing(20, 1)
GATEWAYS = ("g1", "g2")
RESTART_S = 2.0
PERIOD = 30
"""Windows that are read together, as an hour's are."""
SETTLE_S = 120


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
    """It keeps its timeline, takes up the chain's entries and applies retractions as `Timekeeper` does."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self.saved, self.applied = Timeline(), ()
        self.paused_s = self.deaf_until_s = 0.0
        """The second is until when no entry reaches it, unless it starts."""

    def make_clock(self):
        for number, entry in list(enumerate(self.world.chain, 1))[self.saved.entry :]:
            self.saved = self.saved.accepting(number, entry)
        for due in self.saved.due(self.applied):
            self._apply(*due)
        self.applied = self.saved.retractions
        return PausedClock(super().make_clock(self.saved), self)

    def boot(self):
        if not self.tasks:
            super().boot()
            self.tasks.spawn(self._keep_time())
            self.tasks.spawn(self._follow_chain())

    def receive(self, caller, request, reply):
        """As `EpochCheck.guard` does. Heartbeats are left to the replicas' own check."""
        level = self.clock.timeline.entry == caller.clock.timeline.entry
        if level or isinstance(request, Hello) or not self.replica:
            super().receive(caller, request, reply)

    def _apply(self, retraction):
        platter = self.platter
        platter.values = {w: one for w, one in platter.values.items() if not retraction.voids(w, one.serial)}
        platter.votes = {key: vote for key, vote in platter.votes.items() if not retraction.voids(*key)}
        for window in filter(retraction.covers, list(platter.reports)):
            del platter.reports[window]

    async def _follow_chain(self):
        while True:
            await asyncio.sleep(self.world.random.uniform(0.1, 0.5) + self.thaw_s())
            for number, entry in enumerate(self.world.chain if monotonic_s() > self.deaf_until_s else (), 1):
                self.clock.accept(number, entry)

    async def _keep_time(self):
        while self.saved.retractions == self.applied:
            await asyncio.sleep(self.world.look_s + self.thaw_s())
            self.saved = self.clock.timeline
        self.world.tasks.spawn(self._restart())

    async def _restart(self):
        self.crash()
        await asyncio.sleep(RESTART_S)
        self.boot()


class ClockWorld(World):
    def __init__(self, seed):
        super().__init__(seed, TIMING, KeepingHost)
        self.error_s = 0.0
        """Of every gateway's clock."""
        self.old_gateways = seed % 4 == 3
        """Whether they are of release 0.3, and cannot say that their clocks are steady."""
        self.chain, self.misdated, self.look_s = [], {}, 1.0
        self.told_error_s, self.proved_error_s = {}, {}
        """Of the time that the nodes last gave each gateway, and of its clock if it has agreed with them."""

    def on_commit(self, value):
        self.judge.commit(value, true_s())

    def set_clocks(self, error_s):
        self.error_s = error_s
        for host in self.hosts.values():
            host.skew_s = error_s

    def reboot_gateways(self):
        self.told_error_s.clear()
        self.proved_error_s.clear()

    async def gateway(self, name):
        """It sends no report that an earlier wrong clock dated.

        After a retraction, it sends again those of a right clock that were acknowledged at a wrong time.
        """
        waiting, last, serial, in_doubt, entries = [], None, count(), [], 0
        while True:
            await asyncio.sleep(2)
            error_s, window = self.error_s, TIMING.window_at(true_s() + self.error_s)
            if last == (error_s, window - 1):
                waiting.append((error_s, StoredReport.of(window - 1, f"{name} {next(serial)}".encode())))
            if self.proved_error_s.get(name) != error_s:
                self.proved_error_s.pop(name, None)
            last, waiting = (error_s, window), [each for each in waiting if each[0] in (0, error_s)]
            if entries < len(self.chain) and self.proved_error_s.get(name) == 0:
                waiting, in_doubt, entries = waiting + in_doubt, [], len(self.chain)
            due = [each for each in waiting if each[1].window < window]
            with suppress(Unavailable):
                await self._post(name, due)
                waiting = [each for each in waiting if each not in due]
                in_doubt += [each for each in due if error_s and not each[0]]
                self.judge.acknowledged |= {report.id: report for wrong_s, report in due if not wrong_s}

    async def _post(self, name, due):
        host, error_s = self.any_host(), self.error_s

        async def post(replica):
            gained_s = round(error_s - self.told_error_s.get(name, error_s))
            said = (None, gained_s * (gained_s >= GAINED_S_MIN))
            said = said if self.old_gateways else (self.proved_error_s.get(name) == error_s, 0)
            host.clock.hear_gateway(name, true_s() + error_s, monotonic_s(), *said)
            if now_s := host.clock.vouched_s(monotonic_s()):
                self.told_error_s[name] = now_s - true_s()
            if now_s is None or abs(true_s() + error_s - now_s) > AGREEMENT_S:
                raise Unavailable("the clocks disagree")
            self.proved_error_s[name] = error_s
            if due:
                self.misdated |= {report.id: report for wrong_s, report in due if wrong_s}
                await outcome(replica.take(named([(report, name) for _, report in due])))

        if self.cut[name, host.name]:
            raise Unavailable("no route")
        await on(host, post)

    async def views(self, first=FOREVER):
        running = [host for host in self.hosts.values() if host.replica]
        asked = acceptance.AskTime(first)
        return [await acceptance.view(host.clock, [host.replica.state], asked) for host in running]

    async def accept(self):
        """Runs `vicinal time accept`, and retracts the period that it names."""
        step = acceptance.step_of(await self.views())
        if not step.by_s or step.suspect_from_s is None:
            self.judge.fail("the nodes name no period that was misdated")
            return
        windows = range(TIMING.window_at(step.suspect_from_s), FOREVER)
        self.chain.append(acceptance.entry_for(await self.views(windows.start), TIMING, windows))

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
            if any(window > current for window, _ in host.platter.votes):
                return "a vote on a window of the future has outlived its retraction"
            if any(not self.misdated.keys().isdisjoint(value.used_ids()) for value in values.values()):
                return "a report that a wrong clock dated is still published"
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

    async def shutdown(self, seconds=None, error_s=0, gateways_sooner_s=0):
        """A power cut, after which all clocks have this error."""
        self.gap_s = seconds or self.random.choice([70, 100, 900])
        for host in self.hosts:
            host.crash()
        await asyncio.sleep(self.gap_s - gateways_sooner_s)
        self.world.set_clocks(error_s)
        self.world.reboot_gateways()
        await asyncio.sleep(gateways_sooner_s)
        for host in self.hosts:
            host.boot()

    async def wrong(self, error_s, seconds, until_s=0):
        """All clocks jump while the nodes run. One node may be down for part of it, or start again in it."""
        down = self.random.choice([None, None, *self.hosts])
        self.world.set_clocks(error_s)
        await asyncio.sleep(seconds * 0.8)
        self.check_kept(error_s)
        if down:
            down.crash()
        if down and self.random.random() < 0.5:
            await asyncio.sleep(1)
            down.boot()
        await asyncio.sleep(seconds * 0.2)
        self.world.set_clocks(until_s)
        if down:
            await asyncio.sleep(self.random.choice([0.5, 20]))
            down.boot()

    def check_kept(self, error_s):
        for host in self.hosts:
            now_s, current = host.clock.witnessed_s(monotonic_s()), TIMING.window_at(true_s())
            if now_s is None or abs(now_s - true_s()) > AGREEMENT_S:
                self.world.judge.fail("running nodes followed a jump")
            elif abs(host.clock.refused_s - error_s) > AGREEMENT_S:
                self.world.judge.fail("a node does not tell of the jump")
            elif not current - 2 <= max(host.platter.values) < current:
                self.world.judge.fail("the present was not published through a jump")

    async def step_back(self, seconds=None, gap_s=None):
        """After a shutdown of about that length."""
        await self.shutdown(gap_s)
        await asyncio.sleep(60)
        await self.wrong(-self.gap_s - 20, seconds or self.random.choice([25, 300, 690]))

    async def step_back_until_a_reboot(self):
        await self.shutdown(900)
        await asyncio.sleep(60)
        await self.wrong(-920, 690, until_s=-920)
        await asyncio.sleep(5)
        await self.shutdown(self.random.choice([5, 5, 400]))

    async def leap(self):
        await self.wrong(self.random.choice([90, 400, 900]), self.random.choice([15, 50, 400]))

    async def short_step(self):
        await self.wrong(self.random.choice([-45, -20, -4, 4, 14, 45]), 100)

    async def flapping_leap(self):
        error_s = self.random.choice([400, 900])
        for seconds in (30, self.random.choice([30, 660])):
            await self.wrong(error_s, seconds)
            await asyncio.sleep(60)

    async def gateways_leap_first(self, lead_s=None):
        self.world.error_s = 90
        await asyncio.sleep(lead_s or self.random.choice([55, 80, 200]))
        await self.wrong(90, 200)

    async def gateways_boot_in_a_leap(self):
        """They have then seen no jump. One of release 0.3 shows that only by having been away."""
        links = [(name, host.name) for name in GATEWAYS for host in self.hosts]
        self.world.cut.update(links)
        await asyncio.sleep(35 if self.world.old_gateways else 3)
        self.world.reboot_gateways()
        self.world.cut.subtract(links)
        await self.wrong(400, 100)

    async def boot_in_a_leap(self, error_s=None, off_s=5, on_s=60, gateways_sooner_s=0):
        """It is corrected while the nodes run, or by another reboot. Only the operator can mend it."""
        await self.shutdown(off_s, error_s or self.random.choice([300, 900]), gateways_sooner_s)
        await asyncio.sleep(on_s)
        await self.shutdown(5) if self.random.random() < 0.5 else self.world.set_clocks(0)
        await asyncio.sleep(self.random.choice([10, 30]))
        await self.world.accept()

    async def leap_with_a_power_cut(self, seconds=None):
        """Most of the windows that it dates have passed when it ends."""
        seconds = seconds or self.random.choice([5, 45, 200])
        await self.boot_in_a_leap(150, seconds, self.random.choice([100, 300]), seconds * 0.8)

    async def right_jump(self):
        """All boot with the time that they had saved, and are then set."""
        await self.shutdown(400, -300)
        await asyncio.sleep(100)
        self.world.set_clocks(0)
        await asyncio.sleep(30)
        await self.world.accept()

    async def late_entry(self):
        """It reaches one or two nodes late, and the others are slow to start again."""
        await self.shutdown(5, 900)
        await asyncio.sleep(60)
        self.world.set_clocks(0)
        await asyncio.sleep(10)
        for host in self.random.sample(self.hosts, self.random.choice([1, 2])):
            host.deaf_until_s = monotonic_s() + 50
        self.world.look_s = self.random.choice([1, 25])
        await asyncio.sleep(2)
        await self.world.accept()
        await asyncio.sleep(80)
        self.world.look_s = 1.0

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

    async def stale_boot(self):
        await self.shutdown(30, error_s=-1800)
        await asyncio.sleep(25)
        self.world.set_clocks(0)

    async def paused_machine(self):
        """For as long as the last gap. It then hears one peer before the other peer and the gateways."""
        await self.shutdown()
        await asyncio.sleep(60)
        paused, _, other = self.random.sample(self.hosts, 3)
        await self._pause([paused], self.gap_s, [(name, paused.name) for name in (*GATEWAYS, other.name)])

    async def paused_site(self):
        """All the nodes' machines stand still, and the gateways do not."""
        links = [(name, host.name) for name in GATEWAYS for host in self.hosts]
        await self._pause(self.hosts, self.random.choice([20, 300]), links, unheard_s=0)

    async def _pause(self, hosts, seconds, links, unheard_s=8):
        """Their clocks are set half a minute after they wake."""
        self.world.cut.update(links)
        for host in hosts:
            host.frozen_until_s = monotonic_s() + seconds
        for _ in range(seconds * 10):
            await asyncio.sleep(0.1)
            for host in hosts:
                host.paused_s, host.skew_s = host.paused_s + 0.1, host.skew_s - 0.1
        await asyncio.sleep(unheard_s)
        self.world.cut.subtract(links)
        await asyncio.sleep(30)
        self.world.set_clocks(0)


EPISODES = (
    Episodes.step_back,
    Episodes.leap,
    Episodes.short_step,
    Episodes.flapping_leap,
    Episodes.boot_in_a_leap,
    Episodes.stale_boot,
    Episodes.paused_machine,
    Episodes.paused_site,
    Episodes.late_entry,
    Episodes.right_jump,
    Episodes.step_back_until_a_reboot,
    Episodes.gateways_leap_first,
    Episodes.gateways_boot_in_a_leap,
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
