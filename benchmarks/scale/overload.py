"""Starves three nodes of CPU, gives it back, and checks every answer once the backlog has drained.

    python benchmarks/scale/overload.py NEW_FOLDER

Each node has a core. While starved, they all share one with some busy loops. It needs Linux and five cores.
With `--loops 0 --rivals N --kill` they are instead always near their limit, and a node's death passes that.
"""

import os
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import typer

from vicinal.live.harness import prepare, usable_cores
from vicinal.live.signals import interrupt_on_termination
from vicinal.site.site import Site
from vicinal.testing.bench import tape
from vicinal.testing.bench.city import MeasuredCity
from vicinal.testing.bench.outcome import Records, gather, gather_fed, gather_stored
from vicinal.testing.bench.run import LOSS, share_cores
from vicinal.testing.readers.log import load_body, load_reads

FIRST_STARVED = 2
LEAD_IN_S = 30
COUNTED = {"overloaded": pc.field("reason") == "overloaded", "unheard": pc.field("observed") == 0}


def move(live: MeasuredCity, cores: Mapping[str, Sequence[int]]) -> None:
    for node, pid in live.pids().nodes.items():
        for process in (main := psutil.Process(pid)), *main.children(recursive=True):
            with suppress(psutil.Error, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, cores[node])


def starve(live: MeasuredCity, core: Sequence[int], loops: int, starving: ExitStack) -> None:
    move(live, dict.fromkeys(live.nodes, core))
    crowd(core, loops, starving)


def crowd(core: Sequence[int], loops: int, starving: ExitStack) -> None:
    for _ in range(loops):
        loop = subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True)
        starving.callback(starving.enter_context(loop).kill)
        os.sched_setaffinity(loop.pid, core)


def count_answers(live: MeasuredCity) -> dict[int, Counter[str]]:
    """By window: the `COUNTED` sensors in the first answer, and in the last."""
    counts: dict[int, Counter[str]] = defaultdict(Counter)
    for cell in live.cells:
        reads = [read for read in load_reads(live.records / cell.id) if read.whole]
        for when, order in ("first", reads[::-1]), ("last", reads):
            for window, read in {each.windows[0]: each for each in order}.items():
                table = pa.ipc.open_stream(load_body(live.records / cell.id, read)).read_all()
                for name, test in COUNTED.items():
                    counts[window][f"{name} {when}"] += len(table.filter(test & (pc.field("stat") == "avg")))
    return counts


def main(
    folder: Path,
    gateways: int = 3_000,
    sensors_per_gateway: int = 50,
    minutes: float = 3.5,
    starved: Annotated[int, typer.Option(help="For how many windows.")] = 7,
    loops: Annotated[int, typer.Option(help="Busy loops that share the one core.")] = 12,
    kill: Annotated[bool, typer.Option(help="Also kill a node halfway, until the cores are back.")] = False,
    rivals: Annotated[int, typer.Option(help="Busy loops on each node's own core, until the drain.")] = 0,
    drain: Annotated[int, typer.Option(help="Windows that pass before the last answers are read.")] = 0,
) -> None:
    interrupt_on_termination()
    options = {"history": 0, "lead_in_s": LEAD_IN_S, "loss": LOSS, "light": True}
    story = prepare(folder, gateways, minutes, sensors_per_gateway=sensors_per_gateway, **options)
    msgspec.structs.replace(story, drain=drain).save(folder)
    tape.record(folder, sorted(Site.open(folder).plans[0].city.gateway_ids), len(usable_cores()))
    with MeasuredCity(folder) as live, ExitStack() as starving, ExitStack() as crowding:
        story, first = live.story, live.nodes[0]
        own, others = share_cores(live.nodes, 1, usable_cores())
        live.start_light(live.gateways, others)
        live.start_nodes(live.nodes, own)
        live.start_clients(50, others)
        live.wait_ready(live.nodes)
        end_s = story.at_s(FIRST_STARVED + starved)
        for core in own.values():
            live.agenda.add(story.start_s, crowd, core, rivals, crowding)
        live.agenda.add(story.end_s + 10, crowding.close)
        if loops:
            live.agenda.add(story.at_s(FIRST_STARVED) + 5, starve, live, own[first], loops, starving)
            live.agenda.add(end_s + 5, starving.close)
            live.agenda.add(end_s + 5, move, live, own)
        if kill:
            live.agenda.add(story.at_s(FIRST_STARVED + starved // 2) + 3, live.kill_node, first)
            live.agenda.add(end_s + 6, live.restart_node, first)
        live.play()
        ended = live.unasked_endings()
        live.kill_gateways(live.gateways)
        live.score()
        outcome, counts = gather([Records.load(live.records)], story), count_answers(live)
        stored = gather_stored(live.records, story)
        for number, (window, wait_s) in enumerate(zip(story.measured, outcome.wait_by_window_s, strict=True)):
            figures = ", ".join(f"{name} {count}" for name, count in sorted(counts[window].items()))
            print(f"{number}: wait {wait_s:.1f} s, all acknowledged {stored[number]:.1f} s, {figures}")
        print(f"{outcome.results:,} results, {gather_fed(live.records)}")
        print(*(outcome.broken + ended or ["No promise was broken."]), sep="\n")


if __name__ == "__main__":
    typer.run(main)
