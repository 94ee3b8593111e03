"""Coverage and scores in small networks whose sensors each send once in 30 s to 5 minutes, on a 10 s site.

python -m benchmarks.accuracy.turns [--seed 940000] [--runs 32]

Each run keeps 16 to 100 sensors of each kind from a town of 24 gateways, with its weather and its outage.
"""

import argparse
import os
from collections import defaultdict

import numpy as np

from benchmarks.accuracy.cases import BUILDERS, TIMING, in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.estimator.runs import Run, reduce
from benchmarks.estimator.trial import CHANNELS, CONFIDENCES, records, summarise
from vicinal.core.settings.layout import Layout
from vicinal.estimator.engine import Estimator

STORIES = [
    *[(generator, scenario) for generator in BUILDERS for scenario in ("substation", "front")],
    *[("synth", "upwind"), ("synth", "smoke"), ("heldout", "plume")],
]
SENSORS, PERIODS = (16, 36, 64, 100), (3, 6, 12, 30)


def thinned(seed: int) -> Run:
    rng, (generator, scenario) = np.random.default_rng(seed), STORIES[seed % len(STORIES)]
    whole = reduce(BUILDERS[generator](scenario, 24, 30, seed), TIMING)
    city, sensors, period = whole.layout.city, rng.choice(SENSORS), rng.choice(PERIODS)
    kept = np.sort([rng.permutation(np.flatnonzero(city.kind == kind))[:sensors] for kind in range(3)], None)
    waiting = (np.arange(len(whole.mean))[:, None] + rng.integers(period, size=len(kept))) % period > 0
    layout = Layout(city.take(kept), len(kept), TIMING)
    return Run(layout, whole.first, whole.mean[:, kept], whole.leq[:, kept], whole.silent[:, kept] | waiting)


def trial(seed: int) -> dict[tuple[str, str], dict]:
    run, found = thinned(seed), defaultdict(list)
    estimator = Estimator(run.layout)
    for step in range(len(run.mean)):
        seen = run.observations(step)
        for scope, *columns in records(run, step, estimator.estimate(run.first + step, seen)):
            found[scope].append(columns)
        estimator.observe(run.first + step, seen)
        estimator.learn()
    scores = {}
    for scope, parts in found.items():
        channel, *rest = map(np.concatenate, zip(*parts, strict=True))
        for each, name in enumerate(CHANNELS):
            scores[scope, name] = summarise(*(column[channel == each] for column in rest))
    return scores


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=940_000)
    parser.add_argument("--runs", type=int, default=32)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.runs)
    runs, rows = in_parallel(trial, [(seed,) for seed in seeds], options.jobs), []
    for key in runs[0]:
        coverage = np.array([run[key]["coverage"] for run in runs])
        missed = (coverage < CONFIDENCES - 0.02).any(axis=1)
        means = [f"{np.exp(np.mean(np.log([run[key][x] for run in runs]))):.3g}" for x in ("score", "mae")]
        unknown = f"{np.mean([run[key]['unknown'] for run in runs]):.0%}"
        worst, which = f"{coverage[:, 2].min():.1%}", " ".join(map(str, np.array(seeds)[missed]))
        rows.append([" ".join(key), str((~missed).sum()), worst, *means, unknown, which])
    names = ["Result", "Runs that hold", "Least at 0.95", "Score", "Error", "Unknown", "Seeds that miss"]
    show(f"{len(runs)} runs", names, rows)
