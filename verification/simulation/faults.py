"""Faults, within the stated limits: one lost disk until it has caught up, and one wrong clock."""

import asyncio
from contextlib import suppress

from verification.simulation.clients import propose
from verification.simulation.disk import Platter
from verification.simulation.world import NAMES
from vicinal.aio import monotonic_s
from vicinal.replication.messages import Accept, Prepare, Share

KINDS = ("Share", "Prepare", "Promise", "Accept", "Done", "Commit", "Check", "Checked", "Values", "Numbers")


class Faults:
    """Each method is one fault, which heals itself after `seconds`."""

    def __init__(self, world):
        self.world, self.random = world, world.random
        self.count = 0
        self.single = [self.kill, self.wipe, self.pause, self.isolate, self.cut_one_way, self.cut_one_link]
        self.single += [self.fill_disk, self.slow_disk, self.damage, self.rot, self.shift_clock]

    async def kill(self, host, seconds):
        if host.tasks:
            host.crash()
            await asyncio.sleep(seconds)
            host.boot()

    async def wipe(self, host, seconds):
        """It returns on an empty disk, or on an old copy."""
        if host.tasks and self.world.none_lost():
            host.lost = True
            host.platter = self.random.choice([Platter(), host.backup.copy()])
        await self.kill(host, seconds)

    async def damage(self, host, seconds):
        if host.replica and self.world.none_lost():
            host.lost = host.store.damaged = True
            for table in (host.platter.values, host.platter.votes, host.platter.reports):
                for key in [key for key in table if self.random.random() < 0.5]:
                    del table[key]

    async def rot(self, host, seconds):
        """Committed values alone are damaged, and the replica runs on."""
        if host.replica and self.world.none_lost():
            host.lost = True
            host.store.lose([window for window in host.platter.values if self.random.random() < 0.5])

    async def power_cut(self, host, seconds):
        await asyncio.gather(
            *(self.kill(each, seconds * (4 if each is host else 1)) for each in self.world.hosts.values())
        )

    async def pause(self, host, seconds):
        host.frozen_until_s = monotonic_s() + seconds

    async def isolate(self, host, seconds):
        await self._cut(
            [link for other in NAMES for link in ((host.name, other), (other, host.name))], seconds
        )

    async def cut_one_way(self, host, seconds):
        step = self.random.choice([1, -1])
        await self._cut([(host.name, other)[::step] for other in NAMES], seconds)

    async def cut_one_link(self, host, seconds):
        other = self.random.choice([name for name in NAMES if name != host.name])
        await self._cut([(host.name, other), (other, host.name)], seconds)

    async def fill_disk(self, host, seconds):
        store = host.store
        store.full = True
        await asyncio.sleep(seconds)
        store.full = False

    async def slow_disk(self, host, seconds):
        host.sync_s = 0.6
        await asyncio.sleep(seconds)
        host.sync_s = 0.003

    async def shift_clock(self, host, seconds):
        if not any(each.skew_s for each in self.world.hosts.values()):
            host.skew_s = self.random.choice([-1, 1]) * 10 ** self.random.uniform(0, 5)
            await asyncio.sleep(seconds)
            host.skew_s = 0.0

    def start(self, fault, host, seconds):
        self.count += 1
        self.world.tasks.spawn(fault(host, seconds))

    async def storm(self, until_s):
        """A few kinds of fault, overlapping, on a network that mistreats a few kinds of message."""
        world, random = self.world, self.random
        menu = random.sample([*self.single, self.power_cut, self.wipe], random.randint(1, 5))
        world.loss = {kind: random.uniform(0, 0.7) for kind in random.sample(KINDS, random.randint(0, 3))}
        world.delay_s = {kind: random.uniform(0, 0.8) for kind in random.sample(KINDS, random.randint(0, 3))}
        world.repeat = random.choice([0, 0.2])
        deaf = world.any_host().name
        kinds = random.choice(
            [(), (), ("Share", "OpenWindows"), ("Accept", "Commit", "Values", "OpenWindows")]
        )
        world.deaf = {(deaf, kind) for kind in kinds}
        world.on_answer = self._ambush(random.choice([Share, Prepare, Accept]), random.choice([0, 0.1, 0.5]))
        gap_s = random.uniform(0.5, 4)
        with suppress(TimeoutError):
            async with asyncio.timeout_at(until_s):
                while True:
                    await asyncio.sleep(random.expovariate(1 / gap_s))
                    self.start(random.choice(menu), world.any_host(), min(random.expovariate(0.7), 4))
                    host = world.any_host()
                    host.backup = host.platter.copy()
        world.loss, world.delay_s, world.repeat, world.deaf = {}, {}, 0.0, set()
        world.on_answer = lambda host, caller, request: 0.0

    async def amnesia(self, until_s):
        """One replica never gets one kind of message. Another answers it, and at once forgets that."""
        world, random = self.world, self.random
        kind, bystander = random.choice([Share, Prepare, Accept]), world.any_host()

        def on_answer(host, caller, request):
            if not isinstance(request, kind) or caller is bystander or not world.none_lost():
                return 0.0
            self.start(self.wipe, host, random.expovariate(30))
            return random.uniform(0.5, 2.5)

        world.deaf, world.on_answer = {(bystander.name, kind.__name__)}, on_answer
        await asyncio.sleep(until_s - monotonic_s())
        world.deaf, world.on_answer = set(), lambda host, caller, request: 0.0

    async def patch_run(self, until_s):
        """Clean stops while one replica is cut off.

        The stopped disk may be set aside while its node runs on a copy or on nothing, with either peer.
        """
        world, random = self.world, self.random
        while monotonic_s() < until_s:
            host, absent, partner = random.sample(list(world.hosts.values()), 3)
            self._isolate_only(absent)
            await asyncio.sleep(random.uniform(0, 6))
            self.count += 1
            await host.stop()
            await asyncio.sleep(random.uniform(0.1, 3))
            if random.random() < 0.7 and world.none_lost():
                stopped = host.platter
                host.platter, host.lost = random.choice([Platter(), stopped.copy()]), True
                host.boot()
                for cut_off in (random.choice([absent, partner, None]), partner):
                    self._isolate_only(cut_off)
                    await asyncio.sleep(random.uniform(2, 9))
                host.crash()
                host.platter, host.lost = stopped, True
                self._isolate_only(absent)
            host.boot()
            await asyncio.sleep(random.uniform(2, 9))
            self._isolate_only(random.choice([absent, None, None]))
            await asyncio.sleep(random.uniform(0, 6))
        world.cut.clear()

    def _isolate_only(self, host):
        self.world.cut.clear()
        self.world.cut.update(link for n in NAMES if host for link in ((host.name, n), (n, host.name)))

    def _ambush(self, kind, chance):
        """The worst moment to fail is just after answering, with a rival about to propose."""
        world, random = self.world, self.random

        def on_answer(host, caller, request):
            if not isinstance(request, kind) or random.random() >= chance:
                return 0.0
            self.start(self.wipe, host, random.expovariate(30))
            if fault := random.choice([None, None, self.kill, self.isolate, self.pause]):
                self.start(fault, caller, random.uniform(0, 9))
            if not isinstance(request, Share):
                window = request.window if isinstance(request, Prepare) else request.value.window
                world.tasks.spawn(self._contest(window))
            return random.choice([0.0, random.uniform(0, 2)])

        return on_answer

    async def _contest(self, window):
        for _ in range(4):
            await asyncio.sleep(self.random.expovariate(0.7))
            self.world.tasks.spawn(propose(self.world.any_host(), window))

    async def _cut(self, links, seconds):
        self.world.cut.update(links)
        await asyncio.sleep(seconds)
        self.world.cut.subtract(links)
