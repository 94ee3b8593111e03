"""Runs `vicinal bench --light`, and says where in a window the slow reads of newest values fall.

python benchmarks/api/tail.py [--reads 10000] [--minutes 1] [--history 60]
"""

import argparse
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from vicinal.live import harness
from vicinal.testing.bench import run as bench
from vicinal.testing.readers import load_generator

PHASES_S = [0, 0.1, 0.2, 0.3, 0.4, 0.6, 0.8, 1, 1.5, 2, 2.5, 3, 4, 6, 8, 10]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reads", type=int, default=10_000)
    parser.add_argument("--minutes", type=float, default=1)
    parser.add_argument("--history", type=int, default=harness.HISTORY)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        trial = bench.Trial(minutes=options.minutes, reads=options.reads, history=options.history, light=True)
        result = bench.run(trial, Path(folder))
        files = Path(folder).rglob(f"*.{load_generator.TALLY}")
        tallies = [msgspec.msgpack.decode(file.read_bytes(), type=load_generator.Tally) for file in files]
    outcome, central = result.outcome, result.central
    print(f"{options.reads}/s: {central.core_s_per_window:.2f} core-s a window, {central.memory_mb:.0f} MB")
    print("core-s by process", *(usage.core_s_by_process[:5] for usage in central.nodes.values()))
    print("waits", result.flat()["wait_by_window_s"], "broken", outcome.broken)
    for kind, reads in outcome.reads.items():
        times = reads.latency
        print(f"{kind} p50 {times.p50_s:.4f} p99 {times.p99_s:.4f} lost {reads.refused}+{reads.failed}")
    if tallies:
        due_s = np.concatenate([tally.dues_s["district"] for tally in tallies])
        ms = 1000 * np.concatenate([tally.latencies_s["district"] for tally in tallies])
        phase = np.digitize(due_s % trial.window_s, PHASES_S) - 1
        tails = (f"{PHASES_S[at]}:{np.percentile(ms[phase == at], 99):.0f}" for at in np.unique(phase))
        print("p99 ms by seconds since the close", *tails, f"| sent late by {outcome.read_lag_s_max:.3f} s")


if __name__ == "__main__":
    main()
