"""Runs that each leave one file in a folder, and can be shared between machines."""

import argparse
import os
from collections.abc import Callable
from pathlib import Path

from benchmarks.accuracy.cases import in_parallel


def parser(description: str, rounds: int, seed: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="runs already there are skipped, and all are reported")
    parser.add_argument("--rounds", type=int, default=rounds, help="runs of each scenario")
    parser.add_argument("--seed", type=int, default=seed, help="of the first run")
    parser.add_argument("--shard", default="1/1", help="K/N: only the Kth of N equal shares")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    return parser


def run_missing(run: Callable, scenarios: list[tuple], suffix: str, arguments: argparse.Namespace) -> None:
    """Calls `run(path, *scenario, seed)`."""
    cases = [(*each, seed) for seed, each in enumerate(scenarios * arguments.rounds, arguments.seed)]
    tasks = [(arguments.folder / ("-".join(map(str, case)) + suffix), *case) for case in cases]
    shard, shards = map(int, arguments.shard.split("/"))
    arguments.folder.mkdir(parents=True, exist_ok=True)
    in_parallel(run, [task for task in tasks[shard - 1 :: shards] if not task[0].exists()], arguments.jobs)
