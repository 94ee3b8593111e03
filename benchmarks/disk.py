"""Measures the disk that an hour of a synthetic city takes on one replica, and scales it to a year.

python benchmarks/disk.py SCENARIO [--gateways 200]
"""

import argparse
import asyncio
import os
import tempfile
from pathlib import Path

from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups import cache
from vicinal.replay.run import Replay
from vicinal.replication.store import ID_BYTES, SPAN, Value
from vicinal.site.provisioning.create import create_site
from vicinal.storage.store import SqliteStore
from vicinal.synth.scenarios import build

SENSORS, HOURS = 40_000, 365 * 24


def size(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


async def measure(name: str, gateways: int, folder: Path) -> None:
    scenario = build(name, gateways, minutes=60, seed=3)
    site = create_site(folder, scenario.city)
    (cell,), data = site.plans[0].cells, site.data_dir("n1")
    replay = Replay(scenario, site.settings.timing, layouts=[site.layout(cell.id, None)])
    # A block lists the ids of its reports, which are hashes.
    newest = {
        each.window: Value(each.window, 1, os.urandom(ID_BYTES * gateways), each.summary, each.detail)
        for each in replay
    }
    store = await SqliteStore.open(data, cell.id)
    await store.commit(list(newest.values()))
    await store.close()
    for scope in ("district", "sensor"):
        cache.build(Catalog(site, data), cell.id, scope, min(newest) // SPAN)
    for part in (data / "cells" / cell.id / "history", data / cache.FOLDER):
        each = size(part) / len(scenario.city)
        print(
            f"{part.name}: {each / SPAN:.2f} bytes a sensor and window, "
            f"{each * SENSORS * HOURS / 1e9:.0f} GB a year for {SENSORS:,} sensors"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--gateways", type=int, default=200)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(measure(options.scenario, options.gateways, Path(folder) / "site"))


if __name__ == "__main__":
    main()
