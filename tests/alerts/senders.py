"""Three nodes' dispatchers over one hand-written cell."""

import asyncio
import contextlib
import time
from dataclasses import replace

from tests.alerts.site import NOW_S, Reads, just_after, make_site
from tests.alerts.town import HEAT
from verification.simulation.loop import VirtualLoop
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.dispatcher import Dispatcher, Host
from vicinal.alerts.notify.progress import SILENCE
from vicinal.site.alerts_file import AlertSettings
from vicinal.storage.maintenance.restoration import backed_up_s, restored_s

INTERVALS = Intervals(resend_s=0.3, rank_s=0.5, retry_s=0.02, retry_s_max=0.1, post_s_max=5)


async def until(condition, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not (await result if asyncio.iscoroutine(result := condition()) else result):
            await asyncio.sleep(0.02)


def play(story):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story)


class Nodes:
    """Three nodes' dispatchers over one cell. Their clock is `late_s` after its newest window."""

    def __init__(self, path, rule=HEAT, windows_ago=100, districts=("north", "south"), **settings):
        self.path, self.settings = path, AlertSettings(**{"webhook_watchdog_s": 0} | settings)
        now_s = time.time() if self.settings.alertmanagers else NOW_S  # Alertmanager goes by the real time.
        self.site, self.cells = make_site(path, districts, (rule,), windows_ago, now_s=now_s)
        [(self.name, self.cell)] = self.cells.items()
        self.names, self.running, self.late_s = self.site.cell(self.name).replicas, {}, 0
        self.intervals = INTERVALS
        self.claimed = set()
        """The keys that a peer which is not run here says that it has delivered."""
        self.cell.on_commit = lambda: [each.wake() for each, _ in self.running.values()]

    def start(self, *ranks, **fields):
        async def ask(peer, receiver, keys):
            found = self.running.get(self.names.index(peer))
            return (
                found[0].progress(receiver, keys)
                if found
                else SILENCE._replace(keys=list(self.claimed.intersection(keys)))
            )

        for rank in ranks:
            (data_dir := self.path / str(rank)).mkdir(exist_ok=True)
            host = Host(
                self.site, self.names[rank], data_dir, Reads(self.cells), self.now_s, ask, self.newest
            )
            host = replace(host, lost_s=(backed_up_s(data_dir), restored_s(data_dir)), **fields)
            each = Dispatcher(host, self.settings, self.intervals)
            self.running[rank] = each, asyncio.create_task(each.run())

    def now_s(self):
        return just_after(self.cell) + self.late_s

    def newest(self):
        return {self.name: self.cell.window - 1}

    async def stop(self, *ranks):
        for rank in ranks or list(self.running):
            (task := self.running.pop(rank)[1]).cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def all_know(self, hook, count):
        def know():
            keys = [message["key"] for message in hook.accepted]
            known = (each.progress(each.receivers[0].id, keys)[0] for each, _ in self.running.values())
            return all(len(found) == count for found in known)

        await until(know)
