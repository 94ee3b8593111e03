"""Each of a gateway's calls on its disk fails in turn, for a while, and no confirmed reading is lost.

The whole service runs on a virtual clock, with an outage of the nodes and two power cuts.
"""

import asyncio
import contextlib
import csv
import itertools
import random
import shutil
import time
from collections import defaultdict

import numpy as np
import pytest

from tests.gateway.failing_disk import KINDS, FailingDisk
from tests.gateway.street import make_file, make_roster
from verification.simulation.loop import VirtualLoop
from vicinal.aio import together
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Outcome, Receipt, decode_report, received_counts
from vicinal.core.timing import Timing
from vicinal.gateway import clock, service
from vicinal.gateway.inputs.saver import Saver
from vicinal.gateway.spool import spool
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.stamper import Stamper

START = 1_800_000_100
ROSTER = make_roster(2)
KIND_OF = dict(zip(ROSTER.sensors, ("temperature", "pm25"), strict=True))
OUTAGE_S, POWER_CUTS_S = range(22, 45), (65, 130)
SHARES = 4


class NoDatagrams:
    def __getattr__(self, _):
        return lambda *_: set()


class Nodes:
    """Stands for the link too. Like the real ones, they keep a sensor's fullest report of each window."""

    replicas, sparing = 1, False

    def __init__(self):
        self.results, self.backlog, self.datagrams = {}, 0, NoDatagrams()

    def __getattr__(self, _):
        return lambda *_: set()

    async def connect(self, *_):
        await asyncio.sleep(0.5)
        if int(time.time()) - START in OUTAGE_S:
            raise Unavailable("no answer")

    async def post(self, _, batch):
        self.backlog = batch.backlog + batch.withheld
        for report in map(decode_report, batch.reports):
            results = zip(received_counts([report]), np.frombuffer(report.means, "<f4"), strict=True)
            for sensor, result in zip(ROSTER.sensors, results, strict=True):
                if result[0] > self.results.get((sensor, report.window), (0,))[0]:
                    self.results[sensor, report.window] = result
        return Receipt(time.time(), [Outcome.STORED] * len(batch.reports))


def messages():
    """Each is the time to send it, and its readings. Most windows come in several parts, far apart."""
    chance, parts = random.Random(0), defaultdict(list)
    for start_s in [*range(0, 80, 10), *range(-18_000, 0, 3600)]:
        for sensor, tick in itertools.product(ROSTER.sensors, (0, 2, 4, 6, 8)):
            delay_s = chance.choice((0, 0, 50, 140)) if start_s % 30 != 10 else 0
            sent_s = min((start_s + 9 if start_s >= 0 else 25) + delay_s, 140)
            sent_s = {(60, 0): 61, (60, 2): 63, (60, 4): 66.1}.get((start_s, tick), sent_s)
            parts[sent_s].append((sensor, KIND_OF[sensor], START + start_s + tick, chance.randrange(40)))
    parts[59].append(("s000", "temperature", START + 15, 33))
    return sorted(parts.items())


async def send(gateway, waiting, by_mqtt):
    """Repeats each message until it is confirmed."""
    await gateway.ready.wait()
    intake = gateway._intake
    saver = Saver(intake, lambda: asyncio.sleep(0, True), lambda: 0, lambda: None)
    if by_mqtt:
        intake.keep_spares()
    while waiting:
        sent_s, rows = waiting[0]
        await asyncio.sleep(max(START + sent_s - time.time(), 0))
        message = Readings.of(time.time(), rows, stampers=[Stamper.SENSOR] * len(rows))
        try:
            await (
                saver.save([intake.take(message, time.time(), True)])
                if by_mqtt
                else intake.keep(message, True)
            )
            del waiting[0]
        except OSError:
            await asyncio.sleep(5)
    await asyncio.Event().wait()


async def story(folder, disk, by_mqtt):
    waiting, file = messages(), make_file(ROSTER, Timing(10, 2))

    async def until(time_s, calm_s):
        while time.time() < max(START + time_s, disk.until_s + calm_s):
            await asyncio.sleep(1)

    # MQTT is acknowledged even on a dead disk. Power that fails then is the loss of that disk.
    for time_s, calm_s in [*((each, 15 if by_mqtt else -99) for each in POWER_CUTS_S), (165, 45)]:
        while True:
            with contextlib.suppress(OSError):
                gateway = service.Gateway(file, folder, listen=False)
                await together(gateway.run(), send(gateway, waiting, by_mqtt), until(time_s, calm_s))
                break
            assert not gateway.ready.is_set(), "the disk has stopped a running gateway"
            await asyncio.sleep(3)
        disk.cut_power()
        await asyncio.sleep(1)
    assert not waiting


def play(folder, by_mqtt, *fault):
    """Returns the disk, and how many readings were kept by name."""
    nodes = Nodes()
    with pytest.MonkeyPatch.context() as patch, asyncio.Runner(loop_factory=VirtualLoop) as runner:
        loop = runner.get_loop()
        patch.setattr(time, "time", lambda: START + loop.time())
        patch.setattr(time, "monotonic", lambda: 50 + loop.time())
        patch.setattr(clock, "_raw_s", loop.time)
        patch.setattr(random, "SystemRandom", lambda: random.Random(0))
        patch.setattr(service, "Link", lambda *_: nodes)
        patch.setattr(service, "tls_context", lambda _: None)
        patch.setattr(spool, "KEEP_S", 20)
        disk = FailingDisk(folder, patch, *fault)
        runner.run(story(folder, disk, by_mqtt))
    sent, named = defaultdict(list), defaultdict(list)
    for sensor, _, time_s, value in (row for _, rows in messages() for row in rows):
        sent[sensor, time_s // 10].append((time_s, value))
    with contextlib.suppress(FileNotFoundError), (folder / "uncounted.csv").open() as file:
        for row in csv.DictReader(file):
            named[row["sensor_id"], float(row["time"]) // 10].append(
                (float(row["time"]), float(row["value"]))
            )
    for key, readings in sent.items():
        count, mean = nodes.results.get(key, (0, 0))
        case = fault, fault and disk.places[fault[0]], key[0], 10 * key[1] - START
        assert len(set(named[key]) & set(readings)) == len(named[key]), case
        assert len(readings) - len(named[key]) <= count <= len(readings), case
        assert count < len(readings) or mean == pytest.approx(np.mean([v for _, v in readings])), case
    assert not nodes.backlog, fault
    shutil.rmtree(folder)
    return disk, sum(map(len, named.values()))


@pytest.mark.parametrize("share", range(SHARES))
def test_every_confirmed_reading_counts_once_or_is_kept_by_name(tmp_path, share):
    """A call is a path through the source. The seed picks one of its times, what else fails, and how long."""
    chance, by_mqtt, calls = random.Random(share), bool(share % 2), defaultdict(list)
    disk, named = play(tmp_path / "data", by_mqtt)
    for number, place in enumerate(disk.places):
        calls[place[:5]].append(number)
    assert not named and len(calls) > 80
    for numbers in list(calls.values())[share // 2 :: SHARES // 2]:
        fault = chance.choice(numbers), chance.choice(KINDS), chance.choice((0, 3, 40))
        _, named = play(tmp_path / "data", by_mqtt, *fault)
        assert not named or fault[1] != "reads", fault
