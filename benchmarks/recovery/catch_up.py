"""A node starts on an empty disk and fetches days of history, while recorded readers time the live windows.

Usage: python benchmarks/recovery/catch_up.py [--gateways 80] [--days 7] [--minutes 5] [--replace]
                                              [--kill heir|survivor]

With `--replace`, the node stays dead, and a spare fetches the history in its place after `DELAY_S`.
With `--kill`, that node is killed once a third is copied, and started again after `AWAY_S`.
The old windows are copies of one real block. Each node needs about 1.7 MB a gateway for each day.
"""

import asyncio
import dataclasses
import os
import random
import shutil
import tempfile
import time
from pathlib import Path
from typing import Annotated, Literal

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import psutil
import typer

from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.live import warm
from vicinal.live.harness import BOOT_S
from vicinal.live.scenario import Scene, Story
from vicinal.live.schedule import sleep_until
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore
from vicinal.testing.chaos import city, health
from vicinal.testing.chaos import history as record
from vicinal.testing.chaos.checkers import checker
from vicinal.testing.chaos.checkers.verdict import Verdict
from vicinal.testing.chaos.cluster import Field
from vicinal.testing.readers.http import node_urls, open_session

SAMPLES = 300
BATCH = 120
DELAY_S = 10
AWAY_S = 3


class Result(msgspec.Struct):
    gateways: int
    windows: int
    history_mb: int
    catch_up_s: float | None
    live_wait_max_s: float | None
    """While it caught up."""
    node_mb_peak: int
    """Proportional set size of the largest node, with its children."""
    progress: list[tuple[float, int, int]]
    """What its status said: seconds since its start, windows done, and windows in all."""
    wrong_windows: int
    """Of a sample of old windows, those that it did not serve as a peer did."""
    history: Verdict


async def write_past(site: Site, story: Story, data_dir: Path, windows: range) -> None:
    cell = site.plans[0].cells[0].id
    layout = site.layout(cell, None)
    town, window = layout.city, windows.start
    truth = Scene(story.starting(layout.timing.start_s(window)), town, 0, 0).truth(window)
    closers = [Aggregator(town.roster(n), layout.timing, layout.kinds) for n in range(len(town.gateway_ids))]
    reports = [closer.close(window, truth[rows]) for closer, rows in zip(closers, town.members, strict=True)]
    block = codec.decode(*Publisher(layout, []).build(window, None, reports, []))

    def copy(window: int) -> Value:
        moved = dataclasses.replace(block, summary=dataclasses.replace(block.summary, window=window))
        return Value(window, 1, b"", *codec.encode(moved))

    store = await SqliteStore.open(data_dir, cell)
    try:
        for at in range(0, len(windows), BATCH):
            await store.commit([copy(window) for window in windows[at : at + BATCH]])
    finally:
        await store.close()


async def _follow(
    field: Field, node: str, victim: str | None
) -> tuple[float | None, int, list[tuple[float, int, int]]]:
    start_s, peak_mb, progress = time.time(), 0, []
    async with open_session(field.site, 0) as session:
        while time.time() < field.story.end_s:
            await asyncio.sleep(1)
            for parent in map(psutil.Process, filter(psutil.pid_exists, field.pids().nodes.values())):
                tree = [parent, *parent.children(recursive=True)]
                peak_mb = max(peak_mb, sum(process.memory_full_info().pss for process in tree) // 10**6)
            if (status := await health.status(session, node_urls(field.site)[node])) and status.cells:
                cell = status.cells[0]
                progress.append((round(time.time() - start_s, 1), cell.catch_up_done, cell.catch_up_total))
                if victim and 3 * cell.catch_up_done > cell.catch_up_total > SAMPLES:
                    await _restart(field, victim)
                    victim = None
                elif cell.caught_up and not status.under_replicated:
                    return progress[-1][0], peak_mb, progress
    return None, peak_mb, progress


async def _restart(field: Field, node: str) -> None:
    start_s = time.time()
    field.kill_node(node)
    await asyncio.sleep(AWAY_S)
    field.start_node(node)
    fault = record.Fault("kill", start_s, time.time(), (node,), recovered_s=time.time() + BOOT_S)
    record.add_fault(field.records / record.FAULTS, fault)


async def _wrong_windows(field: Field, windows: range, nodes: list[str]) -> int:
    urls, wrong = node_urls(field.site), 0
    async with open_session(field.site, 0) as session:
        for window in random.Random(0).sample(windows, min(SAMPLES, len(windows))):
            path, answers = f"/v1/windows/{field.story.timing.start_s(window)}?stat=avg&format=arrow", []
            for node in nodes:
                async with session.get(urls[node] + path) as reply:
                    answers.append(await reply.read() if reply.ok else node)
            wrong += answers[0] != answers[1]
    return wrong


def measure(
    folder: Path,
    gateways: int,
    days: float,
    minutes: float,
    seed: int = 0,
    replace: bool = False,
    kill: str = "",
) -> Result:
    timing = Timing()
    story = city.prepare(
        folder,
        gateways,
        minutes,
        seed,
        timing,
        3 + replace,
        history=30,
        spares=int(replace),
        replace_after_s=DELAY_S,
    )
    site = Site.open(folder)
    empty, *donors = site.plans[0].cells[0].replicas
    heir = site.newest.pool.spares[0] if replace else empty
    # The past ends now. The nodes fill in the few windows between it and the story's own history.
    end = timing.window_at(time.time()) - story.history
    past = range(end - round(days * 86_400 / timing.window_s), end)
    asyncio.run(write_past(site, story, site.data_dir(donors[0]), past))
    shutil.copytree(site.data_dir(donors[0]), site.data_dir(donors[1]))
    shutil.copytree(site.data_dir(donors[0]), site.data_dir(empty))
    os.sync()
    size = sum(path.stat().st_size for path in site.data_dir(empty).rglob("*.db"))
    start_s = time.time() + warm.time_needed_s(site, story, 1) + BOOT_S + 5 + story.lead_in * timing.window_s
    with Field(folder, start_s) as field:
        field.warm(field.nodes)
        field.start_sensors(field.gateways)
        field.start_nodes(field.nodes)
        field.start_readers(20)
        field.wait_ready(field.nodes)
        field.kill_dark()
        sleep_until(field.story.at_s(3) - 4)
        start_s = time.time()
        field.kill_node(empty)
        shutil.rmtree(field.node_data(empty))
        field.start_node(heir)
        took_s, peak_mb, progress = asyncio.run(
            _follow(field, heir, {"heir": heir, "survivor": donors[0]}.get(kill))
        )
        field.start_node(empty)
        faults = field.records / record.FAULTS
        record.add_fault(
            faults,
            record.Fault(
                "catch-up", start_s, time.time() if replace else start_s, (empty,), recovered_s=time.time()
            ),
        )
        field.finish()
        wrong = asyncio.run(_wrong_windows(field, past, [heir, donors[0]]))
    verdict = checker.check(dataclasses.replace(checker.load(folder, [field.records], faults), older=True))
    wait_s, shown = verdict.kinds["catch-up"].wait_max_s, progress[:: max(1, len(progress) // 10)]
    return Result(gateways, len(past), size // 10**6, took_s, wait_s, peak_mb, shown, wrong, verdict)


def main(
    gateways: int = 80,
    days: float = 7,
    minutes: float = 5,
    seed: int = 0,
    replace: bool = False,
    kill: Literal["", "heir", "survivor"] = "",
    keep: Annotated[Path | None, typer.Option(help="A new folder to run in.")] = None,
) -> None:
    with tempfile.TemporaryDirectory(prefix="vicinal-catch-up-") as scratch:
        result = measure(keep or Path(scratch), gateways, days, minutes, seed, replace, kill)
    print(msgspec.json.encode(result).decode())
    raise typer.Exit(result.history.exit_code or int(result.catch_up_s is None or result.wrong_windows > 0))


if __name__ == "__main__":
    typer.run(main)
