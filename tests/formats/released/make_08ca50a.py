"""Wrote `08ca50a.tar.xz`. It imports that commit's internals, so it runs only with a checkout of 08ca50a.

From this repository's root: `CHECKOUT/.venv/bin/python -m tests.formats.released.make_08ca50a`.
It takes about three minutes. A released fixture is never written again.

The archive holds:

- `site/`: three nodes and nine gateways, with their data and every key. The keys guard nothing else.
  Three hours of history come from the publisher, run offline. The last 70 s come from real processes, with
  a change of plan. Gateway `HELD` has unsent reports, and every `hot.db` has reports of `ABSENT`, in both
  plans, for windows that were published as estimates.
- `backup/`: of n1 while it ran, before those reports reached `hot.db`.
- `expected.json`: what 08ca50a answered `before` any late report counted, and the rows that differed `after`.
"""

import asyncio
import json
import shutil
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from vicinal.gateway.closer import Closer
from vicinal.site.folder import Site, create_site

from tests.formats.running import NODES, Running, key, pack, to_columns
from vicinal.alerts import rules
from vicinal.core.sensors.city import City
from vicinal.gateway import datagram
from vicinal.publisher.publisher import Publisher
from vicinal.recording.sensors import write_sensors
from vicinal.replication.store import Filed, Value
from vicinal.storage import checkpoint, datadir
from vicinal.storage.store import SqliteStore

FIRST = 1_798_761_600 // 10
"""2027-01-01T00:00Z, as a window. Steps count windows from it."""
LIVE, HOLD, END = 1074, 1078, 1081
NOW_S = (FIRST + END) * 10 + 5
HELD, ABSENT = "g1", "g4"
WAITING = (700, 701, *range(LIVE, END))
CONFIDENCES = (0.5, 0.8, 0.95, 0.999)
WEST = ("g0", "g3", "g6", "g1", "g4", "g7")
ALL = tuple(f"g{number}" for number in range(9))
OUTAGES = (
    # First step, end, gateways, and those whose reports come when it is over.
    (3, 6, ("g4",), ()),
    (200, 230, ("g4",), ()),
    (260, 275, ("g1", "g4"), ("g1",)),
    (284, 302, ALL, ALL),
    (320, 332, WEST, WEST),
    (500, 512, ("g2", "g5", "g8"), ()),
    (695, 705, ("g4",), ()),
    (780, 830, ALL, ()),
    (900, 910, ("g1",), ("g1",)),
)
RULES = "".join(
    f'[[rules]]\nname = "{name}"\nkind = "{kind}"\nthreshold = {threshold}\n'
    "average_s = 60\nduration_s = 30\nclear_s = 60\n\n"
    for name, kind, threshold in (("smoke", "pm25", 55.5), ("loud", "noise", 70), ("heat", "temperature", 35))
)


def sensors_of(plan):
    """Gateways on a 3 by 3 grid, whose middle column the districts share."""
    chance, rows = np.random.default_rng(0), {}
    for gateway in range(9):
        for place in range(6):
            x, y = gateway % 3 + (place // 3 + chance.random()) / 2, gateway // 3 + chance.random()
            where = 50 + y * 0.002, 4 + x * 0.003
            rows[f"g{gateway}-{place}"] = [f"g{gateway}", "west" if x < 1.5 else "east", place % 3, *where]
    if plan == 2:
        rows["g8-6"] = rows.pop("g8-5")
        rows["g7-0"][1] = "east"
    return rows


def city_of(rows):
    gateways, districts, *numbers = zip(*rows.values(), strict=True)
    return City.from_columns(list(rows), gateways, districts, *map(np.array, numbers))


EVERY = sensors_of(2) | sensors_of(1)


def readings(sensor, step):
    """Waves, with smoke and noise that pass and later return. Some readings are lost, and one is wild."""
    gateway, district, kind, lat, lon = EVERY[sensor]
    chance, seconds = np.random.default_rng([step, *sensor.encode()]), step * 10 + np.arange(10)
    wave = np.sin(seconds / 400 + (lat - 50) * 150) + 0.4 * np.sin(seconds / 70 + (lon - 4) * 200)
    values = (18, 20, 55)[kind] + (1, 3, 3)[kind] * wave + (0.05, 0.5, 1.5)[kind] * chance.normal(size=10)
    if kind == 1:
        values += 70 * np.interp(seconds / 10, [285, 300, 340, 355, 1000, 1015], [0, 1, 1, 0, 0, 1])
    if kind == 2 and district == "east":
        values += 22 * np.interp(seconds / 10, [595, 600, 630, 635, 1030, 1035], [0, 1, 1, 0, 0, 1])
    if gateway in ("g1", "g5") and 400 <= step < 420:
        values[chance.random(10) < 0.2] = np.nan
    if (sensor, step) == ("g4-0", 450):
        values[5:] += 30
    return values.astype(np.float32)


def closer_of(layout, gateway):
    roster = layout.city.roster(layout.city.gateway_index[gateway])
    closer = Closer(roster, layout.timing, layout.ranges)
    return lambda step: closer.close(FIRST + step, np.array([readings(s, step) for s in roster.sensors]))


async def store_in_nodes(site, cell, values=(), reports=()):
    for node in NODES:
        with datadir.claim(site.data_dir(node), site.id, node):
            store = await SqliteStore.open(site.data_dir(node), cell)
            await (store.commit(values) if values else store.add_reports(reports))
            await store.close()


def write_past(path):
    site = create_site(path, city_of(sensors_of(1)))
    (path / "alerts.toml").write_text(RULES)
    [cell] = site.plans[0].cells
    layout = site.layout(cell.id)
    publisher = Publisher(layout, rules.load(path).rules)
    closers = {gateway: closer_of(layout, gateway) for gateway in layout.city.gateway_ids}
    values, reports = {}, {}

    def publish(step, gateways):
        old = values.get(step)
        bodies = [reports[step][gateway] for gateway in gateways]
        parts = publisher.build(FIRST + step, old and (old.summary, old.detail), bodies, [])
        publisher.absorb(FIRST + step, *parts, [])
        values[step] = Value(FIRST + step, old.serial + 1 if old else 1, b"", *parts)

    for step in range(LIVE):
        reports[step] = {gateway: close(step) for gateway, close in closers.items()}
        silent = {g for first, end, gateways, _ in OUTAGES if first <= step < end for g in gateways}
        publish(step, [gateway for gateway in closers if gateway not in silent])
        publisher.learn()
        for first, end, _, late in OUTAGES:
            for earlier in range(first, end) if late and step == end else ():
                publish(earlier, late)
    assert not publisher.errors.total()
    asyncio.run(store_in_nodes(site, cell.id, values=list(values.values())))
    for node in NODES:
        checkpoint.save(site.data_dir(node), cell.id, publisher.snapshot())


def run_live(root):
    gateways = [gateway for gateway in ALL if gateway != ABSENT]
    write_sensors(city_of(sensors_of(2)), root / "sensors.csv")
    with (
        Running(root, (FIRST + LIVE) * 10 - 5) as site,
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as radio,
        ThreadPoolExecutor() as pool,
    ):
        site.start(*NODES, *gateways)
        for step in range(LIVE, END):
            time.sleep((FIRST + step) * 10 + 9.3 - site.now_s())
            for sensor, (gateway, *_) in EVERY.items():
                if gateway != ABSENT:
                    data = datagram.encode([sensor], (FIRST + step) * 10 + 0.2, readings(sensor, step)[None])
                    radio.sendto(data, ("127.0.0.1", site.ports[gateway]))
            if step == LIVE:
                applied = pool.submit(
                    site.run, "apply", "--sensors", root / "sensors.csv", "--in-seconds", 15
                )
            if step == HOLD - 1:
                print(applied.result())
                time.sleep(4)
                site.run("gateway", "--id", HELD, "--hold")
        for node in NODES:
            site.get(f"/v1/windows/{(FIRST + END - 1) * 10}?wait=8", node)
        site.stop(*gateways)
        site.run("backup", "--node", "n1", "--out", root / "backup")
        site.stop(*NODES)
    assert all(any(site.site.glob(f"data/nodes/{node}/hourly/*.sqlite")) for node in NODES)


def add_waiting(path):
    """Leaves the disks as if the nodes had acknowledged these reports, and died before revising."""
    site = Site.open(path)
    for plan in site.plans:
        [cell] = plan.cells
        close = closer_of(site.layout(cell.id), ABSENT)
        steps = [step for step in WAITING if site.plan_at(FIRST + step) is plan]
        asyncio.run(store_in_nodes(site, cell.id, reports=[Filed.of(FIRST + s, close(s)) for s in steps]))


def late(gateway, steps):
    """Sensor, window start, and the mean of what it read."""
    return [
        [sensor, (FIRST + step) * 10, float(readings(sensor, step).mean(dtype=float))]
        for step in steps
        for sensor, row in EVERY.items()
        if row[0] == gateway
    ]


def questions():
    start_s, end_s, hours_s = FIRST * 10, (FIRST + END) * 10, FIRST * 10 + 3 * 3600
    sensors = ("g4-0", "g4-1", "g4-5", "g1-2", "g7-0", "g8-5", "g8-6")
    for subject in ("districts/west", "districts/east", *(f"sensors/{sensor}" for sensor in sensors)):
        for confidence in CONFIDENCES:
            stats = "avg,sum,leq" if subject.startswith("districts") else "avg,leq"
            path = f"/v1/{subject}/history?confidence={confidence}&from={start_s}"
            yield f"{path}&stat={stats}&to={end_s}"
            yield f"{path}&stat=avg,sum,leq&to={hours_s}&step=hour"


def answers(root, waiting=(), spooled=()):
    """Of a copy of the site, once these late readings count. One lot at a time, so that versions repeat."""
    with Running(root, NOW_S) as site:
        site.start(*NODES)
        site.wait_until_exact(waiting)
        if spooled:
            site.run("gateway", "--id", HELD, "--resume")
            site.start(HELD)
        site.wait_until_exact(spooled)
        alerts = site.alerts()
        paths = [f"/v1/alerts/verdicts?at={(FIRST + step) * 10}" for step in (210, 300, 325, 615, 825, 1060)]
        verdicts = {path: site.get(path) for path in paths}
        results = {path: site.rows(path) for path in questions()}
        return results | {"export": site.exported((FIRST + END) * 10)}, alerts, verdicts


def record(root):
    waiting, spooled = late(ABSENT, WAITING), late(HELD, range(HOLD, END))
    shutil.copytree(root / "site", root / "before" / "site")
    add_waiting(root / "site")
    shutil.copytree(root / "site", root / "after" / "site")
    before, alerts, verdicts = answers(root / "before")
    after, *_ = answers(root / "after", waiting, spooled)
    for path, rows in before.items():
        old = {key(row): row for row in rows}
        after[path] = [row for row in after[path] if row != old[key(row)]]
    expected = {
        "now_s": NOW_S,
        "end_s": (FIRST + END) * 10,
        "held": HELD,
        "waiting": waiting,
        "spooled": spooled,
        "alerts": alerts,
        "verdicts": verdicts,
        "before": {path: to_columns(rows) for path, rows in before.items()},
        "after": {path: to_columns(rows) for path, rows in after.items()},
    }
    (root / "expected.json").write_text(json.dumps(expected, separators=(",", ":")))


def main():
    with tempfile.TemporaryDirectory() as folder:
        root = Path(folder)
        write_past(root / "site")
        run_live(root)
        record(root)
        pack(root, Path(__file__).with_name("08ca50a.tar.xz"), NOW_S)


if __name__ == "__main__":
    main()
