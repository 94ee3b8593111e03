"""Runs one of the standard trials of `vicinal bench`, and prints its main figures as JSON.

A city's reports are recorded once, in `--scratch`, so later runs start sooner, even those of other commits.
"""

import os
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import typer

from vicinal.live.signals import interrupt_on_termination
from vicinal.testing.bench.fault import Fault, Transport
from vicinal.testing.bench.run import Trial, run

TRIALS = {
    "small": Trial(800),
    "medium": Trial(6_000, history=12),
    "million": Trial(20_000, history=12),
    "million-and-kill": Trial(20_000, history=12, fault=Fault.KILL),
    "flapping-million": Trial(20_000, history=12, flap=0.025, aged=True),
    "two-million": Trial(40_000, history=0, fault=Fault.KILL),
    "many": Trial(50_000, history=0, fault=Fault.KILL, sensors_per_gateway=8),
    "storm": Trial(50_000, history=0, fault=Fault.RECONNECT, sensors_per_gateway=8),
    "storm-and-kill": Trial(50_000, history=0, fault=Fault.KILL, sensors_per_gateway=8, storm=True),
}
FIGURES = (
    "central_core_s_per_window intake_core_s_per_window wait_p50_s wait_max_s wait_by_window_s "
    "stored_by_window_s recovered_s overloaded unheard_share unknown_share unknown_by_reason coverage_min "
    "read_p99_s fed gateways_cores history_windows memory_mb core_s_by_module results broken"
)
BROKEN_CHARACTERS = 100


def main(
    name: Annotated[str, typer.Argument(help=f"One of {', '.join(TRIALS)}.")],
    scratch: Annotated[Path, typer.Option(help="Where the recorded reports are kept.")],
    minutes: float = 1.5,
    gateways: Annotated[int | None, typer.Option(help="In place of the trial's own number.")] = None,
    cores: Annotated[int, typer.Option(help="For each node.")] = 2,
    transport: Transport = Transport.AUTO,
    keep: Annotated[Path | None, typer.Option(help="Run in this new folder, and keep it.")] = None,
) -> None:
    interrupt_on_termination()
    trial = TRIALS[name]
    trial = replace(trial, gateways=gateways or trial.gateways, minutes=minutes, cores=cores, light=True)
    trial = replace(trial, transport=transport)
    with tempfile.TemporaryDirectory() as folder:
        result = run(
            trial, keep or Path(folder), tapes=scratch / f"{trial.gateways}x{trial.sensors_per_gateway}"
        )
    flat = result.flat()
    flat["broken"] = [text[:BROKEN_CHARACTERS] for text in flat["broken"]]
    flat["gateways_cores"] = round(result.gateway.core_share * result.gateway.gateways, 1)
    nodes, windows = result.central.nodes.values(), len(result.outcome.wait_by_window_s)
    flat["memory_mb"] = [round(usage.memory_mb_max) for usage in nodes]
    spent = sum((Counter(usage.core_s_by_module) for usage in nodes), Counter())
    flat["core_s_by_module"] = {module: round(core_s / windows, 2) for module, core_s in spent.items()}
    print(msgspec.json.encode({each: flat[each] for each in FIGURES.split()}).decode())


if __name__ == "__main__":
    typer.run(main)
