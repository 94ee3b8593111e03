"""Every gateway reconnects at once with a backlog, while recorded readers time the live windows.

Usage: python benchmarks/recovery/backlog.py [--gateways 800] [--hours 1] [--minutes 6]
"""

import asyncio
import os
import tempfile
import time
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import typer

from vicinal.client import Client
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.gateway.clock import Clock
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.live import warm
from vicinal.live.harness import BOOT_S
from vicinal.live.scenario import Scene
from vicinal.live.schedule import sleep_until
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value
from vicinal.site import paths
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore
from vicinal.testing.chaos import city
from vicinal.testing.chaos import history as record
from vicinal.testing.chaos.checkers import checker
from vicinal.testing.chaos.checkers.verdict import Verdict
from vicinal.testing.chaos.cluster import Field

SET_UP_S = 10
SPOOL_S = 0.00025
"""What it takes to make and spool one report, with room to spare."""
CUT_WINDOWS = 2
"""The gateways stay cut off for this many windows of the run."""


class Result(msgspec.Struct):
    gateways: int
    backlog_reports: int
    drain_s: float | None
    """From reconnection until every district's every window of the backlog was read as exact."""
    live_wait_max_s: float | None
    """While it drained."""
    node_mb_before: int
    node_mb_peak: int
    """Proportional set size of the largest node, with its children."""
    hours_before: list[dict]
    hours_after: list[dict]
    """Of one district and one sensor."""
    wrong_windows: int
    """Of the backlog, those in which some sensor did not end exact, true, and at version 2."""
    history: Verdict


def measure(
    folder: Path,
    gateways: int,
    hours: float,
    minutes: float,
    window_s: int = 10,
    seed: int = 0,
    spools: Path | None = None,
) -> Result:
    timing, backlog = Timing(window_s), round(3600 * hours / window_s)
    story = city.prepare(folder, gateways, minutes, seed, timing, history=30)
    lead_in_s = story.lead_in * window_s
    story = msgspec.structs.replace(story, dark=(), late=())
    story.save(folder)
    set_up_s = (
        SET_UP_S + warm.time_needed_s(Site.open(folder), story, 1) + backlog * (0.02 + SPOOL_S * gateways)
    )
    with Field(folder, time.time() + set_up_s + BOOT_S + lead_in_s) as field:
        story = field.story
        owed = range(timing.window_at(story.live_s) - backlog, timing.window_at(story.live_s))
        past = msgspec.structs.replace(story, lead_in=story.lead_in + backlog)
        past.save(field.records)
        stores = [str(field.node_data(node)) for node in field.nodes]
        warm.warm_cell(str(folder), past, field.cells[0].id, stores, stores, field.boot_s)
        asyncio.run(_publish_unheard(field, owed))
        if spools:
            (field.data / paths.GATEWAYS).symlink_to(spools)
        _spool(field, owed)
        field.hold_uplinks(field.gateways)
        field.start_sensors(field.gateways)
        for node in field.nodes:
            field.start_node(node)
        field.start_readers(20)
        field.wait_ready(field.nodes)
        client = Client.for_site(folder)
        sleep_until(story.at_s(CUT_WINDOWS) + 0.3 * window_s)
        hours_before, before_mb = _hours(field, client, owed), _largest_node_mb(field)
        field.release_uplinks(field.gateways)
        start_s, drain_s, peak_mb = time.time(), None, before_mb
        while drain_s is None and time.time() < story.end_s:
            time.sleep(2)
            peak_mb = max(peak_mb, _largest_node_mb(field))
            drain_s = time.time() - start_s if _drained(field, client, owed) else None
        end_s = time.time()
        faults = field.records / record.FAULTS
        draining = record.Fault("backlog", start_s, end_s, holds_up=tuple(field.gateways), recovered_s=end_s)
        record.add_fault(faults, draining)
        field.finish()
        wrong, hours_after = _wrong_windows(field, client, owed), _hours(field, client, owed)
    verdict = checker.judge(folder, [field.records], faults)
    wait_s = verdict.kinds["backlog"].wait_max_s
    figures = (drain_s, wait_s, before_mb, peak_mb, hours_before, hours_after, wrong, verdict)
    return Result(gateways, gateways * backlog, *figures)


async def _publish_unheard(field: Field, windows: range) -> None:
    """The nodes went on publishing while they heard from no gateway."""
    cell = field.cells[0].id
    publisher = Publisher(field.site.layout(cell, None), [])
    values = [Value(window, 1, b"", *publisher.build(window, None, [], [])) for window in windows]
    for node in field.nodes:
        store = await SqliteStore.open(field.node_data(node), cell)
        await store.commit(values)
        await store.close()


def _spool(field: Field, windows: range) -> None:
    town, origin = field.site.plans[0].city, Clock().origin
    scene, settings = Scene(field.story, town, 0, 0), field.site.settings
    aggregators = [
        Aggregator(town.roster(n), settings.timing, settings.kind_table) for n in range(len(town.gateway_ids))
    ]
    spools = [Spool(field.gateway_data(gateway), Notices(gateway)) for gateway in town.gateway_ids]
    for window in windows:
        truth = scene.truth(window)
        for spool, aggregator, members in zip(spools, aggregators, town.members, strict=True):
            spool.add(window, origin, aggregator.close(window, truth[members]), b"")


def _districts(field: Field, client: Client, windows: range, count: int | None) -> list[str]:
    """The status of each window's noise, in the first few districts."""
    span = map(field.story.timing.start_s, (windows.start, windows.stop))
    query = {"start": next(span), "end": next(span), "kind": "noise", "stat": "avg"}
    try:
        districts = field.site.plans[0].city.district_ids[:count]
        tables = [client.district_history(district, **query) for district in districts]
    except Unavailable:
        return []
    return [status for table in tables for status in table["status"].to_pylist()]


def _drained(field: Field, client: Client, windows: range) -> bool:
    return all(set(_districts(field, client, windows, count)) == {"exact"} for count in (1, None))


def _hours(field: Field, client: Client, windows: range) -> list[dict]:
    town, timing = field.site.plans[0].city, field.story.timing
    query = {"start": timing.start_s(windows.start), "end": timing.start_s(windows.stop), "step": "hour"}
    tables = [
        client.district_history(town.district_ids[0], kind="noise", stat="avg", **query),
        client.sensor_history(town.sensor_ids[0], stat="avg", **query),
    ]
    return [
        row for table in tables for row in table.select(["id", "status", "observed", "version"]).to_pylist()
    ]


def _wrong_windows(field: Field, client: Client, windows: range) -> int:
    town, wrong = field.site.plans[0].city, 0
    scene, ids = Scene(field.story, town, 0, 0), pa.array(town.sensor_ids)
    for window in windows:
        table = client.window(field.story.timing.start_s(window), scope="sensor", stat="avg")
        truth = scene.truth(window).mean(axis=1, dtype=float)
        truth = truth[pa.compute.index_in(table["id"].cast(pa.string()), ids).to_numpy()]
        right = np.isclose(table["mean"].to_numpy(), truth, rtol=2e-6, atol=2e-5)
        right &= (table["observed"].to_numpy() == 1) & (table["version"].to_numpy() == 2)
        wrong += int(right.sum() != len(town))
    return wrong


def _pss(process: psutil.Process) -> int:
    try:
        return process.memory_full_info().pss
    except psutil.NoSuchProcess:  # A node's children come and go.
        return 0


def _largest_node_mb(field: Field) -> int:
    parents = map(psutil.Process, field.pids().nodes.values())
    trees = [[parent, *parent.children(recursive=True)] for parent in parents]
    return max(sum(map(_pss, tree)) for tree in trees) // 10**6


def main(
    gateways: int = 800,
    hours: float = 1,
    minutes: float = 6,
    seed: int = 0,
    keep: Annotated[Path | None, typer.Option(help="A new folder to run in.")] = None,
    spools: Annotated[
        Path | None, typer.Option(help="An empty folder on another disk, for gateways.")
    ] = None,
) -> None:
    with tempfile.TemporaryDirectory(prefix="vicinal-backlog-") as scratch:
        result = measure(keep or Path(scratch), gateways, hours, minutes, seed=seed, spools=spools)
    print(msgspec.json.encode(result).decode())
    raise typer.Exit(result.history.exit_code or int(result.drain_s is None or result.wrong_windows > 0))


if __name__ == "__main__":
    typer.run(main)
