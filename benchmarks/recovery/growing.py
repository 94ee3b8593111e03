"""`vicinal chaos` on a city of several cells, to which nodes are added and from which they are retired.

Usage: python benchmarks/recovery/growing.py [--nodes 3] [--cells 1] [--no-changes] [--fault KIND] [--seed 0]

Every fourth step changes the plan. The verdict goes to standard output, and the steps to standard error.
"""

import itertools
import os
import random
import sys
import tempfile
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import typer

from vicinal.chaos.faults.catalog import DECK
from vicinal.chaos.run import Trial, run
from vicinal.live.signals import interrupt_on_termination
from vicinal.synth.city import SENSORS_PER_GATEWAY

CHANGES = ("add-nodes", "retire-node", "kill-in-change", "recut", "retire-node", "kill-in-change")
FAULTS_BETWEEN = 3


def _steps(faults: list[str], changes: bool, seed: int) -> list[str]:
    chance, coming, steps = random.Random(seed), itertools.cycle(CHANGES), []
    for number, kind in enumerate(kind for _ in range(50) for kind in chance.sample(faults, len(faults))):
        steps += [next(coming), kind] if changes and number % FAULTS_BETWEEN == 0 else [kind]
    return steps


def main(
    gateways: int = 60,
    minutes: float = 8,
    seed: int = 0,
    window: int = 5,
    reads: Annotated[float, typer.Option(help="Recorded reads a second.")] = Trial.reads,
    nodes: Annotated[int, typer.Option(min=3, help="At the start.")] = 3,
    cells: Annotated[int, typer.Option(min=1, help="At the start, rounded as by `vicinal init`.")] = 1,
    changes: bool = True,
    fault: list[str] | None = None,
    keep: Annotated[Path | None, typer.Option(help="A new folder to run in.")] = None,
) -> None:
    interrupt_on_termination()
    steps, cell_sensors = _steps(fault or DECK, changes, seed), gateways * SENSORS_PER_GATEWAY // cells + 1
    trial = Trial(
        gateways,
        minutes,
        seed,
        reads,
        kinds=steps,
        window_s=window,
        history=40,
        nodes=nodes,
        cell_sensors=cell_sensors,
    )
    with tempfile.TemporaryDirectory(prefix="vicinal-growing-") as scratch:
        verdict = run(trial, (keep or Path(scratch)).absolute(), lambda line: print(line, file=sys.stderr))
    print(msgspec.json.encode(verdict).decode())
    raise typer.Exit(verdict.exit_code)


if __name__ == "__main__":
    typer.run(main)
