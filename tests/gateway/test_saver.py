"""No MQTT message is acknowledged before a disk or the nodes have it. The clocks are virtual."""

import asyncio
import math
import time
from types import SimpleNamespace

import pytest

from tests.gateway.pole import KINDS, START, Pole
from verification.simulation.loop import VirtualLoop
from vicinal.aio import monotonic_s
from vicinal.core.timing import Timing
from vicinal.gateway.inputs import saver
from vicinal.gateway.inputs.saver import Saver
from vicinal.gateway.spool.message_log import Readings


async def no_strangers():
    return True


class Disk:
    def __init__(self, sync_s):
        self.sync_s, self.synced, self.stall_s = sync_s, 0, math.inf
        self.core = SimpleNamespace(spool=SimpleNamespace(losses=0))

    async def confirm(self, messages):
        stalls = self.stall_s <= monotonic_s()
        self.stall_s = math.inf if stalls else self.stall_s
        await asyncio.sleep(self.sync_s if self.sync_s != "one stall" else 8 if stalls else 0.001)
        self.synced += len(messages)


@pytest.mark.parametrize(
    ("limit", "rate", "sync_s", "widened"),
    [
        (20, 50, 0.1, False),
        (20, 300, 8, True),
        (20, 1500, 0.015, True),
        (20, 1000, 0.005, False),
        (20, 300, 0.1, True),
        (20, 700, 0.3, True),
        (20, 1, 0.1, False),
        (20, 1, "one stall", False),
        (10, 300, "one stall", True),
        (1, 100, "one stall", True),
        (10, 300, 0.1, True),
        (1, 100, 0.015, True),
    ],
)
def test_it_always_waits_for_the_sync_and_asks_for_room_before_the_brokers_queue_overflows(
    limit, rate, sync_s, widened
):
    disk, limits, queued = Disk(sync_s), [limit], []

    async def story():
        began_s, acknowledged = monotonic_s(), 0
        disk.stall_s = began_s + 20

        def at_broker():
            return int(rate * (monotonic_s() - began_s)) - acknowledged

        def widen():
            if len(limits) == 1:
                queued.append(at_broker() - limit)
            limits.append(16_384)

        saving = Saver(disk, no_strangers, lambda: min(at_broker(), limits[-1]), widen)
        while monotonic_s() < began_s + 100:
            batch = min(at_broker(), limits[-1])
            queued.append(at_broker() - batch)
            await saving.save([SimpleNamespace(losses=0)] * batch)
            acknowledged += batch
            assert acknowledged == disk.synced
            await asyncio.sleep(0.003)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story())
    assert max(queued) < 1000 and (len(limits) > 1) == widened


@pytest.mark.parametrize("offline_s", [0, 40, 1200])
@pytest.mark.parametrize("mended", [False, True])
def test_on_a_failed_disk_it_waits_for_the_nodes(tmp_path, monkeypatch, offline_s, mended):
    """In the longest outage, its report is dropped from memory."""
    monkeypatch.setattr("vicinal.gateway.spool.unsaved.UNSAVED_BYTES_MAX", 10_000)
    pole = Pole(tmp_path, monkeypatch, Timing(10, 10))
    pole.prove()
    pole.disk_full = True

    async def a_second_passes(_):
        assert pole.true_s < START + offline_s + 30
        pole.send("s001", time.time(), [20.0])
        pole.disk_full = not (mended and pole.true_s > START + offline_s / 2)
        pole.run(1, online=pole.true_s > START + offline_s)

    monkeypatch.setattr(
        saver, "asyncio", SimpleNamespace(sleep=a_second_passes, create_task=asyncio.create_task)
    )
    monkeypatch.setattr(Saver, "_watch_stall", lambda _: no_strangers())
    taken = pole.intake.take(Readings.of(START, [("s000", KINDS["s000"], START, 21)]), START, kept=True)
    asyncio.run(Saver(pole.intake, no_strangers, lambda: 0, lambda: None).save([taken]))
    assert bool(pole.core.spool.losses) == (offline_s == 1200)
    pole.disk_full = False
    pole.cut_power()
    pole.prove()
    pole.run(20)
    assert pole.result("s000", START) == (1, 21)
