"""Times the estimator on each cell of a million sensors, through the calls that a node makes.

python -m benchmarks.estimator.million [--gateways 800] [--memory]

The story is that of `vicinal bench`: 2% of readings are lost, 7.5% of the gateways die in one patch, and
for a while 2.5% more are late all over the city. One sensor in 5,000 is silent besides, as suspects are.
"""

import argparse
import os
import pickle
import tempfile
import time
import tracemalloc
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.cases import in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.estimator.runs import Run, reduce
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.timing import Timing
from vicinal.estimator.engine import Estimator
from vicinal.live.scenario import Scene, substation
from vicinal.site.cells import cut_cells, layout_of
from vicinal.site.placement import REPLICAS
from vicinal.synth.city import make_city

GATEWAYS, HISTORY, WINDOWS = 20_000, 60, 48
SUSPECT_SHARE = 2e-4
PHASES = {
    "No outage": np.r_[HISTORY - 22 : HISTORY + 2],
    "Its first window": np.r_[HISTORY + 2],
    "The outage": np.r_[HISTORY + 3 : HISTORY + 14, HISTORY + 30 : HISTORY + 41],
    "With late gateways": np.r_[HISTORY + 14 : HISTORY + 30],
}
CALLS = "estimate", "observe", "learn_step"
NODES = ["a", "b", "c"]


def cell(rank: int, seed: int, cache: Path, gateways: int = GATEWAYS) -> Run:
    """Cells are ranked by their dead gateways, so 0 is the darkest."""
    path = cache / f"cell-{gateways}-{seed}-{rank}.pickle"
    if not path.exists():
        city, timing = make_city(gateways, seed), Timing()
        story = substation(city, seed, timing, WINDOWS, HISTORY, 0).starting(10_000)
        cells = cut_cells(city, NODES, 1)
        cells.sort(key=lambda each: -len(set(each.gateways).intersection(story.dark)))
        layout = layout_of(city, cells[rank], timing, Kinds())
        run = reduce(Scene(story, layout.city, story.at_s(-HISTORY), story.end_s), timing)
        run.layout = layout
        run.silent |= np.random.default_rng(seed).random(run.silent.shape) < SUSPECT_SHARE
        cache.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(run))
    return pickle.loads(path.read_bytes())


def calls(run: Run, estimator: Estimator, standby: bool) -> Iterator[tuple[int, str, float]]:
    """Each call's step, name and core-seconds."""
    for step in range(len(run.mean)):
        window, seen = run.first + step, run.observations(step)
        for name in ("observe",) if standby else ("estimate", "observe"):
            began_s = time.process_time()
            getattr(estimator, name)(window, seen)
            yield step, name, time.process_time() - began_s
        more = not standby
        while more:
            began_s, more = time.process_time(), estimator.learn_step()
            yield step, "learn_step", time.process_time() - began_s


def timed(*which, flap: float = 0) -> np.ndarray:
    """(steps, 4): the core-seconds of each of `CALLS`, and of the longest step of learning.

    With `flap`, there is no outage, and a new such share of the gateways is silent in each window.
    """
    threadpool_limits(1)
    run, spent = cell(*which), np.zeros((HISTORY + WINDOWS, 4))
    if flap:
        gateway = run.layout.city.gateway
        run.silent = (np.random.default_rng(0).random((len(run.mean), gateway.max() + 1)) < flap)[:, gateway]
    for step, name, core_s in calls(run, Estimator(run.layout), standby=False):
        spent[step, CALLS.index(name)] += core_s
        spent[step, 3] = max(spent[step, 3], core_s * (name == "learn_step"))
    return spent


def held_mb(*which) -> list[float]:
    """The most that is held between calls, by a leader and by a standby."""
    run, found = cell(*which), []
    for standby in False, True:
        tracemalloc.start()
        found.append(
            max(tracemalloc.get_traced_memory()[0] for _ in calls(run, Estimator(run.layout), standby))
        )
        tracemalloc.stop()
    return [each / 1e6 for each in found]


def report(spent: np.ndarray) -> None:
    rows = []
    for phase, steps in PHASES.items():
        estimate, observe, learn, step = 1e3 * spent[:, steps].T
        totals = estimate.mean(0).sum(), REPLICAS * observe.mean(0).sum(), learn.mean(0).sum()
        figures = estimate[:, 0].mean(), estimate[:, 0].max(), np.median(estimate.mean(0)), *totals
        rows.append([phase, *(f"{each:.0f}" for each in (*figures, sum(totals), step.max()))])
    names = ["Darkest cell", "At most", "Median cell", "Estimating", "Observing", "Learning", "All", "Step"]
    show("Milliseconds a window: one cell's estimate, then all cells on three nodes", ["", *names], rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gateways", type=int, default=GATEWAYS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--memory", action="store_true", help="trace memory instead of timing")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "vicinal-runs")
    options = parser.parse_args()
    ranks = range(len(cut_cells(make_city(options.gateways, options.seed), NODES, 1)))
    tasks = [(rank, options.seed, options.cache, options.gateways) for rank in ranks]
    found = np.array(in_parallel(held_mb if options.memory else timed, tasks, options.jobs))
    if options.memory:
        rows = [["Darkest", *map(round, found[0])], ["Median", *map(round, np.median(found, axis=0))]]
        show(
            "Megabytes held between calls", ["Cell", "Led", "Stood by for"], [list(map(str, r)) for r in rows]
        )
    else:
        report(found)
