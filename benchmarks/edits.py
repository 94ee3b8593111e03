"""What an edit of one sensor costs on a live site, and what many edits cost afterwards.

    python -m benchmarks.edits DIR --sensors 200000 [--hubs] [--edits 2000] [--install OTHER/.venv/bin]

Every sensor has a label, and one in four a gain. Three nodes run, and no gateway. A release without
`apply --changes` is given the whole list. The many edits are written to the folder, and the nodes fetch none.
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
from pathlib import Path

import numpy as np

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

    def time_the_rest(self, label: str) -> None:
        """The first start is not timed, as it copies the folder's edits to the nodes' data."""
        with self.nodes() as first_s:
            time.sleep(25)
        starts, bundles, exports = [], [], []
        for _ in range(3):
            shutil.rmtree(out := self.root / "bundle", ignore_errors=True)
            bundles.append(self.run("bundle", self.site, "--node", "n1", "--out", out)[0])
            with self.nodes() as start_s:
                starts.append(start_s)
                time.sleep(25)
                period = "--from", int(time.time()) - 30, "--to", int(time.time()) - 20
                exports.append(self.run("export", self.site, "--out", self.root / "out.parquet", *period)[0])
        figures = {"first start": [first_s], "start": starts, "bundle": bundles, "export": exports}
        said = (f"{name} {', '.join(f'{s:.2f}' for s in each)} s" for name, each in figures.items())
        print(f"{label}: {'; '.join(said)}; plans {bytes_in(self.site / 'plans'):,} bytes", flush=True)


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
        bench.time_the_rest("fresh")
    add_one_by_one(bench, rows)


if __name__ == "__main__":
    main()
