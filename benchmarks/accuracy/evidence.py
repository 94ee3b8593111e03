"""Checks that bounds follow the evidence: depth, age, and when results are unknown.

python -m benchmarks.accuracy.evidence [--seed 11000] [--runs 3]
"""

import argparse
import itertools
import os

import numpy as np
from scipy.spatial import KDTree

from benchmarks.accuracy.cases import TIMING, in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import KEPT_CONFIDENCE, play
from vicinal.core.quantities.kinds import Kind
from vicinal.recording.source import window_range
from vicinal.replay.scoreboard import SILENT
from vicinal.synth.city import REMOTE_DISTRICT
from vicinal.synth.scenarios import build

GATEWAYS = {"substation": 400, "blackout": 200}
DEPTHS_M = (0, 150, 300, 600, 5000)
AGES_S = (0, 10, 30, 60, 180, 360, 720, 1080)
KINDS = [kind.label for kind in Kind]


def measure(name: str, seed: int) -> dict[str, np.ndarray]:
    source = build(name, GATEWAYS[name], 30, seed)
    tape, _ = play(source, TIMING, window_range(source, TIMING), (KEPT_CONFIDENCE,))
    kept, city = tape.kept(), source.city
    owner, is_sensor = tape.numbering.owner[kept["row"]], kept["scope"] == 0
    dark, depth_m = np.isin(np.arange(len(city)), owner[is_sensor]), np.zeros(len(city))
    for kind in Kind:
        mine = city.kind == kind
        depth_m[mine] = KDTree(city.xy_m[mine & ~dark]).query(city.xy_m[mine])[0]
    kept |= {
        "width": kept["hi"] - kept["lo"],
        "depth_m": depth_m[owner],
        "age_s": (kept["window"] - kept["window"].min()) * TIMING.window_s,
        "remote": np.where(is_sensor, city.district[owner], owner) == city.district_index[REMOTE_DISTRICT],
    }
    return kept


def pooled(runs: list[dict]) -> dict[str, np.ndarray]:
    return {name: np.concatenate([run[name] for run in runs]) for name in runs[0]}


def bands(kept: dict, by: str, edges: tuple[int, ...]) -> list[tuple[str, np.ndarray]]:
    found = [
        (f"{low} to {high}", (low <= kept[by]) & (kept[by] < high)) for low, high in itertools.pairwise(edges)
    ]
    return [(name, band) for name, band in found if band.any()]


def show_widths(kept: dict, by: str, edges: tuple[int, ...]) -> None:
    sensors = [(kept["scope"] == 0) & (kept["kind"] == kind) for kind in Kind]
    rows = [
        [name, *(f"{np.nanmedian(kept['width'][band & each]):.3g}" for each in sensors)]
        for name, band in bands(kept, by, edges)
    ]
    show(f"Median width of sensors' bounds by {by}", [by, *KINDS], rows)


def share_unknown(kept: dict, chosen: np.ndarray) -> str:
    return f"{np.isnan(kept['mean'][chosen]).mean():.1%} of {chosen.sum():,}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=11_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    runs = in_parallel(measure, itertools.product(GATEWAYS, seeds), arguments.jobs)
    calm, blackout = (pooled(runs[at : at + len(seeds)]) for at in range(0, len(runs), len(seeds)))
    show_widths(calm, "depth_m", DEPTHS_M)
    show_widths(calm, "age_s", AGES_S)
    district, silent = calm["scope"] == 1, calm["marks"] & SILENT > 0
    groups = {"sensors": ~district, "districts with live sensors": district & ~silent}
    show(
        "Unknown in a calm outage",
        ["Results", "Unknown"],
        [[k, share_unknown(calm, v)] for k, v in groups.items()],
    )
    dark = blackout["remote"] & (blackout["scope"] == 1) & (blackout["marks"] & SILENT > 0)
    remote = [dark & (blackout["kind"] == kind) for kind in Kind]
    rows = [
        [name, *(share_unknown(blackout, band & each) for each in remote)]
        for name, band in bands(blackout, "age_s", AGES_S)
    ]
    show("The remote district is unknown, in a blackout", ["age_s", *KINDS], rows)


if __name__ == "__main__":
    main()
