"""The whole city starts after hours without power. The nodes fill in the missed windows beside live ones.

Usage: python benchmarks/recovery/gap.py [--gateways 800] [--hours 1] [--minutes 3] [--round-trip-ms 0]
"""

import os
import sys
import tempfile
import time
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import psutil
import typer

from vicinal.core.timing import Timing
from vicinal.live import warm
from vicinal.live.harness import BOOT_S
from vicinal.site.site import Site
from vicinal.storage.reader import BlockReader
from vicinal.testing.chaos import city
from vicinal.testing.chaos import history as record
from vicinal.testing.chaos.checkers import checker
from vicinal.testing.chaos.checkers.verdict import Verdict
from vicinal.testing.chaos.cluster import Cluster, Field, between
from vicinal.testing.chaos.packets import Shape, enter_own_network

SET_UP_S = 10
POLL_S = 2


class Result(msgspec.Struct):
    gateways: int
    missed: int
    filled: int
    """On the node that had fewest."""
    fill_s: float | None
    """From when the nodes were started."""
    live_wait_max_s: float | None
    """While they filled the gap."""
    core_s: dict[str, int]
    """Used meanwhile by each node, with its children."""
    history: Verdict


def measure(
    folder: Path, gateways: int, hours: float, minutes: float, seed: int = 0, round_trip_s: float = 0.0
) -> Result:
    timing = Timing()
    story = city.prepare(folder, gateways, minutes, seed, timing, history=30)
    set_up_s = SET_UP_S + warm.time_needed_s(Site.open(folder), story, 1)
    begin_s = time.time() + set_up_s + BOOT_S + story.lead_in * timing.window_s
    with Cluster(folder, shaped=True, start_s=begin_s) if round_trip_s else Field(folder, begin_s) as field:
        if isinstance(field, Cluster) and field.packets:
            field.packets.shape(between(field.nodes, field.nodes), Shape(delay_s=round_trip_s / 2))
        story, cell = field.story, field.cells[0].id
        past = msgspec.structs.replace(story, lead_in=story.lead_in + round(3600 * hours / timing.window_s))
        past.save(field.records)
        missed = range(timing.window_at(past.live_s), timing.window_at(story.live_s))
        stores = [str(field.node_data(node)) for node in field.nodes]
        warm.warm_cell(str(folder), past, cell, stores, stores, field.boot_s)
        field.start_sensors(field.gateways)
        field.start_readers(20)
        field.kill_dark()
        start_s = time.time()
        for node in field.nodes:
            field.start_node(node)
        readers, filled = [BlockReader(Path(store), cell) for store in stores], 0
        while filled < len(missed) and time.time() < story.end_s:
            time.sleep(POLL_S)
            filled = min(len(reader.serials(missed.start, missed.stop)) for reader in readers)
            print(f"{time.time() - start_s:.0f} s: {filled:,} of {len(missed):,}", file=sys.stderr)
        end_s, faults = time.time(), field.records / record.FAULTS
        core_s = {node: _core_s(psutil.Process(pid)) for node, pid in field.pids().nodes.items()}
        down = record.Fault("down", story.live_s, start_s, recovered_s=start_s, majority=False)
        record.add_fault(faults, down)
        record.add_fault(faults, record.Fault("gap", start_s, end_s, recovered_s=end_s))
        field.finish()
    verdict = checker.judge(folder, [field.records], faults)
    fill_s = round(end_s - start_s, 1) if filled == len(missed) else None
    return Result(gateways, len(missed), filled, fill_s, verdict.kinds["gap"].wait_max_s, core_s, verdict)


def _core_s(parent: psutil.Process) -> int:
    return round(sum(sum(each.cpu_times()[:2]) for each in [parent, *parent.children(recursive=True)]))


def main(
    gateways: int = 800,
    hours: float = 1,
    minutes: float = 3,
    seed: int = 0,
    round_trip_ms: Annotated[float, typer.Option(help="Between the nodes.")] = 0,
    keep: Annotated[Path | None, typer.Option(help="A new folder to run in.")] = None,
) -> None:
    if round_trip_ms:
        enter_own_network()
    with tempfile.TemporaryDirectory(prefix="vicinal-gap-") as scratch:
        result = measure(keep or Path(scratch), gateways, hours, minutes, seed, round_trip_ms / 1000)
    print(msgspec.json.encode(result).decode())
    raise typer.Exit(result.history.exit_code or int(result.fill_s is None))


if __name__ == "__main__":
    typer.run(main)
