"""Chooses each peer's set-up on development seeds of the first generator.

python -m benchmarks.accuracy.peers.tuning [--jobs 8]

A set-up's figure is its interval score at its best widening: a geometric mean over scenarios and scopes.
"""

import argparse
import itertools
from collections import defaultdict

import numpy as np

from benchmarks.accuracy import cases
from benchmarks.accuracy.peers.predict import predictions
from benchmarks.accuracy.peers.task import Setup, heard_means
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.widening import Bounds
from vicinal.core.quantities.kinds import Kind
from vicinal.replay.scoring.truth import ResultNumbering

SCENARIOS = ("substation", "front", "scattered", "upwind", "faulty", "blackout", "inside")
SPANS = [(1, 0), (1, 0.25), (1, 1), (1, 3), (6, 1), (200, 0)]
OPTIONS = {
    "last_value": [{}],
    "inverse_distance": [{"power": 2.0}, {"power": 3.0}, {"power": 4.0}],
    "pykrige": [{"variogram": "exponential"}, {"variogram": "spherical"}],
    "gpboost": [{"shape": 0.5}, {"shape": 1.5}],
}


def candidates(kind: Kind):
    """The two slow methods try fewer spans."""
    for method, options in OPTIONS.items():
        spans = SPANS if method in ("last_value", "inverse_distance") else [(1, 1), (200, 0)]
        for span, log, option in itertools.product(spans, {False, kind == Kind.PM25}, options):
            yield method, Setup(*span, log), option


def trial(case: cases.Case) -> dict:
    source, found = case.source(), defaultdict(list)
    numbering, means = ResultNumbering(source.city, cases.TIMING), heard_means(source)
    windows = cases.compared_windows(case, source)[case.seed % 3 :: 3]
    for step, frame in enumerate(source.windows(cases.TIMING)):
        for kind in Kind if frame.window in windows else ():
            truth = numbering.truth(frame).value
            for method, setup, option in candidates(kind):
                row, *bound = predictions(numbering, means[: step + 1], kind, method, setup, option).T
                row = row.astype(int)
                for scope in (0, 1):
                    table = np.stack([truth[row], *bound])[:, numbering.scope[row] == scope]
                    found[kind.label, method, f"{setup} {option}", case.scenario, scope].append(table)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=8)
    plan = [(cases.Case("synth", name, 200, 30, 2000 + at),) for at, name in enumerate(SCENARIOS * 2)]
    pooled, scores = defaultdict(list), defaultdict(list)
    for found in cases.in_parallel(trial, plan, parser.parse_args().jobs):
        for key, tables in found.items():
            pooled[key] += tables
    for key, tables in pooled.items():
        bounds = Bounds(*np.hstack(tables))
        scores[key[:3]].append(np.log(bounds.scores(bounds.best_factor()).mean()))
    rows = sorted((*key[:2], round(float(np.exp(np.mean(logs))), 3), key[2]) for key, logs in scores.items())
    show("Set-ups, best first", ["Kind", "Method", "Score", "Set-up"], rows)


if __name__ == "__main__":
    main()
