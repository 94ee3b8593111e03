"""Makes a site with a long history, and runs its three central nodes until Ctrl-C.

    python benchmarks/api/stage.py DIR [--gateways 800] [--hours 720] [--sensor-hours 25] [--cores C]

The history is eight minutes of the substation scenario, repeated up to now. Beyond `--sensor-hours` its
sensors are blank, to spare the disk. No gateways run, so new windows are unknown.
"""

import argparse
import asyncio
import dataclasses
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

from vicinal.replay.run import Replay
from vicinal.replication.store import SPAN, Value
from vicinal.results import codec
from vicinal.results.block import SENSOR_COLUMNS
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore
from vicinal.synth import scenarios


def make_site(path, gateways, hours, sensor_hours):
    scenario = scenarios.build("substation", gateways, 8, seed=7)
    site = create_site(path, scenario.city, simulated=True)
    write_settings(path, msgspec.structs.replace(site.settings, reader_tls=True, public_reads=False))
    (cell,) = site.plans[0].cells
    replay = Replay(scenario, site.settings.timing, layouts=[site.layout(cell.id, None)], workers=2)
    samples = [each for each in replay if each.previous is None]
    small = dataclasses.replace(
        samples[0].block, sensors=samples[0].block.sensors.take(np.arange(1)), evidence=[], holes=[]
    )

    stub = codec.encode(dataclasses.replace(small, sensors=_blank(samples[0].block.sensors)))[1]

    def value(window, with_sensors):
        sample = samples[window % len(samples)]
        summary = dataclasses.replace(sample.block.summary, window=window, alerts=b"")
        head, _ = codec.encode(dataclasses.replace(small, summary=summary))
        return Value(window, 1, b"", head, sample.detail if with_sensors else stub)

    async def fill():
        store = await SqliteStore.open(site.data_dir("n1"), cell.id)
        now = site.settings.timing.window_at(time.time())
        for first in range(now - hours * SPAN, now, SPAN):
            windows = range(first, first + SPAN)
            await store.commit([value(window, now - first <= sensor_hours * SPAN) for window in windows])
        await store.close()

    asyncio.run(fill())
    for name in ("n2", "n3"):
        shutil.copytree(site.data_dir("n1"), site.data_dir(name))


def _blank(rows):
    return dataclasses.replace(rows, **{name: np.zeros_like(getattr(rows, name)) for name in SENSOR_COLUMNS})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--gateways", type=int, default=800)
    parser.add_argument("--hours", type=int, default=720)
    parser.add_argument("--sensor-hours", type=int, default=25)
    parser.add_argument("--cores", type=int, default=0, help="hold each node to this many")
    options = parser.parse_args()
    if not options.folder.exists():
        make_site(options.folder, options.gateways, options.hours, options.sensor_hours)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores, nodes = sorted(os.sched_getaffinity(0), reverse=True), []
    try:
        for at, node in enumerate(Site.open(options.folder).settings.nodes):
            command = [sys.executable, "-m", "vicinal", "central", str(options.folder), "--node", node.name]
            own = cores[options.cores * at : options.cores * (at + 1)] or cores
            nodes.append(subprocess.Popen(command, preexec_fn=lambda own=own: os.sched_setaffinity(0, own)))
        print("running", flush=True)
        nodes[0].wait()
    except KeyboardInterrupt:
        pass
    finally:
        for process in nodes:
            process.terminate()
            process.wait()


if __name__ == "__main__":
    main()
