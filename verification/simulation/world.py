"""Three replicas of one cell, on a network that delays, drops and repeats."""

import asyncio
from collections import Counter
from contextlib import suppress
from random import Random

from verification.simulation.disk import FakeStore, Platter
from verification.simulation.judge import Judge
from vicinal.aio import Background, monotonic_s, outcome
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.timing import Timing
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import DiskMarks, Intake, NodeServices, ReplicaConfig
from vicinal.replication.replica import Replica
from vicinal.replication.store import SPAN

NAMES = ("a", "b", "c")
TIMING = Timing(2, 1)
EPOCH_S = (2_500_000 * SPAN - 6) * TIMING.window_s
"""The run crosses from one span into the next."""


def true_s():
    return EPOCH_S + monotonic_s()


class Host:
    """A machine. It is its own replica's `Network` and `Builder`."""

    ready, busy = True, False

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.platter, self.backup = Platter(), Platter()
        self.replica = self.store = self.clock = self.tasks = None
        self.lost = False
        """Its disk has lost something, and it has not caught up since."""
        self.skew_s = self.frozen_until_s = 0.0
        self.sync_s = 0.003

    def boot(self):
        world = self.world
        self.tasks = Background()
        self.store = self.make_store(
            self.platter,
            lambda: self.thaw_s() + world.random.expovariate(1 / self.sync_s),
            world.on_commit,
        )
        self.clock = self.make_clock()
        config = ReplicaConfig(
            "cell", self.name, NAMES, world.timing, lateness_windows=1000, **world.settings
        )
        services = NodeServices(intake=world.intake, marks=DiskMarks(**world.marks, token=self.platter.token))
        replica = Replica(config, services, self.store, self, self, self.clock, Random(world.random.random()))
        self.tasks.spawn(self._run(replica))

    def make_store(self, *arguments):
        return FakeStore(*arguments)

    def make_clock(self, timeline=None):
        return AgreedClock(
            lambda: true_s() + self.skew_s,
            timeline=timeline or (self.clock and self.clock.timeline),
            made_s=EPOCH_S,
            silence_s=self.world.timing.window_s + 2,
        )

    async def stop(self):
        """A clean stop, unless it crashes first."""
        store = self.store
        with suppress(Unavailable):
            if self.replica and (token := await outcome(self.tasks.attempt(self.replica.tokens.stop()))):
                store.platter.token = token
        if self.store is store:
            self.crash()

    def crash(self):
        if self.tasks:
            self.store.crashed = True
            self.world.tasks.spawn(self.tasks.stop())
            self.replica = self.tasks = None

    def thaw_s(self):
        return max(0.0, self.frozen_until_s - monotonic_s())

    async def _run(self, replica):
        with suppress(Damaged):
            await replica.load()
            self.replica = replica
            await replica.run()
        self.crash()
        self.boot()

    async def build(self, window, previous, reports):
        """No two builds give the same block, so a second value for one serial always shows."""
        await asyncio.sleep(self.thaw_s() + self.world.random.expovariate(20))
        return b"", (previous.detail if previous else b"") + self.world.random.randbytes(4)

    def committed(self, value):
        pass

    async def call(self, peer, cell, request, timeout_s):
        if self.replica is None or self.store.crashed:
            raise Unavailable("crashed")
        return await self.world.exchange(self, peer, request, request, timeout_s)

    def receive(self, caller, request, reply):
        def answer(message, held_s=0.0):
            self.world.send(self, caller, message, lambda: reply.done() or reply.set_result(message), held_s)

        async def handle(replica, store):
            try:
                message = await replica.handle(request)
            except Unavailable as error:
                message = error
            if not store.crashed:
                answer(message, self.world.on_answer(self, caller, request))

        if self.replica is None:
            answer(Unavailable("connection refused"))
        else:
            self.tasks.spawn(handle(self.replica, self.store))


class World:
    def __init__(self, seed, timing=TIMING, host=Host):
        self.timing = timing
        self.random = Random(seed)
        self.judge = Judge()
        self.tasks = Background()
        self.hosts = {name: host(self, name) for name in NAMES}
        self.settings, self.marks, self.intake = {}, {}, Intake()
        """For each `ReplicaConfig` and `NodeServices`, from its next boot on."""
        self.cut = Counter()
        """Directed links that lose everything."""
        self.loss, self.delay_s = {}, {}
        """By the name of a message's type."""
        self.repeat = 0.0
        self.deaf = set()
        """(host, type of message) pairs that never arrive."""
        self.on_answer = lambda host, caller, request: 0.0
        """Returns how long to hold the answer back."""
        self.messages = 0

    def send(self, source, target, message, deliver, held_s=0.0):
        random, kind = self.random, type(message).__name__
        self.messages += 1
        blocked = self.cut[source.name, target.name] or (target.name, kind) in self.deaf
        if blocked or random.random() < self.loss.get(kind, 0.0):
            return

        def arrive():
            if target.thaw_s():
                asyncio.get_running_loop().call_later(target.thaw_s() + 1e-6, arrive)
            else:
                deliver()

        for _ in range(1 + (random.random() < self.repeat)):
            delay_s = held_s + source.thaw_s() + random.expovariate(1 / self.delay_s.get(kind, 0.002))
            asyncio.get_running_loop().call_later(delay_s, arrive)

    async def exchange(self, source, peer, request, envelope, timeout_s):
        """The peer receives the `envelope`. Faults go by the type of the `request` in it."""
        reply, target = asyncio.get_running_loop().create_future(), self.hosts[peer]
        self.send(source, target, request, lambda: target.receive(source, envelope, reply))
        try:
            async with asyncio.timeout(timeout_s):
                answer = await reply
        except TimeoutError:
            raise Unavailable("timed out") from None
        if isinstance(answer, Unavailable):
            raise answer
        return answer

    def on_commit(self, value):
        self.judge.commit(value, true_s())
        self.judge.quorums(self.hosts.values(), [value])

    def any_host(self):
        return self.hosts[self.random.choice(NAMES)]

    def none_lost(self):
        for host in self.hosts.values():
            if (
                host.lost
                and host.replica
                and not (host.store.damaged or host.store.lost)
                and host.replica.voting.caught_up
            ):
                host.lost = False
        return not any(host.lost for host in self.hosts.values())
