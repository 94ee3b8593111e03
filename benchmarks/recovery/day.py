"""Some of a city's gateways return with a long backlog, while an observer times the live windows.

Usage: python benchmarks/recovery/day.py [--gateways 800] [--returning 60] [--hours 24] [--stagger 0]
Each node gets two cores. Every window of the backlog repeats one window's readings and estimates.
"""

import asyncio
import os
import tempfile
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import typer

from vicinal.core.process import usable_cores
from vicinal.core.reports.report import decode_report
from vicinal.gateway.clock import Clock
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.live import harness
from vicinal.live.scenario import Scene
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import SPAN, Value
from vicinal.results import codec
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore
from vicinal.testing.bench.city import MeasuredCity
from vicinal.testing.bench.costs import Costs
from vicinal.testing.bench.outcome import Records, gather
from vicinal.testing.bench.run import LOSS, share_cores

HISTORY, LEARNING_WINDOWS = 20, 8
SET_UP_S, SET_UP_WINDOW_S = 40, 0.006


def publish_without(live: MeasuredCity, returning: list[str], owed: range) -> None:
    """Writes the blocks that the nodes published meanwhile, and the returning gateways' spools."""
    cell = live.cells[0].id
    layout = live.site.layout(cell, None)
    city, publisher, scene = layout.city, Publisher(layout, []), Scene(live.story, layout.city, 0, 0)
    closers = [
        Aggregator(city.roster(at), layout.timing, layout.kinds) for at in range(len(city.gateway_ids))
    ]
    for window in range(owed.stop - LEARNING_WINDOWS, owed.stop + 1):
        truth = scene.truth(window)
        made = [closer.close(window, truth[at]) for closer, at in zip(closers, city.members, strict=True)]
        reports = dict(zip(city.gateway_ids, made, strict=True))
        sent = [body for name, body in reports.items() if window < owed.stop or name not in returning]
        parts = publisher.build(window, None, sent, [])
        publisher.absorb(window, *parts, [])
        publisher.learn()
    summary, small = codec.decode_summary(parts[0]), Publisher(layout, []).first(0, [], [], overloaded=True)
    values = [
        Value(
            window, 1, b"", codec.encode(replace(small, summary=replace(summary, window=window)))[0], parts[1]
        )
        for window in owed
    ]
    asyncio.run(commit(live, values))
    for name in returning:
        spool, report = Spool(live.gateway_data(name), Notices(name)), decode_report(reports[name])
        origin = Clock().origin
        for window in owed:
            spool.add(
                window, origin, msgspec.msgpack.encode(msgspec.structs.replace(report, window=window)), b""
            )


async def commit(live: MeasuredCity, values: list[Value]) -> None:
    for node in live.nodes:
        store = await SqliteStore.open(live.node_data(node), live.cells[0].id)
        for at in range(0, len(values), SPAN):
            await store.commit(values[at : at + SPAN])
        await store.close()


def inexact(live: MeasuredCity, owed: list[int]) -> list[int]:
    """Those from the first window on that still has a silent gateway, on the last node."""
    with closing(BlockReader(live.node_data(live.nodes[-1]), live.cells[0].id)) as reader:
        for at, window in enumerate(owed):
            [(_, _, summary)] = reader.summaries(window, window + 1)
            if len(codec.decode_summary(summary).silent_gateways):
                return owed[at:]
    return []


def measure(
    folder: Path, gateways: int, returning: int, hours: float, stagger_s: float, minutes: float
) -> dict:
    story = harness.prepare(folder, gateways, minutes, history=HISTORY, loss=LOSS)
    away, backlog = list(story.dark[:returning]), round(3600 * hours / story.timing.window_s)
    msgspec.structs.replace(story, dark=(), late=()).save(folder)
    with MeasuredCity(folder, time.time() + SET_UP_S + SET_UP_WINDOW_S * backlog + harness.LEAD_IN_S) as live:
        story, drained_s = live.story, []
        end = story.timing.window_at(story.live_s) - HISTORY
        publish_without(live, away, range(end - backlog, end))
        owed = list(range(end - backlog, end))
        node_cores, load_cores = share_cores(live.nodes, 2, usable_cores())
        live.warm(live.nodes)
        live.hold_uplinks(away)
        live.start_light(live.gateways, cores=load_cores)
        live.start_nodes(live.nodes, node_cores)
        live.start_clients(20, load_cores)
        back_s = story.at_s(1) + 3
        for at, name in enumerate(away):
            live.agenda.add(back_s + stagger_s * at / len(away), live.release_uplinks, [name])

        def look() -> None:
            owed[:] = inexact(live, owed)
            drained_s.extend([] if owed else [time.time() - back_s])

        for at_s in range(back_s + 2, story.end_s, 5):
            live.agenda.add(at_s, look)
        with Costs(live, live.nodes) as costs:
            live.play()
        live.kill_gateways(live.gateways)
        live.score()
        outcome = msgspec.to_builtins(gather([Records.load(live.records)], story))
    figures = {name: outcome[name] for name in ("wait_p50_s", "wait_max_s", "broken")}
    figures["central_core_s_per_window"] = costs.central().core_s_per_window
    return {"reports": backlog * len(away), "exact_after_s": min(drained_s, default=None), **figures}


def main(
    gateways: int = 800,
    returning: int = 60,
    hours: float = 24,
    stagger: Annotated[
        float, typer.Option(help="Seconds from the first gateway's return to the last's.")
    ] = 0,
    minutes: float = 11,
    keep: Annotated[Path | None, typer.Option(help="A new folder to run in.")] = None,
) -> None:
    with tempfile.TemporaryDirectory(prefix="vicinal-day-") as scratch:
        result = measure(keep or Path(scratch), gateways, returning, hours, stagger, minutes)
    print(msgspec.json.encode(result).decode())
    raise typer.Exit(int(result["exact_after_s"] is None or bool(result["broken"])))


if __name__ == "__main__":
    typer.run(main)
