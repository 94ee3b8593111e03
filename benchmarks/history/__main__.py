"""python -m benchmarks.history hour|day|years|report|replace|wait SCENARIO FOLDER [--gateways 800]

FOLDER keeps the replayed hour between runs. `day` and `wait` need `minio`, and 3 GB for 800 gateways.
"""

import argparse
import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil

from benchmarks.history.forgery import day_of_hours, evicted_site
from benchmarks.history.stage import (
    CELL,
    SEED,
    Hour,
    read,
    running,
    size,
    span_ago,
    timed,
    until,
    with_archive,
)
from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups import builder, cache, days
from vicinal.archive import manifest
from vicinal.archive.jobs import CellJobs
from vicinal.archive.store import PATIENT
from vicinal.core.process import core_count
from vicinal.core.timing import SPAN
from vicinal.node.archiving.service import archiver_process
from vicinal.replication.store import Claim, Stub
from vicinal.results import hour_table
from vicinal.site.site import Site
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.reader import BlockReader
from vicinal.testing.bench import run as bench
from vicinal.testing.minio import Minio

YEAR, LATENESS, HOT = 365 * 24, 35 * 24, 2 * 24
"""In hours."""


def hour(source: Hour, folder: Path) -> None:
    """What archiving one hour costs and leaves, and what those sizes come to over five years."""
    span, sensors = span_ago(2), len(source.city)
    site = source.site(folder, 1, range(span, span + 1))
    data = site.data_dir("n1")
    claim = Claim(CELL, span * SPAN, (span + 1) * SPAN, BlockReader(data, CELL).spans()[span][1])

    async def archive() -> Stub:
        child = archiver_process(site.path, "n1", data)
        for title in ("uploading", "a peer's check"):
            began_s, pointer = time.monotonic(), await child.call(CELL, "upload", claim)
            print(f"{title}: {time.monotonic() - began_s:.1f} s")
        stub = await child.call(CELL, "stub", span, pointer, True, False)
        (process,) = (each for each in psutil.Process().children() if "n1" in each.cmdline())
        print(
            *(line for line in Path(f"/proc/{process.pid}/status").read_text().splitlines() if "HWM" in line)
        )
        await child.stop()
        return stub

    for table in ("district", "sensor", cache.SERIES):
        cache.build(catalog := Catalog(site, data), CELL, table, span)
    began_s = time.process_time()
    days.build(catalog, CELL, next(days.DayFiles(catalog, CELL).over(claim.first, claim.end)))
    # A day's sensors have one tally each, which is as large as this hour's.
    of_day = size(data, "day-*-sensor-*") + len(hour_table.encode(day_of_hours(catalog, span, 0)))
    compacted = size(data, "day-*-district-*") + of_day / 24
    print(f"compacting: {time.process_time() - began_s:.1f} s, {compacted / sensors / SPAN:.3f} bytes each")
    for zone in ("", "UTC"):
        site = with_archive(site, url=str(store := folder / f"store{zone}"), time_zone=zone)
        stub, whole = asyncio.run(archive()), size(store / "spans") + compacted
        windows = sum(size(store, f"*.{name}") for name in manifest.WINDOW_FILES)
        for path in sorted(store.glob("spans/*/*/*")):
            print(f"  {path.name.partition('.')[2]:18} {path.stat().st_size / sensors / SPAN:.3f}")
        years_tb = (LATENESS * windows + 5 * YEAR * (whole - windows)) / 1e12
        print(f"time_zone = {zone!r}: {whole / sensors / SPAN:.2f} bytes each; five years {years_tb:.3f} TB")
    parts = {
        "hot blocks": (HOT + 2) * size(data / "cells", f"{span}.db"),
        "their cache": (HOT + 2) * size(data / cache.FOLDER, "se*"),
        "summaries": (LATENESS + 24) * sum(map(len, stub.summaries.values())),
        "districts' hours": builder.USUAL_SPANS["district"] * size(data / cache.FOLDER, "district-*"),
    }
    listed = ", ".join(f"{name} {each / 1e9:.1f}" for name, each in parts.items())
    print(f"a node after five years, with hot_days = 2: {sum(parts.values()) / 1e9:.1f} GB ({listed})")


def day(source: Hour, folder: Path) -> None:
    """A day of that hour on a real node: without an archive, and then evicted to S3."""
    spans = range(span_ago(25), span_ago(1))
    site, sensors = (
        source.site(folder, 1, range(spans.start, spans.stop + 1)),
        iter(source.city.sensor_ids[::101]),
    )
    period = f"from={spans.start * 3600}&to={spans.stop * 3600}"
    data = site.data_dir("n1")

    def days():
        return (partial(read, site, f"/v1/sensors/{next(sensors)}/history?{period}") for _ in range(6))

    def ranking(view: str) -> int:
        query = f"SELECT id, avg(mean) FROM {view} WHERE scope = 'sensor' AND kind = 'pm25' AND stat = 'avg'"
        command = [sys.executable, "-m", "vicinal", "sql", site.path, f"{query} GROUP BY id ORDER BY 2 DESC"]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.count(b"\n") - 1

    with ProcessPoolExecutor(core_count()) as pool:
        list(pool.map(partial(_cached, site.path), spans))
    with running(site, "n1"):
        until(lambda: read(site, "/readyz"))
        timed("a sensor's day, no archive", days())
    with Minio(folder / "minio") as minio:
        minio.write_keys(site.path)
        site = with_archive(site, url=minio.url, endpoint=minio.endpoint, durable=True, hot_days=0)
        with ProcessPoolExecutor(core_count()) as pool:
            stubs = list(pool.map(partial(_uploaded, site.path), spans))
        with closing(Disk(CellFiles(data, CELL))) as disk:
            for stub in stubs:
                disk.evict(stub)
        with running(site, "n1"):
            until(lambda: read(site, "/readyz") and minio.bucket().list("progress"))
            timed("a sensor's day, evicted", days())
            timed("ranking a day from hours", [partial(ranking, "hours")] * 4)
            timed("ranking a day from windows", [partial(ranking, "windows")] * 2)


def _cached(path: Path, span: int) -> None:
    site = Site.open(path)
    cache.build(Catalog(site, site.data_dir("n1")), CELL, cache.SERIES, span)


def _uploaded(path: Path, span: int) -> Stub:
    site = Site.open(path)
    own = Catalog(site, site.data_dir("n1"), reads_archive=True, retries=PATIENT)
    jobs = CellJobs(
        own.archive, site.archive, own.data_dir, CELL, own.blocks(CELL), partial(own.index, CELL), {}, site
    )
    claim = Claim(CELL, span * SPAN, (span + 1) * SPAN, jobs.blocks.spans()[span][1])
    return jobs.stub(span, jobs.upload(claim), summaries=True, expired=False)


def years(source: Hour, folder: Path) -> None:
    """Five years of hours in a folder, read by a node that has cached none of them."""
    site, spans = evicted_site(source, folder, 1, 5 * YEAR)
    shutil.rmtree(site.data_dir("n1") / cache.FOLDER)
    (site.data_dir("n1") / cache.FOLDER).touch()  # So that it can cache nothing.
    spans = spans[24:]  # The first day is not whole.
    starts_s = [span * 3600 for span in spans[: 720 * 6 : 720]]
    district, whole = source.city.district_ids[0], f"from={spans.start * 3600}&to={spans.stop * 3600}"
    with running(site, "n1"):
        until(lambda: read(site, "/readyz"))
        months = (
            f"/v1/districts/{district}/history?step=hour&from={s}&to={s + 720 * 3600}" for s in starts_s
        )
        timed("a district's month by hour", (partial(read, site, path) for path in months))
        paths = (f"/v1/sensors/{name}/history?step=day&{whole}" for name in source.city.sensor_ids[:3])
        timed("a sensor's five years by day", (partial(read, site, path) for path in paths))


def report(source: Hour, folder: Path) -> None:
    """`vicinal report` on a year that is evicted to a folder. It needs 4 GB for 800 gateways."""
    site, spans = evicted_site(source, folder, 1, YEAR + 72, reported=True)
    start_s = (spans.start // 24 + 2) * 24 * 3600
    period = "--from", str(start_s), "--to", str(start_s + YEAR * 3600), "--tz", "Europe/Berlin"

    def run() -> int:
        command = [sys.executable, "-m", "vicinal", "report", site.path, *period, "--out", folder / "out"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return (folder / "out/sensors.csv").read_bytes().count(b"\n") - 1

    with running(site, "n1"):
        until(lambda: read(site, "/readyz"))
        timed("a year's report", [run] * 3)


def replace(source: Hour, folder: Path) -> None:
    """An empty node catches up with a year of stubs and six hot hours, and reads a month at once."""
    site, spans = evicted_site(source, folder, 3, YEAR, hot=6)
    shutil.rmtree(site.data_dir("n3"))
    new = BlockReader(site.data_dir("n3"), CELL)
    with running(site, "n1", "n2", "n3"):
        began_s = time.monotonic()
        until(lambda: new.spans().get(spans.stop, [0])[0] == SPAN)
        hot_s, copied = time.monotonic() - began_s, size(site.data_dir("n1") / "cells" / CELL / "history")
        until(lambda: len(new.evicted()) == YEAR and read(site, "/readyz", "n3"))
        print(f"{copied / 1e6:.0f} MB after {hot_s:.0f} s; ready after {time.monotonic() - began_s:.0f} s")
        month = f"step=hour&from={(spans.stop - 720) * 3600}&to={spans.stop * 3600}"
        paths = (f"/v1/districts/{name}/history?{month}" for name in source.city.district_ids[:6])
        timed(
            "a district's month by hour, on the new node", (partial(read, site, each, "n3") for each in paths)
        )


def wait(source: Hour, folder: Path) -> None:
    """The bench's waits: plain, and while its nodes upload and evict a backlog. It needs 8 cores."""
    trial = bench.Trial(len(source.city.gateway_ids), minutes=2, seed=SEED, light=True)
    spans = range(span_ago(54), span_ago(30))
    backlog = CellFiles(source.site(folder, 1, spans).data_dir("n1"), CELL).folder

    def add_backlog(news: str) -> None:
        if news.startswith("Warming up"):  # The site has been written, and no node has started.
            site = Site.open(folder / "archiving")
            assert site.newest.city.sensor_ids == source.city.sensor_ids
            minio.write_keys(site.path)
            with_archive(site, url=minio.url, endpoint=minio.endpoint, durable=True, quiet_s=1, hot_days=1)
            for node in site.membership.nodes:
                (own := CellFiles(site.data_dir(node), CELL).folder).parent.mkdir(parents=True)
                (folder / node).rename(own)

    for node in ("n1", "n2", "n3"):
        shutil.copytree(backlog, folder / node)
    os.sync()
    with Minio(folder / "minio") as minio:
        for name, say in ("plain", lambda _: None), ("archiving", add_backlog):
            waits = bench.run(trial, folder / name, say).flat()
            print(f"{name}: median wait {waits['wait_p50_s']:.3f} s, worst {waits['wait_max_s']:.3f} s")
        evicted = BlockReader(Site.open(folder / name).data_dir("n1"), CELL).evicted()
        print(
            f"{len(minio.bucket().list(manifest.cell_folder(CELL)))} hours uploaded, {len(evicted)} evicted"
        )


def main() -> None:
    measures = {each.__name__: each for each in (hour, day, years, report, replace, wait)}
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("scenario")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--gateways", type=int, default=800)
    options = parser.parse_args()
    source = Hour(options.scenario, options.gateways, options.folder)
    with tempfile.TemporaryDirectory(dir=options.folder) as scratch:
        measures[options.measure](source, Path(scratch).absolute())


if __name__ == "__main__":
    main()
