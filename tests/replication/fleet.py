"""A fleet of gateways that can fall silent."""

import asyncio

from tests.replication.playing import deliver
from verification.simulation.world import TIMING, true_s
from vicinal.replication.interfaces import Intake
from vicinal.replication.store import StoredReport


class Fleet(Intake):
    """Gateways that report within 0.2 s of each close, unless they are `silent`."""

    def __init__(self, world, size, first_window=0):
        self.world, self.first_window = world, first_window
        self.names = [f"g{number}" for number in range(size)]
        self.silent, self.avoided, self.detours_s = set(), None, {}
        """The detours are by gateway, or by its first replica."""
        self.sent, self.first = {}, {}
        """By window: how many reports were sent, and the first block's wait and number of reports."""
        judged = world.judge.commit

        def commit(value, now_s):
            judged(value, now_s)
            self.first.setdefault(value.window, (now_s - TIMING.close_s(value.window), len(value.used_ids())))

        world.judge.commit = commit
        world.intake, world.settings = self, {"first_window": first_window}
        for host in world.hosts.values():
            host.crash()
            host.boot()
        world.tasks.spawn(self._report())

    def gateways(self, window):
        return frozenset(self.names), frozenset(self.names)

    async def _report(self):
        while True:
            window = TIMING.window_at(true_s())
            await asyncio.sleep(TIMING.close_s(window) - true_s() + 0.001)
            talking = [at for at, name in enumerate(self.names) if name not in self.silent]
            self.sent[window] = len(talking)
            for at in talking if window >= self.first_window else ():
                self.world.tasks.spawn(self._send(at, window))

    async def _send(self, at, window):
        name, hosts = self.names[at], (list(self.world.hosts.values()) * 2)[at % 3 :][:3]
        detour_s = self.detours_s.get(name) or self.detours_s.get(hosts[0].name, 0.0)
        await asyncio.sleep(0.2 * at / len(self.names) + detour_s)
        hosts.sort(key=lambda host: host is self.avoided)
        await deliver(self.world, hosts, name, StoredReport.of(window, f"{name} {window}".encode()), 0.3)

    async def watch(self, count):
        """Of so many windows from the present one: the worst wait, and the reports that first blocks lack."""
        first = TIMING.window_at(true_s())
        await asyncio.sleep(count * TIMING.window_s + 15)
        windows = range(max(first, self.first_window), first + count)
        return max(self.first[w][0] for w in windows), sum(self.sent[w] - self.first[w][1] for w in windows)

    async def keep_falling_silent(self):
        while True:
            await asyncio.sleep(TIMING.window_s)
            self.silent = {*self.names[-6:], self.world.random.choice(self.names)}
