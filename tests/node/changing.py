"""A running site to change: each node and gateway has only its own bundle, and a reader watches."""

import asyncio
import itertools
import json
import math
import re
import threading
import time
from contextlib import suppress

import numpy as np
import psutil
import pytest

from tests.node.tier import Tier, until
from tests.site.cities import vicinal
from vicinal.client import Client
from vicinal.core.errors import VicinalError
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.gateway import datagram
from vicinal.gateway.service import Gateway
from vicinal.recording.sensors import write_sensors
from vicinal.site.auth.tokens import Role
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.bundle import bundle
from vicinal.site.site import Site
from vicinal.storage.reader import BlockReader

RULES = """
[[rules]]
name = "warm"
kind = "temperature"
threshold = 15.0
average_s = 3
duration_s = 1
"""


def rows_of(city):
    """{sensor: [gateway, district, kind, lat, lon]}"""
    gateways = [city.gateway_ids[at] for at in city.gateway]
    districts = [city.district_ids[at] for at in city.district]
    columns = zip(gateways, districts, city.kind, city.lat, city.lon, strict=True)
    return dict(zip(city.sensor_ids, map(list, columns), strict=True))


def city_of(rows):
    gateways, districts, *numbers = zip(*rows.values(), strict=True)
    return City.from_columns(list(rows), gateways, districts, *map(np.array, numbers))


def level(sensor, window):
    """What every sensor reads: a slow wave, its own offset, and a little noise."""
    code = sum(sensor.encode())
    return float(np.float32(25 + math.sin(window / 9) + code % 7 / 10 + math.sin(window * code) / 20))


def now():
    return int(time.time())


def sleep_until(window):
    time.sleep(max(0, window - time.time()))


def history(client, sensor, first, end):
    """{window: row}"""
    with suppress(VicinalError):
        rows = client.sensor_history(sensor, first, end, stat="avg").to_pylist()
        return {int(row["window_start"].timestamp()): row for row in rows}
    return {}


def exact_throughout(client, sensor, first, end):
    def exact():
        rows = history(client, sensor, first, end)
        return [row["status"] for row in rows.values()] == ["exact"] * (end - first) and rows

    rows = until(exact)
    assert {w: row["mean"] for w, row in rows.items()} == pytest.approx(
        {w: level(sensor, w) for w in rows}, 1e-4
    )


def without_a_sensor(tier):
    return dict(list(tier.rows.items())[1:])


class ChangingTier(Tier):
    always = ("--recut",)

    def __init__(self, root, **options):
        super().__init__(root / "site", **options)
        (root / "site" / "alerts.toml").write_text(RULES)
        self.root, self.rows = root, rows_of(self.site.plans[0].city)
        self.radio = {name: list(file.roster.sensors) for name, file in self.files.items()}
        """The sensors that each gateway hears."""
        self.deaf_from = {}
        """By gateway: the first window in which it hears nothing."""
        self.gateways, self.seen, self.refusals = {}, [], []
        self._stopped, self._next_window = threading.Event(), now() + 1
        self._loop = asyncio.new_event_loop()
        self._threads = [threading.Thread(target=self._loop.run_until_complete, args=[self._broadcast()])]
        self._threads[0].start()

    def folders(self, name):
        if not (self.root / name).exists():
            bundle(Site.open(self.site.path), Role.NODE, name, self.root / name)
        return [self.root / name, "--data", self.data(name)]

    def data(self, name):
        return self.root / f"{name}-data"

    def start_gateways(self, names):
        for name in names:
            file = GatewayFile.load(self.site.path, name)
            self.gateways[name] = gateway = Gateway(file, self.root / "gateways" / name, listen=False)
            asyncio.run_coroutine_threadsafe(gateway.run(), self._loop)

    def tune(self, gateway, sensors, first):
        """It hears these too. If a slow machine is past the window `first`, the missed readings come late."""

        async def catch_up():
            self.radio[gateway] = [*self.radio.get(gateway, ()), *sensors]
            for window in range(first, self._next_window):
                self._send(gateway, sensors, window)

        until(lambda: self.gateways[gateway]._core)
        asyncio.run_coroutine_threadsafe(catch_up(), self._loop).result()

    def client(self, *names):
        site = Site.open(self.site.path)
        urls = dict(zip([node.name for node in site.settings.nodes], site.reader_urls(), strict=True))
        return Client([urls[name] for name in names or urls], timeout_s=20)

    def ready(self):
        def caught_up(name):
            with suppress(VicinalError), self.client(name) as client:
                return all(cell["caught_up"] and cell["newest_window"] for cell in client.status()["cells"])

        for name in self.processes:
            until(lambda name=name: caught_up(name))

    def warm_alerts(self):
        """The ids of the open alerts, once every district that measures temperature has its own."""
        districts = {row[1] for row in self.rows.values() if row[2] == Kind.TEMPERATURE}

        def all_open():
            alerts = client.alerts()["open"]
            warm = {alert["district"] for alert in alerts if alert["rule"] == "warm"}
            return warm == districts and {alert["id"] for alert in alerts}

        with self.client() as client:
            return until(all_open)

    def problems(self, name):
        """Those that a node reports, or none while it is still starting."""
        with suppress(VicinalError), self.client(name) as client:
            return client.status()["problems"]
        return []

    def status(self):
        return json.loads(vicinal("status", self.site.path, "--json", code=None))

    def is_whole(self):
        """Like `healthy`, which a busy machine can deny for minutes with a true report of overload."""
        survey = self.status()
        nodes = [node["status"] for node in survey["nodes"]]
        return (
            all(node and all(node["peers"].values()) for node in nodes)
            and all(re.search("is overloaded|is slow", each) for node in nodes for each in node["problems"])
            and all(cell["majority"] and not cell["overdue"] for cell in survey["cells"])
            and not any(gateway["withheld"] or gateway["dropped"] for gateway in survey["gateways"])
            and not (survey["under_replicated"] or survey["moving"])
        )

    def apply(self, rows=None, *arguments, code=0):
        """What it printed."""
        if rows:
            write_sensors(city_of(rows), self.root / "sensors.csv")
            arguments = ["--sensors", self.root / "sensors.csv", *arguments]
        printed = vicinal("apply", self.site.path, "--in-seconds", 12, *self.always, *arguments, code=code)
        self.site = Site.open(self.site.path)
        return printed

    def watch(self):
        """Reads the newest window from each node in turn, once each time, and notes every refusal."""

        def read():
            for name in itertools.cycle(list(self.processes)):
                if self._stopped.wait(0.03):
                    return
                try:
                    with Client(self.site.reader_urls()[int(name[1:]) - 1], timeout_s=0) as client:
                        self.seen.append(
                            min(r["window_start"] for r in client.get("/v1/districts")["results"])
                        )
                except VicinalError as error:
                    self.refusals.append((name, str(error)))

        self._threads.append(threading.Thread(target=read))
        self._threads[-1].start()

    def subscribe(self, first):
        """The windows that the change feed announces, as a set that grows."""
        windows = set()

        def follow():
            with self.client() as client, suppress(VicinalError):
                for change in client.changes(start=first, form="notice"):
                    windows.add(int(change.window_start.timestamp()))

        threading.Thread(target=follow, daemon=True).start()
        return windows

    def published(self, name):
        """{cell: its windows on this node's disk}"""
        found = {}
        for folder in sorted((self.data(name) / "cells").iterdir()):
            reader = BlockReader(self.data(name), folder.name)
            found[folder.name] = set(reader.serials(0, 1 << 40))
            reader.close()
        return found

    def check_each_window_has_one_plan(self, first, end):
        site = Site.open(self.site.path)
        for name in self.processes:
            wanted = {c.id: set(range(first, end)) for c in site.cells_of(name)}
            wanted = {c: {w for w in windows if w in range(*site.span(c))} for c, windows in wanted.items()}
            until(lambda n=name, w=wanted: all(w[c] <= self.published(n).get(c, set()) for c in w))
            for cell, windows in self.published(name).items():
                assert all(window in range(*site.span(cell)) for window in windows), cell

    def workers(self, name):
        """The cells that a worker has loaded."""
        with self.client(name) as client:
            return client.status()["loaded_cells"]

    def signal(self, name, number):
        process = psutil.Process(self.processes[name].pid)
        for each in [process, *process.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                each.send_signal(number)

    def temperature_sensor(self, gateway):
        return next(s for s, row in self.rows.items() if row[0] == gateway and row[2] == Kind.TEMPERATURE)

    def close(self):
        self._stopped.set()
        self.kill()
        for thread in self._threads:
            thread.join()
        self._loop.close()

    def _send(self, gateway, sensors, window):
        readings = [level(sensor, window) for sensor in sensors]
        self.gateways[gateway].hear(datagram.encode(sensors, window + 0.3, readings))

    async def _broadcast(self):
        """Every sensor reads once in every window. If this thread is held up, its readings come late."""
        for window in itertools.count(self._next_window):
            await asyncio.sleep(window + 0.3 - time.time())
            if self._stopped.is_set():
                break
            self._next_window = window + 1
            for name in list(self.gateways):
                if (sensors := self.radio.get(name)) and window < self.deaf_from.get(name, math.inf):
                    self._send(name, sensors, window)
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)


def holders(tier, asked):
    with tier.client(asked) as client:
        return {node for cell in client.get("/v1/cells")["cells"] for node in cell["replicas"]}


def links(tier):
    return {link.name for gateway in tier.gateways.values() for link in gateway._file.links}
