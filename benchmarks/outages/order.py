"""Really repairs the first tenth of an outage, in several orders, and measures how far the bounds narrow.

The gain is the share of the districts' summed width that goes, averaged over the kinds. "By trial" tries
every gateway for each place in turn, on the very readings that it is scored on.

    python -m benchmarks.outages.order --seed 7000
"""

import argparse
import os
import time

import numpy as np
from scipy.spatial import KDTree

from benchmarks.accuracy.cases import Case, in_parallel
from benchmarks.accuracy.tables import show
from benchmarks.outages.trial import Trial
from vicinal.core.arrays import group_means
from vicinal.outages.repairs import CellWindow, order_of_repair

SCENARIOS = [
    ("synth", "substation"),
    ("heldout", "substation"),
    ("varied", "substation"),
    ("synth", "front"),
    ("synth", "upwind"),
    ("heldout", "scattered"),
]
MINUTES = 16
RANDOM_ORDERS = 8
ORDERS = ("Vicinal", "By trial", "Most sensors", "Deepest", "Random")


def run(case: Case) -> dict[str, float]:
    trial, random = Trial.of(case), np.random.default_rng(case.seed)
    city, dark, before = trial.publisher.layout.city, trial.dark, trial.widths(())
    count = max(1, (len(dark) + 5) // 10)

    def gain(order: list[int]) -> float:
        return trial.gain(before, trial.widths(order[:count]))

    began_s = time.process_time()
    ours = order_of_repair(
        [CellWindow(trial.publisher.layout, trial.block)], [city.gateway_ids[g] for g in dark]
    )
    took_s = time.process_time() - began_s
    best: list[int] = []
    for _ in range(count):
        best.append(max(set(dark) - set(best), key=lambda gateway: gain([*best, gateway])))
    xy_m, shuffled = group_means(city.xy_m, city.gateway), random.permutation(dark).tolist()
    depth_m = KDTree(np.delete(xy_m, dark, axis=0)).query(xy_m)[0]
    return {
        "Vicinal": gain([city.gateway_index[each.gateway] for each in ours]),
        "By trial": gain(best),
        "Most sensors": gain(sorted(shuffled, key=lambda gateway: -len(city.members[gateway]))),
        "Deepest": gain(sorted(shuffled, key=lambda gateway: -depth_m[gateway])),
        "Random": np.mean([gain(random.permutation(dark).tolist()) for _ in range(RANDOM_ORDERS)]),
        "expected": sum(each.gain for each in ours[:count]),
        "took_s": took_s,
    }


def line(name: str, runs: list[dict[str, float]]) -> list[object]:
    mean = {key: np.mean([each[key] for each in runs]) for key in runs[0]}
    worst = min(each["Vicinal"] / each["By trial"] for each in runs)
    shares = [*(mean[order] for order in ORDERS), mean["expected"], mean["Vicinal"] / mean["By trial"], worst]
    return [name, len(runs), *(f"{share:.0%}" for share in shares), f"{max(r['took_s'] for r in runs):.2f}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=7000, help="of the first run")
    parser.add_argument(
        "--gateways", default="800,400,200,200,100,100", help="the size of each round's cities"
    )
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    plan = [(*each, int(size)) for size in arguments.gateways.split(",") for each in SCENARIOS]
    cases = [Case(*each, MINUTES, seed) for seed, each in enumerate(plan, arguments.seed)]
    runs = in_parallel(run, [(case,) for case in cases], arguments.jobs)
    groups: dict[str, list[dict[str, float]]] = {"All": runs}
    for label in ("{0.gateways} gateways", "{0.generator} {0.scenario}"):
        for case, result in zip(cases, runs, strict=True):
            groups.setdefault(label.format(case), []).append(result)
    head = ["Cities", "Runs", *ORDERS, "Expected", "Of trial's", "Worst run", "Longest, core-s"]
    show("The gain from repairing the first tenth", head, (line(*group) for group in groups.items()))


if __name__ == "__main__":
    main()
