"""Real hubs and nodes, and devices that send to them and record what was confirmed."""

import asyncio
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass

import aiohttp
import mqtt5
import numpy as np

from tests.node.tier import Tier, until
from tests.site.cities import city_of, vicinal
from vicinal.client import Client
from vicinal.core.sensors.grouping import grouped
from vicinal.hub.packets import Version3
from vicinal.site import paths
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site

TOKEN = "a-token-for-the-tests"
WITH_CLOCK = (
    "import runpy, time; real = time.time; time.time = lambda: real() + %r;"
    "runpy.run_module('vicinal', run_name='__main__', alter_sys=True)"
)
WAYS = "dated mqtt", "undated mqtt", "dated http", "undated http"


def inputs_text(broker_port):
    units = 'format = "json"\nfields.pm25.unit = "µg/m³"\nfields.temperature.unit = "°C"\n'
    return f'[mqtt]\nurl = "mqtt://127.0.0.1:{broker_port}/air/#"\n{units}[http]\ntoken = "{TOKEN}"\n{units}'


class Network:
    def __init__(self, path, rows, broker_port, timing, hubs=2, **options):
        city, addresses = grouped(city_of(rows)), loopback_addresses(hubs)
        self.tier = Tier(path, city=city, timing=timing, hubs=addresses, **options)
        self.site, self.timing, self.hubs = self.tier.site, timing, {}
        self.urls = {hub.name: f"http://{hub.host}:{hub.port}" for hub in self.site.settings.hubs}
        (path / paths.INPUTS).write_text(inputs_text(broker_port))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.hubs):
            self.kill(name)
        self.tier.kill()

    def start(self, *names, ahead_s=0.0):
        for name in names or self.urls:
            command = [sys.executable, "-c", WITH_CLOCK % ahead_s, "hub", self.site.path, "--id", name]
            self.hubs[name] = subprocess.Popen(command)

    def kill(self, name, number=signal.SIGKILL):
        self.hubs[name].send_signal(number)
        return self.hubs.pop(name).wait()

    def wipe(self, name):
        self.kill(name)
        shutil.rmtree(paths.hub_data(self.site.path, name))

    def pause(self, name, seconds):
        os.kill(self.hubs[name].pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(self.hubs[name].pid, signal.SIGCONT)

    def ask(self, name, path, body=None, **headers):
        """The status and the text. Status 0 means that the hub did not answer."""
        headers = {"Authorization": f"Bearer {TOKEN}"} | {k.replace("_", "-"): v for k, v in headers.items()}
        request = urllib.request.Request(self.urls[name] + path, body, headers)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=20
            ) as got:
                return got.status, got.read().decode()
        except urllib.error.HTTPError as refusal:
            with refusal:
                return refusal.code, refusal.read().decode()
        except OSError as error:
            return 0, str(error)

    def metrics(self, name):
        lines = (line.rsplit(" ", 1) for line in self.ask(name, "/metrics")[1].splitlines() if line[0] != "#")
        return {key.removeprefix("vicinal_hub_"): float(value) for key, value in lines}

    def await_twins(self):
        until(lambda: all(self.ask(name, "/safe-to-stop")[0] == 200 for name in self.urls))

    def apply_list(self, path, expected=""):
        """Returns the edit's first window. While nodes start, `apply` describes an edit and refuses it."""
        said, before = [], Site.open(self.site.path).newest.number

        def succeeds():
            said.append(vicinal("apply", self.site.path, "--sensors", path, code=None))
            return "vicinal: " not in said[-1]

        until(succeeds)
        newest = Site.open(self.site.path).newest
        assert newest.number == before + 1 and any(expected in each for each in said), said
        return newest.first_window

    def exact(self, windows):
        """By device and window, the exact PM2.5."""
        found = defaultdict(dict)
        with Client.for_site(self.site.path, 60) as client:
            for window in windows:
                table = client.window(self.timing.start_s(window), scope="sensor", kind="pm25", stat="avg")
                for row in table.select(["id", "status", "mean"]).to_pylist():
                    if row["status"] == "exact":
                        found[row["id"]][window] = row["mean"]
        return found


@dataclass(slots=True)
class Sent:
    device: str
    value: float
    sent_s: float
    is_dated: bool
    confirmed_s: float | None = None


class Devices:
    """Each sends once a period, in one of the `WAYS`. Some dated messages come late, and some twice."""

    def __init__(self, names, broker_port, urls, period_s, seed=0):
        self.names, self._port, self._urls, self._period_s = names, broker_port, list(urls), period_s
        self._chance, self.sent, self.is_stopping = np.random.default_rng(seed), [], False
        self.answers = defaultdict(int)

    def run(self):
        asyncio.run(self._run())

    async def _run(self):
        reader, self._writer = await asyncio.open_connection("127.0.0.1", self._port)
        self._writer.write(Version3().connect(f"devices{os.getpid()}", None, None))
        await reader.readexactly(4)
        self._unconfirmed, self._numbers = {}, itertools.cycle(range(1, 65536))
        listening = asyncio.create_task(self._listen(reader))
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as self._session:
            async with asyncio.TaskGroup() as self._tasks:
                await self._send_all()
            await asyncio.sleep(0.5)
        listening.cancel()
        self._writer.close()

    async def _send_all(self):
        first_s = (time.time() // self._period_s + 1) * self._period_s
        for turn in itertools.count():
            for at, name in enumerate(self.names):
                due_s = first_s + self._period_s * (turn + (at + 0.5) / len(self.names))
                if (wait_s := due_s - time.time()) > 0 or not at % 64:
                    await asyncio.sleep(max(wait_s, 0.01) if wait_s > 0 else 0)
                if self.is_stopping:
                    return
                self._send(name, WAYS[at % len(WAYS)], float(10 + (7 * turn + at) % 64 / 4))

    def _send(self, name, way, value):
        self.sent.append(sent := Sent(name, value, round(time.time(), 3), way.startswith("dated")))
        document = {"id": name, "pm25": value, "temperature": 11.5}
        document |= {"time": sent.sent_s} if sent.is_dated else {}
        payload, luck = json.dumps(document).encode(), self._chance.random()
        delays_s = [2.5 * self._period_s] if luck < 0.02 else [0, 1.5] if luck < 0.05 else [0]
        for delay_s in delays_s if sent.is_dated else [0]:
            if way.endswith("http"):
                self._tasks.create_task(self._post(sent, payload, delay_s))
            elif delay_s:
                self._tasks.create_task(self._publish_later(sent, payload, delay_s))
            else:
                self._publish(sent, payload)

    def _publish(self, sent, payload):
        self._unconfirmed[number := next(self._numbers)] = sent
        self._writer.write(Version3().publish(number, f"air/{sent.device}", payload))

    async def _publish_later(self, sent, payload, delay_s):
        await asyncio.sleep(delay_s)
        self._publish(sent, payload)

    async def _listen(self, reader):
        while True:
            answer = mqtt5.read(memoryview(await reader.readexactly(4)))[0]
            sent = self._unconfirmed.pop(answer.packet_id)
            sent.confirmed_s = sent.confirmed_s or time.time()

    async def _post(self, sent, payload, delay_s):
        """It tries each hub in turn, and for a while prefers one that has answered."""
        await asyncio.sleep(delay_s)
        headers = {"Authorization": f"Bearer {TOKEN}", "Idempotency-Key": str(sent.sent_s)}
        first, limit = int(self._chance.integers(len(self._urls))), aiohttp.ClientTimeout(2)
        for attempt in range(60):
            status, url = 0, self._urls[(first + attempt) % len(self._urls)] + "/v1/readings"
            with suppress(aiohttp.ClientError, OSError):
                async with self._session.post(url, data=payload, headers=headers, timeout=limit) as answer:
                    status = answer.status
            self.answers[status] += 1
            if status == 202:
                sent.confirmed_s = sent.confirmed_s or time.time()
                return
            await asyncio.sleep(0.2 * (attempt > 0))


def misfits(sent, exact, timing):
    """The devices whose exact means are not of their readings, each counted once in a fitting window."""
    by_device = defaultdict(list)
    for each in sent:
        by_device[each.device].append(each)
    return [name for name, own in by_device.items() if not _fits(own, exact[name], timing)]


def _fits(sent, means, timing):
    def windows_of(each):
        if each.is_dated:
            own = [timing.window_at(each.sent_s)]
        else:  # A tick is up to a quarter second early, or more if every hub was held up.
            last_s = each.confirmed_s or time.time()
            own = list(range(timing.window_at(each.sent_s - 1), timing.window_at(last_s + 0.25) + 1))
        return own + [None] * (each.confirmed_s is None)

    def place(at, held):
        if at == len(sent):
            return held.keys() - {None} == means.keys() and all(map(agrees, means, itertools.repeat(held)))
        later = min((w for each in choices[at:] for w in each if w is not None), default=0)
        if not all(agrees(window, held) for window in held if window is not None and window < later):
            return False
        return any(place(at + 1, held | {w: [*held.get(w, []), sent[at].value]}) for w in choices[at])

    def agrees(window, held):
        return window in means and abs(sum(held[window]) / len(held[window]) - means[window]) < 1e-3

    choices = list(map(windows_of, sent))
    return place(0, {})
