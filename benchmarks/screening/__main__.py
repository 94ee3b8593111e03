"""Scores the screen on synthetic cities with faults, and counts its flags on real recordings.

python -m benchmarks.screening [--seeds 1 2 3] [--gateways 400] [--real FOLDER ...]
"""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from benchmarks.screening.faults import EXTENTS, LIES, inject
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.source import Source
from vicinal.screening.screen import Screen
from vicinal.synth.scenarios import build

SCENARIOS = ("calm", "front", "upwind", "inside")
PERIOD_S = {"aqi36": 3600, "dublin-noise": 3600, "intel-lab": 30}

Method = Callable[[Layout, np.ndarray], np.ndarray]


def flags(layout: Layout, means: np.ndarray) -> np.ndarray:
    """(windows, sensors): which readings are suspect."""
    screen, none, suspect = Screen(layout), np.zeros(means.shape[1], bool), np.zeros(means.shape, bool)
    for window, values in enumerate(means):
        standing = screen.judge(window, values, none, none, values == values)
        screen.memory.observe(window, values, standing)
        suspect[window, standing.sensor] = standing.cause > 0
    return suspect & (means == means)


def window_means(source: Source, timing: Timing) -> np.ndarray:
    return np.array([frame.truth.mean(axis=1) for frame in source.windows(timing)], np.float32)


def synthetic(methods: dict[str, Method], seeds: list[int], gateways: int) -> None:
    groups = len(LIES) * len(EXTENTS) + 1
    counts, cost_s = np.zeros((len(methods), 2, 3, groups)), np.zeros((len(methods), 2))
    for seed in seeds:
        scenario = build(SCENARIOS[seed % len(SCENARIOS)], gateways, 30, seed)
        city = scenario.city
        read, which = inject(city, window_means(scenario, Timing()), np.random.default_rng(seed))
        cell = (city.kind * np.int64(groups) + which + 1).ravel()
        for place, method in enumerate(methods.values()):
            began = time.process_time()
            suspect = method(Layout(city, len(city)), read)
            cost_s[place] += time.process_time() - began, read.size / 40_000
            counts[place] += np.reshape(
                [np.bincount(cell, w, 3 * groups) for w in (suspect.ravel(), None)], (2, 3, -1)
            )
    for name, (found, total), cost in zip(methods, counts, cost_s, strict=True):
        print(f"\n{name}: {1000 * cost[0] / cost[1]:.1f} ms a window of 40,000 sensors")
        print("| % | false flags | all missed |", " | ".join([*LIES, *EXTENTS]), "|")
        missed = 100 - 100 * (found[:, 1:] / total[:, 1:]).reshape(3, len(LIES), -1)
        for kind, label in enumerate(("temperature", "pm25", "noise")):
            cells = [missed[kind].mean(), *missed[kind].mean(axis=1), *missed[kind].mean(axis=0)]
            print(
                f"| {label} | {100 * found[kind, 0] / total[kind, 0]:.3f} |",
                " | ".join(f"{c:.0f}" for c in cells),
                "|",
            )


def real(methods: dict[str, Method], folder: Path) -> None:
    recording, timing = Recording.open(folder), Timing(*[PERIOD_S[folder.name]] * 2)
    means, layout = window_means(recording, timing), Layout(recording.city, len(recording.city), timing)
    found = ", ".join(f"{name} {method(layout, means).sum()}" for name, method in methods.items())
    print(f"{folder.name}: of {np.isfinite(means).sum():,} readings, flagged by {found}")


def main(methods: dict[str, Method]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="*", default=[100, 101, 102, 103])
    parser.add_argument("--gateways", type=int, default=400)
    parser.add_argument("--real", type=Path, nargs="*", default=[])
    arguments = parser.parse_args()
    if arguments.seeds:
        synthetic(methods, arguments.seeds, arguments.gateways)
    for folder in arguments.real:
        real(methods, folder)


if __name__ == "__main__":
    main({"vicinal": flags})
