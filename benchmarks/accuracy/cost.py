"""Core-seconds that a window of the full city costs during an outage, for the estimator or for GPBoost.

python -m benchmarks.accuracy.cost substation|blackout|gpboost [--seed 13000]

"Reports to block" is all that lies between the last report and a block to vote on, `estimate` included.
GPBoost fits each kind's live sensors, from scratch and then from the window before's parameters.
"""

import argparse
import time
from collections import Counter, defaultdict

import numpy as np

from benchmarks.accuracy.cases import TIMING
from benchmarks.accuracy.tables import show
from vicinal.core.quantities.kinds import Kind
from vicinal.replay.run import Replay
from vicinal.synth.scenarios import build

GATEWAYS, MINUTES = 800, 20


def estimator_cost(name: str, seed: int) -> None:
    source = build(name, GATEWAYS, MINUTES, seed)
    replay, spent, by_window = Replay(source, TIMING), Counter(), defaultdict(list)
    (publisher,), outage = replay.publishers, source.outages[0]

    def meter(owner: object, method: str) -> None:
        call = getattr(owner, method)

        def metered(*arguments):
            began_s, result = time.process_time(), call(*arguments)
            spent[method] += time.process_time() - began_s
            return result

        setattr(owner, method, metered)

    for method in ("estimate", "observe", "learn"):
        meter(publisher.estimator, method)
    meter(publisher, "first")
    for publication in replay:
        if TIMING.start_s(publication.window) >= outage.start_s:
            by_window["estimate"].append(spent["estimate"])
            by_window["reports to block"].append(spent["first"])
            by_window["estimate, observe and learn"].append(
                spent["estimate"] + spent["observe"] + spent["learn"]
            )
        if TIMING.close_s(publication.window) >= outage.end_s - TIMING.window_s:
            break
        spent.clear()
    rows = [
        [step, *(f"{x:.3f}" for x in (np.mean(s), np.median(s), max(s)))] for step, s in by_window.items()
    ]
    show(
        f"{name}, seed {seed}: {len(source.outages)} gateways dark", ["Step", "Mean", "Median", "Most"], rows
    )


def gpboost_cost(seed: int) -> None:
    from benchmarks.accuracy.peers.methods import fit_vecchia
    from benchmarks.accuracy.peers.predict import SETUPS
    from benchmarks.accuracy.peers.task import heard_means, tasks

    source = build("substation", GATEWAYS, MINUTES, seed)
    means, starts, rows = heard_means(source), {}, []
    middle = round(0.7 * len(means))
    for step in range(middle, middle + 4):
        seconds = []
        for kind in Kind:
            (task,) = tasks(source.city, means[:step], kind, SETUPS["gpboost"][kind][0], everyone=True)
            began_s = time.process_time()
            model, _ = fit_vecchia(task, start=starts.get(kind))
            seconds.append(time.process_time() - began_s)
            starts[kind] = np.asarray(model.get_cov_pars()).ravel()[:3]
        rows.append(["warm" if rows else "from scratch", *(f"{x:.1f}" for x in (*seconds, sum(seconds)))])
    show("GPBoost's fit, without prediction", ["Start", *(kind.label for kind in Kind), "All"], rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("substation", "blackout", "gpboost"))
    parser.add_argument("--seed", type=int, default=13_000)
    arguments = parser.parse_args()
    if arguments.what == "gpboost":
        gpboost_cost(arguments.seed)
    else:
        estimator_cost(arguments.what, arguments.seed)
