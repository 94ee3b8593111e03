"""Wrote each later release's fixture, with nothing but that commit's programs.

From this repository's root: `CHECKOUT/.venv/bin/python -m tests.formats.released.make COMMIT`.
A further argument is an earlier release's `vicinal`, which then makes the site, at its own level.
It takes about four minutes. A released fixture is never written again.

The archive has the parts of `08ca50a.tar.xz`. Its site has an hour of history, of which the last 150 s ran
live, with an edit, a mute, a recut, a past alert and an open one. Gateway `HELD` has unsent reports. Those of
`WAITING` were acknowledged while one node was down and another had restarted, so no block has them yet.
"""

import json
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tests.formats.running import NODES, Running, key, pack, to_columns, until
from vicinal.gateway import datagram
from vicinal.gateway.spool import read_spool

FIRST = 1_798_761_600 // 10
"""2027-01-01T00:00Z, as a window. Steps count windows from it."""
LIVE, HOLD, END = 345, 357, 360
HELD, WAITING = "g1", "g3"
GATEWAYS = tuple(f"g{number}" for number in range(8))
KINDS = ("temperature", "pm25", "noise")
SENSORS = {
    f"g{at}-{place}": (f"g{at}", "west" if at < 4 else "east", KINDS[place % 3], place / 5000, at / 500)
    for at in range(8)
    for place in range(6)
}
ADDED, MUTED = "g7-5", "g6-0"
RULES = "".join(
    f'[[rules]]\nname = "{name}"\nkind = "{kind}"\nthreshold = {threshold}\n'
    "average_s = 10\nduration_s = 10\nclear_s = 20\n\n"
    for name, kind, threshold in (("smoke", "pm25", 55.5), ("loud", "noise", 70))
)


def start_s(step):
    return (FIRST + step) * 10


def readings(sensor, step):
    _, district, kind, north, east = SENSORS[sensor]
    chance, seconds = np.random.default_rng([step, *sensor.encode()]), step * 10 + np.arange(10)
    wave, at = np.sin(seconds / 400 + north * 150 + east * 50), KINDS.index(kind)
    values = (18, 20, 55)[at] + (1, 3, 3)[at] * wave + (0.05, 0.5, 1.5)[at] * chance.normal(size=10)
    values += 60 * (kind == "pm25" and 347 <= step < 350) + 22 * (
        kind == "noise" and district == "east" and step > 354
    )
    return values.astype(np.float32)


def write_list(path, calibrated=()):
    """With `calibrated`, it has the added sensor too."""
    lines = [
        f"{name},{gateway},{district},{kind},{50 + north},{4 + east},{0.5 * (name in calibrated)}\n"
        for name, (gateway, district, kind, north, east) in SENSORS.items()
        if calibrated or name != ADDED
    ]
    path.write_text("sensor_id,gateway_id,district_id,kind,lat,lon,offset\n" + "".join(lines))
    return path


def run_live(root, founder):
    """Returns the time at which it stopped."""
    listed = write_list(root / "first.csv")
    subprocess.run([*founder, "init", root / "site", "--sensors", listed], check=True)
    (root / "site" / "alerts.toml").write_text(RULES)
    commands = {
        LIVE + 2: ("apply", "--sensors", write_list(root / "second.csv", ["g0-0"])),
        LIVE + 6: ("apply", "--recut", "--in-seconds", 20),
    }
    with (
        Running(root, start_s(LIVE) - 10) as site,
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as radio,
        ThreadPoolExecutor() as pool,
    ):

        def send(step):
            for gateway in GATEWAYS:
                names = [name for name, row in SENSORS.items() if row[0] == gateway]
                data = datagram.encode(names, start_s(step) + 0.2, [readings(name, step) for name in names])
                radio.sendto(data, ("127.0.0.1", site.ports[gateway]))

        site.start(*NODES, *GATEWAYS)
        time.sleep(start_s(LIVE) - site.now_s())
        for step in range(LIVE):
            send(step)
            time.sleep(0.01)
        for step in range(LIVE, END):
            time.sleep(start_s(step) + 9.3 - site.now_s())
            send(step)
            if step in commands:
                pool.submit(site.run, *commands[step]).add_done_callback(lambda done: print(done.result()))
            if step == LIVE + 4:
                site.run("mute add", "--sensor", MUTED, "--hours", 2, "--reason", "roadworks")
            if step == HOLD - 1:
                time.sleep(4)
                for gateway in (HELD, WAITING):
                    site.run("gateway", "--id", gateway, "--hold")
        for node in NODES:
            site.get(f"/v1/windows/{start_s(END - 1)}?wait=8", node)
        site.stop(*(gateway for gateway in GATEWAYS if gateway != WAITING))
        site.run("backup", "--node", "n1", "--out", root / "backup")
        site.stop("n3", "n2")
        site.start("n2")
        site.run("gateway", "--id", WAITING, "--resume")
        spool = site.site / "data" / "gateways" / WAITING
        until(lambda: all(entry.outcome == "stored" for entry in read_spool(spool)), "the acknowledgements")
        site.stop(WAITING, "n1", "n2")
        return int(site.now_s()) + 5


def late(gateway):
    """Sensor, window start, and the mean of what it read."""
    return [
        [sensor, start_s(step), float(readings(sensor, step).mean(dtype=float))]
        for step in range(HOLD, END)
        for sensor, row in SENSORS.items()
        if row[0] == gateway
    ]


def results(site):
    sensors = ("g0-0", "g1-1", "g3-2", MUTED, ADDED)
    paths = [
        f"/v1/{subject}/history?confidence={confidence}&from={start_s(0)}&to={start_s(END)}&stat={stats}"
        for subject in ("districts/west", "districts/east", *(f"sensors/{sensor}" for sensor in sensors))
        for confidence in (0.5, 0.95)
        for stats in ("avg,leq", "avg,sum,leq&step=hour")
    ]
    return {path: site.rows(path) for path in paths} | {"export": site.exported(start_s(END))}


def record(root, now_s):
    for stage in ("before", "after"):
        shutil.copytree(root / "site", root / stage / "site")
    shutil.rmtree(root / "before" / "site" / "data")
    with Running(root / "before", now_s) as site:
        for node in NODES:
            site.run("restore", root / "backup", "--node", node)
        site.start(*NODES)
        paths = [f"/v1/alerts/verdicts?at={start_s(step)}" for step in (346, 349, 353, 356)]
        before, alerts, verdicts = results(site), site.alerts(), {path: site.get(path) for path in paths}
    with Running(root / "after", now_s) as site:
        site.start(*NODES)
        site.wait_until_exact(late(WAITING))
        site.run("gateway", "--id", HELD, "--resume")
        site.start(HELD)
        site.wait_until_exact(late(HELD))
        after = results(site)
    assert alerts["open"] and alerts["past"]
    for path, rows in before.items():
        old = {key(row): row for row in rows}
        after[path] = [row for row in after[path] if row != old[key(row)]]
    expected = {
        "now_s": now_s,
        "end_s": start_s(END),
        "held": HELD,
        "waiting": late(WAITING),
        "spooled": late(HELD),
        "alerts": alerts,
        "verdicts": verdicts,
        "before": {path: to_columns(rows) for path, rows in before.items()},
        "after": {path: to_columns(rows) for path, rows in after.items()},
    }
    (root / "expected.json").write_text(json.dumps(expected, separators=(",", ":")))


def main(commit, *founder):
    with tempfile.TemporaryDirectory() as folder:
        root = Path(folder)
        record(root, now_s := run_live(root, founder or (sys.executable, "-m", "vicinal")))
        pack(root, Path(__file__).with_name(f"{commit}.tar.xz"), now_s)


if __name__ == "__main__":
    main(*sys.argv[1:])
