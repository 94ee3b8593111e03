"""Reads from one node at a fixed rate, whether or not it keeps up, and checks every answer.

    python benchmarks/api/load.py SITE [--rate 3400] [--seconds 30] [--no-mix] [--no-lane]

Latency runs from when a request was due. A few districts and sensors are far busier than the rest. A second
process mixes in maps, history and bulk reads. SITE comes from stage.py.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import random
import threading
import time
from collections import Counter, defaultdict, deque
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

import msgspec
import numpy as np
import psutil
import uvloop

from vicinal.client import Client, Unavailable
from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import reader_token
from vicinal.site.site import Site

CONNECTIONS = 256
MAPS = 20


class Row(msgspec.Struct):
    id: str
    window_start: str


class Answer(msgspec.Struct):
    results: list[Row]


class Reader(asyncio.Protocol):
    """A connection with one request at a time. A full client would cost more than the server does."""

    def __init__(self, run):
        self.run, self.buffer = run, b""

    def connection_made(self, transport):
        self.transport = transport

    def send(self, due_s, name, request):
        self.asked = due_s, name, self.run.newest
        self.transport.write(request)

    def data_received(self, data):
        self.buffer += data
        head, found, body = self.buffer.partition(b"\r\n\r\n")
        if found and len(body) >= int(head.partition(b"Content-Length: ")[2].partition(b"\r")[0]):
            self.buffer = b""
            self.run.answered(self, int(head[9:12]), body)


class Run:
    def __init__(self):
        self.idle, self.due, self.latencies, self.statuses, self.newest = [], deque(), [], Counter(), ""
        self.decoder = msgspec.json.Decoder(Answer)

    def answered(self, reader, status, body):
        due_s, name, floor = reader.asked
        self.statuses[status] += 1
        if status == 200:
            self.latencies.append(time.perf_counter() - due_s)
            rows = self.decoder.decode(body).results
            if not rows or any(name not in (None, row.id) or row.window_start < floor for row in rows):
                self.statuses["wrong"] += 1
            self.newest = max(self.newest, rows[0].window_start)
        self.idle.append(reader)
        self.dispatch()

    def dispatch(self):
        while self.idle and self.due:
            self.idle.pop().send(*self.due.popleft())


def newest_requests(site, count, header):
    chance, city = np.random.default_rng(), site.plans[-1].city
    tail = f" HTTP/1.1\r\nHost: node\r\n{header}Authorization: Bearer {reader_token(site.path)}\r\n\r\n"
    for draw, rank, anyone in zip(
        chance.random(count), chance.zipf(1.3, count), chance.integers(len(city), size=count), strict=True
    ):
        query = "?confidence=0.9" if anyone % 5 == 0 else ""
        if draw < 0.02:
            name, path = None, "districts"
        elif draw < 0.7:
            name = city.district_ids[rank % len(city.district_ids)]
            path = f"districts/{quote(name, safe='')}"
        else:
            name = city.sensor_ids[anyone if draw < 0.9 else rank % len(city)]
            path = f"sensors/{quote(name, safe='')}"
        yield name, f"GET /v1/{path}{query}{tail}".encode()


async def read_newest(site, rate, seconds, connections, header):
    loop, run, node = asyncio.get_running_loop(), Run(), site.settings.nodes[0]
    requests, context = list(newest_requests(site, rate * seconds, header)), client_context(site.path)
    for _ in range(connections):
        run.idle.append(
            (await loop.create_connection(lambda: Reader(run), node.host, node.port, ssl=context))[1]
        )
    gc.disable()
    due = time.perf_counter() + np.cumsum(np.random.default_rng().exponential(1 / rate, len(requests)))
    for due_s, request in zip(due.tolist(), requests, strict=True):
        while due_s > time.perf_counter():
            await asyncio.sleep(0.001)
        run.due.append((due_s, *request))
        run.dispatch()
    while run.statuses.total() - run.statuses["wrong"] < len(requests):
        await asyncio.sleep(0.05)
    return {"statuses": dict(run.statuses), **figures(run.latencies)}


def read_the_rest(path, seconds):
    site = Site.open(path)
    client = Client(site.reader_urls()[0], reader_token(path), client_context(path), timeout_s=0)
    city, now_s = site.plans[-1].city, time.time() // 10 * 10

    def past():
        return now_s - 10 * random.randrange(720, 8000)

    def box():
        at = random.randrange(len(city))
        return city.lon[at] - 0.01, city.lat[at] - 0.01, city.lon[at] + 0.01, city.lat[at] + 0.01

    def district():
        return random.choice(city.district_ids)

    mix = {
        "district hour by window": (2, lambda: client.district_history(district())),
        "district 30 days by hour": (
            0.5,
            lambda: client.district_history(district(), now_s - 30 * 86400, step="hour"),
        ),
        "sensor 10 minutes by window": (
            1,
            lambda: client.sensor_history(random.choice(city.sensor_ids), (at := past()), at + 600),
        ),
        "newest window, Arrow": (1, client.window),
        "old window, Arrow": (0.5, lambda: client.window(past())),
        "box, GeoJSON": (
            1,
            lambda: client.get("/v1/windows/latest", bbox=box(), format="geojson", stat="avg")["features"],
        ),
    }
    times, refused, events = defaultdict(list), Counter(), []

    def watch():
        events.extend(change.serial for change in client.changes(form="compact"))

    def timed(name, due_s):
        try:
            assert len(mix[name][1]())
            times[name].append(time.perf_counter() - due_s)
        except Unavailable:
            refused[name] += 1

    for _ in range(MAPS):
        threading.Thread(target=watch, daemon=True).start()
    plan = sorted(
        (random.uniform(0, seconds), name)
        for name, (rate, _) in mix.items()
        for _ in range(int(rate * seconds))
    )
    with ThreadPoolExecutor(64) as pool:
        began_s, calls = time.perf_counter(), []
        for at_s, name in plan:
            time.sleep(max(0.0, began_s + at_s - time.perf_counter()))
            calls.append(pool.submit(timed, name, began_s + at_s))
    for call in calls:
        call.result()
    return {name: figures(each) for name, each in times.items()} | {
        "refused": dict(refused),
        "map events": len(events),
    }


def figures(latencies):
    marks = np.percentile(latencies, [50, 99, 100]) * 1000
    return dict(zip(("p50_ms", "p99_ms", "max_ms"), marks.round(1).tolist(), strict=True))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("--rate", type=int, default=3400)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--connections", type=int, default=CONNECTIONS)
    parser.add_argument("--no-mix", action="store_true")
    parser.add_argument("--no-lane", action="store_true", help="send a header that leaves reads to aiohttp")
    options = parser.parse_args()
    header = "Content-Length: 0\r\n" if options.no_lane else ""
    site = Site.open(options.site)
    port = site.settings.nodes[0].port
    server = psutil.Process(
        next(c.pid for c in psutil.net_connections() if c.status == "LISTEN" and c.laddr.port == port)
    )
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        rest = None if options.no_mix else pool.submit(read_the_rest, options.site, options.seconds)
        before_s = sum(server.cpu_times()[:2])
        newest = uvloop.run(read_newest(site, options.rate, options.seconds, options.connections, header))
        cores = (sum(server.cpu_times()[:2]) - before_s) / options.seconds
        print(
            json.dumps({"newest": newest, "cores": round(cores, 2), "rss_mb": server.memory_info().rss >> 20})
        )
        for name, found in (rest.result() if rest else {}).items():
            print(f"{name}: {found}")


if __name__ == "__main__":
    main()
