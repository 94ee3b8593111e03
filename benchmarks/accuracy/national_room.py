"""How much of a calm country's district scores for PM2.5 is room that the stated source could really use.

python -m benchmarks.accuracy.national_room [--seed 7730000] [--devices 3000 12000]

The *usable* room is what the narrowest stated source adds to a district's mean if it stands on a silent
sensor that is overdue. No live sensor could show it. Inverse squared distance works on the
changes since each sensor was heard, and gets its best half-width for a sensor, with hindsight.
"""

import argparse
import os

import numpy as np
from scipy.spatial import KDTree

from benchmarks.accuracy import national
from benchmarks.accuracy.cases import in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import KEPT_CONFIDENCE, play
from vicinal.core.bounds.events import strength
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kind
from vicinal.core.timing import Timing
from vicinal.estimator.plume.unseen import SLOW
from vicinal.recording.source import Source, window_range
from vicinal.replay.scoreboard import interval_score

NEIGHBOURS, SHORT = 8, 0.9


def by_district(source: Source, timing: Timing) -> np.ndarray:
    """(3, windows, districts): the usable room, inverse distance's error, and that error's scale."""
    city, dust = source.city, source.city.kind == Kind.PM25
    district, xy_m, found = city.district[dust], city.xy_m[dust], []
    size = np.bincount(district)
    pause_s = (city.period_s[dust] - 1) // timing.window_s * timing.window_s
    silent_s, offset = np.full(len(district), np.inf), np.zeros(len(district))
    for frame in source.windows(timing):
        truth = frame.truth[dust, 0]
        heard = ~(np.isnan(truth) | frame.dropped[dust, 0])
        silent_s = np.where(heard, 0, silent_s + timing.window_s)
        distance_m, near = KDTree(xy_m[heard]).query(xy_m, NEIGHBOURS + 1)
        weight = (distance_m > 0) / distance_m.clip(1) ** 2
        around = (weight * truth[heard][near]).sum(axis=1) / weight.sum(axis=1)
        error = np.bincount(district, np.where(heard, 0, truth - around - offset))
        offset = np.where(heard, truth - around, offset)
        overdue = np.bincount(district, silent_s > SLOW * pause_s) > 0
        room = np.where(overdue, strength(DEFAULT_KINDS[Kind.PM25]), 0)
        found.append(np.array([room, error, np.sqrt(np.bincount(district, ~heard))]) / size)
    return np.stack(found, axis=1)


def run(scenario: str, devices: int, window_s: int, seed: int) -> list:
    source = national.build(scenario, devices, national.MINUTES[window_s], seed)
    windows = window_range(source, timing := Timing(window_s, window_s))
    tape, _ = play(source, timing, windows, (KEPT_CONFIDENCE,))
    kept = tape.kept()
    scored = (kept["scope"] == 1) & (kept["kind"] == Kind.PM25) & np.isfinite(kept["truth"] + kept["mean"])
    window, row, truth, lo, hi = (kept[name][scored] for name in ("window", "row", "truth", "lo", "hi"))
    room, error, scale = by_district(source, timing)[:, window - windows.start, tape.numbering.owner[row]]
    ours = interval_score(lo, hi, truth, KEPT_CONFIDENCE).mean()
    halves = np.geomspace(0.5, 100, 200)[:, None] * scale
    theirs = interval_score(-halves, halves, error, KEPT_CONFIDENCE).mean(axis=1).min()
    figures = ours, theirs, room.mean(), room.mean() / ours, (room.mean() + theirs) / ours
    short = f"{np.mean(hi - kept['mean'][scored] < SHORT * room):.1%}"
    return [scenario, devices, window_s, f"{len(row):,}", *(f"{each:.3g}" for each in figures), short]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=7_730_000)
    parser.add_argument("--devices", type=int, nargs="+", default=[3000, 12_000])
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    plans = [("usual", 300), ("usual", 60), ("between", 60)]
    cases = [(scenario, devices, window_s) for devices in options.devices for scenario, window_s in plans]
    rows = in_parallel(run, [(*case, seed) for seed, case in enumerate(cases, options.seed)], options.jobs)
    head = ["Scenario", "Devices", "Window, s", "Results", "Score", "Inverse distance's", "Usable room"]
    show(
        "Districts' PM2.5 at 0.95",
        [*head, "Its share", "With inverse distance's score", f"Bounds with under {SHORT} of it"],
        rows,
    )
