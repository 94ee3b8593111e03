"""Stores the peers' 95% bounds for a campaign's compared runs. They do not depend on the estimator.

python -m benchmarks.accuracy.peers.predict PEERS [--generator heldout] [--shard 1/4]
"""

import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from benchmarks.accuracy import cases
from benchmarks.accuracy.peers.methods import METHODS
from benchmarks.accuracy.peers.oracle import oracle
from benchmarks.accuracy.peers.task import Setup, heard_means, tasks
from benchmarks.accuracy.tape import KEPT_CONFIDENCE
from vicinal.core.bounds.spread import normal_half_width
from vicinal.core.quantities.kinds import Kind
from vicinal.replay.scoring.truth import ResultNumbering

Z = normal_half_width(KEPT_CONFIDENCE)
SETUPS = {
    "last_value": [(Setup(1, 0), {}), (Setup(1, 0, True), {}), (Setup(1, 3), {})],
    "inverse_distance": [
        (Setup(1, 1), {"power": 4.0}),
        (Setup(1, 3, True), {"power": 4.0}),
        (Setup(1, 1), {"power": 3.0}),
    ],
    "pykrige": [
        (Setup(1, 1), {}),
        (Setup(200, 0, True), {"variogram": "spherical"}),
        (Setup(1, 1), {"variogram": "spherical"}),
    ],
    "gpboost": [(Setup(200, 0), {}), (Setup(200, 0, True), {}), (Setup(1, 1), {"shape": 1.5})],
}
"""For each kind, the set-up and options that scored best in `tuning`."""


def predictions(
    numbering: ResultNumbering, history: np.ndarray, kind: int, method: str, setup: Setup, options: dict
):
    def parts() -> Iterator[tuple[np.ndarray, ...]]:
        for task in tasks(numbering.city, history, kind, setup):
            mean, covariance = METHODS[method](task, **options)
            yield task.targets, task.level + mean, covariance

    return results(numbering, history[-1], kind, setup, parts())


def results(
    numbering: ResultNumbering, heard: np.ndarray, kind: int, setup: Setup, parts: Iterable
) -> np.ndarray:
    """(results, 4): row, mean, lo and hi of the silent sensors and of their districts."""
    city, found = numbering.city, []
    value, variance = heard.copy(), np.zeros(len(city.district_ids))
    for targets, centre, covariance in parts:
        sd = np.sqrt(np.diag(covariance))
        bound = setup.back(centre - Z * sd), setup.back(centre + Z * sd)
        found.append(np.column_stack([numbering.row_of(0, targets, kind), setup.back(centre), *bound]))
        middle = centre + setup.log * sd**2 / 2
        value[targets], slope = setup.back(middle), np.exp(middle) if setup.log else 1
        weights = (np.arange(len(variance))[:, None] == city.district[targets]) * slope
        variance += (weights @ covariance * weights).sum(axis=1)
    districts, mine = np.flatnonzero(variance), city.kind == kind
    rows = numbering.row_of(1, districts, kind)
    mean = np.bincount(city.district[mine], value[mine])[districts] / numbering.size[rows]
    half = Z * np.sqrt(variance[districts]) / numbering.size[rows]
    return np.vstack([*found, np.column_stack([rows, mean, mean - half, mean + half])])


def run(case: cases.Case, path: Path) -> None:
    began_s, source, found = time.process_time(), case.source(), defaultdict(list)
    numbering, means = ResultNumbering(source.city, cases.TIMING), heard_means(source)
    for window in cases.compared_windows(case, source):
        history = means[: window - cases.TIMING.window_at(source.start_s) + 1]
        for kind in Kind:
            tables = {
                name: predictions(numbering, history, kind, name, *SETUPS[name][kind]) for name in METHODS
            }
            if case.scenario == "gaussian":
                known = [oracle(source.world, history, kind)]
                tables["oracle"] = results(numbering, history[-1], kind, Setup(0, 0), known)
            for name, table in tables.items():
                found[name].append(np.column_stack([np.full(len(table), window), table]))
    np.savez(path, **{name: np.vstack(tables) for name, tables in found.items()})
    print(f"{case.name}: {time.process_time() - began_s:.0f} core-s", flush=True)


if __name__ == "__main__":
    arguments = cases.parser(__doc__).parse_args()
    compared = [(case, path) for case, path in cases.chosen(arguments, ".npz") if case.compared]
    cases.in_parallel(run, compared, arguments.jobs)
