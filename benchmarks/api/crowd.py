"""What a newest read costs one node, under a crowd, with every answer checked.

    python benchmarks/api/crowd.py DIR [--gateways 800] [--reads district sensor point] [--rate 0]
                                       [--connections 200] [--seconds 10] [--python PYTHON] [--mob N PATH]

It makes a site in DIR, and runs three nodes whose blocks are made up, so that they need no gateways.
The first node's read process has the first core, and all else the others. A rate of 0 is as fast as it
answers. Each point is a new address. `--python` is that of the release to run.
`--mob` adds N connections that ask for PATH again at once, even if refused. `{}` in it is any sensor.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import functools
import gc
import itertools
import os
import resource
import subprocess
import sys
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop
from scipy.spatial import KDTree

from vicinal.api.query.catalog import Catalog
from vicinal.core.sensors.places import geocentric_m
from vicinal.places.interpolator import Interpolator
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.results.table import district_values, place_values, sensor_values
from vicinal.site.auth.tls import client_context
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.synth import scenarios
from vicinal.testing.readers.load_generator import skewed
from vicinal.testing.readers.raw_http import Wire

VARIANTS, ADDRESSES, WARM_S = 3, 16, 4


def made_up(block, layout, variant):
    """A block with a smooth field and noise, in which a tenth of the sensors are estimated."""
    random, (x, y) = np.random.default_rng(variant), layout.city.xy_m[layout.row_sensor].T
    sensors, districts = (
        dataclasses.replace(rows, reason=0 * rows.reason) for rows in (block.sensors, block.summary.districts)
    )
    silent = np.sin(x / 900) * np.cos(y / 700) > 0.7
    mean = 40 + 5 * np.sin(x / 500 + variant) * np.cos(y / 400) + random.normal(0, 0.5, len(x))
    columns = {"mean": mean, "count": 10 * ~silent, "sd": silent * random.uniform(1, 2, len(x))}
    sensors = dataclasses.replace(
        sensors, **{n: c.astype(vars(sensors)[n].dtype) for n, c in columns.items()}
    )
    districts = dataclasses.replace(
        districts,
        mean=random.uniform(35, 45, len(districts.mean)),
        offsets=np.ones_like(districts.offsets),
        likely_offsets=None,
    )
    summary = dataclasses.replace(block.summary, districts=districts, screened=None, alerts=b"", outages=b"")
    return dataclasses.replace(block, summary=summary, sensors=sensors)


def run_node(folder, name):
    from vicinal.node.node import run

    real = Publisher.build

    def build(publisher, window, *given, **more):
        if not (blocks := vars(publisher).get("blocks")):
            block = codec.decode(*real(publisher, window, *given, **more)[:2])
            layout = publisher.configuration.layout
            blocks = publisher.blocks = [made_up(block, layout, each) for each in range(VARIANTS)]
        block = blocks[window % VARIANTS]
        summary = dataclasses.replace(block.summary, window=window)
        return codec.encode(dataclasses.replace(block, summary=summary))

    Publisher.build, Publisher.absorb = build, lambda *_: False
    run(Path(folder), name, None, None)


def make_site(folder, gateways):
    city = scenarios.build("substation", gateways, 1, seed=7).city
    nodes = [f"127.0.0.1:{8400 + at}" for at in range(3)]
    site = create_site(Path(folder), city, nodes, simulated=True, listening=False)
    write_settings(Path(folder), msgspec.structs.replace(site.settings, reader_tls=True, public_reads=True))


def subjects_of(city, scope, random):
    """Endless: each read's subject and path. A few districts and sensors are far busier than the rest."""
    ids = city.district_ids if scope == "district" else city.sensor_ids
    while True:
        if scope == "point":
            near = random.integers(len(city), size=50_000)
            spots = np.column_stack([city.lat[near], city.lon[near]]) + random.normal(0, 3e-4, (50_000, 2))
            yield from ((f"{a},{b}", f"/v1/point?lat={a}&lon={b}") for a, b in spots.round(6).tolist())
        else:
            ranks = random.choice(len(ids), 200_000, p=skewed(len(ids))) * 7919 % len(ids)
            yield from ((ids[at], f"/v1/{scope}s/{ids[at]}") for at in ranks.tolist())


async def crowd(site, scope, options, meter):
    """The answers that came after the warm-up, and what `meter` counted meanwhile."""
    node, context, random = site.settings.nodes[0], client_context(site.path), np.random.default_rng()
    subjects, log = subjects_of(site.plans[0].city, scope, random), []
    sources = (f"127.0.1.{1 + at % ADDRESSES}" for at in range(options.connections))
    wires = [await Wire.open(node.host, node.port, context, source) for source in sources]

    async def read(wire):
        due_s = time.monotonic()
        while True:
            if options.rate:
                due_s += random.exponential(options.connections / options.rate)
                await asyncio.sleep(due_s - time.monotonic())
            (subject, path), began_s = next(subjects), time.monotonic()
            status, body = await wire.exchange(f"GET {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode(), 60)
            log.append((subject, status, body, time.monotonic() - began_s))

    async def press(wire):
        while True:
            path = options.mob[1].format(city.sensor_ids[random.integers(len(city))])
            mob[(await wire.exchange(f"GET {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode(), 60))[0]] += 1

    city, mob = site.plans[0].city, Counter()
    pressing = [
        await Wire.open(node.host, node.port, context, "127.0.1.1") for _ in range(int(options.mob[0]))
    ]
    readers = [asyncio.create_task(read(wire)) for wire in wires]
    readers += (asyncio.create_task(press(wire)) for wire in pressing)
    await asyncio.sleep(options.warm)
    log.clear()
    mob.clear()
    before = meter()
    await asyncio.sleep(options.seconds)
    used = meter() - before
    for reader, wire in zip(readers, wires + pressing, strict=True):
        reader.cancel()
        wire.close()
    if mob:
        print("the mob got, a second:", {status: round(n / options.seconds) for status, n in mob.items()})
    return log, used


class Row(msgspec.Struct, gc=False):
    window_start: str
    id: str
    stat: str
    mean: float | None
    lo: float | None
    hi: float | None


def count_wrong(site, scope, answers):
    """Works each answer out again from the stored block, in NumPy. A point may be 1% of its bound off."""
    catalog, cells = Catalog(site, site.data_dir("n1")), [cell.id for cell in site.plans[0].cells]
    decode, groups = msgspec.json.Decoder(dict[str, list[Row]]).decode, defaultdict(list)
    if scope == "point":
        layouts = [site.layout(cell, None) for cell in cells]
        sensors = [geocentric_m(each.city.lat, each.city.lon)[: each.owned] for each in layouts]
        spots = geocentric_m(*np.array([subject.split(",") for subject, _ in answers], float).T)
        nearest = KDTree(np.vstack(sensors)).query(spots)[1]
        homes = np.repeat(cells, list(map(len, sensors)))[nearest].tolist()
    else:
        homes = [catalog.homes(scope, subject)[0] for subject, _ in answers]
    for at, (cell, (subject, body)) in enumerate(zip(homes, answers, strict=True)):
        rows = [row for row in decode(body)["results"] if row.stat == "avg" and row.id == subject]
        groups[cell, rows[0].window_start].append((at, subject, [(row.mean, row.lo, row.hi) for row in rows]))
    wrong, interpolator_of = 0, functools.cache(Interpolator)
    for (cell, start), group in groups.items():
        value = catalog.blocks(cell).value(site.timing.window_at(datetime.fromisoformat(start).timestamp()))
        block, index = codec.decode(value.summary, value.detail), catalog.index(cell, None)
        layout = index.layout
        if scope == "point":
            interpolator = interpolator_of(layout)
            fields, around = (
                interpolator.fields(block.sensors),
                interpolator.spots(spots[[g[0] for g in group]]),
            )
            values = place_values(layout, interpolator.rows(fields, around), 0.95)
            chosen = np.arange(len(values.mean)).reshape(-1, len(group)).T.ravel()
        else:
            work_out = sensor_values if scope == "sensor" else district_values
            values = work_out(layout, block.sensors if scope == "sensor" else block.summary.districts, 0.95)
            chosen = np.concatenate([index.rows_of(scope, subject) for _, subject, _ in group])
        chosen = chosen[np.isin(values.channel[chosen], [spec.code for spec in layout.kinds])]
        right = np.column_stack([values.mean, values.lo, values.hi])[chosen]
        got = np.array([row for _, _, rows in group for row in rows], float)
        slack = (0.01 if scope == "point" else 0) * np.nan_to_num(right[:, 2:] - right[:, 1:2])
        wrong += np.count_nonzero(~np.isclose(got, right, rtol=0, atol=slack, equal_nan=True).all(axis=1))
    return wrong


def cpu_s(processes):
    tasks = (task for each in processes for task in Path(f"/proc/{each.pid}/task").iterdir())
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


async def wait_for_blocks(site):
    node = site.settings.nodes[0]
    while True:
        with contextlib.suppress(OSError):
            wire = await Wire.open(node.host, node.port, client_context(site.path))
            status, _ = await wire.exchange(b"GET /v1/latest HTTP/1.1\r\nHost: x\r\n\r\n", 30)
            wire.close()
            if status == 200:
                return
        await asyncio.sleep(1)


def measure(site, nodes, core, options):
    uvloop.run(wait_for_blocks(site))
    time.sleep(options.warm)
    reader = next(each for each in nodes[0].children() if "node.reader" in " ".join(each.cmdline()))
    for thread in reader.threads():
        os.sched_setaffinity(thread.id, {core})
    others = [each for node in nodes for each in node.children() if "node.reader" in " ".join(each.cmdline())]
    others = [*nodes, *(each for each in others if each != reader)]
    gc.disable()
    for scope in options.reads:
        log, (own_s, others_s) = uvloop.run(
            crowd(site, scope, options, lambda: np.array([cpu_s([reader]), cpu_s(others)]))
        )
        answers = [(subject, body) for subject, status, body, _ in log if status == 200]
        p50, p99 = np.percentile([1000 * took_s for _, status, _, took_s in log if status == 200], [50, 99])
        refused = dict(Counter(status for _, status, _, _ in log if status != 200))
        print(
            f"{scope:9}{len(answers) / options.seconds:7.0f}/s, p50 {p50:.0f} p99 {p99:.0f} ms;",
            f"{1e6 * own_s / len(answers):.0f} µs in its read process ({own_s / options.seconds:.0%} busy)",
            f"and {1e6 * others_s / len(answers):.0f} in the main ones and peers';",
            f"refused {refused}, wrong {count_wrong(site, scope, answers)}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    defaults = {"gateways": 800, "rate": 0, "connections": 200, "seconds": 10, "warm": WARM_S}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--reads", nargs="+", default=["district", "sensor", "point"])
    parser.add_argument("--mob", nargs=2, default=[0, ""])
    parser.add_argument("--python", default=sys.executable)
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    subprocess.run([options.python, __file__, "make", options.folder, str(options.gateways)], check=True)
    site, (core, *rest) = Site.open(options.folder), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, rest or [core])
    nodes = [psutil.Popen([options.python, __file__, "node", options.folder, f"n{at}"]) for at in (1, 2, 3)]
    try:
        measure(site, nodes, core, options)
    finally:
        for action, node in itertools.product(("terminate", "wait"), nodes):
            getattr(node, action)()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["node", folder, name]:
            run_node(folder, name)
        case ["make", folder, gateways]:
            make_site(folder, int(gateways))
        case _:
            main()
