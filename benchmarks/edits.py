"""What an edit of one sensor costs on a live site, and what many edits cost afterwards.

    python -m benchmarks.edits DIR --sensors 200000 [--hubs] [--edits 2000] [--install OTHER/.venv/bin]

Every sensor has a label, and one in four a gain. Three nodes run, and no gateway. A release without
`apply --changes` is given the whole list. The many edits are written to the folder.
"""

import argparse
import csv
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from vicinal.admin.dating import empty_edit
from vicinal.core.sensors.labels import Labels
from vicinal.site.auth.ca import Authority
from vicinal.site.differences import Differences, MutesDelta, cell_deltas
from vicinal.site.edited_list import city_of_rows, list_delta
from vicinal.site.parts import part_delta
from vicinal.site.plan import Configuration, Contents, pack_configuration, write_packed
from vicinal.site.site import Site

KINDS = "pm25", "temperature", "humidity", "noise"
COLUMNS = "sensor_id", "gateway_id", "district_id", "kind", "lat", "lon", "gain", "owner"
NODES = {"n1": 8400, "n2": 8401, "n3": 8402}
A_GATEWAY, DISTRICTS_A_SIDE = 50, 10


def listed(sensors: int, hubs: bool) -> list[dict[str, object]]:
    random, side = np.random.default_rng(1), int(np.ceil(np.sqrt(sensors / A_GATEWAY)))
    rows = []
    for at, (north, east, gain) in enumerate(random.random((sensors, 3)).round(6).tolist()):
        y, x = divmod(gateway := at // A_GATEWAY, side)
        cells = (
            f"device-{at:07d}",
            "" if hubs else f"gw-{gateway:05d}",
            f"county-{y * DISTRICTS_A_SIDE // side}-{x * DISTRICTS_A_SIDE // side}",
            KINDS[at % 4],
            round(50 + (y + north) * 0.005, 6),
            round(4 + (x + east) * 0.008, 6),
            "" if at % 4 else round(0.5 + gain, 4),
            f"owner {random.integers(10**6)}",
        )
        rows.append(dict(zip(COLUMNS, cells, strict=True)))
    return rows


def write(path: Path, rows: list[dict[str, object]]) -> Path:
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, COLUMNS)
        writer.writeheader()
        writer.writerows(rows)
    return path


def bytes_in(folder: Path) -> int:
    return sum(each.stat().st_size for each in folder.iterdir())


class Bench:
    def __init__(self, root: Path, install: Path) -> None:
        self.root, self.site, self._vicinal = root, root / "site", install / "vicinal"

    def run(self, *arguments: object) -> tuple[float, str]:
        began_s = time.perf_counter()
        done = subprocess.run([self._vicinal, *map(str, arguments)], capture_output=True, text=True)
        assert not done.returncode, done.stdout + done.stderr
        return time.perf_counter() - began_s, done.stdout

    @contextmanager
    def nodes(self) -> Iterator[float]:
        """Yields how long they took to be ready."""
        began_s = time.perf_counter()
        with (self.root / "nodes.log").open("a") as log:
            commands = ([self._vicinal, "central", self.site, "--node", name] for name in NODES)
            running = [subprocess.Popen(each, stderr=log, start_new_session=True) for each in commands]
        try:
            for port in NODES.values():
                while not _is_ready(port):
                    time.sleep(0.05)
            yield time.perf_counter() - began_s
        finally:
            for each in running:
                os.killpg(each.pid, signal.SIGTERM)
            for each in running:
                each.wait()

    def timed(self) -> dict[str, float]:
        shutil.rmtree(out := self.root / "bundle", ignore_errors=True)
        found = {"bundle": self.run("bundle", self.site, "--node", "n1", "--out", out)[0]}
        with self.nodes() as found["start"]:
            time.sleep(30)
            period = "--from", int(time.time()) - 30, "--to", int(time.time()) - 20
            found["export"] = self.run("export", self.site, "--out", self.root / "out.parquet", *period)[0]
        return found


def compare(benches: dict[str, Bench]) -> None:
    """In turn. The first start is on empty disks, to which it copies the folder's edits."""
    for label, bench in [*benches.items()] * 4:
        said = ", ".join(f"{name} {took_s:.2f} s" for name, took_s in bench.timed().items())
        print(f"{label}: {said}; plans {bytes_in(bench.site / 'plans'):,} bytes", flush=True)


def _is_ready(port: int) -> bool:
    with suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz", timeout=5):
        return True
    return False


def add_one_by_one(bench: Bench, rows: list[dict[str, object]]) -> None:
    by_row = "--changes" in bench.run("apply", "--help")[1]
    with bench.nodes():
        time.sleep(15)
        for at in range(3):
            rows.append(rows[at * 4 * 997 % len(rows)] | {"sensor_id": f"added-{at}"})
            file = write(bench.root / "edit.csv", rows[-1:] if by_row else rows)
            before = bytes_in(bench.site / "plans")
            took_s, _ = bench.run("apply", bench.site, "--changes" if by_row else "--sensors", file)
            print(f"add one: {took_s:.2f} s, {bytes_in(bench.site / 'plans') - before:,} bytes", flush=True)
            time.sleep(10)


def edit_many(bench: Bench, count: int) -> None:
    """They add, move, calibrate and retire by turns, each at another gateway and in a past window of its own.

    To save the half second of `work_out`, each is compared with only that gateway's part of the list.
    """
    site, sign = Site.open(bench.site), Authority.load(bench.site).sign
    plan, random, first = site.plans[0], np.random.default_rng(2), site.timing.window_at(time.time()) - count
    gains, labels_in = {each.sensor: each for each in plan.calibrations}, cache(plan.labels.of_sensors)
    for at, gateway in enumerate(random.choice(plan.sensors.gateway_ids, count, replace=False).tolist()):
        rows, old = plan.sensors.rows_of(gateway), site.newest
        row = next(each for each in rows if each.id in gains)
        others, gain = [each for each in rows if each is not row], gains[row.id]
        edited, calibrations = [
            ([*rows, replace(row, id=f"new-{at}")], (gain, replace(gain, sensor=f"new-{at}"))),
            ([*others, replace(row, lat=row.lat + 1e-4)], (gain,)),
            (rows, (replace(gain, gain=1.25),)),
            (others, ()),
        ][at % 4]
        before, after = (
            Labels.of(
                city_of_rows(own),
                ["owner"],
                (labels_in(each.district).get((each.id, each.kind), {"": "new"}).values() for each in own),
            )
            for own in (rows, edited)
        )
        retired = {} if calibrations else {row.id: row.district}
        deltas = {
            "city": list_delta(old.sensors, city_of_rows(edited), [gateway]),
            "corrections": part_delta("corrections", (gain,), calibrations),
            "labels": part_delta("labels", before, after),
            "retired": part_delta("retired", {}, retired) if "retired" in old.parts else None,
        }
        cells = [
            replace(cell, sensors=cell.sensors + len(edited) - len(rows))
            if row.district in cell.districts
            else cell
            for cell in old.cells
        ]
        parts = {name: delta for name, delta in deltas.items() if delta and delta.rows}
        header = replace(
            empty_edit(site, site.timing.start_s(first + at - 1)),
            cells=[],
            nodes=(),
            settings=None if at else site.shared,
            differences=Differences(old.name, cell_deltas(old.cells, cells), MutesDelta((), ()), parts, True),
        )
        packed = pack_configuration(header, Contents(retired=None if deltas["retired"] else retired), sign)
        site.extend([Configuration.read(write_packed(bench.site, packed), old)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path)
    parser.add_argument("--sensors", type=int, default=200_000)
    parser.add_argument("--hubs", action="store_true")
    parser.add_argument("--edits", type=int, default=0)
    parser.add_argument("--install", type=Path, default=Path(sys.executable).parent)
    given = parser.parse_args()
    given.root.mkdir()
    bench, rows = Bench(given.root, given.install), listed(given.sensors, given.hubs)
    options = ["--labels", "owner", "--nodes", ",".join(f"127.0.0.1:{port}" for port in NODES.values())]
    options += ["--hubs", "127.0.0.1:8441,127.0.0.1:8442"] if given.hubs else []
    bench.run("init", bench.site, "--sensors", write(given.root / "list.csv", rows), *options)
    if given.edits:
        fresh = Bench(shutil.copytree(bench.site, given.root / "fresh" / "site").parent, given.install)
        edit_many(bench, given.edits)
        compare({"fresh": fresh, "edited": bench})
    add_one_by_one(bench, rows)


if __name__ == "__main__":
    main()
