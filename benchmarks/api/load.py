"""Reads at a fixed rate on kept and on new connections, whether or not the nodes keep up.

    python benchmarks/api/load.py SITE [--kept 490] [--new 210] [--history 0.08] [--nodes 3] [--pause 25]

Latency runs from when a request was due, and a reader gives up after two seconds. A few districts and sensors
are far busier than the rest. SITE comes from stage.py, which must be running. `--pause` stops the first
node's processes for that long, five seconds in. `--points` asks for spots that are all different, in
the staged window of half an hour before. With `--newest` they are of the newest window, for a site that
`vicinal bench --reads 0 --keep` is running, whose own figures then show whether points delay a window.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import os
import resource
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import quote

import numpy as np
import psutil
import uvloop

from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import reader_token
from vicinal.site.site import Site
from vicinal.testing.readers.load_generator import arrivals, skewed
from vicinal.testing.readers.raw_http import Wire

PATIENCE_S = 2.0


async def offer(options, rate, new, start_s, seed):
    """For each read: when it was due, its class, its outcome and its latency."""
    site, rng, loop = Site.open(options.site), np.random.default_rng(seed), asyncio.get_running_loop()
    city, nodes, context = site.plans[0].city, site.settings.nodes[: options.nodes], client_context(site.path)
    headers = (
        f"Host: x\r\nAuthorization: Bearer {reader_token(site.path)}\r\n" + "Connection: close\r\n" * new
    )
    idle, log, running = defaultdict(list), [], set()

    scopes = ("districts", 0.88, city.district_ids), ("sensors", 0.12, city.sensor_ids)
    menu = [(scope, ids[rank * 7919 % len(ids)]) for scope, _, ids in scopes for rank in range(len(ids))]
    shares = np.concatenate([share * skewed(len(ids)) for _, share, ids in scopes])

    def connect(node):
        """Each process has its own address, as one has too few ports for a storm."""
        return Wire.open(node.host, node.port, context, f"127.0.1.{seed % 250 + 1}")

    async def read(due_s, node, scope, name):
        past = rng.random() < options.history
        path, reader = f"/v1/{scope}/{quote(name, safe='')}" + "/history" * past, None
        if options.points:
            near = rng.integers(len(city))
            lat, lon = (each.item(near) + rng.normal(0, 4e-4) for each in (city.lat, city.lon))
            path, name = f"/v1/point?lat={lat}&lon={lon}", f"{lat},{lon}"
            path += "" if options.newest else f"&at={due_s - 1800:.0f}"
        try:
            async with asyncio.timeout(due_s + PATIENCE_S - time.time()):
                reader = idle[node].pop() if idle[node] else await connect(node)
                status, body = await reader.exchange(
                    f"GET {path} HTTP/1.1\r\n{headers}\r\n".encode(), 2 * PATIENCE_S
                )
            outcome = "refused" if status != 200 else "ok" if f'"id":"{name}"'.encode() in body else "wrong"
        except (OSError, RuntimeError) as error:
            outcome = "timed out" if isinstance(error, TimeoutError) else "reset"
        log.append(
            (due_s - start_s, "history" if past else "new" if new else "kept", outcome, time.time() - due_s)
        )
        if outcome in ("ok", "refused") and not new:
            idle[node].append(reader)
        elif reader:
            reader.close()

    for node in () if new else nodes:
        idle[node] = [await connect(node) for _ in range(int(rate / 10 / len(nodes)) + 4)]
    gc.disable()
    turns = itertools.cycle(nodes)
    async for due_s, pick in arrivals(rate, start_s, start_s + options.seconds, shares, rng):
        running.add(task := loop.create_task(read(due_s, next(turns), *menu[pick])))
        task.add_done_callback(running.discard)
    await asyncio.gather(*running)
    return log


def run(*arguments):
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    return uvloop.run(offer(*arguments))


def processes_of(site):
    """Each node's, by its name."""
    found = {}
    for process in psutil.process_iter(["cmdline"]):
        if {"central", site, "--node"} <= set(line := process.info["cmdline"] or ()):
            found[line[line.index("--node") + 1]] = [process, *process.children(recursive=True)]
    return found


def core_s(site):
    """Leaves out the building of hourly sums, which has the lowest priority."""
    total = 0.0
    for process in (process for node in processes_of(site).values() for process in node):
        with contextlib.suppress(psutil.Error):
            total += sum(process.cpu_times()[:2]) * (
                process.nice() < 19 or "worker_main" not in str(process.cmdline())
            )
    return total


def report(log, seconds):
    for kind in ("kept", "new", "history", None):
        if rows := [row for row in log if kind in (None, row[1])]:
            took = [1000 * row[3] for row in rows if row[2] == "ok"]
            p50, p99 = np.percentile(took or [np.nan], [50, 99])
            outcomes = dict(Counter(row[2] for row in rows))
            print(f"{kind or 'all':8}{len(took) / seconds:7.0f}/s p50 {p50:6.1f} p99 {p99:6.1f} ms", outcomes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site")
    for name, default in {
        "kept": 490.0,
        "new": 210.0,
        "history": 0.08,
        "seconds": 30.0,
        "pause": 0.0,
    }.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    parser.add_argument("--nodes", type=int, default=3, help="how many to read from")
    parser.add_argument("--points", action="store_true")
    parser.add_argument("--newest", action="store_true")
    options = parser.parse_args()
    everywhere = os.sched_getaffinity(0)
    os.sched_setaffinity(
        0, everywhere - set(processes_of(options.site)["n1"][0].cpu_affinity()) or everywhere
    )
    shares = [
        (rate / count, new)
        for rate, new, most in ((options.kept, False, 4000), (options.new, True, 600))
        for count in [min(int(-(-rate // most)), len(os.sched_getaffinity(0)))]
        for _ in range(count)
    ]
    start_s = time.time() + 4
    with ProcessPoolExecutor(len(shares) or 1) as pool:
        runs = [
            pool.submit(run, options, *share, start_s, seed)
            for seed, share in enumerate(shares, int(start_s))
        ]
        time.sleep(start_s - time.time())
        before, first = core_s(options.site), processes_of(options.site)["n1"]
        for wait_s, action in ((5, "suspend"), (options.pause, "resume")) if options.pause else ():
            time.sleep(wait_s)
            for process in first:
                getattr(process, action)()
        time.sleep(start_s + options.seconds - time.time())
        used = (core_s(options.site) - before) / options.seconds
        log = [row for each in runs for row in each.result()]
    report(log, options.seconds)
    held = max(
        p.memory_info().rss for p in processes_of(options.site)["n1"] if "vicinal.node.reader" in p.cmdline()
    )
    print(f"all nodes used {used:.2f} cores; the first read process holds {held >> 20} MB")
    if options.pause:
        last_s = max(row[0] for row in log if row[2] != "ok" or row[3] > 0.25) - 5 - options.pause
        print(f"the last read that failed or took over 0.25 s was due {last_s:.1f} s after the pause")


if __name__ == "__main__":
    main()
