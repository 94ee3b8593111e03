"""A broker's window of 20 messages against a disk of some speed, on a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background, monotonic_s
from vicinal.gateway.inputs.saver import Saver
from vicinal.gateway.notices import Notices


class Disk:
    def __init__(self, sync_s):
        self.sync_s, self.written, self.synced = sync_s, 0, 0
        self.core = SimpleNamespace(notices=Notices("g"))

    def write(self, messages):
        self.written += len(messages)

    async def sync(self):
        written = self.written
        await asyncio.sleep(self.sync_s)
        self.synced = max(self.synced, written)


@pytest.mark.parametrize(
    ("rate", "sync_s", "hurried"), [(50, 0.1, False), (1000, 0.005, False), (300, 0.1, True)]
)
def test_it_waits_for_the_sync_unless_the_brokers_queue_would_overflow(rate, sync_s, hurried):
    disk = Disk(sync_s)

    async def story():
        began_s, queued, unsafe, batch = monotonic_s(), 0, 0, 0

        def at_broker():
            return int(rate * (monotonic_s() - began_s)) - disk.written

        async with Background() as tasks:
            saver = Saver(disk, tasks, lambda: min(at_broker(), 20 - batch))
            while monotonic_s() < began_s + 100:
                queued, batch = max(queued, at_broker()), min(at_broker(), 20)
                await saver.save([None] * batch)
                unsafe, batch = max(unsafe, disk.written - disk.synced), 0
                await asyncio.sleep(0.003)
            await asyncio.sleep(1)
        return queued, unsafe

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        queued, unsafe = runner.run(story())
    assert queued < 1000 and disk.synced == disk.written
    assert bool(unsafe) == bool(disk.core.notices.current()) == hurried
