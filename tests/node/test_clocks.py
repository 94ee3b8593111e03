"""Real nodes whose clocks, and whose gateways' clocks, are set wrong together."""

import json
import os
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import closing, suppress
from functools import partial

import pytest

from tests.node.tier import Tier, until
from tests.site.cities import vicinal
from vicinal.client import Client, NotFound, NotPublished, Unavailable
from vicinal.node.resends import NAME as ORDERS
from vicinal.node.resends import PERIODS_MAX, Resends
from vicinal.recording.sensors import write_sensors
from vicinal.storage.reader import BlockReader

pytestmark = pytest.mark.live
NODES, HOUR_S = ("n1", "n2", "n3"), 3600
CLOCK = """import mmap, struct, time
with open({path!r}, "rb") as file:
    dial, real = mmap.mmap(file.fileno(), 8, access=mmap.ACCESS_READ), time.time
time.time = lambda: real() + struct.unpack_from("q", dial)[0]
"""


class ShiftedTier(Tier):
    """Every gateway reports each window, at `level`, by a clock that is off by `gateways_error_s`."""

    def __init__(self, root):
        super().__init__(root / "site", gateways=4)
        self.gateway = next(iter(self.files))
        self.cell, self.dial = self.site.plans[0].cells[0].id, root / "dial"
        self.dial.write_bytes(bytes(8))
        (root / "sitecustomize.py").write_text(CLOCK.format(path=str(self.dial)))
        self.level, self.gateways_error_s, self.ended = 20.0, 0, threading.Event()
        threading.Thread(target=self._report, daemon=True).start()

    def start(self, *names):
        env = os.environ | {"PYTHONPATH": str(self.dial.parent)}
        for name in names or NODES:
            command = [sys.executable, "-m", "vicinal", "central", self.site.path, "--node", name]
            self.processes[name] = subprocess.Popen(command, env=env)

    def set_nodes(self, error_s):
        with self.dial.open("r+b") as dial:
            dial.write(error_s.to_bytes(8, sys.byteorder, signed=True))

    def _report(self):
        while not self.ended.wait(1.02 - time.time() % 1):
            error_s = self.gateways_error_s
            window = int(time.time()) + error_s - 1
            for number, gateway in enumerate(self.files):
                self.post(
                    NODES[number % 3], gateway, [self.report(gateway, window, self.level)], skew_s=error_s
                )

    def newest(self, node="n1"):
        with closing(BlockReader(self.site.data_dir(node), self.cell)) as reader:
            return (reader.extent() or (0, 0))[1]

    def live_row(self, node="n1", error_s=0):
        """The newest row as readers get it, if it is exact, of the present, and at the present level."""
        url = f"http://127.0.0.1:{self.site.node(node).port}/v1/districts?kind=temperature&stat=avg"
        with suppress(OSError), urllib.request.urlopen(url, timeout=5) as answer:
            row = json.load(answer)["results"][0]
            present = -10 < self.newest(node) - time.time() - error_s < 0
            return row if present and (row["status"], row["mean"]) == ("exact", self.level) else None
        return None


@pytest.fixture
def tier(tmp_path):
    tier = ShiftedTier(tmp_path)
    yield tier
    tier.ended.set()
    tier.kill()


def succeed(*arguments):
    """Repeats a change. Nodes that have just started serve reads before they can decide one."""
    command = [sys.executable, "-m", "vicinal", *map(str, arguments)]
    until(lambda: subprocess.run(command).returncode == 0, 25)


def test_nodes_that_start_ahead_of_their_gateways_publish_nothing_until_they_are_set(tier):
    tier.set_nodes(HOUR_S)
    tier.start()

    def complains():
        done = subprocess.run(
            [sys.executable, "-m", "vicinal", "status", tier.site.path], capture_output=True
        )
        return b"from the gateways'" in done.stdout

    until(complains)
    time.sleep(5)
    assert [tier.newest(node) for node in NODES] == [0, 0, 0]
    tier.set_nodes(0)
    assert until(tier.live_row)["version"] < 10


def test_a_site_that_published_the_future_recovers_with_higher_versions_and_keeps_its_past(tier, tmp_path):
    """All machines boot ahead. Neither a mute nor a reader of that time is left waiting for it."""
    site, city = tier.site.path, tier.site.plans[0].city
    heard, client = [], Client.for_site(site)

    def mute(sensor):
        succeed("mute", "add", site, "--sensor", sensor, "--hours", 2, "--reason", "broken")

    def row_of(sensor):
        with suppress(NotFound, NotPublished, Unavailable):
            return client.sensor(sensor, stat="avg").to_pylist()[0]
        return {}

    def latest():
        with suppress(Unavailable):
            return client.latest(stat="avg")["window_start"][0].as_py()
        return None

    def latest_s():
        """By the first answer. A node that has just lost a peer, or has started again, may refuse."""
        return until(latest).timestamp() - time.time()

    def follow():
        with suppress(Unavailable):  # The test has ended.
            for change in Client.for_site(site, timeout_s=60).changes():
                heard.append(change.window_start.timestamp())

    tier.start()
    until(tier.live_row)
    past = until(
        lambda: next(
            (w for w in range(tier.newest() - 9, tier.newest() - 2) if tier.holds("n1", tier.gateway, w)), 0
        )
    )
    tier.kill()
    tier.level, tier.gateways_error_s = 50.0, HOUR_S
    tier.set_nodes(HOUR_S)
    tier.start()
    until(lambda: all(tier.live_row(node, HOUR_S) for node in NODES))
    threading.Thread(target=follow, daemon=True).start()
    mute(city.sensor_ids[0])
    until(lambda: heard and heard[-1] > time.time() + HOUR_S - 60)
    assert latest_s() > HOUR_S - 60

    tier.kill("n3")
    tier.level, tier.gateways_error_s = 30.0, 0
    tier.set_nodes(0)
    until(lambda: "vicinal time accept" in vicinal("status", site, code=None))
    vicinal("status", site, code=1)
    until(lambda: "no answer from n3" in vicinal("time", "accept", site, "--retract-from", "now", code=None))
    assert latest_s() > HOUR_S - 60
    tier.start("n3")
    until(lambda: "is in force" in vicinal("time", "accept", site, "--retract-from", "now", code=None))
    assert all(until(partial(tier.live_row, node))["version"] > 1000 for node in NODES)
    assert all(tier.holds(node, tier.gateway, past) and tier.newest(node) < time.time() for node in NODES)
    assert -15 < latest_s() < 0
    until(lambda: -15 < heard[-1] - time.time() < 0, 25)

    mute(city.sensor_ids[1])
    until(lambda: row_of(city.sensor_ids[1]).get("suspect"), 25)
    write_sensors(city, listing := tmp_path / "sensors.csv")
    last = listing.read_text().splitlines()[-1]
    listing.write_text(f"{listing.read_text()}new,{last.partition(',')[2]}\n")
    succeed("apply", site, "--sensors", listing)
    until(lambda: row_of("new"), 25)


def test_nodes_that_boot_a_day_behind_publish_nothing_of_that_day(tier):
    began = int(time.time())
    tier.set_nodes(-24 * HOUR_S)
    tier.start()
    until(tier.live_row)
    for node in NODES:
        with closing(BlockReader(tier.site.data_dir(node), tier.cell)) as reader:
            assert not reader.serials(0, began - 60)


def test_after_a_blackout_gateways_are_asked_for_what_old_disks_would_lack(tier):
    def receipt():
        status, answer = tier.post("n1", tier.gateway, [])
        return answer if status == 200 else None

    def ordered():
        return {until(receipt).resend for _ in range(PERIODS_MAX)}

    tier.start()
    until(tier.live_row)
    running_s = time.time()  # Or else the outage could merge with the time before the first start.
    until(lambda: min(map(tier.newest, NODES)) > running_s)
    tier.kill()
    newest = max(map(tier.newest, NODES))
    until(lambda: time.time() > newest + 5)
    stopped_s = time.time()
    tier.start()
    until(lambda: min(map(tier.newest, NODES)) > stopped_s + 5)
    orders, told_s = ordered(), time.time()

    def are_the_same(found):
        after_s, before_s = max(found)
        return len(found) == len(orders) and newest < after_s <= newest + 2 and stopped_s < before_s < told_s

    assert are_the_same(orders)
    until(lambda: orders <= set(Resends(tier.site.data_dir("n1"), tuple).own()))  # Saved once a second.
    for unsaved in False, True:
        tier.kill("n1")
        if unsaved:
            (tier.site.data_dir("n1") / ORDERS).unlink(missing_ok=True)
        tier.start("n1")
        until(tier.live_row)
        assert are_the_same(ordered()) if unsaved else ordered() == orders  # A peer's times differ a little.
